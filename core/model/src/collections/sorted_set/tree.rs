//! The order of a sorted set: a counted B+ tree whose [nodes](super::node) are rows.
//!
//! Every row is fetched by its name. So a rank or a range costs one path from the root, in either
//! direction, and nothing ever passes over the rows that earlier pops have deleted.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::node::{self, Branch, Child, NodeRow};
use crate::{
    Blob, Threshold, codec,
    collections::{Rows, try_each},
    coverage,
    step::Reason,
};

/// A node is split when it outgrows these, and joins a neighbour when it shrinks to a third. Nodes of
/// any size can be read, so they may be tuned.
const LEAF_BYTES: Threshold = Threshold::new(512, 36);
const BRANCH_CHILDREN: Threshold = Threshold::new(48, 4);
/// A child counts once more for each time that its bound is this long.
const LONG_BOUND_BYTES: usize = 512;

/// Where the tree starts. A set that has never outgrown one leaf has the default, and so stores none.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    root: u64,
    /// How many branches lie above each leaf.
    height: u8,
    last_number: u64,
}

impl Header {
    pub(super) fn root(&self) -> u64 {
        self.root
    }
}

/// An entry, and whether it is to be in the tree.
pub type Edit = (Blob, bool);

pub struct Tree<'a> {
    pub header: &'a mut Header,
    pub rows: &'a mut dyn Rows,
}

/// What some edits have made of a node.
enum Edited {
    /// It has so many entries beneath it.
    Resized(u64),
    /// The same, but it should join a neighbour.
    Sparse(u64),
    /// These nodes, of which there may be none, take its place. The first has no bound of its own.
    Replaced(Vec<Child<Blob>>),
}

impl Edited {
    fn of(nodes: Vec<Child<Blob>>, is_sparse: bool) -> Edited {
        match &nodes[..] {
            [only] if is_sparse => Edited::Sparse(only.count),
            [only] => Edited::Resized(only.count),
            _ => Edited::Replaced(nodes),
        }
    }
}

