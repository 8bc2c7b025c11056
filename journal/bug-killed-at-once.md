# A witness that is killed at once does not know of its last commits

This bug is open: after `trust-disk` on an old disk, commits from the last quarter of a second before their only holder was killed are overwritten with no `DIVERGED`.

**How it shows.** Two nodes acknowledge one key and are killed, and one of them is put back to an older copy and trusted. The other returns, and lets the key be overwritten. `tools/defects/killed_at_once.py` is its test, and is expected to fail.

**The cause.** [The commit index is saved](bug-killed-witness.md) with the next write, or once the log is quiet. Until then a restarted replica takes the entry for one that never committed.

**What can be done.** The operator has accepted the loss of the key, so what is missing is the warning and the kept copy. Knowing of every commit would take a second sync before each reply. Keeping the entries that are overwritten after a fork has not been tried.
