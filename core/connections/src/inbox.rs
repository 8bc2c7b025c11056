//! How the tables of a node's workers tell each other things.

use std::sync::{
    Mutex, MutexGuard,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use tallyport_model::{Instant, request::Ticket};
use tallyport_redis::{ClientsCall, ClientsFound};

use crate::subscriptions::Delivery;

pub(crate) enum Notice {
    /// The blocking pop of the connection with this key has come to the head of a queue, or is to check its shards.
    Standing(usize),
    /// It goes round the workers, and ends at the one whose client has asked.
    Survey(Ticket, Box<ClientsCall>, ClientsFound),
    Deliver(Delivery),
    /// No further message has counted the connection that has asked this.
    Unsubscribed(Ticket),
    /// The node has missed a message that was published no later than this.
    Gap(Instant),
    /// The node has missed a message, or has had one out of order, which concerns those that have unsubscribed too.
    /// A missed one was published no later than this.
    GapForLeavers(Option<Instant>),
    /// The node has joined at this time, and has been sent nothing before.
    FirstMap(Instant),
}

/// One worker's notices. Deliveries are bounded by their bytes, and the others by the connections and the peers.
#[derive(Default)]
pub(crate) struct Inbox {
    notices: Mutex<Vec<Notice>>,
    is_flagged: AtomicBool,
}

impl Inbox {
    /// Says whether the worker must be woken.
    pub fn push(&self, notice: Notice) -> bool {
        lock(&self.notices).push(notice);
        !self.is_flagged.swap(true, SeqCst)
    }

    #[inline]
    pub fn is_flagged(&self) -> bool {
        self.is_flagged.load(SeqCst)
    }

    pub fn take(&self) -> Vec<Notice> {
        self.is_flagged.store(false, SeqCst);
        std::mem::take(&mut lock(&self.notices))
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the node")
}
