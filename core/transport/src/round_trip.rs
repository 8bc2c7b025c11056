//! The one estimate of a link's round trip, and the times and the window that follow from it.

use std::time::Duration;

use crate::limits::{
    FIRST_ROUND_TRIP, LONGEST_GAP, LONGEST_RIDE_WAIT, SILENCE, WINDOW_BYTES, WINDOW_DELAY,
};

/// It includes the time that a packet waits to be read, and not the time that its answer is held.
/// So a peer that is short of a processor has a long one, and a peer with little to say does not.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RoundTrip {
    usual: Duration,
    deviation: Duration,
    least: Option<Duration>,
    window: usize,
}

impl RoundTrip {
    pub const UNKNOWN: RoundTrip = RoundTrip {
        usual: FIRST_ROUND_TRIP,
        deviation: Duration::ZERO,
        least: None,
        window: WINDOW_BYTES.0,
    };

    /// Takes the time of an answer to so many bytes, out of so many that were unanswered.
    pub fn learn(&mut self, sample: Duration, answered: usize, in_flight: usize) {
        let usual = if self.least.is_some() { self.usual } else { sample };
        self.deviation = (self.deviation * 3 + usual.abs_diff(sample)) / 4;
        self.usual = (usual * 3 + sample) / 4;
        let least = self.least.map_or(sample, |least| least.min(sample));
        self.least = Some(least);
        // mutant: grid_window_shrinks
        if sample > least + WINDOW_DELAY {
            self.window = self.window.saturating_sub(answered / 2).max(WINDOW_BYTES.0);
        } else if 2 * in_flight >= self.window {
            self.window = (self.window + answered).min(WINDOW_BYTES.1);
        }
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    /// How many bytes may be unanswered before a large frame waits. What has been written cannot be
    /// overtaken, so this is what keeps a slow link quick for small frames.
    pub fn window(&self) -> usize {
        self.window
    }

    /// How long a write waits for the answer to the last.
    pub fn longest_gap(&self) -> Duration {
        (self.usual * 2).min(LONGEST_GAP)
    }

    /// After this long without an answer, the peer is passed over as a relay.
    pub fn overdue_after(&self) -> Duration {
        self.timeout() + LONGEST_RIDE_WAIT
    }

    /// After this long without an answer, the link is dead.
    pub fn dead_after(&self) -> Duration {
        SILENCE.0 + self.timeout().min(SILENCE.1)
    }

    fn timeout(&self) -> Duration {
        self.usual + self.deviation * 4
    }
}
