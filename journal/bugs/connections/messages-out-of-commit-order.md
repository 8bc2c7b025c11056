# Messages came in another order than their commits

Two connections each wrote one key and published in one transaction, and the message of the earlier commit could arrive last. Redis keeps that order.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/messages_out_of_commit_order.py`, six clients set and publish one price. In about a fifth of the rounds, the last message was not the stored price.

**The cause.** Each coordinator publishes for itself, once it has heard of its commit. By then the keys are free, and nothing ordered the rounds of different workers.

**The fix.** A worker announces such a transaction to every node, with its slots, and starts it when that round has ended. So when a message arrives, its node has heard of every transaction that can have committed before it. The message waits until those that share a slot have ended, and follows the ones with lower timestamps (`core/connections/src/subscriptions/commit_order.rs`). No shard takes part, and no key is held.

- Everything else on that node waits behind a held message. To let it pass would have put one connection's messages out of order.
- A round is answered although its messages are held. A worker has one round in flight, so two that each waited for the other's next round would never end. For the same reason, too many held messages close the subscribers, and do not hold the publishers back.
- A node that was too slow to answer an announcement is told so at the commit. It closes its subscribers only if a later commit on one of those slots has gone first.

These other fixes were weighed, and not built.

| fix | what it takes |
|---|---|
| Hold the keys until the round has ended. | The anchor frees them in the entry that commits, so it would need a further phase. A hot key would be held across a round to every node, and for 0.4 s when any node dies. |
| Sort by commit timestamp at the receiver. | It must know that no earlier message can still come, so every message would wait for a promise from every worker of the cluster. A fixed delay would only make the bug rarer. |
| Drop a message that is older than one that was delivered. | That loses messages, or closes subscribers in ordinary use. |
| Let the shard's leader publish, from its log. | Messages become part of the log and must outlive elections. Transactions that meet only on a participant are still unordered. |
| Let the publishers take turns on a key. | Each message would wait for two rounds after the one before, which would cap a busy key at a few thousand a second. |

**A wrong guess.** A commit of which a later attempt found only the receipt was ranked at the time of finding it. Seed 668 showed that a transaction which had read its write then went first. Such a commit now counts as a gap, which closes the subscribers. To send the receipt's timestamp with it would spare them.

**A hole in that fix.** After a pause of about a second, a subscriber was closed as it should be, but one that subscribed again at once got the rest of the backlog out of order. A held message names its receivers by their keys in the worker's table, and the new connection had been given the closed one's key. A node now numbers its messages, and a connection gets none that came before it subscribed. The test is `a_subscriber_gets_no_message_that_was_held_for_a_closed_one_with_its_key`.

**The tests.** The script, the unit tests of `commit_order.rs` and of the publisher, and the simulator's messaging storms, in which a block that has read another's write must publish after it.

**The cost.** A transaction that publishes takes one more round to every node, even if nobody listens. That shows when few callers wait for their replies. These are commits a second by twelve callers, from two alternating runs on three cores of a very busy machine, so they are rough. The new build is a `quick` one, and has other changes too.

| each caller sends | `b6749427` | with the fix |
|---|--:|--:|
| a block that sets its own key and publishes | 2,935 and 1,821 | 996 and 1,097 |
| the same on one shared key | 2,089 and 2,019 | 1,565 and 1,084 |
| a script that counts one key up and publishes the count | 382 and 264, with 12 and 6 out of order | 238 and 226, with none |

A block already makes one round to count its receivers. If that round also announced it, the cost would go for blocks, but the session does not yet know a block's keys then. That is the next step.

While a shard is failing, a transaction that waits for it can delay all of a node's messages for its two seconds.
