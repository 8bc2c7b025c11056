# A slow pipeline was sent again, and its writes were repeated

Once batches were kept within a shard, a long pipeline of plain writes outlasted its client's timeout, so with no fault go-redis made each write up to four times.

**How it showed.** go-redis, with its default settings, pipelined 5,000 `INCR`s of scattered keys to a healthy cluster. It failed after 12 seconds, and left 3,309 keys at 4. Before, it had taken a tenth of a second. `tools/defects/resent_pipeline.py` shows it.

**The cause.** [The fix for held keys](../transactions/shared-hostage.md) gave each such write a round of consensus, and gave a long pipeline as much time as it needed. go-redis gives a whole pipeline 3 seconds, and then sends it again.

**The fix.** A pipeline's transactions span shards again, until it is next idle, once more than 1,024 commands are queued, or once it has been longer than 128 and a command has waited half a second.
A pipeline of up to 128 gets no extra time, so it is answered within 3 seconds and stays within shards.
They also span shards on a shared connection that is falling behind. An idle cluster had refused 44% of 1,500 plain writes a second on one.

**The tests.** `a_pipeline_of_scattered_writes_is_finished_before_its_client_would_repeat_it` and `a_shared_connection_is_not_refused_for_writing_to_more_than_one_shard_in_a_round`.

**Wrong guesses.** Refusing what is left after 3 seconds would fail every bulk load, and a pipeline that the node reads in parts would still be too slow.

**The cost.** A lost shard could again hold keys of a long pipeline, or of a busy shared connection, on healthy shards, which `tools/defects/long_hostage.py` shows. That has [since been fixed](../transactions/long-hostage.md).
A write that is made twice is the worse of the two. No format changed.
