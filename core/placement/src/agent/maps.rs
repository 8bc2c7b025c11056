//! Which shard maps an agent adopts, and what it does when one leaves its node out.
//!
//! It adopts a map only if that is sound, newer than its own, and from its own history of its own
//! cluster or one that descends from that.

use std::{sync::Arc, time::Duration};

use tallyport_model::{
    ClusterId, GroupId, Instant, NodeId, coverage,
    disk::RecoveredReplica,
    event::Event,
    placement::{Delta, Lineage, Message, Role, ShardMap},
    quorum_recovery::RecoveryPlan,
};

use super::Agent;
use crate::{
    Effect, Stop,
    limits::agent_maps::{DECLARED_LOST_TIMEOUT, STARTUP_WITNESSES},
    quorum_recovery,
    startup::bootstrap::{self, Outcome},
};

impl Agent {
    /// Lost nodes that return together could elect leaders among themselves, so a node speaks to
    /// some other members as it starts. Any that knows it to be lost says so long before an election.
    pub(super) fn check_not_lost(&mut self, now: Instant) {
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

    pub(super) fn accept_declared_lost(
        &mut self,
        cluster: ClusterId,
        fenced_in: Option<&Lineage>,
        now: Instant,
    ) {
        let record = self.local_map_store.record();
        let history = record.map.as_ref().map(|map| map.lineage.current());
        match fenced_in {
            _ if record.declared_lost => {}
            // mutant: other_history_kept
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

    pub(super) fn apply_recovery_plan(&mut self, plan: Arc<RecoveryPlan>, now: Instant) {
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

    /// Whether this map of the cluster and the one that this node holds have each been through a recovery
    /// that the other has not.
    pub(super) fn is_rival(&self, offered: &ShardMap) -> bool {
        self.local_map_store.record().map.as_ref().is_some_and(|held| {
            held.cluster == offered.cluster
                && !held.lineage.includes(offered.lineage.current())
                && !offered.lineage.includes(held.lineage.current())
        })
    }

    /// A node stops once most of its map's group are rivals, since its own history cannot then go on.
    pub(super) fn note_rival(&mut self, node: NodeId) {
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
    pub(super) fn consider_map(&mut self, map: Arc<ShardMap>, now: Instant) {
        let (me, record) = (self.out.me.id, self.local_map_store.record());
        match &record.map {
            Some(held) if held.cluster != map.cluster || held.version >= map.version => {}
            Some(held) if !map.lineage.includes(held.lineage.current()) => {}
            _ if !map.is_sound() => {}
            Some(held) if !map.has_groups_of(held) => {
                // A node that the map counts as gone is told so by a message of its own.
                let is_member = map.members.get(&me).is_some_and(|it| !it.role.is_gone());
                if is_member
                    && map.lineage.current() != held.lineage.current()
                    && let Some((&newest, _)) = held.groups.range(..GroupId::MAP).next_back()
                {
                    self.stop(Stop::Diverged(newest));
                }
            }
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
    pub(super) fn apply_deltas(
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
        let required = map.cluster_version().required;
        // mutant: older_node_takes_the_map
        if required > self.heartbeater.release.speaks {
            coverage::reached("placement: a map requires a newer release");
            self.stop(Stop::OldRelease(required));
        } else if role == Some(Role::Lost) || self.local_map_store.record().declared_lost {
            self.accept_declared_lost(map.cluster, None, now);
        } else if role == Some(Role::Fenced) {
            self.stop(Stop::Fenced(map.cluster));
        } else if role.is_some() {
            self.local_map_store.adopt(map, now, &mut self.out);
        } else if self.may_join_again(&map) {
            coverage::reached("placement: a recovery has lost a newcomer's admission");
            self.ask_to_join(&map);
        } else {
            coverage::reached("placement: a forgotten node returns");
            self.stop(self.diverged_group(&map).map_or(Stop::OldDisk(None), Stop::Diverged));
        }
    }

    /// Whether a map that omits this node may only have missed its admission. A recovery begins from the
    /// survivors' copies, which are saved late, and a node without replicas has nothing that could be old.
    fn may_join_again(&self, map: &ShardMap) -> bool {
        self.local_map_store.record().map.as_ref().is_some_and(|held| {
            // mutant: newcomer_joins_again
            held.lineage.current() != map.lineage.current()
                && held.replicas_on(self.out.me.id).next().is_none()
                && self.replicas_at_start.is_empty()
        })
    }

    /// The node keeps its own map meanwhile, so its greetings draw this one again until it is admitted.
    fn ask_to_join(&mut self, map: &ShardMap) {
        let join = Message::ForwardJoin { cluster: map.cluster, profile: self.out.me.clone() };
        for holder in map.nodes_of(GroupId::MAP).into_iter().filter_map(|it| map.profile(it)) {
            self.out.send_to_address(&holder.peer, join.clone());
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
