# A new machine was ready as soon as it had restarted

A node knew that it was a newcomer only for one run, and it now keeps a file until it has been ready.

**Who found it.** An independent model's test of the fixes to readiness.

**How it showed.** A new machine's process was restarted after balancing had given it some replicas. It said 200, though the machine that it replaced had not been rebuilt, and removing the next machine stopped six of twelve shards. [That had only been argued](ready-too-soon.md).

**The cause.** `is_newcomer` was kept in memory.

**The fix.** A node that has `--http` and starts without replicas makes the file `NEWCOMER`, and deletes it once it has caught up. A run that finds the file is a newcomer.

**The cost.** A node that has never been ready stays unready after a restart, until the cluster is healthy.

**The test.** `tools/defects/ready_after_newcomer_restarts.py`.
