//! Rebalancing: moving healthy replicas so that they spread over failure domains, gather in their cells, and
//! spread over the worker threads and the peers there.
//!
//! A replica moves only to a strictly better place, so moves cannot go in circles. Only groups and
//! nodes that have been stable for `rebalance_delay` take part.

use std::{
    cmp::{Ordering, Reverse},
    sync::Arc,
};

use tallyport_model::{
    GroupId, NodeId, ReplicaId, coverage,
    placement::{Assignment, Cells},
};

use super::{
    cluster_load::{ClusterLoad, NodeLoad},
    exchange,
    map_store::MapStore,
    moves::{other_failure_domains, start_move, steady_nodes_with_space},
};
use crate::{
    Tuning,
    failure_domain::Overlaps,
    limits::rebalance::BALANCE_BUDGET,
    place::{self, Place},
    worker_loads::{Level, WorkerLoads},
};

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
    let available = || {
        cluster_load
            .node_loads
            .iter()
            .filter(|node_load| node_load.is_available)
            .map(|node_load| &node_load.replicas)
    };
    let fair = FairShare {
        replicas: available().map(WorkerLoads::total).sum(),
        workers: available().map(WorkerLoads::workers).sum(),
    };
    // Only a few can start at once, so they should be the best.
    let possible = groups.iter().filter_map(|(group, assignment)| {
        Some((
            best_move(cluster_load, map_store.draft().cells(), *group, assignment, fair)?.score,
            *group,
            assignment,
        ))
    });
    let mut possible: Vec<_> = possible.collect();
    possible.sort_by_key(|&(score, ..)| Reverse(score));
    if possible.is_empty() {
        exchange::spread_crowded_pairs(cluster_load, map_store, &groups);
    }
    let first_is_lasting = possible.first().is_some_and(|(score, ..)| score.is_lasting);
    for (_, group, assignment) in possible {
        let is_busy = |node| cluster_load.node_load(node).copies >= tuning.moves_per_node;
        // Waiting for the best place costs less than moving twice.
        if let Some(Move { leader, from, to, score }) =
            best_move(cluster_load, map_store.draft().cells(), group, assignment, fair)
            && (score.is_lasting || !first_is_lasting)
            && !is_busy(leader)
            && !is_busy(to)
        {
            coverage::reached("placement: a replica moves for balance");
            start_move(cluster_load, map_store, group, leader, Some(from), to);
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

/// How much a move is worth. The fields compare in order, and more is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct MoveScore {
    overlaps_removed: Overlaps,
    /// It gathers a stray, or takes neither node past its fair share, so that no later move
    /// has to make up for it.
    is_lasting: bool,
    /// Strays go first, since a node that they have left may have nothing more to give up.
    was_stray: bool,
    sharing_cost_saved: i32,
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

/// The best move of any of this group's replicas, if one would be an improvement.
fn best_move(
    cluster_load: &ClusterLoad,
    cells: &Cells,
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
            Place::new(
                node_load.failure_domain.overlaps(&others),
                cells.is_stray(group, node_load.node),
                place::level(&node_load.replicas, group, added),
                cluster_load.replica_limit,
            )
        };
        let sharing_cost = |node| cluster_load.sharing_cost(node, assignment, Some(from));
        let source = cluster_load.node_load(from.node());
        let here = cost(source, 0);
        let Place { overlaps: overlaps_removed, is_stray: was_stray, level: source_level, .. } =
            here;
        // A leader may have been put where it is because of the load.
        let is_pinned = !cluster_load.homes.is_empty() && from == assignment.target[0];
        let is_better = |node_load: &&NodeLoad| {
            let there = cost(node_load, 1);
            there.is_better_than(here) && (!is_pinned || there.overlaps < here.overlaps)
        };
        let has_room = |node_load: &NodeLoad| fair.compare(&node_load.replicas).is_lt();
        let better =
            steady_nodes_with_space(cluster_load, group, assignment, from).filter(is_better);
        let best = better.min_by_key(|node_load| {
            let Place { overlaps, excess, is_stray, level: (worker, average) } = cost(node_load, 1);
            let spread = (!has_room(node_load), sharing_cost(node_load.node), average);
            (overlaps, excess, is_stray, worker, spread, node_load.copies)
        })?;
        let sharing_cost_saved = sharing_cost(from.node()) - sharing_cost(best.node);
        let is_lasting = was_stray || fair.compare(&source.replicas).is_gt() && has_room(best);
        let score =
            MoveScore { overlaps_removed, is_lasting, was_stray, source_level, sharing_cost_saved };
        Some(Move { leader, from, to: best.node, score })
    });
    improvements.max_by_key(|it| it.score)
}
