//! Leaders and coordinators die, and shards lose their majorities.

use tallyport_model::request::Request;

use crate::{
    rig::{Kind::*, Rig, TRANSFER, WAITING},
    script,
};

#[test]
fn nobody_hears_of_a_commit_before_the_anchors_log_has_it() {
    let mut rig = Rig::new();
    rig.shard('a').stalls.log = true;
    let transfer = rig.send(TRANSFER);
    let read = rig.send("GET b");
    rig.pass(50);
    assert_eq!([rig.answer(transfer), rig.answer(read)], [WAITING; 2]);
    rig.kill_coordinator();
    rig.fail_over('a');
    assert_eq!(rig.run("GET a, GET b"), "10 10");
}

#[test]
fn a_participant_says_prepared_only_once_its_log_has_the_intent() {
    let mut rig = Rig::new();
    rig.shard('b').stalls.log = true;
    let transfer = rig.send(TRANSFER);
    rig.fail_over('b');
    assert_eq!(rig.wait(transfer), "ok");
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_participant_says_resolved_only_once_its_log_has_the_writes() {
    let mut rig = Rig::new();
    let transfer = rig.prepare(TRANSFER);
    rig.shard('b').stalls.log = true;
    assert_eq!(rig.decide(&transfer), "ok");
    rig.pass(5000);
    assert_eq!(rig.sent(Resolved), 0);
    rig.fail_over('b');
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_push_is_answered_only_once_the_log_has_the_abort() {
    let mut rig = Rig::new();
    let transfer = rig.prepare(TRANSFER);
    rig.kill_coordinator();
    rig.shard('a').stalls.log = true;
    rig.pass(1100);
    rig.fail_over('a');
    rig.decide(&transfer);
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_commit_is_finished_though_every_leader_and_the_coordinator_die() {
    let mut rig = Rig::new();
    rig.delay(Resolve);
    assert_eq!(rig.run("ID b7, ADD a -1, ADD b 1"), "ok");
    rig.intercept(Resolve);
    rig.kill_coordinator();
    rig.fail_over('a');
    rig.fail_over('b');
    rig.pass(100);
    assert_eq!(rig.report('b').open_intents, 0);
    assert_eq!([rig.run("GET a, GET b"), rig.run("OUTCOME b7")], ["9 11", "ok"]);
}

#[test]
fn a_dead_coordinators_attempt_is_settled_unasked_though_its_anchor_dies_too() {
    let mut rig = Rig::new();
    rig.prepare(TRANSFER);
    rig.kill_coordinator();
    rig.shard('a').cut_off();
    rig.pass(1500);
    rig.fail_over('a');
    rig.pass(500);
    assert_eq!(rig.report('b').open_intents, 0);
}

#[test]
fn a_transaction_for_a_lost_shard_takes_no_keys_on_the_others() {
    let mut rig = Rig::new();
    rig.shard('a').cut_off();
    rig.pass(1000);
    assert_eq!(rig.run(TRANSFER), "Unavailable");
    assert_eq!(rig.sent(Prepare), 0);
    assert_eq!([rig.run("GET a"), rig.run("ADD b 1, ADD c -1")], ["Unavailable", "ok"]);
}

#[test]
fn no_decide_goes_to_an_anchor_that_has_gone_quiet() {
    let mut rig = Rig::new();
    rig.shard('a').cut_off();
    rig.pass(400);
    rig.delay(Prepared);
    let transfer = rig.send(TRANSFER);
    rig.pass(150);
    rig.allow(Prepared);
    assert_eq!((rig.sent(Decide), rig.report('b').open_intents), (0, 0));
    assert_eq!(rig.wait(transfer), "Unavailable");
}

#[test]
fn no_decide_goes_to_an_anchor_that_lost_its_majority_a_moment_ago() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET a 10"), "ok");
    rig.shard('a').cut_off();
    let decides = rig.sent(Decide);
    rig.pass(10);
    let transfer = rig.send(TRANSFER);
    rig.pass(400);
    assert_eq!((rig.sent(Decide), rig.report('b').open_intents), (decides, 0));
    assert_eq!([rig.run("ADD b 1"), rig.wait(transfer)], ["ok", "Unavailable"]);
}

#[test]
fn keys_are_let_go_while_a_silent_participant_is_waited_for() {
    let mut rig = Rig::new();
    rig.shard('c').cut_off();
    let transfer = rig.send("ADD a -2, ADD b 1, ADD c 1");
    rig.pass(600);
    assert_eq!((rig.sent(Release), rig.report('b').open_intents), (2, 0));
    assert_eq!(rig.wait(transfer), "Unavailable");
}

#[test]
fn keys_held_for_a_lost_anchor_are_refused_at_once_and_the_rest_are_served() {
    let mut rig = Rig::new();
    rig.shard('a').cut_off();
    assert_eq!(rig.run(TRANSFER), "Unknown");
    rig.pass(500);
    let calls = ["GET b", "SET b 0", "SET b2 0"].map(|line| rig.send(line));
    assert_eq!(calls.map(|call| rig.answer(call)), ["Unavailable", "Unavailable", "ok"]);
}

/// `creation` commits, a watch on `d` begins, and `meanwhile` commits. Only then does a new leader
/// of `d` hear of the creation.
fn watch_across_an_election(rig: &mut Rig, creation: &str, meanwhile: &str) -> String {
    rig.delay(Resolve);
    assert_eq!([rig.run(creation), rig.run("GET c"), rig.run(meanwhile)], ["ok", "10", "ok"]);
    rig.fail_over('d');
    rig.allow(Resolve);
    rig.run("WATCH d, SET d 2")
}

#[test]
fn a_key_that_an_inherited_intent_creates_is_as_old_as_that_commit() {
    for creation in ["SET a 1, SET d 1", "SET a 1, SET d.sword 1"] {
        assert_eq!(watch_across_an_election(&mut Rig::new(), creation, "SET d2 1"), "ok");
    }
}

#[test]
fn unless_it_is_a_hash_that_was_emptied_meanwhile() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET d.shield 1"), "ok");
    let answer = watch_across_an_election(&mut rig, "SET a 1, SET d.sword 1", "DEL d.shield");
    assert_eq!(answer, "aborted: Watch");
}

#[test]
fn or_a_missing_hash_to_which_one_transaction_added_a_field_and_took_it_away() {
    let mut rig = Rig::new();
    let meanwhile = "SET d.shield 1, DEL d.shield";
    let answer = watch_across_an_election(&mut rig, "SET a 1, SET d.sword 1", meanwhile);
    assert_eq!(answer, "aborted: Watch");
}

#[test]
fn an_outcome_whose_fence_may_have_been_logged_does_not_claim_to_have_had_no_effect() {
    let mut rig = Rig::new();
    let outcome = rig.send("OUTCOME d1");
    rig.pass(20);
    rig.shard('d').stalls.log = true;
    assert_eq!(rig.wait(outcome), "Unknown");
}

#[test]
fn a_read_that_runs_out_of_time_behind_a_healthy_writer_blames_no_shard() {
    let mut rig = Rig::new();
    let begun = rig.now;
    rig.pass(1950);
    let transfer = rig.prepare(TRANSFER);
    rig.delay(Status);
    let request = Box::new(script::request("GET b", Default::default()));
    let read = rig.submit(Request::Sequel { begun, request });
    assert_eq!([rig.wait(read), rig.decide(&transfer)], ["Overloaded", "ok"]);
}
