# A leap of one machine's time counter deleted live keys

A node believed its own wall clock if that had kept time with its monotonic clock, although one counter drives them both.

**How it showed.** In `tools/defects/clock_counter_leap.py`, both clocks of one node leap by two hours while keys have an hour to live. With every node up, 10 of 30 keys were deleted. With another node down, all 30 were.

**The cause.** The leap made the node's readings of other clocks too old to count, and its memory of the agreed time had leapt too. Of two nodes, the right one then took that memory from the wrong one, because it was the later.

**The fix.** A node cannot tell such a leap from a pause, so its memory does not count across more than two seconds between turns. It takes a peer's memory only if it has none.
If two nodes remember times that are over a second apart, as when one counter runs fast, neither is believed.

That memory has since been [removed](clock-lone-memory.md).

**The tests.** `a_leap_of_both_of_a_nodes_clocks_makes_nothing_old` and `two_clocks_that_differ_leave_the_time_open_between_them`.

**A wrong guess.** [The rule for wall clocks](clock-retention.md) supposed that a monotonic clock can stand still but does not jump.

**Another wrong guess.** If only two nodes run, one whose counter runs fast and one that has just restarted see exactly what they would if the second had started with a slow clock. We took it that the first must then be believed, but [neither need be](clock-lone-memory.md).

**The cost.** After a pause, a node's leaders wait one round trip for the time. A shard's only voter, whose peers are all down, expires no key after a pause until one is back, as after a restart.
If only two nodes run and one has been suspended with its wall clock stopped, the time is in dispute until that clock is put right.
