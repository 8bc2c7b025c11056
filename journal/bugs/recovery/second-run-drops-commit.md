# A second run of `recover` drops a write that the first had listed as applied

**Fixed.**

**Who found it.** [Disaster 46007378](../simulator/seeds-before-0-3-0.md#the-last-runs).

**How it showed.** One run listed a survivor's intent as applied by the recovery, and was interrupted before it had changed anything. Another, 40 seconds later, listed it as not applied, and aborted it.

**The cause.** The anchor's survivor lacked the commit, and the first run took it from the copy that the ID's shard keeps. That shard then collected its copy. It was still in the log, but the audit looked only at the copies that stood.

**The fix.** A copy anywhere in the log gives its commit to each rebuilt participant that holds the intent, as the anchor's own record does. A copy exists only if the attempt has committed.

**What is left.** A commit that has been trimmed from every log is still [lost](trimmed-commit.md#what-is-left).

**The cost.** None was found. No format has changed.

**The tests.** `an_intent_is_completed_from_a_copy_that_only_the_log_still_has`, whose mutant is `recover_uses_dropped_copy`. With only the audit changed, both of the seed's runs listed the write as applied, and it was.
