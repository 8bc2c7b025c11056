//! The line that a key's leader keeps when its lock is full.

use tallyport_model::request::Ticket;

use crate::harness::{Harness, Kind::*, WAITING};

/// It holds `b` alone, since its receipt makes `a` the anchor.
fn overwrite(harness: &mut Harness, n: usize) -> Ticket {
    harness.send(&format!("ID a{n}, SET a{n} 1, SET b {n}"))
}

/// No coordinator is told to anchor on `b`, and each turn of `b` lasts until [`end_turn`].
fn taking_turns() -> Harness {
    let mut harness = Harness::tuned(|it| it.shard.hot = u32::MAX);
    harness.delay(Decide);
    harness
}

fn end_turn(harness: &mut Harness) {
    harness.pass(10);
    let decide = harness.intercept(Decide);
    harness.delay(Decide);
    harness.deliver(&decide);
}

fn count(harness: &Harness, tickets: &[Ticket], answer: &str) -> usize {
    tickets.iter().filter(|&&it| harness.answer(it) == answer).count()
}

#[test]
fn the_requests_of_all_coordinators_are_served_in_order_and_few_hold_anything_meanwhile() {
    let mut harness = taking_turns();
    let mut tickets = Vec::new();
    for burst in [30, 1, 5, 1, 20] {
        harness.use_coordinator_ahead_by(0);
        for _ in 0..burst {
            tickets.push(overwrite(&mut harness, tickets.len()));
            harness.pass(1);
        }
    }
    for served in 1..=tickets.len() {
        assert!(harness.report('b').waiting <= 8);
        end_turn(&mut harness);
        assert_eq!(count(&harness, &tickets, "ok"), served);
        // One that was turned away has begun, and so is older than the two that wait in the lock.
        assert!(count(&harness, &tickets[..served], "ok") + 1 >= served, "in turn {served}");
    }
}

#[test]
fn a_line_that_cannot_be_served_in_time_refuses_promptly_and_then_ends() {
    let mut harness = taking_turns();
    let mut tickets = Vec::new();
    for turn in 0..200 {
        (0..5).for_each(|_| tickets.push(overwrite(&mut harness, tickets.len())));
        end_turn(&mut harness);
        assert!(turn < 100 || count(&harness, &tickets, WAITING) <= 5 * 6, "in turn {turn}");
    }
    assert_eq!(count(&harness, &tickets, "ok"), 200, "the key is never idle");
    assert!(harness.sent(Prepare) < 220, "those that were refused cost the shard nothing");
    harness.allow(Decide);
    harness.pass(1000);
    let first = overwrite(&mut harness, 1000);
    let messages = harness.sent(Other);
    let second = overwrite(&mut harness, 1001);
    assert_eq!((count(&harness, &[first, second], "ok"), harness.sent(Other)), (2, messages));
}

#[test]
fn a_line_survives_lost_messages_a_dead_coordinator_and_a_new_leader() {
    let faults: [fn(&mut Harness); 3] = [
        |harness| {
            harness.delay(Other);
            (0..12).for_each(|_| end_turn(harness));
            harness.intercept(Other);
        },
        |harness| {
            harness.use_coordinator_ahead_by(0);
            (100..110).for_each(|n| _ = overwrite(harness, n));
            harness.kill_coordinator();
        },
        |harness| drop(harness.fail_over('b')),
    ];
    for fault in faults {
        let mut harness = taking_turns();
        let mut tickets = Vec::from_iter((0..30).map(|n| overwrite(&mut harness, n)));
        fault(&mut harness);
        harness.pass(1);
        tickets.extend((30..40).map(|n| overwrite(&mut harness, n)));
        harness.allow(Decide);
        tickets.into_iter().for_each(|ticket| assert_eq!(harness.wait(ticket), "ok"));
    }
}

#[test]
fn a_line_for_one_field_holds_up_no_other_field_or_key() {
    let mut harness = taking_turns();
    (0..100).for_each(|n| _ = harness.send(&format!("ID a{n}, SET a{n} 1, SET b1.hot {n}")));
    harness.pass(5);
    assert_eq!((harness.report('b').open_intents, harness.report('b').waiting), (1, 8));
    harness.send("ID a100, SET a100 1, SET b1.cold 1");
    harness.send("ID a101, SET a101 1, SET b2 1");
    assert_eq!(harness.report('b').open_intents, 3);
}

#[test]
fn every_loser_of_a_race_is_answered_as_soon_as_the_winner_is() {
    let mut harness = taking_turns();
    let mut racers = Vec::new();
    for _ in 0..3 {
        harness.use_coordinator_ahead_by(0);
        // They all set out before any has been told of the crowd.
        harness.delay(Prepare);
        for n in racers.len()..racers.len() + 100 {
            racers.push(harness.send(&format!("ID a{n}, SET a{n} 1, IF b EQ 10, SET b sold")));
        }
    }
    harness.allow(Prepare);
    harness.pass(100);
    harness.allow(Decide);
    assert_eq!(["ok", "aborted: Guard"].map(|it| count(&harness, &racers, it)), [1, 299]);
}

#[test]
fn a_stalled_key_keeps_its_backlog_out_of_the_shard() {
    let mut harness = Harness::tuned(|it| it.shard.max_admitted = 20);
    let holder = harness.prepare("SET a 1, SET b 1");
    let adds = Vec::from_iter((0..200).map(|_| harness.send("ADD b 1")));
    harness.pass(400);
    assert_eq!((harness.report('b').waiting, &*harness.run("SET b2 1")), (20, "ok"));
    assert_eq!(harness.decide(&holder), "ok");
    harness.pass(30);
    assert_eq!(count(&harness, &adds, "ok"), 200);
}

#[test]
fn a_waiter_whose_shard_has_changed_its_rank_does_not_deadlock_with_those_who_have_heard() {
    const BOTH: &str = "SET b 1, SET c 1";
    let mut harness = Harness::new();
    (0..16).for_each(|_| assert_eq!(harness.run(BOTH), "ok"));
    let holder = harness.prepare(BOTH);
    let waiter = harness.send(BOTH);
    // Another key makes `b` the last to be locked, and only a second coordinator hears so.
    harness.use_coordinator_ahead_by(0);
    for _ in 0..2 {
        (0..400).for_each(|_| assert_eq!(harness.run("SET b2 1"), "ok"));
        (0..16).for_each(|_| assert_eq!(harness.run("SET c2 1"), "ok"));
        harness.pass(125);
    }
    harness.delay(Prepared);
    assert_eq!(harness.decide(&holder), "ok");
    let other = harness.send("SET b 2, SET b2 2, SET c 2, SET c2 2");
    harness.allow(Prepared);
    harness.pass(10);
    assert_eq!(count(&harness, &[holder.ticket, waiter, other], "ok"), 3);
}
