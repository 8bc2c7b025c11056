//! A worker's replicas, and the scheduler that decides which of them a turn visits.
//!
//! The worker runs exactly the replicas that the latest [`PlacementView`] gives it. A replica is
//! *touched* when it gets input or its timer falls due, and a turn costs nothing for the others. A follower
//! that has only had entries, or written them, gets a follow-up instead, which is far less than a visit.

mod by_group;
mod log_budget;
mod lost_writes;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tallyport_model::{
    Endpoint, GroupId, Instant, NodeId, ReplicaId,
    consistency::Consistency,
    coverage,
    disk::{
        DiskCondition, DiskOp, DiskRequest, DiskUsage, Evidence, Fingerprint, Position, Recovered,
        RecoveredReplica, Site, Stop,
    },
    placement::Role,
    prefetch,
    protocol::LeaderAck,
    records::RaftRef,
    replication, verify,
};
use tallyport_placement::{PlacementView, ReplicaAssignment, RunStatus};
use tallyport_replication::{Group, Identity, Need};
use tallyport_shard::{CachePledge, SharedRoom};

use self::{by_group::ByGroup, log_budget::LogBudget, lost_writes::LostWrites};
use crate::{
    Effect, QuickLoad,
    context::WorkerContext,
    limits::replica_set::{READ_STALL_TIMEOUT, SNAPSHOT_BYTES_AT_ONCE},
    replica::Replica,
    router::Router,
    worker_message::WorkerReport,
};

pub(crate) struct ReplicaSet {
    running: ByGroup<Box<ReplicaSlot>>,
    pledge: Option<CachePledge>,
    /// The replicas found on the disk at the start. They wait for the first view to say whether
    /// they are wanted.
    recovered: BTreeMap<GroupId, RecoveredReplica>,
    /// The replicas that are stopped until the process restarts. Their data stays until a view no
    /// longer lists them.
    damaged: BTreeMap<GroupId, DamagedReplica>,
    /// The replicas that this turn visits, each once.
    touched: Vec<GroupId>,
    /// The followers that have asked for a follow-up. Any may since have been touched or stopped.
    following: Vec<GroupId>,
    /// Each slot's `timer`, in the order in which they fall due.
    timers: BTreeSet<(Instant, GroupId)>,
    /// Whether any replica's ack has changed since that was last asked.
    has_ack_changed: bool,
    evidence: Evidence,
    lost_writes: LostWrites,
    fingerprint: Fingerprint,
    peer_address: String,
    /// The node has run before this start, so its disk may have forgotten founding a group.
    has_run_before: bool,
    /// The shard map has yet to record this run of the node.
    is_run_unrecorded: bool,
    disk_full: bool,
    has_spare_reserve: bool,
    is_reclaiming: bool,
    has_log_backlog: bool,
    disk_usage: Arc<DiskUsage>,
    slow_nodes: Vec<NodeId>,
    pub log_budget: LogBudget,
    /// See [`Worker::take_engine_lag`](crate::Worker::take_engine_lag).
    pub engine_lags: bool,
}

/// What a replica held when it was stopped as damaged.
struct DamagedReplica {
    id: ReplicaId,
    committed: Position,
}

/// A running replica, with the scheduler's state for it.
struct ReplicaSlot {
    replica: Replica,
    touched: bool,
    /// No later than the replica's deadline. It is not moved when that recedes, which under load
    /// it does on every turn.
    timer: Option<Instant>,
    /// Its part of the worker's [`LogBudget`].
    log_bytes: usize,
    /// Its ack when it was last looked at.
    ack: Option<LeaderAck>,
}

