# A whole transaction was listed as half applied

`tallyport recover` could call a transaction half applied although all of it was there, if the survivor of its anchor was a deposed leader.

**How it showed.** One disaster seed of 8,500, once disasters had [more transactions on three shards](recover-record-copies.md).

**The cause.** The deposed leader had logged a commit of the first attempt, which its group never got. The retry committed under its successor, and the participants applied that. The rebuild then kept the first attempt's part on the anchor, which filled the gap.
The listing calls such a pair in doubt if it has found both. But the participants' logs no longer showed the first attempt, so it saw only a retry that the anchor lacked.

**The fix.** An intent names its transaction's first attempt. If the anchor's survivor has committed that one, an applied retry is in doubt.
At first that left out the attempts between the first and the last, which nothing names. A story with three attempts showed the same false listing, so any commit of the same coordinator that began between the two now counts.

The same happened if the retry was anchored on another shard, which has a record and no intent. So the record of a retry now names its first attempt too, and the listing no longer matches attempts by their keys.

**The tests.** `a_retry_is_only_in_doubt_if_its_anchors_survivor_has_committed_the_first_attempt` fails without the fix, and so do `a_retry_is_only_in_doubt_if_its_anchors_survivor_has_committed_a_middle_attempt` and `so_is_a_retry_that_another_shard_has_anchored`. `a_revived_attempt_and_an_applied_retry_are_together_in_doubt` covers the listing.

**Wrong guesses.** Without a new field, the anchor would have to doubt every transaction of a coordinator whose last commits the survivor is unsure of, which is nearly all of them.

**The cost.** A retry that is truly half applied is only called in doubt, if the survivor has some other commit that its coordinator began between its attempts.
Each record is a byte longer, and that of a retry up to ten. The formats on disk and between nodes are 10 and 14.
