//! Requests that wait for a state of the whole shard.

use tallyport_model::Instant;

use crate::{limits::polled::POLL_INTERVAL, mvcc::cache::BlockedRequest};

/// The few requests that wait for a state of the whole shard. No one event ends such a wait, so they
/// are simply tried again.
#[derive(Default)]
pub struct Polled {
    requests: Vec<BlockedRequest>,
    due: Instant,
}

impl Polled {
    /// The request will be woken once.
    pub fn add(&mut self, request: BlockedRequest, now: Instant) {
        if self.requests.is_empty() {
            self.due = now + POLL_INTERVAL;
        }
        self.requests.push(request);
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.requests.is_empty()).then_some(self.due)
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<BlockedRequest> {
        if self.due <= now { std::mem::take(&mut self.requests) } else { Vec::new() }
    }
}
