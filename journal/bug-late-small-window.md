# A small window hides a large backlog

This bug is open: if a paused node's sockets hold less than 32 KiB, an abandoned write without an ID that comes over a slow link can replace a newer value.

**How it shows.** With a default of 32,768 in `tcp_rmem`, a client on a link of 1 Mbit/s abandons a pipeline of 400 KB. Its last write replaced a value that had been acknowledged five seconds before the node resumed. It fails at `dffd4bf` too. `tools/defects/late_small_window.py` is its test, and is expected to fail.

**The cause.** A backlog is [stale until its client is quiet](bug-late-slow-backlog.md) only if one read has 32 KiB, and no read of such a socket has. Any other backlog is stale for a second.

**What can be done.** No fix has been tried. Adding up the stale reads, rather than judging each alone, should cure it.
