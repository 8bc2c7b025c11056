//! A worker: its parts, which of them each input goes to, and what it tells its driver.

mod commands;
mod deliver;
mod turn;
mod waves;

use std::time::Duration;

use tallyport_model::{
    Endpoint, GroupId, Instant, NodeId, ReplicaId, SlotMap, Timestamp,
    codec::Malformed,
    consistency::Consistency,
    disk::{DiskCompletion, DiskEvent, Recovered},
    frame::{Frame, FramePool},
    health::PacketCount,
    placement::Topology,
    protocol::Attempt,
    request::{Request, Ticket},
    told_time::ToldTime,
    verify,
    wall_time::Interval,
};
use tallyport_transport::LinkNews;

pub use self::turn::Surroundings;
use crate::{
    Config, Counters, Effect, Input, Report, Stop, WorkerMessage,
    admission::{backlog::Backlog, pressure::PressureMeter},
    client_routes::ClientRoutes,
    context::WorkerContext,
    coordinator_host::CoordinatorHost,
    fence::Fence,
    health::metrics_sampler::MetricsSampler,
    limits::worker::{BATCH_DIVISOR, IN_FLIGHT_DIVISOR, MIN_BATCH_BYTES, MIN_REQUEST_BYTES},
    pubsub::Publisher,
    replica::Replica,
    replica_set::ReplicaSet,
    router::Router,
    status_reporter::StatusReporter,
    supervisor::Supervisor,
    users_fence::UsersFence,
    worker_message::WorkerMessageKind,
};

/// One thread's share of a node. It is a pure state machine, which the [crate's loop](crate)
/// drives.
pub struct Worker {
    replica_set: ReplicaSet,
    ctx: WorkerContext,
    status_reporter: StatusReporter,
    fence: Fence,
    users_fence: UsersFence,
    client_routes: ClientRoutes,
    pressure_meter: PressureMeter,
    backlog: Backlog,
    /// The frames that have yet to be delivered.
    arrived: Vec<Frame>,
    /// See [`Config::memory`].
    memory: usize,
    /// How much the leaders' caches may hold at present.
    cache_allowance: usize,
}

impl Worker {
    /// Starts a worker from what the whole node's disk holds. It fails if the node's record cannot
    /// be read.
    pub fn new(
        mut config: Config,
        recovered: &Recovered,
        now: Instant,
    ) -> Result<Worker, Malformed> {
        assert!(config.index < config.workers);
        let requests = &mut config.tuning.coordinator.max_request_bytes;
        *requests = (config.memory / IN_FLIGHT_DIVISOR).max(MIN_REQUEST_BYTES).min(*requests);
        let batch = &mut config.tuning.shard.max_batch_bytes;
        *batch = (config.memory / BATCH_DIVISOR).max(MIN_BATCH_BYTES).min(*batch);
        config.tuning.shard.long_scripts = Default::default();
        config.tuning.shard.shared_room = Default::default();
        let mut seeds = fastrand::Rng::with_seed(config.seed);
        let router = Router::new(&config, now);
        let coordinator_host =
            CoordinatorHost::new(&config, recovered.replicas.is_empty(), seeds.u64(..));
        let supervisor = router
            .owns(Endpoint::Agent)
            .then(|| Supervisor::new(&config, recovered, seeds.u64(..), now))
            .transpose()?;
        let client_routes = ClientRoutes::new(&config);
        let Config { tuning, memory, identity, .. } = config;
        Ok(Worker {
            replica_set: ReplicaSet::new(recovered, identity.peer, &router),
            status_reporter: StatusReporter::new(&tuning, recovered.sync_seq, now),
            fence: Fence::default(),
            users_fence: UsersFence::default(),
            client_routes,
            pressure_meter: PressureMeter::new(tuning.delay_target),
            backlog: Backlog::default(),
            arrived: Vec::new(),
            ctx: WorkerContext {
                router,
                coordinator_host,
                division: Default::default(),
                metrics_sampler: MetricsSampler::default(),
                read_watch: Default::default(),
                step_limiter: Default::default(),
                tuning,
                disk_condition: recovered.condition,
                is_run_witnessed: false,
                seeds,
                leader_states_changed: false,
                next_warmup_batch: now,
                busy_share: 0.0,
                supervisor,
            },
            memory,
            cache_allowance: memory,
        })
    }

