//! Which keys exist: expiry, counting and listing, while the engine is slow or behind.

use tallyport_model::{
    Blob, Slot,
    key_scan::{Cursor, KeyScan, Scope},
    request::{Answer, Request},
    step::{Op, Step},
};

use crate::{
    harness::{Harness, Kind::*},
    script::key,
    whole_keyspace,
};

pub fn key_scan(harness: &mut Harness, scope: Scope) -> KeyScan {
    let ticket = harness.submit(Request::KeyScan(scope));
    let Answer::KeyScan(key_scan) = harness.wait_for_answer(ticket) else {
        panic!("it was refused")
    };
    key_scan
}

/// Every key that a whole scan proposes, with this many to a page.
fn scan(harness: &mut Harness, count: u32) -> Vec<Blob> {
    let (mut names, mut next) = (Vec::new(), Some(Cursor(0)));
    while let Some(from) = next {
        let page = key_scan(harness, Scope::Names { from, count });
        names.extend(page.names);
        next = page.next;
    }
    names
}

#[test]
fn a_key_is_gone_once_its_time_has_passed_though_no_sweep_has_found_it() {
    for (line, seen) in [("SET c 1", "nil"), ("ADD d 1", "1")] {
        let mut harness = Harness::new();
        let soon = harness.shard('d').clock.wall() + 100;
        assert_eq!(harness.run(&format!("SET d 7, EXPIRE d {soon}")), "ok");
        harness.shard('d').stalls.loads = true;
        harness.pass(50);
        assert_eq!(harness.run("GET d"), "7");
        harness.pass(100);
        assert_eq!([harness.run(line), harness.run("GET d")], ["ok", seen]);
    }
}

/// An engine steps over the deleted rows in a range, of which each renewal of a lifetime leaves one.
#[test]
fn short_lifetimes_do_not_read_the_index_as_far_as_long_ones_which_still_end() {
    let mut harness = Harness::new();
    let began = harness.shard('d').clock.wall();
    let sessions = began + 12_000;
    assert_eq!(harness.run(&format!("SET d99 1, EXPIRE d99 {sessions}")), "ok");
    let has_row = |harness: &mut Harness, key: &[u8]| {
        harness.shard('d').committed_rows().keys().any(|name| name.ends_with(key))
    };
    harness.pass(200);
    harness.shard('d').ranges.clear();
    for lock in 0..10 {
        let soon = harness.shard('d').clock.wall() + 100;
        assert_eq!(harness.run(&format!("SET d{lock} 1, EXPIRE d{lock} {soon}")), "ok");
        harness.pass(300);
        assert!(!has_row(&mut harness, &key(&format!("d{lock}"))));
    }
    let session_rows = [&[3][..], &sessions.to_be_bytes()].concat();
    let ranges = std::mem::take(&mut harness.shard('d').ranges);
    let polls: Vec<_> = ranges.iter().filter(|range| *range.prefix == [3]).collect();
    assert!(polls.len() >= 10 && polls.iter().all(|range| range.ends_before(&session_rows)));

    let left = sessions - harness.shard('d').clock.wall();
    harness.pass(left as u64 - 100);
    assert!(has_row(&mut harness, &key("d99")));
    let polls = harness.shard('d').ranges.len();
    assert!(polls <= 8, "{polls} reads of the index while no key was due");
    harness.pass(400);
    assert!(!has_row(&mut harness, &key("d99")));
}

#[test]
fn no_write_shares_an_overdue_key_with_an_intent_that_is_stuck() {
    for (held, late, read) in [
        ("SET d.x 1", "SET d.y 5", "GET d.y"),
        ("ADD d 1", "ADD d 5", "GET d"),
        ("IF d GE 1", "IF d GE 1, SET e 5", "GET e"),
    ] {
        let mut harness = Harness::new();
        let soon = harness.shard('d').clock.wall() + 500;
        let name = held.split(' ').nth(1).expect("it names a key");
        assert_eq!(harness.run(&format!("SET {name} 7, EXPIRE d {soon}")), "ok");
        harness.prepare(&format!("ADD a 1, {held}"));
        harness.kill_coordinator();
        harness.delay(Push);
        harness.pass(5000);
        assert_eq!(harness.run(late), "Unavailable", "{late}");
        harness.allow(Push);
        harness.pass(500);
        assert_eq!(harness.run(read), "nil");
    }
}

#[test]
fn no_guard_fails_on_a_value_whose_expiry_waits_for_an_intent() {
    // The guard meets a lock, a counter in escrow, or the check of a transaction that waits elsewhere.
    for (held, late) in [
        ("IF d GE 1", "IF d GE 0, ADD d -1, IF d EQ -1"),
        ("ADD d 1", "ADD d -100, IF d GE -50"),
        ("IF a5 GE 1, SET e 1", "IF a5 GE 8, SET a6 1, SET e 2"),
    ] {
        let mut harness = Harness::new();
        let name = held.split(' ').nth(1).expect("it names a key");
        let soon = harness.shard('d').clock.wall() + 200;
        assert_eq!(harness.run(&format!("SET {name} 7, EXPIRE {name} {soon}")), "ok");
        harness.prepare(&format!("SET b {}, {held}", "x".repeat(3000)));
        harness.kill_coordinator();
        harness.delay(Push);
        harness.pass(400);
        let answer = harness.run(late);
        assert!(["Unavailable", "Overloaded"].contains(&answer.as_str()), "{late}: {answer}");
        harness.allow(Push);
        harness.pass(2000);
    }
}

