# A heavy load of writes keeps a split from ending

This bug is open: a cut needs a moment at which the new shard lacks at most 1 MiB, and nothing slows the writers to make one.

**Who found it.** An independent model's test of a record of requests under faults.

**How it shows.** With no fault, 64 callers overwrite values of 100 kB, at about 80 MB/s, in the upper half of a shard of 6 MB. Its split has not ended after 25 seconds, and `status` says that it is copying. It ends 0.1 to 12 seconds after the load stops. Every write succeeds, but [later splits wait too](../cluster/split-holds-up-splits.md). In one run `status` listed no split, so the load may also keep one from beginning. With values of 1 kB the split ends. Release 0.2.0 does the same.

**The cause.** The cut's log entry holds all that the child lacks, so `MAX_LAG_AT_CUT` in [`copy.rs`](../../../core/shard/src/split/copy.rs) bounds that. It counts every write that is uncommitted, on its way or not yet in the child's engine, and these callers keep 6 MB in flight.

**No fix has been tried.** A higher bound would only move the limit, and lengthen the pause at the cut. The parent must hold back its writers until the child has caught up. That is a new cause of refusals in ordinary use, and [the one for intents](../cluster/waiting-split-refuses-trades.md) shows how such a rule can go wrong.

**The test** is `tools/defects/load_starves_split.py`, which is expected to fail. It needs about 1.6 GB of disk.
