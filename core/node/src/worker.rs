//! The worker itself: which part each input goes to, and the order of a turn.

use std::{time::Duration, vec::Drain};

use tallyport_model::{
    Endpoint, Envelope, GroupId, Instant, Message, NodeId, Timestamp,
    codec::Malformed,
    consistency::Consistency,
    disk::{DiskCompletion, DiskEvent, Recovered},
    health::PacketCount,
    placement,
    protocol::ToCoordinator,
};

use crate::{
    Config, Counters, Effect, Input, QuickLoad, Report, Stop, WorkerMessage,
    context::WorkerContext,
    coordinator_host::CoordinatorHost,
    fence::Fence,
    load_meter::LoadMeter,
    pressure::PressureMeter,
    replica::{self, Replica},
    replica_set::ReplicaSet,
    router::Router,
    supervisor::Supervisor,
    worker_message::{SupervisorCommand, WorkerMessageKind, WorkerReport},
    worker_status::StatusReporter,
};

/// How many times in a row a worker's parts may answer each other. What is left waits for the
/// next turn, so that no exchange can keep the worker from its inputs.
const MAX_PASSES: usize = 8;

/// Besides its cache, a worker may use this fraction as much again for log entries on their way,
/// and the same for large requests. But it can always do one large thing at a time.
const IN_FLIGHT_DIVISOR: usize = 6;
const LEAST_FOR_A_LOG: usize = 2 << 20;
const LEAST_FOR_REQUESTS: usize = 16 << 20;
/// A leader takes no more writes while its next log entry is this fraction of the worker's cache.
const BATCH_DIVISOR: usize = 48;
const LEAST_FOR_A_BATCH: usize = 512 << 10;

pub struct Worker {
    replica_set: ReplicaSet,
    ctx: WorkerContext,
    status_reporter: StatusReporter,
    fence: Fence,
    pressure_meter: PressureMeter,
    memory: usize,
    cache_allowance: usize,
}

impl Worker {
    /// `recovered` is the whole node's. Fails if the node's record cannot be read.
    pub fn new(
        mut config: Config,
        recovered: &Recovered,
        now: Instant,
    ) -> Result<Worker, Malformed> {
        assert!(config.index < config.workers);
        let requests = &mut config.tuning.coordinator.max_request_bytes;
        *requests = (config.memory / IN_FLIGHT_DIVISOR).max(LEAST_FOR_REQUESTS).min(*requests);
        let batch = &mut config.tuning.shard.max_batch_bytes;
        *batch = (config.memory / BATCH_DIVISOR).max(LEAST_FOR_A_BATCH).min(*batch);
        let mut seeds = fastrand::Rng::with_seed(config.seed);
        let router = Router::new(&config, now);
        let coordinator_host = CoordinatorHost::new(&config, seeds.u64(..));
        let supervisor = router
            .owns(Endpoint::Agent)
            .then(|| Supervisor::new(&config, recovered, seeds.u64(..), now))
            .transpose()?;
        let Config { tuning, memory, .. } = config;
        Ok(Worker {
            replica_set: ReplicaSet::new(recovered, &router),
            status_reporter: StatusReporter::new(&tuning, recovered.sync_seq, now),
            fence: Fence::default(),
            pressure_meter: PressureMeter::new(tuning.delay_target),
            ctx: WorkerContext {
                router,
                coordinator_host,
                load_meter: LoadMeter::default(),
                step_limiter: Default::default(),
                tuning,
                disk_condition: recovered.condition,
                seeds,
                leader_states_changed: false,
                next_warmup_batch: now,
                supervisor,
            },
            memory,
            cache_allowance: memory,
        })
    }

    /// Takes one input. Follow a batch of them with a [`turn`](Worker::turn).
    pub fn handle(&mut self, now: Instant, input: Input) {
        self.ctx.router.clock.advance(now);
        self.pressure_meter.note_input();
        self.take(input);
    }

