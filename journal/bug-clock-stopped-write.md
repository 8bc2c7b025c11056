# A leader that had been suspended loses a write to an expired key

This bug is open: a leader whose clocks were all stopped writes to a key whose time has passed, and then deletes the write with it.

**How it shows.** One node is down, so no other can take over. The leader is suspended for six seconds, while a hash has three to live. An `HSET` just afterwards is answered 1, and a second later its field is gone.
`tools/defects/clock_stopped_write.py` is its test, and is expected to fail. It fails at `dffd4bf` too.

**The cause** is [the one for which reads see such a key](bug-clock-stopped-read.md). The simulator excuses such a write once any machine has slept or had a slow clock.

**What can be done.** No fix has been tried. A write that keeps a key's lifetime would have to wait for answers about the time that were asked for after it came, as [one that sets a lifetime](bug-clock-stopped-expiry.md) does.
That would add a round trip to every write on such a key, hot counters included.
