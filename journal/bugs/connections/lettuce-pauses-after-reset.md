# A Lettuce caller that pauses after a reset runs part of a block twice

This is open: a tail that has lost its `TXID`, and whose caller pauses before `EXEC`, is taken for plain writes.

**Who found it.** The review of [the fix for a lost ID](lettuce-tail-loses-txid.md).

**How it showed.** A payment of one coin, with a pause of 3 seconds between its writes, took two coins.

**The cause.** At a reset Lettuce drops the `TXID` and resends the write behind it. The new connection then carries the same bytes as that of a caller which sends one write and waits for its reply.

**The fix.** There is none. Holding the write catches only a pause that is shorter than the hold, and a hold without end would hang every plain caller. `TXN` is one command, and has no tail.
[No rule can refuse this write and serve plain ones](../../decisions/block-tails.md#why-the-hold-stays).
Nor can a node know a tail if an asynchronous caller sends a `MULTI` without waiting, and Lettuce [reorders](lettuce-reorders-tail.md) commands around that.

**The test.** `lettuce_pauses_after_reset`, which is expected to fail.

**Wrong guesses.** [The decision](../../decisions/block-tails.md) has what was tried.

**The cost.** None.
