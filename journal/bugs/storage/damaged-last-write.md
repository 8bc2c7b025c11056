# Damage to the last write, which passes for a torn one

This lead is ruled out: storage does take such damage for a tear after a power cut, but the replica then has no evidence, and waits for the peer that holds the commit.

**The suspicion.** `WITNESS` is synced twice a second, so after a power cut it may not know of the log's last write. If that write was acknowledged and is also damaged, it is [dropped as torn](../../decisions/storage-engine.md#torn-or-damaged).
The fear was that the node would then elect a leader without it, while the commit's other holder was away.

**Why it does not.** A power cut also erases the machine's [evidence](../../decisions/old-disks.md#evidence). The node is then treated as if its disk might be any old copy, and a disk that lacks one write is only such a copy.
It stays silent until every other voter has answered, or a leader and the voters that it names, and then supports no log that is worse than theirs.
Without a power cut, `WITNESS` is still in the page cache and the loss is reported as damage. In the moment before `WITNESS` is written, the evidence has the write's number already, and shows a [rollback](../old-disks/known-rollbacks.md).

**The tests.** `a_torn_last_write_is_dropped` shows the first half, and `a_last_write_that_is_lost_in_a_power_cut_loses_no_commit_while_its_other_holder_is_away` the second. Nothing was changed, so there is no cost.

**What is left.** The commit is lost if that write is damaged on every node that holds it, or if an operator trusts the disk while the other holder is away. The first is a majority of bad disks, and the second is the stated risk of `trust-disk`.
A damaged last write and a torn one can be the same bytes, so telling them apart would take a second sync before every acknowledgement.

**On a real node.** A lone node acknowledged a write and lost power, with `WITNESS` from just before, and a bit of that write was flipped. It served nothing until `trust-disk`, and then lacked the write. With the later `WITNESS` it reported damage.
In a second run the power fails during that write's sync, the device leaves the same bytes, and nothing was acknowledged. No reader of the disk can tell the two apart, and the second is a plain power cut. The same holds for `salvage`, which says so.
