# Changing every operator

**Conclusion.** One unfinished run of `cargo-mutants` left 477 of 2,224 mutants alive, and the simulator caught few of those. Most of the survivors change only a timeout or a size.
The others led to new tests, apart from seven that are listed at the end. The run has not been repeated on later code.

    cargo install cargo-mutants --locked
    export CARGO_PROFILE_DEV_DEBUG=false CARGO_PROFILE_TEST_DEBUG=false
    mutants='cargo mutants --shuffle --timeout 100 --jobs 5 -C --tests'
    $mutants -p tallyport-shard
    $mutants -p tallyport-replication
    $mutants -p tallyport-coordinator --test-package tallyport-shard,tallyport-coordinator

These crates need no RocksDB, so a mutant builds in seconds. Some mutants allocate without end, so limit the tests' memory. This run set
`CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER` to a script that called `ulimit -v 4000000`, ran the slow tests last and stopped at the first failure.

## The problem

[`scripts/mutants`](invariants.md) removes the rules that somebody listed. An outside check then removed a line that nobody had, and no test noticed.
`cargo-mutants` needs no list: it changes every operator, condition and return value in turn.

## The run

It ran once, with version 27.1.0, on the commit "Measure peak without pipelining, and swap with two workers a node". Only each crate's own tests were used, and not the simulator.
**It did not finish.** It had the lowest priority on a busy machine, and was stopped after an hour and a half. The order was random, so what ran is a fair sample of each crate.

| crate | mutants | tried | did not compile | caught | timed out | survived |
|---|--:|--:|--:|--:|--:|--:|
| shard | 1,628 | 751 | 71 | 481 | 3 | 196 |
| coordinator | 676 | 520 | 121 | 288 | 1 | 110 |
| replication | 961 | 953 | 115 | 662 | 5 | 171 |
| all | 3,265 | 2,224 | 307 | 1,431 | 9 | 477 |

Much of the shard and the coordinator was rewritten meanwhile. So survivors were applied again to the newer code, where their lines still stood, and given to the
crate's tests and then to 200 simulator seeds. Both sets below were drawn from the survivors of the first half of the run.

| survivors | line was rewritten | caught by a test | caught by the simulator | still survived |
|---|--:|--:|--:|--:|
| 70 drawn at random, before the new tests | 18 | 1 | 8 | 43 |
| 60 that looked as if they could bear on safety, after most of the new tests | 11 | 16 | 4 | 29 |

So the hope that the simulator would catch most of them was wrong. By reading, most survivors change only a timeout, a batch size, a counter or an estimate of memory,
or exchange `<` for `<=` between two times. One of the eight that the simulator caught was chance: the mutant moved the seed into a failure that has nothing to do with it.
A first pass over the 60 was thrown away, because one seed failed with no mutant at all, and was counted as a catch each time. That seed was a [real bug](../bugs/simulator/first-seeds.md#a-damaged-newcomer-was-deleted-although-the-majority-needed-it).

## Tests that were missing

A mutant of each of these rules survived, and was then seen to be caught.

| rule | test |
|---|---|
| A restored disk helps to elect no log shorter than a witness's, even if that witness has died. | `a_restored_disk_holds_out_for_a_better_log_though_its_witness_has_died_since` |
| Nor does any restarted disk, while that witness answers. | `a_disk_that_looks_right_holds_out_for_a_better_log_while_its_witness_answers` |
| A disk that may be old accepts no entry. | `a_disk_that_may_be_old_accepts_no_entry_until_it_is_verified` |
| A message, or rows in the engine, that belong to an earlier replica on the node are not used. | two stories in [`fencing.rs`](../../core/replication/tests/group/fencing.rs) |
| A pre-vote counts for one term, and a candidate's log is durable. | two more there |
| Outgoing voters are voters. | `those_who_are_leaving_are_still_voters` |
| A key whose time has passed is never read. | `a_key_is_gone_once_its_time_has_passed_though_no_sweep_has_found_it` |
| Counts and scans of keys are right while the engine is behind. | two stories in [`keyspace.rs`](../../core/shard/tests/protocol/keyspace.rs) |
| A pin waits for the engine. | `a_pin_waits_until_the_engine_has_every_commit_below_it` |
| A restore claims no shard that has an unstored receipt or an open intent. | two stories in [`restores.rs`](../../core/shard/tests/protocol/restores.rs) |
| An `OUTCOME` whose fence is in doubt says `UNKNOWN`. | `an_outcome_whose_fence_may_have_been_logged_does_not_claim_to_have_had_no_effect` |

Mutants of `SETBIT` and `SETRANGE` survived as well. The simulator's model now has those steps, with float sums, samples and scans, but those mutants were not tried again.

## Survivors that were left

These looked as if they could matter, and still have no test. The reasons are argued and not proved.

| mutant | why it was left |
|---|---|
| A replica's vote is not saved, or not read back. | A restarted replica votes in no term that has begun, so it does not rely on the saved vote. |
| A restarted replica takes any witness of the newest term for its leader. | It still needs answers from a majority without itself, which in a group of three is everyone. |
| A change of membership is proposed before the leader has been elected, or beside another. | Not examined further. It needs a story. |
| A standby keeps a page of records that the leader deleted. | Records that are kept too long cost memory, and answer truthfully. |
| A standby is told too low a number for what the engine has stored. | It keeps keys in memory for longer. |
| A lone shard leaves a read's second pass to the coordinator. | That costs a round trip. |
| A snapshot's view is not closed. | It leaks until the replica ends. The group's rig does not count views. |
