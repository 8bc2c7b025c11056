//! The crate's fixed limits and tuning constants, by the file that goes by them. What is part of a format stays with that format.

/// For `config.rs`.
pub(crate) mod config {
    pub const MIB: u64 = 1 << 20;
    pub const MEMORY_PER_FETCHER: usize = 96 << 20;
    pub const MEMORY_PER_HISTORY_READER: usize = 96 << 20;
    /// Three replicas apply each purchase, for up to a sixth of what it costs the workers.
    pub const WORKERS_PER_ENGINE_WRITER: u16 = 4;
    pub const DEFAULT_RESERVE: u64 = 1024 * MIB;
    /// The reserve holds this many write buffers: what has yet to be flushed, and one compaction.
    pub const BUFFERS_IN_RESERVE: u64 = 8;
}

/// For `delete_scheduler.rs`.
pub(crate) mod delete_scheduler {
    use std::time::Duration;

    use super::config::MIB;

    /// A file that comes and goes between two scans is freed at once.
    pub const SCAN_INTERVAL: Duration = Duration::from_secs(1);
    pub const STEP_BYTES: u64 = 2 * MIB;
    pub const STEP_DELAY: Duration = Duration::from_millis(5);
    /// Steps grow if need be, so that all obsolete files are freed in about this many.
    pub const MAX_STEPS: u64 = 512;
    /// Files take at most this fraction of the process's descriptors. The oldest do without.
    pub const DESCRIPTORS_DIVISOR: u64 = 16;
}

/// For `engine/activity.rs`.
pub(crate) mod activity {
    /// Each deleted head pays for the compaction of about three rows. So deleted heads are never many times
    /// as common as live ones, unless both are few beside a write buffer.
    pub const WORTH_OF_DELETED_HEAD: u64 = 128;
    /// Compacting so many bytes takes about as long as stepping over one deleted row.
    pub const WORTH_OF_PASSED_ROW: u64 = 16;
}

/// For `engine/change.rs`.
pub(crate) mod change {
    /// A checkpoint counts as bulk only from so many rows on.
    pub const BULK_ROWS: usize = 4096;
}

/// For `engine/convert.rs`.
pub(crate) mod convert {
    pub const BATCH_BYTES: usize = 1 << 20;
}

/// For `engine/debt.rs`.
pub(crate) mod debt {
    use std::time::Duration;

    pub const BUSY_INTERVAL: Duration = Duration::from_millis(100);
    pub const IDLE_INTERVAL: Duration = Duration::from_secs(1);
    /// The upper levels of a family that needs no compaction have under this fraction of the last level's bytes.
    pub const UPPER_LEVELS_DIVISOR: u64 = 4;
    /// An engine that does not write a buffer's worth in this time is not waited for. Its disk has all
    /// but stopped, and the job would too.
    pub const PATIENCE: Duration = Duration::from_secs(15);
    /// Compaction gives way while the log's syncs take longer than this.
    pub const SLOW_SYNC: Duration = Duration::from_millis(4);
    /// Each of its threads then still writes a mebibyte after a pause of at most this long.
    pub const LONGEST_PAUSE: Duration = Duration::from_millis(60);
    /// This share of a delay is still heeded an interval later.
    pub const FADING: f32 = 0.8;
}

/// For `engine/freed.rs`.
pub(crate) mod engine_freed {
    use std::time::Duration;

    /// So many of a write's deleted rows are read, and one more for each `ROWS_PER_SAMPLE`.
    pub const LEAST_SAMPLES: usize = 16;
    pub const ROWS_PER_SAMPLE: usize = 256;
    /// A rough estimate reads this fraction of those.
    pub const ROUGH_DIVISOR: usize = 8;
    /// Sampling ends after this long, so that a slow device does not hold up the write.
    pub const SAMPLING_TIME: Duration = Duration::from_millis(10);
    /// So much of a deleted range is read. The tables' indexes tell the rest.
    pub const RANGE_ROWS: usize = 32;
    pub const RANGE_BYTES: u64 = 256 << 10;
    /// About what a table holds for a row besides a short value, or for a row whose value is in a blob file.
    pub const TABLE_OVERHEAD: u64 = 24;
}

