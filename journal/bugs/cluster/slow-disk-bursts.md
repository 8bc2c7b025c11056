# Bursts of large writes hid a slow disk

A node with a slow disk could keep its leaders for over five seconds, because each large write made its disk look busy and not slow.

**How it showed.** In seed 317100305 of the simulator, at `dffd4bf`, a leader left a disk of 46 ms after 5.03 seconds. One neighbour suspected it after 2.8 seconds, and the other not in time.

**The cause.** A disk is compared with those that write at least half as much, and otherwise their times are scaled up to its load. A slow disk takes a large write later than the others do.
Each period was judged by its last answer, so one that ended in such a write was counted as healthy, though every answer in it had said 46 ms.

**The fix.** A period is also [judged](../../../core/placement/src/slow_nodes/lateness.rs) by its quickest sync and its lowest rate. A disk that is slow only while it takes a burst is still excused. With that change alone, the seed's leader moves after 2.3 seconds.

**The test.** `bursts_of_writes_do_not_excuse_a_disk_that_is_as_slow_between_them` fails without the fix.

**Wrong guesses.** Leaving such periods out would let a busy node's few late periods add up to a suspicion.

**The cost.** None.
