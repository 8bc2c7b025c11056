//! Once a shard has voted, its commit chooses nothing, refuses nothing and logs no more than was measured.
//!
//! The leader checks that last rule itself, whenever the harness verifies it. What scripts add to a commit is among
//! the simulator's scenarios.

use std::ops::Range;

use tallyport_model::{
    Blob, Threshold,
    collections::{
        List, OrderedKind, SortedSet,
        list::{ListStep, Side},
        sorted_set::{End, Only, Score, SortedSetStep},
    },
    request::{Request, Ties},
    step::{Op, Output, ReadOp, Step, WriteOp},
};

use crate::{
    harness::{Harness, Kind, Letter, Pending},
    ordered_kinds::{outputs, run, send, steps},
    script,
};

const MEGABYTE: usize = 1 << 20;

/// The first coordinator has the incarnation that a leader gives its own jobs, which no real one has.
fn harness() -> Harness {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(0);
    harness
}

/// The same steps on each of so many keys of shard `b`.
fn on_each(keys: usize, ops: impl IntoIterator<Item = Op> + Clone) -> Vec<Step> {
    (1..=keys).flat_map(|key| steps(&format!("b{key}"), ops.clone())).collect()
}

/// With a write that is larger than these steps, so that shard `a` is their anchor.
fn anchored(mut all: Vec<Step>) -> Vec<Step> {
    let value = Blob::new(&vec![0; 4000 + tallyport_model::step::weigh(&all)]);
    let key = script::key("a1");
    all.push(Step { key, op: Op::Set { field: None, value }, position: 2, answered: false });
    all
}

fn prepare(harness: &mut Harness, all: Vec<Step>) -> Pending {
    harness.delay(Kind::Decide);
    let (earlier, ticket) = (harness.sent(Kind::Decide), send(harness, anchored(all)));
    // The shard may have no time left in this turn.
    for _ in 0..200 {
        harness.pass(u64::from(harness.sent(Kind::Decide) == earlier));
    }
    let decide = harness.intercept(Kind::Decide);
    assert_eq!(decide.len(), 1, "it has not prepared");
    Pending { ticket, decide }
}

/// Commits the transactions in their order, and has them applied in the opposite one.
fn commit_backwards(harness: &mut Harness, all: impl IntoIterator<Item = Vec<Step>>) {
    let pending = Vec::from_iter(all.into_iter().map(|it| prepare(harness, it)));
    let decide = |pending| -> Vec<Letter> {
        harness.delay(Kind::Resolve);
        assert_eq!(harness.decide(pending), "ok");
        harness.intercept(Kind::Resolve)
    };
    let resolves = Vec::from_iter(pending.iter().map(decide));
    resolves.iter().rev().for_each(|resolve| harness.deliver(resolve));
}

fn largest_entry(harness: &mut Harness, from: usize) -> usize {
    harness.shard('b').log[from..].iter().map(|entry| entry.len()).max().unwrap_or(0)
}

fn has_notes(harness: &mut Harness) -> bool {
    let is_note =
        |row: &Blob| row.len() > 44 && row[row.len() - 44..].iter().all(u8::is_ascii_digit);
    harness.shard('b').rows.keys().any(is_note)
}

fn append(element: &str) -> Op {
    List::op(&ListStep::Append(element.into()))
}

fn element(number: i64) -> String {
    format!("{number:0>2000}")
}

const LISTS: usize = 4;
const APPENDED: i64 = 130 * 60;

/// Each list begins with one element. The append that is returned then keeps all later ones in its tail.
fn leave_long_tails(harness: &mut Harness) -> Pending {
    run(harness, on_each(LISTS, [append("first")]));
    let slow = prepare(harness, on_each(LISTS, [append("slow")]));
    harness.delay(Kind::CheckStatus);
    for first in (0..APPENDED).step_by(60) {
        let appends = (first..first + 60).map(|number| append(&element(number)));
        let ticket = send(harness, anchored(on_each(LISTS, appends)));
        assert_eq!(harness.wait(ticket), "ok");
    }
    harness.intercept(Kind::CheckStatus);
    slow
}