/// For `engine/leaves/loose.rs`.
pub(crate) mod leaves_loose {
    /// The tombstones of loose fields are compacted away once half of the fields that were left have moved.
    pub const WORTH_OF_MOVED_BYTE: u64 = 2;
}

/// For `engine/leaves/merge.rs`.
pub(crate) mod leaves_merge {
    /// A leaf that has more changes than this to merge is written anew, so that reading it stays cheap.
    pub const MOST_OPERANDS: usize = 32;
}

/// For `engine/leaves/tidy.rs`.
pub(crate) mod leaves_tidy {
    use std::time::Duration;

    /// Beyond this, reports are dropped. A leaf that is too large is reported again at its next merge.
    pub const MOST_REPORTED_BYTES: usize = 2 << 20;
    pub const BYTES_PER_REPORT: usize = 48;
    /// The group's spills wait for one step, which reads about so much.
    pub const LEAVES_PER_STEP: usize = 32;
    pub const STEP_BYTES: usize = 256 << 10;
    /// After each step on loose fields the thread rests for so many times as long as that took.
    pub const REST: u32 = 3;
    /// It leaves them for so long when the disk is short of space, compaction lags, or a read has failed.
    pub const PAUSE: Duration = Duration::from_secs(1);
}

/// For `engine/leaves/write.rs`.
pub(crate) mod leaves_write {
    use super::leaves::MOST_BYTES;

    /// A division makes leaves of about this size, which leaves each room to grow.
    pub const DIVIDED_BYTES: usize = MOST_BYTES / 2;
}

/// For `engine/leaves.rs`.
pub(crate) mod leaves {
    /// A leaf of more than this is divided, unless it has only one field. A leader keeps a hash of up to this
    /// size in one buffer too.
    pub const MOST_BYTES: usize = 8 << 10;
}

/// For `engine/options.rs`.
pub(crate) mod options {
    use super::config::MIB;

    /// Compaction yields to the workers, but still gets a quarter of a busy core. At the lowest
    /// priority it would get nothing under load, until writes stalled.
    pub const COMPACTION_NICENESS: i32 = 5;
    /// Values from this size on are written once, beside the tables, and not at every compaction.
    pub const BLOB_BYTES: u64 = 1024;
    /// A hash of a few kilobytes usually lies in one block of this size, and so takes one read.
    pub const CONTENTS_BLOCK_BYTES: usize = 8 << 10;
    /// Outcomes and history are compressed in blocks of this size. Larger ones gain nothing more.
    pub const COMPRESSED_BLOCK_BYTES: usize = 16 << 10;
    /// Blob files are not compressed, so ordinary pages of history are kept out of them.
    pub const COMPRESSED_BLOB_BYTES: u64 = 32 << 10;
    /// Higher levels are slower, and make these rows no smaller.
    pub const ZSTD_LEVEL: i32 = 1;
    /// A compaction of level 0 rewrites all of the level below, which is many times a flush, so it waits
    /// for this many files. Their filters keep them out of most reads.
    pub const LEVEL_ZERO_TRIGGER: i32 = 8;
    /// A sealed family's tables are a few thousandths of its size, so its levels are small too.
    pub const SEALED_LEVEL_ZERO_TRIGGER: i32 = 4;
    pub const SEALED_LEVEL_BYTES: u64 = 2 * MIB;
    /// With this many files in level 0, writes wait for a compaction.
    pub const LEVEL_ZERO_LIMIT: i32 = 24;
}

/// For `engine/read.rs`.
pub(crate) mod engine_read {
    /// A worker reads no more than this for one query, and leaves longer answers to a reader thread.
    pub const INLINE_BYTES: usize = 32 << 10;
    /// Nor does it step over more deleted or overwritten rows than this in a row.
    pub const INLINE_SKIPS: u64 = 256;
}

/// For `engine/receipt_bound.rs`.
pub(crate) mod receipt_bound {
    /// A start gives up on finding the bound rather than step over more deleted rows than this at once.
    pub const MAX_SKIPS: u64 = 100_000;
}

/// For `engine/reclaim.rs`.
pub(crate) mod reclaim {
    use std::time::Duration;

