//! The shard map: which nodes there are, and which replicas each should hold.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, GroupId, NodeId, ReplicaId, Slot, SlotMap, codec,
    disk::{Fork, Membership, Position},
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
}

impl Role {
    /// Whether the node is remembered only so that it can be turned away.
    pub fn is_gone(self) -> bool {
        matches!(self, Role::Left | Role::Lost)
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
    /// The forks in the group's history, as its leaders have reported them. A replica that was replaced
    /// while it was away learns from these whether it holds commits that the group has lost.
    pub forks: Vec<Fork>,
}

impl Assignment {
    /// With fewer sound replicas than this, the group is under-replicated.
    pub fn replicas_needed(&self) -> usize {
        self.target.len().max(self.replicas_before_loss.into())
    }

    /// Every replica that should exist, the likeliest leader first.
    pub fn replicas(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.target.iter().chain(&self.leaving).copied()
    }

    /// The replica that `node` should run. A replacement on the same node waits until the old one
    /// has gone, since it would delete the old one's data.
    pub fn replica_on(&self, node: NodeId) -> Option<ReplicaId> {
        self.replicas().filter(|replica| replica.node() == node).min()
    }

    /// The forks by which a replica outside the target must judge whether it has diverged. One that was
    /// added by a map that is lost has never been let go, so all that it holds is missing from this history.
    /// Nor was one let go as it is now, if its `last_fork` is unknown, since a release records the forks.
    pub fn forks_for(&self, replica: ReplicaId, last_fork: Option<Fork>) -> &[Fork] {
        const BEFORE_EVERY_ENTRY: Fork =
            Fork { term: u64::MAX, last: Position { term: 0, index: 0 } };
        let is_unknown = self.replicas().all(|it| it != replica)
            && (replica.generation() >= self.generation
                || last_fork.is_some_and(|fork| self.lacks(fork)));
        if is_unknown { &[BEFORE_EVERY_ENTRY] } else { &self.forks }
    }

    /// Whether the group's leaders have yet to report this fork, or have gone on without it.
    pub fn lacks(&self, fork: Fork) -> bool {
        let first = Position { term: fork.term, index: fork.last.index + 1 };
        Some(&fork) > self.forks.last() || self.forks.iter().any(|later| later.leaves_out(first))
    }

    /// The recovery's instruction, if a source that runs under this `evidence` may still have to carry
    /// it out. A target grows only once the source has led, but any copy of the map may be from before
    /// that. So only the evidence can show that the source has not obeyed and forgotten it.
    pub fn pending_rebuild(&self, evidence: u64) -> Option<&Rebuild> {
        self.rebuild.as_ref().filter(|it| self.target == [it.source] && it.evidence == evidence)
    }

    /// Whether the replica is to start the group from nothing, if its node has no record of it.
    pub fn is_founded_by(&self, replica: ReplicaId, evidence: u64) -> bool {
        self.initial_voters.contains(&replica)
            && (self.rebuild.is_none() || self.pending_rebuild(evidence).is_some())
    }

    /// Whether the group has moved on since this was written, so that a leader must not act on it.
    pub fn is_behind(&self, membership: &Membership) -> bool {
        membership.generation > self.generation
    }

    /// Whether the committed `membership` proves that a leaving replica will never vote again. Its
    /// absence is not enough, for a leader with an older map could add it until the group has
    /// adopted this target.
    pub fn is_released(&self, replica: ReplicaId, membership: &Membership) -> bool {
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
    /// founds a new group for the map, and past a map from another history.
    pub version: u64,
    /// The [stamp](Delta::stamp) of the last delta, or zero if there has been none. After an old disk
    /// has been trusted, two maps may have one version, but they never have one stamp.
    pub stamp: u64,
    /// How many shards there are, which is fixed at `init`.
    pub shards: u16,
    /// Every node, including those that are remembered only to be turned away.
    pub members: BTreeMap<NodeId, Arc<Member>>,
    /// Every shard, and [`GroupId::MAP`].
    pub groups: BTreeMap<GroupId, Arc<Assignment>>,
    /// Who may log in.
    pub users: Arc<Users>,
    /// One for each of the latest forks of the map's own group, the last one last.
    pub lost: Vec<LostVersions>,
}

/// The versions that the map skipped when its group went on from a disk that an operator had trusted.
/// Any map that has one of them is from the history that was lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostVersions {
    /// The versions.
    pub versions: Range<u64>,
    /// The stamps of such maps that have been merged.
    pub merged: Vec<u64>,
    /// The edition that the users have, until a client changes them.
    pub edition: u64,
    /// The edition that those same users had in the lost history.
    pub lost_edition: u64,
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
    /// The new list of lost versions, if it changes.
    pub lost: Option<Vec<LostVersions>>,
}

impl Delta {
    /// A hash of this delta, and through its base of all those before it.
    pub fn stamp(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&codec::encode(self))
    }
}

