//! Transactions share a set, a sorted set or a list, and may be applied in any order.

use std::time::Duration;

use tallyport_model::{
    Blob,
    collections::{
        List, OrderedKind, SortedSet,
        list::{ListStep, Side},
        sorted_set::{End, Only, Score, SortedSetStep, Span},
    },
    control::Content,
    request::Request,
    step::{Op, Output, ReadOp, Reason, Step, WriteOp},
};

use crate::{
    backups::Backup,
    harness::{Harness, Kind, Letter, Pending},
    ordered_kinds::{outputs, restore, run, send, steps},
    script,
};

fn zadd(score: i64, member: &str) -> Op {
    let members = vec![(Score::new(score as f64).unwrap(), member.into())];
    SortedSet::op(&SortedSetStep::Add { members, only: Only::default(), counts_changes: false })
}

fn zrem(member: &str) -> Op {
    SortedSet::op(&SortedSetStep::Remove(vec![member.into()]))
}

fn zscore(member: &str) -> Op {
    SortedSet::op(&SortedSetStep::Score(member.into()))
}

fn zrange() -> Op {
    let (span, from) = (Span::ALL, End::Lowest);
    SortedSet::op(&SortedSetStep::List { span, from, offset: 0, limit: 99, with_scores: false })
}

fn sadd(member: &str) -> Op {
    Op::WriteOp { field: None, edit: Box::new(WriteOp::Insert(member.into())) }
}

fn srem(member: &str) -> Op {
    Op::WriteOp { field: None, edit: Box::new(WriteOp::Remove(member.into())) }
}

fn append(element: &str) -> Op {
    List::op(&ListStep::Append(element.into()))
}

fn lrange() -> Op {
    List::op(&ListStep::Slice(0, -1))
}

/// Runs one step on the key `b1`, and spells the names that it returns.
fn names(harness: &mut Harness, op: Op) -> String {
    let [Output::Fields(pairs)] = &run(harness, steps("b1", [op]))[..] else { panic!() };
    Vec::from_iter(pairs.iter().map(|(name, _)| String::from_utf8_lossy(name))).join(" ")
}

fn with(ops: impl IntoIterator<Item = Op>) -> Harness {
    let mut harness = Harness::new();
    run(&mut harness, steps("b1", ops));
    harness
}

/// A transaction that has this step on `b1`, and shard `a` for its anchor.
fn across(op: Op) -> Vec<Step> {
    let add = Op::Add { field: None, amount: 1 };
    let anchor = Step { key: script::key("a"), op: add, position: 2, answered: false };
    [steps("b1", [op]), vec![anchor]].concat()
}

/// Returns nothing if the transaction has to wait.
fn try_prepare(harness: &mut Harness, op: Op) -> Option<Pending> {
    harness.delay(Kind::Decide);
    let ticket = send(harness, across(op));
    let decide = harness.intercept(Kind::Decide);
    (!decide.is_empty()).then_some(Pending { ticket, decide })
}

fn prepare(harness: &mut Harness, op: Op) -> Pending {
    try_prepare(harness, op).expect("it shares the key")
}

/// Commits it, and holds back the news from its participant.
fn decide(harness: &mut Harness, pending: &Pending) -> Vec<Letter> {
    harness.delay(Kind::Resolve);
    harness.decide(pending);
    harness.intercept(Kind::Resolve)
}

/// Commits the steps in their order, and has them applied in the opposite one.
fn commit_backwards(harness: &mut Harness, ops: impl IntoIterator<Item = Op>) {
    let pending = Vec::from_iter(ops.into_iter().map(|op| prepare(harness, op)));
    let resolves = Vec::from_iter(pending.iter().map(|it| decide(harness, it)));
    resolves.iter().rev().for_each(|resolve| harness.deliver(resolve));
}

/// Copies shard `b` as it is now, so that a restore takes all later commits from their records.
fn back_up(harness: &mut Harness) -> Backup {
    let mut backup = Backup::begin(harness);
    while backup.copy.bookmark().is_some() {
        backup.copy_page(harness);
        harness.fail_over('b');
    }
    backup
}

