# A pipeline that arrives in whole commands is still hung up on

This bug is open: a node that has stood still hangs up on a long pipeline that arrives in whole commands, so its client can repeat writes that had committed.

**How it shows.** A client writes 10,000 `INCR`s fifty at a time, reads no reply until it has sent them all, and sends them again if its connection breaks. Its node is paused for three seconds. 1,000 keys were counted twice. It held at `dffd4bf`. `tools/defects/resent_whole_lines.py` is its test, and is expected to fail.

**The cause.** A connection whose reads mostly end lines [is taken for a shared one](bug-resent-after-hang-up.md), and closed 3 seconds after a standstill. But so do the reads of any client that is slower than its link.

**What can be done.** No fix has been tried. A node that never hung up would cause no repeats, but would refuse a busy shared connection's writes [for minutes](bug-stale-for-minutes.md). Writes with IDs are not repeated.
