//! A pinned snapshot is one moment for as long as it is held, or else it is lost.

use crate::{
    cache::fill,
    rig::{Kind::*, Rig, TRANSFER, WAITING},
};

#[test]
fn a_pin_outlives_the_history_and_keeps_none() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET c1.sword 1, SET c1.shield 2"), "ok");
    assert_eq!(rig.run("PIN"), "pinned");
    for _ in 0..15 {
        assert_eq!(rig.run("ADD a -1, ADD b 1, DEL c1, SET d 1"), "ok");
        rig.pass(1000);
    }
    rig.shard('b').evict();
    assert_eq!(rig.report('b').cached_bytes, 0);
    assert_eq!(rig.run("PINNED GET a, GET b, ALL c1, GET d"), "10 10 2-fields nil");
    assert_eq!(rig.run("UNPIN"), "[]");
    assert_eq!(rig.run("PINNED GET a"), "SnapshotLost");
}

#[test]
fn a_pin_is_above_every_acknowledged_commit_whatever_the_clocks_say() {
    let mut rig = Rig::new();
    rig.use_coordinator_ahead_by(1);
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.use_coordinator_ahead_by(0);
    assert_eq!(rig.run("PIN"), "pinned");
    assert_eq!(rig.run("PINNED GET a, GET b"), "9 11");
    rig.kill_coordinator();
}

#[test]
fn a_pin_waits_for_the_intents_that_may_commit_below_it() {
    let mut rig = Rig::new();
    rig.delay(Resolve);
    assert_eq!(rig.run(TRANSFER), "ok");
    let pin = rig.send("PIN");
    rig.pass(200);
    assert_eq!(rig.answer(pin), WAITING);
    rig.allow(Resolve);
    assert_eq!(rig.wait(pin), "pinned");
    assert_eq!(rig.run("PINNED GET a, GET b"), "9 11");
    rig.kill_coordinator();
}

#[test]
fn a_partial_pin_needs_neither_a_dead_shard_nor_the_intents_that_it_anchors() {
    let mut rig = Rig::new();
    rig.prepare(TRANSFER);
    rig.kill_coordinator();
    rig.shard('a').stalls.log = true;
    assert_eq!(rig.run("PIN WITHOUT a"), "pinned");
    assert_eq!(rig.run("PINNED GET b"), "10");
    assert_eq!(rig.report('b').open_intents, 1);
    rig.shard('a').stalls.log = false;
    rig.kill_coordinator();
}

#[test]
fn what_commits_while_a_pin_is_being_made_is_undone_however_long_that_takes() {
    let mut rig = Rig::new();
    rig.shard('b').stalls.engine = true;
    let pin = rig.send("PIN");
    assert_eq!(rig.run("ADD a -1, ADD b 1, SET b1.sword 1, DEL c"), "ok");
    rig.pass(1500);
    rig.shard('b').stalls.engine = false;
    assert_eq!(rig.wait(pin), "pinned");
    assert_eq!(rig.run("PINNED GET a, GET b, ALL b1, GET c"), "10 10 0-fields 10");
    rig.kill_coordinator();
}

/// An add is undone by subtracting it, which needs the field's value to be in memory.
#[test]
fn a_large_hash_keeps_the_fields_that_an_unfinished_pin_must_undo() {
    let mut rig = Rig::new();
    fill(&mut rig, "d", 0..2000);
    rig.pass(2000);
    let earlier = rig.prepare("SET d1 1, ADD a -1");
    let pin = rig.send("PIN");
    assert_eq!(rig.run("ADD d.7 5, ADD a -5"), "ok");
    rig.pass(100);
    rig.shard('d').evict();
    assert_eq!(rig.answer(pin), WAITING);
    assert_eq!([rig.decide(&earlier), rig.wait(pin)], ["ok", "pinned"]);
    assert_eq!([rig.run("PINNED GET d.7, GET a"), rig.run("GET d.7")], ["1 10", "6"]);
    rig.kill_coordinator();
}

#[test]
fn a_successor_has_lost_the_pin_and_says_so() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("PIN"), "pinned");
    rig.fail_over('b');
    assert_eq!(rig.run(TRANSFER), "ok");
    assert_eq!(rig.run("PINNED GET a, GET b"), "SnapshotLost");
    assert_eq!(rig.run("PINNED GET a"), "10");
    rig.kill_coordinator();
}

#[test]
fn pins_are_capped_and_lapse_with_their_coordinator() {
    let mut rig = Rig::new();
    for _ in 0..8 {
        assert_eq!(rig.run("PIN"), "pinned");
    }
    assert_eq!(rig.run("PIN"), "Overloaded");
    rig.kill_coordinator();
    rig.pass(10_100);
    assert_eq!(rig.report('a').pins, 0);
}

#[test]
fn a_pin_waits_until_the_engine_has_every_commit_below_it() {
    let mut rig = Rig::new();
    rig.shard('b').stalls.engine = true;
    assert_eq!(rig.run("ADD b 1"), "ok");
    let pin = rig.send("PIN");
    rig.pass(200);
    rig.shard('b').stalls.engine = false;
    assert_eq!([rig.wait(pin), rig.run("PINNED GET b")], ["pinned", "11"]);
    rig.kill_coordinator();
}
