# A new node with a hanging disk blocked a repair

This bug is open: the planner never gives up a learner that makes no progress.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/stalled_newcomer_blocks_repair.py`, four of 24 shards were still short of a replica 45 seconds after a death, beside five healthy nodes. The next death stopped three shards.

**The cause,** as read from the code. `must_be_replaced` does not look at a learner's progress, and a group promotes all of its learners or none.

**No fix has been tried.** The planner could withdraw such a learner and avoid its node.

**The test** is the script, which is expected to fail.
