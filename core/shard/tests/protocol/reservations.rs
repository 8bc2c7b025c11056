//! A command that reads before it writes, beside writers that keep changing its source.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Instant,
    request::{Answer, Request, Ticket},
};

use crate::{
    harness::{Harness, Kind, WAITING},
    script,
};

/// Reads `b`, lets another client add to it, and then tries to commit as a command that began at
/// `begun`. Returns the answer, and that client's ticket.
fn copy_beside_a_writer(harness: &mut Harness, steps: &str, begun: Instant) -> (String, Ticket) {
    let read = harness.send("GET b");
    let Answer::Snapshot { at, .. } = harness.wait_for_answer(read) else {
        panic!("the source cannot be read")
    };
    let writer = harness.send("ADD b 1");
    harness.pass(5);
    let request = Box::new(script::request(steps, at));
    let copy = harness.submit(Request::Continuation { begun, is_pipelined: false, request });
    (harness.wait(copy), writer)
}

/// Has a command that has been failing for a while fail once more.
fn with_reserved_source() -> Harness {
    let mut harness = Harness::new();
    let begun = harness.now;
    harness.pass(300);
    assert_eq!(copy_beside_a_writer(&mut harness, "UNCHANGED b, SET a 1", begun).0, "Outdated");
    harness
}

#[test]
fn a_command_whose_source_is_written_after_each_of_its_reads_commits_and_so_do_the_writers() {
    for steps in
        ["UNCHANGED b, SET a 1", "UNCHANGED b, DEL b, SET b2 1", "ID c7, UNCHANGED b, SET a 1"]
    {
        let mut harness = Harness::new();
        let (begun, mut writers) = (harness.now, Vec::new());
        loop {
            let (answer, writer) = copy_beside_a_writer(&mut harness, steps, begun);
            writers.push(writer);
            if answer != "Outdated" {
                assert_eq!(answer, "ok");
                break;
            }
        }
        assert!(harness.now - begun < Duration::from_millis(300));
        assert!(writers.into_iter().all(|writer| harness.wait(writer) == "ok"));
    }
}

#[test]
fn a_reservation_holds_back_only_writers_of_its_key_and_ends_by_itself() {
    let mut harness = with_reserved_source();
    let tickets = ["SET b 1", "SET b2 1", "GET b"].map(|line| harness.send(line));
    harness.pass(5);
    assert_eq!(tickets.map(|ticket| harness.answer(ticket)), [WAITING, "ok", "11"]);
    assert_eq!(harness.wait(tickets[0]), "ok");
}

#[test]
fn a_writer_that_has_no_time_to_come_back_is_not_held_back() {
    let mut harness = with_reserved_source();
    harness.pass(400);
    let begun = Instant(harness.now.0 - Duration::from_millis(700).as_nanos() as u64);
    let request = Box::new(script::request("SET b 1", Default::default()));
    let writer = harness.submit(Request::Continuation { begun, is_pipelined: false, request });
    harness.pass(5);
    assert_eq!(harness.answer(writer), "ok");
}

#[test]
fn a_key_is_not_reserved_again_until_its_writers_have_had_it_for_as_long() {
    let mut harness = with_reserved_source();
    let begun = harness.now;
    harness.pass(700);
    for _ in 0..20 {
        let (answer, writer) = copy_beside_a_writer(&mut harness, "UNCHANGED b, SET a 1", begun);
        assert_eq!([answer, harness.answer(writer)], ["Outdated", "ok"]);
    }
}

/// The pauses are random, so the writer arrives at many moments of the reservation.
#[test]
fn a_writer_that_is_held_back_comes_back_in_time_however_large_it_is() {
    let lines = [1, 200_000].map(|bytes| format!("SET b {}", "x".repeat(bytes)));
    for line in &lines {
        let mut harness = Harness::new();
        for round in 0..400 {
            let begun = harness.now;
            harness.pass(300);
            assert_eq!(harness.run("SET b 1"), "ok");
            assert_eq!(
                copy_beside_a_writer(&mut harness, "UNCHANGED b, SET a 1", begun).0,
                "Outdated"
            );
            assert_eq!(harness.run(line), "ok", "in round {round}");
            harness.pass(1200);
        }
    }
}

/// Sends this write to a reserved key many times. The shard's answers take 200 ms to arrive.
fn write_beside_slow_refusals(line: &str) {
    let mut harness = Harness::new();
    for round in 0..400 {
        let begun = harness.now;
        harness.pass(300);
        assert_eq!(harness.run("SET b 1"), "ok");
        assert_eq!(copy_beside_a_writer(&mut harness, "UNCHANGED b, SET a 1", begun).0, "Outdated");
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

/// An expected failure: see journal/bugs/load/held-back-too-long.md.
#[test]
#[should_panic(expected = "Overloaded in round")]
fn expected_failure_a_large_writer_comes_back_in_time_although_refusals_are_slow() {
    write_beside_slow_refusals(&format!("SET b {}", "x".repeat(200_000)));
}

#[test]
fn a_later_command_that_reads_first_neither_passes_a_reservation_nor_ends_it() {
    let mut harness = with_reserved_source();
    let begun = Instant(0);
    let read = harness.send("GET b");
    let Answer::Snapshot { at, .. } = harness.wait_for_answer(read) else {
        panic!("the source cannot be read")
    };
    let tickets = ["UNCHANGED b, SET c 1", "UNCHANGED b, SET b 1"].map(|steps| {
        let ticket = harness.submit(script::request(steps, at));
        harness.pass(5);
        ticket
    });
    assert_eq!(tickets.map(|ticket| harness.answer(ticket)), ["ok", WAITING]);
    assert_eq!(copy_beside_a_writer(&mut harness, "UNCHANGED b, DEL b", begun).0, "ok");
    assert_eq!(harness.wait(tickets[1]), "Outdated");
}

/// An expected failure: see journal/bugs/load/slow-command-starves.md.
#[test]
#[should_panic(expected = "it has starved")]
fn expected_failure_a_command_that_takes_most_of_a_second_to_read_commits_beside_a_writer() {
    let mut harness = Harness::new();
    let begun = harness.now;
    loop {
        let read = harness.send("GET b");
        let Answer::Snapshot { at, .. } = harness.wait_for_answer(read) else {
            panic!("the source cannot be read")
        };
        harness.send("ADD b 1");
        harness.pass(690);
        harness.send("ADD b 1");
        harness.pass(10);
        let request = Box::new(script::request("UNCHANGED b, SET a 1", at));
        let copy = harness.submit(Request::Continuation { begun, is_pipelined: false, request });
        match &*harness.wait(copy) {
            "ok" => return,
            "Outdated" => {}
            answer => panic!("it has starved: {answer}"),
        }
    }
}
