//! A node's durable storage. It implements the contract of [`tallyport_model::disk`] with one raft-engine
//! write-ahead log and one RocksDB, which all of the node's replicas share.
//!
//! [`Disk::submit`] only queues requests, so no caller ever waits for I/O. These threads do the work:
//!
//! | thread | module | what it does |
//! |---|---|---|
//! | log writer | `log` | writes all that is queued with one write and one fsync (group commit) |
//! | engine writers | `engine` | apply checkpoints, and each has a second thread that reads snapshots |
//! | readers, fetchers | `reader` | load the rows that missed the cache, and old log entries |
//! | history readers | `history_reader` | load pages of the change log, no faster than workers take them |
//! | prefetcher | `reader` | loads rows that no request is waiting for |
//! | maintenance | `maintenance` | flushes the engine, trims the log and watches free space |
//! | reclaimer | `engine::reclaim` | compacts deleted rows away |
//! | pacer | `engine::debt` | says how far compaction is behind, and makes it give way to the log |
//! | tidier | `engine::leaves::tidy` | divides and removes the leaves of collections |
//! | scrubber | `engine::scrub` | reads every row now and then, to find damage early |
//! | delete scheduler | `delete_scheduler` | frees obsolete files in small steps |
//! | probe, watcher | `read_probe` | find out whether the device still answers reads |
//!
//! A disk that cannot prove that it still holds all that it acknowledged refuses to open, and is left
//! as it was found. Nothing here decides to delete data: [`quarantine`] sets files aside, and deletes
//! them, when the cluster has said that it may.

#![warn(missing_docs)]

mod config;
mod delete_scheduler;
mod directory;
mod engine;
mod error;
mod evidence;
mod fingerprint;
mod fresh_marker;
mod fs_util;
mod history_reader;
mod last_run;
mod layout;
mod limits;
mod listing;
mod log;
mod maintenance;
mod migration;
mod notifier;
mod open;
pub mod quarantine;
mod queue;
mod read_probe;
mod reader;
mod salvage;
pub mod set_aside;
mod space;
#[cfg(test)]
mod stored_files;
mod sync_clock;
mod watermarks;

use std::{
    iter::repeat_n,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
};

use crossbeam_channel::{Sender, unbounded};
use tallyport_model::{
    ClusterId, GroupId, NodeId, ReplicaId,
    disk::{DiskCompletion, DiskEvent, DiskOp, DiskRequest, DiskUsage, Recovered},
    last_run::{LastRun, RebootTicket},
    rows::{Query, Row},
};

pub use crate::{
    config::Config,
    directory::{awaits_migration, node_of},
    error::OpenError,
    evidence::BOOT_ID,
    evidence::default_run_dir,
    fresh_marker::discard_if_unused,
    migration::unmigrated_record,
    read_probe::ReadProbe,
    salvage::{Salvaged, salvage},
};
use crate::{
    directory::Directory, engine::Engine, error::DiskError, evidence::EvidenceFile, log::Log,
    notifier::Notifier, queue::Producer, space::Space,
};

/// The name prefixes of the threads that no request normally waits for.
pub const BACKGROUND_THREADS: [&str; 10] = [
    "rocksdb:",
    "disk-engine",
    "disk-copier",
    "disk-maint",
    "disk-reclaimer",
    "disk-tidier",
    "disk-scrubber",
    "disk-deleter",
    "disk-fetcher",
    "disk-prefetch",
];

/// Those of them that flush the engine, which they do in bursts.
pub const FLUSH_THREADS: [&str; 2] = ["rocksdb:high", "disk-maint"];

/// The name of the thread that writes the log, for which every commit waits.
pub const LOG_THREAD: &str = "disk-log";

/// An open data directory. Dropping it finishes the queued writes and flushes the engine.
pub struct Disk {
    // Fields drop in order: the queues close, so the threads end, and then the files close.
    log_jobs: Producer<Vec<log::Job>>,
    /// Each group has one of these, so its jobs stay in order.
    engine_jobs: Vec<Sender<(Requester, engine::Job)>>,
    reads: Producer<(Requester, reader::Job)>,
    /// Fetches have their own threads, since raft-engine keeps a whole write in memory for each thread.
    fetches: Producer<(Requester, reader::Job)>,
    history_reads: Producer<(Requester, reader::Job)>,
    /// These have a single thread, since several would crowd the log's thread off its core.
    prefetches: Producer<(Requester, reader::Job)>,
    _stop_background: Sender<()>,
    _threads: Threads,
    shared: Arc<Shared>,
}

