//! The planner: the state machine of the map's Raft group, which runs on its leader only.
//!
//! It takes the nodes' reports, and edits the map: who is a member, where each group should be, and
//! which replicas may go. Nodes see an edit only once it has committed. What it knows of who is
//! alive is not replicated, so a new planner gives every node a fresh grace period.
//!
//! | module | subject |
//! |---|---|
//! | `liveness`, `quiescence` | the failure detector, and fewer reports while nothing changes |
//! | `cluster_load` | what each node holds, as one round of planning sees it |
//! | `splits` | which shards split, and where |
//! | `repair`, `rebalance`, `exchange`, `moves` | which replicas move, and where to |
//! | `cell_balance` | which cell each node and each shard belongs in |
//! | `leader_balance`, `relief` | which replica of each group should lead: by count, unless a worker queues |
//! | `waits`, `room`, `traffic` | how long each worker's work waits, and what each shard serves |
//! | `maintenance` | the mode in which no node counts as dead |
//! | `upgrade` | raising the cluster version |
//! | `map_store` | the map as replicated rows |
//! | `run_records` | each node's latest run, by which an old disk is known |

mod cell_balance;
mod cluster_load;
mod exchange;
mod leader_balance;
mod liveness;
mod maintenance;
mod map_store;
mod moves;
mod quiescence;
mod rebalance;
mod relief;
mod repair;
mod room;
mod run_records;
mod splits;
mod traffic;
mod upgrade;
mod waits;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    GroupId, HashMap, HashSet, Instant, NodeId,
    codec::Malformed,
    consistency::Consistency,
    coverage,
    event::Event,
    placement::{
        Assignment, Member, Message, NodeReport, Profile, Property, Role, RunRequest, Setting,
        ShardMap,
    },
    quorum_recovery::{Rebuild, RecoveryPlan},
    rows::Row,
    users::RecentEditions,
    verify,
};

pub use self::map_store::map_query;
use self::{
    cluster_load::ClusterLoad,
    liveness::{Liveness, ReportKind, ReportResult},
    map_store::MapStore,
    quiescence::Quiescence,
    relief::Relief,
    room::Room,
};
use crate::{
    Effect, Tuning, layout,
    limits::planner::{MAX_INVITES, MAX_LEFT, MAX_MEMBERS},
    outbox::Outbox,
    quorum_recovery, settings,
};

pub(crate) struct Planner {
    tuning: Tuning,
    map_store: MapStore,
    liveness: Liveness,
    quiescence: Quiescence,
    relief: Relief,
    planned: Instant,
    plan_at: Instant,
    invite_at: Instant,
    /// The member that was last invited.
    invited: NodeId,
    save_sync_seqs_at: Instant,
    /// The group at which the next round of rebalancing begins.
    cursor: GroupId,
    split_watch: splits::SplitWatch,
    /// No setting has changed since this version of the map.
    configured_in: u64,
    /// When maintenance was last asked for, or this planner began.
    maintenance_since: Instant,
}

impl Planner {
    pub fn new(
        rows: Vec<Row>,
        cached: &ShardMap,
        tuning: Tuning,
        now: Instant,
    ) -> Result<Planner, Malformed> {
        let (mut map_store, sync_seqs) = MapStore::load(rows, cached)?;
        for left_behind in cached.members.values().filter(|it| it.profile.peer.is_empty()) {
            if let Some(member) = map_store.draft().members.get(&left_behind.profile.id)
                && !member.profile.peer.is_empty()
            {
                let profile = Profile { peer: String::new(), ..member.profile.clone() };
                map_store.set_member(Member { profile, role: member.role });
            }
        }
        Ok(Planner {
            liveness: Liveness::new(map_store.draft(), sync_seqs, tuning.clone(), now),
            configured_in: map_store.draft().version,
            relief: Relief::new(map_store.draft(), now),
            map_store,
            quiescence: Quiescence::new(now),
            split_watch: Default::default(),
            maintenance_since: now,
            planned: now,
            plan_at: now + tuning.plan_interval,
            invite_at: now,
            invited: NodeId(0),
            save_sync_seqs_at: now,
            cursor: GroupId(0),
            tuning,
        })
    }

