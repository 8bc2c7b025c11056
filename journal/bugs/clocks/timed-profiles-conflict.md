# Scripts that saved large profiles took turns

A field of over 4 KiB was checked by the version of its whole key, so players of one hash conflicted.

**Who found it.** An independent model's attempt to break [the fix for the order of the time](time-runs-back-across-shards.md).

**How it showed.** Profiles of 5 KB were saved at under a tenth of the rate of those of 3 KB.

**The cause.** The limit on what a check may carry was far too low.

**The fix.** It is 1 MiB for all of a script's fields together.

**The test.** `tools/defects/timed_profiles_conflict.py`, which compares rates.

**Wrong guesses.** None.

**The cost.** The old values travel twice. A user who may not read the key still takes turns on all of it, since the check is a read.
