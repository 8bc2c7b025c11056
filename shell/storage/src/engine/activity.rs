//! Write statistics for each group. They show which groups may have garbage to compact, and how the
//! engine's bytes are divided among the groups.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::MutexGuard,
};

use rocksdb::properties;
use tallyport_model::GroupId;

use super::Engine;

#[derive(Default)]
pub(super) struct Activity {
    /// The bytes put in each shard since this process started, or since it was last emptied.
    written: BTreeMap<GroupId, u64>,
    pub deletions: Deletions,
}

/// What has been deleted since it was last compacted away.
#[derive(Debug, Clone, Default)]
pub(super) struct Deletions {
    pub groups: BTreeSet<GroupId>,
    /// By how many rows deletes have outnumbered puts. A deleted range counts as any number.
    pub net_rows: u64,
    /// RocksDB's sequence number for the latest. A view that is older keeps those rows alive.
    pub sequence: u64,
    /// Whether all of some group's rows are among them.
    pub has_removal: bool,
}

/// What one write does to lasting rows, which are all but the ledger's.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct WriteCounts {
    pub puts: u64,
    pub put_bytes: u64,
    pub deletes: u64,
}

impl WriteCounts {
    pub const RANGE_DELETED: WriteCounts = WriteCounts { puts: 0, put_bytes: 0, deletes: u64::MAX };
}

impl Deletions {
    pub fn merge(&mut self, other: Deletions) {
        self.groups.extend(other.groups);
        self.net_rows = self.net_rows.saturating_add(other.net_rows);
        self.has_removal |= other.has_removal;
        self.sequence = self.sequence.max(other.sequence);
    }
}

impl Engine {
    pub(super) fn activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock().expect("not poisoned")
    }

    pub(super) fn note_write(&self, group: GroupId, counts: WriteCounts) {
        let mut activity = self.activity();
        *activity.written.entry(group).or_default() += counts.put_bytes;
        let deletions = &mut activity.deletions;
        deletions.net_rows =
            deletions.net_rows.saturating_add(counts.deletes).saturating_sub(counts.puts);
        if counts.deletes > 0 {
            deletions.groups.insert(group);
            deletions.has_removal |= counts.deletes == WriteCounts::RANGE_DELETED.deletes;
            deletions.sequence = self.db.latest_sequence_number();
        }
    }

    /// Starts a group's count afresh, or with `None` ends it because the group has gone.
    pub fn set_written(&self, group: GroupId, bytes: Option<u64>) {
        let written = &mut self.activity().written;
        match bytes {
            Some(bytes) => written.insert(group, bytes),
            None => written.remove(&group),
        };
    }

    pub(super) fn groups(&self) -> Vec<GroupId> {
        self.activity().written.keys().copied().collect()
    }

    /// The bytes that a copy of all rows would take. Deleted rows count until they are compacted.
    pub(super) fn live_bytes(&self) -> u64 {
        let files = self.total(properties::LIVE_SST_FILES_SIZE)
            + self.total(c"rocksdb.live-blob-file-size");
        files.saturating_sub(self.total(c"rocksdb.live-blob-file-garbage-size")) + self.unflushed()
    }

    /// RocksDB cannot say whose rows its blob files hold. Keys are hashed, so shards are usually
    /// alike, and each is given an even share, or its share of what was written if that is more.
    pub fn shard_sizes(&self) -> BTreeMap<GroupId, u64> {
        let mut sizes = self.activity().written.clone();
        sizes.remove(&GroupId::MAP);
        let (live, written) = (self.live_bytes(), sizes.values().sum::<u64>());
        let even = live / sizes.len().max(1) as u64;
        for size in sizes.values_mut() {
            // What was there before this process started has no known owner.
            let share = u128::from(*size) * u128::from(live) / u128::from(written.max(live).max(1));
            *size = even.max(share as u64);
        }
        sizes
    }
}
