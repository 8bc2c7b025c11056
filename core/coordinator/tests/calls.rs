//! A reply finds its own call and no other, and a call that sweeps pass over still meets its timers.

mod common;

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Tuning};
use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Instant, NodeId, Pressure, ReplicaId, Slot, SlotMap, Split,
    Timestamp,
    protocol::{
        Attempt, Confirmation, LeaderAck, LockRank, ReadPass, ReadResult, RequestId, ShardAck,
        Status, ToCoordinator, ToShard, WriteResult,
    },
    read_batch::BatchResult,
    request::{Answer, IdempotencyKey, Request, Ticket},
    step::{Lifetimes, Op, Output, Outputs, Step, Steps},
};

use crate::common::{Effect, effects_of};

/// One key on each shard.
const KEYS: [&str; 2] = ["bar", "foo"];
const ACK: LeaderAck = LeaderAck { replica: ReplicaId(2), incarnation: 1, term: 1 };

struct Shards(SlotMap);

impl Directory for Shards {
    fn slots(&self) -> SlotMap {
        self.0.clone()
    }

    fn replicas(&self, _: GroupId) -> Vec<NodeId> {
        (1..=3).map(NodeId).collect()
    }
}

/// A coordinator whose shards are both led by node 1.
struct Rig {
    coordinator: Coordinator,
    clock: Clock,
    tickets: u64,
    sent: Vec<(Address, ToShard)>,
    answers: Vec<Answer>,
}

impl Rig {
    fn new(tuning: Tuning) -> Rig {
        let mut coordinator = Coordinator::new(1, tuning).with_read_batches();
        coordinator.set_routes(Arc::new(Shards(SlotMap::even(2))));
        let (clock, (sent, answers)) = (Clock::new(Instant(0), Timestamp(0)), Default::default());
        let mut rig = Rig { coordinator, clock, tickets: 0, sent, answers };
        rig.hear_leaders();
        rig.pass(10);
        rig.hear_leaders();
        rig
    }

    fn end_turn(&mut self) {
        for effect in effects_of(&mut self.coordinator, &mut self.clock) {
            match effect {
                Effect::Send { to, message } => self.sent.push((to, message)),
                Effect::Answer { answer } => self.answers.push(answer),
            }
        }
        self.coordinator.verify().unwrap();
    }

    fn submit(&mut self, request: Request) {
        self.tickets += 1;
        self.coordinator.submit(Ticket(self.tickets), request, &mut self.clock);
        self.end_turn();
    }

    fn hear_from(&mut self, node: u64, shard: u16, message: ToCoordinator) {
        let from = Address { node: NodeId(node), endpoint: Endpoint::Group(GroupId(shard)) };
        self.coordinator.receive(from, message, Pressure(0), &mut self.clock);
        self.end_turn();
    }

    fn hear(&mut self, shard: u16, message: ToCoordinator) {
        self.hear_from(1, shard, message);
    }

    fn hear_leaders(&mut self) {
        (0..2).for_each(|shard| self.hear(shard, ToCoordinator::LeaderPong));
    }

    fn pass(&mut self, millis: u64) {
        self.clock.advance(self.clock.now() + Duration::from_millis(millis));
        self.coordinator.tick(&mut self.clock);
        self.end_turn();
    }

    /// Takes the messages that have been sent, and keeps what `pick` makes of them.
    fn take<T>(&mut self, pick: impl Fn(Address, ToShard) -> Option<T>) -> Vec<T> {
        self.sent.drain(..).filter_map(|(to, message)| pick(to, message)).collect()
    }

    /// Reads the first key. Returns the leader's reply to its batch, which gives this value.
    fn read(&mut self, value: i64, required_ack: Option<LeaderAck>) -> (RequestId, ToCoordinator) {
        self.submit(Request::Read(steps(&KEYS[..1], Op::Get { field: None }, true)));
        self.take(|_, message| reply_to_batch(message, value, required_ack)).pop().unwrap()
    }

    fn values(&self) -> Vec<Output> {
        let values = self.answers.iter().flat_map(|answer| match answer {
            Answer::Snapshot { outputs, .. } => outputs.to_vec(),
            other => panic!("a read got {other:?}"),
        });
        values.collect()
    }

    /// Writes both keys, and lets shard 0 prepare. Shard 1 is the anchor.
    fn decide(&mut self) -> Attempt {
        self.submit(write(&KEYS, None));
        let attempt = self.take(prepared_attempt)[0];
        self.hear(0, vote(attempt));
        assert_eq!(self.take(|_, it| matches!(it, ToShard::Decide(_)).then_some(())).len(), 1);
        attempt
    }

