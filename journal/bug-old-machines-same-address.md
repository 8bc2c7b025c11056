# The leftovers of two nodes that kept their addresses serve an old state

This bug is open, and no design can fix it: if two nodes move together to other machines and keep their peer addresses, their leftovers can start again and miss acknowledged writes.

**How it shows.** As in [a move to new addresses](bug-old-machines-return.md), but the addresses move too, as floating ones do. `tools/defects/old_machines_same_address.py` is its test, and is expected to fail.

**Why no design can work.** Call the nodes A, B and C, and take three runs.

1. B and C lose power and come back. The cluster is promised to recover by itself, so it commits.
2. B and C stop, A dies, and B and C restart with their evidence. They are a majority, and are promised to serve.
3. B and C stop, and their disks are copied to machines with the same addresses, which start. Later those and A stop, and the old machines restart.

In the third run, A and the new machines have the same disks, flags and messages as in the first, so they commit. The old machines have the same disks, evidence and messages as in the second, so they serve, without those commits. One of the two promises would have to go.

**What was considered.** Recording `/etc/machine-id` would tell some moves from reboots. But a cloned machine has the same one, and a container has none or its image's. Making every pair of reboots wait would give up recovery from a power cut.

**What to do.** Move one node at a time, which is safe at any address, or erase the old directories before the new ones start.
