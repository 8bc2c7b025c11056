# Can the checks fail?

**Conclusion.** `scripts/mutants` removes each rule that safety depends on, and shows that a test fails without it.
The simulator alone noticed only about half of the rules, so both it and the short scenario tests are needed.
[`mutants.d`](../../scripts/mutants.d) is the current list, and has more rules than the runs recorded below.

    scripts/mutants                  every rule; it took nine minutes with --jobs 6 --seeds 300
    scripts/mutants ceiling wound    only these
    scripts/mutants --check          only that each edit still applies

## The problem

Most of the commit protocol's rules matter only in a race, and code without them passes every ordinary test. So a test that passes
says little until it has been seen to fail. `scripts/mutants` takes each rule in [`mutants.d`](../../scripts/mutants.d) out of a
scratch copy, runs that crate's tests and the simulator, and counts what fails. It first checks that nothing fails with nothing taken out.

| option | what became of it |
|---|---|
| Take rules out by hand | Done first, in [simulator.md](simulator.md) and [old-disks.md](old-disks.md). It cannot be repeated after a change. |
| A switch in the code for each rule | Argued. It needs no rebuild, but ships the means to lose money, and clutters the lines that matter most. |
| Mutate every operator, as `cargo-mutants` does | Argued. It would make thousands of builds, and its results would name lines and not rules. It was [run later](cargo-mutants.md), and found rules that nobody had listed. |
| **One named substitution for each rule** | Built. It ignores spacing, and stops with an error unless it matches exactly once. |

## What it showed

A test of its own crate fails for each of the 76 rules. The simulator, in 300 seeds, notices 43. What it misses is of three sorts:
rules that cost only time or memory when broken, rules of `init` and of old disks that need a fault which it rarely or never makes, and a few
races too narrow for 300 seeds. So both layers are needed. The stories in `core/shard/tests/protocol` run real leaders and coordinators
with no Raft, in about a second, and each ends with a check for leaked intents, records, waiters and memory.

Five rules at first had no test that failed:

- `confirm_leader` and `lookup_confirmed` each had a story that passed for the wrong reason. The reader's clock had seen the
  successor's commit, so the deposed leader needed a new ceiling, and could not log one.
- `history_ends` had a story in which the second round hid the missing versions.
- `blank_replica` and `strict_waits` had none.

Two rules of the design have nothing to take out, because what they guard is not built: the horizon behind `EXPIRED` (receipts are kept
for ever), and that a pinned snapshot is taken at the highest shard clock. Raft's own rules and the checksums belong to libraries.

## The rules

The figures are from before sets and expiry were added. A dash means that the simulator does not run that code.

**1. An attempt takes effect at most once.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `prepare_once` | a Prepare that comes after its Resolve is ignored | `a_prepare_that_comes_again_after_its_resolve_is_ignored` | 2 | 24 |
| `decide_once` | a Decide obeys an existing record | `a_decide_that_comes_again_obeys_the_record` | 5 | 246 |
| `refusal_logged` | a refused Decide leaves a record | `a_refused_decide_stays_refused_when_its_guard_comes_true` | 1 | 17 |
| `push_logged` | a push leaves a record | `a_decide_that_comes_after_a_push_commits_nothing` | 4 | 164 |
| `anchor_floor` | an anchor refuses attempts born below its floor | `an_anchor_refuses_a_decide_that_it_has_forgotten` | 4 | 62 |
| `participant_floor` | so does a participant | `a_participant_refuses_a_prepare_that_it_has_forgotten` | 2 | 2 |
| `checkpoint_floor` | a successor keeps the floor | `a_successor_keeps_the_floor` | 2 | 6 |
| `receipt_claimed` | an ID is claimed like a key | `a_fence_waits_for_an_attempt_that_has_claimed_the_id` | 1 | 49 |

