# A clone took the message that its original's subscriber was owed

In seed 7000066 of `f63cc927`, a subscriber missed a message and was not closed. Its node and a copy of that node were both running.

**The cause.** A publisher sends each round to every node once, and one answer under a node's name confirms it. If the clone answers, the original hears nothing, and no later round need come to show it the gap.

**What changed.** The product did not. The reference lists this among the losses of which a subscriber is not told. The check is narrower: it does not owe such a subscriber what was in flight while both ran. It still forbids repeats, disorder and the messages of failed transactions.

**What would narrow it.** Each round could name the last one that published anything, whoever confirmed it. That helps only if a later round comes, and a node that has restarted would close subscribers for a message from before they came. It was not built.

The test `a_subscriber_hears_of_a_message_that_a_clone_of_its_node_has_taken` is expected to fail.
