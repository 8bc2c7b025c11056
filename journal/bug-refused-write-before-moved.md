# A redirect let a refused write land after those behind it

A plain write that was refused before it was compiled, or any command that was dropped for want of memory, did not keep a `MOVED` from following.

**How it showed.** In a scripted session, a `SET` on an overloaded connection got `OVERLOADED`. Later `TXN`s on its key committed, and then one was answered `MOVED`.
A client that resends its whole pipeline never reports that error. Its `SET` then runs last, since the `TXN`s only repeat their outcomes. A large read that had been dropped for want of memory would see those `TXN`s.

**The cause.** [The fix for refused reads](bug-refused-read-before-moved.md) noted only reads on the cheap way to a refusal, and nothing that was dropped for want of memory.

**The fix.** Both now count as writes without IDs, since nobody knows what a dropped command was. A call is also noted before any of the reasons to refuse it are looked at, so one that is refused as stale counts too.

**The tests** are the `SET` in `nor_if_that_read_was_refused_because_its_connection_was_overloaded`, and `no_moved_follows_a_large_command_that_was_refused_for_want_of_memory`. Both fail without the fix. The stale call has no test of its own.

**Wrong guesses.** None.

**The cost.** Such a connection is never redirected, even if all of its writes had IDs. No format changed.
