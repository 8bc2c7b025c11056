# Reads shared the overload of a lost shard

While a shard was lost, reads for healthy shards could get `OVERLOADED` because they shared a batch with a read that had queued for the lost one.

**How it showed.** The check of the promises broke P8 once, with seed 66086125664119 at `0ac5575`. Four seconds into a partition, a shared connection got 147 of 157 commands for healthy shards served. The other ten were reads, which were refused in runs together with reads for lost shards.

**The cause.** The record shows that single requests for a lost shard were sometimes answered `OVERLOADED`, while their node was shedding load. A batch of reads that is `UNAVAILABLE` is tried again without the lost shards, but one that was `OVERLOADED` gave that answer to all its reads. That this is what happened in the run is inferred from the record.

**The fix.** When a [batch](../../../core/redis/src/session/pipeline/batch.rs) of reads for several shards is overloaded, the session asks its own node which shards are silent. That sends nothing to any shard.
Reads for a lost shard are refused, those for one that has been pinged in vain for 100 ms go alone, and the others go again together. If no shard is silent, the overload is real, and nothing is sent again.

**The tests** are `reads_for_healthy_shards_do_not_share_the_overload_of_a_lost_one`, `reads_do_not_share_the_overload_of_a_silent_shard_that_has_never_been_unavailable`,
`reads_that_are_overloaded_while_no_shard_is_silent_are_not_sent_again` and `a_silent_shard_is_suspected_long_before_it_is_lost`.

**Wrong guesses.** The first fix kept one flag for the connection. It outlived the outage, and the transcript `pipelines.txt` showed a real overload being answered with more requests.
The second sent every read of a late batch singly, since its question about lost shards was refused as late too. `a_late_batch_is_not_split_for_want_of_time_to_ask_about_outages` shows that.
The third remembered which shards had been unavailable on that connection, and so did nothing before the first `UNAVAILABLE`. That memory has been removed.

**The cost.** An overloaded batch of reads takes one more question to its own worker. If a shard is silent because it is overloaded, the batch's reads are sent once more. No format changed.
