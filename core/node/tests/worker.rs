//! What a worker does by itself. Whole clusters of them are the simulator's to test.

use std::{collections::VecDeque, time::Duration, vec::Drain};

use tallyport_model::{
    Address, ClusterId, Endpoint, Envelope, GroupId, Instant, Message, NodeId, Slot, Timestamp,
    disk::Recovered,
    frame::{Frame, OpenFrame, Route, Stamp, WorkerId},
    key_scan::Scope,
    placement,
    protocol::{Attempt, RequestId, ToCoordinator, ToShard},
    quorum_recovery::{Inspection, RecoveryPlan},
    request::{Answer, Request, Ticket},
    rows::{Query, Row},
    users::EDITION_GRACE,
    wall_time,
};
use tallyport_node::{Config, Effect, Input, Stop, Surroundings, Tuning, Worker};
use tallyport_placement::Identity;

const HERE: NodeId = NodeId(1);
const PEER: NodeId = NodeId(2);
const START: Instant = Instant(1000);

/// One of the two workers of a node that belongs to no cluster yet.
fn worker(index: u16) -> Worker {
    let config = Config {
        node: HERE,
        identity: Identity::default(),
        index,
        workers: 2,
        seed: index.into(),
        wall: Timestamp(1),
        memory: 1 << 20,
        echo_local: false,
        tuning: Tuning::default(),
    };
    Worker::new(config, &Recovered::default(), START).expect("an empty disk is readable")
}

/// Gives a worker one batch of inputs each time that it looks, and keeps its effects.
struct Script {
    now: Instant,
    batches: VecDeque<Vec<Input>>,
    effects: Vec<Effect>,
    length: Duration,
    /// How long it takes over each batch.
    pace: Duration,
    wall: Timestamp,
}

impl Script {
    fn new(now: Instant, batches: VecDeque<Vec<Input>>) -> Script {
        let (effects, length, pace) = Default::default();
        Script { now, batches, effects, length, pace, wall: Timestamp(1) }
    }
}

impl Surroundings for Script {
    fn clocks(&self) -> (Instant, Timestamp) {
        (self.now, self.wall)
    }
    fn try_load(&mut self, _: GroupId, _: &Query) -> Option<Vec<Row>> {
        None
    }
    fn collect(&mut self, _: Instant) -> bool {
        !self.batches.is_empty()
    }
    fn hand_over(&mut self, worker: &mut Worker, now: Instant) {
        self.batches.pop_front().into_iter().flatten().for_each(|input| worker.handle(now, input));
        (self.now, self.wall) = (self.now + self.pace, self.wall + self.pace);
    }
    fn take_calls(&mut self, _: &mut Worker, _: Instant) -> bool {
        !self.batches.is_empty()
    }
    fn send(&mut self, frame: Frame, _: Instant) {
        self.effects.push(Effect::Send(frame));
    }
    fn carry_out(&mut self, effects: Drain<Effect>, _: Instant) {
        self.effects.extend(effects);
    }
    fn flush(&mut self, _: &mut Worker, _: Instant) -> Duration {
        self.length
    }
}

fn turn(worker: &mut Worker, now: Instant, inputs: impl IntoIterator<Item = Input>) -> Vec<Effect> {
    turn_of_batches(worker, now, [inputs.into_iter().collect()].into())
}

fn turn_of_batches(
    worker: &mut Worker,
    now: Instant,
    batches: VecDeque<Vec<Input>>,
) -> Vec<Effect> {
    let mut script = Script::new(now, batches);
    worker.turn(&mut script, now);
    script.effects
}

fn from_peer(from: Endpoint, to: Endpoint, clock: Timestamp, message: Message) -> Input {
    let (from, to) = (Address { node: PEER, endpoint: from }, Address { node: HERE, endpoint: to });
    Input::Frame(Envelope::new(from, to, clock, message).to_frame())
}

fn sent(effects: &[Effect]) -> impl Iterator<Item = Envelope> {
    let frames = effects
        .iter()
        .filter_map(|it| if let Effect::Send(frame) = it { Some(frame) } else { None });
    frames.flat_map(Frame::envelopes)
}

