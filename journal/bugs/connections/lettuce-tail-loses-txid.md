# After a reset, Lettuce resent a tail without its ID

Lettuce drops its oldest unanswered command when its connection is reset, and that was the `TXID` by which the node knew a tail.

**Who found it.** An independent model's test of the fixes to the clients.

**How it showed.** Payments that also saved a profile of 40 KB moved coins twice when their node was killed.

**The cause.** Lettuce's handler of exceptions fails the command at the head of its queue, and the rest are resent. A tail of that size takes several reads, so its `EXEC` was not seen in time.

**The fix.** It is that of [the long tail](lettuce-replays-long-tail.md).

**The test.** `lettuce_tail_loses_txid`, and `core/redis/tests/tails.rs`.

**Wrong guesses.** That Lettuce resends every command that has had no reply.

**The cost.** One case remains. If the `TXID` is lost in this way, and the caller then pauses in mid-block for longer than the node waits, its commands cannot be told from plain writes, and they run. That is [open](lettuce-pauses-after-reset.md).
