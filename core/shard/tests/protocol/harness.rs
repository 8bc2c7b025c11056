//! Shards and coordinators joined by a network that takes no time, unless told to delay something.
//!
//! Envelopes do not keep clocks in step here, as they do between nodes, and a new leader's clock
//! starts at zero: nothing but the protocol orders timestamps. A rig that is dropped heals
//! everything, lets time pass, and checks that nothing has leaked.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyport_coordinator::{self as coordinator, Coordinator, Directory};
use tallyport_model::{
    Address, Blob, Clock, Endpoint, GroupId, Instant, Message, NodeId, Pressure, ReplicaId, Slot,
    SlotMap, Timestamp,
    control::{ControlRequest, ControlResponse, Pin},
    history::QueryResult,
    protocol::{Commit, Confirmation, LeaderAck, RequestId, ToCoordinator, ToShard},
    quorum_recovery::RevivedIntent,
    records::Recipient,
    request::{Answer, Outcome, Request, Ticket},
};
use tallyport_shard as shard;

use crate::{
    script::{self, SHARDS, shard_number},
    shard::Shard,
    transferee::Transferee,
};

pub const TRANSFER: &str = "ADD a -1, ADD b 1";
pub const WAITING: &str = "no answer yet";
const NODE: NodeId = NodeId(1);
/// What every leader requires of a follower that a read has asked.
pub const FOLLOWER_ACK: LeaderAck =
    LeaderAck { replica: ReplicaId(2 << 16), incarnation: 1, term: 1 };
const HOUR: u64 = 3_600_000_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Prepare,
    Prepared,
    Decide,
    Decided,
    Release,
    Resolve,
    Resolved,
    Push,
    CheckStatus,
    CheckReceipt,
    Status,
    Read,
    Reading,
    BatchReading,
    LeaderAckRequest,
    Applied,
    Wound,
    Hot,
    Leading,
    ReadPinned,
    StoreOutcome,
    ReceiptLogged,
    /// An answer about history that has records, or a piece of them.
    Page,
    Other,
}

#[derive(Clone)]
pub struct Letter {
    from: Endpoint,
    to: Endpoint,
    message: Message,
}

impl Letter {
    /// Whether it comes from this shard, or goes to it.
    pub fn involves(&self, name: char) -> bool {
        [self.from, self.to].contains(&Endpoint::Group(GroupId(shard_number(name) as u16)))
    }

    /// The control request that it answers, if it does.
    pub fn answers(&self) -> Option<RequestId> {
        match self.message {
            Message::Coordinator(ToCoordinator::Control { request_id, .. }) => Some(request_id),
            _ => None,
        }
    }

    /// Whether both are one shard's answers to one request.
    pub fn is_copy_of(&self, other: &Letter) -> bool {
        self.from == other.from && self.answers() == other.answers()
    }

    pub fn size(&self) -> usize {
        tallyport_model::codec::encoded_size(&self.message)
    }

