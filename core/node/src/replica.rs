//! One replica: a Raft group, and the [`LeaderState`] that it runs while it leads.

mod leader_transfer;
mod quorum_recovery;

use std::{sync::Arc, time::Duration};

use tallyport_model::{
    Address, Endpoint, GroupId, Instant, Message, NodeId, ReplicaId,
    activity::{self, Scope},
    consistency::Consistency,
    coverage,
    disk::{DiskCompletion, DiskCondition, DiskUsage},
    placement::{Assignment, LeaderStatus, Participation, StallCause},
    protocol::{LeaderAck, ToCoordinator, ToShard},
    replication,
};
use tallyport_replication::{Effect as RaftEffect, Group, Report as RaftReport};
use tallyport_shard as shard;

use self::{
    leader_transfer::{OutgoingTransfer, WarmUp},
    quorum_recovery::Inspector,
};
use crate::{
    Effect, QuickLoad, ReplicaState, Stop,
    context::WorkerContext,
    leader_state::LeaderState,
    router::Router,
    watchdog::{Sample, Step, Watchdog},
};

pub(crate) struct Replica {
    group: GroupId,
    raft: Group,
    leader_state: LeaderState,
    assignment: Arc<Assignment>,
    /// What arrived between winning an election and being ready to serve.
    held: Vec<(Address, ToShard)>,
    outgoing_transfer: Option<OutgoingTransfer>,
    warm_up: Option<WarmUp>,
    watchdog: Watchdog,
    stall: Option<StallCause>,
    inspector: Option<Box<Inspector>>,
}

impl Replica {
    pub fn new(group: GroupId, raft: Group, assignment: Arc<Assignment>) -> Replica {
        let leader_state = LeaderState::new(group, raft.replica());
        let (held, outgoing_transfer, warm_up, watchdog, stall) = Default::default();
        let mut replica = Replica {
            group,
            raft,
            leader_state,
            assignment,
            held,
            outgoing_transfer,
            warm_up,
            watchdog,
            stall,
            inspector: None,
        };
        replica.rebuild_if_chosen();
        replica.aim();
        replica
    }

    pub fn id(&self) -> ReplicaId {
        self.raft.replica()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.raft.leader().map(ReplicaId::node)
    }

    /// Names this replica in the log if the thread fails before the scope ends.
    #[inline]
    fn enter(&self) -> Scope {
        activity::enter_replica(self.group, self.raft.committed())
    }

    fn has_won(&self) -> bool {
        self.raft.leader() == Some(self.id())
    }

    /// Whether what arrives is worth holding until the leader state opens.
    fn expects_to_lead(&self) -> bool {
        self.has_won() || self.warm_up.is_some() && self.raft.is_about_to_lead()
    }

    pub fn has_cache(&self) -> bool {
        self.leads_shard() || self.warm_up.is_some()
    }

    fn leads_shard(&self) -> bool {
        self.leader_state.leader().is_some()
    }

    /// Returns whether anything changed.
    pub fn reassign(&mut self, assignment: &Arc<Assignment>) -> bool {
        let changed = self.assignment != *assignment;
        if changed {
            self.assignment = assignment.clone();
            self.rebuild_if_chosen();
            self.aim();
        }
        changed
    }

    /// Gives the group its target, unless the group has already moved past our copy of the map: a
    /// leader must not bring back replicas that have been dropped.
    fn aim(&mut self) {
        let target = &self.assignment.target;
        self.raft.defer_promotion(self.assignment.defers_promotion);
        if self.assignment.is_behind(&self.raft.report().membership) {
            coverage::reached("a replica is ahead of its node's map");
            self.raft.set_target(&[], None);
        } else {
            self.raft.set_target(target, target.first().copied());
        }
    }

    pub fn set_disk_full(&mut self, full: bool) {
        self.raft.set_disk_full(full);
    }

    pub fn set_spare_reserve(&mut self, spare: bool) {
        self.raft.set_spare_reserve(spare);
    }

