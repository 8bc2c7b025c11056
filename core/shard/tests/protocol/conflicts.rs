//! Who waits for whom: guards and watches, wound-wait, shared adds, and the fields of a hash.

use crate::rig::{Kind::*, Rig, WAITING};

#[test]
fn a_key_that_is_only_guarded_or_watched_is_held_too() {
    for condition in ["IF b EQ 10", "WATCH b"] {
        let mut rig = Rig::new();
        assert_eq!(rig.run("GET b"), "10");
        let first = rig.prepare(&format!("{condition}, SET a 0"));
        let second = rig.send("SET b 0");
        assert_eq!(rig.answer(second), WAITING);
        assert_eq!(rig.decide(&first), "ok");
        assert_eq!(rig.wait(second), "ok");
    }
}

#[test]
fn guards_share_a_key_and_keep_no_reader_waiting() {
    let mut rig = Rig::new();
    let first = rig.prepare("IF b EQ 10, SET a 0");
    let second = rig.prepare("IF b EQ 10, SET a2 0");
    let read = rig.send("GET b");
    assert_eq!([rig.answer(read), rig.decide(&second), rig.decide(&first)], ["10", "ok", "ok"]);
}

#[test]
fn a_watch_notices_a_key_that_came_and_went_though_nothing_of_it_is_left() {
    let ways_to_forget: [fn(&mut Rig); 3] =
        [|_| (), |rig| rig.shard('d').evict(), |rig| drop(rig.fail_over('d'))];
    for forget in ways_to_forget {
        let mut rig = Rig::new();
        assert_eq!(rig.run("GET d"), "nil");
        assert_eq!([rig.run("SET d 1"), rig.run("DEL d")], ["ok", "ok"]);
        rig.pass(2000);
        forget(&mut rig);
        assert_eq!(rig.run("WATCH d, SET a 0"), "aborted: Watch");
    }
}

#[test]
fn steps_worked_out_from_a_key_that_has_changed_since_do_not_fail_but_are_outdated() {
    for id in ["", "ID a7, "] {
        let mut rig = Rig::new();
        let derived = format!("{id}UNCHANGED a, SET b.field 1");
        assert_eq!([rig.run("GET a"), rig.run("SET a 11")], ["10", "ok"]);
        assert_eq!(rig.run(&derived), "Outdated");
        assert_eq!([rig.run("GET a"), rig.run(&derived)], ["11", "aborted: WrongType"]);
    }
}

#[test]
fn a_deposed_leader_fails_no_guard() {
    let mut rig = Rig::new();
    let deposed = rig.fail_over('b');
    assert_eq!(rig.run("SET b 11"), "ok");
    let successor = rig.route_to('b', deposed);
    let guarded = rig.send("IF b GE 11, ADD a 1");
    rig.pass(50);
    rig.route_to('b', successor);
    assert_eq!(rig.wait(guarded), "ok");
}

#[test]
fn no_guard_fails_on_a_write_that_may_yet_be_lost() {
    let mut rig = Rig::new();
    rig.shard('b').stalls.log = true;
    rig.send("SET b 0");
    rig.kill_coordinator();
    let guarded = rig.send("IF b GE 10, ADD a 1");
    rig.fail_over('b');
    assert_eq!(rig.wait(guarded), "ok");
}

#[test]
fn a_younger_writer_waits_and_wounds_nobody() {
    let mut rig = Rig::new();
    let older = rig.prepare("SET a 1, SET b 1");
    let younger = rig.send("SET b 2");
    rig.pass(200);
    assert_eq!((rig.sent(Push) + rig.sent(Wound), &*rig.answer(younger)), (0, WAITING));
    assert_eq!([rig.decide(&older), rig.answer(younger)], ["ok", "ok"]);
    assert_eq!(rig.run("GET b"), "2");
}

