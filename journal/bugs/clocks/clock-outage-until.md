# A restore to a time in an outage lost the last trades before it

A participant dated its part of a commit by the hybrid clock, which stands still through an outage once a fast clock has put it ahead.

**How it showed.** In `tools/defects/clock_outage_until.py`, one node's clocks once leap by a day. Later all nodes are killed under load. A restore to a time in that outage lacked some acknowledged trades, and reported success.

**The cause.** An intent that was resolved after the outage seemed to have committed a moment before, so its part was dated after the outage. The restore ended before that part.

**The fix.** Only the anchor dates a commit. A participant's part has the time of its `Prepare`, or zero if the intent was inherited. A transaction's time is the latest of its parts', as before.

**The test.** `an_intent_that_is_resolved_after_an_outage_is_not_dated_after_it`.

**Wrong guesses.** None.

**The cost.** A partial backup that leaves out a transaction's anchor has only the earlier date, so a restore may include that transaction although it committed just after the time.
