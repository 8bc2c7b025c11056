# A full replica without rows never heard that it was a voter

A full learner that gave up its rows just as it was promoted refused every later snapshot as a learner must, and it now goes by the membership that comes with the offer.

**How it showed.** It was found by reading, and then scripted. A full learner lags, and is offered a smaller snapshot. It catches up before the offer arrives, and is promoted, but deletes its rows before it has logged that.
It stayed empty although most of its reserve was free. When one more node died, two voters of three were up and committed nothing.

**The cause.** Only a voter may fill itself from the reserve. The replica judged that by its own membership, which without rows changes only when it accepts an offer.

**The fix.** It judges by the membership in the offer. It takes that one for its own anyway once it has begun.

**The test** is `a_full_voter_that_gave_up_its_rows_as_a_learner_is_filled_from_its_spare_reserve` in [`full_disks.rs`](../../../core/replication/tests/group/full_disks.rs). The mutant is `voter_by_offer`.

**The cost.** None. No format has changed.
