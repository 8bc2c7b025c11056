//! Whether queues have formed because more is being asked, or because less is being served.
//!
//! A surge may go on for any time, so its excess is best refused at once. But when a host takes a core
//! away for a moment, the demand is what the cluster has been serving all along. That backlog will clear
//! by itself, and refusing it would only bring it back as resends. So will the backlog of a lost leader.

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
/// A low rate varies by chance, so links are blamed on a surge only if it has so many requests more.
const CHANCE_REQUESTS: f32 = 12.0;
/// How long a backlog is given to clear.
const RECOVERY_TIME: Duration = Duration::from_secs(6);
/// Requests that were refused before may have one in so many turns. They may save up those of a second,
/// since they come back in bunches, and always so many.
const TURNS_PER_RESEND: f32 = 4.0;
const LEAST_SAVED_TURNS: f32 = 16.0;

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
    /// The same two, with an allowance for chance.
    clear_excess: f32,
    clearly_surging_until: Instant,
    /// Until then an overload is the backlog of a fault, although its resends may look like a surge.
    recovery_ends: Instant,
    turns_for_resends: f32,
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
        let (usual, most) = (MARGIN * self.rate + 2.0 * self.rate.sqrt(), burst + CHANCE_REQUESTS);
        self.clear_excess = (self.clear_excess + offered - usual * seconds).max(0.0);
        if self.clear_excess > most {
            (self.clear_excess, self.clearly_surging_until) = (most, now + MEMORY / 2);
        }
        let saved = (self.rate / TURNS_PER_RESEND).max(LEAST_SAVED_TURNS);
        // mutant: resends_get_turns
        self.turns_for_resends = (self.turns_for_resends + served / TURNS_PER_RESEND).min(saved);
        self.rate = (self.rate * RATE_SECONDS + served) / (RATE_SECONDS + seconds);
    }

    /// Any demand is a surge until something has been served.
    fn is_surging(&self, now: Instant) -> bool {
        now < self.surging_until || self.rate == 0.0
    }

    /// Whether there has just been a surge that chance does not explain.
    pub fn has_surged(&self, now: Instant) -> bool {
        now < self.clearly_surging_until
    }

    /// How many requests have lately been served in a second.
    pub fn rate(&self) -> f32 {
        self.rate
    }

    /// A leader has been lost. Returns whether that is news, since one fault's time is never extended.
    pub fn note_fault(&mut self, now: Instant) -> bool {
        let is_news = now >= self.recovery_ends;
        if is_news {
            self.recovery_ends = now + RECOVERY_TIME;
        }
        is_news
    }

    /// Whether the overload that began then, if any did, is a backlog that still has time to clear.
    pub fn is_backlog(&self, overloaded_since: Option<Instant>, now: Instant) -> bool {
        let is_recent = overloaded_since.is_some_and(|since| now - since < RECOVERY_TIME);
        now < self.recovery_ends || is_recent && !self.is_surging(now)
    }

    pub fn take_turn_for_resend(&mut self) -> bool {
        let has_turn = self.turns_for_resends >= 1.0;
        self.turns_for_resends -= f32::from(has_turn);
        has_turn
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
