//! Slows a coordinator's intake while the network is choked.
//!
//! A full network loses packets, and what is sent again keeps it full, though no queue of ours is
//! long and no core is busy. The sign of it is that many shards' leaders *do* answer, and late. A
//! dead leader never answers, and one with a hot key answers its other requests promptly, so
//! neither is taken for it. What the throttle holds back waits in the lobby, and is shed from there.

use std::time::Duration;

use tallyport_model::{Instant, probe};

/// The network is judged afresh this often.
const PERIOD: Duration = Duration::from_millis(250);
/// It seems choked when at least this many answers were late, and one in `LATE_ONE_IN`.
const FEWEST_LATE: u32 = 8;
const LATE_ONE_IN: u32 = 8;
/// After this many good periods in a row, the intake doubles with each.
const CAUTIOUS_PERIODS: u32 = 4;
/// At worst, one read's worth of work begins this often.
const WIDEST_SPACING: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Throttle {
    period_began: Instant,
    answers: u32,
    late: u32,
    /// The effort that was let in during this period.
    begun: u32,
    /// One bad period is only a hiccup.
    seemed_choked: bool,
    good_periods: u32,
    /// The time that each unit of effort takes up. Zero while the network is well.
    spacing: Duration,
    /// When the work let in so far would have ended, had each waited for its spacing.
    booked: Instant,
}

impl Throttle {
    /// A leader that owed an answer has given one.
    pub fn note_answer(&mut self, is_late: bool) {
        self.answers += 1;
        self.late += u32::from(is_late);
    }

    /// A little early will do, so that a sweep can let in all that is due before the next.
    pub fn is_open(&self, now: Instant, sweep: Duration) -> bool {
        self.booked <= now + sweep
    }

    pub fn let_in(&mut self, effort: usize, now: Instant) {
        self.begun += effort as u32;
        self.booked = self.booked.max(now) + self.spacing * effort as u32;
    }

    pub fn sweep(&mut self, now: Instant) {
        let period = now - self.period_began;
        if period < PERIOD {
            return;
        }
        if period >= PERIOD * CAUTIOUS_PERIODS {
            // Nothing has been asked for a while, so nothing is known.
            *self = Throttle { period_began: now, ..Throttle::default() };
            return;
        }
        let seems_choked = self.late >= FEWEST_LATE && self.late * LATE_ONE_IN >= self.answers;
        let actual = period / self.begun.max(1);
        self.good_periods = if seems_choked { 0 } else { self.good_periods.saturating_add(1) };
        self.spacing = if seems_choked && self.seemed_choked {
            probe::reached("a choked network slows the intake");
            (actual.max(self.spacing) * 5 / 4).min(WIDEST_SPACING)
        } else if seems_choked {
            self.spacing
        } else if self.spacing * 2 < actual {
            Duration::ZERO
        } else if self.good_periods > CAUTIOUS_PERIODS {
            self.spacing / 2
        } else {
            self.spacing * 7 / 8
        };
        (self.period_began, self.seemed_choked) = (now, seems_choked);
        (self.answers, self.late, self.begun) = (0, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SWEEP: Duration = Duration::from_millis(10);

    /// How many of 4,000 requests a second are let in during each second, if the network answers
    /// late whenever it is given more than that second's capacity.
    fn intake(capacities: &[usize]) -> Vec<usize> {
        let (mut throttle, mut now) = (Throttle::default(), Instant(0));
        let mut sweep = |capacity: usize| {
            now = now + SWEEP;
            throttle.sweep(now);
            let mut taken = 0;
            while taken < 40 && throttle.is_open(now, SWEEP) {
                throttle.let_in(1, now);
                taken += 1;
            }
            (0..taken).for_each(|_| throttle.note_answer(taken * 100 > capacity));
            taken
        };
        capacities.iter().map(|&capacity| (0..100).map(|_| sweep(capacity)).sum()).collect()
    }

    #[test]
    fn the_intake_falls_to_what_the_network_carries_and_recovers_with_it() {
        let taken = intake(&[[1000; 6], [9000; 6]].concat());
        assert!(taken[3..6].iter().all(|it| (600..1200).contains(it)), "{taken:?}");
        assert_eq!(taken[10], 4000, "{taken:?}");
    }

    #[test]
    fn the_narrowest_intake_is_soon_wide_open_again() {
        let taken = intake(&[vec![0; 8], vec![9000; 4]].concat());
        assert!(taken[7] <= 51 && taken[11] == 4000, "{taken:?}");
    }

    #[test]
    fn one_bad_moment_slows_nothing() {
        let mut throttle = Throttle::default();
        throttle.let_in(100, Instant(0));
        (0..100).for_each(|_| throttle.note_answer(true));
        throttle.sweep(Instant(0) + PERIOD);
        assert_eq!(throttle.spacing, Duration::ZERO);
    }
}
