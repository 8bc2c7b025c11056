# A wait for the feed stalled every trade

The TypeScript package sent `CHANGES ... BLOCK` down the connection that all its callers share.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** Two thirds of the payments took 3 to 20 seconds, and the client left healthy nodes.

**The cause.** Replies come in order, and a wait of over 5 seconds looks like a frozen node. Python and Go had the second fault too.

**The fix.** TypeScript has a second connection for such waits, and refuses blocking pops. All three shorten `BLOCK` to 2 seconds, which a consumer cannot tell from any other empty page.

**The test.** `feed_wait_stalls_trades`, TypeScript's "a wait for the feed is short", `test_a_long_wait_for_the_feed_is_not_taken_for_a_frozen_node` and `TestAWaitForTheFeedEndsBeforeANodeLooksFrozen`.

**Wrong guesses.** Refusing long waits would have broken consumers of a busy feed, which never wait long.

**The cost.** An idle consumer asks every 2 seconds.
