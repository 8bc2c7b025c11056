# Idle followers of the feed stalled the others

All of a TypeScript client's waits for the change feed shared one connection, on which the node runs them in turn.

**Who found it.** An independent model's test of the fixes to the clients.

**How it showed.** Beside four idle followers, a busy one waited for 8 seconds for each page.

**The cause.** The waits had been moved off the connection of trades, but not apart from each other. In Go, enough of them could fill the pool that trades use.

**The fix.** In TypeScript each wait has a connection to itself, which a later wait uses again. In Go, `CHANGES` has a pool of its own. Python's pool has no limit, and a Rust client has one caller.

**The test.** `feed_wait_stalls_followers`, and a test in each of the two packages.

**Wrong guesses.** None.

**The cost.** A client keeps a connection for each of the followers that have waited at once.
