//! Listing and counting keys, for `SCAN` and the commands like it.
//!
//! A key scan only proposes: the keys that it names may not exist, and an ordinary read of them says
//! which do. It misses no key that exists from its start to its end, and the same read
//! [asks each shard](crate::step::KeyspaceOp) for those that were created meanwhile.

use serde::{Deserialize, Serialize};

use crate::{Blob, GroupId, Slot, SlotMap, Timestamp};

/// A position in the order of all keys: a slot, and then 16 bits of a hash of the key. It depends on
/// nothing but the key, so it means the same to any node at any time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor(pub u32);

impl Cursor {
    /// Every cursor is below this.
    pub const LIMIT: u32 = (Slot::COUNT as u32) << 16;

    /// Rows are named by this, so how it is computed must never change.
    #[inline]
    pub fn of(slot: Slot, key: &[u8]) -> Cursor {
        Cursor(u32::from(slot.0) << 16 | u32::from(xxhash_rust::xxh3::xxh3_64(key) as u16))
    }

    /// The slot in which this position lies.
    pub fn slot(self) -> Slot {
        Slot((self.0 >> 16) as u16)
    }

    /// The shard that owns this position.
    pub fn shard(self, slots: &SlotMap) -> GroupId {
        slots.owner(self.slot())
    }

    /// Where the range after this position's begins, if there is one.
    pub fn next_shard(self, slots: &SlotMap) -> Option<Cursor> {
        Some(Cursor(u32::from(slots.range(self.shard(slots))?.end()?.0) << 16))
    }
}

/// Keys that share a cursor come together, and names can be made to collide. So a scan gives up on a
/// cursor whose keys take more room than the names that it asked for could. Asking for more than this
/// many makes no further room.
pub const CROWDED_COUNT: u32 = 2048;
/// So few names are no larger than a small read's reply, and any scan has room for them.
pub const FEW_NAMES: u32 = 32;
/// A scan for no more names than this is one page of many. It may end early, if its shards are many and
/// have few keys. A scan for more is a listing, which is of no use unless it is whole.
pub const MAX_PAGE_NAMES: u32 = 10_000;
/// The room that a scan makes for each name.
pub const MAX_NAME_BYTES: usize = 4 << 10;

/// What a key scan asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// The next `count` or so keys, or all that are left. Keys that share a cursor come together.
    Names {
        /// Where to start.
        from: Cursor,
        /// Roughly how many keys to name.
        count: u32,
    },
    /// Counts the keys of a pinned snapshot. Otherwise it only names the shards, for a step to count.
    Count,
}

/// The result of a key scan.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyScan {
    /// The keys that may exist.
    pub names: Vec<Blob>,
    /// The count of a pinned snapshot's keys.
    pub others: u64,
    /// Where to go on, unless this was the end. If it is where the scan began, too many keys share
    /// that cursor for them to be named by a scan of this count.
    pub next: Option<Cursor>,
    /// For each shard that may have changed since, one of its slots and a timestamp. Any key that the
    /// scan has missed there was created above that. A pinned snapshot has none.
    pub shards: Vec<(Slot, Timestamp)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_shard_begins_just_where_this_one_ends() {
        for shards in [1, 3, 7, 48, 5000, Slot::COUNT] {
            let slots = &SlotMap::even(shards);
            let starts = std::iter::successors(Some(Cursor(0)), |at| at.next_shard(slots));
            assert_eq!(starts.clone().count(), shards.into());
            for (start, shard) in starts.zip(0..).skip(1) {
                assert_eq!(start.shard(slots), GroupId(shard));
                assert_eq!(Cursor(start.0 - 1).shard(slots), GroupId(shard - 1));
            }
        }
    }
}
