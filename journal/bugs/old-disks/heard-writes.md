# Two old disks served beside a node that had heard of their later writes

Only nodes that had rebooted compared their counts of writes, so a node now takes any count of its own that it lacks as proof that it was rolled back.

**Who found it.** An independent model's test of disks and restarts.

**How it showed.** In `tools/defects/two_snapshots_of_three.py`, a read missed 200 of 200 acknowledged keys while `status` said `HEALTHY`.

**The cause.** Each old disk was the other's witness. The third node had counts from their later runs, but it had evidence, and so asked nothing. In a larger cluster only the planner's counts were used, which lag by half a second.

**The fix** and its cost are in [the decision](../../decisions/lost-writes.md). `status` also names the old disk when another node's replicas wait for it, where it spoke only of a missing replica.

**The tests** are that script, `two_heard_snapshots_of_five.py`, and the simulator's [`lost_writes.rs`](../../../tools/simulator/src/scenarios/lost_writes.rs). The mutant is `lost_writes_unheeded`.

## What is left

If no other node has heard of any write since either snapshot, the two still serve. `two_fresh_snapshots_of_five.py` shows that, and is expected to fail.

**Why no design prevents it.** A shard is on A, B and C. B and C are cut off from every other node, and their volumes are snapshotted.

1. B and C lose power at once, and come back. The network heals.
2. B and C first acknowledge a write, as the fourth promise requires of a majority. They lose power, and come back on the snapshots. The network heals.

From then on every disk, memory and message is the same in both runs. The first is a plain crash after which every replica runs, so the shard must serve. It therefore serves in the second.
To have an outsider confirm each commit would refuse the write in the second run. To tell one without waiting would cost a packet for each commit, and would only make the race shorter.