**2. A missing transaction record is not an answer.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `keep_record` | a commit's record stays until every participant has resolved | `a_record_outlives_the_floor_until_every_participant_has_resolved` | 2 | 57 |
| `record_beats_floor` | a record that exists wins over the floor | `a_record_outlives_the_floor_until_every_participant_has_resolved` | 1 | 17 |
| `too_old_is_doubt` | a coordinator concludes nothing from "too old" | `too_old_leaves_a_coordinator_without_an_id_in_doubt` | 1 | 21 |
| `too_old_told` | an anchor that finds a Decide too old tells the participants | `an_attempt_that_is_too_old_does_not_make_the_next_one_so` | 1 | 0 |
| `too_old_logged` | a participant acts on "too old" only through its log | `too_old_aborts_an_intent_only_through_the_log` | 1 | 0 |

**3. "Undecided" has limits.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `undecided_arrival` | "undecided" serves only readers that came before the lookup | `undecided_is_no_answer_for_a_reader_that_came_after_the_lookup` | 1 | 27 |
| `undecided_serial` | and only if it answers this lookup | `an_old_undecided_is_no_answer_to_a_new_lookup` | 1 | 3 |
| `undecided_timestamp` | and the anchor then commits only above the reader | `an_undecided_attempt_commits_above_the_reader_that_passed_it` | 1 | 3 |
| `lookup_ceiling` | and so does the anchor's successor | `an_anchors_successor_honours_its_lookups` | 1 | 0 |
| `lookup_confirmed` | only a confirmed leader says it | `a_deposed_anchor_does_not_say_undecided` | 1 | 0 |

**4. Guards and watches hold their keys.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `guard_intent` | a key that is only guarded or watched gets an intent | `a_key_that_is_only_guarded_or_watched_is_held_too` | 1 | 89 |
| `watch_eviction` | WATCH notices a deleted key that has left the cache | `a_watch_notices_a_key_that_came_and_went_though_nothing_of_it_is_left` | 1 | 3 |
| `watch_election` | or that an earlier leader deleted | `a_watch_notices_a_key_that_came_and_went_though_nothing_of_it_is_left` | 1 | 5 |
| `escrow_holders` | a shared add keeps pending guards true | `an_add_waits_rather_than_break_a_pending_guard` | 2 | 4 |
| `anchor_escrow` | so does the anchor's own add | `an_add_waits_rather_than_break_a_pending_guard` | 1 | 31 |
| `field_meets_key` | a field conflicts with its whole key | `different_fields_do_not_conflict_but_the_whole_hash_does` | 1 | 135 |

**5. A failed guard is a read.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `guard_confirmed` | a failed guard needs a confirmed leader | `a_deposed_leader_fails_no_guard` | 1 | 1 |
| `guard_committed` | and committed state | `no_guard_fails_on_a_write_that_may_yet_be_lost` | 1 | 2 |

**6. A new leader starts after the old one.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `own_term` | a leader commits an entry of its own term before it serves | `a_disk_that_looks_restored_loses_no_commit` | 4 | 50 |
| `ceiling` | a successor starts above the read ceiling | `a_successor_commits_above_what_its_predecessor_read` | 2 | 4 |
| `above_commits` | and above every commit | `a_successor_commits_above_its_predecessors_commits` | 1 | 0 |

**7. A shard without a majority poisons no other.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `fresh_shards` | no Prepare leaves until every shard has been heard from | `a_transaction_for_a_lost_shard_takes_no_keys_on_the_others` | 2 | 0 |
| `fresh_anchor` | no Decide goes to an anchor that has gone quiet | `no_decide_goes_to_an_anchor_that_has_gone_quiet` | 1 | 0 |
| `let_go` | keys are not held while a silent participant is waited for | `keys_are_let_go_while_a_silent_participant_is_waited_for` | 4 | 0 |
| `stuck_keys` | keys held for a lost anchor are refused at once | `keys_held_for_a_lost_anchor_are_refused_at_once_and_the_rest_are_served` | 1 | 0 |
| `suspicion` | an intent is pushed though nobody wants its keys | `a_dead_coordinators_attempt_is_settled_unasked_though_its_anchor_dies_too` | 9 | 86 |

