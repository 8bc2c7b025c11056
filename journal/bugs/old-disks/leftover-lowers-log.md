# The answer of a leftover let an old disk elect a leader without the commits

An old disk must match the shortest log that each witness has reported, and that included reports from a disk that was known to be old, so now only answers that count are compared.

**How it showed.** Random moves, returns of leftovers and rollbacks of one node lost a commit in 2 of 1,200 stories of one group. A and B commit while C is behind. B comes back on an older disk, and A and C answer it, so it takes part, but supports no log that is worse than A's.
Before it has caught up, A stops, and files that A had left behind are started. They know that they are old, and say so. Yet B and C then elected a leader without the commits.

**The cause.** A witness reports what is in memory, and a crash can take some of that back, so [its shortest report counts](../../decisions/old-disks.md#what-went-wrong). The leftover's report was taken as one of those. It did the same harm if it came before that of the current disk.

**The fix.** An answer that is not credible enough to count neither replaces one that is, nor limits a later one.

**The tests.** `the_answer_of_a_leftover_does_not_lower_the_log_that_an_old_disk_must_match` and `nor_does_it_if_it_comes_before_the_answer_of_the_current_disk` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutants are `leftover_answers_later` and `leftover_answers_first`.

**The wrong guesses.** None.

**The cost.** In that story B now waits for A's current disk, or for `trust-disk`. A replica that has just moved counts only witnesses that are known to be current, so it no longer lowers its demand for one that loses power before it has caught up either. That [stopped a sound group](moved-demands-unwritten.md), until a witness reported only what it had written.
