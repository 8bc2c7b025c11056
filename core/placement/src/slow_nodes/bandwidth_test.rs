//! How much padding a test of bandwidth carries, and how long the next one must wait.
//!
//! Congestion makes neighbours suspect each other, so tests must not cause it. They begin small, as
//! TCP does, and grow only while half of the neighbours answer them promptly. If those are late too,
//! the network itself is full, and it is left alone for much longer than the test held it up.

use std::time::Duration;

use bytes::Bytes;
use tallyport_model::Instant;

use crate::limits::bandwidth_test::{FIRST_DIVISOR, GROWTH, PAUSE_FACTOR};

pub struct BandwidthTest {
    max_bytes: usize,
    bytes: usize,
    /// The last test was one step towards a larger one, which follows at once.
    is_growing: bool,
    paused_until: Instant,
}

impl BandwidthTest {
    pub fn new(max_bytes: usize) -> BandwidthTest {
        let bytes = max_bytes.div_ceil(FIRST_DIVISOR);
        BandwidthTest { max_bytes, bytes, is_growing: false, paused_until: Instant(0) }
    }

    /// The padding of the current test, or of the next.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// So many meaningless bytes, but no more than the largest test has.
    pub fn padding(&self, bytes: usize) -> Bytes {
        vec![0; bytes.min(self.max_bytes)].into()
    }

    /// Ends a test. `delays` says for each neighbour by how much its answer was late.
    pub fn end(&mut self, mut delays: Vec<Duration>, now: Instant) {
        delays.sort_unstable();
        let delay = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        if delay.is_zero() {
            self.is_growing = self.bytes < self.max_bytes;
            self.bytes = (self.bytes * GROWTH).min(self.max_bytes);
        } else {
            self.start_over();
            self.paused_until = now + delay * PAUSE_FACTOR;
        }
    }

    /// Forgets what the network has carried, which may no longer be true by the next test.
    pub fn start_over(&mut self) {
        (self.bytes, self.is_growing) = (self.max_bytes.div_ceil(FIRST_DIVISOR), false);
    }

    /// Whether the next period is a test, given whether some neighbour `is_due` for one.
    pub fn begins(&self, is_due: bool, now: Instant) -> bool {
        self.is_growing || is_due && now >= self.paused_until
    }
}
