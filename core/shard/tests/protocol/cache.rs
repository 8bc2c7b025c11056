//! Memory is only a cache, however small it is and however slow the engine.

use std::ops::Range;

use crate::rig::{Rig, TRANSFER};

/// Sets these fields of a hash to 1.
pub fn fill(rig: &mut Rig, hash: &str, fields: Range<usize>) {
    let clauses: Vec<_> = fields.map(|field| format!("SET {hash}.{field} 1")).collect();
    assert_eq!(rig.run(&clauses.join(", ")), "ok");
}

#[test]
fn a_key_stays_in_memory_until_the_engine_has_its_last_write() {
    let mut rig = Rig::new();
    rig.shard('b').stalls.engine = true;
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.pass(2000);
    rig.shard('b').evict();
    assert_eq!(rig.run("GET b"), "11");
}

#[test]
fn a_slow_load_does_not_replace_fields_that_were_written_meanwhile() {
    let mut rig = Rig::new();
    fill(&mut rig, "d", 0..3);
    rig.fail_over('d');
    assert_eq!(rig.run("GET d.0, GET d.1"), "1 1");
    rig.shard('d').stalls.loads = true;
    let whole = rig.send("ALL d");
    assert_eq!(rig.run("SET d.0 2, DEL d.1"), "ok");
    rig.shard('d').stalls.loads = false;
    assert_eq!([rig.wait(whole), rig.run("GET d.0, GET d.1")], ["2-fields", "2 nil"]);
}

#[test]
fn a_busy_hash_sheds_fields_but_none_that_the_engine_is_behind_on() {
    for (change, seen) in [("SET d.0 2", "2"), ("DEL d.0", "nil")] {
        let mut rig = Rig::new();
        fill(&mut rig, "d", 0..2000);
        rig.shard('d').stalls.engine = true;
        assert_eq!(rig.run(change), "ok");
        rig.shard('d').evict();
        assert_eq!(rig.run("GET d.0"), seen);
    }
}

#[test]
fn a_hash_that_an_intent_pins_sheds_its_fields_and_commits_all_the_same() {
    let mut rig = Rig::new();
    fill(&mut rig, "d", 0..2000);
    rig.pass(2000);
    let credit = rig.prepare("ADD d.7 1, ADD a -1");
    rig.shard('d').evict();
    assert!(rig.report('d').cached_bytes < 2000);
    assert_eq!([rig.decide(&credit), rig.run("GET d.7, ALL d")], ["ok", "2 2000-fields"]);
}

#[test]
fn two_hashes_that_overflow_the_cache_together_do_not_shed_each_other_for_ever() {
    let mut rig = Rig::new();
    fill(&mut rig, "d1", 0..2000);
    fill(&mut rig, "d2", 0..2000);
    rig.fail_over('d');
    rig.shard('d').leader.set_memory(0);
    assert_eq!(rig.run("ALL d1, ALL d2"), "2000-fields 2000-fields");
    assert_eq!(rig.run("DEL d1, DEL d2, ADD a 1"), "ok");
    assert_eq!(rig.run("ALL d1, ALL d2"), "0-fields 0-fields");
}

#[test]
fn one_field_of_a_large_hash_costs_a_small_entry_and_little_memory() {
    let mut rig = Rig::new();
    fill(&mut rig, "d", 0..2000);
    rig.fail_over('d');
    assert_eq!(rig.run("ADD d.7 1"), "ok");
    assert!(rig.shard('d').log.concat().len() < 300 && rig.report('d').cached_bytes < 2000);
}

#[test]
fn a_flood_of_overwrites_does_not_fill_memory_with_old_versions() {
    let mut rig = Rig::new();
    rig.shard('a').leader.set_memory(0);
    for digit in 0..40 {
        assert_eq!(rig.run(&format!("SET a {}", (digit % 10).to_string().repeat(500_000))), "ok");
    }
    rig.pass(50);
    assert!(rig.report('a').cached_bytes < 5 << 20);
}

#[test]
fn an_idle_leader_gives_memory_back_when_its_budget_shrinks() {
    let mut rig = Rig::new();
    fill(&mut rig, "d", 0..2000);
    rig.pass(12_000);
    rig.shard('d').leader.set_memory(1000);
    rig.pass(100);
    assert!(rig.report('d').cached_bytes <= 1000);
}
