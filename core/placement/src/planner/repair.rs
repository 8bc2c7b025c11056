//! Re-replication: replacing the replicas that are dead, damaged, on a full disk or on a node that
//! is leaving, and adding those that a group lacks.
//!
//! Nothing moves for balance while a group is short of voters that it could be given, and the groups
//! with the fewest come first. A group is changed only while it has a leader, and no
//! node takes part in more than a few copies at once. Replicas leave a full disk a few at a time,
//! until it is full no longer.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use tallyport_model::{
    GroupId, HashMap, HashSet, NodeId, ReplicaId, coverage,
    disk::Membership,
    placement::{Assignment, Role},
};

use super::{
    cluster_load::{ClusterLoad, NodeLoad},
    liveness::GroupState,
    map_store::MapStore,
    moves::{
        best_target, candidates, is_role_known, nodes_with_space, other_failure_domains,
        replacement_in_place, start_move, withdraw,
    },
};
use crate::{
    Tuning, layout,
    limits::{
        layout::{REPLICAS, WITNESSED_FROM},
        repair::{NEW_REPLICA_TIMEOUTS, REPAIR_BUDGET},
    },
};

/// What a round of repairs leaves to be done.
#[derive(Default)]
pub(super) struct Repairs {
    /// The nodes that have finished their copies, and lack only the room to take a replica for which
    /// there is no other place.
    pub short_of_room: BTreeSet<NodeId>,
    /// Some group that is short of voters is being given one, or waits for its turn.
    pub is_restoring_voters: bool,
}

/// Replaces replicas that are gone or have to go, and adds those that a group is short of.
pub(super) fn repair(
    cluster_load: &mut ClusterLoad,
    map_store: &mut MapStore,
    tuning: &Tuning,
) -> Repairs {
    let active = cluster_load.node_loads.iter().filter(|node_load| node_load.role == Role::Active);
    // A node that has just lost its disk is a member twice over, at one address.
    let heard_within = |limit| {
        let heard = active.clone().filter(|it| it.silence < limit);
        let addresses = heard.filter_map(|it| Some(&map_store.draft().profile(it.node)?.peer));
        addresses.collect::<HashSet<_>>().len()
    };
    // The map's group takes more than three voters only from nodes that are up, since a fourth makes it
    // weaker until it has a fifth. It gives up dead ones for which there is no other node.
    let nodes = heard_within(tuning.down_timeout).max(active.clone().count().min(REPLICAS));
    let living = heard_within(tuning.dead_timeout);
    let factor = map_store.draft().replication_factor();
    let (mut repairs, mut needs) = (Repairs::default(), Vec::new());
    for (&group, assignment) in &map_store.draft().groups {
        let Some(state) = cluster_load.state(group) else { continue };
        // A late report from before a recovery does not show that its source has taken over.
        if assignment.rebuild.as_ref().is_some_and(|rebuild| state.leading.term < rebuild.term) {
            continue;
        }
        // A split waits for every replica of its new shard, and every later split waits for that one.
        let holds_up_split = |replica: &ReplicaId| {
            cluster_load.liveness.node(replica.node()).disk_hangs
                && map_store.draft().pending_splits().any(|(child, _)| child == group)
        };
        let must_be_replaced = |replica: &ReplicaId| {
            must_be_replaced(cluster_load, group, state, *replica, tuning)
                || holds_up_split(replica)
        };
        let (voters, wanted) =
            (&state.leading.membership.voters, layout::replicas_wanted(group, nodes, factor));
        let is_gone = |voter: &ReplicaId| is_gone(cluster_load, group, *voter, tuning);
        let remaining = assignment.replicas().filter(|it| voters.contains(it) && !is_gone(it));
        let shortfall = wanted.saturating_sub(remaining.count());
        let replaced = assignment.target.iter().copied().filter(must_be_replaced).map(Some);
        // A group of three takes two more together, since a fourth voter alone makes it no stronger.
        let at_once = if assignment.target.len() < REPLICAS { 1 } else { 2 };
        let added = (assignment.target.len()..wanted).take(at_once).map(|_| None);
        needs.extend(
            replaced.chain(added).map(|replaced| (group, shortfall, state.leader, replaced)),
        );
        let is_filling =
            |it: &ReplicaId| !voters.contains(it) && !cluster_load.is_unfit(group, *it);
        repairs.is_restoring_voters |= shortfall > 0 && assignment.target.iter().any(is_filling);
    }
    // The map's own group first, since every other repair depends on it.
    needs.sort_by_key(|&(group, shortfall, ..)| (group != GroupId::MAP, Reverse(shortfall)));

    let mut searches = REPAIR_BUDGET.div_ceil(cluster_load.node_loads.len());
    for (group, shortfall, leader, replaced) in needs {
        let is_busy = |node_load: &NodeLoad| node_load.copies >= tuning.repairs_per_node;
        if searches == 0 || is_busy(cluster_load.node_load(leader)) {
            repairs.is_restoring_voters |= shortfall > 0 && searches > 0;
            continue;
        }
        searches -= 1;
        let assignment = &map_store.draft().groups[&group];
        let place = best_target(cluster_load, map_store.draft(), group, replaced, tuning);
        if place.is_none() {
            let idle =
                candidates(cluster_load, group, assignment, replaced).filter(|it| it.copies == 0);
            repairs.short_of_room.extend(idle.map(|node_load| node_load.node));
        }
        repairs.is_restoring_voters |= shortfall > 0 && place.is_some();
        match (place, replaced) {
            (Some(node_load), _) if !is_busy(node_load) => {
                coverage::reached("placement: a replica is rebuilt");
                let to = node_load.node;
                start_move(cluster_load, map_store, group, leader, replaced, to);
            }
            (None, Some(replaced))
                if group == GroupId::MAP
                    && assignment.target.len() > REPLICAS.max(living)
                    && !is_awaited_witness(cluster_load, assignment, replaced, living, tuning) =>
            {
                coverage::reached("placement: the map's group shrinks");
                withdraw(cluster_load, map_store, group, replaced, None);
            }
            (None, Some(replaced)) => {
                if let Some(restorable_voter) =
                    restorable_voter(cluster_load, group, assignment, replaced)
                {
                    coverage::reached("placement: a move is called off");
                    withdraw(cluster_load, map_store, group, replaced, Some(restorable_voter));
                    // mutant: addition_called_off
                } else if is_pure_addition(cluster_load, group, assignment, replaced) {
                    coverage::reached("placement: an addition is called off");
                    withdraw(cluster_load, map_store, group, replaced, None);
                }
            }
            _ => {}
        }
    }
    repairs
}

