# Bugs that tests found

This is the list of bugs that have been fixed, oldest first. Each has its symptom, its cause, its fix and the test that guards against it. [Known bugs](../../../docs/known-bugs.md) lists those that are open.

## `init` gave way to a rival that was already dead

- **Symptom:** a founder crashed midway, the next `init` was refused with "another init is under way", and no cluster formed.
- **Cause:** a node gave up its own `init` on receiving any claim, and the dead founder's claim was still on its way.
- **Fix:** it grants the claim and carries on; its canvass then finds out whether that founder is still trying.
- **Guard:** placement's `a_founder_may_crash_or_lose_its_disk_at_any_moment`.

## Leaders stayed uneven after a restart

- **Symptom:** one worker thread led three shards and another one, for ever.
- **Cause:** the two shared no shard, and the planner considered only single handovers.
- **Fix:** it searches for a chain of handovers. Two smaller faults of balance are in [placement.md](../../decisions/placement.md).
- **Guard:** placement's `a_short_absence_moves_leaders_but_no_replicas`.

## A restored disk was vouched for before it had caught up

- **Symptom.** Simulator: an acknowledged `ADD` vanished, and a later transaction ran as if the key were missing.
- **Cause.** A node restored from a copy heard from both other replicas and broke its silence. From then on only its memory
  stopped it from voting for a log shorter than the best that it had been told of, yet the node already cleared the disk's
  "restored" flag. It crashed, came back looking like an ordinary restart, gave up on the paused replica that alone held
  the commit, and elected the stale one.
- **Fix.** The flag is cleared only once every replica's own log has outgrown its witnesses' (`Report::vetted`).
- **Test.** In a storm, the simulator crashes every restored node at the moment that it vouches for its disk.

## A dead shard's queue made healthy shards refuse

- **Symptom.** Simulator, lost-majority drill: a write to a shard with a leader and a majority got `UNAVAILABLE` at once.
- **Cause.** A write waits for a leader ping if its shard has been quiet, and that wait shared one cap with the requests that
  were waiting for a leaderless shard. The dead shard filled it.
- **Fix.** The cap turns a request away only once its own shard has ignored a leader ping to all its replicas.
- **Test.** The coordinator's `a_full_queue_refuses_only_requests_for_a_silent_shard`.

## A shard refused every write for hours after an election

- **Symptom.** Simulator, clocks hours apart: after a failover one shard answered every Prepare with "too old", for ever.
- **Cause.** The floor is raised from the births of aborted attempts, which are in neither the ceiling nor the highest commit.
  When the node with the fast clock restarted with a slow one, no clock in the cluster was above the floor any more.
- **Fix.** A leader that refuses an attempt as too old first raises its clock to the floor, and its reply carries that. That still refused
  the first attempt, and seed 29565 later showed a write with no ID getting `UNKNOWN` from a healthy shard, five seconds after the election.
  Now a leader starts its clock above the floor, and above the inherited attempts that will raise it.
- **Test.** The two in `core/shard/tests/gc_threshold.rs`.

## A copy to a lost disk blocked its own repair

- **Symptom.** Simulator: `decommission` waited for ever with "1 replicas left to move".
- **Cause.** The replica was being copied to a node that then lost its disk. That copy still counted against its leader's
  limit of copies at once, so the repair that would have replaced it never had a turn.
- **Fix.** Copies to nodes that are gone, or to replicas that are lost, do not count, nor do the others of the same move.
- **Test.** Placement's `a_copy_that_cannot_finish_does_not_hold_up_its_own_repair`.

## A new leader and a half-copied follower waited for each other

- **Symptom.** With the old leader dead in mid-snapshot, the other two replicas elected a leader that never committed anything.
- **Cause.** It would offer a snapshot only after committing in its own term, and needed that follower to do so.
- **Fix.** It offers the rows that it has. A follower that finds them too old says what is committed.
- **Test.** Replication's `a_snapshot_survives_a_crash_at_both_ends` and `a_leader_with_older_rows_than_an_empty_followers_log_still_fills_it`.

## A crashing leader kept winning the lead back

- **Symptom.** A replica that crashed whenever it led was elected 52 times in a minute.
- **Cause.** A restarted replica campaigns early, so that a whole cluster restarts quickly, and beat the healthy ones to it.
- **Fix.** It goes last if another replica is fit and has as good a log.
- **Test.** Replication's `the_lead_is_not_pressed_on_a_replica_that_keeps_dying`.

## No log was good enough for a restarted replica

- **Symptom.** Replication's random faults, seed 1292: every replica was up and none was ever elected.
- **Cause.** A witness told a restarted replica of entries that it had not yet synced, and lost them in a crash. The replica went on
  refusing every shorter log.
- **Fix.** The shortest log that a witness has reported is the one that counts.
- **Test.** Replication's `a_witness_is_not_held_to_entries_that_it_never_wrote`, and the story after it.

## A draining worker spun

- **Symptom.** Simulator, about one seed in twenty: after SIGTERM, worker 0 asked for turn after turn with no input.
- **Cause.** It made a bulletin of its replicas on every turn, so as to notice the end of the drain at once. The age of the oldest intent
  made every bulletin differ from the last, and passing one to the agent is itself a reason for another turn.
- **Fix.** A bulletin is made early only when the answer to "has it drained?" changes.
- **Test.** The simulator fails any seed in which a worker takes 2,000 turns in a row without input.

## A restored replica stayed silent for ever after its group had moved

- **Symptom.** Simulator: a shard stayed short of a replica, which kept asking a healthy leader whether its disk was old.
- **Cause.** It believed a leader only with a majority of the voters listed on its own disk, and those had since been dropped.
- **Fix.** A leader's testimony names the present voters, and the majority is counted among those.
- **Test.** Replication's `a_restored_disk_is_cleared_though_the_voters_that_it_lists_are_gone`.

## One lost disk just after a move stopped a shard for good

- **Symptom.** Simulator: two of a shard's three replicas were up, with all its data, and never elected a leader.
- **Cause.** The old voter was dropped as soon as the *leader* had applied the end of the joint change. The followers had that
  entry but had not saved that it was committed, so after a restart they still needed a majority of the old voters: the
  dropped one, or the leader, whose disk was lost.
- **Fix.** Old voters become learners and are removed by one more entry, and logging that entry saves the commit index.
  A move counts as done only then.
- **Test.** Replication's `a_move_that_is_reported_done_needs_the_old_voters_no_more`.

## `workload check drop` reported coins missing that were not

- **Symptom.** The first crash test with a drop, and a run with no faults at all, each came up short by a multiple of 6 coins.
- **Cause.** The check was wrong, not the store. It valued the stock that was *left* at its price, but a purchase lowers
  wallet and stock together, so each sale counted as a loss twice.
- **Fix.** A stock counter accounts for the coins paid for the units that have *gone*. The sum must still be exact.
- **Test.** `the_checks_of_drop_and_swap_catch_each_kind_of_damage` and `all_three_workloads_share_a_cluster_and_check_clean`.

## Clients that asked for large values and never read them stalled everyone else

- **Symptom.** 200 connections each pipelined 1,000 `GET`s of a 1 MB value and read nothing. The node grew to 1.76 GB, and
  another client's `INCR` took 3.1 s.
- **Cause.** Pipelined reads are merged, up to 128 to a request. The cap on unsent output is checked between requests, so each
  connection could order 128 MB of replies at once.
- **Fix.** A session merges 8 reads at first, and then as many as would fill its output, judging by the last reply. The same
  abuse now peaks at 0.78 GB and 1.1 s: better, not solved, since replies on their way to a session are not yet budgeted.
- **Test.** The session's `only_small_reads_are_merged_widely`.

## A leader with no rows could not fill an empty follower

- **Symptom.** Simulator, 4 seeds in 100,000: two of a shard's three replicas were up, one was elected, and nothing ever committed.
- **Cause.** The follower had crashed halfway through a snapshot, so it took no entries. The leader's engine had never been
  flushed, so after its own crash it was back at the group's origin, and from there it offered no snapshot.
- **Fix.** It records the origin in its engine and offers that. The follower takes it, or says what is committed.
- **Test.** Replication's `a_leader_with_no_rows_yet_still_fills_an_empty_follower`.

## One node was in a shard's target twice

- **Symptom.** Simulator, 2 seeds in 100,000: `decommission` never finished.
- **Cause.** A node whose replica is damaged may take a new one. The planner gave it one in place of the *leaving* node's,
  and left the damaged one in the target, where it no longer counted as lost and could never catch up.
- **Fix.** A lost replica makes room on its node only as it leaves the target.
- **Test.** The simulator fails any seed in which a map names a node twice in one target. Placement's `a_node_with_a_damaged_replica_is_not_given_a_second_in_place_of_a_leaving_nodes` is a story for it.

## Two large hashes kept each other from loading

- **Symptom.** Found by reading, then shown by a story: with a full cache, `DEL` or `HGETALL` of two hashes of over 1,024 fields loaded
  them in turn for ever. As an intent, it would never have resolved.
