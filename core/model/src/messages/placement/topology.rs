//! What a node tells clients that send each command to the leader of its slot.

use std::sync::Arc;

use super::{Profile, ShardMap};
use crate::{GroupId, NodeId};

/// The shard map, with one node's best guess at each shard's leader. Any node serves any key, so a
/// wrong guess costs a client only a network hop.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Topology {
    /// The map that the node routes by.
    pub map: Arc<ShardMap>,
    /// The node that answers, whose entry in the map may be out of date.
    pub me: Profile,
    /// For each shard, the node to which clients should send its commands.
    pub leaders: Vec<NodeId>,
}

impl Topology {
    /// The address of a node's cluster-mode port, if it has one that clients should use.
    pub fn address(&self, node: NodeId) -> Option<&str> {
        if node == self.me.id {
            Some(&self.me.cluster_mode)
        } else {
            self.map.cluster_mode_address(node)
        }
    }

    /// The nodes at which clients can reach a shard, with their addresses. The leader is first.
    pub fn nodes_of(&self, shard: GroupId) -> impl Iterator<Item = (NodeId, &str)> {
        let leader = self.leaders[usize::from(shard.0)];
        let followers = self.map.nodes_of(shard).into_iter().filter(move |&node| node != leader);
        std::iter::once(leader)
            .chain(followers)
            .filter_map(|node| Some((node, self.address(node)?)))
    }
}

/// Says that another node is known to lead some slot.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Redirect {
    /// The address of that node's cluster-mode port.
    pub address: String,
    /// The version of the map that names it as the preferred leader.
    pub map_version: u64,
}
