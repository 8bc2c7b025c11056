//! The shard map: which nodes there are, and which replicas each should hold.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{Lineage, Properties};
use crate::{
    ClusterId, GroupId, NodeId, ReplicaId, codec,
    disk::{Cut, Membership},
    quorum_recovery::Rebuild,
    replication::TERMS_PER_GENERATION,
    users::Users,
};

/// What a node says about itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// The name that is stored on its disk.
    pub id: NodeId,
    /// Where clients reach it, which is also its name.
    pub client: String,
    /// Where cluster-mode clients reach it. Empty if it has no such port.
    pub cluster_mode: String,
    /// Where other nodes reach it. Empty if its cluster has moved without it.
    pub peer: String,
    /// Empty if none was given.
    pub zone: String,
    /// How many worker threads it has.
    pub workers: u16,
}

impl Profile {
    /// Nodes whose peer addresses differ only in the port share a machine.
    pub fn machine(&self) -> &str {
        self.peer.rsplit_once(':').map_or(&self.peer, |(host, _port)| host)
    }
}

/// A node that is in the shard map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// What the node last said about itself.
    pub profile: Profile,
    /// Whether the node is staying.
    pub role: Role,
}

/// Whether a member is staying in the cluster. Only an active one is given replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// An ordinary member, whether it is up or down.
    Active,
    /// Another node has taken its address. It is forgotten once it holds nothing.
    Replaced,
    /// Being decommissioned.
    Leaving,
    /// Decommissioned, and remembered only so that it does not come back.
    Left,
    /// Declared lost by `tallyport recover`. It is remembered for ever, and nothing that it says is
    /// heeded, since its replicas may belong to groups that have been rebuilt without them.
    Lost,
    /// Absent when `tallyport trust-disk` ended a wait. It is turned away like a lost node, but its
    /// machine may then rejoin as a new one. A node that has saved this role for another never unlearns it.
    Fenced,
}

impl Role {
    /// Whether the node is remembered only so that it can be turned away.
    pub fn is_gone(self) -> bool {
        self == Role::Left || self.is_lost()
    }

    /// Whether nothing that the node says is heeded.
    pub fn is_lost(self) -> bool {
        matches!(self, Role::Lost | Role::Fenced)
    }
}

/// Where one group should be. A replica that is in neither list is gone for good.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The voters that the group's leader should bring about, the preferred leader first.
    pub target: Vec<ReplicaId>,
    /// No longer wanted, but kept until the group has [let them go](Assignment::is_released).
    pub leaving: Vec<ReplicaId>,
    /// The voters that start the group from nothing, and no other may. They are of generation
    /// zero, unless a recovery has founded the group again.
    pub initial_voters: Vec<ReplicaId>,
    /// Rises whenever a replica enters or leaves `target`. A new replica is named after it.
    pub generation: u16,
    /// Set by a recovery, and cleared once the rebuilt group has settled.
    pub rebuild: Option<Rebuild>,
    /// How many replicas the group had before a recovery cut its target down to one, or before it
    /// gave up a damaged voter. It is zero if neither has happened.
    pub replicas_before_loss: u8,
    /// The target's new replica is to stay a learner for now, even once it has caught up.
    pub defers_promotion: bool,
    /// Where the group was rebuilt, the latest last. Files that took no part are compared with these
    /// before they are overwritten or deleted.
    pub cuts: Vec<Cut>,
}

impl Assignment {
    /// The assignment of a new group, which these voters start from nothing.
    pub fn founded_by(voters: Vec<ReplicaId>) -> Assignment {
        Assignment {
            initial_voters: voters.clone(),
            target: voters,
            leaving: Vec::new(),
            generation: 0,
            rebuild: None,
            replicas_before_loss: 0,
            defers_promotion: false,
            cuts: Vec::new(),
        }
    }

    /// With fewer sound replicas than this, the group is under-replicated.
    pub fn replicas_needed(&self) -> usize {
        self.target.len().max(self.replicas_before_loss.into())
    }

    /// Every replica that should exist, the likeliest leader first.
    pub fn replicas(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.target.iter().chain(&self.leaving).copied()
    }

    /// Replaces a list with the nodes of those, each once.
    #[inline]
    pub fn list_nodes(&self, nodes: &mut Vec<NodeId>) {
        nodes.clear();
        for replica in self.replicas() {
            if !nodes.contains(&replica.node()) {
                nodes.push(replica.node());
            }
        }
    }

    /// The replica that `node` should run. A replacement on the same node waits until the old one
    /// has gone, since it would delete the old one's data.
    pub fn replica_on(&self, node: NodeId) -> Option<ReplicaId> {
        // mutant: voter_yields_its_node
        self.replicas().filter(|replica| replica.node() == node).min()
    }