fn expect_in_each_list(harness: &mut Harness, step: ListStep, expected: Output) {
    assert_eq!(run(harness, on_each(LISTS, [List::op(&step)])), vec![expected; LISTS]);
}

#[test]
fn a_commit_leaves_long_tails_to_be_merged_in_small_entries() {
    for is_inherited in [false, true] {
        let mut harness = harness();
        let slow = leave_long_tails(&mut harness);
        if is_inherited {
            harness.pass(100);
            harness.fail_over('b');
        }
        let entries = harness.shard('b').log.len();
        assert_eq!(harness.decide(&slow), "ok");
        harness.pass(1000);
        assert!(largest_entry(&mut harness, entries) < 8 * MEGABYTE && !has_notes(&mut harness));
        expect_in_each_list(&mut harness, ListStep::Length, Output::Integer(APPENDED + 2));
        for (index, text) in [(1, element(0)), (-2, element(APPENDED - 1)), (-1, "slow".into())] {
            expect_in_each_list(&mut harness, ListStep::Get(index), Output::String((*text).into()));
        }
    }
}

#[test]
fn a_request_does_not_pay_for_the_tails_that_others_have_left() {
    let last = Output::Fields([(element(APPENDED - 1).as_bytes(), &[][..])].into_iter().collect());
    for (step, expected) in
        [(ListStep::Length, Output::Integer(APPENDED + 1)), (ListStep::Pop(Side::Right, 1), last)]
    {
        let mut harness = harness();
        leave_long_tails(&mut harness);
        harness.kill_coordinator();
        harness.pass(3000);
        // A read of two tails needs no merge, and so changes nothing.
        let lengths = run(&mut harness, on_each(2, [List::op(&ListStep::Length)]));
        assert_eq!(lengths, vec![Output::Integer(APPENDED + 1); 2]);
        let entries = harness.shard('b').log.len();
        harness.pass(200);
        assert!(largest_entry(&mut harness, entries) < 1000 && has_notes(&mut harness));
        expect_in_each_list(&mut harness, step, expected);
    }
}

fn zadd(scores: Range<i64>, name: impl Fn(i64) -> String) -> Op {
    let members = scores.map(|it| (Score::new(it as f64).unwrap(), (*name(it)).into())).collect();
    SortedSet::op(&SortedSetStep::Add { members, only: Only::default(), counts_changes: false })
}

fn short(score: i64) -> String {
    format!("a{score}")
}

#[test]
fn a_commit_does_not_rewrite_more_of_a_tree_than_it_may_though_the_notes_are_small() {
    const SETS: usize = 20;
    for has_tails in [true, false] {
        let mut harness = harness();
        for set in 1..=SETS {
            let long = zadd(0..384, |score| format!("x{score:x<4000}"));
            run(&mut harness, steps(&format!("b{set}"), [long]));
        }
        let entries = harness.shard('b').log.len();
        let blocks = (0..6).map(|block| on_each(SETS, [zadd(64 * block..64 * (block + 1), short)]));
        let small = |score| on_each(SETS, [zadd(score..score + 1, short)]);
        if has_tails {
            commit_backwards(&mut harness, blocks.chain([small(-1)]));
        } else {
            blocks.chain([small(-1)]).for_each(|all| commit_backwards(&mut harness, [all]));
        }
        commit_backwards(&mut harness, [small(-2)]);
        harness.pass(1000);
        assert!(largest_entry(&mut harness, entries) < 8 * MEGABYTE && !has_notes(&mut harness));
        let rank = SortedSet::op(&SortedSetStep::Rank(End::Lowest, "a383".into()));
        let found = run(&mut harness, on_each(SETS, [rank]));
        assert_eq!(found, vec![Output::Integer(2 + 2 * 383); SETS]);
    }
}

