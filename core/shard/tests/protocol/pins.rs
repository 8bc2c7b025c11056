//! A pinned snapshot is one moment for as long as it is held, or else it is lost.

use crate::{
    cache::fill,
    harness::{Harness, Kind::*, TRANSFER, WAITING},
};

#[test]
fn a_pin_outlives_the_history_and_keeps_none() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET c1.sword 1, SET c1.shield 2"), "ok");
    assert_eq!(harness.run("PIN"), "pinned");
    for _ in 0..15 {
        assert_eq!(harness.run("ADD a -1, ADD b 1, DEL c1, SET d 1"), "ok");
        harness.pass(1000);
    }
    harness.shard('b').evict();
    assert_eq!(harness.report('b').cached_bytes, 0);
    assert_eq!(harness.run("PINNED GET a, GET b, ALL c1, GET d"), "10 10 2-fields nil");
    assert_eq!(harness.run("UNPIN"), "[]");
    assert_eq!(harness.run("PINNED GET a"), "SnapshotLost");
}

#[test]
fn a_pin_is_above_every_acknowledged_commit_whatever_the_clocks_say() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(1);
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.use_coordinator_ahead_by(0);
    assert_eq!(harness.run("PIN"), "pinned");
    assert_eq!(harness.run("PINNED GET a, GET b"), "9 11");
    harness.kill_coordinator();
}

#[test]
fn a_pin_waits_for_the_intents_that_may_commit_below_it() {
    let mut harness = Harness::new();
    harness.delay(Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    let pin = harness.send("PIN");
    harness.pass(200);
    assert_eq!(harness.answer(pin), WAITING);
    harness.allow(Resolve);
    assert_eq!(harness.wait(pin), "pinned");
    assert_eq!(harness.run("PINNED GET a, GET b"), "9 11");
    harness.kill_coordinator();
}

#[test]
fn what_commits_while_a_pin_is_being_made_is_undone_however_long_that_takes() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.engine = true;
    let pin = harness.send("PIN");
    assert_eq!(harness.run("ADD a -1, ADD b 1, SET b1.sword 1, DEL c"), "ok");
    harness.pass(1500);
    harness.shard('b').stalls.engine = false;
    assert_eq!(harness.wait(pin), "pinned");
    assert_eq!(harness.run("PINNED GET a, GET b, ALL b1, GET c"), "10 10 0-fields 10");
    harness.kill_coordinator();
}

/// An add is undone by subtracting it, which needs the field's value to be in memory.
#[test]
fn a_large_hash_keeps_the_fields_that_an_unfinished_pin_must_undo() {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..2000);
    harness.pass(2000);
    let earlier = harness.prepare("SET d1 1, ADD a -1");
    let pin = harness.send("PIN");
    assert_eq!(harness.run("ADD d.7 5, ADD a -5"), "ok");
    harness.pass(100);
    harness.shard('d').evict();
    assert_eq!(harness.answer(pin), WAITING);
    assert_eq!([harness.decide(&earlier), harness.wait(pin)], ["ok", "pinned"]);
    assert_eq!([harness.run("PINNED GET d.7, GET a"), harness.run("GET d.7")], ["1 10", "6"]);
    harness.kill_coordinator();
}

#[test]
fn a_successor_has_lost_the_pin_and_says_so() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("PIN"), "pinned");
    harness.fail_over('b');
    assert_eq!(harness.run(TRANSFER), "ok");
    assert_eq!(harness.run("PINNED GET a, GET b"), "SnapshotLost");
    assert_eq!(harness.run("PINNED GET a"), "10");
    harness.kill_coordinator();
}

#[test]
fn pins_are_capped_and_lapse_with_their_coordinator() {
    let mut harness = Harness::new();
    for _ in 0..8 {
        assert_eq!(harness.run("PIN"), "pinned");
    }
    assert_eq!(harness.run("PIN"), "Overloaded");
    harness.kill_coordinator();
    harness.pass(10_100);
    assert_eq!(harness.report('a').pins, 0);
}

