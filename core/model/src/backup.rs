//! Backups: what `tallyport backup` asks of each shard, and how the answers become one snapshot.
//!
//! No snapshot of the whole cluster is held, so nothing is lost when a leader changes.
//!
//! 1. The backup takes a [`Lease`] on each shard's change log. The shard then records its changes,
//!    even if history is off, and keeps them. The lease is in the Raft log, so every leader has it.
//! 2. Each shard is copied, page by page. A leader serves its pages from a pin of its own, so a new
//!    leader goes on from the same bookmark at a later timestamp.
//! 3. Each shard's changes are copied, up to one timestamp that is above all of the pages.
//!    A continuous backup repeats this step and the next.
//! 4. Every shard confirms that it still has the [seals](crate::history::Seals) that came with all of
//!    that. So a checkpoint never joins two pasts, whenever the nodes were put back to older disks.
//!
//! A restore rolls each page forward from its own timestamp to one position in the
//! feed. That position is the same for every shard, so every transaction is whole or absent.

mod fetch;
mod patch;
pub mod standby;
mod timeline;

use serde::{Deserialize, Serialize};

pub use self::{
    fetch::PageFetch,
    patch::{Delta, PATCH_FIELDS, Patch, add_to},
    timeline::{Dated, Doubt, Timeline, UNKNOWN_TIME},
};
use crate::{
    Blob, GroupId, Slot, SlotMap, SlotRange, Split, Threshold, Timestamp,
    control::{ControlRequest, Page},
    history::{
        Epoch, HistoryStatus, Position, QueryResult, Selection, ShardQuery, ShardReport,
        Transaction,
    },
    step::UnixMillis,
};

/// The format of the backups that this release writes. A command names it in each order to a node.
pub const FORMAT: u8 = 5;
/// About how many bytes of records one request copies. Trades wait while a worker decodes them.
pub const CHANGES_BYTES: Threshold = Threshold::new(256 << 10, 600);

/// Asks a shard to record its changes for a backup, and to keep them until they have been copied.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The backup's ID.
    pub backup: u64,
    /// The backup no longer needs the records at or below this timestamp, or the seals before it.
    pub keep_after: Timestamp,
    /// The grant is to list the shard's epochs from this timestamp on.
    pub epochs_from: Timestamp,
    /// The lease ends unless it is renewed within this time. Zero ends it now.
    pub seconds: u32,
    /// The time of the backup's latest checkpoint, if it has one and has every shard.
    pub restorable_to: Option<UnixMillis>,
    /// Whether the copy begins with this lease, so that a pin from an earlier try is too old for it.
    pub begins: bool,
}

/// A shard's answer to a [`Lease`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseGrant {
    /// Its clock is at or above every commit that this shard has decided.
    pub status: HistoryStatus,
    /// A wall time that a majority of clocks have shown.
    pub wall: UnixMillis,
    /// The latest that it can be, which is the largest number if the leader knows no limit.
    pub latest_wall: UnixMillis,
    /// IDs that were made before this have expired.
    pub retention_cutoff: UnixMillis,
    /// The last of them has been sealed for this grant.
    pub epochs: Vec<Epoch>,
    /// The shard's clock when an intent that a partial backup had passed over last committed.
    pub late_commit: Timestamp,
    /// The shards that have been split from this one, each with its first slot. They have the lease too,
    /// and the later changes to those slots.
    pub children: Vec<(GroupId, Slot)>,
}

impl LeaseGrant {
    /// Whether `slots` has all of the shard's splits.
    pub fn is_within(&self, slots: &SlotMap) -> bool {
        self.children.iter().all(|(child, _)| child.0 < slots.shard_count())
    }

    /// Adds to `slots` the splits of `shard`, whose grant this is, as far as they come next in order.
    pub fn extend(&self, shard: GroupId, slots: SlotMap) -> SlotMap {
        self.children.iter().fold(slots, |slots, &(child, at)| {
            let is_next = child.0 == slots.shard_count();
            is_next
                .then(|| slots.with_split(Split { parent: shard, at }))
                .flatten()
                .unwrap_or(slots)
        })
    }
}

/// Asks a shard for one [`Page`] of its contents.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    /// The backup's ID.
    pub backup: u64,
    /// Where the page begins. The first page has an empty bookmark.
    pub bookmark: Blob,
    /// The shards that the backup leaves out.
    pub excluded: ExcludedShards,
}