    /// The recovery's instruction, if a source that runs under this `evidence` may still have to carry
    /// it out. A target gets a new replica only once the source has led, but any copy of the map may be from before
    /// that. So only the evidence can show that the source has not obeyed and forgotten it.
    pub fn pending_rebuild(&self, evidence: u64) -> Option<&Rebuild> {
        self.rebuild.as_ref().filter(|it| {
            let is_as_planned = self.target.contains(&it.source)
                // mutant: rebuild_lapses
                && self.target.iter().all(|&id| id == it.source || it.is_survived_by(id));
            // mutant: rebuild_evidence
            is_as_planned && it.evidence == evidence
        })
    }

    /// Whether the replica is to start the group from nothing, if its node has no record of it.
    pub fn is_founded_by(&self, replica: ReplicaId, evidence: u64) -> bool {
        self.initial_voters.contains(&replica)
            && (self.rebuild.is_none() || self.pending_rebuild(evidence).is_some())
    }

    /// Whether a rebuild's source is still the only one of the `voters`, though other survivors are to
    /// join it.
    pub fn awaits_survivors(&self, voters: &[ReplicaId]) -> bool {
        self.rebuild.as_ref().is_some_and(|rebuild| {
            let is_kept = |&it: &ReplicaId| it != rebuild.source && rebuild.is_survived_by(it);
            voters == [rebuild.source] && self.target.iter().any(is_kept)
        })
    }

    /// Whether the rebuild that this term follows, if there is one, was made before this was written.
    pub fn knows_term(&self, term: u64) -> bool {
        term <= self.last_known_term()
    }

    /// The last term that it [knows](Assignment::knows_term).
    pub fn last_known_term(&self) -> u64 {
        u64::from(self.generation) * TERMS_PER_GENERATION + (TERMS_PER_GENERATION - 1)
    }

    /// Whether the group has moved on since this was written, so that a leader must not act on it.
    pub fn is_behind(&self, membership: &Membership) -> bool {
        membership.generation > self.generation
    }

    /// Whether the committed `membership` proves that a leaving replica will never vote again. Its
    /// absence is not enough, for a leader with an older map could add it until the group has
    /// adopted this target.
    pub fn is_released(&self, replica: ReplicaId, membership: &Membership) -> bool {
        // mutant: released_by_generation
        membership.generation == self.generation && !membership.contains(replica)
    }

    /// Whether `membership` is exactly the target.
    pub fn is_met_by(&self, membership: &Membership) -> bool {
        membership.outgoing.is_empty()
            && membership.learners.is_empty()
            && membership.voters.len() == self.target.len()
            && self.target.iter().all(|replica| membership.voters.contains(replica))
    }
}

/// Which nodes the cluster has, and which replicas each should hold.
///
/// Entries are shared between versions, so a copy with one change is cheap.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    /// The cluster that the map describes.
    pub cluster: ClusterId,
    /// [`ShardMap::FIRST_VERSION`], and one more with each [`Delta`]. It leaps when a recovery
    /// founds a new group for the map.
    pub version: u64,
    /// The [stamp](Delta::stamp) of the last delta, or zero if there has been none. A delta applies only
    /// to the map that has its base for a stamp.
    pub stamp: u64,
    /// How many shards own slots. Those that [pending splits](super::Splits) are making come after.
    pub shards: u16,
    /// Every node, including those that are remembered only to be turned away.
    pub members: BTreeMap<NodeId, Arc<Member>>,
    /// Every shard, and [`GroupId::MAP`].
    pub groups: BTreeMap<GroupId, Arc<Assignment>>,
    /// Who may log in.
    pub users: Arc<Users>,
    /// The history that the map belongs to, and those before it. Only a new group for the map changes this.
    pub lineage: Lineage,
    /// The cluster's settings and other state, which are encoded apart from the rest.
    #[serde(skip)]
    pub properties: Properties,
}

/// What turns the map before `version` into the map at `version`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// The version that results.
    pub version: u64,
    /// The stamp of the map to which it applies.
    pub base: u64,
    /// `None` forgets the node.
    pub members: BTreeMap<NodeId, Option<Arc<Member>>>,
    /// The new assignments of the groups that change.
    pub groups: BTreeMap<GroupId, Arc<Assignment>>,
    /// The new table of users, if it changes.
    pub users: Option<Arc<Users>>,
    /// The new lineage, if this is a recovery's edit and begins a history.
    pub lineage: Option<Lineage>,
    /// The properties that change, which are encoded apart from the rest.
    #[serde(skip)]
    pub properties: Properties,
}

impl Delta {
    /// A hash of this delta, and through its base of all those before it.
    pub fn stamp(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.encode())
    }

    /// The delta as it is stored. Its properties come last, and only if it has any.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        if !self.properties.is_empty() {
            codec::encode_into(&self.properties, &mut bytes);
        }
        bytes
    }

    /// Reads back what [`Delta::encode`] wrote.
    pub fn decode(mut bytes: &[u8]) -> Result<Delta, codec::Malformed> {
        let mut delta: Delta = codec::take(&mut bytes)?;
        if !bytes.is_empty() {
            delta.properties = codec::decode(bytes)?;
        }
        Ok(delta)
    }
}

