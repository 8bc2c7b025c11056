//! Transactions that guard one key while they queue for others, which are hot.

use tallyport_model::request::Ticket;

use crate::{
    harness::{Harness, Kind::*, Pending, WAITING},
    hot::heat_up,
};

const CLAIM: &str = "IF d EQ free, SET d mine, SET b 2, SET c 2";
const LOST: &str = "aborted: Guard";

/// The prize has been taken, and whoever wants `b` and `c` must queue until the holder is decided.
fn after_the_race() -> (Harness, Pending) {
    let mut harness = Harness::tuned(|it| it.coordinator.max_window = 1);
    heat_up(&mut harness);
    assert_eq!(harness.run("SET d taken"), "ok");
    let holder = harness.prepare("SET b 1, SET c 1");
    (harness, holder)
}

fn count(harness: &Harness, tickets: &[Ticket], answer: &str) -> usize {
    tickets.iter().filter(|&&it| harness.answer(it) == answer).count()
}

#[test]
fn a_crowd_of_losers_needs_only_a_few_reads() {
    let (mut harness, holder) = after_the_race();
    let crowd: Vec<_> = (0..200).map(|_| harness.send(CLAIM)).collect();
    harness.pass(50);
    assert_eq!(count(&harness, &crowd, LOST), 200);
    assert!(harness.sent(Read) < 50, "there were {} reads", harness.sent(Read));
    assert_eq!(harness.decide(&holder), "ok");
}

#[test]
fn a_false_guard_fails_nobody_who_came_after_it_was_read() {
    let (mut harness, holder) = after_the_race();
    harness.delay(Reading);
    let early = harness.send(CLAIM);
    harness.pass(50);
    let verdict = harness.intercept(Reading);
    assert_eq!(harness.run("SET d free"), "ok");
    let late = harness.send(CLAIM);
    harness.deliver(&verdict);
    assert_eq!([harness.answer(early), harness.answer(late)], [LOST, WAITING]);
    assert_eq!(harness.decide(&holder), "ok");
    assert_eq!(harness.wait(late), "ok");
}

#[test]
fn a_false_guard_fails_nobody_who_has_another_or_who_first_makes_it_true() {
    for other in ["IF d EQ taken, SET b 2, SET c 2", "SET d free, IF d EQ free, SET b 2, SET c 2"] {
        let (mut harness, holder) = after_the_race();
        let (other, loser) = (harness.send(other), harness.send(CLAIM));
        harness.pass(50);
        assert_eq!([harness.answer(other), harness.answer(loser)], [WAITING, LOST]);
        assert_eq!(harness.decide(&holder), "ok");
        assert_eq!(harness.wait(other), "ok");
    }
}

#[test]
fn those_who_pile_up_on_the_first_key_do_not_turn_the_order_round() {
    let mut harness = Harness::new();
    heat_up(&mut harness);
    // Each takes its turn of `b`, and then loses, so `b` is wanted far more often than `c`.
    for _ in 0..100 {
        (0..40).for_each(|_| assert_eq!(harness.run("SET b 1, IF c1 EQ never, SET c 1"), LOST));
        assert_eq!(harness.run("SET b 1, SET c 1"), "ok");
        (0..2).for_each(|_| assert_eq!(harness.run("SET c 1"), "ok"));
        harness.pass(10);
    }
    let both = harness.prepare("SET b 2, SET c 2");
    assert_eq!(['b', 'c'].map(|shard| harness.report(shard).open_intents), [1, 0]);
    assert_eq!(harness.decide(&both), "ok");
}

#[test]
fn a_hot_key_that_is_only_raced_for_is_locked_before_one_that_is_overwritten() {
    let mut harness = Harness::new();
    for line in ["IF d GE 0, SET d 1, SET a1 1", "SET b 1, SET a1 1"] {
        (0..16).for_each(|_| assert_eq!(harness.run(line), "ok"));
    }
    let racer = harness.prepare("IF d EQ 1, SET d 2, SET b 2");
    assert_eq!(['d', 'b'].map(|shard| harness.report(shard).open_intents), [1, 0]);
    assert_eq!(harness.decide(&racer), "ok");
}

#[test]
fn room_is_not_given_again_while_its_request_is_taking_an_earlier_lock() {
    let mut harness = Harness::new();
    heat_up(&mut harness);
    // The prizes are fields of a hash that is hot and is only raced for, so it is locked first.
    let offer = |n| format!("IF d.{n} GE 0, SET d.{n} free, SET a1 1");
    (0..30).for_each(|n| assert_eq!(harness.run(&offer(n)), "ok"));
    harness.delay(Decide);
    let claim = |n| format!("IF d.{n} EQ free, SET d.{n} mine, SET b 2, GET b, SET c 2");
    let tickets: Vec<_> = (0..30).map(|n| harness.send(&claim(n))).collect();
    // All that wait in the lock have their turns, while the claims of the next go unanswered.
    harness.delay(Prepared);
    harness.allow(Decide);
    let mut held = Vec::new();
    for _ in 0..10 {
        let mut votes = harness.intercept(Prepared);
        held.extend(votes.extract_if(.., |vote| vote.involves('d')));
        harness.delay(Prepared);
        harness.deliver(&votes);
    }
    assert_eq!((count(&harness, &tickets, "ok"), held.len()), (9, 1));
    harness.allow(Prepared);
    harness.deliver(&held);
    tickets.into_iter().for_each(|ticket| assert_eq!(harness.wait(ticket), "ok"));
}
