# Status can advise trusting a disk that was proved old

This bug is open: once a node that was proved old has restarted, `status` may name its disk as the one to trust, although a current one waits too.

**How it shows.** In `tools/defects/advice_after_restart.py`, one node is down, and the other two reboot after one has proved the other old. The script is expected to fail. It shows only the advice, and no loss from following it.

**The cause.** `status` [puts last](bug-proved-old-witness.md) a disk that the running process has found bad. The replicas' records remember the proof, but their reports do not tell it, so after a restart the nodes' random names decide.

**What can be done.** No fix has been tried. Each replica could report that it was rolled back.
