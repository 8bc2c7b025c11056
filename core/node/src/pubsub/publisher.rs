//! Holds a transaction's messages until it commits, and sends all that its worker publishes to every node.
//!
//! A transaction is announced to every node before it starts, so that each can put its messages in order.
//!
//! One round is in flight at a time, and the next takes what has gathered meanwhile. A round waits for
//! every node that answered the one before, so a dead node delays only one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tallyport_model::{
    Address, Blob, Endpoint, HashMap, Instant, NodeId, Timestamp, coverage,
    placement::ShardMap,
    pubsub::{Message, PubSubOp, Rank, Reach, RoundId, Stage, TxnName},
    request::{Answer, Outcome, Request, Ticket},
    step::{Op, Output, OutputRef, Step},
};

use super::{Doubts, heartbeat_interval, tally::Tally};
use crate::{
    Effect,
    limits::publisher::{
        ANSWER_WITHIN, FIRST_RESEND, LONGEST_RESEND, MAX_BYTES_FOR_SILENT, MAX_RESENT_BYTES,
        MAX_WAITING_BYTES, PATIENCE, PROBE_INTERVAL, ROUND_BYTES, ROUND_OPS, SILENCE,
    },
    router::Router,
};

/// The ticket of ops for which no request waits.
const NOBODY: Ticket = Ticket(u64::MAX);

pub(crate) struct Publisher {
    endpoint: Endpoint,
    /// The latest round that has begun.
    id: RoundId,
    peers: BTreeMap<NodeId, Peer>,
    uncommitted: HashMap<Ticket, Uncommitted>,
    /// How many of those there have been.
    announced: u64,
    /// The requests of those whose announcements have ended.
    startable: VecDeque<(Ticket, Request)>,
    queue: VecDeque<(JobId, PubSubOp)>,
    /// The size of the ops in `uncommitted` and `queue`.
    waiting_bytes: usize,
    jobs: BTreeMap<JobId, Job>,
    round: Option<Round>,
    /// The latest round that published anything, and when it ended.
    last_published: Option<(u64, Instant)>,
    probe_at: Option<Instant>,
    /// When every node is due another round, once there has been one.
    heartbeat_at: Option<Instant>,
    /// Whether a transaction may have committed without its messages, since the latest round began.
    has_lost_messages: bool,
    /// Such transactions may also commit later, so subscribers are closed again once they cannot.
    pub doubts: Doubts,
    /// The latest map to have changed the members, which the disk may never save.
    newest_map: Option<Arc<ShardMap>>,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Running,
    /// It takes no further request, and sends what it still has.
    Stopping,
    /// Its last round has begun.
    Stopped,
}

#[derive(Default)]
struct Peer {
    is_silent: bool,
    /// The size of the rounds that have been due to it since it last spoke.
    unanswered_bytes: usize,
    /// The latest round that it has served.
    answered: u64,
    /// The number of the latest transaction whose announcement it did not answer in time.
    unheard: u64,
}

struct Uncommitted {
    name: TxnName,
    ops: Vec<PubSubOp>,
    memo: Blob,
    /// See [`Doubts::key_of`].
    key: Option<Blob>,
    begun: Instant,
}

/// When a request must be answered, and its ticket.
type JobId = (Instant, Ticket);

/// A request whose ops are queued or in flight. They are sent even if it is answered first.
struct Job {
    ops: usize,
    is_listing: bool,
    outputs: Vec<Output>,
    /// The answer of its transaction, if it has one.
    answer: Option<Answer>,
    /// The transaction that it announces, if it does.
    request: Option<Request>,
}

struct Round {
    ops: Arc<Vec<PubSubOp>>,
    outputs: Vec<(JobId, Tally)>,
    /// The nodes that have yet to answer, and until when each is waited for.
    unanswered: BTreeMap<NodeId, Instant>,
    began: Instant,
    resend_at: Instant,
    is_last: bool,
}

impl Publisher {
    pub fn new(endpoint: Endpoint, sender: u64, doubts: Doubts) -> Publisher {
        let (peers, uncommitted, queue, waiting_bytes, jobs, round, last_published, probe_at) =
            Default::default();
        let id = RoundId { sender, number: 0 };
        Publisher {
            endpoint,
            id,
            peers,
            uncommitted,
            announced: 0,
            startable: VecDeque::new(),
            queue,
            waiting_bytes,
            jobs,
            round,
            last_published,
            probe_at,
            heartbeat_at: None,
            has_lost_messages: false,
            doubts,
            newest_map: None,
            phase: Phase::Running,
        }
    }

