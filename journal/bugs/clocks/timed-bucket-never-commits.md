# A script that picked its key by `TIME` never committed

A lone script on an idle cluster ran again for two seconds, and got `OVERLOADED`.

**Who found it.** An independent model's second attempt to break [the order of the time](../../decisions/time-in-scripts.md).

**How it showed.** Seven or eight of eight calls that wrote one field of a bucket were refused.

**The cause.** A field that only the dated run names is expected to be new. [The fix for a wrong guess](timed-slot-never-commits.md) checked the whole key of that field, but the next try named another key.

**The fix.** After one such try, no field is expected to be new, and any that was not read has its whole key checked.

**The test.** `tools/defects/timed_bucket_never_commits.py`.

**Wrong guesses.** None.

**The cost.** None.
