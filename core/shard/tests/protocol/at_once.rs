//! A write that runs from its record must keep every rule that a job keeps.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::Threshold;

use crate::harness::{Harness, Kind::*, TRANSFER, WAITING};

#[test]
fn a_resend_finds_a_receipt_that_the_engine_does_not_have_yet() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.engine = true;
    for _ in 0..2 {
        assert_eq!(harness.run("ID b1, ADD b 1"), "ok");
        harness.pass(1500);
    }
    assert_eq!(harness.run("GET b"), "11");
}

#[test]
fn a_new_receipt_is_not_revealed_before_it_has_committed() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.log = true;
    harness.send("ID b1, ADD b 1");
    let peek = harness.send("PEEK b1");
    harness.pass(50);
    assert_eq!(harness.answer(peek), WAITING);
    harness.shard('b').stalls.log = false;
    assert_eq!(harness.wait(peek), "ok");
}

#[test]
fn a_flat_intent_whose_commit_finds_the_log_full_is_given_a_plan() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_batch_bytes = 1000);
    assert_eq!(harness.run("SET b1 1, SET b2.f 1, SET b3 1"), "ok");
    harness.delay(Resolve);
    assert_eq!(harness.run("ADD a 1, ADD b3 3, ADD b2.f 2, ADD b1 1"), "ok");
    harness.shard('b').stalls.proposals = true;
    harness.send(&format!("SET b4 {}", "x".repeat(1000)));
    harness.allow(Resolve);
    assert_eq!(harness.report('b').open_intents, 1);
    harness.shard('b').stalls.proposals = false;
    assert_eq!(harness.run("GET b1, GET b2.f, GET b3"), "2 3 4");
}

#[test]
fn a_decide_that_is_too_late_to_commit_makes_no_failure_final() {
    let age = Duration::from_millis(100);
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_attempt_age = age);
    harness.delay(Decide);
    harness.send("ID b1, IF b GE 11, ADD b 1");
    harness.kill_coordinator();
    harness.pass(200);
    harness.allow(Decide);
    assert_eq!(harness.run("ADD b 1"), "ok");
    assert_eq!(harness.run("ID b1, IF b GE 11, ADD b 1"), "ok");
}

#[test]
fn a_cold_key_and_a_cold_field_are_loaded_on_the_spot() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b2.f 5, SET b2.g 6"), "ok");
    harness.fail_over('b');
    harness.delay(Decide);
    let write = harness.send("ID b1, ADD b 1, ADD b2.f 1");
    harness.pass(1000);
    harness.allow(Decide);
    assert_eq!(harness.wait(write), "ok");
    assert_eq!(harness.run("GET b, GET b2.f, GET b2.g"), "11 6 6");
}

#[test]
fn a_write_that_looks_at_itself_loads_a_cold_field_too() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b2.f 5, SET b2.g 6"), "ok");
    harness.fail_over('b');
    assert_eq!(harness.run("ADD b 1, IF b GE 11, ADD b2.f 1"), "ok");
    assert_eq!(harness.run("GET b, GET b2.f"), "11 6");
}

#[test]
fn an_intent_whose_field_has_left_the_cache_loads_it_again() {
    Threshold::shrink(u64::MAX);
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b2.c 1, SET b2.d 2, SET b2.e 3, SET b2.f 5, SET b2.g 6"), "ok");
    harness.pass(2000);
    let pending = harness.prepare("ADD a 1, ADD b2.f 1");
    harness.shard('b').leader.set_memory(0);
    harness.pass(100);
    assert_eq!(harness.decide(&pending), "ok");
    assert_eq!(harness.run("GET b2.f, GET b2.g"), "6 6");
}

#[test]
fn a_calm_leader_sweeps_seldom_but_pushes_on_time() {
    for offset in [0, 30, 60] {
        let mut harness = Harness::new();
        harness.pass(offset);
        harness.prepare(TRANSFER);
        harness.kill_coordinator();
        let mut deadlines = BTreeSet::new();
        for _ in 0..990 {
            harness.pass(1);
            deadlines.insert(harness.shard('b').leader.deadline());
        }
        assert!(deadlines.len() < 20, "{deadlines:?}");
        assert_eq!(harness.sent(Push), 0);
        harness.pass(35);
        assert_eq!(harness.sent(Push), 1);
    }
}

#[test]
fn an_id_that_an_intent_holds_is_not_taken_for_unused() {
    let mut harness = Harness::new();
    let first = harness.prepare("ID b1, ADD a 1");
    let second = harness.send("ID b1, ADD b 1");
    assert_eq!(harness.answer(second), WAITING);
    assert_eq!(harness.decide(&first), "ok");
    assert_ne!(harness.wait(second), "ok");
    assert_eq!(harness.run("GET a, GET b"), "11 10");
}

#[test]
fn adds_that_resolve_out_of_order_are_undone_one_by_one_however_short_memory_is() {
    let mut harness = Harness::new();
    let (first, second) = (harness.prepare(TRANSFER), harness.prepare("ADD a1 1, ADD b 100"));
    harness.delay(Resolve);
    assert_eq!(harness.decide(&first), "ok");
    let pin = harness.send("PIN");
    assert_eq!(harness.decide(&second), "ok");
    assert_eq!(harness.run("SET b1 1"), "ok");
    harness.shard('b').leader.set_memory(0);
    harness.pass(100);
    let mut resolves = harness.intercept(Resolve);
    resolves.reverse();
    harness.deliver(&resolves);
    assert_eq!(harness.wait(pin), "pinned");
    assert_eq!(harness.run("PINNED GET b, GET b1"), "11 nil");
    harness.kill_coordinator();
}

#[test]
fn a_plain_write_ends_a_lifetime_and_an_add_does_not() {
    let mut harness = Harness::new();
    let late = harness.shard('b').clock.wall() + 1_000_000;
    assert_eq!(harness.run(&format!("EXPIRE b {late}")), "ok");
    let (expiring, lasting) = (harness.run("TTL b"), harness.run("TTL c"));
    assert_eq!(harness.run("ADD b 1"), "ok");
    assert!(harness.run("TTL b") == expiring && expiring != lasting);
    assert_eq!(harness.run("SET b 1"), "ok");
    assert_eq!(harness.run("TTL b"), lasting);
}

#[test]
fn an_idle_leader_has_a_deadline_as_soon_as_it_has_an_intent() {
    let mut harness = Harness::new();
    harness.pass(6000);
    assert_eq!(harness.shard('b').leader.deadline(), None);
    harness.shard('b').stalls.log = true;
    let transfer = harness.send(TRANSFER);
    assert_eq!(harness.report('b').open_intents, 1);
    assert!(harness.shard('b').leader.deadline().is_some());
    harness.shard('b').stalls.log = false;
    assert_eq!(harness.wait(transfer), "ok");
}
