//! What worker 0 does for the whole node.
//!
//! The supervisor hosts the placement agent and the slow-node detector, and directs the transport. It gives
//! every worker each new [view](placement::PlacementView) of the shard map, and gathers the workers'
//! statuses, from which the node's heartbeat is made and by which a drain is known to be over.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    Address, Endpoint, Instant, Message, NodeId,
    codec::Malformed,
    consistency::Consistency,
    disk::{DiskRequest, Recovered},
    health,
    placement::AdminAnswer,
    sync_clock,
};
use tallyport_placement::{
    self as placement, Agent,
    slow_nodes::{self, SlowNodeDetector},
    sync_check::{self, SyncCheck},
};
use tallyport_transport::{LinkNews, Order};

use crate::{
    Config, Effect, Stop,
    health::links::LinkKeeper,
    health::metrics_sampler::WorkerSamples,
    router::Router,
    wall_clocks::WallClocks,
    worker_message::{SupervisorCommand, WorkerReport, WorkerStatus},
};

pub(crate) struct Supervisor {
    agent: Agent,
    links: LinkKeeper,
    /// The agent has been called since its effects were last routed.
    may_have_changed: bool,
    detector: SlowNodeDetector,
    samples: WorkerSamples,
    pub wall_clocks: WallClocks,
    sync_check: SyncCheck,
    /// The agent's newest view and its messages, while that check holds the node back.
    held_view: Option<placement::PlacementView>,
    held_messages: Vec<placement::Effect>,
    /// What the workers were last told.
    slow_nodes: Vec<NodeId>,
    /// Those of them that the detector has found, and those that the map calls weak.
    suspects: Vec<NodeId>,
    weak_nodes: Vec<NodeId>,
    /// For each worker, whether its last status said that it has drained.
    drained: Vec<bool>,
    /// For each worker, whether that status said that it has a learner.
    has_learners: Vec<bool>,
    drain: Drain,
}

/// How far the node has come in giving up its leaderships before it exits.
#[derive(Clone, Copy)]
enum Drain {
    NotAsked,
    Until(Instant),
    Over,
}

impl Supervisor {
    pub fn new(
        config: &Config,
        recovered: &Recovered,
        seed: u64,
        now: Instant,
    ) -> Result<Supervisor, Malformed> {
        let (identity, tuning) = (config.identity.clone(), config.tuning.placement.clone());
        let agent =
            Agent::new(config.node, config.workers, identity, recovered, seed, tuning, now)?;
        let drained = vec![false; usize::from(config.workers)];
        let links = LinkKeeper::new(config.tuning.forced_cells);
        Ok(Supervisor {
            agent,
            links,
            may_have_changed: true,
            detector: SlowNodeDetector::new(config.node, !seed, &config.tuning.placement, now),
            samples: WorkerSamples::new(config.workers),
            wall_clocks: WallClocks::new(config.node, config.identity.kernel, seed),
            sync_check: SyncCheck::new(config.node, recovered, seed, &config.tuning.placement, now),
            held_view: None,
            held_messages: Vec::new(),
            slow_nodes: Vec::new(),
            suspects: Vec::new(),
            weak_nodes: Vec::new(),
            has_learners: drained.clone(),
            drained,
            drain: Drain::NotAsked,
        })
    }

    /// The agent, whose effects will be routed in this turn.
    pub fn agent(&mut self) -> &mut Agent {
        self.may_have_changed = true;
        &mut self.agent
    }

    pub fn verify(&self) -> Consistency {
        self.agent.verify()
    }

    /// The planner's next log entry. Taking it leaves the agent with nothing new to say.
    pub fn take_batch(&mut self) -> Option<Bytes> {
        self.agent.take_batch()
    }

    pub fn receive_report(&mut self, worker: u16, report: WorkerReport, router: &mut Router) {
        match report {
            WorkerReport::NeedsTime(reading) => {
                router.clock.observe(reading);
                self.wall_clocks.ask_again(router);
            }
            WorkerReport::OldUsers(peer) => self.agent().update_users_of(peer, router.now()),
            WorkerReport::NewerMap(peer) => self.agent().ask_for_map(peer),
            WorkerReport::OtherHistory(peer) => self.agent().show_history_to(peer, router.now()),
            WorkerReport::Lost(group, replica) => {
                router.tell_workers(SupervisorCommand::Stopped(group));
                self.agent().lose(group, replica)
            }
            WorkerReport::NodeMetrics(samples, waits) => {
                self.agent.set_waits(worker, waits, router.now());
                self.samples.update(worker, samples, router.now())
            }
            WorkerReport::Leaders(leaders) => {
                router.tell_workers(SupervisorCommand::Leaders(leaders))
            }
            WorkerReport::WorkerStatus(WorkerStatus {
                replicas,
                sync_seq,
                drained,
                has_learners,
            }) => {
                self.has_learners[usize::from(worker)] = has_learners;
                self.agent.set_has_learners(self.has_learners.contains(&true));
                self.agent().synced(sync_seq);
                self.agent().observe(worker, replicas, router.now());

                self.drained[usize::from(worker)] = drained;
                self.end_drain_if_done(router);
            }
        }
    }

