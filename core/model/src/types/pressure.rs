//! How overloaded a resource is, as measured by the place where work waits for it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The delay in a queue, as a percentage of the longest that its owner means to allow. Workers and
/// locks report it, and each coordinator's limit on its work for them follows from it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pressure(pub u16);

impl Pressure {
    /// The pressure of a queue that has this `delay`, and aims for `target`.
    pub fn of(delay: Duration, target: Duration) -> Pressure {
        Pressure::of_count(delay.as_micros() as usize, target.as_micros() as usize)
    }

    /// For a queue whose length says more than its delay does.
    pub fn of_count(length: usize, target: usize) -> Pressure {
        Pressure((length.saturating_mul(100) / target.max(1)).try_into().unwrap_or(u16::MAX))
    }

    /// The delay divided by its target.
    pub fn ratio(self) -> f32 {
        f32::from(self.0) / 100.0
    }
}

/// How far a disk's compaction is behind, as a percentage of the most that it should be. Jobs of low
/// priority give way to it, and nobody else does.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Debt(pub u8);

impl Debt {
    /// It is keeping up.
    pub const NONE: Debt = Debt(0);
    /// Any more counts as this.
    pub const MOST: Debt = Debt(100);

    /// This share of the most.
    pub fn of(ratio: f32) -> Debt {
        Debt((100.0 * ratio).round() as u8).min(Debt::MOST)
    }

    /// Its share of the most.
    pub fn ratio(self) -> f32 {
        f32::from(self.min(Debt::MOST).0) / 100.0
    }
}