    pub fn receive(&mut self, message: Message, now: Instant, out: &mut Outbox) {
        let map = self.map_store.draft();
        match message {
            Message::NodeReport(report) if report.cluster == map.cluster => {
                self.record_report(report, now, out)
            }
            Message::ForwardJoin { cluster, profile }
                if cluster == map.cluster
                    && map.members.len() < MAX_MEMBERS
                    && !map.members.contains_key(&profile.id) =>
            {
                self.liveness.expect(profile.id, map.version + 1, now);
                self.map_store.set_member(Member { profile, role: Role::Active });
            }
            Message::Decommission { cluster, node }
                if cluster == map.cluster
                    && map.members.get(&node).is_some_and(|member| member.role == Role::Active)
                    && layout::can_spare(map, node) =>
            {
                self.map_store.set_role(node, Role::Leaving);
                self.plan_soon(now);
            }
            Message::ProposeUsers { cluster, users }
                if cluster == map.cluster && users.edition == map.users.edition + 1 =>
            {
                let recent = RecentEditions::of(map).with(&users);
                self.map_store.set_property(Property::RecentEditions(recent));
                self.map_store.set_users(users);
            }
            Message::Split { cluster, at } if cluster == map.cluster => self.split_at(at, now, out),
            Message::Recover(plan) => self.recover(&plan, now),
            Message::Fence { nodes, .. } => self.fence(&nodes, now),
            Message::Finalize { cluster, to } if cluster == map.cluster => {
                self.require_version(to, now)
            }
            _ => {}
        }
    }

    /// Changes a setting as a node with this version of the map asks, or tells it that that is done.
    pub fn configure(
        &mut self,
        node: NodeId,
        version: u64,
        setting: Setting,
        now: Instant,
        out: &mut Outbox,
    ) {
        let map = self.map_store.draft();
        if setting.is_in(map) {
            self.renew_maintenance(&setting, now);
            if self.map_store.committed_map().version >= self.configured_in {
                out.send(node, Message::Configured(setting));
            }
        } else if version >= self.configured_in && settings::objection(&setting, map).is_none() {
            coverage::reached("placement: a setting changes");
            self.change_setting(setting, now);
        }
    }

    /// Records whether the cluster has several machines, for nodes that start while the others are down.
    pub fn note_machines(&mut self, are_several: bool) {
        if self.map_store.draft().spans_machines() != are_several {
            self.map_store.set_property(Property::SpansMachines(are_several));
        }
    }

    /// Records whether a restore keeps the cluster shut, for a shard that a rebuild takes back to before
    /// its claim. One shard's word is enough to set that, and every shard's is needed to clear it.
    fn note_restore(&mut self, now: Instant) {
        let map = self.map_store.draft();
        let mut claims = (0..map.shards).map(|shard| {
            Some(self.liveness.group(GroupId(shard), now)?.leading.restoring.is_some())
        });
        let was_shut = map.is_shut_for_restore();
        let is_shut = claims.any(|is_claimed| is_claimed.unwrap_or(was_shut));
        if is_shut != was_shut {
            self.map_store.set_property(Property::ShutForRestore(is_shut));
        }
    }

    fn change_setting(&mut self, setting: Setting, now: Instant) {
        self.renew_maintenance(&setting, now);
        self.configured_in = self.map_store.draft().version + 1;
        self.map_store.set_property(setting.into());
        self.plan_soon(now);
    }

    fn fence(&mut self, nodes: &[NodeId], now: Instant) {
        for &node in nodes {
            if self.map_store.draft().members.get(&node).is_some_and(|it| !it.role.is_gone()) {
                self.map_store.set_role(node, Role::Fenced);
                self.plan_soon(now);
            }
        }
    }

