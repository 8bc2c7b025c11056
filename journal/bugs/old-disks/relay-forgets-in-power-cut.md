# A node that only passed writes on forgot them in a power cut

Two old disks served after a power cut, although a fourth node had heard of their later writes, so an idle node now stores what it hears.

**Who found it.** An independent model's test of restarts.

**How it showed.** Among four nodes, two of a shard were started on snapshots after a power cut, and a read missed 200 of 200 acknowledged keys. The writes had come through the fourth node. The old disks were refused in all 20 runs in which that node had written something itself, or had stayed up.

**The cause.** A node stored [the counts that it has heard](../../decisions/sync-clock.md) only with a write of one of its replicas. A node whose replicas were idle had them only in memory.

**The fix** is now [a file beside the log](relay-without-replicas.md). The rest of this entry describes the first fix, which that has replaced. Each worker looks twice a second. If counts have been heard, and no write has stored them since its last look, one replica whose disk is known to be current writes its record again. Such a replica could have made a write at any time, so nothing is stored that could not have been before.

**Wrong guesses.** At first any replica that had no write pending could make it. On disks that hung, each idle leader then asked for one in turn and stepped down, which `followers_whose_logs_hang_stall_their_shard_until_they_resume` showed. A worker now asks only if none of its writes is pending, and prefers a follower.

**The cost.** A node whose replicas are idle makes about one synced write a second for as long as other nodes write. Even an idle cluster makes one every five seconds, after the planner's own, so [recent snapshots of idle nodes were called old](idle-snapshots-called-old.md). No format changed.

**The tests.** `tools/defects/relay_forgets_in_power_cut.py`, and the simulator's `that_node_remembers_after_a_power_cut_though_its_own_replicas_were_idle`. The first two forms of that scenario passed without the fix, since the fourth node's replicas of other groups were writing.

## What is left

The last second is still forgotten, which is a little more than [the case that no design prevents](heard-writes.md#what-is-left). The file is a new stored form, so until the upgrade is finalized an idle node forgets, as in the last release. `it_remembers_before_the_upgrade_is_finalized` shows that, and is expected to fail.
