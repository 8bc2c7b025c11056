//! How long a worker's inputs wait, which it reports on every message to a coordinator.
//!
//! A turn takes in all that has arrived, so an input that comes during a turn waits for the next.
//! The delay is therefore the length of the recent turns, averaged over time, with idle time as zero.

use std::time::Duration;

use tallyport_model::{Instant, Pressure};

/// A turn with fewer inputs than this counts for less. If it was long, it was so because of one large
/// request or a pause of the process, and not because of a queue.
const CROWDED_TURN: u32 = 32;

pub(crate) struct PressureMeter {
    target: Duration,
    delay: Duration,
    inputs: u32,
    last_turn_ended: Instant,
}

impl PressureMeter {
    pub fn new(target: Duration) -> PressureMeter {
        PressureMeter { target, delay: Duration::ZERO, inputs: 0, last_turn_ended: Instant(0) }
    }

    /// The pressure during a turn that began at `now`.
    pub fn pressure(&self, now: Instant) -> Pressure {
        Pressure::of(
            self.blend(self.delay, Duration::ZERO, now - self.last_turn_ended),
            self.target,
        )
    }

    pub fn note_input(&mut self) {
        self.inputs += 1;
    }

    pub fn end_turn(&mut self, began: Instant, ended: Instant) {
        let before = self.blend(self.delay, Duration::ZERO, began - self.last_turn_ended);
        let length = ended - began;
        let most = self.target * std::mem::take(&mut self.inputs) / CROWDED_TURN;
        self.delay = self.blend(before, length.min(most), length);
        self.last_turn_ended = ended;
    }

    /// The average, once `sample` has held for the time `weight`. It forgets in about one target.
    fn blend(&self, average: Duration, sample: Duration, weight: Duration) -> Duration {
        let (old, new) = (self.target.as_nanos().max(1) as f32, weight.as_nanos() as f32);
        let sum = average.as_nanos() as f32 * old + sample.as_nanos() as f32 * new;
        Duration::from_nanos((sum / (old + new)) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pressure_after(turns: &[(u64, u64)], inputs: u32) -> u16 {
        let (mut meter, mut now) = (PressureMeter::new(Duration::from_millis(10)), Instant(0));
        for &(length, gap) in turns {
            (0..inputs).for_each(|_| meter.note_input());
            meter.end_turn(now, now + Duration::from_millis(length));
            now = now + Duration::from_millis(length + gap);
        }
        meter.pressure(now).0
    }

    #[test]
    fn only_long_turns_that_are_crowded_and_recent_are_pressure() {
        assert!((195..=200).contains(&pressure_after(&[(20, 0); 20], 100)));
        assert!(pressure_after(&[(1, 0); 200], 100) <= 10);
        assert!(pressure_after(&[(500, 0)], 8) <= 50);
        assert!(pressure_after(&[(20, 100); 20], 100) <= 15);
    }
}
