# Two of the first seeds meet open bugs

This bug is open: a split can wait for an operator beside a machine that was once rolled back.

**Who found them.** The simulator, after fixes elsewhere had changed the course of every seed.

**Seed 1299.** A disk is rolled back at 1 second, and heals. At 25 seconds a shard splits, and two of the new shard's nodes restart just then, so their replicas begin blank. The third loses power. All three replicas then wait, and the split with them. Every shard goes on serving.

The machine's evidence remembers a rollback until the next reboot, and `Group::unverified` marks each blank replica on it as old, since it may have run in the lost history. Nothing records that this one was assigned later. No fix has been tried. The planner could found an unborn shard's group afresh, since its parent has all of its rows.

**Seed 1703** had a late reply, which is [fixed](../connections/one-success-renews-a-load.md).

**The tests.** `the_first_seeds_keep_every_promise` lets seed 1299 fail in just that way. Its checks are unchanged. The entry lapses when the seeds next change course, so the bug still needs a scenario of its own.
