# A witness that is killed at once cannot tell an old disk from a current one

This bug is open: after `trust-disk` on an old disk that nothing knew to be old, commits from the last quarter of a second before their only holder was killed are overwritten with no `DIVERGED`.

**How it shows.** As in [the case that is fixed](bug-killed-at-once.md), but the old disk's machine has rebooted. `tools/defects/killed_and_rebooted.py` is its test, and is expected to fail.

**Why it stays.** Take a second run, in which the leader is killed before its last entry reaches the other node, which then reboots and is rightly trusted. Every disk and every later message is the same in both runs. In the second nothing is lost, and the node must rejoin by itself.
A killed leader could leave a note in its machine's memory, but a follower is not told of a commit before the reply, and a power cut erases any such note. So only a second round trip and sync before every reply would make every holder's disk differ. This rules out `DIVERGED`, but not a copy of the overwritten entries, kept at every fork without an alarm. That has not been tried, since nothing could read such a copy. The operator has accepted the loss of the writes, so what is missing is the warning and the kept copy. The runbook says to copy the missing node's directory before it runs again.