    pub fn set_disk_usage(&mut self, usage: &DiskUsage) {
        self.raft.set_stored_bytes(usage.size_of(self.group));
    }

    pub fn set_slow_nodes(&mut self, nodes: &[NodeId]) {
        self.raft.set_slow_nodes(nodes);
    }

    pub fn note_exit(&mut self, node: NodeId, turn: usize) {
        self.raft.note_exit(node, turn);
    }

    pub fn set_memory(&mut self, bytes: usize) {
        self.leader_state.set_memory(bytes);
    }

    pub fn set_log_memory(&mut self, bytes: usize, tuning: &crate::Tuning) {
        self.raft.set_memory(bytes, &tuning.replication);
    }

    pub fn constrain_log(&mut self, share: Option<usize>) {
        self.raft.constrain(share);
    }

    pub fn log_memory(&self) -> usize {
        self.raft.memory()
    }

    pub fn resign(&mut self) {
        self.raft.resign();
    }

    /// Whether it leads, and another voter could do so instead.
    pub fn could_transfer(&self) -> bool {
        let successor = |report: RaftReport| {
            let voters = report.membership.voters;
            report.caught_up.iter().any(|other| *other != self.id() && voters.contains(other))
        };
        self.has_won() && successor(self.raft.report())
    }

    pub fn trust_disk(&mut self) {
        self.raft.trust_disk();
    }

    pub fn is_diverged(&self) -> bool {
        self.raft.participation() == Participation::Diverged
    }

    pub fn leader_ack(&self) -> Option<LeaderAck> {
        self.raft.leader_ack()
    }

    pub fn replicate(&mut self, from: NodeId, message: replication::Message) {
        let _activity = self.enter();
        self.raft.receive(from, message);
    }

    pub fn disk_done(&mut self, replica: ReplicaId, done: DiskCompletion, ctx: &mut WorkerContext) {
        let _activity = self.enter();
        match done {
            done if replica == self.id() && self.is_for_inspector(&done) => {
                self.continue_inspection(done, ctx);
            }
            DiskCompletion::Loaded { load, rows } if replica == self.id() => {
                self.leader_state.loaded(load, rows, ctx);
            }
            DiskCompletion::Loaded { .. } => {}
            DiskCompletion::SnapshotOpened { snapshot, .. }
                if replica == self.id() && self.leader_state.view_opened(snapshot) => {}
            done => self.raft.disk_done(replica, done),
        }
    }

    pub fn serve(&mut self, from: Address, mut message: ToShard, ctx: &mut WorkerContext) {
        let _activity = self.enter();
        // Replicas that cannot write at all cannot keep a leader either, so they speak for themselves.
        if self.raft.is_full()
            && matches!(message, ToShard::LeaderPing | ToShard::Prepare { .. } | ToShard::Decide(_))
            && (self.has_won() || self.leader().is_none())
        {
            let warning = Message::Coordinator(ToCoordinator::DiskFull);
            ctx.router.send(Endpoint::Group(self.group), from, warning);
        }
        self.note_caller(from);
        if let Some(leader) = self.leader_state.leader_mut() {
            if let Some(leader_ack) = message.leader_ack() {
                leader_ack.take_if(|leader_ack| !self.raft.is_confirmed_by(*leader_ack));
            }
            if ctx.step_limiter.admits(&message, ctx.router.now()) {
                leader.receive(from, message, &mut ctx.router.clock);
            } else if !matches!(message, ToShard::Read { .. }) {
                leader.refuse_as_busy(from, message, &mut ctx.router.clock);
            }
        } else if !self.expects_to_lead() {
            turn_away(self.group, self.leader(), from, message, &mut ctx.router);
        } else if self.held.len() < ctx.tuning.max_held {
            self.held.push((from, message));
        } else {
            coverage::reached("too many messages waited for a new leader");
        }
    }

