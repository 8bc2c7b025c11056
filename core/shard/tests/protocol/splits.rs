//! What a recovery can leave of a split: a parent that may have lost its cut, and a child that has lost
//! the end of its log. Each parent gives away all but its first slot, and no sender knows of the child.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Address, Blob, Clock, Endpoint, GroupId, NodeId, Slot, SlotMap, Split, Timestamp,
    backup::Export,
    control::{ControlRequest, Pin, PinId},
    key_scan::{Cursor, Scope},
    protocol::{Attempt, Commit, Relay, RequestId, ToCoordinator, ToShard},
    records::Recipient,
    replication::TERMS_PER_GENERATION,
    rows::{Change, Changes, MAX_ENTRY_BYTES, names::Prefix},
    split::{Chunk, Message, Session, Stage},
    step::{LateWrites, Op, Step, Steps},
};
use tallyport_shard::{Child, Leader, LogScan, SplitOrder};

use crate::{
    harness::{Harness, Kind::*, TRANSFER},
    script::{SHARDS, key, shard_number},
    shard::{Shard, apply},
};

const CHILD: GroupId = GroupId(SHARDS);
const FROZEN: &[u8] = &[Prefix::Ledger as u8, 35];
const LOSSY_CUT: &[u8] = &[Prefix::Ledger as u8, 39];

type Rows = BTreeMap<Blob, Blob>;

fn group(name: char) -> GroupId {
    GroupId(shard_number(name) as u16)
}

fn address(group: GroupId) -> Address {
    Address { node: NodeId(1), endpoint: Endpoint::Group(group) }
}

fn order_for(parent: char, was_rebuilt: bool) -> SplitOrder {
    let at = Slot(SlotMap::even(SHARDS).range(group(parent)).unwrap().first.0 + 1);
    SplitOrder { child: CHILD, at, may_cut: false, is_done: false, was_rebuilt }
}

/// Asks for a split that never gets its turn to be cut. A successor has no such order.
fn order_split(harness: &mut Harness, parent: char, was_rebuilt: bool) {
    harness.shard(parent).leader.begin_splits(group(parent), &[order_for(parent, was_rebuilt)]);
}

#[test]
fn a_parent_that_may_have_lost_its_cut_says_nothing_of_an_attempt_that_its_child_may_anchor() {
    let mut harness = Harness::new();
    // As far as the parent can tell, the child has had this Decide.
    let pending = harness.prepare(TRANSFER);
    harness.kill_coordinator();
    order_split(&mut harness, 'a', true);
    assert_eq!(harness.run("GET b"), "Overloaded");
    harness.pass(1500);
    assert!(harness.sent(Push) > 0 && harness.sent(CheckStatus) > 0);
    assert_eq!((harness.sent(Status), harness.report('b').open_intents), (0, 1));
    assert_eq!(harness.report('a').records, 0);

    harness.fail_over('a');
    harness.decide(&pending);
}

