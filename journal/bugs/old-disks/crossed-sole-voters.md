# The simulated operator never trusted two nodes that had each other's learners

After a power cut in a growing cluster, the simulator's operator left two sole voters waiting for good, and `status` blamed a missing replica although none was missing.

**How it showed.** In seed 775001416 at `a57780a`, no shard had a leader a minute after the faults had ended. The power was cut while a cluster of one node was gaining a second.
Each node was the only voter of one shard, and had a learner of another that was a little behind its voter.

**The cause** was in the test. [An only voter waits for `trust-disk`](../../../docs/runbook/node-that-waits.md) after a reboot, by design, and a learner that is behind it waits until it has a leader.
The simulated operator trusts a node only if each of its waiting replicas can do nothing else, so that it hides no wait that should end by itself. It took each learner for one that should, and so trusted neither node.

**The fix.** [That operator](../../../tools/simulator/src/faults/disk_copies.rs) now passes over a learner whose only voter is running and waiting.
The node must still have a replica that waits in vain, and one that has only such learners must recover by itself. The limits and the workload are the same, and so is the seed's course until the first `trust-disk`.
Somebody who had not written the change checked it. It went by the learner's list of voters alone, which may be out of date, so the voter's own disk must now agree.
A second check found it still less strict than the old one. A trust covers a whole node, so it also trusted learners that the old operator left to recover by themselves, once their voter on another node had been trusted.
It now passes over learners only if the old rule finds no node to trust, which `the_operator_trusts_no_learner_that_could_end_its_own_wait` checks.
A third check counted its trusts in the first 2,000 seeds. The old rule allowed all 467, so those seeds run as they did. It still judges one moment, so it could trust a learner whose voter's node would have met the old rule a little later.

[`status`](../../../core/placement/src/status.rs) now says that replicas wait for an operator if [every node answers](../cluster/no-replica-is-down.md), every replica of their shards waits, and none is known to have moved or to be old. It names the same command as before.

**The tests.** `two_nodes_recover_from_a_power_cut_while_each_has_a_learner_of_a_shard_of_the_other` fails with the old operator, and `status_blames_no_missing_replica_while_all_of_them_answer_and_wait` with the old words.

**The wrong guess** was that this was [the wait of a voter in a joint change](sole-voter-in-change.md). No change of voters was under way.

**The cost.** None. A node's report does not say who votes, so `status` still speaks of a missing replica if an only voter's learner has no need to wait.