impl Tree<'_> {
    /// How many entries there are.
    pub fn size(&mut self) -> Result<u64, Reason> {
        let root = self.header.root;
        Ok(match self.header.height {
            0 => node::entries(&self.row(NodeRow::Leaf, root)?).count() as u64,
            _ => node::total(node::counts(&self.row(NodeRow::Counts, root)?)),
        })
    }

    /// How many entries are below these bytes.
    pub fn rank(&mut self, bound: &[u8]) -> Result<u64, Reason> {
        let (mut number, mut below) = (self.header.root, 0);
        for _ in 0..self.header.height {
            let (branch, mut passed) = (self.branch(number)?, 0u64);
            for child in branch.children().take_while(|child| child.low <= bound) {
                below = passed.saturating_add(below);
                (number, passed) = (child.number, child.count);
            }
        }
        let leaf = self.row(NodeRow::Leaf, number)?;
        let in_leaf = node::entries(&leaf).take_while(|entry| *entry < bound).count();
        Ok(below.saturating_add(in_leaf as u64))
    }

    /// The entries that have these ranks. The ranges must be in order, and must not overlap.
    pub fn select(&mut self, ranks: &[Range<u64>]) -> Result<Vec<Blob>, Reason> {
        let mut found = Vec::new();
        self.collect(self.header.root, self.header.height, 0, ranks, &mut found)?;
        let wanted = node::total(ranks.iter().map(|range| range.end - range.start));
        if found.len() as u64 == wanted { Ok(found) } else { Err(Reason::Error) }
    }

    /// `first` is the rank of the node's first entry.
    fn collect(
        &mut self,
        number: u64,
        height: u8,
        mut first: u64,
        mut ranks: &[Range<u64>],
        found: &mut Vec<Blob>,
    ) -> Result<(), Reason> {
        // Passes so many entries. If any is wanted, gives the first one's rank and the ranges from there on.
        let mut pass = |count: u64| {
            let start = first;
            first = first.saturating_add(count);
            while ranks.first()?.end <= start {
                ranks = &ranks[1..];
            }
            Some((ranks[0].start < first).then_some((start, ranks)))
        };
        if height == 0 {
            let leaf = self.row(NodeRow::Leaf, number)?;
            let wanted = node::entries(&leaf).map_while(|entry| Some(pass(1)?.map(|_| entry)));
            found.extend(wanted.flatten().map(Blob::new));
            return Ok(());
        }
        let branch = self.branch(number)?;
        let wanted = branch.children().map_while(|it| Some(pass(it.count)?.zip(Some(it.number))));
        try_each(wanted.flatten(), |((first, ranks), child)| {
            self.collect(child, height - 1, first, ranks, found)
        })
    }

    /// Makes the edits, visiting each node once. Of several edits to one entry, the last counts.
    pub fn edit(&mut self, mut edits: Vec<Edit>) -> Result<(), Reason> {
        if edits.is_empty() {
            return Ok(());
        }
        edits.sort_by(|(a, _), (b, _)| a.cmp(b));
        match self.edit_node(self.header.root, self.header.height, &edits)? {
            Edited::Resized(_) => {}
            Edited::Sparse(_) => self.lower_root()?,
            Edited::Replaced(nodes) if nodes.is_empty() => *self.header = Header::default(),
            Edited::Replaced(mut nodes) => {
                while nodes.len() > 1 {
                    self.header.height = self.header.height.checked_add(1).ok_or(Reason::Error)?;
                    self.header.root = self.new_node(self.header.height);
                    nodes = self.store_branches(self.header.root, &nodes)?;
                }
            }
        }
        Ok(())
    }

    fn lower_root(&mut self) -> Result<(), Reason> {
        while self.header.height > 0 {
            let root = self.branch(self.header.root)?;
            let [ref only] = root.children().take(2).collect::<Vec<_>>()[..] else { break };
            coverage::reached("a sorted set's tree loses a level");
            self.delete(self.header.root, self.header.height)?;
            (self.header.root, self.header.height) = (only.number, self.header.height - 1);
        }
        Ok(())
    }

    fn edit_node(&mut self, number: u64, height: u8, edits: &[Edit]) -> Result<Edited, Reason> {
        if height > 0 {
            return self.edit_branch(number, height, edits);
        }
        let leaf = self.row(NodeRow::Leaf, number)?;
        let mut old = node::entries(&leaf).peekable();
        let mut entries = Vec::with_capacity(leaf.len() / 9 + edits.len());
        for (entry, is_present) in edits.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last) {
            entries.extend(std::iter::from_fn(|| old.next_if(|old| **old < **entry)));
            old.next_if(|old| **old == **entry);
            entries.extend(is_present.then_some(&**entry));
        }
        entries.extend(old);
        let bytes: usize = entries.iter().map(entry_weight).sum();
        let is_sparse = bytes < leaf.len() && bytes <= LEAF_BYTES.get() / 3;
        Ok(Edited::of(self.store_leaves(number, &entries)?, is_sparse))
    }

    fn edit_branch(
        &mut self,
        number: u64,
        height: u8,
        mut edits: &[Edit],
    ) -> Result<Edited, Reason> {
        let branch = self.branch(number)?;
        let mut children = branch.children().enumerate().peekable();
        let shares = std::iter::from_fn(|| {
            let (index, child) = children.next().filter(|_| !edits.is_empty())?;
            let is_own = |it: &&Edit| children.peek().is_none_or(|(_, next)| *it.0 < *next.low);
            let own = edits.iter().take_while(is_own).count();
            Some((index, child.number, edits.split_off(..own)?))
        });
        let mut outcomes = Vec::new();
        try_each(shares.filter(|(.., own)| !own.is_empty()), |(index, child, own)| {
            self.edit_node(child, height - 1, own).map(|edited| outcomes.push((index, edited)))
        })?;

        let mut counts = Vec::with_capacity(branch.counts.len());
        counts.extend(node::counts(&branch.counts));
        for (index, edited) in &outcomes {
            let Edited::Resized(count) = edited else {
                return self.reshape(number, height, &branch, outcomes);
            };
            counts[*index] = *count;
        }
        self.rows
            .set(NodeRow::Counts.of(number), Some(node::pack_counts(counts.iter().copied())))?;
        Ok(Edited::Resized(node::total(counts.into_iter())))
    }

    /// Rewrites a branch, some of whose children have split, emptied or become sparse.
    fn reshape(
        &mut self,
        number: u64,
        height: u8,
        branch: &Branch,
        outcomes: Vec<(usize, Edited)>,
    ) -> Result<Edited, Reason> {
        let (mut outcomes, mut marked) = (outcomes.into_iter().peekable(), Vec::new());
        for (index, child) in branch.children().map(|child| child.kept()).enumerate() {
            match outcomes.next_if(|(edited, _)| *edited == index).map(|(_, outcome)| outcome) {
                None => marked.push((child, false)),
                Some(Edited::Resized(count)) => marked.push((Child { count, ..child }, false)),
                Some(Edited::Sparse(count)) => marked.push((Child { count, ..child }, true)),
                Some(Edited::Replaced(nodes)) => {
                    marked.extend(bounded_by(child.low, nodes).map(|node| (node, false)));
                }
            }
        }
        let (mut children, mut last_is_sparse) = (Vec::new(), false);
        try_each(marked, |(child, is_sparse)| {
            let elder = children.pop_if(|_| is_sparse || last_is_sparse);
            last_is_sparse = is_sparse && (last_is_sparse || elder.is_none());
            match elder {
                Some(elder) => children.extend(self.join(elder, child, height - 1)?),
                None => children.push(child),
            }
            Ok(())
        })?;
        let is_sparse = children.len() == 1
            || children.len() < branch.children().count()
                && children.iter().map(child_weight).sum::<usize>() <= BRANCH_CHILDREN.get() / 3;
        Ok(Edited::of(self.store_branches(number, &children)?, is_sparse))
    }

    /// Makes one node of two neighbours, or shares their contents evenly if that would be too large.
    fn join(
        &mut self,
        elder: Child<Blob>,
        younger: Child<Blob>,
        height: u8,
    ) -> Result<impl Iterator<Item = Child<Blob>> + use<>, Reason> {
        coverage::reached("two nodes of a sorted set are joined");
        let nodes = if height == 0 {
            let [first, second] =
                [elder.number, younger.number].map(|it| self.row(NodeRow::Leaf, it));
            let (first, second) = (first?, second?);
            let entries: Vec<_> = node::entries(&first).chain(node::entries(&second)).collect();
            self.store_leaves(elder.number, &entries)?
        } else {
            let [first, second] = [elder.number, younger.number].map(|number| {
                Ok(self.branch(number)?.children().map(|child| child.kept()).collect::<Vec<_>>())
            });
            let mut children = first?;
            // mutant: joined_branch_keeps_its_bound
            children.extend(bounded_by(younger.low, second?));
            self.store_branches(elder.number, &children)?
        };
        // mutant: joined_node_is_deleted
        self.delete(younger.number, height)?;
        Ok(bounded_by(elder.low, nodes))
    }

    /// Stores the entries in as many leaves as they need, of which the first has this number.
    fn store_leaves(&mut self, number: u64, entries: &[&[u8]]) -> Result<Vec<Child<Blob>>, Reason> {
        let (mut nodes, mut previous) = (Vec::new(), None);
        for part in divide(entries, entry_weight, LEAF_BYTES.get(), 1) {
            let (low, number) = match previous {
                Some(previous) => (separator(previous, part[0]), self.new_node(0)),
                None => (Blob::default(), number),
            };
            let mut leaf = Vec::with_capacity(LEAF_BYTES.get());
            part.iter().for_each(|entry| codec::put_bytes(entry, &mut leaf));
            self.rows.set(NodeRow::Leaf.of(number), Some(Blob::new(&leaf)))?;
            nodes.push(Child { low, number, count: part.len() as u64 });
            previous = part.last().copied();
        }
        if nodes.is_empty() {
            self.delete(number, 0)?;
        }
        Ok(nodes)
    }

    /// The same for the children of branches.
    fn store_branches(
        &mut self,
        number: u64,
        children: &[Child<Blob>],
    ) -> Result<Vec<Child<Blob>>, Reason> {
        let mut nodes = Vec::new();
        for part in divide(children, child_weight, BRANCH_CHILDREN.get(), 2) {
            let number = if nodes.is_empty() { number } else { self.new_node(1) };
            let Branch { bounds, counts } = Branch::of(part);
            self.rows.set(NodeRow::Bounds.of(number), Some(bounds))?;
            self.rows.set(NodeRow::Counts.of(number), Some(counts))?;
            let count = node::total(part.iter().map(|child| child.count));
            nodes.push(Child { low: part[0].low.clone(), number, count });
        }
        if nodes.is_empty() {
            self.delete(number, 1)?;
        }
        Ok(nodes)
    }

    fn new_node(&mut self, height: u8) -> u64 {
        self.header.last_number = self.header.last_number.wrapping_add(1);
        for row in NodeRow::at_height(height) {
            self.rows.deduce(&row.of(self.header.last_number), None);
        }
        self.header.last_number
    }

    fn delete(&mut self, number: u64, height: u8) -> Result<(), Reason> {
        try_each(NodeRow::at_height(height), |row| self.rows.set(row.of(number), None).map(drop))
    }

    /// Only the root of an empty set has no row.
    fn row(&mut self, row: NodeRow, number: u64) -> Result<Blob, Reason> {
        Ok(self.rows.get(&row.of(number))?.unwrap_or_default())
    }

    fn branch(&mut self, number: u64) -> Result<Branch, Reason> {
        // Both are asked for before either can fail, so that they are loaded together.
        let [bounds, counts] = [NodeRow::Bounds, NodeRow::Counts].map(|row| self.row(row, number));
        Ok(Branch { bounds: bounds?, counts: counts? })
    }
}

