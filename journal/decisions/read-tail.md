# The tail of reads

**Conclusion.** The tail of reads came from threads that waited for cores, and from long turns, and not from the disk. A node therefore runs three workers for every four cores.
The decision below against pinning threads is superseded: a node now [pins its workers](twice-the-trades.md) when it finds that it has its cores to itself.

**The problem.** `peak` left its budget at 16,000 to 19,000 trades a second, through a read p99 over 5 ms, with five of the twelve cores idle.
[fast-reads](fast-reads.md) had blamed the log's syncs. That guess was mostly wrong: with the files on tmpfs, the tail was as bad (36 ms against 29, at 27,000/s).

Every figure here is from one run of 7 or 15 s, with 3 nodes on 12 cores. The Intel machine had unrelated work on its other cores, and the AMD ones had none.
**Compare only within a table.** [first-measurements](first-measurements.md) has the long runs.

## Threads were waiting for cores

A profile shows what runs, and not what would like to. `/proc/PID/task/*/schedstat` shows both. The three log threads together spent 0.7 to 1.1 seconds of every second
*ready and not running*, and the disk's readers waited ten times as long as they ran. Changing only where threads may run, from outside:

| Intel, 24,000/s | log threads' wait, s/s | read p99, ms |
|---|---|---|
| all nodes on all twelve cores | 0.66 | 17.4 |
| a shorter time slice for the log's thread | 0.41 | 17.5 |
| each node on four cores of its own | 0.02 | 6.7 |
| each worker on a core of its own | 0.02 | 4.3 |

Pinning looked like the cure, and **on a quiet machine it was not:**

| AMD, 27,000/s | log threads' wait | read p99 |
|---|---|---|
| all nodes on all cores | 0.38 | 8.6 |
| each node on its own | 0.29 | 17.2 |
| each worker on its own | 0.55 | 13.2 |
| each node on its own, with three workers | 0.42 | 12.1 |
| the same, and the engine's threads in the idle class | 0.06 | 6.3 |

There were two causes. On a machine that is busy elsewhere, the kernel seems to stop looking for an idle core. And on any machine the log's thread got behind compaction:
its channel yields the core before it sleeps, and a nice thread's core does not count as idle. The storage now has queues that do not yield, and
its background threads [stand aside](../../shell/server/src/resources/scheduling.rs) while there is time to spare.

The server did not then pin its threads ([it now does](twice-the-trades.md), when it is safe). Nodes that share a machine, or containers with a quota, would all choose the same cores.
`scripts/bench` does now give each node four cores, as separate machines would; `CROWD=1` shares them as before. After the other changes that mattered little:
5.2 ms with two workers and 3.8 with three at 27,000/s, against 3.9 and 3.8.

## A worker's turn

What was left was proportional to a turn's length, since a read passes through five turns. About one read in a hundred meets an intent (by arithmetic) and waits
for several more, and the reads pipelined with it wait too. A turn has a fixed cost, and a part that grows with the load, so every tenth saved is a tenth more rate.

| Intel, 30,000/s, two workers | median turn, µs | read p50 / p99, ms |
|---|---|---|
| before | 250 to 420 | 2.6 / 10.9 |
| a small hash in one buffer, and one queue for a shard's history (be89384) | 170 to 260 | 1.6 / 5.7 |

An inventory had been a tree of forty allocations, and reading it was forty cache misses. Now it is kept in the form in which it is sent.
(The machine's noise is in that difference too: an earlier pair of runs of "before" gave 5.9 and 7.6 ms.)

| Intel, 33,000/s, two workers | CPU µs a commit | read p50 / p99 |
|---|---|---|
| no link-time optimisation | 203 | 1.87 / 5.95 |
| thin | 200 | 1.77 / 5.82 |
| **whole program** | 194 | 1.58 / 5.06 |

Two of a read's five turns only pass it between workers of one node. That needs no system call, so workers now trade mail at each stage of a turn and not only at its end (6e6a034).
On AMD at 27,000/s the median read went from 1.51 to 1.26 ms with two workers, and from 1.36 to 1.15 with three, for the same CPU.

## How many workers

[Earlier](cpu-per-trade.md#fewer-workers), two workers on four cores beat three on every count. With an engine that needs half the CPU and stands aside, that turned round.

| AMD: read p99, ms (CPU µs a commit) | two | **three** | four |
|---|---|---|---|
| `peak`, 32,000/s | 8.2 (213) | 5.1 (273) | |
| `peak`, 37,000/s | | 6.8 (251) | 14.7 (263) |
| `swap`: committed/s (µs); PostgreSQL did 12,104 (912) | 17,957 (418) | 20,900 (495) | |

The default is three, since the number that matters is the rate within budget. It costs a fifth more CPU at the same rate; `--threads` takes that back.

## Tried and not kept

These were settings changed by hand, so no commit holds them.

| | result |
|---|---|
| naps of 60 µs, not 100 | read p99 4.3 against 5.1 ms at 32,000/s and the same at 37,000, for 7% more CPU |
| no naps, three workers | half the median and a worse tail (7.8 against 4.5 ms), since the log's thread lost its core |
| one entry in flight for each shard, not two | 2 to 5% less CPU; commits 0.4 to 0.7 ms slower, and more so over a network |
| one led shard for each worker, not two | the same, within the noise |
| huge pages | 4% less CPU on Intel and none on AMD |
| looking up a transaction record at once | no gain: the Resolve is usually nearer than the answer |
| three or eight times as many connections for reads | no gain, or worse: fewer reads share a system call |
| sending to a key's leader | worse (median 3.1 against 2.1 ms), since such reads have no leader ack |

Choosing a commit's timestamp only after it is logged would let reads pass it soundly. It would also part a key's logged version from its true one, on which
`WATCH` and pins rest, and most slow reads wait for intents anyway. That was argued, not built.
