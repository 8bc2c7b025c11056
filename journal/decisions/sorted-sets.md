# Sorted sets as a counted B+ tree of rows

**Conclusion.** A sorted set is a row for each member's score, and a B+ tree whose nodes are rows and whose branches count the members beneath each child. Every row is fetched by its name.
So ranks and ranges cost one path from either end, pops never pass over deleted rows, and the engine needed no change. The price is the log: moving one member of a million logs 1,337 bytes, where an `HSET` logs 111.
Writes to a large set remain the worst gap to Redis. [The manual](../../docs/internals/collections.md#sorted-sets) describes the layout.

**The problem.** Nothing was ordered. The top ten of a million players took 3 to 9 s, by reading them all, and buying the cheapest listing took 43 round trips. The layout is stored for ever.

## The layouts

Only the last was built as a product. The first exists as the ladder, a kind that only tests have.

| layout | rank | backwards | pops |
|---|---|---|---|
| A second row for each member, named by score and member. | It scans. | The engine, its staged runs, pins and the cache all need reversed ranges. | A cold pop seeks past every row that earlier pops deleted. |
| The same, with rows of counts above it and the two ends in the header. | One path, and a short scan. | The same. | The ends help pops, but not a range that starts in a stretch that was removed. |
| The whole set in one value, or a tree rebuilt in the leader's memory. | Fast once loaded. | Free. | A write logs the set, or an election loads it. Neither fits ten million members. |
| **Nodes of about 512 bytes as rows.** | One path. | Free. | One path. |

Deleted rows were measured on a real cluster, by using the members' own rows as the index. A seek to the first row of a million, in a pinned snapshot so that nothing was cached, took 1.5 ms at best and 3.1 in the median.
After the first 48,000 were deleted it took 9.7 and 14.9 ms. The lowest member by the tree took 1.0 and 1.4 ms before, and 1.9 and 2.2 after. The machine was very busy.
In a set of ten million, four runs of 100,000 pops made 5,790, 6,127, 6,304 and 5,924 a second. A range also always goes to a reader thread, whereas a worker reads a single cached row itself.

Three details matter.

- **A branch has two rows.** Its counts, of about 60 bytes, change with nearly every write. Its bounds, of about 400, change only at a split.
- **A pop deduces its member's row** from the leaf. Otherwise all who pop a cold set would wait for one load, and then all but one for the next.
- **Members lie by a hash,** so `ZSCAN` has a cursor that is good for ever.

## What it costs

Three nodes of one worker and the load shared two cores of a busy machine, on the `quick` profile. Redis 7.0.15 had `appendfsync always` and no replica. Repeats differed by up to 35%, so read these as rough ratios.
There are two runs of each, and the second was on a far busier machine. Three were meant, and a mistake in the script lost the rest.

| requests a second | Redis | Tallyport |
|---|--:|--:|
| `ZREVRANK` of a million, 64 callers | 55,556 and 39,164 | 18,501 and 16,901 |
| the top ten, 64 callers | 55,814 and 45,045 | 28,037 and 21,142 |
| `ZADD` in a million, 256 callers | 20,342 and 18,674 | 6,525 and 7,163 |
| `ZPOPMIN` of a million, 256 callers | 32,637 and 23,474 | 11,249 and 10,834 |
| `ZADD` in a hundred, 256 callers | 52,743 and 25,381 | 31,309 and 10,515 |
| `HSET`, for comparison | 48,497 and 40,000 | 43,745 and 14,870 |

For one caller, the p99 of a rank in a million was 0.29, 0.34, 0.43, 1.57 and 2.35 ms in five runs of various builds, and that of the top ten 0.34, 0.40, 0.47, 0.66 and 2.94. The last of each was at a load average of over 400.

A member of 13 bytes takes 46 in all of its rows. A pop logs 728 bytes, and a bulk load with random scores 376 for each member.
Ten million members loaded in 243 s with `--memory 1GiB`, and no node passed 576 MiB. Removing all but 1,000 of them took 44 ms, and refusing to remove half took no longer than a `PING`.

| change | what it gained by itself |
|---|---|
| A collection over its budget sheds only the excess, and a deleted one is freed in parts. | Each had been one turn as long as the collection was large. Rates showed no gain: `ZADD` made 8,451 against 11,723 before, in one run in which `HSET` also fell by a sixth. |
| A step's trial stands for its evaluation. | The leader's microseconds, before and after, in three alternating runs: a pop 50, 54, 45 and 39, 53, 40; `ZADD` 71, 94, 79 and 84, 69, 76; the top ten 18, 22, 26 and 20, 16, 20. That is 6 to 15%, and near the noise. |
| Reading short numbers inline, and removing members in the order of their rows. | Not measured apart. |

## What went wrong

I expected the double run of each step to be most of the gap, and it was a small part. The profile is flat. A quarter of the leader's time is searches of the cache's tree, which holds nodes and members together.

I tried to compare leaves of 256 to 4,096 bytes, and the ladder, in the protocol's test harness. No run ended within a minute, probably because the harness verifies its leader in every turn. It showed only that leaves of 4,096 bytes store 3% less.
So 512 is reasoned and not measured. Nodes of any size can be read, so it can be tuned later.

**What is left.** A range is refused if it both removes and leaves more than 100,000 members. Detaching subtrees and sweeping their members later would lift that, but `ZSCORE` would have to check the tree, and the feed would need a change that names a range.
A removal of 100,000 is one long turn: it took 2.2 s from end to end on the busy machine, and 10,000 took 0.12 s. A step locks its whole set, so a set that is not its transaction's anchor is held for a round of consensus.
