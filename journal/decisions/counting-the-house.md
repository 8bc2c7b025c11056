# Circles, constants and mechanisms, counted before and after

**Conclusion.** The rebuilt crates have one circle of imports left among them, where they had six, and each has its limits in one file. But the product is not simpler than `b6749427` by any other count.
It has 30% more lines and 32% more constants, and about as many mechanisms. The review of that release had planned to delete 4,700 lines.

## How it was counted

The review left no script, so its method was found again by trying rules on `b6749427` until they gave its figures.

- **Lines** are those of `core/*/src` and `shell/*/src` without tests. That gives 131,745, where the review has 131,800.
- **Constants** are those with a numeric type, a `Duration` or a `Threshold`. That gives 1,335 in 438 files, where the review has 1,313 in 435.
- **A circle** is a group of files that all reach each other, in any crate or tool. An import counts for the file that defines the name, and not if that file encloses the importer. `scripts/circles` counts so, and gives the review's 19. Ignoring a parent's imports from its children too gives 22, since the large groups fall apart.

| | `b6749427` | after the redesign (`46479ff4`) | after this tidying |
|---|--:|--:|--:|
| lines | 131,745 | 167,111 | 171,077 |
| circles | 19 | 24 | 16 |
| files in circles | 266 | 357 | 165 |
| circles in the rebuilt crates | 6 | 9 | 1 |
| files in those | 163 | 202 | 11 |
| numeric constants | 1,335 | 1,740 | 1,760 |
| of which in a `limits.rs` | 40 | 143 | 1,021 |
| files that have some | 438 | 525 | 263 |
| assertions outside tests, at compile time too | 70 | 113 | 146 |
| fields of `Tuning` | 118 | | 120 |
| boolean fields | 679 | | 813 |
| fields of `Leader`, and of `Write` | 39, 28 | | 44, 29 |

The last column includes an hour of other work. The rebuilt crates are the shard, coordinator, node, replication, transport, placement, backup, Redis and storage crates.

## Mechanisms

The review names mechanisms in groups, and gives no total. This counts those that it names, by whether their code is still there. The new ones are those that were seen in the same places, so there may be more.

| group | before | gone | new | after |
|---|--:|---|---|--:|
| old disks | 4 | | | 4 |
| admission | 8 | the congestion window, the queue of waiting requests | the worker's permit, the span, the players' delay, the disks' debts | 10 |
| the health of peers | 10 | the link monitor, rations, the controller of the packet rate | probation, the meter of waits | 9 |
| scripts and `TIME` | 5 | | lent keys | 6 |
| guesses about clients | 5 | | | 5 |
| reads | 2 | | | 2 |
| all | 34 | 5 | 7 | 36 |

Besides those, the 17 gates are gone. Admission has grown from about 2,600 lines to 3,300 in the coordinator and the node, although it now has [one queue](one-queue.md).
Grace or patience is still named in 38 files each, where it was in 35 and 36. So one estimate for each link did not replace them.

## Circles

Most were one name in the wrong file, and were ended by moving it. A search for the cheapest imports to remove found them: 20 in the shard, and 14 in the Redis crate. Two needed more.

- Four tables of the shard had an `impl Leader` in their own files. That now lies in a file beneath each, so no table knows its leader.
- A backup's jobs returned the enum of all results, and shared files with the code that hands them out. Each now returns its own result, and needs only a `Site`.

**What is left.** A script runs commands through the table that lists `EVAL`. That recursion is real, and only a table that is passed in would hide it. No session is part of it.
The other 15 are in crates that were not rebuilt, and the largest is `model`, with 72 files. `scripts/circles --check` lists what it tolerates. It caught its first new circle within half an hour.

## Limits

A script moved about 880 constants. Each `limits.rs` has a module for each file that goes by them, so that no name changed, and work in progress hardly conflicted.
One flat list would have needed hundreds of new names. What is part of a format, such as a tag or the size of a header, stays with that format, and so do a few constants of types and functions.

The cost is that a constant no longer stands beside its formula, and that the shard's file has nearly 1,000 lines. The gain is that limits can be tied to each other at compile time, as 23 more pairs now are.

## Assertions

Arithmetic is checked in a release already, and the core has no `debug_assert!` but three. The new assertions are on the map's deltas, a link's queues, a merge of layers and a worker's table of groups. None is on a trade's path.
There are still under one in 1,000 lines. The thorough checks are the `verify` methods, which walk whole tables, and so run only in tests and the simulator.

By `scripts/trade-cost small`, the moves that ended the circles added 0.06% to a trade's instructions. The assertions added 8 instructions to the 75,032 of the coordinator, the shard, Raft and the frames.

## Stored forms

Attempts, receipts, history and the shard map have no frozen copies, and need none. Every field of theirs is stored, so a copy would be the same type twice, with a conversion on a trade's path. Their golden bytes fail on any change.
What could change unseen was a type that nobody had declared, or one that moved, since `GOLDEN=add` then writes it a new file. [Two tests](../../tools/golden/tests/complete.rs) now read the sources for both.

The search found five stored types without golden bytes: a standby's staged `Item`, `Patch` and `Delta`, a `DelegatedWrite`, and the evidence's `Owner`. It also found that no release could have been recorded, since the sample of a backup's job had an impossible division of the slots.
The tests cannot see a new meaning for old bytes, the order of a tuple that is written by hand, or that a type of `model` which is declared as sent is also stored. The first two are left to the fixtures, and `released.txt` holds the third still for as long as upgrades roll.
The fixture of 0.3.0 has no base of a continuous backup, which takes 16 MB of changes a shard. Only golden bytes hold those.

## Mutants

All 960 edits are anchored to marks, and 204 need no text. The others quote the expression that they change, within eight lines of the mark. Removing those quotations is not mechanical.
An edit such as "use the older timestamp" has to say which, and the only other place for that is a macro in the product, which [was rejected](quick-loops.md#mutants). Moving 880 constants and about 40 items needed no change to any mutant.

`scripts/mutants --check` does not compile. Planting all of a crate's bugs at once and compiling it takes two minutes for all crates, and leaves out the 15 that overlap. It found two that could not compile, both of the kind that needs no text.

## Duplicates and large files

A search for six lines that stand twice found 172 pairs among the lines added since `b6749427`. All but 25 are boilerplate. Those are mostly lists of parameters or fields, and the closest is a pair of defect scripts. No logic was found twice, so nothing was merged.

Three files of the product's logic have over 700 lines. `replica.rs` and `pipeline/batch.rs` have about 710, which are nearly all the methods of one type. `mvcc/fields.rs` has 790 with its tests, and its `Tree` should have a file of its own. It was being changed, so it was left.
