# A recovery misread the log of the previous build

In entries from before the marks of resolutions, `tallyport recover` could again list an aborted transaction as half applied, and show a write as applied that was never made.

**How it showed.** It was suspected from reading [the fix that added the marks](bug-recover-same-timestamp.md), and shown in three stories whose logs have their marks removed.

**The cause.** The disk format did not change, so a node may keep such entries. That fix removed the rules which told whose their rows are, and gave an intent every row since the previous one's deletion. So [the borrowed write](bug-recover-borrowed-write.md) came back.

**The fix.** A [scan](../core/shard/src/loss_scan.rs) keeps those rules for a resolution that has no mark. They can go when the disk format next changes.

**The tests** are `an_older_builds_aborted_intent_is_not_credited_with_anothers_write` and `an_older_builds_applied_intent_is_listed`. The mutant is `recover_borrowed_write`.

**Wrong guesses.** The mark was suspected of harming the log's other readers. But the engine folds all of a checkpoint's marks into one deletion, a transferee and the files of entries that are set aside pass over it, and it is counted in an entry's size.

**The cost.** None. An older build's entries are read exactly as that build read them, so two commits that have one timestamp can still be mixed up there. Those entries do not say more.