impl ShardMap {
    /// Which shard owns which slots. This builds a table, so keep it for as long as the map.
    pub fn slots(&self) -> SlotMap {
        SlotMap::even(self.shards)
    }

    /// The version that `init` writes. Every later one was committed by the map's own group.
    pub const FIRST_VERSION: u64 = 1;
    /// No group for the map commits this many versions, and a fork's leap stays within them.
    const VERSIONS_PER_GROUP: u64 = TERMS_PER_GENERATION;

    /// The version with which a new group for the map begins. It is above any that the old group
    /// can reach, so every node prefers the recovered map.
    pub fn version_after_recovery(&self) -> u64 {
        self.version.next_multiple_of(Self::VERSIONS_PER_GROUP) + Self::FIRST_VERSION
    }

    /// The version with which the map goes on after its group has forked at `term`. It is above any that
    /// the lost history is likely to have reached, even by such a leap, since those terms grow with time.
    /// The least leap is less than that of the terms, so that forks have their versions in the same order.
    pub fn version_after_fork(&self, term: u64) -> u64 {
        let first = self.version - self.version % Self::VERSIONS_PER_GROUP;
        (first + term % TERMS_PER_GENERATION).max(self.version + Fork::SKIPPED_TERMS / 2)
    }

    /// Whether the map with this version and stamp was lost at a fork, and has yet to be merged into this.
    pub fn awaits_merge_of(&self, version: u64, stamp: u64) -> bool {
        self.lost.iter().any(|it| it.versions.contains(&version) && !it.merged.contains(&stamp))
    }

    /// Whether `other` leapt at a fork that this map never saw, and has yet to be merged into it. Two
    /// histories leap to much the same version if one takes its term from the other.
    pub fn awaits_merge_of_rival(&self, other: &ShardMap) -> bool {
        let Some(leap) = other.lost.last() else { return false };
        let is_known =
            |it: &LostVersions| it.versions == leap.versions || it.merged.contains(&other.stamp);
        self.is_of_same_group(other.version)
            && self.lost.first().is_some_and(|first| first.versions.start <= other.version)
            && !self.lost.iter().any(is_known)
    }

    /// Whether no recovery has founded a new group for the map between this version and that one.
    pub fn is_of_same_group(&self, version: u64) -> bool {
        self.version / Self::VERSIONS_PER_GROUP == version / Self::VERSIONS_PER_GROUP
    }

    /// Whether `init` or a recovery wrote this version, before the map's group had any rows.
    pub fn is_founding(&self) -> bool {
        self.version % Self::VERSIONS_PER_GROUP == Self::FIRST_VERSION
    }

    /// A member's addresses, if the node is one.
    pub fn profile(&self, node: NodeId) -> Option<&Profile> {
        self.members.get(&node).map(|member| &member.profile)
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
        for replica in self.groups.get(&group).into_iter().flat_map(|group| group.replicas()) {
            if !nodes.contains(&replica.node()) {
                nodes.push(replica.node());
            }
        }
        nodes
    }

    /// The replicas that `node` should run.
    pub fn replicas_on(&self, node: NodeId) -> impl Iterator<Item = (GroupId, ReplicaId)> + '_ {
        self.groups.iter().filter_map(move |(&id, group)| Some((id, group.replica_on(node)?)))
    }

    /// Whether it has every group, each on nodes that it knows. No other map is ever adopted.
    pub fn is_sound(&self) -> bool {
        let expected = (0..self.shards).map(GroupId).chain([GroupId::MAP]);
        let is_placed = |group: &Arc<Assignment>| {
            !group.target.is_empty()
                && group.replicas().all(|replica| self.members.contains_key(&replica.node()))
        };
        (1..=Slot::COUNT).contains(&self.shards)
            && self.groups.keys().copied().eq(expected)
            && self.groups.values().all(is_placed)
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
        if let Some(lost) = &delta.lost {
            self.lost.clone_from(lost);
        }
    }
}
