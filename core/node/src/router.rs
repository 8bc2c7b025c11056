//! The way out of every part of a worker, for messages and all other effects.
//!
//! Messages are gathered in frames, and each frame is stamped with the worker's state as it is sealed.
//! A frame for the same worker is queued locally, and never reaches the driver.

mod post;

use std::{collections::VecDeque, time::Duration, vec::Drain};

use tallyport_model::{
    Address, Clock, Endpoint, Instant, Message, NodeId, Pressure,
    event::Event,
    frame::{Frame, FramePool, Stamp, WorkerId},
    placement::HistoryId,
    records::{Encode, Outgoing, Recipient, Record},
    told_time::SentTimes,
    transport::Handling,
    wall_time::Witnesses,
};
use tallyport_transport::Lateness;

use self::post::Post;
use crate::{
    Config, Counters, Effect, WorkerMessage,
    admission::debts::KnownDebts,
    event_limiter::EventLimiter,
    worker_message::{SupervisorCommand, WorkerMessageKind, WorkerReport},
};

/// What holds for every record of a frame, so that a change to it ends all open frames.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Terms {
    /// The edition of the users to which this worker's clients are held.
    pub users_edition: u64,
    /// The history of the map that this worker goes by.
    pub history: HistoryId,
    /// How many shards this worker routes by.
    pub shards: u16,
}

pub(crate) struct Router {
    pub node: NodeId,
    pub clock: Clock,
    pub counters: Counters,
    /// What the transport last said of its round trips.
    pub lateness: Lateness,
    /// This worker's pressure in this turn, which is reported to coordinators.
    pub pressure: Pressure,
    pub debts: KnownDebts,
    pub is_disk_nearly_full: bool,
    /// For how long the oldest message in its backlog has waited.
    pub backlog: Duration,
    terms: Terms,
    index: u16,
    pub workers: u16,
    echo_local: bool,
    post: Post,
    /// What this worker has sent to itself. Each pass of a turn empties them, so they need no cap.
    local_frames: Vec<Frame>,
    local_notes: VecDeque<WorkerMessage>,
    effects: Vec<Effect>,
    event_limiter: EventLimiter,
}

impl Router {
    pub fn new(config: &Config, now: Instant) -> Router {
        let start = if config.tuning.starts_at_own_wall { Clock::new } else { Clock::follower };
        let mut clock = start(now, config.wall);
        clock.set_witnesses(Witnesses::default());
        Router {
            node: config.node,
            clock,
            counters: Counters::default(),
            lateness: Lateness::default(),
            pressure: Pressure(0),
            debts: KnownDebts::default(),
            is_disk_nearly_full: false,
            backlog: Duration::ZERO,
            terms: Terms::default(),
            index: config.index,
            workers: config.workers,
            echo_local: config.echo_local,
            post: Post::new(WorkerId {
                node: config.node,
                index: config.index,
                of: config.workers,
            }),
            local_frames: Vec::new(),
            local_notes: VecDeque::new(),
            effects: Vec::new(),
            event_limiter: EventLimiter::default(),
        }
    }

    #[inline]
    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    /// Whether `endpoint`, on this node, belongs to this worker.
    #[inline]
    pub fn owns(&self, endpoint: Endpoint) -> bool {
        endpoint.worker(self.workers) == self.index
    }

    /// Whether a frame's sender goes by the same terms as this worker, and all nodes have as many workers.
    #[inline(always)]
    pub fn is_alike(&self, sender: WorkerId, stamp: &Stamp) -> bool {
        let &Stamp { users_edition, history, shards, .. } = stamp;
        self.terms == Terms { users_edition, history, shards }
            && sender.of == self.workers
            && self.post.are_all_alike()
    }

    #[inline]
    pub fn terms(&self) -> Terms {
        self.terms
    }

    /// What has been sent so far keeps the terms under which it was sent.
    pub fn change_terms(&mut self, change: impl FnOnce(&mut Terms)) {
        // mutant: terms_end_frames
        self.seal_all();
        change(&mut self.terms);
    }

    #[inline(never)]
    pub fn send(&mut self, from: Endpoint, to: Address, message: Message) {
        self.post.push(from, to, &message, message.handling());
        self.seal_closed();
    }

    /// Sends the view of a flat message.
    #[inline(always)]
    pub fn send_flat(&mut self, from: Endpoint, to: Address, view: &impl Encode) {
        self.post.push(from, to, view, Handling::empty());
        self.seal_closed();
    }

    /// Sends a message that is a record already.
    #[inline(always)]
    pub fn send_record(&mut self, from: Endpoint, to: Address, record: &Record) {
        self.post.push(from, to, record, record.handling());
        self.seal_closed();
    }

    /// Sends all that the coordinator has written. It names the node of every receiver.
    pub fn post(&mut self, from: Endpoint, outgoing: &mut Outgoing) {
        for (to, record) in outgoing.iter() {
            let Recipient::At(to) = to else { unreachable!("only a shard names a slot") };
            self.send_record(from, to, &record);
        }
        outgoing.clear();
    }

