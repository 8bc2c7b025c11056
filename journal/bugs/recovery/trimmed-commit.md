# A recovery loses part of a commit whose record has been trimmed

At cluster version 2, an anchor keeps a commit while any voter of a participant may still have its intent. A replica that is lost while it catches up is [not covered](#what-is-left).

**Who found it.** An independent model's review of the code and of this journal. A [disaster seed](recover-abandoned-listing.md) had shown it.

**How it shows.** A participant loses its majority, and its survivor has an intent without the resolution. With the anchor's whole log, the audit finds the commit. Once that log is trimmed it finds none, so the intent is aborted although the anchor's part stays.

**The cause.** An anchor drops its record once a majority of each participant has logged the resolution. Only its log then has the commit, and nothing holds a log for a recovery.

**The fix.** A participant's `Resolved` waits until each voter either has the resolution or cannot have been sent the intent. If a voter still lags after one resend interval, the participant says `KeepCommit` instead. The anchor then moves that commit to a row of its own, which the audit reads, and collects the record as usual.
The row goes at the next `Resolved`. The anchor repeats the `Resolve` once a minute, so a lost message or a new leader leaves no row behind. A new leader does not know where its predecessors logged an intent, so it has the commit of any older attempt kept until every voter has its first entry.

**The cost.** There is one new message and one new row, under a gate of version 2. A record lives until the slowest voter has the resolution, for at most 200 ms more. While a node is dead, its last commits are sent again once a minute. An anchor keeps at most 4 MiB of them. Such a transaction is still listed as in doubt, with its part shown as applied by the recovery.

**On real processes.** Among five nodes, one was killed under load, and 875 MB were then written to the anchor. After a recovery from that node, all 160 of its open transactions were torn before the fix, and none of 60 after it. Three idle nodes with one dead sent 1.3 MB a minute, against 0.9 MB, and the same as before once it was back.

**The tests.** `a_survivors_intent_is_completed_although_the_anchors_log_is_trimmed`, on a whole simulated cluster, and `an_intent_is_completed_although_a_healthy_anchor_has_trimmed_its_commit` were expected failures. `a_commit_is_kept_through_failovers_until_the_stopped_voter_has_gone` is new.

## What is left

A follower that is far behind is sent an intent long after its anchor has forgotten the commit. If it stops there, and is later the only survivor, the commit is in no row. Covering it would take every commit since that follower fell behind. The expected failure is `a_commit_is_kept_for_a_voter_that_is_sent_its_intent_only_while_it_catches_up`.
Nor is a commit kept for a learner, for a disk that is put back to an older copy, for an intent that a split has moved since, beyond the 4 MiB, or before the upgrade is finalized, which `a_trimmed_commit_is_completed_before_the_upgrade_is_finalized` shows.

### The first leader of a new shard

[Disaster 430003499](../simulator/campaign-on-dea6a004.md) showed that the first form of the fix failed on a shard that a split made, until its first leader was replaced.
`reach_of_voters` counts all of a term's proposals, including those of the split's copy. `LeaderState` takes `earlier_batches` off such a count before it tells the leader what is committed or stored, but `Replica::wake` handed this one to `note_voters` whole. So every voter seemed to have that many batches more than it had, and `Resolved` went out while one of them still lacked the resolution.
These counts now pass through `LeaderState` too. `a_trimmed_commit_is_completed_under_the_first_leader_of_a_new_shard` failed without that.

The listing was wrong in that seed too, which has [its own entry](listing-applies-lost-part.md).

## What was tried first

After the trim, an anchor whose keys have been written again is in the same state whether the attempt committed or was aborted, so `recover` cannot tell.
Holding logs from the first listing on would narrow the gap, but a log can as well be trimmed before anybody asks. Keeping each record until every replica of each participant has the resolution would close it, but one dead follower would then make records pile up.

A dead follower can have only the intents that it was sent, which end 64 entries after the last that it acknowledged. So in `6a29aad4` a participant withholds its `Resolved` while some voter may have the intent and lacks the resolution. That made the simulated scenario pass, and 100 ordinary seeds passed too. It was undone for these reasons.

| what is wrong with it | how that is known |
|---|---|
| Anchors send the held `Resolve`s again for as long as the node is dead. | After 10,000 trades a second, three idle nodes with one dead sent 2.0 MB a minute, against 0.7 MB. |
| A `Resolve` that finds no intent is held too, since a predecessor may have resolved it. An ID's shard sends such copies all the time, so its records would pile up without bound. | Read from the code. |
| Each turn goes over all that is held. | Read from the code. |
| Held records keep their pages, whose replies count against an anchor's room for more. So one dead node could cause lasting refusals. | Read from the code. Four tries to show it failed. |
