# One slow clock hid commits from the feed

The search for `--since` was sent past rightly dated commits by pages that a slow clock had dated, and no page is now dated earlier than it was written.

**How it showed.** In `tools/defects/clock_since_gap.py`, a leader's clock is a day slow for a while. The feed listed 0 of the 20 trades from before that, with no error.

**The cause.** The search takes a page with an early date as proof that all pages before it are early too.

**The fix.** A page's date is the latest that the agreed time can be, so that proof holds. A date that is too late only makes the search start sooner.

**The test.** `a_slow_clock_hides_no_commit_from_a_feed_that_starts_at_a_time`.

The wrong guesses and the cost are those of [the rule for wall clocks](clock-retention.md).
