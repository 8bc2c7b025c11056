# A wrong guess waited for a lost shard

A script on healthy shards was refused because a branch that it never took named a lost one.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** It waited for 1.7 seconds, and then had no time left.

**The cause.** Since `ef5daf1f` a session read every key that a run named after a guess.

**The fix.** It reads only those on shards that the run had used before its first guess.

**The test.** `tools/defects/guess_waits_for_lost_shard.py`, and `a_wrong_guess_reads_no_shard_that_the_script_does_not_need`.

**Wrong guesses.** None.

**The cost.** Each further shard takes one more run.