    /// Tells the wall time, by which keys expire. It may jump either way.
    pub fn set_wall(&mut self, now: Instant, wall: Timestamp) {
        self.ctx.router.clock.set_wall(now, wall);
    }

    /// Lets the worker see how late it is running. Call it on waking, before the inputs. A few times
    /// a second it asks for `cpu_time`, the processor time that this thread has used so far.
    pub fn measure_load(&mut self, now: Instant, cpu_time: impl FnOnce() -> Duration) {
        let WorkerContext { load_meter, router, .. } = &mut self.ctx;
        router.pressure = self.pressure_meter.pressure(now);
        if self.replica_set.is_disk_full() {
            load_meter.abandon_timed_write();
        }
        if let Some(load) =
            load_meter.sample(now, self.replica_set.iter().next().is_some(), cpu_time)
        {
            router.tell_supervisor(WorkerReport::NodeMetrics(load));
        }
    }

    /// Does everything that the inputs and the time call for, with at most one log entry and one
    /// confirmation round for each group.
    pub fn turn(&mut self, now: Instant, quick_load: &mut QuickLoad) {
        let ctx = &mut self.ctx;
        ctx.router.clock.advance(now);
        ctx.router.counters.turns += 1;
        ctx.router.report_suppressed_events();

        ctx.router.report_silent_peers();
        ctx.coordinator_host.tick(&mut ctx.router);
        if let Some(supervisor) = &mut ctx.supervisor {
            supervisor.tick(&mut ctx.router);
        }
        self.replica_set.wake(ctx);
        self.converse(quick_load);
        self.take_stock();
        self.replica_set.flush(&mut self.ctx, quick_load);
        // A group with one replica confirms at once, and a shard may have made the coordinator host leader ping.
        if self.ctx.router.has_local() {
            self.converse(quick_load);
        } else {
            self.ctx.coordinator_host.relay(&mut self.ctx.router);
        }
    }

    /// Tells how long a turn took, with its inputs and its effects, which is how long the next turn's
    /// inputs have had to wait.
    pub fn end_turn(&mut self, began: Instant, ended: Instant) {
        self.catch_up_clock(ended);
        self.pressure_meter.end_turn(began, ended);
        self.ctx.step_limiter.end_turn(began, ended);
    }