#[test]
fn a_commit_that_takes_the_last_members_leaves_no_note_and_has_measured_its_merge() {
    // No commit can then afford a merge, and nothing else changes.
    Threshold::shrink(tallyport_shard::MAX_MERGE_BYTES.bit());
    let mut harness = harness();
    let name = |score| format!("{score:0>300}");
    let zrem = |scores: Range<i64>| {
        SortedSet::op(&SortedSetStep::Remove(scores.map(|it| (*name(it)).into()).collect()))
    };
    run(&mut harness, steps("b1", [zadd(0..22, name)]));
    commit_backwards(&mut harness, [0..20, 20..21].map(|scores| steps("b1", [zrem(scores)])));
    commit_backwards(&mut harness, [steps("b1", [zrem(21..22)])]);
    assert_eq!(run(&mut harness, steps("b1", [Op::Exists { field: None }])), [Output::Integer(0)]);
}

/// What is left of a set after a batch has drawn from it, and has deleted enough besides to do so in bulk.
fn left_by_a_draw(loses_deletions: bool) -> Vec<Output> {
    let mut harness = harness();
    let edit = |edit| Op::WriteOp { field: None, edit: Box::new(edit) };
    run(&mut harness, steps("b0", (0..1000i64).map(|member| edit(WriteOp::Insert(member.into())))));
    for hash in 1..=60 {
        let set = |field: i64| Op::Set { field: Some(field.into()), value: 1.into() };
        run(&mut harness, steps(&format!("b{hash}"), (0..1000).map(set)));
    }
    let draw = steps("b0", [edit(WriteOp::Draw { count: 1, seed: 7 })]);
    let all = anchored([draw, on_each(60, [Op::Delete { field: None }])].concat());
    let ties = Ties::of([&vec![script::key("a1"), script::key("b0")]]);
    harness.delay(Kind::Decide);
    harness.submit(Request::MergedWrite { steps: all.into(), ties });
    let decide = harness.intercept(Kind::Decide);
    let news = [Kind::Resolve, Kind::Status, Kind::Decided];
    news.into_iter().filter(|_| loses_deletions).for_each(|kind| harness.delay(kind));
    harness.deliver(&decide);
    if loses_deletions {
        harness.pass(2600);
        let waiter = send(&mut harness, steps("b1", [Op::Count]));
        assert_eq!(outputs(&mut harness, waiter), [Output::Integer(1000)]);
        harness.pass(100);
        harness.fail_over('b');
        news.into_iter().for_each(|kind| harness.allow(kind));
    }
    run(&mut harness, steps("b0", [Op::ReadOp(ReadOp::Cardinality), Op::ReadOp(ReadOp::Members)]))
}

#[test]
fn a_draw_is_the_same_though_its_intent_has_lost_other_steps_and_its_leader() {
    let [whole, part] = [false, true].map(left_by_a_draw);
    assert_eq!(whole[0], Output::Integer(999));
    assert!(whole == part, "another member was drawn");
}

/// An intent of an earlier release draws again at its commit, so no constant on which a draw depends may be retuned.
/// A different way of drawing needs a new step.
#[test]
fn stored_draws_keep_their_members() {
    let edit = |edit| Op::WriteOp { field: None, edit: Box::new(edit) };
    let cases = [(1024, 3), (1025, 3), (1025, 52), (20_000, 3), (20_000, 4097), (140_000, 4097)];
    let drawn = cases.map(|(size, count): (i64, u64)| {
        let mut harness = harness();
        for first in (0..size).step_by(20_000) {
            let members = first..size.min(first + 20_000);
            run(&mut harness, steps("b1", members.map(|it| edit(WriteOp::Insert(it.into())))));
        }
        let draws = [WriteOp::Draw { count, seed: 7 }, WriteOp::Pop { count: 2, seed: 7 }];
        draws.map(|draw| {
            let [Output::Fields(pairs)] = &run(&mut harness, steps("b1", [edit(draw)]))[..] else {
                panic!()
            };
            pairs.iter().filter_map(|(member, _)| tallyport_model::integer(member)).sum::<i64>()
        })
    });
    let sums = [
        [949, 1434],
        [1130, 1287],
        [22418, 1158],
        [43682, 15721],
        [40738979, 19612],
        [288320699, 120298],
    ];
    assert_eq!(drawn, sums);
}
