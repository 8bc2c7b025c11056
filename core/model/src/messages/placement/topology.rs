//! What a node tells clients that send each command to the leader of its slot.

use std::sync::Arc;

use super::{Profile, ShardMap};
use crate::{GroupId, HashSet, NodeId};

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
    /// The nodes whose processes have been seen to end.
    pub exited: Vec<NodeId>,
}

impl Topology {
    /// The shard whose leader answers for every key, when a cluster-mode client asks each master for
    /// its keys. It is the first in the order of slots, which a split never takes from it.
    pub const LISTING_SHARD: GroupId = GroupId(0);

    /// Whether this node is that leader. There is no answer while what it has seen differs from the
    /// map, since other nodes may then go by either.
    pub fn lists_keys(&self) -> Option<bool> {
        let preferred = self.map.groups.get(&Topology::LISTING_SHARD)?.target.first()?.node();
        let leader = *self.leaders.get(usize::from(Topology::LISTING_SHARD.0))?;
        let has_no_port =
            preferred != self.me.id && self.map.cluster_mode_address(preferred).is_none();
        (leader == preferred || has_no_port).then_some(leader == self.me.id)
    }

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