    /// The start of a turn: runs timers, and acts on what has arrived.
    pub fn wake(&mut self, ctx: &mut WorkerContext) {
        let _activity = self.enter();
        let now = ctx.router.now();
        // An election comes first, so that a new leader is aimed before it moves any replica.
        self.relay_raft(ctx);
        self.raft.turn(now);
        self.relay_raft(ctx);
        self.prepare_transferee(ctx);
        self.warm_up(ctx);
        self.replay_recovered_commits(ctx);
        if let Some(leader) = self.leader_state.leader_mut() {
            leader.refuse_writes(self.raft.is_full());
            if leader.deadline().is_some_and(|due| due <= now) {
                leader.tick(&mut ctx.router.clock);
            }
        }
        if !self.held.is_empty() && (self.leader_state.is_open() || !self.expects_to_lead()) {
            coverage::reached("messages waited for a new leader");
            for (from, message) in std::mem::take(&mut self.held) {
                self.serve(from, message, ctx);
            }
        }
    }

    pub fn relay(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        let _activity = self.enter();
        self.leader_state.relay(ctx, quick_load);
    }

    /// The end of a turn: makes one log entry and one confirmation round of all that it did.
    pub fn flush(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        let _activity = self.enter();
        if !self.leader_state.is_open() {
            return;
        }
        let now = ctx.router.now();
        if self.raft.can_propose() {
            let is_last = self.is_ready_to_transfer();
            if let Some(leader) = self.leader_state.leader_mut().filter(|_| is_last) {
                leader.lower_max_read_ts(&ctx.router.clock);
            }
            if let Some(batch) = self.leader_state.take_batch(ctx) {
                ctx.router.counters.entries += 1;
                ctx.router.counters.entry_bytes += batch.len() as u64;
                self.raft.propose(batch);
            }
            if is_last {
                self.raft.start_leader_transfer();
            }
        }
        if self.raft.can_confirm()
            && self.leader_state.leader_mut().is_some_and(|leader| leader.take_round())
        {
            self.raft.confirm(now);
        }
        self.relay_raft(ctx);
        self.relay(ctx, quick_load);
    }

    fn relay_raft(&mut self, ctx: &mut WorkerContext) {
        let endpoint = Endpoint::Group(self.group);
        let (mut elected, mut deposed) = (false, false);
        for effect in self.raft.effects() {
            match effect {
                RaftEffect::Send { to, message } => {
                    let to = Address { node: to, endpoint };
                    ctx.router.send(endpoint, to, Message::Replication(message));
                }
                RaftEffect::Disk(request) => {
                    ctx.load_meter.note_disk_request(&request, ctx.router.now());
                    ctx.router.emit(Effect::Disk(request));
                }
                RaftEffect::Event(event) => ctx.router.record(event),
                RaftEffect::Elected => {
                    elected = true;
                    self.leader_state.elected(ctx);
                }
                RaftEffect::ElectedAfterWarmUp(entries) => {
                    elected = true;
                    self.leader_state.succeeded(entries, ctx);
                }
                RaftEffect::Deposed => {
                    deposed = true;
                    self.leader_state.deposed(ctx);
                }
                RaftEffect::Committed(count) => self.leader_state.committed(count, ctx),
                RaftEffect::Stored(count) => {
                    if let Some(leader) = self.leader_state.leader_mut() {
                        leader.stored(count);
                    }
                }
                RaftEffect::Confirmed(count) => {
                    if let Some(leader) = self.leader_state.leader_mut() {
                        leader.confirmed(count);
                    }
                }
                RaftEffect::OldDisk => {
                    // If the disk already waits to be replaced, only this replica stops.
                    if ctx.disk_condition == DiskCondition::Sound {
                        ctx.router.emit(Effect::Stop(Stop::OldDisk(Some(self.group))));
                    }
                }
            }
        }
        if deposed {
            self.begin_transfer(ctx);
        }
        if elected {
            self.warm_up = None;
            (self.watchdog, self.stall) = Default::default();
            self.aim();
        }
    }

    pub fn deadline(&self) -> Instant {
        let own = self.leader_state.deadline().or(self.next_warmup_batch());
        own.into_iter().fold(self.raft.deadline(), Instant::min)
    }

