# `UNSUBSCRIBE` waited four seconds for a dead node

It now waits only for messages that have counted its connection, and for 2.5 seconds at most.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/unsubscribe_waits_for_dead_node.py`, a node was killed while blocks published through it. On another node, leaving an unrelated channel took 4.0 seconds.

**The cause.** Every response to an unsubscription stood in the node's one [order of commits](messages-out-of-commit-order.md), behind any message that waited for a transaction of the dead node.

**The fix.** The response goes at once unless a held message has counted the subscribers of one of those channels. Otherwise it waits, since the subscriber is owed that message. After 2.5 seconds the subscriber is closed, as it would have been when the dead node was given up.

**The cost.** The held messages are counted by topic.

**The test.** `a_subscriber_that_leaves_waits_only_for_its_own_held_messages_and_not_for_ever`.
