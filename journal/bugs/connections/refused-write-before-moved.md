# A redirect let a refused write land after those behind it

A plain write that was refused before it was compiled, or any command that was dropped for want of memory, did not keep a `MOVED` from following.

**How it showed.** In a scripted session, a `SET` on an overloaded connection got `OVERLOADED`. Later `TXN`s on its key committed, and then one was answered `MOVED`.
A client that resends its whole pipeline never reports that error. Its `SET` then runs last, since the `TXN`s only repeat their outcomes. A large read that had been dropped for want of memory would see those `TXN`s.

**The cause.** [The fix for refused reads](refused-read-before-moved.md) noted only reads on the cheap way to a refusal, and nothing that was dropped for want of memory.

**The fix.** Both now count as writes without IDs, since nobody knows what a dropped command was. At first a call that is refused as stale counted too. That failed `nothing_is_withheld_from_a_client_that_has_been_redirected`, and was undone, since such a refusal [already stops a redirect](moved-after-failure.md) once a later write may take effect.

**The tests** are the `SET` in `nor_if_that_read_was_refused_because_its_connection_was_overloaded`, and `no_moved_follows_a_large_command_that_was_refused_for_want_of_memory`. Both fail without the fix. `no_moved_follows_a_write_that_has_overtaken_one_that_was_refused_as_stale` covers the stale call.

**Wrong guesses.** None.

**The cost.** Such a connection is never redirected, even if all of its writes had IDs. No format changed.
