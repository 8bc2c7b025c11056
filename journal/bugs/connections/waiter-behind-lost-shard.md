# Waiters for a lost shard held up the line for a healthy one

Pops that also named a lost shard were refused one after another, so a pop behind 600 of them left a job on a healthy shard for 20 seconds.

**Who found it.** An independent model's test of locks.

**How it showed.** In `tools/defects/waiter_behind_lost_shard.py`, 600 workers wait for two lists, and one more for the healthy list alone.

**The cause.** Only the first in a line looks, and each refusal takes 30 ms.

**The fix.** When a pop fails for want of a shard, every pop of several keys in its lines looks at all of its own at once. Those that need the lost shard are refused together. Such a look takes nothing out of turn.

**The test.** `a_pop_behind_others_looks_once_when_one_has_lacked_a_shard_and_takes_nothing`.

**Wrong guesses.** Waking the line at every failure would cost the square of its length, so a line is woken at most twice a second.

**The cost.** Each such pop makes one more read. Moves such as `BLMOVE` whose destination alone is lost are still refused one after another. No format changed.
