//! One node's part in placement.
//!
//! The agent adopts a shard map only if it is sound, newer than its own, and from its own history of
//! its own cluster or one that descends from that.
//! It routes every other input to one of its parts.

mod forming;

use std::{collections::BTreeSet, sync::Arc, time::Duration, vec::Drain};

use bytes::Bytes;
use fastrand::Rng;
use tallyport_model::{
    ClusterId, GroupId, Instant, NodeId, ReplicaId,
    codec::Malformed,
    consistency::Consistency,
    coverage,
    disk::{DiskCondition, DiskUsage, Recovered, RecoveredReplica},
    event::Event,
    health::Slowness,
    last_run::RebootTicket,
    placement::{
        AdminAnswer, AdminRequest, Delta, DiskDoubt, Lineage, Message, Participation, Profile,
        ReplicaReport, Role, ShardMap,
    },
    quorum_recovery::RecoveryPlan,
    request::Ticket,
    rows::Row,
    verify,
};

use crate::{
    Effect, Identity, Stop, Tuning,
    decommission::Decommissions,
    heartbeater::{AWAITING_PLANNER, Heartbeater},
    local_map_store::{self, LocalMapStore, Record},
    outbox::Outbox,
    planner::Planner,
    quorum_recovery::{self, Recoveries, Trust},
    startup::{
        bootstrap::{self, Bootstrap, Outcome},
        discovery::Discovery,
        reboot_tickets::RebootTickets,
        redundancy::{self, RedundancyCheck},
        relocation::{self, Relocation},
        runs::{self, RunRecorder},
    },
    status::{self, readiness::ReadinessCheck, requests::StatusRequests},
    user_confirmations::UserConfirmations,
    users_check::UsersChecks,
};

/// How long a decommissioned node stays, so that an operator who is asking it hears the end.
const EXIT_DELAY: Duration = Duration::from_millis(1500);
/// How many members a node tells that it has started, in case it has been declared lost.
const STARTUP_WITNESSES: usize = 8;
/// How long a node that has been declared lost may take to write that down before it stops.
const DECLARED_LOST_TIMEOUT: Duration = Duration::from_millis(200);
const RELOCATING: &str = "WAITING: this node has a new peer address, and has yet to find its \
    cluster through --join; see its log";
const UNUSABLE: &str = "WAITING: this node's files are damaged or old, and it keeps them until the \
    other nodes hold every shard without them; see its log";

/// One node's placement state machine. Messages, time and the disk's results go in, and [`Effect`]s
/// come out.
pub struct Agent {
    tuning: Tuning,
    rng: Rng,
    out: Outbox,
    local_map_store: LocalMapStore,
    discovery: Discovery,
    heartbeater: Heartbeater,
    status_requests: StatusRequests,
    redundancy: RedundancyCheck,
    relocation: Option<Relocation>,
    run_recorder: RunRecorder,
    reboot_tickets: RebootTickets,
    recoveries: Recoveries,
    decommissions: Decommissions,
    user_confirmations: UserConfirmations,
    users_checks: UsersChecks,
    console_metrics: Bytes,
    /// The `init` that this node is running.
    bootstrap: Option<Bootstrap>,
    /// An `init` that is answered once its map is durable.
    init_ticket: Option<Ticket>,
    /// While this node leads the map's group.
    planner: Option<Planner>,
    /// The replicas that were on the disk when the node started.
    replicas_at_start: Vec<RecoveredReplica>,
    /// The members that have shown a map from a history that this node's can never join.
    rivals: BTreeSet<NodeId>,
    exit_at: Option<Instant>,
    stopped: bool,
}

