# A block of many different scripts was never served

A `MULTI` block whose scripts outweighed what a thread keeps compiled always got `OVERLOADED`.

**Who found it.** An independent model's test of the fixes to the bounds on scripts.

**How it showed.** An idle node refused a block of 150 different loaded scripts of 3.4 KB on one key, however often it was sent.

**The cause.** Since f0b205d2, a script that a turn cannot compile waits at its leader. The leader starts from the top in each turn, and its thread had dropped the first scripts before it reached the last.

**The fix.** The session weighs a block's different scripts. If a thread cannot keep them all, it runs them itself, and goes on in each turn from the command that it had reached.

**The test.** `tools/defects/block_outgrows_compiled_scripts.py`, and `a_working_set_weighs_each_source_once` in `core/lua/tests/time.rs`.

**Wrong guesses.** None.

**The cost.** Each source in a block is hashed once more. [The fix for a `TXN`](txn-outgrows-compiled-scripts.md) has since replaced this one.