/// Passes on the notes among `effects`, and returns what the sibling then does.
fn pass_worker_messages(effects: Vec<Effect>, sibling: &mut Worker) -> Vec<Effect> {
    let notes = effects.into_iter().filter_map(|effect| match effect {
        Effect::WorkerMessage(_, worker_message) => Some(Input::WorkerMessage(worker_message)),
        _ => None,
    });
    turn(sibling, START, notes)
}

fn has_drained(effects: &[Effect]) -> bool {
    effects.iter().any(|effect| matches!(effect, Effect::Stop(Stop::Drained)))
}

#[test]
fn a_worker_with_no_replicas_and_no_requests_stops_waking() {
    let mut worker = worker(1);
    turn(&mut worker, START, []);
    if let Some(due) = worker.deadline() {
        assert!(turn(&mut worker, due, []).is_empty());
    }
    assert_eq!(worker.deadline(), None);
}

#[test]
fn a_question_that_comes_late_in_a_long_turn_is_told_no_time_from_before_it() {
    let ask = Message::WallTime(wall_time::Message::Ask { token: 7, askers: 1 });
    let ask = from_peer(Endpoint::Agent, Endpoint::Agent, Timestamp(1), ask);
    let pace = Duration::from_millis(300);
    let mut script = Script { pace, ..Script::new(START, [vec![], vec![ask]].into()) };
    worker(0).turn(&mut script, START);
    let told = sent(&script.effects).find_map(|it| match it.message {
        Message::WallTime(wall_time::Message::Tell { own, .. }) => Some(Timestamp(own)),
        _ => None,
    });
    assert!(told >= Some(Timestamp(1) + pace) && told <= Some(script.wall), "{told:?}");
}

#[test]
fn a_pause_as_a_turn_begins_does_not_put_the_wall_time_ahead() {
    let (mut worker, pause) = (worker(1), Duration::from_millis(300));
    let mut script = Script { wall: Timestamp(1) + pause, ..Script::new(START + pause, [].into()) };
    worker.turn(&mut script, START);
    assert_eq!(worker.agreed_wall(script.now).latest, script.wall);
}

#[test]
fn a_node_outside_any_cluster_refuses_requests() {
    let mut worker = worker(1);
    let request = Input::Request(Ticket(7), Request::Outcome { id: "order-17".into() });
    let effects = turn(&mut worker, START, [request]);
    assert!(matches!(effects[0], Effect::Answer(Ticket(7), Answer::Unavailable)));
    let effects = turn(&mut worker, START, [Input::Locate(Ticket(8), "key".into())]);
    assert!(matches!(effects[0], Effect::Located(Ticket(8), None)));
}

#[test]
fn a_missing_replica_says_so_with_a_clock_that_has_caught_up() {
    let (shard, ahead) = (Endpoint::Group(GroupId(1)), Timestamp(1 << 50));
    let leader_ping =
        from_peer(Endpoint::Coordinator(0), shard, ahead, Message::Shard(ToShard::LeaderPing));
    let effects = turn(&mut worker(1), START, [leader_ping]);
    let reply = sent(&effects).next().expect("it answers");
    assert!(reply.stamp.clock >= ahead);
    assert!(matches!(reply.message, Message::Coordinator(ToCoordinator::NotLeading { .. })));
}

#[test]
fn a_slow_worker_takes_less_in_each_turn_and_drops_the_new_work_that_has_grown_stale() {
    let request_id = RequestId { issued_at: Timestamp(1), incarnation: 1 };
    let question =
        || ToShard::LeaderAckRequest { request_id, shards: [GroupId(1)].into_iter().collect() };
    let flood = (0..20_000).map(|_| question()).chain([ToShard::LeaderPing]).map(|message| {
        let (from, to) = (Endpoint::Coordinator(0), Endpoint::Group(GroupId(1)));
        from_peer(from, to, Timestamp(0), Message::Shard(message))
    });
    let (mut worker, length) = (worker(1), Duration::from_millis(150));
    let mut script = Script { length, ..Script::new(START, [flood.collect()].into()) };
    let replies = [(); 5].map(|()| {
        let now = script.now;
        worker.turn(&mut script, now);
        script.now = now + length;
        sent(&std::mem::take(&mut script.effects)).count()
    });
    assert_eq!(replies, [4096, 2048, 1024, 1, 0]);
}

