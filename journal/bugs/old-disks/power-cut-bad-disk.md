# A power cut that costs one disk

This bug is open: the two sound nodes wait for `trust-disk`, because they cannot be told from a pair in which one disk is old.

**How it shows.** In `tools/defects/power_cut_bad_disk.py` all three machines lose power, and C returns with an empty or damaged disk. A and B have everything, and no shard serves. `status` names the command that ends the wait.

**The cause.** Neither A nor B has [evidence](../../decisions/old-disks.md#evidence), and each waits for C's answer, which can never come.

**Why no design ends the wait safely.** Counting an empty disk as an answer would make the script pass. But take another history. B's disk is copied, A is cut off, and B and C commit a trade. Then the power fails, C loses its disk, and B is restored from the copy.
A's disk, B's disk and C's empty one are now just what they would be if the power had failed at the moment of the copy. Whatever serves in one history serves in the other, and there it answers without the trade.
A damaged disk is no better a witness than an empty one. The trade may have been in nothing but the part of C's log that is lost, since the engine flushes late and `WITNESS` trails the log. So it does not help that all three nodes are up.
The second history is refused today, and the operator, who knows whether a disk was restored, is the only one who can tell. See also [the planned reboot](planned-reboot.md).
