//! Whom a node pings. Their number does not depend on the size of the cluster.

use std::{cmp::Reverse, collections::BTreeMap};

use tallyport_model::{
    GroupId, NodeId,
    placement::{Role, ShardMap},
};

use crate::PlacementView;

/// Up to `most` nodes, those that share the most shards with `me`. They have much the same work, so
/// they are a fair comparison. The shard map's group counts only for a node that holds no shard.
pub fn choose(me: NodeId, view: &PlacementView, most: usize) -> Vec<NodeId> {
    let groups = view.replica_assignments.iter().map(|replica_assignment| replica_assignment.group);
    let counted =
        groups.filter(|&group| group != GroupId::MAP || view.replica_assignments.len() == 1);
    let mut shared = BTreeMap::<NodeId, usize>::new();
    for node in counted.flat_map(|group| view.map.nodes_of(group)).filter(|&node| node != me) {
        *shared.entry(node).or_default() += 1;
    }
    let mut nodes: Vec<_> = shared.keys().copied().collect();
    // Ties go to the nodes that follow `me`, so that no node is everybody's choice.
    nodes.sort_by_key(|node| (Reverse(shared[node]), node.0.wrapping_sub(me.0)));
    nodes.truncate(most);
    nodes
}

/// A second node in each zone that has only one of the `watched`, where there is one. Comparing the
/// two tells a slow node from a distant zone.
pub fn zone_references(me: NodeId, watched: &[NodeId], map: &ShardMap) -> Vec<NodeId> {
    let zone_of = |node: &NodeId| &map.members[node].profile.zone;
    let reference = |&node: &NodeId| {
        let following = map.members.range(node..).chain(map.members.range(..node));
        let mut candidates = following.filter(|&(&other, member)| {
            other != node && other != me && member.role == Role::Active
        });
        candidates.find(|(other, _)| zone_of(other) == zone_of(&node)).map(|(&other, _)| other)
    };
    let is_alone = |node: &&NodeId| {
        watched.iter().filter(|other| zone_of(other) == zone_of(node)).count() == 1
    };
    watched.iter().filter(is_alone).filter_map(reference).collect()
}
