//! What a client asks a coordinator about history, and what that coordinator asks the shards.

use serde::{Deserialize, Serialize};

use super::{
    ChangeRecord, Cursor, Epoch, Fingerprints, KeyCursor, Partition, Piece, Position, Run,
    Transaction,
};
use crate::{Blob, ClusterId, Slot, Timestamp, backup::ExcludedShards, step::UnixMillis};

/// A client's request to a coordinator.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HistoryRequest {
    /// Keep history for this many seconds. Zero turns it off, and deletes it.
    Configure(u32),
    /// Is history on, and how far back does it go?
    Status,
    /// The next transactions of the feed.
    Changes(Start, Partition),
    /// The transactions that wrote a key, newest first.
    Key(KeyQuery),
}

/// Where to start reading the feed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Start {
    /// At the oldest transaction that is kept.
    Oldest,
    /// After every transaction that has been acknowledged.
    Now,
    /// At the first transaction that committed at this wall time or later.
    Since(UnixMillis),
    /// Where an earlier answer left off.
    After(Cursor),
    /// The same, for a consumer that needs no [head](FeedPage::head). Most such pages need no shard.
    Onward(Cursor),
}

impl Start {
    /// The cursor that it gives, if it gives one.
    pub fn cursor(self) -> Option<Cursor> {
        if let Start::After(cursor) | Start::Onward(cursor) = self { Some(cursor) } else { None }
    }
}

/// A request for one page of a key's history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyQuery {
    /// The key.
    pub key: Blob,
    /// Where the last page left off, unless this is the first.
    pub cursor: Option<KeyCursor>,
    /// The most transactions to return.
    pub count: u16,
}

/// A coordinator's answer to a [`HistoryRequest`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HistoryAnswer {
    /// What all of the shards' statuses come to.
    Status(HistoryStatus),
    /// A page of the feed.
    Changes(FeedPage),
    /// A page of a key's history, and where the next one begins unless this is the last.
    /// The rest is for the cursors of its transactions.
    Key(Vec<Transaction>, Option<KeyCursor>, (ClusterId, Fingerprints)),
    /// History is off, on some shard at least.
    Off,
    /// Some transactions after the start are no longer kept, or never were.
    TooOld,
    /// The cursor comes from another cluster or another past, or is ahead of every clock.
    Foreign,
    /// A shard was rebuilt and may have lost transactions. History must be enabled again.
    Interrupted,
}

impl HistoryAnswer {
    /// About how much memory its transactions take.
    pub fn memory(&self) -> usize {
        match self {
            HistoryAnswer::Changes(FeedPage { transactions, .. })
            | HistoryAnswer::Key(transactions, ..) => {
                transactions.iter().map(Transaction::memory).sum()
            }
            _ => 0,
        }
    }
}

/// Whole transactions, in commit order. There may be none, even though more are to come.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FeedPage {
    /// They include those that are not [visible](Transaction::is_visible).
    pub transactions: Vec<Transaction>,
    /// Where to go on.
    pub next: Cursor,
    /// Every transaction that was acknowledged before the request is at or before this. It is never
    /// before `next`. Only a page for [`Start::Onward`] has none.
    pub head: Option<Position>,
    /// For the cursors of the transactions.
    pub pasts: Fingerprints,
    /// How many shards a look for the head asks.
    pub shards: u16,
}

impl FeedPage {
    /// The cursor just after a position on this page.
    pub fn cursor_after(&self, position: Position) -> Cursor {
        self.pasts.cursor_after(self.next.cluster, position)
    }
}

/// The state of one shard's history, or of all of them together.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// How long records are kept, or 0 if history is off.
    pub retain_seconds: u32,
    /// Records at or below this timestamp may be missing.
    pub kept_after: Timestamp,
    /// The feed cannot start before this. It is later than `kept_after` after a loss of data.
    pub complete_after: Timestamp,
    /// The earliest wall time at which the feed can start.
    pub complete_since: UnixMillis,
    /// Whether a shard has been rebuilt since history was last enabled.
    pub is_interrupted: bool,
    /// The term of the last rebuild, or 0 if there has been none.
    pub rebuilt_in: u64,
    /// The leader's clock, or the highest of all.
    pub clock: Timestamp,
}