impl Agent {
    /// Starts from what was found on the disk. `seed` must differ for each start of the process.
    pub fn new(
        node: NodeId,
        workers: u16,
        identity: Identity,
        disk: &Recovered,
        seed: u64,
        tuning: Tuning,
        now: Instant,
    ) -> Result<Agent, Malformed> {
        let mut record = Record::decode(disk.node.as_deref())?;
        let relocation = Relocation::new(&record, disk, &identity, &tuning, now);
        if relocation.is_some() {
            record = Record::default();
        }
        let mut rng = Rng::with_seed(seed);
        let mut out = Outbox::new(identity.profile(node, workers));
        let join = identity.join;
        let mut heartbeater =
            Heartbeater::new(rng.u64(..), workers, disk.sync_seq, tuning.report_interval, now);
        heartbeater.disk_damaged = disk.condition == DiskCondition::Damaged;
        heartbeater.evidence = disk.evidence.id;
        let run_recorder = RunRecorder::new(heartbeater.incarnation, &record, disk, &mut out);
        let mut agent = Agent {
            run_recorder,
            reboot_tickets: RebootTickets::new(heartbeater.incarnation, disk, now),
            local_map_store: LocalMapStore::new(
                record,
                disk.evidence.id,
                tuning.save_delay,
                &mut out,
            ),
            redundancy: RedundancyCheck::new(disk, &join, tuning.report_interval * 2, now),
            relocation,
            discovery: Discovery::new(join, tuning.discovery_interval, now),
            heartbeater,
            status_requests: StatusRequests::new(
                tuning.status_timeout,
                ReadinessCheck::new(node, disk.replicas.is_empty(), &tuning),
                rng.u64(..),
                now,
            ),
            recoveries: Recoveries::new(Trust::new(disk, &tuning, rng.fork(), now)),
            decommissions: Decommissions::new(tuning.report_interval * 2),
            user_confirmations: UserConfirmations::default(),
            users_checks: UsersChecks::default(),
            console_metrics: Bytes::new(),
            bootstrap: None,
            init_ticket: None,
            planner: None,
            replicas_at_start: disk.replicas.clone(),
            rivals: BTreeSet::new(),
            exit_at: None,
            stopped: false,
            tuning,
            rng,
            out,
        };
        agent.check_not_lost(now);
        Ok(agent)
    }

    /// Lost nodes that return together could elect leaders among themselves, so a node speaks to
    /// some other members as it starts. Any that knows it to be lost says so long before an election.
    fn check_not_lost(&mut self, now: Instant) {
        if self.local_map_store.record().declared_lost {
            self.exit_at = Some(now);
        }
        let Some(map) = self.local_map_store.published() else { return };
        let members = map.members.iter().filter(|(_, member)| !member.role.is_gone());
        let others = members.map(|(&node, _)| node).filter(|&node| node != self.out.me.id);
        for node in self.rng.choose_multiple(others, STARTUP_WITNESSES) {
            self.out.send(node, Message::Started);
        }
    }

    fn accept_declared_lost(
        &mut self,
        cluster: ClusterId,
        fenced_in: Option<&Lineage>,
        now: Instant,
    ) {
        let record = self.local_map_store.record();
        let history = record.map.as_ref().map(|map| map.lineage.current());
        match fenced_in {
            _ if record.declared_lost => {}
            Some(lineage) if history.is_none_or(|it| lineage.includes(it)) => {
                coverage::reached("placement: a node learns that it was fenced");
                self.stop(Stop::Fenced(cluster));
            }
            _ => {
                coverage::reached("placement: a node learns that it was declared lost");
                self.local_map_store.declare_lost(now, &mut self.out);
                self.exit_at = Some(now + DECLARED_LOST_TIMEOUT);
            }
        }
    }

    fn apply_recovery_plan(&mut self, plan: Arc<RecoveryPlan>, now: Instant) {
        let held = self.local_map_store.record().map.as_ref();
        let (me, random) = (self.out.me.id, self.rng.u64(..));
        if let Some(map) =
            held.and_then(|map| quorum_recovery::recovered_map(map, &plan, me, random))
        {
            coverage::reached("placement: a recovery founds a new group for the map");
            self.consider_map(Arc::new(map), now);
        } else if let Some(planner) = &mut self.planner {
            planner.receive(Message::Recover(plan), now, &mut self.out);
        }
    }

