//! A command that reads before it writes, beside writers that keep changing its source.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Instant, Slot, Timestamp,
    request::{Answer, Request, Ticket},
    step::{Claimant, KeyspaceOp, Op, Reservation, Step},
};

use crate::{
    harness::{Harness, Kind, WAITING},
    script,
};

fn snapshot_of(harness: &mut Harness, read: Ticket) -> Timestamp {
    match harness.wait_for_answer(read) {
        Answer::Snapshot { at, .. } => at,
        answer => panic!("the source cannot be read: {answer:?}"),
    }
}

/// A command that began at time 5 takes the head of `b`'s queue, with the longest lease.
fn reserve_source(harness: &mut Harness) -> Timestamp {
    let read = harness.send("RESERVE b 5 600, GET b");
    snapshot_of(harness, read)
}

fn with_reserved_source() -> Harness {
    let mut harness = Harness::new();
    harness.pass(300);
    reserve_source(&mut harness);
    harness
}

#[test]
fn a_command_whose_source_is_written_after_each_of_its_reads_commits_and_so_do_the_writers() {
    for steps in
        ["UNCHANGED b, SET a 1", "UNCHANGED b, DEL b, SET b2 1", "ID c7, UNCHANGED b, SET a 1"]
    {
        let mut harness = Harness::new();
        let (begun, at) = (harness.now, reserve_source(&mut harness));
        let writer = harness.send("ADD b 1");
        harness.pass(5);
        let copy = harness.submit(script::request(&format!("RESERVE b 5 0, {steps}"), at));
        assert_eq!([copy, writer].map(|ticket| harness.wait(ticket)), ["ok", "ok"]);
        assert!(harness.now - begun < Duration::from_millis(50));
    }
}

#[test]
fn commands_read_in_order_of_age_and_each_sees_the_writers_that_waited_for_the_last() {
    let mut harness = Harness::new();
    let mut at = reserve_source(&mut harness);
    let mut reads =
        [9, 7, 8, 6].map(|it| (it, harness.send(&format!("RESERVE b {it} 600, GET b"))));
    reads.sort_unstable();
    for (place, (began, read)) in reads.into_iter().enumerate() {
        // This writer's anchor is elsewhere, so it leaves an intent that the next read must wait out.
        let writer = harness.send("ADD b 1, SET a 1");
        harness.pass(5);
        assert!(reads[place..].iter().all(|(_, read)| !harness.is_answered(*read)));
        let steps = format!("RESERVE b {} 0, UNCHANGED b, SET b {began}00", began - 1);
        let write = harness.submit(script::request(&steps, at));
        harness.pass(5);
        let answers = [write, writer, read].map(|ticket| harness.answer(ticket));
        assert_eq!(answers, ["ok", "ok", &format!("{began}01")]);
        at = snapshot_of(&mut harness, read);
    }
}

#[test]
fn an_older_command_takes_the_head_at_once_so_two_queues_cannot_deadlock() {
    let mut harness = with_reserved_source();
    assert_eq!(harness.run("RESERVE c 6 600, GET b2"), "nil");
    let younger = harness.send("RESERVE b 6 600, RESERVE c 6 600, GET b");
    let older = harness.send("RESERVE b 5 600, RESERVE c 5 600, GET b");
    harness.pass(5);
    assert_eq!([younger, older].map(|ticket| harness.answer(ticket)), [WAITING, "10"]);
    harness.run("RESERVE b 5 0, RESERVE c 5 0");
    harness.pass(5);
    assert_eq!(harness.answer(younger), "10");
}

#[test]
fn a_reservation_of_one_field_leaves_the_others_free() {
    let mut harness = Harness::new();
    harness.run("RESERVE b3.x 5 600, GET b3.x");
    let lines = ["SET b3.y 1", "RESERVE b3.z 6 600, GET b3.z", "SET b3.x 1", "DEL b3"];
    let tickets = lines.map(|line| harness.send(line));
    harness.pass(5);
    assert_eq!(tickets.map(|ticket| harness.answer(ticket)), ["ok", "nil", WAITING, WAITING]);
}

