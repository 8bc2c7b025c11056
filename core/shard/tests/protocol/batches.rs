//! Batches of pipelined commands, whose loose keys a participant drops if the anchor is lost.

use tallyport_model::{
    Timestamp,
    request::{Request, Ticket},
};

use crate::{
    harness::{Harness, Kind::*, WAITING},
    script,
};

/// Shard `a` is the anchor.
const BATCH: &str = "BATCH: SET b 1, SET c 1, SET a 1";
/// By then a participant has given up on a silent anchor.
const STRANDED_MILLIS: u64 = 2600;

/// The anchor commits, and is then lost with the coordinator before any participant has heard.
fn commit_and_lose_anchor(harness: &mut Harness, line: &str) {
    harness.delay(Resolve);
    let batch = harness.send(line);
    assert_eq!(harness.answer(batch), WAITING);
    harness.kill_coordinator();
    harness.delay(Status);
}

/// The anchor commits, and only its coordinator hears.
fn commit_in_secret(harness: &mut Harness, line: &str) -> Ticket {
    harness.delay(Resolve);
    harness.delay(Status);
    harness.send(line)
}

#[test]
fn a_lost_anchor_holds_no_loose_key_of_a_batch() {
    let mut harness = Harness::new();
    commit_and_lose_anchor(&mut harness, BATCH);
    harness.pass(STRANDED_MILLIS);
    assert_eq!([harness.run("GET b, GET c"), harness.run("ADD b 5")], ["10 10", "ok"]);
    harness.allow(Resolve);
    harness.allow(Status);
    assert_eq!(harness.run("GET a, GET b, GET c"), "1 15 10");
}

#[test]
fn a_batch_is_whole_if_only_its_coordinator_and_its_leaders_fail() {
    let mut harness = Harness::new();
    commit_and_lose_anchor(&mut harness, BATCH);
    "abc".chars().for_each(|shard| drop(harness.fail_over(shard)));
    harness.allow(Status);
    harness.pass(STRANDED_MILLIS);
    assert_eq!(harness.run("GET a, GET b, GET c"), "1 1 1");
}

#[test]
fn nor_does_a_new_leader_drop_its_part_for_a_read_before_the_anchor_has_had_time_to_answer() {
    let mut harness = Harness::new();
    commit_and_lose_anchor(&mut harness, BATCH);
    "abc".chars().for_each(|shard| drop(harness.fail_over(shard)));
    let read = harness.send("GET b, GET c");
    harness.pass(1000);
    harness.allow(Status);
    assert_eq!([harness.wait(read), harness.run("GET a, GET b, GET c")], ["1 1", "1 1 1"]);
}

#[test]
fn a_batch_is_whole_if_nobody_wants_its_keys_while_its_anchor_is_away() {
    let mut harness = Harness::new();
    commit_and_lose_anchor(&mut harness, BATCH);
    harness.pass(4 * STRANDED_MILLIS);
    harness.allow(Status);
    assert_eq!(harness.run("GET a, GET b, GET c"), "1 1 1");
}

#[test]
fn a_batch_is_whole_after_a_stall_of_a_disk_that_its_shards_share() {
    let mut harness = Harness::new();
    let batch = harness.prepare(BATCH);
    "abc".chars().for_each(|shard| harness.shard(shard).stalls.log = true);
    harness.decide(&batch);
    for _ in 0..8 {
        harness.send("GET b");
        harness.pass(500);
    }
    "abc".chars().for_each(|shard| harness.shard(shard).stalls.log = false);
    assert_eq!(harness.run("GET a, GET b, GET c"), "1 1 1");
}

#[test]
fn a_write_has_a_loose_key_dropped_as_a_read_does() {
    for (write, value) in [("SET b 5", "5"), ("DEL b", "nil"), ("SET b 5, SET c 5", "5")] {
        let mut harness = Harness::new();
        commit_and_lose_anchor(&mut harness, BATCH);
        harness.pass(4 * STRANDED_MILLIS);
        assert_eq!(harness.run(write), "ok");
        harness.allow(Status);
        assert_eq!(harness.run("GET b"), value);
    }
}

#[test]
fn the_tied_keys_of_a_batch_are_written_together_though_its_loose_keys_are_dropped() {
    for fails_over in [false, true] {
        let mut harness = Harness::new();
        commit_and_lose_anchor(&mut harness, "BATCH a b: SET b1 1, SET b 1, SET a 1");
        harness.pass(STRANDED_MILLIS);
        assert_eq!(harness.run("GET b1"), "nil");
        if fails_over {
            harness.fail_over('b');
        }
        assert_eq!([harness.run("GET b1"), harness.run("GET b")], ["nil", "Unavailable"]);
        harness.allow(Status);
        assert_eq!(harness.run("GET a, GET b, GET b1"), "1 1 nil");
    }
}

