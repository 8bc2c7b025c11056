//! Leaders and coordinators die, and shards lose their majorities.

use tallyport_model::request::Request;

use crate::{
    harness::{Harness, Kind::*, TRANSFER, WAITING},
    script,
};

#[test]
fn nobody_hears_of_a_commit_before_the_anchors_log_has_it() {
    let mut harness = Harness::new();
    harness.shard('a').stalls.log = true;
    let transfer = harness.send(TRANSFER);
    let read = harness.send("GET b");
    harness.pass(50);
    assert_eq!([harness.answer(transfer), harness.answer(read)], [WAITING; 2]);
    harness.kill_coordinator();
    harness.fail_over('a');
    assert_eq!(harness.run("GET a, GET b"), "10 10");
}

#[test]
fn a_participant_says_prepared_only_once_its_log_has_the_intent() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.log = true;
    let transfer = harness.send(TRANSFER);
    harness.fail_over('b');
    assert_eq!(harness.wait(transfer), "ok");
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_participant_says_resolved_only_once_its_log_has_the_writes() {
    let mut harness = Harness::new();
    let transfer = harness.prepare(TRANSFER);
    harness.shard('b').stalls.log = true;
    assert_eq!(harness.decide(&transfer), "ok");
    harness.pass(5000);
    assert_eq!(harness.sent(Resolved), 0);
    harness.fail_over('b');
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_push_is_answered_only_once_the_log_has_the_abort() {
    let mut harness = Harness::new();
    let transfer = harness.prepare(TRANSFER);
    harness.kill_coordinator();
    harness.shard('a').stalls.log = true;
    harness.pass(1100);
    harness.fail_over('a');
    harness.decide(&transfer);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_commit_is_finished_though_every_leader_and_the_coordinator_die() {
    let mut harness = Harness::new();
    harness.delay(Resolve);
    assert_eq!(harness.run("ID b7, ADD a -1, ADD b 1"), "ok");
    harness.intercept(Resolve);
    harness.kill_coordinator();
    harness.fail_over('a');
    harness.fail_over('b');
    harness.pass(100);
    assert_eq!(harness.report('b').open_intents, 0);
    assert_eq!([harness.run("GET a, GET b"), harness.run("OUTCOME b7")], ["9 11", "ok"]);
}

#[test]
fn a_dead_coordinators_attempt_is_settled_unasked_though_its_anchor_dies_too() {
    let mut harness = Harness::new();
    harness.prepare(TRANSFER);
    harness.kill_coordinator();
    harness.shard('a').cut_off();
    harness.pass(1500);
    harness.fail_over('a');
    harness.pass(500);
    assert_eq!(harness.report('b').open_intents, 0);
}

#[test]
fn a_transaction_for_a_lost_shard_takes_no_keys_on_the_others() {
    let mut harness = Harness::new();
    harness.shard('a').cut_off();
    harness.pass(1000);
    assert_eq!(harness.run(TRANSFER), "Unavailable");
    assert_eq!(harness.sent(Prepare), 0);
    assert_eq!([harness.run("GET a"), harness.run("ADD b 1, ADD c -1")], ["Unavailable", "ok"]);
}

#[test]
fn no_decide_goes_to_an_anchor_that_has_gone_quiet() {
    let mut harness = Harness::new();
    harness.shard('a').cut_off();
    harness.pass(400);
    harness.delay(Prepared);
    let transfer = harness.send(TRANSFER);
    harness.pass(150);
    harness.allow(Prepared);
    assert_eq!((harness.sent(Decide), harness.report('b').open_intents), (0, 0));
    assert_eq!(harness.wait(transfer), "Unavailable");
}

#[test]
fn no_decide_goes_to_an_anchor_that_lost_its_majority_a_moment_ago() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET a 10"), "ok");
    harness.shard('a').cut_off();
    let decides = harness.sent(Decide);
    harness.pass(10);
    let transfer = harness.send(TRANSFER);
    harness.pass(400);
    assert_eq!((harness.sent(Decide), harness.report('b').open_intents), (decides, 0));
    assert_eq!([harness.run("ADD b 1"), harness.wait(transfer)], ["ok", "Unavailable"]);
}

#[test]
fn keys_are_let_go_while_a_silent_participant_is_waited_for() {
    let mut harness = Harness::new();
    harness.shard('c').cut_off();
    let transfer = harness.send("ADD a -2, ADD b 1, ADD c 1");
    harness.pass(600);
    assert_eq!((harness.sent(Release), harness.report('b').open_intents), (2, 0));
    assert_eq!(harness.wait(transfer), "Unavailable");
}

#[test]
fn keys_held_for_a_lost_anchor_are_refused_at_once_and_the_rest_are_served() {
    let mut harness = Harness::new();
    harness.shard('a').cut_off();
    assert_eq!(harness.run(TRANSFER), "Unknown");
    harness.pass(500);
    let calls = ["GET b", "SET b 0", "SET b2 0"].map(|line| harness.send(line));
    assert_eq!(
        calls.map(|request_id| harness.answer(request_id)),
        ["Unavailable", "Unavailable", "ok"]
    );
}

/// `creation` commits, a watch on `d` begins, and `meanwhile` commits. Only then does a new leader
/// of `d` hear of the creation.
fn watch_across_an_election(harness: &mut Harness, creation: &str, meanwhile: &str) -> String {
    harness.delay(Resolve);
    assert_eq!(
        [harness.run(creation), harness.run("GET c"), harness.run(meanwhile)],
        ["ok", "10", "ok"]
    );
    harness.fail_over('d');
    harness.allow(Resolve);
    harness.run("WATCH d, SET d 2")
}

#[test]
fn a_key_that_an_inherited_intent_creates_is_as_old_as_that_commit() {
    for creation in ["SET a 1, SET d 1", "SET a 1, SET d.sword 1"] {
        assert_eq!(watch_across_an_election(&mut Harness::new(), creation, "SET d2 1"), "ok");
    }
}

#[test]
fn unless_it_is_a_hash_that_was_emptied_meanwhile() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET d.shield 1"), "ok");
    let answer = watch_across_an_election(&mut harness, "SET a 1, SET d.sword 1", "DEL d.shield");
    assert_eq!(answer, "aborted: Watch");
}