/// Whether this is the one dead voter of the map's five. Four voters would need the same three for a
/// majority, and could not count on the fifth when it returns.
fn is_awaited_witness(
    cluster_load: &ClusterLoad,
    assignment: &Assignment,
    replica: ReplicaId,
    living: usize,
    tuning: &Tuning,
) -> bool {
    let node_load = cluster_load.node_load(replica.node());
    let votes = |state: &GroupState| state.leading.membership.voters.contains(&replica);
    [assignment.target.len(), living + 1] == [WITNESSED_FROM; 2]
        && node_load.role == Role::Active
        && node_load.silence >= tuning.dead_timeout
        && cluster_load.state(GroupId::MAP).is_some_and(votes)
}

/// Cuts each shard down to the replication factor. It keeps the replicas that are sound and best placed.
pub(super) fn drop_surplus_replicas(cluster_load: &mut ClusterLoad, map_store: &mut MapStore) {
    let factor = map_store.draft().replication_factor();
    let shards = map_store.draft().groups.range(..GroupId::MAP);
    let surplus = shards.flat_map(|(&group, it)| (factor..it.target.len()).map(move |_| group));
    for group in surplus.collect::<Vec<_>>() {
        let Some(GroupState { leading, .. }) = cluster_load.state(group) else { continue };
        let assignment = &map_store.draft().groups[&group];
        let is_sound = |replica: &ReplicaId| {
            leading.membership.voters.contains(replica)
                && leading.caught_up.contains(replica)
                && !cluster_load.is_unfit(group, *replica)
                && cluster_load.liveness.is_sound(group, *replica)
        };
        // An unsound replica may have the only other copy of some writes.
        if assignment.target.iter().filter(|it| is_sound(it)).count() <= factor / 2 {
            continue;
        }
        let worst = assignment.target.iter().copied().max_by_key(|replica| {
            let node_load = cluster_load.node_load(replica.node());
            let others = other_failure_domains(cluster_load, assignment, Some(*replica));
            let overlaps = node_load.failure_domain.overlaps(&others);
            let follows = *replica != assignment.target[0];
            let is_stray = map_store.draft().cells().is_stray(group, replica.node());
            (!is_sound(replica), overlaps, follows, is_stray, node_load.replicas.with(group, 0))
        });
        coverage::reached("placement: a surplus replica is dropped");
        withdraw(cluster_load, map_store, group, worst.expect("a target is not empty"), None);
    }
}

