# The leftovers of two moved nodes serve an old state

This bug is open: if two nodes move together to other machines, their leftovers can start again on the old ones and miss acknowledged writes.

**How it shows.** Two of three nodes move and commit 200 keys. Their old directories are then started on the old machines, which have not rebooted, while the third node is down. A read misses every key. `tools/defects/old_machines_return.py` is its test, and is expected to fail.

**The cause.** [A copy that runs marks its original as old](bug-originals-return.md) only on its own machine. The old machines see just what they would after a plain restart with one node dead, which is promised to serve.

**What can be done.** No fix has been tried. No evidence on the old machines can tell the two cases apart, so a move would have to leave a mark there, by a command that retires the directory.