    fn recover(&mut self, plan: &RecoveryPlan, now: Instant) {
        let edits = quorum_recovery::amend(self.map_store.draft(), plan);
        let Some(edits) = edits.filter(|it| !it.groups.contains_key(&GroupId::MAP)) else { return };
        coverage::reached("placement: the planner takes a recovery's plan");
        for member in edits.members.into_values().flatten() {
            self.map_store.set_member(Arc::unwrap_or_clone(member));
        }
        for (group, assignment) in edits.groups {
            self.map_store.edit_group(group, |old| *old = Arc::unwrap_or_clone(assignment));
        }
        self.plan_soon(now);
    }

    /// Withdraws a recovery's instruction once its group has settled and has resolved the intents
    /// that it inherited, so that no old copy of a disk can act on the instruction again.
    fn finish_rebuilds(&mut self, now: Instant) {
        // A group that a split is filling notes its loss and inherits its intents only as it becomes a
        // shard. The map may call that split finished, on the word of replicas that are now lost.
        let map = self.map_store.draft();
        for (&group, _) in map.groups.iter().filter(|(_, it)| it.rebuild.is_some()) {
            let state = self.liveness.group(group, now);
            // mutant: rebuild_outlasts_handover
            if state.is_none_or(|it| it.leading.split.shards == 0)
                && map.slots_with(u16::MAX).origin(group).is_some()
            {
                self.liveness.note_group_change(group, now);
            }
        }
        let is_finished = |group, assignment: &Assignment, rebuild: &Rebuild| {
            self.liveness.group(group, now).is_some_and(|state| {
                let settled_for = state.unchanged_for(now);
                let is_held = rebuild.is_vouched_for()
                    && assignment.awaits_survivors(&state.leading.membership.voters);
                state.leading.term >= rebuild.term
                    && !is_held
                    && settled_for >= self.tuning.rebalance_delay
                    && state.leading.oldest_intent < settled_for / 2
            })
        };
        let groups = self.map_store.draft().groups.iter();
        let finished = groups.filter(|(group, assignment)| {
            assignment
                .rebuild
                .as_ref()
                .is_some_and(|rebuild| is_finished(**group, assignment, rebuild))
        });
        for group in finished.map(|(&group, _)| group).collect::<Vec<_>>() {
            self.map_store
                .edit_group(group, |it| (it.rebuild, it.initial_voters) = (None, Vec::new()));
        }
    }

    /// Takes a node's report, and answers with the changes to the map that the node lacks.
    fn record_report(&mut self, report: NodeReport, now: Instant, out: &mut Outbox) {
        let node = report.profile.id;
        if report.version > self.map_store.committed_map().version {
            return coverage::reached("placement: a planner has been superseded");
        }
        let quiet_period = match self.liveness.record_report(&report, now) {
            // Its files already wait to be replaced, and it needs the present map for that. Telling it
            // again would close its replicas, which may be the last copies of their shards.
            ReportResult::OldDisk { is_duplicate: false } if report.disk_damaged => {
                self.finish_moves(&report, now, out);
                Duration::ZERO
            }
            ReportResult::OldDisk { is_duplicate } => {
                let verdict = Message::OldDisk { incarnation: report.incarnation };
                // Two processes have this name, and it may lead to the other.
                if is_duplicate {
                    out.send_to_address(&report.profile.peer, verdict.clone());
                }
                return out.send(node, verdict);
            }
            ReportResult::Ignored => Duration::ZERO,
            ReportResult::Accepted(report_kind) => {
                match report_kind {
                    ReportKind::Nothing => {}
                    ReportKind::Traffic => self.resume_planning(now),
                    ReportKind::Change => self.note_change(now),
                    ReportKind::Urgent => {
                        self.note_change(now);
                        self.plan_soon(now);
                    }
                }
                self.update_profile(&report.profile);
                self.finish_splits(now);
                self.finish_moves(&report, now, out);
                self.activate_version();
                let nodes = self.map_store.draft().members.len();
                let quiet_period =
                    self.quiescence.grant_quiet_period(node, nodes, &self.tuning, now);
                self.liveness.extend_report(&report, now + quiet_period);
                quiet_period
            }
        };
        // A map to which no delta applies is replaced whole.
        let follows = self.map_store.follows_from(report.version, report.stamp);
        self.send_map_changes(
            node,
            if follows { report.version } else { 0 },
            quiet_period,
            now,
            out,
        );
    }

