//! Which shard owns which slots. Nothing else may work that out from the number of shards.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Slot};

/// The consecutive slots of one shard. It is never empty.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotRange {
    /// The lowest slot.
    pub first: Slot,
    /// The highest slot.
    pub last: Slot,
}

impl SlotRange {
    /// Every slot.
    pub const ALL: SlotRange = SlotRange { first: Slot(0), last: Slot(Slot::COUNT - 1) };

    /// Whether the slot is one of these.
    pub fn contains(self, slot: Slot) -> bool {
        self.first <= slot && slot <= self.last
    }

    /// The slot at which the next range begins, if there is one.
    pub fn end(self) -> Option<Slot> {
        (self.last < SlotRange::ALL.last).then(|| Slot(self.last.0 + 1))
    }
}

/// A division of all slots among the shards. Shards are numbered from 0 without gaps, but their
/// ranges need not be in the order of their numbers. Clones share their tables.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SlotMap(Arc<Tables>);

#[derive(Debug, PartialEq, Eq)]
struct Tables {
    /// Each shard's range, by the shard's number.
    ranges: Vec<SlotRange>,
    /// Each range's last slot and its owner, in the order of slots.
    owners: Vec<(Slot, GroupId)>,
}

impl SlotMap {
    /// Gives each shard the range at its number, if the ranges cover every slot exactly once.
    pub fn new(ranges: Vec<SlotRange>) -> Option<SlotMap> {
        let mut owners: Vec<_> = ranges.iter().map(|it| it.last).zip((0..).map(GroupId)).collect();
        owners.sort_unstable();
        let mut next = Some(Slot(0));
        for (_, shard) in &owners {
            let range = ranges[usize::from(shard.0)];
            if next != Some(range.first) || !SlotRange::ALL.contains(range.last) {
                return None;
            }
            next = (range.first <= range.last).then(|| range.end())?;
        }
        next.is_none().then(|| SlotMap(Arc::new(Tables { ranges, owners })))
    }

    /// The division that a cluster is formed with. Stored rows depend on it, so it must never change.
    ///
    /// # Panics
    ///
    /// Unless there are from 1 to [`Slot::COUNT`] shards.
    pub fn even(shards: u16) -> SlotMap {
        let start = |shard: u32| (shard * u32::from(Slot::COUNT)).div_ceil(shards.into()) as u16;
        let range =
            |shard| SlotRange { first: Slot(start(shard)), last: Slot(start(shard + 1) - 1) };
        SlotMap::new((0..shards.into()).map(range).collect()).expect("every shard has a slot")
    }

    /// How many shards there are.
    pub fn shard_count(&self) -> u16 {
        self.0.ranges.len() as u16
    }

    /// Every shard, in the order of their numbers.
    pub fn shards(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.shard_count()).map(GroupId)
    }

    /// The shard that owns a slot. A peer may name any number, which is taken modulo the slots.
    #[inline]
    pub fn owner(&self, slot: Slot) -> GroupId {
        let (owners, slot) = (&self.0.owners, Slot(slot.0 % Slot::COUNT));
        owners[owners.partition_point(|&(last, _)| last < slot)].1
    }

    /// The shard that owns a key or an ID.
    #[inline]
    pub fn owner_of_key(&self, key: &[u8]) -> GroupId {
        self.owner(Slot::of(key))
    }

    /// The slots of a shard, if there is such a shard.
    pub fn range(&self, shard: GroupId) -> Option<SlotRange> {
        self.0.ranges.get(usize::from(shard.0)).copied()
    }

    /// Every shard with its slots, in the order of slots.
    pub fn ranges(&self) -> impl Iterator<Item = (GroupId, SlotRange)> {
        self.0.owners.iter().map(|&(_, shard)| (shard, self.0.ranges[usize::from(shard.0)]))
    }

    /// Whether the two are clones of one map, which is quicker to tell than equality.
    pub fn is_clone_of(&self, other: &SlotMap) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// One shard owns every slot.
impl Default for SlotMap {
    fn default() -> SlotMap {
        SlotMap::even(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map(ranges: &[(u16, u16)]) -> Option<SlotMap> {
        let range = |&(first, last)| SlotRange { first: Slot(first), last: Slot(last) };
        SlotMap::new(ranges.iter().map(range).collect())
    }

    #[test]
    fn the_even_division_is_the_one_that_stored_clusters_have() {
        for shards in [1, 2, 3, 7, 12, 48, 5000, Slot::COUNT - 1, Slot::COUNT] {
            let slots = SlotMap::even(shards);
            for slot in (0..Slot::COUNT).map(Slot) {
                let owner = GroupId((u32::from(slot.0) * u32::from(shards) / 16_384) as u16);
                assert_eq!(slots.owner(slot), owner);
                assert!(slots.range(owner).unwrap().contains(slot));
            }
        }
    }

    #[test]
    fn ranges_need_not_be_in_the_order_of_their_shards() {
        let slots = map(&[(0, 99), (8192, 16_383), (100, 8191)]).unwrap();
        let owners = [0, 99, 100, 8191, 8192, 16_383].map(|slot| slots.owner(Slot(slot)).0);
        assert_eq!(owners, [0, 0, 2, 2, 1, 1]);
        assert_eq!(Vec::from_iter(slots.ranges().map(|(shard, _)| shard.0)), [0, 2, 1]);
        assert_eq!(slots.range(GroupId(3)), None);
    }

    #[test]
    fn ranges_must_cover_every_slot_once() {
        assert_eq!(map(&[]), None);
        assert_eq!(map(&[(1, 16_383)]), None);
        assert_eq!(map(&[(0, 16_382)]), None);
        assert_eq!(map(&[(0, 16_384)]), None);
        assert_eq!(map(&[(0, 10), (10, 16_383)]), None);
        assert_eq!(map(&[(0, 10), (12, 16_383)]), None);
        assert_eq!(map(&[(0, 10), (11, 10), (11, 16_383)]), None);
        assert_eq!(map(&[(0, 16_383), (0, 16_383)]), None);
    }
}