#[test]
fn of_two_that_each_hold_what_the_other_wants_the_older_goes_first() {
    let mut rig = Rig::new();
    rig.delay(Prepare);
    let older = rig.send("SET a older, SET b older, SET c older");
    let younger = rig.send("SET a younger, SET b younger, SET c younger");
    let prepares = rig.intercept(Prepare);
    rig.deliver(&[0, 3, 1, 2].map(|place| prepares[place].clone()));
    assert_eq!(rig.sent(Push) + rig.sent(Wound), 0, "a younger holder gets a moment's grace");
    rig.pass(50);
    assert_eq!([rig.answer(older), rig.answer(younger)], ["ok", "ok"]);
    assert_eq!(rig.run("GET a, GET b, GET c"), "younger younger younger");
}

#[test]
fn an_older_writer_lets_younger_holders_finish_unless_they_wait() {
    let mut rig = Rig::new();
    rig.delay(Decide);
    let older = rig.send("SET b 0");
    let decide = rig.intercept(Decide);
    rig.delay(Prepared);
    let holders = [(); 20].map(|()| rig.send("ADD a 1, ADD b 1"));
    rig.deliver(&decide);
    rig.pass(50);
    rig.allow(Prepared);
    assert!(holders.into_iter().chain([older]).all(|ticket| rig.answer(ticket) == "ok"));
    assert_eq!([Wound, Prepare, Release, Push].map(|kind| rig.sent(kind)), [20, 20, 0, 0]);
}

#[test]
fn a_deadlock_through_a_waiting_decide_ends_with_the_younger_giving_way() {
    let mut rig = Rig::new();
    rig.delay(Prepare);
    let older = rig.send("SET a older, SET c older, SET b older");
    let prepares = rig.intercept(Prepare);
    // Its anchor is `b`, which has the most to log.
    let younger = rig.prepare("SET b the-younger-one, SET c younger");
    rig.deliver(&prepares);
    rig.decide(&younger);
    rig.pass(5);
    assert_eq!([rig.answer(older), rig.answer(younger.ticket)], ["ok", "ok"]);
    assert_eq!(rig.run("GET b, GET c"), "the-younger-one younger");
}

#[test]
fn a_younger_attempt_that_joins_a_group_past_an_older_waiter_gives_way_to_it() {
    let mut rig = Rig::tuned(|tuning| tuning.shard.hot = u32::MAX);
    let holder = rig.prepare("SET a 1, SET b 0");
    let first_adder = rig.send("SET a1 1, ADD b 1");
    // This one takes `c` and waits for `b`. The joiner waits for both.
    let older = rig.send("SET a2 1, SET b 5, SET c 5");
    let joiner = rig.send("SET a3 1, ADD b 1, SET c 6");
    rig.pass(10);
    assert_eq!([rig.decide(&holder), rig.answer(first_adder)], ["ok", "ok"]);
    rig.pass(5);
    assert_eq!([rig.answer(older), rig.answer(joiner)], ["ok", "ok"]);
    assert_eq!(rig.run("GET b, GET c"), "6 6");
}

#[test]
fn a_false_guard_is_refused_at_once_whatever_else_is_locked() {
    // The guard is on the locked key's shard, on the anchor, and on another participant.
    for guard in ["IF b2 EQ 1", "IF a EQ 1", "IF c EQ 1"] {
        let mut rig = Rig::new();
        let holder = rig.prepare("SET a2 1, SET b 1");
        let loser = rig.send(&format!("ID a7, {guard}, SET a3 2, SET b 2"));
        rig.pass(2);
        assert_eq!([rig.answer(loser), rig.decide(&holder)], ["aborted: Guard", "ok"]);
    }
}

#[test]
fn a_guard_on_a_locked_key_waits_for_the_write_that_may_make_it_true() {
    let mut rig = Rig::new();
    rig.delay(Resolve);
    assert_eq!(rig.run("SET a 1, SET b 1"), "ok");
    let guarded = rig.send("IF b EQ 1, SET b 2");
    rig.allow(Resolve);
    assert_eq!(rig.wait(guarded), "ok");
}