    pub fn set_map(&mut self, map: &ShardMap) {
        let members = &self.newest_map.as_deref().unwrap_or(map).members;
        self.peers.retain(|node, _| members.contains_key(node));
        for &node in members.keys() {
            // It may have had subscribers before this worker heard of it.
            self.peers.entry(node).or_insert_with(|| {
                self.probe_at = self.last_published.map(|(_, at)| at).or(self.probe_at);
                Peer::default()
            });
        }
    }

    /// Takes the members from a map that is not yet saved. A node that does not serve yet still does not.
    pub fn set_members(&mut self, map: Arc<ShardMap>) {
        self.newest_map = Some(map.clone());
        if !self.peers.is_empty() {
            self.set_map(&map);
        }
    }

    /// If other nodes expect its rounds, it takes no further request. Once nothing is left that could
    /// publish, a last round tells them so.
    pub fn stop(&mut self) {
        if self.phase == Phase::Running && self.id.number > 0 {
            self.phase = Phase::Stopping;
        }
    }

    /// Whether its last round has yet to end.
    pub fn is_stopping(&self) -> bool {
        self.phase == Phase::Stopping || self.round.as_ref().is_some_and(|round| round.is_last)
    }

    fn is_last_round_due(&self) -> bool {
        self.phase == Phase::Stopping
            && self.queue.is_empty()
            && self.uncommitted.is_empty()
            && self.doubts.is_empty()
    }

    #[inline]
    pub fn has_part_in(request: &Request) -> bool {
        match request {
            Request::Continuation { request, .. } => Publisher::has_part_in(request),
            request => matches!(request, Request::PubSub(_) | Request::Publishing(..)),
        }
    }

    /// Takes a request in which it [has a part](Publisher::has_part_in). Any transaction in that will
    /// [come back](Publisher::take_startable) for the coordinator.
    pub fn submit(&mut self, ticket: Ticket, request: Request, now: Instant, router: &mut Router) {
        let (begun, is_pipelined, is_low_priority, request) = match request {
            Request::Continuation { begun, is_pipelined, is_low_priority, request } => {
                (begun, is_pipelined, is_low_priority, *request)
            }
            request => (now, false, false, request),
        };
        let is_behind = self.waiting_bytes > MAX_WAITING_BYTES
            || self.queue.front().is_some_and(|((due, _), _)| *due <= now)
            || now + SILENCE > begun + ANSWER_WITHIN;
        match request {
            _ if self.peers.is_empty() || self.phase != Phase::Running => {
                router.emit(Effect::Answer(ticket, Answer::Unavailable))
            }
            _ if is_behind => router.emit(Effect::Answer(ticket, Answer::Overloaded)),
            Request::PubSub(ops) => _ = self.enqueue(ticket, ops, begun, now),
            Request::Publishing(ops, request) if matches!(*request, Request::PubSub(_)) => {
                self.enqueue(ticket, ops, begun, now).answer = Some(snapshot(Vec::new()));
            }
            Request::Publishing(ops, request) => {
                let memo = match &*request {
                    Request::Write { idempotency_key: Some(key), .. } => key.memo.clone(),
                    _ => Blob::default(),
                };
                self.announced += 1;
                self.waiting_bytes += size(&ops);
                let name = TxnName { sender: self.id.sender, number: self.announced };
                let key = Doubts::key_of(&request);
                self.uncommitted.insert(ticket, Uncommitted { name, ops, memo, key, begun });
                let announcement = PubSubOp::Txn(name, Stage::Announce(reach_of(&request)));
                self.enqueue(ticket, vec![announcement], begun, now).request =
                    Some(Request::Continuation { begun, is_pipelined, is_low_priority, request });
            }
            request => unreachable!("the publisher has no part in {request:?}"),
        }
    }

    /// A transaction that has been announced, and is now for the coordinator.
    #[inline]
    pub fn take_startable(&mut self) -> Option<(Ticket, Request)> {
        self.startable.pop_front()
    }

    /// Whether any of the coordinator's answers may be its business.
    #[inline]
    pub fn awaits_answers(&self) -> bool {
        !self.uncommitted.is_empty() || !self.doubts.is_empty()
    }

