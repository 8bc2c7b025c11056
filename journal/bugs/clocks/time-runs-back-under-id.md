# TIME ran backwards as other clocks were heard

A leader could tell a script a time up to a millisecond before that of the script before it.

**Who found it.** A test of the fix for [a script that left its leader](timed-script-leaves-its-leader.md).

**How it showed.** About one stamp in 2,000 on a busy list was earlier than the one before.

**The cause.** Taking new readings of other clocks put the time for scripts back to the start of the turn.

**The fix.** That time is kept.

**The test.** `tools/defects/time_runs_back_under_id.py`, and `new_witnesses_do_not_take_the_time_of_scripts_back`.

**Wrong guesses.** That a commit across shards was to blame. It happened on one shard too.

**The cost.** None.
