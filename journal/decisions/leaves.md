# A hash's fields in leaves

**Conclusion.** The engine keeps up to 8 KiB of a collection's fields in one row of RocksDB, a *leaf*, and gives it changes as merge operands. The log, the rows that a shard names and the simulator's disk are as they were. The engine's time for a trade fell to about two thirds, and its compaction to a sixth.
A leader keeps a large hash in one buffer too. With 5,000 items a trade and its reads take 0.43 of what they did, where a third was required. **A load still writes about five bytes for each that it keeps, where three were required.** [Load-writes](load-writes.md) has more on that, and on the bounds that were left behind.

## The problem

Each field was a row, so an inventory was 40 rows to flush and compact again and again, and a miss walked them in up to ten tables. [An earlier attempt](hash-layout.md) at one value for a whole hash failed on large ones.

## The options

    cargo run --profile timing -p tallyport-storage --example engine_cost -- trades=2000000 [whole]

This drives one replica with 100,000 inventories of 40 items. Each row is one run, on a machine whose cores were all busy, so times differ by 10% or more. They are in µs a trade.

| | bytes logged a trade | bytes written | the stage and spills | flushes | compaction | in all |
|---|--:|--:|--:|--:|--:|--:|
| a row for each field | 757 | 225 | 3.0 | 0.8 | 1.2 | 5.1 |
| the leader logs a whole leaf (`whole`, 500,000 trades) | 4,030 | 1,640 | 6.2 | 2.4 | 1.9 | 11.2 |
| **changes are merged in the engine** | 757 | 150 | 2.6 | 0.55 | 0.2 | **3.3** |

The loser was built only as far as the benchmark, which plays the leader. It is in the commit "Keep a collection's fields in leaves, and let workers read the page cache". It would also send five times as much to each follower.
To read and rewrite each leaf as the stage spills was argued: a follower would read the device for every trade. A spill does that only for a leaf to which it gives over 8 KiB.

## Large collections

A write must find its leaf without reading it. So each leaf of a divided collection has a *bound*, which is an empty row in a small family of its own. A spill is sorted, and steps through the bounds as it goes. If there are none, that costs one seek.
Nobody knows a leaf's size until RocksDB merges it, so the merge reports those that are too large or empty, and one thread divides or removes them. A report may be lost. A large leaf is then reported again, and an empty one leaves a bound of about 30 bytes. Leaves that are only thin are not joined.
[`leaves.rs`](../../shell/storage/src/engine/leaves.rs) states the rules, and each has a mutant.

| what gets dearer | why |
|---|---|
| a field of 1 to 8 KiB | It is rewritten by each compaction, where it lay in a blob file. |
| overwriting a field of over 8 KiB | The spill reads the old value. |
| one field of a large collection, from the engine | It takes two lookups and a seek, and merges a whole leaf. |

None of those was measured.

## Earlier disks

Each group has a *frontier*, from which its fields are still rows of their own. The same thread moves it, 256 KiB at a time and in a quarter of its time. Each step is one atomic write that changes no answer, so a kill loses only that work. Readers need not know the frontier, since a small hash's leaf exists only if it has all of the hash.

## In a leader's memory

A hash of over 128 fields was a tree, at 144 more bytes a field. Now a tree that has all of up to a megabyte of short fields keeps them in a [base](../../core/shard/src/mvcc/fields/base.rs), in the form in which they are sent, and holds only the latest eighth of its changes. A hash of up to 16,384 fields is loaded in one piece.

## On a cluster

Three nodes of one worker shared four busy cores with the generator. Each cell is one run of 8 to 12 s, in µs a trade for all nodes, so only large differences mean anything. The later builds have other changes too.

| | build | workers | readers | the engine | the log | in all |
|---|---|--:|--:|--:|--:|--:|
| 200,000 players, `--memory 288MiB` | `b6749427` | 327 | 89 | 131 | 39 | 592 |
| | just before leaves | 323 | 108 | 40 | 44 | 522 |
| | leaves and [page-cache reads](page-cache-reads.md) | 285, 301 | 0 | 39, 42 | 36, 34 | 366, 384 |
| 1,000 players of 5,000 items, `--memory 512MiB` | `b6749427` | 2,510 | 827 | 55 | 288 | 3,785 |
| | leaves and bases | 1,327 | 0 | 32 | 241 | 1,638 |

The engine's column depends on whether a compaction fell within the run. The nodes never had their cores to themselves, so the rates say nothing, and costs for each turn and each sync weigh too much.

## What a load writes

Loading 200,000 players with `--memory 288MiB` wrote 7.9 GB on three nodes to keep 2.3, and now writes 7.4 to keep 1.5. The engine's threads took 21 s of processor time in place of 48.
The log is 2.3 GB of that, flushes 1.5 and compaction 3.6. Three bytes for each kept would leave only 0.5 for compaction. Keys arrive in no order, so that needs tiers in place of levels, whose merges do not fit in the disk's reserve. Leaves in blob files would be written once, but every trade would then leave kilobytes of garbage. Neither was built.

## What comes next

- A miss on a hash still takes two lookups, for its head and its leaf. Each changed head is also a row to flush.
- A hot leaf has an operand in every table of level 0, and a read visits them all.
- A whole read of 5,000 items is now mostly copies of its reply.
