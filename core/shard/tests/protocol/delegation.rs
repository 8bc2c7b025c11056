//! Transactions that read back a counter on a participant share it, if they have the same anchor.

use tallyport_model::{
    Timestamp,
    request::{Request, Ticket},
    step::Step,
};

use crate::{
    harness::{Harness, Kind::*, Pending, WAITING},
    script,
};

/// Its anchor is `c`. It returns a serial number from each of two shards.
const PAIR: &str = "ADD c 1, GET c, ADD b 1, GET b";
/// Its anchor is `d`.
const ELSEWHERE: &str = "SET d a-value-long-enough-to-make-this-the-anchor, ADD b 1, GET b";

/// No key counts as hot, so none becomes an anchor for that reason.
fn with_fixed_anchors() -> Harness {
    Harness::tuned(|tuning| tuning.shard.hot = u32::MAX)
}

/// Lets `lines` queue behind a holder of `b`, so that they are all granted it at the same moment.
fn queue_for_b(harness: &mut Harness, lines: &[&str]) -> Vec<Ticket> {
    let holder = harness.prepare("SET a2 1, SET b 10");
    let tickets = lines.iter().map(|line| harness.send(line)).collect();
    harness.delay(Prepared);
    assert_eq!(harness.decide(&holder), "ok");
    tickets
}

/// Three members of one delegation, whose Decides are on their way.
fn three_members(harness: &mut Harness) -> Vec<Pending> {
    let tickets = queue_for_b(harness, &[PAIR; 3]);
    let prepared = harness.intercept(Prepared);
    assert_eq!(prepared.len(), 3);
    tickets.into_iter().zip(prepared).map(|(ticket, it)| harness.hold_decide(ticket, it)).collect()
}

fn sorted_outputs(harness: &mut Harness, tickets: impl Iterator<Item = Ticket>) -> Vec<String> {
    let mut outputs: Vec<_> = tickets.map(|it| (harness.wait(it), harness.outputs(it)).1).collect();
    outputs.sort();
    outputs
}

#[test]
fn members_read_the_counter_in_the_order_in_which_their_anchor_commits_them() {
    let mut harness = with_fixed_anchors();
    let members = three_members(&mut harness);
    for place in [2, 0, 1] {
        assert_eq!(harness.decide(&members[place]), "ok");
    }
    let outputs = [2, 0, 1].map(|place| harness.outputs(members[place].ticket));
    assert_eq!(outputs, ["11 11", "12 12", "13 13"]);
}

#[test]
fn a_batch_that_may_drop_a_counter_does_not_share_it() {
    let mut harness = with_fixed_anchors();
    let tickets = queue_for_b(&mut harness, &[&format!("BATCH: {PAIR}"), PAIR]);
    let prepared = harness.intercept(Prepared);
    assert_eq!(prepared.len(), 1);
    harness.deliver(&prepared);
    assert_eq!(sorted_outputs(&mut harness, tickets.into_iter()), ["11 11", "12 12"]);
}

#[test]
fn a_member_that_aborts_leaves_no_gap() {
    let mut harness = with_fixed_anchors();
    let tickets =
        queue_for_b(&mut harness, &[PAIR, "IF c GE 99, ADD c 1, GET c, ADD b 1, GET b", PAIR]);
    harness.allow(Prepared);
    let outputs: Vec<_> = tickets.iter().map(|&ticket| harness.outputs(ticket)).collect();
    assert_eq!(outputs, ["11 11", "aborted: Guard", "12 12"]);
}

#[test]
fn one_that_joins_after_others_were_resolved_counts_them_once() {
    let mut harness = with_fixed_anchors();
    let members = three_members(&mut harness);
    assert_eq!(harness.decide(&members[0]), "ok");
    let late = harness.send(PAIR);
    assert_eq!(harness.outputs(late), "12 12");
    assert_eq!([harness.decide(&members[1]), harness.decide(&members[2])], ["ok", "ok"]);
    assert_eq!(harness.outputs(members[2].ticket), "14 14");
}

#[test]
fn nobody_else_changes_the_counter_meanwhile() {
    let mut harness = with_fixed_anchors();
    let members = three_members(&mut harness);
    let others = [ELSEWHERE, "ADD b 100", "ADD a2 1, ADD b 100"].map(|line| harness.send(line));
    assert_eq!(others.map(|ticket| harness.answer(ticket)), [WAITING; 3]);
    members.iter().for_each(|member| assert_eq!(harness.decide(member), "ok"));
    assert_eq!(others.map(|ticket| harness.wait(ticket)), ["ok"; 3]);
    assert_eq!([harness.outputs(members[2].ticket), harness.run("GET b")], ["13 13", "214"]);
}