/// Calls off the replacement of a damaged voter that works again after a restart. Its group may
/// have come to need it, and could then never give it up.
pub(super) fn keep_mended_voters(cluster_load: &mut ClusterLoad, map_store: &mut MapStore) {
    let moving = map_store.draft().groups.iter().filter(|(_, it)| !it.leaving.is_empty());
    let mended = moving.filter_map(|(&group, assignment)| {
        let (old, new) = replacement_in_place(assignment)?;
        let leading = &cluster_load.state(group)?.leading;
        let is_mended = leading.membership.voters.contains(&old)
            && leading.caught_up.contains(&old)
            && !cluster_load.is_unfit(group, old);
        is_mended.then_some((group, old, new))
    });
    for (group, old, new) in mended.collect::<Vec<_>>() {
        coverage::reached("placement: a damaged voter works again");
        withdraw(cluster_load, map_store, group, new, Some(old));
    }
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
        let best = best_target(cluster_load, map_store.draft(), group, Some(from), tuning);
        if let Some(to) =
            best.filter(|node_load| !is_busy(node_load)).map(|node_load| node_load.node)
        {
            coverage::reached("placement: a replica leaves a full disk");
            *leaving.entry(from.node()).or_default() += 1;
            start_move(cluster_load, map_store, group, leader, Some(from), to);
        }
    }
}

/// The leaving voter that should stay after all, because the new replica meant to replace it is
/// failing and there is nowhere else to go. Even one that is gone will do, if there is no better. The
/// group counts it as a voter anyway, and is then rid of a learner that would hold up its repair.
fn restorable_voter(
    cluster_load: &ClusterLoad,
    group: GroupId,
    assignment: &Assignment,
    replaced: ReplicaId,
) -> Option<ReplicaId> {
    let leading = &cluster_load.state(group)?.leading;
    let membership = &leading.membership;
    // The map's group may have begun to shrink just before it lost one of those that were to stay. If
    // another waits for that one as a witness, the target never has the majority that the change needs.
    let lags = |it: &&ReplicaId| membership.voters.contains(it) && !leading.caught_up.contains(it);
    let is_stuck = group == GroupId::MAP
        && membership.outgoing.is_empty()
        && !matches!(cluster_load.node_load(replaced.node()).role, Role::Active | Role::Leaving)
        && 2 * assignment.target.iter().filter(lags).count() >= assignment.target.len();
    let is_needed_again = |replica| {
        // mutant: map_shrinks_onto_lost_voter
        is_stuck && leading.caught_up.contains(&replica) && !cluster_load.is_unfit(group, replica)
    };
    let never_voted = !membership.voters.contains(&replaced) && membership.outgoing.is_empty();
    let is_vacant = |node| assignment.target.iter().all(|&it| it == replaced || it.node() != node);
    let voters = assignment.leaving.iter().copied().filter(|replica| {
        (never_voted || is_needed_again(*replica))
            && membership.voters.contains(replica)
            && is_vacant(replica.node())
    });
    voters.min_by_key(|&replica| cluster_load.is_unfit(group, replica))
}

/// Whether the failing replica has never voted and replaces no voter, as when a cluster of one grows.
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

/// Whether the replica is not expected to vote again.
fn is_gone(
    cluster_load: &ClusterLoad,
    group: GroupId,
    replica: ReplicaId,
    tuning: &Tuning,
) -> bool {
    let node_load = cluster_load.node_load(replica.node());
    let timeout = match node_load.role {
        Role::Active => tuning.dead_timeout,
        Role::Leaving => tuning.down_timeout,
        _ => Duration::ZERO,
    };
    node_load.silence >= timeout || cluster_load.is_lost(group, replica)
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
        || (is_new_replica && node_load.silence >= tuning.down_timeout * NEW_REPLICA_TIMEOUTS)
        || (is_new_replica && node_load.full_for.is_some())
        || (is_new_replica && node_load.disk_damaged)
        || (is_new_replica && cluster_load.liveness.node(replica.node()).disk_hangs)
        || (cluster_load.is_lost(group, replica) && is_role_known(cluster_load, state, replica))
}
