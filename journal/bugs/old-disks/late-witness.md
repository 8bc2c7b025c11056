# A replica that returned late gave up commits that its group had lost

A replica that was sent a snapshot, or had been replaced, never saw the entries that contradicted its own, so a group now remembers where it went on from a trusted disk and tells such replicas.

**How it showed.** It was a known bug, found by reading. As in [the killed witness](killed-witness.md), an operator trusts an old disk while the only node with some commits is away. If that node stayed away until the log was trimmed,
a snapshot replaced its rows. If it stayed away until it was replaced, it deleted them. Neither said `DIVERGED`.

**The cause.** Divergence was found only by comparing entries at one index. A snapshot is far beyond the replica's last index, and a replaced replica hears from no leader at all.

**The fix.** A trusted disk already skips at least 65,536 terms, so the place shows in the log. Each replica keeps the last 32 such *forks* in its record: the last position before the leap, and the term after it.
A committed entry that is past that position and below that term is not in the group's history. That is never so after a disk was rightly trusted, so there is no false alarm, unless the replica has [missed 32 forks](forgotten-fork.md).

- Every offer of a snapshot carries the forks. The receiver checks them before it gives up its rows, and keeps them for when it leads.
- The planner copies a leader's forks into the shard map, in the same change that lets a replica go. A node checks them before it deletes that replica.
- A node that the cluster has forgotten checks them before it gives up its files. It is no member and so is in no `status`, and it exits with an error that says `DIVERGED`.

**The tests.** `a_snapshot_does_not_replace_commits_that_the_group_has_lost` in [`copies.rs`](../../../core/replication/tests/group/copies.rs), and two process tests in [`old_disks.rs`](../../../shell/cli/tests/processes/old_disks.rs), for a node that is replaced and for one that is forgotten.
The mutant is `forks_in_snapshots`.

**Wrong guesses.** Keeping where every term began would find more, but grows with each election. Putting the forks only in the map would let a snapshot overtake them.
At first no replaced node was forgotten after a fork. The others then searched for it for ever, and 84 of 2,000 seeds failed.

**What it cost.** Both formats changed. A group that was never trusted pays one byte in each record, offer, report and assignment.

**What is left.** Two old disks that nobody noticed make no fork, since nobody trusted them. A node that is decommissioned while it is away was once told that its directory may be deleted. If it is started again, it now [sets its lost writes aside](killed-and-rebooted.md) or [exits with `DIVERGED`](trusted-after-move.md), and says so instead.
