# An import can miss a failover from before it began

This bug is open: a deposed master that has restarted, or that has another replica, looks like a true one.

**Who found it.** It was argued from the code, when earlier failovers were fixed.

**How it shows.** One of two replicas is promoted and takes a write. An import of the old master then exits with 0 without it.

**Why it cannot be fixed.** Take two runs in which one replica is told `REPLICAOF NO ONE`. In the first it is then switched off, and in the second the programs write to it. The old master and its other replica receive the same bytes in both, and no command of theirs gives the address of the one that left. The import must succeed in the first run, so it does in the second. A master that has restarted likewise looks like a lone Redis.

**The test.** `tools/defects/import_after_old_failover.py` is expected to fail.