impl ReplicaSet {
    pub fn new(recovered: &Recovered, peer_address: String, router: &Router) -> ReplicaSet {
        let ours =
            recovered.replicas.iter().filter(|found| router.owns(Endpoint::Group(found.group)));
        ReplicaSet {
            running: ByGroup::default(),
            pledge: None,
            recovered: ours.map(|found| (found.group, found.clone())).collect(),
            damaged: BTreeMap::new(),
            touched: Vec::new(),
            following: Vec::new(),
            timers: BTreeSet::new(),
            has_ack_changed: false,
            evidence: recovered.evidence,
            lost_writes: LostWrites::new(recovered),
            fingerprint: recovered.fingerprint,
            peer_address,
            has_run_before: recovered.node.is_some(),
            is_run_unrecorded: false,
            disk_full: false,
            has_spare_reserve: false,
            is_reclaiming: false,
            has_log_backlog: false,
            disk_usage: Arc::default(),
            slow_nodes: Vec::new(),
            log_budget: LogBudget::default(),
            engine_lags: false,
        }
    }

    #[inline]
    pub fn get(&self, group: GroupId) -> Option<&Replica> {
        self.running.get(&group).map(|slot| &slot.replica)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.running.values().map(|slot| &slot.replica)
    }

    /// Starts to fetch a replica that is about to get input. `fetched` has a bit for those that it has fetched.
    #[inline]
    pub fn prefetch(&self, group: GroupId, fetched: &mut u64) {
        if let Some(place) = self.running.place_of(group)
            && *fetched & 1 << (place % 64) == 0
        {
            *fetched |= 1 << (place % 64);
            self.fetch(group);
        }
    }

    #[inline(never)]
    fn fetch(&self, group: GroupId) {
        self.running.get(&group).into_iter().for_each(|slot| prefetch(&**slot));
    }

    /// Starts to fetch the room for an entry of about this size. The replica itself should have been fetched.
    #[inline]
    pub fn prefetch_entry(&mut self, group: GroupId, size: usize) {
        if let Some(slot) = self.running.get_mut(&group) {
            slot.replica.raft.prefetch_entry(size);
        }
    }

    /// The only way to change a replica, so that the turn visits it afterwards.
    #[inline]
    pub fn touch(&mut self, group: GroupId) -> Option<&mut Replica> {
        Some(self.running.get_mut(&group)?.touch(group, &mut self.touched))
    }

    /// Gives a replica a flat message of Raft's, whose entry is charged before the next is taken. Says whether
    /// the short path has taken it.
    #[inline(always)]
    pub fn receive_flat(
        &mut self,
        group: GroupId,
        from: NodeId,
        message: &RaftRef,
        ctx: &mut WorkerContext,
    ) -> bool {
        let Some(slot) = self.running.get_mut(&group) else { return false };
        let need =
            slot.within_budget(&mut self.log_budget, |it| it.receive_flat(from, message, ctx));
        need.map(|it| slot.note_need((group, it), &mut self.following, &mut self.touched)).is_some()
    }

    /// Gives it any message of Raft's, by the general path.
    pub fn receive_raft_message(
        &mut self,
        group: GroupId,
        from: NodeId,
        message: replication::Message,
    ) {
        if let replication::Body::SnapshotOffer { .. } = message.body {
            self.say_whether_behind(group);
        }
        let Some(slot) = self.running.get_mut(&group) else { return };
        let replica = slot.touch(group, &mut self.touched);
        self.lost_writes.warn(group, &mut replica.raft, &message.body);
        slot.within_budget(&mut self.log_budget, |replica| {
            replica.receive_raft_message(from, message)
        });
    }

    /// Tells a replica that a write of its log is durable.
    #[inline(always)]
    pub fn note_appended(&mut self, group: GroupId, replica: ReplicaId, write: u64) {
        let Some(slot) = self.running.get_mut(&group) else { return };
        let need = slot.replica.raft.on_appended(replica, write);
        slot.note_need((group, need), &mut self.following, &mut self.touched);
    }

