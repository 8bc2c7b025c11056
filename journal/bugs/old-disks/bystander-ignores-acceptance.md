# A node that was not refused at first ignores `--accept-partial-transactions`

This bug is open, and the last release does not have it.

**Who found it.** An independent model's attempt to break [the storing of heard counts](relay-forgets-in-power-cut.md).

**How it showed.** After a refused start, every node was given the flag. The replica that had been down then refused, and three of four shards waited.

**The cause.** The flag counts only on a node that was held back at its last start. This one was not, and has probably stored the lost counts during that start.

**The fix.** None has been tried, for lack of time. Its message says to delete `ACCEPTED`, which has not been tried either.

**The test.** `tools/defects/bystander_ignores_acceptance.py` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
