# A node's own disk is called old when it is put back

This bug is open: among four or more nodes, an old disk writes in its other groups, so the node's own disk lacks those writes when it is put back, and its shard waits for `trust-disk`.

**Who found it.** An independent model's test of [the fix for heard writes](heard-writes.md).

**How it shows.** Two nodes of a shard start on snapshots, and are refused. The operator puts their own disks back, as `status` advises, and the shard still waits. Nothing is lost.

**The cause.** A count does not say in which group its write was made. So the own disk cannot tell that the later run, which it lacks, was silent in this shard.

**What was weighed.** To ignore the counts of later runs would let two snapshots of stopped nodes serve. To give an old disk's writes no counts would hide them from the comparison of snapshots from different moments. Neither was built.

| further option | verdict |
|---|---|
| Ignore the counts of a run that had no evidence, since it can take part only by a claim. | Argued, and unsafe. Its counts hide those of a run before it. The pair may have restarted on evidence, committed without the third, and only then been rolled back twice. |
| Let a disk that has lost writes catch up in all of its groups, or in none. | Argued. It cannot know whether its own disk will return. If that does not, a group that it could have rejoined stays a replica short for as long as another group lacks a node, and then waits after one more reboot. |
| Keep each node's last count of every run, and tell it all of them. | Argued. It would tell the two cases apart, but changes every frame and every sync. It is the one to try. |

**The test** is `among_four_nodes_the_pair_serves_once_its_disks_are_back` in the simulator's [`lost_writes.rs`](../../../tools/simulator/src/scenarios/lost_writes.rs), which is expected to fail.
