# A node whose clocks were behind and slow took an earlier time for the latest

A node with a wrong wall clock that had just lost its witnesses could start a lifetime, or date a commit, up to a fifth of a second early.

**How it showed.** Seven of 12,000 fresh seeds of the simulator failed at `03677db`, such as 510005882, with "m0 goes by" an interval that ended up to 105 ms before the true time.

**The cause.** Without a second clock, a node carries the last agreed time forward by its monotonic clock. It allowed for that clock's drift in a fresh reading, but not here. A right wall clock hid this, since the later of the two is taken.

**The fix.** A node whose wall clock was behind [adds a tenth](../../../core/model/src/types/wall_time.rs) to the first two seconds, after which the interval is too wide to be taken for the time. All seven seeds pass with that change alone.
The same is added if its wall clock has jumped since. And if that clock has moved further than the monotonic one, as it does in a short sleep, the time is carried by it.

**The tests.** `a_node_whose_clocks_are_behind_and_slow_keeps_the_true_time_within_its_bounds` and `a_node_whose_wall_clock_is_behind_counts_a_short_sleep`.

**Wrong guesses.** Adding a tenth for ever would date a sole voter's commits minutes ahead.

**The cost.** Such a node's lifetimes may be a fifth of a second longer.
