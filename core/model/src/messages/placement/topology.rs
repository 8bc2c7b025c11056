//! What a node tells clients that send each command to the leader of its slot.

use std::sync::Arc;

use super::{Profile, ShardMap};
use crate::{HashSet, NodeId};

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
    /// The nodes that have lately lost all the shards that they led, each with one of those.
    pub former_leaders: Vec<(NodeId, crate::GroupId)>,
    /// The nodes whose processes have been seen to end.
    pub exited: Vec<NodeId>,
}

/// Splits an address. Redis writes an IPv6 host without brackets.
pub fn host_and_port(address: &str) -> (&str, u16) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    (host.trim_matches(['[', ']']), port.parse().unwrap_or(0))
}

impl Topology {
    /// Every node that has a cluster-mode port, with its address. This node is first.
    pub fn addresses(&self) -> impl Iterator<Item = (NodeId, &str)> {
        let others = self.map.members.keys().copied().filter(|&node| node != self.me.id);
        let others = others.filter_map(|node| Some((node, self.map.cluster_mode_address(node)?)));
        std::iter::once((self.me.id, &*self.me.cluster_mode)).chain(others)
    }

    /// Those of them that seem to be up. A node that is down soon leads nothing. So may one that is
    /// up, but only if there are too few shards to go round.
    pub fn live_nodes(&self) -> impl Iterator<Item = (NodeId, &str)> {
        let leaders: HashSet<_> = self.leaders.iter().collect();
        let has_few_shards = self.leaders.len() < self.addresses().count();
        self.addresses().filter(move |(node, _)| {
            *node == self.me.id
                || leaders.contains(node)
                || has_few_shards && !self.exited.contains(node)
        })
    }
}
