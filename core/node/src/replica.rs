//! One replica: a Raft group, joined to the [`LeaderState`] that it runs while it leads.
//!
//! In textbook Raft every replica runs the state machine. Here only the leader does. It evaluates
//! requests and proposes the rows that they change, and its followers just store those rows.

mod leader_state;
mod leader_transfer;
mod outlet;
mod pipelining;
mod quorum_recovery;

use std::{sync::Arc, time::Duration};

use tallyport_model::{
    Address, Endpoint, GroupId, Instant, Message, NodeId, ReplicaId,
    activity::{self, Scope},
    consistency::Consistency,
    coverage,
    disk::{DiskCompletion, DiskCondition},
    placement::{Assignment, LeaderStatus, Participation, StallCause},
    protocol::{Attempt, Confirmation, LeaderAck, ToCoordinator, ToShard},
    records::{RaftRef, ToShardRef},
    replication, verify,
};
use tallyport_replication::{
    Effect as RaftEffect, Group, Need, News, Outlet, Report as RaftReport,
};
use tallyport_shard as shard;

use self::{
    leader_state::LeaderState,
    leader_transfer::{OutgoingTransfer, WarmUp},
    outlet::GroupOutlet,
    pipelining::Pipelining,
    quorum_recovery::{HeldInspection, Inspector},
};
use crate::{
    Effect, QuickLoad, ReplicaState, Stop,
    admission::next_read::Part,
    context::WorkerContext,
    health::watchdog::{CommitPhase, Sample, Watchdog},
    router::Router,
    worker_message::WorkerReport,
};

/// One of a worker's replicas.
pub(crate) struct Replica {
    pub group: GroupId,
    pub raft: Group,
    leader_state: LeaderState,
    /// Where the shard map wants the group to be.
    assignment: Arc<Assignment>,
    /// Whether that has a rebuild, and the last term that it knows. Every message asks.
    has_rebuild: bool,
    last_known_term: u64,
    /// What arrived between winning an election and being ready to serve, and how many shards each
    /// sender knew of.
    pending: Vec<(Address, u16, ToShard)>,
    /// Set while this leader prepares another replica to take over.
    outgoing_transfer: Option<Box<OutgoingTransfer>>,
    /// Set while this follower prepares to take over.
    warm_up: Option<Box<WarmUp>>,
    entry_pipelining: Pipelining,
    round_pipelining: Pipelining,
    watchdog: Watchdog,
    /// The watchdog's last verdict.
    stall: Option<StallCause>,
    held_inspection: Option<Box<HeldInspection>>,
    inspector: Option<Box<Inspector>>,
}

impl Replica {
    pub fn new(group: GroupId, raft: Group, assignment: Arc<Assignment>) -> Replica {
        let mut replica = Replica {
            group,
            leader_state: LeaderState::new(group, raft.replica()),
            raft,
            assignment,
            has_rebuild: false,
            last_known_term: 0,
            pending: Vec::new(),
            outgoing_transfer: None,
            warm_up: None,
            entry_pipelining: Pipelining::default(),
            round_pipelining: Pipelining::default(),
            watchdog: Watchdog::default(),
            stall: None,
            held_inspection: None,
            inspector: None,
        };
        replica.rebuild_if_chosen();
        replica.apply_assignment();
        replica
    }

    pub fn id(&self) -> ReplicaId {
        self.raft.replica()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.raft.leader().map(ReplicaId::node)
    }

    /// What it has the node's coordinators [read](crate::leader_acks) in place of a message.
    pub fn published_ack(&self) -> Option<(GroupId, LeaderAck)> {
        Some((self.group, self.raft.leader_ack()?))
    }

    /// Names this replica in the log if the thread fails before the scope ends.
    #[inline(always)]
    fn enter(&self) -> Scope {
        activity::enter_replica(self.group, self.raft.committed())
    }

    fn has_won(&self) -> bool {
        self.raft.leader() == Some(self.id())
    }

    /// Whether what arrives is worth keeping until the new leader can serve.
    fn expects_to_lead(&self) -> bool {
        self.has_won() || self.warm_up.is_some() && self.raft.is_about_to_lead()
    }

    /// Whether it leads a shard or is about to, and so needs a share of the memory.
    pub fn has_cache(&self) -> bool {
        self.leads_shard() || self.warm_up.is_some() || self.leader_state.is_waiting()
    }

