# An aborted block flushed the scripts

`SCRIPT FLUSH` took effect although its block got `EXECABORT`.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** `EVALSHA` got `NOSCRIPT` after the aborted block.

**The cause.** The flush is a transaction of its own, which ran while the block was compiled.

**The fix.** It fails any block that holds it, and has no effect.

**The test.** `tools/defects/aborted_block_flushes_scripts.py`.

**Wrong guesses.** None.

**The cost.** Redis allows it there.
