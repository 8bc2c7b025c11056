# A new machine was ready as soon as it had restarted

This bug is open: a node knows that it is a newcomer only for one run.

**Who found it.** An independent model's test of the fixes to readiness.

**How it showed.** In `tools/defects/ready_after_newcomer_restarts.py`, a new machine's process is restarted after balancing has given it some replicas. It says 200, though the machine that it replaces has not been rebuilt, and removing the next machine stops six of twelve shards. [That had only been argued](ready-too-soon.md).

**The cause,** as read from the code. `is_newcomer` is kept in memory.

**No fix has been tried.** The node could record on its disk that it has yet to be ready for the first time.

**The test** is the script, which is expected to fail.
