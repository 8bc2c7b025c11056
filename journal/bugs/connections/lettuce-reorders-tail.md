# Lettuce resent part of a block behind its EXEC

Lettuce can resend a tail in another order than its caller gave, and the node ran the writes that came after the `EXEC`.

**Who found it.** The developer who traced the rare failures of [`lettuce_replays_block_tail`](lettuce-replays-block-tail.md).

**How it showed.** A proxy closed that script's connections just after the reply to a `MULTI`, and recorded what came next. Of 1,009 tails, 13 were out of order, such as `TXID INCRBY EXEC DECRBY`. Three had a write behind the `EXEC`, and three coins too many were taken.

**The cause.** A command that is handed to Lettuce's thread just before it notices the close fails to be written. Lettuce queues it again in a later task, by when the caller may have queued the rest of the block. The node took `EXEC` for the end of a tail.

**The fix.** After a stray `EXEC` or `DISCARD`, writes outside a block are refused until the connection's next `MULTI`, `DISCARD` or `RESET`. Failing those, the refusals end after 60 seconds, when Lettuce has by default given up on every command of that block.
A `TXID` also shows a tail if it comes behind the first write, or behind reads. And a node that has stopped reading no longer takes that for its caller's silence, but leaves the held write unanswered.

**The tests.** `lettuce_reorders_tail` fixes the order of the race in real Lettuce. `a_tail_is_refused_in_whatever_order_it_comes` tries every order.
The others are `one_that_has_its_txid_anywhere_is_refused_although_its_caller_pauses` and `a_node_that_stops_reading_does_not_take_the_beginning_of_a_tail_for_a_plain_write`.

**Wrong guesses.** A caller that pauses had been blamed. But a restart takes so long that every caller has reached its `EXEC`.

**The cost.** A program that goes on with plain writes on that connection, and does not send its block again, has them refused for up to a minute. Reads, `TXN` and blocks are served.
