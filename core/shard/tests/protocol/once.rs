//! An attempt takes effect at most once, and an ID has one outcome, however late a message is.

use std::time::Duration;

use crate::harness::{Harness, Kind::*, Letter, TRANSFER, WAITING};

fn forgetful_harness() -> Harness {
    Harness::tuned(|tuning| tuning.shard.gc_delay = Duration::from_millis(10))
}

#[test]
fn a_prepare_that_comes_again_after_its_resolve_is_ignored() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.repeat(Prepare);
    harness.pass(100);
    harness.fail_over('b');
    harness.repeat(Prepare);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_prepare_that_its_release_overtakes_takes_no_keys() {
    let mut harness = Harness::new();
    harness.delay(Prepare);
    let refused = harness.send("ADD a 1, ADD b 1, IF c GE 11");
    let prepares = harness.intercept(Prepare);
    harness.deliver(&prepares[1..]);
    assert_eq!(harness.answer(refused), "aborted: Guard");
    harness.deliver(&prepares[..1]);
    assert_eq!(harness.report('b').open_intents, 0);
}

#[test]
fn a_decide_that_comes_again_obeys_the_record() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.repeat(Decide);
    harness.fail_over('a');
    harness.repeat(Decide);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_decide_that_comes_after_a_push_commits_nothing() {
    let mut harness = Harness::new();
    let transfer = harness.prepare(TRANSFER);
    harness.kill_coordinator();
    harness.pass(1500);
    harness.decide(&transfer);
    assert_eq!(harness.run("GET a, GET b"), "10 10");
}

#[test]
fn a_decide_that_has_waited_long_does_not_replace_a_later_write() {
    let max_attempt_age = tallyport_shard::Tuning::default().max_attempt_age;
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_attempt_age = max_attempt_age);
    let abandoned = harness.prepare("SET a 1");
    harness.kill_coordinator();
    harness.pass(30_000);
    assert_eq!(harness.run("SET a 2"), "ok");
    harness.decide(&abandoned);
    assert_eq!(harness.run("GET a"), "2");
}

#[test]
fn a_parked_decide_that_is_pushed_commits_nothing_on_waking() {
    let mut harness = Harness::new();
    let transfer = harness.prepare(TRANSFER);
    harness.kill_coordinator();
    harness.fail_over('a');
    harness.shard('a').stalls.loads = true;
    harness.decide(&transfer);
    harness.pass(1500);
    harness.shard('a').stalls.loads = false;
    assert_eq!(harness.run("GET a, GET b"), "10 10");
}

#[test]
fn a_refused_decide_stays_refused_when_its_guard_comes_true() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("IF a GE 11, ADD a -11"), "aborted: Guard");
    assert_eq!(harness.run("ADD a 5"), "ok");
    harness.repeat(Decide);
    assert_eq!(harness.run("GET a"), "15");
}

#[test]
fn an_anchor_refuses_a_decide_that_it_has_forgotten() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(5000);
    assert_eq!(harness.report('a').records, 0);
    harness.repeat(Decide);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_participant_refuses_a_prepare_that_it_has_forgotten() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(5000);
    assert_eq!(harness.report('b').records, 0);
    harness.repeat(Prepare);
    harness.repeat(Resolve);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_successor_keeps_the_gc_threshold() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(5000);
    harness.fail_over('a');
    harness.repeat(Decide);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn a_record_outlives_the_gc_threshold_until_every_participant_has_resolved() {
    let mut harness = forgetful_harness();
    harness.delay(Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    assert_eq!(harness.run("SET a2 raises-the-floor"), "ok");
    harness.pass(1500);
    assert_eq!(harness.report('b').open_intents, 0, "a push has settled it");
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn too_old_leaves_a_coordinator_without_an_id_in_doubt() {
    let mut harness = forgetful_harness();
    harness.delay(Decided);
    let transfer = harness.send(TRANSFER);
    harness.intercept(Decided);
    assert_eq!(harness.wait(transfer), "Unknown");
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

/// Each try used to wait for the last one's intent, and so grow too old in its turn.
#[test]
fn an_attempt_that_is_too_old_does_not_make_the_next_one_so() {
    const SWAP: &str = "SET b shield, SET a a-long-sword";
    let mut harness = forgetful_harness();
    let late = harness.prepare(SWAP);
    assert_eq!(harness.run("SET a2 raises-the-floor"), "ok");
    harness.pass(50);
    assert_eq!(harness.decide(&late), "Unknown");
    let tries = (0..5).map(|_| {
        let swap = harness.send(SWAP);
        while harness.answer(swap) == WAITING {
            assert_eq!(harness.run("SET a2 raises-the-floor"), "ok");
            harness.pass(5);
        }
        harness.answer(swap)
    });
    assert_eq!(tries.collect::<Vec<_>>(), ["ok"; 5]);
}

#[test]
fn too_old_sends_a_coordinator_with_an_id_to_the_receipt() {
    let mut harness = forgetful_harness();
    harness.delay(Decided);
    let transfer = harness.send("ID b7, ADD a -1, ADD b 1");
    harness.intercept(Decided);
    assert_eq!(harness.wait(transfer), "ok");
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn too_old_aborts_an_intent_only_through_the_log() {
    let mut harness = forgetful_harness();
    harness.prepare(TRANSFER);
    harness.kill_coordinator();
    assert_eq!(harness.run("SET a2 raises-the-floor"), "ok");
    harness.pass(100);
    assert_eq!(harness.run("GET b2"), "nil");
    harness.shard('b').stalls.log = true;
    let read = harness.send("GET b");
    harness.pass(50);
    assert_eq!((harness.report('b').open_intents, &*harness.answer(read)), (0, WAITING));
    harness.shard('b').stalls.log = false;
    assert_eq!(harness.wait(read), "10");
}

#[test]
fn twins_with_one_id_take_effect_once_and_hear_the_same() {
    const LAST_COINS: &str = "ID c7, IF b GE 10, ADD b -10, ADD a 10";
    let mut harness = Harness::new();
    let first = harness.prepare(LAST_COINS);
    harness.use_coordinator_ahead_by(0);
    let twin = harness.send(LAST_COINS);
    assert_eq!(harness.decide(&first), "ok");
    assert_eq!(harness.wait(twin), "ok");
    assert_eq!(harness.run("ID c7, ADD b 1"), "IdReused");
    assert_eq!(harness.run("GET a, GET b"), "20 0");
}

#[test]
fn a_failed_guard_is_final_for_its_id() {
    let mut harness = Harness::new();
    let purchases = ["ID a7, IF a GE 11, ADD b 1", "ID c7, IF b GE 11, ADD a 1"];
    purchases.iter().for_each(|it| assert_eq!(harness.run(it), "aborted: Guard"));
    assert_eq!(harness.run("SET a 20, SET b 20"), "ok");
    purchases.iter().for_each(|it| assert_eq!(harness.run(it), "aborted: Guard"));
}

#[test]
fn asking_after_an_unknown_id_fences_it_for_ever() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("OUTCOME b7"), "aborted: Fenced");
    harness.fail_over('b');
    assert_eq!(harness.run("ID b7, ADD a 1"), "aborted: Fenced");
}

#[test]
fn a_fence_waits_for_an_attempt_that_has_claimed_the_id() {
    let mut harness = Harness::new();
    let transfer = harness.prepare("ID b7, ADD a -1, ADD b 1");
    let outcome = harness.send("OUTCOME b7");
    harness.pass(200);
    assert_eq!(harness.decide(&transfer), "ok");
    assert_eq!(harness.wait(outcome), "ok");
}

#[test]
fn a_deposed_leader_does_not_say_that_an_id_has_no_outcome_yet() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("PEEK b7"), "NoOutcome");
    let deposed = harness.fail_over('b');
    assert_eq!(harness.run("ID b7, ADD a -1, ADD b 1"), "ok");
    let successor = harness.route_to('b', deposed);
    let peek = harness.send("PEEK b7");
    harness.pass(50);
    harness.route_to('b', successor);
    assert_eq!(harness.wait(peek), "ok");
}

