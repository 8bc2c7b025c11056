# A node whose clock was behind refused its own certificate

A node whose wall clock was more than a day before its certificate was made refused its peers, and would not restart.

**How it showed.** In [an independent check](../../decisions/independent-check.md), a clock was set back 50 hours. Every shard served, but the cluster stayed unhealthy until the clock was right.

**The cause.** Tallyport's authority made its certificates valid from one day before it issued them.

**The fix.** They are valid from 1970. That gives nothing away, since nobody can show a certificate before it exists. Expiry is unchanged, and is still judged by the node's own clock, as [the guarantees assume](../../../docs/guarantees.md#assumed).

**The test** is `a_certificate_is_valid_by_a_clock_that_is_behind_but_not_once_it_has_expired`.

**Wrong guesses.** None.

**The cost.** A certificate no longer shows when it was issued. Those that were made before keep their dates until they are renewed.