    pub fn is_loading_for(&self, attempt: Attempt) -> bool {
        self.leader_state.leader().is_some_and(|leader| leader.is_loading_for(attempt))
    }

    #[inline]
    pub fn shard_leader(&self) -> Option<&shard::Leader> {
        self.leader_state.leader()
    }

    #[inline]
    fn leads_shard(&self) -> bool {
        self.leader_state.leader().is_some()
    }

    /// Takes the group's assignment from a new map. Returns whether it has changed.
    pub fn reassign(&mut self, assignment: &Arc<Assignment>) -> bool {
        let changed = self.assignment != *assignment;
        if changed {
            self.assignment = assignment.clone();
            self.rebuild_if_chosen();
            self.apply_assignment();
        }
        changed
    }

    /// Gives the group its target, unless the group has already moved past our copy of the map: a
    /// leader must not bring back replicas that have been dropped.
    fn apply_assignment(&mut self) {
        self.has_rebuild = self.assignment.rebuild.is_some();
        self.last_known_term = self.assignment.last_known_term();
        let target = &self.assignment.target;
        self.raft.set_succession(target);
        self.raft.defer_promotion(self.assignment.defers_promotion);
        self.raft.set_target_generation(self.assignment.generation);
        if self.assignment.is_behind(&self.raft.report().membership) {
            coverage::reached("a replica is ahead of its node's map");
            self.raft.set_target(&[], None);
        } else {
            self.raft.set_target(target, target.first().copied());
        }
    }

    /// Tells its leader, if it has one, what a new map asks of it. Returns whether that includes a split.
    pub fn take_orders(&mut self, ctx: &WorkerContext) -> bool {
        let orders = ctx.division.orders_for(self.group);
        if let Some(leader) = self.leader_state.leader_mut() {
            leader.order_splits(orders);
            leader.require_claim(ctx.division.may_have_lost_claim(self.group));
        }
        !orders.is_empty()
    }

    pub fn set_memory(&mut self, bytes: usize) {
        self.leader_state.set_memory(bytes);
    }

    pub fn set_log_memory(&mut self, bytes: usize, burst_bytes: usize, tuning: &crate::Tuning) {
        self.raft.set_memory(bytes, burst_bytes, &tuning.replication);
    }

    /// Whether it leads, and another voter could do so instead.
    pub fn could_transfer(&self) -> bool {
        let successor = |report: RaftReport| {
            let voters = report.membership.voters;
            report.caught_up.iter().any(|other| *other != self.id() && voters.contains(other))
        };
        self.has_won() && successor(self.raft.report())
    }

    pub fn is_diverged(&self) -> bool {
        self.raft.participation() == Participation::Diverged
    }

    #[inline(always)]
    pub fn receive_flat(
        &mut self,
        from: NodeId,
        message: &RaftRef,
        ctx: &mut WorkerContext,
    ) -> Option<Need> {
        let _activity = self.enter();
        match self.may_hear(message.term) {
            true => self.raft.receive_flat(from, message, &mut GroupOutlet(self.group, ctx)),
            false => Some(Need::Nothing),
        }
    }

    /// Writes and accepts a follower's entries. Says whether that spares it a visit.
    #[inline(always)]
    pub fn follow_up(&mut self, ctx: &mut WorkerContext) -> bool {
        let _activity = self.enter();
        self.raft.follow_up(&mut GroupOutlet(self.group, ctx))
    }

    pub fn receive_raft_message(&mut self, from: NodeId, message: replication::Message) {
        let _activity = self.enter();
        if self.may_hear(message.term) {
            self.raft.receive(from, message);
        }
    }

    /// A rebuilt group must overwrite nothing here before the log has been compared with its cut.
    #[inline]
    fn may_hear(&self, term: u64) -> bool {
        term <= self.last_known_term
    }

