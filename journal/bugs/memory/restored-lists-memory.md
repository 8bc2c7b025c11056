# A restored list counted its key only once

`RESTORE` of a list or a sorted set escaped the limit that counts the key once for each row.

**Who found it.** An independent model's test of clients.

**How it showed.** A block of 22 KB restored seven lists of 120,000 elements under keys of 200 bytes, and took nodes of 256 MiB far past that.

**The cause.** The key was counted once for each step, and such a collection is one step.

**The fix.** It is counted once for each row.

**The test.** `tools/defects/restored_lists_memory.py`.

**Wrong guesses.** None.

**The cost.** A very long list under a long key is refused, as the reference says.
