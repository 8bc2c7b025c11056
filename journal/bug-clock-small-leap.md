# A small leap of both clocks expires a key early

This bug is open: a leap of a node's time counter by under two seconds can expire a key that much early.

**How it shows.** A leap of 1.4 s expired a key 1.0 s early. `tools/defects/clock_small_leap.py` is its test, and is expected to fail.

**The cause.** A node carries its readings of other clocks forward by its monotonic clock for up to two seconds, so they leap with it until the next answer comes.

**What can be done.** No fix has been tried. Deleting only by readings that are not carried forward should cure it, and would make every expiry up to half a second late.
