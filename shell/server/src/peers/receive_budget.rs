//! A bound on the memory for bytes that have arrived from peers but cannot be decoded yet.
//!
//! A bound for each link would not be enough, since anyone who reaches the peer port can open more
//! links. So all of a node's links draw on the same budgets. One more of them bounds the huge pages of
//! history that wait to be [sent](super::send_queue).

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tallyport_model::rows::MAX_ENTRY_BYTES;

use crate::resources::memory::Shares;

/// The largest message always fits, however little memory the node has.
const MIN_BYTES: usize = MAX_ENTRY_BYTES + (16 << 20);
/// Each budget is this fraction of the node's memory, if that is more.
const MEMORY_DIVISOR: usize = 4;

/// A number of bytes that the links of all workers share.
#[derive(Clone)]
pub struct ReceiveBudget {
    limit: usize,
    used: Arc<AtomicUsize>,
}

/// One link's part of a budget. Dropping it gives the bytes back.
pub struct Reservation {
    budget: ReceiveBudget,
    bytes: usize,
}

impl ReceiveBudget {
    pub fn for_node_with(memory: usize) -> ReceiveBudget {
        ReceiveBudget { limit: MIN_BYTES.max(memory / MEMORY_DIVISOR), used: Arc::default() }
    }

    /// The budget for pages of history is as large as the clients' share of memory.
    pub fn for_pages(memory: usize) -> ReceiveBudget {
        ReceiveBudget { limit: Shares::of(memory).clients, used: Arc::default() }
    }

    /// Reserves so many bytes if there is room. More than the whole budget needs only all of it.
    pub fn reserve(&self, bytes: usize) -> Option<Reservation> {
        let mut reservation = self.empty_reservation();
        reservation.resize(bytes.min(self.limit)).then_some(reservation)
    }

    pub fn empty_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), bytes: 0 }
    }

    #[cfg(test)]
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }
}

impl Reservation {
    /// Makes this a reservation of `bytes`, and says whether it could. Shrinking always succeeds.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let ReceiveBudget { limit, used } = &self.budget;
        let fit = |total: usize| Some(total - self.bytes + bytes).filter(|total| total <= limit);
        let fits = bytes == self.bytes || used.fetch_update(Relaxed, Relaxed, fit).is_ok();
        if fits {
            self.bytes = bytes;
        }
        fits
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Puts the fragments of a link's large messages together.
///
/// A message that does not fit in the budget is dropped, as a full queue would drop it, and its
/// sender tries again. Its bytes are freed at once, so of several that compete, one always arrives.
pub struct Reassembly {
    /// The message so far, or `None` while the rest of a dropped one goes by.
    message: Option<Vec<u8>>,
    reservation: Reservation,
}

impl Reassembly {
    pub fn new(budget: &ReceiveBudget) -> Reassembly {
        Reassembly { message: Some(Vec::new()), reservation: budget.empty_reservation() }
    }

    pub fn push(&mut self, fragment: &[u8]) {
        let Some(message) = &mut self.message else { return };
        if self.reservation.resize(message.len() + fragment.len()) {
            message.extend_from_slice(fragment);
        } else {
            tracing::debug!(bytes = message.len(), "dropped a peer's message for want of memory");
            self.message = None;
            self.reservation.resize(0);
        }
    }

    /// Ends the message, and returns it unless it was dropped.
    pub fn finish(&mut self) -> Option<Vec<u8>> {
        self.reservation.resize(0);
        self.message.replace(Vec::new())
    }
}
