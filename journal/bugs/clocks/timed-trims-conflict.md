# Timed scripts that trimmed one sorted set took turns

The removal of a range had its whole key checked, even if it removed nothing.

**Who found it.** An independent model's attempt to break [the ordering of removed ranges](time-runs-back-after-range-removal.md).

**How it showed.** Scripts across shards that stamped their own members and trimmed old ones fell to about a fourteenth of their rate. Among 600 callers, up to 32% of the calls were refused.

**The cause.** The session could not tell which members the removal would find.

**The fix.** The leader can, and now [checks only those](time-runs-back-after-take.md).

**The tests.** `tools/defects/timed_trims_conflict.py`, which compares rates, and the simulator's `a_script_is_not_held_up_by_later_times_that_it_leaves_alone`.

**Wrong guesses.** None.

**The cost.** None.