#[test]
fn only_steps_on_the_same_member_or_on_the_whole_collection_wait_for_each_other() {
    let sorted = || [zadd(1, "ann"), zadd(2, "bob"), zadd(3, "cy")];
    let plain = || [sadd("ann"), sadd("bob"), sadd("cy")];
    let length = || List::op(&ListStep::Length);
    for (contents, held, other, shares) in [
        (sorted(), zadd(5, "ann"), zadd(5, "di"), true),
        (sorted(), zrem("ann"), zrem("bob"), true),
        (sorted(), zadd(5, "ann"), zscore("bob"), true),
        (sorted(), zadd(5, "ann"), zscore("ann"), false),
        (sorted(), zadd(5, "di"), zrem("di"), false),
        (sorted(), zadd(5, "ann"), zrange(), false),
        (sorted(), zrange(), zadd(5, "ann"), false),
        (plain(), sadd("di"), srem("ann"), true),
        (plain(), sadd("di"), sadd("di"), false),
        (plain(), sadd("di"), Op::ReadOp(ReadOp::Cardinality), false),
        (["x", "y", "z"].map(append), append("a"), append("a"), true),
        (["x", "y", "z"].map(append), append("a"), length(), false),
    ] {
        for is_cold in [false, true] {
            let mut harness = with(contents.clone());
            if is_cold {
                harness.fail_over('b');
            }
            let first = prepare(&mut harness, held.clone());
            let second = try_prepare(&mut harness, other.clone());
            assert_eq!(second.is_some(), shares, "{held:?} and {other:?}");
            second.iter().chain([&first]).for_each(|it| _ = harness.decide(it));
            harness.pass(100);
        }
    }
}

#[test]
fn a_write_follows_an_acknowledged_one_that_shares_its_collection_though_that_anchors_clock_is_ahead()
 {
    for ops in [
        ["ann", "bob", "cy"].map(|it| zadd(1, it)),
        ["ann", "bob", "cy"].map(sadd),
        ["x", "y", "z"].map(append),
    ] {
        let [contents, first, second] = ops;
        let mut harness = with([contents]);
        let pending = prepare(&mut harness, first);
        let clock = &mut harness.shard('a').clock;
        clock.observe(clock.reading() + Duration::from_millis(300));
        let resolve = decide(&mut harness, &pending);
        let acknowledged = harness.last_commit();
        // Nothing but the collection's shard can tell this coordinator of that clock.
        harness.kill_coordinator();
        run(&mut harness, steps("b1", [second]));
        assert!(harness.last_commit() > acknowledged);
        harness.deliver(&resolve);
    }
}

#[test]
fn an_intent_whose_anchor_is_lost_blocks_only_its_own_member_once_it_is_overdue() {
    for ops in [
        ["ann", "bob", "cy"].map(|it| zadd(1, it)),
        ["ann", "bob", "cy"].map(sadd),
        ["x", "y", "z"].map(append),
    ] {
        let [contents, first, second] = ops;
        let age = tallyport_shard::Tuning::default().max_attempt_age;
        let mut harness = Harness::tuned(|tuning| tuning.shard.max_attempt_age = age);
        run(&mut harness, steps("b1", [contents]));
        let pending = prepare(&mut harness, first.clone());
        let clock = &mut harness.shard('a').clock;
        clock.observe(clock.reading() + (age - Duration::from_millis(100)));
        decide(&mut harness, &pending);
        let acknowledged = harness.last_commit();
        harness.kill_coordinator();
        [Kind::Resolve, Kind::Status].into_iter().for_each(|kind| harness.delay(kind));
        let commits = |harness: &mut Harness, op: &Op| {
            let before = harness.last_commit();
            send(harness, steps("b1", [op.clone()]));
            harness.pass(100);
            harness.last_commit() != before
        };
        harness.pass(3500);
        assert!(!commits(&mut harness, &second), "it may come before the acknowledged one");
        harness.pass(3000);
        assert!(commits(&mut harness, &second) && harness.last_commit() > acknowledged);
        assert_eq!(commits(&mut harness, &first), first == append("y"));
    }
}

#[test]
fn whoever_creates_a_collection_or_may_empty_it_locks_it_whole() {
    let set_field = Op::Set { field: Some("f".into()), value: 1.into() };
    for (contents, held, other) in [
        (vec![zadd(1, "ann"), zrem("ann")], set_field, zadd(1, "ann")),
        (vec![zadd(1, "ann"), zrem("ann")], zadd(1, "ann"), zadd(1, "bob")),
        (vec![zadd(1, "ann"), zadd(1, "bob")], zrem("ann"), zrem("bob")),
        (vec![sadd("ann"), sadd("bob")], srem("ann"), srem("bob")),
    ] {
        let mut harness = with(contents);
        let first = prepare(&mut harness, held);
        assert!(try_prepare(&mut harness, other.clone()).is_none(), "{other:?}");
        harness.decide(&first);
        harness.pass(100);
    }
}

