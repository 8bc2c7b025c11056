# Overload

**Conclusion.** This design collapsed under open-loop load. [Admission control](admission-control.md) replaced it, and [reported pressure](pressure.md) has replaced that.

**The problem.** Offered more than it can do, a cluster should go on committing, say no to the rest, and stay within `--memory`.
The first version, offered 400,000 purchases a second on 10,000 connections, fell from 147,000 commits a second to 25,000, and was still committing next to nothing seconds after the load had gone.
The machine and the method are those of [hot-keys.md](hot-keys.md).

**The collapse was not for want of admission control.** It went when [shared adds stopped costing more the more were pending](hot-keys.md): the same load then committed 214,000 a second with no limit at all,
and the next light run was normal. A connection has one call in flight, so the excess waits in the clients and in sockets, which costs the node nothing.

## The lobby

Something must still bound the work in flight, and answer those who would wait too long. A coordinator lets a **window** of calls work at once, and the rest wait in its lobby,
before anything has been spent on them. Settling and Raft never pass through it. A call that waits for a leader or at a gate, or is older than 300 ms, leaves the window, so a dead shard cannot fill it.
A burst is waited out for up to a second. Once the queue has stood for a second, requests that have waited 100 ms are refused. One pipeline, however deep, is one call, and so is never refused on an idle node.

Three nodes of one worker on 3 cores, offered 150,000 purchases a second, about three times their best. Commits a second (rows from different builds are set apart):

| window, for each worker | 10,000 connections | 19,000 connections |
|---|---|---|
| none | 46,680 | |
| 640, refusing all that are overdue | 32,800 | |
| 256, likewise | 25,289 | |
| | | |
| none | 53,767 | 49,433 |
| 1,536, likewise | 40,943 (none refused) | 24,298 |
| | | |
| none | 42,355 | 46,193 |
| 3,072, with refusals rationed (chosen) | 44,551 (none refused) | 44,662 |

Two guesses were wrong.

- **A small window is not free.** Batches are what make a commit cheap, so throughput keeps rising with the work in flight, far past any latency that one would choose. The window is 3,072.
- **Nor is saying no.** Most of a commit's cost is reading and writing the client's socket, and a refusal does both; by the table it costs about a third of a commit. Clients then send it again.
  Refusing twice the capacity would take most of the CPU. So refusals are rationed, to 3,200 a second for each worker, and only a request that has waited a whole second is refused regardless.

So the aim, that commits stay above 80% *and* the rest hear `OVERLOADED` quickly, is met in its first half, and in its second only within a second. With fewer than about 4,500 busy connections for each worker, nothing is refused:
the excess waits in the clients. A window that adapts to delay was argued and not built, since it would mistake a hot key or a slow shard for overload. So a node whose *disk* is the limit is protected only by the shards' caps and the deadline; that case was not measured.

## Memory

- **Large replies.** Only the shard knows how large a reply is. Above 64 KiB it answers with the size, and the coordinator asks again when its gate has room, 2 MiB at a time.
  It first adds up the sizes: a read of over a sixteenth of `--memory` is refused, and a merged pipeline of over 2 MiB is taken apart.
  With 200 clients pipelining 1 MiB `GET`s and reading nothing, others used to stall for a second; now their p99 is 24 ms, though the worst took 0.5 s.
  That alone did not keep a small node within its memory; [bugs.md](../bugs/simulator/first-seeds.md) has the rest. A *transaction* that returns large values is not gated, nor is a read of a pinned snapshot.
- **Large writes** pass a gate of their own. Requests over 4 KiB may together hold a sixteenth of `--memory` (16 to 64 MiB for each worker), and further ones are refused. Small ones never are for that reason.
- **Log entries** on their way to the disk share another sixteenth, though each replica may always hold 2 MiB. They used to be 18 MiB a replica whatever `--memory` said.

## Three seconds

Pipelined reads that are refused together are retried one by one. The first of them now keeps its old deadline, plus 250 ms, where it used to start afresh.

## Starved of CPU

Tests of real processes had failed on a machine at a load of 170 to 250, and nobody knew whether slowness was all that was wrong. So they were run again under `taskset`,
beside busy loops on the same cores, once for each row.

| tests | cores, loops | what happened | verdict |
|---|---|---|---|
| `users` | 2, 20 | Four never got a password changed. | [A bug](../bugs/simulator/first-seeds.md#on-a-busy-node-no-password-could-be-changed). They pass now, starved in the same way. |
| | | The one that waits for 100 guesses to be hashed gave up after two minutes. | Slowness: logins give way to all else, by design. |
| `fleet` | 2, 40 | Three committed 30 to 200 trades a second, of 500 offered, until the generator gave some up. | Slowness. With the audit moved ahead of that assertion, every ID, coin and item was right. |
| `bad_input`, `keyspace`, `pressure` | 2, 20 and 40 | All passed. | |
| `bad_input`, `keyspace` | 2, 200 | Two got `UNKNOWN` for a large `MSET` with no ID, which they may not send again. | Slowness, and a true answer. |
| *failover-storm* | 3, 9 | Every promise was kept. The nodes' threads ran for 8 s and waited 138 s for a core. | |
| *failover-storm* | 3, 30 | They ran for 20 s and waited 661 s. 4,310 of 245,137 replies were late, there were 10 elections for 4 shards, and two of those committed nothing for 10 s. | Slowness. No answer was wrong, and the cluster became healthy while still starved. |

The tests were left as they are. The bounds on time need a process that is given CPU, as the [guarantees](../../docs/guarantees.md#assumed) say.