    /// Gives a completion to the part that asked for it: an inspection, the leader, or else Raft.
    pub fn disk_done(&mut self, replica: ReplicaId, done: DiskCompletion, ctx: &mut WorkerContext) {
        let _activity = self.enter();
        match done {
            done if replica == self.id() && self.is_for_inspector(&done) => {
                self.continue_inspection(done, ctx);
            }
            DiskCompletion::Loaded { load, rows } if replica == self.id() => {
                let led_shard = self.leader_state.leader_mut().is_some();
                self.leader_state.loaded(load, rows, ctx);
                // A push that came later in this turn would abort an attempt whose record is to be replayed.
                // mutant: recover_copy_before_push
                if !led_shard {
                    self.replay_recovered_commits(ctx);
                }
            }
            DiskCompletion::Loaded { .. } => {}
            DiskCompletion::SnapshotOpened { snapshot, .. }
                if replica == self.id() && self.leader_state.view_opened(snapshot) => {}
            done => self.raft.disk_done(replica, done),
        }
    }

    /// As [`Replica::serve`], for a flat message.
    #[inline]
    pub fn serve_ref(
        &mut self,
        from: Address,
        shards: u16,
        request: &mut ToShardRef,
        ctx: &mut WorkerContext,
        quick_load: &mut QuickLoad,
    ) {
        let is_leading =
            self.leads_shard() && !self.awaits_survivors() && self.can_date_commits(ctx);
        if !is_leading || self.raft.is_full() {
            return self.serve_copy(from, shards, request, ctx);
        }
        let _activity = self.enter();
        self.note_caller(from);
        self.give_to_leader(from, shards, request, ctx, quick_load);
    }

    #[cold]
    fn serve_copy(
        &mut self,
        from: Address,
        shards: u16,
        request: &ToShardRef,
        ctx: &mut WorkerContext,
    ) {
        self.serve(from, shards, (*request).to_owned(), ctx);
    }

    #[inline(never)]
    fn give_to_leader(
        &mut self,
        from: Address,
        shards: u16,
        request: &mut ToShardRef,
        ctx: &mut WorkerContext,
        quick_load: &mut QuickLoad,
    ) {
        let (leader, now) = (self.leader_state.leader_mut().expect("it leads"), ctx.router.now());
        if !leader.is_addressee_ref(from, shards, request, now) {
            return;
        }
        if !ctx.step_limiter.admits(request, now) {
            let message = (*request).to_owned();
            if !matches!(message, ToShard::Read { .. }) {
                return leader.refuse_as_busy(from, message, &mut ctx.router.clock);
            }
            return ctx
                .step_limiter
                .turn_away(Part { shard: self.group, from, shards, message }, now);
        }
        if let Some(confirmation) = request.confirmation_mut() {
            let required = match *confirmation {
                Confirmation::FollowerAsked(node) => self.raft.required_ack(node),
                Confirmation::ReadIndex | Confirmation::AckRequired(_) => None,
            };
            *confirmation = required.map_or(Confirmation::ReadIndex, Confirmation::AckRequired);
        }
        self.leader_state.receive(from, request, ctx, quick_load);
    }

    /// Gives a request to the leader. If this replica does not lead, the request is redirected, or
    /// is kept if the replica is about to lead.
    #[inline(never)]
    pub fn serve(&mut self, from: Address, shards: u16, message: ToShard, ctx: &mut WorkerContext) {
        let _activity = self.enter();
        // Replicas that cannot write at all cannot keep a leader either, so they warn the sender
        // themselves.
        if self.raft.is_full()
            && matches!(message, ToShard::LeaderPing | ToShard::Prepare { .. } | ToShard::Decide(_))
            && (self.has_won() || self.leader().is_none())
        {
            let warning = Message::Coordinator(ToCoordinator::DiskFull);
            ctx.router.send(Endpoint::Group(self.group), from, warning);
        }
        // mutant: rebuild_awaits_survivors
        if self.awaits_survivors() {
            return redirect(self.group, None, from, shards, message, &mut ctx.router);
        }
        if self.leader_state.is_child()
            && let ToShard::Split(message) = message
        {
            return self.leader_state.fill(from, *message, !self.raft.is_full(), ctx);
        }
        self.note_caller(from);
        let can_date_commits = self.can_date_commits(ctx);
        if self.leads_shard() && can_date_commits {
            let flat = |mut view: ToShardRef| {
                self.give_to_leader(from, shards, &mut view, ctx, &mut |_, _| None)
            };
            if message.with_view(flat).is_none()
                && let Some(leader) = self.leader_state.leader_mut()
                && leader.is_addressee(from, shards, &message, ctx.router.now())
            {
                leader.receive(from, message, &mut ctx.router.clock);
            }
        } else if !self.expects_to_lead() {
            redirect(self.group, self.leader(), from, shards, message, &mut ctx.router);
        } else if self.pending.len() < ctx.tuning.max_pending_messages {
            self.pending.push((from, shards, message));
        } else {
            coverage::reached("too many messages waited for a new leader");
            // The sender then pings, and sends again as soon as the shard answers. If it heard nothing,
            // it would wait out a timeout, and a Decide may have time for only one more copy.
            redirect(self.group, None, from, shards, message, &mut ctx.router);
        }
    }