    /// Swaps in a node's new run. A disk that is behind what its node has reported gets no answer,
    /// since its own report draws the verdict, and it must not displace the run of the right disk.
    pub fn record_run(&mut self, node: NodeId, request: &RunRequest) {
        let map = self.map_store.draft();
        if request.cluster == map.cluster
            && map.members.get(&node).is_some_and(|member| !member.role.is_gone())
            && !self.liveness.node(node).is_ahead_of(request.run, request.boot_sync_seq)
            && self.map_store.runs.swap(node, request)
        {
            // If the displaced run is still going on, its next report is then found old.
            self.liveness.note_synced(node, request.run, request.sync_seq);
            self.map_store.save_sync_seqs(self.liveness.take_new_sync_seqs());
        }
    }

    fn update_profile(&mut self, profile: &Profile) {
        let member = &self.map_store.draft().members[&profile.id];
        if member.profile != *profile {
            self.map_store.set_member(Member { profile: profile.clone(), role: member.role });
        }
    }

    /// Drops the leaving replicas that their group has let go. This is the only way in which a replica
    /// leaves the map, outside a recovery. A report may be late, but then its generation is too.
    fn finish_moves(&mut self, report: &NodeReport, now: Instant, out: &mut Outbox) {
        for replica in &report.replicas {
            let (group, Some(leading)) = (replica.group, &replica.leading) else { continue };
            let Some(assignment) = self.map_store.draft().groups.get(&group) else { continue };
            let mut leaving = assignment.leaving.clone();
            leaving.retain(|&old| !assignment.is_released(old, &leading.membership));
            if leaving != assignment.leaving {
                if assignment.is_met_by(&leading.membership) {
                    out.effects.push(Effect::Event(Event::ReplicaMoveEnded { group }));
                }
                self.map_store.edit_group(group, |assignment| assignment.leaving = leaving);
                self.plan_soon(now);
            }
        }
    }

    fn send_map_changes(
        &self,
        node: NodeId,
        version: u64,
        quiet_period: Duration,
        now: Instant,
        out: &mut Outbox,
    ) {
        let map = self.map_store.committed_map();
        let deltas = self.map_store.deltas_after(version).unwrap_or_else(|| {
            coverage::reached("placement: a node is too far behind for deltas");
            out.offer_map(node, map, now);
            Vec::new()
        });
        out.send(node, Message::Changes { cluster: map.cluster, deltas, quiet_period });
    }

    pub fn take_batch(&mut self) -> Option<Bytes> {
        self.map_store.take_batch()
    }

    /// Tells the nodes that a change concerns. The others hear of it when they next report.
    pub fn committed(&mut self, batch: u64, now: Instant, out: &mut Outbox) {
        let before = Arc::clone(self.map_store.committed_map());
        let deltas = self.map_store.committed(batch);
        self.map_store.runs.committed(batch).for_each(|(node, answer)| out.send(node, answer));
        if !deltas.is_empty() {
            self.note_change(now);
        }
        let mut concerned = Vec::new();
        if before.cluster_version() != self.map_store.committed_map().cluster_version() {
            concerned.extend(before.members.keys().copied());
        }
        for delta in &deltas {
            concerned.extend(delta.members.keys().copied());
            if delta.users.is_some() {
                concerned.extend(before.members.keys().copied());
            }
            for (&group, assignment) in &delta.groups {
                concerned.extend(assignment.replicas().map(|replica| replica.node()));
                concerned.extend(before.nodes_of(group));
            }
        }
        concerned.sort_unstable();
        concerned.dedup();
        for node in concerned {
            if let Some(version) = self.liveness.version_on(node, now) {
                self.send_map_changes(node, version, Duration::ZERO, now, out);
            }
        }
    }

    /// Something has changed, so quiet periods end and planning returns to its normal pace.
    fn note_change(&mut self, now: Instant) {
        self.quiescence.note_change(now);
        self.resume_planning(now);
    }

    fn resume_planning(&mut self, now: Instant) {
        self.plan_at = self.plan_at.min(now.max(self.planned + self.tuning.plan_interval));
    }

