# The leftovers of two nodes that kept their addresses served an old state

Only a new address counted as a move, so a copy of the files or another machine ID now does too, and the bug stays open only for clones that differ in nothing which a node can see, in a cluster [of fewer than five nodes](../../decisions/witnessed-runs.md).

**How it showed.** As in [a move to new addresses](old-machines-return.md), but the addresses move too, as floating ones do. In `tools/defects/old_machines_same_address.py` a read missed 200 of 200 acknowledged keys.

**The cause.** The two moved nodes passed for rebooted, and so vouched for each other.

**The fix.** A replica's site now includes a [fingerprint](../../../shell/storage/src/fingerprint.rs) with two parts. One is a hash of `/etc/machine-id`. The other is the time at which the `engine` folder was made, or else its inode, which no copy of the files keeps.
A replica that starts without evidence and with another fingerprint has moved. An unchanged one proves nothing, so unlike [the seal](../../decisions/old-disks.md#the-first-design-and-how-we-knew-that-it-was-wrong) it can only add a wait.
An exact copy whose original was verified on this machine has not moved, since [that original is superseded](originals-return.md). Two old copies in one shard now wait after a reboot too.

**The tests.** `so_do_two_that_keep_their_addresses_if_they_are_copies_or_are_on_other_machines` in [`copies.rs`](../../../core/replication/tests/group/copies.rs), two in storage's [`evidence.rs`](../../../shell/storage/tests/disk/evidence.rs), and the simulator's `nor_do_they_if_the_nodes_kept_their_addresses_on_machines_with_other_ids`.
The mutants are `moved_machine` and `moved_files`. `old_machines_snapshots.py` moves volumes between machines with their own IDs.
`backup_older_disks.py` and `feed_older_disks.py` need a rollback that nobody notices, so they now roll back in place.

**The wrong guesses.** The machine's ID alone misses every container and cloned machine. Counting every copy stopped two nodes that moved to larger volumes on their own machines.

**The cost.** A shard waits for `trust-disk` if one node starts from a copy, or under another machine ID, while another has rebooted and has yet to be verified. [A power cut](power-cut-new-address.md) can be such a case.
So can a whole cluster that is copied and keeps its addresses. Each record has about 5 more bytes, and the format on disk changed.

## What is left

Two nodes that move on snapshots of their volumes, keep their addresses, and find the same machine ID and [the same hardware](cloned-machine-id.md), or none. `tools/defects/old_machines_cloned.py` is the test, and is expected to fail.
Move one node at a time, which is safe at any address, or erase the old directories before the new ones start.

**Why no design keeps every promise.** Call the nodes A, B and C, and take three runs.

1. B and C lose power and come back. The cluster is promised to recover by itself, so it commits.
2. B and C stop, A dies, and B and C restart with their evidence. They are a majority, and are promised to serve.
3. B and C stop, and their machines are cloned. The clones start. Later they and A stop, and the old machines restart.

In the third run, A and the clones have the same disks, flags and messages as in the first, so they commit. The old machines have the same disks, evidence and messages as in the second, so they serve, without those commits.

**The attempt to give up the second run.** In a prototype, a replica with evidence took part only once it had heard from every voter, or from one that was already taking part, or had been trusted. `old_machines_cloned.py` passed. This is what it broke.

| what was run | what failed |
|---|---|
| Three nodes are killed, and two are started. | All 6 shards refused work for the 20 s allowed. That breaks P6. P63 still holds, but only if the other node never stopped. |
| The fault scenarios *mixed* and *lost-majority* | In *mixed*, 10 of 16 shards committed nothing for 10 s after every node was killed, which breaks `MajorityServes`. |
| Some 40 other scripts that restart nodes | `known_rollbacks`, `advice_after_restart` and `proved_old_witness`, each on starting two stopped nodes of three. |
| The tests of replication | 7 of 138, which leave a group without a leader after restarts. |
| 41 process tests of disks, copies, crashes and recovery | 6: four in `old_disks.rs`, and one each in `bad_disks.rs` and `copies.rs`. |
| 300 seeds, and 70 s of the auditor's `restart`, `majority`, `killall` and `powercut` | Nothing. |

It is not in use, because it breaks the fourth promise for plain kills and restarts, in order to guard against an operator who starts directories that the runbook says to erase.
Nor is it complete: two machines that are cloned while they are paused, and later wake, have not restarted. Waiting only after a long stop would be unsound, since a volume is snapshotted while its node runs, and a clone can commit within a second of its start.
