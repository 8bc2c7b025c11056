# A power cut after which one node has a new address waits for an operator

This bug is open, and is the price of a worse one's fix: if every node reboots and one comes back at a new peer address, its shards wait for `trust-disk`.

**How it shows.** `tools/defects/power_cut_new_address.py` is its test, and is expected to fail. It passed before [a replica that has moved ceased to be a witness](old-machines-return.md).

A node that comes back with [a copy of its files, or another machine ID](old-machines-same-address.md), counts as moved too, which `tools/defects/power_cut_copied_disk.py` shows.

**Why it stays.** Take a second run, in which A reboots while B and C move to other machines, and B takes its address with it. Every disk, flag and message is the same in both. If the second commits, the leftovers of B and C are a majority that [must serve](old-machines-same-address.md), without those commits. A wait is the lesser harm.

**Hearing all three voters does not help.** All three are heard in the second run too, and their logs agree. The danger is not that a present disk is old, but that B's and C's leftovers hear nothing of what is recorded now. Only A's disk has no leftover, and they do not need A.
Nor does it help to let the moved node answer and not vote. A and B would then commit, and B is the copy that nothing shows. Today that copy votes only once two nodes that have not moved have recorded its new incarnation, and its leftover needs one of those.
Trusting a node whose address alone has changed fails in the same way, since a cloned machine on a snapshot of the volume has the same fingerprint. All that remains is to make the leftovers wait for A, and then no two restarted nodes could serve without the third.

**What to do.** Give nodes addresses and machine IDs that outlive a reboot. Otherwise run the command that `status` names, which loses nothing if no disk was copied. It names a second node after the first, and then every shard serves.