    fn status(&mut self, attempt: Attempt) -> Option<Status> {
        self.hear(0, ToCoordinator::StatusWanted { attempt, participant: Slot(0) });
        self.take(|_, it| if let ToShard::Status { status, .. } = it { Some(status) } else { None })
            .pop()
    }
}

/// A reply that gives one value.
fn reply_to_batch(
    message: ToShard,
    value: i64,
    required_ack: Option<LeaderAck>,
) -> Option<(RequestId, ToCoordinator)> {
    let ToShard::ReadBatch { request_id, members, .. } = message else { return None };
    let outputs = [Output::Integer(value)].into();
    let result = BatchResult { members, outputs, expired: None, required_ack };
    Some((request_id, ToCoordinator::ReadBatch { request_id, result }))
}

fn ack_of(shard: u16, request_id: RequestId) -> ToCoordinator {
    ToCoordinator::LeaderAck {
        request_id,
        acks: vec![ShardAck { shard: GroupId(shard), ack: ACK }],
    }
}

fn steps(keys: &[&str], op: Op, answered: bool) -> Steps {
    keys.iter()
        .map(|&key| Step { key: key.into(), op: op.clone(), position: 1, answered })
        .collect()
}

fn write(keys: &[&str], fingerprint: Option<u64>) -> Request {
    let key = |fingerprint| IdempotencyKey { id: "foo".into(), fingerprint, memo: "".into() };
    let steps = steps(keys, Op::Delete { field: None }, false);
    Request::Write { steps, idempotency_key: fingerprint.map(key) }
}

fn prepared_attempt(_: Address, message: ToShard) -> Option<Attempt> {
    if let ToShard::Prepare { txn_meta, .. } = message { Some(txn_meta.attempt) } else { None }
}

fn vote(attempt: Attempt) -> ToCoordinator {
    let result = Ok(WriteResult { at: attempt.start_ts, outputs: Outputs::new() });
    ToCoordinator::Prepared { attempt, result, edited_bytes: 0, lifetimes: Default::default() }
}

fn commit(attempt: Attempt) -> ToCoordinator {
    let result = Ok(WriteResult { at: Timestamp(1 << 40), outputs: Outputs::new() });
    ToCoordinator::Decided { attempt, result }
}

#[test]
fn a_repeated_reply_to_a_batch_does_not_answer_the_read_that_has_taken_a_members_place() {
    // A read that has used most of its time has a call, and any other has a seat.
    [0, 1600].into_iter().for_each(repeat_a_reply_to_reads_of_this_age);
}

fn repeat_a_reply_to_reads_of_this_age(millis: u64) {
    let mut rig = Rig::new(Tuning::default());
    rig.pass(millis);
    let read_both = |rig: &mut Rig, value| {
        let read = Request::Read(steps(&KEYS, Op::Get { field: None }, true));
        rig.tickets += 1;
        rig.coordinator.submit_since(Instant(0), Ticket(rig.tickets), read, &mut rig.clock);
        rig.end_turn();
        rig.take(|_, message| Some(reply_to_batch(message, value, None)?.1))
    };
    // This read is never answered, and keeps the first wave alive.
    let other = Request::Read(steps(&KEYS[1..], Op::Get { field: None }, true));
    rig.coordinator.submit(Ticket(0), other, &mut rig.clock);
    let mut first = read_both(&mut rig, 1);
    let ToCoordinator::ReadBatch { result, .. } = &mut first[0] else { unreachable!() };
    result.members.remove(0);
    rig.hear(1, first[0].clone());
    rig.hear(0, first[1].clone());
    let second = read_both(&mut rig, 2);
    rig.hear(0, first[1].clone());
    (0..2).zip(second).for_each(|(shard, reply)| rig.hear(shard, reply));
    assert_eq!(rig.values(), [1, 1, 2, 2].map(Output::Integer));
}

#[test]
fn a_read_of_two_shards_asks_both() {
    let mut rig = Rig::new(Tuning::default());
    rig.submit(Request::Read(steps(&KEYS, Op::Get { field: None }, true)));
    let asked = rig.take(|to, message| reply_to_batch(message, 0, None).map(|_| to.endpoint));
    assert_eq!(asked, [0, 1].map(|shard| Endpoint::Group(GroupId(shard))));
}

