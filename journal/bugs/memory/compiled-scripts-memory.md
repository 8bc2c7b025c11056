# Compiled scripts took sixty times their source

The cache of compiled scripts was bounded by their sources, so nested closures took a node far past its memory.

**Who found it.** An independent model's test of rights and guards.

**How it showed.** Thirty scripts took a node of 256 MiB to 530 MiB.

**The cause.** A function that captures 200 variables takes far more than its few bytes of source.

**The fix.** The cache is bounded by weight, in which each `function` counts for 256 bytes more. Garbage is collected as soon as the cache is emptied.

**The test.** `tools/defects/compiled_scripts_memory.py`.

**Wrong guesses.** None.

**The cost.** None.
