//! A log that is slower than the writes that come for it. Each is refused, or is answered in time.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Blob, Instant, Timestamp,
    request::{Request, Ticket},
    step::{Op, Step, WriteOp},
};

use crate::{
    harness::{Harness, Kind, WAITING},
    script,
};

/// Sends a write of so many bytes to shard `d`, which has already used `age` milliseconds of its time.
fn write(harness: &mut Harness, key: usize, bytes: usize, age: u64) -> Ticket {
    let value = format!("{:x>12}{}", harness.now.0, "x".repeat(bytes - 12));
    let request = Box::new(script::request(&format!("SET d{key} {value}"), Timestamp(0)));
    let begun = Instant(harness.now.0 - Duration::from_millis(age).as_nanos() as u64);
    harness.submit(Request::Continuation {
        begun,
        is_pipelined: false,
        is_low_priority: false,
        request,
    })
}

fn with_stalled_log() -> Harness {
    let mut harness = Harness::new();
    harness.pass(2000);
    harness.shard('d').stalls.log = true;
    harness
}

#[test]
fn a_bulk_load_on_a_slow_log_is_refused_and_never_left_in_doubt() {
    const BYTES_A_MILLISECOND: usize = 500;
    let mut harness = with_stalled_log();
    let (mut tickets, mut written) = (Vec::new(), 0);
    for millisecond in 0..9000 {
        if millisecond < 6000 && millisecond % 25 == 0 {
            tickets.push(write(&mut harness, millisecond, 100_000, 0));
        }
        let shard = harness.shard('d');
        written += BYTES_A_MILLISECOND;
        match shard.log.get(shard.committed) {
            Some(entry) if entry.len() > written => {}
            Some(_) => (shard.committed, written) = (shard.committed + 1, 0),
            None => written = 0,
        }
        shard.leader.committed(shard.committed as u64);
        harness.pass(1);
    }
    let mut answers = BTreeMap::new();
    tickets.iter().for_each(|&it| *answers.entry(harness.answer(it)).or_insert(0) += 1);
    assert!(answers.keys().eq(["Overloaded", "ok"]) && answers["ok"] >= 25, "{answers:?}");
}

#[test]
fn writes_wait_for_the_log_in_order_and_small_ones_do_not_wait() {
    let mut harness = with_stalled_log();
    let first = write(&mut harness, 0, 300_000, 0);
    let later = [write(&mut harness, 1, 300_000, 0), write(&mut harness, 1, 5000, 0)];
    assert_eq!(harness.report('d').parked_writes, 2);
    let small = write(&mut harness, 1, 100, 0);
    assert_eq!((harness.report('d').parked_writes, harness.answer(small).as_str()), (2, WAITING));

    harness.shard('d').stalls.log = false;
    harness.pass(3);
    assert!([first, later[0], later[1], small].iter().all(|&it| harness.answer(it) == "ok"));
    assert!((5000..5100).contains(&harness.run("GET d1").len()));
}

#[test]
fn a_write_leaves_as_much_time_for_its_reply_as_the_last_commits_needed() {
    let mut harness = with_stalled_log();
    let slow = write(&mut harness, 0, 1 << 20, 0);
    harness.pass(900);
    harness.shard('d').stalls.log = false;
    assert_eq!(harness.wait(slow), "ok");

    let mut answer_after = |pause, bytes, age| {
        harness.pass(pause);
        let ticket = write(&mut harness, 1, bytes, age);
        harness.wait(ticket)
    };
    assert_eq!([answer_after(0, 1 << 20, 900), answer_after(0, 100, 900)], ["Overloaded"; 2]);
    assert_eq!([answer_after(0, 1 << 20, 100), answer_after(0, 100, 700)], ["ok"; 2]);
    assert_eq!(answer_after(5000, 1 << 20, 900), "ok");
}

#[test]
fn a_large_write_leaves_as_much_time_as_one_needed_on_another_shard_that_is_not_lost() {
    for (is_committed, expected) in [(true, "Overloaded"), (false, "ok")] {
        let mut harness = with_stalled_log();
        write(&mut harness, 0, 200_000, 0);
        harness.pass(900);
        harness.shard('d').stalls.log = !is_committed;
        harness.pass(10);
        let answers = [200_000, 5000].map(|bytes| {
            let line = format!("SET e {}", "x".repeat(bytes));
            let request = Box::new(script::request(&line, Timestamp(0)));
            let begun = Instant(harness.now.0 - Duration::from_millis(900).as_nanos() as u64);
            let late = harness.submit(Request::Continuation {
                begun,
                is_pipelined: false,
                is_low_priority: false,
                request,
            });
            harness.wait(late)
        });
        assert_eq!(answers, [expected, "ok"]);
    }
}

