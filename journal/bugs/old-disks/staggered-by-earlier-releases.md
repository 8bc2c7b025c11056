# Snapshots that an earlier release wrote can pass for one moment

This bug is open: the files of earlier releases can lack the counts by which disks from different moments are found, and then serve parts of transactions.

**Who found it.** It is a known limit of the [design](../../decisions/sync-clock.md#what-it-leaves).

**How it shows.** In the simulator, 70 disks keep only their neighbours' counts, as 0.2.0 did. One shard's disks are from before a transaction, and a read sees the rest of it.

**The cause.** Above 64 nodes, 0.2.0 stored only its neighbours' counts, and its links carry at most 256. `fd0a86f8` stored only commit indexes, which lag a little.

**Why it is open.** To refuse all such files would stop a rolling upgrade in which each machine reboots.

**The test.** `nor_do_seventy_disks_that_have_only_their_neighbours_counts` is expected to fail. The cases of 256 nodes and of `fd0a86f8` have none.
