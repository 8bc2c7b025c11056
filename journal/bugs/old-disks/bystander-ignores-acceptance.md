# A node that was not refused at first ignores `--accept-partial-transactions`

The flag did not count on a node that had only waited for those which refused, and now does if the machine vouches for its files.

**Who found it.** An independent model's attempt to break [the storing of heard counts](relay-forgets-in-power-cut.md).

**How it showed.** After a refused start, every node was given the flag. The replica that had been down then refused, and three of four shards waited.

**The cause.** The flag counts only on a node that was held back at its last start. This one was not, and had stored the lost counts during that start.

**The fix.** The flag also counts if the last start left a replica waiting, and the evidence shows that the files are as that start left them. That start did not have the flag, and the files are no snapshot, so the operator has just added it. It cannot be [a leftover](accepted-before-first-use.md).

**The test.** `tools/defects/bystander_ignores_acceptance.py` shows it.

**What was weighed.** Either condition alone is too wide. A snapshot can have a replica that waits. The latest of several snapshots can have evidence, and is the one that must refuse.

**The cost.** None. If the machine reboots between the two starts, the node cannot tell its files from a snapshot with a leftover flag. It then refuses once, and its message says to delete `ACCEPTED`.