    /// Passes on an answer of the coordinator's, after any messages that were waiting for it. Only a commit
    /// needs its timestamp.
    #[inline]
    pub fn answer(
        &mut self,
        ticket: Ticket,
        answer: Answer,
        committed_at: Timestamp,
        router: &mut Router,
    ) {
        if Doubts::owns(ticket) {
            self.has_lost_messages |= self.doubts.answer(ticket, &answer, router.now());
            return;
        }
        if !self.uncommitted.is_empty()
            && let Some(Uncommitted { name, ops, memo: own, key, begun }) =
                self.uncommitted.remove(&ticket)
        {
            self.waiting_bytes -= size(&ops);
            let has_succeeded = match &answer {
                // mutant: publish_once
                Answer::Final(Outcome::Committed { memo, .. }) => *memo == own,
                Answer::Snapshot { outputs, .. } => {
                    !outputs.iter().any(|it| matches!(it, OutputRef::Failed(_)))
                }
                _ => false,
            };
            // A receipt does not tell when its transaction committed, so those messages have no place.
            let rank = match answer {
                Answer::Snapshot { at, .. } => Some(Rank { at, is_read: true }),
                // mutant: undated_commit_is_a_gap
                _ if committed_at == Timestamp(0) => None,
                _ => Some(Rank { at: committed_at, is_read: false }),
            };
            self.has_lost_messages |= has_succeeded && rank.is_none();
            // mutant: publish_after_success
            if has_succeeded && let Some(rank) = rank {
                self.enqueue(ticket, committed(name, rank, ops), begun, router.now()).answer =
                    Some(answer);
                return;
            }
            let end = PubSubOp::Txn(name, Stage::End);
            self.waiting_bytes += end.size();
            self.queue.push_back(((router.now() + PATIENCE, NOBODY), end));
            if answer == Answer::Unknown {
                self.has_lost_messages = true;
                key.into_iter().for_each(|key| self.doubts.add(key, router.now()));
            }
        }
        router.emit(Effect::Answer(ticket, answer));
    }

    fn enqueue(
        &mut self,
        ticket: Ticket,
        ops: Vec<PubSubOp>,
        begun: Instant,
        now: Instant,
    ) -> &mut Job {
        let id = ((now + PATIENCE).min(begun + ANSWER_WITHIN), ticket);
        let is_listing = matches!(ops[..], [PubSubOp::Names(_)]);
        let job =
            Job { ops: ops.len(), is_listing, outputs: Vec::new(), answer: None, request: None };
        self.waiting_bytes += size(&ops);
        self.queue.extend(ops.into_iter().map(|op| (id, op)));
        self.jobs.entry(id).insert_entry(job).into_mut()
    }

    /// Answers a request whose ops are not known to have been served.
    fn abandon(&mut self, ticket: Ticket, job: Job, router: &mut Router) {
        match job.request {
            Some(_) => self.answer(ticket, Answer::Overloaded, Timestamp(0), router),
            None => router.emit(Effect::Answer(ticket, job.answer.unwrap_or(Answer::Unknown))),
        }
    }