/// The shards that a partial backup leaves out. It does not wait for the intents that they anchor.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcludedShards {
    /// The shards that are left out.
    pub shards: Vec<GroupId>,
    /// Their slots.
    ranges: Vec<SlotRange>,
}

impl ExcludedShards {
    /// Leaves out these shards of a cluster that is divided so.
    pub fn new(shards: Vec<GroupId>, slots: &SlotMap) -> ExcludedShards {
        let ranges = shards.iter().filter_map(|&shard| slots.range(shard)).collect();
        ExcludedShards { shards, ranges }
    }

    /// Whether the shard that owns this slot is left out.
    pub fn contains(&self, slot: Slot) -> bool {
        self.ranges.iter().any(|range| range.contains(slot))
    }
}

/// Why a backup cannot go on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogGap {
    /// The shard no longer has changes that the backup lacks.
    Truncated,
    /// The shard was rebuilt by a recovery or put back to older disks, and may have lost changes.
    Rebuilt,
}

/// How far the copy of one shard's pages has come.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCopy {
    /// The shard records every change after this timestamp. No page is older.
    pub start: Timestamp,
    /// See [`HistoryStatus::rebuilt_in`].
    rebuilt_in: u64,
    /// The timestamps of its pages, in order and each once. Each leader that served some adds one.
    pub copied_at: Vec<Timestamp>,
    bookmark: Option<Vec<u8>>,
}

impl ShardCopy {
    /// Begins a copy, once the shard has granted its first lease.
    pub fn new(LeaseGrant { status, .. }: LeaseGrant) -> ShardCopy {
        let (start, rebuilt_in) = (status.clock, status.rebuilt_in);
        ShardCopy { start, rebuilt_in, copied_at: Vec::new(), bookmark: Some(Vec::new()) }
    }

    /// The copy of a shard that was split from this one after its last page. It needs no page of its own.
    pub fn for_child(&self) -> ShardCopy {
        ShardCopy { rebuilt_in: 0, ..self.clone() }
    }

    /// The bookmark of the next page, until the last has been copied.
    pub fn bookmark(&self) -> Option<Blob> {
        self.bookmark.as_deref().map(Blob::new)
    }

    /// Takes note of the page that begins at the bookmark.
    pub fn add_page(&mut self, page: &Page) {
        assert!(page.at >= self.start, "a leader that has the lease is above its start");
        if let Err(place) = self.copied_at.binary_search(&page.at) {
            self.copied_at.insert(place, page.at);
        }
        self.bookmark = page.next.as_deref().map(Vec::from);
    }

    /// The lowest timestamp to which all of the pages can be rolled forward.
    pub fn newest(&self) -> Timestamp {
        self.copied_at.last().copied().unwrap_or(self.start)
    }

    /// Checks that the shard still has all of its changes after this position.
    pub fn check(&self, status: HistoryStatus, after: Position) -> Result<(), LogGap> {
        if status.rebuilt_in != self.rebuilt_in {
            return Err(LogGap::Rebuilt);
        }
        // mutant: backup_notices_gap
        (after >= Position::end_of(status.kept_after)).then_some(()).ok_or(LogGap::Truncated)
    }

    /// Whether a partial backup may have later changes without a commit on which they were built.
    pub fn may_lack_commit(&self, grant: &LeaseGrant) -> bool {
        grant.late_commit > self.start
    }

    /// The answer to a [`changes_request`]: the shard's parts of transactions in commit order, and
    /// the position up to which they are complete. Only [`Dated`] can read their times.
    pub fn changes_in(
        &self,
        report: ShardReport,
        after: Position,
    ) -> Result<(Vec<Transaction>, Position), LogGap> {
        self.check(report.status, after)?;
        let QueryResult::Records { records, through } = report.result else {
            return Err(LogGap::Truncated);
        };
        Ok((records.into_iter().map(timeline::mark_doubt).collect(), through))
    }
}

/// Asks one shard for the first of its changes after a position, and no later than `last`.
pub fn changes_request(
    after: Position,
    last: Timestamp,
    excluded: ExcludedShards,
) -> ControlRequest {
    let (selection, max_bytes) = (Selection::Through(last, excluded), CHANGES_BYTES.get() as u32);
    ControlRequest::History(ShardQuery::Scan { after, selection, max_bytes })
}
