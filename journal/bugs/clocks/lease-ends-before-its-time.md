# A lease ended before its time

A leader gave a script a later `TIME`, but counted its lifetimes from when the request came.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** A second holder got a lock 0.4 s early, after a pause of its leader.

**The cause.** `b8c8dcd5` renewed only one of the two times that a script carries.

**The fix.** A lifetime counts from no earlier than the time that the script is told.

**The test.** `tools/defects/lease_ends_before_its_time.py`, and `a_lifetime_counts_from_the_time_that_its_script_is_told`.

**Wrong guesses.** None but the cause.

**The cost.** None.
