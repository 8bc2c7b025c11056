# Messages come in another order than their commits

This bug is open, and release 0.2.0 has it too. Two connections each write one key and publish in one transaction, and the message of the earlier commit can arrive last. Redis keeps that order.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/messages_out_of_commit_order.py`, six clients set and publish one price. In about a fifth of the rounds, the last message is not the stored price. The script is expected to fail.

**The cause.** Each coordinator publishes for itself, once it has heard of its commit. By then the keys are free, and nothing orders the rounds of different workers.

**Why it is open.** These fixes were weighed. None is small, and none was built.

| fix | what it takes |
|---|---|
| Hold the keys until the round has ended. | The anchor frees them in the entry that commits, so it would need a further phase. A hot key would be held across a round to every node, and for 0.4 s when any node dies. |
| Sort by commit timestamp at the receiver. | It must know that no earlier message can still come, so every message would wait for a promise from every worker of the cluster. A fixed delay would only make the bug rarer. |
| Drop a message that is older than one that was delivered. | That loses messages, or closes subscribers in ordinary use. |
| Let the shard's leader publish, from its log. | Messages become part of the log and must outlive elections. Transactions that meet only on a participant are still unordered. |

The reference now says what order messages have. A subscriber can read the key when a message comes, or compare a version that the transaction has counted up.
