# Twice the trades for each core

**Conclusion.** Pinned, polling workers and a profile for the compiler took `peak` with pipelined reads to 3 times PostgreSQL's rate within budget, where `779f5c6` is well over budget, and raised the ceiling by 15 to 31%.
The aims for `ASYNC`, for plain clients, for `swap` and for `drop` were missed. [Performance](../../docs/performance.md) has every run.

## The problem

`779f5c6` could commit over 60,000 trades a second on 12 cores, but left its budget at 27,000. A trace showed workers waiting for a core behind each other and behind compaction.
A read passes through five turns, and a turn grows steeply as a worker fills, so the tail also depends on the CPU that a trade takes.

## What was kept

| | what it gave |
|---|---|
| pinning, polling and huge pages | With the rest of this table, a read p99 of 2.8 to 4.1 ms at rates where `779f5c6` has 8 to 20. It costs a quarter more CPU at that rate. The three were not measured apart. |
| a profile for the compiler | 84,000 a second at 128 µs, against 73,100 at 146 without it, and 66,000 at 151 for `779f5c6` (one run each; the two new builds are a few commits apart). |
| folding a checkpoint's rows by hash, and sorting the rest as integers | Sorting had been over a third of the engine thread's samples, and is no longer its largest cost. |
| loading a packed hash's cache lines together before searching it | The search went from 2.9% of the workers' samples to 1.4%. |

The profile is recorded during `make build`, on every style of client, on hot keys, under overload and through a restart. None is kept in the repository, so it cannot go stale. `make test` does not wait for it.

Pinning would harm a neighbour and waste a quota, so a node measures who is using its cores. An unprivileged node under load was pinned. It was unpinned within 1.5 s of a busy loop starting on its cores,
pinned again after that ended, and unpinned within 1.5 s of being given a quota, and when idle.

A review then found that a node of six workers on seven cores stayed pinned beside one busy process, and that its engine starved in the idle class, for a p99 of seconds. The rule had allowed others a fifth of what the node took,
polling included. They may now take at most 0.6 of a core, and the idle class always needs time to be left for it. That change came after the measurements.

## What gave nothing

These were settings, tried for 7 s each on a build without the profile, so no commit holds them. The host's noise was as large as most of the differences.

| read p99, ms | pipelined, 42,000/s | no pipelining, 30,000/s |
|---|---|---|
| as built | 6.5 | 9.2 |
| no pause between turns | 6.4 | 107 |
| pinned, but sleeping instead of polling | 10.1 | 118 |
| looking up an intent's status at once | 8.8 | |
| four entries in flight, and replies gathered for 200 µs | 11.1 | |
| files in memory | 7.0 | |

The last row shows that the disk is not what ends the budget. A wrong guess was that sleeping would save CPU on `swap`: it took 512 µs, against 511 with polling, because workers take thinner turns until their cores are full.

## What is left

- **The workers' profile is flat.** No source file has more than about 3% of it. Finding keys, the codec, and passing messages between workers each wait for memory. A trade takes about 120 µs at the ceiling, against an estimated floor of 82.
- **`swap` is mostly the kernel,** since each trade is eight requests with a packet each way.
- **`drop` slows down within a minute.** **That looks like a regression.** At 115,000 a second for 42 s, `779f5c6` kept up (p99 330 ms, 81 µs) and this build averaged 95,500.
  Pinning is at least part of it: the engine's, flush, compaction and janitor threads each waited a third to two thirds of the time for the one spare core.
  With `--no-pinning` it kept up for 30 s and then fell to 24,000 with its workers half idle, which is not explained. These were single runs on a disturbed host, and both of this build's were void.
  [A later entry](engine-lag.md) has the cause, and what was done about it.
- **A node's return** breaks the read budget while it catches up and takes back its leaderships. It also takes clients before its coordinators have found the leaders.
- **An idle node** wakes each worker about 50 times a second, for Raft's ticks and heartbeats. Getting well under 1% of a core needs idle groups to stop ticking.
- On a crowded Intel machine, one closed-loop run of four committed only 11,600 a second, and the others 60,000 to 87,000. Other users of its disk are the likely cause, but that was not established.
