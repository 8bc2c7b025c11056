//! How much memory and space a disk may use.

use std::{
    fmt::Arguments,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use tallyport_model::{Blob, GroupId, placement::HistoryId};

use crate::limits::config::{
    BUFFERS_IN_RESERVE, DEFAULT_RESERVE, MEMORY_PER_FETCHER, MEMORY_PER_HISTORY_READER, MIB,
    WORKERS_PER_ENGINE_WRITER,
};

/// Takes text, a line at a time.
type Lines<'a> = &'a mut dyn FnMut(Arguments);

/// Whether the files may be changed. Recovery checks them read-only first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    ReadOnly,
    ReadWrite,
}

/// Where a disk keeps its files, and how much memory and space it may use.
#[derive(Debug, Clone)]
pub struct Config {
    /// The data directory.
    pub dir: PathBuf,
    /// Where the evidence that `dir` is current is kept, outside it. See `evidence.rs`.
    pub run_dir: Option<PathBuf>,
    /// Bounds the engine's write buffers, cached rows, indexes and filters together. It is taken
    /// only as it is needed.
    pub memory: usize,
    /// How many workers events are shared among.
    pub workers: u16,
    /// How many threads serve loads that must wait for the device. Up to half as many more fetch log entries.
    pub readers: usize,
    /// The approximate limit on the size of the log's files. Half of it holds recent entries, from which a
    /// replica that was away catches up without a snapshot, and a restart replays no more.
    pub log_budget: u64,
    /// How many bytes the engine gathers in memory before it flushes.
    pub write_buffer: usize,
    /// The disk counts as full below this much free space. By default it is what a flush and a
    /// compaction need, or a tenth of a small file system.
    pub reserve: Option<u64>,
    /// Whether the engine is known to have damaged tables. It then opens in spite of them, and merges
    /// no tables, since a merge that met the damage would stop all writes. Reads still check theirs.
    pub is_damaged: bool,
    /// About how long the scrub takes to read every row once. Zero turns it off.
    pub scrub_period: Duration,
    /// Counts each finding of damage, and each read that fails the scrub. It is the caller's, since
    /// damage may close the disk.
    pub damage_count: Arc<AtomicU64>,
    /// Gives the lines of text that stand for an entry's body when it is [set aside](crate::set_aside).
    pub describe: fn(&[u8], Lines),
    /// Gives the history that a node's record is in.
    pub history_in: fn(Option<&[u8]>) -> HistoryId,
    /// Gives the shard whose split makes another, by a node's record.
    pub parent_in: fn(&[u8], GroupId) -> Option<GroupId>,
    /// Says whether a parent with these rows still has all that it has copied to a child.
    pub keeps_rows_of: fn(GroupId, RowSource) -> bool,
}

/// Gives the value of a shard's row, if it has that row.
pub type RowSource<'a> = &'a dyn Fn(&[u8]) -> Option<Blob>;

impl Config {
    /// Derives every budget from `memory` and the number of workers.
    pub fn new(dir: impl Into<PathBuf>, memory: usize, workers: u16) -> Config {
        Config {
            dir: dir.into(),
            run_dir: None,
            memory,
            workers,
            readers: (4 * usize::from(workers)).min(64),
            log_budget: (memory as u64).clamp(64 * MIB, 1024 * MIB),
            write_buffer: (memory / 6).clamp(1 << 20, 256 << 20),
            reserve: None,
            is_damaged: false,
            scrub_period: Duration::ZERO,
            damage_count: Arc::default(),
            history_in: |_| HistoryId::NONE,
            parent_in: |_, _| None,
            keeps_rows_of: |_, _| false,
            describe: |body, line| line(format_args!("{}", body.escape_ascii())),
        }
    }

    /// Returns this configuration with budgets that suit a file system of this size. On a small one the reserve is
    /// small, so everything that may have to fit in the reserve must be small too.
    pub(crate) fn fitted_to(&self, capacity: u64) -> Config {
        if self.reserve.is_some() {
            return self.clone();
        }
        let reserve = self.ample_reserve().min(capacity / 10);
        Config {
            reserve: Some(reserve),
            write_buffer: self.write_buffer.min((reserve / BUFFERS_IN_RESERVE).max(MIB) as usize),
            log_budget: self.log_budget.min(reserve.max(16 * MIB)),
            ..self.clone()
        }
    }

    /// How many threads apply checkpoints.
    pub(crate) fn engine_writers(&self) -> usize {
        self.workers.div_ceil(WORKERS_PER_ENGINE_WRITER).into()
    }

    /// How many threads read old log entries. Each keeps two copies of the last write that it read.
    pub(crate) fn fetchers(&self) -> usize {
        self.readers.div_ceil(2).min(self.memory / MEMORY_PER_FETCHER).max(1)
    }

    /// How many threads read the change log. Each may hold several copies of the largest transaction.
    pub(crate) fn history_readers(&self) -> usize {
        self.readers.min(self.memory / MEMORY_PER_HISTORY_READER).max(1)
    }

    pub(crate) fn reserve(&self) -> u64 {
        self.reserve.unwrap_or(self.ample_reserve())
    }

    /// Whether the file system is large enough for the whole reserve.
    pub(crate) fn has_ample_reserve(&self) -> bool {
        self.reserve() >= self.ample_reserve()
    }

    /// The temporary space that a compaction may take.
    pub(crate) fn compaction_space(&self) -> u64 {
        self.reserve().clamp(BUFFERS_IN_RESERVE * MIB, self.ample_reserve()) / 2
    }

    fn ample_reserve(&self) -> u64 {
        DEFAULT_RESERVE.max(BUFFERS_IN_RESERVE * self.write_buffer as u64)
    }
}
