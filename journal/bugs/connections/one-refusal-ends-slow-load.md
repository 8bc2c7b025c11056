# One prompt refusal ended a slow load

After a command for a lost shard had been refused at once, most of a load for a healthy shard was refused too.

**Who found it.** An independent model's attempt to break the fixes to transactions.

**How it showed.** Of 300 slow scripts, most got `OVERLOADED`.

**The cause.** [The fix for failing loads](one-success-renews-a-load.md) wanted 128 successes after any failure, which commands of over 16 ms cannot have within their time.

**The fix.** Only a failure that has taken over a tenth of a second counts. One that cost no time cannot make waits add up.

**The test.** `tools/defects/one_refusal_ends_slow_load.py`, which depends on the machine's speed.

**Wrong guesses.** None.

**The cost.** None.
