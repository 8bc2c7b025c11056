# A clone took the message that its original's subscriber was owed

A running clone could take a published message from its original's subscribers, which are now closed.

**Who found it.** The simulator, in seed 7000066 of `f63cc927`. A subscriber missed a message and was not closed, while its node and a copy of that node were both running.

**The cause.** One answer under a node's name confirmed a round. If the clone answered, the original heard nothing, and no later round needed to come.

**The fix.** [Rounds never stop](../../decisions/pubsub.md#silence-is-not-health), and each names the last that published anything, whoever confirmed it. Each process compares that with what it has served itself. The gap is dated, so a node that has restarted closes no subscriber that came much later.

**The tests** are `a_subscriber_hears_of_a_message_that_a_clone_of_its_node_has_taken`, and the simulator's check of subscribers, which had been narrowed for clones and no longer is.