    /// Takes one input. It is for the [`Surroundings`] to call within a [turn](Worker::turn).
    #[inline(always)]
    pub fn handle(&mut self, now: Instant, input: Input) {
        let ctx = &mut self.ctx;
        if now > ctx.router.now() {
            ctx.router.clock.advance(now);
        }
        // A frame counts as its records, once it has been fetched.
        self.pressure_meter.note_inputs(u32::from(!matches!(input, Input::Frame(_))));
        match input {
            Input::Frame(frame) => {
                frame.prefetch();
                self.arrived.push(frame);
            }
            Input::Request(ticket, request) => {
                ctx.coordinator_host.submit(ticket, request, &mut ctx.router);
            }
            Input::Disk(DiskEvent::Replica {
                group,
                replica,
                done: DiskCompletion::Appended { write, sync_seq },
            }) => self.note_appended((group, replica), write, sync_seq),
            Input::Disk(event) => self.handle_disk_event(event),
            input => self.dispatch(input),
        }
    }

    /// The buffers from which frames for this worker should be made, and to which its own should
    /// return once they have been written.
    pub fn frame_pool(&mut self) -> &mut FramePool {
        self.ctx.router.frame_pool()
    }

    /// Which shard owns which slots, once that is known.
    pub fn slots(&self) -> Option<&SlotMap> {
        self.ctx.coordinator_host.slots()
    }

    /// What `TIME` is to tell a session's block or script, given this node's `own` wall clock. It is zero
    /// if the clocks are too far apart.
    pub fn tell_time(&self, now: Instant, own: Timestamp) -> Timestamp {
        self.ctx.router.clock.tell_time(now, own).unwrap_or_default()
    }

    /// Bounds on the wall time that this node and others agree on.
    pub fn agreed_wall(&self, now: Instant) -> Interval {
        self.ctx.router.clock.agreed_wall(now)
    }

    /// When the next turn is due if no input comes first. Ask after each turn.
    pub fn deadline(&self) -> Option<Instant> {
        let WorkerContext { router, coordinator_host, supervisor, .. } = &self.ctx;
        let now = router.now();
        let deadlines = [
            (router.has_local() || !self.arrived.is_empty() || !self.backlog.is_empty())
                .then_some(now),
            coordinator_host.deadline(),
            supervisor.as_ref().map(|supervisor| supervisor.deadline(now)),
            self.replica_set.deadline(now),
            self.ctx.step_limiter.deadline(),
            self.status_reporter.deadline(),
            self.client_routes.deadline(),
        ];
        Some(deadlines.into_iter().flatten().min()?.max(now))
    }

    /// Where cluster-mode clients should send each shard's commands. It is `None` until the node
    /// belongs to a cluster.
    pub fn topology(&self, now: Instant) -> Option<Topology> {
        self.client_routes.topology(&self.ctx.coordinator_host.coordinator, now)
    }

    /// Whether the cluster has no other member.
    pub fn is_node_alone(&self) -> bool {
        self.client_routes.is_node_alone()
    }

    /// Whether the node has asked every shard in vain, and so should send its cluster-mode clients away.
    /// Only worker 0 finds out.
    pub fn is_cut_off(&self) -> bool {
        self.client_routes.is_cut_off()
    }

    /// Asks for an [`Effect::Slow`] about each request that takes at least this long.
    pub fn set_slow_threshold(&mut self, threshold: Option<Duration>) {
        self.ctx.coordinator_host.coordinator.set_slow_threshold(threshold);
    }

    /// Whether a worker may go on sending this request's messages after it has answered it. Its client's
    /// later messages follow those only if they go to the same worker.
    #[inline]
    pub fn may_publish(request: &Request) -> bool {
        Publisher::has_part_in(request)
    }

    /// Tells other nodes that no message is lost by this worker's stop, as soon as that is true. Says
    /// whether that is done. It is for a node whose clients have gone, since it may refuse to publish.
    pub fn stop_publishing(&mut self) -> bool {
        let publisher = &mut self.ctx.coordinator_host.publisher;
        publisher.stop();
        !publisher.is_stopping()
    }