impl HistoryStatus {
    /// History reaches only as far back as it does on every shard.
    pub fn and(self, other: HistoryStatus) -> HistoryStatus {
        HistoryStatus {
            retain_seconds: self.retain_seconds.min(other.retain_seconds),
            kept_after: self.kept_after.max(other.kept_after),
            complete_after: self.complete_after.max(other.complete_after),
            complete_since: self.complete_since.max(other.complete_since),
            is_interrupted: self.is_interrupted || other.is_interrupted,
            rebuilt_in: self.rebuilt_in.max(other.rebuilt_in),
            clock: self.clock.max(other.clock),
        }
    }
}

/// A coordinator's question for a shard. The answer is a [`ShardReport`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardQuery {
    /// See [`HistoryRequest::Configure`].
    Configure(u32),
    /// Only the status is wanted.
    Status,
    /// Find a timestamp a little before this wall time.
    Seek(UnixMillis),
    /// Return the first of the selected records that come after a position.
    Scan {
        /// Only later records are wanted.
        after: Position,
        /// Which of them.
        selection: Selection,
        /// They may be larger only if they are all at the very next position.
        max_bytes: u32,
    },
    /// Find the transactions that wrote a key.
    Key(KeyQuery),
    /// Only the epochs that cover these timestamps are wanted.
    Epochs(Timestamp, Timestamp),
}

/// The records that a scan is for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// One share of the feed, up to the shard's resolved timestamp.
    Partition(Partition),
    /// Those of transactions that are known to have committed. The positions are in order.
    Only(Vec<Position>),
    /// For a backup: all of them up to this timestamp, to which the shard's clock is raised.
    Through(Timestamp, ExcludedShards),
    /// As `Partition`, for a coordinator that does not need them yet, and so takes none beyond `max_bytes`.
    Ahead(Partition),
}

impl Selection {
    /// Its share of the feed, if it is for one.
    pub fn partition(&self) -> Option<Partition> {
        match *self {
            Selection::Partition(partition) | Selection::Ahead(partition) => Some(partition),
            Selection::Only(_) | Selection::Through(..) => None,
        }
    }
}

/// A shard's answer to a [`ShardQuery`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    /// As it was after the result had been read, so it says whether anything was deleted meanwhile.
    pub status: HistoryStatus,
    /// What was found.
    pub result: QueryResult,
    /// No transaction that this shard had decided by then has a later timestamp.
    pub head: Timestamp,
    /// For the feed, the epochs that cover the scan. For a backup, the seal that follows it.
    pub epochs: Vec<Epoch>,
}

/// What a shard found.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryResult {
    /// Nothing was to be read, or history is off.
    None,
    /// The answer to a `Seek`.
    Start(Timestamp),
    /// The answer to a `Scan`.
    Records {
        /// All of the selected records up to `through`.
        records: Vec<ChangeRecord>,
        /// No more will ever appear at or before this position.
        through: Position,
    },
    /// The answer to a `Key`, newest first. Each has the cursor that follows it, whose position is
    /// the transaction's own, and the [peers](ChangeRecord::peers) of its record.
    Key(Vec<(KeyCursor, Vec<Slot>)>),
    /// The same, from a walk that took too long to find them all. It goes on from this cursor.
    KeyCutShort(Vec<(KeyCursor, Vec<Slot>)>, KeyCursor),
    /// As `Records`, but they were far over `max_bytes`, so their old values are left out. A
    /// coordinator that has room for them asks again. A backup never gets this.
    Abridged {
        /// See [`QueryResult::Records`].
        records: Vec<ChangeRecord>,
        /// See [`QueryResult::Records`].
        through: Position,
        /// The `max_bytes` with which they would be whole.
        max_bytes: u32,
        /// Their [length as text](Transaction::text_bytes) then.
        text_bytes: u64,
    },
    /// A part of `Records`, `Abridged` or `Run`, for a coordinator that asked for one.
    Piece(Box<Piece>),
    /// A `Key` or a `KeyCutShort` that has reached the time before this shard was split from another.
    /// That one has the key's earlier records, to which these buckets lead.
    KeyInherited(Box<QueryResult>, Vec<super::TimeBucket>),
    /// The answer to a `Scan` of the feed, unless that has met a large record.
    Run(Run),
}
