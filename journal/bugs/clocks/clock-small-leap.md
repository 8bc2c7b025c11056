# A small leap of both clocks expired a key early

A node deleted by readings of other clocks that its own counter had carried forward, and now deletes only by what those clocks have shown.

**How it showed.** In `tools/defects/clock_small_leap.py`, a leap of 1.4 s expired a key 1.0 s early.

**The cause.** A node carries its readings of other clocks forward by its monotonic clock for up to two seconds, so they leapt with it until the next answer came.

**The fix.** Keys, outcomes and history grow old only by a time that a majority of clocks have shown in their answers. That time lags by up to half a second, and a key must not be seen meanwhile.
So a request that meets a key whose time may have passed waits, and its node asks for the time at once. Each such question is paid for by an earlier answer, so a silent network gets none.
A snapshot waits in the same way. Two more things went by the carried time. `EXPIREAT` deleted its key if the time seemed past, and now waits until another clock has shown that time. A backup's period ended at the carried time, and now ends at the shown one.

**The tests.** `a_small_leap_of_both_of_a_nodes_clocks_makes_nothing_old`, `a_small_leap_of_a_leaders_clocks_expires_no_key_early`, `a_time_that_only_one_nodes_clocks_have_leapt_past_deletes_no_key`
and `a_backup_is_not_told_of_a_time_that_only_one_nodes_clocks_have_leapt_to`. The simulator's storms make one machine's clocks leap, and after every turn it checks that the time by which a worker deletes has come.

**Wrong guesses.** Deleting late and doing nothing else would let every key be read for half a second too long. Waiting for whichever keys are due *now* would starve a request that names many, so it waits only for those that were due when it came.

**The cost.** A request that meets a key within half a second of its time takes a round trip and up to 4 ms longer. A node whose keys are expiring asks for the time more often, at most every 3 ms.
A running backup's period can end half a second earlier than it did, and stopping it takes 50 ms and one round longer.
