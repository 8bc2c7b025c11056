# A witness that was killed at once overwrote what a trusted copy lacked

After `trust-disk` on an old copy whose machine had rebooted, the last commits were overwritten with no `DIVERGED`, so a copy of the files now counts as a disk that may be old, and the bug stays open only for a rollback in place.

**How it showed.** As in [the first case](bug-killed-at-once.md), but the old disk's machine has rebooted, and so does not know that it is old. In `tools/defects/killed_and_rebooted.py` the last key was gone, and `status` said `HEALTHY`.

**The cause.** A killed replica has not heard of the commits of its last quarter of a second. It kept such entries only if the trusted disk was known to be old.

**The fix.** A replica can now tell that [its files are a copy](bug-old-machines-same-address.md). If it is trusted, it marks the fork as an old disk would, so a replica with entries beyond the fork keeps them and says `DIVERGED`.

**The test.** `so_it_is_if_the_trusted_files_were_a_copy_but_not_if_they_had_only_moved` in [`copies.rs`](../core/replication/tests/group/copies.rs). The mutant is `copied_disk_fork`.

**The cost.** After a copy that was current has been trusted, the node that was missing may say `DIVERGED` for entries that were never acknowledged, and its directory must then be emptied. A reboot, or a move of the disk itself, raises no such alarm.

## What is left

A volume that is rolled back to a snapshot, or files that are restored over the existing ones, on a machine that does not remember the newer disk. `tools/defects/killed_beside_snapshot.py` is the test, and is expected to fail.
The runbook says to copy the missing node's directory before it runs again.

**Why it stays.** Take a second run, in which the leader is killed before its last entry reaches the other node, which then reboots and is rightly trusted. Every disk and every later message is the same in both runs. In the second nothing is lost, and the node must rejoin by itself.
A killed leader could leave a note in its machine's memory, but a follower is not told of a commit before the reply, and a power cut erases any such note. So only a second round trip and sync before every reply would make every holder's disk differ.

**Saying `DIVERGED` at every fork** was tried. Eight of 1,000 seeds of the simulator failed with a false alarm after a disk was rightly trusted, where none fails otherwise. Nor is an operator always at hand.
On real processes, three nodes were killed with writes in flight, one of them rebooted, and two came back first under `--prefer-availability`. The third then said `DIVERGED`, and 2 of 6 shards stayed short of a replica, though nothing was lost.

**Keeping a copy at every fork** was tried only by hand. `salvage` opens whole directories, and prints only counts. A copy of the killed node's whole directory did give back its last key, through `--new-cluster` and `recover`.
So the node would have to stop and copy its log and engine before an append, a snapshot or the shard map could touch the entries. It would hold that space until an operator came, after rightly trusted reboots too. That has not been built.
