# TIME ran backwards along the commits on a key

`TIME` in a script or a block was taken as the request came, and nothing ordered commits by it.

**Who found it.** An independent model's test of other systems' public bug reports.

**How it showed.** With one clock and no fault, 259 to 351 of 3,600 serials made from the time were repeats.

**The cause.** The time was fixed on the client's node, and kept while the script travelled and waited. It was also that node's own clock, however wrong.

**The fix.** The time is taken after every earlier commit on the keys, and is the agreed time. [The decision](../../decisions/time-in-scripts.md) says how.

**The test.** `tools/defects/script_time_runs_back.py`, and in the simulator's `scenarios/scripts`, those of `time.rs`.

**Wrong guesses.** See the decision.

**The cost.** A block that writes, or a script across shards, takes one more read if it calls `TIME`, and starts again if any of its keys is written meanwhile. It gets `UNAVAILABLE` while no clocks agree. No format has changed.
