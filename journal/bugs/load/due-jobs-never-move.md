# A long script in its session never ended

A script of 1,200 commands that published got `OVERLOADED` on every try, from an idle cluster.

**Who found it.** An independent model's test of other systems' public bug reports.

**How it showed.** No delayed job of a queue ever ran again once a few hundred were due.

**The cause.** The script ran again from the top for each reply that it looked at, and each long run waited for its turn.

**The fix.** A long script reads ahead, by going on from guessed replies.

**The test.** `tools/defects/due_jobs_never_move.py`, which depends on the machine's speed, and `a_script_that_looks_at_many_keys_reads_them_in_a_few_requests`.

**Wrong guesses.** See [the decision](../../decisions/reading-ahead-in-scripts.md).

**The cost.** A long script may read keys that it turns out not to need.
