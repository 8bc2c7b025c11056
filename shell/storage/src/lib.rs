//! A node's real disk: the contract of [`tallyport_model::disk`], kept with one raft-engine log and
//! one RocksDB.
//!
//! ```text
//! submit ─┬─ log writer      all that is queued, in one write and one fsync
//!         ├─ engine writer   checkpoints, staged and then spilled ── copier: reads snapshots
//!         ├─ readers         loads that missed the cache
//!         └─ fetchers        old log entries
//!            maintenance         flushes, trims the log, watches free space
//!            reclaimer       compacts deleted rows away
//!            delete scheduler        frees dead files gently
//! ```
//!
//! No caller ever waits for I/O. A disk that cannot prove that it still holds all that it
//! acknowledged refuses to open, and is left as it was found. Nothing here decides to delete data:
//! [`quarantine`] sets files aside, and deletes them, when the cluster has said that it may.

mod config;
mod delete_scheduler;
mod directory;
mod engine;
mod error;
mod evidence;
mod fresh_marker;
mod log;
mod maintenance;
mod notifier;
mod open;
pub mod quarantine;
mod queue;
mod reader;
mod salvage;
mod space;

use std::{
    iter::repeat_n,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use crossbeam_channel::{Sender, unbounded};
use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    disk::{DiskCompletion, DiskEvent, DiskOp, DiskRequest, DiskUsage, Recovered},
    rows::{Query, Row},
};

pub use crate::{
    config::Config,
    directory::node_of,
    error::OpenError,
    evidence::default_run_dir,
    fresh_marker::discard_if_unused,
    salvage::{Salvaged, salvage},
};
use crate::{
    directory::Directory, engine::Engine, error::DiskError, evidence::EvidenceFile, log::Log,
    notifier::Notifier, queue::Inlet, space::Space,
};

/// How the names start of the threads that no request is waiting for, in the ordinary course.
pub const BACKGROUND_THREADS: [&str; 6] =
    ["rocksdb:", "disk-engine", "disk-janitor", "disk-reclaimer", "disk-shredder", "disk-fetcher"];

/// The name of the thread that writes the log, for which every commit waits.
pub const LOG_THREAD: &str = "disk-log";

/// The name of the threads that load the rows for which requests are waiting.
pub const READER_THREAD: &str = "disk-reader";

/// An open data directory. Dropping it finishes the queued writes and flushes the engine.
pub struct Disk {
    // Fields drop in order: the queues close, so the threads end, and then the files close.
    log_jobs: Inlet<Vec<log::Job>>,
    engine_jobs: Sender<(Asker, engine::Job)>,
    reads: Inlet<(Asker, reader::Job)>,
    /// Apart from the loads, since raft-engine keeps a whole write in memory for each thread.
    fetches: Inlet<(Asker, reader::Job)>,
    _shredding: Sender<()>,
    _threads: Threads,
    shared: Arc<Shared>,
}

/// What the disk holds and has done, for operators.
#[derive(Debug, Clone, Copy)]
pub struct Usage {
    pub log_bytes: u64,
    pub engine_bytes: u64,
    pub memory_bytes: u64,
    pub free_bytes: u64,
    /// Log syncs in this disk's whole life.
    pub syncs: u64,
}

/// What all the disk's threads use.
struct Shared {
    /// As fitted to the file system.
    config: Config,
    log: Log,
    engine: Engine,
    /// When the checkpoint that the engine is working on was queued.
    checkpoint_queued_at: Mutex<Option<Instant>>,
    space: Arc<Space>,
    notifier: Arc<Notifier>,
    /// An error says why there is none.
    evidence: std::io::Result<EvidenceFile>,
    /// Last, so that the lock is held until all else is closed.
    directory: Directory,
}

impl Shared {
    /// Reports a write that failed.
    fn fail(&self, error: DiskError) {
        self.notifier.stop(error);
    }

    /// Reports how a read went. Damage that a read meets stops only the replica that asked.
    fn answer_read(&self, asker: Asker, result: Result<DiskCompletion, DiskError>) {
        match result {
            Ok(done) => self.notifier.notify([asker.answer(done)]),
            Err(error @ DiskError::Failed(_)) => self.fail(error),
            Err(damage) => self.notifier.notify([damage.to(asker.group)]),
        }
    }
}

/// The replica that an answer goes to.
#[derive(Debug, Clone, Copy)]
struct Asker {
    group: GroupId,
    replica: ReplicaId,
}

