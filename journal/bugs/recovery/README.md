# Bugs in `recover` and salvage

| bug | |
|---|---|
| [availability-fences-running-node](availability-fences-running-node.md) | The automatic trust took a node that holds back for an absent one, and now waits for it as the command does. |
| [copy-cannot-recover](copy-cannot-recover.md) | `recover` on a separate copy was refused if the original rejected the copy's login. |
| [crash-after-recover](crash-after-recover.md) | One crash after `tallyport recover` could leave the shard map's new group with no members, so that no node could join and every shard stayed at one copy. |
| [crash-after-refounding](crash-after-refounding.md) | One crash after `tallyport recover` could leave a group that it had founded anew with no members, so that it never had a leader again and a second recovery deleted its log. |
| [founder-of-map-is-lost](founder-of-map-is-lost.md) | This bug is open: if the founder's disk is lost while it is the only voter of a new group for the shard map, that group has no majority. |
| [handover-hides-intent](handover-hides-intent.md) | An intent that was only in a split's handover was in no audit, and the parent now describes it. |
| [late-generation](late-generation.md) | From generation 4,096 on, a rebuilt group had a term that its peers took for nonsense, so it never got a second replica, and the limit on terms now covers every generation. |
| [listing-applies-lost-part](listing-applies-lost-part.md) | The listing said that the recovery applies an intent whose commit was kept only for another shard. |
| [listing-drops-voters](listing-drops-voters.md) | A recovery imposes its map on the holders of a lost one, even for a listing, and they deleted every replica that it did not know, so they now keep those as diverged. |
| [listing-hides-deletes](listing-hides-deletes.md) | A half-applied block that only deleted keys on its anchor was listed with no ID, no key and no write. |
| [lost-anchor](lost-anchor.md) | A transaction's keys on a healthy shard stayed blocked for the whole outage of its anchor, although its coordinator was running and had already answered the client. |
| [lost-map-replaced](lost-map-replaced.md) | Whole maps were compared by version alone, which brought deleted users back after `trust-disk`, so the version now leaps at a fork and a lost map is kept until it has been merged. |
| [lost-planner-merges](lost-planner-merges.md) | A history that was lost at `trust-disk` can have a majority of the map's group, and its planner put its own users over the cluster's, so it now merges no map which says that its own was lost. |
| [merge-drops-voters](merge-drops-voters.md) | A lost map's later placement prevailed even for a shard that had gone on from its earlier replicas, which deleted writes that were acknowledged after `trust-disk`, so such a shard now keeps its replicas. |
| [new-voter-without-evidence](new-voter-without-evidence.md) | A voter that was promoted beside a lost one and crashed at once stopped its shard, and it now gets its evidence first. |
| [newer-map-returns](newer-map-returns.md) | After `trust-disk`, a map that the map's own group had lost made the planner take itself for superseded for ever, so the planner now merges such a map and commits the result under a higher version. |
| [old-copy-over-salvage](old-copy-over-salvage.md) | A start took an old copy that had been put over a salvaged directory for the whole log and deleted the newer files, and it now calls that damage and changes nothing. |
| [old-map-rebuilds-again](old-map-rebuilds-again.md) | A survivor that was put back to a copy from before `tallyport recover` obeyed it again if a peer still had the recovery's map, so the instruction now holds only under the evidence that the survivor had when it was chosen. |
| [rebuilt-again](rebuilt-again.md) | A survivor that was put back to a copy from before `tallyport recover` obeyed the recovery again and answered without later commits, so the instruction now lapses as soon as its group begins to grow. |
| [recover-abandoned-listing](recover-abandoned-listing.md) | The simulator took an interrupted `tallyport recover` to have rebuilt a shard when it was the planner that had changed the map, and so called a true listing false. |
| [recover-beside-live-nodes](recover-beside-live-nodes.md) | `tallyport recover` took a TLS error or a refused login for a lost node's death, and now takes only silence for that. |
| [recover-borrowed-write](recover-borrowed-write.md) | `tallyport recover` could list an aborted transaction as half applied, and show a write as applied that was never made. |
| [recover-clock-from-zero](recover-clock-from-zero.md) | `tallyport recover` took a survivor's unset logical clock for the cluster's, and now says that the node has yet to learn it. |
| [recover-dates](recover-dates.md) | `tallyport recover` printed readings of the logical clock as if they were dates, and now says what they are and how far that clock is from the wall time. |
| [recover-denies-first-send](recover-denies-first-send.md) | `tallyport recover` could list a resend's writes as not applied although the first send had made them. |
| [recover-denies-recorded-commit](recover-denies-recorded-commit.md) | The listing of `tallyport recover` could disagree with a commit that an anchor had recorded, so an operator who followed it would have made writes twice, or not at all. |
| [recover-diverged-successor](recover-diverged-successor.md) | If the shard map had put a new replica on a node that kept a diverged replica of the same shard, `tallyport recover` waited without end for the new one to be read. |
| [recover-forgetful-anchor](recover-forgetful-anchor.md) | If a rebuilt anchor had forgotten a commit, `tallyport recover` aborted a survivor's part of it although the coordinator remembered it, and so left the transaction half applied. |
| [recover-forgets-emptied-child](recover-forgets-emptied-child.md) | A second `tallyport recover` could list a write as applied although a split had given its key to a shard that lost it in the first. |
| [recover-forgotten-revival](recover-forgotten-revival.md) | A second `tallyport recover` could call a whole transaction half applied, if the first had revived one of its attempts. |
| [recover-gives-up-early](recover-gives-up-early.md) | `tallyport recover`, run again just after its survivor had restarted, could report a failure although every group had been rebuilt and elected its leader. |
| [recover-hides-retry](recover-hides-retry.md) | `tallyport recover` could list a write only as aborted although a later attempt of the same transaction had applied it, so an operator would have made it twice. |
| [recover-known-retry](recover-known-retry.md) | A second `tallyport recover` could list a write only as not applied, although a retry had made it, so an operator would have made it twice. |
| [recover-loses-running-node](recover-loses-running-node.md) | The one node with a current disk held back and ignored the poll, so `recover` advised naming it as lost, and then rebuilt every shard without it. |
| [recover-names-survivor](recover-names-survivor.md) | Just after a disk was replaced, `recover` on that node asked for the node's own address to be named as lost. |
| [recover-open-beside-retry](recover-open-beside-retry.md) | `tallyport recover` could list a write only as not applied although a retry had applied it, if the intent of the first attempt was still open. |
| [recover-plans-for-serving-shard](recover-plans-for-serving-shard.md) | It listed a shard that served as lost, and refused only once that listing had been accepted. |
| [recover-record-copies](recover-record-copies.md) | After `tallyport recover`, the shard of a transaction's ID could commit a write that was listed as not applied, or abort one that had committed. |
| [recover-remembered-commit](recover-remembered-commit.md) | `tallyport recover` could list a write as not applied, which a coordinator then had the rebuilt shard apply, so an operator would have made it twice. |
| [recover-revived-abort](recover-revived-abort.md) | A survivor that was a deposed leader could abort its part of a committed transaction, and `tallyport recover` did not list that transaction. |
| [recover-revived-attempt](recover-revived-attempt.md) | `tallyport recover` could call a transaction half applied although all of it was there, if the survivor of its anchor was a deposed leader. |
| [recover-revived-deletion](recover-revived-deletion.md) | If a survivor was a deposed leader that had logged a commit which its group refused, `tallyport recover` left it half applied and unlisted, unless a participant's part had a `SET`, an `ADD` or the ID. |
| [recover-revived-refusal](recover-revived-refusal.md) | If a survivor was a deposed leader that had refused an attempt which its successor committed, `tallyport recover` did not list that attempt's open intents, and they could go either way. |
| [recover-same-timestamp](recover-same-timestamp.md) | `tallyport recover` could show one transaction's writes under another, or leave out a half-applied one, if two shards had given them the same timestamp. |
| [recover-second-cut](recover-second-cut.md) | A second `tallyport recover` could call a whole transaction half applied, if the first had made a parent cut again. |
| [recover-stops-best-survivor](recover-stops-best-survivor.md) | A node judged its open question about lost writes by the rebuilt groups, in which one old disk could be a majority. |
| [recover-unmarked-entries](recover-unmarked-entries.md) | In entries from before the marks of resolutions, `tallyport recover` could again list an aborted transaction as half applied, and show a write as applied that was never made. |
| [recover-survivors-retry](recover-survivors-retry.md) | `tallyport recover` could list a survivor's write only as not applied although that survivor had applied a retry of it, so an operator would have made it twice. |
| [recover-stalled-coordinator](recover-stalled-coordinator.md) | A coordinator could have a write applied that `tallyport recover` had listed as not applied, or leave a transaction half applied that was not listed at all. |
| [recover-stalled-disk](recover-stalled-disk.md) | `tallyport recover` read only what disks had finished writing, so a write that was stalled took effect after a listing that left it out or denied it. |
| [recover-trimmed-abort](recover-trimmed-abort.md) | `tallyport recover` gave no sign of a half-applied transaction if a survivor had aborted its part in an uncommitted entry, and the anchor's log no longer had the commit. |
| [recover-unproved-denial](recover-unproved-denial.md) | `tallyport recover` could list a write as not applied although a retry, a resend or a smaller batch had made it, so an operator would have made it twice. |
| [recover-unproved-fate](recover-unproved-fate.md) | `tallyport recover` could call a retried transaction half applied although an earlier attempt had filled the gap, since it doubted that only in the cases that had been seen. |
| [recover-vouches-for-child](recover-vouches-for-child.md) | `tallyport recover` could list a write as applied although a split had since given its key to a rebuilt shard that lacked it. |
| [recover-waits-for-child](recover-waits-for-child.md) | Open: `tallyport recover` waits 20 to 30 seconds for the child of a split that cannot finish, and afresh whenever its leader changes. |
| [recover-waits-for-ever](recover-waits-for-ever.md) | `tallyport recover` waited without end if its source had stopped as old, was found damaged or had rebooted, and running it again did not always help. |
| [revived-cut](revived-cut.md) | **Fixed at cluster version 2,** where the parent keeps its rows until the child serves. The first fix, which is described first, is still used at every version. |
| [revived-cut-tears-trades](revived-cut-tears-trades.md) | `recover` discards a cut that is proved stale, and revives the commits of a kept cut's intents, whichever halves it rebuilds. Two cases are open. |
| [intent-blocks-lost-cut](intent-blocks-lost-cut.md) | This bug is open: a parent that has lost its cut does not hear how an intent on both halves has ended, so it does not serve again. |
| [salvage-lists-sold-swords](salvage-lists-sold-swords.md) | A split's unfinished copy was listed as lost although the old shard had lost nothing, and repairing its keys made second swords. |
| [salvage-waits-for-room](salvage-waits-for-room.md) | It waited for ever, in silence, for room for its second copy of the log. |
| [second-run-drops-commit](second-run-drops-commit.md) | A copy of a commit's record counted only until it was collected, and now counts while the log has it. |
| [shared-write-is-denied](shared-write-is-denied.md) | The audit supposed that only an add can be repeated beside its intent, and now knows of appends and delegated strings. |
| [split-hidden-from-status](split-hidden-from-status.md) | **Who found it.** The simulator, with the revived cut. |
| [split-loses-settings](split-loses-settings.md) | **Who found it.** An independent model's review of the code. |
| [split-suspicions](split-suspicions.md) | An independent model's review of the code and of this journal raised these. The trials were tests of the protocol, and were not kept. |
| [runbook-no-survivor](runbook-no-survivor.md) | For a shard with no survivor, the runbook said to copy its keys from a backup, which duplicates items. |
| [salvage-understates](salvage-understates.md) | `tallyport salvage` counted losses only against the records that survived, and it now also reports the writes that are missing from the log's end, and any record that is lost from within it. |
| [salvage-without-map](salvage-without-map.md) | A quiet node had a single copy of its own record, without which `tallyport salvage` gave up, so the log now always holds spare copies. |
| [salvage-without-witness](salvage-without-witness.md) | With `WITNESS` lost, a salvage said that any amount might be missing and yet did not mark the replicas as rolled back, and it now does. |
| [since-after-recovery](since-after-recovery.md) | A start by time is no longer moved up to where history is whole, and a shard that was rebuilt notes when its history begins. |
| [child-drops-its-copy](child-drops-its-copy.md) | A recovery just after a split could drop all of the new shard's keys, if its survivor's log ended at the wrong chunk. |
| [trimmed-commit](trimmed-commit.md) | A survivor's intent was aborted once its anchor's log had lost the commit, which the anchor now keeps for a lagging voter. One that is lost while it catches up is still open. |
| [resend-after-lost-id](resend-after-lost-id.md) | This bug is open: only the ID's shard keeps a receipt, so the other shards take a resend for a new transaction. |
| [carried-intents-forgotten](carried-intents-forgotten.md) | After a failover just behind a split's cut, the parent passed on no `Release`, so an intent on the new shard held its keys until it asked. |
| [unfinished-copy-survives](unfinished-copy-survives.md) | A new shard that had served restarted empty if its only survivor had stopped in the middle of the copy. |
