//! An attempt takes effect at most once, and an ID has one outcome, however late a message is.

use std::time::Duration;

use crate::rig::{Kind::*, Rig, TRANSFER, WAITING};

fn forgetful_rig() -> Rig {
    Rig::tuned(|tuning| tuning.shard.floor_lag = Duration::from_millis(10))
}

#[test]
fn a_prepare_that_comes_again_after_its_resolve_is_ignored() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.repeat(Prepare);
    rig.pass(100);
    rig.fail_over('b');
    rig.repeat(Prepare);
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_prepare_that_its_release_overtakes_takes_no_keys() {
    let mut rig = Rig::new();
    rig.delay(Prepare);
    let refused = rig.send("ADD a 1, ADD b 1, IF c GE 11");
    let prepares = rig.intercept(Prepare);
    rig.deliver(&prepares[1..]);
    assert_eq!(rig.answer(refused), "aborted: Guard");
    rig.deliver(&prepares[..1]);
    assert_eq!(rig.report('b').open_intents, 0);
}

#[test]
fn a_decide_that_comes_again_obeys_the_record() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.repeat(Decide);
    rig.fail_over('a');
    rig.repeat(Decide);
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_decide_that_comes_after_a_push_commits_nothing() {
    let mut rig = Rig::new();
    let transfer = rig.prepare(TRANSFER);
    rig.kill_coordinator();
    rig.pass(1500);
    rig.decide(&transfer);
    assert_eq!(rig.run("GET a, GET b"), "10 10");
}

#[test]
fn a_parked_decide_that_is_pushed_commits_nothing_on_waking() {
    let mut rig = Rig::new();
    let transfer = rig.prepare(TRANSFER);
    rig.kill_coordinator();
    rig.fail_over('a');
    rig.shard('a').stalls.loads = true;
    rig.decide(&transfer);
    rig.pass(1500);
    rig.shard('a').stalls.loads = false;
    assert_eq!(rig.run("GET a, GET b"), "10 10");
}

#[test]
fn a_refused_decide_stays_refused_when_its_guard_comes_true() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("IF a GE 11, ADD a -11"), "aborted: Guard");
    assert_eq!(rig.run("ADD a 5"), "ok");
    rig.repeat(Decide);
    assert_eq!(rig.run("GET a"), "15");
}

#[test]
fn an_anchor_refuses_a_decide_that_it_has_forgotten() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.pass(5000);
    assert_eq!(rig.report('a').records, 0);
    rig.repeat(Decide);
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_participant_refuses_a_prepare_that_it_has_forgotten() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.pass(5000);
    assert_eq!(rig.report('b').records, 0);
    rig.repeat(Prepare);
    rig.repeat(Resolve);
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_successor_keeps_the_floor() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.pass(5000);
    rig.fail_over('a');
    rig.repeat(Decide);
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn a_record_outlives_the_floor_until_every_participant_has_resolved() {
    let mut rig = forgetful_rig();
    rig.delay(Resolve);
    assert_eq!(rig.run(TRANSFER), "ok");
    assert_eq!(rig.run("SET a2 raises-the-floor"), "ok");
    rig.pass(1500);
    assert_eq!(rig.report('b').open_intents, 0, "a push has settled it");
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn too_old_leaves_a_coordinator_without_an_id_in_doubt() {
    let mut rig = forgetful_rig();
    rig.delay(Decided);
    let transfer = rig.send(TRANSFER);
    rig.intercept(Decided);
    assert_eq!(rig.wait(transfer), "Unknown");
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

/// Each try used to wait for the last one's intent, and so grow too old in its turn.
#[test]
fn an_attempt_that_is_too_old_does_not_make_the_next_one_so() {
    const SWAP: &str = "SET b shield, SET a a-long-sword";
    let mut rig = forgetful_rig();
    let late = rig.prepare(SWAP);
    assert_eq!(rig.run("SET a2 raises-the-floor"), "ok");
    rig.pass(50);
    assert_eq!(rig.decide(&late), "Unknown");
    let tries = (0..5).map(|_| {
        let swap = rig.send(SWAP);
        while rig.answer(swap) == WAITING {
            assert_eq!(rig.run("SET a2 raises-the-floor"), "ok");
            rig.pass(5);
        }
        rig.answer(swap)
    });
    assert_eq!(tries.collect::<Vec<_>>(), ["ok"; 5]);
}

#[test]
fn too_old_sends_a_coordinator_with_an_id_to_the_receipt() {
    let mut rig = forgetful_rig();
    rig.delay(Decided);
    let transfer = rig.send("ID b7, ADD a -1, ADD b 1");
    rig.intercept(Decided);
    assert_eq!(rig.wait(transfer), "ok");
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn too_old_aborts_an_intent_only_through_the_log() {
    let mut rig = forgetful_rig();
    rig.prepare(TRANSFER);
    rig.kill_coordinator();
    assert_eq!(rig.run("SET a2 raises-the-floor"), "ok");
    rig.pass(100);
    assert_eq!(rig.run("GET b2"), "nil");
    rig.shard('b').stalls.log = true;
    let read = rig.send("GET b");
    rig.pass(50);
    assert_eq!((rig.report('b').open_intents, &*rig.answer(read)), (0, WAITING));
    rig.shard('b').stalls.log = false;
    assert_eq!(rig.wait(read), "10");
}

#[test]
fn twins_with_one_id_take_effect_once_and_hear_the_same() {
    const LAST_COINS: &str = "ID c7, IF b GE 10, ADD b -10, ADD a 10";
    let mut rig = Rig::new();
    let first = rig.prepare(LAST_COINS);
    rig.use_coordinator_ahead_by(0);
    let twin = rig.send(LAST_COINS);
    assert_eq!(rig.decide(&first), "ok");
    assert_eq!(rig.wait(twin), "ok");
    assert_eq!(rig.run("ID c7, ADD b 1"), "IdReused");
    assert_eq!(rig.run("GET a, GET b"), "20 0");
}

#[test]
fn a_failed_guard_is_final_for_its_id() {
    let mut rig = Rig::new();
    let purchases = ["ID a7, IF a GE 11, ADD b 1", "ID c7, IF b GE 11, ADD a 1"];
    purchases.iter().for_each(|it| assert_eq!(rig.run(it), "aborted: Guard"));
    assert_eq!(rig.run("SET a 20, SET b 20"), "ok");
    purchases.iter().for_each(|it| assert_eq!(rig.run(it), "aborted: Guard"));
}

#[test]
fn asking_after_an_unknown_id_fences_it_for_ever() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("OUTCOME b7"), "aborted: Fenced");
    rig.fail_over('b');
    assert_eq!(rig.run("ID b7, ADD a 1"), "aborted: Fenced");
}

#[test]
fn a_fence_waits_for_an_attempt_that_has_claimed_the_id() {
    let mut rig = Rig::new();
    let transfer = rig.prepare("ID b7, ADD a -1, ADD b 1");
    let outcome = rig.send("OUTCOME b7");
    rig.pass(200);
    assert_eq!(rig.decide(&transfer), "ok");
    assert_eq!(rig.wait(outcome), "ok");
}

#[test]
fn a_deposed_leader_does_not_say_that_an_id_has_no_outcome_yet() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("PEEK b7"), "NoOutcome");
    let deposed = rig.fail_over('b');
    assert_eq!(rig.run("ID b7, ADD a -1, ADD b 1"), "ok");
    let successor = rig.route_to('b', deposed);
    let peek = rig.send("PEEK b7");
    rig.pass(50);
    rig.route_to('b', successor);
    assert_eq!(rig.wait(peek), "ok");
}
