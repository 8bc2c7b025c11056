# One fast clock made the feed refuse every start time

History began at a date from one node's clock, which never fell, and now begins at the agreed time.

**How it showed.** In `tools/defects/clock_since.py`, history is turned on while one clock is a year fast. Every `--since` got `TOOOLD` until that date.

**The cause.** Each leader logged its own wall time as the earliest start, and the latest of those counts.

**The fix.** It logs the agreed time. If that was in dispute, the start is [brought back](clock-dispute-since.md) once clocks agree.

**The test.** `a_feed_can_start_at_a_time_although_a_clock_was_fast_when_history_began`.

The wrong guesses and the cost are those of [the rule for wall clocks](clock-retention.md).
