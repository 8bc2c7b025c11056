//! What all the threads of a node have in common, for one run of the node.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use tallyport_connections::ClientLoad;
use tallyport_model::disk::DiskUsage;
use tallyport_node::Input;
use tallyport_storage::{Disk, Usage};

use crate::{
    MemoryBound,
    auth::{Authenticator, RecoveryKey},
    clients::{console_requests::ConsoleRequests, spooler::SpoolSpace},
    config::Config,
    errands::Errands,
    mail::{Mail, Notice, PendingClient},
    mailbox::Mailbox,
    observe::{events::EventLog, metrics::WorkerMetrics, slowlog::SlowLog},
    peers::{AddressBook, CopyBudget, Network},
    resources::{
        activity::WorkerActivity,
        disk_forecast::DiskForecast,
        disposer::Disposer,
        memory::{self, Shares},
    },
};

/// What the meter last measured.
#[derive(Clone, Copy)]
pub struct Readings {
    pub disk: Usage,
    /// Further clients are turned away.
    pub max_clients: usize,
}

/// The state that outlives any one of the node's threads. It is rebuilt when the node restarts.
pub struct Shared {
    pub config: Config,
    pub started_at: Instant,
    pub address_book: Arc<AddressBook>,
    pub network: Network,
    pub copying: CopyBudget,
    pub disk: Disk,
    pub readings: Mutex<Readings>,
    pub clients: Arc<ClientLoad>,
    pub spool_space: Arc<SpoolSpace>,
    pub acceptor: Arc<Mailbox<Notice>>,
    pub tls_handshaker: Arc<Mailbox<Option<PendingClient>>>,
    pub authenticator: Arc<Authenticator>,
    pub recovery_key: RecoveryKey,
    pub activity: Arc<WorkerActivity>,
    pub disposer: Disposer,
    pub console_requests: Arc<ConsoleRequests>,
    pub errands: Errands,
    pub slow_log: Arc<SlowLog>,
    pub events: EventLog,
    /// What the workers' caches may hold between them just now.
    pub cache_allowance: AtomicUsize,
    /// The latest map's [`rebuild_id`](tallyport_model::placement::ShardMap::rebuild_id).
    pub rebuild_id: std::sync::atomic::AtomicU64,
    /// Each worker's mailbox.
    pub mailboxes: Vec<Arc<Mailbox<Mail>>>,
    /// What each worker last published.
    pub worker_metrics: Vec<Mutex<WorkerMetrics>>,
}

impl Shared {
    /// The core's monotonic clock, which starts with this run.
    pub fn now(&self) -> tallyport_model::Instant {
        tallyport_model::Instant(self.started_at.elapsed().as_nanos() as u64)
    }

    /// Whether the node runs replicas, and each had a leader when its worker last reported.
    pub fn knows_leaders(&self) -> bool {
        let counts = self.worker_metrics.iter().map(|metrics| {
            let metrics = metrics.lock().expect("a panic stops the node");
            (metrics.replicas, metrics.leaderless)
        });
        counts.clone().any(|(replicas, _)| replicas > 0)
            && counts.into_iter().all(|(_, leaderless)| leaderless == 0)
    }

    /// What the meter last measured. Unlike asking the disk, this never waits for it.
    pub fn readings(&self) -> Readings {
        *self.readings.lock().expect("a panic stops the node")
    }

    pub fn mailbox(&self, worker: u16) -> &Mailbox<Mail> {
        &self.mailboxes[usize::from(worker)]
    }

    /// A copy of what each worker last published.
    pub fn worker_metrics(&self) -> Vec<WorkerMetrics> {
        let copy = |metrics: &Mutex<WorkerMetrics>| {
            metrics.lock().expect("a panic stops the node").clone()
        };
        self.worker_metrics.iter().map(copy).collect()
    }

    /// Gives the workers' caches whatever memory the rest of the process leaves.
    pub fn fit_caches(&self) {
        let Some(resident) = memory::resident() else { return };
        let cached =
            self.worker_metrics().iter().map(|metrics| metrics.cached_bytes).sum::<u64>() as usize;
        // The published metrics may be from before the last cut.
        let cached = cached.min(self.cache_allowance.load(Relaxed));
        let bound = MemoryBound { shared: self.config.memory, spare: self.config.spare_memory };
        let spare = bound.usable_spare(resident);
        let shares = Shares::of(bound.shared).with_spare(spare);
        if spare < bound.spare && resident > shares.high_watermark {
            // The machine is short, so what the caches have let go must not be kept for later.
            (self.config.release_memory)();
        }
        let allowance = shares.cache_allowance(cached, resident);
        if self.cache_allowance.swap(allowance, Relaxed) != allowance {
            self.broadcast(|| Mail::CacheAllowance(allowance / self.mailboxes.len()));
        }
    }

    /// Frees what costs nothing, and cuts the caches only if that was not enough.
    pub fn relieve_memory(&self) {
        (self.config.release_memory)();
        if memory::resident()
            > Some(
                Shares::of(self.config.memory).with_spare(self.config.spare_memory).high_watermark,
            )
        {
            self.fit_caches();
        }
    }

    /// Tells the workers how the disk's space is used, unless that is as they were `last` told.
    #[expect(clippy::disallowed_methods, reason = "only the meter may call this")]
    pub fn publish_disk_usage(
        &self,
        last: &mut Option<Arc<DiskUsage>>,
        forecast: &mut DiskForecast,
    ) {
        let (usage, disk) = (self.disk.space_usage(), self.readings().disk);
        // The log grows only to its budget, which the room already allows for.
        let free = disk.free_bytes + disk.log_bytes;
        let full_in = forecast.update(self.started_at.elapsed(), free, usage.room);
        let usage = Arc::new(DiskUsage { full_in, ..usage });
        self.spool_space.set_room(usage.room);
        if last.replace(usage.clone()).as_ref() != Some(&usage) {
            self.broadcast(|| Mail::Input(Input::DiskUsage(usage.clone())));
        }
    }

    /// Sends every worker its own copy of some mail.
    pub fn broadcast(&self, mail: impl Fn() -> Mail) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.send(mail()));
    }
}
