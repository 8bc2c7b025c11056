//! How much memory and space a disk may use.

use std::path::PathBuf;

pub(crate) const MIB: u64 = 1 << 20;

#[derive(Debug, Clone)]
pub struct Config {
    pub dir: PathBuf,
    /// Bounds the engine's write buffers, cached rows, indexes and filters together. It is taken
    /// only as it is needed.
    pub memory: usize,
    /// How many workers events are shared among.
    pub workers: u16,
    /// Threads for loads that must wait for the device. Half as many more fetch log entries.
    pub readers: usize,
    /// About the most that the log's files take. Half of it holds recent entries, from which a
    /// replica that was away catches up without a snapshot, and a restart replays no more.
    pub log_budget: u64,
    /// The disk counts as full below this much free space. By default it is what a flush and a
    /// compaction need, or a tenth of a small file system.
    pub reserve: Option<u64>,
}

impl Config {
    pub fn new(dir: impl Into<PathBuf>, memory: usize, workers: u16) -> Config {
        Config {
            dir: dir.into(),
            memory,
            workers,
            readers: (4 * usize::from(workers)).min(64),
            log_budget: (memory as u64).clamp(64 * MIB, 1024 * MIB),
            reserve: None,
        }
    }
}
