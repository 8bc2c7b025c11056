# A batch's tied keys held the history of a key that it had dropped

`HISTORY KEY` went on waiting for a batch that had dropped its key and kept others, and got `OVERLOADED`.

**How it showed.** It was found by reading [the fix for a loose key's history](../history/loose-key-history.md), and shown by a protocol test. The batch's anchor is lost, and one of its commands ties another key of the same shard. The request that brought about the drop was refused, and the next one was served.

**The cause.** A query waits until the intents that wrote its key at its arrival have ended. An intent with tied keys outlives the drop of its loose ones, so the query waited out its two seconds.

**The fix.** [A drop](../../../core/shard/src/txn/intents/loose.rs) takes its intent out of the queries for the dropped keys. Their answers still wait for the log to commit the drop.

**The test** is `nor_do_the_tied_keys_that_are_left_hold_the_history_of_a_dropped_one`.

**Wrong guesses.** A query could look at its intents' steps again whenever it polls. But that is every 2 ms, and an intent can have many thousands.

**The cost.** None. No format changed.