    fn kind(&self) -> Kind {
        match &self.message {
            Message::Shard(ToShard::Prepare { .. }) => Kind::Prepare,
            Message::Shard(ToShard::Decide(_)) => Kind::Decide,
            Message::Shard(ToShard::Release { .. }) => Kind::Release,
            Message::Shard(ToShard::Resolve { .. }) => Kind::Resolve,
            Message::Shard(ToShard::Resolved { .. }) => Kind::Resolved,
            Message::Shard(ToShard::Push { .. }) => Kind::Push,
            Message::Shard(ToShard::CheckStatus(_)) => Kind::CheckStatus,
            Message::Shard(ToShard::CheckReceipt { .. }) => Kind::CheckReceipt,
            Message::Shard(ToShard::Status { .. }) => Kind::Status,
            Message::Shard(ToShard::Read { .. } | ToShard::ReadBatch { .. }) => Kind::Read,
            Message::Coordinator(ToCoordinator::Read { .. }) => Kind::Reading,
            Message::Coordinator(ToCoordinator::ReadBatch { .. }) => Kind::BatchReading,
            Message::Shard(ToShard::LeaderAckRequest { .. }) => Kind::LeaderAckRequest,
            Message::Shard(ToShard::FinalizeOutcome { receipt: Some(_), .. }) => Kind::StoreOutcome,
            Message::Shard(ToShard::Control { control, .. })
                if matches!(
                    **control,
                    ControlRequest::Read(..) | ControlRequest::ReadIfSmall(..)
                ) =>
            {
                Kind::ReadPinned
            }
            Message::Coordinator(ToCoordinator::Prepared { .. }) => Kind::Prepared,
            Message::Coordinator(ToCoordinator::Decided { .. }) => Kind::Decided,
            Message::Coordinator(ToCoordinator::ReceiptLogged { .. }) => Kind::ReceiptLogged,
            Message::Coordinator(ToCoordinator::Applied { .. }) => Kind::Applied,
            Message::Coordinator(ToCoordinator::Wound { .. }) => Kind::Wound,
            Message::Coordinator(ToCoordinator::Hot { .. }) => Kind::Hot,
            Message::Coordinator(ToCoordinator::LeaderPong) => Kind::Leading,
            Message::Coordinator(ToCoordinator::Control { response, .. })
                if let ControlResponse::History(report) = &**response
                    && match &report.result {
                        QueryResult::Records { records, .. } => !records.is_empty(),
                        QueryResult::Run(run) => !run.records.is_empty(),
                        result => matches!(result, QueryResult::Piece(_)),
                    } =>
            {
                Kind::Page
            }
            Message::Coordinator(ToCoordinator::Control { response, .. })
                if matches!(**response, ControlResponse::PagePiece(..)) =>
            {
                Kind::Page
            }
            _ => Kind::Other,
        }
    }
}

/// A transaction that holds its intents, and whose Decide is on its way.
pub struct Pending {
    pub ticket: Ticket,
    pub decide: Vec<Letter>,
}

#[derive(Default)]
pub struct Tuning {
    pub shard: shard::Tuning,
    pub coordinator: coordinator::Tuning,
}

/// Every shard is on these nodes.
struct Nodes(Vec<NodeId>);

impl Directory for Nodes {
    fn slots(&self) -> SlotMap {
        SlotMap::even(SHARDS)
    }

    fn replicas(&self, _: GroupId) -> Vec<NodeId> {
        self.0.clone()
    }
}

/// Its reads all take the general path. See [`crate::batched`] for the other.
pub type Harness = Cluster<false>;

pub struct Cluster<const BATCHES_READS: bool> {
    pub now: Instant,
    /// The slot to whose owner a shard has last written.
    pub last_told: Option<Slot>,
    tuning: Tuning,
    shards: Vec<Shard>,
    /// The last one takes new requests. A dead one is `None`.
    coordinators: Vec<Option<(Coordinator, Clock)>>,
    wire: VecDeque<Letter>,
    delays: Vec<Kind>,
    delayed: Vec<Letter>,
    sent: Vec<Letter>,
    answers: Vec<Option<Answer>>,
    /// The time of commit that came with the last answer.
    pub last_committed_at: Timestamp,
    last_snapshot: Timestamp,
    nodes: Vec<NodeId>,
    /// What a follower answers, once [`Harness::add_followers`] has made any.
    pub follower_ack: Option<LeaderAck>,
    /// What every shard's worker reports.
    pub pressure: Pressure,
    /// The batches of writes that were reported to have met other transactions.
    pub contended: Vec<Ticket>,
}

impl<const BATCHES_READS: bool> Cluster<BATCHES_READS> {
    pub fn new() -> Self {
        Self::tuned(|_| ())
    }

