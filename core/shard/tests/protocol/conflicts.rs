//! Who waits for whom: guards and watches, wound-wait, shared adds, and the fields of a hash.

use crate::harness::{Harness, Kind::*, WAITING};

#[test]
fn a_key_that_is_only_guarded_or_watched_is_held_too() {
    for condition in ["IF b EQ 10", "WATCH b"] {
        let mut harness = Harness::new();
        assert_eq!(harness.run("GET b"), "10");
        let first = harness.prepare(&format!("{condition}, SET a 0"));
        let second = harness.send("SET b 0");
        assert_eq!(harness.answer(second), WAITING);
        assert_eq!(harness.decide(&first), "ok");
        assert_eq!(harness.wait(second), "ok");
    }
}

#[test]
fn guards_share_a_key_and_keep_no_reader_waiting() {
    let mut harness = Harness::new();
    let first = harness.prepare("IF b EQ 10, SET a 0");
    let second = harness.prepare("IF b EQ 10, SET a2 0");
    let read = harness.send("GET b");
    assert_eq!(
        [harness.answer(read), harness.decide(&second), harness.decide(&first)],
        ["10", "ok", "ok"]
    );
}

#[test]
fn a_watch_notices_a_key_that_came_and_went_though_nothing_of_it_is_left() {
    let ways_to_forget: [fn(&mut Harness); 3] =
        [|_| (), |harness| harness.shard('d').evict(), |harness| drop(harness.fail_over('d'))];
    for forget in ways_to_forget {
        let mut harness = Harness::new();
        assert_eq!(harness.run("GET d"), "nil");
        assert_eq!([harness.run("SET d 1"), harness.run("DEL d")], ["ok", "ok"]);
        harness.pass(2000);
        forget(&mut harness);
        assert_eq!(harness.run("WATCH d, SET a 0"), "aborted: Watch");
    }
}

#[test]
fn steps_worked_out_from_a_key_that_has_changed_since_do_not_fail_but_are_outdated() {
    for id in ["", "ID a7, "] {
        let mut harness = Harness::new();
        let derived = format!("{id}UNCHANGED a, SET b.field 1");
        assert_eq!([harness.run("GET a"), harness.run("SET a 11")], ["10", "ok"]);
        assert_eq!(harness.run(&derived), "Outdated");
        assert_eq!([harness.run("GET a"), harness.run(&derived)], ["11", "aborted: WrongType"]);
    }
}

#[test]
fn a_deposed_leader_fails_no_guard() {
    let mut harness = Harness::new();
    let deposed = harness.fail_over('b');
    assert_eq!(harness.run("SET b 11"), "ok");
    let successor = harness.route_to('b', deposed);
    let guarded = harness.send("IF b GE 11, ADD a 1");
    harness.pass(50);
    harness.route_to('b', successor);
    assert_eq!(harness.wait(guarded), "ok");
}

#[test]
fn no_guard_fails_on_a_write_that_may_yet_be_lost() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.log = true;
    harness.send("SET b 0");
    harness.kill_coordinator();
    let guarded = harness.send("IF b GE 10, ADD a 1");
    harness.fail_over('b');
    assert_eq!(harness.wait(guarded), "ok");
}

#[test]
fn a_younger_writer_waits_and_wounds_nobody() {
    let mut harness = Harness::new();
    let older = harness.prepare("SET a 1, SET b 1");
    let younger = harness.send("SET b 2");
    harness.pass(200);
    assert_eq!((harness.sent(Push) + harness.sent(Wound), &*harness.answer(younger)), (0, WAITING));
    assert_eq!([harness.decide(&older), harness.answer(younger)], ["ok", "ok"]);
    assert_eq!(harness.run("GET b"), "2");
}

