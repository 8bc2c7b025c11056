# Reads shared the overload of a lost shard

While a shard was lost, reads for healthy shards could get `OVERLOADED` because they shared a batch with a read that had queued for the lost one.

**How it showed.** The check of the promises broke P8 once, with seed 66086125664119 at `0ac5575`. Four seconds into a partition, a shared connection got 147 of 157 commands for healthy shards served. The other ten were reads, which were refused in runs together with reads for lost shards.

**The cause.** The record shows that single requests for a lost shard were sometimes answered `OVERLOADED`, while their node was shedding load. A batch of reads that is `UNAVAILABLE` is tried again without the lost shards, but one that was `OVERLOADED` gave that answer to all its reads. That this is what happened in the run is inferred from the record.

**The fix.** A connection remembers up to 64 shards that have been unavailable, until they serve or a batch is found to name no lost shard. An overloaded [batch](../core/redis/src/session/pipeline/batch.rs) of reads that names one is treated as an unavailable batch.

**The test** is `reads_for_healthy_shards_do_not_share_the_overload_of_a_lost_one`. The model in `ordering.rs` now expects the same rule.

**What is left.** A batch that is overloaded before its connection's first `UNAVAILABLE` for that shard still shares that answer. Trying every such batch again would add requests to a real overload.

**Wrong guesses.** The first fix kept one flag for the connection. It outlived the outage, and the transcript `pipelines.txt` showed a real overload being answered with more requests.
The second sent every read of a late batch singly, since its question about lost shards was refused as late too. `a_late_batch_is_not_split_for_want_of_time_to_ask_about_outages` shows that.

**The cost.** In a real overload, each `UNAVAILABLE` can cause one batch of reads to be tried again singly. No format changed.