#[test]
fn a_pin_waits_until_the_engine_has_every_commit_below_it() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.engine = true;
    assert_eq!(harness.run("ADD b 1"), "ok");
    let pin = harness.send("PIN");
    harness.pass(200);
    harness.shard('b').stalls.engine = false;
    assert_eq!([harness.wait(pin), harness.run("PINNED GET b")], ["pinned", "11"]);
    harness.kill_coordinator();
}

/// More keys than two pages of the expiry index hold, and all of them due at one moment.
fn expire_many_together(harness: &mut Harness) {
    let soon = harness.shard('d').clock.wall() + 100;
    for key in 0..600 {
        assert_eq!(harness.run(&format!("SET d{key} 1, EXPIRE d{key} {soon}")), "ok");
    }
}

#[test]
fn a_pin_has_no_key_that_was_overdue_when_it_was_asked_for() {
    let mut harness = Harness::new();
    expire_many_together(&mut harness);
    harness.shard('d').stalls.loads = true;
    harness.pass(300);
    let pin = harness.send("PIN");
    harness.shard('d').stalls.loads = false;
    assert_eq!(harness.wait(pin), "pinned");
    assert_eq!(harness.run("PINNED GET d0, GET d99, GET a"), "nil nil 10");
    harness.kill_coordinator();
}

#[test]
fn a_pin_has_no_overdue_key_that_the_engine_had_yet_to_store() {
    let mut harness = Harness::new();
    harness.shard('d').stalls.engine = true;
    expire_many_together(&mut harness);
    harness.pass(300);
    let pin = harness.send("PIN");
    harness.pass(200);
    harness.shard('d').stalls.engine = false;
    assert_eq!(harness.wait(pin), "pinned");
    assert_eq!(harness.run("PINNED GET d0, GET d99"), "nil nil");
    harness.kill_coordinator();
}

#[test]
fn a_pin_has_no_overdue_key_that_a_transaction_had_locked() {
    for held in ["ADD d 1", "IF d GE 1"] {
        for wait in [0, 100, 800] {
            let mut harness = Harness::new();
            let soon = harness.shard('d').clock.wall() + 100;
            assert_eq!(harness.run(&format!("SET d 7, EXPIRE d {soon}")), "ok");
            let holder = harness.prepare(&format!("ADD a 1, {held}"));
            harness.pass(400);
            let pin = harness.send("PIN");
            harness.pass(wait);
            harness.decide(&holder);
            assert_eq!(harness.wait(pin), "pinned");
            assert_eq!(harness.run("PINNED GET d"), "nil", "{held}, for {wait} ms more");
            harness.kill_coordinator();
        }
    }
}

#[test]
fn a_key_that_falls_due_after_a_pin_stays_in_it() {
    let mut harness = Harness::new();
    let later = harness.shard('b').clock.wall() + 500;
    assert_eq!(harness.run(&format!("EXPIRE b {later}")), "ok");
    assert_eq!(harness.run("PIN"), "pinned");
    harness.pass(1000);
    assert_eq!([harness.run("PINNED GET b"), harness.run("GET b")], ["10", "nil"]);
    harness.kill_coordinator();
}

#[test]
fn reads_of_a_pin_share_the_budget_of_a_turn() {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..2000);
    assert_eq!(harness.run("PIN"), "pinned");
    harness.shard('d').stalls.loads = true;
    let read = format!("PINNED {}", ["ALL d"; 16].join(", "));
    let reads: Vec<_> = (0..12).map(|_| harness.send(&read)).collect();
    harness.pass(300);
    harness.shard('d').stalls.loads = false;
    harness.deliver(&[]);
    assert!(reads.iter().any(|&read| harness.answer(read) == WAITING));
    for read in reads {
        assert_eq!(harness.wait(read), ["2000-fields"; 16].join(" "));
    }
    harness.kill_coordinator();
}

#[test]
fn a_pin_does_not_hurry_an_expiry_that_a_full_queue_refuses() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_queue = 1);
    // The first coordinator has the same incarnation as an expiry, and its waiter would pass for one.
    harness.use_coordinator_ahead_by(0);
    let soon = harness.shard('b').clock.wall() + 100;
    assert_eq!(harness.run(&format!("SET b1 1, EXPIRE b1 {soon}")), "ok");
    let holder = harness.prepare("ADD a 1, ADD a1 1, IF b1 GE 1");
    let waiter = harness.send("SET b1 2");
    harness.pass(150);
    // The harness fails if a shard goes on working while no time passes.
    let pin = harness.send("PIN");
    harness.pass(100);
    assert_eq!([harness.answer(waiter), harness.answer(pin)], [WAITING; 2]);
    harness.decide(&holder);
    assert_eq!([harness.wait(waiter), harness.wait(pin)], ["ok", "pinned"]);
    harness.run("UNPIN");
}

