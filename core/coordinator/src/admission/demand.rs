//! Whether queues have formed because more is being asked, or because less is being served.
//!
//! A surge may go on for any time, so its excess is best refused at once. But when a host takes a core
//! away for a moment, the demand is what the cluster has been serving all along. That backlog will clear
//! by itself, and refusing it would only bring it back as resends.

use std::time::Duration;

use tallyport_model::Instant;

/// The rate of service is an average over about this many seconds.
const RATE_SECONDS: f32 = 3.0;
/// A surge is demand beyond this multiple of that rate, by what is served in so many seconds. A worker
/// that has stalled for no longer than that reads its own backlog without taking it for one.
const MARGIN: f32 = 1.25;
const BURST_SECONDS: f32 = 0.2;
/// A surge counts until no queue has been overloaded for this long.
const MEMORY: Duration = Duration::from_secs(2);

/// How many requests have come since the start, and how many have been served.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub offered: u64,
    pub served: u64,
}

#[derive(Default)]
pub struct Demand {
    counted: (Totals, Instant),
    rate: f32,
    /// How many requests have lately come beyond the margin.
    excess: f32,
    surging_until: Instant,
}

impl Demand {
    pub fn advance(&mut self, totals: Totals, is_overloaded: bool, now: Instant) {
        let (before, then) = std::mem::replace(&mut self.counted, (totals, now));
        let seconds = (now - then).as_secs_f32();
        let offered = totals.offered.saturating_sub(before.offered) as f32;
        let (served, burst) = ((totals.served - before.served) as f32, self.rate * BURST_SECONDS);
        self.excess = (self.excess + offered - MARGIN * self.rate * seconds).max(0.0);
        if self.excess > burst || is_overloaded && self.is_surging(now) {
            (self.excess, self.surging_until) = (self.excess.min(burst), now + MEMORY);
        }
        self.rate = (self.rate * RATE_SECONDS + served) / (RATE_SECONDS + seconds);
    }

    /// Any demand is a surge until something has been served.
    pub fn is_surging(&self, now: Instant) -> bool {
        now < self.surging_until || self.rate == 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a calm of 100 requests in each 10 ms, so many are offered and served in each further 10 ms.
    /// Returns the number of those in which there was a surge.
    fn surging_steps(steps: &[(u64, u64)]) -> usize {
        let (mut demand, mut totals, mut now) = (Demand::default(), Totals::default(), Instant(0));
        let surges = [(100, 100); 2000].iter().chain(steps).map(|&(offered, served)| {
            totals = Totals { offered: totals.offered + offered, served: totals.served + served };
            now = now + Duration::from_millis(10);
            demand.advance(totals, offered > served, now);
            demand.is_surging(now)
        });
        surges.skip(2000).filter(|&it| it).count()
    }

    #[test]
    fn a_stall_here_or_elsewhere_is_no_surge() {
        assert_eq!(surging_steps(&[(100, 0); 50]), 0);
        assert_eq!(surging_steps(&[[(0, 0); 15], [(200, 150); 15]].concat()), 0);
    }

    #[test]
    fn a_surge_is_found_within_the_tolerable_wait_and_never_becomes_usual() {
        assert!(surging_steps(&[(400, 200); 6000]) >= 6000 - 8);
    }
}
