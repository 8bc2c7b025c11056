# A witness whose files are unusable keeps nothing

This bug is open: if the only node with writes that a trusted disk lacked returns with unusable files, they are deleted from the quarantine, and nothing says that writes were lost.

**How it showed.** In `tools/defects/unusable_witness.py`, which is expected to fail, the [witness](bug-killed-and-rebooted.md) returns without its engine's manifest. Its log is whole, and has the last acknowledged write. The node rejoins as a new one, its old files are deleted, and `status` says `HEALTHY`.

**The cause.** A node whose files do not open reads nothing from them, so it cannot compare its logs with the forks. It takes two bad disks in one shard, an old one that was trusted and a damaged one.

**What has been tried.** No fix has been attempted. The node could read the logs in the quarantine before it deletes them, set aside what the forks leave out, and keep the files if it cannot read them. Keeping them whenever the cluster has a fork would be simpler, but every later repair would then need an operator, and could wait for their room.

**Meanwhile** the runbook says to copy the missing node's directory before it runs again.
