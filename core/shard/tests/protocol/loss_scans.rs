//! What `tallyport recover` finds in the logs, when shards are to be rebuilt from their survivors.
//!
//! An operator makes again the writes that are listed as not applied, and no others. So an error in
//! either direction changes somebody's balance.

mod shared_keys;

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    GroupId, Slot, SlotMap, Split,
    quorum_recovery::{AttemptState, Audit, AuditRequest, PartState, TxnOutcome, TxnSummary},
    rows::{Change, Changes},
};
use tallyport_shard::{Leader, LogScan};

use crate::{
    harness::{Harness, Kind::*, TRANSFER, WAITING},
    script::{SHARDS, key, shard_number},
    shard::{Shard, apply},
    splits::cut_after,
    transferee::Transferee,
};

/// A replica's disk. Its log runs from entry `first` to `end`, and its engine has all before that.
#[derive(Clone, Copy)]
struct Replica {
    shard: char,
    first: usize,
    /// The entries from this one on are not known to be committed.
    committed: usize,
    end: usize,
}

impl Replica {
    /// A replica that has the whole log, as it is now.
    fn of(harness: &mut Harness, shard: char) -> Replica {
        let end = harness.shard(shard).log.len();
        Replica { shard, first: 0, committed: end, end }
    }

    fn group(self) -> GroupId {
        GroupId(shard_number(self.shard) as u16)
    }

    fn scan(self, harness: &mut Harness, request: &AuditRequest) -> LogScan {
        self.scan_with(SlotMap::even(SHARDS), harness, request)
    }

    fn scan_with(self, slots: SlotMap, harness: &mut Harness, request: &AuditRequest) -> LogScan {
        let (log, mut rows) = (&harness.shard(self.shard).log, BTreeMap::new());
        log[..self.first].iter().for_each(|entry| apply(&mut rows, entry));
        let txn_records = Leader::txn_records_query().answer(&rows);
        let mut scan = LogScan::new(self.group(), slots, txn_records);
        for (index, entry) in log[..self.end].iter().enumerate().skip(self.first) {
            scan.examine(entry, request).unwrap();
            scan.apply(entry, index < self.committed).unwrap();
        }
        scan
    }

    fn audit(self, harness: &mut Harness, survivors: &[Replica]) -> Audit {
        let nothing = AuditRequest { rebuilt: BTreeMap::new() };
        let summary = |it: &Replica| (it.group(), it.scan(harness, &nothing).summarize().ok());
        let request = AuditRequest { rebuilt: survivors.iter().map(summary).collect() };
        self.scan(harness, &request).finish(self.first == 0, &request).unwrap()
    }
}

fn fates(audit: &Audit) -> Vec<Option<TxnOutcome>> {
    audit.findings.iter().map(|finding| finding.fate).collect()
}

/// Commits a transfer, and returns a replica of `b` that has its intent and will get nothing more.
fn survivor_with_an_intent(harness: &mut Harness) -> Replica {
    harness.delay(Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    Replica::of(harness, 'b')
}

#[test]
fn a_recorded_commit_is_not_in_doubt_though_it_is_older_than_the_anchors_log_and_threshold() {
    let mut harness = Harness::new();
    let survivor = survivor_with_an_intent(&mut harness);
    harness.shard('b').cut_off();
    assert_eq!(harness.run("SET a1 1"), "ok");
    harness.pass(5000);
    let anchor = Replica::of(&mut harness, 'a');
    let audit = Replica { first: anchor.end, ..anchor }.audit(&mut harness, &[survivor]);
    assert_eq!((fates(&audit), audit.commits.len()), (vec![Some(TxnOutcome::Completed)], 1));
}

#[test]
fn an_intent_is_completed_from_a_record_of_which_the_anchors_log_has_only_the_deletion() {
    let mut harness = Harness::new();
    let participant = survivor_with_an_intent(&mut harness);
    let recorded = Replica::of(&mut harness, 'a').end;
    harness.allow(Resolve);
    harness.pass(5000);
    let anchor = Replica { first: recorded, committed: recorded, ..Replica::of(&mut harness, 'a') };
    let [of_anchor, of_participant] =
        [anchor, participant].map(|it| it.audit(&mut harness, &[anchor, participant]));
    // The listing says that the recovery applies the intent, so the plan must have its commit.
    assert_eq!(fates(&of_participant), [Some(TxnOutcome::Completed)]);
    assert_eq!(of_anchor.commits.len(), 1);
}

/// As [`survivor_with_an_intent`], and its leader knows that it has stopped there.
fn stopped_survivor(harness: &mut Harness) -> Replica {
    let survivor = survivor_with_an_intent(harness);
    harness.shard('b').stopped_voter = Some((survivor.end as u64, survivor.end as u64));
    survivor
}

/// How many commits an audit of `a` finds for the survivor, once all of its log has been trimmed.
fn commits_after_trim(harness: &mut Harness, survivor: Replica) -> usize {
    let nothing = AuditRequest::default();
    let summary = survivor.scan(harness, &nothing).summarize().ok();
    commits_kept_for(harness, summary)
}

fn commits_kept_for(harness: &mut Harness, summary: Option<TxnSummary>) -> usize {
    let request = AuditRequest { rebuilt: [(GroupId(1), summary)].into() };
    let rows = Leader::txn_records_query().answer(&harness.shard('a').rows);
    let scan = LogScan::new(GroupId(0), SlotMap::even(SHARDS), rows);
    scan.finish(false, &request).unwrap().commits.len()
}

#[test]
fn an_intent_is_completed_although_a_healthy_anchor_has_trimmed_its_commit() {
    let mut harness = Harness::new();
    let survivor = stopped_survivor(&mut harness);
    harness.allow(Resolve);
    harness.pass(5000);
    assert_eq!(commits_after_trim(&mut harness, survivor), 1, "the commit went with the log");

    // It costs no record and no resends, and later commits are not kept.
    assert_eq!(harness.run(TRANSFER), "ok");
    let sent = harness.sent(Resolve);
    harness.pass(5000);
    assert_eq!((harness.report('a').records, harness.sent(Resolve)), (0, sent));
    let rows = Leader::txn_records_query().answer(&harness.shard('a').rows);
    assert_eq!(rows.iter().filter(|row| row.name.len() > 2).count(), 1);

    harness.shard('b').stopped_voter = None;
    harness.pass(2000);
    assert_eq!(commits_after_trim(&mut harness, survivor), 0);
}

#[test]
fn a_commit_is_kept_through_failovers_until_the_stopped_voter_has_gone() {
    let mut harness = Harness::new();
    let survivor = stopped_survivor(&mut harness);
    let summary = survivor.scan(&mut harness, &AuditRequest::default()).summarize().ok();
    harness.allow(Resolve);
    // The first failover comes before the anchor has had any answer.
    for (shard, milliseconds) in [('b', 100), ('a', 5000), ('b', 1000)] {
        harness.pass(milliseconds);
        harness.fail_over(shard);
        harness.shard('b').stopped_voter = Some((0, 0));
    }
    harness.pass(70_000);
    assert_eq!(commits_kept_for(&mut harness, summary.clone()), 1);
    harness.fail_over('b');
    harness.pass(70_000);
    assert_eq!(commits_kept_for(&mut harness, summary), 0);
}

/// An expected failure: journal/bugs/recovery/trimmed-commit.md says why.
#[test]
#[should_panic(expected = "the commit went with the log")]
fn a_commit_is_kept_for_a_voter_that_is_sent_its_intent_only_while_it_catches_up() {
    let mut harness = Harness::new();
    harness.shard('b').stopped_voter = Some((0, 0));
    assert_eq!(harness.run("SET b1 1"), "ok");
    let survivor = survivor_with_an_intent(&mut harness);
    harness.allow(Resolve);
    harness.pass(5000);
    harness.shard('b').stopped_voter = Some((survivor.end as u64, survivor.end as u64));
    harness.pass(5000);
    assert_eq!(commits_after_trim(&mut harness, survivor), 1, "the commit went with the log");
}

#[test]
fn an_anchor_that_has_lost_a_record_is_given_the_copy_that_the_ids_shard_keeps() {
    let mut harness = Harness::new();
    let (anchor, disks) = (Replica::of(&mut harness, 'a'), harness.copy_disks());
    harness.delay(Resolve);
    assert_eq!(harness.run("ID b7, ADD a 1, ADD b 1, ADD c 1"), "ok");
    let mut audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[anchor]);
    assert_eq!((fates(&audit), audit.commits.len()), (vec![Some(TxnOutcome::HalfApplied)], 1));

    // The rebuilt anchor answers the remaining participant before the ID's shard does.
    let mut now = harness.copy_disks();
    now[0].clone_from(&disks[0]);
    harness.put_back(now);
    harness.shard('b').cut_off();
    let ((shard, attempt, commit), rebuilt) = (audit.commits.remove(0), harness.shard('a'));
    assert_eq!(shard, anchor.group());
    rebuilt.leader.replay_commit(attempt, commit, &mut rebuilt.clock);
    harness.pass(1000);
    assert_eq!(harness.run("GET a, GET c"), "10 11");
    harness.intercept(Resolve);
}