#[test]
fn of_two_that_each_hold_what_the_other_wants_the_older_goes_first() {
    let mut harness = Harness::new();
    harness.delay(Prepare);
    let older = harness.send("SET a older, SET b older, SET c older");
    let younger = harness.send("SET a younger, SET b younger, SET c younger");
    let prepares = harness.intercept(Prepare);
    harness.deliver(&[0, 3, 1, 2].map(|place| prepares[place].clone()));
    assert_eq!(
        harness.sent(Push) + harness.sent(Wound),
        0,
        "a younger holder gets a moment's grace"
    );
    harness.pass(50);
    assert_eq!([harness.answer(older), harness.answer(younger)], ["ok", "ok"]);
    assert_eq!(harness.run("GET a, GET b, GET c"), "younger younger younger");
}

#[test]
fn an_older_writer_lets_younger_holders_finish_unless_they_wait() {
    let mut harness = Harness::new();
    harness.delay(Decide);
    let older = harness.send("SET b 0");
    let decide = harness.intercept(Decide);
    harness.delay(Prepared);
    let holders = [(); 20].map(|()| harness.send("ADD a 1, ADD b 1"));
    harness.deliver(&decide);
    harness.pass(50);
    harness.allow(Prepared);
    assert!(holders.into_iter().chain([older]).all(|ticket| harness.answer(ticket) == "ok"));
    assert_eq!([Wound, Prepare, Release, Push].map(|kind| harness.sent(kind)), [20, 20, 0, 0]);
}

#[test]
fn a_deadlock_through_a_waiting_decide_ends_with_the_younger_giving_way() {
    let mut harness = Harness::new();
    harness.delay(Prepare);
    let older = harness.send("SET a older, SET c older, SET b older");
    let prepares = harness.intercept(Prepare);
    // Its anchor is `b`, which has the most to log.
    let younger = harness.prepare("SET b the-younger-one, SET c younger");
    harness.deliver(&prepares);
    harness.decide(&younger);
    harness.pass(5);
    assert_eq!([harness.answer(older), harness.answer(younger.ticket)], ["ok", "ok"]);
    assert_eq!(harness.run("GET b, GET c"), "the-younger-one younger");
}

#[test]
fn a_younger_attempt_that_joins_a_group_past_an_older_waiter_gives_way_to_it() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.hot = u32::MAX);
    let holder = harness.prepare("SET a 1, SET b 0");
    let first_adder = harness.send("SET a1 1, ADD b 1");
    // This one takes `c` and waits for `b`. The joiner waits for both.
    let older = harness.send("SET a2 1, SET b 5, SET c 5");
    let joiner = harness.send("SET a3 1, ADD b 1, SET c 6");
    harness.pass(10);
    assert_eq!([harness.decide(&holder), harness.answer(first_adder)], ["ok", "ok"]);
    harness.pass(5);
    assert_eq!([harness.answer(older), harness.answer(joiner)], ["ok", "ok"]);
    assert_eq!(harness.run("GET b, GET c"), "6 6");
}

#[test]
fn a_false_guard_is_refused_at_once_whatever_else_is_locked() {
    // The guard is on the locked key's shard, on the anchor, and on another participant.
    for guard in ["IF b2 EQ 1", "IF a EQ 1", "IF c EQ 1"] {
        let mut harness = Harness::new();
        let holder = harness.prepare("SET a2 1, SET b 1");
        let loser = harness.send(&format!("ID a7, {guard}, SET a3 2, SET b 2"));
        harness.pass(2);
        assert_eq!([harness.answer(loser), harness.decide(&holder)], ["aborted: Guard", "ok"]);
    }
}

#[test]
fn a_guard_on_a_locked_key_waits_for_the_write_that_may_make_it_true() {
    let mut harness = Harness::new();
    harness.delay(Resolve);
    assert_eq!(harness.run("SET a 1, SET b 1"), "ok");
    let guarded = harness.send("IF b EQ 1, SET b 2");
    harness.allow(Resolve);
    assert_eq!(harness.wait(guarded), "ok");
}