    /// A node that has just started, or whose wall clock has just jumped, must first hear the
    /// time from a peer. A shard that needs no other machine does not wait for one.
    #[inline]
    fn can_date_commits(&self, ctx: &WorkerContext) -> bool {
        ctx.router.clock.has_witness() || self.needs_no_witness(ctx)
    }

    #[cold]
    fn needs_no_witness(&self, ctx: &WorkerContext) -> bool {
        ctx.router.clock.witnesses().are_all_on_this_machine()
            || self.raft.report().membership.voters == [self.id()]
    }

    /// The start of a turn: runs timers, and acts on what has arrived. Says whether the replica serves, and
    /// so has a part in the rest of the turn.
    #[inline(always)]
    pub fn wake(&mut self, ctx: &mut WorkerContext) -> bool {
        let _activity = self.enter();
        let now = ctx.router.now();
        // An election comes first, so that a new leader has its target before it moves any replica.
        if self.raft.has_queued_effects() {
            self.carry_out_raft_effects(ctx);
        }
        let leader = self.leader_state.leader();
        self.raft.postpone_transfer(
            leader.is_some_and(|it| it.is_timing_an_anchor() || it.is_copying(now)),
        );
        self.raft.note_pins(leader.is_some_and(shard::Leader::has_client_pins));
        self.raft.turn(now, &mut GroupOutlet(self.group, ctx));
        if self.leader_state.is_child() {
            self.raft.checkpoint_now();
        }
        self.route_raft_effects(ctx);
        if self.is_changing_hands() {
            self.change_hands(ctx);
        }
        if self.leads_shard() {
            self.tend_leader(ctx);
        }
        if !self.pending.is_empty() {
            self.serve_pending(ctx);
        }
        self.leader_state.is_serving()
    }

    /// Whether a succession, a leader transfer, a split or a recovery is under way.
    #[inline]
    fn is_changing_hands(&self) -> bool {
        self.leader_state.is_child()
            || self.leader_state.is_waiting()
            || self.raft.transferee().is_some()
            || self.outgoing_transfer.is_some()
            || self.warm_up.is_some()
            || self.has_rebuild
            || self.held_inspection.is_some()
    }

    /// Takes each of those one step on.
    #[cold]
    fn change_hands(&mut self, ctx: &mut WorkerContext) {
        let is_replicated = |child: &mut tallyport_shard::Child| {
            let RaftReport { membership, caught_up, stored, .. } = self.raft.report();
            // A voter that counts as caught up can lack the last two heartbeats' entries.
            // mutant: split_awaits_every_copy
            child.whole_from(stored).is_none_or(|index| index <= self.raft.held_by_all_voters())
                && membership.voters.iter().all(|voter| caught_up.contains(voter))
        };
        self.leader_state.tick_child(is_replicated, ctx);
        self.leader_state.succeed_if_due(ctx);
        self.prepare_transferee(ctx);
        self.warm_up(ctx);
        self.replay_recovered_commits(ctx);
        self.begin_inspection_if_due(ctx);
    }

    /// Tells the leader how its group stands, and runs its timers.
    #[inline(never)]
    fn tend_leader(&mut self, ctx: &mut WorkerContext) {
        let now = ctx.router.now();
        self.leader_state.note_voters(self.raft.reach_of_voters(), now);
        if let Some(leader) = self.leader_state.leader_mut() {
            let is_full = self.raft.is_full();
            leader.refuse_writes(is_full);
            leader.save_space(ctx.router.is_disk_nearly_full, now);
            leader.hold_deletes(is_full && self.raft.is_reclaiming());
            leader.note_reserve(match self.raft.has_spare_reserve() {
                Some(true) => shard::Reserve::Spare,
                Some(false) => shard::Reserve::Short,
                None => shard::Reserve::Unknown,
            });
            if leader.deadline().is_some_and(|due| due <= now) {
                // What the shard is waiting for may be in the backlog, and so may the replies to its replies.
                let late =
                    ctx.coordinator_host.coordinator.extra_time(now).max(2 * ctx.router.backlog);
                leader.set_grace(ctx.router.grace().max(late));
                leader.tick(&mut ctx.router.clock);
            }
        }
    }

