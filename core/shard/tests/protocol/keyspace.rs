//! Which keys exist: expiry, counting and listing, while the engine is slow or behind.

use tallyport_model::{
    Blob,
    request::{Answer, Request},
    survey::{Cursor, Scope, Survey},
};

use crate::{
    rig::{Kind::*, Rig},
    script::key,
};

fn survey(rig: &mut Rig, scope: Scope) -> Survey {
    let ticket = rig.submit(Request::Survey(scope));
    let Answer::Survey(survey) = rig.wait_for_answer(ticket) else { panic!("it was refused") };
    survey
}

/// Every key that a whole scan proposes, with this many to a page.
fn scan(rig: &mut Rig, count: u32) -> Vec<Blob> {
    let (mut names, mut next) = (Vec::new(), Some(Cursor(0)));
    while let Some(from) = next {
        let page = survey(rig, Scope::Names { from, count });
        names.extend(page.names);
        next = page.next;
    }
    names
}

#[test]
fn a_key_is_gone_once_its_time_has_passed_though_no_sweep_has_found_it() {
    for (line, seen) in [("SET c 1", "nil"), ("ADD d 1", "1")] {
        let mut rig = Rig::new();
        let soon = rig.shard('d').clock.wall() + 100;
        assert_eq!(rig.run(&format!("SET d 7, EXPIRE d {soon}")), "ok");
        rig.shard('d').stalls.loads = true;
        rig.pass(50);
        assert_eq!(rig.run("GET d"), "7");
        rig.pass(100);
        assert_eq!([rig.run(line), rig.run("GET d")], ["ok", seen]);
    }
}

#[test]
fn the_count_of_keys_follows_creations_and_deletions_and_leaves_out_receipts() {
    let mut rig = Rig::new();
    for (line, count) in [("ID d9, SET d 1, SET d1.x 1", 5), ("DEL d, DEL e", 4), ("DEL d1.x", 3)] {
        assert_eq!(rig.run(line), "ok");
        rig.pass(50);
        assert_eq!(survey(&mut rig, Scope::Count).others, count, "{line}");
        rig.fail_over('d');
        assert_eq!(survey(&mut rig, Scope::Count).others, count, "{line}, after an election");
    }
}

#[test]
fn a_scan_finds_keys_that_the_engine_lacks_and_keys_whose_commit_is_unresolved() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET d1.x 1, SET d1.y 1, SET d2 1, SET d3 1"), "ok");
    rig.shard('d').stalls.engine = true;
    assert_eq!(rig.run("SET d4 1"), "ok");
    rig.delay(Resolve);
    assert_eq!(rig.run("SET d5 1, ADD a 1"), "ok");
    let mut expected = ["a", "b", "c", "d1", "d2", "d3", "d4", "d5"].map(key);
    expected.sort();
    for count in [1, 2, 100] {
        let mut found = scan(&mut rig, count);
        found.sort();
        assert_eq!(found, expected, "{count} to a page");
    }
    let Survey { names, others, .. } = survey(&mut rig, Scope::Count);
    assert_eq!((names, others), (vec![key("d5")], 7));
    rig.allow(Resolve);
}
