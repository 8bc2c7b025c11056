# An aborted block flushed the scripts

`SCRIPT FLUSH` took effect although its block got `EXECABORT`.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** `EVALSHA` got `NOSCRIPT` after the aborted block.

**The cause.** The flush is a transaction of its own, which ran while the block was compiled.

**The fix.** A block refuses it as it is queued.

**The test.** `tools/defects/aborted_block_flushes_scripts.py`.

**Wrong guesses.** None.

**The cost.** Redis allows it there.
