# A second `recover` accused a transaction that a split's child had kept

**Fixed.** A second `tallyport recover` could call a whole transaction half applied, so an operator would have undone or repeated a part of it.

**How it was found.** Disaster 420000196 of `8e008b2f` failed `TrueReasons`.

**The cause.** Shard 1 anchored the transaction, and gave its key to shard 5. The survivor of shard 1 had neither the commit nor the cut, and that of shard 5 had the key. The first listing rightly had the transaction in doubt, because the parent lacked the cut. The rebuilt parent then cut again, and the child, which already served, kept its own rows. A power cut called for a second recovery. The parent's log now had a cut and no commit, which was taken for proof that the part was lost.

**The fix.** The [scan](../../../core/shard/src/loss_scan.rs) lists an applied part as in doubt if the shard that lacks the rest has been rebuilt before and has a child. The shard map already says both, so no format changed. It alters the listing, and never the plan.

**The cost.** On such a shard, a transaction that really is half applied is listed as in doubt, with the same parts. That is so even if the earlier rebuild was by `trust-disk`, or came before the split.

The test is `a_second_recovery_does_not_accuse_a_trade_that_a_child_kept_and_its_parent_lost`, and the mutant is `recover_trusts_second_cut`. The seed passes on its commit with this fix. The simulator's check did not change.
