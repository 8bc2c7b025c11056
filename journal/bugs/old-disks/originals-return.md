# Directories that a move left behind passed for a plain restart

Two nodes that had moved to new directories missed acknowledged keys when they were started on the old ones, so a directory that runs as a node now marks that node's other directories on the machine as rolled back.

**How it showed.** In `tools/defects/originals_return.py`, two nodes of three move to new directories on their own machines, and commit. They are then started on their old directories, with no reboot. A read missed 200 of 200 acknowledged keys.

**The cause.** Each old directory was exactly as its own [evidence](../../decisions/old-disks.md#evidence) remembered it, and only a disk that its own file [did not cover](restored-beside.md) was compared with the others. The two were a majority, so they never met a replica that knew of the later incarnations.

**The fix.** The [file](../../../shell/storage/src/evidence.rs) now names the cluster in which its directory last ran. When a node has its shard map and runs under its own name, and before it starts any replica, it rewrites every other file of that node and that cluster to say that the disk is rolled back. A staging copy has another cluster ID, and a clone that finds its original running never takes the name, so neither touches the original's evidence.

**The tests.** `an_original_is_rolled_back_once_its_copy_has_run_in_the_same_cluster` fails without the fix. `an_original_and_its_copy_in_another_cluster_both_keep_their_evidence` guards the other side.

**The wrong guesses.**

- Comparing every mark would make the original of a staging copy wait for `trust-disk`.
- Comparing only the marks of one peer address would miss a move that also changes the port.
- Any comparison at the old directory's start needs the new directory's file, which is removed once its volume has been missing for an hour. And two directories count their writes apart once they have parted, so the higher mark need not be the current one.

**The cost.** A node that goes back to an earlier directory needs the word of current replicas, even if the directory that it tried meanwhile was the wrong one. If a majority of a shard's nodes do so, they wait for `trust-disk`, as they already did after an old copy had been tried in the same directory. The file in `--run-dir` has one more field, so the first start of this build has no evidence. A machine still knows nothing of a directory that ran on another machine, or with another `--run-dir`, so the files that such a move leaves behind must still [be erased](../../../docs/runbook/moves-and-copies.md).