**8. One cluster, and old disks.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `other_cluster` | frames from another cluster are refused | `nothing_reaches_another_cluster_or_an_addresss_new_owner` | 1 | – |
| `init_silent` | init waits for every known peer | `init_waits_for_enough_nodes_and_for_every_known_peer` | 3 | 0 |
| `init_member` | init is refused by a member | `racing_inits_crashes_and_lost_messages_never_make_two_clusters` | 1 | 0 |
| `init_claims` | init commits only once every node has granted its claim | `racing_inits_crashes_and_lost_messages_never_make_two_clusters` | 1 | 0 |
| `blank_replica` | a replica with no log does not vote | `a_replica_without_a_log_does_not_vote_even_after_its_silence_has_ended` | 1 | 0 |
| `old_mark` | old disk: the planner remembers a higher mark | `an_old_disk_is_found_out_even_by_a_later_planner` | 1 | 0 |
| `old_testimony` | old disk: a leader remembers an entry that it lacks | `a_leader_proves_a_disk_old` | 1 | 3 |
| `old_heartbeat` | old disk: a heartbeat shows the same | `a_heartbeat_proves_a_disk_old_when_the_inquiry_goes_unheard` | 1 | 0 |
| `silent_at_first` | a restarted replica is silent until cleared | `a_restarted_replica_votes_in_no_term_that_has_begun` | 5 | 1 |
| `cleared_by_leader` | a current leader's word clears it | `a_restored_disk_is_cleared_though_the_voters_that_it_lists_are_gone` | 1 | 0 |
| `cleared_by_all` | so does the word of all the others | `a_whole_group_restarts_within_a_second` | 3 | 1 |
| `restored_waits` | a disk that looks restored waits for a missing witness | `a_restored_disk_waits_for_the_only_witness` | 2 | 2 |
| `ordinary_restart` | any other takes part after a short wait | `one_dead_and_one_restarted_replica_do_not_stop_the_group` | 8 | 79 |
| `witnessed_log` | it supports no log worse than a witness's | `a_disk_that_looks_restored_loses_no_commit` | 2 | 0 |