    /// Sends no more of these requests' ops. The messages of a transaction that has committed still go out.
    pub fn revoke(&mut self, is_revoked: impl Fn(Ticket) -> bool, router: &mut Router) {
        let revoked = self.jobs.extract_if(.., |id, job| job.answer.is_none() && is_revoked(id.1));
        let revoked = BTreeMap::from_iter(revoked);
        self.queue.retain(|(id, op)| {
            let is_kept = !revoked.contains_key(id);
            self.waiting_bytes -= if is_kept { 0 } else { op.size() };
            is_kept
        });
        if let Some(round) = self.round.as_mut().filter(|_| !revoked.is_empty()) {
            for (op, (id, _)) in Arc::make_mut(&mut round.ops).iter_mut().zip(&round.outputs) {
                // Some nodes may have served the round, so each op keeps its place.
                if let PubSubOp::Publish(topic, _) = op
                    && revoked.contains_key(id)
                {
                    *op = PubSubOp::Receivers(topic.clone());
                }
            }
        }
        revoked.into_iter().for_each(|(id, job)| self.abandon(id.1, job, router));
        for (ticket, request) in std::mem::take(&mut self.startable) {
            match is_revoked(ticket) {
                true => self.answer(ticket, Answer::Overloaded, Timestamp(0), router),
                false => self.startable.push_back((ticket, request)),
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let next = match &self.round {
            Some(round) => Some(round.resend_at),
            None if self.phase == Phase::Stopped => None,
            None if self.queue.is_empty()
                && !self.has_lost_messages
                && !self.is_last_round_due() =>
            {
                self.probe_at.into_iter().chain(self.heartbeat_at).min()
            }
            None => Some(Instant(0)),
        };
        self.jobs.first_key_value().map(|((due, _), _)| *due).into_iter().chain(next).min()
    }

    pub fn tick(&mut self, router: &mut Router) {
        let now = router.now();
        self.round.iter_mut().for_each(|round| round.allow_for_absence(now));
        if let Some(round) =
            self.round.take_if(|it| it.unanswered.values().all(|&until| until <= now))
        {
            self.end_round(round, router);
        }
        while let Some(late) = self.jobs.first_entry().filter(|it| it.key().0 <= now) {
            let ((_, ticket), job) = late.remove_entry();
            self.abandon(ticket, job, router);
        }
        if self.round.is_none() && self.deadline().is_some_and(|due| due <= now) {
            self.begin_round(now);
        }
        let Some(round) = self.round.as_mut().filter(|round| round.resend_at <= now) else {
            return;
        };
        round.resend_at = now + (now - round.began).clamp(FIRST_RESEND, LONGEST_RESEND);
        let bytes = size(&round.ops);
        let age = |at: Instant| u32::try_from((now - at).as_millis()).unwrap_or(u32::MAX);
        let unconfirmed = self.last_published.map(|(number, at)| (number, age(at)));
        for (&node, _) in round.unanswered.iter().filter(|(_, until)| **until >= now) {
            let Some(peer) = self.peers.get_mut(&node) else { continue };
            if !peer.takes(bytes) {
                continue;
            }
            let message = Box::new(match round.is_last {
                true => Message::LastRound { id: self.id, unconfirmed },
                false => {
                    Message::Round { id: self.id, ops: peer.version_of(&round.ops), unconfirmed }
                }
            });
            router.send(
                self.endpoint,
                Address { node, endpoint: self.endpoint },
                tallyport_model::Message::PubSub(message),
            );
        }
    }

    fn leaves_any_out(&self) -> bool {
        self.peers.values().any(Peer::is_left_out)
    }

    fn needs_probe(&self, peer: &Peer) -> bool {
        peer.is_silent || self.last_published.is_some_and(|(number, _)| peer.answered < number)
    }

    fn begin_round(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_lost_messages) {
            coverage::reached(
                "a transaction in doubt counts as a round that every node has missed",
            );
            self.id.number += 1;
            self.last_published = Some((self.id.number, now));
        }
        let is_last = self.is_last_round_due();
        if is_last {
            self.phase = Phase::Stopped;
        }
        let (mut ops, mut outputs, mut bytes) = (Vec::new(), Vec::new(), 0);
        let is_probe = self.probe_at.is_some_and(|at| at <= now) && self.leaves_any_out();
        while !is_probe && ops.len() < ROUND_OPS.get()
            && bytes < ROUND_BYTES
            // A listing goes through all of a node's names.
            && !matches!(ops.last(), Some(PubSubOp::Names(_)))
            && let Some((job, op)) = self.queue.pop_front()
        {
            bytes += op.size();
            outputs.push((job, Tally::Count(0)));
            ops.push(op);
        }
        self.waiting_bytes -= bytes;
        let is_for_all = is_last || !ops.is_empty() || self.heartbeat_at.is_none_or(|at| at <= now);
        if is_for_all {
            self.heartbeat_at = Some(now + heartbeat_interval(self.peers.len()));
        }
        let asked = self.peers.iter().filter(|(_, peer)| is_for_all || self.needs_probe(peer));
        let unanswered = asked
            .map(|(&node, peer)| (node, if peer.is_silent { now } else { now + SILENCE }))
            .collect();
        self.id.number += 1;
        self.round = Some(Round {
            ops: Arc::new(ops),
            outputs,
            unanswered,
            began: now,
            resend_at: now,
            is_last,
        });
    }

    fn end_round(&mut self, round: Round, router: &mut Router) {
        for node in round.unanswered.keys() {
            let Some(peer) = self.peers.get_mut(node) else { continue };
            peer.is_silent = true;
            for op in round.ops.iter() {
                if let PubSubOp::Txn(name, Stage::Announce(_)) = op {
                    peer.unheard = name.number;
                }
            }
        }
        if round.ops.iter().any(PubSubOp::publishes) {
            self.last_published = Some((self.id.number, router.now()));
            if self.peers.values().any(|peer| peer.answered < self.id.number) {
                coverage::reached("a message is published without some node's answer");
            }
        }
        // A round stands in for a probe only if it has gone to every node.
        let still_due = self.probe_at.filter(|_| !round.ops.is_empty() && self.leaves_any_out());
        let next = still_due.unwrap_or(router.now() + PROBE_INTERVAL);
        self.probe_at = self.peers.values().any(|peer| self.needs_probe(peer)).then_some(next);
        // A node that answered until now may only be slow to list its names.
        let lacks_a_node = round.unanswered.values().any(|&until| until > round.began);
        for (id, tally) in round.outputs {
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            if lacks_a_node && job.is_listing && !matches!(tally, Tally::Failed(_)) {
                job.answer = Some(Answer::Unavailable);
            }
            job.outputs.push(tally.into_output());
            if job.outputs.len() == job.ops
                && let Some(job) = self.jobs.remove(&id)
            {
                match job.request {
                    Some(request) => self.startable.push_back((id.1, request)),
                    None => router
                        .emit(Effect::Answer(id.1, job.answer.unwrap_or(snapshot(job.outputs)))),
                }
            }
        }
    }

    /// Takes a node's outputs for a round, or the news that it is too busy to give any yet.
    pub fn receive(
        &mut self,
        from: NodeId,
        id: RoundId,
        outputs: Option<Vec<Output>>,
        router: &mut Router,
    ) {
        let Some(peer) = self.peers.get_mut(&from).filter(|_| id.sender == self.id.sender) else {
            return;
        };
        (peer.is_silent, peer.unanswered_bytes) = (false, 0);
        let round =
            self.round.as_mut().filter(|it| id == self.id && it.unanswered.contains_key(&from));
        let Some(outputs) = outputs else {
            return round
                .into_iter()
                .for_each(|it| _ = it.unanswered.insert(from, router.now() + SILENCE));
        };
        peer.answered = peer.answered.max(id.number);
        if let Some(round) = round {
            round.unanswered.remove(&from);
            round.outputs.iter_mut().zip(outputs).for_each(|((_, sum), output)| sum.add(output));
        }
        self.tick(router);
    }
}

impl Round {
    /// A worker that is late by a whole interval may have left answers unread, so that time is nobody's silence.
    fn allow_for_absence(&mut self, now: Instant) {
        let absence = now - self.resend_at;
        if absence > LONGEST_RESEND {
            let awaited = self.unanswered.values_mut().filter(|until| **until > self.began);
            awaited.for_each(|until| *until = *until + absence);
            self.resend_at = now;
        }
    }
}

impl Peer {
    /// Whether to send it a round of this size.
    fn takes(&mut self, bytes: usize) -> bool {
        let has_room = self.unanswered_bytes < MAX_RESENT_BYTES;
        self.unanswered_bytes = self.unanswered_bytes.saturating_add(bytes);
        bytes == 0 || has_room && !self.is_left_out()
    }

