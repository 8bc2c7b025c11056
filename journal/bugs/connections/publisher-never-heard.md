# A publisher that is never heard takes its messages with it

This bug is open: a node publishes while it cannot reach another that is not expecting it, and then dies, so the other's subscribers are not closed.

**Who found it.** It is what remains of [messages that were lost in silence](messages-lost-in-silence.md), and was argued from that fix.

**The cause.** A node watches only the publishers that it has heard, and gives each up once. Until an upgrade is finalized it watches none, since the last release sends no rounds while it is idle.

**What would narrow it.** Every worker could send rounds from its start, but every cluster would then keep links between all of its nodes, with no use of pub/sub. It was not built.

**Why nothing ends it.** Let a node be cut off for a long time, and then die. In one run it answers a `PUBLISH` just before that, and in the other it does not. The other nodes see the same, so they would have to close subscribers for as long as any node is away.
The publisher could refuse instead, but it cannot tell a node that is cut off from one that is dead, so one dead node would stop all publishing.

**The test** is `a_subscriber_hears_of_a_message_from_a_publisher_that_never_reached_its_node`, which is expected to fail.