#[test]
fn a_parent_that_may_have_lost_its_cut_lets_no_anchor_forget_what_its_child_has_yet_to_learn() {
    let mut harness = Harness::new();
    harness.pass(5000);
    let pending = harness.prepare(TRANSFER);
    order_split(&mut harness, 'b', true);
    assert_eq!(harness.decide(&pending), "ok");
    harness.pass(12_000);
    assert!(harness.sent(Resolve) > 0 && harness.sent(Status) > 0);
    assert_eq!((harness.sent(Resolved), harness.report('b').open_intents), (0, 1));
    assert_eq!(harness.report('a').records, 1);

    harness.fail_over('b');
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

/// The child of shard `d`, and its rows after each entry of its log.
struct Copy {
    child: Child,
    states: Vec<Rows>,
}

impl Copy {
    /// Returns once the child has all of shard `d`, in which that key is set.
    fn make_whole(harness: &mut Harness) -> Copy {
        assert_eq!(harness.run("SET d old"), "ok");
        order_split(harness, 'd', false);
        let mut copy = Copy { child: Child::new(CHILD, Slot(0), &[]).unwrap(), states: Vec::new() };
        copy.pass(harness, 500);
        assert!(copy.child.whole_from(0).is_some());
        copy
    }

    /// The child makes an entry of each message.
    fn pass(&mut self, harness: &mut Harness, milliseconds: u64) {
        for _ in 0..milliseconds {
            harness.pass(1);
            let parent = harness.shard('d');
            if let Some(query) = self.child.take_query() {
                let rows = query.answer(self.states.last().expect("it has logged something"));
                self.child.loaded(&rows, &mut parent.clock).unwrap();
            }
            for message in parent.to_child.drain(..) {
                self.child.receive(address(group('d')), message, true, &mut parent.clock);
                if let Some(entry) = self.child.take_batch() {
                    let mut rows = self.states.last().cloned().unwrap_or_default();
                    apply(&mut rows, &entry);
                    self.states.push(rows);
                    self.child.stored(self.states.len() as u64);
                }
            }
            self.child.report(true, parent.clock.now());
            for (_, message) in self.child.outgoing().take_messages() {
                if let tallyport_model::Message::Shard(message) = message {
                    parent.leader.receive(address(CHILD), message, &mut parent.clock);
                }
            }
        }
    }

    /// For each entry from this one on, which of the keys a sole survivor keeps if its log ends there.
    fn kept(&self, harness: &mut Harness, from: usize, names: &[&str]) -> Vec<String> {
        let clock = &mut harness.shard('d').clock;
        let survive = |mut rows: Rows| {
            let ledger = Leader::txn_records_query().answer(&rows);
            let mut survivor = Child::new(CHILD, Slot(0), &ledger).unwrap();
            survivor.receive(
                address(group('d')),
                Message::OnlySettings(1, Default::default()),
                true,
                clock,
            );
            apply(&mut rows, &survivor.take_batch().unwrap());
            let has = |name: &&str| rows.keys().any(|row| row.ends_with(&key(name)));
            Vec::from_iter(names.iter().copied().filter(has)).join(" ")
        };
        let mut kept = Vec::from_iter(self.states[from - 1..].iter().cloned().map(survive));
        kept.dedup();
        kept
    }
}

#[test]
fn a_childs_survivor_keeps_its_copy_wherever_its_log_ends_in_a_large_batch() {
    let mut harness = Harness::new();
    let mut copy = Copy::make_whole(&mut harness);
    let (whole, large) = (copy.states.len(), "x".repeat(200_000));
    assert_eq!(harness.run(&format!("SET d1 {large}, SET d2 {large}, SET d3 {large}")), "ok");
    copy.pass(&mut harness, 300);
    assert_eq!(copy.kept(&mut harness, whole, &["d", "d1", "d2", "d3"]), ["d", "d d1 d2 d3"]);
    harness.fail_over('d');
}

#[test]
fn a_childs_survivor_keeps_its_copy_though_its_parent_had_a_write_that_it_could_not_yet_commit() {
    let mut harness = Harness::new();
    let mut copy = Copy::make_whole(&mut harness);
    let whole = copy.states.len();
    harness.shard('d').stalls.log = true;
    harness.send("SET d1 1");
    copy.pass(&mut harness, 300);
    harness.shard('d').stalls.log = false;
    copy.pass(&mut harness, 300);
    assert_eq!(copy.kept(&mut harness, whole, &["d", "d1"]), ["d", "d d1"]);
    harness.fail_over('d');
}

#[test]
fn a_cut_that_waits_for_a_lost_anchor_holds_up_no_other_transaction() {
    // The split never ends, so the harness must not check that its shards fall idle.
    let mut harness = std::mem::ManuallyDrop::new(Harness::new());
    let mut copy = Copy::make_whole(&mut harness);
    harness.prepare("SET a 1, SET d 1, SET dlow 1");
    harness.kill_coordinator();
    harness.delay(Push);
    let order = SplitOrder { may_cut: true, ..order_for('d', false) };
    harness.shard('d').leader.order_splits(&[order]);
    copy.pass(&mut harness, 3000);
    for _ in 0..40 {
        let trade = harness.send("SET a2 1, SET d2 1, SET d2low 1");
        copy.pass(&mut harness, 200);
        assert!(harness.is_answered(trade), "a trade is held up");
        assert_eq!(harness.answer(trade), "ok");
    }
    assert!(harness.shard('d').leader.shards() <= SHARDS);

    harness.allow(Push);
    copy.pass(&mut harness, 100);
    assert_eq!(harness.shard('d').leader.shards(), SHARDS + 1);
}

#[test]
fn a_cut_waits_while_it_would_copy_too_many_late_writes() {
    let mut harness = std::mem::ManuallyDrop::new(Harness::new());
    let mut copy = Copy::make_whole(&mut harness);
    let op = Op::Set { field: None, value: Blob::new(&[0; 30_000]) };
    let writes = Steps::from(vec![Step { key: key("b"), op, position: 1, answered: false }]);
    let [keeper, participant] = ["dlow", "b"].map(|name| Slot::of(&key(name)));
    harness.delay(Resolve);
    let Shard { leader, clock, .. } = harness.shard('d');
    for _ in 0..200 {
        let attempt = Attempt { start_ts: clock.issue(), incarnation: 9 };
        let relay = Some(Box::new(Relay { keeper, participants: vec![participant] }));
        let late = Some(Box::new(LateWrites::new(writes.view())));
        leader.replay_commit(
            attempt,
            Commit { at: clock.issue(), receipt: None, relay, late },
            clock,
        );
    }
    leader.order_splits(&[SplitOrder { may_cut: true, ..order_for('d', false) }]);
    copy.pass(&mut harness, 1000);
    assert!(harness.shard('d').leader.shards() <= SHARDS);

    harness.allow(Resolve);
    copy.pass(&mut harness, 3000);
    assert_eq!(harness.shard('d').leader.shards(), SHARDS + 1);
}

#[test]
fn chunks_that_do_not_fit_one_entry_are_logged_in_several() {
    let mut harness = Harness::new();
    let mut child = Child::new(CHILD, Slot(0), &[]).unwrap();
    let mut changes = Changes::default();
    changes.push(Change::Put { row: b"row", value: &vec![0; MAX_ENTRY_BYTES / 2] });
    let changes = changes.take();
    for number in [2, 1, 0] {
        let chunk = Chunk { number, changes: changes.clone(), keys: None };
        let message = Message::Chunk(Session { term: 1, count: 1 }, chunk);
        child.receive(address(group('d')), message, true, &mut harness.shard('d').clock);
    }
    let sizes = Vec::from_iter(std::iter::from_fn(|| child.take_batch()).map(|it| it.len()));
    assert!(sizes.len() == 3 && sizes.iter().all(|&it| it <= MAX_ENTRY_BYTES), "{sizes:?}");
}

impl Copy {
    /// Lets the parent cut, and loses its handover.
    fn cut(&self, harness: &mut Harness) {
        let order = SplitOrder { may_cut: true, ..order_for('d', false) };
        harness.shard('d').leader.order_splits(&[order]);
        harness.pass(200);
        assert_eq!(harness.shard('d').leader.shards(), SHARDS + 1);
        harness.shard('d').to_child.clear();
    }

    /// The same, but leaves the parent's rows as 0.2.0 did, which deleted the child's at once.
    fn cut_as_earlier_release(&self, harness: &mut Harness) {
        self.cut(harness);
        let mut rows = harness.shard('d').committed_rows();
        contents(&rows).keys().for_each(|row| _ = rows.remove(row));
        assert!([FROZEN, LOSSY_CUT].iter().all(|row| rows.remove(&Blob::new(row)).is_some()));
        let clock = Clock::new(harness.now, Timestamp(0));
        *harness.shard('d') = Shard::elect(rows, &Default::default(), clock);
        order_split(harness, 'd', false);
        harness.shard('d').leader.set_term(2);
    }

    /// A leader that lacks the cut begins another copy. A recovery then revives the cut.
    fn begin_again(&mut self, harness: &mut Harness) {
        let parent = harness.shard('d');
        let chunk = Chunk { number: 0, changes: Changes::default().take(), keys: None };
        let message = Message::Chunk(Session { term: TERMS_PER_GENERATION, count: 1 }, chunk);
        self.child.receive(address(group('d')), message, true, &mut parent.clock);
        elect_parent(harness, 2 * TERMS_PER_GENERATION);
    }

    /// Returns the rows with which the child serves.
    fn finish(&mut self, harness: &mut Harness) -> Rows {
        self.pass(harness, 3000);
        assert!(self.child.finished_after().is_some(), "the child never serves");
        self.states.last().unwrap().clone()
    }
}

/// Has shard `d` cut just after `last_step`, and loses the handover. Returns the slots as they then are.
pub fn cut_after(harness: &mut Harness, last_step: impl FnOnce(&mut Harness)) -> SlotMap {
    let copy = Copy::make_whole(harness);
    last_step(harness);
    copy.cut(harness);
    let split = Split { parent: GroupId(shard_number('d') as u16), at: order_for('d', false).at };
    SlotMap::even(SHARDS).with_split(split).unwrap()
}

fn elect_parent(harness: &mut Harness, term: u64) {
    harness.fail_over('d');
    order_split(harness, 'd', true);
    harness.shard('d').leader.set_term(term);
}

/// The rows of keys, of receipts and of expiries.
fn contents(rows: &Rows) -> Rows {
    let is_content = |name: &Blob| {
        matches!(Prefix::of(name), Some(Prefix::Data | Prefix::Receipts | Prefix::Expiries))
    };
    rows.clone().into_iter().filter(|(name, _)| is_content(name)).collect()
}

#[test]
fn a_child_serves_although_a_second_recovery_has_revived_a_cut_that_the_first_lacked() {
    // The parent's leader changes again at each stage of the new copy.
    for fails_after in [0, 2, 5, 10, 20, 50, 100, 110, 120, 130, 200] {
        let mut harness = Harness::new();
        assert_eq!(harness.run("ID d7, SET d1.sword +3, SET d2 x, EXPIRE d2"), "ok");
        let mut copy = Copy::make_whole(&mut harness);
        assert_eq!(harness.run("SET d new"), "ok");
        let before = contents(&harness.shard('d').committed_rows());
        copy.cut(&mut harness);
        copy.begin_again(&mut harness);
        copy.pass(&mut harness, fails_after);
        if copy.child.finished_after().is_none() {
            elect_parent(&mut harness, 3 * TERMS_PER_GENERATION);
        }
        assert_eq!(contents(&copy.finish(&mut harness)), before);
        assert_eq!(contents(&harness.shard('d').committed_rows()), Rows::new());
        harness.fail_over('d');
    }
}

#[test]
fn a_child_that_is_copied_again_gets_the_intents_that_the_cut_carried() {
    let mut harness = Harness::new();
    let mut copy = Copy::make_whole(&mut harness);
    harness.prepare("SET a 1, SET d 1");
    harness.kill_coordinator();
    copy.cut(&mut harness);
    copy.begin_again(&mut harness);
    let ledger = Leader::txn_records_query().answer(&copy.finish(&mut harness));
    let clock = &mut harness.shard('d').clock;
    let child = Leader::new(ledger, Default::default(), 1, clock).unwrap();
    assert_eq!((child.report(clock.now()).open_intents, child.shards()), (1, SHARDS + 1));
    harness.fail_over('d');
}

#[test]
fn a_child_takes_the_handover_of_a_revived_cut_if_no_later_copy_has_begun() {
    for cut in [Copy::cut_as_earlier_release, Copy::cut] {
        let mut harness = Harness::new();
        let mut copy = Copy::make_whole(&mut harness);
        let before = contents(&harness.shard('d').committed_rows());
        cut(&copy, &mut harness);
        elect_parent(&mut harness, 2 * TERMS_PER_GENERATION);
        assert_eq!(contents(&copy.finish(&mut harness)), before);
        harness.fail_over('d');
    }
}

#[test]
fn a_child_applies_the_commits_that_were_added_to_its_handover() {
    for (cut, is_copied_again) in [
        (Copy::cut as fn(&Copy, &mut Harness), false),
        (Copy::cut, true),
        (Copy::cut_as_earlier_release, false),
    ] {
        let mut harness = Harness::new();
        let mut copy = Copy::make_whole(&mut harness);
        harness.prepare("SET a 1, SET d 1");
        harness.kill_coordinator();
        let rows = Leader::txn_records_query().answer(&harness.shard('d').committed_rows());
        let summary = LogScan::new(group('d'), SlotMap::even(SHARDS), rows).summarize().unwrap();
        let at = harness.shard('d').clock.issue();
        let commit = |&attempt| (attempt, Commit { at, receipt: None, relay: None, late: None });
        let commits = Vec::from_iter(summary.attempts.keys().map(commit));
        cut(&copy, &mut harness);
        harness.shard('d').leader.amend_handover(&commits);
        harness.pass(10);
        if is_copied_again {
            copy.begin_again(&mut harness);
            harness.shard('d').leader.amend_handover(&commits);
        }

        let mut rows = copy.finish(&mut harness);
        // The second leader finds that the first has left nothing behind.
        for _ in 0..2 {
            let clock = Clock::new(harness.now, Timestamp(0));
            let mut child = Shard::elect(rows, &Default::default(), clock);
            for _ in 0..100 {
                child.clock.advance(child.clock.now() + Duration::from_millis(1));
                while child.turn(&mut Vec::new()) {}
            }
            let open = child.leader.report(child.clock.now()).open_intents;
            assert_eq!(open, 0);
            rows = child.committed_rows();
        }
        harness.fail_over('d');
    }
}

#[test]
fn a_child_is_told_to_release_a_carried_intent_whichever_leader_its_parent_has() {
    for fails_over in [false, true] {
        // The split never ends, so the harness must not check that its shards fall idle.
        let mut harness = std::mem::ManuallyDrop::new(Harness::new());
        let mut copy = Copy::make_whole(&mut harness);
        harness.delay(Prepared);
        harness.send("SET a 1, SET d 1");
        copy.cut(&mut harness);
        harness.intercept(Prepared);
        if fails_over {
            elect_parent(&mut harness, 2);
        }
        // The parent refuses this copy, although it has granted the first.
        [Release, Prepare].into_iter().for_each(|kind| harness.delay(kind));
        harness.repeat(Prepare);
        let from_coordinator = harness.intercept(Release);
        assert_eq!(from_coordinator.len(), 1);
        harness.delay(Release);
        harness.deliver(&from_coordinator);
        let passed_on = harness.intercept(Release);
        assert_eq!(passed_on.len(), 1, "nothing is passed on");
        assert_eq!(harness.last_told, Some(order_for('d', false).at));

        // The child stands in for its parent, and has no other way to learn of the end.
        [Push, CheckStatus, Status, Release].into_iter().for_each(|kind| harness.delay(kind));
        let rows = copy.finish(&mut harness);
        let clock = Clock::new(harness.now, Timestamp(0));
        *harness.shard('d') = Shard::elect(rows, &Default::default(), clock);
        harness.shard('d').leader.begin_splits(CHILD, &[]);
        harness.pass(10);
        assert_eq!(harness.report('d').open_intents, 1);
        harness.deliver(&passed_on);
        harness.pass(10);
        assert_eq!(harness.report('d').open_intents, 0);
    }
}

/// Runs a transaction on shard `b` whose ID is on shard `d`, and cuts that shard before `b` hears how it has
/// ended. From then on `b` can reach only the child. Returns what a read of its key gets.
fn read_by_the_childs_word(line: &str, is_known_whole: bool) -> String {
    // The child stands in for its parent, so the harness must not check that its shards fall idle.
    let mut harness = std::mem::ManuallyDrop::new(Harness::new());
    let mut copy = Copy::make_whole(&mut harness);
    [Resolve, Release, Push, CheckStatus, Status].into_iter().for_each(|kind| harness.delay(kind));
    let ticket = harness.send(line);
    for kind in [Resolve, Release] {
        let letters = harness.intercept(kind).into_iter().filter(|letter| !letter.involves('b'));
        harness.delay(kind);
        harness.deliver(&Vec::from_iter(letters));
    }
    assert_eq!(harness.wait(ticket), harness.run("OUTCOME d7"));
    harness.kill_coordinator();
    copy.pass(&mut harness, 200);
    copy.cut(&mut harness);
    let mut rows = copy.finish(&mut harness);
    if !is_known_whole {
        rows.remove(&Blob::new(LOSSY_CUT)).unwrap();
    }
    harness.intercept(Status);
    assert_eq!(harness.report('b').open_intents, 1);
    let child = Shard::elect(rows, &Default::default(), Clock::new(harness.now, Timestamp(0)));
    *harness.shard('d') = child;
    harness.shard('d').leader.begin_splits(CHILD, &[]);
    harness.pass(2000);
    harness.run("GET b")
}

#[test]
fn a_child_tells_how_every_attempt_has_ended_whose_receipt_it_has() {
    let long = "x".repeat(2000);
    for anchor in ["a", "d"] {
        let commits = format!("ID d7, ADD b 1, SET {anchor} {long}");
        let aborts = format!("{commits}, IF {anchor}1 GE 1");
        assert_eq!(read_by_the_childs_word(&commits, true), "11", "{anchor} is the anchor");
        assert_eq!(read_by_the_childs_word(&aborts, true), "10", "{anchor} is the anchor");
        // For all that the child can tell, an earlier release made this cut.
        assert_eq!(read_by_the_childs_word(&commits, false), "11", "{anchor} is the anchor");
        assert_eq!(read_by_the_childs_word(&aborts, false), "Unavailable");
    }
}

#[test]
fn a_cut_of_an_earlier_release_which_has_deleted_its_rows_is_finished() {
    let mut harness = Harness::new();
    let mut copy = Copy::make_whole(&mut harness);
    let before = contents(&harness.shard('d').committed_rows());
    copy.cut_as_earlier_release(&mut harness);
    while harness.shard('d').to_child.is_empty() {
        copy.pass(&mut harness, 1);
        harness.pass(1);
    }
    assert!(matches!(harness.shard('d').to_child[..], [Message::Handover(_)]));
    assert_eq!(contents(&copy.finish(&mut harness)), before);
    harness.fail_over('d');
}

/// An expected failure: journal/bugs/recovery/revived-cut.md says why.
#[test]
#[should_panic(expected = "the child never serves")]
fn a_child_serves_although_a_cut_of_an_earlier_release_is_revived() {
    let mut harness = Harness::new();
    let mut copy = Copy::make_whole(&mut harness);
    copy.cut_as_earlier_release(&mut harness);
    copy.begin_again(&mut harness);
    copy.finish(&mut harness);
}

#[test]
fn a_parent_that_may_have_lost_its_cut_reports_that_it_serves_nobody() {
    let mut harness = Harness::new();
    order_split(&mut harness, 'd', true);
    assert_eq!(harness.report('d').split.stage, Some(Stage::InDoubt));
    harness.fail_over('d');
}

#[test]
fn a_child_that_has_lost_its_copy_and_its_handover_is_given_its_parents_settings() {
    const RETENTION: &[u8] = &[Prefix::Ledger as u8, 3];
    const HISTORY: &[u8] = &[Prefix::Ledger as u8, 9];
    let mut harness = Harness::new();
    harness.run("RETAIN 3600");
    let mut copy = Copy::make_whole(&mut harness);
    copy.cut(&mut harness);
    let served = copy.finish(&mut harness);

    copy.states.truncate(1);
    let ledger = Leader::txn_records_query().answer(&copy.states[0]);
    copy.child = Child::new(CHILD, Slot(0), &ledger).unwrap();
    let rebuilt = copy.finish(&mut harness);
    for row in [RETENTION, HISTORY].map(Blob::new) {
        assert_eq!(rebuilt.get(&row), Some(&served[&row]));
    }
    harness.rebuild_empty('d');
    harness.run("RETAIN 0");
}

/// Gives the parent a message from a coordinator that knows of the split, and returns the answer.
#[track_caller]
fn ask_parent(harness: &mut Harness, message: ToShard) -> ToCoordinator {
    let (parent, mut effects) = (harness.shard('d'), Vec::new());
    let from = Address { node: NodeId(9), endpoint: Endpoint::Coordinator(0) };
    parent.leader.receive(from, message, &mut parent.clock);
    for _ in 0..300 {
        harness.now = harness.now + Duration::from_millis(1);
        let now = harness.now;
        harness.shard('d').clock.advance(now);
        while harness.shard('d').turn(&mut effects) {}
    }
    let answer = |effect| match effect {
        (Recipient::At(to), tallyport_model::Message::Coordinator(message)) if to == from => {
            Some(message)
        }
        _ => None,
    };
    effects.into_iter().find_map(answer).expect("the parent answers")
}

#[test]
fn frozen_rows_are_neither_counted_nor_listed_nor_backed_up_nor_expired_nor_served() {
    let mut harness = Harness::new();
    let soon = harness.shard('d').clock.wall_reached() + 2000;
    assert_eq!(harness.run(&format!("ID d7, SET d2 x, EXPIRE d2 {soon}")), "ok");
    let mut copy = Copy::make_whole(&mut harness);
    let before = contents(&harness.shard('d').committed_rows());
    assert!(before.keys().any(|name| Prefix::of(name) == Some(Prefix::Expiries)));
    copy.cut(&mut harness);
    for term in [1, 2] {
        harness.pass(3000);
        assert_eq!(contents(&harness.shard('d').committed_rows()), before);
        assert!(["Unavailable", "Overloaded"].contains(&&*harness.run("GET d")));

        let request_id = RequestId { issued_at: Timestamp(1), incarnation: 1 };
        let id = PinId(request_id);
        let control = |it| ToShard::Control { request_id, control: Box::new(it) };
        ask_parent(&mut harness, control(ControlRequest::OpenPin(id)));
        let at = harness.shard('d').clock.issue();
        let pin = Pin { id, at, expired_through: None, shards: SHARDS + 1 };
        ask_parent(&mut harness, control(ControlRequest::FixPin(pin)));
        let scope = Scope::Names { from: Cursor(0), count: 100 };
        let pinned = [scope, Scope::Count].map(|it| control(ControlRequest::KeyScan(pin, it)));
        for scan in pinned.into_iter().chain([ToShard::KeyScan { request_id, scope }]) {
            let answer = ask_parent(&mut harness, scan);
            let ToCoordinator::KeysScanned { key_scan, .. } = answer else { panic!("{answer:?}") };
            assert_eq!((key_scan.names, key_scan.others, key_scan.next), (Vec::new(), 0, None));
        }
        let export =
            Export { backup: 1, bookmark: Default::default(), excluded: Default::default() };
        let [_, page] = [(); 2]
            .map(|()| ask_parent(&mut harness, control(ControlRequest::Export(export.clone()))));
        assert!(format!("{page:?}").contains("entries: []"), "{page:?}");
        elect_parent(&mut harness, term);
    }
    assert_eq!(contents(&copy.finish(&mut harness)), before);
    harness.fail_over('d');
}
