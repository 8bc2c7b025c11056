//! What the shard map knows of [splits](crate::split).
//!
//! Each split gives the next number to a new shard, and they end in the order in which they began.
//! So the number of shards names one division of the slots, and that is all that a message carries.

use serde::{Deserialize, Serialize};

use super::{HistoryId, Property, ShardMap};
use crate::{GroupId, SlotMap, Split};

/// How many shards, pending ones included, the cluster took over from each earlier [history](HistoryId).
///
/// A recovery from old maps loses the later splits, and their numbers are given out again. So a shard
/// with a higher number in that history's files is another shard, however alike the two splits are.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedShards(pub Vec<(HistoryId, u16)>);

impl InheritedShards {
    /// The first of a history's shards that the cluster does not have, if that is recorded.
    pub fn first_lost(&self, history: HistoryId) -> Option<GroupId> {
        self.0.iter().find(|it| it.0 == history).map(|it| GroupId(it.1))
    }
}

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

    /// Whether it was formed with as many shards as `earlier`, and has that one's very splits.
    pub fn has_groups_of(&self, earlier: &ShardMap) -> bool {
        let first_lost = self.inherited_shards().first_lost(earlier.lineage.current());
        let earlier = earlier.slots_with(u16::MAX);
        first_lost.is_none_or(|it| earlier.shard_count() <= it.0)
            && self
                .try_slots_with(u16::MAX)
                .is_some_and(|it| it.as_of(earlier.shard_count()) == earlier)
    }

    /// How many shards there are once every pending split has ended.
    pub fn planned_shards(&self) -> u16 {
        self.shards + self.splits().pending.len() as u16
    }

    /// What the cluster took over from its earlier histories.
    pub fn inherited_shards(&self) -> InheritedShards {
        let found = self.properties.find(|property| match property {
            Property::InheritedShards(inherited) => Some(inherited.clone()),
            _ => None,
        });
        found.unwrap_or_default()
    }

    /// The same for a history that begins from this map.
    pub fn bequest(&self) -> Property {
        let mut inherited = self.inherited_shards();
        inherited.0.retain(|&(history, _)| self.lineage.includes(history));
        inherited.0.push((self.lineage.current(), self.planned_shards()));
        Property::InheritedShards(inherited)
    }

    /// Brings [`ShardMap::shards`] up to date with the groups and the pending splits.
    pub fn count_shards(&mut self) {
        self.shards = self.groups.len().saturating_sub(1 + self.splits().pending.len()) as u16;
    }
}
