# A script read the past at a later time

A script that wrote nothing was given a new `TIME`, but kept the snapshot of its first run.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** A watcher saw a heartbeat that was 0.4 s old while another shard was paused.

**The cause.** `d5d086a1` took a snapshot from before the time to need no check. That keeps the time from being too early, but not from being too late.

**The fix.** The script reads again after it is told the later time.

**The test.** `tools/defects/script_reads_past_at_later_time.py`, and `a_script_that_writes_nothing_sees_every_commit_before_its_time`.

**Wrong guesses.** None but the cause.

**The cost.** One more read for a script across shards that calls `TIME`.
