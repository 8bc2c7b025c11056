//! A bound on the reports of dead links, which a full network would otherwise keep calling for.
//!
//! Unlike a token bucket, it charges each report by its length.

use std::time::Duration;

use tallyport_model::Instant;

#[derive(Clone, Copy)]
pub(crate) struct Debt {
    /// So much may be owed with no wait, and no wait is longer than the second figure.
    bounds: (Duration, Duration),
    paid_at: Instant,
}

impl Debt {
    pub const fn new(free: Duration, longest_wait: Duration) -> Debt {
        Debt { bounds: (free, longest_wait), paid_at: Instant(0) }
    }

    pub fn charge(&mut self, cost: Duration, now: Instant) {
        self.paid_at = (self.paid_at.max(now) + cost).min(now + self.bounds.0 + self.bounds.1);
    }

    pub fn must_wait(&self, now: Instant) -> bool {
        self.paid_at > now + self.bounds.0
    }
}
