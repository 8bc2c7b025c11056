# An order that can never end is told to try again

This bug is open: a script that is too costly for its leader, and too slow in its session, gets `OVERLOADED` for ever, though its words name the limit.

**Who found it.** An independent model's test of the market guide.

**How it showed.** An order for 1,000 lots never had a final reply from an idle cluster.

**The cause.** Each lot is named by the reply before it, so the session needed a paced run for each, and ran out of time.

**Why it is open.** An `ERR` that left the ID unused closed it, but [was a wrong answer](../commands/stock-client-told-no-effect.md), which is worse. A final reply must be recorded as the ID's outcome. The limit mostly shows only once the command's time is up, when the session makes no more requests. A fix needs a limit that counts a script's own dependent reads, and is reached with time to spare.

**The test.** `tools/defects/market_large_order_overloaded.py` is expected to fail.

**Wrong guesses.** See [the decision](../../decisions/reading-ahead-in-scripts.md).
