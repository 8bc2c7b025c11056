# Two of the first seeds met open bugs

Two seeds were expected to fail for a time, and both of their bugs have been fixed.

**Who found them.** The simulator, after fixes elsewhere had changed the course of every seed.

**Seed 1299** met a split that waited for an operator, which [is fixed](../old-disks/split-beside-restart.md).

**Seed 1703** had a late reply, which is [fixed](../connections/one-success-renews-a-load.md).

**The tests.** Each bug has a scripted scenario, and `the_first_seeds_keep_every_promise` excuses no seed.