    pub fn tuned(tune: impl FnOnce(&mut Tuning)) -> Self {
        let (now, mut tuning) = (Instant(0), Tuning::default());
        // Most stories start all of their requests at one instant, before a window could grow.
        tuning.coordinator.initial_window = 256;
        // The long keys of shard `a` make it the anchor, wherever the ID is.
        tuning.coordinator.receipt_weight = 256;
        // Clocks that are hours apart, and stay so, say nothing of an attempt's age.
        tuning.shard.max_attempt_age = Duration::from_nanos(u64::MAX);
        tune(&mut tuning);
        let elect = |_| Shard::elect(BTreeMap::new(), &tuning.shard, Clock::new(now, Timestamp(0)));
        let shards = (0..SHARDS).map(elect).collect();
        let (coordinators, wire, delays, delayed, sent, answers, last_snapshot) =
            Default::default();
        let mut harness = Cluster {
            now,
            last_told: None,
            tuning,
            shards,
            coordinators,
            wire,
            delays,
            delayed,
            sent,
            answers,
            last_committed_at: Timestamp(0),
            last_snapshot,
            nodes: vec![NODE],
            follower_ack: Some(FOLLOWER_ACK),
            pressure: Pressure(0),
            contended: Vec::new(),
        };
        for (shard, range) in SlotMap::even(SHARDS).ranges() {
            harness.shards[usize::from(shard.0)].leader.set_range(range);
        }
        harness.use_coordinator_ahead_by(0);
        for line in ["SET a 10", "SET b 10", "SET c 10"] {
            assert_eq!(harness.run(line), "ok");
        }
        harness.sent.clear();
        harness
    }

    /// Later requests go to a new coordinator, whose clock is this many hours fast.
    pub fn use_coordinator_ahead_by(&mut self, hours: u64) {
        self.now = self.now + Duration::from_micros(1);
        let number = self.coordinators.len() as u64;
        let mut coordinator = Coordinator::new(number, self.tuning.coordinator.clone());
        if BATCHES_READS {
            coordinator = coordinator.with_read_batches();
        }
        let mut clock = Clock::new(self.now, Timestamp(self.now.0 + (1 + hours) * HOUR));
        coordinator.set_routes(Arc::new(Nodes(self.nodes.clone())));
        for shard in (0..SHARDS).map(GroupId) {
            coordinator.receive(
                address(Endpoint::Group(shard)),
                ToCoordinator::LeaderPong,
                Pressure(0),
                &mut clock,
            );
        }
        self.coordinators.push(Some((coordinator, clock)));
    }

    /// From now on, reads are confirmed by followers and not by rounds.
    pub fn add_followers(&mut self) {
        self.nodes = vec![NODE, FOLLOWER_ACK.replica.node(), NodeId(3)];
        self.use_coordinator_ahead_by(0);
    }

    pub fn kill_coordinator(&mut self) {
        *self.coordinators.last_mut().expect("there is one") = None;
        self.use_coordinator_ahead_by(0);
    }

    /// What the latest coordinator would tell a recovery about a survivor's intent.
    pub fn known_commit(&mut self, intent: RevivedIntent) -> Option<Commit> {
        let (coordinator, _) = self.coordinators.iter_mut().flatten().last().expect("one lives");
        coordinator.known_commit(intent).expect("the attempt has ended")
    }

    /// The users have changed, and the rights of every request in flight are gone.
    pub fn revoke_all(&mut self) {
        self.coordinators.iter_mut().flatten().for_each(|(it, _)| it.revoke(|_| true));
    }

    pub fn shard(&mut self, name: char) -> &mut Shard {
        &mut self.shards[shard_number(name)]
    }

    pub fn report(&self, name: char) -> shard::Report {
        self.shards[shard_number(name)].leader.report(self.now)
    }

    /// Elects a successor from what is committed. Returns the old leader, which does not know.
    pub fn fail_over(&mut self, name: char) -> Shard {
        let (rows, clock) = (self.shard(name).committed_rows(), Clock::new(self.now, Timestamp(0)));
        let successor = Shard::elect(rows, &self.tuning.shard, clock);
        self.shard(name).cut_off();
        self.route_to(name, successor)
    }

