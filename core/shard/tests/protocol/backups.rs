//! A backup's lease and its progress outlast a change of leader, with history off.

use std::time::Duration;

use tallyport_model::{
    Blob, ClusterId, GroupId, SlotMap, Timestamp,
    backup::{Dated, ExcludedShards, Export, Lease, LogGap, PageFetch, ShardCopy, changes_request},
    control::{Content, ControlRequest, ControlResponse, Entry, Page, Pin, PinId},
    history::{Epoch, HistoryRequest, Position, QueryResult, Seals, Transaction},
    request::{Answer, Request},
};

use crate::{
    harness::{Harness, Kind::*, TRANSFER, WAITING},
    script::{SHARDS, shard_number},
};

/// The backup of shard `b`.
pub struct Backup {
    pub copy: ShardCopy,
    pages: Vec<Page>,
    excluded: ExcludedShards,
}

fn request(control: ControlRequest) -> Request {
    Request::Control { shard: Some(GroupId(shard_number('b') as u16)), control }
}

fn ask(harness: &mut Harness, control: ControlRequest) -> ControlResponse {
    let ticket = harness.submit(request(control));
    match harness.wait_for_answer(ticket) {
        Answer::Control(mut responses) => responses.remove(0),
        other => panic!("got {other:?}"),
    }
}

/// Takes or renews a lease of 5 seconds, and returns a copy that starts now.
fn lease(harness: &mut Harness) -> ShardCopy {
    let lease = Lease { backup: 1, seconds: 5, ..Lease::default() };
    let ControlResponse::Leased(grant) = ask(harness, ControlRequest::Lease(lease)) else {
        panic!("no lease")
    };
    ShardCopy::new(*grant)
}

impl Backup {
    pub fn begin(harness: &mut Harness) -> Backup {
        Backup { copy: lease(harness), pages: Vec::new(), excluded: ExcludedShards::default() }
    }

    pub fn copy_page(&mut self, harness: &mut Harness) {
        let (bookmark, excluded) = (self.copy.bookmark().unwrap(), self.excluded.clone());
        let export = ControlRequest::Export(Export { backup: 1, bookmark, excluded });
        assert_eq!(ask(harness, export.clone()), ControlResponse::Done);
        let ControlResponse::Page(page) = ask(harness, export) else { panic!("no page") };
        self.copy.add_page(&page);
        self.pages.push(page);
    }

    /// The parts that have a key or an outcome.
    pub fn changes(&self, harness: &mut Harness) -> Result<Vec<Transaction>, LogGap> {
        let mut parts = self.parts(harness)?;
        parts.retain(|part| !part.keys.is_empty() || part.receipt.is_some());
        Ok(parts)
    }

    fn dates(&self, harness: &mut Harness) -> Vec<Dated> {
        self.parts(harness).unwrap().iter().map(|part| Dated::of(0, part, i64::MAX)).collect()
    }

    fn parts(&self, harness: &mut Harness) -> Result<Vec<Transaction>, LogGap> {
        let (after, last) = (Position::end_of(self.copy.start), lease(harness).start);
        let response = ask(harness, changes_request(after, last, self.excluded.clone()));
        let ControlResponse::History(report) = response else { panic!("no changes") };
        self.copy.changes_in(*report, after).map(|(changes, _)| changes)
    }

    /// The entries that a restore would write.
    pub fn entries(&self, harness: &mut Harness) -> Vec<Entry> {
        let pages = self.pages.iter().map(|page| (page.at, page.entries.clone())).collect();
        let changes = self.changes(harness).unwrap();
        tallyport_backup::in_memory::entries_after(&self.copy, pages, &changes).unwrap()
    }

    /// The strings among those.
    fn restore(&self, harness: &mut Harness) -> Vec<Blob> {
        let string = |content| match content {
            Content::String { value, .. } => Some(value),
            _ => None,
        };
        self.entries(harness).into_iter().filter_map(|entry| string(entry.content)).collect()
    }
}

#[test]
fn a_backups_last_checkpoint_is_remembered_after_its_lease_and_its_leader() {
    let mut harness = Harness::new();
    // The last is a late copy of an earlier renewal.
    for (backup, time) in (1..=9).map(|it| (it, it as i64 * 100)).chain([(2, 950), (2, 940)]) {
        let lease = Lease { backup, seconds: 5, restorable_to: Some(time), ..Lease::default() };
        ask(&mut harness, ControlRequest::Lease(lease));
    }
    harness.pass(7000);
    harness.fail_over('b');
    let rest = (3..=9).map(|it| (it, it as i64 * 100));
    assert_eq!(harness.report('b').backups, Vec::from_iter([(2, 950)].into_iter().chain(rest)));
}

