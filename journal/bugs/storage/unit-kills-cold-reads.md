# The systemd unit killed a node at its first cold read

A child process now tries `cachestat` before the node relies on it, and the unit makes an unknown call fail instead of killing.

**Who found it.** Two independent models' tests, of storage and of what the code assumes about the outside.

**How it showed.** In `tools/defects/systemd_unit_kills_nodes.py`, three restarted nodes were ended 24 times by SIGSYS, and none of 2,000 wallets could be read.

**The cause.** A worker [asks the kernel](../../decisions/page-cache-reads.md) whether a page is cached, and counted on an error where that call is missing. The unit allowed only `@system-service`, which lacks the call, and systemd's default for any other is to kill. No test ran a node under the filter.

**The fix.** The unit allows the call by name, and has `SystemCallErrorNumber=ENOSYS`, which also covers any call that a later release adds. A unit that was installed by hand stays as it was, so the node tries the call once in a child, and does without it if the child dies.

**Options.** Dropping the call is simpler. But a read that does not wait can still start to fetch pages, and then waits for a saturated device's queue on a worker's thread. Skipping the call under any filter would drop it under systemd and in containers, which is everywhere that matters.

**The cost.** One short child at each start. Under an old unit the kernel logs that child's end, and the node reads as it does on a kernel before 6.5.

**The tests.** `test_the_packaged_node_serves_stored_data_under_its_units_filter` runs the package's binary through a load, a restart, cold reads and a backup, under today's unit and the earlier one. The second fails without the child. systemd's own library builds the filter, but no service manager runs.
