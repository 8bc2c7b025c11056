//! A transferee that has followed the log leads at once, however far behind its engine is.

use crate::{
    cache::fill,
    harness::{Harness, Kind::*, TRANSFER},
    transferee::Transferee,
};

#[test]
fn an_transferee_serves_what_it_was_briefed_on_without_a_load() {
    let mut harness = Harness::new();
    fill(&mut harness, "b2", 0..3);
    let mut transferee = Transferee::of(harness.shard('b'));
    transferee.begin_loads(harness.shard('b'));
    transferee.finish_loads();
    assert_eq!(harness.run("ADD b 1, DEL b2.0"), "ok");
    harness.hand_over('b', transferee);
    harness.shard('b').stalls.loads = true;
    let read = harness.send("GET b, ALL b2");
    assert_eq!(harness.answer(read), "11 2-fields");
}

#[test]
fn what_its_engine_lacks_stays_in_memory_before_and_after_the_election() {
    let mut harness = Harness::new();
    fill(&mut harness, "b2", 0..3);
    let mut transferee = Transferee::of(harness.shard('b'));
    transferee.standby.set_memory(0);
    assert_eq!(harness.run("ID b7, ADD b 1, DEL b2.0"), "ok");
    for _ in 0..3 {
        transferee.follow(harness.shard('b'));
        harness.pass(1500);
        assert_eq!(harness.run("SET b3 1"), "ok");
    }
    harness.hand_over('b', transferee);
    harness.pass(2000);
    harness.shard('b').evict();
    assert_eq!(harness.run("GET b, GET b2.0, ALL b2"), "11 nil 2-fields");
    assert_eq!([harness.run("ID b7, ADD b 1, DEL b2.0"), harness.run("GET b")], ["ok", "11"]);
}

#[test]
fn a_slow_load_replaces_nothing_that_the_log_has_brought_meanwhile() {
    for is_answered_before_the_election in [true, false] {
        let mut harness = Harness::new();
        fill(&mut harness, "b2", 0..3);
        assert_eq!(harness.run("SET b3 1"), "ok");
        let mut transferee = Transferee::of(harness.shard('b'));
        transferee.begin_loads(harness.shard('b'));
        assert_eq!(harness.run("ADD b 1, DEL b2.0, SET b2.1 2, DEL b3"), "ok");
        transferee.follow(harness.shard('b'));
        transferee.store();
        if is_answered_before_the_election {
            transferee.finish_loads();
        }
        harness.hand_over('b', transferee);
        assert_eq!(
            harness.run("GET b, GET b2.0, GET b2.1, ALL b2, GET b3"),
            "11 nil 2 2-fields nil"
        );
    }
}

#[test]
fn a_huge_hash_stays_deleted() {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..2000);
    let transferee = Transferee::of(harness.shard('d'));
    assert_eq!(harness.run("DEL d, SET d.0 2"), "ok");
    harness.hand_over('d', transferee);
    assert_eq!(harness.run("GET d.0, GET d.1, ALL d"), "2 nil 1-fields");
}

#[test]
fn a_watch_notices_a_key_that_came_and_went_during_the_rehearsal() {
    let mut harness = Harness::new();
    let transferee = Transferee::of(harness.shard('b'));
    assert_eq!(
        [harness.run("GET b2"), harness.run("SET b2 1"), harness.run("DEL b2")],
        ["nil", "ok", "ok"]
    );
    harness.hand_over('b', transferee);
    assert_eq!(harness.run("WATCH b2, SET b 0"), "aborted: Watch");
}

#[test]
fn intents_and_records_made_during_the_rehearsal_are_inherited() {
    let mut harness = Harness::new();
    let transferees = ['a', 'b'].map(|name| (name, Transferee::of(harness.shard(name))));
    harness.delay(Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.intercept(Resolve);
    transferees.into_iter().for_each(|(name, transferee)| harness.hand_over(name, transferee));
    harness.repeat(Decide);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_new_leader_sends_again_only_the_resolves_that_may_be_owed() {
    let mut harness = Harness::new();
    (0..20).for_each(|_| assert_eq!(harness.run(TRANSFER), "ok"));
    harness.pass(50);
    harness.delay(Resolve);
    assert_eq!([harness.run(TRANSFER), harness.run("SET a2 1")], ["ok", "ok"]);
    harness.intercept(Resolve);
    let before = harness.sent(Resolve);
    harness.fail_over('a');
    harness.pass(100);
    assert_eq!((harness.sent(Resolve) - before, harness.report('b').open_intents), (1, 0));
    harness.repeat(Resolved);
}

#[test]
fn in_a_late_cluster_a_resolve_is_sent_again_only_after_the_grace() {
    let mut harness = Harness::tuned(|it| it.shard.grace = it.shard.resend * 2);
    harness.delay(Resolved);
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(500);
    assert_eq!(harness.sent(Resolve), 1);
    harness.pass(200);
    assert_eq!(harness.sent(Resolve), 2);
}

#[test]
fn a_new_leader_collects_the_pages_that_it_inherits_a_few_at_a_time() {
    let mut harness = Harness::new();
    (0..200).for_each(|_| assert_eq!(harness.run("ADD b 1"), "ok"));
    harness.fail_over('b');
    for _ in 0..4000 {
        let before = harness.report('b').records;
        harness.pass(1);
        assert!(before - harness.report('b').records <= 20);
    }
    assert_eq!(harness.report('b').records, 0);
}
