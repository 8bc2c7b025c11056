//! Hosts this worker's transaction coordinator: gives it the shard map, and routes its effects.
//!
//! The coordinator tracks who leads each shard, so `LOCATE` and the messages from one shard to
//! another use its routes too. Every request that comes in here gets exactly one answer.

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::{self as coordinator, Coordinator, Directory, LinkWait};
use tallyport_model::{
    Address, ClusterId, Endpoint, GroupId, Instant, Message, NodeId, Pressure, SlotMap, Timestamp,
    placement::ShardMap,
    protocol::ToCoordinator,
    pubsub,
    records::{Outgoing, Recipient, ToCoordinatorRef},
    request::{Request, Ticket},
    step::Traits,
    wall_time,
};

use crate::{
    Config, Effect, Location,
    admission::script_time::ScriptTime,
    leader_acks::LocalAcks,
    lifetime_check::LifetimeCheck,
    limits::coordinator_host::{LOCATE_TIMEOUT, MAX_ARRIVAL_BYTES, MAX_ARRIVALS},
    pubsub::{Doubts, Publisher, Receiver},
    router::Router,
};

pub(crate) struct CoordinatorHost {
    pub coordinator: Coordinator,
    /// Plain requests that the coordinator has yet to see. It takes them together, since its code and that
    /// of the sessions do not both fit in the processor's cache.
    arrivals: Vec<(Ticket, Request, Instant)>,
    pub lifetime_check: LifetimeCheck,
    /// The share of its time for which the worker has lately been computing.
    pub utilization: f32,
    /// The share that it has spent in turns.
    pub busy_share: f32,
    /// Until then, the worker's own want of a core may be what makes its links late.
    pub denied_until: Instant,
    script_time: ScriptTime,
    pub publisher: Publisher,
    pub receiver: Receiver,
    pub local_acks: LocalAcks,
    node: NodeId,
    endpoint: Endpoint,
    map: Option<Arc<ShardMap>>,
    slots: Option<SlotMap>,
    is_draining: bool,
    /// The `LOCATE`s that wait, at most one for each connection, and until when.
    pending_locates: Vec<(Ticket, GroupId, Instant)>,
}

/// The shard map, as much of it as the coordinator may know.
struct Routes {
    map: Arc<ShardMap>,
    slots: SlotMap,
    node: NodeId,
}

impl Directory for Routes {
    fn slots(&self) -> SlotMap {
        self.slots.clone()
    }

    fn replicas(&self, group: GroupId) -> Vec<NodeId> {
        self.map.nodes_of(group)
    }

    fn visit_replicas(&self, visit: &mut dyn FnMut(GroupId, &[NodeId])) {
        let mut nodes = Vec::new();
        for (&group, assignment) in &self.map.groups {
            assignment.list_nodes(&mut nodes);
            visit(group, &nodes);
        }
    }

    fn cluster(&self) -> ClusterId {
        self.map.cluster
    }

    fn nodes(&self) -> usize {
        self.map.members.len()
    }

    fn is_local(&self, node: NodeId) -> bool {
        node == self.node
    }
}

impl CoordinatorHost {
    pub fn new(config: &Config, may_be_new: bool, incarnation: u64) -> CoordinatorHost {
        let endpoint = Endpoint::Coordinator(config.index);
        let timeout = config.tuning.coordinator.deadline;
        let doubts = Doubts::new(config.tuning.shard.max_attempt_age);
        CoordinatorHost {
            coordinator: Coordinator::new(incarnation, config.tuning.coordinator.clone())
                .with_read_batches(),
            arrivals: Vec::new(),
            lifetime_check: LifetimeCheck::new(endpoint, timeout, incarnation),
            utilization: 0.0,
            busy_share: 0.0,
            denied_until: Instant(0),
            script_time: ScriptTime::new(config.tuning.shard.long_scripts.clone()),
            publisher: Publisher::new(endpoint, incarnation, doubts),
            receiver: Receiver::new(may_be_new),
            local_acks: LocalAcks::default(),
            node: config.node,
            endpoint,
            map: None,
            slots: None,
            is_draining: false,
            pending_locates: Vec::new(),
        }
    }