#[test]
fn a_backup_does_not_believe_a_date_from_clocks_in_dispute() {
    use tallyport_model::{NodeId, wall_time};

    let mut harness = Harness::new();
    harness.pass(10);
    let backup = Backup::begin(&mut harness);
    assert_eq!(harness.run("SET b 1"), "ok");
    let clock = &mut harness.shard('b').clock;
    let (now, own, mut witnesses) =
        (clock.now(), clock.own_wall(), wall_time::Witnesses::default());
    let (node, time) = (NodeId(2), own + Duration::from_secs(15));
    // A dispute counts once the other node has answered twice.
    for asked in [tallyport_model::Instant(now.0 - 1), now] {
        let reading = wall_time::Reading {
            node,
            time,
            stamp: clock.reading(),
            asked,
            own_when_asked: own,
            answered: now,
        };
        witnesses.add(reading, own);
    }
    clock.set_witnesses(witnesses);
    assert_eq!(harness.run("SET b 2"), "ok");
    let [before, doubtful, bound] = backup.dates(&mut harness)[..] else { panic!("no bound") };
    assert_eq!([before, doubtful, bound].map(|it| it.is_sound), [true, false, true]);
    // The other clock dates the commit, and may be the wrong one.
    assert!(bound.position == doubtful.position && bound.time <= doubtful.time - 14_000);
    harness.pass(6000);
}

#[test]
fn a_backup_does_not_believe_a_date_from_clocks_that_are_a_second_apart() {
    use tallyport_model::{NodeId, wall_time};

    let mut harness = Harness::new();
    harness.pass(10);
    let backup = Backup::begin(&mut harness);
    let clock = &mut harness.shard('b').clock;
    let (now, own, mut witnesses) =
        (clock.now(), clock.own_wall(), wall_time::Witnesses::default());
    let (node, time) = (NodeId(2), own + Duration::from_secs(1));
    witnesses.add(
        wall_time::Reading {
            node,
            time,
            stamp: clock.reading(),
            asked: now,
            own_when_asked: own,
            answered: now,
        },
        own,
    );
    clock.set_witnesses(witnesses);
    assert_eq!(harness.run("SET b 1"), "ok");
    assert!(!backup.dates(&mut harness)[0].is_sound);
    harness.pass(6000);
}

#[test]
fn a_backup_does_not_believe_the_date_of_an_only_voter_that_may_have_slept() {
    use tallyport_model::{NodeId, wall_time};

    let mut harness = Harness::new();
    harness.pass(10);
    let backup = Backup::begin(&mut harness);
    let clock = &mut harness.shard('b').clock;
    let (now, own, mut witnesses) =
        (clock.now(), clock.own_wall(), wall_time::Witnesses::default());
    let (node, stamp) = (NodeId(2), clock.reading());
    let reading = wall_time::Reading {
        node,
        time: own,
        stamp,
        asked: now,
        own_when_asked: own,
        answered: now,
    };
    witnesses.add(reading, own);
    clock.set_witnesses(witnesses);
    clock.doubt();
    // That reading still counts, though no other has come.
    harness.pass(1100);
    assert_eq!(harness.run("SET b 1"), "ok");
    assert!(!backup.dates(&mut harness)[0].is_sound);
    harness.shard('b').clock.set_witnesses(wall_time::Witnesses::alone());
    harness.pass(6000);
}

#[test]
fn an_intent_that_is_resolved_after_a_sleep_is_not_dated_after_it() {
    for trade in [TRANSFER, "ID b1, ADD a -1, ADD b 1"] {
        let mut harness = Harness::new();
        let backup = Backup::begin(&mut harness);
        harness.delay(Resolve);
        assert_eq!(harness.run(trade), "ok");
        // The monotonic clock does not count the sleep.
        let clock = &mut harness.shard('b').clock;
        let acknowledged = clock.wall();
        clock.set_wall(clock.now(), clock.own_wall() + Duration::from_secs(3600));
        harness.allow(Resolve);
        harness.pass(2000);
        let changes = backup.changes(&mut harness).unwrap();
        assert!(!changes.is_empty() && changes.iter().all(|it| it.time <= acknowledged));
        harness.pass(6000);
    }
}

#[test]
fn an_intent_that_is_resolved_after_an_outage_is_not_dated_after_it() {
    for trade in [TRANSFER, "ID b1, ADD a -1, ADD b 1"] {
        let mut harness = Harness::new();
        let backup = Backup::begin(&mut harness);
        harness.delay(Resolve);
        assert_eq!(harness.run(trade), "ok");
        harness.fail_over('b');
        // A hybrid clock that is ahead of the wall clock stands still while every node is down.
        let clock = &mut harness.shard('b').clock;
        let acknowledged = clock.wall();
        clock.set_wall(clock.now(), clock.own_wall() + Duration::from_secs(3600));
        harness.allow(Resolve);
        harness.pass(2000);
        let changes = backup.changes(&mut harness).unwrap();
        assert!(!changes.is_empty() && changes.iter().all(|it| it.time <= acknowledged));
        harness.pass(6000);
    }
}

