# A whole transaction was listed as half applied

`tallyport recover` could call a transaction half applied although all of it was there, if the survivor of its anchor was a deposed leader.

**How it showed.** One disaster seed of 8,500, once disasters had [more transactions on three shards](bug-recover-record-copies.md).

**The cause.** The deposed leader had logged a commit of the first attempt, which its group never got. The retry committed under its successor, and the participants applied that. The rebuild then kept the first attempt's part on the anchor, which filled the gap.
The listing calls such a pair in doubt if it has found both. But the participants' logs no longer showed the first attempt, so it saw only a retry that the anchor lacked.

**The fix.** An intent names its transaction's first attempt. If the anchor's survivor has committed that one, an applied retry is in doubt.
An intent names no attempt between the first and its own, so one of those is still matched only if a participant's log shows it. A listing names the shards whose logs do not reach back far enough.

**The tests.** `a_retry_is_only_in_doubt_if_its_anchors_survivor_has_committed_the_first_attempt` fails without the fix. `a_revived_attempt_and_an_applied_retry_are_together_in_doubt` covers the listing.

**Wrong guesses.** None.

**The cost.** None.
