# One success gave a failing load all of its time again

In a pipeline that was far ahead of its replies, each single success restarted the time of every command behind it, so the waits for a failing shard added up without limit.

**Who found it.** The simulator, in seed 1703 of `12fce2c3`.

**How it showed.** A connection had about 280 commands queued during a storm. Some 55 were answered in 3 seconds, 16 of them with refusals, and the commands behind those were still sent with a whole deadline. One was answered after 3.01 seconds.

**The cause.** A bulk load counts as unread while it is being served, and in one that is far ahead a single success shows that. The rule took no notice of failures. The first guess, that this was the [time at the head](../../decisions/time-at-the-head.md), was wrong.

**The fix.** After a failure, a load is being served again only once 128 commands in a row have succeeded, as for any other long pipeline.

**The cost.** A load that has had a failure, and then gets fewer than 128 successes in 2 seconds, has the input that the node holds refused.

**What remains.** A long pipeline that only succeeds still takes as long as it needs, and its first refusal can come [late](../../decisions/time-at-the-head.md#what-is-left).

**The test.** `nor_does_it_keep_a_load_waiting_that_is_far_ahead`. With only this fix added to `12fce2c3`, the seed passes.