#[test]
fn a_backup_goes_on_under_a_new_leader_and_counts_each_add_once() {
    let mut harness = Harness::new();
    let mut backup = Backup::begin(&mut harness);
    assert_eq!(harness.run(TRANSFER), "ok");
    backup.copy_page(&mut harness);
    harness.fail_over('b');
    assert_eq!(harness.run(TRANSFER), "ok");
    backup.copy_page(&mut harness);
    // Long enough for the records to be deleted, if the lease did not keep them.
    harness.pass(3000);
    assert_eq!((backup.copy.bookmark(), backup.copy.copied_at.len()), (None, 2));
    assert_eq!(backup.restore(&mut harness), ["12".into()]);
}

#[test]
fn a_backup_whose_lease_has_lapsed_is_told_of_the_gap() {
    let mut harness = Harness::new();
    let backup = Backup::begin(&mut harness);
    harness.pass(7000);
    assert_eq!(harness.run(TRANSFER), "ok");
    assert_eq!(backup.changes(&mut harness), Err(LogGap::Truncated));
}

#[test]
fn a_lease_is_not_charged_for_the_time_that_its_leader_stood_still() {
    let mut harness = Harness::new();
    let backup = Backup::begin(&mut harness);
    harness.now = harness.now + std::time::Duration::from_secs(600);
    harness.pass(10);
    assert_eq!(harness.run(TRANSFER), "ok");
    assert!(backup.changes(&mut harness).is_ok());
}

#[test]
fn a_lease_lapses_although_no_leader_lasts_as_long() {
    let mut harness = Harness::new();
    let backup = Backup::begin(&mut harness);
    for _ in 0..8 {
        harness.pass(1500);
        harness.fail_over('b');
    }
    assert_eq!(harness.run(TRANSFER), "ok");
    assert_eq!(backup.changes(&mut harness), Err(LogGap::Truncated));
}

#[test]
fn a_backup_does_not_go_on_across_a_recovery() {
    let mut harness = Harness::new();
    let backup = Backup::begin(&mut harness);
    harness.shard('b').note_rebuilt(7);
    assert_eq!(backup.changes(&mut harness), Err(LogGap::Rebuilt));
}

#[test]
fn a_checkpoint_waits_for_the_intents_that_may_commit_below_it() {
    let mut harness = Harness::new();
    let after = Position::end_of(lease(&mut harness).start);
    harness.delay(Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    let scan = changes_request(after, harness.last_commit(), ExcludedShards::default());
    let scan = harness.submit(request(scan));
    harness.pass(200);
    assert_eq!(harness.answer(scan), WAITING);
    harness.allow(Resolve);
    assert!(harness.wait(scan).contains("Add(1)"));
}

#[test]
fn a_fence_is_below_the_clock_of_every_later_leader() {
    let mut harness = Harness::new();
    let backup = Backup::begin(&mut harness);
    let ahead = harness.shard('b').clock.reading() + Duration::from_secs(3600);
    harness.shard('b').clock.observe(ahead);
    assert_eq!(harness.run("OUTCOME b1"), "aborted: Fenced");
    harness.fail_over('b');
    harness.use_coordinator_ahead_by(0);
    assert_eq!(backup.changes(&mut harness).unwrap().len(), 1);
}

#[test]
fn a_backup_that_is_not_served_in_time_is_left_in_no_doubt() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.engine = true;
    let (bookmark, excluded) = Default::default();
    let export = ControlRequest::Export(Export { backup: 1, bookmark, excluded });
    let export = harness.submit(request(export));
    let answer = harness.wait_for_answer(export);
    assert!(matches!(answer, Answer::Overloaded | Answer::Unavailable), "{answer:?}");
}

#[test]
fn a_partial_backup_needs_neither_a_dead_shard_nor_the_intents_that_it_anchors() {
    let mut harness = Harness::new();
    // The key is soon overdue, and cannot be deleted while the intent holds it.
    let soon = harness.shard('b').clock.wall() + 100;
    assert_eq!(harness.run(&format!("EXPIRE b {soon}")), "ok");
    harness.prepare(TRANSFER);
    harness.kill_coordinator();
    harness.shard('a').stalls.log = true;
    harness.pass(1200);
    let mut backup = Backup::begin(&mut harness);
    backup.excluded = ExcludedShards::new(vec![GroupId(0)], &SlotMap::even(SHARDS));
    backup.copy_page(&mut harness);
    assert_eq!(backup.restore(&mut harness), ["10".into()]);
    assert_eq!(harness.report('b').open_intents, 1);
    harness.shard('a').stalls.log = false;
}

