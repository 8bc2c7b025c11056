# The Python client ran a watched block twice

The Python client reported the lost reply to a watched block as a conflict, so a block that had committed was run again.

**How it showed.** `client.redis.transaction(pay, "wallet")` went through a proxy that dropped the reply to `EXEC`. It paid a second time and reported one success, although `client.redis` says that it never resends.

**The cause.** redis-py raises `WatchError` for any broken connection while it watches, even after it has sent `EXEC`. Its own helper, and every loop like it, takes that to mean that nothing happened.

**The fix.** The package's pipeline raises the connection's own error instead.

**The test.** `test_a_watched_block_whose_reply_is_lost_is_not_taken_for_a_conflict`.

**Wrong guesses.** Refusing `transaction()` would leave the loops that callers write themselves.

**The cost.** A caller now sees a `ConnectionError` or a `TimeoutError` even if its block never arrived. Stock redis-py [still has the hazard](../../../docs/clients.md#stock-clients).
