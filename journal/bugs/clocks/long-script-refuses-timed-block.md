# One long script gets a block of timed scripts refused

This bug is open.

**Who found it.** An independent model's test of the fix for [blocks of many timed scripts](timed-batch-is-refused.md).

**How it showed.** On an idle cluster, a block had 30 short one-key scripts that called `TIME`, and one that did half of the allowed work. It got `OVERLOADED` in three runs of three, even with the long script last. A `TXN` of 30 scripts that each looped 1,000 times was refused too. `f4bd482c` serves both, without keeping their times in order.

**The cause.** Read from the code: `Scripts::allowance` never falls, so once one script has raised it, every later run waits for a full turn. All the scripts run again at the later time, so their order does not help.

**The fix.** There was no time for one. The allowance could fall whenever a script of the block has ended.

**The test.** `long_script_refuses_timed_block` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
