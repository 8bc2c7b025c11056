# A recovery's listing gave logical times as dates

`tallyport recover` printed readings of the logical clock as if they were dates, and now says what they are and how far that clock is from the wall time.

**How it showed.** It was found by reading the code. After one node's counter has leapt by a day, [the logical clock stays a day ahead](../clocks/clock-outage-until.md). The listing would then say that only writes from tomorrow on may be lost.

**The cause.** Log entries have commit timestamps, and no wall times.

**The fix.** The listing names the clock, and ends by saying how far ahead or behind it now is. `--json` has that as `clock_lead_ms`.

**The test.** `a_listing_says_how_far_its_times_are_from_being_dates`.

**A wrong guess.** Taking that lead off every time would give dates that look right and need not be. The lead may have come after a commit, and it shrinks while the cluster is down.

**The cost.** None.