/// What the disk holds and has done, for operators.
#[derive(Debug, Clone, Copy)]
pub struct Usage {
    /// The size of the log's files.
    pub log_bytes: u64,
    /// The size of the engine's files.
    pub engine_bytes: u64,
    /// The memory that the engine's buffers and cache take.
    pub memory_bytes: u64,
    /// The free space on the file system.
    pub free_bytes: u64,
    /// How many times the log has been synced since the directory was made.
    pub syncs: u64,
    /// How many bytes of rows the scrub has read since the disk was opened.
    pub scrubbed_bytes: u64,
    /// How often it has come to the last row.
    pub scrub_passes: u64,
    /// The value of [`Config::damage_count`].
    pub scrub_errors: u64,
    /// How many deleted rows the pages of scans have stepped over since the disk was opened.
    pub passed_rows: u64,
    /// How many files and directories are [set aside](set_aside::list) for an operator.
    pub set_aside_files: u64,
}

/// The state that all of the disk's threads share.
struct Shared {
    /// The configuration, as fitted to the file system.
    config: Config,
    log: Log,
    engine: Engine,
    space: Arc<Space>,
    notifier: Arc<Notifier>,
    untaken_history: history_reader::Untaken,
    /// How many files of entries were set aside, when the maintenance thread last looked.
    set_aside_files: AtomicUsize,
    holds_lost_writes: AtomicBool,
    sync_counts: Arc<tallyport_model::sync_clock::SyncCounts>,
    /// The run that is to be sealed when the disk closes.
    seal: std::sync::OnceLock<(LastRun, Option<RebootTicket>)>,
    /// An error says why there is none.
    evidence: std::io::Result<EvidenceFile>,
    /// This field is last, so that the lock is held until all else is closed.
    directory: Directory,
}

impl Shared {
    /// Reports a write that failed.
    fn fail(&self, error: DiskError) {
        self.notifier.stop(error);
    }

    /// Reports how a read went. Damage that a read meets stops only the replica that asked.
    fn answer_read(&self, requester: Requester, result: Result<DiskCompletion, DiskError>) {
        self.notifier.notify(self.read_event(requester, result));
    }

    /// The event that reports a read, unless its failure has stopped the whole disk.
    fn read_event(
        &self,
        requester: Requester,
        result: Result<DiskCompletion, DiskError>,
    ) -> Option<DiskEvent> {
        match result {
            Ok(done) => Some(requester.answer(done)),
            Err(error @ DiskError::Failed(_)) => {
                self.fail(error);
                None
            }
            Err(damage) => Some(damage.into_event(requester.group)),
        }
    }
}

/// The replica that an answer goes to.
#[derive(Debug, Clone, Copy)]
struct Requester {
    group: GroupId,
    replica: ReplicaId,
}

impl Requester {
    fn answer(self, done: DiskCompletion) -> DiskEvent {
        DiskEvent::Replica { group: self.group, replica: self.replica, done }
    }
}

impl Disk {
    /// Opens the directory, or makes it a new node's if it is empty.
    ///
    /// `deliver` is given a worker's number and events for it. It runs on the disk's threads and
    /// must not block.
    pub fn open(
        config: &Config,
        deliver: impl Fn(usize, Vec<DiskEvent>) + Send + Sync + 'static,
    ) -> Result<(Disk, Recovered), OpenError> {
        let notifier = Arc::new(Notifier::new(config, Box::new(deliver)));
        let (shared, log_writer, recovered) = open::recover(config, notifier)?;
        let shared = Arc::new(shared);

        // Declared before the queues, so that they close first if a thread fails to start.
        let mut threads = Threads { shared: shared.clone(), handles: Vec::new() };
        let (log_jobs, log_queue) = queue::new();
        let (engine_jobs, engine_queues): (Vec<_>, Vec<_>) =
            (0..config.engine_writers()).map(|_| unbounded()).unzip();
        let (reads, read_queue) = queue::new();
        let (fetches, fetch_queue) = queue::new();
        let (history_reads, history_queue) = queue::new();
        let (prefetches, prefetch_queue) = queue::new();
        let (_stop_background, stop) = unbounded();
        let (maintenance_tasks, maintenance_queue) = unbounded();
        let log_maintenance_tasks = maintenance_tasks.clone();
        threads.spawn("log", move |shared| {
            log_writer.run(shared, &log_queue, &log_maintenance_tasks)
        })?;
        let count = engine_queues.len();
        for (queue, tasks) in engine_queues.into_iter().zip(repeat_n(maintenance_tasks, count)) {
            threads.spawn("engine", move |shared| engine::write(shared, &queue, &tasks))?;
        }
        threads.spawn("maint", move |shared| maintenance::run(shared, &maintenance_queue))?;
        if !config.is_damaged {
            let stop = stop.clone();
            threads.spawn("reclaimer", move |shared| {
                let result = engine::reclaim::run(&shared.engine, &shared.config, &stop);
                result.unwrap_or_else(|error| shared.fail(error));
            })?;
        }
        if !config.is_damaged {
            let stop = stop.clone();
            let stop_pacing = stop.clone();
            threads.spawn("pacer", move |shared| engine::debt::run(shared, &stop_pacing))?;
            threads.spawn("tidier", move |shared| {
                let result = engine::leaves::tidy::run(&shared.engine, &stop);
                result.unwrap_or_else(|error| shared.fail(error));
            })?;
        }
        if !config.is_damaged && !config.scrub_period.is_zero() {
            let stop = stop.clone();
            threads.spawn("scrubber", move |shared| {
                engine::scrub::run(&shared.engine, &shared.config, &shared.notifier, &stop)
            })?;
        }
        let (answers, stop_watching) = (read_probe::start(&config.dir)?, stop.clone());
        threads.spawn("watcher", move |shared| {
            let report = |hang| shared.notifier.notify([DiskEvent::Reads { hang }]);
            read_probe::watch(&answers, &stop_watching, report)
        })?;
        let dir = config.dir.join(layout::ENGINE);
        threads
            .spawn("deleter", move |shared| delete_scheduler::run(&dir, &shared.space, &stop))?;
        threads.spawn("prefetch", move |shared| reader::run_in_batches(shared, &prefetch_queue))?;
        let readers = repeat_n(("reader", read_queue), config.readers.max(1));
        for (name, queue) in readers.chain(repeat_n(("fetcher", fetch_queue), config.fetchers())) {
            threads.spawn(name, move |shared| reader::run(shared, &queue))?;
        }
        for queue in repeat_n(history_queue, config.history_readers()) {
            threads.spawn("history", move |shared| history_reader::run(shared, &queue))?;
        }
        Ok((
            Disk {
                log_jobs,
                engine_jobs,
                reads,
                fetches,
                history_reads,
                prefetches,
                _stop_background,
                _threads: threads,
                shared,
            },
            recovered,
        ))
    }

