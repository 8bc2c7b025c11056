//! The one estimate of a link's round trip, and the times and the window that follow from it.

use std::time::Duration;

use tallyport_model::Instant;

use crate::limits::{
    CHANGE_SPAN, DOUBT, FIRST_ROUND_TRIP, LONGEST_RIDE_WAIT, SILENCE, WINDOW_BYTES, WINDOW_DELAY,
};

/// It includes the time that a packet waits to be read, and not the time that its answer is held.
/// So a peer that is short of a processor has a long one, and a peer with little to say does not.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RoundTrip {
    usual: Duration,
    latest: Duration,
    deviation: Duration,
    /// The least of the last period and of this one. Both are the greatest duration until it is timed.
    least: [Duration; 2],
    /// A recent sample, when it was taken, and by how much it differed from the one that was kept before.
    reference: (Duration, Instant, Duration),
    window: usize,
}

impl RoundTrip {
    pub const UNKNOWN: RoundTrip = RoundTrip {
        usual: FIRST_ROUND_TRIP,
        latest: FIRST_ROUND_TRIP,
        deviation: Duration::ZERO,
        least: [Duration::MAX; 2],
        reference: (Duration::ZERO, Instant(0), Duration::ZERO),
        window: WINDOW_BYTES.0,
    };

    /// Takes the time of an answer to so many bytes, out of so many that were unanswered.
    pub fn learn(&mut self, sample: Duration, answered: usize, in_flight: usize, now: Instant) {
        let usual = if self.is_timed() { self.usual } else { sample };
        self.deviation = (self.deviation * 3 + usual.abs_diff(sample)) / 4;
        (self.usual, self.latest) = ((usual * 3 + sample) / 4, sample);
        self.least[1] = self.least[1].min(sample);
        if now - self.reference.1 >= CHANGE_SPAN {
            self.reference = (sample, now, sample.abs_diff(self.reference.0));
        }
        // mutant: grid_window_shrinks
        if sample > self.distance() + WINDOW_DELAY {
            self.window = self.window.saturating_sub(answered / 2).max(WINDOW_BYTES.0);
        } else if 2 * in_flight >= self.window {
            self.window = (self.window + answered).min(WINDOW_BYTES.1);
        }
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    pub fn latest(&self) -> Duration {
        self.latest
    }

    pub fn is_timed(&self) -> bool {
        self.distance() < Duration::MAX
    }

    /// By how much it exceeds the distance, and how much it changes.
    pub fn lateness(&self) -> (Duration, Duration) {
        (self.usual.saturating_sub(self.distance()), self.reference.2)
    }

    pub fn end_period(&mut self) {
        if self.least[1] < Duration::MAX {
            self.least = [self.least[1], Duration::MAX];
        }
    }

    /// How many bytes may be unanswered before a large frame waits. What has been written cannot be
    /// overtaken, so this is what keeps a slow link quick for small frames.
    pub fn window(&self) -> usize {
        self.window
    }

    /// How long a write waits for the answer to the last, if its node allows that long.
    pub fn longest_gap(&self, pause: Duration) -> Duration {
        self.usual.saturating_sub(pause).max(self.distance().min(self.usual)) * 2
    }

    /// After this long without an answer, the peer is passed over as a relay.
    pub fn overdue_after(&self) -> Duration {
        self.timeout() + LONGEST_RIDE_WAIT
    }

    /// After this long without an answer, frames go round the link.
    pub fn doubted_after(&self) -> Duration {
        DOUBT + self.timeout()
    }

    /// The longest wait for an answer on probation. Unlike the timeout, it does not grow with each stall.
    pub fn prompt_within(&self) -> Duration {
        DOUBT + 2 * self.distance().min(self.usual)
    }

    /// After this long without an answer, the link is dead.
    pub fn dead_after(&self) -> Duration {
        SILENCE.0 + self.timeout().min(SILENCE.1)
    }

    fn distance(&self) -> Duration {
        self.least[0].min(self.least[1])
    }

    fn timeout(&self) -> Duration {
        self.usual + self.deviation * 4
    }
}

#[test]
fn a_peers_pause_does_not_lengthen_the_wait_for_its_answer_but_a_queue_does() {
    let gaps = [50, 1000, 9400].map(|micros| {
        let usual = Duration::from_micros(micros);
        let least = [Duration::from_micros(50); 2];
        let round_trip = RoundTrip { usual, least, ..RoundTrip::UNKNOWN };
        round_trip.longest_gap(Duration::from_micros(1400)).as_micros()
    });
    assert_eq!(gaps, [100, 100, 16_000]);
}