/// So two runs of the command list the same, although the copy is collected between them.
#[test]
fn an_intent_is_completed_from_a_copy_that_only_the_log_still_has() {
    let mut harness = Harness::new();
    let anchor = Replica::of(&mut harness, 'a');
    harness.delay(Resolve);
    assert_eq!(harness.run("ID b7, ADD a 1, ADD b 1, ADD c 1"), "ok");
    let survivors = [anchor, Replica::of(&mut harness, 'c')];
    harness.allow(Resolve);
    harness.pass(10_000);
    assert_eq!(harness.report('b').records, 0);
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &survivors);
    assert!(audit.commits.iter().any(|(shard, ..)| *shard == survivors[1].group()));
}

#[test]
fn a_listing_waits_until_a_batch_has_dropped_its_loose_keys_and_still_completes_its_tied_ones() {
    let mut harness = Harness::new();
    harness.delay(Resolve);
    harness.delay(Status);
    harness.send("BATCH a b: SET b1 1, SET b 1, SET a 1");
    let mut barrier = harness.shard('b').leader.barrier();
    harness.pass(1000);
    assert!(!harness.shard('b').leader.has_passed(&mut barrier));
    harness.pass(1700);
    assert!(harness.shard('b').leader.has_passed(&mut barrier));
    let [anchor, participant] = ['a', 'b'].map(|shard| Replica::of(&mut harness, shard));
    let audit = participant.audit(&mut harness, &[anchor]);
    assert_eq!(
        (fates(&audit), audit.findings[0].writes.len()),
        (vec![Some(TxnOutcome::Completed)], 1)
    );
    assert_eq!(anchor.audit(&mut harness, &[participant]).commits.len(), 1);
}

/// The survivor is a deposed leader, whose log has a commit that its group refused.
#[test]
fn a_write_that_a_retry_has_applied_is_not_only_listed_as_aborted() {
    // The first attempt learns that its keys are hot, so the second has another anchor.
    let mut harness = Harness::tuned(|tuning| tuning.shard.hot = 1);
    let trade = harness.prepare("SET a1 1, SET b1 1, SET c1 1");
    harness.shard('a').stalls.log = true;
    harness.decide(&trade);
    let deposed = harness.fail_over('a');
    harness.delay(Decide);
    harness.pass(1100);
    harness.allow(Decide);
    assert_eq!(harness.wait(trade.ticket), "ok");
    harness.pass(100);
    let successor = harness.route_to('a', deposed);
    let survivor = Replica::of(&mut harness, 'a');
    for shard in ['b', 'c'] {
        let audit = Replica::of(&mut harness, shard).audit(&mut harness, &[survivor]);
        let states: Vec<_> = audit.findings.iter().map(|finding| finding.state).collect();
        assert_eq!(states, [PartState::Aborted, PartState::Applied], "{shard}");
    }
    harness.route_to('a', successor);
}

#[test]
fn a_rebuilt_participant_is_given_a_commit_that_only_the_ids_shard_remembers() {
    let mut harness = Harness::new();
    let trade = harness.prepare("ID b7, ADD a 1, ADD b 1, ADD c 1");
    let survivor = Replica::of(&mut harness, 'c');
    harness.delay(Resolved);
    assert_eq!(harness.decide(&trade), "ok");
    harness.pass(100);

    // Shard `c` is lost when it has acknowledged the anchor's Resolve, and not yet the copy's.
    let mut acknowledgements = harness.intercept(Resolved);
    acknowledgements.retain(|letter| letter.involves('a'));
    harness.shard('c').cut_off();
    harness.deliver(&acknowledgements);
    harness.pass(5000);
    assert_eq!(harness.run("SET a 1"), "ok");
    let anchor = Replica::of(&mut harness, 'a');
    let of_anchor = Replica { first: anchor.end, ..anchor }.audit(&mut harness, &[survivor]);
    assert_eq!((fates(&of_anchor), of_anchor.commits.len()), (vec![Some(TxnOutcome::InDoubt)], 0));

    // The copy would commit the survivor's intent, so that must not be listed as not applied.
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!(Vec::from_iter(audit.commits.iter().map(|it| it.0)), [survivor.group()]);
}