#[test]
fn a_write_does_not_wait_for_a_slow_log_until_it_has_no_time_left_to_commit() {
    let mut harness = with_stalled_log();
    write(&mut harness, 0, 300_000, 0);
    for age in [0, 1300, 1800] {
        write(&mut harness, 1, 100_000, age);
    }
    assert_eq!(harness.report('d').parked_writes, 2);
    harness.pass(210);
    assert_eq!(harness.report('d').parked_writes, 1);
}

/// Lets time pass while every entry of shard `d` takes `latency` milliseconds to commit, and calls
/// `each` before every millisecond.
fn with_latency(
    harness: &mut Harness,
    latency: usize,
    milliseconds: usize,
    mut each: impl FnMut(&mut Harness, usize),
) {
    let mut lengths = Vec::new();
    for millisecond in 0..milliseconds {
        each(harness, millisecond);
        let shard = harness.shard('d');
        lengths.push(shard.log.len());
        if let Some(then) = millisecond.checked_sub(latency) {
            shard.committed = lengths[then];
            shard.leader.committed(shard.committed as u64);
        }
        harness.pass(1);
    }
}

#[test]
fn small_writes_on_a_slow_log_do_not_shut_out_a_larger_one() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.initial_window = 1024);
    harness.pass(2000);
    harness.shard('d').stalls.log = true;
    let (mut small, mut larger) = (Vec::new(), Vec::new());
    with_latency(&mut harness, 400, 9000, |harness, millisecond| {
        if millisecond < 7000 && millisecond % 3 == 0 {
            small.push(write(harness, millisecond, 4000, 0));
        }
        if (1000..4000).contains(&millisecond) && millisecond % 1000 == 1 {
            larger.push(write(harness, 9000 + millisecond, 5000, 0));
        }
    });
    let stored = small.iter().filter(|&&it| harness.answer(it) == "ok").count();
    assert!(stored > small.len() / 2, "{stored} of {} small writes were stored", small.len());
    assert_eq!(larger.iter().map(|&it| harness.answer(it)).collect::<Vec<_>>(), ["ok"; 3]);
}

#[test]
fn the_names_of_fields_and_members_wait_for_the_log_as_values_do() {
    let name = |number: u32| Blob::from(format!("{number:x>4000}").as_str());
    let field = |number| Op::Set { field: Some(name(number)), value: "1".into() };
    let member =
        |number| Op::WriteOp { field: None, edit: Box::new(WriteOp::Insert(name(number))) };
    for op in [&field as &dyn Fn(u32) -> Op, &member] {
        let mut harness = with_stalled_log();
        write(&mut harness, 0, 300_000, 0);
        let step =
            |number| Step { key: script::key("d1"), op: op(number), position: 1, answered: false };
        let steps = (0..100).map(step).collect();
        let ticket = harness.submit(Request::Write { steps, idempotency_key: None });
        assert_eq!(harness.report('d').parked_writes, 1);
        harness.shard('d').stalls.log = false;
        assert_eq!(harness.wait(ticket), "ok");
    }
}

#[test]
fn a_wait_for_a_lock_that_ends_in_a_wound_is_not_taken_for_a_slow_commit() {
    let mut harness = Harness::new();
    harness.pass(2000);
    let value = "x".repeat(5000);
    // The oldest transaction is held back, so that the youngest takes `b` first.
    harness.delay(Kind::Prepare);
    let oldest = harness.send(&format!("SET a 1, SET a2 {value}, SET b 1"));
    let prepare = harness.intercept(Kind::Prepare);
    harness.delay(Kind::Decide);
    let holder = harness.send(&format!("SET c {value}, SET d 2"));
    let decide = harness.intercept(Kind::Decide);
    let youngest = harness.send(&format!("SET b 3, SET d {value}"));
    harness.pass(450);
    harness.deliver(&prepare);
    harness.pass(40);
    harness.deliver(&decide);
    assert_eq!([oldest, holder, youngest].map(|it| harness.wait(it)), ["ok"; 3]);
    assert!(harness.sent(Kind::Wound) > 0);

    let late = write(&mut harness, 1, 100, 1500);
    assert_eq!(harness.wait(late), "ok");
}
