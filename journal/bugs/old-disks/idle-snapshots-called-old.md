# Snapshots of idle nodes are called old although they lack nothing

Storing heard counts was a write of the log, which made an idle node's snapshot look old, so they now go to a file of their own.

**Who found it.** An independent model's attempt to break [the storing of heard counts](relay-forgets-in-power-cut.md).

**How it showed.** Two of seven idle nodes rebooted on snapshots that were twelve seconds old, and three shards waited for `trust-disk`. The last release serves.

**The cause.** The planner writes an entry every five seconds, so the other nodes store its counts. That raises their `sync_seq`, by which the planner tells an old disk.

**The fix.** The counts go to [a file beside the log](relay-without-replicas.md), which raises no `sync_seq`.

**The test.** `tools/defects/idle_snapshots_called_old.py` shows it.

**Wrong guesses.** None.

**The cost.** None.
