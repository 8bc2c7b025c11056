# A subscriber of a node that had not joined missed messages

A node confirmed subscriptions before it was a member, and it now closes those subscribers when it gets its first map.

**Who found it.** The simulator, at seed 1902.

**How it showed.** A new node was cut off before it could join. Its subscriber missed a message whose publisher then died, and was not closed.

**The cause.** No publisher knows of such a node, so only one that was still running after the join could tell it of the gap.

**The fix.** A node that starts with no replicas counts its first map as a gap.

**The test** is `a_subscriber_hears_of_a_message_from_before_its_node_joined`.

**The cost.** A client that subscribes before `init` must connect again.