    /// The ID of the node that owns this disk.
    pub fn node(&self) -> NodeId {
        self.shared.directory.node()
    }

    /// Queues a turn's requests. Its log writes share one sync, and its loads are handed over together.
    pub fn submit(&self, requests: impl IntoIterator<Item = DiskRequest>) {
        let requests = requests.into_iter();
        let (mut writes, mut reads) = (Vec::with_capacity(requests.size_hint().0), Vec::new());
        for request in requests {
            match request {
                DiskRequest::Replica { group, replica, work: DiskOp::Load { load, query } }
                    if !history_reader::serves(&query) =>
                {
                    reads.push((Requester { group, replica }, reader::Job::Load { load, query }));
                }
                DiskRequest::SaveNode { save, record } => {
                    writes.push(log::Job::SaveNode { save, record });
                }
                DiskRequest::Replica { group, replica, work } => {
                    self.route(Requester { group, replica }, work, &mut writes);
                }
            }
        }
        if !writes.is_empty() {
            self.log_jobs.push(writes);
        }
        if !reads.is_empty() {
            self.reads.push_all(reads);
        }
    }

    /// Says that a round of turns has ended. The log begins a sync at the first such moment that is
    /// `interval` after it began the last.
    pub fn end_round(&self, interval: std::time::Duration) {
        self.shared.log.beat.end_round(interval);
    }

    fn route(&self, requester: Requester, work: DiskOp, writes: &mut Vec<log::Job>) {
        use engine::Job;
        let job = match work {
            DiskOp::Append(append) => return writes.push(log::Job::Append(requester, append)),
            // Any other load has been taken for the readers.
            DiskOp::Load { load, query } => {
                return self.history_reads.push((requester, reader::Job::Load { load, query }));
            }
            DiskOp::Prefetch { load, query } => {
                return self.prefetches.push((requester, reader::Job::Load { load, query }));
            }
            DiskOp::Fetch { fetch, first, last, max_bytes } => {
                let job = reader::Job::Fetch { fetch, range: first..=last, max_bytes };
                return self.fetches.push((requester, job));
            }
            DiskOp::Checkpoint { bodies, applied } => Job::Checkpoint { bodies, applied },
            DiskOp::OpenSnapshot { snapshot } => Job::OpenSnapshot { snapshot },
            DiskOp::ReadSnapshot { snapshot, after, max_bytes } => {
                Job::ReadSnapshot { snapshot, after, max_bytes }
            }
            DiskOp::LoadSnapshot { snapshot, load, query } => {
                Job::LoadSnapshot { snapshot, load, query }
            }
            DiskOp::CloseSnapshot { snapshot } => Job::CloseSnapshot { snapshot },
            DiskOp::Wipe { applied } => Job::Wipe { applied },
            DiskOp::Ingest { chunk, rows } => Job::Ingest { chunk, rows },
            DiskOp::Install { chunks, applied } => Job::Install { chunks, applied },
            DiskOp::Drop => {
                writes.push(log::Job::Drop(requester.group));
                Job::Drop
            }
        };
        self.give_engine(requester, job);
    }