#[test]
fn a_partial_backup_is_told_if_an_intent_that_it_passed_over_commits() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b text"), "ok");
    harness.delay(Resolve);
    harness.delay(Status);
    assert_eq!(harness.run("SET a 1, SET b 5"), "ok");
    let may_lack_commit = |harness: &mut Harness, copy: &ShardCopy| {
        let lease = Lease { backup: 1, seconds: 5, ..Lease::default() };
        let response = ask(harness, ControlRequest::Lease(lease));
        matches!(response, ControlResponse::Leased(grant) if copy.may_lack_commit(&grant))
    };
    let mut backup = Backup::begin(&mut harness);
    backup.excluded = ExcludedShards::new(vec![GroupId(0)], &SlotMap::even(SHARDS));
    backup.copy_page(&mut harness);
    harness.fail_over('b');
    assert!(!may_lack_commit(&mut harness, &backup.copy));

    // The anchor comes back. The backup would have an add, and the text to which it cannot be made.
    harness.allow(Resolve);
    harness.allow(Status);
    assert_eq!(harness.run("ADD b 1"), "ok");
    assert_eq!(backup.changes(&mut harness).unwrap().len(), 1);
    assert!(
        matches!(&backup.pages[0].entries[0].content, Content::String { value, .. } if **value == *b"text")
    );
    assert!(may_lack_commit(&mut harness, &backup.copy));
    let next = lease(&mut harness);
    assert!(!may_lack_commit(&mut harness, &next));
}

#[test]
fn the_snapshots_of_clients_cannot_block_a_backup() {
    let mut harness = Harness::new();
    (0..8).for_each(|_| assert_eq!(harness.run("PIN"), "pinned"));
    assert_eq!(harness.run("PIN"), "Overloaded");
    Backup::begin(&mut harness).copy_page(&mut harness);
    harness.kill_coordinator();
}

/// Renews a lease of a second, and returns whether the shard has these seals.
fn confirms(harness: &mut Harness, backup: u64, seals: &mut Seals) -> bool {
    let lease = Lease { backup, epochs_from: seals.earliest(), seconds: 1, ..Lease::default() };
    confirms_with(harness, lease, seals)
}

fn confirms_with(harness: &mut Harness, lease: Lease, seals: &mut Seals) -> bool {
    let ControlResponse::Leased(grant) = ask(harness, ControlRequest::Lease(lease)) else {
        panic!("no lease")
    };
    seals.confirm(&grant.epochs)
}

#[test]
fn a_shard_that_has_forgotten_a_lease_does_not_continue_its_backup() {
    let (mut harness, mut seals) = (Harness::new(), Seals::default());
    harness.submit(Request::History(Box::new(HistoryRequest::Configure(3600))));
    assert!(confirms(&mut harness, 1, &mut seals));
    let (disks, mut earlier) = (harness.copy_disks(), seals.clone());
    assert!(confirms(&mut harness, 1, &mut seals));
    // The lease lapses and the leader changes, but what was granted is remembered.
    harness.pass(3000);
    harness.fail_over('b');
    assert!(confirms(&mut harness, 1, &mut seals.clone()));

    harness.put_back(disks);
    assert!(!confirms(&mut harness, 1, &mut seals));
    // Neither time nor another backup hides the step back.
    harness.pass(3000);
    (0..3).for_each(|_| assert!(confirms(&mut harness, 2, &mut Seals::default())));
    assert!(!confirms(&mut harness, 1, &mut seals));
    assert!(confirms(&mut harness, 1, &mut earlier));
    harness.submit(Request::History(Box::new(HistoryRequest::Configure(0))));
}

#[test]
fn a_late_request_for_a_lease_does_not_keep_its_backup_from_resuming() {
    let (mut harness, mut seals) = (Harness::new(), Seals::default());
    harness.submit(Request::History(Box::new(HistoryRequest::Configure(3600))));
    let late = ControlRequest::Lease(Lease { backup: 1, seconds: 5, ..Lease::default() });
    // The backup moves on, so the late request is for less than the shard has granted since.
    let mut renew = |harness: &mut Harness| {
        let at = seals.earliest();
        let lease =
            Lease { backup: 1, keep_after: at, epochs_from: at, seconds: 1, ..Lease::default() };
        confirms_with(harness, lease, &mut seals)
    };
    (0..3).for_each(|_| assert!(renew(&mut harness)));
    harness.pass(3000);
    ask(&mut harness, late);
    assert!(renew(&mut harness));
    harness.submit(Request::History(Box::new(HistoryRequest::Configure(0))));
}

