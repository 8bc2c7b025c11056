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
fn a_trade_that_meets_nobody_is_decided_beside_its_id() {
    for line in ["ID b7, ADD b 1, GET b, ADD c 1, GET c", "ID b7, SET a 1, SET c 1"] {
        let mut harness = Harness::tuned(|it| it.coordinator.receipt_weight = 2000);
        let trade = harness.prepare(line);
        assert_eq!(['b', 'c'].map(|shard| harness.report(shard).open_intents), [0, 1]);
        assert!(harness.decide(&trade).starts_with("ok"));
    }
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

/// Items move between two hashes, each of which has a version that is read back. The hashes are hot, and
/// the versions are not. One trade takes its item from `b` and the other from `c`.
#[test]
fn trades_in_opposite_directions_lock_their_counters_in_one_order() {
    const VERSIONS: &str = "ADD b2 1, GET b2, ADD c2 1, GET c2";
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b3.sword 1, SET c3.shield 1"), "ok");
    for line in ["SET a1 1, SET b3.gem 1", "SET a1 1, SET c3.gem 1"] {
        (0..16).for_each(|_| assert_eq!(harness.run(line), "ok"));
    }
    harness.delay(Prepared);
    let trades = [("b3.sword", "c3.sword"), ("c3.shield", "b3.shield")].map(|(from, to)| {
        harness.send(&format!("IF {from} EQ 1, DEL {from}, SET {to} 1, {VERSIONS}"))
    });
    assert_eq!(harness.report('c').open_intents, 0, "the later shard is locked first");
    harness.allow(Prepared);
    assert_eq!(trades.map(|it| harness.outputs(it)), ["1 1", "2 2"]);
    assert_eq!((harness.sent(Wound), harness.sent(Release)), (0, 0));
}

#[test]
fn a_guard_does_not_move_a_hot_key_in_the_order() {
    let mut harness = Harness::new();
    heat_up(&mut harness);
    assert_eq!(harness.run("SET c3.gem 1, SET b3.gem 1"), "ok");
    for line in ["SET a1 1, SET b3.gem 1", "SET a1 1, SET c3.gem 1"] {
        (0..16).for_each(|_| assert_eq!(harness.run(line), "ok"));
    }
    harness.delay(Prepared);
    let trades = [("b3", "c3"), ("c3", "b3")].map(|(from, to)| {
        harness.send(&format!("IF {from}.gem GE 1, SET {from}.gem 2, SET {to}.gem 3"))
    });
    assert_eq!(harness.report('c').open_intents, 0, "the later shard is locked first");
    harness.allow(Prepared);
    assert_eq!(trades.map(|it| harness.answer(it)), ["ok", "ok"]);
    assert_eq!((harness.sent(Wound), harness.sent(Release)), (0, 0));
}

/// The holder took `b` while that was cold. Nothing else would tell its coordinator that it is out of order.
#[test]
fn the_holder_of_a_key_that_turns_hot_is_told_so_once() {
    let mut harness = Harness::new();
    let _holder = harness.prepare("SET a 1, SET b 1");
    harness.use_coordinator_ahead_by(0);
    let mut reports_as_more_wait = || {
        (0..6).for_each(|_| _ = harness.send("SET b 2"));
        let before = harness.sent(Hot);
        harness.pass(2);
        harness.sent(Hot) - before
    };
    assert_eq!([reports_as_more_wait(), reports_as_more_wait()], [2, 0]);
}

#[test]
fn a_long_wait_does_not_lengthen_the_pauses_after_refusals() {
    let mut harness = Harness::new();
    harness.delay(Decide);
    let waiter = harness.send("SET a 2");
    harness.pass(900);
    let mut refuse_next_decide = |_| {
        let is_refused = |_: &u64| {
            harness.pass(1);
            let decides = harness.intercept(Decide);
            harness.delay(Decide);
            decides.iter().for_each(|decide| harness.refuse_as_busy(decide));
            !decides.is_empty()
        };
        (1..2000).find(is_refused).expect("it tries again in time")
    };
    let pauses = [0; 6].map(&mut refuse_next_decide);
    assert!(pauses[1] <= 40 && pauses[5] >= 80, "it paused for {pauses:?} ms");
    harness.allow(Decide);
    assert_eq!(harness.wait(waiter), "ok");
}