/// Reads both keys. Returns the wave's ID, and replies in which each shard gives its own number.
fn read_both(rig: &mut Rig, required_ack: Option<LeaderAck>) -> (RequestId, [ToCoordinator; 2]) {
    rig.submit(Request::Read(steps(&KEYS, Op::Get { field: None }, true)));
    let batches = rig.sent.iter().filter(|(_, it)| matches!(it, ToShard::ReadBatch { .. }));
    let replies = batches
        .zip(0..)
        .filter_map(|((_, it), shard)| reply_to_batch(it.clone(), shard, required_ack));
    let [(request_id, first), (_, second)] = Vec::from_iter(replies).try_into().unwrap();
    (request_id, [first, second])
}

#[test]
fn a_seated_read_takes_each_shards_outputs_once_and_puts_them_in_order() {
    let mut rig = Rig::new(Tuning::default());
    let (_, [first, second]) = read_both(&mut rig, None);
    [(1, second.clone()), (1, second), (0, first)]
        .into_iter()
        .for_each(|(shard, it)| rig.hear(shard, it));
    assert_eq!(rig.values(), [0, 1].map(Output::Integer));
}

#[test]
fn a_read_that_leaves_its_seat_keeps_what_its_other_shards_have_said() {
    for (expired, values, passes) in
        [(None, vec![Output::Integer(0), Output::Nil], 0), (Some(9), vec![], 2)]
    {
        let mut rig = Rig::new(Tuning::default());
        let (wave, [mut first, _]) = read_both(&mut rig, None);
        let ToCoordinator::ReadBatch { result, .. } = &mut first else { unreachable!() };
        result.expired = expired;
        rig.hear(0, first);
        let (at, outputs) = (wave.issued_at, Some([Output::Nil].into()));
        let lifetimes = Lifetimes { soonest: Some(9), expired: None };
        let result = Ok(ReadResult { at, newest: at, outputs, lifetimes, required_ack: None });
        rig.hear(1, ToCoordinator::Read { request_id: wave.of_member(0), result });
        let further = rig.take(|_, it| matches!(it, ToShard::Read { .. }).then_some(())).len();
        assert_eq!((rig.values(), further), (values, passes));
    }
}

#[test]
fn one_question_asks_a_node_about_all_of_its_shards_and_each_ack_confirms_only_its_own() {
    for (acked, values, rounds) in [(vec![0, 1], 2, vec![]), (vec![0], 0, vec![1])] {
        let mut rig = Rig::new(Tuning::default());
        let (request_id, replies) = read_both(&mut rig, Some(ACK));
        let questions = rig.take(|to, message| match message {
            ToShard::LeaderAckRequest { shards, .. } => Some((to.node, shards)),
            _ => None,
        });
        assert_eq!(questions, [(NodeId(2), vec![GroupId(0), GroupId(1)])]);
        (0..2).zip(replies).for_each(|(shard, reply)| rig.hear(shard, reply));
        let acks = acked.into_iter().map(|it| ShardAck { shard: GroupId(it), ack: ACK }).collect();
        rig.hear_from(2, 0, ToCoordinator::LeaderAck { request_id, acks });
        let asked = rig.take(|to, it| matches!(it, ToShard::Read { .. }).then_some(to.endpoint));
        let rounds = Vec::from_iter(rounds.into_iter().map(|it| Endpoint::Group(GroupId(it))));
        assert_eq!((rig.values().len(), asked), (values, rounds));
    }
}

#[test]
fn a_seated_read_that_a_newer_commit_has_passed_reads_again() {
    for (newer_by, values, passes) in [(0, 1, 0), (5, 0, 1)] {
        let mut rig = Rig::new(Tuning::default());
        let request_id = rig.read(1, None).0.of_member(0);
        let (at, outputs) = (request_id.issued_at, Some([Output::Nil].into()));
        let (newest, lifetimes) = (Timestamp(at.0 + newer_by), Default::default());
        let result = Ok(ReadResult { at, newest, outputs, lifetimes, required_ack: None });
        rig.hear(0, ToCoordinator::Read { request_id, result });
        let is_second = |it| matches!(it, ToShard::Read { pass: ReadPass::Second, .. });
        let second_passes = rig.take(|_, message| is_second(message).then_some(())).len();
        assert_eq!((rig.values().len(), second_passes), (values, passes));
    }
}