#[test]
fn a_backup_does_not_go_on_from_a_page_or_from_changes_that_older_disks_lack() {
    let page: fn(&mut Harness, &mut Backup) -> Epoch = |harness, backup| {
        backup.copy_page(harness);
        backup.pages[0].seal
    };
    let changes = |harness: &mut Harness, backup: &mut Backup| {
        let after = Position::end_of(backup.copy.start);
        let request = changes_request(after, harness.last_commit(), ExcludedShards::default());
        let ControlResponse::History(report) = ask(harness, request) else { panic!("no changes") };
        report.epochs[0]
    };
    for copy in [page, changes] {
        let (mut harness, mut seals) = (Harness::new(), Seals::default());
        let mut backup = Backup::begin(&mut harness);
        assert!(confirms(&mut harness, 2, &mut seals));
        let disks = harness.copy_disks();
        assert_eq!(harness.run(TRANSFER), "ok");
        seals.add(copy(&mut harness, &mut backup));
        let later_disks = harness.copy_disks();
        harness.put_back(disks);
        assert!(!confirms(&mut harness, 1, &mut seals));
        harness.put_back(later_disks);
        assert!(confirms(&mut harness, 1, &mut seals));
    }
}

#[test]
fn a_cluster_does_not_serve_the_backup_of_another() {
    let mut harness = Harness::new();
    let lease = Lease { backup: 1, seconds: 1, ..Lease::default() };
    for (cluster, count) in [(7, 0), (0, 1)] {
        let request = Box::new(request(ControlRequest::Lease(lease)));
        let ticket = harness.submit(Request::ForCluster(ClusterId(cluster), request));
        let answer = harness.wait_for_answer(ticket);
        assert!(matches!(answer, Answer::Control(responses) if responses.len() == count));
    }
    harness.pass(3000);
}

#[test]
fn an_order_cannot_raise_a_clock_to_a_timestamp_that_no_shard_has_reached() {
    for at in [Timestamp(1 << 50), Timestamp((1 << 63) - 1)] {
        let (mut harness, id) = (Harness::new(), PinId::default());
        let scan = changes_request(Position::default(), at, ExcludedShards::default());
        assert_eq!(ask(&mut harness, scan), ControlResponse::Lost);
        harness.submit(request(ControlRequest::OpenPin(id)));
        assert_eq!(
            ask(
                &mut harness,
                ControlRequest::FixPin(Pin { shards: 0, id, at, expired_through: None })
            ),
            ControlResponse::Lost
        );
        assert!(harness.shard('b').clock.reading() < at);
    }
}

#[test]
fn an_order_brings_a_shard_up_to_the_clock_of_another_through_a_coordinator_that_is_behind() {
    let (mut harness, last) = (Harness::new(), Timestamp(1 << 50));
    let copy = lease(&mut harness);
    harness.shard('d').clock.observe(last);
    let after = Position::end_of(copy.start);
    let response = ask(&mut harness, changes_request(after, last, ExcludedShards::default()));
    let ControlResponse::History(report) = response else { panic!("got {response:?}") };
    assert_eq!(copy.changes_in(*report, after), Ok((Vec::new(), Position::end_of(last))));
    assert!(harness.shard('b').clock.reading() >= last);
}

#[test]
fn a_backup_is_not_told_of_a_time_that_only_one_nodes_clocks_have_leapt_to() {
    use tallyport_model::{NodeId, wall_time};

    let mut harness = Harness::new();
    harness.pass(10);
    let clock = &mut harness.shard('b').clock;
    let (now, own, mut witnesses) =
        (clock.now(), clock.own_wall(), wall_time::Witnesses::default());
    let (node, time) = (NodeId(2), own);
    witnesses.add(
        wall_time::Reading {
            node,
            time,
            stamp: clock.reading(),
            asked: now,
            own_when_asked: own,
            answered: now,
        },
        own,
    );
    clock.set_witnesses(witnesses);
    let shown = clock.wall();
    // For all that this node knows, no time passes elsewhere.
    harness.pass(1400);
    let lease = Lease { backup: 1, seconds: 5, ..Lease::default() };
    let ControlResponse::Leased(grant) = ask(&mut harness, ControlRequest::Lease(lease)) else {
        panic!("no lease")
    };
    assert_eq!(grant.wall, shown);
    harness.pass(7000);
}

#[test]
fn a_leader_that_has_read_no_other_clock_tells_a_backup_of_no_limit_to_the_time() {
    let mut harness = Harness::new();
    harness.pass(10);
    harness.shard('b').clock.set_witnesses(Default::default());
    let lease = Lease { backup: 1, seconds: 5, ..Lease::default() };
    let ControlResponse::Leased(grant) = ask(&mut harness, ControlRequest::Lease(lease)) else {
        panic!("no lease")
    };
    assert_eq!(grant.latest_wall, i64::MAX);
    harness.shard('b').clock.set_witnesses(tallyport_model::wall_time::Witnesses::alone());
    harness.pass(7000);
}

