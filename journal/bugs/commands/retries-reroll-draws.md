# A retry drew again

Each try of a script had a new seed, so the draws that led to a busy key came up too seldom.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** At even odds, 1,754 to 1,819 of 2,400 boxes were common.

**The cause.** A seed was a hash of the latest moment. The seed of a script's call also had the wall time in it.

**The fix.** A command keeps the seed of its first moment, and a call's seed depends only on that and on how many calls came before it.

**The test.** `tools/defects/retries_reroll_draws.py`, and in the simulator's `scenarios/scripts`, `a_retry_draws_what_the_first_try_drew`.

**Wrong guesses.** None.

**The cost.** None. A request that a client sends again is a new command, and draws afresh.
