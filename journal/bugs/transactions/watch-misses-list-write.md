# A watch missed a write that left a list equal

`LSET`, `LTRIM`, `LMOVE` and `ZADD` did not fail a watch if they left every row as it was.

**Who found it.** An independent model's test of locks.

**How it showed.** `EXEC` ran after an `LSET` of the old value, where Redis answers nil.

**The cause.** Only a changed row marked a list or a sorted set as written.

**The fix.** Those steps mark the key whenever Redis would.

**The test.** `tools/defects/watch_misses_list_write.py`.

**Wrong guesses.** None.

**The cost.** Such a write is logged like any other.
