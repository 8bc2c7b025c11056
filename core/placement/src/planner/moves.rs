//! Which replicas to rebuild or move, and where to.
//!
//! A place is better if it shares fewer machines with the group's other replicas, then fewer zones,
//! then if its worker holds less, then if it has more shards in common with those replicas, which
//! keeps copysets together, and then if its node holds less.
//!
//! No replica goes to a disk that is full, or that it would fill. Replicas leave a full disk a few
//! at a time, until it is full no longer.
//!
//! Repairs come first. A group is touched only while it has a leader, and no node takes part in
//! more than a few copies at once.

use std::{
    cmp::{Ordering, Reverse},
    collections::BTreeSet,
    sync::Arc,
};

use tallyport_model::{
    GroupId, HashMap, NodeId, ReplicaId, coverage,
    disk::Membership,
    event::{Event, MoveReason},
    placement::{Assignment, LeaderStatus, Role},
};

use super::{
    cluster_load::{ClusterLoad, NodeLoad},
    liveness::GroupState,
    map_store::MapStore,
};
use crate::{
    Tuning,
    layout::{self, FailureDomain, Level, WorkerLoads},
};

/// Finding a place means looking at every node, and the planner shares its thread with shards.
/// So a round looks at only this many pairs of a group and a node; the rest wait for the next.
const REPAIR_BUDGET: usize = 65_536;
const BALANCE_BUDGET: usize = 8192;
/// A newcomer whose node is down for this many times `down_timeout` is given up on.
const STALLED_AFTER: u32 = 5;
/// The space that a new replica must find, as a percentage of its size. A move that is merely for
/// balance leaves more, so that it need not soon be undone.
const SPACE_FOR_REPAIR: u8 = 125;
const SPACE_FOR_BALANCE: u8 = 200;

/// Replaces replicas that are gone or have to go, and adds those that a group is short of.
///
/// Returns the nodes that have finished their copies, and lack only the room to take a replica for
/// which there is no other place.
pub(super) fn repair(
    cluster_load: &mut ClusterLoad,
    map_store: &mut MapStore,
    tuning: &Tuning,
) -> BTreeSet<NodeId> {
    let active =
        cluster_load.node_loads.iter().filter(|node_load| node_load.role == Role::Active).count();
    let mut needs = Vec::new();
    for (&group, assignment) in &map_store.draft().groups {
        let Some(state) = cluster_load.state(group) else { continue };
        let must_be_replaced =
            |replica: &ReplicaId| must_be_replaced(cluster_load, group, state, *replica, tuning);
        needs.extend(
            assignment
                .target
                .iter()
                .copied()
                .filter(must_be_replaced)
                .map(|it| (group, state.leader, Some(it))),
        );
        if assignment.target.len() < layout::replicas_wanted(group, active) {
            needs.push((group, state.leader, None));
        }
    }
    // The map's own group first, since every other repair depends on it.
    needs.sort_by_key(|&(group, ..)| group != GroupId::MAP);

    let mut searches = REPAIR_BUDGET.div_ceil(cluster_load.node_loads.len());
    let mut short_of_room = BTreeSet::new();
    for (group, leader, replaced) in needs {
        let is_busy = |node_load: &NodeLoad| node_load.copies >= tuning.repairs_per_node;
        if searches == 0 || is_busy(cluster_load.node_load(leader)) {
            continue;
        }
        searches -= 1;
        let assignment = &map_store.draft().groups[&group];
        let place = best_target(cluster_load, group, assignment, replaced, tuning);
        if place.is_none() {
            let idle =
                candidates(cluster_load, group, assignment, replaced).filter(|it| it.copies == 0);
            short_of_room.extend(idle.map(|node_load| node_load.node));
        }
        match (place, replaced) {
            (Some(node_load), _) if !is_busy(node_load) => {
                coverage::reached("placement: a replica is rebuilt");
                let to = node_load.node;
                start(cluster_load, map_store, group, leader, replaced, to);
            }
            (None, Some(replaced)) if assignment.target.len() > layout::REPLICAS.max(active) => {
                coverage::reached("placement: the map's group shrinks");
                cluster_load
                    .edit(map_store, group, |assignment| remove_from_target(assignment, replaced));
            }
            (None, Some(replaced)) => {
                if let Some(restorable_voter) =
                    restorable_voter(cluster_load, group, assignment, replaced)
                {
                    coverage::reached("placement: a move is called off");
                    cluster_load.edit(map_store, group, |assignment| {
                        remove_from_target(assignment, replaced);
                        assignment.leaving.retain(|&other| other != restorable_voter);
                        assignment.target.push(restorable_voter);
                    });
                } else if is_pure_addition(cluster_load, group, assignment, replaced) {
                    coverage::reached("placement: an addition is called off");
                    cluster_load.edit(map_store, group, |assignment| {
                        remove_from_target(assignment, replaced)
                    });
                }
            }
            _ => {}
        }
    }
    short_of_room
}