/// Asks for an outcome, and has every fence that follows refused. Returns the answer and the fences.
fn refuse_fences(harness: &mut Harness) -> (String, Vec<Letter>) {
    let (outcome, mut fences) = (harness.send("OUTCOME b7"), Vec::new());
    while harness.answer(outcome) == WAITING {
        harness.delay(StoreOutcome);
        harness.pass(50);
        for fence in harness.intercept(StoreOutcome) {
            harness.refuse_as_busy(&fence);
            fences.push(fence);
        }
    }
    (harness.answer(outcome), fences)
}

#[test]
fn an_outcome_whose_fences_were_all_refused_has_had_no_effect_and_says_so() {
    let mut harness = Harness::new();
    let (answer, fences) = refuse_fences(&mut harness);
    assert_eq!(answer, "Overloaded");
    harness.fail_over('b');
    harness.deliver(&fences);
    assert_eq!(harness.run("ID b7, ADD a 1"), "ok");
}

#[test]
fn a_fence_that_was_stored_is_not_said_to_have_had_no_effect_by_a_busy_successor() {
    let mut harness = Harness::new();
    harness.delay(StoreOutcome);
    let outcome = harness.send("OUTCOME b7");
    while harness.sent(StoreOutcome) == 0 {
        harness.pass(1);
    }
    // The fence is stored, and its reply is lost with the leader.
    harness.delay(Other);
    harness.allow(StoreOutcome);
    harness.intercept(Other);
    harness.fail_over('b');
    while harness.answer(outcome) == WAITING {
        harness.delay(StoreOutcome);
        harness.pass(50);
        harness.intercept(StoreOutcome).iter().for_each(|fence| harness.refuse_as_busy(fence));
    }
    assert_eq!([harness.answer(outcome), harness.run("PEEK b7")], ["aborted: Fenced"; 2]);
}

#[test]
fn a_refused_fence_that_comes_again_after_its_record_is_gone_stores_nothing() {
    let mut harness = forgetful_harness();
    let (_, fences) = refuse_fences(&mut harness);
    harness.pass(3000);
    harness.deliver(&fences);
    assert_eq!(harness.run("ID b7, ADD a 1"), "ok");
}

#[test]
fn unanswered_resolves_and_pushes_are_sent_again_less_and_less_often() {
    let mut harness = Harness::new();
    harness.delay(Resolve);
    harness.delay(Push);
    assert_eq!(harness.run(TRANSFER), "ok");
    // Otherwise it would answer in the anchor's place.
    harness.kill_coordinator();
    harness.pass(5000);
    let sent = [harness.sent(Resolve), harness.sent(Push)];
    assert!(sent.iter().all(|count| (5..=10).contains(count)), "{sent:?}");
}

#[test]
fn an_outcome_that_is_asked_for_has_no_time_of_commit() {
    let mut harness = Harness::new();
    let answer = harness.run("ID b7, ADD a -1, ADD b 1");
    assert_eq!(harness.last_committed_at, harness.last_commit());
    assert_eq!(harness.run("OUTCOME b7"), answer);
    assert_eq!(harness.last_committed_at, tallyport_model::Timestamp(0));
}
