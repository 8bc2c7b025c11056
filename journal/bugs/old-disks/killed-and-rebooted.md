# A witness that was killed at once overwrote what a trusted copy lacked

After `trust-disk` on an old copy whose machine had rebooted, the last commits were overwritten with no `DIVERGED`, so a copy of the files now counts as a disk that may be old, and after a rollback in place the witness sets those writes aside.

**How it showed.** As in [the first case](killed-at-once.md), but the old disk's machine has rebooted, and so does not know that it is old. In `tools/defects/killed_and_rebooted.py` the last key was gone, and `status` said `HEALTHY`.

**The cause.** A killed replica has not heard of the commits of its last quarter of a second. It kept such entries only if the trusted disk was known to be old.

**The fix.** A replica can now tell that [its files are a copy](old-machines-same-address.md). If it is trusted, it marks the fork as an old disk would, so a replica with entries beyond the fork keeps them and says `DIVERGED`.

**The test.** `so_it_is_if_the_trusted_files_were_a_copy_but_not_if_they_had_only_moved` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `copied_disk_fork`.

**The cost.** After a copy that was current has been trusted, the node that was missing may say `DIVERGED` for entries that were never acknowledged, and its directory must then be emptied. A reboot, or a move of the disk itself, raises no such alarm.

## A rollback in place

A volume that is rolled back to a snapshot, or files that are restored over the existing ones, on a machine that does not remember the newer disk, looks like a reboot. In `tools/defects/killed_beside_snapshot.py` the last key was gone, and nothing said so.

**Why the witness cannot know.** Take a second run, in which the leader is killed before its last entry reaches the other node, which then reboots and is rightly trusted. Every disk and every later message is the same in both runs. In the second nothing is lost, and the node must rejoin by itself.
A killed leader could leave a note in its machine's memory, but a follower is not told of a commit before the reply, and a power cut erases any such note. So only a second round trip and sync before every reply would make every holder's disk differ.

**Saying `DIVERGED` at every fork** was tried. Eight of 1,000 seeds of the simulator failed with a false alarm after a disk was rightly trusted, where none fails otherwise. Nor is an operator always at hand.
On real processes, three nodes were killed with writes in flight, one of them rebooted, and two came back first under `--prefer-availability`. The third then said `DIVERGED`, and 2 of 6 shards stayed short of a replica, though nothing was lost.

**Keeping a copy at every fork** was tried only by hand. `salvage` opens whole directories, and prints only counts. A copy of the killed node's whole directory did give back its last key, through `--new-cluster` and `recover`.
So the node would have to stop and copy its log and engine before an append, a snapshot or the shard map could touch the entries. It would hold that space until an operator came, after rightly trusted reboots too.

**The fix.** The witness need not know. Before it loses uncommitted entries beyond a fork, its disk writes them out as text, and it rejoins as before. The node's log names the file, `status` says `SET ASIDE`, and only [an operator](../../../docs/runbook/set-aside.md) deletes it.
The request goes through the log's own queue, so the copy is durable before the write that destroys its original. There are four ways to lose an entry.

| way | how the replica knows of the fork |
|---|---|
| An append overwrites it. | The leader's term is a leap beyond the entry's. The append itself may end before the fork, among the trusted disk's own uncommitted entries. |
| A snapshot replaces the log. | The offer has the forks. No chunk is fetched until the copy is durable, since a restart after the installation discards the log too. |
| The replica is deleted. | The shard map has them. |
| The node is forgotten or replaced, and its files go to the quarantine. | The same. The text stays in the directory. |

Entries that hold only a shard's bookkeeping make no file. Nor do those of the shard map, since a node's own copy of a lost map is merged.

**The tests.** `forks.rs`, which went when [fencing](../../decisions/fencing.md) replaced forks, loses an acknowledged write in each way, and requires its key and value in the text, and a whole cluster with no operator. In every seed, the simulated disk also refuses to overwrite an entry beyond a fork that it has not set aside.
`entries_that_a_fork_leaves_out_are_set_aside_before_the_same_write_destroys_them` tests the real disk. The mutants are `set_aside_append`, `set_aside_snapshot`, `set_aside_first`, `set_aside_deletion` and `set_aside_forgotten`.
The script used to accept only the key or the word `DIVERGED`. It now also accepts a file on the witness with that key and its value, if `status` names that node and is healthy, both before and after the witness restarts. The two scripts that share its code still require `DIVERGED`.

**The alarm** was at first only a clause in the verdict, which no monitoring reads. The metric `set_aside_files` now counts the files, `diverged_replicas` does the same for `DIVERGED`, which had none either, and [both have an alert](../../../docs/operate/monitoring.md#whether-writes-were-lost). The console no longer shows such a cluster as well. The script requires the metric on the witness, and on no other node.

**The cost.** After a disk was rightly trusted, the node that was missing may report writes that were never acknowledged. That stops nothing, and `healthy` stays true. Its log waits for three more syncs for each such shard, and for room if the disk has none. The format between nodes is 15, since a node's report counts its files.

**Its limits.** The writes are kept for an operator, and are not put back, since the cluster has gone on from another state. A transaction's part on another shard is in no file if it was prepared before that shard's fork and never applied. A node whose files are unusable writes no text, and [keeps those files whole](unusable-witness.md) instead.

## After fencing

[Fencing](../../decisions/fencing.md) lost the first fix. A plan told only disks that are known to be old from the rest, so after a trusted copy the witness said `SET ASIDE` and the cluster was healthy. The script was relaxed to accept that, which was wrong, and it is as strict again as it was.

**The fix.** A replica reports that its files are a copy, and a bit in the rebuild's term carries that into the cut. A fenced node whose log is beyond such a cut, and holds a write that it leaves out, makes `status` say `DIVERGED`. Entries with only bookkeeping do not.

**The other option**, which was only argued, was to count a copy as not vouched for. That takes one line, but most moves are made by copying, and each would then stop the change feed though nothing was lost.

**The cost** is the first fix's: after a current copy was trusted, a write that was never acknowledged can raise the alarm.

**The tests** are `a_rebuild_on_a_trusted_copy_is_vouched_for_but_its_cut_says_that_it_was_a_copy` and `a_loss_is_certain_if_a_trusted_copy_lacked_a_write_and_not_only_bookkeeping`. The mutants are `copy_marks_cut` and `copy_lacks_write`. The simulator's copies are all snapshots of volumes, so it never takes this path.
