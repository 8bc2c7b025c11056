//! What becomes of a transaction's other keys when a shard, a leader or its coordinator is lost.

use tallyport_model::request::Ticket;

use crate::harness::{Harness, Kind, Kind::*, WAITING};

/// Shard `a` is the anchor, and has the receipt.
const TRADE: &str = "ID a7, IF b GE 1, ADD b -1, ADD a 1";

/// Sends a request, and loses the messages of this kind that it causes.
fn send_without(harness: &mut Harness, line: &str, kind: Kind) -> Ticket {
    harness.delay(kind);
    let ticket = harness.send(line);
    assert!(!harness.intercept(kind).is_empty(), "{line:?} caused no {kind:?}");
    ticket
}

/// The client has been told that the trade committed, and only the anchor knows that.
fn acknowledged_and_orphaned(harness: &mut Harness) {
    let trade = send_without(harness, TRADE, Resolve);
    assert_eq!(harness.answer(trade), "ok");
    harness.kill_coordinator();
}

/// Shard `name` elects a new leader, and the coordinator notices because a read goes unanswered.
fn fail_over_noticeably(harness: &mut Harness, name: char) {
    harness.shard(name).cut_off();
    harness.send(&format!("GET {name}1"));
    harness.pass(400);
    harness.fail_over(name);
}

#[test]
fn an_acknowledged_commit_keeps_its_outputs_when_its_coordinator_and_every_leader_fail() {
    let mut harness = Harness::new();
    harness.delay(Resolve);
    let trade = harness.send("ID c7, SET c 1, GET b, GET a, GET c");
    assert_eq!([harness.wait(trade), harness.outputs(trade)], ["ok", "10 10 1"]);
    assert!(!harness.intercept(Resolve).is_empty());
    harness.kill_coordinator();
    "abc".chars().for_each(|shard| drop(harness.fail_over(shard)));
    harness.pass(1500);
    assert_eq!(['a', 'b', 'c'].map(|shard| harness.report(shard).open_intents), [0; 3]);
    let again = harness.send("OUTCOME c7");
    assert_eq!([harness.wait(again), harness.outputs(again)], ["ok", "10 10 1"]);
}

/// The receipt's shard has heard nothing, so the outputs are only in the anchor's record.
#[test]
fn so_does_one_whose_receipt_has_yet_to_be_logged() {
    let mut harness = Harness::new();
    send_without(&mut harness, "ID c7, SET c 1, GET b, GET a, GET c", Resolve);
    assert_eq!(['a', 'b', 'c'].map(|shard| harness.report(shard).open_intents), [0, 1, 1]);
    harness.kill_coordinator();
    "abc".chars().for_each(|shard| drop(harness.fail_over(shard)));
    harness.pass(1500);
    assert_eq!(['a', 'b', 'c'].map(|shard| harness.report(shard).open_intents), [0; 3]);
    let again = harness.send("OUTCOME c7");
    assert_eq!([harness.wait(again), harness.outputs(again)], ["ok", "10 10 1"]);
}

#[test]
fn an_acknowledged_commit_that_is_not_yet_resolved_is_neither_fenced_nor_repeated() {
    for line in ["OUTCOME a7", TRADE] {
        let mut harness = Harness::new();
        acknowledged_and_orphaned(&mut harness);
        assert_eq!([harness.run(line), harness.run("GET a, GET b")], ["ok", "11 9"]);
    }
}

#[test]
fn a_pin_includes_an_acknowledged_commit_whose_leaders_have_failed() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(1);
    acknowledged_and_orphaned(&mut harness);
    "ab".chars().for_each(|shard| drop(harness.fail_over(shard)));
    assert_eq!([harness.run("PIN"), harness.run("PINNED GET a, GET b")], ["pinned", "11 9"]);
    harness.kill_coordinator();
}

#[test]
fn a_lost_anchor_keeps_no_keys_locked_on_other_shards() {
    let mut harness = Harness::new();
    harness.pass(50);
    harness.shard('a').cut_off();
    let trade = harness.send(TRADE);
    let read = harness.send("GET b");
    assert_eq!([harness.wait(read), harness.run("SET b 1")], ["10", "ok"]);
    assert_eq!(harness.wait(trade), "Unavailable");
}

#[test]
fn a_lost_participant_keeps_no_keys_locked_on_other_shards() {
    let mut harness = Harness::new();
    harness.shard('b').cut_off();
    let trade = harness.send("ID a7, ADD a 1, ADD b 1, ADD c 1");
    let read = harness.send("GET a, GET c");
    assert_eq!([harness.wait(read), harness.wait(trade)], ["10 10", "Unavailable"]);
    assert_eq!(harness.run("SET a 1, SET c 1"), "ok");
}