/// A group of two voters stops if either fails, so a second replica at first stays a learner. It is
/// promoted along with a third, or else here, once every such copy is complete. Until then a new node
/// that fails while it is being filled stops nothing, and can be replaced without an operator.
pub(super) fn promote_second_replicas(cluster_load: &mut ClusterLoad, map_store: &mut MapStore) {
    let groups = &map_store.draft().groups;
    let deferred = groups.iter().filter(|(_, it)| it.defers_promotion).map(|(&group, _)| group);
    let deferred: Vec<_> = deferred.collect();
    let is_unfinished = |(&group, assignment): (&GroupId, &Arc<Assignment>)| {
        let Some(state) = cluster_load.state(group) else { return false };
        let is_filling = assignment.target.iter().any(|it| !state.leading.caught_up.contains(it));
        let may_grow = || nodes_with_space(cluster_load, group, assignment, None).next().is_some();
        assignment.defers_promotion && is_filling || assignment.target.len() == 1 && may_grow()
    };
    if !deferred.is_empty() && !groups.iter().any(is_unfinished) {
        coverage::reached("placement: second replicas are promoted");
        for group in deferred {
            cluster_load.edit(map_store, group, |assignment| assignment.defers_promotion = false);
        }
    }
}

/// The node that should get the replica which replaces `replaced`, or is added if that is `None`.
fn best_target<'a>(
    cluster_load: &'a ClusterLoad,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: Option<ReplicaId>,
    tuning: &Tuning,
) -> Option<&'a NodeLoad> {
    let is_busy = |node_load: &NodeLoad| node_load.copies >= tuning.repairs_per_node;
    let others = other_failure_domains(cluster_load, assignment, replaced);
    // A new disk at the old address restores the layout as it was.
    let vacated = replaced.map(|replica| cluster_load.node_load(replica.node()).failure_domain);
    let has_vacated_address = |node_load: &NodeLoad| {
        vacated.is_some_and(|failure_domain| failure_domain.is_at(node_load.failure_domain))
    };
    nodes_with_space(cluster_load, group, assignment, replaced).min_by_key(|node_load| {
        let (worker, average) = node_load.replicas.with(group, 1);
        let shared_shards =
            Reverse(cluster_load.shared_shards(node_load.node, assignment, replaced));
        (
            node_load.failure_domain.overlaps(&others),
            !has_vacated_address(node_load),
            node_load.slow,
            is_busy(node_load),
            worker,
            shared_shards,
            average,
        )
    })
}

