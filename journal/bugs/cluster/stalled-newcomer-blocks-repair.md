# A new node with a hanging disk blocked a repair

The planner never gave up a learner whose disk hung, and a node now tells it of that.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/stalled_newcomer_blocks_repair.py`, four of 24 shards were still short of a replica 45 seconds after a death, beside five healthy nodes. The next death stopped three shards.

**The cause.** A group promotes all of its learners or none. The planner gave one up if its node was silent, full or damaged, and such a node was none of those. Nor was it called slow, since that takes neighbours and writes to compare.

**The fix.** A node whose save of its own record has waited for 10 seconds reports itself slow, with a figure that means a hung disk. While it has a learner, it saves that record every 10 seconds even if nothing has changed.
The planner gives such a node no replica, and replaces or calls off its learners, as it does for a node that has been silent for as long. The report has no new form, and a planner of 0.2.0 takes the node for slow.

**Ways that were weighed.** The planner could time a learner's progress. But a copy can rightly stand still for long, as behind a compaction, and giving it up then would repeat for ever.

**The cost.** A node that is being filled syncs once more every 10 seconds. Voters on a hung disk stay where they are, and a disk that hangs only under the engine's files is not noticed.

**The tests** are the script, `a_newcomer_whose_disk_hangs_is_given_up_so_that_a_dead_node_can_be_replaced` and `a_node_with_a_learner_finds_that_its_disk_hangs_though_the_map_does_not_change`.