    use super::config::MIB;

    pub const CHECK_INTERVAL: Duration = Duration::from_secs(1);
    pub const TABLES_IN_A_STEP: usize = 4;
    /// It is a mass deletion when the engine has lost this fraction of its bytes.
    pub const MASS_DELETION_DIVISOR: u64 = 8;
    /// A smaller engine has too little to give back, unless its disk is full.
    pub const LEAST_ENGINE_BYTES: u64 = 8 * MIB;
    /// Less clutter than this, which is some thousands of rows, is not worth the syncs of a flush.
    pub const LEAST_CLUTTER: u64 = MIB / 2;
    /// Empty leaves are compacted away once their keys are this fraction of all leaves.
    pub const WORTH_OF_EMPTY_LEAF_BYTE: u64 = 4;
    /// After a mass deletion, blob files are collected until less than this share of them is garbage.
    pub const GARBAGE_PERCENT: u64 = 20;
    pub const GARBAGE_PERCENT_IF_FULL: u64 = 1;
    /// At any other time they are collected from this share on, the older half at a time.
    pub const USUAL_GARBAGE_PERCENT: u64 = 40;
    /// That rewrites all of the family's tables, so it also waits until they are no more than so many times
    /// the garbage.
    pub const TABLES_PER_GARBAGE: u64 = 4;
    /// A compaction that fails stops all writes until RocksDB has resumed, so the tries grow further apart.
    pub const RETRY_DELAYS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(64)];
}

/// For `engine/reopen.rs`.
pub(crate) mod reopen {
    /// No obsolete file is deleted during a call, so one call opens only this many tables.
    pub const TABLES_PER_CALL: usize = 512;
    pub const OPEN_FILES: i32 = 32;
    pub const CACHE_BYTES: usize = 1 << 20;
}

/// For `engine/run.rs`.
pub(crate) mod engine_run {
    /// A value of this size has an allocation of its own, so that merging does not copy it.
    pub const LARGE_BYTES: usize = 512;
    /// With this many rows to a word of the filter, it lets one absent row in fifty through.
    pub const ROWS_A_WORD: usize = 4;
    pub const ROWS_A_MARK: usize = 16;
    /// Names are compared whole if only so many begin alike, or if they agree for so many bytes.
    pub const FEW_TIES: usize = 3;
    pub const DEEPEST_SORT: usize = 64;
    /// A checkpoint's changes are folded into those of about so many recent rows, whose table fits the
    /// processor's nearest cache.
    pub const RECENT_ROWS: usize = 4096;
    /// Rows are fetched this far ahead of being copied in their order.
    pub const LOOK_AHEAD: usize = 8;
}

/// For `engine/scrub.rs`.
pub(crate) mod engine_scrub {
    use std::time::Duration;

    pub const TICK: Duration = Duration::from_secs(1);
    /// One iterator reads about this much, so it keeps no file or write buffer alive for long.
    pub const PIECE_BYTES: usize = 256 << 10;
    /// After each piece the thread rests for so many times as long as that took, however short the period.
    pub const REST: u32 = 3;
    pub const SAVE_INTERVAL: Duration = Duration::from_secs(60);
    /// A smaller group would have no majority without the damaged replica, so nothing could rebuild it.
    pub const LEAST_VOTERS_TO_REBUILD: usize = 3;
}

/// For `engine/sealed/write.rs`.
pub(crate) mod sealed_write {
    /// A chunk ends with the row that brings it to this size. Larger ones compress no better, and a
    /// lookup must decompress a whole one. A value of this size stays loose, in a blob of its own.
    pub const CHUNK_BYTES: usize = 32 << 10;
    /// A write with less to pack than this leaves it loose, so that a quiet node makes few files.
    pub const LEAST_PACKED_BYTES: usize = 8 << 10;
    /// A chunk is written anew once it has lost this fraction of its bytes.
    pub const REWRITE_DIVISOR: usize = 4;
    /// But one write rewrites only so much, and so many times the names that it deletes. A write is held in
    /// memory, and a split may take one row out of every chunk.
    pub const LEAST_REWRITTEN_BYTES: usize = 8 * CHUNK_BYTES;
    pub const REWRITTEN_PER_DELETED: usize = 2;
}