#[test]
fn a_retry_is_only_in_doubt_if_its_anchors_survivor_has_committed_the_first_attempt() {
    let mut harness = Harness::new();
    let (anchor, nothing) =
        (Replica::of(&mut harness, 'a'), AuditRequest { rebuilt: BTreeMap::new() });
    let mut summary = anchor.scan(&mut harness, &nothing).summarize().unwrap();
    harness.delay(Decide);
    let transfer = harness.send(TRANSFER);
    let prepared = Replica::of(&mut harness, 'b').scan(&mut harness, &nothing).summarize().unwrap();
    let (&first, _) = prepared.attempts.last_key_value().unwrap();
    harness.pass(1200);
    harness.allow(Decide);
    assert_eq!(harness.wait(transfer), "ok");
    harness.pass(100);

    // The survivor was a deposed leader, so the first attempt may fill the gap that the retry leaves.
    summary.attempts.insert(first, AttemptState::Committed);
    let request = AuditRequest { rebuilt: [(anchor.group(), Some(summary))].into() };
    let audit = Replica::of(&mut harness, 'b').scan(&mut harness, &request).finish(true, &request);
    assert_eq!(fates(&audit.unwrap()), [TxnOutcome::HalfApplied, TxnOutcome::InDoubt].map(Some));
}

/// Commits a transaction of which no participant hears. Returns its anchor's deposed leader, which
/// has logged a refusal of it that the group never got.
fn commit_that_a_deposed_leader_refused(harness: &mut Harness, line: &str) -> Shard {
    let trade = harness.prepare(line);
    harness.shard('a').stalls.log = true;
    harness.delay(Decide);
    harness.pass(1100);
    assert!(harness.sent(Push) > 0);
    let deposed = harness.fail_over('a');
    [Resolve, Push, Status].into_iter().for_each(|kind| harness.delay(kind));
    harness.decide(&trade);
    harness.intercept(Decide);
    assert_ne!(harness.run("GET a"), "10");
    deposed
}

/// Puts the deposed leader back as the survivor of shard `a`, without committing its last entries.
fn survive(harness: &mut Harness, deposed: Shard) -> Replica {
    harness.route_to('a', deposed);
    Replica { committed: harness.shard('a').committed, ..Replica::of(harness, 'a') }
}

/// Commits the whole log of a shard's survivor, and elects it.
fn rebuild(harness: &mut Harness, shard: char) {
    let survivor = harness.shard(shard);
    survivor.committed = survivor.log.len();
    harness.fail_over(shard);
}

#[test]
fn an_intent_is_in_doubt_if_its_anchors_survivor_has_only_an_uncommitted_refusal() {
    let mut harness = Harness::new();
    let deposed = commit_that_a_deposed_leader_refused(&mut harness, TRANSFER);
    let survivor = survive(&mut harness, deposed);
    // The coordinator knows of the commit, so it must be asked to give the attempt up.
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!((fates(&audit), audit.in_doubt.len()), (vec![Some(TxnOutcome::InDoubt)], 1));

    let sure = Replica { committed: survivor.end, ..survivor };
    assert_eq!(fates(&Replica::of(&mut harness, 'b').audit(&mut harness, &[sure])), []);
    rebuild(&mut harness, 'a');
}

#[test]
fn the_copy_of_a_record_overrules_a_refusal_that_a_rebuild_has_revived() {
    for is_replaced in [false, true] {
        let mut harness = Harness::new();
        let line = "ID b7, ADD a 1, ADD b 1, ADD c 1";
        let deposed = commit_that_a_deposed_leader_refused(&mut harness, line);
        let mut resolves = harness.intercept(Resolve);
        resolves.retain(|letter| letter.involves('b'));
        harness.delay(Resolve);
        harness.deliver(&resolves);
        harness.kill_coordinator();
        let survivor = survive(&mut harness, deposed);
        let mut audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
        assert_eq!((fates(&audit), audit.commits.len()), (vec![Some(TxnOutcome::HalfApplied)], 1));

        // The rebuilt anchor answers the remaining participant before the ID's shard does.
        rebuild(&mut harness, 'a');
        harness.shard('b').cut_off();
        let ((_, attempt, commit), rebuilt) = (audit.commits.remove(0), harness.shard('a'));
        rebuilt.leader.replay_commit(attempt, commit, &mut rebuilt.clock);
        harness.pass(1);
        if is_replaced {
            harness.fail_over('a');
        }
        [Push, Status].into_iter().for_each(|kind| drop(harness.intercept(kind)));
        harness.pass(3000);
        assert_eq!(harness.run("GET a, GET c"), "10 11");
        harness.intercept(Resolve);
    }
}

/// Commits a transfer at its third attempt. Returns a deposed leader of shard `a` that has logged a
/// commit of the second, and where the log of `b` stood when it had aborted that one.
fn revive_a_middle_attempt(harness: &mut Harness) -> (Shard, usize) {
    let first = harness.prepare(TRANSFER);
    harness.delay(Decide);
    harness.pass(300);
    harness.intercept(Decide);
    harness.delay(Decide);
    harness.decide(&first);
    harness.pass(50);
    let second = harness.intercept(Decide);
    harness.shard('a').stalls.log = true;
    harness.deliver(&second);
    let deposed = harness.fail_over('a');
    harness.delay(Decide);
    harness.pass(300);
    let aborted = Replica::of(harness, 'b').end;
    harness.allow(Decide);
    assert_eq!(harness.wait(first.ticket), "ok");
    harness.pass(100);
    (deposed, aborted)
}

#[test]
fn a_retry_is_only_in_doubt_if_its_anchors_survivor_has_committed_a_middle_attempt() {
    let mut harness =
        Harness::tuned(|tuning| tuning.shard.coordinator_timeout = Duration::from_millis(150));
    let (deposed, aborted) = revive_a_middle_attempt(&mut harness);
    assert_eq!(harness.sent(Prepare), 3);
    let survivor = survive(&mut harness, deposed);
    let trimmed = Replica { first: aborted, ..Replica::of(&mut harness, 'b') };
    let audit = trimmed.audit(&mut harness, &[survivor]);
    rebuild(&mut harness, 'a');
    assert_eq!(harness.run("GET a, GET b"), "9 11", "the transfer is whole");
    assert_eq!(fates(&audit), [Some(TxnOutcome::InDoubt)]);
}

/// By a second recovery, the survivor's threshold may have passed the revived attempt and not its retry.
#[test]
fn so_it_is_if_that_survivor_may_have_forgotten_such_a_commit() {
    let mut harness =
        Harness::tuned(|tuning| tuning.shard.coordinator_timeout = Duration::from_millis(150));
    let (deposed, aborted) = revive_a_middle_attempt(&mut harness);
    let survivor = survive(&mut harness, deposed);
    let mut summary = survivor.scan(&mut harness, &AuditRequest::default()).summarize().unwrap();
    let (revived, _) = std::mem::take(&mut summary.attempts).pop_last().expect("it has the commit");
    summary.gc_threshold.0 = revived.start_ts.0 + 1;
    let request = AuditRequest { rebuilt: [(survivor.group(), Some(summary))].into() };
    let trimmed = Replica { first: aborted, ..Replica::of(&mut harness, 'b') };
    let audit = trimmed.scan(&mut harness, &request).finish(false, &request).unwrap();
    assert_eq!(fates(&audit), [Some(TxnOutcome::InDoubt)]);
}

