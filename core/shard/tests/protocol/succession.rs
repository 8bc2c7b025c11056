//! An heir that has followed the log leads at once, however far behind its engine is.

use crate::{
    cache::fill,
    heir::Heir,
    rig::{Kind::*, Rig, TRANSFER},
};

#[test]
fn an_heir_serves_what_it_was_briefed_on_without_a_load() {
    let mut rig = Rig::new();
    fill(&mut rig, "b2", 0..3);
    let mut heir = Heir::of(rig.shard('b'));
    heir.begin_loads(rig.shard('b'));
    heir.finish_loads();
    assert_eq!(rig.run("ADD b 1, DEL b2.0"), "ok");
    rig.hand_over('b', heir);
    rig.shard('b').stalls.loads = true;
    let read = rig.send("GET b, ALL b2");
    assert_eq!(rig.answer(read), "11 2-fields");
}

#[test]
fn what_its_engine_lacks_stays_in_memory_before_and_after_the_election() {
    let mut rig = Rig::new();
    fill(&mut rig, "b2", 0..3);
    let mut heir = Heir::of(rig.shard('b'));
    heir.understudy.set_memory(0);
    assert_eq!(rig.run("ID b7, ADD b 1, DEL b2.0"), "ok");
    for _ in 0..3 {
        heir.follow(rig.shard('b'));
        rig.pass(1500);
        assert_eq!(rig.run("SET b3 1"), "ok");
    }
    rig.hand_over('b', heir);
    rig.pass(2000);
    rig.shard('b').evict();
    assert_eq!(rig.run("GET b, GET b2.0, ALL b2"), "11 nil 2-fields");
    assert_eq!([rig.run("ID b7, ADD b 1, DEL b2.0"), rig.run("GET b")], ["ok", "11"]);
}

#[test]
fn a_slow_load_replaces_nothing_that_the_log_has_brought_meanwhile() {
    for is_answered_before_the_election in [true, false] {
        let mut rig = Rig::new();
        fill(&mut rig, "b2", 0..3);
        assert_eq!(rig.run("SET b3 1"), "ok");
        let mut heir = Heir::of(rig.shard('b'));
        heir.begin_loads(rig.shard('b'));
        assert_eq!(rig.run("ADD b 1, DEL b2.0, SET b2.1 2, DEL b3"), "ok");
        heir.follow(rig.shard('b'));
        heir.store();
        if is_answered_before_the_election {
            heir.finish_loads();
        }
        rig.hand_over('b', heir);
        assert_eq!(rig.run("GET b, GET b2.0, GET b2.1, ALL b2, GET b3"), "11 nil 2 2-fields nil");
    }
}

#[test]
fn a_vast_hash_stays_deleted() {
    let mut rig = Rig::new();
    fill(&mut rig, "d", 0..2000);
    let heir = Heir::of(rig.shard('d'));
    assert_eq!(rig.run("DEL d, SET d.0 2"), "ok");
    rig.hand_over('d', heir);
    assert_eq!(rig.run("GET d.0, GET d.1, ALL d"), "2 nil 1-fields");
}

#[test]
fn a_watch_notices_a_key_that_came_and_went_during_the_rehearsal() {
    let mut rig = Rig::new();
    let heir = Heir::of(rig.shard('b'));
    assert_eq!([rig.run("GET b2"), rig.run("SET b2 1"), rig.run("DEL b2")], ["nil", "ok", "ok"]);
    rig.hand_over('b', heir);
    assert_eq!(rig.run("WATCH b2, SET b 0"), "aborted: Watch");
}

#[test]
fn intents_and_records_made_during_the_rehearsal_are_inherited() {
    let mut rig = Rig::new();
    let heirs = ['a', 'b'].map(|name| (name, Heir::of(rig.shard(name))));
    rig.delay(Resolve);
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.intercept(Resolve);
    heirs.into_iter().for_each(|(name, heir)| rig.hand_over(name, heir));
    rig.repeat(Decide);
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_new_leader_sends_again_only_the_resolves_that_may_be_owed() {
    let mut rig = Rig::new();
    (0..20).for_each(|_| assert_eq!(rig.run(TRANSFER), "ok"));
    rig.pass(50);
    rig.delay(Resolve);
    assert_eq!([rig.run(TRANSFER), rig.run("SET a2 1")], ["ok", "ok"]);
    rig.intercept(Resolve);
    let before = rig.sent(Resolve);
    rig.fail_over('a');
    rig.pass(100);
    assert_eq!((rig.sent(Resolve) - before, rig.report('b').open_intents), (1, 0));
    rig.repeat(Resolved);
}

#[test]
fn a_new_leader_collects_the_pages_that_it_inherits_a_few_at_a_time() {
    let mut rig = Rig::new();
    (0..200).for_each(|_| assert_eq!(rig.run("ADD b 1"), "ok"));
    rig.fail_over('b');
    for _ in 0..4000 {
        let before = rig.report('b').records;
        rig.pass(1);
        assert!(before - rig.report('b').records <= 20);
    }
    assert_eq!(rig.report('b').records, 0);
}
