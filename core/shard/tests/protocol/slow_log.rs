//! A log that is slower than the writes that come for it. Each is refused, or is answered in time.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Instant, Timestamp,
    request::{Request, Ticket},
};

use crate::{
    harness::{Harness, WAITING},
    script,
};

/// Sends a write of so many bytes to shard `d`, which has already used `age` milliseconds of its time.
fn write(harness: &mut Harness, key: usize, bytes: usize, age: u64) -> Ticket {
    let value = format!("{:x>12}{}", harness.now.0, "x".repeat(bytes - 12));
    let request = Box::new(script::request(&format!("SET d{key} {value}"), Timestamp(0)));
    let begun = Instant(harness.now.0 - Duration::from_millis(age).as_nanos() as u64);
    harness.submit(Request::Continuation { begun, is_pipelined: false, request })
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
