# A load never got over a slow failure

Each later failure counted as slow, even after hundreds of successes.

**Who found it.** An independent model's attempt to break [the fix for a prompt refusal](one-refusal-ends-slow-load.md).

**How it showed.** After one slow failure and 600 successes, a prompt refusal got 1,034 of 1,100 scripts refused.

**The cause.** The mark was cleared only when the node caught up with its client.

**The fix.** A whole run of successes clears it.

**The test.** `tools/defects/slow_failure_is_never_forgotten.py`, and `a_whole_run_makes_a_load_forget_its_slow_failures`.

**Wrong guesses.** None.

**The cost.** None.
