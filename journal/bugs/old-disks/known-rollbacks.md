# Two disks that knew they were old vouched for each other

Two nodes logged that they had been rolled back and then voted on each other's word, so a replica that knows this is now no witness, and believes only disks that are known to be current.

**How it showed.** In `tools/defects/known_rollbacks.py`, B and C acknowledge 200 keys while A is down, and are put back to earlier copies with no reboot. Both log the rollback. A read then missed all 200 keys.

**The cause.** A replica without [evidence](../../decisions/old-disks.md#evidence) takes part once every other voter has answered. That is sound only while one disk at most is old, since the entries that it forgot are then on a witness.
The machine's finding that a disk had gone back was logged, and nothing else read it.

**The fix.** Each answer now says how far its sender's own disk can be believed: rolled back, unverified or current.

- The answer of a rolled-back replica counts for nobody.
- A rolled-back replica counts only answers from current disks. Otherwise it would be enough to reboot one of the two machines.
- The finding is written to the replica's record, so a reboot or a move does not erase it. It ends when the replica has caught up with a leader.
- The machine keeps the finding if a second, later copy is tried in place of the first.

One rolled-back disk beside two sound ones still heals by itself. `trust-disk` is still an operator's word for any disk, but [`--prefer-availability` is not](preferred-old-disk.md).

**The tests.** `two_old_disks_wait_for_an_operator_if_either_knows_that_it_was_rolled_back` and `a_reboot_does_not_make_a_replica_forget_that_it_was_rolled_back` in
[`copies.rs`](../../../core/replication/tests/group/copies.rs), and `so_is_a_later_copy_that_is_tried_next` in the storage crate. The simulator now rolls back two of three disks under load, and later puts the right ones back.
The mutant is `rolled_back_witness`.

**Wrong guesses.** The first idea was to stop such a replica for good, as one that a leader has proved old is stopped. But the machine knows only that *some* write is gone, and a cluster's only node could then never be trusted.
The second was to discount only the rolled-back replica's own answer. It would then still have joined the third replica on the word of an old disk that had rebooted.

**What it cost.** One byte in an answer and one in a record, so both formats changed. If one node is rolled back while another of its shard has rebooted and there is no leader, the shard now waits for `trust-disk` on the rebooted one.
So does a whole cluster that is put back to older disks without a reboot, unless it is started with `--new-cluster`.

**What no design can catch.** If both machines have also rebooted, each disk and every message is the same as after a power cut at the moment of the copies, from which the cluster must recover by itself.