#[test]
fn a_seated_read_follows_a_split_at_once() {
    let mut rig = Rig::new(Tuning::default());
    rig.read(1, None);
    let slots = SlotMap::even(2).with_split(Split { parent: GroupId(0), at: Slot(1) }).unwrap();
    rig.coordinator.set_routes(Arc::new(Shards(slots)));
    rig.hear(2, ToCoordinator::LeaderPong);
    rig.pass(1);
    let asked = rig.take(|to, message| reply_to_batch(message, 0, None).map(|_| to.endpoint));
    assert_eq!(asked, [Endpoint::Group(GroupId(2))]);
}

#[test]
fn a_seated_read_whose_batch_is_lost_is_sent_again() {
    let mut rig = Rig::new(Tuning::default());
    rig.read(1, None);
    let waited = (10..2000).step_by(10).find(|_| {
        rig.hear_leaders();
        rig.pass(10);
        !rig.take(|_, message| matches!(message, ToShard::Read { .. }).then_some(())).is_empty()
    });
    assert_eq!(waited, Some(Tuning::default().resend_timeout.as_millis()));
}

#[test]
fn a_read_whose_ack_is_late_asks_for_a_round_once_and_still_takes_the_ack() {
    let mut rig = Rig::new(Tuning::default());
    let (request_id, reply) = rig.read(1, Some(ACK));
    rig.hear(0, reply);
    (0..5).for_each(|_| rig.pass(10));
    let asked = rig.take(|_, message| match message {
        ToShard::Read { confirmation, .. } => Some(confirmation),
        _ => None,
    });
    assert_eq!((asked, rig.values()), (vec![Confirmation::ReadIndex], vec![]));
    rig.hear_from(2, 0, ack_of(0, request_id));
    assert_eq!(rig.values(), [Output::Integer(1)]);
}

#[test]
fn a_vote_for_another_coordinators_attempt_of_the_same_moment_counts_for_nothing() {
    let mut rig = Rig::new(Tuning::default());
    rig.submit(write(&KEYS, None));
    let attempt = rig.take(prepared_attempt)[0];
    rig.hear(0, vote(Attempt { incarnation: 2, ..attempt }));
    assert_eq!(rig.sent, []);
}

#[test]
fn a_quiet_read_goes_to_a_new_leader_at_once() {
    let mut rig = Rig::new(Tuning::default());
    rig.read(1, None);
    rig.submit(Request::Read(steps(&KEYS, Op::Get { field: None }, true)));
    // This one has a call, since it is not simple.
    rig.submit(Request::Read(steps(&KEYS, Op::Get { field: None }, false)));
    rig.sent.clear();
    rig.hear_from(3, 0, ToCoordinator::LeaderPong);
    rig.pass(1);
    let asked = rig.take(|to, it| matches!(it, ToShard::Read { .. }).then_some(to.node));
    assert_eq!(asked, [NodeId(3); 3]);
}

#[test]
fn a_pass_over_thousands_of_calls_rests_and_then_heeds_what_has_changed() {
    let mut rig = Rig::new(Tuning { initial_window: 6000, ..Tuning::default() });
    for _ in 0..6000 {
        rig.submit(Request::Read(steps(&KEYS[..1], Op::Get { field: None }, false)));
    }
    let asked_after = |rig: &mut Rig, millis| {
        rig.sent.clear();
        rig.pass(millis);
        rig.take(|to, it| matches!(it, ToShard::Read { .. }).then_some(to.node))
    };
    rig.hear_from(3, 0, ToCoordinator::LeaderPong);
    let in_flight = asked_after(&mut rig, 1).len();
    assert!(in_flight > 2000, "{in_flight}");
    rig.hear_from(2, 0, ToCoordinator::LeaderPong);
    assert_eq!(asked_after(&mut rig, 20), []);
    assert_eq!(asked_after(&mut rig, 140), vec![NodeId(2); in_flight]);
}

#[test]
fn a_rest_delays_no_call_beyond_its_last_moment() {
    let tuning = Tuning { initial_window: 6000, ..Tuning::default() };
    let last_moment = (tuning.deadline + tuning.reply_timeout).as_millis() as u64;
    let mut rig = Rig::new(tuning);
    for _ in 0..4000 {
        rig.submit(write(&KEYS[..1], None));
    }
    for _ in 0..last_moment / 10 {
        rig.hear_leaders();
        assert_eq!(rig.answers.len(), 0);
        rig.pass(10);
    }
    assert_eq!(rig.answers.len(), 4000);
}

