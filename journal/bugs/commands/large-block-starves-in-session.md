# A block of very many scripts starved on a busy key

A block whose scripts just outweighed a thread's cache got `OVERLOADED` while others wrote its key.

**Who found it.** An independent model's test of [the fix for such blocks](block-outgrows-compiled-scripts.md).

**How it showed.** A block of 145 scripts was refused 12 times of 12 beside 50 writes a second. `f4bd482c` serves it.

**The cause.** That fix sent the block to its session, where one try takes about a second.

**The fix.** The block stays with its leader, which [keeps its scripts compiled](txn-outgrows-compiled-scripts.md).

**The test.** `tools/defects/large_block_starves_in_session.py`.

**Wrong guesses.** None.

**The cost.** A block may call 8 MiB of different scripts.
