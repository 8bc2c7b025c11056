# A leftover flag accepted snapshots from before its first use

A snapshot that was older than the first use of `--accept-partial-transactions` had no sign of that use, so a leftover flag turned its check off.

**Who found it.** It was left over from [the first fix](accepted-for-ever.md).

**How it showed.** A healthy cluster held 7,936 of 8,000 coins.

**The cause.** The flag did two things. It excused the missing seals of a cluster that had moved after a crash, and it overruled the sync clock, which such a cluster passes anyway.

**The fix.** At a first start it does only the first. It overrules the clock only if the last start held the same files back, which `UNCHECKED` or `STAGGERED` shows, and did not have the flag. A node that has been accepted admits no loss, so nodes that had not refused do not begin to.

**The test.** `tools/defects/accepted_before_first_use.py`, at the old addresses and at new ones.

**The cost.** Real copies from different moments need two starts.

**What is left.** Together with `--new-cluster`, the flag is the documented way to read lost disks or to make a staging cluster from copies, in one start. If both are left in, the disks and the command line are the same as in that use, so no node can tell.

`tools/defects/both_flags_left_in.py` shows that, and is expected to fail.
