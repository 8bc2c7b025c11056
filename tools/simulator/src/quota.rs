//! A core that a thread has for only part of the time, as under a container's quota or a busy host.

use std::time::Duration;

use crate::rng::{SeededRng, Time, millis};

/// When a thread may compute.
#[cfg_attr(not(test), expect(dead_code, reason = "only tests take a core away"))]
pub enum Quota {
    Periodic(Periodic),
    Stolen(Theft),
}

impl Quota {
    #[cfg(test)]
    pub fn new(allowed: Duration, period: Duration) -> Quota {
        assert!(!allowed.is_zero() && allowed <= period);
        Quota::Periodic(Periodic { allowed, period, left: Default::default() })
    }

    /// A host takes this share of the core on average.
    #[cfg(test)]
    pub fn stolen(share: f64, rng: SeededRng) -> Quota {
        Quota::Stolen(Theft { share, rng, stall: Time::default()..Time::default() })
    }

    /// How long it takes to compute for the time `work`, from `began` on.
    pub fn stretch(&mut self, began: Time, work: Duration) -> Duration {
        match self {
            Quota::Periodic(it) => it.stretch(began, work),
            Quota::Stolen(it) => it.stretch(began, work),
        }
    }
}

/// A host takes the core at random, mostly for a few milliseconds and now and then for a hundred.
pub struct Theft {
    share: f64,
    rng: SeededRng,
    /// The next time for which the core is taken.
    stall: std::ops::Range<Time>,
}

impl Theft {
    fn stretch(&mut self, began: Time, mut work: Duration) -> Duration {
        const MEAN_STALL: Duration = Duration::from_micros(7800);
        let mut now = began;
        loop {
            if now + work <= self.stall.start {
                return now + work - began;
            }
            work -= self.stall.start.max(now) - now;
            now = now.max(self.stall.end);
            let gap = self.rng.up_to(MEAN_STALL.mul_f64(2.0 * (1.0 - self.share) / self.share));
            let longest = millis(if self.rng.chance(0.04) { 150 } else { 10 });
            let start = self.stall.end + gap;
            self.stall = start..start + self.rng.up_to(longest);
        }
    }
}

/// The thread may compute for so long in each period, and then waits for the next.
pub struct Periodic {
    allowed: Duration,
    period: Duration,
    /// What is left of the period that ends then.
    left: (Duration, Time),
}

impl Periodic {
    fn stretch(&mut self, began: Time, mut work: Duration) -> Duration {
        let (mut now, period) = (began, self.period.as_nanos() as u64);
        loop {
            if now >= self.left.1 {
                self.left = (self.allowed, Time((now.0 / period + 1) * period));
            }
            let run = work.min(self.left.0).min(self.left.1 - now);
            (work, self.left.0, now) = (work - run, self.left.0 - run, now + run);
            if work.is_zero() {
                return now - began;
            }
            now = self.left.1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_beyond_the_quota_waits_for_the_next_period() {
        let (mut quota, start) = (Quota::new(millis(3), millis(10)), Time::default());
        assert_eq!(quota.stretch(start, millis(2)), millis(2));
        assert_eq!(quota.stretch(start + millis(4), millis(2)), millis(7));
        assert_eq!(quota.stretch(start + millis(20), millis(7)), millis(21));
    }
}