#[test]
fn no_read_sees_a_key_whose_expiry_waits_for_an_intent() {
    for held in ["IF d GE 1", "ADD d 1"] {
        for (read, gone) in [("GET d", "nil"), ("GET c, GET d", "10 nil")] {
            for is_stuck in [false, true] {
                let mut harness = Harness::new();
                let soon = harness.shard('d').clock.wall() + 200;
                assert_eq!(harness.run(&format!("SET d 7, EXPIRE d {soon}")), "ok");
                harness.prepare(&format!("SET b {}, {held}", "x".repeat(3000)));
                harness.kill_coordinator();
                harness.delay(Push);
                harness.pass(if is_stuck { 5000 } else { 400 });
                let ticket = harness.send(read);
                harness.pass(if is_stuck { 3000 } else { 20 });
                harness.allow(Push);
                let expected = if is_stuck { "Unavailable" } else { gone };
                assert_eq!(harness.wait(ticket), expected, "{read} beside {held}");
                harness.pass(2000);
            }
        }
    }
}

#[test]
fn the_count_of_keys_follows_creations_and_deletions_and_leaves_out_receipts() {
    let mut harness = Harness::new();
    for (line, count) in [("ID d9, SET d 1, SET d1.x 1", 5), ("DEL d, DEL e", 4), ("DEL d1.x", 3)] {
        assert_eq!(harness.run(line), "ok");
        harness.pass(50);
        assert_eq!(whole_keyspace::count(&mut harness), count, "{line}");
        harness.fail_over('d');
        assert_eq!(whole_keyspace::count(&mut harness), count, "{line}, after an election");
    }
}

#[test]
fn a_scan_finds_keys_that_the_engine_lacks_and_keys_whose_commit_is_unresolved() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET d1.x 1, SET d1.y 1, SET d2 1, SET d3 1"), "ok");
    harness.shard('d').stalls.engine = true;
    assert_eq!(harness.run("SET d4 1"), "ok");
    harness.delay(Resolve);
    assert_eq!(harness.run("SET d5 1, ADD a 1"), "ok");
    let mut expected = ["a", "b", "c", "d1", "d2", "d3", "d4", "d5"].map(key);
    expected.sort();
    for count in [1, 2, 100] {
        let mut found = scan(&mut harness, count);
        found.sort();
        assert_eq!(found, expected, "{count} to a page");
    }
    assert_eq!(whole_keyspace::count(&mut harness), 8);
    harness.allow(Resolve);
}

/// The hash gains a field and then loses another, so it never ends. Its shard hears of them in the other order.
#[test]
fn a_scan_finds_a_hash_that_is_emptied_under_an_intent_before_the_engine_is_read() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET d.shield 1"), "ok");
    assert_eq!(harness.run("GET d.sword, GET d.shield"), "nil 1");
    harness.shard('d').stalls.loads = true;
    let from = Cursor::of(Slot::of(&key("d")), &key("d"));
    let scan = harness.submit(Request::KeyScan(Scope::Names { from, count: 10 }));
    harness.delay(Resolve);
    assert_eq!([harness.run("SET a 1, SET d.sword 1"), harness.run("DEL d.shield")], ["ok", "ok"]);

    // The engine gets to the scan's query only now.
    let shard = harness.shard('d');
    let [(_, found)] = &mut shard.loads[..] else { panic!("only the scan has asked") };
    found.retain(|row| shard.rows.contains_key(&row.name));
    shard.stalls.loads = false;
    let Answer::KeyScan(page) = harness.wait_for_answer(scan) else { panic!("it was refused") };
    assert_eq!(page.names, [key("d")]);
    harness.allow(Resolve);
}

#[test]
fn a_scan_gives_up_on_keys_that_were_made_to_share_a_cursor() {
    // The start of xxh3's own secret cancels it, so that the next eight bytes count for nothing.
    let tag = key("d").escape_ascii().to_string();
    let name = |number: u32| {
        let rest = format!("{number:08}{tag:.<112}");
        Blob::new(&[b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe", rest.as_bytes()].concat())
    };
    let from = Cursor::of(Slot::of(&key("d")), &name(0));
    let mut harness = Harness::new();
    for batch in 0..5 {
        let set = |number| {
            assert_eq!(Cursor::of(Slot::of(&name(number)), &name(number)), from);
            let op = Op::Set { field: None, value: "1".into() };
            Step { key: name(number), op, position: 1, answered: false }
        };
        let steps = (batch * 10_000..(batch + 1) * 10_000).map(set).collect();
        let ticket = harness.submit(Request::Write { steps, idempotency_key: None });
        assert!(matches!(harness.wait_for_answer(ticket), Answer::Final(_)));
        if batch == 0 {
            // A scan for a few has taken no room for so many, whether or not the engine has them.
            for _ in 0..2 {
                let few = key_scan(&mut harness, Scope::Names { from, count: 10 });
                assert_eq!((few.names.len(), few.next), (0, Some(from)));
                let many = key_scan(&mut harness, Scope::Names { from, count: 2048 });
                assert_eq!(many.names.len(), 10_000);
                harness.pass(50);
                harness.fail_over('d');
            }
        }
    }
    harness.pass(50);
    harness.fail_over('d');
    for count in [10, 2048, 10_000] {
        let page = key_scan(&mut harness, Scope::Names { from, count });
        assert_eq!((page.names.len(), page.next), (0, Some(from)));
    }
}
