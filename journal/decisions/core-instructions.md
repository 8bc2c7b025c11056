# The core's instructions for a trade

**Conclusion.** Three small changes took 2.0% off the core's instructions for a trade and its five reads. Prototypes of four larger designs saved from 0.1% to 2.6% each, and none was kept.
**The aim of halving a trade's cost was missed, and no change here was timed.** The most promising prototype sends one message for all of a worker's Raft groups.

## The problem

[Waiting for memory](waiting-for-memory.md) left four designs unbuilt, on the strength of estimates. It also left a trade at several times its floor.

## How it was measured

Callgrind ran release builds of [the core's benchmark](../../core/connections/examples/trades/main.rs), without the compiler's profile, as `trades 6000 500`. That is three nodes of one worker, 18 shards and 5,994 timed trades.
It had `--instr-atstart=no`, and a client request that was added just before `timed` began the count. So unlike the earlier figure of 365,000, these leave out loading and the making of commands.
The benchmark is deterministic, and each build was counted once.

Instructions are not time, since a worker mostly waits for memory. The machine's load average was about 100 or more on 32 cores once the builds existed, so they were not timed.

## What was kept

Each row includes those above it.

| change | instructions a trade | its own gain |
|---|--:|--:|
| before (`2f8c80ea`) | 275,899 | |
| searching and writing a small hash in tight loops (`a9aa04e0`) | 273,592 | 0.8% |
| less work to find an ID's time, a slot's shard and a command (`2c4a157b`) | 271,521 | 0.8% |
| less arithmetic and copying for each reply to a coordinator (`d6a5258f`) | 270,480 | 0.4% |

I had guessed 4.4% for the three together. No encoding changed. The simulator's traces of seeds 1 and 2 were the same before and after, except for a function's address in the first line.

## The prototypes

Each was built by itself on `d6a5258f`. Only the core was adapted, none has a gate, and none was simulated.

| design | instructions | gain | allocations | calls of `memcpy` |
|---|--:|--:|--:|--:|
| none | 270,480 | | 98.6 | 706 |
| one message for all of a worker's appends, acks and rounds (`ae36b55f`) | 263,448 | 2.6% | 99.6 | 668 |
| a Prepare's steps encoded once, for the message and the intent (`fb5e327b`) | 268,902 | 0.6% | 101.7 | 638 |
| a turn's `Resolve`s and `Resolved`s for a worker as one array (`f28e3672`) | 269,642 | 0.3% | 99.6 | 696 |
| reusing the vectors of read batches and the boxes of locks (`451cae01`) | 270,223 | 0.1% | 85.9 | 707 |

- **One message for Raft** shares only the envelope. Each group keeps its own entries and rounds, so shards still fail apart. It was left out because it is unfinished, and not because it lost.
  It supposes that every node has as many workers as the sender, and it would put votes and heartbeats behind large entries. With several workers on each node its messages may also hold less.
- **Steps encoded once** must still be decoded by the shard, even on the coordinator's own worker. The prototype logs the values that guards compared, and is wrong for scripts, whose steps the shard rewrites.
- **Arrays of resolutions** save too little to be worth a new encoding.
- **Reused buffers** cost nearly as many instructions as jemalloc's own cache does. The whole allocator takes about 4%, which bounds any allocation by the turn.

Carrying a key's slot and hash with its step, so that each is computed once, was not built.

## The final profile

These are inclusive counts at `d6a5258f`, from each part's main entry points. They overlap a little, since a shard encodes its rows, for example. The floor is the estimate of [write-path](write-path.md).

| part | thousands of instructions | share | floor, µs |
|---|--:|--:|--:|
| shards: preparing, deciding, resolving and reading | 77 | 28% | 11 |
| the coordinator | 51 | 19% | 3 |
| sessions and RESP | 33 | 12% | 4 |
| encoding and decoding | 30 | 11% | 2 |
| Raft | 21 | 8% | 1 |
| routing, timers, the benchmark's own loop and the rest | 58 | 22% | 3 |

Across those rows, `memcpy` takes 8%. The floors come to 24 µs. The build from before these changes took 91 µs, in one run under `perf` with 30,000 players on a busy machine.
