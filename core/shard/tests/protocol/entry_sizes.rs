//! No request, and no mix of requests, makes a log entry too large to send.

use crate::rig::{Kind::*, Rig};

const MEGABYTE: usize = 1 << 20;

fn set_long(rig: &mut Rig, key: &str, length: usize) {
    assert_eq!(rig.run(&format!("SET {key} {}", "x".repeat(length))), "ok");
}

fn logged_since(rig: &mut Rig, shard: char, entries: usize) -> usize {
    rig.shard(shard).log[entries..].iter().map(|entry| entry.len()).sum()
}

#[test]
fn a_write_whose_shards_together_return_too_much_sends_no_decide() {
    let mut rig = Rig::new();
    ["b1", "c1", "d1"].iter().for_each(|key| set_long(&mut rig, key, MEGABYTE));
    let decides = rig.sent(Decide);
    let reads = ["GET b1, GET c1, GET d1"; 5].join(", ");
    assert_eq!(rig.run(&format!("ADD a 1, {reads}")), "aborted: TooLarge");
    assert_eq!((rig.sent(Decide), &*rig.run("GET a")), (decides, "10"));
}

#[test]
fn the_anchors_own_outputs_count_towards_the_limit_too() {
    let mut rig = Rig::new();
    ["a1", "b1"].iter().for_each(|key| set_long(&mut rig, key, MEGABYTE));
    let reads = ["GET a1, GET b1"; 5].join(", ");
    assert_eq!(rig.run(&format!("ADD a 1, {reads}")), "aborted: TooLarge");
}

#[test]
fn a_large_reply_is_not_logged_and_if_it_is_lost_the_outcome_is_unknown() {
    let mut rig = Rig::new();
    set_long(&mut rig, "b1", MEGABYTE);
    let entries = rig.shard('a').log.len();
    assert_eq!(rig.run("ADD a 1, GET b1"), "ok");
    assert!(logged_since(&mut rig, 'a', entries) < 2000);

    rig.delay(Decided);
    let lost = rig.send("ADD a 1, GET b1");
    rig.intercept(Decided);
    assert_eq!([rig.wait(lost), rig.run("GET a")], ["Unknown", "12"]);
}

#[test]
fn resends_that_wake_together_log_no_receipt_and_are_answered_a_few_at_a_time() {
    let mut rig = Rig::tuned(|tuning| tuning.shard.max_batch_bytes = 600_000);
    set_long(&mut rig, "d1", 60_000);
    let order = "ID d7, ADD d 1, GET d1";
    assert_eq!(rig.run(order), "ok");
    rig.pass(50);
    rig.fail_over('d');
    rig.shard('d').stalls.loads = true;
    // Copies that reach one coordinator together would be sent on as one.
    let send_elsewhere = |_| {
        rig.use_coordinator_ahead_by(0);
        rig.send(order)
    };
    let copies: Vec<_> = (0..40).map(send_elsewhere).collect();
    rig.shard('d').stalls.loads = false;
    rig.pass(1);
    assert!(copies.iter().filter(|&&copy| rig.answer(copy) == "ok").count() <= 11);
    copies.into_iter().for_each(|copy| assert_eq!(rig.wait(copy), "ok"));
    assert!(logged_since(&mut rig, 'd', 0) < 10_000);
    assert_eq!(rig.run("GET d"), "1");
}

#[test]
fn a_resend_whose_refusal_is_lost_still_gets_the_first_reply() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("ID d7, ADD d 1"), "ok");
    rig.delay(Decided);
    let copy = rig.send("ID d7, ADD d 1");
    rig.intercept(Decided);
    assert_eq!([rig.wait(copy), rig.run("GET d")], ["ok", "1"]);
}

#[test]
fn replies_that_status_records_keep_take_only_so_much_memory() {
    let mut rig = Rig::new();
    rig.shard('d').leader.set_memory(0);
    set_long(&mut rig, "d1", 60_000);
    let orders: Vec<_> = (0..100).map(|_| rig.send("ADD d 1, GET d1")).collect();
    assert_eq!(orders.iter().filter(|&&order| rig.answer(order) == "ok").count(), 70);
    assert_eq!(rig.run("ADD d 1"), "ok");
    rig.pass(4000);
    assert_eq!(rig.run("ADD d 1, GET d1"), "ok");
}

#[test]
fn a_large_reply_that_is_overtaken_by_the_answer_to_a_resend_is_still_waited_for() {
    let mut rig = Rig::new();
    set_long(&mut rig, "b1", MEGABYTE);
    rig.delay(Decided);
    let write = rig.send("ADD a 1, GET b1");
    let slow = rig.intercept(Decided);
    rig.pass(1500);
    rig.deliver(&slow);
    assert_eq!([rig.answer(write), rig.run("GET a")], ["ok", "11"]);
}
