//! The run's only source of chance, and its only clock.

use std::{fmt, ops, time::Duration};

use tallyport_model::{Timestamp, step::UnixMillis};

/// True time since the run began. No node can read it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Time = Time(u64::MAX);
}

impl ops::Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(duration.as_nanos() as u64))
    }
}

impl ops::Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:.6}", self.0 as f64 / 1e9)
    }
}

const WALL_TIME: u64 = 1_800_000_000_000_000_000;

/// The true wall time. No machine's is behind it.
pub const fn wall_time(now: Time) -> Timestamp {
    Timestamp(WALL_TIME + now.0)
}

pub fn millis_of(wall: Timestamp) -> UnixMillis {
    (wall.0 / 1_000_000) as UnixMillis
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct SeededRng(fastrand::Rng);

impl SeededRng {
    pub fn new(seed: u64) -> SeededRng {
        SeededRng(fastrand::Rng::with_seed(seed))
    }

    /// Dice of their own for one part of the run, so that its draws do not disturb the others'.
    pub fn fork(&mut self) -> SeededRng {
        SeededRng(self.0.fork())
    }

    pub fn bits(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.usize(..bound)
    }

    pub fn between(&mut self, least: i64, most: i64) -> i64 {
        self.0.i64(least..=most)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.f64() < probability
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        self.0.shuffle(items);
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.0.u64(..=most.as_nanos() as u64))
    }

    /// Usually below `typical`, and now and then several times as long.
    pub fn around(&mut self, typical: Duration) -> Duration {
        let stretch = if self.chance(0.1) { 4 } else { 1 };
        typical / 4 + self.up_to(typical * stretch)
    }

    /// A list in which each choice occurs 0, 1 or 4 times, so that runs differ in character.
    pub fn mix<T: Clone>(&mut self, choices: &[T]) -> Vec<T> {
        let mut mix = vec![self.pick(choices)];
        for choice in choices {
            mix.extend(std::iter::repeat_n(choice.clone(), self.pick(&[0, 0, 1, 1, 4])));
        }
        mix
    }
}
