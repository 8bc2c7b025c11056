# The ID's shard could contradict a recovery

After `tallyport recover`, the shard of a transaction's ID could commit a write that was listed as not applied, or abort one that had committed.

**How it showed.** By reading [the change](../transactions/acked-far-anchor.md) that lets the ID's shard settle attempts. Each case needs a lost majority, and a transaction on three shards whose anchor is not its ID's. None was released.
Disasters seldom had such a transaction: 99 of 1,500 seeds ever made a copy of a record. Now 1,577 of 2,500 do, and some lose the messages that would let a copy go. Without the fixes, one seed of about 6,000 then listed a write as not applied that was present.

| the cause | the fix | the test |
|---|---|---|
| A participant was lost when it had acknowledged the anchor's `Resolve`, but not the copy's. Its survivor still had the intent, and the anchor's log had moved on. The write was listed as not applied, and the copy then raced the anchor to settle it. | The audit gives a rebuilt participant the commit from the copy. | `a_rebuilt_participant_is_given_a_commit_that_only_the_ids_shard_remembers` |
| A copy committed an intent just after that shard's audit, and was dropped before its own shard's. The write was listed as not applied. | A shard with intents in doubt is audited again after all the others, and the plan keeps every commit that any audit has found. | `an_intent_that_a_copy_of_its_record_commits_between_two_audits_is_not_listed_as_not_applied` |
| The ID's shard was rebuilt without the receipt, and `OUTCOME` or a resend stored another. Once the recovery was over, it told a healthy participant that the attempt would never commit, although its healthy anchor had the commit. | A shard logs its clock when it is rebuilt, and draws no such conclusion about an attempt that began earlier. | `a_rebuilt_shard_takes_no_receipt_as_proof_against_an_attempt_that_it_may_have_lost` |

A rebuilt anchor also took its copy only at the end of the turn in which it began to lead, so a push in that turn would have aborted the attempt first. It now takes it at once. That was found by reading. The simulator's scenario `a_rebuilt_anchor_takes_the_copy_of_a_record_before_a_push_in_the_turn_of_its_election` fails without it, and the mutant is `recover_copy_before_push`.

**Wrong guesses.** The audit could have taken copies from the log, as it does records. But for an anchor with no survivor, that would put every copy in the log into the shard map.

**The cost.** A listing may take one more round of audits. An attempt from before its ID's shard was rebuilt waits for its anchor or its coordinator, as all once did. The row of a shard's history settings is 8 bytes longer.
