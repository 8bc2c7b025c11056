# A timed write needed the right to read

A script that called `TIME` and set a write-only key got `NOPERM` when it met another.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** Most calls of six game servers failed, where one server alone succeeded.

**The cause.** `d5d086a1` made such scripts conflict, and a retry's reservation needed the right to read.

**The fix.** Either right allows a reservation.

**The test.** `tools/defects/timed_write_needs_read_right.py`.

**Wrong guesses.** None but the cause.

**The cost.** None.
