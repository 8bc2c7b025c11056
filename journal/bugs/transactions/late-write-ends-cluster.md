# A late write was refused after its commit

A block that ended in a script was acknowledged, and then stopped every leader of a lender's shard, since its replay passed a limit on work.

**Who found it.** An independent model's test of shared collections.

**How it showed.** After 33 edits of a string of 1 MiB and one late `SADD`, each leader panicked with `an intent's writes stay possible`.

**The cause.** The lender's own steps and the late writes were measured apart, and replayed under one budget. The limits on built bytes and on effort were not waived in a replay.

**The fix.** Every limit on work is asked about in one place, which a replay passes.

**The test.** `late_writes_are_not_refused_for_the_work_of_the_lenders_own_steps` among the simulator's scenarios, and `tools/defects/late_write_ends_cluster.py`. `shell/cli/tests/processes/upgrades/wrecks.rs` opens a cluster that `46479ff47` left in this state.

**The cost.** None.