    /// Tells a replica whether the worker's others leave it room to take a snapshot.
    #[cold]
    fn say_whether_behind(&mut self, group: GroupId) {
        let others = || self.iter().filter(|it| it.group != group).map(|it| &it.raft);
        let copying = others().map(Group::incoming_snapshot_bytes).fold(0, u64::saturating_add);
        let is_behind = copying >= SNAPSHOT_BYTES_AT_ONCE || others().any(Group::is_trailing);
        self.touch(group).into_iter().for_each(|it| it.raft.set_worker_behind(is_behind));
    }

    pub fn touch_all(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.running.iter_mut().map(|(&group, slot)| slot.touch(group, &mut self.touched))
    }

    /// The start of a turn, for every replica that got input or whose timer is due. Afterwards only those
    /// that serve count as touched, since the others have done all that they will.
    pub fn wake(&mut self, ctx: &mut WorkerContext) {
        if self.next_timer().is_some_and(|timer| timer <= ctx.router.now()) {
            self.touch_due(ctx.router.now());
        }
        for &group in &self.following {
            if let Some(slot) = self.running.get_mut(&group)
                && !slot.touched
                && !slot.replica.follow_up(ctx)
            {
                slot.touch(group, &mut self.touched);
            }
        }
        self.following.clear();
        let mut serving = 0;
        for nth in 0..self.touched.len() {
            let group = self.touched[nth];
            let slot = self.running.get_mut(&group).expect("only the running are touched");
            if slot.within_budget(&mut self.log_budget, |replica| replica.wake(ctx)) {
                (self.touched[serving], serving) = (group, serving + 1);
            } else {
                self.end_visit(group);
            }
        }
        self.touched.truncate(serving);
    }

    #[inline(never)]
    fn touch_due(&mut self, now: Instant) {
        while let Some(&(timer, group)) = self.timers.first()
            && timer <= now
        {
            self.timers.pop_first();
            let slot = self.running.get_mut(&group).expect("timers end with their replica");
            slot.timer = None;
            slot.touch(group, &mut self.touched);
        }
    }

    /// Passes on the effects of every touched leader, and serves its loads.
    pub fn route_effects(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        self.each_touched(|replica| replica.route_effects(ctx, quick_load));
    }

    fn each_touched(&mut self, mut visit: impl FnMut(&mut Replica)) {
        for group in &self.touched {
            visit(&mut self.running.get_mut(group).expect("only the running are touched").replica);
        }
    }

    /// The end of a turn. Afterwards no replica counts as touched.
    pub fn flush(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        for nth in 0..self.touched.len() {
            let group = self.touched[nth];
            let slot = self.running.get_mut(&group).expect("only the running are touched");
            slot.within_budget(&mut self.log_budget, |replica| replica.flush(ctx, quick_load));
            self.end_visit(group);
        }
        self.touched.clear();
    }

    /// Takes note of how a replica now stands. The caller takes it from among the touched.
    #[inline(never)]
    fn end_visit(&mut self, group: GroupId) {
        let slot = self.running.get_mut(&group).expect("only the running are touched");
        slot.touched = false;
        self.engine_lags |= slot.replica.raft.engine_lags(self.log_budget.is_nearly_spent());
        // mutant: ack_change_noted
        self.has_ack_changed |= slot.has_new_ack();
        let deadline = slot.replica.deadline();
        if slot.timer.is_none_or(|timer| deadline < timer) {
            let later = slot.timer.replace(deadline);
            self.move_timer(group, later, deadline);
        }
    }

    #[inline(never)]
    fn move_timer(&mut self, group: GroupId, old: Option<Instant>, new: Instant) {
        if let Some(old) = old {
            self.timers.remove(&(old, group));
        }
        self.timers.insert((new, group));
    }

