//! The requests that wait for one limiter, oldest first.

use std::collections::VecDeque;

use tallyport_model::Instant;

use crate::Tuning;

/// In a queue no longer than this, a request may wait until its deadline.
pub const SHORT_QUEUE: usize = 8;
/// What an empty queue may keep of the memory that it has needed.
const MAX_SPARE_PLACES: usize = 64;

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
    /// They are in order. Nearly all come at the back, and leave at one end or the other.
    pub requests: VecDeque<QueuedRequest>,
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
    #[inline]
    pub fn insert(&mut self, request: QueuedRequest) {
        match self.requests.back().is_none_or(|last| *last < request) {
            true => self.requests.push_back(request),
            false => self.requests.insert(self.place_of(request), request),
        }
    }

    #[inline]
    pub fn remove(&mut self, request: QueuedRequest) {
        let removed = match self.requests.front() == Some(&request) {
            true => self.requests.pop_front(),
            false => self.requests.remove(self.place_of(request)),
        };
        assert_eq!(removed, Some(request), "a request left a queue that it was not in");
        if self.requests.is_empty() && self.requests.capacity() > MAX_SPARE_PLACES {
            self.requests = VecDeque::new();
        }
    }

    #[inline(never)]
    fn place_of(&self, request: QueuedRequest) -> usize {
        self.requests.partition_point(|other| *other < request)
    }

    pub fn contains(&self, request: QueuedRequest) -> bool {
        self.requests.get(self.place_of(request)) == Some(&request)
    }

    /// Whether its clients are about to resend, as they do after a second, which would double the work.
    ///
    /// A queue that has only just begun to move gets its chance to drain, and so does one that nobody
    /// is joining: no copies are coming, and its refusals would make room for no one.
    pub fn is_stale(&self, tuning: &Tuning, now: Instant) -> bool {
        self.independent > SHORT_QUEUE
            && self.requests.front().is_some_and(|it| now - it.arrived >= tuning.queue_timeout)
            // mutant: burst_is_waited_out
            && self.requests.back().is_some_and(|it| now - it.arrived < tuning.ping_delay)
            && now - self.last_served < tuning.resend_timeout
            && now - self.moving_since >= tuning.queue_timeout
    }

    /// The requests that arrived at this time or later, oldest first.
    pub fn waiting_since(&self, arrived: Instant) -> impl Iterator<Item = &QueuedRequest> {
        self.requests.range(self.requests.partition_point(|it| it.arrived < arrived)..)
    }
}
