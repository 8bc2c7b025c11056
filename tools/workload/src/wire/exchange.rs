//! Lets a generator's threads share one connection to each node, as one client process does.
//!
//! If every thread wrote to every node of a large cluster, nearly every request and every reply
//! would be a packet of its own. So each node belongs to one thread, and a request for that node is
//! passed to that thread, which sends it and judges its reply.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use super::Request;

struct Shared<T> {
    inboxes: Vec<Mutex<Vec<Request<T>>>>,
    /// The threads that have work, and the requests in the inboxes. At zero the run is over.
    unfinished: AtomicUsize,
    /// A thread has stopped, so nobody may wait for it.
    has_lost_a_thread: AtomicBool,
}

/// One thread's end of the exchange.
pub struct Exchange<T> {
    shared: Arc<Shared<T>>,
    index: usize,
    outboxes: Vec<Vec<Request<T>>>,
    /// Whether this thread is counted in [`Shared::unfinished`].
    has_work: bool,
}

impl<T> Exchange<T> {
    /// One end for each of `threads`.
    pub fn among(threads: usize) -> impl Iterator<Item = Exchange<T>> {
        let shared = Arc::new(Shared {
            inboxes: (0..threads).map(|_| Mutex::default()).collect(),
            unfinished: AtomicUsize::new(threads),
            has_lost_a_thread: AtomicBool::new(false),
        });
        (0..threads).map(move |index| Exchange {
            shared: shared.clone(),
            index,
            outboxes: (0..threads).map(|_| Vec::new()).collect(),
            has_work: true,
        })
    }

    pub fn owns(&self, host: usize) -> bool {
        host % self.outboxes.len() == self.index
    }

    /// Queues a request for the thread that owns `host`.
    pub fn pass(&mut self, request: Request<T>, host: usize) {
        let owner = host % self.outboxes.len();
        self.outboxes[owner].push(request);
    }

    /// Delivers what has been passed to other threads.
    pub fn flush(&mut self) {
        for (outbox, inbox) in self.outboxes.iter_mut().zip(&self.shared.inboxes) {
            if !outbox.is_empty() {
                self.shared.unfinished.fetch_add(outbox.len(), SeqCst);
                inbox.lock().expect("no holder panics").append(outbox);
            }
        }
    }

    /// Takes what other threads have passed to this one.
    pub fn collect(&mut self) -> Vec<Request<T>> {
        let requests =
            std::mem::take(&mut *self.shared.inboxes[self.index].lock().expect("no holder panics"));
        if !requests.is_empty() {
            let was_counted = std::mem::replace(&mut self.has_work, true);
            self.shared.unfinished.fetch_sub(requests.len() - usize::from(!was_counted), SeqCst);
        }
        requests
    }

    /// Notes that this thread has nothing left to do, and says whether that is true of them all.
    pub fn finish(&mut self) -> bool {
        self.flush();
        if std::mem::take(&mut self.has_work) {
            self.shared.unfinished.fetch_sub(1, SeqCst);
        }
        self.shared.unfinished.load(SeqCst) == 0 || self.shared.has_lost_a_thread.load(SeqCst)
    }
}

impl<T> Drop for Exchange<T> {
    fn drop(&mut self) {
        self.shared.has_lost_a_thread.store(true, SeqCst);
    }
}