#[test]
fn a_silent_command_holds_up_the_next_only_for_its_lease() {
    let mut harness = Harness::new();
    harness.run("RESERVE b 5 50, GET b");
    let next = harness.send("RESERVE b 6 50, GET b");
    harness.pass(40);
    assert_eq!(harness.answer(next), WAITING);
    harness.pass(25);
    assert_eq!(harness.answer(next), "10");
}

#[test]
fn a_reservation_holds_back_only_writers_of_its_key_and_ends_by_itself() {
    let mut harness = with_reserved_source();
    let tickets = ["SET b 1", "SET b2 1", "GET b"].map(|line| harness.send(line));
    harness.pass(5);
    assert_eq!(tickets.map(|ticket| harness.answer(ticket)), [WAITING, "ok", "10"]);
    assert_eq!(harness.wait(tickets[0]), "ok");
}

#[test]
fn a_writer_that_has_no_time_to_come_back_is_not_held_back() {
    let mut harness = with_reserved_source();
    harness.pass(400);
    let begun = Instant(harness.now.0 - Duration::from_millis(700).as_nanos() as u64);
    let request = Box::new(script::request("SET b 1", Default::default()));
    let writer = harness.submit(Request::Continuation {
        begun,
        is_pipelined: false,
        is_low_priority: false,
        request,
    });
    harness.pass(5);
    assert_eq!(harness.answer(writer), "ok");
}

#[test]
fn a_writer_that_is_held_back_comes_back_in_time_however_large_it_is() {
    let lines = [1, 200_000].map(|bytes| format!("SET b {}", "x".repeat(bytes)));
    for line in &lines {
        let mut harness = Harness::new();
        for round in 0..400 {
            harness.pass(300);
            assert_eq!(harness.run("SET b 1"), "ok");
            reserve_source(&mut harness);
            assert_eq!(harness.run(line), "ok", "in round {round}");
            harness.pass(1200);
        }
    }
}

/// Sends this write to a reserved key many times. The shard's answers take 200 ms to arrive.
fn write_beside_slow_refusals(line: &str) {
    let mut harness = Harness::new();
    for round in 0..400 {
        harness.pass(300);
        assert_eq!(harness.run("SET b 1"), "ok");
        reserve_source(&mut harness);
        let kinds = [Kind::Prepared, Kind::Decided];
        kinds.into_iter().for_each(|kind| harness.delay(kind));
        let (writer, mut on_the_way) = (harness.send(line), VecDeque::from(vec![vec![]; 200]));
        while !harness.is_answered(writer) {
            on_the_way.push_back(kinds.map(|kind| harness.intercept(kind)).concat());
            kinds.into_iter().for_each(|kind| harness.delay(kind));
            harness.deliver(&on_the_way.pop_front().expect("one was just added"));
            harness.pass(1);
        }
        on_the_way.iter().for_each(|letters| harness.deliver(letters));
        kinds.into_iter().for_each(|kind| harness.allow(kind));
        assert!(harness.answer(writer) == "ok", "{} in round {round}", harness.answer(writer));
        harness.pass(1200);
    }
}

#[test]
fn a_small_writer_that_is_held_back_comes_back_in_time_although_refusals_are_slow() {
    write_beside_slow_refusals("SET b x");
}

#[test]
fn a_large_writer_comes_back_in_time_although_refusals_are_slow() {
    write_beside_slow_refusals(&format!("SET b {}", "x".repeat(200_000)));
}

/// An expected failure: see journal/bugs/load/slow-command-starves.md.
#[test]
#[should_panic(expected = "it has starved")]
fn expected_failure_a_command_that_takes_most_of_a_second_to_read_commits_beside_a_writer() {
    let mut harness = Harness::new();
    let begun = harness.now;
    loop {
        let at = reserve_source(&mut harness);
        harness.send("ADD b 1");
        harness.pass(690);
        harness.send("ADD b 1");
        harness.pass(10);
        let request = Box::new(script::request("RESERVE b 5 0, UNCHANGED b, SET a 1", at));
        let copy = harness.submit(Request::Continuation {
            begun,
            is_pipelined: false,
            is_low_priority: false,
            request,
        });
        match &*harness.wait(copy) {
            "ok" => return,
            "Outdated" => {}
            answer => panic!("it has starved: {answer}"),
        }
    }
}

