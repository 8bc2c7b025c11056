//! Write statistics for each group. They show which groups may have garbage to compact, and how the
//! engine's bytes are divided among the groups.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{MutexGuard, atomic::Ordering::Relaxed},
};

use rocksdb::properties;
use tallyport_model::GroupId;

use super::{Engine, keys::Family};
use crate::limits::activity::{WORTH_OF_DELETED_HEAD, WORTH_OF_PASSED_ROW};

#[derive(Default)]
pub(super) struct Activity {
    /// The bytes put in each shard since this process started, or since it was last emptied.
    written: BTreeMap<GroupId, u64>,
    pub deletions: Deletions,
    /// The groups whose rows have all been deleted, each with RocksDB's sequence number for that.
    pub removals: BTreeMap<GroupId, u64>,
    /// By family.
    pub clutter: [Clutter; Family::ALL.len()],
}

/// What has been deleted since it was last compacted away.
#[derive(Debug, Clone, Default)]
pub(super) struct Deletions {
    pub groups: BTreeSet<GroupId>,
    /// By how many bytes the deleted rows have outweighed the new ones, whose compactions would free them.
    pub net_bytes: u64,
    /// RocksDB's sequence number for the latest. A view that is older keeps those rows alive.
    pub sequence: u64,
}

/// The deleted rows that lie in the way of a family's scans.
#[derive(Debug, Default)]
pub(super) struct Clutter {
    pub groups: BTreeSet<GroupId>,
    /// How many bytes it would be worth compacting to be rid of them.
    pub worth: u64,
}

/// What one write does to lasting rows, which are all but the ledger's.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct WriteCounts {
    pub put_bytes: u64,
    /// About what the deleted rows take, if there are any.
    pub freed_bytes: Option<u64>,
    pub is_removal: bool,
}

impl WriteCounts {
    pub const REMOVAL: WriteCounts =
        WriteCounts { put_bytes: 0, freed_bytes: None, is_removal: true };

    pub fn add_freed(&mut self, bytes: u64) {
        self.freed_bytes = Some(self.freed_bytes.unwrap_or(0).saturating_add(bytes));
    }
}

impl Deletions {
    pub fn merge(&mut self, other: Deletions) {
        self.groups.extend(other.groups);
        self.net_bytes = self.net_bytes.saturating_add(other.net_bytes);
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
        if counts.is_removal {
            activity.removals.insert(group, self.db.latest_sequence_number());
        }
        let deletions = &mut activity.deletions;
        let freed = deletions.net_bytes.saturating_add(counts.freed_bytes.unwrap_or(0));
        deletions.net_bytes = freed.saturating_sub(counts.put_bytes);
        if counts.freed_bytes.is_some() {
            deletions.groups.insert(group);
            deletions.sequence = self.db.latest_sequence_number();
        }
    }

    /// Any deleted head may be in the way of a page of `SCAN`.
    pub(super) fn note_deleted_heads(&self, group: GroupId) {
        let rows = self.stages.of(group).deleted_heads.swap(0, Relaxed);
        self.note_clutter(group, Family::Heads, rows * WORTH_OF_DELETED_HEAD);
    }

    /// A read has stepped over so many deleted rows.
    pub(super) fn note_passed(&self, group: GroupId, family: Family, rows: u64) {
        self.passed_rows.fetch_add(rows, Relaxed);
        self.note_clutter(group, family, rows * WORTH_OF_PASSED_ROW);
    }

    pub(super) fn note_clutter(&self, group: GroupId, family: Family, worth: u64) {
        if worth > 0 {
            let clutter = &mut self.activity().clutter[family as usize];
            clutter.groups.insert(group);
            clutter.worth = clutter.worth.saturating_add(worth);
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
        Family::ALL.into_iter().map(|family| self.flushed_bytes(family)).sum::<u64>()
            + self.unflushed()
    }

    /// The same for the keys alone, as far as they are flushed.
    pub fn key_bytes(&self) -> u64 {
        Family::IN_ORDER[1].iter().map(|&family| self.flushed_bytes(family)).sum()
    }

    pub(super) fn flushed_bytes(&self, family: Family) -> u64 {
        let files = self.property(family, properties::LIVE_SST_FILES_SIZE)
            + self.property(family, c"rocksdb.live-blob-file-size");
        files.saturating_sub(self.property(family, c"rocksdb.live-blob-file-garbage-size"))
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
