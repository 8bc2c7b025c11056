# TIME ran backwards along a clause's key

A script's time was not ordered with the commits on the other shards of its `TXN`.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** A quarter of the orders had a later number and an earlier time.

**The cause.** A leader knows only the keys of its own shard.

**The fix.** It is that of [the two times of one TXN](time-runs-back-in-txn.md). A session orders the time on the keys of every clause.

**The test.** `tools/defects/time_runs_back_on_clause_key.py`.

**Wrong guesses.** None but the cause.

**The cost.** The same.
