# History that began while two clocks differed could not be read by time

The start of history kept the date of a fast clock, and a leader now brings it back as soon as clocks agree.

**How it showed.** In `tools/defects/clock_dispute_since.py`, history is turned on while one node is down and another's clock is a year fast. With every node back and every clock right, `changes --since` got `TOOOLD`.

**The cause.** [Neither of two clocks is believed](clock-lone-memory.md), so the later one dated the beginning of history. Only setting the period again lowered that date.

**The fix.** While that date is yet to come, the leader looks at the clocks every 0.6 s. Once they agree on an earlier time it logs that time instead, since nothing has been lost that is yet to happen. Setting the period no longer lowers it.

**The test.** `a_feed_can_start_at_a_time_although_two_clocks_differed_when_history_began`.

**Wrong guesses.** None.

**The cost.** None. A start from before the clocks agreed is still refused, since nobody knows whether history was on by then.
