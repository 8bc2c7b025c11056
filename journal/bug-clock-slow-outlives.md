# A slow clock lets expired keys be read

This bug is open: while only two nodes run and one's clock is slow, keys are still read after their lifetimes have ended.

**How it shows.** With one node down and one clock a year slow, six keys that had two seconds to live were all read after five, through the node with the right clock. `tools/defects/clock_slow_outlives.py` is its test, and is expected to fail.

**The cause.** Of two clocks that differ, [the earlier decides what is deleted](bug-clock-lone-memory.md), and reads go by it too.

**What can be done.** No fix has been tried. Such a key must be kept, but a request that meets a key whose deadline lies between the two clocks could be refused. That would refuse live keys while one clock is fast.
