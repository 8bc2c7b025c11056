//! Counts, listings and flushes are of one snapshot, and keys that expire together go together.

use std::time::Duration;

use tallyport_model::{
    NodeId, Slot, Timestamp,
    key_scan::{Cursor, KeyScan, Scope},
    request::{Answer, Request, Ticket},
    step::{KeyspaceOp, Op, Output, Step},
    wall_time,
};

use crate::{
    harness::{Harness, Kind::*, Letter, WAITING},
    keyspace::key_scan,
    script::{self, key},
};

fn on_shard(slot: Slot, op: KeyspaceOp) -> Step {
    let answered = !matches!(op, KeyspaceOp::Flush { .. });
    Step { key: slot.some_key(), op: Op::Keyspace(op), position: 1, answered }
}

fn counting(harness: &mut Harness) -> Vec<Step> {
    let shards = key_scan(harness, Scope::Count).shards;
    shards.into_iter().map(|(slot, _)| on_shard(slot, KeyspaceOp::Count)).collect()
}

pub fn start_count(harness: &mut Harness) -> Ticket {
    let steps = counting(harness);
    harness.submit(Request::Read(steps.into()))
}

fn sum(harness: &mut Harness, ticket: Ticket) -> i64 {
    harness.wait(ticket);
    let counts = harness.outputs(ticket);
    let count = |word: &str| word.trim_matches(|it: char| !it.is_ascii_digit()).parse::<i64>();
    counts.split(' ').map(|word| count(word).expect(&counts)).sum()
}

pub fn count(harness: &mut Harness) -> i64 {
    let ticket = start_count(harness);
    sum(harness, ticket)
}

fn scan_all(harness: &mut Harness) -> KeyScan {
    key_scan(harness, Scope::Names { from: Cursor(0), count: 1000 })
}

fn flush(KeyScan { names, shards, .. }: KeyScan) -> Request {
    let delete = |key| Step { key, op: Op::Delete { field: None }, position: 1, answered: false };
    let flushes = shards.iter().map(|&(slot, since)| on_shard(slot, KeyspaceOp::Flush { since }));
    let steps = names.into_iter().map(delete).chain(flushes).collect();
    Request::Write { steps, idempotency_key: None }
}

/// Starts a read, and returns its first message to shard `e` instead of delivering it.
fn hold_from_e(
    harness: &mut Harness,
    start: impl FnOnce(&mut Harness) -> Ticket,
) -> (Ticket, Vec<Letter>) {
    hold_from('e', harness, start)
}

fn hold_from(
    shard: char,
    harness: &mut Harness,
    start: impl FnOnce(&mut Harness) -> Ticket,
) -> (Ticket, Vec<Letter>) {
    harness.delay(Read);
    let ticket = start(harness);
    let (held, rest): (Vec<_>, Vec<_>) =
        harness.intercept(Read).into_iter().partition(|letter| letter.involves(shard));
    harness.deliver(&rest);
    (ticket, held)
}

/// Keys `d` and `e` expire together, in 100 ms.
fn with_twins() -> Harness {
    let mut harness = Harness::new();
    let soon = harness.shard('d').clock.wall() + 100;
    assert_eq!(harness.run(&format!("SET d 1, SET e 1, EXPIRE d {soon}, EXPIRE e {soon}")), "ok");
    harness.pass(90);
    harness
}

#[test]
fn a_count_sees_a_key_once_though_it_moves_between_the_reads_of_two_shards() {
    for (first, moved) in [("SET d 1", "DEL d, SET e 1"), ("SET e.x 1", "DEL e.x, SET d.x 1")] {
        let mut harness = Harness::new();
        assert_eq!(harness.run(first), "ok");
        let (ticket, held) = hold_from_e(&mut harness, start_count);
        assert_eq!(harness.run(moved), "ok");
        harness.deliver(&held);
        assert_eq!(sum(&mut harness, ticket), 4, "{moved}");
    }
}

#[test]
fn a_count_leaves_out_what_commits_between_its_second_passes() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(5);
    assert_eq!(harness.run("SET d 1"), "ok");
    harness.use_coordinator_ahead_by(0);
    let (ticket, first) = hold_from_e(&mut harness, start_count);
    let (_, second) = hold_from_e(&mut harness, |harness| {
        harness.deliver(&first);
        ticket
    });
    assert_eq!(second.len(), 1, "the commit was above the first pass");
    assert_eq!(harness.run("DEL d, SET e 1"), "ok");
    harness.deliver(&second);
    assert_eq!(sum(&mut harness, ticket), 4);
}

