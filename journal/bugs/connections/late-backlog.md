# A paused node ran the end of an abandoned pipeline

Writes that a paused node's closed window had kept in the client's kernel passed for new ones, and replaced values that had been acknowledged meanwhile.

The sizes, times and hang-ups of this entry, and their tests, have since been replaced by [one rule](late-huge-backlog.md).

**How it showed.** A client sent 2,000 `SET`s to a paused node, gave up without hanging up, and wrote the last key through another node. The resumed node refused 1,730 and ran the rest. `tools/defects/late_backlog.py` shows it.

**The cause.** [Input was stale](late-write.md) only until its socket was first found empty. A socket holds one window, and the rest follows a round trip later.

**The fix.** If a read of stale input returns 8 KiB or more, what arrives in the next second is stale too, and so is whatever then keeps the socket from emptying.

**The test.** `writes_that_a_closed_window_held_back_during_a_standstill_are_refused`.

**Wrong guesses.** Closing such a connection is certain, but it can lose replies, and many clients then resend all that was unanswered. Waiting for the connection to fall quiet would never end for a busy one.

**The cost.** Such a connection's writes are refused for about a second more. A large backlog [can take longer than that](late-slow-backlog.md). No format changed.
