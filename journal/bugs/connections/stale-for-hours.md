# Frequent writes of over 4 KiB were refused for hours

After one pause, a connection with twenty writes of 5 KB a second was neither served nor closed.

The signs of many callers, and their tests, have since been replaced by [one rule](../../decisions/hanging-up.md).

**Who found it.** An independent model's test of the fixes to connections.

**How it showed.** In `tools/defects/stale_for_hours.py`, every write was still refused forty seconds after the pause, and would have been for three hours.

**The cause.** The [signs of many callers](backlog-outlasts-refusal.md) needed arrivals of at most 4 KiB, or pauses of a quarter of a second.

**The fix.** The node [counts commands in place of bytes](resent-short-lines.md), so neither the size of a write nor the number of its segments matters.

**The test.** The script, two more cases in `callers_that_never_fall_quiet_are_refused_until_their_connection_is_ended`, and `callers_whose_writes_take_many_segments_have_their_connection_ended_too`.

**Wrong guesses.** A time limit for every connection would bound all refusals, but would make any pipeline that outlasts it be repeated.

**The cost.** A [pipeline that is sent in just this way](resent-single-lines.md) is hung up on whatever the size of its commands. No format changed.
