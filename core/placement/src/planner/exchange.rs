//! Spreading the shards of two nodes that have most of theirs in common, as copysets of three do.
//!
//! Either would inherit too much of the other's work. No single move can help if every worker holds its
//! share, so two shards exchange a follower. That leaves every count as it was but the [shared](crate::sharing) ones.

use std::sync::Arc;

use tallyport_model::{GroupId, NodeId, ReplicaId, coverage, placement::Assignment};

use super::{
    cluster_load::ClusterLoad,
    map_store::MapStore,
    moves::{other_failure_domains, start_move},
};
use crate::{limits::layout::REPLICAS, planner::moves::steady_nodes_with_space};

/// Looks for an exchange for one of these groups, and starts it.
pub(super) fn spread_crowded_pairs(
    cluster_load: &mut ClusterLoad,
    map_store: &mut MapStore,
    groups: &[(GroupId, Arc<Assignment>)],
) {
    // In a smaller cluster, or with more replicas, some pairs must share half of their shards.
    let nodes = cluster_load.node_loads.iter().filter(|node_load| node_load.is_steady).count();
    if !cluster_load.is_worth_spreading
        || nodes < REPLICAS * REPLICAS
        || map_store.draft().replication_factor() > REPLICAS
    {
        return;
    }
    let all = groups.iter().flat_map(|(group, it)| followers(cluster_load, *group, it));
    let crowded = all.filter(|follower| is_crowded(cluster_load, follower));
    let mut rng = fastrand::Rng::with_seed(cluster_load.now.0);
    let Some(one) = rng.choice(crowded.collect::<Vec<_>>()) else { return };

    let map = map_store.draft();
    let near = map.groups.iter().filter(|(group, _)| !map.cells().is_stray(**group, one.node()));
    let partners = near.flat_map(|(&group, it)| followers(cluster_load, group, it));
    let partners = partners.filter(|other| !map.cells().is_stray(one.group, other.node()));
    let gain = |other: &Follower| {
        cluster_load
            .sharing
            .gain_from_exchange([&one, other].map(|it| (&it.assignment.target[..], it.node())))
    };
    let possible = partners.filter(|other| {
        gain(other) > 0
            && can_replace(cluster_load, &one, other)
            && can_replace(cluster_load, other, &one)
    });
    let Some(other) = possible.max_by_key(gain) else { return };
    let moves = [(&one, other.node()), (&other, one.node())]
        .map(|(from, to)| (from.group, from.assignment.target[0].node(), from.replica, to));
    coverage::reached("placement: two shards exchange replicas");
    for (group, leader, from, to) in moves {
        start_move(cluster_load, map_store, group, leader, Some(from), to);
    }
}

struct Follower<'a> {
    group: GroupId,
    assignment: &'a Assignment,
    replica: ReplicaId,
}

impl Follower<'_> {
    fn node(&self) -> NodeId {
        self.replica.node()
    }
}

/// A shard's followers, if it is stable and its nodes have no copy to make.
fn followers<'a>(
    cluster_load: &ClusterLoad,
    group: GroupId,
    assignment: &'a Assignment,
) -> impl Iterator<Item = Follower<'a>> + use<'a> {
    let mut nodes = assignment.target.iter().map(|it| cluster_load.node_load(it.node()));
    let is_free = group != GroupId::MAP
        && cluster_load.is_stable(group, assignment)
        && nodes.all(|node_load| node_load.is_steady && node_load.copies == 0);
    let followers = assignment.target[1..].iter().filter(move |_| is_free);
    followers.map(move |&replica| Follower { group, assignment, replica })
}

/// Whether over half of the node's shards are also on one other node of this shard.
fn is_crowded(cluster_load: &ClusterLoad, follower: &Follower) -> bool {
    let held = cluster_load.node_load(follower.node()).replicas.total().max(2 * REPLICAS);
    let mut mates = follower.assignment.target.iter();
    mates.any(|mate| 2 * cluster_load.sharing.between(follower.node(), mate.node()) > held as i32)
}

/// Whether the node of `other` could hold the shard of `one` instead of its own, on the same worker.
fn can_replace(cluster_load: &ClusterLoad, one: &Follower, other: &Follower) -> bool {
    let [from, to] = [one, other].map(|it| cluster_load.node_load(it.node()));
    let mates = other_failure_domains(cluster_load, one.assignment, Some(one.replica));
    to.replicas.worker(one.group) == to.replicas.worker(other.group)
        && to.failure_domain.overlaps(&mates) <= from.failure_domain.overlaps(&mates)
        && steady_nodes_with_space(cluster_load, one.group, one.assignment, one.replica)
            .any(|node_load| node_load.node == to.node)
}