#[test]
fn reads_that_a_leader_drops_narrow_its_window() {
    let admitted_after_a_wait = |is_heard: bool| {
        let mut rig = Rig::new(Tuning { initial_window: 64, ..Tuning::default() });
        let read = || Request::Read(steps(&KEYS[..1], Op::Get { field: None }, true));
        (0..40).for_each(|_| rig.submit(read()));
        for _ in 0..110 {
            if is_heard {
                rig.hear_leaders();
            }
            rig.pass(10);
        }
        rig.hear_leaders();
        let before = rig.coordinator.running();
        (0..20).for_each(|_| rig.submit(read()));
        rig.coordinator.running() - before
    };
    // Silence is a fault, and says nothing of load.
    assert_eq!([true, false].map(admitted_after_a_wait), [0, 20]);
}

#[test]
fn a_quiet_write_whose_prepare_is_lost_tries_again_in_time() {
    let mut rig = Rig::new(Tuning::default());
    rig.submit(write(&KEYS, None));
    let first = rig.take(prepared_attempt);
    let waited = (10..2000).step_by(10).find(|_| {
        rig.hear_leaders();
        rig.pass(10);
        rig.take(prepared_attempt).iter().any(|attempt| !first.contains(attempt))
    });
    assert_eq!(waited, Some(Tuning::default().resend_timeout.as_millis()));
}

#[test]
fn a_participant_that_asks_is_told_of_a_commit() {
    let mut rig = Rig::new(Tuning::default());
    let attempt = rig.decide();
    assert_eq!(rig.status(attempt), None);
    rig.hear(1, commit(attempt));
    assert!(matches!(rig.status(attempt), Some(Status::Committed(_))));
}

#[test]
fn it_is_told_even_of_a_commit_that_came_after_the_request_had_ended() {
    let mut rig = Rig::new(Tuning::default());
    let attempt = rig.decide();
    rig.pass(3000);
    assert_eq!((rig.status(attempt), &rig.answers[..]), (None, &[Answer::Unknown][..]));
    rig.hear(1, commit(attempt));
    assert!(matches!(rig.status(attempt), Some(Status::Committed(_))));
}

#[test]
fn only_a_request_with_the_same_fingerprint_joins_a_call_though_their_hashes_are_equal() {
    let mut rig = Rig::new(Tuning::default());
    // The lowest bit is not part of the hash.
    [2, 3, 2].into_iter().for_each(|it| rig.submit(write(&KEYS[1..], Some(it))));
    assert_eq!(Vec::from_iter(rig.coordinator.joined_copies()), [Ticket(3)]);
}

#[test]
fn a_write_of_a_hot_key_has_a_window_of_its_own_and_is_decided_on_that_keys_shard() {
    let mut rig = Rig::new(Tuning { initial_window: 1, ..Tuning::default() });
    rig.decide();
    let (key, rank) = (KEYS[0].into(), LockRank(1));
    rig.hear(0, ToCoordinator::Hot { key, heat: 100, rank, is_settled: true });
    rig.submit(write(&KEYS, None));
    let prepared = rig.take(|to, it| prepared_attempt(to, it).map(|_| to.endpoint));
    assert_eq!(prepared, [Endpoint::Group(GroupId(1))]);
}

#[test]
fn each_vote_for_a_hot_key_sends_the_next_prepare_at_once() {
    let mut rig = Rig::new(Tuning::default());
    let slots = SlotMap::even(2).with_split(Split { parent: GroupId(0), at: Slot(4000) }).unwrap();
    rig.coordinator.set_routes(Arc::new(Shards(slots)));
    let keys = ["b", "foo", "bar"];
    for (shard, key) in (0..).zip(keys) {
        let (key, rank) = (key.into(), LockRank(1));
        rig.hear(shard, ToCoordinator::LeaderPong);
        rig.hear(shard, ToCoordinator::Hot { key, heat: 100, rank, is_settled: true });
    }
    rig.submit(write(&keys, None));
    let attempts = rig.take(prepared_attempt);
    assert_eq!(attempts.len(), 1);
    rig.hear(0, vote(attempts[0]));
    assert_eq!(rig.take(prepared_attempt), attempts);
}

#[test]
fn a_decide_is_repeated_only_while_its_rights_last() {
    for (is_revoked, copies) in [(false, 1), (true, 0)] {
        let mut rig = Rig::new(Tuning::default());
        rig.decide();
        rig.coordinator.revoke(|_| is_revoked);
        rig.pass(500);
        let decides = rig.take(|_, it| matches!(it, ToShard::Decide(_)).then_some(()));
        assert_eq!(decides.len(), copies);
    }
}