#[test]
fn trying_a_guard_early_proves_nothing_while_an_intent_may_have_made_it_true() {
    let mut harness = Harness::new();
    let holder = harness.prepare("SET a2 1, SET c 1");
    harness.delay(Resolve);
    assert_eq!(harness.run("SET a 1, SET d 1"), "ok");
    // Its anchor is `d`.
    let waiter =
        harness.send("IF d EQ 1, SET d a-value-long-enough-to-make-this-the-anchor, SET c 2");
    harness.pass(50);
    assert_eq!(
        (&*harness.answer(waiter), harness.sent(Read) > 0, harness.sent(CheckStatus)),
        (WAITING, true, 0)
    );
    harness.allow(Resolve);
    assert_eq!([harness.decide(&holder), harness.wait(waiter)], ["ok", "ok"]);
}

#[test]
fn a_guard_that_its_own_transaction_makes_true_is_not_tried_early() {
    let mut harness = Harness::new();
    let holder = harness.prepare("SET a2 1, SET b 1");
    let waiter = harness.send("SET a 5, IF a EQ 5, SET b 2");
    harness.pass(50);
    assert_eq!([harness.decide(&holder), harness.wait(waiter)], ["ok", "ok"]);
}

#[test]
fn a_stream_of_sharers_does_not_starve_an_older_writer() {
    let mut harness = Harness::new();
    let holder = harness.prepare("ADD a 1, ADD b 1");
    let (writer, sharer) = (harness.send("SET b 100"), harness.send("ADD a2 1, ADD b 1"));
    assert_eq!(harness.answer(sharer), WAITING);
    assert_eq!(
        [harness.decide(&holder), harness.answer(writer), harness.answer(sharer)],
        ["ok"; 3]
    );
    assert_eq!(harness.run("GET b"), "101");
}

#[test]
fn a_waiter_that_gives_up_lets_those_behind_it_through() {
    let mut harness =
        Harness::tuned(|it| it.coordinator.deadline = std::time::Duration::from_millis(300));
    harness.prepare("SET a 1, SET b 1");
    harness.send("SET b 2, SET b2 2");
    harness.kill_coordinator();
    harness.pass(200);
    let behind = harness.send("SET a2 1, SET b2 3");
    assert_eq!(harness.answer(behind), WAITING);
    harness.pass(150);
    assert_eq!(harness.answer(behind), "ok");
}

#[test]
fn buyers_share_the_stock_and_the_last_unit_is_neither_oversold_nor_falsely_sold_out() {
    const BUY: &str = "IF b GE 1, ADD b -1, ADD a 1";
    let mut harness = Harness::new();
    let abandoned = harness.prepare(BUY);
    harness.kill_coordinator();
    let buyers: Vec<_> = (0..9).map(|_| harness.prepare(BUY)).collect();
    let (eleventh, twelfth) = (harness.send(BUY), harness.send(BUY));
    buyers.iter().for_each(|buyer| assert_eq!(harness.decide(buyer), "ok"));
    assert_eq!([harness.wait(eleventh), harness.wait(twelfth)], ["ok", "aborted: Guard"]);
    harness.decide(&abandoned);
    assert_eq!(harness.run("GET a, GET b"), "20 0");
}

#[test]
fn an_add_waits_rather_than_break_a_pending_guard() {
    // First as a participant, and then as the anchor.
    for debit in ["ADD b -1, ADD a2 1", "ADD b -1"] {
        let mut harness = Harness::new();
        let guarded = harness.prepare("IF b GE 10, ADD b -10, ADD a 10");
        let debit = harness.send(debit);
        assert_eq!(harness.answer(debit), WAITING);
        assert_eq!([harness.decide(&guarded), harness.answer(debit)], ["ok", "ok"]);
    }
}

#[test]
fn shared_adds_cannot_overflow_between_them() {
    let mut harness = Harness::new();
    let half = format!("ADD a 1, ADD b {}", i64::MAX / 2);
    let first = harness.prepare(&half);
    let second = harness.send(&half);
    assert_eq!([harness.decide(&first), harness.wait(second)], ["ok", "aborted: Overflow"]);
}

