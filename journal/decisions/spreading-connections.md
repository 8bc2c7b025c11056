# Spreading connections over a node's workers

**Conclusion.** A busy worker moves a connection to one that has less to do, once the connection is at rest. On one node of four workers, whose clients each had one idle connection beside a busy one, that gave 1.02 to 1.6 times the rate. With three idle ones it gave 1.16 to 1.77 times.
On three nodes it gave 0.90 to 1.37 times where cores were spare, and no gain (0.79 to 1.12) where they were not. Choosing the worker by load at accept was removed. No move helps a node that has fewer busy connections than workers.

## The problem

A new connection went to the worker that had fewest, and stayed there. So clients that each open the same few connections, such as one for commands and one for subscriptions, put all the busy ones on the same workers.

Each client below was one generator with one `ASYNC` connection to each node, running `peak --closed-loop` for about 6 s with 512 callers in all. The node was unreplicated, with four workers on five cores, its files in memory and `--no-pinning`, so that a worker's CPU shows its work.
The builds had the `quick` profile.

| clients | idle connections of each | trades a second | each worker's CPU, % |
|--:|--:|--:|---|
| 4 | 0 | 31,600 | 93, 92, 93, 92 |
| 5 | 0 | 27,900 | 95, 85, 83, 86 |
| 4 | 1 | 21,700 | 96, 46, 96, 48 |
| 4 | 3 | 13,700 | 95, 31, 31, 31 |

Those are single runs. During all the later ones the machine's 32 cores had a load of about 70 to 180, and the first row's rate ranged from 19,400 to 24,200. **The workers' shares are therefore better evidence than the rates.**

## Choosing at accept

In `79a2a718` the acceptor chose the worker whose shares of the connections and of the last quarter second's commands added up to least. Each row is one run.

| | each worker's CPU, % |
|---|---|
| one idle connection, and each client is busy before the next connects | 72, 44, 84, 72 |
| the same with three | 85, 82, 52, 96 |
| one idle connection, and all connect before the traffic begins | 69, 32, 67, 32, against 71, 34, 71, 35 before |

It still left a worker without a busy connection, and did nothing in the last case, which is how a studio's servers meet a peak.

## Moving a connection at rest

All clients connect before the traffic begins. Each pair ran in turn, and gives thousands of trades a second before and after.

| | pairs | ratios |
|---|---|---|
| one idle connection | 13.7 and 16.5; 20.0 and 24.8; 21.3 and 21.8; 16.9 and 21.7 | 1.21, 1.24, 1.02, 1.28 |
| the same with 1,024 callers, and pinning allowed | 18.8 and 26.0; 19.5 and 30.4; 26.1 and 41.3 | 1.39, 1.56, 1.58 |
| three idle connections | 13.0 and 20.9; 11.7 and 13.6; 13.5 and 23.8; 17.4 and 22.2 | 1.61, 1.16, 1.77, 1.28 |
| three nodes of two workers that share eight cores with two clients, which have one idle connection and 1,024 callers in all | 16.7 and 22.9; 17.2 and 22.2; 19.0 and 17.2; 17.7 and 19.8 | 1.37, 1.29, 0.90, 1.12 |
| the same with 512 callers and only two cores for each node, which by default would run one worker | 10.8 and 12.0; 11.1 and 8.7; 14.6 and 13.2; 14.7 and 14.6 | 1.12, 0.79, 0.90, 1.00 |
| four clients and no idle connection, so nothing moves | 19.4 and 20.2; 24.1 and 22.7; 24.2 and 24.3 | 1.04, 0.94, 1.00 |
| five clients and no idle connection, so nothing moves | 22.9 and 21.7; 23.2 and 17.9; 21.2 and 21.6 | 0.95, 0.77, 1.02 |

The last two rows show the noise. In every run with idle connections, a node's workers ended within six points of each other. That took the fewest moves that would do, except for one further move in one run.
Only the second row was measured with the rules for publishers, clocks and stuck workers, and only its last pair ran with pinned workers. Its transactions' p99 fell from 42 to 13 ms.

| choice | why |
|---|---|
| Stop reading, and do not wait for a quiet moment. | A busy connection always has something in flight. The pause is about one commit, and at most 50 ms. A connection that waits for a lost shard pays those 50 ms at most once in 30 s, and only on an uneven node. |
| Compare both time and commands. | Argued. Commands alone would send work to a worker that has a few dear ones. Time alone cannot say what one connection would change. |
| One move at a time on a node. | Argued. Otherwise every busy worker would choose the same idle one. |
| Do not move with calls in flight. | Argued. Tickets and the fence for revoked users both name the worker. |

Passing single requests to other workers' coordinators would also help a node with too few connections. It was not built.

## What went wrong

I supposed that a connection with nothing in flight, and with no block, snapshot or subscription, left nothing behind in its worker. It leaves two things.

- **Its messages.** A `PUBLISH` can be answered before every node has been sent it, and only its own worker keeps later ones behind it. In the simulator's seed 77, one publisher's messages came out of order. A connection that has published now stays.
- **Its worker's clock,** which is all that orders two of its commits on different shards. A review found this, and no seed had. The connection now brings the reading with it. At first the next worker could count on from that reading too early, and in seed 343 its clock leapt by 30 µs. A later leap, in seed 1893, was the simulator's: it tells a clock of a turn's end as the turn begins, and a move had taken that reading.

The review also found that a worker which was stuck in a turn had counted none of it, and so looked like the least busy.

## How it was checked

The simulator asks connections to move in turn, since its loads are too light to cause that. Its publishers, subscribers and blocking pops go between real tables. Its other connections return to the same table, and change their coordinator.

A build that began a move on each worker every 3 ms made 15,000 moves under `peak` with `ASYNC`, shared and plain connections, and every check passed. So did two runs with TLS. With the rules for publishers and clocks added, such a build passed 42 of the tests that start real processes, among them those of users, TLS, pipelines and pub/sub.

## Are other cores idle?

These are the build before the change, in closed loops on a real disk.

- **A node of two cores still leaves over a third idle.** In two runs of `peak` on three such nodes, the one worker filled its core, the log took 0.14 to 0.15 of the other, and the engine's thread 0.10. Two workers there have [not done better](write-path.md#what-gave-nothing).
- **The engine's thread did not limit a node of eight cores.** In one run of `drop --even` on an unreplicated node that shared its cores with the generator, it took 0.43 of a core at 151,000 purchases a second, while the six workers took 0.91 to 0.95 each. A replicated node also applies its followers' rows, and was not measured at that size.
