# A power cut waits for an operator where a reboot changes the fingerprint

This bug is open, and is the price of a worse one's fix: if machines draw a new ID at each boot, or their file system numbers its inodes anew at each mount and has no times of birth, every reboot counts as a move.

**How it shows.** In `tools/defects/power_cut_new_fingerprint.py` all three nodes come back with their own disks and addresses, and all 6 shards wait for `trust-disk`. It is expected to fail, and passed before [the fingerprint](old-machines-same-address.md).
A reboot of one node at a time still needs no operator.

**What else was tried.** A cluster recovered by itself from a power cut and a new mount on ext4 with and without times of birth, XFS, Btrfs, overlayfs, fuse-overlayfs and bindfs, on ext4 and XFS with another device number too.
It also did after `mv`, `chown -R`, `touch` and a change of `--threads`, after exact copies that had started, and after a node had replaced its damaged files. Only unionfs-fuse failed. NFS has not been tried.

**Why it stays.** A machine with a new ID looks just like another machine with a snapshot of the volume, and a folder with a new inode looks like a copy. To ignore either would let the leftovers of two such nodes serve an old state.
Hearing all three voters does not help. Take a second run, in which all three nodes move to new machines on snapshots of their volumes, with their addresses. Every disk and message is the same. If they commit, any two of the old machines, which have not rebooted, [must serve](old-machines-same-address.md) without those commits when they are started.
On some file systems a file's time of change could stand in for its inode. That has not been built: `chown` alters it, and others report the time of modification in its place, which a copy keeps.

**What to do.** Give each machine an `/etc/machine-id` that lasts, and use a local file system. Otherwise run the command that `status` names, which loses nothing if no disk was copied.
