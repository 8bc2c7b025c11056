# One table of connections for the server and the simulator

**Conclusion.** Fairness, the limits on memory, stale input, departures and the shedding of `ASYNC` are in the pure crate `core/connections`. The server and the simulator each give it sockets, a disk and a host that starts calls.

**The problem.** That policy was in the server, beside real sockets. The simulator drove bare sessions, so it never sent `ASYNC`, never marked input stale and never set a limit. Its unit tests needed threads and kernels, and their reads came in whatever sizes those chose.

| choice | options | why |
|---|---|---|
| How the table reads and writes | A trait, or effects that carry bytes | The table is generic over a `Stream`, so the server's calls are direct and no byte is copied again. Effects would have split each read into two steps. |
| Where spools are | Behind that trait, or in the core | In the core, with only the file behind a queue of jobs. Otherwise the simulator would have had to imitate them. |
| When the simulator drives a table | Within a worker's turn, or between turns | Between turns, when a client or an answer comes or the table asks. Requests then enter the worker as all simulated calls do, which keeps the checks unchanged. The cost is that parsing takes no simulated time, and that each table has its own budget of memory. |
| A pause | One threshold for everything, or one rule | One rule, in `standstill.rs`: a second longer than the worker meant to sleep. That is 1 s within a turn and 2 s between looks at the sockets, as before. |

**What the simulator found** in its first 1,800 runs.

- A reply that had taken 2.6 seconds was [withheld for 1.2 more](closing-when-cut-off.md) by a node that was cut off.
- A burst of refusals filled a socket for an instant, which gave every command behind it two seconds again. Behind a failure, only a stall of 0.1 s does so.
- A worker spun while a client left its replies untaken and a command that runs alone waited behind its pipeline. The session said that it had a call to make, and could not make it. That was as old as pipelines, and cost only a core.

With reads of a fixed size, a unit test also showed a large command being refused for the spare room in other connections' buffers. That room is now given back first.

**What it does not reach.** A simulated read seldom ends within a large command, so none has yet waited too long for memory. `ASYNC` commands are shed in about one seed in 300.
