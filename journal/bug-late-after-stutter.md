# A short second pause lets the end of a backlog run

This bug is open: if a node stands still for one to two seconds while a stale backlog is arriving, it takes the rest for new.

**How it shows.** In `tools/defects/late_after_stutter.py`, a resumed node is paused again for a second and a half, and an abandoned write replaces a value that was acknowledged over ten seconds before. The script is expected to fail.

**The cause.** [A large backlog is stale](bug-late-slow-backlog.md) until a second after the last read of it. A second in which the node read nothing counts as one in which the client sent nothing, and only a pause of two seconds is a new standstill.

**What can be done.** No fix has been tried. The backlog should end only when the socket is found empty after that second.
