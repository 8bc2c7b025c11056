# A stalled disk made the listing of `recover` untrue

`tallyport recover` read only what disks had finished writing, so a write that was stalled took effect after a listing that left it out or denied it.

**How it showed.** It was found by reading, and then shown in the simulator, with logs that stall for ten seconds.

- A healthy anchor has proposed a commit, and its followers' disks stall. The transaction was left half applied, and was not listed.
- A healthy participant has been told of a commit by an anchor that is then lost, and its followers' disks stall. The write was listed as not applied, and was applied.
- The survivor of a lost anchor has been sent the commit, and its own disk stalls. Again the write was listed as not applied, and was applied. An operator would have made it a second time.

**The cause.** An audit stopped at the last entry that was both committed and written, and a summary at the last that was written. A healthy shard that had no leader at that moment was audited by any replica, however far behind.

**The fix.** A replica [holds an inspection back](../../../core/node/src/replica/quorum_recovery.rs) until its log is complete. A survivor waits until it has written all of its entries. A healthy shard is audited by its leader, once
[all that it had decided or been told](../../../core/shard/src/loss_scan.rs) when it was asked is committed and written. If that takes over 20 seconds, the shard gives what it has, and the listing says that it is incomplete for that shard.

**The tests.** These scenarios of the simulator fail without the fix:

- `a_commit_that_waits_for_a_healthy_anchors_disks_is_listed`
- `a_resolution_that_waits_for_a_healthy_participants_disks_is_not_listed_as_not_applied`
- `a_commit_that_waits_for_its_survivors_disk_is_not_listed_as_not_applied`
- `a_shard_that_cannot_commit_is_listed_as_unread_and_does_not_stop_a_recovery`

**Wrong guesses.** Auditing the uncommitted entries too would list commits that a change of leader may still undo. Waiting until a leader has nothing uncommitted would never end under load.

**The cost.** A healthy shard that cannot commit delays the listing by 20 seconds. A survivor whose disk stays stalled holds it up until that node is stopped and named as lost. An audit has one more field, in format 13.
