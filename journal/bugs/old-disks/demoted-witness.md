# Answers from before and after a promotion left no log to match

A witness that was demoted stopped counting although its successor had not answered as a voter, so an old disk could elect an old log, and a witness now counts for any disk that has missed its change of voters.

**How it showed.** The [search among clones](../../decisions/clone-search.md) found it among groups of one voter. A group has gone from A, B and C to C alone, unknown to B, and is moving to D. A starts on an old disk, and claims.
D answers while it is a learner, and is then cut off from A. C hands over, and answers again as a learner. A and B then elect a leader that lacks every later commit.

**The cause.** A replica that resumes supports no log that is worse than that of a witness which could be elected. Each witness said that it could not be, but at different times.

**The fix.** A witness counts, electable or not, if it has finished a change of voters that the replica's own list has not begun. Those who made that change are a majority without this replica, so they do not depend on its vote. A trusted disk is exempt.

**The tests** are `an_old_disk_does_not_forget_the_log_of_a_witness_that_is_demoted_while_it_claims` and `nor_does_it_if_that_witness_hands_over_later_to_one_that_it_cannot_reach` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `demoted_witness`.

**The wrong guesses.** The first fix counted the voters that a demoted witness named, by their own answers. But C may hand over after A has finished its claim, to a D that A cannot reach, and there is then no answer to count. A and B again elected a second leader.
Counting every demoted witness passed every test. But after a power cut it may hold an entry that no voter has, and nobody could then be elected.

**What is not covered.** In the search a removed replica can be added again under its old name, and can then answer with a log from before its removal. The planner gives each new replica a new name.

**The cost.** A voter that has missed a whole change of voters, and has rebooted, also waits to match an entry that only a learner holds. That matters only if another voter fails before the next election. No format has changed.