#[test]
fn or_a_missing_hash_to_which_one_transaction_added_a_field_and_took_it_away() {
    let mut harness = Harness::new();
    let meanwhile = "SET d.shield 1, DEL d.shield";
    let answer = watch_across_an_election(&mut harness, "SET a 1, SET d.sword 1", meanwhile);
    assert_eq!(answer, "aborted: Watch");
}

#[test]
fn an_outcome_whose_fence_may_have_been_logged_does_not_claim_to_have_had_no_effect() {
    let mut harness = Harness::new();
    let outcome = harness.send("OUTCOME d1");
    harness.pass(20);
    harness.shard('d').stalls.log = true;
    assert_eq!(harness.wait(outcome), "Unknown");
}

#[test]
fn a_read_that_runs_out_of_time_behind_a_healthy_writer_blames_no_shard() {
    let mut harness = Harness::new();
    let begun = harness.now;
    harness.pass(1950);
    let transfer = harness.prepare(TRANSFER);
    harness.delay(Status);
    let request = Box::new(script::request("GET b", Default::default()));
    let read = harness.submit(Request::Continuation {
        begun,
        is_pipelined: false,
        is_low_priority: false,
        request,
    });
    assert_eq!([harness.wait(read), harness.decide(&transfer)], ["Overloaded", "ok"]);
}

#[test]
fn a_revoked_transaction_repeats_no_message_that_was_refused() {
    for refused in [Prepare, Decide] {
        let mut harness = Harness::new();
        let before = [harness.run("GET a"), harness.run("GET b")];
        harness.delay(refused);
        let transfer = harness.send(TRANSFER);
        assert!(!harness.intercept(refused).is_empty());
        harness.revoke_all();
        harness.pass(3000);
        assert!(![WAITING, "ok"].contains(&&*harness.answer(transfer)));
        assert_eq!([harness.run("GET a"), harness.run("GET b")], before);
    }
}
