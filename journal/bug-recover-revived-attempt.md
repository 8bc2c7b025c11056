# A whole transaction was listed as half applied

`tallyport recover` could call a transaction half applied although all of it was there, if the survivor of its anchor was a deposed leader.

**How it showed.** One disaster seed of 8,500, once disasters had [more transactions on three shards](bug-recover-record-copies.md).

**The cause.** The deposed leader had logged a commit of the first attempt, which its group never got. The retry committed under its successor, and the participants applied that. The rebuild then kept the first attempt's part on the anchor, which filled the gap.
The listing calls such a pair in doubt if it has found both. But the participants' logs no longer showed the first attempt, so it saw only a retry that the anchor lacked.

**The fix.** An intent names its transaction's first attempt. If the anchor's survivor has committed that one, an applied retry is in doubt.
At first that left out the attempts between the first and the last, which nothing names. A story with three attempts showed the same false listing, so any commit of the same coordinator that began between the two now counts.

**What remains.** If the retry is anchored on another shard, that shard has a record and no intent, and a record does not name the first attempt. Once its log has lost the revived attempt's intent, it calls the whole transaction half applied.
`so_is_a_retry_that_another_shard_has_anchored` is the expected failure.

**The tests.** `a_retry_is_only_in_doubt_if_its_anchors_survivor_has_committed_the_first_attempt` fails without the fix, and so does `a_retry_is_only_in_doubt_if_its_anchors_survivor_has_committed_a_middle_attempt`. `a_revived_attempt_and_an_applied_retry_are_together_in_doubt` covers the listing.

**Wrong guesses.** None.

**The cost.** A retry that is truly half applied is only called in doubt, if the survivor has some other commit that its coordinator began between its attempts.
