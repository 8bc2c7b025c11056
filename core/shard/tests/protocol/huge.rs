//! A hash of any size can be deleted, replaced or left to expire, without its fields being named.

use crate::{
    cache::fill,
    harness::{Harness, Kind::*},
};

/// The hash `d` has 2,000 fields, and none is in memory.
fn huge() -> Harness {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..2000);
    harness.fail_over('d');
    harness
}

fn assert_gone_cheaply(harness: &mut Harness) {
    assert!(
        harness.shard('d').log.concat().len() < 1000 && harness.report('d').cached_bytes < 2000
    );
    assert!(harness.shard('d').rows.len() < 10, "fields are left in the engine");
}

#[test]
fn it_is_deleted_or_replaced_without_being_loaded() {
    for line in ["DEL d", "SET d 1", "DEL d, ADD a 1"] {
        let mut harness = huge();
        assert_eq!(harness.run(line), "ok");
        harness.pass(50);
        assert_gone_cheaply(&mut harness);
    }
}

#[test]
fn it_expires_without_being_loaded() {
    let mut harness = huge();
    let soon = harness.shard('d').clock.wall() + 100;
    assert_eq!(harness.run(&format!("EXPIRE d {soon}")), "ok");
    harness.pass(500);
    assert_gone_cheaply(&mut harness);
}

#[test]
fn no_old_field_shows_through_one_made_afresh_while_the_engine_is_behind() {
    let mut harness = huge();
    assert_eq!(harness.run("GET d.1"), "1");
    harness.shard('d').stalls.engine = true;
    assert_eq!(harness.run("ALL d, DEL d, ALL d"), "2000-fields 0-fields");
    assert_eq!(harness.run("DEL d, ADD d.0 5, ADD d.1 5"), "ok");
    harness.pass(2000);
    harness.shard('d').evict();
    assert_eq!(harness.run("GET d.0, GET d.1, GET d.2, ALL d"), "5 5 nil 2-fields");
    harness.fail_over('d');
    assert_eq!(harness.run("GET d.0, GET d.1, GET d.2, ALL d"), "5 5 nil 2-fields");
}

#[test]
fn a_slow_load_does_not_bring_its_fields_back() {
    let mut harness = huge();
    assert_eq!(harness.run("GET d.0"), "1");
    harness.shard('d').stalls.loads = true;
    let whole = harness.send("ALL d");
    assert_eq!(harness.run("DEL d, SET d.0 2"), "ok");
    harness.shard('d').stalls.loads = false;
    assert_eq!([harness.wait(whole), harness.run("GET d.1")], ["1-fields", "nil"]);
}

#[test]
fn a_snapshot_from_before_the_deletion_starts_again() {
    let mut harness = huge();
    harness.delay(Read);
    let read = harness.send("GET a, GET d.7");
    let first_pass = harness.intercept(Read);
    assert_eq!(harness.run("SET a 5"), "ok");
    harness.delay(Read);
    harness.deliver(&first_pass);
    let last_round = harness.intercept(Read);
    assert_eq!(harness.run("DEL d, SET a 0"), "ok");
    harness.deliver(&last_round);
    assert_eq!(harness.wait(read), "0 nil");
}

#[test]
fn a_pin_keeps_it() {
    let mut harness = huge();
    assert_eq!([harness.run("PIN"), harness.run("DEL d")], ["pinned", "ok"]);
    assert_eq!([harness.run("PINNED ALL d"), harness.run("ALL d")], ["2000-fields", "0-fields"]);
    harness.run("UNPIN");
}

#[test]
fn a_hash_that_is_huge_only_by_its_names_expires_too() {
    let long = "_".repeat(60_000);
    for (hash, prefix) in [(format!("d{long}"), ""), ("d".into(), &*long)] {
        let mut harness = Harness::new();
        for field in 0..600 {
            assert_eq!(harness.run(&format!("SET {hash}.{prefix}{field} 1")), "ok");
        }
        let soon = harness.shard('d').clock.wall() + 100;
        assert_eq!(harness.run(&format!("EXPIRE {hash} {soon}")), "ok");
        harness.fail_over('d');
        harness.pass(5000);
        assert_eq!(harness.run(&format!("GET {hash}.{prefix}7")), "nil");
        assert_eq!(harness.run(&format!("ALL {hash}")), "0-fields");
    }
}