    /// Tells how many clients are connected to this worker. Calling it is optional, and lets a fixed
    /// number of callers wait where they might otherwise be refused.
    pub fn set_connections(&mut self, connections: usize) {
        self.ctx.coordinator_host.coordinator.set_connections(connections);
    }

    /// Whether requests are waiting because the worker's messages meet queues.
    pub fn is_congested(&self) -> bool {
        self.ctx.coordinator_host.coordinator.is_congested()
    }

    /// A large request whose steps have more bytes than this would now be refused.
    #[inline]
    pub fn room_for_steps(&self) -> usize {
        self.ctx.coordinator_host.coordinator.room_for_steps()
    }

    /// Whether it is worth asking [`Worker::refuses`] about new requests.
    #[inline]
    pub fn is_refusing_many(&self, now: Instant) -> bool {
        self.ctx.coordinator_host.coordinator.is_refusing_many(now)
    }

    /// Whether its queue is overloaded.
    pub fn is_shedding(&self) -> bool {
        self.ctx.coordinator_host.coordinator.is_shedding()
    }

    /// Whether the driver should answer `OVERLOADED` to a request for these keys, and spare itself
    /// the cost of making it. Calling it is optional.
    pub fn refuses(&mut self, keys: &[&[u8]], is_read: bool, has_time: bool, now: Instant) -> bool {
        self.ctx.coordinator_host.coordinator.refuses(keys, is_read, has_time, now)
    }

    /// The same for a request that was refused before, which mostly gets the room that others leave.
    pub fn refuses_resent(&mut self, keys: &[&[u8]], is_read: bool, now: Instant) -> bool {
        self.ctx.coordinator_host.coordinator.refuses_resent(keys, is_read, now)
    }

    /// How much longer than usual a reply is awaited, because the whole cluster is late.
    pub fn grace(&self) -> Duration {
        self.ctx.router.grace()
    }

    /// Tells what TCP has sent to `peer` since the last call. Calling it is optional, but without it a
    /// node that loses packets is noticed only if many of its pings are late.
    pub fn note_packets(&mut self, peer: NodeId, count: PacketCount) {
        self.ctx.metrics_sampler.note_packets(peer, count);
    }

    /// Whether the engine has lagged, since the last call, so far that a shard will soon have to stop
    /// committing. The driver may then give it more processor time. Calling it is optional.
    pub fn take_engine_lag(&mut self) -> bool {
        std::mem::take(&mut self.replica_set.engine_lags)
    }

    /// Gives it the gate that all of its node's workers share. Until then it has one of its own.
    pub fn set_giant_gate(&mut self, gate: crate::GiantGate) {
        self.ctx.tuning.shard.shared_room = gate.room.clone();
        self.ctx.step_limiter.set_gate(gate);
    }

    /// Gives it the table that all of its node's workers share. Without that, its reads learn nothing
    /// from the other workers' followers.
    pub fn set_ack_table(&mut self, table: crate::AckTable) {
        self.ctx.coordinator_host.local_acks = crate::leader_acks::LocalAcks::new(table);
    }

    /// Gives it the told time that all of its node's workers share. Until then it has one of its own.
    pub fn set_told_time(&mut self, told: ToldTime) {
        self.ctx.router.clock.share_told_time(told);
    }

    /// Gives it its node's subscribers. Until then it has none.
    pub fn set_subscribers(&mut self, subscribers: std::sync::Arc<dyn crate::Subscribers>) {
        self.ctx.coordinator_host.receiver.subscribers = Some(subscribers);
    }

    /// Changes what it adds to the memory of its node's caches, which at first is `Config::memory`.
    pub fn set_cache_allowance(&mut self, bytes: usize) {
        self.cache_allowance = bytes;
        self.replica_set.share_memory(bytes, &self.ctx.tuning.shard.shared_room);
    }

    /// What the clock that timestamps come from shows at `now`, if it hears of no later one first.
    pub fn clock(&self, now: Instant) -> Timestamp {
        self.ctx.router.clock.reading_at(now)
    }

    /// The reading of that clock that a message sent now would carry. No answer so far is later.
    pub fn latest_timestamp(&self) -> Timestamp {
        self.ctx.router.clock.reading()
    }

