//! Every flat message, written and read back, whole and damaged.

use super::*;
use crate::replication;
use crate::{
    Address, Blob, NodeId, ReplicaId, Slot, TimeLeft, Timestamp,
    protocol::{
        self, Attempt, Commit, Confirmation, LeaderAck, ReadPass, ReadResult, Relay, TxnMeta,
        WriteResult,
    },
    read_batch::{BatchResult, Member},
    request::{IdempotencyKey, Outcome, Receipt},
    step::{Lifetimes, Op, Output, Step},
};

const ATTEMPT: Attempt = Attempt { start_ts: Timestamp(1), incarnation: 2 };
const ACK: LeaderAck = LeaderAck { replica: ReplicaId(3), incarnation: 4, term: 5 };
const LIFETIMES: Lifetimes = Lifetimes { soonest: Some(6), expired: Some(-7) };
const MEMBER: Member = Member { number: 8, steps: 2, is_alone: true, time_left: TimeLeft(9) };

fn steps<T: FromIterator<Step>>() -> T {
    let step = |key: &str| Step {
        key: Blob::new(key.as_bytes()),
        op: Op::Fields,
        position: 1,
        answered: true,
    };
    ["wallet", "inventory"].map(step).into_iter().collect()
}

fn outputs<T: FromIterator<Output>>() -> T {
    [Output::Integer(-30), Output::Nil].into_iter().collect()
}

fn requests() -> Vec<ToShard> {
    let (attempt, request_id, time_left) = (ATTEMPT, ATTEMPT.into(), TimeLeft(10));
    let txn_meta = TxnMeta { attempt, first_start_ts: Timestamp(11), anchor: Slot(12) };
    let (participant, at) = (Slot(13), Timestamp(14));
    let outcome = Outcome::Committed { outputs: outputs(), memo: "memo".into() };
    let receipt = Some(Box::new(Receipt { fingerprint: 15, outcome }));
    let commit = Commit {
        at,
        receipt,
        relay: Relay::to_others(Slot(16), &[Slot(17), Slot(18)]),
        late: None,
    };
    let read = |(pass, confirmation)| ToShard::Read {
        request_id,
        at,
        pass,
        large: true,
        confirmation,
        steps: steps(),
        time_left,
    };
    let reads = [
        (ReadPass::Alone, Confirmation::ReadIndex),
        (ReadPass::First, Confirmation::FollowerAsked(NodeId(19))),
        (ReadPass::Second, Confirmation::AckRequired(ACK)),
        (ReadPass::GuardCheck, Confirmation::ReadIndex),
        (ReadPass::Expiring(20), Confirmation::ReadIndex),
    ];
    let (id, far_id, tied) =
        (Some("id".into()), Some("far".into()), Some(["a".into(), "".into()].into()));
    let mut requests = vec![
        ToShard::Prepare { txn_meta, participant, steps: steps(), id, far_id, tied, time_left },
        ToShard::Decide(Box::new(protocol::Decide {
            txn_meta,
            steps: steps(),
            outputs: [Output::Gap, Output::Nil].into(),
            idempotency_key: Some(IdempotencyKey {
                id: "id".into(),
                fingerprint: 21,
                memo: "memo".into(),
            }),
            receipt_at: Some(Slot(22)),
            participants: vec![Slot(23), Slot(24)],
            above: at,
            lifetimes: LIFETIMES,
            time_left,
        })),
        ToShard::Resolve { attempt, anchor: Slot(25), participant, commit },
        ToShard::Resolved { attempt, participant },
        ToShard::ReadBatch {
            request_id,
            confirmation: Confirmation::ReadIndex,
            members: vec![MEMBER; 2],
            steps: steps(),
        },
        ToShard::LeaderAckRequest {
            request_id,
            shards: vec![crate::GroupId(3), crate::GroupId(700)],
        },
    ];
    requests.extend(reads.map(read));
    requests
}

fn prepared(at: u64) -> ToCoordinator {
    let result = Ok(WriteResult { at: Timestamp(at), outputs: outputs() });
    ToCoordinator::Prepared { attempt: ATTEMPT, result, edited_bytes: 26, lifetimes: LIFETIMES }
}

fn replies() -> Vec<ToCoordinator> {
    let (attempt, request_id, required_ack) = (ATTEMPT, ATTEMPT.into(), Some(ACK));
    let (at, newest, lifetimes) = (Timestamp(27), Timestamp(28), LIFETIMES);
    let read = ReadResult { at, newest, outputs: Some(outputs()), lifetimes, required_ack };
    let batch =
        BatchResult { members: vec![MEMBER], outputs: outputs(), expired: Some(29), required_ack };
    vec![
        prepared(30),
        ToCoordinator::Decided { attempt, result: Ok(WriteResult { at, outputs: outputs() }) },
        ToCoordinator::Read { request_id, result: Ok(read) },
        ToCoordinator::ReadBatch { request_id, result: batch },
        ToCoordinator::LeaderAck {
            request_id,
            acks: Vec::from_iter(
                required_ack.map(|ack| crate::protocol::ShardAck { shard: crate::GroupId(3), ack }),
            ),
        },
        ToCoordinator::ReceiptLogged { attempt },
    ]
}

fn raft_messages() -> Vec<Message> {
    use crate::{
        disk::{Entry, EntryKind, Position},
        replication::{Body, Health},
    };
    let at = |index| Position { term: 42, index };
    let append = |body: &'static str| {
        let entries = vec![Entry { position: at(33), kind: EntryKind::Rows, body: body.into() }];
        Body::Append { previous: at(32), entries, commit: 35, needed_after: 36 }
    };
    let bodies = [
        (Health::Fit, append("rows")),
        (Health::Busy, append("")),
        (Health::Full, Body::AppendAccepted { index: 37 }),
        (Health::Empty, Body::ReadIndexRequest { round: 38 }),
        (Health::FullWithReserve, Body::ReadIndexResponse { round: 39 }),
    ];
    let message = |(health, body)| replication::Message {
        incarnation: 43,
        ..replication::Message::new(ReplicaId(40), ReplicaId(41), 42, health, body)
    };
    bodies.map(message).map(Message::Replication).into()
}

