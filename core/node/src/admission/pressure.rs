//! How long a worker's inputs wait, which it reports on every message to a coordinator.
//!
//! A turn takes in all that has arrived, so an input that comes during a turn waits for the next.
//! The delay is therefore the length of the recent turns, averaged over time, with idle time as zero.
//!
//! A long turn is no overload on a worker that has time to spare. It comes from a burst, or from a
//! host that took the core away, and less work would not prevent it. So the delay counts in full only
//! while the worker is always computing, and falls with the square of its utilization.
//!
//! But a worker that never rests is full, even if it seldom has a core. Its queue would otherwise grow until
//! it held every coordinator's permits. So a far longer wait than the target counts with no such allowance.

use std::time::Duration;

use tallyport_model::{Instant, Pressure};

use crate::limits::pressure::{
    CROWDED_TURN, LARGE_CLUSTER, LONGEST_UNIT, LONGEST_WAIT, MEMORY, MIN_CPU_SHARE, SMALL_CLUSTER,
};

/// How many times as large as a small cluster so many nodes are.
pub(crate) fn cluster_scale(nodes: usize) -> f32 {
    nodes.clamp(SMALL_CLUSTER, LARGE_CLUSTER) as f32 / SMALL_CLUSTER as f32
}

pub(crate) struct PressureMeter {
    target: Duration,
    averages: Averages,
    inputs: u32,
    last_turn_ended: Instant,
    /// The longest of the recent crowded turns, and when it ended.
    longest_turn: (Duration, Instant),
    /// The thread's processor time when that was last read, and the length of the turns since.
    cpu_time: Duration,
    turn_time: Duration,
    /// The share of its turns' time for which the thread really had a core.
    cpu_share: f32,
    /// The same since the last reading alone, and with no floor.
    latest_cpu_share: f32,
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
        let (averages, last_turn_ended, cpu_time, turn_time) = Default::default();
        PressureMeter {
            target,
            averages,
            inputs: 0,
            last_turn_ended,
            longest_turn: Default::default(),
            cpu_time,
            turn_time,
            cpu_share: 1.0,
            latest_cpu_share: 1.0,
        }
    }

    pub fn set_target(&mut self, target: Duration) {
        self.target = target;
    }

    /// The pressure during a turn that began at `now`.
    pub fn pressure(&self, now: Instant) -> Pressure {
        let Averages { delay, utilization } = self.after_idling_until(now);
        let utilization = utilization * self.cpu_share;
        Pressure((100.0 * delay * utilization * utilization) as u16)
    }

    /// The least that it may report, whatever has made its turns long. Its oldest message has waited for `backlog`.
    pub fn least_pressure(&self, backlog: Duration, now: Instant) -> Pressure {
        let Averages { delay, utilization } = self.after_idling_until(now);
        let turns = self.target.as_secs_f32() * delay * utilization * utilization;
        let longest = LONGEST_WAIT.max(2 * self.target).as_secs_f32();
        // mutant: starved_worker_is_pressed
        Pressure((100.0 * (turns + backlog.as_secs_f32()) / longest) as u16)
    }

    /// The share of its time that the worker has lately spent in turns, with or without a core.
    pub fn busy_share(&self) -> f32 {
        self.averages.utilization
    }

    /// The share of its time for which the worker has lately been computing.
    pub fn utilization(&self) -> f32 {
        self.averages.utilization * self.latest_cpu_share
    }

    /// How much of a round trip this worker's own turns explain. Work that comes in convoys is little
    /// pressure, since the worker rests between them, but each of its messages meets a long turn.
    #[cfg(test)]
    fn delay(&self, now: Instant) -> Duration {
        let computing = self.longest_turn(now).mul_f32(self.latest_cpu_share / 2.0);
        self.target.mul_f32(self.pressure(now).ratio()).max(computing)
    }

    fn longest_turn(&self, now: Instant) -> Duration {
        let (length, ended) = self.longest_turn;
        if now - ended < length * MEMORY { length } else { Duration::ZERO }
    }

    /// Takes the processor time that the thread has used so far, a few times a second.
    pub fn note_cpu_time(&mut self, cpu_time: Duration) {
        let used = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let turns = std::mem::take(&mut self.turn_time);
        let share = if used < turns { used.div_duration_f32(turns) } else { 1.0 };
        self.latest_cpu_share = share;
        self.cpu_share = f32::midpoint(self.cpu_share, share.max(MIN_CPU_SHARE));
    }

    #[inline]
    pub fn note_inputs(&mut self, count: u32) {
        self.inputs = self.inputs.saturating_add(count);
    }

    pub fn end_turn(&mut self, began: Instant, ended: Instant) {
        let length = ended - began;
        let most = std::mem::take(&mut self.inputs) as f32 / CROWDED_TURN as f32;
        let turn =
            Averages { delay: length.div_duration_f32(self.target).min(most), utilization: 1.0 };
        if most >= 1.0 && length >= self.longest_turn(ended) {
            self.longest_turn = (length, ended);
        }
        // No one turn outweighs all those before it, since it may have been long by accident.
        let weight = length.min(self.target * MEMORY);
        self.averages = self.blend(self.after_idling_until(began), turn, weight);
        (self.last_turn_ended, self.turn_time) = (ended, self.turn_time + length);
    }

    fn after_idling_until(&self, now: Instant) -> Averages {
        self.blend(self.averages, Averages::default(), now - self.last_turn_ended)
    }

    /// The averages, once `sample` has held for the time `length`.
    fn blend(&self, averages: Averages, sample: Averages, length: Duration) -> Averages {
        let (length, target) = (length.as_secs_f32(), self.target.min(LONGEST_UNIT).as_secs_f32());
        let weight = |targets: u32| length / (length + target * targets as f32);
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
            meter.note_inputs(inputs);
            meter.end_turn(now, now + Duration::from_millis(length));
            now = now + Duration::from_millis(length + gap);
        }
        meter.pressure(now).0
    }

    #[test]
    fn only_long_turns_that_are_crowded_and_recent_are_pressure() {
        assert!((195..=200).contains(&pressure_after(&[(20, 0); 100], 100)));
        assert!(pressure_after(&[(20, 0); 20], 100) >= 160);
        assert!(pressure_after(&[(1, 0); 200], 100) <= 10);
        assert!(pressure_after(&[(500, 0)], 8) <= 50);
        assert!(pressure_after(&[(20, 100); 20], 100) <= 15);
    }

    #[test]
    fn turns_that_had_half_a_core_are_a_quarter_of_the_pressure() {
        let (mut meter, mut now) = (PressureMeter::new(Duration::from_millis(10)), Instant(0));
        for turn in 1..=100 {
            meter.note_inputs(100);
            meter.end_turn(now, now + Duration::from_millis(20));
            meter.note_cpu_time(Duration::from_millis(10 * turn));
            now = now + Duration::from_millis(20);
        }
        assert!((48..=50).contains(&meter.pressure(now).0));
    }

    #[test]
    fn a_worker_that_never_rests_reports_a_long_wait_although_it_seldom_has_a_core() {
        let (mut meter, mut now) = (PressureMeter::new(Duration::from_millis(20)), Instant(0));
        for turn in 1..=100 {
            meter.note_inputs(1000);
            meter.end_turn(now, now + Duration::from_millis(60));
            meter.note_cpu_time(Duration::from_millis(20 * turn));
            now = now + Duration::from_millis(60);
        }
        let least = |backlog| meter.least_pressure(Duration::from_millis(backlog), now).0;
        assert!(meter.pressure(now).0 < 50 && (145..=150).contains(&least(0)) && least(40) > 240);
        let rested = now + Duration::from_millis(300);
        assert!(meter.least_pressure(Duration::ZERO, rested).0 < 10);
    }

    #[test]
    fn a_long_crowded_turn_explains_a_round_trip_of_its_length_for_a_while() {
        let ms = Duration::from_millis;
        let mut meter = PressureMeter::new(ms(10));
        meter.note_inputs(100);
        meter.end_turn(Instant(0), Instant(0) + ms(40));
        assert!(meter.delay(Instant(0) + ms(80)).abs_diff(ms(20)) < ms(1));
        assert!(meter.delay(Instant(0) + ms(200)) < ms(1));
    }

    #[test]
    fn a_worker_that_loses_its_core_now_and_then_is_under_little_pressure() {
        let turns = [vec![(1, 1); 100], vec![(50, 0)]].concat();
        assert!(pressure_after(&turns.repeat(5), 1000) <= 100);
    }
}