    /// Brings the next round of planning forward.
    fn plan_soon(&mut self, now: Instant) {
        self.plan_at = self.plan_at.min(now.max(self.planned + self.tuning.plan_interval / 5));
    }

    /// Checks that the failure detector watches exactly the members, and that the versions agree.
    pub fn verify(&self) -> Consistency {
        let members = self.map_store.draft().members.keys();
        verify!(
            members.eq(self.liveness.nodes()),
            "the planner watches other nodes than its members"
        );
        self.map_store.verify()
    }

    pub fn deadline(&self) -> Instant {
        self.plan_at
    }

    /// Runs a round of planning, if one is due.
    pub fn tick(&mut self, now: Instant, out: &mut Outbox) {
        if now < self.plan_at {
            return;
        }
        if now - self.plan_at >= self.tuning.down_timeout {
            // The silence was this node's own.
            coverage::reached("placement: a planner wakes from a pause");
            self.liveness.restart_grace_periods(now);
            self.quiescence.note_change(now);
        }

        // mutant: run_answered_early
        // Bring the membership and the estimates up to date.
        self.end_maintenance_if_due(now);
        self.update_quiescence(now, out);
        self.detect_replaced_disks(now);
        self.retire_empty_nodes();
        self.finish_rebuilds(now);
        self.note_restore(now);
        self.liveness.raise_size_estimates(self.map_store.draft(), now);

        // Plan moves, the most urgent first, since each uses up some of the copies that may run at
        // once.
        let repair_tuning = self.repair_tuning();
        let in_maintenance = self.map_store.draft().maintenance().is_some();
        let homes = self.relief.homes(self.map_store.draft());
        let mut cluster_load = ClusterLoad::new(self.map_store.draft(), &self.liveness, homes, now);
        cell_balance::arrange(&cluster_load, &mut self.map_store, &repair_tuning);
        repair::keep_mended_voters(&mut cluster_load, &mut self.map_store);
        let repairs = repair::repair(&mut cluster_load, &mut self.map_store, &repair_tuning);
        repair::promote_second_replicas(&mut cluster_load, &mut self.map_store);
        repair::relieve_full_disks(&mut cluster_load, &mut self.map_store, &self.tuning);
        repair::drop_surplus_replicas(&mut cluster_load, &mut self.map_store);
        let may_copy =
            // mutant: balance_during_maintenance
            !in_maintenance && (!repairs.is_restoring_voters || self.tuning.balances_during_repair);
        if may_copy {
            self.cursor = rebalance::balance(
                &mut cluster_load,
                &mut self.map_store,
                self.cursor,
                &self.tuning,
            );
        }
        let searched = rebalance::balance_stride(&cluster_load);
        let mut room = Room::new(&cluster_load, self.map_store.draft(), self.relief.relieved());
        self.relief.review(&cluster_load, &room, self.map_store.draft());
        leader_balance::choose(&mut cluster_load, &mut room, &mut self.map_store, &mut self.relief);
        self.relief.plan(&mut cluster_load, &mut room, &mut self.map_store, may_copy);
        self.relief.name_weak_nodes(&cluster_load, &room, &mut self.map_store);
        leader_balance::name_successors(&cluster_load, &mut self.map_store);
        out.effects.extend(cluster_load.events.into_iter().map(Effect::Event));
        for group in cluster_load.redirected {
            self.liveness.note_group_change(group, now);
        }
        self.plan_splits(now, out);
        let groups = self.map_store.draft().groups.len();
        (self.planned, self.plan_at) =
            (now, now + self.quiescence.next_round_delay(searched, groups, &self.tuning));

        if now >= self.invite_at {
            self.invite_at = now + self.tuning.report_interval * 2;
            self.invite_silent_members(now, out);
            repairs.short_of_room.into_iter().for_each(|node| out.send(node, Message::RoomNeeded));
        }
        if now >= self.save_sync_seqs_at {
            self.save_sync_seqs_at = now + self.tuning.sync_seq_save_interval;
            self.map_store.save_sync_seqs(self.liveness.take_new_sync_seqs());
        }
    }

