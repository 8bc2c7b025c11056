//! The requests that wait for one limiter, oldest first.

use std::collections::BTreeSet;

use tallyport_model::Instant;

use crate::Tuning;

/// In a queue no longer than this, a request may wait until its deadline.
pub const SHORT_QUEUE: usize = 8;

/// A request that is waiting. They sort by arrival.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueuedRequest {
    /// When it first had to wait for admission.
    pub arrived: Instant,
    pub serial: u64,
    /// Its place among the coordinator's calls.
    pub call: usize,
    pub cost: usize,
    /// An ordered pipeline is slowed down by its waits, so its requests are no sign of overload.
    pub is_pipelined: bool,
}

#[derive(Default)]
pub struct AdmissionQueue {
    pub requests: BTreeSet<QueuedRequest>,
    /// How many of them are not from ordered pipelines.
    pub independent: usize,
    /// How many of those count towards an overload. This rises only when the queue is served.
    pub counted: usize,
    /// When the resource last completed a request, and when the queue last ceased to be empty.
    pub last_served: Instant,
    pub formed: Instant,
    /// When its last stall ended.
    pub moving_since: Instant,
}

impl AdmissionQueue {
    /// Whether its clients are about to resend, as they do after a second, which would double the work.
    ///
    /// A queue that has only just begun to move gets its chance to drain, and so does one that nobody
    /// is joining: no copies are coming, and its refusals would make room for no one.
    pub fn is_stale(&self, tuning: &Tuning, now: Instant) -> bool {
        self.independent > SHORT_QUEUE
            && self.requests.first().is_some_and(|it| now - it.arrived >= tuning.queue_timeout)
            // mutant: burst_is_waited_out
            && self.requests.last().is_some_and(|it| now - it.arrived < tuning.ping_delay)
            && now - self.last_served < tuning.resend_timeout
            && now - self.moving_since >= tuning.queue_timeout
    }

    /// The requests that arrived at this time or later, oldest first.
    pub fn waiting_since(&self, arrived: Instant) -> impl Iterator<Item = &QueuedRequest> {
        self.requests
            .range(QueuedRequest { arrived, serial: 0, call: 0, cost: 0, is_pipelined: false }..)
    }
}