- **Cause.** While a request waited for its second hash, the cache shed the first one's fields to make room.
- **Fix.** A request that waits for any load keeps all of its keys from shedding.
- **Test.** The shard's `two_hashes_that_overflow_the_cache_together_do_not_shed_each_other_for_ever`.

## A client could make a log entry too large to send

- **Symptom.** Found by reading, then shown by stories: entries had no upper bound, and peers drop a message over 64 MiB. A shard that
  logged one could commit nothing more, and if it came from an intent, neither could any successor.
- **Cause.** Three ways round the cap on a batch. Deleting a hash logs a row for each field. `HSET` names its key once, but each field's
  step and row repeats it, so 1.5 MB of request could become 500 MB. And the cap was checked only as writes arrived, not for Resolves or
  for parked writes, which come in bursts.
- **Fix.** A transaction may change 32 MiB in a shard, and a request's keys are counted once a step. A woken write that finds the batch
  full is sent back, and a Resolve waits for the next batch, ahead of new work.
- **Test.** The last three stories in `core/shard/tests/protocol/limits.rs`, and `a_request_at_a_limit_runs_and_one_beyond_it_is_refused_by_name`.

## What the fuzzer found

None of these could be caused by a client. The tests are `tools/simulator/tests/fuzz.rs`.

| input | symptom | fix |
|---|---|---|
| a timestamp near 2^64 | the clock saturated, every attempt had the same name, and the worker spun | a timestamp of 2^63 or more does not decode, and no clock starts above 2^62 |
| a reply with too few outputs | panic while dealing them to the commands | they are counted first, and the client hears `UNKNOWN` |
| a hash reply that claims 2^63 fields | overflow in the RESP writer | the count is bounded by the bytes |
| a newer map with fewer shards | index out of bounds in the routes | it is not adopted |
| a map that says a node has left, and then one that does not | the worker spun on a deadline that had passed | it leaves all the same |
| a stored map that names unknown nodes, or no shards | panic in the planner or the routes | the node stops with "cannot read" |
| a ledger page that repeats a record | failed assertion on election | the same |

## A late report from a lost disk evicted its successor

- **Symptom.** Simulator, 4 seeds of about 21,000: a node that had just joined with a good disk was told to wipe it. It held nothing yet,
  and the check had been relaxed to excuse that.
- **Cause.** An address belongs to whoever speaks from it. The lost disk's last report arrived 1.5 s late, while the newcomer was quiet.
- **Fix.** A speaker takes an address only with a report from after the other node joined. The check is strict again.
- **Test.** Placement's `a_late_report_from_a_lost_disk_does_not_evict_its_successor`.

## The console showed a sixtieth of the reads

- **Symptom.** 320 reads a second on the page, while the load generator counted 20,000.
- **Cause.** It counted snapshots, and a session merges a pipeline's reads into one.
- **Fix.** The coordinator also counts the values read, and the console shows those.
- **Test.** `test_metrics_count_exactly_what_happened` in `clients/tests`.

## `status` could not reach a busy secure node

- **Symptom.** On an overloaded machine, `tallyport status` over TLS said "Connection timed out" of a node that was up.
- **Cause.** The client's second for connecting also had to cover the TLS handshake, which needs the node's own CPU.
- **Fix.** With TLS, connecting gets as long as a reply does.
- **Test.** `a_user_reaches_only_its_own_keys_and_no_admin_command` found it, and does so only under such load.

## `EXPIRETIME` rounded the latest times down

- **Symptom.** `scripts/redis-compare`: for a key that expires at the greatest 64-bit millisecond, one second less than Redis.
- **Cause.** The half second that rounds to the nearest was added with saturation.
- **Fix.** It is added without a sign, where it cannot overflow.
- **Test.** `clients/tests/test_same_as_redis.py`, which draws that time.

## A full disk was refused as a lost majority, or not named at all

- **Symptom.** Fault harness, `full-disk`: with real file systems filled, writes got a plain `UNAVAILABLE`, and the log said nothing.
  Giving the refusal a name of its own did not help: in 90 seconds no client ever saw it.
- **Cause.** Three things. A Decide is refused by a logged record, which a full disk cannot write. The ballast that should have left room
  was laid only after the log's first stride (24 MiB there), so a young node had none. And replicas that cannot write at all lose their leader.
- **Fix.** A leader, or a replica that knows none, tells coordinators `DiskFull` without logging anything, and they refuse for it, which also
  keeps retries from eating the reserve. The ballast is laid after 1 MiB. The node logs when its disk fills and when it has room again.
- **Test.** `full-disk`, which also takes the space that the ballast gives up.

## A damaged replica was rebuilt in silence

- **Symptom.** Fault harness, `bad-disks`: a bit was flipped in a node's log, the cluster became healthy, and nothing showed that it had been noticed.
- **Cause.** Damage that only one replica meets rebuilds only that replica, and that path logged nothing. An operator would never learn of a failing device.
- **Fix.** A warning that names the shard and the fault.
- **Test.** `mixed` flips single bits and checks the repair. Nothing checks the warning.

## Balancing moved healthy leaders in the middle of a failover

- **Symptom.** Fault harness, `failover-storm`: 7 or 8 elections for 4 lost leaders.
- **Cause.** Two seconds after a death the planner counted the successors, found them uneven, and handed over *other* shards, at the height of the backlog.
- **Fix.** No leader transfer for balance until 9 seconds after a node is found to be down. The storm then has 4 elections.
- **Test.** Placement's `no_healthy_leader_is_moved_just_after_a_failure`.

## A slow leader was given up, which made it slower

- **Symptom.** Fault harness, `failover-storm` on a machine short of CPU: thousands of replies after more than 3 seconds, and 11 elections for 4 lost leaders.
- **Cause.** Turns grew longer than the coordinators' fixed timeouts, so they abandoned work that was merely queued, and sent it again.
- **Fix.** More patience for a leader that was wrongly given up, and a deadline that leaves more slack. The figures are in [failover-storm.md](../../decisions/failover-storm.md).
- **Test.** `failover-storm`, but only where CPU is short.

## A restored disk did not wait for a witness that it had never heard of

- **Symptom.** Simulator, a seed that a change of timing brought to light: two logs committed different entries at one index.
- **Cause.** A disk was restored to a time before the third replica joined. Every voter that *it* listed answered, so it took part, and elected
  a log that lacked what it had committed with the newcomer.
- **Fix.** Every witness now names its voters, and those named by the one with the best log must answer too. That was not enough: see
  the next entry.
- **Test.** Replication's `a_restored_disk_waits_for_a_witness_that_joined_after_it_was_copied`.

## Large replies took a node past `--memory`

- **Symptom.** On a busy machine, 200 clients that pipelined `GET` of a 1 MiB value took a node with `--memory 256MiB` to 342 MiB.
  Other clients' trades sometimes got `UNKNOWN` meanwhile.
- **Cause.** A connection's first four reads went as one request, so each reply was 4 MiB, twice the gate that is meant to bound them.
  And a read that is slow is sent again, while a link would queue 64 MiB of replies, copies included.
  The first guess was the allocator, but with its purge delay at 0, or without huge pages, the leader still reached 265 and 356 MiB.
- **Fix.** A connection's first read goes alone, and a link with 8 MiB unsent drops replies to reads. The two were measured together,
  in three alternating runs: the leader's peak fell from 289, 385 and 326 MiB to 123, 123 and 116.
- **That was not all.** The test failed again, at 265 MiB. Pausing the other nodes for moments showed that *they* grew, and not the leader.
  A read that timed out got a short `OVERLOADED`, which its session took for the size of the value, and so it merged all the rest
  into replies of up to 32 MiB. Now only values count. With pauses the greatest peak was 207, 110 and 282 MiB before, and at most 136 in nine runs after.