#[test]
fn a_count_has_every_acknowledged_commit_whatever_the_clocks_say() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(5);
    harness.delay(Resolve);
    assert_eq!(harness.run("SET a1 1, SET d 1, SET e.x 1"), "ok");
    harness.use_coordinator_ahead_by(0);
    assert_eq!(count(&mut harness), 6);
    harness.allow(Resolve);
}

#[test]
fn a_listing_finds_the_keys_that_were_created_after_its_scan_unless_those_are_forgotten() {
    let mut harness = Harness::new();
    let KeyScan { shards, .. } = scan_all(&mut harness);
    assert_eq!([harness.run("SET d 1, SET e.x 1, SET f 1"), harness.run("DEL f")], ["ok", "ok"]);
    let (from, until) = (Cursor(0), Cursor(Cursor::LIMIT));
    let created = |&(slot, since)| on_shard(slot, KeyspaceOp::Created { since, from, until });
    let read = Request::Read(shards.iter().map(created).collect());
    let ticket = harness.submit(read.clone());
    let Answer::Snapshot { outputs, .. } = harness.wait_for_answer(ticket) else { panic!() };
    let outputs = outputs.to_vec();
    let names = outputs.iter().flat_map(|output| match output {
        Output::Fields(pairs) => pairs.iter().map(|(name, _)| name.to_vec()),
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(names), [key("d").to_vec(), key("e").to_vec()]);

    harness.fail_over('d');
    let ticket = harness.submit(read);
    assert!(harness.wait(ticket).contains("failed(outdated)"));
}

#[test]
fn a_flush_deletes_the_keys_that_were_created_after_its_scan() {
    let mut harness = Harness::new();
    let request = flush(scan_all(&mut harness));
    harness.delay(Resolve);
    assert_eq!(harness.run("SET a 1, SET a1 1, SET d 1, SET e.x 1"), "ok");
    let ticket = harness.submit(request);
    harness.pass(20);
    harness.allow(Resolve);
    assert_eq!(harness.wait(ticket), "ok");
    assert_eq!(count(&mut harness), 0);
}

#[test]
fn a_flush_whose_shard_has_forgotten_what_it_created_starts_again() {
    let mut harness = Harness::new();
    let request = flush(scan_all(&mut harness));
    assert_eq!(harness.run("SET d 1"), "ok");
    harness.fail_over('d');
    let ticket = harness.submit(request);
    assert_eq!(harness.wait(ticket), "Outdated");
    assert_eq!(count(&mut harness), 4);
}

#[test]
fn no_key_is_created_under_a_flush_that_has_prepared_even_by_a_new_leader() {
    for fails_over in [false, true] {
        let mut harness = Harness::new();
        let request = flush(scan_all(&mut harness));
        harness.delay(Decide);
        let ticket = harness.submit(request);
        let decide = harness.intercept(Decide);
        if fails_over {
            harness.fail_over('d');
        }
        let creation = harness.send("SET d 1");
        harness.pass(100);
        assert_eq!(harness.answer(creation), WAITING);
        harness.deliver(&decide);
        assert_eq!([harness.wait(ticket), harness.wait(creation)], ["ok", "ok"]);
        assert_eq!(count(&mut harness), 1);
    }
}

#[test]
fn a_flush_whose_coordinator_dies_has_no_effect_and_holds_nobody_for_long() {
    let mut harness = Harness::new();
    let request = flush(scan_all(&mut harness));
    harness.delay(Decide);
    harness.submit(request);
    harness.intercept(Decide);
    harness.kill_coordinator();
    harness.pass(500);
    assert_eq!(harness.run("SET d 1"), "ok");
    assert_eq!(count(&mut harness), 4);
}

/// The other stories set no limit on an attempt's age. Shard `a` is to be the anchor, so it has most to log.
fn with_real_ages() -> (Harness, Vec<Step>) {
    let max_attempt_age = tallyport_shard::Tuning::default().max_attempt_age;
    let harness = Harness::tuned(|tuning| tuning.shard.max_attempt_age = max_attempt_age);
    let line = format!("SET a {}", "x".repeat(2000));
    let Request::Write { steps, .. } = script::request(&line, Timestamp(0)) else { panic!() };
    (harness, steps.to_vec())
}

/// Lets a transaction prepare, and loses its coordinator. Returns its Decide, which shard `a` has not had.
fn orphan(harness: &mut Harness, steps: Vec<Step>) -> Vec<Letter> {
    harness.delay(Decide);
    harness.submit(Request::Write { steps: steps.into(), idempotency_key: None });
    harness.pass(8);
    let decides = harness.intercept(Decide);
    assert!(!decides.is_empty() && decides.iter().all(|letter| letter.involves('a')));
    harness.kill_coordinator();
    decides
}

#[test]
fn a_block_that_counts_and_loses_its_coordinator_and_its_anchor_blocks_only_its_own_keys() {
    for fails_over in [false, true] {
        let (mut harness, mut steps) = with_real_ages();
        let soon = harness.shard('d').clock.wall() + 1000;
        assert_eq!(harness.run(&format!("SET d2 1, EXPIRE d2 {soon}")), "ok");
        steps.extend(crate::large_values::steps([("d", Op::Add { field: None, amount: 1 })]));
        steps.extend(counting(&mut harness));
        orphan(&mut harness, steps);
        harness.shard('a').cut_off();
        harness.pass(4500);
        if fails_over {
            harness.fail_over('d');
        }
        assert_eq!(harness.report('d').open_intents, 1);
        let answers = ["SET d1 1", "GET d2", "SET d 1"].map(|line| harness.run(line));
        assert_eq!(answers, ["ok", "nil", "Unavailable"]);
    }
}

#[test]
fn a_flush_that_is_in_doubt_holds_only_the_keys_that_it_found_and_spares_later_ones() {
    let (mut harness, mut steps) = with_real_ages();
    assert_eq!(harness.run("SET d 1"), "ok");
    let Request::Write { steps: flushes, .. } = flush(scan_all(&mut harness)) else { panic!() };
    steps.extend(flushes.to_vec());
    let decides = orphan(&mut harness, steps);
    [Resolve, Status].into_iter().for_each(|kind| harness.delay(kind));
    harness.deliver(&decides);
    harness.pass(4500);
    assert_eq!([harness.run("SET d1 1"), harness.run("GET d")], ["ok", "Unavailable"]);
    [Resolve, Status].into_iter().for_each(|kind| harness.allow(kind));
    assert_eq!(harness.run("GET a, GET d, GET d1"), "nil nil 1");
    assert_eq!(count(&mut harness), 1);
}

#[test]
fn a_count_never_commits_after_a_write_that_its_gate_has_let_through() {
    for millis in (3000..4500).step_by(100) {
        let (mut harness, mut steps) = with_real_ages();
        steps.extend(counting(&mut harness));
        let decides = orphan(&mut harness, steps);
        harness.delay(Push);
        harness.pass(millis);
        let creation = harness.send("SET d 1");
        let was_let_through = harness.answer(creation) == "ok";
        harness.deliver(&decides);
        harness.allow(Push);
        let has_committed = harness.run("GET a") != "10";
        assert!(!(was_let_through && has_committed), "after {millis} ms");
        assert!(has_committed || millis > 3900, "after {millis} ms");
        harness.wait(creation);
    }
}

#[test]
fn transactions_that_count_take_turns_and_see_their_own_writes() {
    let mut harness = Harness::new();
    harness.delay(Prepare);
    let tickets = ["SET d 1", "SET e 1"].map(|line| {
        let Request::Write { mut steps, .. } = script::request(line, Timestamp(0)) else {
            panic!()
        };
        steps.extend(counting(&mut harness));
        harness.submit(Request::Write { steps, idempotency_key: None })
    });
    // Each gets to some shards first.
    let (some, others): (Vec<_>, Vec<_>) =
        harness.intercept(Prepare).into_iter().partition(|letter| letter.involves('f'));
    harness.deliver(&Vec::from_iter(some.into_iter().rev().chain(others)));
    let mut counts = tickets.map(|ticket| sum(&mut harness, ticket));
    counts.sort_unstable();
    assert_eq!(counts, [4, 5]);
}

#[test]
fn a_read_that_falls_between_two_expiries_sees_both() {
    let mut harness = with_twins();
    let (ticket, held) = hold_from_e(&mut harness, |harness| harness.send("GET d, GET e"));
    harness.pass(20);
    assert_eq!(harness.run("GET e"), "nil");
    harness.deliver(&held);
    assert_eq!(harness.wait(ticket), "nil nil");
}

#[test]
fn a_second_pass_does_not_see_an_expiry_that_follows_a_write_which_it_misses() {
    let mut harness = with_twins();
    let (ticket, first) = hold_from('f', &mut harness, |harness| harness.send("GET f, GET e"));
    assert_eq!(harness.run("SET f 1"), "ok");
    let (_, second) = hold_from_e(&mut harness, |harness| {
        harness.deliver(&first);
        ticket
    });
    assert_eq!(second.len(), 1, "the commit was above the first pass");
    assert_eq!([harness.run("SET f 2"), harness.run("GET f, GET e")], ["ok", "2 1"]);
    harness.pass(20);
    assert_eq!(harness.run("GET e"), "nil");
    harness.deliver(&second);
    assert_eq!(harness.wait(ticket), "1 1");
}

/// What a read of `f`, `d` and so many times `e` gets, if it falls between the twins' expiries. Another read has
/// meanwhile found `f` set and `d` still there.
fn read_across_a_write_between_expiries(reads_of_e: usize) -> String {
    let mut harness = with_twins();
    let pending = harness.prepare("ADD a 1, IF d GE 1");
    let (of_one, to_f) = hold_from('f', &mut harness, |harness| harness.send("GET f, GET d"));
    let line = format!("GET f, GET d{}", ", GET e".repeat(reads_of_e));
    let (of_both, to_e) = hold_from_e(&mut harness, |harness| harness.send(&line));
    harness.pass(20);
    assert_eq!(harness.run("GET e"), "nil");
    harness.deliver(&to_e);
    assert_eq!(harness.run("SET f 1"), "ok");
    harness.deliver(&to_f);
    assert_eq!([harness.wait(of_one), harness.decide(&pending)], ["1 1", "ok"]);
    harness.wait(of_both)
}

#[test]
fn a_read_that_falls_between_two_expiries_sees_the_writes_before_both() {
    for reads_of_e in [1, 62, 63, 500] {
        let expected = format!("1 nil{}", " nil".repeat(reads_of_e));
        assert_eq!(read_across_a_write_between_expiries(reads_of_e), expected);
    }
}

/// Starts a count just after `e` has expired. It waits for the twin `d`, whose leader's wall clock is a little slow.
fn count_between_twins(harness: &mut Harness) -> Ticket {
    let clock = &mut harness.shard('d').clock;
    clock.set_wall(clock.now(), Timestamp(clock.own_wall().0 - 40_000_000));
    harness.pass(12);
    assert_eq!(harness.run("GET e"), "nil");
    let ticket = start_count(harness);
    harness.pass(10);
    assert!(!harness.is_answered(ticket));
    ticket
}

#[test]
fn a_count_that_misses_an_expired_key_has_what_came_before_anybody_last_saw_it() {
    for (lines, expected) in
        [(&["SET d1 1"][..], 3), (&["IF d GE 1, SET d1 1"], 4), (&["SET d1 1", "GET d1, GET d"], 4)]
    {
        let mut harness = with_twins();
        let count = count_between_twins(&mut harness);
        lines.iter().for_each(|line| _ = harness.run(line));
        assert_eq!(sum(&mut harness, count), expected, "{lines:?}");
    }
}

#[test]
fn a_pin_that_misses_an_expired_key_has_the_transaction_that_held_it() {
    let mut harness = with_twins();
    let pending = harness.prepare("ADD a 1, IF d GE 1");
    harness.pass(20);
    let pin = harness.send("PIN");
    harness.pass(100);
    assert_eq!([harness.decide(&pending), harness.wait(pin)], ["ok", "pinned"]);
    assert_eq!(harness.run("PINNED GET a, GET d"), "11 nil");
    harness.run("UNPIN");
}

#[test]
fn no_snapshot_finds_a_key_that_an_earlier_one_has_missed() {
    let mut harness = with_twins();
    let (read, first) = hold_from('f', &mut harness, |harness| harness.send("GET f1, GET d"));
    let count = count_between_twins(&mut harness);
    assert_eq!(harness.run("SET f1 1"), "ok");
    let (_, second) = hold_from('d', &mut harness, |harness| {
        harness.deliver(&first);
        read
    });
    assert_eq!(sum(&mut harness, count), 3, "it has neither `d` nor `f1`");
    harness.deliver(&second);
    assert_eq!(harness.wait(read), "1 nil");
}

#[test]
fn a_read_waits_for_a_key_that_is_held_past_the_expiry_of_its_twin() {
    let mut harness = with_twins();
    let pending = harness.prepare("ADD a 1, IF d GE 1");
    harness.pass(20);
    assert_eq!(harness.run("GET e"), "nil");
    let [alone, both] = ["GET d", "GET d, GET e"].map(|line| harness.send(line));
    let counted = start_count(&mut harness);
    harness.pass(20);
    assert!(!harness.is_answered(alone) && !harness.is_answered(both));
    assert_eq!(harness.decide(&pending), "ok");
    assert_eq!([harness.wait(alone), harness.wait(both)], ["nil", "nil nil"]);
    assert_eq!(sum(&mut harness, counted), 3);
}

#[test]
fn so_does_a_read_that_found_the_held_key_before_their_time() {
    let mut harness = with_twins();
    let pending = harness.prepare("ADD a 1, IF d GE 1");
    let (ticket, held) = hold_from_e(&mut harness, |harness| harness.send("GET d, GET e"));
    harness.pass(20);
    harness.deliver(&held);
    harness.pass(20);
    assert_eq!([harness.decide(&pending), harness.wait(ticket)], ["ok", "nil nil"]);
}

#[test]
fn a_transaction_does_not_find_one_key_there_and_its_twin_gone() {
    let mut harness = Harness::new();
    let soon = harness.shard('d').clock.wall() + 100;
    assert_eq!(harness.run(&format!("SET d 1, EXPIRE d {soon}, EXPIRE a {soon}")), "ok");
    harness.pass(90);
    let pending = harness.prepare("SET a1 1, GET a, GET d");
    harness.pass(20);
    harness.decide(&pending);
    harness.wait(pending.ticket);
    assert_eq!(harness.outputs(pending.ticket), "nil nil");
}

#[test]
fn a_leader_that_was_elected_by_a_slow_clock_knows_of_earlier_expiries() {
    let mut harness = Harness::new();
    let soon = harness.shard('d').clock.wall() + 100;
    assert_eq!(harness.run(&format!("SET d 1, EXPIRE d {soon}, EXPIRE a {soon}")), "ok");
    harness.pass(90);
    let pending = harness.prepare("SET a1 1, GET a, GET d");
    harness.pass(20);
    assert_eq!(harness.run("GET a"), "nil");
    let wall = harness.fail_over('a').clock.own_wall();
    let clock = &mut harness.shard('a').clock;
    assert!(clock.wall() < soon);
    clock.set_wall(clock.now(), wall);
    harness.decide(&pending);
    harness.wait(pending.ticket);
    assert_eq!(harness.outputs(pending.ticket), "nil nil");
}

#[test]
fn a_count_that_falls_between_two_expiries_sees_both() {
    let mut harness = with_twins();
    let (ticket, held) = hold_from_e(&mut harness, start_count);
    harness.pass(20);
    assert_eq!(harness.run("GET e"), "nil");
    harness.deliver(&held);
    assert_eq!(sum(&mut harness, ticket), 3);
}

#[test]
fn a_pin_that_falls_between_two_expiries_has_both() {
    let mut harness = with_twins();
    // Shard `e` reports its clock only once it has deleted another key, and `d` before the twins are due.
    let soon = harness.shard('e').clock.wall() + 1;
    assert_eq!(harness.run(&format!("SET e1 1, EXPIRE e1 {soon}")), "ok");
    harness.shard('e').stalls.loads = true;
    harness.pass(5);
    let ticket = harness.send("PIN");
    harness.pass(20);
    assert_eq!(harness.run("GET e"), "nil");
    harness.shard('e').stalls.loads = false;
    assert_eq!(harness.wait(ticket), "pinned");
    assert_eq!(harness.run("PINNED GET d, GET e"), "nil nil");
    let pin = harness.last_pin().expect("it is pinned");
    let ticket = harness.submit(Request::KeyScanPinned(pin, Scope::Count));
    assert!(matches!(harness.wait_for_answer(ticket), Answer::KeyScan(KeyScan { others: 3, .. })));
    harness.run("UNPIN");
}

/// A request has the index report `d` as overdue, but that leader's clock is set back while the key is
/// being loaded. Its twin `e` goes, and the clock is then put right.
fn call_off_a_deletion_for(request: impl FnOnce(&mut Harness) -> Request) -> (Harness, Ticket) {
    let mut harness = Harness::new();
    let request = request(&mut harness);
    let soon = harness.shard('d').clock.wall() + 1050;
    for name in ["d", "e"] {
        assert_eq!(harness.run(&format!("SET {name} 1, EXPIRE {name} {soon}")), "ok");
    }
    let wall = harness.fail_over('d').clock.own_wall();
    let clock = &mut harness.shard('d').clock;
    clock.set_wall(clock.now(), wall);
    harness.pass(1052);
    harness.shard('d').stalls.loads = true;
    let ticket = harness.submit(request);
    let (load, rows) = loop {
        harness.pass(60);
        let shard = harness.shard('d');
        let (load, rows) = shard.loads.pop().expect("the index is read, and then the key");
        // The rows of the index have no values.
        if rows.iter().any(|row| !row.value.is_empty()) {
            break (load, rows);
        }
        shard.leader.loaded(load, rows, &mut shard.clock).unwrap();
    };
    let shard = harness.shard('d');
    let (now, wall) = (shard.clock.now(), shard.clock.own_wall());
    shard.clock.set_wall(now, Timestamp(wall.0 - 1_000_000_000));
    shard.leader.loaded(load, rows, &mut shard.clock).unwrap();
    shard.clock.set_wall(now, wall);
    shard.stalls.loads = false;
    (harness, ticket)
}

#[test]
fn a_pin_has_no_key_whose_deletion_was_called_off_by_a_clock() {
    let (mut harness, pin) = call_off_a_deletion_for(|_| Request::Pin);
    assert_eq!(harness.wait(pin), "pinned");
    assert_eq!(harness.run("PINNED GET d, GET e"), "nil nil");
    harness.run("UNPIN");
}

#[test]
fn a_count_has_no_key_whose_deletion_was_called_off_by_a_clock() {
    let (mut harness, count) =
        call_off_a_deletion_for(|harness| Request::Read(counting(harness).into()));
    assert_eq!(sum(&mut harness, count), 3);
}

#[test]
fn a_read_sees_no_key_that_a_prepared_count_keeps_from_expiring() {
    let mut harness = with_twins();
    let mut steps = counting(&mut harness);
    steps.extend(crate::large_values::steps([("a", Op::Add { field: None, amount: 1 })]));
    harness.delay(Decide);
    harness.submit(Request::Write { steps: steps.into(), idempotency_key: None });
    harness.pass(8);
    let decide = harness.intercept(Decide);
    assert!(!decide.is_empty());
    harness.pass(20);
    let reads = ["GET d", "GET e"].map(|line| harness.send(line));
    harness.pass(5);
    assert!(reads.iter().any(|&read| harness.answer(read) == WAITING));
    harness.deliver(&decide);
    assert_eq!(reads.map(|read| harness.wait(read)), ["nil", "nil"]);
}

#[test]
fn no_read_or_write_waits_for_a_time_that_only_another_leader_takes_to_have_passed() {
    let mut harness = Harness::new();
    let wall = harness.shard('d').clock.wall();
    let (sooner, later) = (wall + 600_000, wall + 1_200_000);
    assert_eq!(
        harness.run(&format!("SET d 1, SET e 1, EXPIRE d {sooner}, EXPIRE e {later}")),
        "ok"
    );
    harness.pass(50);
    set_wall(&mut harness, 'e', wall + 3_600_000);
    assert_eq!(harness.run("GET d, GET e"), "1 nil");
    assert_eq!(count(&mut harness), 4);
    assert_eq!(harness.run("SET a1 1, IF d GE 1, GET e"), "ok");
    // A pin names the time through which keys have gone, so it cannot be made.
    assert_ne!(harness.run("PIN"), "pinned");
    set_wall(&mut harness, 'd', wall + 3_600_000);
    harness.pass(2000);
    assert_eq!(harness.run("GET d"), "nil");
}

/// Reads two keys of one expiry time, which has passed by the clock of a leader that is so far ahead.
fn read_twins_beside_a_leader_ahead_by(seconds: i64) -> String {
    let mut harness = Harness::new();
    let wall = harness.shard('d').clock.wall() + seconds * 1000;
    let time = wall - 100;
    assert_eq!(harness.run(&format!("SET d 1, SET e 1, EXPIRE d {time}, EXPIRE e {time}")), "ok");
    harness.pass(50);
    set_wall(&mut harness, 'e', wall);
    let answer = harness.run("GET d, GET e");
    set_wall(&mut harness, 'd', wall);
    harness.pass(2000);
    answer
}

/// An expected failure: journal/bugs/clocks/two-wrong-clocks-part-expiries.md says why.
#[test]
#[should_panic(expected = "one key has gone without the other")]
fn keys_of_one_expiry_time_go_together_although_leaders_differ_by_an_hour() {
    assert_eq!(read_twins_beside_a_leader_ahead_by(1), "nil nil");
    let answer = read_twins_beside_a_leader_ahead_by(3600);
    assert_ne!(answer, "1 nil", "one key has gone without the other");
}

fn set_wall(harness: &mut Harness, shard: char, millis: i64) {
    let clock = &mut harness.shard(shard).clock;
    clock.set_wall(clock.now(), Timestamp(millis as u64 * 1_000_000));
}

/// What a pin gets once one leader has deleted a key by a clock that is so far ahead of the others.
fn pin_beside_a_leader_ahead_by(seconds: i64) -> String {
    let mut harness = Harness::new();
    let wall = harness.shard('d').clock.wall() + seconds * 1000;
    let (sooner, later) = (wall - 200, wall - 100);
    let line = format!("SET d 1, SET e 1, EXPIRE d {sooner}, EXPIRE e {later}");
    assert_eq!(harness.run(&line), "ok");
    harness.pass(50);
    set_wall(&mut harness, 'e', wall);
    assert_eq!(harness.run("GET e"), "nil");
    harness.pass(5000);
    let answer = harness.run("PIN");
    if answer == "pinned" {
        harness.run("UNPIN");
    }
    set_wall(&mut harness, 'd', wall);
    harness.pass(2000);
    assert_eq!(harness.run("PIN"), "pinned", "the clocks of the two now agree");
    harness.run("UNPIN");
    answer
}

/// An expected failure: journal/bugs/clocks/wrong-clocks-stop-pins.md says why.
#[test]
#[should_panic(expected = "no snapshot can begin")]
fn a_pin_is_made_although_leaders_differ_by_an_hour_about_an_expiry() {
    assert_eq!(pin_beside_a_leader_ahead_by(5), "pinned");
    assert_eq!(pin_beside_a_leader_ahead_by(3600), "pinned", "no snapshot can begin");
}

#[test]
fn a_transaction_that_counts_a_disputed_key_is_refused_and_opens_the_gates() {
    let mut harness = Harness::new();
    let later = harness.shard('d').clock.wall() + 8000;
    assert_eq!(harness.run(&format!("SET d 1, EXPIRE d {later}")), "ok");
    let mut steps = counting(&mut harness);
    steps.extend(crate::large_values::steps([("a", Op::Add { field: None, amount: 1 })]));
    let mut witnesses = wall_time::Witnesses::default();
    let mut pass_in_dispute = |harness: &mut Harness, millis| {
        for _ in 0..millis {
            let clock = &mut harness.shard('d').clock;
            let (asked, own, stamp) = (clock.now(), clock.own_wall(), clock.reading());
            let (node, time) = (NodeId(2), own + Duration::from_secs(15));
            let reading = wall_time::Reading {
                node,
                time,
                stamp,
                asked,
                own_when_asked: own,
                answered: asked,
            };
            witnesses.add(reading, own);
            clock.set_wall(asked, own);
            clock.set_witnesses(witnesses.clone());
            harness.pass(1);
        }
    };
    pass_in_dispute(&mut harness, 3000);
    let ticket = harness.submit(Request::Write { steps: steps.into(), idempotency_key: None });
    pass_in_dispute(&mut harness, 100);
    let other = harness.send("SET e 1");
    pass_in_dispute(&mut harness, 100);
    assert_eq!([harness.answer(ticket), harness.answer(other)], ["Unavailable", "ok"]);
    pass_in_dispute(&mut harness, 6000);
    assert_eq!(harness.run("GET d"), "nil");
}
