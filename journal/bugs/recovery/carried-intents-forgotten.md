# A parent's new leader forgets which intents its cut carried

This bug is open: after a failover just behind a split's cut, an intent on the new shard can hold its keys for a second.

**Who found it.** An independent model's review of the code and of this journal.

**How it shows.** The successor refuses a second copy of a `Prepare` that was granted. The expected failure is `a_parents_new_leader_refuses_no_prepare_whose_intent_the_cut_has_carried`.
By the code, it passes on no `Release` either, so the child's intent stands until its push. No wrong answer has been seen.

**The cause.** The list of carried intents is only in the memory of the leader that cut.

**Why it is open.** An exact fix stores that list, which needs a new row, a gate and a rule for dropping it. A successor could instead ignore every `Prepare` from before the cut, but those that were never granted would then wait for a timeout. Neither was tried.