/// For `engine/stage.rs`.
pub(crate) mod engine_stage {
    use std::time::Duration;

    /// One group may hold this fraction of the budget, which bounds a merge and a spill.
    pub const GROUP_DIVISOR: usize = 6;
    /// About so many runs of one size are merged at once. With more, a row is copied less often, and a
    /// search has more runs to ask.
    pub const FAN_IN: usize = 8;
    /// A group counts as unread once nobody has read it for so long.
    pub const READ_LATELY: Duration = Duration::from_secs(30);
    /// A group's checkpoints are sorted once they have its share of this fraction of the budget, or so many
    /// bytes. More would not stay in the processor's cache, and cost more to sort than they save.
    pub const UNSORTED_DIVISOR: usize = 4;
    pub const MOST_UNSORTED_BYTES: usize = 128 << 10;
    /// A spill may then take most of a second, though rows are usually deleted by the chunkful.
    pub const MOST_CHUNKS_TO_READ: usize = 16_384;
}

/// For `engine/writer.rs`.
pub(crate) mod engine_writer {
    /// Answers are held back for at most this many jobs, to share a worker's wake-up.
    pub const JOBS_PER_BATCH: usize = 16;
}

/// For `engine.rs`.
pub(crate) mod engine {
    use std::time::Duration;

    /// A flush that fails keeps RocksDB's flushing thread for a second, and RocksDB resumes only once
    /// that thread is idle. Retries that came any faster would keep it from ever resuming.
    pub const FLUSH_RETRY_DELAY: Duration = Duration::from_millis(2500);
    pub const STALL_POLL_INTERVAL: Duration = Duration::from_millis(2);
    /// A stalled write is tried again this often, since only a write learns that a flush has failed.
    pub const STALL_TIMEOUT: Duration = Duration::from_millis(200);
}

/// For `evidence.rs`.
pub(crate) mod evidence {
    use std::time::Duration;

    /// How long a file is kept after its last use although its node's directory cannot be found. That
    /// may be on a volume which is not mounted at the moment, or in another container.
    pub const ORPHAN_TTL: Duration = Duration::from_secs(3600);
}

/// For `history_reader.rs`.
pub(crate) mod history_reader {
    use std::time::Duration;

    use tallyport_model::rows::Range;

    /// A smaller answer is not counted, so that ordinary pages never wait for a worker.
    pub const LARGE_BYTES: usize = Range::MAX_BYTES / 4;
    /// A worker that has stopped holds up each load for this long, and not for ever.
    pub const MAX_WAIT: Duration = Duration::from_millis(500);
}

/// For `log/files.rs`.
pub(crate) mod log_files {
    /// A sync that must also record a file's growth costs about twice as much, so a file grows ahead
    /// of its contents, by its own length up to this much. An idle node's files thus stay small.
    pub const MOST_ZEROS: u64 = 256 << 10;
    /// A trim period lasts until this fraction of the log's budget has been written.
    pub const TRIM_PERIODS: u64 = 8;
}

/// For `log/pages.rs`.
pub(crate) mod log_pages {
    /// A longer write goes through the cache, so that the device gets all of it at once, and not piece by piece.
    pub const MOST_DIRECT_BYTES: usize = 1 << 20;
}

/// For `log/replay.rs`.
pub(crate) mod replay {
    /// Keeps each write of a new log below raft-engine's limit, however large its entries are.
    pub const ENTRIES_PER_WRITE: usize = 32;
}

/// For `log/stamp.rs`.
pub(crate) mod log_stamp {
    /// So few counts are written whole each time. Rises would save little, and would need an older file.
    pub const FEW_COUNTS: usize = 8;
}

/// For `log/writer.rs`.
pub(crate) mod log_writer {
    use std::time::Duration;