/// The first attempt learns that its keys are hot, so the second has another anchor.
#[test]
fn so_is_a_retry_that_another_shard_has_anchored() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.hot = 1);
    let trade = harness.prepare("SET a1 1, SET b1 1");
    harness.shard('a').stalls.log = true;
    harness.decide(&trade);
    let deposed = harness.fail_over('a');
    harness.delay(Decide);
    harness.pass(1100);
    let aborted = Replica::of(&mut harness, 'b').end;
    harness.allow(Decide);
    assert_eq!(harness.wait(trade.ticket), "ok");
    harness.pass(100);
    let survivor = survive(&mut harness, deposed);
    let trimmed = Replica { first: aborted, ..Replica::of(&mut harness, 'b') };
    let audit = trimmed.audit(&mut harness, &[survivor]);
    assert!(audit.findings[0].is_committed, "shard b is the anchor");
    rebuild(&mut harness, 'a');
    assert_eq!(harness.run("GET a1, GET b1"), "1 1", "the transaction is whole");
    assert_eq!(fates(&audit), [Some(TxnOutcome::InDoubt)], "it is called half applied");
}

/// The survivor is a deposed leader, which asked about its intent when the anchor had forgotten it.
#[test]
fn a_commit_is_in_doubt_if_a_participants_survivor_has_only_an_uncommitted_abort() {
    let mut harness = Harness::new();
    let committed = survivor_with_an_intent(&mut harness).end;
    let deposed = harness.fail_over('b');
    harness.allow(Resolve);
    harness.kill_coordinator();
    harness.pass(5000);
    let anchor = Replica::of(&mut harness, 'a');
    harness.route_to('b', deposed);
    harness.pass(1000);

    // Its engine may have the intent, or only its log.
    for first in [0, committed] {
        let survivor = Replica { first, committed, ..Replica::of(&mut harness, 'b') };
        assert_eq!(fates(&anchor.audit(&mut harness, &[survivor])), [Some(TxnOutcome::InDoubt)]);
    }
    rebuild(&mut harness, 'b');
    assert_eq!(harness.run("GET a, GET b"), "9 10");
}

#[test]
fn a_commit_is_not_listed_if_a_participants_survivor_has_applied_it_in_an_uncommitted_entry() {
    let mut harness = Harness::new();
    let committed = survivor_with_an_intent(&mut harness).end;
    harness.allow(Resolve);
    harness.pass(100);
    let anchor = Replica::of(&mut harness, 'a');
    for first in [0, committed] {
        let survivor = Replica { first, committed, ..Replica::of(&mut harness, 'b') };
        assert_eq!(fates(&anchor.audit(&mut harness, &[survivor])), []);
    }
}

fn states(audit: &Audit) -> Vec<PartState> {
    audit.findings.iter().map(|finding| finding.state).collect()
}

/// Adds commute, so a retry need not wait for an intent whose Release was lost.
#[test]
fn an_open_intent_is_not_only_listed_as_aborted_if_its_retry_has_been_applied() {
    let mut harness = Harness::new();
    let committed = Replica::of(&mut harness, 'a').end;
    let trade = harness.prepare(TRANSFER);
    harness.refuse_as_busy(&trade.decide[0]);
    harness.delay(Release);
    assert_eq!(harness.wait(trade.ticket), "ok");
    harness.pass(100);
    assert_eq!((harness.sent(Prepare), harness.report('b').open_intents), (2, 1));

    let survivor = Replica { committed, ..Replica::of(&mut harness, 'a') };
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
    assert_eq!(states(&audit), [PartState::Pending, PartState::Applied]);
}

/// The first attempt learns that its keys are hot, so the second has another anchor.
#[test]
fn nor_if_its_own_shard_has_anchored_that_retry() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.hot = 1);
    let committed = Replica::of(&mut harness, 'a').end;
    assert_eq!(harness.run("SET b1 1"), "ok");
    harness.kill_coordinator();
    let trade = harness.prepare("SET a1 1, ADD b 1, IF b1 EQ 1");
    harness.refuse_as_busy(&trade.decide[0]);
    harness.delay(Release);
    assert_eq!(harness.wait(trade.ticket), "ok");
    harness.pass(100);

    let survivor = Replica { committed, ..Replica::of(&mut harness, 'a') };
    let recorded = Replica::of(&mut harness, 'b');
    let summary = recorded.scan(&mut harness, &AuditRequest::default()).summarize().unwrap();
    assert_eq!(summary.attempts.values().last(), Some(&AttemptState::Committed));
    for first in [0, recorded.end] {
        let audit = Replica { first, ..recorded }.audit(&mut harness, &[survivor]);
        assert_eq!(states(&audit), [PartState::Pending, PartState::Applied]);
    }
}

/// The anchor is healthy, but has forgotten the first attempt, which is therefore listed.
#[test]
fn nor_if_it_is_a_survivor_that_has_applied_that_retry() {
    let mut harness = Harness::new();
    let trade = harness.prepare(TRANSFER);
    harness.refuse_as_busy(&trade.decide[0]);
    harness.delay(Release);
    assert_eq!(harness.wait(trade.ticket), "ok");
    harness.pass(100);
    let survivor = Replica::of(&mut harness, 'b');
    harness.allow(Release);
    harness.pass(5000);
    assert_eq!(harness.run("GET a, GET b"), "9 11");

    let anchor = Replica::of(&mut harness, 'a');
    let of_anchor = Replica { first: anchor.end, ..anchor }.audit(&mut harness, &[survivor]);
    assert_eq!(fates(&of_anchor), [Some(TxnOutcome::InDoubt)]);
    let audit = survivor.audit(&mut harness, &[survivor]);
    assert_eq!(states(&audit), [PartState::Pending, PartState::Applied]);
    assert_eq!(fates(&audit), [None, None], "it is for the anchor to say whether they are listed");
}

#[test]
fn an_uncommitted_abort_is_in_doubt_if_its_anchor_has_trimmed_the_commit() {
    let mut harness = Harness::new();
    survivor_with_an_intent(&mut harness);
    assert_eq!(harness.run("SET b1 1"), "ok");
    let committed = Replica::of(&mut harness, 'b').end;
    let deposed = harness.fail_over('b');
    harness.allow(Resolve);
    harness.kill_coordinator();
    harness.pass(5000);
    let anchor = Replica::of(&mut harness, 'a');
    harness.route_to('b', deposed);
    harness.pass(1000);

    let survivor = Replica { committed, ..Replica::of(&mut harness, 'b') };
    let summary = survivor.scan(&mut harness, &AuditRequest::default()).summarize().unwrap();
    let audit = Replica { first: anchor.end, ..anchor }.audit(&mut harness, &[survivor]);
    rebuild(&mut harness, 'b');
    assert_eq!(harness.run("GET a, GET b"), "9 10");
    assert!(audit.covers_from <= summary.last_sure_commit, "nobody is told that there may be more");
    assert_eq!(fates(&audit), [Some(TxnOutcome::InDoubt)]);
}

