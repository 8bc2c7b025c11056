# One wait was counted for each command that shared it

Two commands for a lost shard ended a slow load, although one did not.

**Who found it.** An independent model's attempt to break [the fix for a slow refusal](slow-refusal-ends-slow-load.md).

**How it showed.** Behind a `SET` and a `GET` that were refused together, nearly all of 1,500 scripts got `OVERLOADED`.

**The cause.** Each failure was measured from the last success.

**The fix.** It is measured from the last slow failure, if that is later.

**The test.** `tools/defects/prompt_refusal_counts_as_slow.py`, and `one_wait_is_one_slow_failure_however_many_commands_have_shared_it`.

**Wrong guesses.** None.

**The cost.** None.
