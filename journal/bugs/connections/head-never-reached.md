# The feed never reached the head of the same reply

A reply's `head` is now the newest commit and not the fastest clock, so `next` equals it once a consumer has caught up.

**How it showed.** It was found by reading. A consumer that asks again until `next` is the same reply's `head` never paused, even on an idle cluster.

**The cause.** `head` was the highest of the shards' clocks, and `next` at most the lowest. Clocks run on between the shards' answers.

**The fix.** Each shard reports its highest commit, and an anchor has noted a commit before it is acknowledged. `head` is the highest of these, or `next` if that is later.

**The test.** `a_consumer_that_has_caught_up_is_at_the_head_of_the_same_reply`.

**The cost.** The format between nodes changed. Under steady writes there is always a newer commit, so a consumer that means to stop must still keep the first `head` that it saw.