    /// Takes the [latest timestamp](Worker::latest_timestamp) of a worker whose client has come to this one.
    /// `now` must be read after that has come, or the clock would count on from it too early.
    pub fn observe(&mut self, now: Instant, timestamp: Timestamp) {
        self.ctx.router.clock.catch_up(now);
        self.ctx.router.clock.observe(timestamp);
    }

    /// Brings that clock up to date within a turn. Call it after reading requests, so that none
    /// commits at a timestamp from before it was sent.
    pub fn catch_up_clock(&mut self, now: Instant) {
        self.notice_standstill(now);
        self.ctx.router.clock.catch_up(now);
    }

    /// Takes a time that was read after the next inputs had arrived. A turn keeps the time at which it
    /// began, unless the thread has stood still since. A request whose deadline passed meanwhile
    /// could otherwise start an attempt, with a timestamp from those inputs that hides its age.
    #[inline]
    fn notice_standstill(&mut self, now: Instant) {
        if crate::standstill::has_stood_still(
            now - self.ctx.router.now(),
            std::time::Duration::ZERO,
        ) {
            self.ctx.router.clock.advance(now);
        }
    }

    /// Checks the consistency of the worker's state, just after a turn. It is too slow for a server.
    pub fn verify(&self) -> Consistency {
        self.ctx.coordinator_host.coordinator.verify()?;
        self.ctx.supervisor.as_ref().map_or(Ok(()), Supervisor::verify)?;
        let acks = self.replica_set.iter().filter_map(Replica::published_ack);
        verify!(self.ctx.coordinator_host.local_acks.are(acks), "an ack has changed unseen");
        self.replica_set.verify(self.ctx.router.now())
    }

    /// The requests that were sent again, and only await the answer to an earlier copy. It is for checks.
    pub fn joined_copies(&self) -> impl Iterator<Item = Ticket> {
        self.ctx.coordinator_host.coordinator.joined_copies()
    }

    /// The worker's state, for metrics and for checks.
    pub fn report(&self) -> Report {
        let WorkerContext { router, coordinator_host, .. } = &self.ctx;
        Report {
            counters: Counters {
                answers: coordinator_host.coordinator.counters(),
                ..router.counters
            },
            log_memory: self.replica_set.log_budget.used(),
            disk_full: self.replica_set.is_disk_full(),
            slow: self.replica_set.is_slow(router.node),
            has_map: self.ctx.division.newest_map().is_some(),
            draining: coordinator_host.is_draining(),
            requests_in_flight: coordinator_host.in_flight(),
            hot_keys: coordinator_host.coordinator.hot_keys(router.now()),
            replicas: self.replica_set.iter().map(|replica| replica.state(router.now())).collect(),
        }
    }

    /// The attempts that have an intent in this group, if this worker leads it.
    pub fn open_attempts(&self, group: GroupId) -> impl Iterator<Item = Attempt> {
        self.replica_set.get(group).into_iter().flat_map(|replica| replica.open_attempts())
    }

    /// Which attempts wait for which others in this group's locks, if this worker leads it.
    pub fn lock_waits(&self, group: GroupId) -> impl Iterator<Item = (Attempt, Attempt)> {
        self.replica_set.get(group).into_iter().flat_map(|replica| replica.lock_waits())
    }

