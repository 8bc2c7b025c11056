# One UNSUBSCRIBE gave every caller the next one's outcome

The TypeScript package sent `UNSUBSCRIBE` down its shared connection, where it gets a push and no reply.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** 99 of 100 later outcomes were wrong, in both directions.

**The cause.** Each package's list of the commands that need their own connection lacked the three that unsubscribe. In RESP2 they get a reply for each name, which leaves one behind.

**The fix.** All four packages refuse them. The Rust one also refuses `EXEC` and `DISCARD`, which would end the block of `run_block` early, and `TXID`.

**The test.** `unsubscribe_swaps_outcomes`, and a test of the refusal in Python, Go and Rust.

**Wrong guesses.** None.

**The cost.** None.
