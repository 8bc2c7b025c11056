//! One node's part in placement.
//!
//! The agent owns the parts, and runs their timers. Its submodules hold no state.
//!
//! | module | subject |
//! |---|---|
//! | `messages`, `requests` | which part takes each message, and each request of an operator |
//! | `maps` | which maps the node believes |
//! | `forming` | the node's part in `init` |

mod forming;
mod maps;
mod messages;
mod requests;

use std::{collections::BTreeSet, sync::Arc, vec::Drain};

use bytes::Bytes;
use fastrand::Rng;
use tallyport_model::{
    GroupId, Instant, NodeId, ReplicaId,
    codec::Malformed,
    consistency::Consistency,
    disk::{DiskCondition, DiskUsage, Recovered, RecoveredReplica},
    health::{Slowness, Waits},
    last_run::RebootTicket,
    placement::{AdminRequest, Message, Participation, ReplicaReport},
    request::Ticket,
    rows::Row,
    verify,
    wall_time::Kernel,
};

use crate::{
    Effect, Identity, Stop, Tuning,
    decommission::Decommissions,
    heartbeater::Heartbeater,
    limits::agent::EXIT_DELAY,
    local_map_store::{self, LocalMapStore, Record},
    outbox::Outbox,
    planner::Planner,
    quorum_recovery::{Recoveries, Trust},
    settings::SettingChanges,
    startup::{
        bootstrap::Bootstrap,
        discovery::Discovery,
        reboot_tickets::RebootTickets,
        redundancy::RedundancyCheck,
        relocation::Relocation,
        runs::{self, RunRecorder},
    },
    status::{readiness::ReadinessCheck, requests::StatusRequests},
    user_confirmations::UserConfirmations,
    users_check::UsersChecks,
};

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
    kernel: Kernel,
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
    setting_changes: SettingChanges,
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
    has_learners: bool,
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
        heartbeater.release = identity.release;
        let run_recorder = RunRecorder::new(heartbeater.incarnation, &record, disk, &mut out);
        let word = Trust::inherited_word(&record, disk);
        let mut agent = Agent {
            run_recorder,
            kernel: identity.kernel,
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
                ReadinessCheck::new(node, disk.replicas.is_empty() || tuning.is_newcomer, &tuning),
                rng.u64(..),
                now,
            ),
            recoveries: Recoveries::new(Trust::new(disk, word, &tuning, rng.fork(), now)),
            decommissions: Decommissions::new(tuning.report_interval * 2),
            setting_changes: SettingChanges::default(),
            user_confirmations: UserConfirmations::default(),
            users_checks: UsersChecks::default(),
            console_metrics: Bytes::new(),
            bootstrap: None,
            init_ticket: None,
            planner: None,
            replicas_at_start: disk.replicas.clone(),
            rivals: BTreeSet::new(),
            has_learners: false,
            exit_at: None,
            stopped: false,
            tuning,
            rng,
            out,
        };
        agent.local_map_store.raise_version(disk.node.as_deref(), now, &mut agent.out);
        agent.check_not_lost(now);
        Ok(agent)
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

    /// This node has been heard to go by older users, so it is sent the map if it is a member.
    pub fn update_users_of(&mut self, node: NodeId, now: Instant) {
        let map = self.local_map_store.published();
        if let Some(map) = map.filter(|map| map.members.contains_key(&node)) {
            self.out.offer_map(node, map, now);
        }
    }

    /// This node knows of a split that the map lacks, so it is asked for its own.
    pub fn ask_for_map(&mut self, node: NodeId) {
        if let Some(map) = &self.local_map_store.record().map {
            let holds = Some((map.cluster, map.version));
            self.out.send(node, Message::Hello { profile: self.out.me.clone(), holds });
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

    /// Notes whether the disk has stopped answering reads, so that the planner gives it no replicas.
    pub fn set_reads_hang(&mut self, hang: bool) {
        self.heartbeater.reads_hang = hang;
    }

    /// Notes the disk's free space and the size of each replica, for the next report.
    pub fn set_disk_usage(&mut self, usage: Arc<DiskUsage>) {
        self.heartbeater.disk_usage = Some(usage);
    }

    /// These peers are up, but this node reaches them only through a relay.
    pub fn set_broken_links(&mut self, peers: Vec<NodeId>) {
        self.heartbeater.broken_links = peers;
    }

    /// This node has lately dropped so many frames that it was to relay.
    pub fn set_dropped_frames(&mut self, count: u64) {
        self.heartbeater.dropped_frames = count;
    }

    /// Takes the latest list from the node's [`SlowNodeDetector`](crate::slow_nodes::SlowNodeDetector).
    pub fn set_slow_nodes(&mut self, slow_nodes: Vec<(NodeId, Slowness)>) {
        if slow_nodes.len() != self.heartbeater.slow_nodes.len() {
            self.heartbeater.report_soon();
        }
        self.heartbeater.slow_nodes = slow_nodes;
    }

    /// Notes how long a worker's work has lately waited, for the next report.
    pub fn set_waits(&mut self, worker: u16, waits: Waits, now: Instant) {
        self.heartbeater.waits[usize::from(worker)] = (waits, now);
    }

    /// These are all the replicas that `worker` runs.
    pub fn observe(&mut self, worker: u16, replicas: Vec<ReplicaReport>, now: Instant) {
        self.heartbeater.observe(worker, replicas, now);
        self.tick(now);
    }

    /// Notes whether some replica here has yet to become a voter. Its group's repairs wait for this disk, so
    /// the agent keeps seeing that it works.
    pub fn set_has_learners(&mut self, has_learners: bool) {
        self.has_learners = has_learners;
    }

    /// What to add to this node's answer to a status request from now on. The agent never reads it.
    pub fn set_console_metrics(&mut self, console_metrics: Bytes) {
        self.console_metrics = console_metrics;
    }

    /// Notes the Unix time at which the node's certificate expires, for `status`.
    pub fn set_certificate_expiry(&mut self, time: i64) {
        self.heartbeater.certificate_expires = Some(time);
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

    /// The machine is shutting down, and the node's evidence will go with it. It asks for a ticket, unless
    /// the map will vouch for the seal of all its replicas. The map never does so for one of its own.
    pub fn prepare_reboot(&mut self, now: Instant) {
        let record = self.local_map_store.record();
        let Some(map) = &record.map else { return };
        let mut peers = match runs::is_witnessed(record) {
            true => map.nodes_of(GroupId::MAP),
            false => map.members.keys().copied().collect(),
        };
        if peers.len() > 1 && peers.contains(&self.out.me.id) {
            peers.retain(|&peer| peer != self.out.me.id);
            self.reboot_tickets.ask(peers, now);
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

    /// Whether this node runs the planner.
    pub fn is_planner(&self) -> bool {
        self.planner.is_some()
    }

    /// Tells the planner, if this node runs it, whether the members have named several kernels.
    pub fn note_machines(&mut self, are_several: bool) {
        if let Some(planner) = &mut self.planner {
            planner.note_machines(are_several);
        }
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
        // Only a planner has a use for the answer, and a disk that may be old must not add to its count of syncs.
        let is_accepted = self.heartbeater.is_map_current() && !self.run_recorder.is_awaited();
        if self.has_learners && is_accepted && !self.heartbeater.disk_damaged {
            self.local_map_store.probe(now);
        }
        self.local_map_store.tick(now, &mut self.out);
        self.heartbeater.disk_hangs = self.local_map_store.save_wait(now) >= Slowness::HUNG_AFTER;
        self.heartbeater.is_run_unrecorded = self.run_recorder.is_awaited();
        if let Some(map) = self.local_map_store.published() {
            self.heartbeater.requires = map.cluster_version().required;
        }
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
            if self.recoveries.obstacle(map, now).is_some() {
                self.recoveries.trust.put_off(now);
            }
            self.recoveries.trust.tick(map, &mut self.heartbeater, now, &mut self.out);
            if local_map_store::has_left(map, self.out.me.id) {
                self.exit_at.get_or_insert(now + EXIT_DELAY);
            }
        }
        let word = self.recoveries.trust.stored_word();
        if self.local_map_store.record().notes.word.as_ref() != word {
            self.local_map_store.edit_runs(|_, it| it.word = word.cloned(), now, &mut self.out);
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
}
