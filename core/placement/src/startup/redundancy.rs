//! Asks the cluster whether it can do without this node's damaged or old files.
//!
//! Faults are correlated, so a node never acts on what it alone has seen. Bad files stay in place
//! until a status request shows that every group has a live majority without them. Then they are set
//! aside, and the node rejoins as a new one. They are deleted once every group has all its replicas
//! again, because making those copies reads, and so checks, what the others hold. If the rest of
//! the copies cannot be made for want of the room that they take, a live majority has to be enough.
//! Neither shows that the others hold what a rebuild left out, so the disk is also given the cuts.
//! It compares the files with them as soon as there is a majority, so that an alarm waits for no repair.

use std::time::Duration;

use tallyport_model::{
    ClusterId, GroupId, Instant, NodeId,
    disk::{Cut, DiskCondition, Recovered, ShardCuts},
    placement::{Message, Redundancy, Role, ShardMap},
};

use crate::{Effect, Stop, outbox::Outbox};

pub(crate) struct RedundancyCheck {
    condition: DiskCondition,
    quarantined: Vec<ClusterId>,
    /// The cuts with which the files in quarantine were last compared.
    compared_with: Option<ShardCuts>,
    join: Vec<String>,
    /// A member that came looking for whoever had this address before.
    inviter: Option<NodeId>,
    /// Whether the planner has said, since the last answer, that a repair waits for room here.
    is_room_needed: bool,
    interval: Duration,
    next: Instant,
}

impl RedundancyCheck {
    pub fn new(
        disk: &Recovered,
        join: &[String],
        interval: Duration,
        now: Instant,
    ) -> RedundancyCheck {
        let (condition, quarantined, join) =
            (disk.condition, disk.quarantined.clone(), join.into());
        RedundancyCheck {
            condition,
            quarantined,
            compared_with: None,
            join,
            inviter: None,
            is_room_needed: false,
            interval,
            next: now,
        }
    }

    /// Whether the node runs on a temporary disk, and so must do nothing but ask.
    pub fn is_unusable(&self) -> bool {
        matches!(self.condition, DiskCondition::Unusable { .. })
    }

    /// Whether the unusable files are those of this node.
    pub fn asks_about(&self, asked: NodeId) -> bool {
        matches!(self.condition, DiskCondition::Unusable { node: Some(node), .. } if node == asked)
    }

    pub fn invited_by(&mut self, node: NodeId) {
        self.inviter = Some(node);
    }

    pub fn note_room_needed(&mut self) {
        self.is_room_needed = true;
    }

    pub fn deadline(&self, map: Option<&ShardMap>) -> Option<Instant> {
        let has_question = |map: &ShardMap| {
            self.condition == DiskCondition::Damaged || self.quarantined.contains(&map.cluster)
        };
        (self.is_unusable() || map.is_some_and(has_question)).then_some(self.next)
    }

    /// A node that has a map makes the status request itself.
    pub fn tick(&mut self, map: Option<&ShardMap>, now: Instant, out: &mut Outbox) {
        if self.deadline(map).is_none_or(|due| now < due) {
            return;
        }
        self.next = now + self.interval;
        let address = out.me.peer.clone();
        if let DiskCondition::Unusable { node, cluster } = self.condition {
            let query = Message::RedundancyQuery { address, node, cluster };
            self.join.iter().for_each(|peer| out.send_to_address(peer, query.clone()));
            self.inviter.into_iter().for_each(|inviter| out.send(inviter, query.clone()));
        } else {
            let cluster = map.map(|map| map.cluster);
            out.send(out.me.id, Message::RedundancyQuery { address, node: None, cluster });
        }
    }

    /// Returns the reason to stop, if the node's files may now be set aside.
    pub fn answered(
        &mut self,
        cluster: ClusterId,
        redundancy: Redundancy,
        is_disk_full: bool,
        map: Option<&ShardMap>,
        out: &mut Outbox,
    ) -> Option<Stop> {
        // Waiting for every replica would be waiting for ever, if the old files are in their way.
        let is_in_the_way = std::mem::take(&mut self.is_room_needed) || is_disk_full;
        let enough = if is_in_the_way { Redundancy::Majority } else { Redundancy::Full };
        if redundancy >= Redundancy::Majority
            && self.quarantined.contains(&cluster)
            && let Some(map) = map
        {
            let shards = map.groups.range(..GroupId::MAP).filter(|(_, it)| !it.cuts.is_empty());
            let by_shard = shards.map(|(&group, it)| (group, it.cuts.clone())).collect();
            let mut cuts = ShardCuts { by_shard, inherited: map.inherited_shards() };
            if !cuts.is_empty() {
                cuts.by_shard.insert(GroupId(map.planned_shards()), vec![Cut::NO_SHARD]);
            }
            // mutant: quarantine_kept
            if redundancy >= enough {
                self.quarantined.retain(|&other| other != cluster);
                out.effects.push(Effect::DeleteQuarantined(cluster, cuts));
                // mutant: quarantine_late_alarm
            } else if self.compared_with.as_ref() != Some(&cuts) {
                self.compared_with = Some(cuts.clone());
                out.effects.push(Effect::CompareQuarantined(cluster, cuts));
            }
        }
        // mutant: set_aside_on_majority
        (redundancy >= Redundancy::Majority && self.condition != DiskCondition::Sound)
            .then_some(Stop::Replaceable(cluster))
    }
}

/// Whether the files that a query asks about are this cluster's. Any other cluster's word is
/// worthless, however healthy it is.
pub(crate) fn concerns(
    map: &ShardMap,
    address: &str,
    node: Option<NodeId>,
    cluster: Option<ClusterId>,
) -> bool {
    let is_member = || {
        node.is_some_and(|node| map.members.contains_key(&node))
            || map.members.values().any(|member| member.profile.peer == address)
    };
    // mutant: own_cluster_only
    cluster.map_or_else(is_member, |cluster| cluster == map.cluster)
}

/// Such a node gets no answer, because it would set its files aside and rejoin as a new member.
pub(crate) fn is_decommissioned(map: &ShardMap, node: NodeId) -> bool {
    map.members.get(&node).is_some_and(|it| matches!(it.role, Role::Leaving | Role::Left))
}
