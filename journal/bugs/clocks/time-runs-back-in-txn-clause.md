# `TIME` runs back in a field that a clause writes on another shard

This bug is open: a script at its leader is not ordered with a field that a clause of its `TXN` writes on another shard.

**Who found it.** An independent model's test of the fixes to `TIME` and to Lua.

**How it shows.** Three callers each send a `TXN` whose script stores `TIME`, and whose `HSET` clause takes one field on another shard. In 61 to 72 of 500 races, the last to write the field had an earlier time than another. The last release does so too.

**The cause.** `withhold_unordered_time` leaves the script at its leader unless another shard has a script, or a step that `has_order`. A write of a field whose reply is dropped has none, and only a session adds the `Timed` check for it.

**Why it is open.** There was no time for a fix, and none has been tried.

**A sketch of a fix.** Let `withhold_unordered_time` also count a shard that has a step whose `reach` is neither `Nothing` nor `Adds`, which is how `TimeOrder::note_run` chooses its stamps. The script would then run in its session, which adds the check.
That would make such a script [much slower on a busy key](timed-script-leaves-its-leader.md#what-is-left), so its cost must be measured first.

**The test.** `tools/defects/time_runs_back_in_txn_clause.py` is expected to fail. Its control lets the script make the `HSET` itself, and passes.
