# A recovery dropped a part that its coordinator could have saved

If a rebuilt anchor had forgotten a commit, `tallyport recover` aborted a survivor's part of it although the coordinator remembered it, and so left the transaction half applied.

**How it showed.** It was suspected from reading [the fix for a healthy anchor](recover-remembered-commit.md), and then shown in a story. Both shards of a transfer are rebuilt. The participant's survivor has only the intent.
The anchor's has applied its part, dropped the record and trimmed its log. The listing was true, since it had the intent in doubt, but an acknowledged write was lost for no reason.

**The cause.** Every intent whose anchor was rebuilt without a record was taken for one whose commit that anchor had lost. Its coordinator was then [told to forget it](recover-stalled-coordinator.md).

**The fix.** An attempt that is older than the committed GC threshold of the anchor's survivor is in none of the lost entries, so if it committed, that survivor has its part. A [scan](../../../core/shard/src/loss_scan.rs) now treats such an anchor like a healthy one, and the coordinator's commit goes into the plan.

**The test** is `a_coordinator_is_asked_for_a_commit_that_a_rebuilt_anchor_has_forgotten`, and the mutant is `recover_forgetful_anchor`.

**Wrong guesses.** None. To take the coordinator's word for a newer attempt too would leave half of a transaction that could have been wholly absent.

**The cost.** None. No format changed.
