//! Reading pieces so that each key's changes come in the order of their commits' positions.
//!
//! One shard's changes are stored in that order, and so are the checkpoints. But a split carries open intents to
//! the child, and those that share a key may commit below changes that the parent has made to it already. Within
//! one checkpoint, the order in which two shards' pieces are stored thus says nothing.
//!
//! Pieces are read as they are stored. Before a key's change is taken, so is every earlier one of any other shard
//! that has had the key. Only a split brings such changes, so hardly any piece is read before its turn.

use std::collections::{BTreeMap, VecDeque};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyport_model::{GroupId, Slot, SlotMap, SlotRange, codec, coverage, history::Position};

use crate::{
    changes::{Extent, Piece},
    files::Shelf,
    format::Manifest,
    sorter::{Part, take_part, visit_parts},
};

/// The pieces that one job reads, as they are stored. They must end [where no later piece can come before
/// them](crate::catalog::Catalog::stops).
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Pieces {
    pub extents: Vec<Extent>,
    /// Of those whose shards have shared slots with another.
    labels: Vec<Label>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Label {
    /// Its place among the extents.
    place: usize,
    /// All that its shard has had. Of two such ranges, either one lies within the other or they do not meet.
    slots: SlotRange,
    first: Position,
    last: Position,
}

/// The slots that each of a backup's shards can have changed.
pub(crate) struct Ancestry {
    now: SlotMap,
    /// How many shards there were when the backup began.
    began_with: u16,
    known: BTreeMap<u16, Option<(SlotRange, bool)>>,
}

impl Ancestry {
    pub fn of(manifest: &Manifest) -> Ancestry {
        let began_with = manifest.shards.len() as u16;
        Ancestry { now: manifest.slots(), began_with, known: BTreeMap::new() }
    }

    /// A shard changes only slots that it had when the backup first knew of it.
    pub fn slots_of(&mut self, shard: u16) -> Option<SlotRange> {
        self.look_up(shard).map(|(slots, _)| slots)
    }

    /// Whether the backup may have another shard's changes to this one's keys.
    pub fn shares_keys(&mut self, shard: u16) -> bool {
        self.look_up(shard).is_some_and(|(_, shares_keys)| shares_keys)
    }

    fn look_up(&mut self, shard: u16) -> Option<(SlotRange, bool)> {
        let Ancestry { now, began_with, known } = self;
        *known.entry(shard).or_insert_with(|| {
            let present = now.range(GroupId(shard))?;
            let first = now.as_of((*began_with).max(shard + 1)).range(GroupId(shard))?;
            Some((first, shard >= *began_with || first != present))
        })
    }
}

impl Pieces {
    /// Adds the next piece.
    pub fn push(&mut self, piece: &Piece, ancestry: &mut Ancestry) {
        if ancestry.shares_keys(piece.shard)
            && let Some(slots) = ancestry.slots_of(piece.shard)
            && let Some((first, last)) = piece.summary.span
        {
            self.labels.push(Label { place: self.extents.len(), slots, first, last });
        }
        self.extents.push(piece.extent.clone());
    }

    pub fn is_empty(&self) -> bool {
        self.extents.is_empty()
    }

    pub fn read<'a>(&'a self, shelf: Shelf<'a>) -> InOrder<'a> {
        let mut shards = BTreeMap::new();
        for label @ &Label { slots, .. } in &self.labels {
            let shard = || Unread { slots, pieces: VecDeque::new(), open: None };
            if let Some(extent) = self.extents.get(label.place) {
                let shard = shards.entry((slots.first, slots.last)).or_insert_with(shard);
                shard.pieces.push_back((label, extent));
            }
        }
        InOrder {
            shelf,
            bodies: Box::new(shelf.read_pieces(&self.extents).enumerate()),
            labels: &self.labels,
            shards: shards.into_values().collect(),
            taken_early: BTreeMap::new(),
        }
    }
}

/// Goes through some [`Pieces`].
pub(crate) struct InOrder<'a> {
    shelf: Shelf<'a>,
    bodies: Box<dyn Iterator<Item = (usize, Result<Vec<u8>>)> + Send + 'a>,
    /// Of the pieces whose turn is yet to come.
    labels: &'a [Label],
    shards: Vec<Unread<'a>>,
    /// For the places of such pieces, how many of their first parts have had their keys taken.
    taken_early: BTreeMap<usize, usize>,
}

