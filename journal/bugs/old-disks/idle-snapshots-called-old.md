# Snapshots of idle nodes are called old although they lack nothing

This bug is open, and is a cost of storing heard counts.

**Who found it.** An independent model's attempt to break [the storing of heard counts](relay-forgets-in-power-cut.md).

**How it showed.** Two of seven idle nodes rebooted on snapshots that were twelve seconds old, and three shards waited for `trust-disk`. The last release serves.

**The cause.** The planner writes an entry every five seconds, so the other nodes store its counts. That raises their `sync_seq`, by which the planner tells an old disk.

**The fix.** None has been made. The wait is safe, and the bug that those writes cure lost acknowledged keys.

**The test.** `tools/defects/idle_snapshots_called_old.py` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