#[test]
fn an_aborted_intent_is_not_credited_with_a_write_that_came_before_it() {
    let mut harness = Harness::new();
    let survivor = Replica::of(&mut harness, 'a');
    harness.shard('b').stalls.proposals = true;
    harness.send("SET b 1");
    harness.send("SET a 2, SET b 2, IF c GE 11");
    harness.shard('b').stalls.proposals = false;
    harness.pass(100);
    assert_eq!(harness.run("GET a, GET b"), "10 1");
    assert_eq!(states(&Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor])), []);
}

#[test]
fn nor_with_the_deletion_of_a_hash_that_it_shared() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b1.old 1"), "ok");
    let survivor = Replica::of(&mut harness, 'a');
    harness.delay(Release);
    harness.send("SET a 2, SET b1.new 2, IF c GE 11");
    harness.shard('b').stalls.proposals = true;
    harness.send("DEL b1.old");
    harness.allow(Release);
    harness.shard('b').stalls.proposals = false;
    harness.pass(100);
    assert_eq!(harness.run("GET a, ALL b1"), "10 0-fields");
    assert_eq!(states(&Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor])), []);
}

/// A rebuilt shard is given its commits at every turn, so it makes a new copy when one is collected.
#[test]
fn an_overruled_refusal_outlives_its_copies_under_any_number_of_leaders() {
    for is_transferred in [false, true] {
        let mut harness = Harness::new();
        let line = "ID b7, ADD a 1, ADD b 1, ADD c 1";
        let deposed = commit_that_a_deposed_leader_refused(&mut harness, line);
        let mut resolves = harness.intercept(Resolve);
        resolves.retain(|letter| letter.involves('b'));
        harness.delay(Resolve);
        harness.deliver(&resolves);
        harness.kill_coordinator();
        let survivor = survive(&mut harness, deposed);
        let mut audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
        let (_, attempt, commit) = audit.commits.remove(0);
        rebuild(&mut harness, 'a');
        [Resolve, Push, Status].into_iter().for_each(|kind| drop(harness.intercept(kind)));
        for term in [1, 300, 1500, 6000, 1, 6000] {
            let transferee = Transferee::of(harness.shard('a'));
            for _ in 0..term {
                let rebuilt = harness.shard('a');
                rebuilt.leader.replay_commit(attempt, commit.clone(), &mut rebuilt.clock);
                harness.pass(1);
            }
            match is_transferred {
                true => harness.hand_over('a', transferee),
                false => drop(harness.fail_over('a')),
            }
            harness.shard('a').stalls.engine = false;
            assert_eq!(harness.run("GET a, GET b, GET c"), "10 11 11");
        }
    }
}

/// An aborted deletion leaves no row, and nor does one that commits and finds nothing.
#[test]
fn an_unsure_commit_is_in_doubt_if_a_participant_has_ended_its_deletion_without_a_write() {
    let mut harness = Harness::new();
    let trade = harness.prepare("DEL a, DEL b");
    harness.shard('a').stalls.log = true;
    harness.decide(&trade);
    harness.kill_coordinator();
    let deposed = harness.fail_over('a');
    harness.pass(1100);
    let survivor = survive(&mut harness, deposed);
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    let sure = Replica { committed: survivor.end, ..survivor };
    assert_eq!(fates(&Replica::of(&mut harness, 'b').audit(&mut harness, &[sure])), []);
    rebuild(&mut harness, 'a');
    assert_eq!(harness.run("GET a, GET b"), "nil 10");
    assert_eq!(fates(&audit), [Some(TxnOutcome::InDoubt)]);
}

/// By a second recovery, the anchor may have both a revived first attempt and a copy of the retry.
#[test]
fn a_retry_that_its_rebuilt_anchor_knows_is_listed_beside_the_aborted_attempt() {
    for is_release_late in [false, true] {
        let mut harness = Harness::new();
        let nothing = AuditRequest::default();
        let trade = harness.prepare(TRANSFER);
        let prepared = Replica::of(&mut harness, 'b').scan(&mut harness, &nothing).summarize();
        let (first, _) = prepared.unwrap().attempts.pop_last().expect("it has the intent");
        harness.refuse_as_busy(&trade.decide[0]);
        if is_release_late {
            harness.delay(Release);
        }
        assert_eq!(harness.wait(trade.ticket), "ok");
        harness.pass(100);
        harness.allow(Release);
        // This write takes the abort into the log with it.
        assert_eq!(harness.run("SET b1 1"), "ok");

        let anchor = Replica::of(&mut harness, 'a');
        let mut summary = anchor.scan(&mut harness, &nothing).summarize().unwrap();
        summary.attempts.insert(first, AttemptState::Committed);
        let request = AuditRequest { rebuilt: [(anchor.group(), Some(summary))].into() };
        let scan = Replica::of(&mut harness, 'b').scan(&mut harness, &request);
        let listed = states(&scan.finish(true, &request).unwrap());
        assert_eq!(listed, [PartState::Aborted, PartState::Applied], "{is_release_late}");
    }
}

/// Makes two prepared transactions commit at one timestamp, and shard `b` log both in one entry.
fn commit_at_one_timestamp(harness: &mut Harness, anchored_on_b: &str, anchored_on_a: &str) {
    let trades = [anchored_on_b, anchored_on_a].map(|line| harness.prepare(line));
    let ahead = harness.shard('b').clock.reading() + Duration::from_secs(1);
    ['a', 'b'].into_iter().for_each(|shard| harness.shard(shard).clock.observe(ahead));
    harness.shard('b').stalls.proposals = true;
    trades.iter().for_each(|trade| drop(harness.decide(trade)));
    assert_eq!(harness.answer(trades[0].ticket), WAITING, "shard b is its anchor");
    let on_a = harness.last_commit();
    harness.shard('b').stalls.proposals = false;
    assert_eq!(harness.wait(trades[0].ticket), "ok");
    assert_eq!(harness.last_commit(), on_a);
    harness.pass(100);
}

#[test]
fn a_commit_is_not_credited_with_the_writes_of_another_that_has_its_timestamp() {
    let mut harness = Harness::new();
    let survivor = Replica::of(&mut harness, 'c');
    commit_at_one_timestamp(&mut harness, "SET b1 1, SET b3 1, SET c1 1", "SET a2 2, SET b2 2");
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!(fates(&audit), [Some(TxnOutcome::HalfApplied)]);
    assert_eq!(audit.findings[0].writes.len(), 2, "{audit:?}");
}

#[test]
fn an_applied_add_is_listed_though_another_commit_has_its_timestamp() {
    let mut harness = Harness::new();
    let survivor = Replica::of(&mut harness, 'a');
    commit_at_one_timestamp(&mut harness, "SET b1 1, SET b3 1, SET c1 1", TRANSFER);
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!(fates(&audit), [Some(TxnOutcome::HalfApplied)]);
    assert_eq!(states(&audit), [PartState::Applied]);
}

