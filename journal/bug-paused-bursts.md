# Bursts that arrive during a pause are answered late

This bug is open: after a standstill a node reads every connection's burst at once, and answers some up to 15 seconds later.

**How it shows.** Three thousand connections each send a burst to a paused node. `tools/defects/paused_bursts.py` is its test, and is expected to fail.

**The cause.** [Reads are small while much is waiting](bug-late-bursts.md), but stale input is exempt, because [the end of a backlog](bug-late-slow-backlog.md) is judged by the size of the reads.

**What can be done.** No fix has been tried. The backlog could be judged by the sum of the reads instead.