#[test]
fn a_later_command_that_reads_first_neither_passes_a_reservation_nor_ends_it() {
    let mut harness = Harness::new();
    harness.pass(300);
    let at = reserve_source(&mut harness);
    let tickets = ["UNCHANGED b, SET c 1", "UNCHANGED b, SET b 1"].map(|steps| {
        let ticket = harness.submit(script::request(steps, at));
        harness.pass(5);
        ticket
    });
    assert_eq!(tickets.map(|ticket| harness.answer(ticket)), ["ok", WAITING]);
    let holder = harness.submit(script::request("RESERVE b 5 0, UNCHANGED b, DEL b", at));
    assert_eq!(harness.wait(holder), "ok");
    assert_eq!(harness.wait(tickets[1]), "Outdated");
}

/// Each of these trades has prepared on one key and is held back on the other, whichever is its anchor.
fn with_held_back_trade(free: &str, reserved: &str) -> (Harness, Timestamp, Ticket) {
    let mut harness = Harness::new();
    let read = harness.send(&format!("RESERVE {reserved} 5 600, GET {reserved}"));
    let at = snapshot_of(&mut harness, read);
    let trade = harness.send(&format!("SET {free} 1, SET {reserved} 1"));
    harness.pass(5);
    assert_eq!(harness.answer(trade), WAITING);
    (harness, at, trade)
}

#[test]
fn a_read_wounds_a_younger_holder_that_its_own_reservation_holds_back() {
    for (free, reserved) in [("a", "b"), ("b", "a")] {
        let (mut harness, _, trade) = with_held_back_trade(free, reserved);
        let read = harness.send("RESERVE a 5 600, RESERVE b 5 600, GET a, GET b");
        harness.pass(10);
        assert!(harness.is_answered(read));
        let at = snapshot_of(&mut harness, read);
        let steps = "RESERVE a 5 0, RESERVE b 5 0, UNCHANGED a, UNCHANGED b, SET a 2, SET b 2";
        let write = harness.submit(script::request(steps, at));
        assert_eq!([write, trade].map(|ticket| harness.wait(ticket)), ["ok", "ok"]);
    }
}

#[test]
fn a_commit_is_as_old_as_its_command_and_wounds_a_holder_that_it_holds_back() {
    for (free, reserved) in [("a", "b"), ("b", "a")] {
        let (mut harness, at, trade) = with_held_back_trade(free, reserved);
        let steps =
            format!("RESERVE {reserved} 5 0, UNCHANGED {reserved}, SET {free} 2, SET {reserved} 2");
        let write = harness.submit(script::request(&steps, at));
        harness.pass(20);
        assert_eq!([write, trade].map(|ticket| harness.answer(ticket)), ["ok", "ok"]);
    }
}

#[test]
fn a_reservation_holds_back_no_older_writer() {
    let mut harness = Harness::new();
    harness.run(&format!("RESERVE b {} 600, GET b", i64::MAX));
    let writer = harness.send("SET b 1");
    harness.pass(5);
    assert_eq!(harness.answer(writer), "ok");
}

#[test]
fn a_writer_that_one_queue_lets_go_still_waits_for_a_command_that_has_read_its_other_key() {
    let mut harness = with_reserved_source();
    harness.run("RESERVE b2 6 600, GET b2");
    let writer = harness.send("SET b 1, SET b2 1");
    harness.pass(5);
    harness.run("RESERVE b 5 0");
    harness.pass(5);
    assert_eq!(harness.answer(writer), WAITING);
}

#[test]
fn no_lease_outlasts_its_commands_time() {
    let mut harness = Harness::new();
    harness.pass(2000);
    let begun = Instant(harness.now.0 - Duration::from_millis(1970).as_nanos() as u64);
    let request = Box::new(script::request("RESERVE b 5 600, GET b", Default::default()));
    let late = harness.submit(Request::Continuation {
        begun,
        is_pipelined: false,
        is_low_priority: false,
        request,
    });
    snapshot_of(&mut harness, late);
    let next = harness.send("RESERVE b 6 600, GET b");
    harness.pass(50);
    assert_eq!(harness.answer(next), "10");
}