/// The anchor's survivor has the commit, but has dropped its record and trimmed its log since.
#[test]
fn a_coordinator_is_asked_for_a_commit_that_a_rebuilt_anchor_has_forgotten() {
    let mut harness = Harness::new();
    let before = Replica::of(&mut harness, 'a');
    let (participant, disks) = (survivor_with_an_intent(&mut harness), harness.copy_disks());
    harness.allow(Resolve);
    harness.pass(5000);
    let anchor = Replica::of(&mut harness, 'a');
    let anchor = Replica { first: anchor.end, ..anchor };
    assert_eq!(anchor.audit(&mut harness, &[anchor, participant]).commits, []);

    // A survivor that never had the commit lacks its own part, so nothing can make that whole.
    let audit = participant.audit(&mut harness, &[before, participant]);
    assert_eq!((audit.in_doubt.len(), audit.revived.len()), (1, 0));

    let audit = participant.audit(&mut harness, &[anchor, participant]);
    assert_eq!(audit.in_doubt, [], "its coordinator would be told to forget the commit");
    let (intent, _) = audit.revived[0];
    let commit = harness.known_commit(intent).expect("the coordinator remembers it");
    let mut now = harness.copy_disks();
    now[1].clone_from(&disks[1]);
    harness.put_back(now);
    let rebuilt = harness.shard('b');
    rebuilt.leader.replay_commit(intent.attempt, commit, &mut rebuilt.clock);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

/// An earlier recovery may have completed the first attempt there, from another shard's record.
#[test]
fn a_retry_is_half_applied_only_if_the_survivor_has_no_trace_of_an_earlier_attempt() {
    let mut harness =
        Harness::tuned(|tuning| tuning.shard.coordinator_timeout = Duration::from_millis(150));
    let (deposed, aborted) = revive_a_middle_attempt(&mut harness);
    let survivor = survive(&mut harness, deposed);
    let mut summary = survivor.scan(&mut harness, &AuditRequest::default()).summarize().unwrap();
    let (earlier, _) = std::mem::take(&mut summary.attempts).pop_last().expect("it has the commit");
    for (trace, fate) in [
        (None, TxnOutcome::HalfApplied),
        (Some(AttemptState::Ended), TxnOutcome::InDoubt),
        (Some(AttemptState::Prepared { anchor: GroupId(2) }), TxnOutcome::InDoubt),
    ] {
        summary.attempts.extend(trace.map(|state| (earlier, state)));
        let request = AuditRequest { rebuilt: [(survivor.group(), Some(summary.clone()))].into() };
        let trimmed = Replica { first: aborted, ..Replica::of(&mut harness, 'b') };
        let audit = trimmed.scan(&mut harness, &request).finish(false, &request).unwrap();
        assert_eq!(fates(&audit), [Some(fate)]);
    }
}

/// The writes of each finding that another attempt or transaction may have made.
fn unproved(audit: &Audit) -> Vec<Vec<usize>> {
    audit.findings.iter().map(|it| Vec::from_iter(it.maybe_repeated.iter().copied())).collect()
}

#[test]
fn an_add_is_not_denied_if_the_log_may_have_lost_its_retry() {
    let mut harness = Harness::new();
    let survivor = Replica::of(&mut harness, 'a');
    let trade = harness.prepare(TRANSFER);
    harness.refuse_as_busy(&trade.decide[0]);
    harness.delay(Release);
    assert_eq!(harness.wait(trade.ticket), "ok");
    harness.pass(100);

    let whole = Replica::of(&mut harness, 'b');
    let audit = Replica { first: whole.end, ..whole }.audit(&mut harness, &[survivor]);
    assert_eq!(harness.run("GET b"), "11");
    assert_eq!((states(&audit), unproved(&audit)), (vec![PartState::Pending], vec![vec![0]]));
}

/// Nothing ties a client's resend, or a smaller batch, to the attempt that it repeats.
#[test]
fn an_open_intents_write_is_denied_only_while_nothing_else_can_have_made_it() {
    let mut harness = Harness::new();
    let survivor = Replica::of(&mut harness, 'a');
    harness.prepare("ADD a -1, SET b1 1, ADD b 1, ADD b2 1");
    let prepared = Replica::of(&mut harness, 'b');
    assert_eq!(unproved(&prepared.audit(&mut harness, &[survivor])), [[]]);
    let trimmed = Replica { first: prepared.end, ..prepared };
    assert_eq!(unproved(&trimmed.audit(&mut harness, &[survivor])), [[1, 2]], "it holds b1 alone");

    // The other has an anchor that is not rebuilt, so it is not listed, and may yet commit.
    let other = harness.prepare("ADD b 1, ADD c 1, SET c1 1");
    assert_eq!(unproved(&Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor])), [[1]]);
    assert_eq!(harness.decide(&other), "ok");
    harness.pass(100);
    assert_eq!(unproved(&Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor])), [[1]]);
}

#[test]
fn an_aborted_write_is_denied_only_until_its_key_is_written() {
    let mut harness = Harness::new();
    let trade = harness.prepare("SET a 1, SET b 1, SET b1 1");
    harness.shard('a').stalls.log = true;
    harness.decide(&trade);
    harness.kill_coordinator();
    let deposed = harness.fail_over('a');
    harness.pass(1100);
    let aborted = Replica::of(&mut harness, 'b');
    assert_eq!(harness.run("SET b1 1"), "ok");
    let survivor = survive(&mut harness, deposed);
    assert_eq!(unproved(&aborted.audit(&mut harness, &[survivor])), [[]]);
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!((states(&audit), unproved(&audit)), (vec![PartState::Aborted], vec![vec![1]]));
    rebuild(&mut harness, 'a');
}

/// Makes a shard's log what a build from before the marks of resolutions would have written.
fn remove_marks(harness: &mut Harness, shard: char) {
    let mark = [&[0, 1][..], &[0; 17]].concat();
    let mut removed = 0;
    for entry in &mut harness.shard(shard).log {
        let mut older = Changes::default();
        for change in Changes::decode(entry).map(Result::unwrap) {
            match change {
                Change::Delete { row } if *row == *mark => removed += 1,
                change => older.push(change),
            }
        }
        *entry = older.take();
    }
    assert!(removed > 0, "an intent has been resolved");
}

#[test]
fn an_older_builds_aborted_intent_is_not_credited_with_anothers_write() {
    // The other write comes before the intent, empties a hash under it, or shares its counter.
    for (before, aborted, beside) in [
        (Some("SET b 1"), "SET b 2", None),
        (None, "SET b1.new 2", Some("DEL b1.old")),
        (None, "ADD b 2", Some("ADD b 1")),
    ] {
        let mut harness = Harness::new();
        assert_eq!(harness.run("SET b1.old 1"), "ok");
        let survivor = Replica::of(&mut harness, 'a');
        harness.delay(Release);
        harness.shard('b').stalls.proposals = before.is_some();
        before.map(|line| harness.send(line));
        harness.send(&format!("SET a 2, {aborted}, IF c GE 11"));
        harness.shard('b').stalls.proposals = true;
        beside.map(|line| harness.send(line));
        harness.allow(Release);
        harness.shard('b').stalls.proposals = false;
        harness.pass(100);
        assert_eq!(harness.run("GET a"), "10");
        remove_marks(&mut harness, 'b');
        let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
        assert_eq!(states(&audit), [], "{aborted}");
    }
}

