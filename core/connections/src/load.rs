//! What the workers of one node know of each other's clients.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::Receiver,
    },
};

use tallyport_redis::RefusalMarks;

use crate::{
    clients::{balance::WorkTotals, moves::Moves},
    inbox::{Inbox, Notice},
    spool::{Job, Spooler},
    subscriptions::Subscriptions,
    usage::Usage,
    waiters::Waiters,
};

/// What all of a node's clients hold between them.
pub struct ClientLoad {
    /// For each worker. The acceptor counts a connection in, and its worker counts it out.
    pub connections: Vec<AtomicUsize>,
    /// The memory that the connections hold.
    pub buffered: AtomicUsize,
    /// How many of them have a blocking pop that is waiting.
    pub blocked: AtomicUsize,
    /// How many connections there have ever been.
    pub accepted: AtomicU64,
    /// How many more have been turned away.
    pub rejected: AtomicU64,
    /// How many times one has moved to another worker.
    pub moved: AtomicU64,
    /// How many subscribers have been closed because they could not be given every message.
    pub subscribers_closed: AtomicU64,
    pub(crate) subscriptions: Mutex<Subscriptions>,
    /// What the messages that have yet to be given to subscribers will add to their output.
    pub(crate) undelivered: AtomicUsize,
    pub(crate) max_buffered: usize,
    pub(crate) has_large_page: AtomicBool,
    pub(crate) spooler: Spooler,
    pub(crate) refusal_marks: Arc<RefusalMarks>,
    pub(crate) waiters: Mutex<Waiters>,
    pub(crate) inboxes: Vec<Inbox>,
    pub(crate) work: Vec<WorkTotals>,
    pub(crate) moves: Mutex<Moves>,
    pub(crate) usage: Mutex<BTreeMap<String, Usage>>,
    wake: Box<dyn Fn(u16) + Send + Sync>,
    is_cut_off: AtomicBool,
}

impl ClientLoad {
    /// `max_buffered` is the clients' budget of memory. The caller must do the jobs of their spools.
    pub fn new(workers: u16, max_buffered: usize) -> (ClientLoad, Receiver<Job>) {
        let connections = (0..workers).map(|_| AtomicUsize::new(0)).collect();
        let ((buffered, has_large_page, is_cut_off), (spooler, jobs)) =
            (Default::default(), Spooler::new());
        (
            ClientLoad {
                connections,
                buffered,
                blocked: AtomicUsize::new(0),
                accepted: AtomicU64::new(0),
                rejected: AtomicU64::new(0),
                moved: AtomicU64::new(0),
                subscribers_closed: AtomicU64::new(0),
                subscriptions: Mutex::default(),
                undelivered: AtomicUsize::new(0),
                max_buffered,
                has_large_page,
                spooler,
                refusal_marks: Arc::new(RefusalMarks::new(workers)),
                waiters: Mutex::default(),
                inboxes: (0..workers).map(|_| Inbox::default()).collect(),
                work: (0..workers).map(|_| WorkTotals::default()).collect(),
                moves: Mutex::default(),
                usage: Mutex::default(),
                wake: Box::new(drop),
                is_cut_off,
            },
            jobs,
        )
    }

    /// Says how to make a worker take a turn, when another has left something for its table.
    pub fn waking(self, wake: impl Fn(u16) + Send + Sync + 'static) -> ClientLoad {
        ClientLoad { wake: Box::new(wake), ..self }
    }

    pub(crate) fn notify(&self, worker: u16, notice: Notice) {
        if self.inboxes[usize::from(worker)].push(notice) {
            (self.wake)(worker);
        }
    }

    /// Whether the node can reach no shard, and so takes no cluster-mode clients.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    /// Takes what worker 0 has found.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        if self.is_cut_off() != is_cut_off {
            self.is_cut_off.store(is_cut_off, Relaxed);
        }
    }

    /// How many commands have been taken up.
    pub fn commands(&self) -> u64 {
        self.work.iter().map(|totals| totals.commands.load(Relaxed)).sum()
    }

    /// How many connections the node has.
    pub fn total_connections(&self) -> usize {
        self.connections.iter().map(|count| count.load(Relaxed)).sum()
    }
}
