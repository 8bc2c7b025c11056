# Waiting for memory

**Conclusion.** Prefetching is the only change here with a clear gain of its own: without it the closed-loop rate falls by 12% to 15%. The others gave at most about 1% each, or were not measured alone.
With all other work since `fd0a86f8`, the closed-loop rate is 1.07 to 1.22 times that commit's with ASYNC, 0.94 to 1.08 multiplexed, and 1.06 to 1.11 with TLS, history and a continuous backup.
**The aim of twice the trades for each core was missed.**
The commit protocol and the stored formats are unchanged.

## The problem

After [write-path](write-path.md), a worker still spent most of its time waiting for memory, in no one place.
On this machine, while it was loaded, a load from the second-level cache took 6 ns, one from anywhere beyond took 190 to 225 ns, and a system call took 188 ns.
A small benchmark also suggests that the host disables speculative store bypass: a loop took 35 cycles where about 8 were expected. The processor would then overlap few misses by itself.

## How it was measured

The runs were on 2027-01-08, on eight cores of an AMD EPYC virtual machine whose other 24 were overloaded. The same build's rate varied up to fourfold, and the machine has no counters of instructions.

- **A change by itself** had a temporary switch, which every node flipped each 200 ms under a steady closed-loop `peak --async`. A figure is one run's median ratio between neighbouring slices.
  These builds had thin LTO and kept their data on tmpfs. Unless said otherwise, there were two nodes of two workers. The switches were not committed.
- **Instructions** were counted by Cachegrind, on [a harness](../../core/connections/examples/trades/main.rs) that loads 6,000 players and makes 90,000 trades. A trade takes about 365,000. The harness's native times varied from 39 to 135 µs, and were of no use.

## What each change gained

| change | rate without it, in three runs | instructions without it |
|---|--:|--:|
| all prefetching (`2a70b17f`, `855f6cb3`) | 0.870, 0.884, 0.849 | |
| of that, calls, locks and timings alone | 0.979, 0.979, 0.996 | |
| a shortcut for loading receipts (`30d75bc9`) | 0.955, 0.989, 0.996 | +0.6% |
| a busy shard frees old versions in small parts | 0.966, 1.016, 0.989 | |
| faster parsing, short blobs and IDs (`603749db`) | | +1.3% |
| one search of a hash table in place of two (`cac1d67b`) | | +0.7% |
| boxed jobs and intents (`2fce4fcf`) | | +0.2% |

Freeing in small parts was meant to shorten the readers' tail, which is not shown.
Three changes were not measured alone:

- The cheaper stage, with compaction of level 0 after eight files (`534d3652`). In the runs of whole builds below, the engine's thread took 6.0, 6.5 and 4.6 µs a trade, and 7.6, 8.3 and 7.7 before this work.
- Fewer copies (`91bbc074`).
- An engine writer for every four workers (`42239f95`). It rests on arithmetic: one thread at 5 to 6 µs a trade must limit a node with many workers.

## Parcels: a wrong guess

An envelope lies in a dozen cache lines, and encoded it takes one or two. So `977a8c3d` passed all small envelopes between workers encoded, many to a parcel.

| which envelopes are encoded | nodes × workers | rate without parcels |
|---|--:|--:|
| all | 2 × 2 | 0.988, 0.991, 0.988 |
| all | 1 × 5 | 1.11, 1.12, 1.13 (of mean rates) |
| only those to and from peers | 2 × 3 | 1.046, 1.034, 1.009 |

Encoding an envelope that never leaves its node costs more than it saves, and `bf5db6e8` stopped that.
**What remains has shown no gain either, and may cost 1% to 4%**; the middle half of the slices ran from 0.92 to 1.13.
So parcels were removed, and `bf5db6e8` holds their last form. They were never measured with more than three workers on each of several nodes.

## Whole builds

Two clusters, each of three nodes of two cores on a real disk, shared the same cores. `SIGSTOP` and `SIGCONT` gave each, with its generator and backup, 70 ms in turn, so both met the same host.
`fd0a86f8` against itself gave 0.977 and 0.979. The method says nothing about latency, and these runs of 5 to 8 s did not check the data.
The new build dates from just after `23d7ef87`, so it still had parcels. It was not verified that the two had the same compiler flags.

| closed-loop `peak` | rate, as a multiple of `fd0a86f8`'s | CPU for each, µs: old | new |
|---|--:|--:|--:|
| ASYNC, 20,000 players in memory | 1.16, 1.22, 1.07 | 122, 144, 125 | 101, 118, 118 |
| multiplexed, the same | 0.94, 1.08, 0.94 | 237, 247, 244 | 253, 236, 252 |
| ASYNC with TLS, 256 MiB, 4,000 players, filler 16 | 1.08, 1.09, 1.10 | 138, 146, 160 | 128, 128, 148 |
| the same with history and a continuous backup | 1.06, 1.11, 1.08 | 168, 189, 172 | 158, 165, 159 |
| that again with filler 4 | 1.09, 1.11 | 162, 155 | 147, 131 |