    pub fn set_map(&mut self, map: &Arc<ShardMap>, slots: SlotMap, now: Instant) {
        self.slots = Some(slots.clone());
        self.coordinator.set_routes(Arc::new(Routes { map: map.clone(), slots, node: self.node }));
        self.publisher.set_map(map);
        self.receiver.set_map(map, now);
        self.map = Some(map.clone());
    }

    /// Which shard owns which slots, once the node has a map.
    pub fn slots(&self) -> Option<&SlotMap> {
        self.slots.as_ref()
    }

    /// Zero until the node has a map.
    pub fn shards(&self) -> u16 {
        self.slots.as_ref().map_or(0, SlotMap::shard_count)
    }

    pub fn is_shard(&self, group: GroupId) -> bool {
        group.0 < self.shards()
    }

    /// The node is about to stop. It goes on serving for as long as its clients are connected.
    pub fn begin_drain(&mut self) {
        self.is_draining = true;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    #[inline]
    pub fn submit(&mut self, ticket: Ticket, request: Request, router: &mut Router) {
        // Whether a request is refused unheard depends on every one before it.
        if self.coordinator.is_refusing_many(router.now()) || !is_plain(&request) {
            return self.submit_other(ticket, request, router);
        }
        self.arrivals.push((ticket, request, router.now()));
        if self.arrivals.len() == MAX_ARRIVALS {
            self.start_arrivals(router);
        }
    }

    #[inline(never)]
    fn start_arrivals(&mut self, router: &mut Router) {
        for (ticket, request, arrived) in self.arrivals.drain(..) {
            // mutant: arrivals_keep_their_time
            self.coordinator.submit_since(arrived, ticket, request, &mut router.clock);
        }
    }

    #[inline]
    fn take_arrivals(&mut self, router: &mut Router) {
        if !self.arrivals.is_empty() {
            self.start_arrivals(router);
        }
    }

    /// How many requests the coordinator, or something on the way to it, has yet to answer.
    pub fn in_flight(&self) -> usize {
        self.coordinator.in_flight() + self.arrivals.len() + self.lifetime_check.len()
    }

    #[inline(never)]
    fn submit_other(&mut self, ticket: Ticket, request: Request, router: &mut Router) {
        self.take_arrivals(router);
        if Publisher::has_part_in(&request) {
            return self.publisher.submit(ticket, request, router.now(), router);
        }
        if let Some(work) = ScriptTime::wanted_by(&request) {
            return self.script_time.submit(ticket, work, router);
        }
        let ready = match self.shards() {
            0 => Some(request),
            _ => self.lifetime_check.hold(ticket, request, &router.clock),
        };
        if let Some(request) = ready {
            self.coordinator.submit(ticket, request, &mut router.clock);
        }
    }

    pub fn receive_pubsub(&mut self, from: Address, message: pubsub::Message, router: &mut Router) {
        self.receiver.note_clocks(router.clock.reading(), router.now());
        let reply = match message {
            pubsub::Message::Round { id, ops, unconfirmed } => {
                self.receiver.serve(id, &ops, unconfirmed, router.now())
            }
            pubsub::Message::LastRound { id, unconfirmed } => {
                self.receiver.serve_last(id, unconfirmed, router.now())
            }
            pubsub::Message::Served(id, outputs) => {
                return self.publisher.receive(from.node, id, Some(outputs), router);
            }
            pubsub::Message::Busy(id) => {
                return self.publisher.receive(from.node, id, None, router);
            }
        };
        if let Some(reply) = reply {
            router.send(self.endpoint, from, Message::PubSub(Box::new(reply)));
        }
    }

    pub fn receive_time(&mut self, message: wall_time::Message, router: &mut Router) {
        for (ticket, request) in self.lifetime_check.receive(message, router) {
            self.coordinator.submit(ticket, request, &mut router.clock);
        }
    }

    /// Stops the requests that were let in under rights which may be gone.
    pub fn revoke(&mut self, is_revoked: impl Fn(Ticket) -> bool, router: &mut Router) {
        // mutant: arrivals_are_revoked
        self.take_arrivals(router);
        let is_revoked = |ticket| !Doubts::owns(ticket) && is_revoked(ticket);
        self.lifetime_check.revoke(is_revoked);
        self.publisher.revoke(is_revoked, router);
        self.coordinator.revoke(is_revoked);
    }

    pub fn receive(
        &mut self,
        from: Address,
        message: ToCoordinator,
        pressure: Pressure,
        router: &mut Router,
    ) {
        // The reply has waited for this worker too.
        self.coordinator.receive(from, message, pressure.max(router.pressure), &mut router.clock);
    }

    /// The same for a flat message.
    pub fn receive_ref(
        &mut self,
        from: Address,
        reply: &ToCoordinatorRef,
        pressure: Pressure,
        router: &mut Router,
    ) {
        self.coordinator.receive_ref(from, reply, pressure.max(router.pressure), &mut router.clock);
    }

    /// Starts to fetch what a reply will use.
    pub fn prefetch(&self, reply: &ToCoordinatorRef) {
        self.coordinator.prefetch_ref(reply);
    }

    /// Sends all that a shard has written. A message for another shard is dropped if no leader of that
    /// is known, and the shard will send it again.
    pub fn post_for_shard(&mut self, from: GroupId, outgoing: &mut Outgoing, router: &mut Router) {
        for (to, record) in outgoing.iter() {
            let to = match to {
                Recipient::At(address) => Some(address),
                Recipient::Slot { slot, routine } => {
                    self.coordinator.route(slot, routine, &router.clock)
                }
            };
            if let Some(to) = to {
                router.send_record(Endpoint::Group(from), to, &record);
            }
        }
        outgoing.clear();
    }

    pub fn tick(&mut self, router: &mut Router) {
        self.take_arrivals(router);
        self.script_time.tick(router);
        self.publisher.tick(router);
        for (ticket, read) in self.publisher.doubts.take_reads(router.now()) {
            self.coordinator.submit(ticket, read, &mut router.clock);
        }
        self.receiver.note_clocks(router.clock.reading(), router.now());
        self.receiver.tick(router.now());
        if let Some((map, slots)) = self.map.as_ref().zip(self.slots.as_ref()) {
            self.lifetime_check.tick(map, slots, router);
        }
        if self.coordinator.deadline().is_some_and(|due| due <= router.now()) {
            self.sweep(router);
        }
    }

    #[inline(never)]
    fn sweep(&mut self, router: &mut Router) {
        let (queueing, millis) =
            (router.lateness.queueing, |ms: u16| Duration::from_millis(ms.into()));
        // Sending less would not bring a core back, so only what its peers find too counts then.
        let most = if router.now() < self.denied_until { queueing.lateness_ms } else { u16::MAX };
        self.coordinator.set_link_wait(LinkWait {
            mean: queueing.is_current.then_some(millis(queueing.delay_ms.min(most))),
            agreed: millis(queueing.lateness_ms),
            samples: queueing.samples,
            utilization: self.utilization,
            busy_share: self.busy_share,
        });
        self.coordinator.set_grace(router.grace());
        self.coordinator.tick(&mut router.clock);
    }

    pub fn deadline(&self) -> Option<Instant> {
        let others = self.lifetime_check.deadline().into_iter().chain(self.script_time.deadline());
        others
            .chain(self.publisher.deadline())
            .chain(self.publisher.doubts.deadline())
            .chain(self.receiver.deadline())
            .chain(self.coordinator.deadline())
            .chain(self.arrivals.first().map(|_| Instant(0)))
            .min()
    }

    /// Passes the coordinator's effects to the router.
    pub fn route_effects(&mut self, router: &mut Router) {
        self.answer_pending_locates(router);
        while let Some((ticket, request)) = self.publisher.take_startable() {
            self.submit(ticket, request, router);
        }
        self.take_arrivals(router);
        for (ticket, answer) in self.lifetime_check.refusals.drain(..) {
            self.publisher.answer(ticket, answer, Timestamp(0), router);
        }
        self.coordinator.send_reads(&mut router.clock, |shard| self.local_acks.get(shard));
        router.post(self.endpoint, self.coordinator.outgoing());
        self.pass_on_effects(router);
    }

    fn pass_on_effects(&mut self, router: &mut Router) {
        // The turn lends the other answers to their sessions, past the publisher.
        // mutant: publisher_sees_its_reads
        let effects = match self.publisher.awaits_answers() {
            true => self.coordinator.effects(),
            false => self.coordinator.other_effects(),
        };
        for effect in effects {
            match effect {
                coordinator::Effect::Slow { ticket, .. } if Doubts::owns(ticket) => {}
                coordinator::Effect::Slow { ticket, stages } => {
                    router.emit(Effect::Slow(ticket, stages))
                }
                coordinator::Effect::Contended(ticket) => router.emit(Effect::Contended(ticket)),
                coordinator::Effect::Joined(ticket) => router.emit(Effect::Joined(ticket)),
                coordinator::Effect::Event(event) => router.record(event),
                coordinator::Effect::Answer { ticket, answer, committed_at } => {
                    self.publisher.answer(ticket, answer, committed_at, router);
                }
            }
        }
    }

    /// `follows` tells whom this worker's own replica of a shard follows, if it has one.
    pub fn locate(
        &mut self,
        ticket: Ticket,
        key: &[u8],
        follows: impl FnOnce(GroupId) -> Option<NodeId>,
        router: &mut Router,
    ) {
        let Some((map, slots)) = self.map.as_ref().zip(self.slots()) else {
            return router.emit(Effect::Located(ticket, None));
        };
        let shard = slots.owner_of_key(key);
        match follows(shard) {
            None => self.pending_locates.push((ticket, shard, router.now() + LOCATE_TIMEOUT)),
            leader => router.emit(Effect::Located(ticket, Some(location(map, shard, leader)))),
        }
    }

    fn answer_pending_locates(&mut self, router: &mut Router) {
        let Some(map) = &self.map else { return };
        self.pending_locates.retain(|&(ticket, shard, until)| {
            let leader = self.coordinator.leader(shard, router.now());
            let waits = leader.is_none() && router.now() < until;
            if !waits {
                router.emit(Effect::Located(ticket, Some(location(map, shard, leader))));
            }
            waits
        });
    }
}

/// Whether it is a small read or write that concerns no lifetime, script or subscriber.
#[inline]
fn is_plain(request: &Request) -> bool {
    let inner = if let Request::Continuation { request, .. } = request { request } else { request };
    match inner {
        Request::Read(steps)
        | Request::MergedRead(steps)
        | Request::Write { steps, .. }
        | Request::MergedWrite { steps, .. } => {
            !steps.has(Traits::TIMED | Traits::SCRIPT)
                && steps.as_bytes().len() <= MAX_ARRIVAL_BYTES
        }
        _ => false,
    }
}

fn location(map: &ShardMap, shard: GroupId, leader: Option<NodeId>) -> Location {
    let name = |node| Some(map.profile(node)?.client.clone());
    let replicas = map.nodes_of(shard).into_iter().filter_map(name).collect();
    Location { shard, leader: leader.and_then(name), replicas }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Timestamp,
        step::{Op, Step},
    };

