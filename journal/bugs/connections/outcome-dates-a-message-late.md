# A message was dated by when its outcome was learnt

A block that published came after one that had read its write.

**Who found it.** The simulator, in one of 400 seeds.

**The cause.** The block's anchor lost its leader after the commit. The coordinator ran out of time, asked for the ID's outcome, and found that it had committed. It then gave its own clock as the time of that commit, which was two seconds late.
A commit that a later *attempt* found by its receipt already had no time, and [counted as a gap](messages-out-of-commit-order.md). One that was found by asking did not.

**The fix.** Neither has a time, so both close the subscribers. The test is `an_outcome_that_is_asked_for_has_no_time_of_commit`.
