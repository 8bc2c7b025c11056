# `TIME` ran back after a restart beside a slow clock

Two nodes [told the earlier of their clocks](time-runs-back-when-third-returns.md), although that was the wrong one.

**Who found it.** An independent model's second attempt to break [the order of the time](../../decisions/time-in-scripts.md).

**How it showed.** One clock of three was 1.8 s slow. All processes restarted, and a node with a right clock came late. `TIME` ran back by 1.2 s. The last release passes.

**The cause.** Two nodes cannot tell which of their clocks is wrong, and the time that was last told is only in memory.

**The fix.** `TIME` in a script or a block is refused unless the agreed time is known to within half a second. That is as far as a told time is passed on and believed. No answer would be right: the earlier clock can be behind a time that was told, and the later one ahead of the next.

**The tests.** `tools/defects/time_runs_back_beside_slow_clock.py`, and the simulator's `the_time_is_not_told_while_the_only_two_clocks_differ`.

**Wrong guesses.** None.

**The cost.** While a node hears only one other clock, and the two are between half a second and two seconds apart, such scripts and blocks get `UNAVAILABLE`. They already did beyond two seconds. Other scripts are served.
