//! Rate limiting for Raft snapshots: `--copy-rate` in each direction, for the node as a whole.
//!
//! A copy moves one chunk for each request, so delaying the requests that a node makes bounds what
//! it receives, and delaying its answers bounds what it sends.
//!
//! Copies run that fast only while requests do not suffer. Whenever a worker that has requests is short of CPU, or finds
//! the log slow or packets lost, the rate falls by a quarter, and again for as long as that lasts. It then doubles its way back.

use std::{
    collections::BTreeMap,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyport_model::{Instant, frame::Frame, health::NodeMetrics, transport::Handling};

/// What would have to wait longer is dropped, and its copy asks again.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// The bytes a second that copies get however busy the node is, since a repair cannot wait for ever.
const GENTLE_RATE: u64 = 64 << 20;
/// The rate doubles in this time without strain. Each worker reports a few times in that time.
const DOUBLING_TIME: Duration = Duration::from_millis(500);
/// It falls at most this often, however many workers report one strain.
const FALL_INTERVAL: Duration = Duration::from_millis(100);
/// A trade waits for two syncs and several turns, and has 25 ms. So a wait this long for either is a strain.
const LONG_WAIT: Duration = Duration::from_millis(8);
/// So is this share of packets sent again, in millionths. A fast copy loses a few on any network.
const LOSSY: u32 = 2000;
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
    /// When the rate last fell, and to what.
    fall: Mutex<(Instant, u64)>,
}

impl CopyBudget {
    pub fn new(bytes_per_second: u64, chunk_bytes: usize) -> CopyBudget {
        let ((receiving, sending), fall) =
            (Default::default(), (Instant(0), bytes_per_second).into());
        CopyBudget { bytes_per_second, chunk_bytes, receiving, sending, fall }
    }

    /// Takes what a worker has measured of itself.
    pub fn note_metrics(&self, metrics: NodeMetrics, now: Instant) {
        let waits = [metrics.paused, metrics.working].into_iter().chain(metrics.sync);
        let is_strained = metrics.saturated
            || metrics.retransmitted.is_some_and(|share| share >= LOSSY)
            || waits.max().is_some_and(|wait| wait.get() >= LONG_WAIT);
        if is_strained && (metrics.serving || metrics.log_rate >= ACTIVE_LOG_RATE) {
            let (rate, mut fall) =
                (self.rate(now), self.fall.lock().expect("a panic stops the node"));
            if now - fall.0 >= FALL_INTERVAL {
                *fall = (now, GENTLE_RATE.max(rate / 4 * 3));
            }
        }
    }

    fn rate(&self, now: Instant) -> u64 {
        let (at, rate) = *self.fall.lock().expect("a panic stops the node");
        // It stays where it is until the workers have had time to report again.
        let doublings = ((now - at).div_duration_f64(DOUBLING_TIME) - 0.5).clamp(0.0, 16.0);
        ((rate as f64 * doublings.exp2()) as u64).min(self.bytes_per_second)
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
        let strain = |steps| {
            let now = now + FALL_INTERVAL * steps;
            (0..3).for_each(|_worker| {
                budget.note_metrics(NodeMetrics { serving: true, ..slow_log }, now)
            });
            budget.rate(now) >> 20
        };
        assert_eq!(
            Vec::from_iter((0..11).map(strain)),
            [768, 576, 432, 324, 243, 182, 136, 102, 76, 64, 64]
        );
        let calm = now + FALL_INTERVAL * 10 + DOUBLING_TIME / 2;
        let rates = [0, 1, 2, 4, 100].map(|steps| budget.rate(calm + DOUBLING_TIME * steps) >> 20);
        assert_eq!(rates, [64, 128, 256, 1024, 1024]);
    }
}