#[test]
fn a_read_of_a_member_waits_only_for_what_can_change_its_answer() {
    let set_field = Op::Set { field: Some("f".into()), value: 1.into() };
    for (contents, held, waits, found) in [
        (zadd(1, "ann"), zadd(5, "bob"), false, Output::String(1.into())),
        (zadd(1, "ann"), zadd(5, "ann"), true, Output::String(5.into())),
        (zrem("ann"), set_field, true, Output::Failed(Reason::WrongType)),
    ] {
        let mut harness = with([contents]);
        let pending = prepare(&mut harness, held);
        let resolve = decide(&mut harness, &pending);
        let read = send(&mut harness, steps("b1", [zscore("ann")]));
        assert_eq!(harness.is_answered(read), !waits);
        harness.deliver(&resolve);
        assert_eq!(outputs(&mut harness, read), [found]);
    }
}

#[test]
fn a_sorted_set_that_is_applied_backwards_is_exact_and_so_is_its_backup() {
    let mut harness = with([zadd(1, "ann"), zadd(2, "bob"), zadd(3, "cy")]);
    let backup = back_up(&mut harness);
    commit_backwards(&mut harness, [zadd(9, "ann"), zrem("bob"), zadd(0, "di")]);
    assert_eq!(names(&mut harness, zrange()), "di cy ann");
    harness.fail_over('b');
    assert_eq!(names(&mut harness, zrange()), "di cy ann");

    let mut restored = restore(backup.entries(&mut harness));
    harness.pass(6000);
    for harness in [&mut harness, &mut restored] {
        assert_eq!(names(harness, zrange()), "di cy ann");
        run(harness, steps("b1", [zadd(1, "ann")]));
        assert_eq!(names(harness, zrange()), "di ann cy");
        run(harness, steps("b1", ["ann", "cy", "di"].map(zrem)));
        assert_eq!(run(harness, steps("b1", [Op::Exists { field: None }])), [Output::Integer(0)]);
    }
}

#[test]
fn merging_a_tail_does_not_fail_a_watch() {
    let mut harness = with([zadd(1, "ann")]);
    commit_backwards(&mut harness, [zadd(2, "bob"), zadd(3, "cy")]);
    let watch = Op::Watch { since: harness.last_commit() };
    let idle = SortedSet::op(&SortedSetStep::Pop { from: End::Lowest, count: 0 });
    run(&mut harness, steps("b1", [idle]));
    let watched = run(&mut harness, steps("b1", [watch, zadd(4, "di")]));
    assert_eq!(watched, [Output::Nil, Output::Integer(1)]);
}

#[test]
fn appends_keep_the_order_of_their_commits_while_an_early_one_stays_open() {
    let numbers = |range: std::ops::Range<i64>| Vec::from_iter(range.map(|it| it.to_string()));
    for is_cold in [false, true] {
        let mut harness = with([append("0")]);
        for some in numbers(1..20).chunks(5) {
            commit_backwards(&mut harness, some.iter().map(|it| append(it)));
        }
        if is_cold {
            // Otherwise the new leader would inherit the last intents, and hold the list whole for them.
            harness.pass(100);
            harness.fail_over('b');
        }
        let early = prepare(&mut harness, append("20"));
        let resolve = decide(&mut harness, &early);
        // The list's shard is the anchor of these.
        for element in numbers(21..60) {
            run(&mut harness, steps("b1", [append(&element)]));
        }
        harness.deliver(&resolve);
        assert_eq!(names(&mut harness, lrange()), numbers(0..60).join(" "));
        let pop = || List::op(&ListStep::Pop(Side::Right, 2));
        assert_eq!([(); 2].map(|()| names(&mut harness, pop())), ["59 58", "57 56"]);
    }
}

#[test]
fn a_tail_from_a_cluster_with_faster_clocks_stays_before_later_appends() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(5);
    run(&mut harness, steps("b1", [append("0")]));
    let backup = back_up(&mut harness);
    commit_backwards(&mut harness, ["1", "2"].map(append));
    let entries = backup.entries(&mut harness);
    harness.pass(6000);
    let is_note = |name: &Blob| name.len() == 44;
    assert!(
        entries.iter().any(|it| matches!(&it.content, Content::Row { name, .. } if is_note(name)))
    );

    let mut harness = restore(entries);
    let first = prepare(&mut harness, append("3"));
    let second = harness
        .submit(Request::Write { steps: steps("b1", [append("4")]).into(), idempotency_key: None });
    harness.decide(&first);
    outputs(&mut harness, second);
    assert!(names(&mut harness, lrange()).starts_with("0 1 2 "));
}