impl ShardMap {
    /// Changes whenever a group is rebuilt, and so may have lost commits.
    pub fn rebuild_id(&self) -> u64 {
        let latest = self.groups.values().filter_map(|it| it.cuts.last());
        latest.fold(0, |sum, cut| sum.wrapping_add(cut.term))
    }

    /// The version that `init` writes. Every later one was committed by the map's own group.
    pub const FIRST_VERSION: u64 = 1;
    /// No group for the map commits this many versions.
    const VERSIONS_PER_GROUP: u64 = TERMS_PER_GENERATION;

    /// The version with which a new group for the map begins. It is above any that the old group
    /// can reach, so every node prefers the recovered map.
    pub fn version_after_recovery(&self) -> u64 {
        self.version.next_multiple_of(Self::VERSIONS_PER_GROUP) + Self::FIRST_VERSION
    }

    /// Whether `init` or a recovery wrote this version, before the map's group had any rows.
    pub fn is_founding(&self) -> bool {
        self.version % Self::VERSIONS_PER_GROUP == Self::FIRST_VERSION
    }

    /// A member's addresses, if the node is one.
    pub fn profile(&self, node: NodeId) -> Option<&Profile> {
        self.members.get(&node).map(|member| &member.profile)
    }

    /// The members that have this role.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().filter(move |(_, it)| it.role == role).map(|(&node, _)| node)
    }

    /// Whether one of these nodes has saved every change to the users that has been acknowledged, which a
    /// majority of the map's group must have done. While that is moving, any two may be a majority.
    pub fn has_witness_of_users(&self, is_among: impl Fn(NodeId) -> bool) -> bool {
        let Assignment { target, leaving, .. } = &*self.groups[&GroupId::MAP];
        let voters = if leaving.is_empty() { target.len() } else { target.len().min(3) };
        let others = self.nodes_of(GroupId::MAP).into_iter().filter(|&node| !is_among(node));
        others.count() <= voters / 2
    }

    /// Whether a group has been rebuilt that may have lost commits, and has yet to settle its intents.
    pub fn is_settling_a_loss(&self) -> bool {
        self.groups.values().flat_map(|group| &group.rebuild).any(|it| !it.is_vouched_for())
    }

    /// The address of a node's cluster-mode port, unless it has none or has given that address up.
    pub fn cluster_mode_address(&self, node: NodeId) -> Option<&str> {
        let Member { profile, role } = &**self.members.get(&node)?;
        let is_present = matches!(role, Role::Active | Role::Leaving) && !profile.peer.is_empty();
        (is_present && !profile.cluster_mode.is_empty()).then_some(&profile.cluster_mode)
    }

    /// The nodes that hold `group`, the likeliest leader first.
    pub fn nodes_of(&self, group: GroupId) -> Vec<NodeId> {
        let mut nodes = Vec::new();
        self.groups.get(&group).into_iter().for_each(|group| group.list_nodes(&mut nodes));
        nodes
    }

    /// The replicas that `node` should run.
    pub fn replicas_on(&self, node: NodeId) -> impl Iterator<Item = (GroupId, ReplicaId)> + '_ {
        self.groups.iter().filter_map(move |(&id, group)| Some((id, group.replica_on(node)?)))
    }

    /// Whether it has every group, each on nodes that it knows. No other map is ever adopted.
    pub fn is_sound(&self) -> bool {
        let Some(slots) = self.try_slots_with(u16::MAX) else { return false };
        let expected = slots.shards().chain([GroupId::MAP]);
        let is_placed = |group: &Arc<Assignment>| {
            !group.target.is_empty()
                && group.replicas().all(|replica| self.members.contains_key(&replica.node()))
        };
        self.groups.keys().copied().eq(expected) && self.groups.values().all(is_placed)
    }

    /// Advances the map to the delta's version. It panics if that is not a later one, or if the delta
    /// belongs to another map.
    pub fn apply(&mut self, delta: &Delta) {
        assert!(delta.version > self.version && delta.base == self.stamp, "deltas apply in order");
        (self.version, self.stamp) = (delta.version, delta.stamp());
        for (&node, member) in &delta.members {
            match member {
                Some(member) => self.members.insert(node, member.clone()),
                None => self.members.remove(&node),
            };
        }
        self.groups.extend(delta.groups.iter().map(|(&id, group)| (id, group.clone())));
        if let Some(users) = &delta.users {
            self.users = users.clone();
        }
        if let Some(lineage) = &delta.lineage {
            self.lineage.clone_from(lineage);
        }
        self.properties.update(&delta.properties);
        self.count_shards();
    }
}
