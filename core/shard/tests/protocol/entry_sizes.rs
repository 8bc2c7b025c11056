//! No request, and no mix of requests, makes a log entry too large to send.

use crate::harness::{Harness, Kind::*};

const MEGABYTE: usize = 1 << 20;

fn set_long(harness: &mut Harness, key: &str, length: usize) {
    assert_eq!(harness.run(&format!("SET {key} {}", "x".repeat(length))), "ok");
}

fn logged_since(harness: &mut Harness, shard: char, entries: usize) -> usize {
    harness.shard(shard).log[entries..].iter().map(|entry| entry.len()).sum()
}

#[test]
fn a_write_whose_shards_together_return_too_much_sends_no_decide() {
    let mut harness = Harness::new();
    ["b1", "c1", "d1"].iter().for_each(|key| set_long(&mut harness, key, MEGABYTE));
    let decides = harness.sent(Decide);
    let reads = ["GET b1, GET c1, GET d1"; 5].join(", ");
    assert_eq!(harness.run(&format!("ADD a 1, {reads}")), "aborted: TooLarge");
    assert_eq!((harness.sent(Decide), &*harness.run("GET a")), (decides, "10"));
}

#[test]
fn the_anchors_own_outputs_count_towards_the_limit_too() {
    let mut harness = Harness::new();
    ["a1", "b1"].iter().for_each(|key| set_long(&mut harness, key, MEGABYTE));
    let reads = ["GET a1, GET b1"; 5].join(", ");
    assert_eq!(harness.run(&format!("ADD a 1, {reads}")), "aborted: TooLarge");
}

#[test]
fn a_large_reply_is_not_logged_and_if_it_is_lost_the_outcome_is_unknown() {
    let mut harness = Harness::new();
    set_long(&mut harness, "b1", MEGABYTE);
    let entries = harness.shard('a').log.len();
    assert_eq!(harness.run("ADD a 1, GET b1"), "ok");
    assert!(logged_since(&mut harness, 'a', entries) < 2000);

    harness.delay(Decided);
    let lost = harness.send("ADD a 1, GET b1");
    harness.intercept(Decided);
    assert_eq!([harness.wait(lost), harness.run("GET a")], ["Unknown", "12"]);
}

#[test]
fn resends_that_wake_together_log_no_receipt_and_are_answered_a_few_at_a_time() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_batch_bytes = 600_000);
    set_long(&mut harness, "d1", 60_000);
    let order = "ID d7, ADD d 1, GET d1";
    assert_eq!(harness.run(order), "ok");
    harness.pass(50);
    harness.fail_over('d');
    harness.shard('d').stalls.loads = true;
    // Copies that reach one coordinator together would be sent on as one.
    let send_elsewhere = |_| {
        harness.use_coordinator_ahead_by(0);
        harness.send(order)
    };
    let copies: Vec<_> = (0..40).map(send_elsewhere).collect();
    harness.shard('d').stalls.loads = false;
    harness.pass(1);
    assert!(copies.iter().filter(|&&copy| harness.answer(copy) == "ok").count() <= 11);
    copies.into_iter().for_each(|copy| assert_eq!(harness.wait(copy), "ok"));
    assert!(logged_since(&mut harness, 'd', 0) < 10_000);
    assert_eq!(harness.run("GET d"), "1");
}

#[test]
fn a_resend_whose_refusal_is_lost_still_gets_the_first_reply() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("ID d7, ADD d 1"), "ok");
    harness.delay(Decided);
    let copy = harness.send("ID d7, ADD d 1");
    harness.intercept(Decided);
    assert_eq!([harness.wait(copy), harness.run("GET d")], ["ok", "1"]);
}

#[test]
fn replies_that_status_records_keep_take_only_so_much_memory() {
    let mut harness = Harness::new();
    harness.shard('d').leader.set_memory(0);
    set_long(&mut harness, "d1", 60_000);
    let orders: Vec<_> = (0..100).map(|_| harness.send("ADD d 1, GET d1")).collect();
    assert_eq!(orders.iter().filter(|&&order| harness.answer(order) == "ok").count(), 70);
    assert_eq!(harness.run("ADD d 1"), "ok");
    harness.pass(4000);
    assert_eq!(harness.run("ADD d 1, GET d1"), "ok");
}

#[test]
fn a_large_reply_that_is_overtaken_by_the_answer_to_a_resend_is_still_waited_for() {
    let mut harness = Harness::new();
    set_long(&mut harness, "b1", MEGABYTE);
    harness.delay(Decided);
    let write = harness.send("ADD a 1, GET b1");
    let slow = harness.intercept(Decided);
    harness.pass(1500);
    harness.deliver(&slow);
    assert_eq!([harness.answer(write), harness.run("GET a")], ["ok", "11"]);
}

fn fill(harness: &mut Harness, key: &str, fields: usize) {
    (0..fields).for_each(|field| assert_eq!(harness.run(&format!("SET {key}.{field} 1")), "ok"));
}

#[test]
fn a_hash_with_a_long_key_is_deleted_by_one_change() {
    let (mut harness, key) = (Harness::new(), format!("b{:0>4000}", 1));
    fill(&mut harness, &key, 100);
    let entries = harness.shard('b').log.len();
    assert_eq!(harness.run(&format!("DEL {key}")), "ok");
    assert!(logged_since(&mut harness, 'b', entries) < 20_000);
    assert_eq!(harness.run(&format!("SET {key}.1 2")), "ok");
    harness.fail_over('b');
    assert_eq!([1, 2].map(|field| harness.run(&format!("GET {key}.{field}"))), ["2", "nil"]);
}

#[test]
fn deletions_that_repeat_long_keys_take_turns_on_a_node_but_a_stalled_shard_keeps_its_turn_only_briefly()
 {
    let mut harness = Harness::tuned(|tuning| {
        tuning.shard.max_batch_bytes = 30_000;
        tuning.shard.huge = 10_000
    });
    let [b, c, d] = ['b', 'c', 'd'].map(|shard| format!("{shard}{:0>250}", 1));
    [&b, &c, &d].into_iter().for_each(|key| fill(&mut harness, key, 1600));
    // A key that is still hot would make its shard the anchor.
    harness.pass(10_000);
    let entries = ['c', 'd'].map(|shard| harness.shard(shard).log.len());
    let committed = harness.prepare(&format!("SET a {}, DEL {c}", "x".repeat(20_000)));
    harness.shard('b').stalls.engine = true;
    assert_eq!(harness.run(&format!("DEL {b}")), "ok");
    harness.deliver(&committed.decide);
    assert_eq!(harness.wait(committed.ticket), "ok");
    harness.send(&format!("DEL {d}"));
    harness.pass(500);
    assert!(logged_since(&mut harness, 'c', entries[0]) < 100_000);
    assert!(logged_since(&mut harness, 'd', entries[1]) < 100_000);
    assert_eq!([harness.run("ADD c 1"), harness.run("ADD d 1")], ["ok", "ok"]);
    harness.pass(2000);
    assert!(logged_since(&mut harness, 'c', entries[0]) > 400_000);
    assert_eq!(harness.run(&format!("DEL {d}")), "ok");
}