#[test]
fn a_flood_of_messages_is_spread_over_turns_and_delays_no_answer() {
    let shard = Endpoint::Group(GroupId(1));
    // These are all on one worker of the peer, so their answers share a frame and keep their order.
    let coordinator = |number: u16| Endpoint::Coordinator(number % 10_000 * 2);
    let ping = |sender| {
        let message = Message::Shard(ToShard::LeaderPing);
        from_peer(coordinator(sender), shard, Timestamp(0), message)
    };
    let receivers =
        |effects: Vec<Effect>| Vec::from_iter(sent(&effects).map(|reply| reply.to.endpoint));
    let mut worker = worker(1);
    let request = Input::Request(Ticket(7), Request::Outcome { id: "order-17".into() });
    let effects = turn(&mut worker, START, (0..20_000).map(ping).chain([request]));
    assert!(effects.iter().any(|it| matches!(it, Effect::Answer(Ticket(7), _))));
    let mut answered = receivers(effects);
    assert_eq!(answered.len(), 4096);
    for later in 20_000..20_004 {
        assert_eq!(worker.deadline(), Some(START));
        let replies = receivers(turn(&mut worker, START, [ping(later)]));
        assert!(replies.len() <= 4096);
        answered.extend(replies);
    }
    assert!(answered.into_iter().eq((0..20_004).map(coordinator)));

    // A flood that never ends takes only so much memory.
    turn(&mut worker, START, (0..200_000).map(|_| ping(0)));
    assert!(worker.report().counters.dropped > 0);
}

#[test]
fn a_message_with_an_absurd_timestamp_is_dropped_and_raises_no_clock() {
    let (shard, absurd) = (Endpoint::Group(GroupId(1)), Timestamp((1 << 63) - 1));
    let attempt = Attempt { start_ts: absurd, incarnation: 1 };
    for (clock, message) in [
        (absurd, ToShard::LeaderPing),
        (Timestamp(0), ToShard::Release { attempt }),
        (Timestamp(0), ToShard::Resolved { attempt, participant: Slot(0) }),
    ] {
        let mut worker = worker(1);
        turn(
            &mut worker,
            START,
            [from_peer(Endpoint::Coordinator(0), shard, clock, Message::Shard(message))],
        );
        assert_eq!(worker.report().counters.dropped, 1);
        assert!(worker.clock(START) < Timestamp(1 << 50));
    }
}

#[test]
fn messages_that_make_no_sense_for_their_endpoint_are_dropped() {
    let groups = [GroupId(0), GroupId(1), GroupId::MAP].map(Endpoint::Group);
    let places =
        [&groups[..], &[Endpoint::Agent, Endpoint::Coordinator(0), Endpoint::Coordinator(9)]];
    let places = places.concat();
    let messages = [
        Message::Shard(ToShard::LeaderPing),
        Message::Coordinator(ToCoordinator::LeaderPong),
        Message::Placement(Box::new(placement::Message::Invite)),
    ];
    let mut inputs = Vec::new();
    for (&from, &to) in places.iter().flat_map(|from| places.iter().map(move |to| (from, to))) {
        inputs.extend(messages.clone().map(|message| from_peer(from, to, Timestamp(0), message)));
    }
    // A leader ping to shard 0 from anything but an agent, and one agent's invitation to another.
    let (leader_pings, invitations) = (places.len() - 1, 1);
    let (mut worker, sent) = (worker(0), inputs.len());
    turn(&mut worker, START, inputs);
    assert_eq!(worker.report().counters.dropped, (sent - leader_pings - invitations) as u64);
}

#[test]
fn a_node_has_drained_once_all_of_its_workers_have() {
    let (mut first, mut second) = (worker(0), worker(1));
    let orders = turn(&mut first, START, [Input::Drain]);
    assert!(!has_drained(&orders));
    let report = pass_worker_messages(orders, &mut second);
    assert!(has_drained(&pass_worker_messages(report, &mut first)));
}

#[test]
fn draining_ends_at_its_limit_whatever_is_left() {
    let (mut first, limit) = (worker(0), Tuning::default().drain_timeout);
    turn(&mut first, START, [Input::Drain]);
    assert!(!has_drained(&turn(&mut first, START + (limit - Duration::from_millis(1)), [])));
    assert!(has_drained(&turn(&mut first, START + limit, [])));
}

