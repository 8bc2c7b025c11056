# A leader that had been suspended lost a write to an expired key

A leader whose clocks had all been stopped wrote to a key whose time had passed, and then deleted the write with it.

**How it showed.** One node is down, so no other can take over. The leader is suspended for six seconds, while a hash has three to live. An `HSET` just afterwards was answered 1, and a second later its field was gone.
`tools/defects/clock_stopped_write.py` shows it at `dffd4bf`.

**The cause and the fix** are [those for reads of such a key](clock-stopped-read.md), since reads and writes meet a key's lifetime in the same place. With that fix the script held in ten runs of ten.
[Three other suspensions](clock-sleep-unseen.md) needed a further change.

**The tests.** `no_write_is_lost_with_a_key_whose_time_passed_while_its_leader_was_suspended`. The simulator used to excuse such a write once any machine had slept or had a slow clock.
It now does so only once a cluster's only node has had a slow clock, and its random faults include a sleep that the wall clock misses too.

**A wrong guess.** That every write to a key with a lifetime would need a further round trip. One that comes from another node brings that node's clock with it.

**The cost.** Nothing more.