    /// A round's ops as it is to have them, since only it can tell what a late announcement has cost.
    fn version_of(&self, ops: &Arc<Vec<PubSubOp>>) -> Arc<Vec<PubSubOp>> {
        let mut own = ops.clone();
        for (place, op) in ops.iter().enumerate() {
            if let PubSubOp::Txn(name, Stage::Commit { rank, .. }) = *op
                && name.number <= self.unheard
            {
                Arc::make_mut(&mut own)[place] =
                    PubSubOp::Txn(name, Stage::Commit { rank, is_late: true });
            }
        }
        own
    }

    fn is_left_out(&self) -> bool {
        self.is_silent && self.unanswered_bytes > MAX_BYTES_FOR_SILENT
    }
}

/// Where a transaction's keys can be. A read of a pinned snapshot is ordered with nothing.
fn reach_of(request: &Request) -> Reach {
    let (Request::Read(steps) | Request::Write { steps, .. }) = request else {
        return Reach::Slots(Vec::new());
    };
    // A script at a leader may use keys that it has not declared. One with none only tells the time.
    let roams = |step: Step| {
        matches!(step.op, Op::Keyspace(_)) || step.script().is_some_and(|it| !it.keys.is_empty())
    };
    // mutant: script_is_announced_everywhere
    if steps.iter().any(|step| step.is_rare() && roams(step.to_step())) {
        return Reach::Anywhere;
    }
    Reach::Slots(Vec::from_iter(BTreeSet::from_iter(steps.iter().map(|step| step.slot()))))
}

/// The ops that carry the messages of a transaction that has taken effect.
fn committed(name: TxnName, rank: Rank, ops: Vec<PubSubOp>) -> Vec<PubSubOp> {
    let messages = ops.into_iter().map(|op| match op {
        PubSubOp::Publish(topic, message) => PubSubOp::Txn(name, Stage::Publish(topic, message)),
        op => op,
    });
    let commit = PubSubOp::Txn(name, Stage::Commit { rank, is_late: false });
    [commit].into_iter().chain(messages).chain([PubSubOp::Txn(name, Stage::End)]).collect()
}

fn size(ops: &[PubSubOp]) -> usize {
    ops.iter().map(PubSubOp::size).sum()
}

fn snapshot(outputs: Vec<Output>) -> Answer {
    Answer::Snapshot { at: Timestamp(0), outputs: outputs.into() }
}

#[cfg(test)]
mod tests;
