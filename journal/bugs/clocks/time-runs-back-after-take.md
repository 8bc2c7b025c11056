# `TIME` ran back in a stamp that was posted and taken away

A field that was missing, was written, and was missing again passed for unchanged.

**Who found it.** An independent model's second attempt to break [the order of the time](../../decisions/time-in-scripts.md).

**How it showed.** Scripts across shards posted `TIME` in one field or member, and a consumer took it away. About 4% of the taken times ran back, by up to 6 ms, with no fault. The last release has it too.

**The cause.** The session guessed from the commands which fields and members a script overwrites, and checked those by their values. It also spared `ZADD GT`, which takes a negated time back.

**The fix.** The transaction carries its time. The leader refuses it if a field or member that it really changes has been written since its read, unless by a transaction with an earlier time. [The decision](../../decisions/time-in-scripts.md#fields-and-members) has the argument and the rates.

**The tests.** `tools/defects/time_runs_back_after_take.py`, and the simulator's `a_script_runs_again_if_it_would_write_over_a_later_time_however_it_writes`, `a_script_runs_again_if_its_leader_has_forgotten_who_overtook_it` and `a_script_is_not_held_up_by_later_times_that_it_leaves_alone`.

**Wrong guesses.** None.

**The cost.** There is a new step, which needs cluster version 2, and one more entry in the undo log for each key that such a script writes. A script runs again if its key was written after its read and the leader no longer knows how, as after an election or a wait of over a second. One that only adds to a set now makes the read too.

## What is left

Until the upgrade is finalized, the coordinator leaves the step out, so such fields and members have no order, as in the last release. `a_field_keeps_its_order_before_the_upgrade_is_finalized` is the expected failure.
Checking the whole key then [refused a quarter of the logins](timed-scripts-conflict.md) of a program that the last release serves. It would not keep the time in order either, since no told time is passed on before version 2, and nodes of the last release check nothing.