#[test]
fn notes_from_a_cluster_with_faster_clocks_stay_before_later_changes() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(5);
    run(&mut harness, steps("b1", [zadd(1, "ann"), zadd(5, "bob")]));
    let backup = back_up(&mut harness);
    commit_backwards(&mut harness, [zadd(2, "ann"), zadd(6, "bob")]);
    let entries = backup.entries(&mut harness);
    harness.pass(6000);

    let mut harness = restore(entries);
    let first = prepare(&mut harness, zadd(3, "ann"));
    // This raises the key's version and changes no member, so it merges nothing.
    let members = [9.0, 6.0].map(|it| (Score::new(it).unwrap(), "bob".into())).into();
    let add = SortedSetStep::Add { members, only: Only::default(), counts_changes: false };
    let second = try_prepare(&mut harness, SortedSet::op(&add));
    let resolves = Vec::from_iter([first].iter().chain(&second).map(|it| decide(&mut harness, it)));
    resolves.iter().rev().for_each(|resolve| harness.deliver(resolve));
    assert_eq!(names(&mut harness, zrange()), "ann bob");
}

#[test]
fn a_large_list_that_is_not_in_memory_keeps_the_order_of_commits() {
    let elements = vec![Blob::from("old"); 20_000];
    let mut harness =
        with([List::op(&ListStep::Push { side: Side::Right, elements, creates: true })]);
    let pending = ["1", "2"].map(|it| prepare(&mut harness, append(it)));
    let resolves = pending.each_ref().map(|it| decide(&mut harness, it));
    harness.fail_over('b');
    resolves.iter().rev().for_each(|resolve| harness.deliver(resolve));
    assert_eq!(names(&mut harness, List::op(&ListStep::Slice(-3, -1))), "old 1 2");
}

#[test]
fn all_who_waited_for_a_collection_to_be_created_then_share_it() {
    let mut harness = Harness::new();
    let creator = prepare(&mut harness, zadd(1, "ann"));
    harness.delay(Kind::Decide);
    let waiters = ["bob", "cy", "di"].map(|name| send(&mut harness, across(zadd(2, name))));
    assert!(harness.intercept(Kind::Decide).is_empty());
    let resolve = decide(&mut harness, &creator);
    harness.delay(Kind::Decide);
    harness.deliver(&resolve);
    let decides = harness.intercept(Kind::Decide);
    assert_eq!(decides.len(), waiters.len());
    harness.deliver(&decides);
    assert_eq!(names(&mut harness, zrange()), "ann bob cy di");
}

#[test]
fn a_slow_append_does_not_hold_up_the_others_however_many_pass_it() {
    // With this they have the slow one's anchor. Otherwise each first waits for one lookup.
    let large = steps("a1", [Op::Set { field: None, value: Blob::new(&[0; 8 << 10]) }]);
    for (rest, wait) in [(large, 0), (Vec::new(), 1)] {
        let mut harness = with([append("first")]);
        let slow = prepare(&mut harness, append("slow"));
        for _ in 0..200 {
            let appends = steps("b1", vec![append("quick"); 60]);
            let many = send(&mut harness, [appends, rest.clone()].concat());
            harness.pass(wait);
            assert!(harness.is_answered(many));
            harness.pass(2 - wait);
        }
        harness.decide(&slow);
        assert_eq!(names(&mut harness, List::op(&ListStep::Slice(-2, -1))), "quick slow");
    }
}

#[test]
fn a_list_is_not_hot_for_its_appends_or_for_one_who_waits_among_them() {
    let mut harness = Harness::tuned(|it| it.coordinator.initial_window = 64);
    // The first append creates the list, so the others wait for it.
    let first = prepare(&mut harness, append("0"));
    let waiting = [(); 6].map(|()| send(&mut harness, across(append("1"))));
    harness.pass(5);
    assert_eq!((harness.report('b').waiting, harness.sent(Kind::Hot)), (6, 0));
    harness.decide(&first);
    waiting.into_iter().for_each(|ticket| _ = outputs(&mut harness, ticket));

    (0..20).for_each(|_| _ = prepare(&mut harness, append("2")));
    send(&mut harness, across(lrange()));
    harness.pass(5);
    assert_eq!((harness.report('b').waiting, harness.sent(Kind::Hot)), (1, 0));
}

#[test]
fn a_set_is_hot_only_if_writers_meet_on_a_member() {
    for meet in [false, true] {
        let mut harness = with([zadd(0, "ann")]);
        for turn in 0..30 {
            let first = prepare(&mut harness, zadd(turn, "bob"));
            let second = send(&mut harness, across(zadd(turn, if meet { "bob" } else { "cy" })));
            harness.decide(&first);
            outputs(&mut harness, second);
            if harness.sent(Kind::Hot) > 0 {
                break;
            }
        }
        assert_eq!(harness.sent(Kind::Hot) > 0, meet);
    }
}
