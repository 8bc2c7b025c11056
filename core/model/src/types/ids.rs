//! The names of clusters, nodes, Raft groups and replicas.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Drawn at random by `init`, so that two clusters never mistake each other's messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// 48 random bits that belong to a disk: a node that loses its disk is a new node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    /// An ID from random bits. It is never zero.
    pub fn from_random(bits: u64) -> NodeId {
        NodeId((bits >> 16).max(1))
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "n{:x}", self.0)
    }
}

/// A Raft group: a shard, numbered from zero, or the shard map's own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

impl GroupId {
    /// The group that replicates the shard map.
    pub const MAP: GroupId = GroupId(u16::MAX);
}

/// One node's membership of one group. A node that leaves and returns has forgotten its votes, so it
/// returns under a new ID.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    /// The ID of the replica that `node` is given in this generation of a group.
    pub fn new(node: NodeId, generation: u16) -> ReplicaId {
        ReplicaId(node.0 << 16 | u64::from(generation))
    }

    /// The node that holds the replica.
    pub fn node(self) -> NodeId {
        NodeId(self.0 >> 16)
    }

    /// Tells the replica from earlier ones of its group on the same node.
    pub fn generation(self) -> u16 {
        self.0 as u16
    }
}

impl fmt::Debug for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}.{}", self.node(), self.generation())
    }
}
