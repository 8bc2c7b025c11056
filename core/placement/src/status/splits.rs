//! Which shards a split keeps from serving, although they have leaders.

use tallyport_model::{
    GroupId,
    placement::ShardMap,
    split::{SplitReport, Stage},
};

use super::summary::StatusSummary;

/// What the shards' leaders say of their splits.
pub(super) struct SplitReports<'a> {
    pub map: &'a ShardMap,
    pub summary: &'a StatusSummary<'a>,
}

impl SplitReports<'_> {
    pub fn of(&self, shard: GroupId) -> SplitReport {
        self.summary.leader(shard).map(|(_, leading)| leading.split).unwrap_or_default()
    }

    /// Whether a shard that owns slots serves none of them.
    pub fn keeps_from_serving(&self, shard: GroupId) -> bool {
        self.awaits_handover(shard) || self.of(shard).stage == Some(Stage::InDoubt)
    }

    /// Whether a shard that owns slots has yet to be given them. Reports are of different ages, so until
    /// the map has a split as done, its parent may be the first to tell that the child serves.
    pub fn awaits_handover(&self, shard: GroupId) -> bool {
        let splits = self.map.splits();
        let may_wait = match shard.0.checked_sub(self.map.shards) {
            Some(place) => self.of(splits.pending[usize::from(place)].split.parent).stage.is_some(),
            None => usize::from(self.map.shards - shard.0) <= splits.done.len(),
        };
        may_wait && self.of(shard).shards <= shard.0
    }
}
