//! What the short path of a healthy group must leave to the general one, and what it must wait for.

use bytes::Bytes;
use tallyport_model::{
    disk::{Entry, EntryKind, Position},
    replication::{Body, Health, KnownIncarnations, Message},
    rows::{Change, Changes},
};
use tallyport_replication::Effect;

use crate::harness::{Harness, deliver, replica};

/// A group that node 0 leads, and the end of its log.
fn steady() -> (Harness, Position) {
    let mut harness = Harness::with_tail(1, true);
    harness.write(2);
    harness.run(100);
    let report = harness.report(1);
    (harness, Position { term: report.term, index: report.last_index })
}

fn entry_after(previous: Position) -> Message {
    let position = Position { index: previous.index + 1, ..previous };
    let entries = vec![Entry { position, kind: EntryKind::Rows, body: Default::default() }];
    let body = Body::Append { previous, entries, commit: 0, needed_after: 0 };
    Message::new(replica(0), replica(1), previous.term, Health::Fit, body)
}

/// Gives node 1 a message and a few turns. Returns what it sends.
fn answers(harness: &mut Harness, message: Message) -> Vec<Message> {
    let mut out = Vec::new();
    deliver(harness.group(1), message, &mut out);
    let as_message = |it| if let Effect::Send { message, .. } = it { Some(message) } else { None };
    let mut sent: Vec<_> = out.into_iter().filter_map(as_message).collect();
    for _ in 0..3 {
        harness.turn(1);
        sent.extend(harness.sent_once_written(1));
    }
    sent
}

fn accepted(sent: &[Message]) -> Vec<u64> {
    let index = |it: &Message| match it.body {
        Body::AppendAccepted { index } => Some(index),
        _ => None,
    };
    sent.iter().filter_map(index).collect()
}

#[test]
fn an_entry_is_taken_once_and_only_at_the_end_of_the_log() {
    let (mut harness, last) = steady();
    for previous in [0, 0, 2].map(|more| Position { index: last.index + more, ..last }) {
        answers(&mut harness, entry_after(previous));
        assert_eq!(harness.report(1).last_index, last.index + 1);
    }
}

#[test]
fn an_entry_is_accepted_only_once_it_is_durable() {
    for (is_stalled, count) in [(false, 1), (true, 0)] {
        let (mut harness, last) = steady();
        harness.nodes[1].disk.log_stalled = is_stalled;
        assert_eq!(accepted(&answers(&mut harness, entry_after(last))).len(), count);
    }
}

#[test]
fn a_new_leader_is_not_told_that_its_predecessors_entry_is_accepted() {
    let (mut harness, last) = steady();
    harness.nodes[1].disk.log_stalled = true;
    answers(&mut harness, entry_after(last));
    harness.nodes[1].disk.log_stalled = false;
    let body = Body::Heartbeat { commit: Position::default(), needed_after: 0 };
    let heartbeat = Message::new(replica(2), replica(1), last.term + 1, Health::Fit, body);
    assert_eq!(accepted(&answers(&mut harness, heartbeat)), []);
}

#[test]
fn a_round_of_an_earlier_term_gets_no_answer_though_its_leader_leads_again() {
    let (mut harness, last) = steady();
    let counts = [last.term, last.term - 1].map(|term| {
        let body = Body::ReadIndexRequest { round: 1 };
        answers(&mut harness, Message::new(replica(0), replica(1), term, Health::Fit, body)).len()
    });
    assert_eq!(counts, [1, 0]);
}

#[test]
fn incarnations_are_learnt_from_an_entry_and_passed_on_with_every_acceptance() {
    let (mut harness, last) = steady();
    let known = Some(Box::new(KnownIncarnations([(replica(2), 5)].into())));
    answers(&mut harness, Message { known: known.clone(), ..entry_after(last) });
    let sent = answers(&mut harness, entry_after(Position { index: last.index + 1, ..last }));
    assert_eq!((accepted(&sent), &sent[0].known), (vec![last.index + 2], &known));
}

#[test]
fn a_leader_hears_of_its_last_commit_before_it_hears_that_it_is_deposed() {
    let (mut harness, last) = steady();
    harness.isolate(0);
    harness.propose(0).expect("it leads");
    harness.run(10);
    for (term, index) in [(last.term, last.index + 1), (last.term + 1, 0)] {
        let body = Body::AppendAccepted { index };
        let message = Message::new(replica(1), replica(0), term, Health::Fit, body);
        deliver(harness.group(0), message, &mut Vec::new());
    }
    let effects: Vec<_> = harness.group(0).effects().collect();
    assert!(matches!(effects[..], [Effect::Committed(3), Effect::Deposed, ..]), "{effects:?}");
}

/// An entry that says that all before it are committed.
fn committing_entry_after(previous: Position, changes: Bytes) -> Message {
    let mut message = entry_after(previous);
    let Body::Append { entries, commit, .. } = &mut message.body else { unreachable!() };
    (entries[0].body, *commit) = (changes, previous.index);
    message
}

#[test]
fn a_follower_that_has_put_off_applying_still_tells_a_restarted_replica_who_votes() {
    let (mut harness, last) = steady();
    for index in last.index..last.index + 3 {
        answers(&mut harness, committing_entry_after(Position { index, ..last }, Bytes::new()));
    }
    let body = Body::RecoveryRequest { nonce: 1, claim: None };
    let sent = answers(&mut harness, Message::new(replica(2), replica(1), 0, Health::Busy, body));
    let Body::RecoveryResponse { state, .. } = &sent[0].body else { panic!("{sent:?}") };
    assert!(state.membership.is_some());
}

#[test]
fn a_follower_applies_a_flood_of_entries_without_waiting_for_a_tick() {
    let (mut harness, last) = steady();
    let mut changes = Changes::default();
    changes.push(Change::Put { row: b"row", value: &[0; 100] });
    let changes = changes.take();
    for index in last.index..last.index + 50 {
        answers(&mut harness, committing_entry_after(Position { index, ..last }, changes.clone()));
    }
    assert!(harness.report(1).stored > last.index);
}
