# A block of very many scripts starves on a busy key

This bug is open: a block whose scripts just outweigh a thread's cache gets `OVERLOADED` while others write its key.

**Who found it.** An independent model's test of [the fix for such blocks](block-outgrows-compiled-scripts.md).

**How it showed.** In `tools/defects/large_block_starves_in_session.py`, a block of 145 scripts was refused 12 times of 12 beside 50 writes a second. `f4bd482c` serves it.

**The cause,** as read from the code. The block now runs in its session, where one try takes about a second.

**No fix has been tried.** That fix stays, since larger blocks were refused on idle keys too. A leader that went on from where it was would serve both.

**The test** is the script, which is expected to fail.