    /// Gives one of the rarer inputs to the part that it is for.
    #[inline(never)]
    fn dispatch(&mut self, input: Input) {
        let ctx = &mut self.ctx;
        let now = ctx.router.now();
        match input {
            Input::Request(..) | Input::Frame(_) | Input::Disk(_) => self.handle(now, input),
            Input::Locate(ticket, key) => {
                let follows = |shard| self.replica_set.get(shard).and_then(Replica::leader);
                ctx.coordinator_host.locate(ticket, &key, follows, &mut ctx.router);
            }
            Input::Admin(ticket, request) => ctx.agent().admin(ticket, request, now),
            Input::Links(news) => self.note_links(news),
            Input::DiskUsage(usage) => {
                self.replica_set.set_disk_usage(usage.clone());
                if let Some(supervisor) = &mut ctx.supervisor {
                    supervisor.agent().set_disk_usage(usage);
                }
            }
            Input::WorkerMessage(WorkerMessage(kind)) => match *kind {
                WorkerMessageKind::SupervisorCommand(command) => self.handle_command(command),
                WorkerMessageKind::WorkerReport { worker, report } => {
                    let (supervisor, router) = ctx.supervisor();
                    supervisor.receive_report(worker, report, router);
                }
            },
            Input::ConsoleMetrics(console_metrics) => {
                ctx.agent().set_console_metrics(console_metrics)
            }
            Input::CertificateExpiry(time) => ctx.agent().set_certificate_expiry(time),
            Input::UsersEnforced { edition, allowed } => {
                ctx.coordinator_host.revoke(|ticket| !allowed.contains(&ticket), &mut ctx.router);
                // What the coordinator has already sent was let in under the earlier edition.
                ctx.coordinator_host.route_effects(&mut ctx.router);
                self.users_fence.enforce(edition, &mut ctx.router);
            }
            Input::ShutDown => {
                ctx.agent().prepare_reboot(now);
                self.dispatch(Input::Drain);
            }
            Input::Drain => {
                let limit = ctx.tuning.drain_timeout;
                let (supervisor, router) = ctx.supervisor();
                supervisor.drain(limit, router);
            }
        }
    }

    fn note_links(&mut self, news: LinkNews) {
        let (now, ctx) = (self.ctx.router.now(), &mut self.ctx);
        match news {
            LinkNews::Exited(peer) => {
                self.replica_set.note_exit(peer, now);
                self.client_routes.note_exit(peer, now);
                ctx.coordinator_host.coordinator.note_exit(peer, now);
            }
            LinkNews::Lateness(lateness) => ctx.router.lateness = lateness,
            // Its neighbours will not take this node for slow because that fills its link.
            LinkNews::SentBulk => ctx.metrics_sampler.note_bulk_transfer(now),
            LinkNews::Broken { .. }
            | LinkNews::Dropped(_)
            | LinkNews::OneSided(..)
            | LinkNews::Mended(_)
            | LinkNews::Lost(_) => {
                if let Some(supervisor) = &mut ctx.supervisor {
                    supervisor.note_links(news, &mut ctx.router);
                }
            }
        }
    }

    #[inline(never)]
    fn note_appended(&mut self, (group, id): (GroupId, ReplicaId), write: u64, sync_seq: u64) {
        self.ctx.metrics_sampler.note_appended(group, write, self.ctx.router.now());
        self.status_reporter.synced(sync_seq);
        self.replica_set.note_appended(group, id, write);
    }

    #[inline(never)]
    fn handle_disk_event(&mut self, event: DiskEvent) {
        let ctx = &mut self.ctx;
        match event {
            DiskEvent::Replica { group, replica: id, done } => {
                if let DiskCompletion::Loaded { load, .. } = done {
                    ctx.read_watch.note_answered((group, id, load));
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
            DiskEvent::Reads { hang } => ctx.agent().set_reads_hang(hang),
            DiskEvent::Reserve { spare } => self.replica_set.set_spare_reserve(spare),
            DiskEvent::Reclaiming { is_behind } => self.replica_set.set_reclaiming(is_behind),
            DiskEvent::NearlyFull { is_near } => ctx.router.is_disk_nearly_full = is_near,
            DiskEvent::Backlog { is_over } => self.replica_set.set_log_backlog(is_over),
            DiskEvent::Debt(debt) => ctx.router.debts.set_own(debt),
            DiskEvent::Space { full } => {
                self.replica_set.set_disk_full(full);
                if let Some(supervisor) = &mut ctx.supervisor {
                    supervisor.agent().set_disk_full(full);
                }
            }
            DiskEvent::Damaged { group: Some(group), .. } => {
                ctx.read_watch.note_damage(group);
                self.replica_set.stop_damaged(group, ctx)
            }
            DiskEvent::Damaged { group: None, detail } => {
                ctx.router.emit(Effect::Stop(Stop::Damaged(detail)));
            }
            DiskEvent::Failed { detail } => ctx.router.emit(Effect::Stop(Stop::Failed(detail))),
        }
    }
}