#[test]
fn a_second_transaction_for_a_lost_shard_takes_no_keys() {
    let mut harness = Harness::new();
    harness.shard('b').cut_off();
    assert_eq!(harness.run(TRADE), "Unavailable");
    let prepares = harness.sent(Prepare);
    assert_eq!(harness.run("ID a8, ADD a 1, ADD b 1"), "Unavailable");
    assert_eq!(harness.sent(Prepare), prepares);
}

#[test]
fn a_release_is_told_again_to_a_new_leader_whose_anchor_is_lost() {
    let mut harness = Harness::new();
    send_without(&mut harness, "ID a7, IF c GE 11, ADD b 1, ADD a 1", Release);
    harness.shard('a').cut_off();
    fail_over_noticeably(&mut harness, 'b');
    assert_eq!(harness.run("GET b"), "10");
}

#[test]
fn a_prepare_that_comes_after_its_attempt_was_given_up_commits_nothing_twice() {
    let mut harness = Harness::new();
    harness.delay(Prepare);
    let trade = harness.send("ID a7, ADD a 1, ADD b 1, ADD c 1");
    let (early, late): (Vec<_>, _) =
        harness.intercept(Prepare).into_iter().partition(|letter| letter.involves('b'));
    harness.deliver(&early);
    assert_eq!(harness.wait(trade), "ok");
    harness.deliver(&late);
    assert_eq!(harness.run("GET a, GET b, GET c"), "11 11 11");
}

#[test]
fn a_trade_is_acknowledged_only_once_its_anchor_has_recorded_it() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator = Default::default());
    // Shards that have not answered lately may be far away.
    harness.pass(2000);
    harness.delay(Decide);
    let trade = harness.send(TRADE);
    assert_eq!(harness.answer(trade), WAITING);
    harness.allow(Decide);
    harness.shard('b').cut_off();
    harness.fail_over('a');
    assert_eq!([harness.answer(trade), harness.run("GET a")], ["ok", "11"]);
}

/// Commits a transaction, whose anchor then loses its majority before any Resolve has arrived.
fn acknowledged_by_a_lost_anchor(harness: &mut Harness, line: &str) {
    [Resolve, Push, CheckStatus].into_iter().for_each(|kind| harness.delay(kind));
    // A shard that is cut off still tells of its receipts, which would leave the coordinator nothing to do.
    if line.starts_with("ID a") {
        harness.delay(CheckReceipt);
    }
    assert_eq!(harness.run(line), "ok");
    harness.shard('a').cut_off();
}

/// The anchor of [`TRADE`] will commit it, and be heard by nobody, even as the shard of its ID.
fn silence_anchor_of_trade(harness: &mut Harness) {
    [Resolve, Push, CheckStatus, CheckReceipt, Decided]
        .into_iter()
        .for_each(|it| harness.delay(it));
}

/// Lets the anchor be heard again, so that the harness finds nothing left over.
fn restore_anchor(harness: &mut Harness) {
    let kinds = [Resolve, Push, CheckStatus, CheckReceipt];
    kinds.into_iter().for_each(|kind| drop(harness.intercept(kind)));
}

#[test]
fn a_coordinator_tells_a_participant_of_a_commit_whose_anchor_is_lost() {
    let mut harness = Harness::new();
    acknowledged_by_a_lost_anchor(&mut harness, TRADE);
    assert_eq!([harness.run("GET b"), harness.run("SET b 1")], ["9", "ok"]);
    restore_anchor(&mut harness);
}

#[test]
fn and_tells_its_next_leader_however_long_the_participant_is_away() {
    let mut harness = Harness::new();
    acknowledged_by_a_lost_anchor(&mut harness, TRADE);
    harness.delay(Status);
    harness.pass(20_000);
    harness.intercept(Status);
    harness.fail_over('b');
    assert_eq!(harness.run("GET b"), "9");
    restore_anchor(&mut harness);
}

#[test]
fn and_gives_it_the_receipt() {
    let mut harness = Harness::new();
    let line = format!("ID b7, SET a {}, GET a1, GET c, ADD b 1", "x".repeat(2000));
    acknowledged_by_a_lost_anchor(&mut harness, &line);
    assert_eq!(['b', 'c'].map(|shard| harness.report(shard).open_intents), [0, 1]);
    let outcome = harness.send("OUTCOME b7");
    assert_eq!([harness.wait(outcome), harness.outputs(outcome)], ["ok", "nil 10"]);
    assert_eq!([harness.run(&line), harness.run("GET b")], ["ok", "11"]);
    restore_anchor(&mut harness);
}

