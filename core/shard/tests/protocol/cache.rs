//! Memory is only a cache, however small it is and however slow the engine.

use std::ops::Range;

use crate::harness::{Harness, TRANSFER};

/// Sets these fields of a hash to 1.
pub fn fill(harness: &mut Harness, hash: &str, fields: Range<usize>) {
    let clauses: Vec<_> = fields.map(|field| format!("SET {hash}.{field} 1")).collect();
    assert_eq!(harness.run(&clauses.join(", ")), "ok");
}

#[test]
fn a_key_stays_in_memory_until_the_engine_has_its_last_write() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.engine = true;
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(2000);
    harness.shard('b').evict();
    assert_eq!(harness.run("GET b"), "11");
}

#[test]
fn an_evicted_keys_head_is_used_again_and_is_never_stale() {
    let mut harness = Harness::new();
    let keys = || (0..100).map(|it| format!("d{it}"));
    for round in 1..=3 {
        keys().for_each(|key| assert_eq!(harness.run(&format!("ADD {key} 1")), "ok"));
        harness.pass(2000);
        harness.shard('d').leader.set_memory(12_000);
        harness.pass(2000);
        assert!(harness.report('d').cached_bytes <= 12_000);
        let loaded = harness.shard('d').loaded_bytes;
        keys().for_each(|key| assert_eq!(harness.run(&format!("GET {key}")), round.to_string()));
        assert!(harness.shard('d').loaded_bytes - loaded < 500);
    }
}

#[test]
fn a_slow_load_does_not_replace_fields_that_were_written_meanwhile() {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..3);
    harness.fail_over('d');
    assert_eq!(harness.run("GET d.0, GET d.1"), "1 1");
    harness.shard('d').stalls.loads = true;
    let whole = harness.send("ALL d");
    assert_eq!(harness.run("SET d.0 2, DEL d.1"), "ok");
    harness.shard('d').stalls.loads = false;
    assert_eq!([harness.wait(whole), harness.run("GET d.0, GET d.1")], ["2-fields", "2 nil"]);
}

#[test]
fn a_busy_hash_sheds_fields_but_none_that_the_engine_is_behind_on() {
    for (change, seen) in [("SET d.0 2", "2"), ("DEL d.0", "nil")] {
        let mut harness = Harness::new();
        fill(&mut harness, "d", 0..2000);
        harness.shard('d').stalls.engine = true;
        assert_eq!(harness.run(change), "ok");
        harness.shard('d').evict();
        assert_eq!(harness.run("GET d.0"), seen);
    }
}

#[test]
fn a_hash_that_an_intent_pins_sheds_its_fields_and_commits_all_the_same() {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..2000);
    harness.pass(2000);
    let credit = harness.prepare("ADD d.7 1, ADD a -1");
    harness.shard('d').evict();
    assert!(harness.report('d').cached_bytes < 2000);
    assert_eq!([harness.decide(&credit), harness.run("GET d.7, ALL d")], ["ok", "2 2000-fields"]);
}

#[test]
fn two_hashes_that_overflow_the_cache_together_do_not_shed_each_other_for_ever() {
    let mut harness = Harness::new();
    fill(&mut harness, "d1", 0..2000);
    fill(&mut harness, "d2", 0..2000);
    harness.fail_over('d');
    harness.shard('d').leader.set_memory(0);
    assert_eq!(harness.run("ALL d1, ALL d2"), "2000-fields 2000-fields");
    assert_eq!(harness.run("DEL d1, DEL d2, ADD a 1"), "ok");
    assert_eq!(harness.run("ALL d1, ALL d2"), "0-fields 0-fields");
}

#[test]
fn one_field_of_a_large_hash_costs_a_small_entry_and_little_memory() {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..2000);
    harness.fail_over('d');
    assert_eq!(harness.run("ADD d.7 1"), "ok");
    assert!(harness.shard('d').log.concat().len() < 300 && harness.report('d').cached_bytes < 2000);
}

#[test]
fn a_flood_of_overwrites_does_not_fill_memory_with_old_versions() {
    let mut harness = Harness::new();
    harness.shard('a').leader.set_memory(0);
    for digit in 0..40 {
        assert_eq!(
            harness.run(&format!("SET a {}", (digit % 10).to_string().repeat(500_000))),
            "ok"
        );
    }
    harness.pass(50);
    assert!(harness.report('a').cached_bytes < 5 << 20);
}

#[test]
fn an_idle_leader_gives_memory_back_when_its_budget_shrinks() {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..2000);
    harness.pass(12_000);
    harness.shard('d').leader.set_memory(1000);
    harness.pass(100);
    assert!(harness.report('d').cached_bytes <= 1000);
}

#[test]
fn a_long_string_that_an_intent_pins_is_shed_and_its_commit_is_right_all_the_same() {
    let long = "7".repeat(20_000);
    for (clause, after) in [("GET d", &long[..]), ("SET d 1", "1"), ("DEL d", "nil")] {
        let mut harness = Harness::new();
        assert_eq!(harness.run(&format!("SET d {long}")), "ok");
        harness.pass(2000);
        let trade = harness.prepare(&format!("ADD a -1, {clause}"));
        harness.shard('d').evict();
        assert!(harness.report('d').cached_bytes < 2000);
        harness.decide(&trade);
        assert!(harness.run("GET d") == after);
    }
}

#[test]
fn the_old_versions_of_a_nodes_shards_share_one_bound_however_many_there_are() {
    let room = tallyport_shard::SharedRoom::default();
    let mut nodes_shards: Vec<_> =
        (0..32).map(|_| Harness::tuned(|tuning| tuning.shard.shared_room = room.clone())).collect();
    let mut kept = 0;
    for harness in &mut nodes_shards {
        harness.shard('a').leader.set_memory(100_000);
        for letter in ('a'..='z').map(String::from) {
            assert_eq!(harness.run(&format!("SET a1 {}", letter.repeat(150_000))), "ok");
        }
    }
    for harness in &mut nodes_shards {
        harness.pass(50);
        kept += harness.report('a').cached_bytes;
    }
    assert!((8 << 20..40 << 20).contains(&kept), "{kept}");
}
