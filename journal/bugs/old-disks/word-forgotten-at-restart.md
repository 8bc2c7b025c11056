# A restart kept the hold of a `trust-disk`, and forgot its word

A node that restarted after `trust-disk` had read its logs waited for the command to be run again, so the word is now stored too.

**Who found it.** It was the known price of [the hold](wait-ends-under-plan.md).

**How it showed.** Two trusted nodes restarted between the reading of their logs and the rebuild. Their shards stayed down, even once the missing witness was back.

**The cause.** The hold was on the disk, and the word only in memory.

**The fix.** The node's record keeps the word for as long as it stands, with the evidence under which it was given. The next process takes it up if it has that evidence, some replica is held or some node is fenced, and no more speaks against the disk than did then.
That process is as good as one that paused. Without either, a restart still takes the word back.
At first only a hold counted. Real processes that were killed 0.3 and 0.5 seconds after the fence had none, and waited for a node that could no longer answer.

**The cost** is two saves of the record for each command. The word is stored only from cluster version 2.

**What is left.** A reboot voids the word, since a copy of the disk would have it too. A disk that was snapshotted during the hold, and put back after the rebuilt shard had committed, is the same as one that only rebooted. The command must then be run again. `a_rebuild_that_a_reboot_has_interrupted_is_finished_with_no_second_word` is the expected failure.

**The tests** are `a_rebuild_that_a_restart_has_interrupted_is_finished_with_no_second_word`, the one before it, and `a_restart_takes_the_word_back_only_until_a_node_has_been_fenced` in [`trusted_disks.rs`](../../../tools/simulator/src/scenarios/trusted_disks.rs). The mutant is `word_outlasts_reboot`.