#[test]
fn an_older_builds_applied_intent_is_listed() {
    let mut harness = Harness::new();
    let survivor = Replica::of(&mut harness, 'a');
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(100);
    remove_marks(&mut harness, 'b');
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!(states(&audit), [PartState::Applied]);
}

/// Commits a transaction, and resends it under its ID when its anchor has just been lost. Returns
/// the anchor's survivor, which has the commit, and where the log of `b` stood before the resend.
fn resend_to_a_lost_anchor(harness: &mut Harness) -> (Replica, usize) {
    let line = "ID a7, ADD a -1, ADD b 1, SET b1 1";
    assert_eq!(harness.run(line), "ok");
    harness.pass(100);
    assert_eq!(harness.run("GET b, GET b1"), "11 1");
    let applied = Replica::of(harness, 'b').end;
    let survivor = Replica::of(harness, 'a');
    harness.prepare(line);
    (survivor, applied)
}

/// `OUTCOME` says that it committed, so an operator would make those writes a second time.
#[test]
fn a_resends_write_is_not_denied_if_the_first_send_has_made_it() {
    let mut harness = Harness::new();
    let (survivor, _) = resend_to_a_lost_anchor(&mut harness);
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!((states(&audit), unproved(&audit)), (vec![PartState::Pending], vec![vec![0, 1]]));
}

/// The writes that a report calls not applied, if their attempts have not committed.
fn denied(audit: &Audit) -> Vec<&str> {
    let findings = audit.findings.iter().filter(|it| it.state != PartState::Applied);
    let writes = findings.filter(|it| !it.may_be_resend).flat_map(|it| {
        it.writes.iter().enumerate().filter(|(place, _)| !it.maybe_repeated.contains(place))
    });
    writes.map(|(_, write)| write.as_str()).collect()
}

#[test]
fn nor_if_the_log_has_lost_that_first_send() {
    let mut harness = Harness::new();
    let (survivor, applied) = resend_to_a_lost_anchor(&mut harness);
    let trimmed = Replica { first: applied, ..Replica::of(&mut harness, 'b') };
    let audit = trimmed.audit(&mut harness, &[survivor]);
    assert_eq!((states(&audit), denied(&audit)), (vec![PartState::Pending], vec![]));
}

/// An anchor logs no steps. The first send is anchored on a hot key, of which the resend's coordinator knows nothing.
#[test]
fn nor_if_this_shard_anchored_that_first_send() {
    let mut harness = Harness::new();
    (0..50).for_each(|_| assert_eq!(harness.run("SET a2 1, SET b 1"), "ok"));
    let (line, prepares) =
        ("ID a7, ADD a -1, SET b 2, ADD b1 1", harness.report('b').counters.prepares);
    assert_eq!(harness.run(line), "ok");
    assert_eq!(harness.report('b').counters.prepares, prepares, "it is the anchor");
    harness.pass(100);
    harness.kill_coordinator();
    let survivor = Replica::of(&mut harness, 'a');
    harness.prepare(line);
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!((states(&audit), denied(&audit)), (vec![PartState::Pending], vec![]));
}

/// The ID's own shard prepares no resend of a commit, so it needs no log to rule one out.
#[test]
fn a_write_is_denied_by_the_shard_that_found_no_receipt() {
    let mut harness = Harness::new();
    let line = "ID b7, ADD a -1, ADD b 1, SET b1 1";
    let survivor = Replica::of(&mut harness, 'a');
    let trade = harness.prepare(line);
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!(denied(&audit).len(), 2);

    assert_eq!(harness.decide(&trade), "ok");
    harness.pass(100);
    let (survivor, applied) = (Replica::of(&mut harness, 'a'), Replica::of(&mut harness, 'b').end);
    harness.delay(Release);
    harness.shard('a').cut_off();
    harness.send(line);
    let trimmed = Replica { first: applied, ..Replica::of(&mut harness, 'b') };
    assert_eq!(states(&trimmed.audit(&mut harness, &[survivor])), []);
}

#[test]
fn an_audit_is_incomplete_if_an_older_builds_entry_may_hide_an_applied_add() {
    let mut harness = Harness::new();
    let survivor = Replica::of(&mut harness, 'a');
    commit_at_one_timestamp(&mut harness, "SET b1 1, SET b3 1, SET c1 1", TRANSFER);
    assert!(!Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]).is_cut_short);
    remove_marks(&mut harness, 'b');
    assert!(Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]).is_cut_short);
}

#[test]
fn an_older_builds_commit_is_not_credited_with_the_writes_of_another_that_has_its_timestamp() {
    let mut harness = Harness::new();
    let survivor = Replica::of(&mut harness, 'c');
    commit_at_one_timestamp(&mut harness, "SET b1 1, SET b3 1, SET c1 1", "SET a2 2, SET b2 2");
    remove_marks(&mut harness, 'b');
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    let mut writes = audit.findings[0].writes.clone();
    writes.sort();
    assert_eq!(writes, ["WRITE {50}b1", "WRITE {50}b3"], "it is shown with another's write");
}

#[test]
fn nor_for_certain_with_a_counter_that_either_of_them_may_have_written() {
    for (own, other) in [("SET b3 1", "ADD b 1"), ("ADD b 1", "ADD b 2")] {
        let mut harness = Harness::new();
        let survivor = Replica::of(&mut harness, 'c');
        let lines = [format!("SET b1 1, {own}, SET c1 1"), format!("SET a2 2, {other}")];
        commit_at_one_timestamp(&mut harness, &lines[0], &lines[1]);
        remove_marks(&mut harness, 'b');
        let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
        let writes = &audit.findings[0].writes;
        let counter = Vec::from_iter(writes.iter().filter(|it| it.ends_with("}b")));
        assert_eq!(counter, ["perhaps WRITE {50}b"], "{own}");
    }
}

#[test]
fn nor_with_its_id_even_if_the_log_has_lost_that_intent() {
    for is_lost in [false, true] {
        let mut harness = Harness::new();
        let survivor = Replica::of(&mut harness, 'c');
        let other = "ID b7, SET a2 2, SET b2 2";
        commit_at_one_timestamp(&mut harness, "SET b1 1, SET b3 1, SET c1 1", other);
        remove_marks(&mut harness, 'b');
        if is_lost {
            // As when the log begins after the intent was made, and the engine has deleted it.
            let log = &mut harness.shard('b').log;
            let has = |entry: &[u8], word: &[u8]| entry.windows(word.len()).any(|it| it == word);
            let prepared = log.iter().position(|entry| has(entry, b"}b7")).unwrap();
            log[prepared] = Changes::default().take();
        }
        let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
        let finding = &audit.findings[0];
        assert_eq!(finding.id, None);
        let sure = finding.writes.iter().filter(|it| !it.starts_with("perhaps "));
        assert_eq!(sure.count(), if is_lost { 0 } else { 2 }, "{finding:?}");
    }
}

