# A power cut after which one node has a new address waits for an operator

This bug is open, and is the price of a worse one's fix: if every node reboots and one comes back at a new peer address, its shards wait for `trust-disk`.

**How it shows.** `tools/defects/power_cut_new_address.py` is its test, and is expected to fail. It passed before [a replica that has moved ceased to be a witness](bug-old-machines-return.md).

A node that comes back with [a copy of its files, or another machine ID](bug-old-machines-same-address.md), counts as moved too, which `tools/defects/power_cut_copied_disk.py` shows.

**Why it stays.** Take a second run, in which A reboots while B and C move to other machines, and B takes its address with it. Every disk, flag and message is the same in both. If the second commits, the leftovers of B and C are a majority that [must serve](bug-old-machines-same-address.md), without those commits. A wait is the lesser harm.

**What to do.** Give nodes addresses and machine IDs that outlive a reboot. Otherwise run the command that `status` names, which loses nothing if no disk was copied.