    /// Replaces a shard with an empty one, as a recovery does if no replica survives.
    pub fn rebuild_empty(&mut self, name: char) {
        let clock = Clock::new(self.now, Timestamp(self.now.0));
        let mut empty = Shard::elect(BTreeMap::new(), &self.tuning.shard, clock);
        empty.note_rebuilt(7);
        self.route_to(name, empty);
    }

    /// What a copy of each shard's disks would hold now.
    pub fn copy_disks(&self) -> Vec<BTreeMap<Blob, Blob>> {
        self.shards.iter().map(Shard::committed_rows).collect()
    }

    /// Starts every shard again from a copy of its disks.
    pub fn put_back(&mut self, disks: Vec<BTreeMap<Blob, Blob>>) {
        self.kill_coordinator();
        let elect =
            |rows| Shard::elect(rows, &self.tuning.shard, Clock::new(self.now, Timestamp(0)));
        self.shards = disks.into_iter().map(elect).collect();
    }

    pub fn hand_over(&mut self, name: char, mut transferee: Transferee) {
        transferee.follow(self.shard(name));
        self.route_to(name, transferee.succeed(self.now));
    }

    /// Sends the shard's messages to this leader from now on. Returns the one that had them.
    pub fn route_to(&mut self, name: char, leader: Shard) -> Shard {
        std::mem::replace(self.shard(name), leader)
    }

    /// Sends a request, and lets everything happen that takes no time.
    pub fn send(&mut self, line: &str) -> Ticket {
        let request = script::operation(line, self.last_pin());
        self.submit(request.unwrap_or_else(|| script::request(line, self.last_snapshot)))
    }

    /// As [`Harness::send`], for a request that no line can spell.
    pub fn submit(&mut self, request: Request) -> Ticket {
        let ticket = self.submit_in_this_turn(request);
        self.settle();
        ticket
    }

    /// Gives the coordinator a request, and lets nothing else happen yet.
    pub fn send_in_this_turn(&mut self, line: &str) -> Ticket {
        self.submit_in_this_turn(script::request(line, self.last_snapshot))
    }

    fn submit_in_this_turn(&mut self, request: Request) -> Ticket {
        let ticket = Ticket(self.answers.len() as u64);
        self.answers.push(None);
        let (coordinator, clock) =
            self.coordinators.iter_mut().flatten().last().expect("one lives");
        clock.advance(self.now);
        coordinator.submit(ticket, request, clock);
        ticket
    }

    /// Delivers a letter to a shard whose worker has no time for it.
    pub fn refuse_as_busy(&mut self, letter: &Letter) {
        let Letter { from, to: Endpoint::Group(shard), message: Message::Shard(message) } =
            letter.clone()
        else {
            panic!("it is not for a shard");
        };
        let Shard { leader, clock, .. } = &mut self.shards[usize::from(shard.0)];
        leader.refuse_as_busy(address(from), message, clock);
    }

    pub fn last_pin(&self) -> Option<Pin> {
        self.answers.iter().rev().find_map(|answer| match answer {
            Some(Answer::Pinned(pin)) => Some(*pin),
            _ => None,
        })
    }

    pub fn answer(&self, ticket: Ticket) -> String {
        self.answers[ticket.0 as usize].as_ref().map_or(WAITING.into(), script::describe)
    }

    pub fn is_answered(&self, ticket: Ticket) -> bool {
        self.answers[ticket.0 as usize].is_some()
    }

    pub fn has_answer(&self, ticket: Ticket, answer: &Answer) -> bool {
        self.answers[ticket.0 as usize].as_ref() == Some(answer)
    }

    /// Lets time pass until there is an answer, which is promised within three seconds.
    pub fn wait(&mut self, ticket: Ticket) -> String {
        for _ in 0..3000 {
            if self.answers[ticket.0 as usize].is_some() {
                break;
            }
            self.pass(1);
        }
        self.answer(ticket)
    }