/// Moves replicas off full disks. A group that takes no writes moves one at once. The others wait
/// until the disk has stayed full for a while, since some other program may be about to free it.
pub(super) fn relieve_full_disks(
    cluster_load: &mut ClusterLoad,
    map_store: &mut MapStore,
    tuning: &Tuning,
) {
    let mut leaving = HashMap::<NodeId, usize>::default();
    let mut needs = Vec::new();
    for (&group, assignment) in &map_store.draft().groups {
        assignment.leaving.iter().for_each(|it| *leaving.entry(it.node()).or_default() += 1);
        let is_full =
            |replica: &&ReplicaId| cluster_load.node_load(replica.node()).full_for.is_some();
        let full = assignment.target.iter().filter(is_full).count();
        if let Some(state) = cluster_load.state(group).filter(|_| full > 0)
            && assignment.leaving.is_empty()
            && assignment.is_met_by(&state.leading.membership)
        {
            needs.push((2 * full >= assignment.target.len(), group, state.leader));
        }
    }
    needs.sort_by_key(|&(is_urgent, ..)| !is_urgent);

    let is_busy = |node_load: &NodeLoad| node_load.copies >= tuning.repairs_per_node;
    let mut searches = REPAIR_BUDGET.div_ceil(cluster_load.node_loads.len());
    for (is_urgent, group, leader) in needs {
        let assignment = &map_store.draft().groups[&group];
        let left = |replica: &ReplicaId| leaving.get(&replica.node()).copied().unwrap_or(0);
        let may_leave = |replica: &ReplicaId| {
            cluster_load.node_load(replica.node()).full_for.is_some_and(|full_for| {
                is_urgent
                    || full_for >= tuning.rebalance_delay && left(replica) < tuning.moves_per_node
            })
        };
        let from = assignment.target.iter().copied().filter(may_leave).min_by_key(left);
        let Some(from) = from.filter(|_| searches > 0 && !is_busy(cluster_load.node_load(leader)))
        else {
            continue;
        };
        searches -= 1;
        let best = best_target(cluster_load, group, assignment, Some(from), tuning);
        if let Some(to) =
            best.filter(|node_load| !is_busy(node_load)).map(|node_load| node_load.node)
        {
            coverage::reached("placement: a replica leaves a full disk");
            *leaving.entry(from.node()).or_default() += 1;
            start(cluster_load, map_store, group, leader, Some(from), to);
        }
    }
}

/// A leaving voter that could stay after all, because the newcomer meant to replace it is doomed
/// and there is nowhere else to go. At worst a late report then drops that newcomer early.
fn restorable_voter(
    cluster_load: &ClusterLoad,
    group: GroupId,
    assignment: &Assignment,
    replaced: ReplicaId,
) -> Option<ReplicaId> {
    let membership = &cluster_load.state(group)?.leading.membership;
    let never_voted = !membership.voters.contains(&replaced) && membership.outgoing.is_empty();
    assignment.leaving.iter().copied().find(|&replica| {
        never_voted
            && membership.voters.contains(&replica)
            && cluster_load.node_load(replica.node()).is_available
            && assignment.replica_on(replica.node()) == Some(replica)
            && !cluster_load.is_lost(group, replica)
    })
}

/// Whether the doomed replica has never voted and replaces no voter, as when a cluster of one grows.
/// With nowhere else to put it, the group is better off without it: a learner that has failed counts
/// against the majority that its node is waiting for, before it may set its bad files aside.
fn is_pure_addition(
    cluster_load: &ClusterLoad,
    group: GroupId,
    assignment: &Assignment,
    replaced: ReplicaId,
) -> bool {
    cluster_load.state(group).is_some_and(|state| {
        let Membership { voters, outgoing, .. } = &state.leading.membership;
        outgoing.is_empty()
            && assignment.target.len() > 1
            && !voters.contains(&replaced)
            && voters.iter().all(|voter| assignment.target.contains(voter))
    })
}