    use super::*;

    struct OneShard;

    impl Directory for OneShard {
        fn slots(&self) -> SlotMap {
            SlotMap::even(1)
        }

        fn replicas(&self, _: GroupId) -> Vec<NodeId> {
            vec![NodeId(2)]
        }
    }

    fn is_read_sent(is_revoked: bool, standstill: Duration) -> bool {
        let config = Config {
            node: NodeId(1),
            identity: Default::default(),
            index: 0,
            workers: 1,
            seed: 1,
            wall: Timestamp(1),
            memory: 1 << 20,
            echo_local: false,
            tuning: crate::Tuning::default(),
        };
        let mut host = CoordinatorHost::new(&config, false, 1);
        let router = &mut Router::new(&config, Instant(1));
        host.coordinator.set_routes(Arc::new(OneShard));
        let get =
            Step { key: "a".into(), op: Op::Get { field: None }, position: 1, answered: true };
        host.submit(Ticket(1), Request::Read([get].into()), router);
        router.clock.advance(router.now() + standstill);
        host.revoke(|_| is_revoked, router);
        host.route_effects(router);
        router.all_effects().any(|effect| matches!(effect, Effect::Send(_)))
    }

    #[test]
    fn a_read_that_arrives_just_before_its_rights_go_asks_no_shard() {
        assert_eq!([false, true].map(|it| is_read_sent(it, Duration::ZERO)), [true, false]);
    }

    #[test]
    fn the_time_of_a_request_runs_while_the_node_stands_still_before_starting_it() {
        assert_eq!([1, 3].map(|it| is_read_sent(false, Duration::from_secs(it))), [true, false]);
    }
}
