# Timed scripts that trim one sorted set take turns

This bug is open, and is a cost of keeping the time in order. The last release does not have it.

**Who found it.** An independent model's attempt to break [the ordering of removed ranges](time-runs-back-after-range-removal.md).

**How it showed.** Scripts across shards that stamped their own members and trimmed old ones fell to about a fourteenth of their rate. Among 600 callers, up to 32% of the calls were refused.

**The cause.** The removal of a range has its whole key checked, even if it removes nothing.

**The fix.** None has been made, since a right answer comes first. [One design](time-runs-back-after-take.md) would need no such check.

**The test.** `tools/defects/timed_trims_conflict.py` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
