//! The names of a cluster's histories.
//!
//! A recovery that founds a new group for the shard map goes on from whatever its survivors hold. Nodes
//! that took no part may know of more, or may have been through a recovery of their own. So each such
//! recovery begins a *history* with a random name, which every message carries. A node passes from a
//! history to one that descends from it, and heeds no other.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A map remembers this many histories. A node whose own is older counts as being in another.
const MAX_HISTORIES: usize = 64;

/// The name of a history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

impl HistoryId {
    /// Stands in the messages of a node that has no map, and so is in no history.
    pub const NONE: HistoryId = HistoryId(0);
    /// The history that `init` begins.
    pub const FIRST: HistoryId = HistoryId(1);

    /// Whether a node in this history must not heed a message from one in `other`.
    #[inline]
    pub fn is_apart_from(self, other: HistoryId) -> bool {
        self != other && self != Self::NONE && other != Self::NONE
    }
}

impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// The histories through which a cluster has come since its first, in order.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(Vec<History>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct History {
    /// The version of its first map.
    first_version: u64,
    name: HistoryId,
    /// Stored maps may have entries in which this is not empty and zero. Those name no history.
    unused: (Vec<u64>, u64, u64),
}

impl Lineage {
    /// The present history.
    pub fn current(&self) -> HistoryId {
        self.names().last().unwrap_or(HistoryId::FIRST)
    }

    /// Whether this is the present history, or one from which that descends.
    pub fn includes(&self, history: HistoryId) -> bool {
        history == HistoryId::FIRST || self.names().any(|name| name == history)
    }

    /// Begins a history with the map of this version. Its name is made from `random`.
    pub fn begin(&mut self, first_version: u64, random: u64) {
        self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_HISTORIES));
        let name = HistoryId(random.max(HistoryId::FIRST.0 + 1));
        self.0.push(History { first_version, name, unused: Default::default() });
    }

    fn names(&self) -> impl Iterator<Item = HistoryId> {
        self.0.iter().filter(|it| it.unused == Default::default()).map(|it| it.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn two_recoveries_from_one_map_descend_from_it_and_not_from_each_other() {
        let mut parent = Lineage::default();
        parent.begin(2, 10);
        let [mut one, mut other] = [parent.clone(), parent.clone()];
        one.begin(3, 11);
        other.begin(3, 12);
        assert!(one.includes(parent.current()) && one.includes(HistoryId::FIRST));
        assert!(!one.includes(other.current()) && !parent.includes(one.current()));
    }

    #[test]
    fn the_versions_that_a_stored_map_skipped_for_a_trusted_disk_name_no_history() {
        let stored = codec::encode(&vec![(5u64..1 << 40, vec![77u64], 1u64 << 40, 3u64)]);
        let lineage: Lineage = codec::decode(&stored).unwrap();
        assert_eq!((lineage.current(), codec::encode(&lineage)), (HistoryId::FIRST, stored));
    }
}
