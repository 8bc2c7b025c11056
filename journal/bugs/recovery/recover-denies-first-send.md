# A recovery denied the writes of a resend

`tallyport recover` could list a resend's writes as not applied although the first send had made them.

**How it showed.** It was suspected from reading [the proof of a denial](recover-unproved-denial.md), and shown in a story. A transaction commits, and its client resends it under its ID just as its anchor is lost.
The resend prepares on a healthy shard, and never hears that the ID has a receipt. Its intent is listed as not applied, and `OUTCOME` says `committed`, so an operator would make the writes twice.

**The cause.** The proof looked only at what came after an intent. But the intent may itself be the repeat.

**The fix.** No log can rule out an earlier send, since it may have been trimmed, or anchored on this shard, which then logs no steps. Only a receipt can. So a [scan](../../../core/shard/src/loss_scan.rs) lets a write be called not applied only if its intent holds the ID, since that shard found no receipt when it prepared.
Any other is shown as `applied only if it was also sent earlier`. Its transaction keeps its heading, so `HALF APPLIED` is still reported. The simulator's disasters resend nothing, so they demand of the new state all that they demand of `not applied`.

**The tests** are `nor_if_the_log_has_lost_that_first_send`, `nor_if_this_shard_anchored_that_first_send`, `a_write_is_denied_by_the_shard_that_found_no_receipt` and `a_write_that_may_have_been_sent_before_is_not_called_not_applied_and_keeps_its_fate`. The mutant is `recover_denies_unseen_send`.

**Wrong guesses.** The first fix kept a digest of the writes of each applied intent, and took the lack of a match for proof. A match still puts the transaction in doubt, as `a_resends_write_is_not_denied_if_the_first_send_has_made_it` demands, but no denial rests on the digests.

**The cost.** Few writes are called not applied any more, so the operator must know whether the client sent the transaction twice. To log the ID in every intent and look up its receipt would say more, but would change the disk format.
The JSON has a new state, `maybe_sent_before`. A finding has one more field, within format 15 between nodes. An audit holds up to 30 bytes for each different intent in the log.
