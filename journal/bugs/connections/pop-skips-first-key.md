# A waiting pop skipped a key that had elements

A pop that was second in line for its first key took from its second key, although the first had enough for both waiters.

**Who found it.** An independent model's test of the fixes to connections.

**How it showed.** In `tools/defects/pop_skips_first_key.py`, one block pushes three jobs to `high` and one to `low`, and `BLPOP high low` took that of `low`.

**The cause.** [The fix for overtaken waiters](waiters-overtaken.md) had a pop look at, and try, only the keys for which it was first in line.

**The fix.** A look includes all the earlier keys. If the first key that has elements is one for which the pop is behind, it waits for its turn. A try also reads the earlier keys in its own transaction, so a push between the look and the try cannot be skipped either.

**The test.** The script, and `a_pop_tries_only_a_key_of_its_kind_for_which_it_is_first`. One case of that test had required the bug, and requires the wait.

**Wrong guesses.** A wider look alone would pass the script, and leave the race before the try.

**The cost.** A try of a later key reads first, and involves the shards of the earlier keys, as a first try does. No format changed.
