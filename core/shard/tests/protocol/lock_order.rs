//! A hot key is not held while its holder waits for anything that comes earlier in the order of locks.

use crate::{
    harness::{Harness, Kind::*},
    hot::heat_up,
};

#[test]
fn one_that_only_adds_to_a_hot_key_anchors_on_it() {
    let mut harness = Harness::new();
    heat_up(&mut harness);
    let adder = harness.prepare("ID a2, ADD a 1, ADD c 1");
    assert_eq!(['a', 'c'].map(|shard| harness.report(shard).open_intents), [1, 0]);
    assert_eq!(harness.decide(&adder), "ok");
}

#[test]
fn one_that_waits_for_a_cold_key_holds_no_hot_key_meanwhile() {
    let mut harness = Harness::new();
    heat_up(&mut harness);
    let holder = harness.prepare("SET a2 1, SET c 1");
    let waiter = harness.send("SET a2 2, SET b 2, SET c 2");
    harness.pass(20);
    let other = harness.send("SET b 3, SET c 3");
    assert_eq!((&*harness.answer(other), harness.report('a').waiting), ("ok", 1));
    assert_eq!([harness.decide(&holder), harness.answer(waiter)], ["ok", "ok"]);
}

#[test]
fn a_cold_key_on_a_hot_shard_causes_no_deadlock() {
    let mut harness = Harness::new();
    heat_up(&mut harness);
    let older = harness.prepare("SET b 1, SET c2 1");
    let younger = harness.send("SET b 2, SET c 2, SET c2 2");
    harness.pass(40);
    assert_eq!((harness.report('b').open_intents, harness.report('c').waiting), (0, 0));
    assert_eq!([harness.decide(&older), harness.wait(younger)], ["ok", "ok"]);
}

#[test]
fn a_resolve_that_is_lost_with_a_leader_holds_up_no_writer_for_long() {
    let mut harness = Harness::new();
    harness.delay(Resolve);
    assert_eq!(harness.run("SET a 1, SET b 1"), "ok");
    harness.intercept(Resolve);
    harness.fail_over('b');
    harness.use_coordinator_ahead_by(0);
    let writer = harness.send("SET b 2");
    assert!(!harness.is_answered(writer));
    harness.pass(40);
    assert_eq!(harness.answer(writer), "ok");
}

#[test]
fn the_retries_of_one_transaction_make_none_of_its_keys_hot() {
    const WIDE: &str = "SET a 1, SET b 1, SET c 1, SET d 1";
    let mut harness = Harness::new();
    harness.delay(Decide);
    let retried = harness.send(&format!("ID a1, {WIDE}"));
    for _ in 0..100 {
        harness.intercept(Decide).iter().for_each(|decide| harness.refuse_as_busy(decide));
        harness.delay(Decide);
        harness.pass(1);
    }
    assert!(harness.sent(Prepare) >= 4 * 3, "so many first attempts would make the keys hot");
    harness.allow(Decide);
    assert_eq!(harness.wait(retried), "ok");

    let before = harness.sent(Prepare);
    harness.delay(Prepared);
    let next = harness.send(&format!("ID a2, {WIDE}"));
    assert_eq!(harness.sent(Prepare) - before, 3, "its Prepares leave together");
    harness.allow(Prepared);
    assert_eq!(harness.answer(next), "ok");
}
