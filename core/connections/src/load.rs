//! What the workers of one node know of each other's clients.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    mpsc::Receiver,
};

use tallyport_redis::RefusalMarks;

use crate::spool::{Job, Spooler};

/// What all of a node's clients hold between them.
pub struct ClientLoad {
    /// For each worker. The acceptor counts a connection in, and its worker counts it out.
    pub connections: Vec<AtomicUsize>,
    /// The memory that the connections hold.
    pub buffered: AtomicUsize,
    /// How many of them have a blocking pop that is waiting.
    pub blocked: AtomicUsize,
    pub(crate) max_buffered: usize,
    pub(crate) has_large_page: AtomicBool,
    pub(crate) spooler: Spooler,
    pub(crate) refusal_marks: Arc<RefusalMarks>,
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
                max_buffered,
                has_large_page,
                spooler,
                refusal_marks: Arc::new(RefusalMarks::new(workers)),
                is_cut_off,
            },
            jobs,
        )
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

    /// How many connections the node has.
    pub fn total_connections(&self) -> usize {
        self.connections.iter().map(|count| count.load(Relaxed)).sum()
    }
}
