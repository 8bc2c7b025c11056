# A partial backup could not be restored after a shard came back

A partial backup could hold a change without the commit on which it was built, and now fails instead of reporting success.

**How it showed.** It was found by reading the code, and shown by the test. A page has a text, a transaction anchored on the missing shard has replaced that with a number, and the backup has only a later add.

**The cause.** A partial backup does not wait for the intents that a missing shard anchors. If that shard returns, they commit below what has been copied, and later transactions build on them.

**The fix.** A shard logs which intents a partial backup passed over, and when one of them last committed. The command fails if that was after it began.

**The test.** `a_partial_backup_is_told_if_an_intent_that_it_passed_over_commits`.

**Wrong guesses.** Asking at the end whether the missing shards are still down misses one that came back and failed again.

**What it cost.** Such a backup must be taken again, and can then be complete.
