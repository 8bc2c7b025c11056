//! How long a worker's inputs wait, which it reports on every message to a coordinator.
//!
//! A turn takes in all that has arrived, so an input that comes during a turn waits for the next.
//! The delay is therefore the length of the recent turns, averaged over time, with idle time as zero.
//!
//! A long turn is no overload on a worker that has time to spare. It comes from a burst, or from a
//! host that took the core away, and less work would not prevent it. So the delay counts in full only
//! while the worker is never idle, and falls with the square of its utilization.

use std::time::Duration;

use tallyport_model::{Instant, Pressure};

/// A turn with fewer inputs than this counts for less. If it was long, it was so because of one large
/// request or a pause of the process, and not because of a queue.
const CROWDED_TURN: u32 = 32;
/// The delay is averaged over about this many targets, and the utilization over as many times that.
const MEMORY: u32 = 4;

pub(crate) struct PressureMeter {
    target: Duration,
    averages: Averages,
    inputs: u32,
    last_turn_ended: Instant,
}

#[derive(Clone, Copy, Default)]
struct Averages {
    /// In multiples of the target.
    delay: f32,
    /// The share of the time that went on turns.
    utilization: f32,
}

impl PressureMeter {
    pub fn new(target: Duration) -> PressureMeter {
        let (averages, last_turn_ended) = Default::default();
        PressureMeter { target, averages, inputs: 0, last_turn_ended }
    }

    /// The pressure during a turn that began at `now`.
    pub fn pressure(&self, now: Instant) -> Pressure {
        let Averages { delay, utilization } = self.after_idling_until(now);
        Pressure((100.0 * delay * utilization * utilization) as u16)
    }

    pub fn note_input(&mut self) {
        self.inputs += 1;
    }

    pub fn end_turn(&mut self, began: Instant, ended: Instant) {
        let length = ended - began;
        let most = std::mem::take(&mut self.inputs) as f32 / CROWDED_TURN as f32;
        let turn =
            Averages { delay: length.div_duration_f32(self.target).min(most), utilization: 1.0 };
        // No one turn outweighs all those before it, since it may have been long by accident.
        let weight = length.min(self.target * MEMORY);
        self.averages = self.blend(self.after_idling_until(began), turn, weight);
        self.last_turn_ended = ended;
    }

    fn after_idling_until(&self, now: Instant) -> Averages {
        self.blend(self.averages, Averages::default(), now - self.last_turn_ended)
    }

    /// The averages, once `sample` has held for the time `length`.
    fn blend(&self, averages: Averages, sample: Averages, length: Duration) -> Averages {
        let weight = |targets: u32| length.div_duration_f32(length + self.target * targets);
        // The floor keeps them clear of subnormal numbers, which are slow.
        let mix = |old: f32, new: f32, weight: f32| (old + (new - old) * weight).max(f32::EPSILON);
        Averages {
            delay: mix(averages.delay, sample.delay, weight(MEMORY)),
            utilization: mix(averages.utilization, sample.utilization, weight(MEMORY * MEMORY)),
        }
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
        assert!((195..=200).contains(&pressure_after(&[(20, 0); 100], 100)));
        assert!(pressure_after(&[(1, 0); 200], 100) <= 10);
        assert!(pressure_after(&[(500, 0)], 8) <= 50);
        assert!(pressure_after(&[(20, 100); 20], 100) <= 15);
    }

    #[test]
    fn a_worker_that_loses_its_core_now_and_then_is_under_little_pressure() {
        let turns = [vec![(1, 1); 100], vec![(50, 0)]].concat();
        assert!(pressure_after(&turns.repeat(5), 1000) <= 100);
    }
}
