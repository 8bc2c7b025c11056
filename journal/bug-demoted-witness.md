# Answers from before and after a promotion left no log to match

A witness that was demoted during a claim stopped counting while its successor's answer was still a learner's, so an old disk could elect an old log, and that successor now counts.

**How it showed.** The [search among clones](clone-search.md) found it among groups of one voter. A group has gone from A, B and C to C alone, unknown to B, and is moving to D. A starts on an old disk, and claims.
D answers while it is a learner, and is then cut off from A. C hands over, and answers again as a learner. A and B then elect a leader that lacks every later commit.

**The cause.** A replica that resumes supports no log that is worse than that of a witness which could be elected. Each witness said that it could not be, but at different times.

**The fix.** If a witness ceases to be electable within a round, the voters that it then names count in its place, even if they answered as learners.

**The test** is `an_old_disk_does_not_forget_the_log_of_a_witness_that_is_demoted_while_it_claims` in [`copies.rs`](../core/replication/tests/group/copies.rs). The mutant is `demoted_witness`.

**The wrong guess.** Counting the demoted witness itself passed every test. But after a power cut it may hold an entry that no voter has, and nobody could then be elected.

**What is not covered.** In the search a removed replica can be added again under its old name, and can then answer with a log from before its removal. The planner gives each new replica a new name.

**The cost.** None is known. No format has changed.
