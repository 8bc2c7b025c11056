//! Which nodes have fixed links.
//!
//! A node is linked to all of its cell, and to one node of each cell in the same row or column. That
//! node has the same *place*, which is a zone and a rank in it, so usually only the hop inside a cell
//! crosses zones. A cell's number alone gives its row and column, so a cell that comes or goes moves
//! no other.

use std::collections::BTreeMap;

use tallyport_model::{HashMap, NodeId};

use crate::limits::{FIRST_SIDE, MESH_NODES};

/// A node, as the layout sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Member {
    /// Which node.
    pub node: NodeId,
    /// A node that has yet to be given a cell is linked to the members of one, and to no others.
    pub cell: Option<u16>,
    /// Any number that the nodes of one zone share, and that is the same in every node's map.
    pub zone: u64,
}

/// The fixed links of a whole cluster. Nodes with the same members compute the same one.
#[derive(Debug)]
pub struct Layout {
    /// In order of zone and ID. The rest of the crate calls an index in this a *vertex*.
    members: Vec<Member>,
    vertices: HashMap<NodeId, u32>,
    links: Vec<Vec<u32>>,
    digest: u64,
}

impl Layout {
    /// Lays out these members, in whatever order they come. A node that is listed twice counts once.
    pub fn new(members: impl IntoIterator<Item = Member>) -> Layout {
        Layout::with_mesh_of(MESH_NODES, members)
    }

    /// The same, if only up to so many nodes are a mesh. The simulator makes small clusters relay by it.
    pub fn with_mesh_of(most: usize, members: impl IntoIterator<Item = Member>) -> Layout {
        let unique = BTreeMap::from_iter(members.into_iter().map(|it| (it.node, it)));
        let mut members = Vec::from_iter(unique.into_values());
        members.sort_by_key(|it| (it.zone, it.node));
        let vertices = members.iter().map(|it| it.node).zip(0..).collect();
        let (links, digest) = (vec![Vec::new(); members.len()], digest(&members));
        let mut layout = Layout { members, vertices, links, digest };

        let is_mesh = layout.members.len() <= most;
        let mut cells = BTreeMap::<u16, Vec<u32>>::new();
        let mut guests = Vec::new();
        for (member, vertex) in layout.members.iter().zip(0..) {
            match member.cell.filter(|_| !is_mesh) {
                Some(cell) => cells.entry(cell).or_default().push(vertex),
                None => guests.push(vertex),
            }
        }
        for (&cell, ours) in &cells {
            let (column, row) = position(cell);
            for (&other, theirs) in cells.range(..cell) {
                if position(other).0 == column || position(other).1 == row {
                    layout.link_cells(ours, theirs);
                }
            }
        }
        let mut cells = Vec::from_iter(cells.into_values());
        cells.resize(cells.len().max(1), Vec::new());
        for guest in guests {
            let host = layout.node(guest).0 % cells.len() as u64;
            cells[host as usize].push(guest);
        }
        for cell in &cells {
            for (nth, &one) in cell.iter().enumerate() {
                cell[..nth].iter().for_each(|&other| layout.link(one, other));
            }
        }
        layout
    }

    /// The nodes to which `node` has fixed links. It has none unless it is a member.
    pub fn neighbours(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let links = self.vertex(node).map_or(&[][..], |vertex| self.links(vertex));
        links.iter().map(|&vertex| self.node(vertex))
    }

    /// Layouts with other members, cells or zones have other digests. That of an empty one is zero.
    pub(crate) fn digest(&self) -> u64 {
        self.digest
    }

    pub(crate) fn len(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.vertices.contains_key(&node)
    }

    pub(crate) fn vertex(&self, node: NodeId) -> Option<u32> {
        self.vertices.get(&node).copied()
    }

    pub(crate) fn node(&self, vertex: u32) -> NodeId {
        self.members[vertex as usize].node
    }

    pub(crate) fn zone(&self, vertex: u32) -> u64 {
        self.members[vertex as usize].zone
    }

    pub(crate) fn links(&self, vertex: u32) -> &[u32] {
        &self.links[vertex as usize]
    }

    /// Pairs the nodes of two cells by place, and then those that are left over, whatever their zones.
    fn link_cells(&mut self, ours: &[u32], theirs: &[u32]) {
        let (mut unpaired, mut theirs) = (Vec::new(), theirs.to_vec());
        for &one in ours {
            match theirs.iter().position(|&other| self.zone(other) == self.zone(one)) {
                Some(nth) => self.link(one, theirs.remove(nth)),
                None => unpaired.push(one),
            }
        }
        unpaired.into_iter().zip(theirs).for_each(|(one, other)| self.link(one, other));
    }

    fn link(&mut self, one: u32, other: u32) {
        self.links[one as usize].push(other);
        self.links[other as usize].push(one);
    }
}

fn digest(members: &[Member]) -> u64 {
    let words = |it: &Member| [it.node.0, it.cell.map_or(u64::MAX, u64::from), it.zone];
    let mix =
        |sum: u64, word: u64| (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    members.iter().flat_map(words).fold(members.len() as u64, mix)
}

/// A cell's column and row.
fn position(cell: u16) -> (u16, u16) {
    let side = cell.isqrt();
    match cell - side * side {
        _ if side < FIRST_SIDE => (cell % FIRST_SIDE, cell / FIRST_SIDE),
        beyond if beyond < side => (side, beyond),
        beyond => (beyond - side, side),
    }
}
