# A recovery mixed up two commits that had one timestamp

`tallyport recover` could show one transaction's writes under another, or leave out a half-applied one, if two shards had given them the same timestamp.

**How it showed.** Disaster seed 710005476 of the simulator failed at `f8f63c8`: the keys of a whole transaction were listed under a batch that was half applied.

**The cause.** The log did not say whose a row is, so a scan guessed. It gave a commit that the shard had anchored every row of the entry with that commit's timestamp. But the shard had also applied an intent there, whose anchor had chosen the same timestamp.
Clocks that run ahead of the wall time only count, so that is not rare. If the intent had only an add, it was also taken for aborted, and its half-applied transaction was not listed.
This was the fourth wrong guess of its kind, after the two in [the design](../../decisions/lost-majority.md#what-went-wrong) and [the borrowed write](recover-borrowed-write.md).

**The fix.** The log now says it. A leader [logs a mark](../../../core/shard/src/txn/resolve.rs) before it resolves an intent, so the rows between that and the intent's deletion are exactly its own. The three rules by which a [scan](../../../core/shard/src/loss_scan.rs) used to guess remain only for [an older build's entries](recover-unmarked-entries.md).

**The tests** are `a_commit_is_not_credited_with_the_writes_of_another_that_has_its_timestamp` and `an_applied_add_is_listed_though_another_commit_has_its_timestamp`. The mutant is `recover_same_timestamp`.

**Wrong guesses.** The locks could have settled the seed's case, since nobody else writes a key that an intent holds alone. They cannot settle that of a shared counter.

**The cost.** The log takes 21 more bytes for each intent. No format changed, since the mark is the deletion of a row that never exists.
