# One thread's failed WATCH aborted another's block

The Python client put a connection back after its `WATCH` had failed, so the next block on it was aborted for a watch that it never had.

**How it showed.** A `WATCH` got `UNAVAILABLE`. Once the cluster was well again, another pipeline sent a block with `TXID` and no `WATCH`. Its ID was given the outcome `["aborted", "watch", 0]`, for good.

**The cause.** A `WATCH` that fails dooms the next `EXEC`. redis-py sends `UNWATCH` only after one that has succeeded, and [the package relied on it](pooled-block.md).

**The fix.** A pipeline whose `WATCH` has failed closes its connection before it puts it back.

**The test.** `test_a_watch_that_fails_dooms_no_other_block_on_a_pooled_connection`.

**Wrong guesses.** The node cannot forget the failure, since a pipelined `EXEC` would then run unguarded.

**The cost.** A failed `WATCH` costs a new connection. With a stock client's pool, the caller must send `UNWATCH` itself.