/// Writes values of these sizes to shard `b`. Returns its copy, the position before them and a
/// timestamp after them.
fn write_values(harness: &mut Harness, sizes: &[usize]) -> (ShardCopy, Position, Timestamp) {
    let copy = lease(harness);
    for (key, &size) in sizes.iter().enumerate() {
        assert_eq!(harness.run(&format!("SET b{key} {}", "v".repeat(size))), "ok");
    }
    let after = Position::end_of(copy.start);
    (copy, after, harness.last_commit())
}

#[test]
fn only_a_request_that_needs_room_for_the_largest_record_gets_a_page_over_the_budget() {
    let mut harness = Harness::new();
    let sizes = [100, 100, 100, 100, 1000, 100, 100, 100].map(|kib| kib << 10);
    let (copy, mut after, last) = write_values(&mut harness, &sizes);
    let mut pages = Vec::new();
    while after < Position::end_of(last) {
        let scan = changes_request(after, last, ExcludedShards::default());
        let mib = scan.backup_page_mib().unwrap();
        let ControlResponse::History(report) = ask(&mut harness, scan) else { panic!("no page") };
        let changes;
        (changes, after) = copy.changes_in(*report, after).unwrap();
        pages.push((changes.len(), mib));
    }
    assert_eq!(pages, [(2, 1), (2, 1), (1, 56), (2, 1), (1, 1)]);
}

#[test]
fn a_coordinator_fetches_only_as_many_pages_of_backups_as_it_has_room_for() {
    for (is_huge, at_once) in [(false, 3), (true, 1)] {
        let mut harness = Harness::tuned(|tuning| tuning.coordinator.backup_pages_mib = 3);
        let (_, start, last) = write_values(&mut harness, &[1 << 20]);
        let scan = |after| changes_request(after, last, ExcludedShards::default());
        let ControlResponse::History(report) = ask(&mut harness, scan(start)) else { panic!() };
        let QueryResult::Records { through, .. } = report.result else { panic!("no records") };
        harness.shard('b').stalls.loads = true;
        let after = if is_huge { through } else { start };
        let tickets = [(); 20].map(|()| harness.submit(request(scan(after))));
        harness.pass(600);
        let rows = harness.shard('b').loads.iter().flat_map(|(_, rows)| rows);
        assert_eq!(rows.filter(|row| row.size() > 1 << 20).count(), at_once);
        harness.shard('b').stalls.loads = false;
        for ticket in tickets {
            assert!(matches!(harness.wait_for_answer(ticket), Answer::Control(_)));
        }
    }
}

#[test]
fn a_page_of_a_backup_starts_early_enough_to_arrive_however_many_are_wanted() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.backup_pages_mib = 1);
    let (_, after, last) = write_values(&mut harness, &[1]);
    let scan = request(changes_request(after, last, ExcludedShards::default()));
    harness.shard('b').stalls.loads = true;
    let [first, second] = [(); 2].map(|()| harness.submit(scan.clone()));
    harness.pass(1000);
    assert_eq!(harness.answer(first), WAITING);
    assert_ne!(harness.answer(second), WAITING);
    assert_eq!(harness.wait_for_answer(second), Answer::Overloaded);
}

#[test]
fn pages_of_backups_go_one_at_a_time_from_one_that_is_late_until_one_is_prompt() {
    let mut harness = Harness::new();
    let (_, after, last) = write_values(&mut harness, &[100 << 10]);
    let scan = request(changes_request(after, last, ExcludedShards::default()));
    // The sweep of old pages loads this one once.
    harness.pass(1100);
    for (delay, at_once) in [(1200, 3), (10, 1), (10, 3)] {
        harness.shard('b').stalls.loads = true;
        let tickets = [(); 3].map(|()| harness.submit(scan.clone()));
        harness.pass(delay);
        let rows = harness.shard('b').loads.iter().flat_map(|(_, rows)| rows);
        assert_eq!(rows.filter(|row| row.size() > 100 << 10).count(), at_once);
        harness.shard('b').stalls.loads = false;
        tickets.into_iter().for_each(|ticket| _ = harness.wait(ticket));
    }
}

#[test]
fn a_page_that_a_backup_still_needs_is_not_loaded_for_every_sweep() {
    let mut harness = Harness::new();
    write_values(&mut harness, &[1 << 20]);
    harness.shard('b').loaded_bytes = 0;
    harness.pass(4000);
    assert_eq!(harness.shard('b').loaded_bytes >> 20, 1);
}

