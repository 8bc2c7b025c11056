//! Whether queues have formed because more is being asked, or because less is being served.
//!
//! A surge may go on for any time, so its excess is best refused at once. But when a host takes a core
//! away, the demand is what the cluster has been serving all along. That backlog will clear by itself or
//! when leaders move, and refusing it would only bring it back as resends. So a request that may have been
//! refused before is never taken for the beginning of a surge.

use tallyport_model::Instant;

use crate::limits::demand::{
    BURST_SECONDS, CHANCE_REQUESTS, EXPECTED_SECONDS, LATEST_SECONDS, LEAST_SAVED_TURNS,
    LEAST_USUAL_SHARE, MANY, MARGIN, MEMORY, RATE_SECONDS, RECOVERY_TIME, REFUSAL_SECONDS, STALL,
    TURNS_PER_RESEND, USUAL_SECONDS,
};

/// How many requests have been served since the start, how many refused, and how many are under way or wait.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub served: u64,
    pub refused: u64,
    pub in_flight: usize,
}

#[derive(Default)]
pub struct Demand {
    counted: (Totals, Instant),
    rate: f32,
    latest_rate: f32,
    usual: f32,
    /// How many requests have lately come beyond the margin.
    excess: f32,
    /// How many more are expected, because the worker has stalled or has refused them.
    expected: f32,
    /// By how many the recent refusals exceed their share of those that were served.
    refusals: f32,
    /// How many have lately been known to come back.
    resends: f32,
    refusing_many_until: Instant,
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
        let (served, burst) = ((totals.served - before.served) as f32, self.usual * BURST_SECONDS);
        let refused = (totals.refused - before.refused) as f32;
        let offered = served + refused + totals.in_flight as f32 - before.in_flight as f32;

        self.expected *= EXPECTED_SECONDS / (EXPECTED_SECONDS + seconds);
        // mutant: resends_are_no_surge
        self.expected += refused;
        // mutant: own_stall_is_no_surge
        if now - then >= STALL && before.in_flight > 0 {
            self.expected += MARGIN * self.usual * seconds.min(EXPECTED_SECONDS);
        }
        let beyond = offered - MARGIN * self.usual * seconds;
        let excused = beyond.clamp(0.0, self.expected);
        self.expected -= excused;
        self.excess = (self.excess + beyond - excused).max(0.0);

        let kept = REFUSAL_SECONDS / (REFUSAL_SECONDS + seconds);
        self.refusals = self.refusals * kept + refused - MANY * served;
        self.resends *= kept;
        let refuses_many = refused > 0.0 && self.refusals > 0.0;
        if refuses_many {
            self.refusing_many_until = now + MEMORY + MEMORY / 2;
        }
        let goes_on = refuses_many && self.refusals > self.resends && self.is_surging(now);
        if self.excess > burst || goes_on {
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
        // mutant: shortfall_is_no_surge
        let memory = if is_overloaded { USUAL_SECONDS } else { RATE_SECONDS };
        self.usual = self.rate.max(self.usual * memory / (memory + seconds));
        self.latest_rate =
            (self.latest_rate * LATEST_SECONDS + served) / (LATEST_SECONDS + seconds);
        if !is_overloaded {
            self.usual = self.usual.max(self.latest_rate);
        }
    }

    /// Any demand is a surge until something has been served.
    pub fn is_surging(&self, now: Instant) -> bool {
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

    /// The same over the last few tenths of a second, but never far below what is usual. A bound that followed
    /// the rate all the way down would lower it further, for as long as something else made replies slow.
    pub fn rate_to_allow(&self) -> f32 {
        self.latest_rate.max(LEAST_USUAL_SHARE * self.usual)
    }

    /// A leader has been lost. Returns whether that is news, since one fault's time is never extended.
    pub fn note_fault(&mut self, now: Instant) -> bool {
        let is_news = now >= self.recovery_ends;
        if is_news {
            self.recovery_ends = now + RECOVERY_TIME;
        }
        is_news
    }

    /// Whether those who wait are a backlog, which is worth waiting out.
    pub fn is_backlog(&self, is_overloaded: bool, now: Instant) -> bool {
        now < self.recovery_ends || is_overloaded && !self.is_surging(now)
    }

    /// Whether many have been refused so lately that they may still come back.
    #[inline]
    pub fn is_refusing_many(&self, now: Instant) -> bool {
        now < self.refusing_many_until
    }

    pub fn note_resend(&mut self) {
        self.resends += 1.0;
    }

    pub fn take_turn_for_resend(&mut self) -> bool {
        let has_turn = self.turns_for_resends >= 1.0;
        self.turns_for_resends -= f32::from(has_turn);
        has_turn
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// After a calm of 100 requests in each 10 ms, each step takes so many milliseconds, in which so many
    /// are offered, served and refused. Returns how many steps were in a surge, and how many refused many.
    fn judge(steps: &[(u64, usize, u64, u64)]) -> (usize, usize) {
        let (mut demand, mut now) = (Demand::default(), Instant(0));
        let mut totals = Totals { in_flight: 50, ..Totals::default() };
        let all = [(10, 100, 100, 0); 2000].iter().chain(steps);
        let verdicts = all.map(|&(millis, offered, served, refused)| {
            totals.in_flight = totals.in_flight + offered - (served + refused) as usize;
            (totals.served, totals.refused) = (totals.served + served, totals.refused + refused);
            now = now + Duration::from_millis(millis);
            demand.advance(totals, totals.in_flight > 500, now);
            (usize::from(demand.is_surging(now)), usize::from(demand.is_refusing_many(now)))
        });
        verdicts.skip(2000).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
    }

    #[test]
    fn a_stall_here_or_elsewhere_is_no_surge() {
        assert_eq!(judge(&[(10, 100, 0, 0); 50]), (0, 0));
        assert_eq!(judge(&[[(10, 0, 0, 0); 15], [(10, 200, 150, 0); 15]].concat()), (0, 0));
        assert_eq!(judge(&[&[(600, 0, 0, 0)], &[(10, 700, 150, 0); 10][..]].concat()), (0, 0));
    }

    #[test]
    fn a_higher_demand_that_is_served_soon_ceases_to_be_a_surge() {
        assert!(judge(&[(10, 1000, 1000, 0); 1000]).0 < 260);
    }

    #[test]
    fn a_lasting_shortfall_is_no_surge() {
        assert_eq!(judge(&[(10, 100, 60, 0); 1000]), (0, 0));
    }

    #[test]
    fn the_resends_of_a_backlog_are_no_surge() {
        assert_eq!(judge(&[(10, 130, 90, 40); 3000]), (0, 0));
        let waves = [&[(10, 100, 70, 0); 99][..], &[(10, 100, 70, 3000)], &[(10, 3070, 70, 0)]];
        assert_eq!(judge(&waves.concat()).0, 0);
    }

    #[test]
    fn a_surge_is_found_within_the_tolerable_wait_and_never_becomes_usual() {
        let steps = [&[(10, 400, 200, 0); 9][..], &[(10, 400, 200, 200); 6000]].concat();
        let (surging, refusing) = judge(&steps);
        assert!(surging >= 6001 && refusing >= 5990, "{surging} and {refusing}");
    }
}
