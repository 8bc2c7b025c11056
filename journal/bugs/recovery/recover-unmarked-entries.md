# A recovery misread the log of the previous build

In entries from before the marks of resolutions, `tallyport recover` could again list an aborted transaction as half applied, and show a write as applied that was never made.

**How it showed.** It was suspected from reading [the fix that added the marks](recover-same-timestamp.md), and shown in three stories whose logs have their marks removed.

**The cause.** The disk format did not change, so a node may keep such entries. That fix removed the rules which told whose their rows are, and gave an intent every row since the previous one's deletion. So [the borrowed write](recover-borrowed-write.md) came back.

**The fix.** A [scan](../../../core/shard/src/loss_scan.rs) keeps those rules for a resolution that has no mark. They can go when the disk format next changes.

**The tests** are `an_older_builds_aborted_intent_is_not_credited_with_anothers_write` and `an_older_builds_applied_intent_is_listed`. The mutant is `recover_borrowed_write`.

**Wrong guesses.** The mark was suspected of harming the log's other readers. But the engine folds all of a checkpoint's marks into one deletion, a transferee and the files of entries that are set aside pass over it, and it is counted in an entry's size.

**Two commits with one timestamp** cannot be told apart in such an entry, and a half-applied add was then left out in silence. The listing now says `there may be more` for that shard. The test is `an_audit_is_incomplete_if_an_older_builds_entry_may_hide_an_applied_add`.

**A listed commit could also be shown with a write or the ID of that other commit.** A key or an ID that an intent held for itself alone is that intent's, and is now left out. Those entries do not say who wrote a counter or a hash that it shared, so that is shown as `perhaps WRITE key`. If the log has lost the intent's steps, that goes for every key since the previous resolution, and no such ID is shown.
An add that may have been applied was also listed as not made by its attempt, if the survivor's record of the commit was unsure. It is now left to `there may be more`.
The tests are `an_older_builds_commit_is_not_credited_with_the_writes_of_another_that_has_its_timestamp`, `nor_for_certain_with_a_counter_that_either_of_them_may_have_written`, `nor_with_its_id_even_if_the_log_has_lost_that_intent` and `an_older_builds_add_is_not_denied_if_it_may_have_been_applied`. The mutants are `recover_disputed_row` and `recover_intents_row`.

**The cost.** The listing may call itself incomplete when it is not, and doubt a write that was made, until those entries are trimmed.
