# `TIME` ran backwards between nodes, and in a field that was written unseen

A blind write of a field was not ordered by its time, and nothing ordered the times of two nodes' clocks.

**Who found it.** Both cases were left by [the first design](../../decisions/time-in-scripts.md).

**How it showed.** With one clock 80 ms fast, the times in a list ran back by 79 ms. With all clocks right, six game servers that stamped one field replaced later times with earlier ones.

**The cause.** A session checked the versions of whole keys, and left out those of which it only wrote fields. Nothing remembered the time that a key's last script had been told.

**The fix.** A session reads each field and score that it will overwrite before it takes the time, and commits only if they are the same. And each envelope carries the latest time told, as a Lamport clock does, so that no node tells an earlier one.

**The tests.** `time_runs_back_between_nodes` and `time_runs_back_in_field` in tools/defects, and the simulator's `the_time_does_not_run_back_between_nodes_whose_clocks_differ` and `a_script_that_is_overtaken_on_a_field_that_it_never_reads_is_told_a_later_time`.

**Wrong guesses.** `d5d086a1` checked the whole keys of blind writes, and [a quarter of the logins of different players were refused](timed-scripts-conflict.md).

**The cost.** Scripts across shards that all stamp one field now take turns, as those that set one key do. `TIME` follows the fastest clock that the others do not contradict, which can be about a quarter of a second ahead. A node's workers share one atomic word, which each script and each command with a lifetime writes. The envelope's new meaning needs cluster version 2.