    /// Takes what the node must do as a result of the calls so far.
    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.out.effects.drain(..)
    }

    /// Takes a message from another node's agent.
    pub fn receive(&mut self, from: NodeId, message: Message, now: Instant) {
        self.dispatch(from, message, now);
        self.tick(now);
    }

    /// Takes an operator's request. Its ticket gets exactly one [`Effect::Answer`].
    pub fn admin(&mut self, ticket: Ticket, request: AdminRequest, now: Instant) {
        if let Some(reason) = self.reason_to_wait() {
            let answer = match request {
                AdminRequest::Status | AdminRequest::Overview => {
                    status::answer(&request, &status::only_verdict(reason))
                }
                _ => AdminAnswer::Refused(reason.into()),
            };
            return self.out.answer(ticket, answer);
        }
        match request {
            AdminRequest::Init { nodes, shards } => self.start_init(ticket, (nodes, shards), now),
            AdminRequest::Status | AdminRequest::Overview | AdminRequest::Readiness
                if self.local_map_store.published().is_some() =>
            {
                self.status_requests.request(ticket, request, &mut self.out);
            }
            AdminRequest::Status | AdminRequest::Overview | AdminRequest::Readiness => {
                self.out.answer(ticket, status::answer(&request, &status::unformed()));
            }
            AdminRequest::Decommission { node } => {
                let answer = match self.local_map_store.published() {
                    Some(map) => {
                        self.decommissions.serve(&node, map, &self.heartbeater, now, &mut self.out)
                    }
                    None => AdminAnswer::Refused(status::unformed().status.verdict),
                };
                self.out.answer(ticket, answer);
            }
            AdminRequest::Recover(request) => {
                let answer = match self.local_map_store.published() {
                    Some(map) => self.recoveries.serve(&request, map, now, &mut self.out),
                    None => AdminAnswer::Refused(
                        "this node is in no cluster; give --host one of the nodes that survived"
                            .into(),
                    ),
                };
                self.out.answer(ticket, answer);
            }
            AdminRequest::TrustDisk { user } => {
                let answer = self.recoveries.trust.serve(user, &self.heartbeater, now);
                self.out.answer(ticket, answer);
            }
            AdminRequest::UnderUsers { request, .. }
                if self.local_map_store.record().map.is_none()
                    || self.recoveries.has_begun(&request, now) =>
            {
                self.admin(ticket, *request, now);
            }
            AdminRequest::UnderUsers { edition, needs_majority, request } => {
                self.users_checks.hold(ticket, *request, edition, needs_majority, now);
            }
            AdminRequest::ConfirmUsers(limit) => match &self.local_map_store.record().map {
                Some(map) => {
                    self.user_confirmations.request(ticket, map.users.edition, now + limit, now)
                }
                None => self.out.answer(ticket, AdminAnswer::Waiting(AWAITING_PLANNER.into())),
            },
            AdminRequest::ProposeUsers(users) => {
                if let Some(map) = self.local_map_store.published() {
                    let proposal = Message::ProposeUsers { cluster: map.cluster, users };
                    self.heartbeater.send_to_planner(map, proposal, &mut self.out);
                }
                self.out.answer(ticket, AdminAnswer::Waiting(AWAITING_PLANNER.into()));
            }
        }
        self.tick(now);
    }

    /// This node has been heard to go by older users, so it is sent the map if it is a member.
    pub fn update_users_of(&mut self, node: NodeId, now: Instant) {
        let map = self.local_map_store.published();
        if let Some(map) = map.filter(|map| map.members.contains_key(&node)) {
            self.out.offer_map(node, map, now);
        }
    }

    /// This node has been heard from another history. It is sent the map, member or not, since this
    /// history may descend from its own.
    pub fn show_history_to(&mut self, node: NodeId, now: Instant) {
        if let Some(map) = self.local_map_store.published() {
            self.out.offer_map(node, map, now);
        }
    }

    /// An [`Effect::Save`] is durable.
    pub fn saved(&mut self, save: u64, now: Instant) {
        if let Some(outcome) = self.relocation.as_ref().and_then(Relocation::outcome) {
            return self.stop(outcome);
        }
        let had_map = self.local_map_store.published().is_some();
        self.local_map_store.saved(save, now, &mut self.out);
        match self.local_map_store.published().cloned() {
            Some(map) if !had_map => self.broadcast_first_map(&map),
            Some(_) => {}
            None => self.grant_claim(),
        }
        self.tick(now);
    }

    /// The disk has reported this sync sequence number.
    pub fn synced(&mut self, sync_seq: u64) {
        self.heartbeater.sync_seq = self.heartbeater.sync_seq.max(sync_seq);
    }

    /// Notes whether the disk is full, so that the planner moves replicas off it.
    pub fn set_disk_full(&mut self, full: bool) {
        self.heartbeater.disk_full = full;
        self.heartbeater.report_soon();
    }

    /// Notes the disk's free space and the size of each replica, for the next report.
    pub fn set_disk_usage(&mut self, usage: Arc<DiskUsage>) {
        self.heartbeater.disk_usage = Some(usage);
    }

    /// These peers are up, but this node reaches them only through a relay.
    pub fn set_broken_links(&mut self, peers: Vec<NodeId>) {
        self.heartbeater.broken_links = peers;
    }

    /// Takes the latest list from the node's [`SlowNodeDetector`](crate::slow_nodes::SlowNodeDetector).
    pub fn set_slow_nodes(&mut self, slow_nodes: Vec<(NodeId, Slowness)>) {
        if slow_nodes.len() != self.heartbeater.slow_nodes.len() {
            self.heartbeater.report_soon();
        }
        self.heartbeater.slow_nodes = slow_nodes;
    }

    /// These are all the replicas that `worker` runs.
    pub fn observe(&mut self, worker: u16, replicas: Vec<ReplicaReport>, now: Instant) {
        self.heartbeater.observe(worker, replicas, now);
        self.tick(now);
    }

    /// What to add to this node's answer to a status request from now on. The agent never reads it.
    pub fn set_console_metrics(&mut self, console_metrics: Bytes) {
        self.console_metrics = console_metrics;
    }

    /// A replica is damaged and has been stopped. It stays in the view, and so keeps its data, until
    /// the planner sees that its group can do without it.
    pub fn lose(&mut self, group: GroupId, replica: ReplicaId) {
        self.heartbeater.lost.push((group, replica));
        self.heartbeater.report_soon();
    }

    /// The process is about to exit, so other nodes should be preferred as leaders.
    pub fn drain(&mut self, now: Instant) {
        self.heartbeater.draining = true;
        self.heartbeater.report_soon();
        self.tick(now);
    }

    /// The machine is shutting down, and the node's evidence will go with it. If the map will not vouch
    /// for its seal, it asks for a ticket.
    pub fn prepare_reboot(&mut self, now: Instant) {
        let record = self.local_map_store.record();
        if record.map.as_ref().is_some_and(|it| it.members.len() > 1) && !runs::is_witnessed(record)
        {
            self.reboot_tickets.ask(now);
            self.tick(now);
        }
    }

    /// Whether a ticket has been asked for, and has yet to come.
    pub fn awaits_ticket(&self) -> bool {
        self.reboot_tickets.is_asking()
    }

    /// The ticket that has come.
    pub fn ticket(&self) -> Option<RebootTicket> {
        self.reboot_tickets.ticket()
    }

    /// This node leads the map's group, whose rows answer [`map_query`](crate::map_query).
    pub fn elected(&mut self, rows: Vec<Row>, now: Instant) -> Result<(), Malformed> {
        let cached =
            self.local_map_store.published().expect("only a view can have started the replica");
        self.planner = Some(Planner::new(rows, cached, self.tuning.clone(), now)?);
        Ok(())
    }

    /// This node no longer leads the map's group, so its planner is dropped.
    pub fn deposed(&mut self) {
        self.planner = None;
    }

    /// The next entry to propose to the map's group. Entries count from 1 in each leadership.
    pub fn take_batch(&mut self) -> Option<Bytes> {
        self.planner.as_mut()?.take_batch()
    }

    /// The entries from [`Agent::take_batch`] have committed, up to and including this one.
    pub fn committed(&mut self, batch: u64, now: Instant) {
        if let Some(planner) = &mut self.planner {
            planner.committed(batch, now, &mut self.out);
        }
        self.tick(now);
    }

    /// Does what is due. It is cheap when nothing is.
    pub fn tick(&mut self, now: Instant) {
        loop {
            self.tick_parts(now);
            let Some(message) = self.out.to_self.pop_front() else { return };
            self.dispatch(self.out.me.id, message, now);
        }
    }

    /// When [`Agent::tick`] is next needed.
    pub fn deadline(&self) -> Instant {
        if let Some(relocation) = &self.relocation {
            return relocation.deadline();
        }
        let reports = self.local_map_store.record().map.is_some();
        let deadlines = [
            self.local_map_store.deadline(),
            self.needs_greeting().then(|| self.discovery.deadline()),
            reports.then(|| self.heartbeater.deadline()),
            self.run_recorder.deadline(&self.local_map_store),
            self.reboot_tickets.deadline(),
            self.status_requests.deadline(),
            self.user_confirmations.deadline(),
            self.users_checks.deadline(),
            self.local_map_store.published().and(self.recoveries.trust.deadline()),
            self.redundancy.deadline(self.local_map_store.published().map(Arc::as_ref)),
            self.bootstrap.as_ref().map(Bootstrap::deadline),
            self.planner.as_ref().map(Planner::deadline),
            self.exit_at.filter(|_| !self.stopped),
        ];
        deadlines.into_iter().flatten().min().expect("a node greets, reports or asks")
    }

    /// Checks that the agent's parts agree with each other. The simulator calls it after every
    /// turn.
    pub fn verify(&self) -> Consistency {
        verify!(self.out.to_self.is_empty(), "the agent has left a message to itself unread");
        let has_map = self.local_map_store.record().map.is_some();
        verify!(!has_map || self.bootstrap.is_none(), "a member is forming another cluster");
        verify!(has_map || self.planner.is_none(), "a node without a map runs a planner");
        self.local_map_store.verify()?;
        self.planner.as_ref().map_or(Ok(()), Planner::verify)
    }

    /// Says why the node runs under a temporary name, if it does. It then joins no cluster.
    fn reason_to_wait(&self) -> Option<&str> {
        let relocating = self.relocation.as_ref().map(|it| it.refusal().unwrap_or(RELOCATING));
        relocating.or(self.redundancy.is_unusable().then_some(UNUSABLE))
    }

    /// Whether discovery must run, because the node has no map or cannot find the planner.
    fn needs_greeting(&self) -> bool {
        self.reason_to_wait().is_none()
            && (self.local_map_store.record().map.is_none() || self.heartbeater.has_lost_planner())
    }

    fn tick_parts(&mut self, now: Instant) {
        if let Some(relocation) = &mut self.relocation {
            return relocation.tick(now, &mut self.out);
        }
        self.redundancy.tick(self.local_map_store.published().map(Arc::as_ref), now, &mut self.out);
        let outcome = self.bootstrap.as_mut().and_then(|init| init.tick(now, &mut self.out));
        self.conclude_init(outcome, now);
        self.local_map_store.tick(now, &mut self.out);
        self.heartbeater.is_run_unrecorded = self.run_recorder.is_awaited();
        self.heartbeater.tick(self.local_map_store.record(), now, &mut self.out);
        self.run_recorder.tick(&mut self.local_map_store, &self.heartbeater, now, &mut self.out);
        self.reboot_tickets.tick(self.local_map_store.record().map.as_deref(), now, &mut self.out);
        if self.needs_greeting() {
            self.discovery.tick(self.local_map_store.record(), now, &mut self.out);
        }
        if let Some(planner) = &mut self.planner {
            planner.tick(now, &mut self.out);
        }
        if let Some(map) = &self.local_map_store.record().map {
            self.user_confirmations.tick(map, now, &mut self.out);
            // A disk is trusted only while replicas wait, and otherwise the request has no effect.
            let is_waiting = self.heartbeater.count(Participation::Waiting) > 0;
            let is_harmless = |request: &AdminRequest| {
                matches!(request, AdminRequest::TrustDisk { .. }) && !is_waiting
            };
            for (ticket, request) in self.users_checks.tick(map, is_harmless, now, &mut self.out) {
                self.admin(ticket, request, now);
            }
        }
        if let Some(map) = self.local_map_store.published() {
            self.status_requests.tick(map, now, &mut self.out);
            self.recoveries.trust.tick(map, &mut self.heartbeater, now, &mut self.out);
            if local_map_store::has_left(map, self.out.me.id) {
                self.exit_at.get_or_insert(now + EXIT_DELAY);
            }
        }
        let is_due = self.exit_at.is_some_and(|at| now >= at);
        if self.local_map_store.record().declared_lost
            && (is_due || self.local_map_store.is_saved())
        {
            self.stop(Stop::DeclaredLost);
        } else if is_due {
            self.stop(self.heartbeater.diverged_group().map_or(Stop::Removed, Stop::Diverged));
        }
    }

    fn stop(&mut self, why: Stop) {
        if !self.stopped {
            self.stopped = true;
            self.out.effects.push(Effect::Stop(why));
        }
    }

    fn dispatch(&mut self, from: NodeId, message: Message, now: Instant) {
        if let Some(relocation) = &mut self.relocation {
            return relocation.receive(from, message, now, &mut self.out);
        }
        match message {
            // Damaged or old files. A node whose files are unusable ignores everything else.
            Message::RedundancyResponse { cluster, redundancy }
                if from == self.out.me.id || self.redundancy.is_unusable() =>
            {
                let is_full = self.heartbeater.disk_full;
                let map = self.local_map_store.published().map(|map| &**map);
                let stop =
                    self.redundancy.answered(cluster, redundancy, is_full, map, &mut self.out);
                if let Some(why) = stop {
                    self.stop(why);
                }
            }
            Message::DeclaredLost { node, .. } if self.redundancy.asks_about(node) => {
                self.stop(Stop::DeclaredLost);
            }
            Message::Invite if self.redundancy.is_unusable() => self.redundancy.invited_by(from),
            _ if self.redundancy.is_unusable() => {}
            Message::RedundancyResponse { .. } => {}
            Message::RoomNeeded => self.redundancy.note_room_needed(),
            Message::RedundancyQuery { address, node, cluster } => {
                let map = self.local_map_store.published();
                if let Some((map, node)) =
                    map.zip(node).filter(|(map, it)| quorum_recovery::is_lost(map, *it))
                {
                    // Its files may hold commits that the recovery lost, so they are the operator's.
                    let (cluster, fenced_in) = (map.cluster, None);
                    self.out.send(from, Message::DeclaredLost { cluster, node, fenced_in });
                } else if let Some(map) = map
                    && redundancy::concerns(map, &address, node, cluster)
                    && !redundancy::is_decommissioned(map, node.unwrap_or(from))
                {
                    self.status_requests.request_redundancy(from);
                }
            }

            // Nodes that have moved, and nodes that are looking for their cluster.
            Message::Moved { .. }
            | Message::Unmoved { .. }
            | Message::Renamed { .. }
            | Message::NameQuery { .. }
            | Message::NameInUse { .. } => {
                relocation::answer(self.local_map_store.record(), from, message, &mut self.out);
            }
            Message::Hello { profile, holds } => self.handle_hello(profile, holds, now),
            Message::Invite => {
                self.discovery.invited_by(from);
                self.heartbeater.end_quiet_period(from, now);
                // A planner that is no member may have joined the lost nodes after a recovery.
                if let Some(map) =
                    self.local_map_store.published().filter(|it| !it.members.contains_key(&from))
                {
                    self.out.offer_map(from, map, now);
                }
            }

            // Forming a cluster.
            Message::BootstrapProbe { attempt, address } => {
                self.answer_bootstrap_probe(from, attempt, address)
            }
            Message::BootstrapProbeResponse { attempt, address, node, peers } => {
                let init = self.bootstrap.as_mut().filter(|init| init.attempt() == attempt);
                let outcome =
                    init.and_then(|it| it.probe_answered(address, node, peers, now, &mut self.out));
                self.conclude_init(outcome, now);
            }
            Message::Claim { claim, replacing } => self.handle_claim(from, claim, replacing, now),
            Message::Claimed { attempt, granted } => {
                if let Some(init) = self.bootstrap.as_mut().filter(|init| init.attempt() == attempt)
                {
                    init.claimed(from, granted, now, &self.out);
                }
            }

            // New maps, and the planner's answers to reports.
            Message::Map(map) if self.is_rival(&map) => self.note_rival(from),
            Message::Founded(map) | Message::Map(map) => self.consider_map(map, now),
            Message::Changes { cluster, deltas, quiet_period } => {
                self.apply_deltas(from, cluster, &deltas, quiet_period, now)
            }
            Message::OldDisk { incarnation } if incarnation == self.heartbeater.incarnation => {
                coverage::reached("placement: the planner knows that this disk is old");
                self.stop(Stop::OldDisk(None));
            }
            Message::OldDisk { .. } => {}

            // The map's record of each node's runs.
            Message::RecordRun(request) => {
                if let Some(planner) = &mut self.planner {
                    planner.record_run(from, &request);
                }
            }
            Message::Ticket(message) => {
                if self.local_map_store.published().is_some_and(|it| it.members.contains_key(&from))
                {
                    self.reboot_tickets.receive(from, message, &mut self.rng, &mut self.out);
                }
            }
            Message::RunRecorded { run, has_predecessor } => {
                let store = &mut self.local_map_store;
                self.run_recorder.recorded(run, has_predecessor, store, now, &mut self.out);
            }
            Message::RunRefused { run } => {
                // Damaged files wait to be replaced already, and may be the last copies of their shards.
                if self.run_recorder.refused(run) && !self.heartbeater.disk_damaged {
                    self.stop(Stop::OldDisk(None));
                }
            }

            // Whether a change to the users has reached every node.
            Message::UsersQuery => {
                let store = &self.local_map_store;
                if let Some((newest, saved)) = store.record().map.as_ref().zip(store.published()) {
                    let response = Message::UsersResponse {
                        cluster: newest.cluster,
                        enforced: newest.users.edition,
                        saved: saved.users.edition,
                        leads: self.heartbeater.led_groups(),
                        is_in_doubt: self.heartbeater.doubt() >= Some(DiskDoubt::Moved),
                    };
                    self.out.send(from, response);
                }
            }
            Message::UsersResponse { cluster, enforced, saved, leads, is_in_doubt } => {
                if self.local_map_store.published().is_some_and(|map| map.cluster == cluster) {
                    self.user_confirmations.note_saved(from, saved, now);
                    self.user_confirmations.note_enforced(enforced, &leads);
                    self.users_checks.note_enforced(from, enforced, is_in_doubt);
                }
            }

            // Status, and loss-of-quorum recovery.
            Message::StatusRequest { call } => {
                self.heartbeater.mark_silent_workers(self.tuning.stall_timeout, now);
                if let Some(report) =
                    self.heartbeater.report(self.local_map_store.record(), &self.out.me)
                {
                    let console_metrics = self.console_metrics.clone();
                    self.out.send(from, Message::StatusResponse { call, report, console_metrics });
                }
            }
            Message::StatusResponse { call, report, console_metrics } => {
                self.recoveries.record_response(call, &report);
                self.status_requests.record_response(call, report, console_metrics, now);
            }
            Message::Inspected { run, group, result } => {
                self.recoveries.inspected(run, group, result);
            }
            Message::GivenUp { run, attempts } => self.recoveries.given_up(run, &attempts),
            Message::KnownCommits { run, intents } => self.recoveries.known_commits(run, intents),
            Message::Recover(plan) => self.apply_recovery_plan(plan, now),
            Message::Fence { run, ref nodes } => {
                if self.local_map_store.fence(nodes, now, &mut self.out) {
                    self.out.send(from, Message::Fenced { run, nodes: nodes.clone() });
                }
                if let Some(planner) = &mut self.planner {
                    planner.receive(message, now, &mut self.out);
                }
            }
            Message::Fenced { run, nodes } => self.recoveries.trust.note_fenced(run, from, &nodes),
            Message::DeclaredLost { cluster, node, fenced_in } => {
                let held = self.local_map_store.record().map.as_ref();
                // A newcomer is a member before it has the map, and is never sent one once it is lost.
                if node == self.out.me.id && held.is_none_or(|map| map.cluster == cluster) {
                    self.accept_declared_lost(cluster, fenced_in.as_ref(), now);
                }
            }
            Message::Started
            | Message::Inspect { .. }
            | Message::GiveUp { .. }
            | Message::CommitsQuery { .. } => {}

            // Requests for the planner, which are dropped unless it runs here.
            Message::NodeReport(_)
            | Message::ForwardJoin { .. }
            | Message::Decommission { .. }
            | Message::ProposeUsers { .. } => {
                if let Some(planner) = &mut self.planner {
                    planner.receive(message, now, &mut self.out);
                }
            }
        }
    }

    /// Answers discovery: a new node is proposed to the planner, and a member is sent a newer map.
    fn handle_hello(&mut self, profile: Profile, holds: Option<(ClusterId, u64)>, now: Instant) {
        let Some(map) = self.local_map_store.published() else {
            return self.discovery.greeted_by(profile.peer, now);
        };
        match holds {
            Some((cluster, version)) if cluster != map.cluster || version == map.version => {}
            // It may have joined by an edit that no other node has saved, which a recovery must not lose.
            Some((_, version)) if version > map.version => {
                let holds = Some((map.cluster, map.version));
                self.out.send(profile.id, Message::Hello { profile: self.out.me.clone(), holds });
            }
            None if !map.members.contains_key(&profile.id) => {
                self.decommissions.restart_wait(&profile.client, map);
                let forward_join = Message::ForwardJoin { cluster: map.cluster, profile };
                self.heartbeater.send_to_planner(map, forward_join, &mut self.out);
            }
            _ => self.out.offer_map(profile.id, map, now),
        }
    }

    /// Whether this map of the cluster and the one that this node holds have each been through a recovery
    /// that the other has not.
    fn is_rival(&self, offered: &ShardMap) -> bool {
        self.local_map_store.record().map.as_ref().is_some_and(|held| {
            held.cluster == offered.cluster
                && !held.lineage.includes(offered.lineage.current())
                && !offered.lineage.includes(held.lineage.current())
        })
    }

    /// A node stops once most of its map's group are rivals, since its own history cannot then go on.
    fn note_rival(&mut self, node: NodeId) {
        let held = self.local_map_store.published();
        let Some(held) = held.filter(|map| map.members.contains_key(&node)) else { return };
        if self.rivals.insert(node) {
            coverage::reached("placement: two histories meet");
            self.out.effects.push(Effect::Event(Event::OtherHistory { node }));
        }
        let holders = held.nodes_of(GroupId::MAP);
        if 2 * holders.iter().filter(|it| self.rivals.contains(it)).count() > holders.len() {
            self.stop(Stop::OtherHistory);
        }
    }

    /// Adopts a map that another node has sent, if this node may believe it.
    fn consider_map(&mut self, map: Arc<ShardMap>, now: Instant) {
        let (me, record) = (self.out.me.id, self.local_map_store.record());
        match &record.map {
            Some(held) if held.cluster != map.cluster || held.version >= map.version => {}
            Some(held) if held.shards != map.shards => {}
            Some(held) if !map.lineage.includes(held.lineage.current()) => {}
            _ if !map.is_sound() => {}
            Some(_) => self.adopt(map, now),
            None if !map.members.contains_key(&me) => {}
            None if record.claimed_by() == Some(map.cluster) => self.adopt(map, now),
            // Its initiator may have lost its disk, and another `init` have taken over since.
            None if map.version == ShardMap::FIRST_VERSION => {}
            None if map.replicas_on(me).any(|(_, replica)| replica.generation() == 0) => {
                coverage::reached("placement: an initiator has forgotten its claim");
                self.stop(Stop::OldDisk(None));
            }
            None => self.adopt(map, now),
        }
    }

    /// Takes the planner's answer to a report.
    fn apply_deltas(
        &mut self,
        from: NodeId,
        cluster: ClusterId,
        deltas: &[Arc<Delta>],
        quiet_period: Duration,
        now: Instant,
    ) {
        let held = self.local_map_store.record().map.as_ref();
        let Some(held) = held.filter(|map| map.cluster == cluster) else { return };
        self.heartbeater.answered_by(from, now + quiet_period);
        let mut map = held.clone();
        for delta in deltas {
            if delta.base == map.stamp && delta.version > map.version {
                Arc::make_mut(&mut map).apply(delta);
            }
        }
        self.consider_map(map, now);
    }

    fn adopt(&mut self, map: Arc<ShardMap>, now: Instant) {
        self.conclude_init(Some(Outcome::Refused(bootstrap::ALREADY_FORMED.into())), now);
        let role = map.members.get(&self.out.me.id).map(|me| me.role);
        if role == Some(Role::Lost) || self.local_map_store.record().declared_lost {
            self.accept_declared_lost(map.cluster, None, now);
        } else if role == Some(Role::Fenced) {
            self.stop(Stop::Fenced(map.cluster));
        } else if role.is_some() {
            self.local_map_store.adopt(map, now, &mut self.out);
        } else {
            coverage::reached("placement: a forgotten node returns");
            self.stop(self.diverged_group(&map).map_or(Stop::OldDisk(None), Stop::Diverged));
        }
    }

    /// A group that has gone on without something that this node's replica may have committed.
    fn diverged_group(&self, map: &ShardMap) -> Option<GroupId> {
        let is_left_out = |found: &&RecoveredReplica| {
            let assignment = map.groups.get(&found.group).filter(|_| found.group != GroupId::MAP);
            assignment.is_some_and(|it| found.has_diverged_at(&it.cuts))
        };
        self.replicas_at_start.iter().find(is_left_out).map(|found| found.group)
    }
}