#[test]
fn different_fields_do_not_conflict_but_the_whole_hash_does() {
    let mut harness = Harness::new();
    let sword = harness.prepare("SET d.sword 1, ADD a 1");
    let (shield, read) = (harness.send("SET d.shield 1"), harness.send("GET d.shield"));
    assert_eq!([harness.answer(shield), harness.answer(read)], ["ok", "1"]);
    let whole = harness.send("DEL d");
    assert_eq!(harness.answer(whole), WAITING);
    assert_eq!([harness.decide(&sword), harness.answer(whole)], ["ok", "ok"]);
    assert_eq!(harness.run("ALL d"), "0-fields");
}

#[test]
fn a_hot_key_becomes_the_anchor_and_takes_no_more_intents() {
    let mut harness = Harness::new();
    (0..50).for_each(|_| assert_eq!(harness.run("SET a2 1, SET b 1"), "ok"));
    harness.use_coordinator_ahead_by(0);
    assert_eq!(harness.run("SET a3 1, SET b 2"), "ok");
    let before = harness.report('b').counters.prepares;
    assert_eq!(harness.run("SET a4 1, SET b 3"), "ok");
    assert_eq!(harness.report('b').counters.prepares, before);
}

/// Deleting the last field ends the expiry too, so it matters which of the two comes first.
#[test]
fn the_fields_of_an_expiring_hash_take_turns() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET bag.sword 1, EXPIRE bag"), "ok");
    let removal = harness.prepare("ADD a 1, DEL bag.sword");
    let addition = harness.send("SET bag.shield 1");
    assert_eq!(harness.report('b').waiting, 1);
    assert_eq!([harness.decide(&removal), harness.wait(addition)], ["ok", "ok"]);
    assert_eq!(harness.run("ALL bag, TTL bag"), "1-fields integer(-1)");
}

#[test]
fn a_write_to_an_expiring_hash_waits_for_an_inherited_removal() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET bag.sword 1, EXPIRE bag"), "ok");
    let removal = harness.prepare("ADD a 1, DEL bag.sword");
    harness.fail_over('b');
    let addition = harness.send("SET bag.shield 1");
    assert_eq!(harness.report('b').waiting, 1);
    assert_eq!([harness.decide(&removal), harness.wait(addition)], ["ok", "ok"]);
    assert_eq!(harness.run("ALL bag, TTL bag"), "1-fields integer(-1)");
}

#[test]
fn writes_that_remove_nothing_share_an_expiring_hash_and_keep_its_expiry() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET bag.gold 1, EXPIRE bag 99999999999999"), "ok");
    let lines = ["ADD a 1, ADD bag.gold 1", "ADD a 1, ADD bag.gold 2", "ADD a 1, SET bag.sword 1"];
    let writes = lines.map(|line| harness.prepare(line));
    let removal = harness.send("DEL bag.gold");
    assert_eq!(harness.answer(removal), WAITING);
    writes.iter().rev().for_each(|write| assert_eq!(harness.decide(write), "ok"));
    assert_eq!(harness.wait(removal), "ok");
    assert_eq!(harness.run("ALL bag, TTL bag"), "1-fields integer(99999999999999)");
    assert_eq!(harness.run("DEL bag"), "ok");
}

#[test]
fn a_watch_that_has_failed_on_one_shard_explains_a_failure_on_another() {
    let mut harness = Harness::new();
    assert_eq!([harness.run("SET a 1, SET b word"), harness.run("GET a")], ["ok", "1"]);
    assert_eq!(harness.run("WATCH a, ADD b 1"), "aborted: NotInteger");
    assert_eq!([harness.run("SET a 2"), harness.run("WATCH a, ADD b 1")], ["ok", "aborted: Watch"]);
}

#[test]
fn an_attempt_that_waited_long_for_a_lock_asks_its_anchor_and_does_not_start_again() {
    let mut harness = Harness::new();
    let holder = harness.prepare("SET c a-value-long-enough-to-make-this-the-anchor, SET b 1");
    let waiter = harness.send("SET a 1, SET b 2");
    harness.delay(Decide);
    harness.pass(600);
    harness.allow(Decide);
    assert_eq!([harness.wait(holder.ticket), harness.wait(waiter)], ["ok", "ok"]);
    assert_eq!(harness.sent(Prepare), 2);
}
