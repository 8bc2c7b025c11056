# Large batches without a break are refused for minutes

After a pause, a connection that sends 32 commands or more at once, over four times a second, is refused until it has taken 64 MiB of replies. This bug is open.

**Who found it.** An independent model's test of the fixes to connections.

**How it showed.** In `tools/defects/stale_for_ticks.py`, a hundred writes come every 100 ms, and all are still refused forty seconds after the pause. At that rate 64 MiB takes about seven minutes.

**The cause.** The node cannot tell this from [one long pipeline](resent-short-lines.md) whose replies a proxy or a kernel is holding.

**The fix.** There is none. Writes with IDs, and a new connection, are served.

**The test.** The script is expected to fail.

**Wrong guesses.** A hang-up would end the refusals, but would have such a pipeline repeated, which is worse.

**The cost.** The refusals have no effect. Batches of under 4 KiB were hung up on after nine seconds, until that was found to have pipelines repeated.
