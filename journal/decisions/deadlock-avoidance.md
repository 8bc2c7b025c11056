# Several exclusive hot keys, and who gives way

**Conclusion.** Wound-wait, with a grace of 1 ms, avoids deadlocks, and was three to four times quicker than wait-die on bundles.
The order of locks that this entry chose is superseded by [the lock table's](lock-table.md#the-order-of-locks), and its figures for bundles by [counter delegation](counter-delegation.md).

**The problem.** Only one shard can be the anchor. A transaction that reads back two hot counters must hold one of them for two rounds,
and two such transactions can each hold what the other's anchor needs. The design's model found nothing better here than giving up at once.
The first version committed 3,770 numbered bundles a second, and 50 clients doing `MULTI`, `INCR a`, `INCR b` got 78 blocks a second even once they had [gates](hot-keys.md).

All the options are switches in `298ff19`, and `59a68bc` removes the losers. The machine is that of [hot-keys.md](hot-keys.md); single runs of 1 or 2 s, good to about 15%.
Commits a second, with each row changing one thing from the first:

| | 50 clients, one pair | `--numbered --bundle`, 14,000 offered | `--numbered --bundle 3`, 6,000 offered |
|---|---|---|---|
| wound-wait with 1 ms of grace; hot keys prepared in turn; keys within 2× of the hottest ranked by shard | 755 | 10,303 | 3,366 |
| no grace | 687 | 10,577 | 3,621 |
| 10 ms of grace, as at first | 275 | 8,577 | 1,818 |
| wait-die | 625 | 2,915 | 924 |
| ranked by heat alone, as at first | 481 | 13,309 | 2,424 |
| ranked by shard alone | 832 | 8,688 | 2,413 |
| all Prepares sent together, as at first | 722 | 10,419 | 3,221 |
| cold keys first, then hot ones in turn | 675 | 11,429 | 3,077 |

**Wound-wait stays.** Wait-die restarts a younger attempt at every conflict, and not only at those that might be deadlocks. It spent 4,500 µs of CPU on a bundle against 790.
It retried at once; a back-off might have saved CPU, and was not tried.

**The grace is 1 ms.** The guess was that a fixed order would make deadlocks rare, so that a long grace would spare useful work. It was wrong. With 100 ms,
bundles fell to about 1,000 a second even when ranked by shard alone. The order is never quite fixed: coordinators learn at different moments that a key is hot, a cold key is always prepared first,
and a stall cools the very keys that it blocks. Every deadlock lasts as long as the grace, and a whole line stands behind it. No grace at all is as good here; 1 ms was kept
so that a holder that is about to finish is not pushed. Its effect on `peak` was not measured apart.

**Only the choice of anchor is ordered.** Preparing hot keys one after another gained nothing that could be measured, and costs a round for each, so Prepares leave together.
Ranking by heat is best when one key is much hotter, and worst when two are equal, because noise then flips the order. Rounding heat to classes did not help (11 blocks a second with the long grace,
against 565 by shard; that variant was not kept in the history). So keys with 70% of the hottest one's heat are ranked by shard. The 2× in the table was a poor line, since Zipf's top two keys sit exactly on it; 70% and 90% measured the same.

**What is left.** A pair of keys still moves one transaction in two rounds. Once workers napped between busy turns (`480ea05`), which lengthens every hold, the final code gave
711, 8,154 and 2,838 for the three columns. That is twice the first version for bundles, and it does not collapse, but it is not the 50,000 of the other drops. [The guide](../../docs/learn/hot-keys.md) tells users how to avoid it.
