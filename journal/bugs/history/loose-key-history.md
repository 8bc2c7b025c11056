# A lost anchor held the history of a batch's loose key

`HISTORY KEY` was refused for a key on a healthy shard, for as long as the anchor of a batch that wrote it was away.

**How it showed.** It was found by reading [the fix for gaps in a pipeline](../connections/pipeline-gap.md), and shown by a protocol test. The request got `OVERLOADED` unless somebody else also read or wrote one of the batch's keys on that shard.

**The cause.** Since that fix, a participant drops its loose keys only for somebody who waits. A query of a key's history waits for the key's intents, but not in the queue of any lock, so it did not count.

**The fix.** Such a query [marks the intents that it awaits](../../../core/shard/src/history/queries.rs), as a pin does.

**The test** is `a_lost_anchor_holds_no_history_of_a_batchs_loose_key`.

**Wrong guesses.** The feed and a backup wait for intents too. But they need the anchor anyway, or a partial backup passes over its intents, so a drop would gain them nothing.

**The cost.** A key's history can now leave a gap among writes that were never acknowledged, as a read of that key can. No format changed.