    /// Ends the replica, and leaves its disk as it is.
    pub fn stop(mut self, ctx: &mut WorkerContext) {
        self.leader_state.deposed(ctx);
    }

    /// Brings up to date whether this leader is stalled.
    pub fn check_progress(&mut self, timeout: Duration, now: Instant) {
        if !self.leader_state.is_open() {
            return;
        }
        let RaftReport { committed, last_index, .. } = self.raft.report();
        let shard = self.leader_state.leader().map(|leader| leader.report(now)).unwrap_or_default();
        let shard::Counters { prepares, commits, failed_writes, shed_writes, .. } = shard.counters;
        let sample = Sample {
            commit_index: committed,
            has_uncommitted: last_index > committed || shard.has_unproposed,
            evaluated_writes: prepares + commits + failed_writes,
            shed_writes,
            has_parked_writes: shard.parked_writes > 0,
        };
        self.watchdog.observe(sample, now);
        // Coordinators send a full shard no writes, so its leader would see no demand.
        self.stall = match self.leads_shard() && self.raft.is_full() {
            true => Some(StallCause::DiskFull),
            false => self.watchdog.stalled_step(timeout).map(|step| self.diagnose(step, timeout)),
        };
    }

    fn diagnose(&self, stalled: Step, timeout: Duration) -> StallCause {
        let (log_wait, engine_wait) = self.raft.disk_waits();
        match stalled {
            _ if self.raft.is_full() => StallCause::DiskFull,
            Step::Replicate if log_wait >= timeout / 2 => StallCause::LogWrite,
            Step::Replicate if engine_wait >= timeout / 2 && !self.raft.is_keeping_up() => {
                StallCause::EngineWrite
            }
            Step::Replicate => StallCause::Replication,
            Step::Evaluate if self.leader_state.is_loading() => StallCause::EngineRead,
            Step::Evaluate => StallCause::Unknown,
        }
    }

    pub fn verify(&self, now: Instant) -> Consistency {
        self.raft.verify().map_err(|fault| format!("the replica of {:?}: {fault}", self.group))?;
        let Some(leader) = self.leader_state.leader() else { return Ok(()) };
        leader.verify(now).map_err(|fault| format!("the leader of {:?}: {fault}", self.group))
    }

    pub fn state(&self, now: Instant) -> ReplicaState {
        let shard = self.leader_state.leader().map(|leader| leader.report(now));
        let leading = self.leader_state.is_open().then(|| {
            let RaftReport { term, membership, caught_up, .. } = self.raft.report();
            let stall = self.stall;
            let mut leading =
                LeaderStatus { term, membership, caught_up, stall, ..LeaderStatus::default() };
            if let Some(shard) = &shard {
                let shard::Counters { prepares, commits, reads, .. } = shard.counters;
                leading.requests = prepares + commits + reads;
                leading.open_intents = shard.open_intents as u64;
                leading.oldest_intent = shard.oldest_intent;
            }
            leading
        });
        let knows_leader = self.leader().is_some();
        ReplicaState {
            group: self.group,
            replica: self.id(),
            knows_leader,
            participation: self.raft.participation(),
            leading,
            shard,
        }
    }
}

/// Answers a message that reached a node which does not lead `shard`.
pub(crate) fn turn_away(
    shard: GroupId,
    leader: Option<NodeId>,
    from: Address,
    message: ToShard,
    router: &mut Router,
) {
    let here = Endpoint::Group(shard);
    router.send(here, from, Message::Coordinator(ToCoordinator::NotLeading { leader }));

    // A coordinator sends again at once, but a shard only after a timeout, with keys held meanwhile.
    // The copy comes from `here`, so it is not passed on a second time.
    let from_another_shard = matches!(from.endpoint, Endpoint::Group(_)) && from.endpoint != here;
    if from_another_shard && let Some(node) = leader {
        router.send(here, Address { node, endpoint: here }, Message::Shard(message));
    }
}