#[test]
fn and_does_so_if_it_heard_of_the_commit_only_after_it_had_given_up() {
    let mut harness = Harness::new();
    silence_anchor_of_trade(&mut harness);
    assert_eq!(harness.run(TRADE), "Unknown");
    harness.allow(Decided);
    harness.pass(1000);
    assert_eq!(harness.run("GET b"), "9");
    restore_anchor(&mut harness);
}

#[test]
fn a_coordinator_that_has_not_heard_from_the_anchor_tells_a_participant_nothing() {
    let mut harness = Harness::new();
    silence_anchor_of_trade(&mut harness);
    assert_eq!([harness.run(TRADE), harness.run("GET b")], ["Unknown", "Unavailable"]);
    restore_anchor(&mut harness);
    harness.pass(1000);
    assert_eq!(harness.run("GET a, GET b"), "11 9");
}

#[test]
fn a_coordinator_tells_a_participant_of_an_abort_whose_release_was_lost() {
    // The first guard fails before any Decide is sent, and the second is the anchor's own.
    for line in ["ID a7, IF c GE 11, ADD b 1, ADD a 1", "ID a7, IF a GE 11, ADD b 1"] {
        let mut harness = Harness::new();
        send_without(&mut harness, line, Release);
        harness.shard('a').cut_off();
        assert_eq!([harness.run("GET b"), harness.run("SET b 1")], ["10", "ok"]);
    }
}

/// Other trades turn the coordinator's table over, before the participant can be told of a commit.
fn crowd_out_an_outcome(has_noticed_loss: bool) {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_outcome_bytes = 1000);
    acknowledged_by_a_lost_anchor(&mut harness, TRADE);
    harness.delay(Status);
    if has_noticed_loss {
        assert_eq!(harness.run("GET a1"), "Unavailable");
    }
    for number in 0..20 {
        assert_eq!(harness.run(&format!("SET b{number} 1, SET c{number} 1")), "ok");
        harness.pass(20);
    }
    harness.intercept(Status);
    assert_eq!(harness.run("GET b"), "9");
    restore_anchor(&mut harness);
}

#[test]
fn an_outcome_is_not_crowded_out_while_one_of_its_shards_is_silent() {
    crowd_out_an_outcome(true);
}

#[test]
fn nor_is_it_if_nothing_has_been_sent_to_that_shard_since() {
    crowd_out_an_outcome(false);
}

/// Reads the key of the first of so many acknowledged trades, whose anchor is lost before any is resolved.
fn read_behind_stranded_trades(count: usize) -> String {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_outcome_bytes = 1000);
    [Resolve, Push, CheckStatus, CheckReceipt, Status].into_iter().for_each(|it| harness.delay(it));
    for number in 0..count {
        assert_eq!(harness.run(&format!("ID a{number}, ADD b{number} 1, ADD a{number} 1")), "ok");
    }
    harness.shard('a').cut_off();
    assert_eq!(harness.run("GET a0"), "Unavailable");
    harness.intercept(Status);
    harness.pass(3000);
    let answer = harness.run("GET b0");
    restore_anchor(&mut harness);
    harness.pass(5000);
    answer
}

/// An expected failure: journal/bugs/transactions/outcomes-crowded-out.md says why.
#[test]
#[should_panic(expected = "the key stays blocked")]
fn a_coordinator_tells_of_every_commit_however_many_a_lost_anchor_has_stranded() {
    assert_eq!(read_behind_stranded_trades(2), "1");
    assert_ne!(read_behind_stranded_trades(30), "Unavailable", "the key stays blocked");
}

/// Shard `a` is the anchor, `b` has the receipt, and `c` is a further participant.
const FAR_TRADE: &str = "ID b7, ADD a 1, ADD b 1, ADD c 1";

/// Nobody hears from the anchor or from the coordinator again. Every other leader is replaced.
fn lose_anchor_and_coordinator(harness: &mut Harness) {
    harness.shard('a').cut_off();
    harness.kill_coordinator();
    "bc".chars().for_each(|shard| drop(harness.fail_over(shard)));
}

#[test]
fn an_acknowledged_commit_blocks_no_key_when_its_coordinator_and_a_far_anchor_are_lost() {
    let mut harness = Harness::new();
    acknowledged_by_a_lost_anchor(&mut harness, FAR_TRADE);
    lose_anchor_and_coordinator(&mut harness);
    assert_eq!([harness.run("GET b, GET c"), harness.run("OUTCOME b7")], ["11 11", "ok"]);
    restore_anchor(&mut harness);
}

