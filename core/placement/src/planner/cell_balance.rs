//! Keeping the [cells](crate::cells) even as nodes come and go, and as shards are added.
//!
//! This only says where nodes and shards belong, and [`rebalance`](super::rebalance) moves the replicas.
//! A dead node keeps its place until another node takes it, so an outage changes no shard's cell.

use std::cmp::Reverse;

use tallyport_model::{
    GroupId, NodeId, coverage,
    placement::{Cells, Property, Role, ShardMap},
};

use super::{
    cluster_load::{ClusterLoad, NodeLoad},
    map_store::MapStore,
};
use crate::{
    Tuning,
    cells::{CellMember, cell_count, divide},
    layout,
    limits::cell_balance::MOVES_PER_ROUND,
    worker_loads::WorkerLoads,
};

/// Brings the map's cells up to date.
pub(super) fn arrange(cluster_load: &ClusterLoad, map_store: &mut MapStore, tuning: &Tuning) {
    let map = map_store.draft();
    let mut cells = map.cells().clone();
    place_nodes(&mut cells, cluster_load, map, tuning);
    place_shards(&mut cells, map);
    if cells != *map.cells() {
        coverage::reached("placement: the cells change");
        map_store.set_property(Property::Cells(cells));
    }
}

fn count(cells: &Cells) -> usize {
    cells.of_node.values().max().map_or(1, |&last| usize::from(last) + 1)
}

fn place_nodes(cells: &mut Cells, cluster_load: &ClusterLoad, map: &ShardMap, tuning: &Tuning) {
    let present = count(cells);
    let active = cluster_load.node_loads.iter().filter(|it| it.role == Role::Active);
    let (mut placed, mut newcomers): (Vec<_>, Vec<_>) =
        active.partition(|it| cells.of_node.contains_key(&it.node));
    newcomers.retain(|it| it.is_available || present == 1 && it.replicas.total() > 0);

    // A newcomer takes the place of the node whose address it has, or of a dead one in its zone.
    for newcomer in &newcomers {
        let here = newcomer.failure_domain;
        let has_given_way =
            |it: &&NodeLoad| it.failure_domain.is_at(here) && it.silence > newcomer.silence;
        let is_dead = |it: &&NodeLoad| {
            it.silence >= tuning.dead_timeout && it.failure_domain.zone == here.zone
        };
        let vacancy =
            placed.iter().position(has_given_way).or_else(|| placed.iter().position(is_dead));
        if let Some(vacancy) = vacancy {
            let cell = cells.of_node[&placed.remove(vacancy).node];
            cells.of_node.insert(newcomer.node, cell);
        }
    }

    let is_unchanged = newcomers.is_empty() && placed.len() == cells.of_node.len();
    let nodes: Vec<_> = placed.into_iter().chain(newcomers).collect();
    let wanted = cell_count(nodes.len(), present, map.replication_factor(), tuning);
    if wanted == 1 {
        *cells = Cells::default();
    } else if present == 1 {
        // Nodes that `init` gave the same shards are then in the same cell.
        let profiles = nodes.iter().filter_map(|it| map.profile(it.node).cloned());
        let divided = layout::first_cells(profiles.collect(), wanted);
        cells.of_node = divided.into_iter().map(|(cell, node)| (node.id, cell)).collect();
    } else if wanted != present || !is_unchanged {
        let member = |it: &&NodeLoad| CellMember {
            failure_domain: it.failure_domain,
            replicas: it.replicas.total(),
            cell: cells.of_node.get(&it.node).copied(),
        };
        let divided = divide(&nodes.iter().map(member).collect::<Vec<_>>(), wanted);
        cells.of_node = nodes.iter().map(|it| it.node).zip(divided).collect();
    }
}

/// Gives each cell its share of the shards that each worker thread runs.
fn place_shards(cells: &mut Cells, map: &ShardMap) {
    let count = count(cells);
    let Cells { of_node, of_shard } = cells;
    let workers_of = |node: &NodeId| map.members[node].profile.workers;
    let Some(most_workers) = of_node.keys().map(workers_of).max() else { return };
    let mut workers = vec![0; count];
    of_node
        .iter()
        .for_each(|(node, &cell)| workers[usize::from(cell)] += u64::from(workers_of(node)));
    let replicas_in = |group: GroupId, cell: u16| {
        let target = map.groups[&group].target.iter();
        target.filter(|replica| of_node.get(&replica.node()) == Some(&cell)).count()
    };

    // A shard that has no cell belongs where most of its replicas are.
    let (shards, cells) = (|| (0..map.shards).map(GroupId), || 0..count as u16);
    of_shard.resize(map.shards.into(), u16::MAX);
    let mut loads = vec![WorkerLoads::new(most_workers); count];
    for (group, cell) in shards().zip(of_shard.iter_mut()) {
        if usize::from(*cell) >= count {
            let held_by = map.groups[&group].target.iter().filter_map(|it| of_node.get(&it.node()));
            *cell = held_by.copied().max_by_key(|&cell| replicas_in(group, cell)).unwrap_or(0);
        }
        loads[usize::from(*cell)].add(group);
    }

    let mut moves = 0..MOVES_PER_ROUND;
    for first in shards().take(most_workers.into()) {
        loop {
            let level = |cell: u16, added| {
                let (shards, _) = loads[usize::from(cell)].with(first, added);
                (u64::from(shards) << 32) / workers[usize::from(cell)].max(1)
            };
            let from = cells().max_by_key(|&cell| level(cell, 0)).expect("there is a cell");
            let total = |cell: u16| loads[usize::from(cell)].total();
            let to = cells().min_by_key(|&it| (level(it, 1), total(it))).expect("there is a cell");
            if level(to, 1) >= level(from, 0) || moves.next().is_none() {
                break;
            }
            let movable = shards().filter(|&group| {
                of_shard[usize::from(group.0)] == from
                    && loads[0].worker(group) == loads[0].worker(first)
            });
            let cheapest =
                movable.min_by_key(|&it| (Reverse(replicas_in(it, to)), replicas_in(it, from)));
            let group = cheapest.expect("the fullest cell has a shard");
            of_shard[usize::from(group.0)] = to;
            loads[usize::from(from)].remove(group);
            loads[usize::from(to)].add(group);
        }
    }
}
