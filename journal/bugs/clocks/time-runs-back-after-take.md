# `TIME` runs back in a stamp that is posted and taken away

This bug is open: a field that was missing, was written, and is missing again passes for unchanged.

**Who found it.** An independent model's second attempt to break [the order of the time](../../decisions/time-in-scripts.md).

**How it showed.** Scripts across shards posted `TIME` in one field or member, and a consumer took it away. About 4% of the taken times ran back, by up to 6 ms, with no fault. The last release has it too.

**The cause.** A stamp is checked by its value.

**The fix.** None has been made. Checking the whole key of a missing field [refused a quarter of the first logins of different players](timed-scripts-conflict.md). A design that has not been tried would replace all these checks: a transaction carries the time that it was told, and a leader refuses it if a field that it writes has had a later one.

**The test.** `tools/defects/time_runs_back_after_take.py` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
