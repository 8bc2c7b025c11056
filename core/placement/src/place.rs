//! How good a place a node is for a replica. The first layout and rebalancing go by this one measure, so a
//! new cluster has no replica to move.

use tallyport_model::GroupId;

use crate::{
    failure_domain::Overlaps,
    worker_loads::{Level, WorkerLoads},
};

/// The fields compare in order, and less is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub overlaps: Overlaps,
    /// By how many replicas its worker exceeds the [limit](replica_limit).
    pub excess: u32,
    /// Whether it is outside the group's cell.
    pub is_stray: bool,
    pub level: Level,
}

impl Place {
    pub fn new(overlaps: Overlaps, is_stray: bool, level: Level, limit: u32) -> Place {
        Place { overlaps, excess: level.0.saturating_sub(limit), is_stray, level }
    }

    /// Whether a replica should move here. It leaves its cell only for a better failure domain.
    pub fn is_better_than(self, present: Place) -> bool {
        self.overlaps < present.overlaps || self < present && !self.is_stray
    }
}

/// A node's level if it held so many more replicas of the group. The map's own group is too light to count.
pub(crate) fn level(replicas: &WorkerLoads, group: GroupId, added: u32) -> Level {
    if group == GroupId::MAP { (0, 0) } else { replicas.with(group, added) }
}

/// A worker may hold this many replicas for the sake of its cell, which is just over the mean.
pub(crate) fn replica_limit(replicas: usize, workers: usize) -> u32 {
    (replicas / workers.max(1)) as u32 + 1
}
