//! The state machine of the map's group, which runs on its leader only.
//!
//! It hears reports, and edits the map: who is a member, where each group should be, and which
//! replicas may go. Nodes see an edit only once it has committed. What it knows of who is alive is
//! not replicated, so a new planner gives every node a fresh grace.

mod calm;
mod fleet;
mod leaders;
mod ledger;
mod moves;
mod seating;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use calm::Calm;
use fleet::{Fleet, Hearing, Tidings};
use ledger::Ledger;
pub use ledger::ledger_query;
use seating::Seating;
use tallyport_model::{
    GroupId, HashMap, HashSet, Instant, NodeId,
    codec::Malformed,
    event::Event,
    placement::{Member, Message, Profile, Report, Role, ShardMap},
    probe,
    recovery::RecoveryPlan,
    rows::Row,
};

use crate::{Effect, Tuning, layout, outbox::Outbox, recovery};

/// Further nodes are not admitted.
const MAX_MEMBERS: usize = 16_384;
/// Beyond this, a decommissioned node is forgotten, and would join afresh if it were started.
const MAX_LEFT: usize = 256;

pub(crate) struct Planner {
    tuning: Tuning,
    ledger: Ledger,
    fleet: Fleet,
    calm: Calm,
    planned: Instant,
    plan_at: Instant,
    invite_at: Instant,
    remember_at: Instant,
    /// Where the search for better places goes on.
    cursor: GroupId,
}

impl Planner {
    pub fn new(
        rows: Vec<Row>,
        cached: &ShardMap,
        tuning: Tuning,
        now: Instant,
    ) -> Result<Planner, Malformed> {
        let (mut ledger, marks) = Ledger::load(rows, cached)?;
        for left_behind in cached.members.values().filter(|it| it.profile.peer.is_empty()) {
            if let Some(member) = ledger.draft().members.get(&left_behind.profile.id)
                && !member.profile.peer.is_empty()
            {
                let profile = Profile { peer: String::new(), ..member.profile.clone() };
                ledger.set_member(Member { profile, role: member.role });
            }
        }
        Ok(Planner {
            fleet: Fleet::new(ledger.draft(), marks, tuning.clone(), now),
            ledger,
            calm: Calm::new(now),
            planned: now,
            plan_at: now + tuning.plan_every,
            invite_at: now,
            remember_at: now,
            cursor: GroupId(0),
            tuning,
        })
    }

    pub fn receive(&mut self, message: Message, now: Instant, out: &mut Outbox) {
        let map = self.ledger.draft();
        match message {
            Message::Report(report) if report.cluster == map.cluster => self.hear(report, now, out),
            Message::Sponsor { cluster, profile }
                if cluster == map.cluster
                    && map.members.len() < MAX_MEMBERS
                    && !map.members.contains_key(&profile.id) =>
            {
                self.fleet.expect(profile.id, map.version + 1, now);
                self.ledger.set_member(Member { profile, role: Role::Active });
            }
            Message::Decommission { cluster, node }
                if cluster == map.cluster
                    && map.members.get(&node).is_some_and(|member| member.role == Role::Active)
                    && layout::can_spare(map, node) =>
            {
                self.ledger.set_role(node, Role::Leaving);
                self.hurry(now);
            }
            Message::ProposeUsers { cluster, users }
                if cluster == map.cluster && users.edition == map.users.edition + 1 =>
            {
                self.ledger.set_users(users);
            }
            Message::Recover(plan) => self.recover(&plan, now),
            _ => {}
        }
    }

    fn recover(&mut self, plan: &RecoveryPlan, now: Instant) {
        let edits = recovery::amend(self.ledger.draft(), plan);
        let Some(edits) = edits.filter(|it| !it.groups.contains_key(&GroupId::MAP)) else { return };
        probe::reached("placement: the planner takes a recovery's plan");
        for member in edits.members.into_values().flatten() {
            self.ledger.set_member(Arc::unwrap_or_clone(member));
        }
        for (group, assignment) in edits.groups {
            self.ledger.edit_group(group, |old| *old = Arc::unwrap_or_clone(assignment));
        }
        self.hurry(now);
    }

