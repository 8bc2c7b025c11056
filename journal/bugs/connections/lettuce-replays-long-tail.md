# A long tail of a block was run again

The node knew a tail with no `TXID` only if its `EXEC` came in the same read as its first command.

**Who found it.** An independent model's test of the fixes to the clients.

**How it showed.** A block paid 900 players under one ID. Its replies were cut after one packet, and most of the players were paid twice.

**The cause.** The withheld replies take several packets, so Lettuce can have the reply to `TXID` and lack later ones. The node judged the first command by the input that happened to have arrived.

**The fix.** A Lettuce connection's first write is held, and the input behind it is read, until an `EXEC`, `DISCARD`, `MULTI` or `TXN` comes or the caller falls quiet. [The decision](../../decisions/block-tails.md) has the times.

**The test.** `lettuce_replays_long_tail`, and `core/redis/tests/tails.rs`.

**Wrong guesses.** That withheld replies arrive together, and that a resent tail does.

**The cost.** The first write outside a block on each Lettuce connection waits for 50 ms. A long pipeline waits for 300 ms, and a connection that is never quiet for a second. Meanwhile the node may hold 12 MiB of its input.
