//! What the shard map knows of [splits](crate::split).
//!
//! Each split gives the next number to a new shard, and they end in the order in which they began.
//! So the number of shards names one division of the slots, and that is all that a message carries.

use serde::{Deserialize, Serialize};

use super::{Property, ShardMap};
use crate::{GroupId, SlotMap, Split};

/// Every split that the cluster has begun. None is ever withdrawn.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splits {
    /// Those whose new shards are known to serve, in order.
    pub done: Vec<Split>,
    /// The rest, in order. Their new shards have groups in the map, and only the first may be cut.
    pub pending: Vec<PendingSplit>,
}

/// A split whose new shard is not yet known to serve.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingSplit {
    /// Which shard is divided, and where.
    pub split: Split,
    /// That shard's [generation](super::Assignment::generation) when the split began.
    pub generation: u16,
    /// The [evidence](crate::disk::Evidence::id) under which the new group's first voters were running
    /// then. A node that still has it cannot have founded the group and forgotten that.
    pub founders: Vec<u64>,
}

impl ShardMap {
    /// The splits that the cluster has begun.
    pub fn splits(&self) -> &Splits {
        static NONE: Splits = Splits { done: Vec::new(), pending: Vec::new() };
        let splits = self.properties.find(|property| match property {
            Property::Splits(splits) => Some(splits),
            _ => None,
        });
        splits.unwrap_or(&NONE)
    }

    /// The pending splits, each with the number of its new shard.
    pub fn pending_splits(&self) -> impl Iterator<Item = (GroupId, &PendingSplit)> {
        (self.shards..).map(GroupId).zip(&self.splits().pending)
    }

    /// Which shard owns which slots. This builds a table, so keep it for as long as the map.
    pub fn slots(&self) -> SlotMap {
        self.slots_with(self.shards)
    }

    /// The same once there are so many shards, or as many as this map's pending splits make.
    pub fn slots_with(&self, shards: u16) -> SlotMap {
        self.try_slots_with(shards).expect("only a sound map is adopted")
    }

    pub(super) fn try_slots_with(&self, shards: u16) -> Option<SlotMap> {
        let Splits { done, pending } = self.splits();
        let further = pending.iter().take(shards.saturating_sub(self.shards).into());
        let splits = done.iter().copied().chain(further.map(|it| it.split)).collect();
        SlotMap::after(self.shards.checked_sub(done.len().try_into().ok()?)?, splits)
    }

    /// Whether it was formed with as many shards as `earlier`, and has begun all of that one's splits.
    pub fn has_groups_of(&self, earlier: &ShardMap) -> bool {
        let earlier = earlier.slots_with(u16::MAX);
        self.try_slots_with(u16::MAX).is_some_and(|it| it.as_of(earlier.shard_count()) == earlier)
    }

    /// Brings [`ShardMap::shards`] up to date with the groups and the pending splits.
    pub fn count_shards(&mut self) {
        self.shards = self.groups.len().saturating_sub(1 + self.splits().pending.len()) as u16;
    }
}