    /// Withdraws a recovery's instruction once its group has settled and has resolved the intents
    /// that it inherited, so that no old copy of a disk can act on the instruction again.
    fn finish_rebuilds(&mut self, now: Instant) {
        let is_finished = |group, term| {
            self.fleet.group(group, now).is_some_and(|state| {
                let settled_for = state.undisturbed_for(now);
                state.leading.term >= term
                    && settled_for >= self.tuning.settle_for
                    && state.leading.oldest_intent < settled_for / 2
            })
        };
        let groups = self.ledger.draft().groups.iter();
        let finished = groups.filter(|(group, assignment)| {
            assignment.rebuild.as_ref().is_some_and(|rebuild| is_finished(**group, rebuild.term))
        });
        for group in finished.map(|(&group, _)| group).collect::<Vec<_>>() {
            self.ledger.edit_group(group, |it| (it.rebuild, it.founders) = (None, Vec::new()));
        }
    }

    fn hear(&mut self, report: Report, now: Instant, out: &mut Outbox) {
        let node = report.profile.id;
        if report.version > self.ledger.committed_map().version {
            return probe::reached("placement: a planner has been superseded");
        }
        let rest = match self.fleet.hear(&report, now) {
            // Its files already wait to be replaced, and it needs the present map for that. Telling it
            // again would close its replicas, whose answers one that has rebooted may need.
            Hearing::OldDisk { is_duplicate: false } if report.disk_damaged => {
                self.finish_moves(&report, now, out);
                Duration::ZERO
            }
            Hearing::OldDisk { .. } => {
                return out.send(node, Message::OldDisk { incarnation: report.incarnation });
            }
            Hearing::Ignored => Duration::ZERO,
            Hearing::Heard(tidings) => {
                match tidings {
                    Tidings::Nothing => {}
                    Tidings::Traffic => self.end_leisure(now),
                    Tidings::News => self.stir(now),
                    Tidings::Urgent => {
                        self.stir(now);
                        self.hurry(now);
                    }
                }
                self.update_profile(&report.profile);
                self.finish_moves(&report, now, out);
                let nodes = self.ledger.draft().members.len();
                let rest = self.calm.grant_rest(node, nodes, &self.tuning, now);
                self.fleet.let_rest(&report, now + rest);
                rest
            }
        };
        self.bring_up_to_date(node, report.version, rest, now, out);
    }

    fn update_profile(&mut self, profile: &Profile) {
        let member = &self.ledger.draft().members[&profile.id];
        if member.profile != *profile {
            self.ledger.set_member(Member { profile: profile.clone(), role: member.role });
        }
    }

    /// Lets leaving replicas go once their group has committed its target. A report may be late,
    /// but every move brings in a new generation, so it cannot describe the target by accident.
    fn finish_moves(&mut self, report: &Report, now: Instant, out: &mut Outbox) {
        for replica in &report.replicas {
            if let Some(leading) = &replica.leading
                && let Some(assignment) = self.ledger.draft().groups.get(&replica.group)
                && !assignment.leaving.is_empty()
                && assignment.is_met_by(&leading.membership)
            {
                self.ledger.edit_group(replica.group, |assignment| assignment.leaving.clear());
                out.effects.push(Effect::Event(Event::ReplicaMoveEnded { group: replica.group }));
                self.hurry(now);
            }
        }
    }

    fn bring_up_to_date(
        &self,
        node: NodeId,
        version: u64,
        rest: Duration,
        now: Instant,
        out: &mut Outbox,
    ) {
        let map = self.ledger.committed_map();
        let deltas = self.ledger.deltas_after(version).unwrap_or_else(|| {
            probe::reached("placement: a node is too far behind for deltas");
            out.offer_map(node, map, now);
            Vec::new()
        });
        out.send(node, Message::Changes { cluster: map.cluster, deltas, rest });
    }

    pub fn take_batch(&mut self) -> Option<Bytes> {
        self.ledger.take_batch()
    }

