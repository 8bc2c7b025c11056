//! The numbers by which a leader knows its batches, its ReadIndex rounds, its loads and its keys.

/// The changes that a leader proposes together, as one log entry. Batches are numbered in order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(pub u64);

impl BatchId {
    /// Comes before every batch, so whatever waits for it does not wait. It also stands for the
    /// batches of earlier leaders.
    pub const NONE: BatchId = BatchId(0);

    pub fn next(self) -> BatchId {
        BatchId(self.0 + 1)
    }

    pub fn previous(self) -> BatchId {
        BatchId(self.0 - 1)
    }
}

/// A ReadIndex round, in which a majority confirms that this leader still leads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoundId(pub u64);

impl RoundId {
    /// Comes before every round, so whatever waits for it does not wait.
    pub const NONE: RoundId = RoundId(0);

    pub fn next(self) -> RoundId {
        RoundId(self.0 + 1)
    }
}

/// Names a load. The node hands it back with the rows, and need know nothing else about it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LoadId(pub(crate) LoadFor);

/// The part of a leader that asked for a load.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LoadFor {
    Cache(CacheLoad),
    /// The scan at this index.
    Scan(u32),
    /// The pinned read at this index, whose own cache has asked.
    PinnedRead(u32, CacheLoad),
    /// The export at this index among the pinned reads.
    Export(u32),
    ExpiryIndex,
    ReceiptGc,
    /// The check that a shard is empty before a restore.
    RestoreInspection,
    /// The check of its rows afterwards.
    RestoreCheck,
    /// The next chunk that a standby applies.
    StagedChunk,
    /// The query about history at this index.
    HistoryQuery(u32),
    HistoryGc,
    Split(crate::ids::SplitLoad),
}

/// The index of a load among those that one cache has in flight.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CacheLoad(pub u32);

/// A key's entry in the cache. It is good for as long as the key is pinned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyId(pub u32);

/// What a load is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SplitLoad {
    /// The session with this count.
    Transfer(u64),
    /// The sweep after the cut that made so many shards.
    Sweep(u16),
}
