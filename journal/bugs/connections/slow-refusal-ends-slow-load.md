# One slow refusal ended a slow load

After one command had waited for a lost shard, a load for a healthy shard was refused.

**Who found it.** An independent model's attempt to break [the fix for a prompt refusal](one-refusal-ends-slow-load.md).

**How it showed.** A `SET` waited for 1.7 seconds, and 1,454 of the 1,500 scripts behind it got `OVERLOADED`.

**The cause.** The load needed 128 successes in the 0.3 seconds that were left.

**The fix.** After one slow failure, each success wins the next command a moment at the head. After a second it wins nothing, so waits still cannot add up.

**The test.** `tools/defects/slow_refusal_ends_slow_load.py`, and `a_load_has_a_moment_after_one_slow_failure_but_not_after_two`.

**Wrong guesses.** None.

**The cost.** A second failing command can hold up those behind it for about a second. A slow load with two slow failures close together is still refused.
