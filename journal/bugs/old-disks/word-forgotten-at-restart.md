# A restart kept the hold of a `trust-disk`, and forgot its word

A node that restarted after `trust-disk` had read its logs waited for the command to be run again, so the word is now stored too.

**Who found it.** It was the known price of [the hold](wait-ends-under-plan.md).

**How it showed.** Two trusted nodes restarted between the reading of their logs and the rebuild. Their shards stayed down, even once the missing witness was back.

**The cause.** The hold was on the disk, and the word only in memory.

**The fix.** The node's record keeps the word for as long as it stands, with the evidence under which it was given. The next process takes it up if it has that evidence, some replica is held, and no more speaks against the disk than did then.
That process is as good as one that paused. Without a hold, a restart still takes the word back.

**The cost** is two saves of the record for each command. The word is stored only from cluster version 2.

**What is left.** A reboot voids the word, since a copy of the disk would have it too. A disk that was snapshotted during the hold, and put back after the rebuilt shard had committed, is the same as one that only rebooted. The command must then be run again.

**The tests** are `a_rebuild_that_a_restart_has_interrupted_is_finished_with_no_second_word` and the one before it in [`trusted_disks.rs`](../../../tools/simulator/src/scenarios/trusted_disks.rs). The mutant is `word_outlasts_reboot`.
