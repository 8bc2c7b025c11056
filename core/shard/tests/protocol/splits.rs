//! What a recovery can leave of a split: a parent that may have lost its cut, and a child that has lost
//! the end of its log. Each parent gives away all but its first slot, and no sender knows of the child.

use std::collections::BTreeMap;

use tallyport_model::{
    Address, Blob, Endpoint, GroupId, NodeId, Slot, SlotMap,
    replication::TERMS_PER_GENERATION,
    rows::{Change, Changes, MAX_ENTRY_BYTES},
    split::{Chunk, Message, Session},
};
use tallyport_shard::{Child, Effect, Leader, SplitOrder};

use crate::{
    harness::{Harness, Kind::*, TRANSFER},
    script::{SHARDS, key, shard_number},
    shard::apply,
};

const CHILD: GroupId = GroupId(SHARDS);

type Rows = BTreeMap<Blob, Blob>;

fn group(name: char) -> GroupId {
    GroupId(shard_number(name) as u16)
}

fn address(group: GroupId) -> Address {
    Address { node: NodeId(1), endpoint: Endpoint::Group(group) }
}

/// Asks for a split that never gets its turn to be cut. A successor has no such order.
fn order_split(harness: &mut Harness, parent: char, was_rebuilt: bool) {
    let range = SlotMap::even(SHARDS).range(group(parent)).unwrap();
    let at = Slot(range.first.0 + 1);
    let order = SplitOrder {
        child: CHILD,
        at,
        may_cut: false,
        is_done: false,
        was_rebuilt,
        may_freeze: true,
    };
    harness.shard(parent).leader.begin_splits(group(parent), &[order]);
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
            for effect in self.child.effects() {
                if let Effect::Tell { message, .. } | Effect::TellLeader { message, .. } = effect {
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
            survivor.receive(address(group('d')), Message::NothingLeft(1), true, clock);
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

/// A leader logs a cut, and is heard again only once a recovery has rebuilt the parent from its log.
/// Meanwhile an earlier recovery may have rebuilt the parent without the cut, and begun another copy.
fn revive_a_cut(is_copied_again: bool) {
    let mut harness = Harness::new();
    let mut copy = Copy::make_whole(&mut harness);
    let at = Slot(SlotMap::even(SHARDS).range(group('d')).unwrap().first.0 + 1);
    let order = SplitOrder {
        child: CHILD,
        at,
        may_cut: true,
        is_done: false,
        was_rebuilt: false,
        may_freeze: true,
    };
    harness.shard('d').leader.order_splits(&[order]);
    harness.pass(200);
    let parent = harness.shard('d');
    assert_eq!(parent.leader.shards(), SHARDS + 1);
    parent.to_child.clear();
    if is_copied_again {
        let chunk = Chunk { number: 0, changes: Changes::default().take(), keys: None };
        let message = Message::Chunk(Session { term: TERMS_PER_GENERATION, count: 1 }, chunk);
        copy.child.receive(address(group('d')), message, true, &mut parent.clock);
    }
    parent.leader.set_term(2 * TERMS_PER_GENERATION);
    copy.pass(&mut harness, 3000);
    let which = if is_copied_again { "copied again" } else { "copied once" };
    assert!(copy.child.finished_after().is_some(), "a child that was {which} never serves");
    harness.fail_over('d');
}

#[test]
fn a_child_serves_although_a_second_recovery_has_revived_a_cut_that_the_first_lacked() {
    revive_a_cut(false);
    revive_a_cut(true);
}