    /// A write takes no more turns once it is this fraction of the log's budget, and the rest wait for
    /// the next. The writer and each reader keep a buffer of the size of a write.
    pub const WRITE_DIVISOR: u64 = 128;
    /// After a write that took this long, the next may be this larger fraction. Otherwise each shard with a
    /// large entry would make all of the others wait for one more slow sync.
    pub const SLOW_WRITE: Duration = Duration::from_millis(100);
    pub const SLOW_WRITE_DIVISOR: u64 = 16;
    pub const USUAL_HEADER_BYTES: usize = 160;
    /// How many of the latest trim periods keep their entries.
    pub const TRIM_PERIODS_KEPT: usize = 4;
}

/// For `maintenance.rs`.
pub(crate) mod maintenance {
    use std::time::Duration;

    use tallyport_model::sync_clock::Hearsay;

    pub const CHECK_INTERVAL: Duration = Hearsay::CHECK_INTERVAL;
    /// A discard makes the log's thread copy that group's whole index of entries. For all groups at once
    /// that takes tens of milliseconds, so they are asked in turn, over at most this long.
    pub const MAX_TRIM_SPREAD: Duration = Duration::from_secs(2);
    /// A node whose log is smaller than this has had no real work, and keeps no ballast.
    pub const MIN_LOG_BYTES_FOR_BALLAST: u64 = 1 << 20;
}

/// For `read_probe.rs`.
pub(crate) mod read_probe {
    use std::time::Duration;

    pub const INTERVAL: Duration = Duration::from_secs(1);
}

/// For `reader.rs`.
pub(crate) mod reader {
    /// A worker takes in a batch's rows in one turn, which this keeps short.
    pub const JOBS_PER_BATCH: usize = 32;
}

/// For `salvage/unfinished_copy.rs`.
pub(crate) mod unfinished_copy {
    pub const PAGE_BYTES: usize = 1 << 20;
}

/// For `space.rs`.
pub(crate) mod space {
    use std::time::Duration;

    use super::config::MIB;

    pub const RETRY_DELAY: Duration = Duration::from_millis(200);
    /// The ballast grows in steps of this size.
    pub const BALLAST_STEP: u64 = 64 * MIB;
    /// However fast the disk is written, it is checked each time that this fraction of the reserve is.
    pub const CHECK_DIVISOR: u64 = 32;
    /// Space is scarce below this many times the reserve.
    pub const SCARCE_RESERVES: u64 = 8;
    /// A disk is nearly full below this many times the reserve.
    pub const NEARLY_FULL_RESERVES: u64 = 4;
    /// A byte that is logged may take so many at once: in the log, in a table and in a compaction's output.
    pub const COPIES: u64 = 3;
    /// Once a full disk has used this fraction of its reserve, it logs only this fraction of what is left
    /// before it frees what has been deleted.
    pub const WINDOW_DIVISOR: u64 = 4;
    /// But it may always log this fraction of the reserve.
    pub const LEAST_WINDOW_DIVISOR: u64 = 64;
    /// What was logged within this time before the disk filled counts too.
    pub const SETTLING_TIME: Duration = Duration::from_secs(1);
}

/// For `sync_clock.rs`.
pub(crate) mod sync_clock {
    use super::config::MIB;

    /// Each is padded to this length, which holds the counts of 2,000 nodes.
    pub const HEARSAY_BYTES: u64 = 32 << 10;
    /// They are not padded out of less free space than this, which a start or a delete may need.
    pub const MIN_FREE_FOR_PADDING: u64 = MIB;
}

/// For `log/spacing.rs`.
pub(crate) mod spacing {
    use std::time::Duration;

    /// The usual time from the start of one write to the start of the next, while the log is busy.
    pub const PERIOD: Duration = Duration::from_micros(750);
    /// The log is busy while one period brings at least this many appends.
    pub const BUSY_APPENDS: u32 = 8;
    /// How often that is decided.
    pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
    /// A shorter sleep would cost more than it might save.
    pub const LEAST_PAUSE: Duration = Duration::from_micros(50);
}

// What these limits assume of each other.
const _: () = {
    assert!(options::LEVEL_ZERO_TRIGGER < options::LEVEL_ZERO_LIMIT);
    assert!(leaves_write::DIVIDED_BYTES < leaves::MOST_BYTES);
    assert!(reclaim::GARBAGE_PERCENT_IF_FULL <= reclaim::GARBAGE_PERCENT);
};
