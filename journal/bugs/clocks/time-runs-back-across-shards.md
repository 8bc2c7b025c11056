# `TIME` can still run backwards along the commits on a key

This bug is open: a blind write of a field is not ordered by its time, and nothing orders the times of two nodes' clocks.

**Who found it.** Both cases were left by [the design](../../decisions/time-in-scripts.md).

**How it shows.** Both repeat in the simulator, as expected failures.

- In `a_script_that_is_overtaken_on_a_field_that_it_never_reads_is_told_a_later_time`, two sessions stamp one field, and the earlier time stays. All clocks are right.
- In `a_script_is_told_a_later_time_than_a_leader_with_a_slightly_fast_clock_has_told`, a leader that is 80 ms fast stamps a list, and then a session does.

**The cause.** A session checks the versions of whole keys, and leaves out those of which it only writes fields. No key remembers the time that its last script was told.

**What was tried.** `d5d086a1` checked those keys too, and [a quarter of the logins of different players were refused](timed-scripts-conflict.md).

**What is left to try.** For the first case, a session could read and validate each field that it writes. For the second, each commit could carry its time, and a key could refuse an earlier one, which needs a new step and a new form of row.
