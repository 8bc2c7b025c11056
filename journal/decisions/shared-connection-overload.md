# Overload on shared connections

**Conclusion.** A session now measures its own backlog. On a connection that callers share, it keeps 100 ms of work in its pipeline and refuses the rest, and goodput no longer collapses. A bulk load is told apart by [how its bytes arrive](../bugs/connections/lone-pipeline-refused.md), and is slowed down instead.
Refusals there take about 100 ms, since they wait for the replies before them, and the p99 is 150 to 900 ms.

**The problem.** With `workload run --multiplex` past capacity, goodput fell to nothing within six seconds. A connection has at most 1,000 requests in flight, so the coordinator's queue did not grow, and [admission control](pressure.md) saw no overload.
The backlog gathered in the session's 4 MiB and then in the socket. Replies go in order, so once it was three seconds long, every reply came after its caller had gone.

## Options

| option | what became of it |
|---|---|
| Count pipelined requests in the coordinator's queues | Tried earlier. Bulk loads had 43 to 84% refused, and a connection that is limited by the order on one key queues nowhere else than in its session. |
| Refuse any connection whose backlog stands | Argued, not built. A bulk load answers each refusal by sending faster. |
| Refuse only where many small writes of whole commands have overlapped unanswered ones, and the backlog has grown for 300 ms | **Chosen.** See [`overload.rs`](../../core/redis/src/session/overload.rs). |

## Figures

These are surges of 20 seconds on three nodes of one core, one run each, on virtual machines of unequal speed and without a profile-guided build. Goodput is given as a share of a two-second closed loop on the same connections. That loop is short and cold, and for `peak` it understates the best rate.

| traffic | twice | five times | median of what was served |
|---|---|---|---|
| `peak --multiplex` | 149% and 150% | 174% | 96 to 98 ms |
| `peak --multiplex --unordered` | 146% and 116% | 111% | 71 to 88 ms |
| `drop --fee --multiplex` | 62% | 74% | 305 and 97 ms |
| `drop --fee --numbered --multiplex` | 43% | not run | 268 ms |
| `drop --fee --numbered --multiplex --unordered` | 109% | 71% | 100 and 83 ms |
| `drop --bundle --numbered --multiplex --unordered` | 57% | not run | 94 ms |

Every second of every run committed about 4,000 trades or more. Nine machines that were offered 160,000 a second with `--multiplex` committed a steady 49,000, against 75,000 with `ASYNC`, with a median of 89 ms. Before the change, each of three such runs had seconds with none. Surges of five minutes were not run.
Without `UNORDERED`, purchases of one item run one at a time on each connection, and the two `drop` patterns could hardly sustain 40% of their closed loop's rate in an open one. Bundles need more than 100 ms of work in flight, so the short pipeline costs them rate.

A lost shard once switched this protection off, since every `UNAVAILABLE` excused the backlog. Now one does so only within 2.5 s of a stall of the pipeline.

## Bulk loads

Nine connections each sent 30,000 transactions at once, with no other load. Up to 30% were refused, and on one slow machine 58%.

| guess | what happened |
|---|---|
| Too many are in flight, and use up their time in the coordinator's queue. | `969b6be` kept a quarter of a second in flight. Up to 26% were still refused, and it was removed. |
| Their deadlines are not renewed, because a run of 128 counted polls, and a busy node answers hundreds of commands between two polls. | Renewing them at every poll made it worse, with up to 87% refused. That showed the second cause. |
| A request that had not waited carried no mark of being pipelined, so it counted as a growing queue. | With both mended, none was refused in 39 runs on 13 machines. |

Pipelines of 600 transactions that all overwrite the same two keys still have most refused, on machines where each takes more than about 8 ms. A command must be answered within 3 seconds of being read, and they cannot be served in that time.
