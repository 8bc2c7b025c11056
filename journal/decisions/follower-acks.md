# Reads in two round trips, with no lease

**Conclusion.** A coordinator asks a follower for its term while it asks the leader for the values, so a read takes two round trips from any node, the client's included.
The leader names the answer that is enough, and the coordinator only compares. A follower is asked at every size of cluster, now that messages share the packets of [the grid](grid.md), and one question to a node names all of its shards.
A follower on the coordinator's own node is [now asked without a message](read-batches.md), and one ack serves a whole batch of reads.

**The problem.** A leader may answer a read only if it had no successor when the read began. A ReadIndex round shows that, but it starts when the read arrives, so it is a third round trip.
[Leases](fast-reads.md) would remove it, and would give a stale answer on a machine that is frozen together with its clock.

## The options

A majority must speak after the read began, and the coordinator must hear of it. For a coordinator outside the replica set:

| | round trips, the client's included | messages between replica sets | |
|---|---|---|---|
| The leader makes a round | 3 | 2 | Kept as the fallback, and for a leader on the coordinator's own node [among more than three](read-copies.md). |
| The read goes through a follower to the leader | 2.5 | 2 | Not built. It misses the aim of 2.3, and a dead follower would lose the read itself. |
| **The follower is asked in parallel** | 2 | 4 | |

The first idea was for the leader's reply to list its voters, and for the coordinator to count. That would have put quorum arithmetic in a second crate, and would have cost
a round trip whenever one follower is not enough. So the read says which node was asked, and [the leader](../../core/replication/src/group/leading.rs) decides:

- If that node holds a voter which makes a majority with it, answers its heartbeats and is not slow, the leader replies at once. The reply names the replica, the term and the least incarnation that the ack must have.
- Otherwise it makes a round, as before. That covers learners, joint configurations, five voters, dead followers and nodes that were declared lost, and the coordinator need know of none of them.

A follower gives no ack while it is blank, knows of no leader, or has yet to verify its disk. If the ack differs, or is later than the reply by as long again as the reply took (10 ms at least),
[the coordinator](../../core/coordinator/src/waves.rs) sends the read again and asks for a round. It then prefers the other follower for five seconds.

The reply still waits for the log to commit what it saw, and for the read-timestamp bound. Failed guards, lookups of transaction records, scans and pins still use rounds.

This replaced the older *leader ack*, which the driver attached as a read passed through a follower's thread. That needed no message, but it worked only when one worker owned both the shard and
the link, which is always so on three nodes and seldom on more. The simulator had attached it always, and so had flattered larger clusters.

## Figures

Median round trips on nine nodes that are 20 ms apart, the client's included, routed / to any node. `simulate round-trips` repeats the simulated ones, and tests hold them.
The real nodes ran on one machine behind proxies that delay each peer connection, with 41 samples for each figure. One round trip was added for the client.

| | simulated, before | after | real, before | after |
|---|---|---|---|---|
| read of one key | 2.01 / 3.01 | 2.01 / 2.01 | 2.06 / 3.08 | 2.08 / 2.07 |
| snapshot of four shards | 3.02 / 3.02 | 2.01 / 2.01 | 3.11 / 3.14 | 2.08 / 2.08 |

A shard that has not been read for half a second must first log a new read-timestamp bound, so its first read takes one round trip more.

On three nodes, a read that enters at a follower now costs two messages between threads, where the attached ack cost none. I expected 2 or 3% more CPU, and could not measure any.
These are unoptimised builds on a shared machine, run in turn, and the noise is about 5%:

| `peak` on three nodes | attached ack | asked ack (b9f6f98) |
|---|---|---|
| CPU µs a commit at 16,000/s | 409, 411, 411, 395 | 401, 403, 406, 409 |
| closed loop, commits a second | 26,043, 26,206, 27,519 | 26,750, 27,896, 23,624 |
| closed loop, read p99 in ms | 5.5, 5.5, 5.3 | 5.5, 5.2, 6.0 |

On nine nodes with one core each, over loopback, with clients that do not route, the same build ran twice each way:

| | rounds only | asked ack |
|---|---|---|
| closed loop, commits a second | 17,480, 17,154 | 22,028, 21,499 |
| read p99 in ms at 8,000/s | 7.7, 7.8 | 6.7, 6.4 |
| CPU µs a commit when offered too much (the two on the left are void, as the generator fell behind) | 214, 209 | 217, 220 |

## Not in a very large cluster

Up to about 40 nodes, links are [paced](messages-and-packets.md), and the two extra messages share packets that are sent anyway. At 400 each has its own. Both ways were simulated, at 1,500 trades a second on each node:

| | packets between replica sets, for a trade and its reads | median snapshot, in round trips |
|---|---|---|
| 39 nodes, routed: rounds; asked | 6.15; 6.30 | 4.97; 4.04 |
| 400 nodes, routed: rounds; asked | 9.9; 12.6 | 3.67; 2.50 |
| 400 nodes, to any node: rounds; asked | 22.1; 34.8 | 3.73; 2.07 |

A packet has cost 30 to 70 µs of CPU on the machines measured, and one round trip is a small part of the budget for reads. So above 64 nodes only a follower on the coordinator's own node is asked (b9109cd).
The number 64 is a guess between the two sizes that were simulated.

## The simulator could not see a stale read

With the comparison of acks taken out altogether, 300 seeds passed. Random faults isolate a deposed leader from everybody, and any coordinator that can still reach it has nearly always heard a later clock,
which makes the old leader try to log a bound, and fail. The same had hidden the rules of the attached ack.

So half of the seeds with faults now [freeze a leader together with a reader's node](../../tools/simulator/src/faults/deposed_leader.rs), while the others elect a successor and commit.
Sometimes the reader's node is a learner, and sometimes a follower is restored from a copy of its disk that was made before the election.

| rule taken out | seeds that fail without that fault | with it |
|---|---|---|
| the ack is awaited at all | 0 of 300 | 10 of 100 |
| its term is the leader's | 0 of 300 | 9 of 100 |
| a leader with no ack makes a round | 5 of 300 | 19 of 100 |
| a disk that may be old gives no ack | not run | 4 of 500 |
| the follower and the leader are a majority | not run | 2 of 800 |

The rules about the follower's incarnation and identity, and about nodes that were declared lost, have only short tests of their own.

## Reads that meet intents

What is left of the tail is waiting for intents. On nine simulated nodes at 12,000 trades a second each, the p99 of a snapshot is 4.6 round trips when no requests meet, and 14.9 among 450,000 players drawn by Zipf 0.6.
A read need not wait for, or take a second pass for, a commit that cannot have been acknowledged when it arrived. Two unsafe builds gave the most that this could gain:

| p99, in round trips | read of one key | snapshot |
|---|---|---|
| as it is | 9.1 | 14.9 |
| waiting only for intents below the snapshot | 9.0 | 13.7 |
| and never a second pass | 9.0 | 11.1 |

A safe version would keep only a part of that, for one read in ten, so it was not built. Most of the wait is the life of an intent, which only quicker commits shorten.
