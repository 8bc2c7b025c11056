# One long script got a block of timed scripts refused

The pace of a block's longest script held for all of its others.

**Who found it.** An independent model's test of the fix for [blocks of many timed scripts](timed-batch-is-refused.md).

**How it showed.** On an idle cluster, a block had 30 short one-key scripts that called `TIME`, and one that did half of the allowed work. It got `OVERLOADED` in three runs of three, even with the long script last. A `TXN` of 30 scripts that each looped 1,000 times was refused too. `f4bd482c` serves both, without keeping their times in order.

**The cause.** Read from the code: `Scripts::allowance` never falls, so once one script has raised it, every later run waits for a full turn. All the scripts run again at the later time, so their order does not help.

**The fix.** The allowance falls again for every script but the one that raised it.

**The test.** `long_script_refuses_timed_block`, and `the_scripts_of_a_txn_or_a_block_wait_for_time_only_if_they_are_long_themselves`.

**Wrong guesses.** None.

**The cost.** None.
