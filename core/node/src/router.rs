//! The way out of every part of a worker, for messages and all other effects.
//!
//! Each envelope is stamped with the worker's clock here. An envelope for the same worker is queued
//! locally, and never reaches the driver.

use std::{collections::VecDeque, time::Duration, vec::Drain};

use tallyport_model::{
    Address, Clock, Endpoint, Envelope, Instant, Message, NodeId, Pressure, event::Event,
    link::RelayPath, placement::HistoryId, told_time::SentTimes, wall_time::Witnesses,
};

use crate::{
    Config, Counters, Effect, Input, WorkerMessage,
    event_limiter::EventLimiter,
    health::{lateness::LatenessMeter, links::RelayTable},
    worker_message::{SupervisorCommand, WorkerMessageKind, WorkerReport},
};

pub(crate) struct Router {
    pub node: NodeId,
    pub clock: Clock,
    pub counters: Counters,
    pub relay_table: RelayTable,
    pub lateness_meter: LatenessMeter,
    /// This worker's pressure in this turn, which is reported to coordinators.
    pub pressure: Pressure,
    /// The edition of the users to which this worker's clients are held.
    pub users_edition: u64,
    /// The history of the map that this worker goes by.
    pub history: HistoryId,
    /// How many shards this worker routes by.
    pub shards: u16,
    index: u16,
    workers: u16,
    echo_local: bool,
    /// What this worker has sent to itself. Each pass of a turn empties it, so it needs no cap.
    local: VecDeque<Input>,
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
            relay_table: RelayTable::new(config.tuning.links.silence_timeout),
            lateness_meter: LatenessMeter::default(),
            pressure: Pressure(0),
            users_edition: 0,
            history: HistoryId::NONE,
            shards: 0,
            index: config.index,
            workers: config.workers,
            echo_local: config.echo_local,
            local: VecDeque::new(),
            effects: Vec::new(),
            event_limiter: EventLimiter::default(),
        }
    }

    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    /// Whether `endpoint`, on this node, belongs to this worker.
    pub fn owns(&self, endpoint: Endpoint) -> bool {
        endpoint.worker(self.workers) == self.index
    }

    pub fn envelope(&self, from: Endpoint, to: Address, message: Message) -> Envelope {
        let from = Address { node: self.node, endpoint: from };
        let envelope = Envelope::new(from, to, self.clock.reading(), message);
        let wall = SentTimes::pack(self.clock.own_wall(), self.clock.told_time());
        Envelope {
            wall,
            users_edition: self.users_edition,
            history: self.history,
            shards: self.shards,
            ..envelope
        }
    }

    pub fn send(&mut self, from: Endpoint, to: Address, message: Message) {
        let mut envelope = self.envelope(from, to, message);
        if let Endpoint::Coordinator(_) = to.endpoint {
            envelope.pressure = self.pressure;
        }
        if to.node != self.node {
            self.relay_table.route(&mut envelope, self.clock.now());
            if envelope.relay.is_none() && !envelope.message.is_deferrable() {
                envelope.probe = self.lateness_meter.probe(to.node, self.clock.now());
            }
        }
        if to.node != self.node || !self.owns(to.endpoint) {
            self.counters.sent += 1;
            return self.emit(Effect::Send(envelope));
        }
        if self.echo_local {
            self.emit(Effect::Delivered(envelope.clone()));
        }
        self.counters.delivered += 1;
        self.local.push_back(Input::Envelope(envelope));
    }

    /// An envelope has arrived for this node.
    pub fn note_arrival(&mut self, envelope: &Envelope) {
        self.relay_table.note_arrival(envelope);
        if let Some(probe) = envelope.probe {
            self.lateness_meter.receive(envelope.from.node, probe, self.clock.now());
        }
    }

    /// How much longer than usual a reply should be awaited, because the whole cluster is late.
    pub fn grace(&self) -> Duration {
        self.lateness_meter.grace(self.clock.now())
    }

    /// Passes on an envelope for another node, if this node is its next relay. A ping is not passed
    /// to a link that is known to be broken, which might carry it and yet lose what is larger.
    pub fn forward(&mut self, mut envelope: Envelope) {
        match &mut envelope.relay {
            Some(path)
                if path.next_relay() == Some(self.node)
                    && path.relays.len() <= RelayPath::MAX_RELAYS =>
            {
                path.forwarded += 1;
                if matches!(envelope.message, Message::Link(_))
                    && self.relay_table.is_relayed(envelope.next_hop())
                {
                    self.counters.dropped += 1;
                    return;
                }
                self.counters.relayed += 1;
                self.emit(Effect::Send(envelope));
            }
            _ => self.counters.dropped += 1,
        }
    }

    /// Tells the link monitor of every peer that has left this worker's messages unanswered.
    pub fn report_silent_peers(&mut self) {
        for peer in self.relay_table.take_silent(self.grace(), self.clock.now()) {
            self.tell_supervisor(WorkerReport::Silent(peer));
        }
    }

    /// Tells the link monitor what the transport has found wrong with a link to `peer`, unless the
    /// cluster's lateness may explain it.
    pub fn report_link(&mut self, peer: NodeId, report: fn(NodeId) -> WorkerReport) {
        if self.relay_table.is_lasting_trouble(peer, self.grace(), self.clock.now()) {
            self.tell_supervisor(report(peer));
        }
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
            self.local.push_back(Input::WorkerMessage(WorkerMessage(kind)));
        } else {
            self.emit(Effect::WorkerMessage(worker, WorkerMessage(kind)));
        }
    }

    pub fn emit(&mut self, effect: Effect) {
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

    pub fn has_local(&self) -> bool {
        !self.local.is_empty()
    }

    pub fn local(&self) -> impl Iterator<Item = &Input> {
        self.local.iter()
    }

    pub fn next_local(&mut self) -> Option<Input> {
        self.local.pop_front()
    }

    /// A ring that has once grown long would otherwise go on to memory that has left the processor's cache.
    pub fn rewind_local(&mut self) {
        debug_assert!(self.local.is_empty());
        self.local.clear();
    }

    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.effects.drain(..)
    }
}