    pub fn note_links(&mut self, news: LinkNews, router: &mut Router) {
        if let Some(event) = self.links.note(news) {
            router.record(event);
        }
        self.agent.set_broken_links(self.links.broken_links());
        self.agent.set_dropped_frames(self.links.dropped_frames);
    }

    pub fn receive_health(&mut self, from: NodeId, message: health::Message, now: Instant) {
        self.detector.receive(from, message, self.samples.total(now), now);
    }

    pub fn receive_sync_check(&mut self, from: NodeId, message: sync_clock::Message, now: Instant) {
        if message == sync_clock::Message::Refusing {
            self.agent.note_holding_back(from, now);
        }
        self.sync_check.receive(from, message, now);
    }

    /// Begins a graceful shutdown, which ends when no worker leads or after `limit`.
    pub fn drain(&mut self, limit: Duration, router: &mut Router) {
        if let Drain::NotAsked = self.drain {
            self.drain = Drain::Until(router.now() + limit);
            self.agent().drain(router.now());
            router.tell_workers(SupervisorCommand::Drain);
        }
    }

    fn end_drain_if_done(&mut self, router: &mut Router) {
        if !self.drained.contains(&false) && !self.agent.awaits_ticket() {
            self.end_drain(router);
        }
    }

    fn end_drain(&mut self, router: &mut Router) {
        if let Drain::Until(_) = std::mem::replace(&mut self.drain, Drain::Over) {
            router.emit(Effect::Stop(self.agent.ticket().map_or(Stop::Drained, Stop::Ticketed)));
        }
    }

    pub fn tick(&mut self, router: &mut Router) {
        let now = router.now();
        if self.agent.deadline() <= now {
            self.agent().tick(now);
        }
        if self.detector.deadline().is_some_and(|due| due <= now) {
            self.detector.grace = router.grace();
            self.detector.tick(self.samples.total(now), now);
        }
        if let Some(are_several) = self.wall_clocks.tick(self.agent.is_planner(), router) {
            self.agent().note_machines(are_several);
        }
        self.sync_check.tick(now);
        if matches!(self.drain, Drain::Until(limit) if limit <= now) {
            self.end_drain(router);
        }
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let timers =
            [self.detector.deadline(), self.wall_clocks.deadline(), self.sync_check.deadline()];
        let due = timers.into_iter().flatten().fold(self.agent.deadline(), Instant::min);
        match self.drain {
            _ if self.may_have_changed => now,
            Drain::Until(limit) => limit.min(due),
            Drain::NotAsked | Drain::Over => due,
        }
    }

