//! Dividing nodes into cells, each with its share of every zone.
//!
//! A shard's replicas stay in one cell, and are spread evenly within it. In a cell of nine nodes in
//! three zones, a node so has six Raft peers however large the cluster is. That is few enough for its
//! packets to coalesce, and enough to share its work when it dies.

use std::{cmp::Reverse, collections::BTreeMap};

use crate::{Tuning, failure_domain::FailureDomain};

/// How many cells so many nodes should have, if they have `present` now. A cell is added once all can
/// be full, and dissolved only when they are well short, so one node's coming and going changes nothing.
pub(crate) fn cell_count(nodes: usize, present: usize, factor: usize, tuning: &Tuning) -> usize {
    let full = tuning.cell_size.max(factor);
    let least = (tuning.cell_size * 7 / 9).max(factor);
    present.min(nodes / least).max(nodes / full).max(1)
}

/// A node, as the division sees it.
#[derive(Clone, Copy)]
pub(crate) struct CellMember {
    pub failure_domain: FailureDomain,
    /// How many replicas would have to move if it changed cells.
    pub replicas: usize,
    pub cell: Option<u16>,
}

/// Gives every node one of `count` cells, and changes as few as it takes for the cells to differ by at
/// most one node in size, and in each zone.
pub(crate) fn divide(nodes: &[CellMember], count: usize) -> Vec<u16> {
    let mut division = Division { nodes, cells: vec![Vec::new(); count], zones: BTreeMap::new() };
    let kept = |node: usize| nodes[node].cell.map(usize::from).filter(|&cell| cell < count);
    for node in 0..nodes.len() {
        division.zones.entry(division.zone(node)).or_insert_with(|| vec![0; count]);
        kept(node).into_iter().for_each(|cell| division.add(node, cell));
    }
    for node in (0..nodes.len()).filter(|&node| kept(node).is_none()) {
        let in_zone = &division.zones[&division.zone(node)];
        let neediest = (0..count).min_by_key(|&cell| {
            (in_zone[cell], division.cells[cell].len(), division.on_same_machine(node, cell))
        });
        division.add(node, neediest.expect("there is a cell"));
    }
    while let Some((zone, from, to)) = division.unevenness() {
        let movable = division.cells[from].iter().filter(|&&node| division.zone(node) == zone);
        let cost = |&node: &usize| (division.on_same_machine(node, to), nodes[node].replicas);
        let node = movable.copied().min_by_key(cost).expect("the cell has too many of the zone");
        division.remove(node, from);
        division.add(node, to);
    }
    let mut cells = vec![0; nodes.len()];
    for (cell, members) in (0..).zip(&division.cells) {
        members.iter().for_each(|&node| cells[node] = cell);
    }
    cells
}

struct Division<'a> {
    nodes: &'a [CellMember],
    /// The nodes of each cell.
    cells: Vec<Vec<usize>>,
    /// How many nodes each zone has in each cell.
    zones: BTreeMap<usize, Vec<usize>>,
}

impl Division<'_> {
    fn zone(&self, node: usize) -> usize {
        self.nodes[node].failure_domain.zone
    }

    fn on_same_machine(&self, node: usize, cell: usize) -> usize {
        let machine = |node: usize| self.nodes[node].failure_domain.machine;
        self.cells[cell].iter().filter(|&&other| machine(other) == machine(node)).count()
    }

    fn add(&mut self, node: usize, cell: usize) {
        self.cells[cell].push(node);
        self.zones.entry(self.zone(node)).and_modify(|counts| counts[cell] += 1);
    }

    fn remove(&mut self, node: usize, cell: usize) {
        self.cells[cell].retain(|&other| other != node);
        self.zones.entry(self.zone(node)).and_modify(|counts| counts[cell] -= 1);
    }

    /// A zone, a cell that should give up a node of it, and the cell that should take that node.
    fn unevenness(&self) -> Option<(usize, usize, usize)> {
        let size = |cell: usize| self.cells[cell].len();
        let cells = || 0..self.cells.len();
        let within_zone = self.zones.iter().find_map(|(&zone, counts)| {
            let from = cells().min_by_key(|&cell| Reverse((counts[cell], size(cell))))?;
            let to = cells().min_by_key(|&cell| (counts[cell], size(cell)))?;
            (counts[from] > counts[to] + 1).then_some((zone, from, to))
        });
        within_zone.or_else(|| {
            let from = cells().max_by_key(|&cell| size(cell))?;
            let to = cells().min_by_key(|&cell| size(cell))?;
            let (&zone, _) = self.zones.iter().find(|(_, counts)| counts[from] > counts[to])?;
            (size(from) > size(to) + 1).then_some((zone, from, to))
        })
    }
}