    /// Tells the nodes that a change concerns. The others hear of it when they next report.
    pub fn committed(&mut self, batch: u64, now: Instant, out: &mut Outbox) {
        let before = Arc::clone(self.ledger.committed_map());
        let deltas = self.ledger.committed(batch);
        if !deltas.is_empty() {
            self.stir(now);
        }
        let mut concerned = Vec::new();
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
            if let Some(version) = self.fleet.version_on(node, now) {
                self.bring_up_to_date(node, version, Duration::ZERO, now, out);
            }
        }
    }

    fn stir(&mut self, now: Instant) {
        self.calm.disturb(now);
        self.end_leisure(now);
    }

    fn end_leisure(&mut self, now: Instant) {
        self.plan_at = self.plan_at.min(now.max(self.planned + self.tuning.plan_every));
    }

    fn hurry(&mut self, now: Instant) {
        self.plan_at = self.plan_at.min(now.max(self.planned + self.tuning.plan_every / 5));
    }

    pub fn deadline(&self) -> Instant {
        self.plan_at
    }

    pub fn tick(&mut self, now: Instant, out: &mut Outbox) {
        if now < self.plan_at {
            return;
        }
        if now - self.plan_at >= self.tuning.down_after {
            // The silence was this node's own.
            probe::reached("placement: a planner wakes from a pause");
            self.fleet.forgive(now);
            self.calm.disturb(now);
        }
        self.watch_over_rests(now, out);
        self.settle_addresses(now);
        self.retire_empty_nodes();
        self.finish_rebuilds(now);
        self.fleet.weigh();
        self.fleet.learn_from_overflows(self.ledger.draft(), now);
        let mut seating = Seating::new(self.ledger.draft(), &self.fleet, now);
        let short_of_room = moves::repair(&mut seating, &mut self.ledger, &self.tuning);
        moves::promote_second_replicas(&mut seating, &mut self.ledger);
        moves::relieve_full_disks(&mut seating, &mut self.ledger, &self.tuning);
        self.cursor = moves::balance(&mut seating, &mut self.ledger, self.cursor, &self.tuning);
        let searched = moves::balance_stride(&seating);
        let changed = leaders::choose(&mut seating, &mut self.ledger);
        out.effects.extend(seating.events.into_iter().map(Effect::Event));
        for group in changed {
            self.fleet.disturb(group, now);
        }
        let groups = self.ledger.draft().groups.len();
        (self.planned, self.plan_at) = (now, now + self.calm.pause(searched, groups, &self.tuning));

        if now >= self.invite_at {
            self.invite_at = now + self.tuning.report_every * 2;
            self.invite(now, out);
            short_of_room.into_iter().for_each(|node| out.send(node, Message::RoomNeeded));
        }
        if now >= self.remember_at {
            self.remember_at = now + self.tuning.remember_marks_every;
            self.ledger.remember(self.fleet.take_new_marks());
        }
    }

    /// There is no calm while a node is missed, until its replicas have been rebuilt.
    fn watch_over_rests(&mut self, now: Instant, out: &mut Outbox) {
        let members = self.ledger.draft().members.iter();
        let present = members.filter(|(_, it)| !it.role.is_gone()).map(|(&node, _)| node);
        let missed = self.tuning.report_every * 3..self.tuning.dead_after + self.tuning.calm_after;
        if present.clone().any(|node| missed.contains(&self.fleet.node(node).silence(now))) {
            self.calm.disturb(now);
        }
        if self.calm.ends_rests(&self.tuning, now) {
            probe::reached("placement: rests are ended");
            self.fleet.end_rests(now);
            present.for_each(|node| out.send(node, Message::Invite));
        }
    }

    /// An address belongs to whoever speaks from it. A silent node whose address another has taken
    /// has lost its disk, so there is no point in waiting for it.
    fn settle_addresses(&mut self, now: Instant) {
        let members = &self.ledger.draft().members;
        let speaking = members.iter().filter(|(node, _)| self.fleet.is_speaking(**node, now));
        let speakers: HashMap<&str, NodeId> =
            speaking.map(|(&node, member)| (member.profile.peer.as_str(), node)).collect();
        let mut changes = Vec::new();
        for (&node, member) in members {
            let Some(&speaker) = speakers.get(member.profile.peer.as_str()) else { continue };
            let is_succeeded =
                self.fleet.has_fallen_silent(node, now) && self.fleet.has_heard_of(speaker, node);
            if !matches!(member.role, Role::Replaced | Role::Lost) && is_succeeded {
                probe::reached("placement: a new disk takes over an address");
                changes.push((node, Role::Replaced));
            } else if member.role == Role::Replaced && speaker == node {
                changes.push((node, Role::Active));
            }
        }
        changes.into_iter().for_each(|(node, role)| self.ledger.set_role(node, role));
    }

    fn retire_empty_nodes(&mut self) {
        let map = self.ledger.draft();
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
            self.ledger.forget(node);
            self.fleet.forget(node);
        }
        leaving.into_iter().for_each(|node| self.ledger.set_role(node, Role::Left));
    }

    /// A node that lost its disk may have only itself in `--join`, so it has to be found.
    fn invite(&self, now: Instant, out: &mut Outbox) {
        for (&node, member) in &self.ledger.draft().members {
            let is_missed = matches!(member.role, Role::Active | Role::Leaving);
            if is_missed
                && !member.profile.peer.is_empty()
                && self.fleet.has_fallen_silent(node, now)
            {
                out.send_to_address(&member.profile.peer, Message::Invite);
            }
        }
    }
}