#[test]
fn a_node_that_goes_by_older_users_is_refused_and_reported_once_the_grace_has_ended() {
    let read_under = |users_edition| {
        let message = ToShard::KeyScan { request_id: Default::default(), scope: Scope::Count };
        let (from, to) = (Endpoint::Coordinator(0), Endpoint::Group(GroupId(1)));
        let Input::Frame(mut frame) = from_peer(from, to, Timestamp(0), Message::Shard(message))
        else {
            unreachable!()
        };
        frame.set_stamp(&Stamp { users_edition, ..frame.stamp() });
        [Input::Frame(frame)]
    };
    let is_answered =
        |effects: &[Effect]| sent(effects).any(|reply| reply.stamp.users_edition == 5);
    let mut worker = worker(1);
    let enforced = |edition| Input::UsersEnforced { edition, allowed: Default::default() };
    turn(&mut worker, START, [4, 5].map(enforced));
    assert!(is_answered(&turn(&mut worker, START, read_under(4))));

    let effects = turn(&mut worker, START + EDITION_GRACE, read_under(4));
    assert!(!is_answered(&effects) && format!("{effects:?}").contains("OldUsers"));
    assert!(is_answered(&turn(&mut worker, START + EDITION_GRACE, read_under(5))));
}

#[test]
fn a_change_of_users_ends_the_open_frames() {
    let (from, to) = (Endpoint::Coordinator(0), Endpoint::Group(GroupId(1)));
    let ping_under = |edition| {
        let ping = from_peer(from, to, Timestamp(0), Message::Shard(ToShard::LeaderPing));
        vec![Input::UsersEnforced { edition, allowed: Default::default() }, ping]
    };
    let effects = turn_of_batches(&mut worker(1), START, [4, 5].map(ping_under).into());
    assert_eq!(Vec::from_iter(sent(&effects).map(|reply| reply.stamp.users_edition)), [4, 5]);
}

#[test]
fn a_turn_sends_one_frame_to_each_worker_of_a_peer_once_it_knows_how_many_there_are() {
    let here = WorkerId { node: HERE, index: 1, of: 2 };
    let route = Route { from: WorkerId { node: PEER, index: 0, of: 3 }, to: here };
    let mut frame = OpenFrame::new(route, Vec::new());
    for sender in (0..9).map(Endpoint::Coordinator) {
        frame.push(sender, Endpoint::Group(GroupId(1)), &ToShard::LeaderPing);
    }
    let effects = turn(&mut worker(1), START, [Input::Frame(frame.seal(&Stamp::default()))]);
    let frames = effects.iter().filter_map(|effect| match effect {
        Effect::Send(frame) => Some((frame.route().to, frame.record_count())),
        _ => None,
    });
    assert!(frames.eq((0..3).map(|index| (WorkerId { node: PEER, index, of: 3 }, 3))));
}

#[test]
fn a_release_does_not_overtake_the_flat_messages_before_it() {
    let (attempt, participant) = (Attempt::default(), Slot(0));
    let senders = [0, 2, 4].map(Endpoint::Coordinator);
    let messages = [
        ToShard::Resolved { attempt, participant },
        ToShard::Release { attempt },
        ToShard::LeaderAckRequest { request_id: attempt.into(), shards: vec![GroupId(1)] },
    ];
    let to = Endpoint::Group(GroupId(1));
    let inputs = senders
        .into_iter()
        .zip(messages)
        .map(|(from, it)| from_peer(from, to, Timestamp(0), Message::Shard(it)));
    let effects = turn(&mut worker(1), START, inputs);
    assert_eq!(Vec::from_iter(sent(&effects).map(|reply| reply.to.endpoint)), senders);
}

#[test]
fn a_recovery_from_a_node_that_goes_by_older_users_is_refused() {
    let (lost, groups) = Default::default();
    let plan = RecoveryPlan { cluster: ClusterId(1), version: 1, lost, groups, users: None };
    let inspect = placement::Message::Inspect { run: 1, inspection: Inspection::Summarize };
    let recover = placement::Message::Recover(plan.into());
    for (to, message) in [(Endpoint::Group(GroupId(0)), inspect), (Endpoint::Agent, recover)] {
        let mut worker = worker(0);
        let message = Message::Placement(Box::new(message));
        let enforced = Input::UsersEnforced { edition: 1, allowed: Default::default() };
        turn(&mut worker, START, [enforced, from_peer(Endpoint::Agent, to, Timestamp(0), message)]);
        assert_eq!(worker.report().counters.dropped, 1);
    }
}