#[test]
fn an_anchors_new_leader_sends_the_remaining_members_back() {
    let mut harness = with_fixed_anchors();
    let members = three_members(&mut harness);
    assert_eq!(harness.decide(&members[0]), "ok");
    harness.fail_over('c');
    members[1..].iter().for_each(|member| drop(harness.decide(member)));
    let outputs = sorted_outputs(&mut harness, members.iter().map(|it| it.ticket));
    assert_eq!(outputs, ["11 11", "12 12", "13 13"]);
}

#[test]
fn a_participants_new_leader_keeps_the_counter_for_the_members_in_any_order() {
    let mut harness = with_fixed_anchors();
    let members = three_members(&mut harness);
    harness.fail_over('b');
    let late = harness.send(PAIR);
    harness.delay(Resolve);
    members.iter().for_each(|member| assert_eq!(harness.decide(member), "ok"));
    let mut resolves = harness.intercept(Resolve);
    assert_eq!(harness.answer(late), WAITING);
    resolves.reverse();
    harness.deliver(&resolves);
    assert_eq!([harness.wait(late), harness.outputs(late)], ["ok", "14 14"]);
}

#[test]
fn hot_counters_on_several_shards_are_taken_in_order_of_shard() {
    let mut harness = Harness::new();
    for line in ["SET a1 1, SET b 10", "SET a1 1, SET c 10", "SET a1 1, SET d 0"] {
        (0..16).for_each(|_| assert_eq!(harness.run(line), "ok"));
    }
    let prepares_before = harness.report('d').counters.prepares;
    let holder = harness.prepare("SET b 10, SET d 0");
    let triple = harness.send("ADD d 1, GET d, ADD c 1, GET c, ADD b 1, GET b");
    assert_eq!((harness.report('b').waiting, harness.report('c').open_intents), (1, 0));
    assert_eq!([harness.decide(&holder), harness.outputs(triple)], ["ok", "1 11 11"]);
    assert_eq!(harness.report('d').counters.prepares, prepares_before);
}

#[test]
fn a_delegation_sells_no_more_than_there_is() {
    let mut harness = with_fixed_anchors();
    let buyers = queue_for_b(&mut harness, &["IF b GE 1, ADD b -1, GET b, ADD a 1"; 12]);
    harness.allow(Prepared);
    let outputs = sorted_outputs(&mut harness, buyers.into_iter());
    assert_eq!(outputs[..10].concat(), "0123456789");
    assert_eq!(outputs[10..], ["aborted: Guard"; 2]);
}

#[test]
fn a_member_that_waits_at_its_anchor_for_an_older_attempt_gives_way_to_it() {
    let mut harness = with_fixed_anchors();
    harness.delay(Prepare);
    let older = harness.send("SET a3 1, SET d 5, SET b 5");
    let prepares = harness.intercept(Prepare);
    let member = queue_for_b(&mut harness, &[ELSEWHERE])[0];
    harness.deliver(&prepares);
    harness.allow(Prepared);
    assert_eq!([harness.answer(older), harness.answer(member)], [WAITING; 2]);
    harness.pass(100);
    assert_eq!([harness.answer(older), harness.outputs(member)], ["ok", "6"]);
}

/// The write that a line spells, with each of its steps changed.
fn write_with(line: &str, change: impl Fn(&mut Step)) -> Request {
    let Request::Write { steps, idempotency_key } = script::request(line, Timestamp(0)) else {
        panic!("{line:?} is no write");
    };
    let mut steps = steps.to_vec();
    steps.iter_mut().for_each(change);
    Request::Write { steps: steps.into(), idempotency_key }
}

