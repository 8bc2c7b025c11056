# A busy connection that writes without IDs is refused for minutes

This bug is open: after a node has stood still, a busy connection that has written without an ID has its writes refused until it has sent 16 MiB.

**How it shows.** A connection carries two writes of 20 KB a second over a link of 1 Mbit/s, and its node is paused for three seconds. Fifteen seconds later all were still refused, and at that rate 16 MiB take seven minutes. It held at `dffd4bf`, which [ran the abandoned writes](bug-late-slow-backlog.md) instead. `tools/defects/stale_for_minutes.py` is its test, and is expected to fail.

**The cause.** Its new input cannot be told from its backlog, and it [must not be hung up on](bug-resent-after-hang-up.md). It takes a standstill of two seconds in which 32 KiB of its input gathers.

**What can be done.** Its writes that have IDs could be let through, which has not been tried. A client can connect again, or be quiet for a second. Hanging up [makes other clients repeat writes](bug-resent-whole-lines.md), which is worse.