    /// Serves what has waited for the election, once that is over.
    #[cold]
    fn serve_pending(&mut self, ctx: &mut WorkerContext) {
        let is_serving = self.leader_state.is_serving() && !self.leader_state.is_child();
        if is_serving || !self.expects_to_lead() {
            coverage::reached("messages waited for a new leader");
            for (from, shards, message) in std::mem::take(&mut self.pending) {
                self.serve(from, shards, message, ctx);
            }
        }
    }

    #[inline]
    pub fn route_effects(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        if self.leader_state.has_effects() {
            let _activity = self.enter();
            self.leader_state.route_effects(ctx, quick_load);
        }
    }

    /// The end of a turn: makes one log entry and one ReadIndex round of all that it did.
    #[inline]
    pub fn flush(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        if self.leader_state.is_serving() {
            self.flush_leader(ctx, quick_load);
        }
    }

    #[inline(never)]
    fn flush_leader(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        let _activity = self.enter();
        let now = ctx.router.now();
        if self.raft.can_propose()
            && self.entry_pipelining.may_begin(self.raft.proposals_in_flight(), now)
        {
            let is_last = self.is_ready_to_transfer();
            if let Some(leader) = self.leader_state.leader_mut().filter(|_| is_last) {
                // mutant: transfer_leaps
                leader.lower_max_read_ts(&ctx.router.clock);
            }
            if let Some(batch) = self.leader_state.take_batch(ctx) {
                ctx.router.counters.entries += 1;
                ctx.router.counters.entry_bytes += batch.len() as u64;
                self.entry_pipelining.note_begun(now);
                self.raft.propose(batch, &mut GroupOutlet(self.group, ctx));
            }
            if is_last {
                self.raft.start_leader_transfer();
            }
        }
        if self.raft.can_confirm()
            && self.round_pipelining.may_begin(self.raft.rounds_in_flight(), now)
            && self.leader_state.leader_mut().is_some_and(|leader| leader.take_round())
        {
            self.round_pipelining.note_begun(now);
            self.raft.set_round_grace(ctx.router.grace() / 2);
            self.raft.confirm(now, &mut GroupOutlet(self.group, ctx));
            // A shard's only voter hears from nobody, so its round cannot show that it has slept.
            if self.raft.rounds_in_flight() == 0 {
                // mutant: sole_voter_sleep_unseen
                ctx.router.clock.doubt();
            }
        }
        self.route_raft_effects(ctx);
        self.route_effects(ctx, quick_load);
    }

    /// Passes Raft's messages and disk work to the router, and its news to the leader state.
    #[inline]
    fn route_raft_effects(&mut self, ctx: &mut WorkerContext) {
        match self.raft.take_news() {
            Some(News { committed: 0, confirmed: 0 }) => {}
            Some(news) => self.leader_state.take_news(news, ctx),
            None => self.carry_out_raft_effects(ctx),
        }
    }