#[test]
fn a_deletion_that_cannot_be_undone_waits_for_a_pin_but_not_for_long() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.huge = 2);
    assert_eq!(harness.run("SET b1.ann 1, SET b1.bob 2, SET b1.cy 3"), "ok");
    harness.shard('b').stalls.engine = true;
    let pin = harness.send("PIN");
    harness.pass(100);
    let deletion = harness.send("DEL b1");
    harness.pass(200);
    harness.shard('b').stalls.engine = false;
    assert_eq!([harness.wait(pin), harness.wait(deletion)], ["pinned", "ok"]);
    assert_eq!(harness.run("PINNED GET b1.ann"), "1");

    assert_eq!(harness.run("SET b1.ann 1, SET b1.bob 2, SET b1.cy 3"), "ok");
    harness.shard('b').stalls.engine = true;
    let pin = harness.send("PIN");
    let deletion = harness.send("DEL b1");
    harness.pass(1000);
    assert_eq!([harness.answer(pin), harness.answer(deletion)], [WAITING, "ok"]);
    harness.kill_coordinator();
}

#[test]
fn the_sweep_of_expired_keys_waits_for_a_pin_but_not_for_long() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.huge = 2);
    let expire_soon = |harness: &mut Harness| {
        let soon = harness.shard('b').clock.wall() + 100;
        let line = format!("SET b1.ann 1, SET b1.bob 2, SET b1.cy 3, EXPIRE b1 {soon}");
        assert_eq!(harness.run(&line), "ok");
    };
    expire_soon(&mut harness);
    harness.pass(50);
    harness.shard('b').stalls.engine = true;
    assert_eq!(harness.run("ADD b 1"), "ok");
    let pin = harness.send("PIN");
    harness.pass(400);
    harness.shard('b').stalls.engine = false;
    assert_eq!(harness.wait(pin), "pinned");
    assert_eq!(harness.run("PINNED GET b1.ann"), "1");

    expire_soon(&mut harness);
    harness.pass(50);
    harness.shard('b').stalls.engine = true;
    assert_eq!(harness.run("ADD b 1"), "ok");
    let has_hash = |harness: &mut Harness| {
        harness.shard('b').committed_rows().keys().any(|row| row.ends_with(b"ann"))
    };
    let pin = harness.send("PIN");
    harness.pass(400);
    assert!(has_hash(&mut harness));
    harness.pass(600);
    assert!(harness.answer(pin) == WAITING && !has_hash(&mut harness));
    harness.kill_coordinator();
}

#[test]
fn a_request_that_meets_an_overdue_large_hash_waits_for_a_pin_but_not_for_long() {
    for (stall, meanwhile) in [(200, WAITING), (900, "nil")] {
        let mut harness = Harness::tuned(|tuning| tuning.shard.huge = 2);
        let soon = harness.shard('b').clock.wall() + 100;
        let line = format!("SET b1.ann 1, SET b1.bob 2, SET b1.cy 3, EXPIRE b1 {soon}");
        assert_eq!(harness.run(&line), "ok");
        harness.pass(50);
        harness.shard('b').stalls.engine = true;
        assert_eq!(harness.run("ADD b 1"), "ok");
        let pin = harness.send("PIN");
        harness.pass(100);
        let read = harness.send("GET b1.ann");
        harness.pass(stall);
        assert_eq!(harness.answer(read), meanwhile);
        harness.shard('b').stalls.engine = false;
        if meanwhile == WAITING {
            assert_eq!(harness.wait(pin), "pinned");
            assert_eq!(harness.wait(read), "nil");
            assert_eq!(harness.run("PINNED GET b1.ann"), "1");
        }
        harness.kill_coordinator();
    }
}