fn entry_weight(entry: &&[u8]) -> usize {
    1 + entry.len()
}

fn child_weight(child: &Child<Blob>) -> usize {
    1 + child.low.len() / LONG_BOUND_BYTES
}

/// Gives the first of some nodes its lower bound.
fn bounded_by(low: Blob, mut nodes: Vec<Child<Blob>>) -> impl Iterator<Item = Child<Blob>> {
    if let Some(first) = nodes.first_mut() {
        first.low = low;
    }
    nodes.into_iter()
}

/// The shortest bytes that are above one entry, and not above the next.
fn separator(below: &[u8], next: &[u8]) -> Blob {
    let shared = below.iter().zip(next).take_while(|(a, b)| a == b).count();
    Blob::new(&next[..next.len().min(shared + 1)])
}

/// Cuts items into even parts that weigh about `most` at most. Each but the last has `fewest` or more.
fn divide<T>(
    mut items: &[T],
    weight: impl Fn(&T) -> usize,
    most: usize,
    fewest: usize,
) -> impl Iterator<Item = &[T]> {
    let total: usize = items.iter().map(&weight).sum();
    let share = total.div_ceil(total.div_ceil(most).max(1));
    std::iter::from_fn(move || {
        let mut taken = 0;
        let has_room = |item: &&T| {
            let before = taken;
            taken += weight(item);
            before < share
        };
        let length = items.iter().take_while(has_room).count().max(fewest).min(items.len());
        items.split_off(..length).filter(|part| !part.is_empty())
    })
}
