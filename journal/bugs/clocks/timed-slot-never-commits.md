# A script that picked a field by the time never committed

Each try expected its field to be new, found that it was not, and then took a new time and so another field.

**Who found it.** An independent model's attempt to break [the fix for the order of the time](time-runs-back-across-shards.md).

**How it showed.** On an idle cluster, most calls got `OVERLOADED` after two seconds.

**The cause.** A field that only the dated run names has not been read, so it was expected to be missing.

**The fix.** After such a try has failed, the whole key is checked instead.

**The test.** `tools/defects/timed_slot_never_commits.py`.

**Wrong guesses.** That the next try would name the same field.

**The cost.** Such scripts take turns on that key.
