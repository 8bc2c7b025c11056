# A new node whose reads hung blocked a repair

A node told the planner only of writes that hung, and it now probes its disk's reads too.

**Who found it.** An independent model's test of the fixes to hung disks.

**How it showed.** Four of 24 shards were still short of a replica 45 seconds after a death, beside five healthy nodes. The next death stopped three shards.

**The cause.** The engine reads while it takes in a copy, so the newcomer's learners never caught up. [The probe](stalled-newcomer-blocks-repair.md) only wrote, and [only leaders' loads](hung-reads-keep-leader.md) were timed.

**The fix.** Each second, [a thread](../../../shell/storage/src/read_probe.rs) drops the identity file from the page cache and reads it. After 10 seconds with no answer the node reports a hung disk, as it does for a write.

**Ways that were weighed.** The node could time the steps of a copy. But those rightly wait behind compactions, and a copy that was given up for that would be given up again.

**The cost.** Each node has two more threads, and reads one page a second. A disk that hangs only under the engine's files is still not noticed.

**The tests** are `tools/defects/unreading_newcomer_blocks_repair.py`, which failed before the fix, and `a_node_is_called_slow_for_as_long_as_its_reads_hang`.