With filler 16 the data outgrew the caches, but not the memory: two larger clusters did not fit in the disk space allowed.
A build of `bf5db6e8` with thin LTO, frame pointers and the switches gave 1.00 and 1.02 for the third and fourth rows, once. The final code was not timed.
Release builds also no longer have `panic = "abort"`, and what that costs was not measured.

### Runs that misled

These came first. They overstate the gain in memory, and show a loss with history and a backup that the slices above did not reproduce.

The builds took turns, as three nodes of two cores on a real disk, with 50,000 players and a closed loop. The old one always ran first, and the host grew faster meanwhile, **which favours the new one**.
Every check of the data passed.

| | build | a second | CPU for each, µs |
|---|---|--:|--:|
| `peak`, ASYNC, 1,024 callers, 10 s | `fd0a86f8` | 10,954; 15,420; 33,451 | 156, 115, 127 |
| | before this work | 15,659; 40,255; 44,729 | 126, 109, 99 |
| | new | 16,380; 44,444; 64,731 | 111, 98, 67 |
| `peak`, multiplexed, 384 callers, 4 s | `fd0a86f8` | 4,792; 4,368; 19,830 | 301, 292, 203 |
| | new | 6,899; 21,052; 20,547 | 238, 205, 188 |
| `drop`, 768 callers, 6 s | `fd0a86f8` | 37,548; 78,724; 88,963 | 51, 48, 50 |
| | new | 48,675; 105,144; 151,483 | 42, 43, 31 |
| `peak` with TLS, history and a continuous backup, 8 s | `fd0a86f8` | 27,020; 23,469; 21,225 | 175, 185, 203 |
| | new | 22,903; 21,197; 20,891 | 180, 194, 196 |

The last case had 256 MiB a node and 4,000 players with filler. That is 1.5 times the memory, not the five times intended, and the page cache was not confined.
Two more runs each of three builds did not find the cause of its loss: 25,990 and 24,692 before this work, 20,635 and 25,023 with it, and 20,517 and 24,766 with the changes for hot keys too.
Without TLS and in the order new, old, old, new, each build's rate spread more widely than that loss: 25,874 to 31,775 for the old, and 24,196 to 32,223 for the new. So noise is the likely cause, though a loss only at this size is not ruled out.
Its profile is flat: history takes 1.3%, the backup's feed 1.5%, and writes to sockets 10%. At that size the leaders' cache is at its minimum of 12 MB.

The best rate within the latency budget was not measured, nor was any cluster of more than six workers.

## What gave nothing

These were only ever temporary switches.

- Turns of 300 or 700 µs lowered the closed-loop rate.
- Spacing the log's syncs by 600 or 1,000 µs took its thread from 11.1 µs a trade to 8.6 or 6.7. But the median commit rose from 5.1 ms to 5.7 or 6.2, and the readers' tail grew.
- No gain came from spacing a shard's entries, keeping one round of read confirmation in flight, delaying look-ups by 0.2 to 3 ms, coalescing replies for 100 or 1,500 µs, non-temporal prefetches, prefetching long strings, or skipping a turn's second pass.

## The final profile

The workers spend 49 to 65 µs on a trade with two replicas, and spent 80 to 85 in the last runs, with three workers a node. The estimated floor is 29 for the workers and 38 in all, with three replicas.
No instruction has more than 0.7% of the samples. Copying memory takes 6.4%, spread over the rows.

| part | of a worker's time |
|---|--:|
| shards: advancing 9.8, receiving 7.4, resolving 3.8, applying 3.1, loading and freeing 3 | 27% |
| coordinator | 15% |
| sessions, RESP and the slow log | 12% |
| system calls (26% to 30% without pipelining) | 12% |
| polling | 9% to 15% |
| encoding and decoding | 6.5% |
| Raft | 4% |
| prefetching | 2.4% |

## What was not built

The first two items were [tried later](core-instructions.md).

- Steps encoded once, allocation by the turn, and one append and round for all of a worker's shards. The codec and Raft together take about a tenth of the time, so the first and last cannot halve the cost.
- Resolutions as arrays, estimated at 0.5%.
- A bound on receipts at the leader, estimated at 3%. A mistake there would apply a trade twice.
- Spreading connections over workers by their load.
- Halving the bytes of outcomes and history, about 85 and 400 a trade by arithmetic. The likely way is zstd in the engine, whose build lacks it.