    /// Waits for the answer, and returns all of it.
    pub fn wait_for_answer(&mut self, ticket: Ticket) -> Answer {
        self.wait(ticket);
        self.answers[ticket.0 as usize].clone().expect("an answer comes in time")
    }

    /// The values that a committed transaction returned.
    pub fn outputs(&self, ticket: Ticket) -> String {
        match &self.answers[ticket.0 as usize] {
            Some(Answer::Final(Outcome::Committed { outputs, .. })) => {
                script::describe(&Answer::Snapshot { at: Timestamp(0), outputs: outputs.clone() })
            }
            _ => self.answer(ticket),
        }
    }

    pub fn run(&mut self, line: &str) -> String {
        let ticket = self.send(line);
        self.wait(ticket)
    }

    pub fn prepare(&mut self, line: &str) -> Pending {
        self.delay(Kind::Decide);
        let ticket = self.send(line);
        let decide = self.intercept(Kind::Decide);
        assert_eq!(decide.len(), 1, "{line:?} has not prepared");
        Pending { ticket, decide }
    }

    /// Delivers a transaction's last `Prepared`, and holds back the Decide that follows.
    pub fn hold_decide(&mut self, ticket: Ticket, prepared: Letter) -> Pending {
        self.delay(Kind::Decide);
        self.deliver(&[prepared]);
        Pending { ticket, decide: self.intercept(Kind::Decide) }
    }

    pub fn decide(&mut self, pending: &Pending) -> String {
        self.deliver(&pending.decide);
        self.answer(pending.ticket)
    }

    pub fn delay(&mut self, kind: Kind) {
        self.delays.push(kind);
    }

    /// Ends a delay, and returns the messages that it caught instead of delivering them.
    pub fn intercept(&mut self, kind: Kind) -> Vec<Letter> {
        self.delays.retain(|&delayed| delayed != kind);
        self.delayed.extract_if(.., |letter| letter.kind() == kind).collect()
    }

    pub fn allow(&mut self, kind: Kind) {
        let letters = self.intercept(kind);
        self.deliver(&letters);
    }

    pub fn deliver(&mut self, letters: &[Letter]) {
        self.wire.extend(letters.iter().cloned());
        self.settle();
    }

    /// Delivers the story's first message of this kind once more.
    pub fn repeat(&mut self, kind: Kind) {
        let first = self.sent.iter().find(|letter| letter.kind() == kind).expect("one was sent");
        self.wire.push_back(first.clone());
        self.settle();
    }

    pub fn sent(&self, kind: Kind) -> usize {
        self.sent.iter().filter(|letter| letter.kind() == kind).count()
    }

    /// The timestamp of the last commit that a coordinator was told of.
    pub fn last_commit(&self) -> Timestamp {
        let commit = |letter: &Letter| match &letter.message {
            Message::Coordinator(ToCoordinator::Decided { result: Ok(done), .. }) => Some(done.at),
            _ => None,
        };
        self.sent.iter().rev().find_map(commit).expect("something has committed")
    }