#[test]
fn any_other_append_arrives_as_it_was_sent() {
    use crate::{disk::EntryKind, replication::Body};
    for change in 0..6 {
        let mut message = raft_messages().swap_remove(0);
        let Message::Replication(replication::Message {
            body: Body::Append { previous, entries, .. },
            ..
        }) = &mut message
        else {
            unreachable!()
        };
        match change {
            0 => previous.term -= 1,
            1 => previous.index -= 1,
            2 => entries[0].position.term -= 1,
            3 => entries[0].kind = EntryKind::Membership,
            4 => entries.push(entries[0].clone()),
            _ => entries.clear(),
        }
        let arrived = Held::of(&message).record().message().unwrap();
        assert_eq!(codec::encode(&arrived), codec::encode(&message));
    }
}

#[test]
fn rafts_common_messages_are_flat_even_if_they_carry_incarnations() {
    for mut message in raft_messages() {
        for known in [vec![], vec![(ReplicaId(44), 45), (ReplicaId(46), 47)], vec![]] {
            let held = Held::of(&message);
            assert!(held.record().to_raft().is_some());
            assert_eq!(codec::encode(&held.record().message().unwrap()), codec::encode(&message));
            let record = held.record();
            (0..record.body.len()).for_each(|at| {
                _ = Record { head: record.head, body: &record.body[..at] }.message()
            });
            let Message::Replication(message) = &mut message else { unreachable!() };
            message.known =
                Some(Box::new(replication::KnownIncarnations(known.into_iter().collect())));
        }
    }
}

#[test]
fn every_flat_message_is_read_as_it_was_written() {
    for request in requests() {
        let held = Held::of(&request);
        let view = held.to_shard().unwrap();
        assert_eq!(
            (view.to_owned(), view.latest_timestamp()),
            (request.clone(), request.latest_timestamp())
        );
        assert_eq!(Held::of(&view), held);
    }
    for reply in replies() {
        let held = Held::of(&reply);
        let view = held.to_coordinator().unwrap();
        assert_eq!(
            (view.to_owned(), view.latest_timestamp()),
            (reply.clone(), reply.latest_timestamp())
        );
        assert_eq!(Held::of(&view), held);
    }
}

#[test]
fn a_body_that_is_cut_short_or_goes_on_is_refused_and_no_damage_causes_a_panic() {
    let messages = requests()
        .into_iter()
        .map(Message::Shard)
        .chain(replies().into_iter().map(Message::Coordinator));
    for held in messages.map(|message| Held::of(&message)) {
        let record = held.record();
        assert!(
            Record { head: record.head, body: &[record.body, &[0]].concat() }.message().is_err()
        );
        for at in 0..record.body.len() {
            assert!(Record { head: record.head, body: &record.body[..at] }.message().is_err());
            for byte in [0, 1, 0x80, 0xff] {
                let mut body = record.body.to_vec();
                body[at] = byte;
                _ = Record { head: record.head, body: &body }.message();
            }
        }
    }
}

#[test]
fn a_flat_message_is_refused_in_any_other_form() {
    let (request, held) = (requests().remove(0), Held::of(&ToShard::LeaderPing));
    let forms = [
        (kind::TO_SHARD, codec::encode(&request)),
        (kind::OTHER, codec::encode(&Message::Shard(request))),
    ];
    for (kind, body) in forms {
        let mut head = *held.record().head;
        head[HEAD_BYTES - 1] = kind;
        assert!(Record { head: &head, body: &body }.message().is_err());
    }
}

#[test]
fn only_the_clocks_of_prepared_are_raised_and_every_recipient_is_kept() {
    let coordinator =
        Recipient::At(Address { node: NodeId(1), endpoint: Endpoint::Coordinator(2) });
    let shard = |routine| Recipient::Slot { slot: Slot(3), routine };
    let sent = |low| {
        let mut sent = vec![(coordinator, Message::Coordinator(prepared(low)))];
        sent.extend(
            requests()
                .into_iter()
                .enumerate()
                .map(|(nth, it)| (shard(nth % 2 == 0), Message::Shard(it))),
        );
        let later = replies().into_iter().skip(1).chain([prepared(500), prepared(low)]);
        sent.extend(later.map(|it| (coordinator, Message::Coordinator(it))));
        sent
    };
    let mut outgoing = Outgoing::default();
    sent(5).iter().for_each(|(to, message)| outgoing.push(*to, message));
    outgoing.raise_prepared_clocks(Timestamp(100));
    assert_eq!(format!("{:?}", outgoing.take_messages()), format!("{:?}", sent(100)));
}

tallyport_golden::sent_types!(Message);

#[test]
fn flat_messages_match_their_golden_bytes() {
    let requests = requests().into_iter().map(|it| ("a request", Held::of(&it)));
    let replies = replies().into_iter().map(|it| ("a reply", Held::of(&it)));
    let raft = raft_messages().into_iter().enumerate().filter(|(nth, _)| *nth != 1);
    let raft = raft.map(|(_, it)| ("a message of Raft", Held::of(&it)));
    let samples = requests.chain(replies).chain(raft).map(|(name, held)| {
        let (kind, body) = (held.record().kind(), held.record().body);
        (format!("{name} of kind {kind}"), body.to_vec())
    });
    tallyport_golden::check_sent_bytes("model::messages::records", samples);
}
