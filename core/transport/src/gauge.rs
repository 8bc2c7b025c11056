//! What a link is worth as a relay, in a form that is cheap to compare for every frame.

use tallyport_model::Instant;

use crate::{echo::Pace, limits::LONGEST_GAP};

/// A link's state when it was last read or written. Durations are in nanoseconds.
#[derive(Clone, Copy)]
pub(crate) struct Gauge {
    pub round_trip: u64,
    /// Since when an answer has been awaited, and from when that counts against the link.
    pub silent_since: Instant,
    pub overdue_at: Instant,
    /// It is in the past for a link that is not trusted.
    pub doubted_at: Instant,
    /// When a further frame would be written.
    pub free_at: Instant,
    pub is_weak: bool,
}

impl Gauge {
    /// How far the peer is behind. A long round trip counts only beyond twice the usual, since zones differ.
    #[inline]
    pub fn lateness(&self, pace: &Pace, now: Instant) -> u64 {
        let mut lateness = 0;
        // mutant: grid_passes_slow_relays
        lateness += self.round_trip.saturating_sub(2 * pace.usual_nanos);
        // mutant: grid_passes_silent_relays
        if now > self.overdue_at {
            lateness += now.0 - self.silent_since.0;
        }
        lateness
    }

    /// Whether it is so far behind that a further hop would be quicker.
    #[inline]
    pub fn is_late(&self, pace: &Pace, now: Instant) -> bool {
        self.lateness(pace, now) > 2 * pace.usual_nanos + LONGEST_GAP.as_nanos() as u64
            || pace.has_doubt(self.doubted_at, now)
    }

    /// How much later a frame would get through than on a prompt and idle link.
    #[inline]
    pub fn delay(&self, pace: &Pace, now: Instant) -> u64 {
        self.lateness(pace, now) + self.free_at.0.saturating_sub(now.0)
    }
}
