# `TIME` ran back in a key that a lifetime had deleted

A script that deleted a sorted set with `EXPIRE key 0`, and stored its time there, replaced a later one.

**Who found it.** An independent model's attempt to break [the ordering of removed ranges](time-runs-back-after-range-removal.md).

**How it showed.** Scripts across shards deleted a sorted set with `EXPIRE key 0`, and stored `TIME` in it. In 6 to 8% of the calls an earlier time replaced a later one.

**The cause.** No change of a lifetime was ordered, even one that deletes its key at once.

**The fix.** The leader now [checks the members that a script really changes](time-runs-back-after-take.md), whichever command does it.

**The test.** `tools/defects/time_runs_back_after_expire_zero.py`.

**Wrong guesses.** None.

**The cost.** None.
