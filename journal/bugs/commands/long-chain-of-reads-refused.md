# A script with a long chain of reads is refused

This bug is open: a script on its client's node gets an error beyond about 150 reads that each depend on the last, though it is within the limit on commands.

**Who found it.** It is a known limit of the [design](../../decisions/reading-ahead-in-scripts.md#what-is-left).

**How it shows.** On an idle cluster, a script follows 900 keys on many shards, each of which names the next. It fails, and a chain of 20 does not.

**The cause.** The script runs again from the top for each such read, and its runs are paced.

**Why it is open.** Guessed replies cure long scripts whose keys are known, but cannot show a key that the last reply names.

**The test.** `tools/defects/long_chain_of_reads_refused.py` is expected to fail.
