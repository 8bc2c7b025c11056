//! When a leader begins another log entry, or another ReadIndex round, while earlier ones are out.
//!
//! Each has a fixed cost, so a leader that keeps few in flight gathers more into each. But new work
//! then waits for a share of a round trip, which between machines is long. So beyond the first few,
//! another may begin once the last has been out for a while. Raft's tuning sets the most.

use tallyport_model::Instant;

use crate::limits::pipelining::{SPACING, UNSPACED};

/// Spaces out one leader's entries, or its rounds.
#[derive(Default)]
pub(super) struct Pipelining {
    last_began: Instant,
}

impl Pipelining {
    /// A refusal needs no timer, since the question is asked again when one of those in flight ends.
    pub fn may_begin(&self, in_flight: u64, now: Instant) -> bool {
        in_flight < UNSPACED || now - self.last_began >= SPACING
    }

    pub fn note_begun(&mut self, now: Instant) {
        self.last_began = now;
    }
}
