# `recover` missed a revived commit whose other parts only delete or edit

If a survivor was a deposed leader that had logged a commit which its group refused, `tallyport recover` left it half applied and unlisted, unless a participant's part had a `SET`, an `ADD` or the ID.

**How it showed.** It was found by reading, beside [a like mistake about a participant](recover-revived-abort.md), and then shown in a story. A deposed anchor logs the commit of two deletions, and its successor refuses it.
The majority is lost, and the old leader survives. One key was gone, the other was there, and the listing was empty.

**The cause.** A participant's log shows an abort only by the lack of a write. A deletion or an edit may also commit and write nothing, so the audit took it to have committed.

**The fix.** A [summary](../../../core/shard/src/loss_scan.rs) names the commits that are not known to be committed. A participant that has ended such an attempt without a write lists it as in doubt, and gives a retry of it the same fate.

**The test** is `an_unsure_commit_is_in_doubt_if_a_participant_has_ended_its_deletion_without_a_write`.

**Wrong guesses.** None.

**The cost.** A whole transaction is listed as in doubt if it is in the survivor's last entries, and a part of it had nothing to write. A summary has one more field, within format 14.
