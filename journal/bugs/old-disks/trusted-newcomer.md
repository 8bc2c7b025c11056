# A new replica on a trusted disk deposed its leader

With `--prefer-availability`, or after `trust-disk`, a new replica that had waited half a second to be added deposed its shard's leader, and requests got `UNKNOWN` with no fault.

**How it showed.** In seed 680002113 at `eac4f81`, a purchase got `UNKNOWN` while nodes were joining. No answer was wrong.

**The cause.** A blank replica knows no witness until its leader speaks to it. That leader was under load, and took just over half a second to add it.
The replica took the silence for that of a missing witness, and went on by trust, which leaps in terms. Its first reply made the leader step down, and the followers, which had heard from that leader just before, refused their votes for 0.9 seconds.

**The fix.** A blank replica [goes on by trust](../../../core/replication/src/disk_verification.rs) only if a witness names it as a voter. A learner waits for its leader and a majority, without which it could not be promoted anyway.

**The test** is `a_new_replica_on_a_trusted_disk_deposes_nobody_however_late_it_is_added`.
`a_replica_without_a_log_does_not_vote_even_after_its_silence_has_ended` relied on the bug to end a silence. Its replica is now verified as a learner and denied its snapshot, and the candidate has a better log than any witness.

**Wrong guesses.** The hot item had nothing to do with it. Leaving out the leap would let a voter that has lost its log follow a deposed leader with no fork recorded.

**The cost.** None. No format changed.
