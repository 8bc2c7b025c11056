//! Which nodes a search tries as relays, and in what order.

use std::collections::BTreeSet;

use tallyport_model::{
    NodeId,
    placement::{Role, ShardMap},
    transport,
};

use super::suspect::FAN_OUT;

/// The nodes of all the Raft groups of which `node` has a replica.
pub fn neighbours(map: &ShardMap, node: NodeId) -> BTreeSet<NodeId> {
    map.replicas_on(node).flat_map(|(group, _)| map.nodes_of(group)).collect()
}

/// The nodes that might reach `peer`. Those that share a Raft group with it come first, since a
/// leader must reach one of them. The others follow in a circle that begins at `first`.
///
/// In a very large cluster a round of others goes before them. If the peer is only overloaded, all
/// of the cluster's searches would otherwise overload the very nodes that its shards now depend on.
pub fn candidates(map: &ShardMap, searcher: NodeId, peer: NodeId, first: NodeId) -> Vec<NodeId> {
    let circle = map.members.range(first..).chain(map.members.range(..first));
    let others = circle
        .filter(|(_, member)| matches!(member.role, Role::Active | Role::Leaving))
        .map(|(&node, _)| node)
        .filter(|&node| node != searcher && node != peer);
    let near = neighbours(map, peer);
    let far = others.clone().filter(|node| !near.contains(node));
    let is_patient = !transport::patience(map.members.len()).is_zero();
    let ahead = if is_patient && !near.contains(&searcher) { FAN_OUT } else { 0 };
    let near = others.filter(|node| near.contains(node));
    far.clone().take(ahead).chain(near).chain(far.skip(ahead)).collect()
}
