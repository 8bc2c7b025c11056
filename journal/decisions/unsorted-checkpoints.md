# A follower sorts many checkpoints at once

**Conclusion.** The [stage](../../shell/storage/src/engine/stage.rs) of a group that nobody has read for 30 s only copies and checks each checkpoint. It sorts them once it has up to 128 KiB. The first reader to come sorts what is left. **That saves a fifth of the engine's time among 480 shards, and next to nothing among 36.**

## The problem

With [leaves](leaves.md), the stage was two thirds of the engine's time. Each checkpoint was sorted and then merged two to four times, the more often the more shards a node has. Two replicas in three are followers, whose rows nobody reads.

## The options

| option | verdict |
|---|---|
| Fewer checkpoints on followers | Argued. It would save their wake-ups too, but the interval also tells the core when its engine lags. |
| A hash table of rows, sorted only as it spills | Argued. It would save all merging and most sorting, about 1 µs a trade on each replica. Scans need order, and workers would wait for its writer. |
| Keep only the log, and sort it at a flush | Argued. An election would wait for up to half of the log to be sorted. |
| **Gather what nobody reads** | Built. The disk's contract did not change. |

A worker never sorts, so the first miss after a quiet spell goes to a reader. Gathered checkpoints count towards the stage's budget, and take at most a quarter of it.

Three smaller changes came with it, and were not measured apart. A merge copies a row's name and value together. A search reads all runs' filters before it waits for any, and narrows by every sixteenth row. A spill samples an eighth as many deleted fields when it adds about as many.

## Measured

    cargo run --profile timing -p tallyport-storage --example engine_cost -- trades=1500000 groups=480 [leader]

Each pair ran side by side, once, on busy cores. The figures are the µs that one replica's engine thread takes for a trade.

| | groups | every group is sorted at once | two in three are gathered |
|---|--:|--:|--:|
| up to a megabyte, and 24 runs merged at a time | 12 | 1.9 | 2.3 |
| | 480 | 6.3 | 5.6 |
| **up to 128 KiB, and 8 runs** | 36 | 2.6 | 2.5 |
| | 480 | 5.9 | 4.5 |

The first design is in the commit "Sort a follower's checkpoints many at a time". Among 480 groups, the benchmark also wakes the thread for each small checkpoint.

## Wrong guesses

- Larger batches were expected to be cheaper still. A megabyte of changes no longer sorts within the processor's cache, and 24 unmerged runs fill the stage sooner.
- Merging was taken for most of the stage. Decoding, folding and sorting each change once is about half of it, and this design keeps that.
- The first version was slower than none. It checked the bodies before it copied them, and so waited for memory at every change. That took a fifth of the thread.

## What comes next

A third of a trade's changes are ledger rows that live for milliseconds, and a leader knows which those are. If it marked them, a follower could drop each pair without hashing or sorting it. After that, try the hash table for heads and fields alone.
