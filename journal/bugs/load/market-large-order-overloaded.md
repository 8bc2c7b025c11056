# An order that could never end was told to try again

A script that was too costly for its leader, and too slow in its session, got `OVERLOADED` for ever.

**Who found it.** An independent model's test of the market guide.

**How it showed.** An order for 1,000 lots never had a final reply from an idle cluster.

**The cause.** Each lot is named by the reply before it, so the session needed a paced run for each, and ran out of time.

**The fix.** A try that even an idle worker could not pace in time ends with an `ERR` that names the limit, and leaves its ID unused.

**The test.** `tools/defects/market_large_order_overloaded.py`, which depends on the machine's speed, and `a_chain_of_reads_that_could_never_end_in_time_gets_an_error_that_names_the_limit`.

**Wrong guesses.** See [the decision](../../decisions/reading-ahead-in-scripts.md).

**The cost.** A chain that took between 1.4 and 2 seconds is refused too.
