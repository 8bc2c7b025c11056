//! Which shard owns which slots. Nothing else may work that out from the number of shards.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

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

    /// Whether a range that begins at this slot can be taken from this one, and leave some of it.
    pub fn can_split_at(self, slot: Slot) -> bool {
        self.first < slot && slot <= self.last
    }

    /// The first slot of the upper half, unless there is only one slot.
    pub fn middle(self) -> Option<Slot> {
        (self.first < self.last).then(|| Slot(self.first.0.midpoint(self.last.0) + 1))
    }

    /// The slot at which the next range begins, if there is one.
    pub fn end(self) -> Option<Slot> {
        (self.last < SlotRange::ALL.last).then(|| Slot(self.last.0 + 1))
    }
}

/// One shard's gift of the upper part of its slots to a new shard, which takes the next number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The shard that is divided. It keeps its first slot, by which transactions name their anchor.
    pub parent: GroupId,
    /// The new shard's first slot.
    pub at: Slot,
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
    /// The splits that made the last shards, in order.
    splits: Vec<Split>,
}

impl SlotMap {
    /// Gives each shard the range at its number, if the ranges cover every slot exactly once.
    fn new(ranges: Vec<SlotRange>, splits: Vec<Split>) -> Option<SlotMap> {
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
        next.is_none().then(|| SlotMap(Arc::new(Tables { ranges, owners, splits })))
    }

    /// The division that a cluster is formed with. Stored rows depend on it, so it must never change.
    ///
    /// # Panics
    ///
    /// Unless there are from 1 to [`Slot::COUNT`] shards.
    pub fn even(shards: u16) -> SlotMap {
        SlotMap::after(shards, Vec::new()).expect("every shard has a slot")
    }

    /// The division of a cluster that was formed with so many shards, after these splits. Each must
    /// leave its parent a slot.
    pub fn after(shards: u16, splits: Vec<Split>) -> Option<SlotMap> {
        if !(1..=Slot::COUNT).contains(&shards) {
            return None;
        }
        let start = |shard: u32| (shard * u32::from(Slot::COUNT)).div_ceil(shards.into()) as u16;
        let range =
            |shard| SlotRange { first: Slot(start(shard)), last: Slot(start(shard + 1) - 1) };
        let mut ranges: Vec<_> = (0..shards.into()).map(range).collect();
        for &Split { parent, at } in &splits {
            let kept = ranges.get_mut(usize::from(parent.0)).filter(|it| it.can_split_at(at))?;
            let last = std::mem::replace(&mut kept.last, Slot(at.0 - 1));
            ranges.push(SlotRange { first: at, last });
        }
        SlotMap::new(ranges, splits)
    }

    /// This division after one more split.
    pub fn with_split(&self, split: Split) -> Option<SlotMap> {
        SlotMap::after(self.formed_with(), [&self.0.splits[..], &[split]].concat())
    }

    /// The division as it was when there were so many shards.
    pub fn as_of(&self, shards: u16) -> SlotMap {
        if shards >= self.shard_count() {
            return self.clone();
        }
        let splits = &self.0.splits[..shards.saturating_sub(self.formed_with()).into()];
        SlotMap::after(self.formed_with(), splits.to_vec())
            .expect("this division came from that one")
    }

    /// How many shards there were before any split.
    pub fn formed_with(&self) -> u16 {
        self.shard_count() - self.0.splits.len() as u16
    }

    /// The split that made this shard, if one did.
    pub fn origin(&self, shard: GroupId) -> Option<Split> {
        self.0.splits.get(usize::from(shard.0.checked_sub(self.formed_with())?)).copied()
    }

    /// A shard, and then each that has owned its slots before, the latest first.
    pub fn lineage(&self, shard: GroupId) -> impl Iterator<Item = GroupId> {
        std::iter::successors(Some(shard), |&shard| Some(self.origin(shard)?.parent))
    }

    /// The shard that owned this one's slots when there were so many shards.
    pub fn ancestor(&self, shard: GroupId, shards: u16) -> GroupId {
        self.lineage(shard).find(|it| it.0 < shards).unwrap_or(shard)
    }

    /// Whether the shard has given slots away since there were so many shards.
    pub fn has_split_since(&self, shard: GroupId, shards: u16) -> bool {
        let mut origins = (shards..self.shard_count()).filter_map(|it| self.origin(GroupId(it)));
        origins.any(|split| split.parent == shard)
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
        // A slot is with the shard that it was formed with, unless a split has moved it.
        let first = slot.shard(self.formed_with());
        if self.0.ranges[usize::from(first.0)].contains(slot) {
            return first;
        }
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

    /// For example `shard 2 (slots 8192-12287)`.
    pub fn describe(&self, shard: GroupId) -> String {
        let slots = self.range(shard).map(|it| format!(" (slots {}-{})", it.first.0, it.last.0));
        format!("shard {}{}", shard.0, slots.unwrap_or_default())
    }

    /// Whether the two are clones of one map, which is quicker to tell than equality.
    pub fn is_clone_of(&self, other: &SlotMap) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// A division is written as the number of shards that it was formed with, and its splits.
impl Serialize for SlotMap {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.formed_with(), &self.0.splits).serialize(to)
    }
}

impl<'a> Deserialize<'a> for SlotMap {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<SlotMap, D::Error> {
        let (shards, splits) = Deserialize::deserialize(from)?;
        SlotMap::after(shards, splits).ok_or_else(|| D::Error::custom("a shard has no slot"))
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
        SlotMap::new(ranges.iter().map(range).collect(), Vec::new())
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

    #[test]
    fn a_split_gives_the_upper_slots_to_the_next_shard() {
        let split = |parent, at| Split { parent: GroupId(parent), at: Slot(at) };
        let slots = SlotMap::after(2, vec![split(0, 100), split(2, 200), split(0, 50)]).unwrap();
        let owners = [49, 50, 99, 100, 199, 200, 8191, 8192].map(|it| slots.owner(Slot(it)).0);
        assert_eq!(owners, [0, 4, 4, 2, 2, 3, 3, 1]);
        assert_eq!(Vec::from_iter(slots.lineage(GroupId(3)).map(|it| it.0)), [3, 2, 0]);
        assert_eq!(slots.as_of(3).owner(Slot(200)), slots.ancestor(GroupId(3), 3));
        assert_eq!(crate::codec::decode::<SlotMap>(&crate::codec::encode(&slots)).unwrap(), slots);
        for bad in [split(0, 0), split(0, 50), split(1, 16_384), split(5, 9000)] {
            assert_eq!(slots.with_split(bad), None);
        }
    }
}
