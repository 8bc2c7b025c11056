# A pipeline of larger writes was still sent again

A pipeline that filled its queue with fewer than 1,024 commands went shard by shard to its end, so its client timed out and its writes were repeated.

**How it showed.** In `tools/defects/resent_large_pipeline.py`, a client that behaves like go-redis pipelines 7,000 `APPEND`s of 4 KB to a healthy cluster. Most keys were appended to four times.

**The cause.** [The earlier fix](resent-pipeline.md) waited for one command to be half a second old. The queue is bounded in bytes, so on a quick disk none ever was. The rest waited in the socket, where no time is counted.

**The fix.** Transactions also span shards from half a second after a long pipeline first filled its queue.

**The test.** `a_pipeline_of_large_scattered_writes_is_finished_before_its_client_would_repeat_it`.

**Wrong guesses.** Counting from when the pipeline first was long would also take in busy shared connections that never fill their queues.

**The cost.** A lost shard could hold the keys of such a pipeline, until [that was fixed](../transactions/long-hostage.md) for all long ones. No format changed.
