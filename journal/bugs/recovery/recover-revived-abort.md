# `recover` took an aborted intent for an applied one

A survivor that was a deposed leader could abort its part of a committed transaction, and `tallyport recover` did not list that transaction.

**How it showed.** It was found by reading, beside [a like mistake about an anchor](recover-revived-refusal.md), and then shown in a story. A participant's successor applies an intent, and the anchor forgets the commit.
The deposed leader then asks about the intent, is told that it is too old, and logs an abort that its group never commits. The majority is lost, and that leader survives.

**The cause.** The survivor's summary said only that the intent had ended. The anchor, whose log had the commit, concluded that it had been applied.

**The fix.** A [summary](../../../core/shard/src/loss_scan.rs) marks each intent that ended without a write in an entry that is not known to be committed. If its anchor's log has a commit, the transaction is listed as in doubt.

**The tests.** `a_commit_is_in_doubt_if_a_participants_survivor_has_only_an_uncommitted_abort` fails without the fix. The one after it guards the ordinary case.

**Wrong guesses.** None.

**The cost.** A whole transaction is listed as in doubt if the survivor's last entries resolve a part of it that had nothing to write. A summary has one more state, within format 14.