#[test]
fn trying_a_guard_early_proves_nothing_while_an_intent_may_have_made_it_true() {
    let mut rig = Rig::new();
    let holder = rig.prepare("SET a2 1, SET c 1");
    rig.delay(Resolve);
    assert_eq!(rig.run("SET a 1, SET d 1"), "ok");
    // Its anchor is `d`.
    let waiter = rig.send("IF d EQ 1, SET d a-value-long-enough-to-make-this-the-anchor, SET c 2");
    rig.pass(50);
    assert_eq!((&*rig.answer(waiter), rig.sent(Read) > 0, rig.sent(Lookup)), (WAITING, true, 0));
    rig.allow(Resolve);
    assert_eq!([rig.decide(&holder), rig.wait(waiter)], ["ok", "ok"]);
}

#[test]
fn a_guard_that_its_own_transaction_makes_true_is_not_tried_early() {
    let mut rig = Rig::new();
    let holder = rig.prepare("SET a2 1, SET b 1");
    let waiter = rig.send("SET a 5, IF a EQ 5, SET b 2");
    rig.pass(50);
    assert_eq!([rig.decide(&holder), rig.wait(waiter)], ["ok", "ok"]);
}

#[test]
fn a_stream_of_sharers_does_not_starve_an_older_writer() {
    let mut rig = Rig::new();
    let holder = rig.prepare("ADD a 1, ADD b 1");
    let (writer, sharer) = (rig.send("SET b 100"), rig.send("ADD a2 1, ADD b 1"));
    assert_eq!(rig.answer(sharer), WAITING);
    assert_eq!([rig.decide(&holder), rig.answer(writer), rig.answer(sharer)], ["ok"; 3]);
    assert_eq!(rig.run("GET b"), "101");
}

#[test]
fn a_waiter_that_gives_up_lets_those_behind_it_through() {
    let mut rig = Rig::tuned(|it| it.coordinator.deadline = std::time::Duration::from_millis(300));
    rig.prepare("SET a 1, SET b 1");
    rig.send("SET b 2, SET b2 2");
    rig.kill_coordinator();
    rig.pass(200);
    let behind = rig.send("SET a2 1, SET b2 3");
    assert_eq!(rig.answer(behind), WAITING);
    rig.pass(150);
    assert_eq!(rig.answer(behind), "ok");
}

#[test]
fn buyers_share_the_stock_and_the_last_unit_is_neither_oversold_nor_falsely_sold_out() {
    const BUY: &str = "IF b GE 1, ADD b -1, ADD a 1";
    let mut rig = Rig::new();
    let abandoned = rig.prepare(BUY);
    rig.kill_coordinator();
    let buyers: Vec<_> = (0..9).map(|_| rig.prepare(BUY)).collect();
    let (eleventh, twelfth) = (rig.send(BUY), rig.send(BUY));
    buyers.iter().for_each(|buyer| assert_eq!(rig.decide(buyer), "ok"));
    assert_eq!([rig.wait(eleventh), rig.wait(twelfth)], ["ok", "aborted: Guard"]);
    rig.decide(&abandoned);
    assert_eq!(rig.run("GET a, GET b"), "20 0");
}

#[test]
fn an_add_waits_rather_than_break_a_pending_guard() {
    // First as a participant, and then as the anchor.
    for debit in ["ADD b -1, ADD a2 1", "ADD b -1"] {
        let mut rig = Rig::new();
        let guarded = rig.prepare("IF b GE 10, ADD b -10, ADD a 10");
        let debit = rig.send(debit);
        assert_eq!(rig.answer(debit), WAITING);
        assert_eq!([rig.decide(&guarded), rig.answer(debit)], ["ok", "ok"]);
    }
}

#[test]
fn shared_adds_cannot_overflow_between_them() {
    let mut rig = Rig::new();
    let half = format!("ADD a 1, ADD b {}", i64::MAX / 2);
    let first = rig.prepare(&half);
    let second = rig.send(&half);
    assert_eq!([rig.decide(&first), rig.wait(second)], ["ok", "aborted: Overflow"]);
}