#[test]
fn a_leader_loads_no_page_of_a_backup_until_it_can_send_it() {
    for (is_export, is_log_stalled) in [(true, true), (false, true), (false, false)] {
        let mut harness = Harness::new();
        let (_, after, last) = write_values(&mut harness, &[200 << 10]);
        let (bookmark, excluded) = Default::default();
        let mut control = ControlRequest::Export(Export { backup: 1, bookmark, excluded });
        if is_export {
            assert_eq!(ask(&mut harness, control.clone()), ControlResponse::Done);
        } else {
            control = changes_request(after, last, ExcludedShards::default());
        }
        let shard = harness.shard('b');
        shard.loaded_bytes = 0;
        (shard.stalls.log, shard.stalls.rounds) = (is_log_stalled, !is_log_stalled);
        let ticket = harness.submit(request(control));
        harness.pass(200);
        assert_eq!((harness.shard('b').loaded_bytes, &*harness.answer(ticket)), (0, WAITING));
        harness.shard('b').stalls = Default::default();
        assert!(matches!(harness.wait_for_answer(ticket), Answer::Control(_)));
        assert_eq!(harness.shard('b').loaded_bytes >> 10, 200);
    }
}

#[test]
fn a_pin_may_be_released_while_a_page_of_it_awaits_its_seal() {
    let mut harness = Harness::new();
    lease(&mut harness);
    let (bookmark, excluded) = Default::default();
    let export = ControlRequest::Export(Export { backup: 1, bookmark, excluded });
    assert_eq!(ask(&mut harness, export.clone()), ControlResponse::Done);
    harness.shard('b').stalls.log = true;
    let ticket = harness.submit(request(export));
    ask(&mut harness, ControlRequest::ReleasePin(PinId::of_backup(1)));
    harness.shard('b').stalls.log = false;
    assert_eq!(harness.wait_for_answer(ticket), Answer::Control(vec![ControlResponse::Lost]));
}

#[test]
fn a_commit_that_a_partial_backup_meets_after_its_seal_is_not_shown_before_it_is_logged() {
    let mut harness = Harness::new();
    let after = Position::end_of(lease(&mut harness).start);
    harness.delay(Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    let excluded = ExcludedShards::new(vec![GroupId(0)], &SlotMap::even(SHARDS));
    harness.shard('b').stalls.loads = true;
    let ticket = harness.submit(request(changes_request(after, harness.last_commit(), excluded)));
    harness.shard('b').stalls.log = true;
    harness.allow(Resolve);
    harness.shard('b').stalls.loads = false;
    harness.pass(50);
    assert_eq!(harness.answer(ticket), WAITING);
}

/// Asks for something that must wait for an intent whose anchor is down. A partial backup must still be
/// served at once, by a coordinator that has room for only one page.
fn assert_holds_up_no_partial_backup(stuck: impl Fn(Position, Timestamp) -> ControlRequest) {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.backup_pages_mib = 1);
    let after = Position::end_of(lease(&mut harness).start);
    harness.prepare(TRANSFER);
    harness.kill_coordinator();
    harness.shard('a').stalls.log = true;
    harness.pass(1200);
    let last = lease(&mut harness).start;
    let control = stuck(after, last);
    let stuck = harness.submit(request(control.clone()));
    let excluded = ExcludedShards::new(vec![GroupId(0)], &SlotMap::even(SHARDS));
    let partial = harness.submit(request(changes_request(after, last, excluded)));
    harness.pass(100);
    assert!(harness.answer(partial).contains("Records"), "the partial backup is held up");
    assert!(!["Page", "Records"].iter().any(|it| harness.answer(stuck).contains(it)));

    harness.shard('a').stalls.log = false;
    harness.pass(1500);
    let is_export = matches!(control, ControlRequest::Export(_));
    match ask(&mut harness, control) {
        ControlResponse::Page(_) if is_export => {}
        ControlResponse::History(it) if !is_export => {
            assert!(matches!(it.result, QueryResult::Records { .. }))
        }
        other => panic!("the request that waited gets {other:?}"),
    }
}

#[test]
fn a_snapshot_that_waits_for_a_lost_shard_holds_up_no_other_backup() {
    assert_holds_up_no_partial_backup(|_, _| {
        let (bookmark, excluded) = Default::default();
        ControlRequest::Export(Export { backup: 1, bookmark, excluded })
    });
}

#[test]
fn a_request_for_changes_is_refused_while_an_intent_is_stalled_and_later_has_its_commit() {
    let mut harness = Harness::new();
    let after = Position::end_of(lease(&mut harness).start);
    harness.delay(Resolve);
    harness.delay(Status);
    assert_eq!(harness.run(TRANSFER), "ok");
    let scan = changes_request(after, harness.last_commit(), ExcludedShards::default());
    let ticket = harness.submit(request(scan.clone()));
    harness.pass(300);
    assert_eq!(harness.answer(ticket), WAITING);
    harness.pass(150);
    assert!(harness.has_answer(ticket, &Answer::Overloaded));
    harness.allow(Resolve);
    harness.allow(Status);
    let ControlResponse::History(report) = ask(&mut harness, scan) else { panic!("no page") };
    assert!(matches!(report.result, QueryResult::Records { records, .. } if records.len() == 1));
}

