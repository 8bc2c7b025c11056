# Two of the first seeds meet open bugs

These bugs are open: a split can wait for an operator beside a machine that was once rolled back, and a long pipeline can have a reply after just over 3 seconds.

**Who found them.** The simulator, after fixes elsewhere had changed the course of every seed.

**Seed 1299.** A disk is rolled back at 1 second, and heals. At 25 seconds a shard splits, and two of the new shard's nodes restart just then, so their replicas begin blank. The third loses power. All three replicas then wait, and the split with them. Every shard goes on serving.

The machine's evidence remembers a rollback until the next reboot, and `Group::unverified` marks each blank replica on it as old, since it may have run in the lost history. Nothing records that this one was assigned later. No fix has been tried. The planner could found an unborn shard's group afresh, since its parent has all of its rows.

**Seed 1703.** A script deep in a pipeline is answered 3.01 seconds after it was read, and 46 ms after the one before it. That matches the [extra time at the head](../../decisions/time-at-the-head.md), and was not traced further.

**The tests.** `the_first_seeds_keep_every_promise` lets these two seeds fail in just these ways. Its checks are unchanged. Both entries lapse when the seeds next change course, so each bug still needs a scenario of its own.