#[test]
fn different_fields_do_not_conflict_but_the_whole_hash_does() {
    let mut rig = Rig::new();
    let sword = rig.prepare("SET d.sword 1, ADD a 1");
    let (shield, read) = (rig.send("SET d.shield 1"), rig.send("GET d.shield"));
    assert_eq!([rig.answer(shield), rig.answer(read)], ["ok", "1"]);
    let whole = rig.send("DEL d");
    assert_eq!(rig.answer(whole), WAITING);
    assert_eq!([rig.decide(&sword), rig.answer(whole)], ["ok", "ok"]);
    assert_eq!(rig.run("ALL d"), "0-fields");
}

#[test]
fn a_hot_key_becomes_the_anchor_and_takes_no_more_intents() {
    let mut rig = Rig::new();
    (0..50).for_each(|_| assert_eq!(rig.run("SET a2 1, SET b 1"), "ok"));
    rig.use_coordinator_ahead_by(0);
    assert_eq!(rig.run("SET a3 1, SET b 2"), "ok");
    let before = rig.report('b').counters.prepares;
    assert_eq!(rig.run("SET a4 1, SET b 3"), "ok");
    assert_eq!(rig.report('b').counters.prepares, before);
}

/// Deleting the last field ends the expiry too, so it matters which of the two comes first.
#[test]
fn the_fields_of_an_expiring_hash_take_turns() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET bag.sword 1, EXPIRE bag"), "ok");
    let removal = rig.prepare("ADD a 1, DEL bag.sword");
    let addition = rig.send("SET bag.shield 1");
    assert_eq!(rig.report('b').waiting, 1);
    assert_eq!([rig.decide(&removal), rig.wait(addition)], ["ok", "ok"]);
    assert_eq!(rig.run("ALL bag, TTL bag"), "1-fields integer(-1)");
}

#[test]
fn a_write_to_an_expiring_hash_waits_for_an_inherited_removal() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET bag.sword 1, EXPIRE bag"), "ok");
    let removal = rig.prepare("ADD a 1, DEL bag.sword");
    rig.fail_over('b');
    let addition = rig.send("SET bag.shield 1");
    assert_eq!(rig.report('b').waiting, 1);
    assert_eq!([rig.decide(&removal), rig.wait(addition)], ["ok", "ok"]);
    assert_eq!(rig.run("ALL bag, TTL bag"), "1-fields integer(-1)");
}

#[test]
fn writes_that_remove_nothing_share_an_expiring_hash_and_keep_its_expiry() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET bag.gold 1, EXPIRE bag 99999999999999"), "ok");
    let lines = ["ADD a 1, ADD bag.gold 1", "ADD a 1, ADD bag.gold 2", "ADD a 1, SET bag.sword 1"];
    let writes = lines.map(|line| rig.prepare(line));
    let removal = rig.send("DEL bag.gold");
    assert_eq!(rig.answer(removal), WAITING);
    writes.iter().rev().for_each(|write| assert_eq!(rig.decide(write), "ok"));
    assert_eq!(rig.wait(removal), "ok");
    assert_eq!(rig.run("ALL bag, TTL bag"), "1-fields integer(99999999999999)");
    assert_eq!(rig.run("DEL bag"), "ok");
}

#[test]
fn a_watch_that_has_failed_on_one_shard_explains_a_failure_on_another() {
    let mut rig = Rig::new();
    assert_eq!([rig.run("SET a 1, SET b word"), rig.run("GET a")], ["ok", "1"]);
    assert_eq!(rig.run("WATCH a, ADD b 1"), "aborted: NotInteger");
    assert_eq!([rig.run("SET a 2"), rig.run("WATCH a, ADD b 1")], ["ok", "aborted: Watch"]);
}

#[test]
fn an_attempt_that_waited_long_for_a_lock_asks_its_anchor_and_does_not_start_again() {
    let mut rig = Rig::new();
    let holder = rig.prepare("SET c a-value-long-enough-to-make-this-the-anchor, SET b 1");
    let waiter = rig.send("SET a 1, SET b 2");
    rig.delay(Decide);
    rig.pass(600);
    rig.allow(Decide);
    assert_eq!([rig.wait(holder.ticket), rig.wait(waiter)], ["ok", "ok"]);
    assert_eq!(rig.sent(Prepare), 2);
}
