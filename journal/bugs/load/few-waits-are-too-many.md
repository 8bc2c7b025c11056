# A heavy script could wait only 15 times

A script of 17 commands that did a third of the allowed work got the error for chains of 150.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** It always failed on an idle cluster, though the previous release served it.

**The cause.** Since `ef5daf1f` a script was stopped at 1.4 of its 2 seconds, and each run of a heavy one costs 90 ms.

**The fix.** It goes on for as long as its command may, and a refusal after so many runs becomes the error. The error names both limits.

**The test.** `tools/defects/few_waits_are_too_many.py`, and `a_script_that_does_much_work_may_follow_a_short_chain`.

**Wrong guesses.** None.

**The cost.** A chain that is too long gets its error after 2 seconds.