    /// Whether any replica's ack may have changed since the last call. Only the touched are looked at.
    pub fn take_ack_change(&mut self) -> bool {
        for group in &self.touched {
            let slot = self.running.get_mut(group).expect("only the running are touched");
            self.has_ack_changed |= slot.has_new_ack();
        }
        std::mem::take(&mut self.has_ack_changed)
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        if self.touched.is_empty() && self.following.is_empty() {
            self.next_timer()
        } else {
            Some(now)
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.timers.first().map(|timer| timer.0)
    }

    /// Drops the replicas that `view` does not list, and starts those that it does. A shard's replica
    /// that has diverged stays, whatever the view says, and no other takes its place.
    pub fn adopt(&mut self, view: &PlacementView, ctx: &mut WorkerContext) {
        let ours = view
            .replica_assignments
            .iter()
            .filter(|wanted| ctx.router.owns(Endpoint::Group(wanted.group)));
        self.lost_writes.set_map(&view.map);
        // Work out which replicas are wanted.
        self.check_cuts(view);
        let mut diverged = self.diverged();
        // The map holds no client's data, and a recovery cannot finish without founding it anew.
        let is_new_map_replica = |wanted: &&ReplicaAssignment| {
            wanted.group == GroupId::MAP && !wanted.initial_voters.is_empty()
        };
        if let Some(new_map_replica) = view.replica_assignments.iter().find(is_new_map_replica) {
            diverged
                .retain(|old| old.group != GroupId::MAP || old.replica == new_map_replica.replica);
        }
        let assignments: BTreeMap<GroupId, &ReplicaAssignment> =
            ours.chain(&diverged).map(|wanted| (wanted.group, wanted)).collect();

        // Delete the others, with their data.
        for (group, replica) in self.on_disk() {
            if assignments.get(&group).is_none_or(|wanted| wanted.replica != replica) {
                self.stop(group, ctx);
                self.recovered.remove(&group);
                if self.is_damaged_with_lost_commits(group, view) {
                    // Its rows may be their only copy. The next start finds it diverged, and keeps it.
                    let reason = format!("a damaged replica holds commits that {group:?} has lost");
                    ctx.router.emit(Effect::Stop(Stop::Damaged(reason)));
                } else {
                    self.damaged.remove(&group);
                    let work = DiskOp::Drop;
                    ctx.router.emit(Effect::Disk(DiskRequest::Replica { group, replica, work }));
                }
            }
        }

        // Update the wanted ones that are running, and start the rest unless they are damaged.
        ctx.tuning.replication.site =
            Some(Site::new(view.map.cluster, &self.peer_address, self.fingerprint));
        for (group, wanted) in assignments {
            let assignment = &view.map.groups[&group];
            if let Some(slot) = self.running.get_mut(&group) {
                if slot.replica.reassign(assignment) | slot.replica.take_orders(ctx) {
                    slot.touch(group, &mut self.touched);
                }
            } else if !self.damaged.contains_key(&group) {
                let mut pending = view.map.pending_splits();
                let is_new = pending
                    .any(|(child, it)| child == group && it.founders.contains(&self.evidence.id));
                let replica =
                    Replica::new(group, self.start(wanted, is_new, ctx), assignment.clone());
                self.running.insert(
                    group,
                    Box::new(ReplicaSlot {
                        replica,
                        touched: false,
                        timer: None,
                        log_bytes: 0,
                        ack: None,
                    }),
                );
                self.touch(group);
            }
        }
        let stays =
            view.map.members.get(&ctx.router.node).is_some_and(|it| it.role == Role::Active);
        self.running.values_mut().for_each(|slot| slot.replica.raft.set_node_stays(stays));
    }

    /// A replica that took no part in a rebuild may never see the entries that contradict its own, so the
    /// map must tell it that it has diverged.
    fn check_cuts(&mut self, view: &PlacementView) {
        for (group, replica) in self.on_disk() {
            let assignment = view.map.groups.get(&group).filter(|_| group != GroupId::MAP);
            let Some(assignment) = assignment.filter(|it| !it.cuts.is_empty()) else { continue };
            if assignment.pending_rebuild(self.evidence.id).is_some_and(|it| it.source == replica) {
                continue;
            }
            if let Some(running) = self.touch(group) {
                running.raft.check_cuts(&assignment.cuts);
            } else if let Some(found) = self.recovered.get_mut(&group) {
                found.record.verification.is_diverged |= found.has_diverged_at(&assignment.cuts);
            }
        }
    }

    fn is_damaged_with_lost_commits(&self, group: GroupId, view: &PlacementView) -> bool {
        let assignment = view.map.groups.get(&group).filter(|_| group != GroupId::MAP);
        self.damaged.get(&group).zip(assignment).is_some_and(|(damaged, assignment)| {
            // The listing of `tallyport recover` has told the operator that this replica will be deleted.
            let listed = assignment.rebuild.as_ref().filter(|it| !it.is_vouched_for());
            let mut cuts = assignment.cuts.iter();
            cuts.any(|cut| {
                // mutant: damaged_rows_kept
                cut.leaves_out(damaged.committed) && listed.is_none_or(|it| it.term != cut.term)
            })
        })
    }

    fn diverged(&self) -> Vec<ReplicaAssignment> {
        let running = self.running.iter().filter(|(_, slot)| slot.replica.is_diverged());
        let running = running.map(|(&group, slot)| (group, slot.replica.id()));
        let recovered =
            self.recovered.values().filter(|found| found.record.verification.is_diverged);
        let all = running.chain(recovered.map(|found| (found.group, found.record.replica)));
        all.map(|(group, replica)| ReplicaAssignment { group, replica, initial_voters: Vec::new() })
            .collect()
    }

    fn on_disk(&self) -> Vec<(GroupId, ReplicaId)> {
        let running = self.running.iter().map(|(&group, slot)| (group, slot.replica.id()));
        let recovered = self.recovered.iter().map(|(&group, found)| (group, found.record.replica));
        let damaged = self.damaged.iter().map(|(&group, damaged)| (group, damaged.id));
        running.chain(recovered).chain(damaged).collect()
    }

    /// Restarts a replica from the disk, or makes a new one: an initial voter, or else a blank
    /// replica that waits for its leader.
    /// `is_new` says that the group was planned under this disk's present evidence.
    fn start(
        &mut self,
        wanted: &ReplicaAssignment,
        is_new: bool,
        ctx: &mut WorkerContext,
    ) -> Group {
        let (mut tuning, now) = (ctx.tuning.replication.clone(), ctx.router.now());
        // The map's own group cannot wait for the map. It has more voters instead.
        tuning.is_run_unrecorded = self.is_run_unrecorded && wanted.group != GroupId::MAP;
        let seed = ctx.seeds.u64(..);
        let identity = Identity {
            group: wanted.group,
            replica: wanted.replica,
            seed,
            evidence: self.evidence,
        };
        let mut raft = match self.recovered.remove(&wanted.group) {
            Some(found) => Group::recover(found, self.evidence, seed, tuning, now),
            None if wanted.initial_voters.is_empty() => Group::join(identity, tuning, now),
            None if self.has_run_before
                && (!is_new || self.is_run_unrecorded)
                && wanted.replica.generation() == 0 =>
            {
                Group::found_late(identity, &wanted.initial_voters, is_new, tuning, now)
            }
            None => Group::found(identity, &wanted.initial_voters, tuning, now),
        };
        raft.set_disk_full(self.disk_full);
        raft.set_spare_reserve(self.has_spare_reserve);
        raft.set_reclaiming(self.is_reclaiming);
        raft.set_log_backlog(self.has_log_backlog);
        raft.set_stored_bytes(self.disk_usage.size_of(wanted.group));
        raft.set_shortfall(self.disk_usage.shortfall);
        raft.set_slow_nodes(&self.slow_nodes);
        if ctx.disk_condition == DiskCondition::Damaged {
            raft.note_disk_damage();
        }
        raft
    }

    fn stop(&mut self, group: GroupId, ctx: &mut WorkerContext) -> Option<ReplicaId> {
        let ReplicaSlot { replica, timer, mut log_bytes, .. } = *self.running.remove(&group)?;
        self.log_budget.recharge(&mut log_bytes, 0);
        self.has_ack_changed = true;
        self.touched.retain(|&touched| touched != group);
        if let Some(timer) = timer {
            self.timers.remove(&(timer, group));
        }
        ctx.metrics_sampler.abandon_timed_write();
        let id = replica.id();
        replica.stop(ctx);
        Some(id)
    }

    /// Stops a replica whose data is damaged, and asks for another in its place. One that has diverged
    /// has stopped already, and must not be replaced.
    pub fn stop_damaged(&mut self, group: GroupId, ctx: &mut WorkerContext) {
        // mutant: diverged_then_damaged
        let Some(running) = self.get(group).filter(|it| !it.is_diverged()) else { return };
        let committed = running.raft.last_committed();
        if let Some(replica) = self.stop(group, ctx) {
            coverage::reached("a damaged replica was stopped");
            self.damaged.insert(group, DamagedReplica { id: replica, committed });
            ctx.router.tell_supervisor(WorkerReport::Lost(group, replica));
        }
    }

    /// This gives no replica anything to do, so none counts as touched.
    pub fn check_progress(&mut self, timeout: Duration, now: Instant) {
        self.running.values_mut().for_each(|slot| slot.replica.check_progress(timeout, now));
    }

    /// Keeps the leaderships away while the disk has left a load unanswered for too long. That is renewed
    /// with each turn, and the replicas act on it at their next tick.
    pub fn note_read_wait(&mut self, wait: Duration) {
        if wait >= READ_STALL_TIMEOUT {
            coverage::reached("a disk has stopped reading");
            self.running.values_mut().for_each(|slot| slot.replica.raft.note_disk_stall());
        }
    }

    /// This gives no replica anything to do either.
    pub fn note_bulk_load(&mut self) {
        self.running.values_mut().for_each(|slot| slot.replica.raft.note_bulk_load());
    }

    pub fn set_run_status(&mut self, status: RunStatus, ctx: &mut WorkerContext) {
        self.is_run_unrecorded |= status == RunStatus::Unrecorded;
        self.is_run_unrecorded &= status != RunStatus::Recorded;
        ctx.is_run_witnessed |= self.is_run_unrecorded;
        self.lost_writes.is_run_witnessed = ctx.is_run_witnessed;
        for (&group, slot) in self.running.iter_mut() {
            let raft = &mut slot.touch(group, &mut self.touched).raft;
            match status {
                RunStatus::Recorded => raft.note_run_recorded(),
                // The map's word is only as good as its own replicas, so none of those may rest on it.
                RunStatus::Sealed(evidence) if group != GroupId::MAP => raft.honour_seal(evidence),
                // A replica has one way to use its seal, or else two copies could each use one.
                RunStatus::Redeemed(evidence) if group == GroupId::MAP || !ctx.is_run_witnessed => {
                    raft.honour_ticket(evidence)
                }
                RunStatus::Unrecorded | RunStatus::Sealed(_) | RunStatus::Redeemed(_) => {}
            }
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.disk_full
    }

    pub fn set_disk_full(&mut self, full: bool) {
        self.disk_full = full;
        self.touch_all().for_each(|replica| replica.raft.set_disk_full(full));
    }

    pub fn set_reclaiming(&mut self, is_reclaiming: bool) {
        self.is_reclaiming = is_reclaiming;
        self.touch_all().for_each(|replica| replica.raft.set_reclaiming(is_reclaiming));
    }

    pub fn set_spare_reserve(&mut self, spare: bool) {
        self.has_spare_reserve = spare;
        self.touch_all().for_each(|replica| replica.raft.set_spare_reserve(spare));
    }

    pub fn set_log_backlog(&mut self, is_over: bool) {
        self.has_log_backlog = is_over;
        self.touch_all().for_each(|replica| replica.raft.set_log_backlog(is_over));
    }

    pub fn set_disk_usage(&mut self, usage: Arc<DiskUsage>) {
        for (&group, slot) in self.running.iter_mut() {
            let raft = &mut slot.touch(group, &mut self.touched).raft;
            raft.set_stored_bytes(usage.size_of(group));
            raft.set_shortfall(usage.shortfall);
        }
        self.disk_usage = usage;
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.slow_nodes.contains(&node)
    }

    pub fn set_slow_nodes(&mut self, nodes: Vec<NodeId>) {
        self.touch_all().for_each(|replica| replica.raft.set_slow_nodes(&nodes));
        self.slow_nodes = nodes;
    }

    pub fn note_exit(&mut self, node: NodeId, now: Instant) {
        let led = self.running.iter_mut().filter(|(_, slot)| slot.replica.leader() == Some(node));
        for (&group, slot) in led {
            slot.touch(group, &mut self.touched).raft.note_exit(node, now);
        }
    }

    /// Checks every replica, and the indexes that say when each is visited.
    pub fn verify(&self, now: Instant) -> Consistency {
        let slots = || self.running.values();
        for (&group, slot) in self.running.iter() {
            slot.replica.verify(now)?;
            verify!(slot.touched == self.touched.contains(&group), "{group:?} is wrongly touched");
            let has_timer = slot.timer.is_some_and(|due| self.timers.contains(&(due, group)));
            verify!(slot.touched || has_timer, "no turn will visit {group:?}");
            let is_stopped =
                self.damaged.contains_key(&group) || self.recovered.contains_key(&group);
            verify!(!is_stopped, "{group:?} is both running and stopped");
        }
        let timers = slots().filter(|slot| slot.timer.is_some()).count();
        verify!(timers == self.timers.len(), "a timer has outlived its replica");
        let log_bytes = slots().map(|slot| slot.log_bytes).sum::<usize>();
        verify!(log_bytes == self.log_budget.used(), "the log budget is miscounted");
        Ok(())
    }

    /// Gives `bytes` to the node's caches, among which are those of the shards that this worker leads or is about to.
    pub fn share_memory(&mut self, bytes: usize, room: &SharedRoom) {
        self.pledge = None;
        self.pledge =
            Some(room.pledge(bytes, self.iter().filter(|replica| replica.has_cache()).count()));
        self.follow_memory(bytes, room);
    }

    /// Gives each cache its part of the node's memory, if any worker has changed that.
    #[inline]
    pub fn follow_memory(&mut self, bytes: usize, room: &SharedRoom) {
        let Some(pledge) = &mut self.pledge else { return self.share_memory(bytes, room) };
        let Some(each) = pledge.take_change() else { return };
        for (&group, slot) in self.running.iter_mut() {
            if slot.replica.has_cache() {
                slot.touch(group, &mut self.touched).set_memory(each);
            }
        }
    }
}

impl ReplicaSlot {
    fn has_new_ack(&mut self) -> bool {
        let ack = self.replica.raft.leader_ack();
        std::mem::replace(&mut self.ack, ack) != ack
    }

    /// Runs `work` on the replica, and charges the budget for the change in its log's memory.
    #[inline(always)]
    fn within_budget<T>(
        &mut self,
        budget: &mut LogBudget,
        work: impl FnOnce(&mut Replica) -> T,
    ) -> T {
        budget.constrain(&mut self.replica);
        let result = work(&mut self.replica);
        budget.recharge(&mut self.log_bytes, self.replica.raft.memory());
        result
    }

    #[inline(always)]
    fn note_need(
        &mut self,
        (group, need): (GroupId, Need),
        following: &mut Vec<GroupId>,
        touched: &mut Vec<GroupId>,
    ) {
        match need {
            Need::Nothing => {}
            Need::FollowUp => following.push(group),
            Need::Turn => _ = self.touch(group, touched),
        }
    }

    fn touch(&mut self, group: GroupId, touched: &mut Vec<GroupId>) -> &mut Replica {
        if !std::mem::replace(&mut self.touched, true) {
            touched.push(group);
        }
        &mut self.replica
    }
}
