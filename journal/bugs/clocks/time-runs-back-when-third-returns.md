# `TIME` ran back when a third clock returned

While one node was away, the other two told the time of a clock that was 1.5 seconds fast.

**Who found it.** An independent model's attempt to break [the fix for the order of the time](time-runs-back-across-shards.md).

**How it showed.** The times in a list ran back by 1.5 seconds as the third node came back.

**The cause.** Two clocks within two seconds count as agreed, and each node told its own. The told time was then too far ahead to be believed.

**The fix.** Of two clocks that differ by over 300 ms, every node tells the earlier. If that one is wrong, the told time holds `TIME` until it has caught up.

**The test.** `tools/defects/time_runs_back_when_third_returns.py`.

**Wrong guesses.** None.

**The cost.** Beside a slow clock and no third, `TIME` could be up to two seconds slow. Beyond half a second it is [now refused](time-runs-back-beside-slow-clock.md).