The rules on evidence and incarnations came later, and are in [old-disks](old-disks.md#each-rule-has-a-test-that-fails-without-it).

**9. A bad disk stops its replica.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `failed_sync` | a failed sync is never answered | `after_a_failed_sync_nothing_is_acknowledged_or_changed_until_the_disk_is_opened_again` | 1 | – |
| `torn_tail` | damage to acknowledged writes is not taken for a torn tail | `a_bad_write_with_a_good_one_after_it_is_damage` | 5 | – |

**10. A load replaces nothing newer.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `stale_load` | a loaded field does not replace one written meanwhile | `a_slow_load_does_not_replace_fields_that_were_written_meanwhile` | 2 | 177 |
| `evict_stored` | a key stays until the engine has its last write | `a_key_stays_in_memory_until_the_engine_has_its_last_write` | 1 | 64 |
| `shed_stored` | so does a field | `a_busy_hash_sheds_fields_but_none_that_the_engine_is_behind_on` | 1 | 0 |

**11. Every queue has a cap.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `cap_requests` | a coordinator's requests are capped | `a_full_coordinator_refuses_at_once` | 1 | 0 |
| `cap_held` | so are those that wait for a leader | `only_so_many_requests_wait_for_a_lost_shard_and_they_crowd_out_no_others` | 1 | 0 |
| `cap_writes` | so are a shard's parked writes | `a_shard_parks_only_so_many_writes_and_reads` | 1 | 0 |
| `cap_reads` | and reads | `a_shard_parks_only_so_many_writes_and_reads` | 1 | 0 |
| `cap_queue` | and each key's waiters | `a_keys_queue_is_capped` | 1 | 0 |
| `cap_pushes` | and each sweep's pushes | `a_new_leader_pushes_what_it_inherits_a_few_at_a_time` | 1 | 0 |
| `cap_entry` | and the Resolves in one log entry | `resolves_that_arrive_together_make_no_entry_too_large_to_send` | 1 | 0 |
| `settling_not_shed` | settling goes on while new writes are refused | `a_full_disk_refuses_new_writes_but_settles_and_reads` | 1 | 0 |

**Nothing leaves before the log has it.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `hold_replies` | Prepared and Decided wait for the log | `a_participant_says_prepared_only_once_its_log_has_the_intent` | 4 | 147 |
| `hold_resolve` | so does Resolve | `nobody_hears_of_a_commit_before_the_anchors_log_has_it` | 2 | 36 |
| `hold_resolved` | so does Resolved | `a_participant_says_resolved_only_once_its_log_has_the_writes` | 1 | 17 |
| `hold_status` | so does a record's status | `a_push_is_answered_only_once_the_log_has_the_abort` | 3 | 20 |
| `hold_reads` | so does a read of a fresh write | `a_read_shows_no_write_that_may_yet_be_lost` | 2 | 14 |

**Snapshots.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `read_below_unlogged` | a read does not step below a commit that is being logged | `a_read_waits_for_a_commit_that_is_being_logged` | 2 | 27 |
| `confirm_leader` | a leader confirms that it leads before it answers a read | `a_deposed_leader_answers_no_read` | 1 | 9 |
| `read_raises_clock` | a read raises the shard's clock | `what_prepares_after_a_read_commits_above_it` | 3 | 5 |
| `above_participants` | a commit is above every participant's clock | `what_prepares_after_a_read_commits_above_it` | 2 | 3 |
| `second_round` | a read goes again at the newest commit reported | `a_slow_clock_reads_again_and_sees_what_was_acknowledged` | 9 | 39 |
| `second_pass_intents` | a second pass skips only the intents that must commit above it | `a_second_pass_waits_only_for_intents_that_may_commit_below_it` | 1 | 18 of 200 |
| `late_intents_count` | a reader looks up intents born after its timestamp too | `an_intent_from_the_future_is_looked_up_like_any_other` | 1 | 1 |
| `history_ends` | a read below the oldest version starts again | `a_second_round_that_outlives_the_old_versions_starts_again` | 1 | 60 |

**Wound-wait.**

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `wound` | an older waiter pushes a younger holder | `of_two_that_each_hold_what_the_other_wants_the_older_goes_first` | 1 | 0 |
| `wait` | a younger waiter pushes nobody | `a_younger_writer_waits_and_wounds_nobody` | 5 | 0 |
| `yield_to_waiters` | a request yields to older waiters | `a_stream_of_sharers_does_not_starve_an_older_writer` | 2 | 0 |
| `wake_behind` | a waiter that leaves wakes those behind it | `a_waiter_that_gives_up_lets_those_behind_it_through` | 1 | 0 |

Pinned snapshots, retention and restores came later, and had a run of their own:

| name | rule | a test that fails | tests | seeds of 200 |
|---|---|---|--:|--:|
| `pin_asks_shards` | a snapshot is pinned at the highest clock of all the shards | `a_pin_is_above_every_acknowledged_commit_whatever_the_clocks_say` | 1 | 0 |
| `pin_awaits_intents` | a pin waits for the intents that were open when it was fixed | `a_pin_waits_for_the_intents_that_may_commit_below_it` | 1 | 11 |
| `pin_holds_versions` | no version is forgotten while a pin is being made | `what_commits_while_a_pin_is_being_made_is_undone_however_long_that_takes` | 1 | 19 |
| `horizon_rises` | the horizon never falls | `a_wall_clock_that_leaps_ahead_and_back_revives_no_id_and_retires_no_new_one` | 2 | 7 |
| `horizon_logged` | a successor inherits the horizon | `an_old_receipt_is_deleted_and_its_id_never_runs_again` | 1 | 18 |
| `horizon_committed` | EXPIRED waits for the horizon to commit | `expired_is_not_said_before_the_horizon_is_logged` | 1 | 0 |
| `horizon_paced` | a wall clock that leaps does not take the horizon with it | `a_wall_clock_that_leaps_ahead_and_back_revives_no_id_and_retires_no_new_one` | 1 | 0 |
| `expired_after_holders` | an attempt that prepared in time ends before its ID is called expired | `an_attempt_that_prepared_in_time_ends_before_its_id_is_called_expired` | 1 | 0 |
| `restore_shuts_out` | a shard that is being restored serves nobody | `a_claimed_shard_stays_shut_until_it_is_finished` | 1 | 0 |

So did the shortcuts for reads, and the fixes from the simulator's later campaigns. Only the simulator notices `leader_ack_checked`: it lets a
zombie leader vouch for itself.

| name | rule | a test that fails | tests | seeds of 300 |
|---|---|---|--:|--:|
| `newcomer_awaited` | even one that joined after the copy was made | `a_restored_disk_waits_for_a_witness_that_joined_after_it_was_copied` | 2 | 0 |
| `witness_replaying` | a witness names the voters only once it has applied what is committed | `a_witness_that_is_replaying_its_log_cannot_say_who_votes` | 1 | 0 |
| `inquirer_replaying` | and the restored disk trusts its own list only then | `nor_can_a_restored_disk_that_is_replaying_its_own` | 1 | 0 |
| `promotion_replaying` | a witness that may yet apply its own promotion counts as a voter | `a_newcomer_that_is_replaying_its_promotion_is_still_a_witness` | 1 | 0 |
| `leader_ack_term` | a leader ack counts only in the leader's own term | `a_leader_ack_confirms_only_a_leader_that_has_no_successor` | 1 | 0 |
| `leader_ack_majority` | and only if the two make a majority | `a_leader_ack_confirms_only_a_leader_that_has_no_successor` | 1 | 0 |
| `leader_ack_silent` | a replica whose disk may be old gives none | `a_leader_ack_confirms_only_a_leader_that_has_no_successor` | 1 | 0 |
| `leader_ack_checked` | a leader ack is checked before the shard sees it | **none** | 0 | 2 |
| `vouched_waits` | a vouched read still waits for the log | `a_leader_ack_spares_a_read_its_round_but_not_its_wait_for_the_log` | 1 | 18 |
| `skip_raises_prepared` | a Prepared that is still held reports the highest read | `an_intent_that_is_not_yet_logged_holds_up_no_reader_and_commits_above_it` | 1 | 3 |
| `skip_only_held` | a reader passes no intent whose Prepared has left | `a_participant_says_resolved_only_once_its_log_has_the_writes` | 7 | 148 |
| `skip_not_inherited` | nor one that was inherited | `a_participant_says_resolved_only_once_its_log_has_the_writes` | 1 | 71 |
| `inherited_creation` | a key that an inherited intent creates is as old as that commit | `a_key_that_an_inherited_intent_creates_is_as_old_as_that_commit` | 1 | 0 |
| `emptied_hash` | unless it is a hash that was emptied meanwhile | `unless_it_is_a_hash_that_was_emptied_meanwhile` | 1 | 0 |
| `start_floor` | and above the floor | `a_successors_clock_starts_above_the_floor` | 1 | 0 |
| `start_births` | and above the attempts that will raise the floor | `and_above_the_attempts_that_will_raise_it` | 1 | 0 |
| `lone_voter_waits` | a restored disk that lists no other voter waits too | `a_disk_restored_to_when_it_was_the_only_voter_does_not_elect_itself` | 1 | 0 |
| `usual_lag` | a follower that is an entry or two behind may still be handed the lead | `a_leader_can_leave_under_a_steady_load_though_no_follower_keeps_entries_in_memory` | 1 | 0 |
| `joint_left_twice` | a change of voters is over only once a majority has saved that it is | `a_group_that_is_reported_to_have_grown_to_three_can_lose_its_leader` | 1 | 0 |
| `earlier_occupant` | decommission speaks of an address's present occupant | `decommission_is_not_done_because_an_earlier_node_at_that_address_has_left` | 1 | 0 |
| `done_in_touch` | and says that it has left only from a map that is current | `nor_does_a_node_say_so_that_may_have_missed_the_newcomer` | 1 | 0 |

Five later rules, of the transferee and of vast hashes, were tried on 300 seeds each: see [leader transfer](hand-over.md#tests).

## Fuzzing

`tools/simulator/src/fuzz` feeds a live one-node cluster Redis commands and raw bytes, forged peer messages, and restarts on garbled rows
and records. It forges messages with a serde deserializer that makes values up, so a new message is covered the day that it is added.
A panic, a worker that spins, or holding over 256 MiB fails it. Each build runs 2,000 seeded inputs, and `fuzz/` gives the same function to
libFuzzer. What it found is in [bugs.md](../bugs/simulator/first-seeds.md).

libFuzzer ran only 30 to 50 inputs a second on a busy machine, since each forms a cluster and lives for seconds. In over 30,000 inputs it
found nothing that seeded inputs had not. Frames, log files and Raft messages between live replicas are garbled by their own crates' tests.

A peer that lies is not tolerated, only survived: it can make answers wrong, or stop the cluster with a timestamp just under the limit.
Peers must be authenticated.

## Changes to fault tests, checked afterwards

When a fault test is itself wrong, what replaces it must be as strict. Each such change was read again by someone who had not made it.

| change | verdict |
|---|---|
| The simulator waits a second for the last commit to reach a checkpoint | The test was wrong, and `Durable` is unchanged. The second now counts against the limit on recovery. |
| `WATCH` on a missing key may fail falsely | Weakened: any commit anywhere excused it. Now only a deletion, or a commit and an election, on that key's shard. |
| A node with a good disk may wipe it if it holds nothing | Weakened, and it hid a real bug. Undone, and the bug is fixed. |
| Clusters founded on one or two nodes lose no disks and have no drills | Weakened for those that have grown. They have both again once every group has three voters. |
| Clients in the calm back off | Weakened: a lighter load, and up to 75 seconds for a limit of 60. Undone. |
| A joining node gets two addresses, both of members | An address that is decommissioned does strand a joiner, but one address went untested. It gets one again, and is restarted if a node retires before it has joined. |
| A decommission is asked for until it is done, and only of members | As strict. |
| Placement's `form()` first waits for the planner's first map | As strict: the same ten seconds, and one more condition. |

With all of that restored and the bug fixed, seeds 0 to 15,000 passed. The livelock that backing off had hidden needs a `floor_lag` of
10 ms, far below any request's life. It was [fixed later](../bugs/simulator/first-seeds.md#one-late-transaction-made-every-retry-late).

A second reader then went over those repairs, found them as strict as the originals, and checked what had changed since. The harness of real
processes was committed only after its changes, so there the verdict is on what it asserts now.

| change | verdict |
|---|---|
| Removing a set's member, or giving a key a past expiry, also excuses a false `WATCH` | Needed, but any such step excused it, even one that deleted nothing. Now some key of that shard must really have gone. |
| `bad-disks` flips 1,000 bits, and single flips moved to `mixed` | As strict. A bit in an entry that nobody needs cannot be noticed. `mixed` checks every answer after one, and storage's tests check that one which is read is reported. |
| Settlement is read from `INFO` and not from `status` | The limit is the same, but those counts can be 250 ms old, and a zero from before the Prepares would have passed. The scenario now waits that out, within the limit. |
| Crowds are one thread, and the storm's steady traffic does not wait for answers | As strict, and a heavier load. Each request is still held to 3 seconds, and a silence fails. |
| The dead coordinator's clients first commit once | As strict. It only makes sure that the Prepares leave. |
| The coin sum of `workload check drop` | The check was wrong. It is still exact, and a test shows that it catches one unit. |
| Crashes are timed by the run's own seconds | As strict, and the fault can no longer miss the run. |
| `toolarge` blames clause 0 | As strict: an exact reply, and no one clause is at fault. |
| The flood of guesses is judged by threads' CPU | Weakened: a third of the guessers, pausing, half the trades, and no check that logins do not queue behind them. The first test is back, beside the new one. |
| A simulated calm ends only on a `status` whose live nodes are the ones running | One more condition, and the same limit. A [third reader](independent-check.md#changed-fault-tests-read-by-someone-else) agrees. |

A fourth reader checked the last few.

| change | verdict |
|---|---|
| Two transcripts expect a connection's first read to go alone (81fc85c), and a step's new name (8c4ebe1) | As strict: the same commands and the same bytes in reply, and one more exchange. |
| The simulator counts `Stop::Foreign` as giving up a disk (217cf3d) | As strict: the same event under a new name. But on a spoiled disk it was excused and the disk erased, where a real node stays down. Now it always fails the run. |
| The story of paced catching up (0a1f8d1) | It replaced nothing, and other stories write the same rows as before. It fails both with no pacing and with pacing that never lets up. |

A fifth read every change to an existing test from e05b7ab to 88d49ff, and planted faults where in doubt.

| change | verdict |
|---|---|
| The story of a hash too large to expire, and the mutant `reprieve`, were removed (288ee7f) | **Weakened, and it hides a fault.** Put back, the story fails: see [bugs](../bugs/simulator/first-seeds.md#a-hash-too-large-to-expire-kept-its-leader-busy). Neither is restored yet. |
| Replication's rig passes the lead as soon as a transferee is chosen | It keeps the old limits, but was weaker in one place: a leader with a stalled log could wait 4 s for its transferee, and no test of the crate failed. Now `a_leader_whose_log_stalls_does_not_wait_for_its_transferee` does. With transferees never ready the random faults pass too. |
| The excuse for a false `WATCH` dates an election by its term's first entry, and not by the reading of the ledger | The test had become wrong, since a transferee reads its ledger earlier: the old rule fails 3 of 300 seeds. The new one also counts a winner that never serves. But with false failures planted both catch the same 53 seeds, and the old rule only one more, which is among those 3. |
| A backup's receipts are judged page by page (b4651ae), from their very start (83f0550) | The first alone let a backup begin too late. Together they are as strict. Of 60 seeds, a late start fails 20 and a lost entry 11; with pages of 8, an early end fails 10 and a bookmark that skips 7. |
| `random_checkpoints_read_back_like_a_map` sends `DeleteAll` only to even groups | As strict: the odd ones keep the old mix, which stays in the stage. It passes with all groups too, and fails if the stage is not spilled first. |
| The tests of `coalesce` moved to `run.rs` | Stricter: the same cases, within a run and across merged ones, and a large value. |
| The caches settle at 182 MiB, and not 200, in `memory.rs` | As strict. The aim fell from 700 MiB to 672, and the tolerance is the same. |
| `a_record_cut_short_...` records the largest bundle, and `--never-grown` is followed by a kill | Stricter. |
| One of two generators that share a run uses `--async` | As strict: the same assertions, and the other and the later run are as before. |
| Seven mutants were reworded | As strict: each takes out the same rule, and a story fails for each. |
| Rigs share `Change::apply`; the simulator adds `StrictOrder`, `PEEK` and a race, and never excuses `Stop::Foreign` | As strict or stricter. The workload's checks only moved. |
| Tests of users failed on a starved machine | No test was changed. The [system was](../bugs/simulator/first-seeds.md#on-a-busy-node-no-password-could-be-changed). |

## Sorted sets, scripts and pub/sub

Their 13 rules were taken out with 80 seeds each. Twelve were noticed, by 1 to 37 seeds, and five of those by a short test too. Nothing noticed `script_retry_reads_again`, so it now has a test of its own.