- **Nor was that:** see [below](#one-mget-could-ask-for-32-mib-from-every-shard).
- **Tests.** `clients_that_ask_for_gigabytes_and_read_nothing_leave_memory_within_its_bound`, `a_refusal_is_not_taken_for_a_small_reply`.

## `status` said HEALTHY while every write was refused

- **Symptom.** Found by following the runbook: with two of three disks full, the verdict was `HEALTHY`. With one, it was `DEGRADED` with no cause given.
- **Cause.** A full follower showed only by falling behind. Once a majority is full nothing is written, so nobody is behind.
- **Fix.** A node's report says that its disk is full. Its replicas then count as short, and the verdict says why.
- **Test.** `a_cluster_whose_disks_are_all_full_is_not_healthy`.

## A restored disk believed witnesses that were still replaying their logs

- **Symptom.** Found by reading, then shown by three stories, each of which lost an acknowledged commit. No seed had.
- **Cause.** A replica's membership is as of its last *applied* entry, and a restart takes that back to the engine's last flush. Until it had
  replayed its log, a witness named the voters from before a move, the restored replica trusted its own such list, and a newcomer that held
  the only copy of a commit said that it was a mere learner, whose log need not be matched.
- **Fix.** Nobody names or trusts a list of voters while it has committed entries to apply, and until then a witness counts as a voter.
  A promotion that is logged but not known to be committed needs no rule: [old-disks.md](../../decisions/old-disks.md) says why.
- **Test.** Replication's `a_witness_that_is_replaying_its_log_cannot_say_who_votes` and the two stories after it.

## A disk restored to when its node was alone started a second cluster

- **Symptom.** Simulator, seed 22970: an item was sold twice. For a second, two leaders of one shard both acknowledged commits.
- **Cause.** The cluster had been founded on one node and had grown to three. That node's files were put back from before the growth. They listed
  no other voter, so "every other voter has answered" was true at once, and it elected itself.
- **Fix.** A disk that looks restored needs the word of at least one other voter, or the operator's: `--never-grown`.
- **Test.** Replication's `a_disk_restored_to_when_it_was_the_only_voter_does_not_elect_itself`.

## `decommission` said "done" of an address's earlier occupant

- **Symptom.** Found by reading, then shown by a story: a node that still held replicas was said to hold nothing.
- **Cause.** The map remembers nodes that have left. Of two with one client address, one gone and one leaving, the answer was about whichever
  had the lower ID. And a node that was cut off answered from a map that lacked the newcomer.
- **Fix.** A node that has left is considered last, and "done" comes only from a node that is in touch with the planner.
- **Test.** Placement's `decommission_is_not_done_because_an_earlier_node_at_that_address_has_left`, and the story after it.

## `WATCH` failed on a key that existed and had not changed

- **Symptom.** Simulator, seed 39194. Nothing was lost: a transaction was aborted for a reason that never held.
- **Cause.** A new leader dates a missing key at its shard's highest commit, since it keeps no tombstones. An inherited intent then created
  the key at an earlier timestamp, and the key kept the later date.
- **Fix.** The intent has held the key since before its commit, so the key takes that commit's date. The one exception is a hash whose last
  field was deleted while the intent held another. That is now logged beside the intent, and goes with it.
- **Test.** The shard's `a_key_that_an_inherited_intent_creates_is_as_old_as_that_commit`, and the story after it.

## `WATCH` missed a field that came and went in one transaction

- **Symptom.** A simulator seed: a watch passed although a later transaction had set a field of its key and deleted it again.
- **Cause.** The hash did not exist, another of its fields was under an intent, and the leader then changed. A commit that leaves a hash missing
  logs its time for such intents, but only did so if the key had history, and this commit has nothing to undo. The new leader dated the key by the intent's older commit.
- **Fix.** The time is logged for every missing key that the commit wrote.
- **Test.** The shard's `or_a_missing_hash_to_which_one_transaction_added_a_field_and_took_it_away`.

## A hash too large to expire kept its leader busy

- **Symptom.** Found by reading: ten times a second, and for each request that named it, the leader went through the whole hash to find
  again that deleting it would not fit in a log entry.
- **Fix.** It is left alone for a minute. It still does not expire: see [expiry.md](../../decisions/expiry.md).
- **Test.** Now `it_expires_without_being_loaded`, since a hash of more than 1,024 fields can be deleted whatever its size.
- **It came back for the rest.** That change removed the old test, though 600 fields under a key of 60,000 bytes were still too much for one entry.
  A reading of the changed tests found it. No client could cause it, since names are limited to 4 KiB. A hash now counts as vast by its bytes too: `a_hash_that_is_huge_only_by_its_names_expires_too`.

## One lost disk stopped a shard that had grown from two replicas to three

- **Symptom.** Simulator, seeds 117631 and 120432: `status` had said that a failure would be tolerated, and two of three replicas never elected a leader.
- **Cause.** The same as "One lost disk just after a move", whose fix relied on removing an old voter. Growth removes nobody, so after a restart
  the followers were still in the joint change, and needed both of the first two voters.
- **Fix.** A leader that leaves a joint change logs that step once more, to no effect, and reports the change as over only when that commits.
- **Test.** Replication's `a_group_that_is_reported_to_have_grown_to_three_can_lose_its_leader`.

## A leader that was leaving never found a transferee

- **Symptom.** Simulator, seeds 200387 and 204473: a move, and so a `decommission`, never ended.
- **Cause.** With no memory for its log's tail, a follower reads each entry back before it applies it. It answered every append in the turn that
  raised its commit index, and so always said that it was busy replaying. A steady trickle of entries left no room for a heartbeat.
- **Fix.** A lag of no more than the proposals in flight is not replaying.
- **Test.** Replication's `a_leader_can_leave_under_a_steady_load_though_no_follower_keeps_entries_in_memory`.

## A fee account that every purchase pays stopped the drop

- **Symptom.** `drop --numbered --fee` committed 321 of 50,000 a second. With that fixed, it committed 550 on three machines with 4,500 connections.
- **Cause.** First, each add that ended woke every waiter on the counter, and each of those looked at every pending add. Second, an add that found
  4,096 others pending waited for a place, and so wounded all the younger ones, which came straight back.
- **Fix.** Pending adds are summed, a waiter is woken only by the key that stops it, and a crowded counter refuses. See [hot-keys.md](../../decisions/hot-keys.md).
- **Test.** `a_counter_with_too_many_sharers_wounds_none_of_them`. The first cause was only slowness, and only the benchmark shows it.

## A cluster erased itself when started by another build

- **Symptom.** Three nodes were stopped, and started with a build whose shard map had one more field. All three logged
  "erasing ... malformed bytes", and the data was gone.
- **Cause.** The core reported bytes that passed their checksum and did not decode as `Stop::Failed`, meaning "exit". The server took
  that for damage, and erased the disk to have it filled by its peers, who were doing the same. The simulator has its own shell, so it
  could not see this; it was found by reading the two comments side by side.
- **Fix.** `Stop::Foreign`: a node that cannot decode its record, or a shard's rows, exits and erases nothing. The storage crate's own
  records are guarded only by its `FORMAT` number, and one that does not decode still counts as damage.
- **Test.** `a_node_does_not_erase_what_another_version_wrote`, for the record. The rows have no test on real processes.

## `RETENTION` could not be changed for hours

- **Symptom.** Simulator, seed 415827, with clocks hours apart: every new setting was ignored, and the reply said to set it again.
- **Cause.** A shard takes only a command born later than the one that made its setting, and the fast clock that bore that one was gone.
- **Fix.** The leader raises its clock to that birth, and its reply carries it, so the second try succeeds.
- **Test.** The shard's `a_setting_made_by_a_fast_clock_can_be_changed_once_that_clock_is_gone`.

## Two nodes used a connection for each direction

- **Symptom.** Across machines, `ss` showed links that only sent, and others that only received and acknowledged.
- **Cause.** A link dialled to an address, to greet a stranger, became the route back to its dialler, who never sent on it again.
- **Fix.** Routes are kept by lane, and such links have a lane of their own.
- **Test.** `nodes_that_met_as_strangers_share_one_link_too`.

## Leader pings kept a large fleet's network choked

- **Symptom.** 1,008 nodes on 12 machines stopped committing under a light load.
- **Cause.** Every coordinator hailed every replica of every silent shard ten times a second. See [fleet.md](../../decisions/fleet.md#a-collapse-at-1008-nodes).
- **Fix.** One leader ping at first, and a shared pace for many silent shards.
- **Test.** The coordinator's `tests/hails.rs`.

## A thousand small nodes filled a disk with ballast

- **Symptom.** `dev --nodes 1000` took 67 GB to hold 100,000 players, and on an 80 GB disk it refused writes.
- **Cause.** Each node laid 64 MiB of ballast, however small it was.
- **Fix.** No more ballast than the node's storage has memory.
- **Test.** None but that run.

## `decommission` returned before every node knew

- **Symptom.** Straight afterwards, another node's `status` still listed the node as leaving.
- **Cause.** Presumably that node's copy of the map, which it renews twice a second.
- **Fix.** The command waits a second more. A node that is cut off can still be behind.
- **Test.** None forces the race.

## `status` counted a restored disk that was about to be wiped

- **Symptom.** In one simulator seed of 100,000, `status` said that a failure would be tolerated, a node was killed, and two shards stopped.
- **Cause.** Another node's restored disk had caught up as an ordinary follower. The planner, which knew that disk to be old, had not heard from it yet, and had it wiped just then.
- **Fix.** A node's replicas count only once a planner has answered that process.
- **Test.** `a_restarted_node_does_not_count_until_the_planner_has_accepted_its_disk`.

## The start of traffic moved leaders

- **Symptom.** The fix above shifted the timing of a placement scenario, and even load then moved a leader.
- **Cause.** Rates are smoothed from zero, so for a moment the shards that have reported look many times hotter than the median.
- **Fix.** A shard's weight changes only after it has looked wrong for four reports.
- **Test.** `hot_shards_get_threads_of_their_own_and_noise_moves_nothing`, unchanged.

## Nodes used twice their `--memory`

- **Symptom.** Confined to 512 MiB with `--memory 400MiB`, nodes were killed by the kernel during a load.
- **Cause.** Each user of memory kept to its share, but two allocators' spare pages were nobody's.
- **Fix.** One allocator, and caches that shrink when the resident size nears the bound. A bulk load can still overshoot ([larger-than-memory](../../decisions/larger-than-memory.md)).
- **Test.** `caches_give_way_to_the_rest_of_the_process_and_grow_back`, and `scripts/bench` with `WATCH`.

## A returning node was flooded

- **Symptom.** In the second after a restart under load, p99 rose to 200 ms.
- **Cause.** Every leader sent all that the node had missed, as fast as it could, on the links that requests use.
- **Fix.** A follower that is not needed catches up at three times its group's rate.
- **Test.** `a_follower_catches_up_gently_unless_its_group_is_waiting_for_it`.

## A node hung at start under libfaketime

- **Symptom.** In the *clock-jumps* scenario no node ever listened.
- **Cause.** jemalloc had just been made the process's `malloc`. It reads the clock while it starts, and libfaketime allocates when it is first asked the time.
- **Fix.** jemalloc serves Rust alone, and RocksDB is back on the system's allocator.
- **Test.** *clock-jumps*, unchanged.

## A read that found no file descriptor cost a replica

- **Symptom.** Found by reading, and then shown by a test: `Too many open files`, while a large value was read, was reported as damage. The replica would be dropped, and so could the next leader's.
- **Cause.** Writes and opening told a shortage from damage, and reads did not. RocksDB opens a file of large values only when it is first read.
- **Fix.** A shortage ends the process, with the data intact, whichever thread meets it.
- **Test.** `a_read_that_finds_no_file_descriptor_costs_no_replica`.

## The project's clients called a committed trade refused

- **Symptom.** Found by reading. After a lost reply, the Rust client gave `Refused` if the next node had no room for another client, and the Python client raised `AuthenticationError` if its user had been revoked meanwhile. A caller would take either to mean that nothing had happened.
- **Cause.** Those errors speak of one node or one connection, and not of the copy that went before.
- **Fix.** A full node is passed over, and a lockout after an earlier copy is `Unsettled`, in both.
- **Test.** `a_node_with_no_room_for_another_client_is_passed_over`, `test_being_locked_out_after_a_lost_reply_is_not_taken_for_a_refusal`.

## A numbered bundle of eight could end a workload's run

- **Symptom.** Found by reading: its record could take over 64 bytes, and the generator would stop with "buffer full".
- **Cause.** The buffer was sized when bundles had two products.
- **Fix.** A larger one.
- **Test.** `a_record_cut_short_still_spells_the_ids_before_the_cut` now records the largest bundle.

## One late transaction made every retry late

- **Symptom.** Simulator, with `floor_lag` shrunk to 10 ms: a write got `UNKNOWN` however often it was sent. No later seed showed it, but a story does every time.
- **Cause.** A coordinator whose Decide is "too old" may release nothing, since an earlier copy may have committed. So the intents stood for a second, until they
  were pushed. The next try waited for them, was too old in its turn, and left intents of its own. With the default of 3 s this cannot sustain itself,
  since no attempt waits so long for its keys, but the keys were still blocked for nothing.
- **Fix.** The anchor tells the participants at once what a push would have told them.
- **Test.** The shard's `an_attempt_that_is_too_old_does_not_make_the_next_one_so`.

## `--never-grown` had to be given twice

- **Symptom.** Found by the [independent check](../../decisions/independent-check.md): a copied lone node served a write, was killed, and asked for the flag again.
- **Cause.** Its files were sealed only once every replica had reported that its disk was not old, which is some time after the first of them serves.
- **Fix.** If the flag is given and the disk names no other node, it is sealed before any worker starts. A disk that names others is vetted as before.
- **Test.** `a_copy_of_the_only_node_serves_on_its_operators_word` now kills the node straight after its first answer.

## One small block froze a worker for half a minute

- **Symptom.** Found by reading, and then tried: a block of 1,000 `SRANDMEMBER s -2000000000` on a set of one member was answered after 34 s, and cost an election. So did 1,000 `HRANDFIELD` on 100,000 fields, after 5 s. 1,000 `LCS` took 4 s.
- **Cause.** What a request returns was limited, but not what it went through to find that.
- **Fix.** A request's steps may pass over about a million fields in a shard, and a block may have 8 `LCS`. A crafted pattern against crafted keys was still slow, until [patterns were compiled](../../decisions/patterns.md).
- **Test.** `a_request_may_go_through_only_so_many_fields_that_it_does_not_return`, `a_request_holds_only_a_few_comparisons`.

## One `MGET` could ask for 32 MiB from every shard

- **Symptom.** With `--memory 256MiB`, an `MGET` of 120 values of 1 MiB took a node to 319 MiB, held another client's read for 525 ms, and ended with its
  connection closed. 200 clients that pipelined one small `GET` and then large ones held another's trade for 384 ms.
- **Cause.** The limit on a reply was for each shard, and a read that is heavier than the gate goes through it alone. And after a small reply
  a session merges up to 128 reads, whatever they turn out to weigh.
- **Fix.** The coordinator hears every shard's size before it fetches anything. Above a sixteenth of `--memory` the read is refused, and a merged one above
  2 MiB is made command by command. That `MGET` now costs 3 MiB, and beside those pipelines the slowest trade took 32 ms (two runs, on a shared machine).
- **Still so.** What a transaction returns, and a read of a pinned snapshot, are limited only for each shard.
- **Test.** `a_read_too_large_for_memory_is_refused_but_the_same_reads_in_a_pipeline_are_served`.

## On a busy node no password could be changed

- **Symptom.** Tests of users failed on an overloaded machine. Confined to two cores with 20 busy loops, four of them did so again: `ACL SETUSER` with a
  password got no final reply in two minutes of trying.
- **Cause.** An edit has 2 seconds, and its hashing came out of those, on a thread of low priority. If that took them all, nothing was proposed, and the next
  try began again from nothing.
- **Fix.** An edit that has been hashed is always proposed. And only logins give way to trades: edits are rare, and one may be a revocation.
- **Test.** Those four tests, starved in that way. `make test` does not starve them.

## An expired ID had its outcome again

- **Symptom.** Simulator, seed 1022760: `OUTCOME` said `EXPIRED`, and a later one gave the ID's outcome. It was the true one, and nothing ran twice.
- **Cause.** A leader told a stored receipt without confirming that it led, which was safe until receipts could expire. This one had been suspended, and woke cut off.
- **Fix.** That reply waits for a round, as a read does.
- **Test.** The shard's `a_deposed_leader_does_not_tell_an_outcome_that_has_since_expired`.

## A large hash hid the size of a reply

- **Symptom.** Found by reading, and then shown by the test: a read of a large hash and of long strings on one shard passed the limit on a reply's size.
- **Cause.** So as not to go through a hash only to learn that it is large, a shard reported the hash's size without running the read. That left out the strings.
- **Fix.** The shortcut is taken only when whole hashes and sets are all that the read returns.
- **Test.** The shard's `a_large_hash_does_not_hide_the_size_of_what_is_read_with_it`.

## `PEEK` missed an acknowledged commit

- **Symptom.** The independent check, during partial partitions: `PEEK` gave nil for an ID whose commit had been acknowledged, 7 times in 35,696.
- **Cause.** "No receipt yet" needed no round, since only `OUTCOME` asked, and its fence goes through the log. `PEEK` passed it on, from a leader that was cut off and replaced.
  The simulator's clients never peek.
- **Fix.** That reply waits for a round, as a read does.
- **Test.** The shard's `a_deposed_leader_does_not_say_that_an_id_has_no_outcome_yet`.

## A hash too large to read was loaded twice to find that out

- **Symptom.** The independent check: `HGETALL` of 40 MB, with `--memory 512MiB`, took over 2 s and mostly got `OVERLOADED`, not the error that names the limit.
- **Cause.** The shard reported its size as no more than the 32 MiB that it may return, which the coordinator allowed. So it was asked for again, and loaded again.
- **Fix.** The true size is reported. On one node the refusal now takes 0.7 s, where it took 1.8. The hash is still loaded once.
- **Test.** The shard's `a_hash_that_no_shard_may_return_is_asked_for_only_once`.

## Large `ASYNC` reads got their client closed, again and again

- **Symptom.** `workload check --async`, on 1,005 nodes, could not read its filler: no answer for a minute. Without `--async` it could.
- **Cause.** A connection could have 4,096 reads in flight whatever they weighed. At 100 KB each the replies overflowed the node's buffers, the client was closed, and it sent them all again.
- **Fix.** A connection starts with 128, and then has as many as would bring 4 MiB, judging by its last replies.
- **Test.** `only_small_reads_overlap_widely`. On three local nodes that check went from 33 s to 6.

## Overwritten values had no limit in bytes

- **Symptom.** Eight clients that overwrote values of 500 KB took a node with `--memory 256MiB` to 1.2 GB.
- **Cause.** Old versions were kept for a second, whatever they weighed.
- **Fix.** They also go when they fill half of a shard's cache. The same flood now reaches 161 MB.
- **Test.** `a_flood_of_overwrites_does_not_fill_memory_with_old_versions`.

## A block failed on steps that were out of date

- **Symptom.** The simulator: a block of `SINTERSTORE`, `SUNIONSTORE`, `MSETNX` and `SMOVE` got `WRONGTYPE`, which no order of the commits could have given it.
- **Cause.** Such commands read first and then write, and the write checks that nothing which was read has changed. But a shard checks only its own keys. One shard failed a step that had been worked out from a key on another, which had changed. Under an ID that wrong failure would have been final.
- **Fix.** A failure of such steps stands only once a read has found every consulted key unchanged. Otherwise the block starts again. The same goes for a command that fails while its steps are being worked out.
- **Test.** `steps_worked_out_from_a_key_that_has_changed_since_do_not_fail_but_are_outdated`.

## One broken link blocked committed keys

- **Symptom.** With only the link between two of three nodes cut, a committed trade's keys answered `UNAVAILABLE` until it mended.
- **Cause.** Shards' leaders sent Resolve, lookups and pushes straight to each other, and nothing relayed them.
- **Fix.** Every message is [relayed](../../decisions/broken-links.md) around a broken link.
- **Test.** The simulator's drill of broken links, `any_link_may_break_in_either_direction_without_an_election`, and the scenario *broken-links*.

## One large entry on a slow link caused elections without end

- **Symptom.** A commit of 30 MB, on links of 100 Mbit/s.
- **Cause.** Heartbeats waited behind the entry, and every new leader sent it again.
- **Fix.** Heartbeats have [their own connection](../../decisions/slow-links.md), and no timer resends a large entry.
- **Test.** `an_entry_that_takes_seconds_to_arrive_is_sent_once_and_delays_no_other_shard`, `a_heartbeat_overtakes_data_that_has_already_been_written`.

## A resent block with `nx` for `NX` got `IDREUSED`

- **Symptom.** An outside check. The documents say that the case of keywords does not matter.
- **Cause.** A block's fingerprint took its commands' names in one case, but their arguments as they were sent.
- **Fix.** Every keyword in a command's usage line is hashed in upper case. An outcome that an earlier build stored for a block with a keyword in lower case no longer matches that block.
- **Test.** `a_fingerprint_ignores_the_case_of_keywords_and_of_nothing_else`, with another that demands an example of every keyword.

## The example trade forged items

- **Symptom.** An outside check. The trade in the README gave Ann a +3 sword whichever sword Bob had, and destroyed any that she had.
- **Fix.** It guards Bob's sword by its value, and Ann's by its absence. The tutorial says why.
- **Test.** The tutorial, which `make test` types.

## An idle leader kept its cache when its budget shrank

- **Symptom.** The simulator's new check of memory failed 37 of 2,500 seeds.
- **Cause.** A cache is trimmed by the sweep and after a load. An idle shard has neither, so it held what it had when the node lowered its budget.
- **Fix.** A leader that is over its budget is not idle.
- **Test.** `an_idle_leader_gives_memory_back_when_its_budget_shrinks`.

## A restarted node did not know its peers

- **Symptom.** One seed in 3,000. A node restarted with one link broken, and five seconds later still believed that it was the whole cluster.
- **Cause.** It had founded the cluster alone. Later maps left its own replicas as they were, so they were saved at leisure, and it crashed each time before that. It needs a map to find a relay.
- **Fix.** A map is saved at once if it changes which nodes share this node's groups.
- **Test.** `a_node_that_restarts_knows_the_nodes_that_have_just_come_to_share_its_shards`.

## A transfer of leadership stopped writes for a third of a second

- **Symptom.** One seed in 3,000. A write in fair weather waited 270 ms, which in that seed's shrunken tuning made it too old, and it got `UNKNOWN`.
- **Cause.** The transferee ignored the call to campaign, because it was still fetching entries to apply. The leader took no proposals until it gave the transfer up.
- **Fix.** The leader repeats the call at every tick.
- **Test.** `a_transfer_goes_ahead_soon_though_the_first_call_to_campaign_is_missed`.

## A damaged newcomer was deleted although the majority needed it

- **Symptom.** One seed. Two disks were damaged in the same moment during a move, and the shard map's group lost its majority for good, though one of them recovered.
- **Cause.** A damaged replica is replaced only if its group has a sound majority without it. The planner judged that from a report made just before the replica was promoted, which still listed the voter that had since left.
- **Fix.** A damaged replica that is not listed as a voter is left alone until the leader has reported a second after the damage was.
- **Test.** `a_damaged_newcomer_is_kept_if_it_may_have_become_a_voter_that_the_majority_needs`. The seed passes on the commit where it failed.

## Cold counters were locked one shard at a time

- **Symptom.** Both *dead-coordinator* scenarios found 20 open intents where they expect 160, so their readers met none.
- **Cause.** To keep hot counters from deadlocking, every transaction that read back counters on several shards prepared them in order of shard, contended or not. Nine shards took eight rounds of Prepares.
- **Fix.** Two such counters are still ordered at once, which costs nothing, because the second is the anchor. Three or more are ordered only when they are known to be hot.
  On a noisy machine, in runs of 4 s, three hot counters gave 10,468 and 10,027 commits a second before and 10,089 and 9,606 after; four out of six hot counters gave 3,362 before and 4,927 after.
  Ordering by heat alone was tried too. It cost two hot counters 11% and 2% of their goodput in the simulator's overload seeds 3 and 9.
- **Test.** `counters_that_nobody_else_wants_are_prepared_in_one_round`.

## Relays were sought to a node that had left

- **Symptom.** A simulator seed found messages being relayed when every link was good.
- **Cause.** Messages still went to a decommissioned node. Its silence started a search for a relay, which pings through other nodes.
- **Fix.** The silence of a node that has left the cluster starts no search.
- **Test.** `no_path_is_sought_to_a_node_that_was_decommissioned`.

## A node that was damaged before it joined waited for ever

- **Symptom.** One seed in 12,000. The cluster was healthy, but a new machine said `WAITING` for a minute.
- **Cause.** Its files stopped opening before the cluster had admitted it. A node sets files aside only on the word of the cluster that they belong to, and no cluster knew these.
- **Fix.** At first there was none, and the simulator's operator emptied the directory. Now a marker file proves that the files never held anything, and the node
  starts afresh. See [damaged-disks](../../decisions/damaged-disks.md#a-node-that-is-damaged-as-it-joins).
- **Test.** `a_node_that_is_damaged_before_it_joins_starts_afresh`.

## A dead shard's queue was taken for overload

- **Symptom.** One seed. A request for a shard that had lost its majority was answered `OVERLOADED`, and not `UNAVAILABLE`.
- **Cause.** That seed's tuning called a queue overloaded after 50 ms, but a silent leader takes up to 200 ms to be missed. The default of 300 ms was safe only by coincidence.
- **Fix.** A queue is not judged until its destination's silence could have been noticed, whatever the tuning.
- **Test.** `a_queue_for_a_dead_shard_is_not_taken_for_overload_before_its_silence_is_noticed`.

## A decommissioned node came back under a new name

- **Symptom.** One seed. After a decommission had finished and the machine was switched off, `status` listed it as a member that was down.
- **Cause.** Its files were damaged. The moves of the decommission made the cluster whole without it, so it set its files aside and rejoined as a new member.
- **Fix.** A node that is leaving or has left is not told that it may do so. If it was told just before the decommission began, the new member must be decommissioned too.
- **Test.** `a_decommissioned_node_with_unusable_files_does_not_rejoin_as_a_new_one`.

## A simulated link stayed choked after its cure

- **Symptom.** One seed. A snapshot made no progress for 50 s of calm, because its one large chunk never arrived.
- **Cause.** The fault was the simulator's. Megabytes had been queued while the link carried 20 kB a second, and kept those departure times after it was cured.
- **Fix.** The drill delivers the backlog when the link is wide again, as the scripted scenarios already did.

## Pipelined `HINCRBY`s gave one serial number twice

- **Symptom.** With no fault at all, 9,003 of 128,000 serial numbers were handed out twice at `68ee86e`. A pipeline of `HINCRBY`, `HGET` and `INCR` made two nodes of three panic.
- **Cause.** Two features that each passed their own tests. A long run of steps on one hash is sorted, and its outputs are put back in the request's order. [Delegation](../../decisions/counter-delegation.md) found the outputs that it had to correct by counting the *sorted* steps, so it corrected the wrong ones.
  The simulator's clients never pipelined, so no seed had a run long enough to be sorted.
- **Fix** (`70e35ab`). A step's place in the request and its place in the plan have different types, and only the sort can turn one into the other. The compiler then showed the same mistake in the guard check.
  Steps that return nothing no longer join a delegation, because the anchor learns a member's amount from its outputs.
- **Tests.** `a_member_whose_steps_are_sorted_has_the_right_outputs_corrected`, `a_guard_check_whose_steps_are_sorted_hides_the_right_outputs` and `steps_that_return_nothing_join_no_delegation`.
  The simulator now pipelines, shrinks the length at which steps are sorted, and compares every reply with a serial model.

## One failing request made a worker spin for ever

- **Symptom.** A block with 33,000 keys, one of whose commands failed, kept its worker in one turn for ever. Sending it again to another node stopped the cluster. No log said why.
- **Cause.** Such a failure is checked by a read of the keys that the block consulted. That read was large enough to need a permit, and was never told that it had been given one, so it asked again without end.
- **Fix** (`12ef71a`, `1d25f6d`). The read is told, and a task that asks for a permit that it has fails an assertion. For the whole class, a [watchdog](../../../shell/server/src/worker/watchdog.rs) ends a process whose worker has used 10 s of processor time in one turn, or has been blocked in one for 30 s.
  Its message, and that of any panic, names the shard, the log index and the request, also on a leader that inherited the request.
- **Tests.** `a_failure_is_reported_even_if_the_read_that_checks_it_needs_room`, whose first version had too few keys and passed without the fix, and `a_turn_that_spins_or_is_blocked_is_stuck`. A simulated turn that never ends fails its seed.

## Wound-wait missed a deadlock

- **Symptom.** Six hot counters stood still for 17 s of 20, and 10 of 14 races on an idle cluster took 800 ms.
- **Cause.** A waiter wounded younger holders only when its grace ended or when it was woken. A younger attempt could join a group of holders later, past a waiter that slept on another of its locks, and was never wounded. The deadlock lasted until a wait timed out, and that timeout hid it from the simulator.
- **Fix** (`3974a55`). Wounding belongs to the lock, and no longer to the waiter: see [the lock table](../../decisions/lock-table.md#wounds-belong-to-the-lock).
- **Tests.** `a_younger_attempt_that_joins_a_group_past_an_older_waiter_gives_way_to_it`. After every simulated turn the lock table checks that no waiter is behind a younger holder that it is not about to wound.

## A write that had only waited was answered `UNKNOWN`

- **Symptom.** With no fault, pipelined writes that had done nothing but wait for a lock got `UNKNOWN`.
- **Cause.** A write counted its time from when it reached the coordinator, and its call from when the command arrived. After a wait in the pipeline, the call ran out while the write still thought that it had time to wait at its anchor.
- **Fix** (`62ec726`). A request has one [deadline](../../../core/coordinator/src/deadline.rs), which travels to the shards. Every wait ends then, and only the reply to an attempt that has already run is awaited for longer. It replaced four timeouts.
- **Tests.** `a_write_that_arrived_long_ago_waits_only_for_the_rest_of_its_time_and_has_no_effect`. A quarter of the simulator's seeds have no fault, and fail if anybody hears `UNKNOWN`.

## Overload was reported as `UNKNOWN` or `UNAVAILABLE`

- **Symptom.** The independent check saw transactions on contended counters answered `UNKNOWN` with no fault at all, and `UNAVAILABLE` while every shard had a majority. No answer was wrong.
- **Cause.** A request that had queued for nearly two seconds could still be sent to its anchor, and its deadline then passed before the reply. Or it found that a shard needed a ping, and had no time left to wait for one.
- **Fix.** The last 250 ms of a request are kept for hearing from its anchor, where any wait for a lock is cancelled. A shard is blamed only if it has really been silent.
- **Tests.** `a_write_that_runs_out_of_time_waiting_at_its_anchor_is_told_that_it_had_no_effect` and `a_write_that_spent_its_time_in_a_queue_does_not_blame_a_healthy_shard`.

## A damaged newcomer set its files aside just as it became a voter

- **Symptom.** Seed 5002829. A cluster was growing from one node to two, and the shard map's group never had a leader again. No data was lost.
- **Cause.** The newcomer acknowledged its snapshot, found damage, and asked whether the cluster could do without it. The status request still listed it as a learner, but the leader was already promoting it.
- **Fix.** The status request counts a stopped or damaged learner as a missing voter. A first fix waited for every such learner to be removed, but the planner keeps one for which it has no other place, so a node with an old disk waited for ever (seed 6001788).
- **Test.** `a_stopped_learner_counts_as_a_voter_that_is_missing`.

## A decommission left a member behind

- **Symptom.** Seed 5000577, at `817b74f`. After a decommission, `status` listed a member at that address that was down and had no replicas. No data was at stake.
- **Cause.** The machine had lost its disk, and started as a new node just after its old self had left. The node that the operator asked had heard the newcomer's greeting
  15 microseconds earlier, and still answered that all was done. The operator switched the machine off, and the planner then admitted it on the strength of that one greeting.
- **Fix.** The command is done only when the address has ignored invitations for a second. A newcomer there is admitted and decommissioned in its turn. That second replaces a sleep in the command.
  Forgetting members that never report was argued: one whose reports were merely lost would come back as a stranger, and be treated as an old disk.
- **Test.** `a_machine_that_starts_on_an_empty_disk_as_its_decommission_ends_leaves_no_member_behind`.

## `status` promised a failure that the cluster could not take

- **Symptom.** A test of the runbook grew a recovered cluster to three nodes, waited for `HEALTHY`, and killed the first node. One shard never elected a leader again.
- **Cause.** Inferred from the code, since that run's status was not kept. A group that is going from two voters to three needs a majority of both sets, and `status` counted only the new one.
- **Fix.** It counts whichever set has less to spare.
- **Tests.** `a_group_that_is_growing_to_three_voters_is_as_weak_as_the_two_that_it_had`, and the test that found it.

## Keys that expired under a bulk deletion made the leader panic

- **Symptom.** A `DEL` of nine strings of 1 MiB that had just expired, and of a hash that was not in memory, stopped the leader.
- **Cause.** A deletion of so much leaves its hashes unloaded, to delete them whole. The request then expired the strings, and was no longer so large when it ran.
- **Fix.** Loading and expiring are one function, for reads and writes alike, and it loads again after any expiry.
- **Test.** `a_deletion_that_is_no_longer_large_once_its_keys_have_expired_loads_what_it_now_needs`.

## A large write was planned again for each holder that it waited for

- **Symptom.** One `MSET` of 60,000 keys that trades were using kept a worker in one turn until the watchdog ended the node.
- **Cause.** A waiter sleeps on the first lock that it cannot have. Each time that one was freed it went through all of its keys again, and slept on the next.
- **Fix.** A large job moves its sleep on to the next such lock, and is tried again only after the last.
- **Test.** `a_large_write_is_not_tried_again_for_each_holder_that_it_waits_for`.

## Small reads stopped a shard for seconds

- **Symptom.** Reads of one field of a hash, beside a client that rewrote 100,000 of its fields, caused elections, and bystanders got `UNKNOWN`.
- **Cause.** Each read undid the whole of that commit, and nothing bounded how many did so in one turn.
- **Fix.** A [budget for the turn](../../decisions/large-requests.md#a-budget-for-the-turn), which is charged for the work that is really done.
- **Test.** `reads_that_each_undo_a_large_commit_are_spread_over_several_turns`.

## A failed watch was reported as `EXECABORT`

- **Symptom.** Another client changed a watched key, and with it a key on another shard, so that a command of the block failed. Redis answers nil, which makes a client retry.
- **Cause.** The failure was reported without the watch having been judged.
- **Fix.** The read that checks whether a failure is out of date now checks the watches too.
- **Test.** `a_watch_that_has_failed_on_one_shard_explains_a_failure_on_another`.

## The watchdog could not end a node whose log was blocked

- **Symptom.** With its standard error on a full pipe, a node was alive and mute after 45 s.
- **Cause.** The watchdog logged its reason before it ended the process, and so blocked too.
- **Fix.** It first starts a thread that ends the process after 5 s, and so does a panic. No test guards this.

## A node with an old disk could not be decommissioned

- **Symptom.** In the simulator, a decommission waited for ever with one replica left to move.
- **Cause.** The planner ignored every report from an old disk. The node's sound replicas could still be elected, so their groups seemed to have no leader, and were never changed.
- **Fix.** The planner takes what such a node says of the groups that it leads, and nothing else.
- **Test.** `a_node_that_leads_groups_from_an_old_disk_can_be_decommissioned`.

## A read saw a key after its expiry

- **Symptom.** Beside two writers of 7 MiB, 8 of 25,568 `GET`s returned a key that had expired 10 ms before. An `EXISTS` of 7,000 keys, half a second after they had expired, counted 1,022.
- **Cause.** A request deletes each overdue key that it meets. That deletion is refused when the open log entry is full, and the request went on without it.
- **Fix.** The request waits for the next log entry.
- **Test.** `a_read_sees_no_overdue_key_though_their_deletions_fill_several_log_entries`. The simulator reached this path in 2 seeds of 1,000, and had no check that would have noticed. It now reads many keys just as they expire together, and without the fix 17 seeds of 300 fail.

## Evidence was rolled back with the disk that it vouched for

- **Symptom.** With `--dir` and `--run-dir` side by side on one volume, a rollback of that volume without a reboot lost 200 of 200 acknowledged keys.
- **Cause.** The documents said that `--run-dir` must be in memory, but the node checked only that it lay outside `--dir`.
- **Fix.** The node uses a `--run-dir` only on tmpfs or ramfs. Otherwise it warns, and its replicas ask their peers after every restart.
- **Test.** `a_file_on_a_disk_that_could_be_rolled_back_is_not_used`.

## A shard needed a snapshot to survive its leader's death

- **Symptom.** In the simulator, a shard still had no serving leader 5 s after its leader died, although two of its three replicas were running.
- **Cause.** Only a leader kept entries for a lagging follower. One follower had discarded its log through entry 71 while the other had only 63. The first was elected, and could commit nothing until it had sent the second a snapshot. A new leader could do the same to itself, by trimming before it had heard where its followers' logs ended.
- **Fix.** Appends and heartbeats say which entries a live member may lack, and followers keep those too, unless the log has outgrown its budget by more than the size of the rows or the disk is short of space. A new leader, and a replica that has just restarted, keep everything until they know better. A member that has been silent for three heartbeats is still not waited for.
- **Not chosen.** Followers could have trimmed only as far as the leader had, with no new field. But the leader's disk may have no wish to trim for a long time, and its followers' logs would then grow until their disks overrode it.
- **Test.** `a_lagging_follower_needs_no_snapshot_when_the_leader_dies`, and the others in `log_retention.rs`.

## A lifetime ran while the client left its replies untaken

- **Symptom.** In a story, `SET k v PX 1000` started a minute late with the time of a minute before, so its key was overdue at once.
- **Cause.** A session notes that it has just been told the time, and that note survived a full output.
- **Fix.** The note is spent by the next poll however that ends, and by any stall.
- **Test.** `a_lifetime_does_not_run_while_the_client_leaves_its_replies_untaken`.

## `OUTCOME` was answered `UNKNOWN` with no fault

- **Symptom.** In a story, a busy shard refused every fence, and the answer was `UNKNOWN`.
- **Cause.** The coordinator stayed in doubt once it had sent a fence or an abort. It had to, since a second copy of a refused message could still be stored.
- **Fix.** The shard records such a refusal, as it does for a Decide, and refuses a copy that is older than its records. A refusal now ends the doubt.
- **Test.** `an_outcome_whose_fences_were_all_refused_has_had_no_effect_and_says_so`, and the story after it.

## Reads of a pin ignored the budget of a turn

- **Cause.** Each has a cache of its own, and its work was charged to that.
- **Fix.** They are charged to the shard, and deferred like other reads.
- **Test.** `reads_of_a_pin_share_the_budget_of_a_turn`.

## Long turns were reported as a lost majority

- **Symptom.** Beside twelve clients that sent `HSET`s of 120,000 fields, 104 of 4,500 trades got `UNAVAILABLE`, with no fault and no election.
- **Cause.** A request that ran out of time blamed any shard that had ignored a ping for 250 ms, and one such `HSET` can take longer.
- **Partial fix.** A leader that was lately given up and then answered is taken to be busy, until it has been silent for as long as an outage. Those requests get `OVERLOADED`. The turns are no shorter.
- **What is left.** Of two later runs, one had no `UNAVAILABLE`, and the other had 46 among the trades and one `UNKNOWN`. We have not traced those, and so cannot say how much the change helps.
  They may come from a leader's first long turn, or from an intent that is called stuck because its anchor is slow. The bug stays [open](../../../docs/known-bugs.md).
- **Test.** `a_leader_with_long_turns_is_overloaded_and_not_unavailable`.

## A burst of readers was refused just before it would have been served

- **Symptom.** In the `dead-coordinator` scenario on starved cores, 574 of 5,000 readers were answered `OVERLOADED` after 0.97 s. The rest were served within 1.2 s.
- **Cause.** A long queue refuses what has waited for 0.8 s, so that clients' copies do not double it. It did so even when nothing had joined it for most of that time.
- **Fix.** That rule applies only while requests are still joining the queue. If copies do come, it applies from the first of them.
- **Test.** `a_burst_that_nobody_joins_is_served_although_it_takes_over_a_second`.

## `status` called a growing cluster healthy while its shards had one replica

- **Symptom.** In the simulator, a cluster that had grown from one node to three said `HEALTHY`. One node then lost power, and a shard whose only replica was there stopped.
- **Cause.** A shard was short only if it had fewer replicas than the map gave it. The planner widens a few groups at a time, and between two of those the map asked for nothing more.
- **Fix.** A group is also short if it has fewer than three replicas and fewer than there are nodes that could take one.
- **Test.** `a_cluster_that_has_grown_to_three_nodes_is_not_healthy_until_it_can_spare_one`.

## Readers behind a dead coordinator's intents were taken for an overload

- **Symptom.** In the `dead-coordinator` scenario on starved cores, 667 of 5,000 readers were answered `OVERLOADED` within 0.33 s. The rest were served within 0.46 s.
- **Cause.** A coordinator knew of a fault only if one of its own shards was silent or slow. These shards were well, but each read needed a lookup, so the queue grew for as long as the readers kept arriving.
- **Fix.** A shard says when only readers wait for a key, behind an intent that has stood for 200 ms. The coordinator counts that as a sign of a fault, and waits out the backlog. A refused connection would have been a simpler sign, but a machine that loses power refuses none.
- **Test.** `readers_that_gather_behind_a_stalled_intent_are_not_taken_for_an_overload`.

## An ID that had expired was answered with its outcome once more

- **Symptom.** In the simulator, one node answered `EXPIRED` for an ID, and a request sent to another node afterwards was told that it had committed. That was true, but an expired ID must stay expired, as it does even on a deposed leader.
- **Cause.** The later request joined a call for the same ID, whose reply from the anchor had been delayed. It was given an answer that was older than itself.
- **Fix.** When a call ends with an outcome, the copies that joined it share one more read of the receipt.
- **Test.** `a_copy_that_joins_a_call_is_not_told_an_outcome_that_has_since_expired`.

## A slow disk went unnoticed beside very fast ones

- **Symptom.** Simulator, seed 90022154 at `74021df`: a node whose syncs took 50 ms still led a shard after 5 seconds.
- **Cause.** The first guess, that its neighbours wrote too little to be compared with it, was wrong: they wrote as much as it did. Their syncs took 50 µs, and a worker reads the time once a turn, so most were timed at zero. A total of zero was reported as no measurement.
- **Fix.** A timed write counts as at least a microsecond. That changes every run, so the fix was also tried switched on only from the start of this fault, which keeps the seed's run. The node was then found slow after 2.0 s.
  The gap that was first guessed is closed too. If no neighbour writes half as much, their times are scaled up by the ratio of the loads.
- **Test.** `a_write_that_takes_no_measurable_time_is_reported`, and `a_disk_is_slow_beside_disks_that_write_little_if_its_load_cannot_explain_it`.

## A transaction was answered `OVERLOADED`, and then committed

- **Symptom.** `NoEffect` in about one simulator seed in 200, within the hour in which parallel commits and a new admission rule were merged. Each had passed alone.
- **Cause.** A slow node sheds a write that is between attempts, and knew one by the stage under which its time is reported. A parallel commit that was withdrawing its votes reported the same stage. It was shed before the withdrawal had left, and its anchor later recovered it.
- **Fix.** The rule now goes by the protocol's own phase. And whoever gives up on a write while an attempt is under way now gets `UNKNOWN`, so no caller can make this mistake again.
- **Test.** `a_transaction_whose_votes_are_being_withdrawn_cannot_be_shed`.

## `recover` listed transactions as not applied, and then applied them

- **Symptom.** Two of five real nodes were lost under load. The listing gave 280 writes as `IN DOUBT` and "not applied", and all of them were there after the recovery. An operator who made them again would have duplicated them.
- **Cause.** The listing took an open intent without a transaction record to be aborted. But the anchor of a parallel commit commits it if all its votes survive, which is the usual case. The simulator checked each transaction's heading, and not what was said of its parts.
- **Fix.** Each shard's audit names its open votes, and an attempt that has them all is listed as `COMPLETED`.
- **Test.** The simulator's disasters now fail if a whole transaction is listed as not applied.

## A worker spun while change records filled a batch

- **Symptom.** Simulator, seed 3577 at `e903b1e`: a worker asked for 2,000 turns in a row with no input, while a client's snapshot was beginning.
- **Cause.** A pin waits for overdue keys to be deleted, and hurries the passes over their index. The passes paused if the batch held many rows, but the deletions were refused if it was full, and change records count only towards the second. So each pass was refused and began the next, until the batch was proposed.
- **Fix.** The passes also pause while the batch is full.
- **Test.** `a_pin_does_not_hurry_expiries_while_records_fill_the_batch`.

## A fence lay in the future of its shard's next leader

- **Symptom.** Simulator, while continuous backups were being built: the change feed lacked an acknowledged fence. A backup's checkpoint would have lacked it too.
- **Cause.** An aborted outcome is no commit, so nothing in the log kept a successor's clock above its timestamp. After a power loss the shard's clock began 400 s lower.
- **Fix.** Recording an aborted outcome raises the read-timestamp bound.
- **Test.** `a_fence_is_below_the_clock_of_every_later_leader`.

## A shard stayed without a leader after its voters had changed

- **Symptom.** Simulator seed 40729 at `620a367`: three of a shard's four replicas were running, and they elected nobody in 60 seconds.
- **Cause.** After power losses, two replicas had forgotten that a joint change was over, so they still needed the vote of the replica that had left. That replica refused, since its log was longer, and its refusal said what had committed. But its term was lower, so raft-rs ignored the refusal, and a pre-vote never raised that term.
- **Fix.** A refused pre-vote is taken whatever its term, so the candidate learns what has committed.
- **Test.** `a_refused_pre_vote_says_what_is_committed_though_its_term_is_behind`.

## `recover` left a parallel commit half applied, and did not list it

- **Symptom.** Two disaster seeds in 2,500 had a half-applied transaction that was not in the listing. In a third, one that was listed as half applied became whole.
- **Cause.** In the first two, the survivor was a deposed leader that had withdrawn its vote in an entry that was never committed, while its successor committed the attempt. Its log said only that the intent had ended, which the audit took for applied.
  In the third, a coordinator repeated a `CommitStaged` to the rebuilt anchor, eight seconds after the loss.
- **Fix.** A shard that withdraws a vote, or tells recovery that it has none, logs a record of refusal. A coordinator repeats an outcome for 3 seconds, and a recovery takes nearly 5.
- **Test.** `a_survivors_log_tells_a_withdrawn_vote_from_an_applied_one`, and `a_commit_is_not_told_again_to_an_anchor_that_may_have_been_rebuilt`.

## A watched block that failed waited 20 ms

- **Symptom.** On a node that did not lead its shard, a watched block whose command failed took 20 ms, against 1 ms on the leader.
- **Cause.** Such a failure stands only if a read finds the watched keys unchanged. That read asked a follower for its ack, but the coordinator gave acks only to plain reads. So the read timed out, was sent again, and blamed the follower.
- **Fix.** Every task is offered its acks.
- **Test.** `the_read_that_checks_a_failed_writes_watches_waits_for_no_timeout`.

## An idle shard failed over in 215 ms, not 60

- **Symptom.** On three idle nodes, 8 of 13 kills left some shard without a leader for over 200 ms. Before idle groups put off their ticks, none of 20 did.
- **Cause.** The ticks that had been put off ran just after the leader's exit had shortened the timer. So a follower campaigned at once, the other had not yet noticed the exit and ignored it, and the retry came 150 ms later.
- **Fix.** Those ticks run before the timer is shortened. In 14 more kills the slowest shard took 74 ms.
- **Test.** `an_idle_follower_gives_the_other_until_the_next_tick_to_notice_an_exit`.

## Consumers of the feed starved trades

- **Symptom.** While 60 consumers caught up on three nodes of one worker each, about 70% of 600 trades a second were answered `OVERLOADED`, and no consumer was.
- **Cause.** `CHANGES` took no permit from admission control. Twenty pages were formatted in one turn, the workers reported that as pressure, and only the trades' windows shrank.
- **Fix.** A page takes half of the room for large reads. No trade was then refused, and their p99 was under 80 ms. Pages now have [a limiter of their own](../../decisions/change-feed.md#readers-and-admission-control), which also covers key histories.
- **Test.** `many_consumers_of_the_feed_take_turns`.

## A backup ended before it began

- **Symptom.** After one node's clock went back an hour, `restore --until` refused every time, since the backup covered "22:13 to 21:13".
- **Cause.** A checkpoint's time is the lowest of the leaders' wall clocks, and the manifest kept only the latest.
- **Fix.** A checkpoint's time is never before that of the one that it follows.
- **Test.** `a_clock_that_goes_back_leaves_the_period_that_a_backup_covers`.

## A backup and a feed went on in a copy of their cluster

- **Symptom.** Every node was restored from an older snapshot of its volume, while `backup --follow` waited out the outage. It then went on, and its restore had one sword twice. A consumer went on without an error too.
- **Cause.** The copy had a new ID, but the command compared IDs only as it started, and a cursor did not name its cluster.
- **Fix.** Every request of a backup or a restore names its cluster, and so does every cursor of the feed.
- **Test.** The shard's `a_cluster_does_not_serve_the_backup_of_another` and `a_cursor_from_another_cluster_is_refused_although_its_position_is_in_this_feed`.

## A node that started with a fast clock erased history

- **Symptom.** One node restarted with its clock 40 days ahead, and all of a 30-day history was deleted.
- **Cause.** A page was deleted once both the wall clock and the hybrid clock found it old. But the hybrid clock starts from the wall clock.
- **Fix.** A page must also be behind a logged cutoff, which moves at no more than twice the speed of real time, as that of outcomes does.
- **Test.** The shard's `a_leader_whose_clocks_are_far_ahead_deletes_no_history_early`.

## Many readers of one large transaction stopped the shards

- **Symptom.** Two hundred clients asked for the history of one 7 MB transaction. Nodes with `--memory 512MiB` grew to 2.5 GB, there were 8 to 22 elections, and trades stopped.
- **Cause.** A shard ran up to 256 queries at once, and each loaded its own copy of the page.
- **Fix.** A shard runs four at once, and the rest wait in order. That alone gave 282 MB at most and no election. Coordinators now also take turns among their own consumers, but a shard may be asked by any number of coordinators.
- **Test.** The shard's `a_shard_loads_pages_for_only_a_few_queries_at_once`.

## A paused node ended with nothing in its log

- **Symptom.** In the `change-feed` fault scenario, seed 3, a node's process ended about a second after it was paused. The harness did not say how.
- **Cause.** The shell that had started the harness in the background ended during the pause. That orphaned a process group with a stopped member, and the node was sent SIGHUP, for which it had no handler.
  Ending the parent during a pause reproduced it in two runs of two, and the exit status was signal 1. In all three cases only the paused node ended. With SIGHUP ignored, as under `nohup`, the scenario passed.
- **Fix.** A node logs SIGHUP and goes on, and the same experiment then passed. The harness reports the exit status of a node that has ended.
- **Test.** `a_node_goes_on_serving_after_sighup`.

## Resends piled up behind a congested link

- **Symptom.** Simulator seed 7031836 at `3d46fed`: a link that had been throttled for five seconds cleared, and delivered 6,800 messages to one machine at once. The turn took 0.48 s on that seed's slow cores, and a reply missed the 3-second bound.
- **Cause.** Every unacknowledged `Resolve` and `Push` was sent again five times a second. Those copies and their answers were nine tenths of the burst.
- **Fix.** The interval doubles, up to 0.8 s, except for a push that some request is waiting for. We applied this to `3d46fed` from the moment of that fault only, so that the seed stayed the same until then. The burst fell to 4,200 messages, and the seed passed.
  A [limit on the messages in one turn](../load/unbounded-turn.md) has since been added.
- **Test.** `unanswered_resolves_and_pushes_are_sent_again_less_and_less_often`.

## A forged withdrawal decided an attempt twice

- **Symptom.** The fuzzer of the commit protocol, seed 3, made a shard panic with "was decided twice".
- **Cause.** A shard that says "no" to a vote logged a record, and then cancelled the attempt's parked job. If that job was a `Decide` or a fence, it logged a second record. No true coordinator sends both messages for one attempt.
- **Fix.** The job is cancelled first, as it is for a push.
- **Test.** `no_forged_message_of_the_commit_protocol_causes_a_panic`.

## A key's history had a gap among concurrent adds

- **Symptom.** An independent check on real processes read a hot counter's history 1,243 times during a surge. Three first pages showed a commit, and older ones, but lacked one just below it that was still in flight. A reader that paged on never saw it.
- **Cause.** The query waited only for the intents that the key had when it arrived, and then listed everything. Adds do not conflict, so one that prepared during that wait could commit below another that had been applied. The simulator asked only for commits that were acknowledged before the request.
- **Fix.** After that wait, the leader fixes the page's newest timestamp at its clock, and waits once more for the key's intents. Whatever prepares later commits above it. The simulator now demands every commit below the first line that is shown.
- **Test.** `a_keys_history_has_no_gap_among_adds_that_commit_while_it_waits`, and the mutant `history_no_gap`.

## One flooded shard had bursts for an idle one refused

- **Symptom.** While one shard was flooded through a node, 71% of the `ASYNC` commands that came in bursts of 200 for an idle shard were answered `OVERLOADED`. The same burst in a pipeline was served in 12 ms.
- **Cause.** One detector judges all shards, and during an overload any request that met a long queue was refused before it was compiled. An idle shard's window is small, so every burst makes a long queue for a moment.
- **Fix.** A request is not refused in that way while its queue is under 30 ms old and its shard's reports all let the window grow. None of those bursts was refused afterwards.
- **Test.** `an_overload_of_one_shard_refuses_no_burst_for_another`.