#[test]
fn a_long_queue_refuses_only_those_that_run_short_of_time() {
    let mut harness = Harness::new();
    let reads =
        Vec::from_iter((1..100).map(|it| harness.send(&format!("RESERVE b {it} 50, GET b"))));
    harness.pass(900);
    let newcomer = harness.send("RESERVE b 500 50, GET b");
    harness.pass(5);
    assert_eq!(harness.answer(newcomer), WAITING);
    harness.pass(720);
    assert!(reads.iter().all(|&read| harness.is_answered(read)));
    assert_eq!(harness.answer(reads[98]), "Overloaded");
    assert_eq!(harness.wait(newcomer), "10");
}

#[test]
fn after_a_command_has_run_out_of_time_in_its_turn_the_next_has_more() {
    let mut harness = Harness::new();
    harness.pass(2000);
    let reads = [(5, 500), (6, 1000), (7, 1400), (8, 1900)].map(|(began, millis_left)| {
        let begun = Instant(harness.now.0 - (2000 - millis_left) * 1_000_000);
        let request = script::request(&format!("RESERVE b {began} 600, GET b"), Timestamp(0));
        let request = Box::new(request);
        harness.submit(Request::Continuation {
            begun,
            is_pipelined: false,
            is_low_priority: false,
            request,
        })
    });
    harness.pass(450);
    assert_eq!(reads.map(|read| harness.answer(read)), ["10", WAITING, WAITING, WAITING]);
    harness.pass(100);
    assert_eq!(harness.answer(reads[3]), "10");
}

#[test]
fn a_failure_is_proved_before_the_writers_that_were_held_back_run() {
    for (reserved, guarded) in [("a", "b"), ("b", "a"), ("b", "b")] {
        let mut harness = Harness::new();
        let read = harness.send(&format!("RESERVE {reserved} 5 600, GET {reserved}"));
        let at = snapshot_of(&mut harness, read);
        let writer = harness.send(&format!("SET {reserved} 1"));
        harness.pass(5);
        let steps = format!("RESERVE {reserved} 5 0, UNCHANGED {reserved}, IF {guarded} GE 999");
        let write = harness.submit(script::request(&steps, at));
        assert_eq!(harness.wait(write), "aborted: Guard");
        harness.run(&format!("RESERVE {reserved} 5 0"));
        harness.pass(5);
        assert_eq!(harness.answer(writer), "ok");
    }
}

/// For a command that began at time 5, reserves the first shards, and counts the keys of the second.
fn counting(reserved: &[&str], counted: &[&str], lease_millis: u16) -> Vec<Step> {
    let step = |name: &str, op: Op| {
        let (key, answered) =
            (Slot::of(&script::key(name)).some_key(), !matches!(op, Op::Reserve(_)));
        Step { key, op, position: 1, answered }
    };
    let place =
        Reservation { field: None, claimant: Claimant { began: 5, serial: 0 }, lease_millis };
    let places = reserved.iter().map(|name| step(name, Op::Reserve(Box::new(place.clone()))));
    places.chain(counted.iter().map(|name| step(name, Op::Keyspace(KeyspaceOp::Count)))).collect()
}

#[test]
fn a_reserved_count_holds_back_new_keys_and_its_commit_wounds_their_writers() {
    let all = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
    for (reserved, writes) in [("b", "SET b2 1"), ("a", "SET a2 1, SET b2 1")] {
        let mut harness = Harness::new();
        let read = harness.submit(Request::Read(counting(&[reserved], &all, 600).into()));
        snapshot_of(&mut harness, read);
        let writer = harness.send(writes);
        harness.pass(5);
        assert_eq!(harness.answer(writer), WAITING);
        let steps = counting(&[reserved], &all, 0);
        let commit = harness.submit(Request::Write { steps: steps.into(), idempotency_key: None });
        harness.pass(100);
        assert_eq!(harness.answer(commit), "ok");
        assert_eq!(harness.wait(writer), "ok");
    }
}