#[test]
fn nor_does_one_that_is_acknowledged_by_its_receipt_however_long_a_participant_is_away() {
    let mut harness = Harness::new();
    [Resolve, Push, CheckStatus, Decided].into_iter().for_each(|kind| harness.delay(kind));
    harness.send(FAR_TRADE);
    let resolves = harness.intercept(Resolve).into_iter().filter(|letter| letter.involves('b'));
    harness.delay(Resolve);
    harness.deliver(&resolves.collect::<Vec<_>>());
    harness.intercept(Decided);
    lose_anchor_and_coordinator(&mut harness);
    assert_eq!(harness.run("OUTCOME b7"), "ok");
    harness.delay(Status);
    harness.pass(20_000);
    harness.intercept(Status);
    harness.pass(2500);
    assert_eq!([harness.run("GET c"), harness.run("SET c 1")], ["11", "ok"]);
    restore_anchor(&mut harness);
}

#[test]
fn nor_does_an_abort_or_a_repeat_whose_release_was_lost() {
    let guarded = "ID b7, ADD a 1, IF b GE 11, ADD c 1";
    for (earlier, line, value) in [("GET a", guarded, "10"), (FAR_TRADE, FAR_TRADE, "11")] {
        let mut harness = Harness::new();
        harness.run(earlier);
        let trade = send_without(&mut harness, line, Release);
        assert_eq!(harness.answer(trade), harness.run("OUTCOME b7"));
        lose_anchor_and_coordinator(&mut harness);
        assert_eq!([harness.run("GET c"), harness.run("SET c 1")], [value, "ok"]);
    }
}

#[test]
fn the_shard_of_an_id_without_a_receipt_tells_a_participant_nothing() {
    let mut harness = Harness::new();
    [Resolve, Push, CheckStatus, Decided].into_iter().for_each(|kind| harness.delay(kind));
    assert_eq!([harness.run(FAR_TRADE), harness.run("GET c")], ["Unknown", "Unavailable"]);
    restore_anchor(&mut harness);
    harness.pass(3000);
    assert_eq!(harness.run("GET a, GET b, GET c"), "11 11 11");
}

#[test]
fn a_commit_waits_for_its_receipt_and_for_no_other_participant() {
    for (lost, answer) in [('c', "ok"), ('b', "Unknown")] {
        let mut harness = Harness::new();
        let trade = harness.prepare(FAR_TRADE);
        harness.shard(lost).cut_off();
        harness.decide(&trade);
        assert_eq!(harness.wait(trade.ticket), answer);
        harness.fail_over(lost);
        assert_eq!(
            [harness.run(FAR_TRADE), harness.run("GET a, GET b, GET c")],
            ["ok", "11 11 11"]
        );
    }
}

#[test]
fn a_report_of_a_receipt_may_be_early_or_lost() {
    let mut harness = Harness::new();
    harness.delay(Decided);
    let trade = harness.send(FAR_TRADE);
    harness.allow(Decided);
    assert_eq!(harness.answer(trade), "ok");
    let trade = send_without(&mut harness, "ID b8, ADD a 1, ADD b 1", ReceiptLogged);
    assert_eq!([harness.answer(trade), harness.wait(trade)], [WAITING, "ok"]);
}

#[test]
fn a_rebuilt_shard_takes_no_receipt_as_proof_against_an_attempt_that_it_may_have_lost() {
    let mut harness = Harness::new();
    acknowledged_by_a_lost_anchor(&mut harness, FAR_TRADE);
    harness.kill_coordinator();
    harness.rebuild_empty('b');
    // Between real nodes, the envelopes of a recovery would have brought its clock up to date.
    assert_eq!(harness.run("SET b1 1"), "ok");
    harness.shard('b').note_rebuilt(8);
    assert_ne!(harness.run("OUTCOME b7"), "ok");
    harness.fail_over('b');
    harness.pass(3000);
    restore_anchor(&mut harness);
    harness.fail_over('a');
    assert_eq!(harness.run("GET a, GET c"), "11 11");

    // It still settles the attempts that began after it was rebuilt.
    send_without(&mut harness, "ID b8, ADD a 1, IF b GE 11, ADD c 1", Release);
    lose_anchor_and_coordinator(&mut harness);
    assert_eq!(harness.run("GET c"), "11");
}

/// An expected failure: journal/bugs/recovery/resend-after-lost-id.md says why.
#[test]
#[should_panic(expected = "the resend was applied again")]
fn a_resend_repeats_nothing_although_a_recovery_has_lost_its_id() {
    let mut harness = Harness::new();
    let reward = "ID a7, ADD b 1";
    assert_eq!([harness.run(reward), harness.run(reward)], ["ok", "ok"]);
    assert_eq!(harness.run("GET b"), "11");
    harness.pass(5000);
    harness.rebuild_empty('a');
    harness.pass(5000);
    harness.run(reward);
    assert_eq!(harness.run("GET b"), "11", "the resend was applied again");
}
