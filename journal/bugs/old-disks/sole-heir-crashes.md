# A shard's only replica was moved to a node that had just crashed

A learner could become a shard's only voter before it had recorded its evidence, so that a crash left the shard waiting, and it must now be fit first.

**Who found it.** The simulator.

**How it showed.** Disaster seed 820028808 fails with `Recovers`, because shard 2 answers `UNAVAILABLE` for a minute. No data is lost and no answer is wrong.

**The course.** A recovery has left every shard with one voter, A, and two empty nodes have joined.

- At 52.19 s the planner moves shard 2 from A to B for balance, before it has added any replica to that shard.
- At 52.650 s B has the whole log, and says so. It would be found current at its next tick, and only then would its record name the machine's [evidence](../../decisions/old-disks.md#evidence).
- At 52.653 s B's process crashes and starts again, with no reboot. So B has no evidence, and asks A.
- At 52.658 s A, which still counts B as caught up, commits a joint change with B as the only incoming voter. B needs two grants, and A's first already names that change.

**The cause.** The only incoming voter of a joint change [may have committed alone](sole-voter-in-change.md), so no witness can vouch for it. B stays silent, and A cannot lead without it. That rule was known to cost a wait after a reboot.
Here a plain crash was enough, because `caught_up` let a leader promote a learner that had yet to record its evidence.

**A second seed.** Disaster 820049788 takes the same course with shard 0, which is moved for balance at 52.38 s. B crashes at 52.757 s and again at 52.856 s, still with no evidence in its record, and A logs the joint change 5 ms later.

**The fix.** A learner calls itself busy until it is verified, and sends nothing more until that is on its disk. A leader makes a learner the only voter only if it is fit. It could not have handed over to any other, so no move is lost by that.
No format has changed, and a learner of an earlier release is promoted as before. The planner also [makes no such move for balance](../../decisions/five-replicas.md), so the test turns that rule off.

**The cost** is one sync for each learner, during which its answers wait.

**The test** is `a_shard_serves_after_a_crash_of_the_node_that_its_only_replica_moves_to`, in `tools/simulator/src/scenarios/sole_voters.rs`. It lets a cluster of one node grow, and crashes the new node at each millisecond of a move.
The node must stay down for a moment, so that the leader logs the change meanwhile: with an instant restart none of 1,000 crashes showed the bug. The two seeds fail only at `fd0a86f8`.
