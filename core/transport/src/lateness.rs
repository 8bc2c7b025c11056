//! How much longer than usual a round trip takes across the cluster.
//!
//! A full network, or hosts that have too few cores for their nodes, delay every packet while each
//! worker looks idle. A link is *late* by what its round trip exceeds its distance. The measure stretches
//! timeouts, so no fault of a few nodes may raise it:
//!
//! - It is a median over the links that answer, so a dead node or a broken link adds nothing.
//! - Nearly all of their peers must find their own links late too. Otherwise the fault is this node's or
//!   its zone's, and is to be found as quickly as ever.

use std::time::Duration;

use tallyport_model::{Instant, coverage};

use crate::{
    api::{Lateness, Queueing},
    limits::{
        DISTANCE_PERIOD, FULL_LINK_MS, GRACE, GRACE_MEMORY, LATENESS_MEMORY, MAX_EXCESS_OVER_PEERS,
        MAX_QUEUE_MS, MIN_TIMED_LINKS, NOTABLE_QUEUE_MS, QUEUE_PER_CHANGE, QUEUEING_PERIODS,
        USUAL_LATENESS_MS,
    },
};

/// What one link has lately found, in milliseconds.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub lateness: u16,
    pub change: u16,
    /// What its peer finds of its own links.
    pub reported: u16,
}

#[derive(Default)]
pub(crate) struct LatenessMeter {
    pub measure: Lateness,
    /// The median of this node's links, which its packets tell its peers.
    pub own_ms: u16,
    /// The latest peak of the grace, and when it was.
    peak: (Duration, Instant),
    notable_until: Instant,
    period_began: Instant,
}

impl LatenessMeter {
    /// Takes a sample of each link, and says whether the workers should be told the result.
    pub fn update(&mut self, links: &[Sample], now: Instant) -> bool {
        let before = self.measure;
        let mut queueing = Queueing { samples: before.queueing.samples, ..Queueing::default() };
        let mut lateness = 0;
        self.own_ms = 0;
        if links.len() >= MIN_TIMED_LINKS {
            let own = sorted(links, |it| it.lateness);
            let reported = sorted(links, |it| it.reported);
            let last = links.len() - 1;
            self.own_ms = own[last / 2];
            // mutant: grid_lateness_is_shared
            lateness = self.own_ms.min(reported[last / 7].saturating_mul(MAX_EXCESS_OVER_PEERS));
            // A queue comes and goes, and a detour does not.
            let changes = mean(links, |it| it.change.min(it.lateness));
            let delay = mean(links, |it| it.lateness).min(changes * QUEUE_PER_CHANGE);
            (queueing.delay_ms, queueing.lateness_ms) = (delay, lateness);
            queueing.is_current = true;
            // Congestion windows gather the queue on the fullest link, where only a few peers meet it.
            if queueing.delay_ms >= USUAL_LATENESS_MS && reported[last - 1] > FULL_LINK_MS {
                lateness = lateness.max(own[last - 1]);
            }
        }
        let excess = Duration::from_millis(lateness.saturating_sub(USUAL_LATENESS_MS).into());
        if excess * GRACE.0 > self.grace(now) {
            coverage::reached("a late cluster's timeouts are stretched");
            self.peak = ((excess * GRACE.0).min(GRACE.1), now);
        }
        self.measure = Lateness { queueing, grace: self.grace(now) };
        let is_notable =
            |it: Lateness| it.queueing.delay_ms >= NOTABLE_QUEUE_MS || it.grace > Duration::ZERO;
        if is_notable(self.measure) || is_notable(before) {
            self.notable_until = now + LATENESS_MEMORY;
        }
        now < self.notable_until
    }

    /// Whether links should now begin a new period, and so forget the oldest of their round trips.
    pub fn ends_period(&mut self, now: Instant) -> bool {
        let is_queueing = self.measure.queueing.delay_ms >= USUAL_LATENESS_MS;
        let period = DISTANCE_PERIOD * if is_queueing { QUEUEING_PERIODS } else { 1 };
        let has_ended = now - self.period_began >= period;
        if has_ended {
            self.period_began = now;
        }
        has_ended
    }

    fn grace(&self, now: Instant) -> Duration {
        let left = GRACE_MEMORY.saturating_sub(now - self.peak.1);
        self.peak.0.mul_f32(left.div_duration_f32(GRACE_MEMORY))
    }
}

fn sorted(links: &[Sample], figure: impl Fn(&Sample) -> u16) -> Vec<u16> {
    let mut figures = Vec::from_iter(links.iter().map(figure));
    figures.sort_unstable();
    figures
}

/// The mean of all but the greatest, so that no one peer counts for anything.
fn mean(links: &[Sample], figure: impl Fn(&Sample) -> u16) -> u16 {
    let figures = links.iter().map(|it| usize::from(figure(it).min(MAX_QUEUE_MS)));
    let (sum, greatest) = figures.fold((0, 0), |(sum, most), it| (sum + it, it.max(most)));
    ((sum - greatest) / (links.len() - 1)) as u16
}
