# A count after a flush never committed

A block with `FLUSHALL` and then a script that called `DBSIZE` always got `OVERLOADED`.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** An idle cluster with two keys refused the block five times of five.

**The cause.** A read rehearsed a flush only on the keys that it named. So the script counted the others, and the commit found its count outdated.

**The fix.** A read of all keys rehearses all of the flush's deletions.

**The test.** `tools/defects/flush_then_count_refused.py`, and in the simulator's `scenarios/scripts`, `a_script_lists_and_counts_the_keys_as_its_block_has_left_them`.

**Wrong guesses.** None.

**The cost.** None. Such a block still starts again if another client makes a key between its scan and its count.
