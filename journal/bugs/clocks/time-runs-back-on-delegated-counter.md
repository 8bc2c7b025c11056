# The time ran back along a delegated counter

Two transactions could get serial numbers in one order, and times in the other.

**Who found it.** It was read from the code, while blocks were being given their time by the anchor.

**How it showed.** In the simulator, a `TXN` had a script that returned `TIME`, and took a number from a hot counter on another shard. Number 32 came with a time 3 ms before that of number 31.

**The cause.** A script that waits for a load keeps its time, unless one of its keys on that shard is written meanwhile. The keys on other shards were taken to be held. But a delegated counter or string is held by many at once, and another member could commit during the wait.

**The fix.** A member of a delegation is told the time again if its anchor has committed any member since.

**The test.** `scripts_that_share_a_delegated_counter_are_told_the_time_in_its_order`, which fails without the fix.

**Wrong guesses.** None.

**The cost.** Such a script, if it also names a cold key by the time, may have to load several.