    #[inline(never)]
    fn carry_out_raft_effects(&mut self, ctx: &mut WorkerContext) {
        let endpoint = Endpoint::Group(self.group);
        let (mut elected, mut deposed) = (false, false);
        let id = self.id();
        for effect in self.raft.effects() {
            match effect {
                RaftEffect::Send { to: node, message } => {
                    ctx.router.send(
                        endpoint,
                        Address { node, endpoint },
                        Message::Replication(message),
                    );
                }
                RaftEffect::Disk(request) => GroupOutlet(self.group, ctx).write(request),
                RaftEffect::Event(event) => ctx.router.record(event),
                RaftEffect::Elected => {
                    elected = true;
                    self.leader_state.elected(ctx);
                }
                RaftEffect::ElectedAfterWarmUp(entries) => {
                    elected = true;
                    self.leader_state.promote_standby(entries, ctx);
                }
                RaftEffect::Deposed => {
                    deposed = true;
                    self.leader_state.deposed(ctx);
                }
                RaftEffect::Committed(count) => self.leader_state.committed(count, ctx),
                RaftEffect::Stored(count) => self.leader_state.stored(count),
                RaftEffect::Confirmed(count) => self.leader_state.confirmed(count),
                // A disk that the map has refused may have served in the map's group first. That must
                // not count against the right disk, when an operator has put it back.
                RaftEffect::OldDisk if self.group == GroupId::MAP && ctx.is_run_witnessed => {
                    ctx.router.tell_supervisor(WorkerReport::Lost(self.group, id));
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
            self.redirect_callers(ctx);
        }
        if elected {
            self.leader_state.set_term(self.raft.report().term);
            self.warm_up = None;
            (self.watchdog, self.stall) = Default::default();
            self.apply_assignment();
        }
    }

    #[inline]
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
        if !self.leader_state.is_serving() {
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
            false => {
                self.watchdog.stalled_phase(timeout).map(|phase| self.diagnose(phase, timeout))
            }
        };
    }

    /// The likeliest reason why a phase of the commit has stalled.
    fn diagnose(&self, stalled: CommitPhase, timeout: Duration) -> StallCause {
        let (log_wait, engine_wait) = self.raft.disk_waits();
        match stalled {
            _ if self.raft.is_full() => StallCause::DiskFull,
            CommitPhase::Replicate if log_wait >= timeout / 2 => StallCause::LogWrite,
            CommitPhase::Replicate if engine_wait >= timeout / 2 && !self.raft.is_keeping_up() => {
                StallCause::EngineWrite
            }
            CommitPhase::Replicate => StallCause::Replication,
            CommitPhase::Evaluate if self.leader_state.is_loading() => StallCause::EngineRead,
            CommitPhase::Evaluate => StallCause::Unknown,
        }
    }

    pub fn verify(&self, now: Instant) -> Consistency {
        self.raft.verify().map_err(|fault| format!("the replica of {:?}: {fault}", self.group))?;
        self.leader_state.verify()?;
        verify!(
            self.warm_up.is_none() || !self.leader_state.is_serving(),
            "a leader is warming up"
        );
        let Some(leader) = self.leader_state.leader() else { return Ok(()) };
        leader.verify(now).map_err(|fault| format!("the leader of {:?}: {fault}", self.group))
    }

    pub fn open_attempts(&self) -> impl Iterator<Item = Attempt> {
        self.leader_state.leader().into_iter().flat_map(|leader| leader.open_attempts())
    }

    pub fn lock_waits(&self) -> impl Iterator<Item = (Attempt, Attempt)> {
        self.leader_state.leader().into_iter().flat_map(|leader| leader.lock_waits())
    }

    pub fn state(&self, now: Instant) -> ReplicaState {
        let shard = self.leader_state.leader().map(|leader| leader.report(now));
        let leading = self.leader_state.is_serving().then(|| {
            let RaftReport { term, membership, caught_up, .. } = self.raft.report();
            let stall = self.stall;
            let mut leading =
                LeaderStatus { term, membership, caught_up, stall, ..LeaderStatus::default() };
            if let Some(shard) = &shard {
                let shard::Counters { prepares, commits, reads, .. } = shard.counters;
                leading.requests = prepares + commits + reads;
                leading.open_intents = shard.open_intents as u64;
                leading.oldest_intent = shard.oldest_intent;
                leading.split = shard.split;
                leading.restoring = shard.restoring;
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

/// Answers a message that reached a node which does not lead `shard`, naming the leader if it is
/// known.
pub(crate) fn redirect(
    shard: GroupId,
    leader: Option<NodeId>,
    from: Address,
    shards: u16,
    message: ToShard,
    router: &mut Router,
) {
    let here = Endpoint::Group(shard);
    router.send(here, from, Message::Coordinator(ToCoordinator::NotLeading { leader }));

    // A coordinator sends again at once, but a shard only after a timeout, with keys held meanwhile.
    // The copy comes from `here`, so it is not passed on a second time.
    let from_another_shard = matches!(from.endpoint, Endpoint::Group(_)) && from.endpoint != here;
    // It would also claim to know of as many shards as this worker does.
    if from_another_shard
        && shards >= router.terms().shards
        && let Some(node) = leader
    {
        router.send(here, Address { node, endpoint: here }, Message::Shard(message));
    }
}
