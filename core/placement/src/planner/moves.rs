//! What repair and rebalancing share: which nodes can take a replica, and how a move is recorded.
//!
//! A node is a better target if it shares fewer machines with the group's other replicas, then
//! fewer zones, then if its worker would hold no more than about the mean, then if it is in the group's
//! cell, then if it holds less, and then if it has fewer shards in common with those replicas. So a dead
//! node's cell takes what it has room for, and the whole cluster shares the rest. No replica goes to a
//! disk that is full, or that it would fill.

use tallyport_model::{
    GroupId, NodeId, ReplicaId, coverage,
    event::{Event, MoveReason},
    placement::{Assignment, LeaderStatus, ShardMap},
};

use super::{
    cluster_load::{ClusterLoad, NodeLoad},
    liveness::GroupState,
    map_store::MapStore,
};
use crate::{
    Tuning,
    failure_domain::FailureDomain,
    limits::{layout::REPLICAS, planner_moves::SPACE_FOR_REPAIR, rebalance::SPACE_FOR_BALANCE},
};

/// The node that should get the replica which replaces `replaced`, or is added if that is `None`.
pub(super) fn best_target<'a>(
    cluster_load: &'a ClusterLoad,
    map: &'a ShardMap,
    group: GroupId,
    replaced: Option<ReplicaId>,
    tuning: &Tuning,
) -> Option<&'a NodeLoad> {
    let (assignment, cells) = (&map.groups[&group], map.cells());
    let is_busy = |node_load: &NodeLoad| node_load.copies >= tuning.repairs_per_node;
    let others = other_failure_domains(cluster_load, assignment, replaced);
    // A new disk at the old address restores the layout as it was.
    let vacated = replaced.map(|replica| cluster_load.node_load(replica.node()).failure_domain);
    let has_vacated_address = |node_load: &NodeLoad| {
        vacated.is_some_and(|failure_domain| failure_domain.is_at(node_load.failure_domain))
    };
    nodes_with_space(cluster_load, group, assignment, replaced).min_by_key(|node_load| {
        let (worker, average) = node_load.replicas.with(group, 1);
        (
            node_load.failure_domain.overlaps(&others),
            !has_vacated_address(node_load),
            node_load.slow,
            is_busy(node_load),
            worker.max(cluster_load.replica_limit),
            cells.is_stray(group, node_load.node),
            worker,
            average,
            cluster_load.sharing_cost(node_load.node, assignment, replaced),
        )
    })
}

/// A report that does not list a damaged replica as a voter may be from just before it became one.
pub(super) fn is_role_known(
    cluster_load: &ClusterLoad,
    state: &GroupState,
    lost: ReplicaId,
) -> bool {
    state.leading.membership.voters.contains(&lost)
        || cluster_load.liveness.is_report_after_loss(state, lost)
}

/// Whether the group's leader has noticed that a damaged replica has stopped, and has heard from a
/// sound majority since. Only then is the damaged one given up for a new replica on the same node.
fn is_held_without(cluster_load: &ClusterLoad, group: GroupId, lost: ReplicaId) -> bool {
    let Some(state) = cluster_load.state(group) else { return false };
    let LeaderStatus { membership, caught_up, .. } = &state.leading;
    let is_sound = |voter: &&ReplicaId| {
        caught_up.contains(voter) && cluster_load.liveness.is_sound(group, **voter)
    };
    let has_majority = |voters: &[ReplicaId]| {
        voters.is_empty() || voters.iter().filter(is_sound).count() > voters.len() / 2
    };
    is_role_known(cluster_load, state, lost)
        && !caught_up.contains(&lost)
        && has_majority(&membership.voters)
        && has_majority(&membership.outgoing)
}

/// The nodes that could take a new replica of this group.
pub(super) fn nodes_with_space<'a>(
    cluster_load: &'a ClusterLoad,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: Option<ReplicaId>,
) -> impl Iterator<Item = &'a NodeLoad> {
    // A replica that is merely on a full disk gains nothing from a disk that is about to be.
    let is_whole =
        replaced.is_some_and(|it| cluster_load.reason_to_move(group, it) == MoveReason::DiskFull);
    candidates(cluster_load, group, assignment, replaced).filter(move |node_load| {
        cluster_load.has_space(node_load, group, SPACE_FOR_REPAIR)
            // mutant: moves_count_growth
            && (!is_whole || cluster_load.will_have_space(node_load, group, SPACE_FOR_REPAIR))
    })
}

