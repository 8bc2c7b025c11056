# `TIME` runs back after a restart beside a slow clock

This bug is open, and is a cost of [telling the earlier of two clocks](time-runs-back-when-third-returns.md).

**Who found it.** An independent model's second attempt to break [the order of the time](../../decisions/time-in-scripts.md).

**How it showed.** One clock of three was 1.8 s slow. All processes restarted, and a node with a right clock came late. `TIME` ran back by 1.2 s. The last release passes.

**The cause.** Two nodes cannot tell which of their clocks is wrong, and the time that was last told is only in memory.

**The fix.** None has been made. The earlier fix is kept, since its bug took only a fast clock and one node's restart. Refusing `TIME` while only two clocks are heard, and they differ by over 300 ms, would end both, and has not been tried.

**The test.** `tools/defects/time_runs_back_beside_slow_clock.py` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