    /// What the driver must now do, in order.
    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.ctx.router.effects()
    }

    /// When the next turn is due if no input comes first. Ask after each turn.
    pub fn deadline(&self) -> Option<Instant> {
        let WorkerContext { router, coordinator_host, supervisor, .. } = &self.ctx;
        let now = router.now();
        let deadlines = [
            router.has_local().then_some(now),
            router.routes.deadline(),
            coordinator_host.deadline(),
            supervisor.as_ref().map(|supervisor| supervisor.deadline(now)),
            self.replica_set.deadline(now),
            self.status_reporter.deadline(),
        ];
        Some(deadlines.into_iter().flatten().min()?.max(now))
    }

    /// Spares a leader a round: if this is a read or a lookup on its way to another node, and this worker holds
    /// a replica of the shard, that replica vouches for the leader. Calling it is optional.
    pub fn attach_leader_ack(&self, envelope: &mut Envelope) {
        if let (Endpoint::Group(shard), Message::Shard(message)) =
            (envelope.to.endpoint, &mut envelope.message)
            && let Some(leader_ack) = message.leader_ack()
        {
            *leader_ack = self.replica_set.get(shard).and_then(Replica::leader_ack);
        }
    }

    /// Asks for an [`Effect::Slow`] about each request that takes at least this long.
    pub fn set_slow_threshold(&mut self, threshold: Option<std::time::Duration>) {
        self.ctx.coordinator_host.set_slow_threshold(threshold);
    }

    /// Whether it is worth asking [`Worker::refuses`] about new requests.
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.ctx.coordinator_host.coordinator().is_shedding(now)
    }

    /// Whether the driver should answer `OVERLOADED` to a request for these keys, and spare itself
    /// the cost of making it. Calling it is optional.
    pub fn refuses(&mut self, keys: &[&[u8]], is_read: bool, has_time: bool, now: Instant) -> bool {
        self.ctx.coordinator_host.coordinator_mut().refuses(keys, is_read, has_time, now)
    }

    /// The driver has just written part of a [bulk](Envelope::is_bulk) message. Its neighbours will
    /// not take this node for slow because that fills its link.
    pub fn note_bulk_transfer(&mut self) {
        self.ctx.load_meter.note_bulk_transfer(self.ctx.router.now());
    }

    /// Tells what TCP has sent to `peer` since the last call. Calling it is optional, but without it a
    /// node that loses packets is noticed only if many of its pings are late.
    pub fn note_packets(&mut self, peer: NodeId, count: PacketCount) {
        self.ctx.load_meter.note_packets(peer, count);
    }

    /// Changes what the leaders' caches may hold between them, which at first is `Config::memory`.
    pub fn allow_cache(&mut self, bytes: usize) {
        self.cache_allowance = bytes;
        self.replica_set.share_memory(bytes);
    }

    /// What the clock that timestamps come from shows at `now`, if it hears of no later one first.
    pub fn clock(&self, now: Instant) -> Timestamp {
        self.ctx.router.clock.reading_at(now)
    }

    /// Brings that clock up to date within a turn. Call it after reading requests, so that none
    /// commits at a timestamp from before it was sent.
    pub fn catch_up_clock(&mut self, now: Instant) {
        self.ctx.router.clock.catch_up(now);
    }

    /// Checks the consistency of the worker's state, just after a turn. It is too slow for a server.
    pub fn verify(&self) -> Consistency {
        self.ctx.coordinator_host.coordinator().verify()?;
        self.ctx.supervisor.as_ref().map_or(Ok(()), Supervisor::verify)?;
        self.replica_set.iter().try_for_each(|replica| replica.verify(self.ctx.router.now()))
    }

    pub fn report(&self) -> Report {
        let WorkerContext { router, coordinator_host, .. } = &self.ctx;
        Report {
            counters: Counters {
                answers: coordinator_host.coordinator().counters(),
                ..router.counters
            },
            log_memory: self.replica_set.log_budget.used(),
            disk_full: self.replica_set.is_disk_full(),
            slow: self.replica_set.is_slow(router.node),
            draining: coordinator_host.is_draining(),
            requests_in_flight: coordinator_host.coordinator().in_flight(),
            hot_keys: coordinator_host.coordinator().hot_keys(router.now()),
            replicas: self.replica_set.iter().map(|replica| replica.state(router.now())).collect(),
        }
    }

    /// Lets the worker's parts talk until they have nothing more to say to each other.
    fn converse(&mut self, quick_load: &mut QuickLoad) {
        for pass in 0.. {
            let ctx = &mut self.ctx;
            self.replica_set.relay(ctx, quick_load);
            ctx.coordinator_host.relay(&mut ctx.router);
            if ctx.supervisor.as_mut().is_some_and(|supervisor| supervisor.relay(&mut ctx.router)) {
                self.replica_set.touch(GroupId::MAP);
            }
            if !ctx.router.has_local() || pass == MAX_PASSES {
                return;
            }
            while let Some(input) = self.ctx.router.next_local() {
                self.take(input);
            }
        }
    }

    fn take_stock(&mut self) {
        let WorkerContext { router, coordinator_host, leader_states_changed, .. } = &mut self.ctx;
        if std::mem::take(leader_states_changed) {
            self.replica_set.share_memory(self.cache_allowance);
            self.status_reporter.send_this_turn();
        }
        self.status_reporter.send_if_due(
            &mut self.replica_set,
            coordinator_host.is_draining(),
            router,
        );
    }

    fn take(&mut self, input: Input) {
        let ctx = &mut self.ctx;
        let now = ctx.router.now();
        match input {
            Input::Request(ticket, request) => {
                ctx.coordinator_host.submit(ticket, request, &mut ctx.router);
            }
            Input::Locate(ticket, key) => {
                let follows = |shard| self.replica_set.get(shard).and_then(Replica::leader);
                ctx.coordinator_host.locate(ticket, &key, follows, &mut ctx.router);
            }
            Input::Admin(ticket, request) => ctx.agent().admin(ticket, request, now),
            Input::Envelope(envelope) => self.deliver(envelope),
            Input::Unreachable(peer) => ctx.router.tell_supervisor(WorkerReport::Silent(peer)),
            Input::PeerExited(peer) => {
                self.replica_set.note_exit(peer);
                ctx.coordinator_host.note_exit(peer, &ctx.router);
            }
            Input::Disk(event) => self.disk_event(event),
            Input::DiskUsage(usage) => {
                self.replica_set.set_disk_usage(usage.clone());
                if let Some(supervisor) = &mut ctx.supervisor {
                    supervisor.agent().set_disk_usage(usage);
                }
            }
            Input::WorkerMessage(WorkerMessage(WorkerMessageKind::SupervisorCommand(command))) => {
                self.handle_control(command)
            }
            Input::WorkerMessage(WorkerMessage(WorkerMessageKind::WorkerReport {
                worker,
                report,
            })) => {
                let (supervisor, router) = ctx.supervisor();
                supervisor.hear(worker, report, router);
            }
            Input::ConsoleMetrics(console_metrics) => {
                ctx.agent().set_console_metrics(console_metrics)
            }
            Input::Drain => {
                let limit = ctx.tuning.drain_limit;
                let (supervisor, router) = ctx.supervisor();
                supervisor.drain(limit, router);
            }
        }
    }

    /// Anything may arrive from the network, so only the pairings named here get through.
    fn deliver(&mut self, envelope: Envelope) {
        let ctx = &mut self.ctx;
        if self.fence.rejects(envelope.from.node, &envelope.message, &mut ctx.router) {
            return;
        }
        if envelope.relay.is_none() {
            ctx.router.routes.heard_from(envelope.from.node, &envelope.message);
        } else if envelope.to.node != ctx.router.node {
            return ctx.router.forward(envelope);
        }
        let Envelope { from, to, clock, pressure, message, relay } = envelope;
        ctx.router.clock.observe(clock);
        // A stranger greets the agent without knowing whose it is.
        let for_this_node = to.node == ctx.router.node || to.endpoint == Endpoint::Agent;
        if !for_this_node || !ctx.router.owns(to.endpoint) {
            ctx.router.counters.dropped += 1;
            return;
        }
        match (from.endpoint, to.endpoint, message) {
            (
                Endpoint::Coordinator(_) | Endpoint::Group(_),
                Endpoint::Group(shard),
                Message::Shard(message),
            ) if shard != GroupId::MAP => {
                self.status_reporter.note_change();
                ctx.load_meter.note_request();
                match self.replica_set.touch(shard) {
                    Some(replica) => replica.serve(from, message, ctx),
                    None => replica::turn_away(shard, None, from, message, &mut ctx.router),
                }
            }
            // A shard's messages are routed by the coordinator beside it, which must hear of misses.
            (Endpoint::Group(shard), Endpoint::Coordinator(_), Message::Coordinator(message))
            | (
                Endpoint::Group(shard),
                Endpoint::Group(_),
                Message::Coordinator(message @ ToCoordinator::NotLeading { .. }),
            ) if ctx.coordinator_host.is_shard(shard) => {
                ctx.coordinator_host.receive(from, message, pressure, &mut ctx.router);
            }
            (Endpoint::Group(sender), Endpoint::Group(group), Message::Replication(message))
                if sender == group =>
            {
                self.replica_set.replicate(group, from.node, message);
            }
            (Endpoint::Group(sender), Endpoint::Group(shard), Message::LeaderTransfer(message))
                if sender == shard && shard != GroupId::MAP =>
            {
                if let Some(replica) = self.replica_set.touch(shard) {
                    replica.hear(from.node, message, ctx);
                }
            }
            (Endpoint::Agent, Endpoint::Group(group), Message::Placement(message))
                if matches!(*message, placement::Message::Inspect { .. }) =>
            {
                if let placement::Message::Inspect { run, inspection } = *message
                    && let Some(replica) = self.replica_set.touch(group)
                {
                    replica.inspect(from.node, run, inspection, ctx);
                }
            }
            (sender, Endpoint::Agent, Message::Placement(message))
                if sender == Endpoint::Agent
                    || matches!(*message, placement::Message::Inspected { .. }) =>
            {
                let now = ctx.router.now();
                ctx.agent().receive(from.node, *message, now);
            }
            (Endpoint::Agent, Endpoint::Agent, Message::Link(message)) => {
                let way_back = relay.map(|path| path.reversed()).unwrap_or_default();
                let (supervisor, router) = ctx.supervisor();
                supervisor.receive_link_message(from.node, way_back, message, router);
            }
            (Endpoint::Agent, Endpoint::Agent, Message::Health(message)) => {
                let (supervisor, router) = ctx.supervisor();
                supervisor.receive_health(from.node, *message, router.now());
            }
            _ => ctx.router.counters.dropped += 1,
        }
    }

    fn disk_event(&mut self, event: DiskEvent) {
        let ctx = &mut self.ctx;
        match event {
            DiskEvent::Replica { group, replica: id, done } => {
                if let DiskCompletion::Appended { sync_seq, write } = done {
                    ctx.load_meter.note_appended(group, write, ctx.router.now());
                    self.status_reporter.synced(sync_seq);
                }
                if let Some(replica) = self.replica_set.touch(group) {
                    replica.disk_done(id, done, ctx);
                }
            }
            DiskEvent::NodeSaved { save, sync_seq } => {
                let now = ctx.router.now();
                ctx.agent().synced(sync_seq);
                ctx.agent().saved(save, now);
            }
            DiskEvent::Reserve { spare } => self.replica_set.set_spare_reserve(spare),
            DiskEvent::Space { full } => {
                self.replica_set.set_disk_full(full);
                if let Some(supervisor) = &mut ctx.supervisor {
                    supervisor.agent().set_disk_full(full);
                }
            }
            DiskEvent::Damaged { group: Some(group), .. } => self.replica_set.lose(group, ctx),
            DiskEvent::Damaged { group: None, detail } => {
                ctx.router.emit(Effect::Stop(Stop::Damaged(detail)));
            }
            DiskEvent::Failed { detail } => ctx.router.emit(Effect::Stop(Stop::Failed(detail))),
        }
    }

    fn handle_control(&mut self, command: SupervisorCommand) {
        match command {
            SupervisorCommand::Adopt(view) => {
                self.fence.adopt(&view.map);
                self.ctx.coordinator_host.route_by(&view.map);
                self.replica_set.adopt(&view, &mut self.ctx);
                let budget = (self.memory / IN_FLIGHT_DIVISOR).max(LEAST_FOR_A_LOG);
                let replicas = self.replica_set.iter().count().max(1);
                self.replica_set.log_budget.set_limit(budget, replicas);
                let each = budget / replicas;
                for replica in self.replica_set.touch_all() {
                    replica.set_log_memory(each.max(LEAST_FOR_A_LOG), &self.ctx.tuning);
                }
                self.status_reporter.send_this_turn();
            }
            SupervisorCommand::Reroute(peer, relays) => {
                self.ctx.router.routes.set_relays(peer, relays)
            }
            SupervisorCommand::TrustDisk => {
                self.replica_set.touch_all().for_each(Replica::trust_disk)
            }
            SupervisorCommand::SlowNodes(nodes) => {
                self.replica_set.set_slow_nodes(nodes);
                let is_slow = self.replica_set.is_slow(self.ctx.router.node);
                self.ctx.coordinator_host.coordinator_mut().set_slow(is_slow);
            }
            SupervisorCommand::Drain => {
                self.ctx.coordinator_host.begin_drain();
                self.replica_set.touch_all().for_each(Replica::resign);
            }
        }
    }
}