/// The nodes that could take one if they had the space.
pub(super) fn candidates<'a>(
    cluster_load: &'a ClusterLoad,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: Option<ReplicaId>,
) -> impl Iterator<Item = &'a NodeLoad> {
    // A lost replica makes room only as it leaves the target, or its node would be there twice.
    // The group is a voter short meanwhile, so it gives up one at a time.
    let yields = move |held| {
        cluster_load.is_lost(group, held)
            // mutant: damaged_replica_kept
            && is_held_without(cluster_load, group, held)
            && replacement_in_place(assignment).is_none()
            // mutant: one_replica_a_node
            && (Some(held) == replaced || !assignment.target.contains(&held))
    };
    cluster_load.node_loads.iter().filter(move |node_load| {
        node_load.is_available
            && !node_load.disk_damaged
            && assignment.generation < u16::MAX
            && assignment.replica_on(node_load.node).is_none_or(yields)
    })
}

/// A leaving replica, and the new one that waits to take its place on the same node.
pub(super) fn replacement_in_place(assignment: &Assignment) -> Option<(ReplicaId, ReplicaId)> {
    assignment
        .target
        .iter()
        .find_map(|&new| Some((assignment.replica_on(new.node()).filter(|&old| old != new)?, new)))
}

/// The failure domains of the group's replicas, leaving out `replica`.
pub(super) fn other_failure_domains(
    cluster_load: &ClusterLoad,
    assignment: &Assignment,
    replica: Option<ReplicaId>,
) -> Vec<FailureDomain> {
    let others = assignment.target.iter().filter(|&&other| Some(other) != replica);
    others.map(|other| cluster_load.node_load(other.node()).failure_domain).collect()
}

/// Gives `to` a new replica of the group, in place of `from` if there is one.
pub(super) fn start_move(
    cluster_load: &mut ClusterLoad,
    map_store: &mut MapStore,
    group: GroupId,
    leader: NodeId,
    from: Option<ReplicaId>,
    to: NodeId,
) {
    let reason =
        from.map_or(MoveReason::UnderReplicated, |it| cluster_load.reason_to_move(group, it));
    let event = Event::ReplicaMoveBegan { group, from: from.map(ReplicaId::node), to, reason };
    cluster_load.events.push(event);
    cluster_load.count_copy(leader, to);
    cluster_load.edit(map_store, group, |assignment| {
        if assignment.replica_on(to).is_some() {
            assignment.replicas_before_loss = assignment.replicas_needed().min(REPLICAS) as u8;
        }
        from.into_iter().for_each(|replica| remove_from_target(assignment, replica));
        assignment.generation += 1;
        assignment.target.push(ReplicaId::new(to, assignment.generation));
        let is_second = from.is_none() || assignment.defers_promotion;
        // mutant: second_replica_deferred
        assignment.defers_promotion = assignment.target.len() == 2 && is_second;
    });
}

/// Makes one of the group's followers its preferred leader.
pub(super) fn prefer_leader(
    cluster_load: &mut ClusterLoad,
    map_store: &mut MapStore,
    group: GroupId,
    from: NodeId,
    to: ReplicaId,
    reason: MoveReason,
) {
    coverage::reached("placement: a leader moves");
    cluster_load.events.push(Event::PreferredLeaderChanged { group, from, to: to.node(), reason });
    cluster_load.redirected.push(group);
    cluster_load.unsettled.insert(group);
    cluster_load.edit(map_store, group, |it| it.target.sort_by_key(|&it| it != to));
}

/// Takes a replica out of the target, and perhaps puts a leaving one back in its place.
pub(super) fn withdraw(
    cluster_load: &mut ClusterLoad,
    map_store: &mut MapStore,
    group: GroupId,
    withdrawn: ReplicaId,
    restored: Option<ReplicaId>,
) {
    let Some(generation) = map_store.draft().groups[&group].generation.checked_add(1) else {
        return;
    };
    cluster_load.edit(map_store, group, |assignment| {
        assignment.generation = generation;
        remove_from_target(assignment, withdrawn);
        assignment.leaving.retain(|&other| Some(other) != restored);
        assignment.target.extend(restored);
    });
}

/// Marks a replica as leaving. It keeps its data until its group has let it go.
fn remove_from_target(assignment: &mut Assignment, replica: ReplicaId) {
    assignment.target.retain(|&other| other != replica);
    assignment.leaving.push(replica);
}

/// The nodes that could take the place of `replaced` merely for balance.
pub(super) fn steady_nodes_with_space<'a>(
    cluster_load: &'a ClusterLoad,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: ReplicaId,
) -> impl Iterator<Item = &'a NodeLoad> {
    nodes_with_space(cluster_load, group, assignment, Some(replaced))
        .filter(move |it| it.is_steady && cluster_load.has_space(it, group, SPACE_FOR_BALANCE))
}
