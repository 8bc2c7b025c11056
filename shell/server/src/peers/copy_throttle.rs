//! Rate limiting for Raft snapshots: `--copy-rate` in each direction, for the node as a whole.
//!
//! A copy moves one chunk for each request, so delaying the requests that a node makes bounds what
//! it receives, and delaying its answers bounds what it sends.
//!
//! Copies run that fast only while requests do not suffer. Whenever a worker that has requests is short of
//! CPU, or finds the log slow or packets lost, the rate falls to a gentle one, and then doubles its way back.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tallyport_model::{Instant, frame::Frame, health::NodeMetrics, transport::Handling};

/// What would have to wait longer is dropped, and its copy asks again.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// The bytes a second that copies get however busy the node is, since a repair cannot wait for ever.
const GENTLE_RATE: u64 = 64 << 20;
/// The rate doubles after this long without strain. Each worker reports a few times in that time.
const DOUBLING_TIME: Duration = Duration::from_millis(500);
/// A wait this long, for the log or for the worker, is a strain.
const LONG_WAIT: Duration = Duration::from_millis(5);
/// A follower has requests if it logs this many bytes a second.
const ACTIVE_LOG_RATE: u32 = 4096;

/// The rate limiter that a node's workers share.
pub struct CopyBudget {
    bytes_per_second: u64,
    /// What a request is expected to bring.
    chunk_bytes: usize,
    /// Until when each direction is taken, in nanoseconds.
    receiving: AtomicU64,
    sending: AtomicU64,
    /// When requests last suffered, in nanoseconds.
    strained_at: AtomicU64,
}

impl CopyBudget {
    pub fn new(bytes_per_second: u64, chunk_bytes: usize) -> CopyBudget {
        let (receiving, sending, strained_at) = Default::default();
        CopyBudget { bytes_per_second, chunk_bytes, receiving, sending, strained_at }
    }

    /// Takes what a worker has measured of itself.
    pub fn note_metrics(&self, metrics: NodeMetrics, now: Instant) {
        let waits = [metrics.paused, metrics.working].into_iter().chain(metrics.sync);
        let is_strained = metrics.saturated
            || metrics.retransmitted.is_some_and(|share| share > 0)
            || waits.max().is_some_and(|wait| wait.get() >= LONG_WAIT);
        if is_strained && (metrics.serving || metrics.log_rate >= ACTIVE_LOG_RATE) {
            self.strained_at.fetch_max(now.0, Relaxed);
        }
    }

    fn rate(&self, now: Instant) -> u64 {
        let calm = now - Instant(self.strained_at.load(Relaxed));
        let doublings = (calm.as_millis() / DOUBLING_TIME.as_millis()).min(16);
        (GENTLE_RATE << doublings).min(self.bytes_per_second)
    }

    /// Reserves bandwidth for `frame`. Returns when it may leave, or `None` if it must be dropped.
    fn reserve(&self, frame: &Frame, now: Instant) -> Option<Instant> {
        let (taken, bytes) = match frame.handling() {
            it if it.contains(Handling::SNAPSHOT_FETCH) => (&self.receiving, self.chunk_bytes),
            it if it.contains(Handling::SNAPSHOT_CHUNK) => (&self.sending, frame.size()),
            _ => return Some(now),
        };
        let length = bytes as u64 * 1_000_000_000 / self.rate(now);
        let extend = |until| (Instant(until) - now <= MAX_DELAY).then(|| until.max(now.0) + length);
        taken.fetch_update(Relaxed, Relaxed, extend).ok().map(Instant)
    }
}

/// One worker's frames that wait for their share of the budget.
#[derive(Default)]
pub struct CopyThrottle {
    waiting: BTreeMap<(Instant, u64), Frame>,
    serial: u64,
}

impl CopyThrottle {
    /// Gives the frame back if it may leave now.
    pub fn admit(&mut self, frame: Frame, budget: &CopyBudget, now: Instant) -> Option<Frame> {
        let due = budget.reserve(&frame, now)?;
        if due <= now {
            return Some(frame);
        }
        self.serial += 1;
        self.waiting.insert((due, self.serial), frame);
        None
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Frame> {
        Some(self.waiting.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.keys().next().map(|&(due, _)| due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_slow_down_only_while_requests_suffer() {
        let (budget, now) = (CopyBudget::new(1 << 30, 100), Instant(0) + Duration::from_secs(60));
        let slow_log = NodeMetrics { sync: Some(LONG_WAIT.into()), ..NodeMetrics::default() };
        budget.note_metrics(slow_log, now);
        budget.note_metrics(NodeMetrics { serving: true, ..NodeMetrics::default() }, now);
        assert_eq!(budget.rate(now), 1 << 30);
        budget.note_metrics(NodeMetrics { serving: true, ..slow_log }, now);
        let rates = [0, 1, 2, 4, 100].map(|steps| budget.rate(now + DOUBLING_TIME * steps) >> 20);
        assert_eq!(rates, [64, 128, 256, 1024, 1024]);
    }
}
