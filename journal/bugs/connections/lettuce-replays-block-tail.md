# Lettuce paid twice with the tail of a block

After a broken connection Lettuce resent the unanswered part of a block, and the node ran each of its commands with no ID.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** Eight restarts under 16 callers made 12 to 19 extra payments, all under `TXID`.

**The cause.** Lettuce resends what has had no reply. `MULTI` has always had one, and often `TXID` has too.

**The fix.** A stray `TXID` makes a connection refuse reads and writes until the block ends, and its `EXEC` gets `UNKNOWN`. A connection that calls itself Lettuce gets no reply from `TXID` until the block ends, so what it resends begins with `TXID`. Its first commands are also refused if an `EXEC` with no `MULTI` has arrived behind them. [The decision](../../decisions/block-tails.md) has the options.

**The test.** `lettuce_replays_block_tail`, and the end of the transcript `blocks.txt`. By hand, it also held with kills and callers that paused for 3 seconds in mid-block, and with the replies cut at each byte.

**A second cause.** The script still failed in one of four runs of the whole suite, with 2 extra payments in 63,490. Lettuce [can resend a write behind its `EXEC`](lettuce-reorders-tail.md), and that is now refused too.

**Wrong guesses.** Looking ahead on every client's connections made replies depend on how the input was split, which two property tests forbid.

**The cost.** Lettuce is known by `CLIENT SETINFO`, so a release that does not send that, or a client that was renamed, is not protected. This fix [missed long tails](lettuce-replays-long-tail.md) and [spoiled pooled connections](stray-txid-poisons-pool.md), and was changed for both.