/// One shard's changes to keys that have not been taken.
struct Unread<'a> {
    slots: SlotRange,
    pieces: VecDeque<(&'a Label, &'a Extent)>,
    /// The first of those pieces, if it has been begun.
    open: Option<Open>,
}

struct Open {
    body: Vec<u8>,
    /// The next part, and how many bytes it and the rest have.
    next: Position,
    bytes_left: usize,
}

impl Unread<'_> {
    fn next(&self) -> Option<Position> {
        let (label, _) = self.pieces.front()?;
        Some(self.open.as_ref().map_or(label.first, |open| open.next))
    }

    fn is_before(&self, position: Position) -> bool {
        self.next().is_some_and(|next| next < position)
    }

    fn end_piece(&mut self) {
        self.pieces.pop_front();
        self.open = None;
    }

    /// Takes the keys of its next part, and returns the place of that part's piece.
    fn take(&mut self, shelf: Shelf, take: &mut impl FnMut(Part) -> Result<()>) -> Result<usize> {
        let (label, extent) = self.pieces[0];
        let Open { body, bytes_left, .. } = match self.open.take() {
            Some(open) => open,
            None => {
                let body = shelf.read_pieces(std::slice::from_ref(extent)).next();
                let body = body.expect("one has been asked for")?;
                let mut parts = &body[..];
                codec::take::<usize>(&mut parts)?;
                Open { next: label.first, bytes_left: parts.len(), body }
            }
        };
        let (mut rest, mut keys) = (&body[body.len() - bytes_left..], Vec::new());
        take(Part { outcome: None, ..take_part(&mut rest, &mut keys)? })?;
        match rest.len() {
            0 => self.end_piece(),
            bytes_left => {
                self.open = Some(Open { next: codec::take(&mut rest)?, bytes_left, body });
            }
        }
        Ok(label.place)
    }
}

impl InOrder<'_> {
    /// Goes through the next piece, if there is one, and returns its size.
    ///
    /// A part may come in two halves. Its outcome always comes in its piece's turn, so that the order of outcomes
    /// does not depend on how the pieces are divided among jobs.
    pub fn visit_next(
        &mut self,
        mut take: impl FnMut(Part) -> Result<()>,
    ) -> Result<Option<usize>> {
        let Some((place, body)) = self.bodies.next() else { return Ok(None) };
        let (body, contested) = (body?, self.begin_turn(place));
        let mut taken = self.taken_early.remove(&place).unwrap_or(0);
        visit_parts(&body, |part| {
            if taken > 0 {
                taken -= 1;
                return take(Part { keys: &[], ..part });
            }
            if let Some(lowest) = contested {
                let slots = part.keys.iter().map(|(key, _)| Slot::of(key));
                for slot in slots.filter(|&slot| slot >= lowest) {
                    // mutant: position_orders_changes
                    self.take_before(part.position, slot, &mut take)?;
                }
            }
            take(part)
        })?;
        Ok(Some(body.len()))
    }

    /// Returns the lowest of this piece's slots to which another shard may have an earlier change.
    fn begin_turn(&mut self, place: usize) -> Option<Slot> {
        let (own, rest) = self.labels.split_first().filter(|(it, _)| it.place == place)?;
        self.labels = rest;
        let is_own = |it: &&mut Unread| it.pieces.front().is_some_and(|it| it.0.place == place);
        self.shards.iter_mut().filter(is_own).for_each(Unread::end_piece);
        let meets = |it: SlotRange| it.contains(own.slots.first) || own.slots.contains(it.first);
        let rivals = self.shards.iter().filter(|it| meets(it.slots) && it.is_before(own.last));
        rivals.map(|it| it.slots.first).min()
    }

    /// Takes all changes to this slot that come before this position.
    fn take_before(
        &mut self,
        position: Position,
        slot: Slot,
        take: &mut impl FnMut(Part) -> Result<()>,
    ) -> Result<()> {
        // Their parts may change other slots too, so the shards that have had those come along.
        let owners = self.shards.iter().filter(|it| it.slots.contains(slot));
        let ranges = owners.filter(|it| it.is_before(position)).map(|it| it.slots);
        let Some(widest) = ranges.min_by_key(|it| it.first) else { return Ok(()) };
        let is_due = |it: &&mut Unread| widest.contains(it.slots.first) && it.is_before(position);
        while let Some(shard) = self.shards.iter_mut().filter(is_due).min_by_key(|it| it.next()) {
            coverage::reached("backup: a child's change comes before its parent's");
            *self.taken_early.entry(shard.take(self.shelf, take)?).or_default() += 1;
        }
        Ok(())
    }
}
