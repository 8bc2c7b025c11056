//! The worker itself: which part each input goes to, and the order of a turn.

use std::{time::Duration, vec::Drain};

use tallyport_model::{
    Envelope, GroupId, Instant, Message, NodeId, Place, Timestamp,
    codec::Malformed,
    consistency::Consistency,
    disk::{DiskEvent, Done, Recovered},
    health::PacketCount,
    placement,
    protocol::ToCoordinator,
};

use crate::{
    Config, Counters, Effect, Input, Note, QuickLoad, Report, Stop,
    bulletin::Bulletins,
    desk::Desk,
    fence::Fence,
    load_meter::LoadMeter,
    note::{Directive, Memo, News},
    post::Post,
    pressure::PressureMeter,
    replica::{self, Replica},
    roster::Roster,
    steward::Steward,
    surroundings::Surroundings,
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
    roster: Roster,
    around: Surroundings,
    bulletins: Bulletins,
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
        let post = Post::new(&config, now);
        let desk = Desk::new(&config, seeds.u64(..));
        let steward = post
            .owns(Place::Agent)
            .then(|| Steward::new(&config, recovered, seeds.u64(..), now))
            .transpose()?;
        let Config { tuning, memory, .. } = config;
        Ok(Worker {
            roster: Roster::new(recovered, &post),
            bulletins: Bulletins::new(&tuning, recovered.mark, now),
            fence: Fence::default(),
            pressure_meter: PressureMeter::new(tuning.delay_target),
            around: Surroundings {
                post,
                desk,
                load_meter: LoadMeter::default(),
                step_limiter: Default::default(),
                tuning,
                disk_condition: recovered.condition,
                seeds,
                offices_changed: false,
                next_helping: now,
                steward,
            },
            memory,
            cache_allowance: memory,
        })
    }

    /// Takes one input. Follow a batch of them with a [`turn`](Worker::turn).
    pub fn handle(&mut self, now: Instant, input: Input) {
        self.around.post.clock.advance(now);
        self.pressure_meter.note_input();
        self.take(input);
    }

    /// Tells the wall time, by which keys expire. It may jump either way.
    pub fn set_wall(&mut self, now: Instant, wall: Timestamp) {
        self.around.post.clock.set_wall(now, wall);
    }

    /// Lets the worker see how late it is running. Call it on waking, before the inputs. A few times
    /// a second it asks for `cpu_time`, the processor time that this thread has used so far.
    pub fn measure_load(&mut self, now: Instant, cpu_time: impl FnOnce() -> Duration) {
        let Surroundings { load_meter, post, .. } = &mut self.around;
        post.pressure = self.pressure_meter.pressure(now);
        if self.roster.is_disk_full() {
            load_meter.abandon_timed_write();
        }
        if let Some(load) = load_meter.sample(now, self.roster.iter().next().is_some(), cpu_time) {
            post.tell_steward(News::Load(load));
        }
    }

    /// Does everything that the inputs and the time call for, with at most one log entry and one
    /// confirmation round for each group.
    pub fn turn(&mut self, now: Instant, quick_load: &mut QuickLoad) {
        let around = &mut self.around;
        around.post.clock.advance(now);
        around.post.counters.turns += 1;
        around.post.report_suppressed_events();

        around.post.report_silent_peers();
        around.desk.tick(&mut around.post);
        if let Some(steward) = &mut around.steward {
            steward.tick(&mut around.post);
        }
        self.roster.wake(around);
        self.converse(quick_load);
        self.take_stock();
        self.roster.flush(&mut self.around, quick_load);
        // A group with one replica confirms at once, and a shard may have made the desk hail.
        if self.around.post.has_local() {
            self.converse(quick_load);
        } else {
            self.around.desk.relay(&mut self.around.post);
        }
    }

    /// Tells how long a turn took, with its inputs and its effects, which is how long the next turn's
    /// inputs have had to wait.
    pub fn end_turn(&mut self, began: Instant, ended: Instant) {
        self.catch_up_clock(ended);
        self.pressure_meter.end_turn(began, ended);
        self.around.step_limiter.end_turn(began, ended);
    }

    /// What the driver must now do, in order.
    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.around.post.effects()
    }

    /// When the next turn is due if no input comes first. Ask after each turn.
    pub fn deadline(&self) -> Option<Instant> {
        let Surroundings { post, desk, steward, .. } = &self.around;
        let now = post.now();
        let deadlines = [
            post.has_local().then_some(now),
            post.routes.deadline(),
            desk.deadline(),
            steward.as_ref().map(|steward| steward.deadline(now)),
            self.roster.deadline(now),
            self.bulletins.deadline(),
        ];
        Some(deadlines.into_iter().flatten().min()?.max(now))
    }

    /// Spares a leader a round: if this is a read or a lookup on its way to another node, and this worker holds
    /// a replica of the shard, that replica vouches for the leader. Calling it is optional.
    pub fn vouch(&self, envelope: &mut Envelope) {
        if let (Place::Group(shard), Message::Shard(message)) =
            (envelope.to.place, &mut envelope.message)
            && let Some(voucher) = message.voucher()
        {
            *voucher = self.roster.get(shard).and_then(Replica::voucher);
        }
    }

    /// Asks for an [`Effect::Slow`] about each request that takes at least this long.
    pub fn set_slow_threshold(&mut self, threshold: Option<std::time::Duration>) {
        self.around.desk.set_slow_threshold(threshold);
    }

    /// Whether it is worth asking [`Worker::refuses`] about new requests.
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.around.desk.coordinator().is_shedding(now)
    }

    /// Whether the driver should answer `OVERLOADED` to a request for these keys, and spare itself
    /// the cost of making it. Calling it is optional.
    pub fn refuses(&mut self, keys: &[&[u8]], is_read: bool, has_time: bool, now: Instant) -> bool {
        self.around.desk.coordinator_mut().refuses(keys, is_read, has_time, now)
    }

    /// The driver has just written part of a [bulk](Envelope::is_bulk) message. Its neighbours will
    /// not take this node for slow because that fills its link.
    pub fn note_bulk_transfer(&mut self) {
        self.around.load_meter.note_bulk_transfer(self.around.post.now());
    }

    /// Tells what TCP has sent to `peer` since the last call. Calling it is optional, but without it a
    /// node that loses packets is noticed only if many of its pings are late.
    pub fn note_packets(&mut self, peer: NodeId, count: PacketCount) {
        self.around.load_meter.note_packets(peer, count);
    }

    /// Changes what the leaders' caches may hold between them, which at first is `Config::memory`.
    pub fn allow_cache(&mut self, bytes: usize) {
        self.cache_allowance = bytes;
        self.roster.share_memory(bytes);
    }

    /// What the clock that timestamps come from shows at `now`, if it hears of no later one first.
    pub fn clock(&self, now: Instant) -> Timestamp {
        self.around.post.clock.reading_at(now)
    }

    /// Brings that clock up to date within a turn. Call it after reading requests, so that none
    /// commits at a timestamp from before it was sent.
    pub fn catch_up_clock(&mut self, now: Instant) {
        self.around.post.clock.catch_up(now);
    }

    /// Checks the consistency of the worker's state, just after a turn. It is too slow for a server.
    pub fn verify(&self) -> Consistency {
        self.around.desk.coordinator().verify()?;
        self.roster.iter().try_for_each(|replica| replica.verify(self.around.post.now()))
    }

    pub fn report(&self) -> Report {
        let Surroundings { post, desk, .. } = &self.around;
        Report {
            counters: Counters { answers: desk.coordinator().counters(), ..post.counters },
            log_memory: self.roster.log_budget.used(),
            disk_full: self.roster.is_disk_full(),
            slow: self.roster.is_slow(post.node),
            draining: desk.is_draining(),
            requests_in_flight: desk.coordinator().in_flight(),
            hot_keys: desk.coordinator().hot_keys(post.now()),
            replicas: self.roster.iter().map(|replica| replica.state(post.now())).collect(),
        }
    }

    /// Lets the worker's parts talk until they have nothing more to say to each other.
    fn converse(&mut self, quick_load: &mut QuickLoad) {
        for pass in 0.. {
            let around = &mut self.around;
            self.roster.relay(around, quick_load);
            around.desk.relay(&mut around.post);
            if around.steward.as_mut().is_some_and(|steward| steward.relay(&mut around.post)) {
                self.roster.touch(GroupId::MAP);
            }
            if !around.post.has_local() || pass == MAX_PASSES {
                return;
            }
            while let Some(input) = self.around.post.next_local() {
                self.take(input);
            }
        }
    }

    fn take_stock(&mut self) {
        let Surroundings { post, desk, offices_changed, .. } = &mut self.around;
        if std::mem::take(offices_changed) {
            self.roster.share_memory(self.cache_allowance);
            self.bulletins.hurry();
        }
        self.bulletins.send_if_due(&mut self.roster, desk.is_draining(), post);
    }

    fn take(&mut self, input: Input) {
        let around = &mut self.around;
        let now = around.post.now();
        match input {
            Input::Request(ticket, request) => {
                around.desk.submit(ticket, request, &mut around.post);
            }
            Input::Locate(ticket, key) => {
                let follows = |shard| self.roster.get(shard).and_then(Replica::leader);
                around.desk.locate(ticket, &key, follows, &mut around.post);
            }
            Input::Admin(ticket, request) => around.agent().admin(ticket, request, now),
            Input::Envelope(envelope) => self.deliver(envelope),
            Input::Unreachable(peer) => around.post.tell_steward(News::Silent(peer)),
            Input::PeerExited(peer) => {
                self.roster.note_exit(peer);
                around.desk.note_exit(peer, &around.post);
            }
            Input::Disk(event) => self.disk_event(event),
            Input::DiskUsage(usage) => {
                self.roster.set_disk_usage(usage.clone());
                if let Some(steward) = &mut around.steward {
                    steward.agent().set_disk_usage(usage);
                }
            }
            Input::Note(Note(Memo::Directive(directive))) => self.obey(directive),
            Input::Note(Note(Memo::News { worker, news })) => {
                let (steward, post) = around.steward();
                steward.hear(worker, news, post);
            }
            Input::Vitals(vitals) => around.agent().set_vitals(vitals),
            Input::Drain => {
                let limit = around.tuning.drain_limit;
                let (steward, post) = around.steward();
                steward.drain(limit, post);
            }
        }
    }

    /// Anything may arrive from the network, so only the pairings named here get through.
    fn deliver(&mut self, envelope: Envelope) {
        let around = &mut self.around;
        if self.fence.rejects(envelope.from.node, &envelope.message, &mut around.post) {
            return;
        }
        if envelope.relay.is_none() {
            around.post.routes.heard_from(envelope.from.node, &envelope.message);
        } else if envelope.to.node != around.post.node {
            return around.post.forward(envelope);
        }
        let Envelope { from, to, clock, pressure, message, relay } = envelope;
        around.post.clock.observe(clock);
        // A stranger greets the agent without knowing whose it is.
        let for_this_node = to.node == around.post.node || to.place == Place::Agent;
        if !for_this_node || !around.post.owns(to.place) {
            around.post.counters.dropped += 1;
            return;
        }
        match (from.place, to.place, message) {
            (
                Place::Coordinator(_) | Place::Group(_),
                Place::Group(shard),
                Message::Shard(message),
            ) if shard != GroupId::MAP => {
                self.bulletins.stir();
                around.load_meter.note_request();
                match self.roster.touch(shard) {
                    Some(replica) => replica.serve(from, message, around),
                    None => replica::turn_away(shard, None, from, message, &mut around.post),
                }
            }
            // A shard's messages are routed by the coordinator beside it, which must hear of misses.
            (Place::Group(shard), Place::Coordinator(_), Message::Coordinator(message))
            | (
                Place::Group(shard),
                Place::Group(_),
                Message::Coordinator(message @ ToCoordinator::NotLeading { .. }),
            ) if around.desk.is_shard(shard) => {
                around.desk.receive(from, message, pressure, &mut around.post);
            }
            (Place::Group(sender), Place::Group(group), Message::Replication(message))
                if sender == group =>
            {
                self.roster.replicate(group, from.node, message);
            }
            (Place::Group(sender), Place::Group(shard), Message::Succession(message))
                if sender == shard && shard != GroupId::MAP =>
            {
                if let Some(replica) = self.roster.touch(shard) {
                    replica.hear(from.node, message, around);
                }
            }
            (Place::Agent, Place::Group(group), Message::Placement(message))
                if matches!(*message, placement::Message::Inspect { .. }) =>
            {
                if let placement::Message::Inspect { run, inspection } = *message
                    && let Some(replica) = self.roster.touch(group)
                {
                    replica.inspect(from.node, run, inspection, around);
                }
            }
            (sender, Place::Agent, Message::Placement(message))
                if sender == Place::Agent
                    || matches!(*message, placement::Message::Inspected { .. }) =>
            {
                let now = around.post.now();
                around.agent().receive(from.node, *message, now);
            }
            (Place::Agent, Place::Agent, Message::Link(message)) => {
                let way_back = relay.map(|path| path.reversed()).unwrap_or_default();
                let (steward, post) = around.steward();
                steward.receive_link_message(from.node, way_back, message, post);
            }
            (Place::Agent, Place::Agent, Message::Health(message)) => {
                let (steward, post) = around.steward();
                steward.receive_health(from.node, *message, post.now());
            }
            _ => around.post.counters.dropped += 1,
        }
    }

    fn disk_event(&mut self, event: DiskEvent) {
        let around = &mut self.around;
        match event {
            DiskEvent::Replica { group, replica: id, done } => {
                if let Done::Appended { mark, write } = done {
                    around.load_meter.note_appended(group, write, around.post.now());
                    self.bulletins.synced(mark);
                }
                if let Some(replica) = self.roster.touch(group) {
                    replica.disk_done(id, done, around);
                }
            }
            DiskEvent::NodeSaved { save, mark } => {
                let now = around.post.now();
                around.agent().synced(mark);
                around.agent().saved(save, now);
            }
            DiskEvent::Reserve { spare } => self.roster.set_spare_reserve(spare),
            DiskEvent::Space { full } => {
                self.roster.set_disk_full(full);
                if let Some(steward) = &mut around.steward {
                    steward.agent().set_disk_full(full);
                }
            }
            DiskEvent::Damaged { group: Some(group), .. } => self.roster.lose(group, around),
            DiskEvent::Damaged { group: None, detail } => {
                around.post.emit(Effect::Stop(Stop::Damaged(detail)));
            }
            DiskEvent::Failed { detail } => around.post.emit(Effect::Stop(Stop::Failed(detail))),
        }
    }

    fn obey(&mut self, directive: Directive) {
        match directive {
            Directive::Adopt(view) => {
                self.fence.adopt(&view.map);
                self.around.desk.route_by(&view.map);
                self.roster.adopt(&view, &mut self.around);
                let budget = (self.memory / IN_FLIGHT_DIVISOR).max(LEAST_FOR_A_LOG);
                let replicas = self.roster.iter().count().max(1);
                self.roster.log_budget.set_limit(budget, replicas);
                let each = budget / replicas;
                for replica in self.roster.touch_all() {
                    replica.set_log_memory(each.max(LEAST_FOR_A_LOG), &self.around.tuning);
                }
                self.bulletins.hurry();
            }
            Directive::Reroute(peer, relays) => self.around.post.routes.set_relays(peer, relays),
            Directive::TrustDisk => self.roster.touch_all().for_each(Replica::trust_disk),
            Directive::SlowNodes(nodes) => {
                self.roster.set_slow_nodes(nodes);
                let is_slow = self.roster.is_slow(self.around.post.node);
                self.around.desk.coordinator_mut().set_slow(is_slow);
            }
            Directive::Drain => {
                self.around.desk.begin_drain();
                self.roster.touch_all().for_each(Replica::hand_over);
            }
        }
    }
}
