# Short pipelines span shards

**Conclusion.** Any pipeline's plain writes share a transaction across shards when that saves rounds, and a connection narrows those batches while they meet other transactions.
Pipelines of 16 and 256 scattered writes run 2.3 to 7 times as fast. Those on a few hot keys gain nothing, and lose while a new connection finds that out.

## The problem

A pipeline of up to 128 writes [stayed within shards](../bugs/transactions/shared-hostage.md), so it took a round of consensus for nearly every command, and 100 `SET`s were slower than 2,000.
Long pipelines had since got [batches that a lost shard cannot hold](../bugs/transactions/long-hostage.md), so the reason for that rule was gone.

## The design

A short pipeline uses those same batches. They take three rounds, so they are used only for writes that would take four or more apart.
A command that itself names several shards still goes alone, since a batch would tie its keys to an anchor that it never named.

Spanning with no limit is a disaster where keys repeat, as the table shows. Fifty batches of 256 among 100,000 keys each meet half of the others, so they run one after another, and wound each other.
So the coordinator tells the session when a batch has waited for a lock or been tried again, and the session [narrows the next](../../core/redis/src/session/pipeline/span_width.rs).
Judging by a batch's latency would have needed no new effect, but cannot tell a conflict from a busy disk, for which wider batches are the cure. That was argued, not built.

## Figures

`redis-benchmark` had 50 connections to one of three nodes, each of two cores, on a busy machine. The settings of one build ran in turn, twice, for one to six seconds a cell. Each cell is thousands a second, with the p99 in ms.

| | within shards | spanning, with no limit | **spanning, and narrowing** |
|---|---|---|---|
| `SET`, 100,000 keys, 16 deep | 20 (16), 23 (11) | 65 (31), 71 (35) | 54 (30), 74 (30) |
| the same, 256 deep | 26 (14), 27 (58) | 39 (621), 37 (418) | 101 (37), 117 (37) |
| `INCR`, ten million keys, 16 deep | 23 (10), 27 (9) | 65 (26), 36 (59) | 59 (46), 63 (42) |
| the same, 256 deep | 25 (16), 24 (73) | 133 (185), 132 (114) | 142 (180), 175 (173) |
| `SET`, 1,000 keys, 16 deep | 24 (9), 21 (10) | 5 (479), 5 (428) | 25 (44), 16 (55) |
| `INCR`, 20 keys, 16 deep | 34 (8), 35 (9) | no result, twice | 21 (63), 16 (69) |

`redis-benchmark` times a pipeline to its first reply, so the p99s on the left leave out nearly all of the wait.
A third pair, of builds without link-time optimisation, gave 13, 24, 21, 25, 26 and 31 before, and 53, 125, 77, 276, 31 and 28 after.

The last two rows lose by trying again. A connection whose narrowest batch had waited tried another after fifty batches, and each try held four hot keys for three rounds. That pause now doubles with each try that fails, which has not been timed.

## The cost

If a shard is lost just as such a batch commits, all of its writes get `UNKNOWN`, those on healthy shards too, and some of them may take effect without others. That used to need a long pipeline.
No key on a healthy shard is held for long, and no acknowledged write is lost or out of order.

## Pages of SCAN

`redis-cli --scan` names no `COUNT`, and a page of ten keys costs a scan and a snapshot, each with its own round. A page now covers 100 keys unless the client says otherwise.
Listing 60,000 keys took 5.7, 9.3 and 13.5 seconds before, and 0.5, 2.4 and 1.1 after, in turn. A client that asks for `COUNT 10` gains nothing.
