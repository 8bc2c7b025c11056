# Two old disks of one shard served, although other nodes could tell

Two disks that went back to snapshots and rebooted vouched for each other in a cluster of any size, so from five nodes up a replica now waits until the shard map has recorded its node's run.

**How it showed.** `tools/defects/two_old_disks_of_nine.py` missed acknowledged keys. So did `two_clones_of_five.py`, and in `lost_nodes_start_again.py` two nodes that had been declared lost served an old value.

**The cause.** A replica asked only the voters of its own shard, of which the old disks were most.

**The fix, its cost and the wrong guesses** are in [witnessed-runs](../../decisions/witnessed-runs.md).

**The tests** are in placement's [`runs.rs`](../../../core/placement/tests/scenarios/runs.rs) and the simulator's [`restarts.rs`](../../../tools/simulator/src/scenarios/restarts.rs). The mutants are `run_not_swapped`, `run_answered_early`, `run_not_durable`, `unrecorded_evidence` and `unrecorded_witness`.
