# A redirect let a refused read see a write that was behind it

A read that its session had refused for overload did not count as a read before a write, so a `MOVED` could follow the two.

**How it showed.** In a scripted session, a `GET` waited too long behind a `TXN` and got `OVERLOADED`. Later `TXN`s on its key committed, and then one was answered `MOVED`.
A client that resends its whole pipeline never reports that error, and its `GET` returns what was written behind it.

**The cause.** [The rule against this](read-before-moved.md) noted only the reads that started, but a client sends the others again just the same.

**The fix.** A session also notes a read that it refuses for overload.

**The tests** are `nor_does_one_follow_a_write_behind_a_read_that_was_refused` and `nor_if_that_read_was_refused_because_its_connection_was_overloaded`.

**Wrong guesses.** A write that still waits for its key when `MOVED` is decided is not counted either. But it is then refused, so no read can see it.

**The cost.** A connection whose only reads, or only writes without IDs, were refused for overload may no longer be redirected. No format changed.