    /// No node may be quiet while another is missing, until its replicas have been rebuilt.
    fn update_quiescence(&mut self, now: Instant, out: &mut Outbox) {
        let members = self.map_store.draft().members.iter();
        let present = members.filter(|(_, it)| !it.role.is_gone()).map(|(&node, _)| node);
        let missed =
            self.tuning.report_interval * 3..self.tuning.dead_timeout + self.tuning.quiesce_delay;
        if present.clone().any(|node| missed.contains(&self.liveness.node(node).silence(now))) {
            self.quiescence.note_change(now);
        }
        if self.quiescence.must_end_quiet_periods(&self.tuning, now) {
            coverage::reached("placement: quiet periods are ended");
            self.liveness.end_quiet_periods(now);
            present.for_each(|node| out.send(node, Message::Invite));
        }
    }

    /// An address belongs to the node that reports from it. A silent node whose address another has
    /// taken has lost its disk, so there is no point in waiting for it.
    fn detect_replaced_disks(&mut self, now: Instant) {
        let members = &self.map_store.draft().members;
        let reporting = members.iter().filter(|(node, _)| self.liveness.is_reporting(**node, now));
        let occupants: HashMap<&str, NodeId> =
            reporting.map(|(&node, member)| (member.profile.peer.as_str(), node)).collect();
        let mut changes = Vec::new();
        for (&node, member) in members {
            let Some(&occupant) = occupants.get(member.profile.peer.as_str()) else { continue };
            let is_replaced = self.liveness.has_missed_a_report(node, now)
                && self.liveness.has_heard_of(occupant, node);
            if member.role != Role::Replaced && !member.role.is_lost() && is_replaced {
                coverage::reached("placement: a new disk takes over an address");
                changes.push((node, Role::Replaced));
            } else if member.role == Role::Replaced && occupant == node {
                changes.push((node, Role::Active));
            }
        }
        changes.into_iter().for_each(|(node, role)| self.map_store.set_role(node, role));
    }

    /// Completes the removal of the leaving and replaced nodes that hold no more replicas.
    fn retire_empty_nodes(&mut self) {
        let map = self.map_store.draft();
        let with_role = |role| -> Vec<NodeId> {
            map.members
                .iter()
                .filter(|(_, member)| member.role == role)
                .map(|(&id, _)| id)
                .collect()
        };
        let (mut replaced, mut leaving) = (with_role(Role::Replaced), with_role(Role::Leaving));
        if replaced.is_empty() && leaving.is_empty() {
            return;
        }
        let replicas = map.groups.values().flat_map(|group| group.replicas());
        let holders: HashSet<NodeId> = replicas.map(|replica| replica.node()).collect();
        replaced.retain(|node| !holders.contains(node));
        leaving.retain(|node| !holders.contains(node));
        let excess = with_role(Role::Left).into_iter().skip(MAX_LEFT);
        for node in replaced.into_iter().chain(excess) {
            self.map_store.forget(node);
            self.liveness.forget(node);
        }
        leaving.into_iter().for_each(|node| self.map_store.set_role(node, Role::Left));
    }

    /// A node that lost its disk, or was fenced, may have only itself in `--join`, so it has to be found.
    fn invite_silent_members(&mut self, now: Instant, out: &mut Outbox) {
        let members = &self.map_store.draft().members;
        let is_vacant =
            |peer| members.values().all(|it| it.role.is_lost() || it.profile.peer != peer);
        let later = members.range(self.invited..).filter(|(node, _)| **node != self.invited);
        let missed = later.chain(members.range(..=self.invited)).filter(|&(&node, member)| {
            let peer = member.profile.peer.as_str();
            let is_missed = match member.role {
                Role::Active | Role::Leaving => self.liveness.has_missed_a_report(node, now),
                Role::Fenced => is_vacant(peer),
                Role::Replaced | Role::Left | Role::Lost => false,
            };
            is_missed && !peer.is_empty()
        });
        for (&node, member) in missed.take(MAX_INVITES).collect::<Vec<_>>() {
            out.send_to_address(&member.profile.peer, Message::Invite);
            self.invited = node;
        }
    }
}