/// A pipeline's commands share one position, so a long run of them on one hash is sorted by field.
#[test]
fn a_member_whose_steps_are_sorted_has_the_right_outputs_corrected() {
    let mut harness = with_fixed_anchors();
    assert_eq!(harness.run("SET bag.serial 0, SET bag.name ann, SET bag.guild red"), "ok");
    let reads = ", GET bag.name, GET bag.serial, GET bag.guild".repeat(100);
    let line = format!("ADD c 1, GET c, ADD bag.serial 1, GET bag.serial{reads}");
    let holder = harness.prepare("SET a2 1, SET bag.serial 0");
    let members = [(); 2].map(|()| harness.submit(write_with(&line, |step| step.position = 1)));
    assert_eq!(harness.decide(&holder), "ok");
    let expected = [1, 2].map(|n| format!("1{n} {n}{}", format!(" ann {n} red").repeat(100)));
    assert_eq!(sorted_outputs(&mut harness, members.into_iter()), expected);
}

#[test]
fn steps_that_return_nothing_join_no_delegation() {
    let mut harness = with_fixed_anchors();
    let holder = harness.prepare("SET a2 1, SET b 10");
    let line = "ADD b 1, GET b, SET d a-value-long-enough-to-make-this-the-anchor";
    let silent = harness.submit(write_with(line, |step| step.answered = false));
    let member = harness.send(line);
    assert_eq!([harness.decide(&holder), harness.wait(silent), harness.wait(member)], ["ok"; 3]);
    assert_eq!(harness.outputs(member), "12");
}

#[test]
fn a_guard_check_whose_steps_are_sorted_hides_the_right_outputs() {
    let mut harness = Harness::new();
    let holder = harness.prepare("SET a2 1, SET c 1");
    harness.delay(Resolve);
    assert_eq!(harness.run("SET a 1, SET d.0 1"), "ok");
    let others: String = (1..300).map(|field| format!(", IF d.{field} GE 0")).collect();
    let line = format!("IF d.0 GE 1{others}, SET c 2");
    let waiter = harness.submit(write_with(&line, |step| step.position = 1));
    harness.pass(50);
    assert_eq!((&*harness.answer(waiter), harness.sent(Read) > 0), (WAITING, true));
    harness.allow(Resolve);
    assert_eq!([harness.decide(&holder), harness.wait(waiter)], ["ok", "ok"]);
}

#[test]
fn the_next_anchor_shows_its_majority_before_it_is_given_the_counter() {
    let mut harness = with_fixed_anchors();
    let holder = harness.prepare("SET a2 1, SET b 10");
    let (first, second) = (harness.send(PAIR), harness.send(ELSEWHERE));
    harness.pass(50);
    harness.delay(Prepared);
    assert_eq!(harness.decide(&holder), "ok");
    harness.pass(20);
    harness.delay(Leading);
    harness.allow(Prepared);
    assert_eq!([harness.outputs(first), harness.outputs(second)], ["11 11", "12"]);
}

#[test]
fn a_counter_is_not_left_with_an_anchor_that_lost_its_majority_while_it_waited() {
    let mut harness = with_fixed_anchors();
    let holder = harness.prepare("SET a2 1, SET b 10");
    let (first, second) = (harness.send(PAIR), harness.send(ELSEWHERE));
    harness.pass(10);
    harness.shard('d').cut_off();
    harness.pass(10);
    assert_eq!([harness.decide(&holder), harness.wait(first)], ["ok", "ok"]);
    assert_eq!([harness.wait(second), harness.run("ADD b 1")], ["Unavailable", "ok"]);
}

#[test]
fn a_delegation_stays_open_until_somebody_else_wants_its_counter() {
    let mut harness = with_fixed_anchors();
    three_members(&mut harness);
    harness.pass(100);
    harness.delay(Decide);
    [PAIR, ELSEWHERE, PAIR].into_iter().for_each(|line| _ = harness.send(line));
    assert_eq!((harness.report('b').open_intents, harness.report('b').waiting), (4, 2));
}

/// The first to overwrite it ends its lifetime, and a participant could not tell which that is.
#[test]
fn a_hot_string_is_delegated_unless_it_has_a_lifetime() {
    for (lifetime, members) in [("", 3), (", EXPIRE b", 1)] {
        let mut harness = Harness::new();
        crate::hot::heat_up(&mut harness);
        let holder = harness.prepare(&format!("SET c 1, SET b 10{lifetime}"));
        let tickets = [(); 3].map(|()| harness.send("SET c 2, SET b 2"));
        harness.delay(Prepared);
        assert_eq!(harness.decide(&holder), "ok");
        let prepared = harness.intercept(Prepared);
        assert_eq!(prepared.len(), members);
        harness.deliver(&prepared);
        assert_eq!(tickets.map(|it| harness.wait(it)), ["ok"; 3]);
    }
}