impl Asker {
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
        let (engine_jobs, engine_queue) = unbounded();
        let (reads, read_queue) = queue::new();
        let (fetches, fetch_queue) = queue::new();
        let (_shredding, stop) = unbounded();
        let (maintenance_tasks, maintenance_task_queue) = unbounded();
        let log_maintenance_tasks = maintenance_tasks.clone();
        threads.spawn("log", move |shared| {
            log_writer.run(shared, &log_queue, &log_maintenance_tasks)
        })?;
        threads.spawn("engine", move |shared| {
            engine::write(shared, &engine_queue, &maintenance_tasks)
        })?;
        threads
            .spawn("janitor", move |shared| maintenance::run(shared, &maintenance_task_queue))?;
        if !config.is_damaged {
            let stop = stop.clone();
            threads.spawn("reclaimer", move |shared| {
                let result = engine::reclaim::run(&shared.engine, &shared.config, &stop);
                result.unwrap_or_else(|error| shared.fail(error));
            })?;
        }
        let dir = config.dir.join(directory::ENGINE);
        threads
            .spawn("shredder", move |shared| delete_scheduler::run(&dir, &shared.space, &stop))?;
        let readers = repeat_n(("reader", read_queue), config.readers.max(1));
        for (name, queue) in readers.chain(repeat_n(("fetcher", fetch_queue), config.fetchers())) {
            threads.spawn(name, move |shared| reader::run(shared, &queue))?;
        }
        Ok((
            Disk { log_jobs, engine_jobs, reads, fetches, _shredding, _threads: threads, shared },
            recovered,
        ))
    }

    /// The name that belongs to this disk.
    pub fn node(&self) -> NodeId {
        self.shared.directory.node()
    }

    /// Queues a turn's requests. Its log writes share one sync.
    pub fn submit(&self, requests: impl IntoIterator<Item = DiskRequest>) {
        let mut writes = Vec::new();
        for request in requests {
            match request {
                DiskRequest::SaveNode { save, record } => {
                    writes.push(log::Job::SaveNode { save, record });
                }
                DiskRequest::Replica { group, replica, work } => {
                    self.route(Asker { group, replica }, work, &mut writes);
                }
            }
        }
        if !writes.is_empty() {
            self.log_jobs.push(writes);
        }
    }

    fn route(&self, asker: Asker, work: DiskOp, writes: &mut Vec<log::Job>) {
        use engine::Job;
        let job = match work {
            DiskOp::Append(append) => return writes.push(log::Job::Append(asker, append)),
            DiskOp::Load { load, query } => {
                return self.reads.push((asker, reader::Job::Load { load, query }));
            }
            DiskOp::Fetch { fetch, first, last, max_bytes } => {
                let job = reader::Job::Fetch { fetch, range: first..=last, max_bytes };
                return self.fetches.push((asker, job));
            }
            DiskOp::Checkpoint { bodies, applied } => {
                Job::Checkpoint { bodies, applied, queued_at: Instant::now() }
            }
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
            DiskOp::Install { applied } => Job::Install { applied },
            DiskOp::Drop => {
                writes.push(log::Job::Drop(asker.group));
                Job::Drop
            }
        };
        send(&self.engine_jobs, (asker, job));
    }

    /// Answers a query on the caller's thread, if that is quick and takes no I/O. Otherwise the
    /// caller submits it as a [`DiskOp::Load`].
    pub fn try_load(&self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        self.shared.engine.try_load(group, query)
    }

    /// How long the oldest unfinished checkpoint has waited.
    pub fn engine_lag(&self) -> Duration {
        let queued_at = *self.shared.checkpoint_queued_at.lock().expect("not poisoned");
        queued_at.map_or(Duration::ZERO, |queued_at| queued_at.elapsed())
    }

    /// Why no evidence is kept for this disk, if none is. Every start must then ask the other nodes.
    pub fn evidence_error(&self) -> Option<&std::io::Error> {
        self.shared.evidence.as_ref().err()
    }

    /// Makes the machine forget this disk, which is old, or will not be used again.
    pub fn discard_evidence(&self) -> std::io::Result<()> {
        self.shared.evidence.as_ref().map_or(Ok(()), EvidenceFile::remove)
    }

    /// What placement needs to know. The log's budget counts as used, since it soon will be.
    pub fn space_usage(&self) -> DiskUsage {
        let Shared { config, log, engine, space, .. } = &*self.shared;
        let room = space.room().saturating_sub(config.log_budget.saturating_sub(log.size()));
        let sizes = engine.shard_sizes().into_iter().map(|(shard, size)| (shard, rounded(size)));
        DiskUsage { room: rounded(room), sizes: sizes.collect() }
    }

    pub fn usage(&self) -> Usage {
        let Shared { log, engine, space, directory, .. } = &*self.shared;
        Usage {
            log_bytes: log.size(),
            engine_bytes: engine.size(),
            memory_bytes: engine.memory(),
            free_bytes: space.free(),
            syncs: directory.sync_seq(),
        }
    }
}

/// Drops all but the first six binary digits, so that a small change is not news.
fn rounded(bytes: u64) -> u64 {
    let step = 1 << bytes.max(1).ilog2().saturating_sub(5).max(16);
    bytes - bytes % step
}

/// Queues work for a thread. One that has met damage has said so and gone, and its work is never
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
    }
}