    fn give_engine(&self, requester: Requester, job: engine::Job) {
        let writer = usize::from(requester.group.0) % self.engine_jobs.len();
        send(&self.engine_jobs[writer], (requester, job));
    }

    /// Says that a worker is dealing with this event. Large pages of history are loaded only as fast
    /// as that is said of them.
    pub fn note_taken(&self, event: &DiskEvent) {
        self.shared.untaken_history.remove(event);
    }

    /// Answers a query on the caller's thread, if that is quick and takes no I/O. Otherwise the
    /// caller submits it as a [`DiskOp::Load`].
    pub fn try_load(&self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        self.shared.engine.try_load(group, query)
    }

    /// Whether compaction is halfway to being so far behind that the engine's writes must wait.
    pub fn compaction_lags(&self) -> bool {
        self.shared.engine.compaction_lags()
    }

    /// Why no evidence is kept for this disk, if none is. Every start must then ask the other nodes.
    pub fn evidence_error(&self) -> Option<&std::io::Error> {
        self.shared.evidence.as_ref().err()
    }

    /// Tells the machine that this disk is about to run as its node in `cluster`, so that any other
    /// directory which has done so is known to be rolled back. Only the first call does anything.
    pub fn supersede_others(&self, cluster: ClusterId) -> std::io::Result<()> {
        self.shared.evidence.as_ref().map_or(Ok(()), |file| file.supersede_others(cluster))
    }

    /// Makes the machine forget this disk, which is old, or will not be used again.
    pub fn discard_evidence(&self) -> std::io::Result<()> {
        self.shared.evidence.as_ref().map_or(Ok(()), EvidenceFile::remove)
    }

    /// Measures the disk for placement. The log's budget counts as used, since it soon will be.
    pub fn space_usage(&self) -> DiskUsage {
        let Shared { config, log, engine, space, .. } = &*self.shared;
        let room = space.room().saturating_sub(config.log_budget.saturating_sub(log.size()));
        let sizes = engine.shard_sizes().into_iter().map(|(shard, size)| (shard, rounded(size)));
        let shortfall = space.shortfall().next_multiple_of(1 << 16);
        let set_aside_files = self.shared.set_aside_files.load(Relaxed);
        let holds_lost_writes = self.shared.holds_lost_writes.load(Relaxed);
        DiskUsage {
            room: rounded(room),
            shortfall,
            sizes: sizes.collect(),
            key_bytes: Some(rounded(engine.key_bytes())),
            set_aside_files,
            holds_lost_writes,
            full_in: None,
        }
    }

    /// How long the log's writes have taken, each with its sync. Reading it never waits for the disk.
    pub fn sync_durations(&self) -> prometheus_client::metrics::histogram::Histogram {
        self.shared.log.sync_durations.clone()
    }

    /// Measures the disk for the metrics.
    pub fn usage(&self) -> Usage {
        let Shared { log, engine, space, directory, .. } = &*self.shared;
        Usage {
            log_bytes: log.size(),
            engine_bytes: engine.size(),
            memory_bytes: engine.memory(),
            free_bytes: space.free(),
            syncs: directory.sync_seq(),
            scrubbed_bytes: engine.scrubbed.bytes.load(Relaxed),
            scrub_passes: engine.scrubbed.passes.load(Relaxed),
            scrub_errors: self.shared.config.damage_count.load(Relaxed),
            passed_rows: engine.passed_rows.load(Relaxed),
            set_aside_files: self.shared.set_aside_files.load(Relaxed) as u64,
        }
    }
}

/// Drops all but the first six binary digits, so that a small change causes no new report.
fn rounded(bytes: u64) -> u64 {
    let step = 1 << bytes.max(1).ilog2().saturating_sub(5).max(16);
    bytes - bytes % step
}

/// Queues work for a thread. A thread that has met damage has reported it and ended, and its work is never
/// answered.
fn send<T>(queue: &Sender<T>, job: T) {
    let _ = queue.send(job);
}

/// Threads that are joined on drop.
struct Threads {
    shared: Arc<Shared>,
    handles: Vec<JoinHandle<()>>,
}

impl Threads {
    fn spawn(
        &mut self,
        name: &str,
        body: impl FnOnce(&Shared) + Send + 'static,
    ) -> std::io::Result<()> {
        let shared = self.shared.clone();
        let builder = thread::Builder::new().name(format!("disk-{name}"));
        self.handles.push(builder.spawn(move || body(&shared))?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.space.stop_waiting();
        for handle in self.handles.drain(..) {
            // A thread that panicked has already printed why.
            let _ = handle.join();
        }
        last_run::seal(&self.shared);
    }
}