    pub fn pass(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now = self.now + Duration::from_millis(1);
            self.settle();
        }
    }

    fn settle(&mut self) {
        for _ in 0..10_000 {
            let busy = self.turn();
            if !busy && self.wire.is_empty() {
                return;
            }
            while let Some(Letter { from, to, message }) = self.wire.pop_front() {
                match (to, message) {
                    (_, Message::Shard(ToShard::LeaderAckRequest { request_id, shards })) => {
                        let ack_of = |shard| {
                            Some(tallyport_model::protocol::ShardAck {
                                shard,
                                ack: self.follower_ack?,
                            })
                        };
                        let acks = shards.into_iter().filter_map(ack_of).collect();
                        let ack = ToCoordinator::LeaderAck { request_id, acks };
                        self.wire.push_back(Letter {
                            from: to,
                            to: from,
                            message: Message::Coordinator(ack),
                        });
                    }
                    (Endpoint::Group(GroupId(number)), Message::Shard(mut message)) => {
                        if let ToShard::Read { confirmation, .. }
                        | ToShard::ReadBatch { confirmation, .. } = &mut message
                            && let Confirmation::FollowerAsked(_) = confirmation
                        {
                            *confirmation = Confirmation::AckRequired(FOLLOWER_ACK);
                        }
                        self.shards[usize::from(number)].receive(address(from), SHARDS, message);
                    }
                    (Endpoint::Coordinator(number), Message::Coordinator(message)) => {
                        if let Some((it, clock)) = &mut self.coordinators[usize::from(number)] {
                            it.receive(address(from), message, self.pressure, clock);
                        }
                    }
                    // Its envelope would tell of a split.
                    (_, Message::Coordinator(ToCoordinator::LeaderPong)) => {}
                    _ => unreachable!("nothing else is sent"),
                }
            }
        }
        panic!("work goes round in circles");
    }

    fn turn(&mut self) -> bool {
        let (mut busy, mut letters, mut effects) = (false, Vec::new(), Vec::new());
        for (shard, from) in self.shards.iter_mut().zip((0..).map(GroupId).map(Endpoint::Group)) {
            shard.clock.advance(self.now);
            busy |= shard.turn(&mut effects);
            letters.extend(effects.drain(..).map(|(to, message)| match to {
                Recipient::At(to) => Letter { from, to: to.endpoint, message },
                Recipient::Slot { slot, .. } => {
                    self.last_told = Some(slot);
                    Letter { from, to: Endpoint::Group(slot.shard(SHARDS)), message }
                }
            }));
        }
        for (slot, from) in self.coordinators.iter_mut().zip((0..).map(Endpoint::Coordinator)) {
            let Some((coordinator, clock)) = slot else { continue };
            clock.advance(self.now);
            if coordinator.deadline().is_some_and(|due| due <= self.now) {
                coordinator.tick(clock);
            }
            coordinator.send_reads(clock, |_| None);
            letters.extend(coordinator.outgoing().take_messages().into_iter().map(
                |(to, message)| {
                    let Recipient::At(to) = to else { unreachable!("only a shard names a slot") };
                    Letter { from, to: to.endpoint, message }
                },
            ));
            for effect in coordinator.effects() {
                match effect {
                    coordinator::Effect::Joined(_) => {}
                    coordinator::Effect::Contended(ticket) => self.contended.push(ticket),
                    coordinator::Effect::Event(_) | coordinator::Effect::Slow { .. } => {}
                    coordinator::Effect::Answer { ticket, answer, committed_at } => {
                        self.last_committed_at = committed_at;
                        if let Answer::Snapshot { at, .. } = answer {
                            self.last_snapshot = at;
                        }
                        let earlier = self.answers[ticket.0 as usize].replace(answer);
                        assert_eq!(earlier, None, "{ticket:?} is answered twice");
                    }
                }
            }
        }
        for letter in letters {
            self.sent.push(letter.clone());
            if self.delays.contains(&letter.kind()) {
                self.delayed.push(letter);
            } else {
                self.wire.push_back(letter);
            }
        }
        busy
    }
}

impl<const BATCHES_READS: bool> Drop for Cluster<BATCHES_READS> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            return;
        }
        self.delays.clear();
        self.shards.iter_mut().for_each(|shard| shard.stalls = Default::default());
        self.pass(12_000);
        self.shards.iter_mut().for_each(Shard::assert_tidy);
        for (coordinator, _) in self.coordinators.iter().flatten() {
            assert_eq!(coordinator.in_flight(), 0, "a request was never answered");
        }
    }
}

fn address(endpoint: Endpoint) -> Address {
    Address { node: NODE, endpoint }
}
