# A node's own disk is called old when it is put back

This bug is open: among four or more nodes, an old disk writes in its other groups, so the node's own disk lacks those writes when it is put back, and its shard waits for `trust-disk`.

**Who found it.** An independent model's test of [the fix for heard writes](heard-writes.md).

**How it shows.** Two nodes of a shard start on snapshots, and are refused. The operator puts their own disks back, as `status` advises, and the shard still waits. Nothing is lost.

**The cause.** A count does not say in which group its write was made. So the own disk cannot tell that the later run, which it lacks, was silent in this shard.

**What was weighed.** To ignore the counts of later runs would let two snapshots of stopped nodes serve. To give an old disk's writes no counts would hide them from the comparison of snapshots from different moments. Neither was built.

**The test** is `among_four_nodes_the_pair_serves_once_its_disks_are_back` in the simulator's [`lost_writes.rs`](../../../tools/simulator/src/scenarios/lost_writes.rs), which is expected to fail.
