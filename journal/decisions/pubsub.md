# Publishing after the commit

**Conclusion.** A worker holds a transaction's messages until it has committed, and then sends them to every node. Only its own node knows of a subscription. The options were weighed by reading the code, and only the chosen ones were built. A transaction is also [announced before it starts](../bugs/connections/messages-out-of-commit-order.md), so that each node can put the messages in the order of the commits.

Redisson's ordinary lock waits for a message, and a market wants to tell a seller of a sale. Neither may hear of a transaction that then aborts.

| how a message finds its subscribers | |
|---|---|
| A channel belongs to a shard, whose leader keeps leases of the nodes that subscribe. | It would grow with the cluster. But every election, move and split would close subscribers, and a pattern would need a lease from every shard. |
| Messages are logged, and nodes follow the feed. | None would be lost, but each would cost a sync, and one lost shard would stop them all. |
| **Each worker sends numbered rounds to all nodes.** | Chosen. A node that finds a round missing closes its subscribers. More nodes carry no more messages. |

A `PUBLISH` answers how many received it, and a receipt or a script needs that before the commit. So the receivers are counted first, which costs a block one more round.
A resend gets the same outcome as the copy that committed, so each copy stamps its receipt, and only the one that finds its own stamp publishes.

At first a subscription was charged only for its name. A pattern compiles to 32 bytes for each of its own, so a node's 1,024 patterns could have held 128 MiB unseen.

## Silence is not health

At first a node closed its subscribers only when a publisher told it of a round that it had not answered. So it missed [a message that its clone took](../bugs/simulator/clone-takes-a-message.md), and [those of a publisher that died](../bugs/connections/messages-lost-in-silence.md).

| how a node knows that it has had every message | |
|---|---|
| The planner confirms each node's run, and subscribers are closed when that lapses. | They would all be closed while the map has no majority, and a dead publisher would go unnoticed. Not built. |
| A node with subscribers polls every worker of every node. | It needs new messages, and links to nodes that never publish. Not built. |
| **A worker that has sent one round keeps sending them, and each names its last message.** | Chosen. It needs no new message. A node closes its subscribers if it lacks that round, or after four checks in a row without any. |

Such a worker sends up to 32 empty rounds a second for the rest of its life, so the interval is a second for every 32 nodes. The death of its node closes all subscribers, even if nothing was lost, and so does each `UNKNOWN` for a transaction that publishes, whatever their channels. A planned stop did too, which [froze locks](../bugs/connections/planned-stop-closes-subscribers.md), so it now ends with a last round.
The last release falls silent when it is idle, so silence closes nobody until the upgrade is finalized.

## Measurements

Three nodes of a `quick` build, Redis 7.0.15 and their clients shared two cores of a busy machine, so these are rough. Each was run three times, in turn. Fifty callers published, and one subscriber listened on another node.

| | Tallyport | Redis |
|---|--:|--:|
| a lone message's median delay, ms | 0.28, 0.21, 0.11 | 0.07, 0.07, 0.04 |
| 50 bytes, thousands a second | 34, 35, 50 | 47, 66, 72 |
| the same in pipelines of 32 | 442, 546, 725 | 443, 660, 593 |
| 20 KB, thousands a second | 16, 14, 30 | 26, 40, 39 |

500 subscribers that read nothing were sent messages of 500 KB. All were closed, and their node peaked at 299 of its 512 MiB.
In one run, six callers committed 8,352 blocks that published, while one node was paused and another killed. No subscriber saw a gap or a repeat, and a consumer that waited on the feed had each block once. The publishers' own node fails only in the simulator.
