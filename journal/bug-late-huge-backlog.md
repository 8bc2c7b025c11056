# The end of a backlog of over 16 MiB passes for new

This bug is open: whatever follows the first 16 MiB of a paused node's backlog is taken for new, so an abandoned write without an ID can replace a newer value.

**How it shows.** A client whose kernel has a send buffer of 32 MiB abandons a pipeline of 20 MB. Its last write replaced a value that had been acknowledged five seconds before the node resumed. It fails at `dffd4bf` too, and held at `2a34a60`. `tools/defects/late_huge_backlog.py` is its test, and is expected to fail.

**The cause.** [A backlog now ends after 16 MiB](bug-resent-after-hang-up.md), which is more than two sockets hold only with Linux's default limits.

**What can be done.** No fix has been tried. The node cannot know the size of its client's buffers. A higher limit would cover more of them, and would refuse a stream for longer.
