//! A delete takes space before it frees any, so full disks take no more than they can afford.

use tallyport_model::{
    history::HistoryRequest,
    rows::{Change, Changes},
};

use crate::{cache::fill, harness::Harness, history, shard::Shard};

fn set_disks(harness: &mut Harness, is_reclaiming: bool) {
    let Shard { leader, clock, .. } = harness.shard('b');
    leader.refuse_writes(true);
    leader.save_space(true, clock.now());
    leader.hold_deletes(is_reclaiming);
}

fn rows(harness: &mut Harness, prefix: u8) -> usize {
    harness.shard('b').rows.keys().filter(|name| name[0] == prefix).count()
}

#[test]
fn disks_that_are_reclaiming_hold_deletes_back_but_settle_and_read() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET a1 1, SET b1 1, SET b2 1"), "ok");
    let begun = harness.prepare("DEL a, DEL b2");
    set_disks(&mut harness, true);
    assert_eq!(harness.decide(&begun), "ok");
    assert_eq!(["DEL b1", "DEL a1, DEL b1"].map(|it| harness.run(it)), ["Overloaded"; 2]);
    assert_eq!(harness.run("GET a1, GET b1, GET b2"), "1 1 nil");
    set_disks(&mut harness, false);
    assert_eq!(harness.run("DEL a1, DEL b1"), "ok");
}

#[test]
fn no_key_expires_while_disks_are_reclaiming_and_none_that_is_overdue_is_seen() {
    let mut harness = Harness::new();
    let (end, before) = (harness.shard('b').clock.wall() + 1000, rows(&mut harness, 1));
    for key in ["b1", "b2"] {
        fill(&mut harness, key, 0..300);
        assert_eq!(harness.run(&format!("EXPIRE {key} {end}")), "ok");
    }
    set_disks(&mut harness, true);
    harness.pass(3000);
    assert_eq!([harness.run("GET b1.1"), harness.run("GET b")], ["Overloaded", "10"]);
    assert_eq!(rows(&mut harness, 1), before + 602);
    set_disks(&mut harness, false);
    harness.pass(1000);
    assert_eq!(rows(&mut harness, 1), before);
}

#[test]
fn outcomes_and_history_are_retired_only_once_disks_have_reclaimed() {
    let mut harness = Harness::new();
    history::ask(&mut harness, HistoryRequest::Configure(3600));
    assert_eq!(harness.run("ID b-00000000-0000-7000-8000-000000000000, ADD b 1"), "ok");
    harness.pass(1000);
    let kept = |harness: &mut Harness| [2, 4].map(|prefix| rows(harness, prefix) > 0);
    set_disks(&mut harness, true);
    history::ask(&mut harness, HistoryRequest::Configure(0));
    assert_eq!(harness.run("RETAIN 1"), "retains");
    harness.pass(20_000);
    assert_eq!(kept(&mut harness), [true; 2]);
    set_disks(&mut harness, false);
    harness.pass(20_000);
    assert_eq!(kept(&mut harness), [false; 2]);
    assert_eq!(harness.run("RETAIN 0"), "retains");
}

#[test]
fn a_full_shard_deletes_a_collection_by_one_change() {
    let mut harness = Harness::new();
    fill(&mut harness, "b1", 0..500);
    set_disks(&mut harness, false);
    let entries = harness.shard('b').log.len();
    assert_eq!(harness.run("DEL b1"), "ok");
    assert!(harness.shard('b').log[entries..].iter().map(|it| it.len()).sum::<usize>() < 500);
    harness.fail_over('b');
    assert_eq!(harness.run("SET b1.1 2"), "ok");
    assert_eq!(harness.run("GET b1.1, GET b1.2"), "2 nil");
}

#[test]
fn a_full_shard_puts_few_deletes_into_each_entry() {
    let mut harness = Harness::new();
    let (end, before) = (harness.shard('b').clock.wall() + 1000, rows(&mut harness, 1));
    for key in (0..200).map(|n| format!("b{n:0>2000}")) {
        assert_eq!(harness.run(&format!("SET {key} {:0>2000}, EXPIRE {key} {end}", 1)), "ok");
    }
    set_disks(&mut harness, false);
    let entries = harness.shard('b').log.len();
    harness.pass(5000);
    assert_eq!(rows(&mut harness, 1), before);
    let largest = harness.shard('b').log[entries..].iter().map(|it| it.len()).max().unwrap();
    assert!(largest < 128 << 10, "{largest}");
}

#[test]
fn a_full_shard_deletes_small_collections_by_one_change_each() {
    let mut harness = Harness::new();
    let keys: Vec<_> = (0..20).map(|n| format!("b{n:0>30}")).collect();
    keys.iter().for_each(|key| fill(&mut harness, key, 0..10));
    set_disks(&mut harness, false);
    let entries = harness.shard('b').log.len();
    assert_eq!(harness.run(&format!("DEL {}", keys.join(", DEL "))), "ok");
    let ranges = |entry: &[u8]| {
        Changes::decode(entry).filter(|it| matches!(it, Ok(Change::DeleteAll { .. }))).count()
    };
    assert_eq!(harness.shard('b').log[entries..].iter().map(|it| ranges(it)).sum::<usize>(), 20);
}

/// How many rows are left of 200 hashes, soon after they have all expired.
fn left_after_expiry(fields: usize, set_disks: impl Fn(&mut Harness)) -> usize {
    let mut harness = Harness::new();
    let (end, before) = (harness.shard('b').clock.wall() + 1000, rows(&mut harness, 1));
    for key in (0..200).map(|n| format!("b{n}")) {
        fill(&mut harness, &key, 0..fields);
        assert_eq!(harness.run(&format!("EXPIRE {key} {end}")), "ok");
    }
    set_disks(&mut harness);
    while rows(&mut harness, 1) == before + 200 * (fields + 1) {
        harness.pass(10);
    }
    harness.pass(20);
    let left = rows(&mut harness, 1) - before;
    harness.pass(30_000);
    assert_eq!(rows(&mut harness, 1), before, "the sweep has stalled");
    left
}

#[test]
fn a_disk_that_is_nearly_full_slows_only_an_expiry_that_logs_much() {
    let nearly_fill = |harness: &mut Harness| {
        let Shard { leader, clock, .. } = harness.shard('b');
        leader.save_space(true, clock.now());
    };
    // The smaller hashes are logged field by field, and the larger by one change each.
    assert!(left_after_expiry(100, nearly_fill) > 100 * 101);
    assert_eq!(left_after_expiry(500, nearly_fill), 0);
    assert_eq!(left_after_expiry(100, |_| {}), 0);
}

#[test]
fn a_full_shard_charges_an_expiry_only_for_what_it_logs() {
    assert_eq!(left_after_expiry(500, |harness| set_disks(harness, false)), 0);
}