/// Asks as `tallyport backup` does once a page has failed, over a link of 50,000 bytes a second.
/// `meanwhile` is given the number of each try.
fn fetch_over_slow_link(
    harness: &mut Harness,
    control: ControlRequest,
    mut meanwhile: impl FnMut(&mut Harness, usize),
) -> ControlResponse {
    let mut fetch = PageFetch::new(control);
    let page = (0..15).find_map(|number| {
        lease(harness);
        meanwhile(harness, number);
        harness.delay(Page);
        let ticket = harness.submit(request(fetch.request(Some(32 << 10))));
        while !harness.is_answered(ticket) {
            let pages = harness.intercept(Page);
            harness.delay(Page);
            harness.pass(1 + pages.first().map_or(0, |page| page.size() as u64 / 50));
            harness.deliver(&pages);
        }
        harness.intercept(Page);
        let Answer::Control(mut responses) = harness.wait_for_answer(ticket) else { return None };
        fetch.add(responses.remove(0)).unwrap().filter(|it| *it != ControlResponse::Done)
    });
    page.expect("no page came")
}

#[test]
fn a_page_that_takes_longer_than_a_deadline_to_cross_its_link_is_copied() {
    let mut harness = Harness::new();
    let copy = lease(&mut harness);
    let after = Position::end_of(copy.start);
    assert_eq!(harness.run(&format!("SET b1 {}", "v".repeat(200_000))), "ok");
    let scan = changes_request(after, harness.last_commit(), ExcludedShards::default());
    let responses =
        [ask(&mut harness, scan.clone()), fetch_over_slow_link(&mut harness, scan, |_, _| ())];
    let [whole, joined] = responses.map(|response| {
        let ControlResponse::History(report) = response else { panic!("no changes") };
        assert!(!report.epochs.is_empty(), "it has its seal");
        copy.changes_in(*report, after).unwrap()
    });
    assert!(whole.0.len() == 1 && joined == whole);
}

#[test]
fn a_page_in_pieces_is_all_of_one_snapshot_although_its_leader_changes() {
    let mut harness = Harness::new();
    lease(&mut harness);
    let write = |harness: &mut Harness, text: &str| {
        assert_eq!(harness.run(&format!("SET b1 {}", text.repeat(200_000))), "ok");
    };
    write(&mut harness, "u");
    let (bookmark, excluded) = Default::default();
    let export = ControlRequest::Export(Export { backup: 1, bookmark, excluded });
    let response = fetch_over_slow_link(&mut harness, export.clone(), |harness, number| {
        if number == 3 {
            write(harness, "v");
            harness.fail_over('b');
        }
    });
    let (ControlResponse::Page(joined), ControlResponse::Page(whole)) =
        (response, ask(&mut harness, export))
    else {
        panic!("no page")
    };
    assert!(joined.at >= harness.last_commit() && !whole.entries.is_empty());
    assert!((joined.at, joined.entries, joined.next) == (whole.at, whole.entries, whole.next));
}

#[test]
fn a_piece_of_a_backups_changes_cannot_take_a_clock_forward() {
    let mut harness = Harness::new();
    let after = Position::end_of(lease(&mut harness).start);
    let scan = changes_request(after, Timestamp(1 << 60), ExcludedShards::default());
    assert_eq!(ask(&mut harness, PageFetch::new(scan).request(Some(100))), ControlResponse::Lost);
}

#[test]
fn a_checkpoint_that_waits_for_a_lost_shard_holds_up_no_other_backup() {
    assert_holds_up_no_partial_backup(|after, last| {
        changes_request(after, last, ExcludedShards::default())
    });
}

#[test]
fn a_snapshot_that_is_turned_away_does_not_pass_for_a_prompt_page() {
    let mut harness = Harness::new();
    let (_, after, last) = write_values(&mut harness, &[100 << 10]);
    harness.prepare(TRANSFER);
    harness.kill_coordinator();
    harness.shard('a').stalls.log = true;
    harness.pass(1200);
    let excluded = ExcludedShards::new(vec![GroupId(0)], &SlotMap::even(SHARDS));
    let scan = request(changes_request(after, last, excluded));
    for (delay, at_once) in [(1200, 3), (10, 1)] {
        let (bookmark, excluded) = Default::default();
        let stuck = ControlRequest::Export(Export { backup: 2, bookmark, excluded });
        assert_eq!(ask(&mut harness, stuck), ControlResponse::Full);
        harness.shard('b').stalls.loads = true;
        let tickets = [(); 3].map(|()| harness.submit(scan.clone()));
        harness.pass(delay);
        let rows = harness.shard('b').loads.iter().flat_map(|(_, rows)| rows);
        assert_eq!(rows.filter(|row| row.size() > 100 << 10).count(), at_once);
        harness.shard('b').stalls.loads = false;
        tickets.into_iter().for_each(|ticket| _ = harness.wait(ticket));
    }
    harness.shard('a').stalls.log = false;
}
