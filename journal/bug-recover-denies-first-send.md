# A recovery denied the writes of a resend

`tallyport recover` could list a resend's writes as not applied although the first send had made them, and still can if the log does not show that send as an intent.

**How it showed.** It was suspected from reading [the proof of a denial](bug-recover-unproved-denial.md), and shown in a story. A transaction commits, and its client resends it under its ID just as its anchor is lost.
The resend prepares on a healthy shard, and never hears that the ID has a receipt. Its intent is listed as not applied, and `OUTCOME` says `committed`, so an operator would make the writes twice.

**The cause.** The proof looked only at what came after an intent. But the intent may itself be the repeat.

**The fix** covers the usual case. A [scan](../core/shard/src/loss_scan.rs) keeps a digest of the writes of each intent that was applied, and calls no intent with the same writes not applied.

**What is open.** The first send may have been trimmed from the log, or anchored on this shard, which then logs no steps. An intent does not name an ID that is on its anchor, so no receipt can be looked up.
A whole fix is to log the ID in every intent, which changes the disk format, or never to say `not applied` on a shard whose log has been trimmed, which is nearly every shard. Neither has been tried.

**The tests** are `a_resends_write_is_not_denied_if_the_first_send_has_made_it`, and the expected failure `nor_if_the_log_has_lost_that_first_send`. The mutant is `recover_denies_first_send`.

**Wrong guesses.** None.

**The cost.** An audit holds up to 30 bytes for each different intent in the log. A write that an earlier transaction made in the same words is no longer called not applied. No format changed.
