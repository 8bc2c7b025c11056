# A log was trimmed under a healthy follower

A leader with a large log discarded entries that a healthy follower had lacked for a tenth of a second, so that follower needed a snapshot and its shard could not bear a failure meanwhile.

**How it showed.** In seed 776003907 of the simulator at `a57780a`, two intents still stood 5 seconds after their coordinator's node died. That node also led their anchor.
Five seconds earlier, one append to a follower had been lost, and the leader had discarded 11 entries that the follower lacked. This seed sends snapshots in chunks of 100 bytes, so the follower was still without one, and the new leader could commit nothing in time.

**The cause.** When the log has outgrown its budget by much, it is kept only for a follower that is gaining, which means that its lag has reached a new low within a third of the catch-up timeout.
A follower that had long been caught up had a lowest lag of nothing, from long ago, and could never better it. So the healthiest followers were the first to be given up.

**The fix.** [The lowest lag](../../../core/replication/src/leader/peer.rs) is forgotten while a follower is caught up, so its time to gain begins when it falls behind. With that, the same seed keeps the 11 entries and passes.

**The tests.** `but_it_is_kept_for_one_that_has_only_just_fallen_behind` fails without the fix, and the mutant is `caught_up_is_gaining`.
`nor_does_a_large_log_grow_for_a_follower_that_keeps_catching_up_and_stalling` was an attempt to break it. A follower gets its time again only by taking all that was committed, which frees the log.

**The wrong guess** was that the check was at fault, for allowing too little time for so slow a snapshot.

**The cost.** A large log is kept for up to 3.3 seconds more for a follower that stalls. A log that takes half of the disk's room, or a full disk, is still kept for nobody. No format changed.