#[test]
fn a_batch_is_acknowledged_only_when_every_participant_has_logged_its_part() {
    let mut harness = Harness::new();
    let batch = harness.prepare(BATCH);
    harness.shard('c').stalls.log = true;
    assert_eq!(harness.decide(&batch), WAITING);
    harness.pass(1000);
    assert_eq!(harness.answer(batch.ticket), WAITING);
    harness.shard('c').stalls.log = false;
    assert_eq!(harness.wait(batch.ticket), "ok");
}

/// Each of its three rounds takes 400 ms.
#[test]
fn a_batch_that_has_no_time_for_its_third_round_is_refused_and_not_left_in_doubt() {
    for (waited, answer, values) in [(500, "ok", "1 1"), (1500, "Overloaded", "10 10")] {
        let mut harness = Harness::new();
        let (begun, request) = (harness.now, Box::new(script::request(BATCH, Timestamp(0))));
        harness.pass(waited);
        "abc".chars().for_each(|shard| harness.shard(shard).stalls.log = true);
        let batch = harness.submit(Request::Continuation {
            begun,
            is_pipelined: true,
            is_low_priority: false,
            request,
        });
        for shards in ["bc", "a", "bc"] {
            harness.pass(400);
            shards.chars().for_each(|shard| harness.shard(shard).stalls.log = false);
            harness.pass(1);
            shards.chars().for_each(|shard| harness.shard(shard).stalls.log = true);
        }
        "abc".chars().for_each(|shard| harness.shard(shard).stalls.log = false);
        assert_eq!([harness.wait(batch), harness.run("GET a, GET b")], [answer, values]);
    }
}

#[test]
fn a_part_that_a_successor_may_drop_is_not_read() {
    let mut harness = Harness::new();
    let batch = harness.prepare(BATCH);
    // The read-timestamp bound is logged first, so that the read need not wait for that.
    assert_eq!(harness.run("GET b1"), "nil");
    harness.shard('b').stalls.log = true;
    harness.decide(&batch);
    let read = harness.send("GET b");
    assert_eq!(harness.answer(read), WAITING);
}

#[test]
fn a_drop_that_a_successor_may_undo_is_not_read() {
    let mut harness = Harness::tuned(|it| it.shard.max_read_ts_lead *= 1000);
    commit_and_lose_anchor(&mut harness, BATCH);
    assert_eq!(harness.run("GET b1"), "nil");
    harness.pass(STRANDED_MILLIS);
    harness.shard('b').stalls.log = true;
    let read = harness.send("GET b");
    harness.pass(100);
    assert_eq!(harness.answer(read), WAITING);
}

#[test]
fn a_batch_whose_report_is_lost_is_acknowledged_by_the_next_leader() {
    let mut harness = Harness::new();
    harness.delay(Applied);
    let batch = harness.send(BATCH);
    assert_eq!(harness.intercept(Applied).len(), 2);
    harness.fail_over('b');
    assert_eq!(harness.wait(batch), "ok");
}

#[test]
fn a_batch_of_which_a_part_was_dropped_is_never_acknowledged() {
    for line in ["BATCH: SET b1 1, SET a 1", "BATCH a b: SET b1 1, SET b 1, SET a 1"] {
        let mut harness = Harness::tuned(|it| it.shard.stuck /= 10);
        let batch = commit_in_secret(&mut harness, line);
        harness.send("GET b1");
        harness.pass(1300);
        harness.allow(Resolve);
        harness.allow(Status);
        harness.pass(600);
        harness.fail_over('b');
        assert_eq!([harness.wait(batch), harness.run("GET b1")], ["Unknown", "nil"]);
    }
}

#[test]
fn a_pin_shows_a_dropped_part_as_readers_do() {
    let mut harness = Harness::new();
    commit_and_lose_anchor(&mut harness, BATCH);
    harness.pass(STRANDED_MILLIS);
    assert_eq!([harness.run("PIN"), harness.run("PINNED GET a, GET b")], ["pinned", "1 10"]);
    harness.kill_coordinator();
}

#[test]
fn only_a_batch_that_has_waited_for_a_lock_is_reported_as_contended() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(BATCH), "ok");
    let holder = harness.prepare("SET a 2, SET b 2");
    let waiting = [BATCH, "SET b 3, SET a 3"].map(|line| harness.send(line));
    harness.pass(5);
    harness.decide(&holder);
    assert_eq!(waiting.map(|ticket| harness.wait(ticket)), ["ok"; 2]);
    assert_eq!(harness.contended, waiting[..1]);
}

/// An expected failure: journal/bugs/connections/pipeline-gap-in-outage.md says why.
#[test]
#[should_panic(expected = "a later write stands without an earlier one")]
fn a_batch_has_no_gap_after_its_anchor_has_returned() {
    let mut harness = Harness::new();
    commit_and_lose_anchor(&mut harness, BATCH);
    harness.pass(STRANDED_MILLIS);
    harness.run("GET b");
    harness.allow(Resolve);
    harness.allow(Status);
    assert_eq!(harness.run("GET b, GET a"), "1 1", "a later write stands without an earlier one");
}
