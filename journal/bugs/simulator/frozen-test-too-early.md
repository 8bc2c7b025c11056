# A test looked too early for callers to leave a frozen node

The test of the packages beside a frozen node could count trades from before the freeze, and so expect the callers to have left before they had any reason to.

**How it showed.** On a busy machine, `test_callers_leave_a_frozen_node_and_what_it_runs_on_waking_has_no_second_effect` failed once: a client still named the frozen node. The whole test took about as long as one timeout. Thirty further tries did not fail.

**The cause.** This is inferred, and was not caught in the act. The test waits for ten trades by each caller, which takes about 150 ms, and takes that to mean that each has met the frozen node. But a signal takes a moment to stop every thread, and the thread that read the callers' reports could lag. A signal that is delayed by 250 ms gives the same failure. A reader that is held up ends the first wait too early as well.

**The fix.** The test waits until every thread has stopped. The reports go to files, which are read to their ends before each wait begins. Its load, limits and assertions are as they were.

**The test.** The same one.

**Wrong guesses.** That a client had gone back to the frozen node. Both other nodes would have had to fail it, and the test would have taken a second timeout.

**The cost.** None.