#[test]
fn an_older_builds_add_is_not_denied_if_it_may_have_been_applied() {
    let mut harness = Harness::new();
    let committed = Replica::of(&mut harness, 'a').end;
    commit_at_one_timestamp(&mut harness, "SET b1 1, SET b3 1, SET c1 1", TRANSFER);
    let survivor = Replica { committed, ..Replica::of(&mut harness, 'a') };
    remove_marks(&mut harness, 'b');
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!((states(&audit), audit.is_cut_short), (vec![], true));
}

/// The transfer's anchor is `a`. One shard has lost its part. The other has applied its own, and has
/// then split.
#[test]
fn a_write_is_not_called_applied_if_a_split_gave_its_key_to_a_child_that_may_lack_it() {
    for (parent, lost) in [('a', 'b'), ('b', 'a')] {
        let mut harness = Harness::new();
        let survivor = Replica::of(&mut harness, lost);
        assert_eq!(harness.run(TRANSFER), "ok");
        harness.pass(100);
        let nothing = AuditRequest { rebuilt: BTreeMap::new() };
        let summary = survivor.scan(&mut harness, &nothing).summarize().unwrap();
        let slot = Slot::of(&key(&parent.to_string()));
        let (parent, child) = (Replica::of(&mut harness, parent), GroupId(SHARDS));

        // The child's survivor, if it has one, knows of so many shards. It knows of none before the handover.
        let mut listed = |at, shards: Option<u16>| {
            let slots = SlotMap::even(SHARDS).with_split(Split { parent: parent.group(), at });
            let of_child = shards.map(|shards| TxnSummary { shards, ..TxnSummary::default() });
            let rebuilt = [(survivor.group(), Some(summary.clone())), (child, of_child)].into();
            let request = AuditRequest { rebuilt };
            let scan = parent.scan_with(slots.unwrap(), &mut harness, &request);
            let findings = scan.finish(true, &request).unwrap().findings;
            Vec::from_iter(
                findings.iter().map(|it| (it.state, it.fate, it.rebuilt.contains(&child))),
            )
        };
        let doubted = [(PartState::SplitAway, Some(TxnOutcome::InDoubt), true)];
        assert_eq!(listed(slot, Some(0)), doubted);
        assert_eq!(listed(slot, None), doubted);
        let applied = [(PartState::Applied, Some(TxnOutcome::HalfApplied), false)];
        assert_eq!(listed(slot, Some(SHARDS + 1)), applied);
        assert_eq!(listed(Slot(slot.0 + 1), Some(0)), applied);
    }
}

#[test]
fn the_keys_that_an_anchor_has_deleted_are_listed() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b1 1, SET b3 1"), "ok");
    let survivor = Replica::of(&mut harness, 'c');
    harness.run("DEL b1, SET b3 2, SET c1 1");
    let audit = Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor]);
    assert_eq!(audit.findings[0].writes, ["WRITE {50}b3", "perhaps WRITE {50}b1"]);
}

const PARENT: GroupId = GroupId(3);
const CHILD: GroupId = GroupId(SHARDS);

/// Audits the anchor of a trade that committed just before its other shard was cut. The child lacks the
/// handover, which has the trade's intent if `is_carried`.
fn audit_after_cut(is_carried: bool, rebuilt: &[GroupId]) -> Audit {
    // The split never ends, so the harness must not check that its shards fall idle.
    let mut harness = std::mem::ManuallyDrop::new(Harness::new());
    let slots = cut_after(&mut harness, |harness| {
        if is_carried {
            harness.delay(Resolve);
        }
        assert_eq!(harness.run("SET a 1, SET d 1"), "ok");
        harness.pass(if is_carried { 0 } else { 50 });
    });
    let [anchor, parent] = ['a', 'd'].map(|it| Replica::of(&mut harness, it));
    assert_eq!(parent.group(), PARENT);
    let summary = parent.scan(&mut harness, &AuditRequest::default()).summarize().unwrap();
    let mut summaries =
        BTreeMap::from([(PARENT, Some(summary)), (CHILD, Some(TxnSummary::default()))]);
    summaries.retain(|shard, _| rebuilt.contains(shard));
    let request = AuditRequest { rebuilt: summaries };
    anchor.scan_with(slots, &mut harness, &request).finish(true, &request).unwrap()
}

fn expect_commit_given_to(shard: GroupId, rebuilt: &[GroupId]) {
    let told = Vec::from_iter(audit_after_cut(true, rebuilt).commits.iter().map(|it| it.0));
    assert_eq!(told, [shard]);
    assert!(audit_after_cut(false, rebuilt).commits.is_empty());
}

#[test]
fn an_intent_that_survives_only_in_a_handover_is_completed() {
    expect_commit_given_to(CHILD, &[PARENT, CHILD]);
}

#[test]
fn a_carried_intents_commit_goes_to_the_parent_and_is_listed_if_only_that_is_rebuilt() {
    expect_commit_given_to(PARENT, &[PARENT]);
    assert_eq!(fates(&audit_after_cut(true, &[PARENT])), [Some(TxnOutcome::InDoubt)]);
}

#[test]
fn an_intent_in_a_handover_is_described_by_the_parent_if_its_anchor_has_lost_the_commit() {
    let mut harness = std::mem::ManuallyDrop::new(Harness::new());
    let slots = cut_after(&mut harness, |harness| {
        harness.delay(Resolve);
        assert_eq!(harness.run("SET a 1, SET d 1"), "ok");
    });
    let parent = Replica::of(&mut harness, 'd');
    let summary = parent.scan(&mut harness, &AuditRequest::default()).summarize().ok();
    let request = AuditRequest { rebuilt: [(GroupId(0), None), (PARENT, summary)].into() };
    let audit = parent.scan_with(slots, &mut harness, &request).finish(true, &request).unwrap();
    let carried = audit.carried.iter().map(|(to, it)| (*to, it.fate, it.state, it.writes.len()));
    let in_doubt = (CHILD, Some(TxnOutcome::InDoubt), PartState::SplitAway, 1);
    assert_eq!(Vec::from_iter(carried), [in_doubt]);
}

/// An expected failure: journal/bugs/recovery/revived-cut-tears-trades.md says why.
#[test]
#[should_panic(expected = "a whole trade is listed")]
fn a_trade_that_was_resolved_before_a_cut_is_not_in_doubt() {
    assert_eq!(fates(&audit_after_cut(false, &[PARENT, CHILD])), [], "a whole trade is listed");
}