    /// Passes on the effects of the agent and the detector. Returns whether the agent has done
    /// anything since last time, in which case its planner may have something to log.
    pub fn route_effects(&mut self, router: &mut Router) -> bool {
        self.route_detector_effects(router);
        self.route_sync_check_effects(router);
        if !std::mem::take(&mut self.may_have_changed) {
            return false;
        }
        self.end_drain_if_done(router);
        for effect in
            std::mem::take(&mut self.held_messages).into_iter().chain(self.agent.effects())
        {
            match effect {
                placement::Effect::Send { .. } if self.sync_check.is_refusing() => {}
                placement::Effect::Send { .. } if self.sync_check.holds_back() => {
                    self.held_messages.push(effect);
                }
                placement::Effect::Send { to, message } => {
                    router.send(
                        Endpoint::Agent,
                        agent_of(to),
                        Message::Placement(Box::new(message)),
                    );
                }
                placement::Effect::SendToAddress { address, message } => {
                    router.send_to_address(address, Message::Placement(Box::new(message)));
                }
                placement::Effect::SendToReplica { node, group, message } => {
                    let to = Address { node, endpoint: Endpoint::Group(group) };
                    router.send(Endpoint::Agent, to, Message::Placement(Box::new(message)));
                }
                placement::Effect::SendToCoordinator { to, message } => {
                    router.send(Endpoint::Agent, to, Message::Placement(Box::new(message)));
                }
                placement::Effect::Save { save, record } => {
                    router.emit(Effect::Disk(DiskRequest::SaveNode { save, record }));
                }
                placement::Effect::Publish(view) => {
                    self.sync_check.set_map(view.map.clone(), router.now());
                    router.emit(Effect::Map(view.map.clone()));
                    self.links
                        .follow(&view.map)
                        .into_iter()
                        .for_each(|it| router.emit(Effect::Links(it)));
                    self.held_view = Some(view);
                }
                placement::Effect::Members(map) => {
                    router.emit(Effect::Addresses(map.clone()));
                    router.tell_workers(SupervisorCommand::Members(map));
                }
                placement::Effect::Links(map) => {
                    let order = self.links.follow(&map);
                    order.into_iter().for_each(|it| router.emit(Effect::Links(it)));
                }
                placement::Effect::Route(map) => router.tell_workers(SupervisorCommand::Route(map)),
                placement::Effect::Run(status) => {
                    router.tell_workers(SupervisorCommand::Run(status))
                }
                placement::Effect::Enforce(users) => router.emit(Effect::Users(users)),
                placement::Effect::Event(event) => router.record(event),
                placement::Effect::Answer { ticket, mut answer } => {
                    if let AdminAnswer::RecoveryReport(report) = &mut answer {
                        let reading = (router.clock.reading().0 / 1_000_000) as i64;
                        report.clock_lead_ms = reading - router.clock.wall();
                    }
                    self.sync_check.amend(&mut answer, router.now());
                    router.emit(Effect::Admin(ticket, answer));
                }
                placement::Effect::CompareQuarantined(cluster, cuts) => {
                    router.emit(Effect::CompareQuarantined(cluster, cuts));
                }
                placement::Effect::DeleteQuarantined(cluster, cuts) => {
                    router.emit(Effect::DeleteQuarantined(cluster, cuts));
                }
                placement::Effect::Stop(why) => router.emit(Effect::Stop(why)),
            }
        }
        if let Some(view) = self.held_view.take_if(|_| !self.sync_check.holds_back()) {
            self.detector.set_view(&view, router.now());
            self.weak_nodes = view.map.weak_nodes().to_vec();
            self.announce_slow_nodes(router);
            self.wall_clocks.set_view(&view, router);
            router.tell_workers(SupervisorCommand::Adopt(Arc::new(view)));
        }
        true
    }

    fn route_sync_check_effects(&mut self, router: &mut Router) {
        for effect in self.sync_check.effects() {
            match effect {
                sync_check::Effect::Send(to, message) => {
                    router.send(
                        Endpoint::Agent,
                        agent_of(to),
                        Message::SyncCheck(Box::new(message)),
                    );
                }
                sync_check::Effect::Event(event) => router.record(event),
                sync_check::Effect::Ended => router.emit(Effect::SyncCheckEnded),
                sync_check::Effect::Stop => router.emit(Effect::Stop(Stop::Staggered)),
            }
        }
        self.may_have_changed |= self.held_view.is_some() && !self.sync_check.holds_back();
    }

    fn route_detector_effects(&mut self, router: &mut Router) {
        let mut has_news = false;
        for effect in self.detector.effects() {
            match effect {
                slow_nodes::Effect::Send { to, message } => {
                    router.send(Endpoint::Agent, agent_of(to), Message::Health(Box::new(message)));
                }
                slow_nodes::Effect::Event(event) => router.record(event),
                slow_nodes::Effect::SlowNodes(slow) => {
                    self.suspects = slow.iter().map(|&(node, _)| node).collect();
                    self.agent.set_slow_nodes(slow);
                    (self.may_have_changed, has_news) = (true, true);
                }
            }
        }
        if has_news {
            self.announce_slow_nodes(router);
        }
    }

    fn announce_slow_nodes(&mut self, router: &mut Router) {
        // mutant: weak_counts_as_slow
        let nodes = self.suspects.iter().chain(&self.weak_nodes);
        if !nodes.clone().eq(&self.slow_nodes) {
            self.slow_nodes = nodes.copied().collect();
            router.emit(Effect::Links(Order::Weak(self.slow_nodes.contains(&router.node))));
            router.tell_workers(SupervisorCommand::SlowNodes(self.slow_nodes.clone()));
        }
    }
}

fn agent_of(node: NodeId) -> Address {
    Address { node, endpoint: Endpoint::Agent }
}