fn must_be_replaced(
    cluster_load: &ClusterLoad,
    group: GroupId,
    state: &GroupState,
    replica: ReplicaId,
    tuning: &Tuning,
) -> bool {
    let node_load = cluster_load.node_load(replica.node());
    let is_new_replica = !state.leading.membership.voters.contains(&replica);
    node_load.role != Role::Active
        || node_load.silence >= tuning.dead_timeout
        || (is_new_replica && node_load.silence >= tuning.down_timeout * STALLED_AFTER)
        || (is_new_replica && node_load.full_for.is_some())
        || (is_new_replica && node_load.disk_damaged)
        || (cluster_load.is_lost(group, replica) && is_role_known(cluster_load, state, replica))
}

/// A report that does not list a damaged replica as a voter may be from just before it became one.
fn is_role_known(cluster_load: &ClusterLoad, state: &GroupState, lost: ReplicaId) -> bool {
    state.leading.membership.voters.contains(&lost)
        || cluster_load.liveness.is_report_after_loss(state, lost)
}

/// Whether the group's leader has noticed that a damaged replica has stopped, and has heard from a
/// sound majority since. Only then may a new replica on the same node delete the damaged one's data.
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

/// Moves replicas to better places, looking at the groups from `cursor` on. Returns where to go on.
pub(super) fn balance(
    cluster_load: &mut ClusterLoad,
    map_store: &mut MapStore,
    cursor: GroupId,
    tuning: &Tuning,
) -> GroupId {
    let groups = map_store.draft().groups.range(cursor..).take(balance_stride(cluster_load));
    let groups: Vec<_> =
        groups.map(|(&group, assignment)| (group, Arc::clone(assignment))).collect();
    let is_available = || {
        cluster_load
            .node_loads
            .iter()
            .filter(|node_load| node_load.is_available)
            .map(|node_load| &node_load.replicas)
    };
    let fair = FairShare {
        replicas: is_available().map(WorkerLoads::total).sum(),
        workers: is_available().map(WorkerLoads::workers).sum(),
    };
    // Only a few can start at once, so they should be the best.
    let possible = groups.iter().filter_map(|(group, assignment)| {
        Some((best_move(cluster_load, *group, assignment, fair)?.score, *group, assignment))
    });
    let mut possible: Vec<_> = possible.collect();
    possible.sort_by_key(|&(score, ..)| Reverse(score));
    let first_is_lasting = possible.first().is_some_and(|(score, ..)| score.is_lasting);
    for (_, group, assignment) in possible {
        let is_busy = |node| cluster_load.node_load(node).copies >= tuning.moves_per_node;
        // Waiting for the best place costs less than moving twice.
        if let Some(Move { leader, from, to, score }) =
            best_move(cluster_load, group, assignment, fair)
            && (score.is_lasting || !first_is_lasting)
            && !is_busy(leader)
            && !is_busy(to)
        {
            coverage::reached("placement: a replica moves for balance");
            start(cluster_load, map_store, group, leader, Some(from), to);
        }
    }
    // The map's group is the last, and wraps round to the first.
    groups.last().map_or(GroupId(0), |(group, _)| GroupId(group.0.wrapping_add(1)))
}

/// How many groups a round looks at.
pub(super) fn balance_stride(cluster_load: &ClusterLoad) -> usize {
    BALANCE_BUDGET.div_ceil(cluster_load.node_loads.len())
}