    /// Sends a message to the agent of whichever node is at this peer address.
    pub fn send_to_address(&mut self, address: String, message: Message) {
        let to = Address { node: NodeId(0), endpoint: Endpoint::Agent };
        let frame = self.post.lone(Endpoint::Agent, to, &message).seal(&self.stamp());
        self.emit(Effect::SendToAddress(address, frame));
    }

    fn stamp(&self) -> Stamp {
        let Terms { users_edition, history, shards } = self.terms;
        let wall = SentTimes::pack(self.clock.own_wall(), self.clock.told_time());
        let (clock, pressure) = (self.clock.reading(), self.pressure);
        Stamp { clock, wall, pressure, users_edition, history, shards, debts: self.debts.to_tell() }
    }

    fn seal_all(&mut self) {
        self.post.close_local();
        self.post.close_others();
        self.seal_closed();
    }

    /// Stamps the frames that have been closed, and sends each on its way.
    #[inline]
    fn seal_closed(&mut self) {
        if !self.post.closed.is_empty() {
            self.seal();
        }
    }

    #[inline(never)]
    fn seal(&mut self) {
        let stamp = self.stamp();
        for open in self.post.closed.drain(..) {
            let (to, frame) = (open.route().to, open.seal(&stamp));
            let records = frame.record_count() as u64;
            if to.node == self.node && to.index == self.index {
                if self.echo_local {
                    self.effects.push(Effect::Delivered(frame.clone()));
                }
                self.counters.delivered += records;
                self.local_frames.push(frame);
                continue;
            }
            self.counters.sent += records;
            self.effects.push(Effect::Send(frame));
        }
    }

    /// The buffers of the frames that this worker is done with.
    #[inline]
    pub fn frame_pool(&mut self) -> &mut FramePool {
        &mut self.post.pool
    }

    /// A frame has arrived for this node from another.
    #[inline]
    pub fn note_arrival(&mut self, frame: &Frame) {
        self.post.note_sender(frame.route().from);
    }

    /// How much longer than usual a reply should be awaited, because the whole cluster is late.
    pub fn grace(&self) -> Duration {
        self.lateness.grace
    }

    pub fn tell_supervisor(&mut self, report: WorkerReport) {
        self.send_to_worker(
            Endpoint::Agent.worker(self.workers),
            WorkerMessageKind::WorkerReport { worker: self.index, report },
        );
    }

    pub fn tell_workers(&mut self, command: SupervisorCommand) {
        for worker in 0..self.workers {
            self.send_to_worker(worker, WorkerMessageKind::SupervisorCommand(command.clone()));
        }
    }

    fn send_to_worker(&mut self, worker: u16, kind: WorkerMessageKind) {
        if worker == self.index {
            self.local_notes.push_back(WorkerMessage(Box::new(kind)));
        } else {
            self.emit(Effect::WorkerMessage(worker, WorkerMessage(Box::new(kind))));
        }
    }

    #[inline]
    pub fn emit(&mut self, effect: Effect) {
        // What follows a stop may never be carried out.
        if let Effect::Stop(_) = effect {
            self.seal_all();
        }
        self.effects.push(effect);
    }

    /// Emits the event, unless there have lately been too many of its kind.
    pub fn record(&mut self, event: Event) {
        if self.event_limiter.admit(event.kind(), self.now()) {
            self.emit(Effect::Event(event));
        }
    }

    pub fn report_suppressed_events(&mut self) {
        let emit = |event| self.effects.push(Effect::Event(event));
        self.event_limiter.end_window_if_due(self.clock.now(), emit);
    }

    #[inline]
    pub fn has_local(&self) -> bool {
        self.post.has_local() || !self.local_frames.is_empty() || !self.local_notes.is_empty()
    }

    pub fn next_local_note(&mut self) -> Option<WorkerMessage> {
        self.local_notes.pop_front()
    }

    /// Moves the frames that the worker has sent to itself into an empty list.
    pub fn take_local_frames(&mut self, frames: &mut Vec<Frame>) {
        self.post.close_local();
        self.seal_closed();
        std::mem::swap(&mut self.local_frames, frames);
    }

    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.effects.drain(..)
    }

    /// Seals the frames for other workers, which must leave after the effects.
    #[inline]
    pub fn seal_others(&mut self, mut send: impl FnMut(Frame)) {
        if self.post.has_others() {
            let (stamp, mut sent) = (self.stamp(), 0u64);
            self.post.take_others().for_each(|open| {
                let frame = open.seal(&stamp);
                sent = sent.wrapping_add(frame.record_count() as u64);
                send(frame);
            });
            self.counters.sent += sent;
        }
    }

    /// The effects, with every frame among them.
    #[cfg(test)]
    pub fn all_effects(&mut self) -> Drain<'_, Effect> {
        self.post.close_others();
        self.seal_closed();
        self.effects()
    }
}
