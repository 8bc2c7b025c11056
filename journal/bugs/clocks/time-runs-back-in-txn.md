# TIME ran backwards within a TXN

Two scripts of one `TXN` were told two times, and the second could be the earlier.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** An item arrived before it had left.

**The cause.** Since `b8c8dcd5` each leader told its own time.

**The fix.** A leader tells the time only if the whole transaction is on its shard. Otherwise the session runs the scripts, with one time.

**The test.** `tools/defects/time_runs_back_in_txn.py`.

**Wrong guesses.** None but the cause.

**The cost.** A script that calls `TIME` in a transaction across shards, its ID included, runs at the rate of a session.