struct Move {
    leader: NodeId,
    from: ReplicaId,
    to: NodeId,
    score: MoveScore,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct MoveScore {
    overlaps_removed: (usize, usize),
    /// It takes neither node past its fair share, so no later move has to make up for it.
    is_lasting: bool,
    shared_shards_gained: i32,
    source_level: Level,
}

/// So many replicas are shared among so many workers.
#[derive(Clone, Copy)]
struct FairShare {
    replicas: usize,
    workers: usize,
}

impl FairShare {
    fn compare(self, node: &WorkerLoads) -> Ordering {
        (node.total() * self.workers).cmp(&(self.replicas * node.workers()))
    }
}

fn best_move(
    cluster_load: &ClusterLoad,
    group: GroupId,
    assignment: &Assignment,
    fair: FairShare,
) -> Option<Move> {
    let is_steady = |replica: &ReplicaId| cluster_load.node_load(replica.node()).is_steady;
    if !cluster_load.is_stable(group, assignment) || !assignment.target.iter().all(is_steady) {
        return None;
    }
    let leader = cluster_load.state(group)?.leader;
    let improvements = assignment.target.iter().filter_map(|&from| {
        let others = other_failure_domains(cluster_load, assignment, Some(from));
        let cost = |node_load: &NodeLoad, added| {
            let level =
                if group == GroupId::MAP { (0, 0) } else { node_load.replicas.with(group, added) };
            (node_load.failure_domain.overlaps(&others), level)
        };
        let shared_shards = |node| cluster_load.shared_shards(node, assignment, Some(from));
        let source = cluster_load.node_load(from.node());
        let here @ (overlaps_removed, source_level) = cost(source, 0);
        let has_room = |node_load: &NodeLoad| fair.compare(&node_load.replicas).is_lt();
        let nodes_with_space = nodes_with_space(cluster_load, group, assignment, Some(from))
            .filter(|node_load| cluster_load.has_space(node_load, group, SPACE_FOR_BALANCE));
        let best = nodes_with_space
            .filter(|node_load| node_load.is_steady && cost(node_load, 1) < here)
            .min_by_key(|node_load| {
                let (overlaps, (worker, average)) = cost(node_load, 1);
                (
                    overlaps,
                    worker,
                    !has_room(node_load),
                    Reverse(shared_shards(node_load.node)),
                    average,
                    node_load.copies,
                )
            })?;
        let shared_shards_gained = shared_shards(best.node) - shared_shards(from.node());
        let is_lasting = fair.compare(&source.replicas).is_gt() && has_room(best);
        let score = MoveScore { overlaps_removed, is_lasting, shared_shards_gained, source_level };
        Some(Move { leader, from, to: best.node, score })
    });
    improvements.max_by_key(|it| it.score)
}

/// The nodes that could take a new replica of this group.
fn nodes_with_space<'a>(
    cluster_load: &'a ClusterLoad,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: Option<ReplicaId>,
) -> impl Iterator<Item = &'a NodeLoad> {
    candidates(cluster_load, group, assignment, replaced)
        .filter(move |node_load| cluster_load.has_space(node_load, group, SPACE_FOR_REPAIR))
}

/// The nodes that could take one if they had the space.
fn candidates<'a>(
    cluster_load: &'a ClusterLoad,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: Option<ReplicaId>,
) -> impl Iterator<Item = &'a NodeLoad> {
    // A lost replica makes room only as it leaves the target, or its node would be there twice.
    let yields = move |held| {
        cluster_load.is_lost(group, held)
            && is_held_without(cluster_load, group, held)
            && (Some(held) == replaced || !assignment.target.contains(&held))
    };
    cluster_load.node_loads.iter().filter(move |node_load| {
        node_load.is_available
            && !node_load.disk_damaged
            && assignment.generation < u16::MAX
            && assignment.replica_on(node_load.node).is_none_or(yields)
    })
}

fn other_failure_domains(
    cluster_load: &ClusterLoad,
    assignment: &Assignment,
    replica: Option<ReplicaId>,
) -> Vec<FailureDomain> {
    let others = assignment.target.iter().filter(|&&other| Some(other) != replica);
    others.map(|other| cluster_load.node_load(other.node()).failure_domain).collect()
}

fn start(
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
        from.into_iter().for_each(|replica| remove_from_target(assignment, replica));
        assignment.generation += 1;
        assignment.target.push(ReplicaId::new(to, assignment.generation));
        let is_second = from.is_none() || assignment.defers_promotion;
        assignment.defers_promotion = assignment.target.len() == 2 && is_second;
    });
}

fn remove_from_target(assignment: &mut Assignment, replica: ReplicaId) {
    assignment.target.retain(|&other| other != replica);
    assignment.leaving.push(replica);
}
