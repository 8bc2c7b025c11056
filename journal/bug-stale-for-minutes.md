# A shared connection of large writes is refused for minutes

This bug is open: after a node has stood still, a busy connection whose commands span several segments has its writes refused until it has sent 16 MiB.

**How it shows.** A connection carries two writes of 20 KB a second over a link of 1 Mbit/s, and its node is paused for three seconds. Fifteen seconds later all were still refused, and at that rate 16 MiB take seven minutes. It held at `dffd4bf` and at `2a34a60`. `tools/defects/stale_for_minutes.py` is its test, and is expected to fail.

**The cause.** Most of its reads end no line, so it [is taken for a long pipeline](bug-resent-after-hang-up.md), and is not hung up on.

**What can be done.** No fix has been tried. A client can connect again, or be quiet for a second. Hanging up [makes other clients repeat writes](bug-resent-whole-lines.md), which is worse.
