# `recover` denied a commit that only its coordinator remembered

`tallyport recover` could list a write as not applied, which a coordinator then had the rebuilt shard apply, so an operator would have made it twice.

**How it showed.** Disaster seed 620003765 of the simulator failed at `d017cc9`: a key was listed as not applied, and was present.

**The cause.** The survivor of a participant had fallen behind, and still held an intent that the lost replicas had committed. The anchor had therefore dropped its record, and its log was new. So the listing said that the intent would be aborted.
But the coordinator still remembered the commit, and told the rebuilt shard when that asked. A recovery had consulted coordinators only about intents whose anchor was rebuilt.

**The fix.** A survivor's audit names its open intents whose anchors are not rebuilt. The [recovery](../../../core/placement/src/quorum_recovery.rs) asks their coordinators before it reports. A commit that one remembers goes into the plan, and is listed as applied by the recovery. A coordinator that knows of none forgets the attempt, so it can tell of none later.

**The test** is `a_survivors_intent_is_applied_and_listed_so_if_only_its_coordinator_remembers_the_commit`, and the mutant is `recover_remembered_commit`. The seed passed with this fix alone, with the same intent listed as applied.

**Wrong guesses.** The first idea was to have the coordinator forget the commit. That would have made the listing true by losing half of a transaction.

**The cost.** A listing may take one more round. There are two new messages between nodes, which are part of format 14.
