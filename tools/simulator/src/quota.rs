//! A core that a thread has for only part of the time, as under a container's quota or a busy host.

use std::time::Duration;

use crate::rng::Time;

/// The thread may compute for so long in each period, and then waits for the next.
#[derive(Debug, Clone, Copy)]
pub struct Quota {
    allowed: Duration,
    period: Duration,
    /// What is left of the period that ends then.
    left: (Duration, Time),
}

impl Quota {
    #[cfg(test)]
    pub fn new(allowed: Duration, period: Duration) -> Quota {
        assert!(!allowed.is_zero() && allowed <= period);
        Quota { allowed, period, left: Default::default() }
    }

    /// How long it takes to compute for the time `work`, from `began` on.
    pub fn stretch(&mut self, began: Time, mut work: Duration) -> Duration {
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
    use crate::rng::millis;

    #[test]
    fn work_beyond_the_quota_waits_for_the_next_period() {
        let (mut quota, start) = (Quota::new(millis(3), millis(10)), Time::default());
        assert_eq!(quota.stretch(start, millis(2)), millis(2));
        assert_eq!(quota.stretch(start + millis(4), millis(2)), millis(7));
        assert_eq!(quota.stretch(start + millis(20), millis(7)), millis(21));
    }
}
