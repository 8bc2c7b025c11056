# A stray TXID spoiled a pooled connection

The refusal of a block's tail began at any client's misplaced `TXID`, and lasted after the connection had gone back to its pool.

**Who found it.** An independent model's test of the fixes to the clients.

**How it showed.** One redis-py caller sent `TXID` before `MULTI`, and every later read by the others was refused.

**The cause.** [The fix for Lettuce](lettuce-replays-block-tail.md) took each stray `TXID` for the beginning of a tail.

**The fix.** A `TXID` begins a tail only on one of Lettuce's connections, and only straight after its handshake.

**The test.** `stray_txid_poisons_pool`, and the end of the transcript `blocks.txt`.

**Wrong guesses.** That an `EXEC` follows every `TXID`.

**The cost.** A Lettuce that does not give its name has no protection from its tails.
