//! A hash of any size can be deleted, replaced or left to expire, without its fields being named.

use crate::{
    cache::fill,
    rig::{Kind::*, Rig},
};

/// The hash `d` has 2,000 fields, and none is in memory.
fn vast() -> Rig {
    let mut rig = Rig::new();
    fill(&mut rig, "d", 0..2000);
    rig.fail_over('d');
    rig
}

fn assert_gone_cheaply(rig: &mut Rig) {
    assert!(rig.shard('d').log.concat().len() < 1000 && rig.report('d').cached_bytes < 2000);
    assert!(rig.shard('d').rows.len() < 10, "fields are left in the engine");
}

#[test]
fn it_is_deleted_or_replaced_without_being_loaded() {
    for line in ["DEL d", "SET d 1", "DEL d, ADD a 1"] {
        let mut rig = vast();
        assert_eq!(rig.run(line), "ok");
        rig.pass(50);
        assert_gone_cheaply(&mut rig);
    }
}

#[test]
fn it_expires_without_being_loaded() {
    let mut rig = vast();
    let soon = rig.shard('d').clock.wall() + 100;
    assert_eq!(rig.run(&format!("EXPIRE d {soon}")), "ok");
    rig.pass(500);
    assert_gone_cheaply(&mut rig);
}

#[test]
fn no_old_field_shows_through_one_made_afresh_while_the_engine_is_behind() {
    let mut rig = vast();
    assert_eq!(rig.run("GET d.1"), "1");
    rig.shard('d').stalls.engine = true;
    assert_eq!(rig.run("ALL d, DEL d, ALL d"), "2000-fields 0-fields");
    assert_eq!(rig.run("DEL d, ADD d.0 5, ADD d.1 5"), "ok");
    rig.pass(2000);
    rig.shard('d').evict();
    assert_eq!(rig.run("GET d.0, GET d.1, GET d.2, ALL d"), "5 5 nil 2-fields");
    rig.fail_over('d');
    assert_eq!(rig.run("GET d.0, GET d.1, GET d.2, ALL d"), "5 5 nil 2-fields");
}

#[test]
fn a_slow_load_does_not_bring_its_fields_back() {
    let mut rig = vast();
    assert_eq!(rig.run("GET d.0"), "1");
    rig.shard('d').stalls.loads = true;
    let whole = rig.send("ALL d");
    assert_eq!(rig.run("DEL d, SET d.0 2"), "ok");
    rig.shard('d').stalls.loads = false;
    assert_eq!([rig.wait(whole), rig.run("GET d.1")], ["1-fields", "nil"]);
}

#[test]
fn a_snapshot_from_before_the_deletion_starts_again() {
    let mut rig = vast();
    rig.delay(Read);
    let read = rig.send("GET a, GET d.7");
    let first_pass = rig.intercept(Read);
    assert_eq!(rig.run("SET a 5"), "ok");
    rig.delay(Read);
    rig.deliver(&first_pass);
    let last_round = rig.intercept(Read);
    assert_eq!(rig.run("DEL d, SET a 0"), "ok");
    rig.deliver(&last_round);
    assert_eq!(rig.wait(read), "0 nil");
}

#[test]
fn a_pin_keeps_it() {
    let mut rig = vast();
    assert_eq!([rig.run("PIN"), rig.run("DEL d")], ["pinned", "ok"]);
    assert_eq!([rig.run("PINNED ALL d"), rig.run("ALL d")], ["2000-fields", "0-fields"]);
    rig.run("UNPIN");
}

#[test]
fn a_hash_that_is_vast_only_by_its_names_expires_too() {
    let long = "_".repeat(60_000);
    for (hash, prefix) in [(format!("d{long}"), ""), ("d".into(), &*long)] {
        let mut rig = Rig::new();
        for field in 0..600 {
            assert_eq!(rig.run(&format!("SET {hash}.{prefix}{field} 1")), "ok");
        }
        let soon = rig.shard('d').clock.wall() + 100;
        assert_eq!(rig.run(&format!("EXPIRE {hash} {soon}")), "ok");
        rig.fail_over('d');
        rig.pass(5000);
        assert_eq!(rig.run(&format!("GET {hash}.{prefix}7")), "nil");
        assert_eq!(rig.run(&format!("ALL {hash}")), "0-fields");
    }
}
