//! The requests that wait for one limiter, oldest first, and the test of whether they are too many.
//!
//! A burst, the backlog of an election and a fixed number of callers all make a queue that is long
//! but does not grow. It is waited out, since a refused request only comes back. A queue that keeps
//! growing although it is being served is *overloaded*. It then serves the newest request first,
//! and refuses any that has waited for `overload_timeout`.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::Instant;

use crate::Tuning;

/// A queue is overloaded once it has grown in this many intervals in a row, and in all by this many
/// times what it served in the last.
const GROWTH_INTERVALS: usize = 4;
/// An overload is over once so many requests have found room at once, beyond twice those refused.
const MAX_EXCESS: usize = 256;

/// A request that is waiting. They sort by arrival.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueuedRequest {
    /// When it first had to wait for admission.
    pub arrived: Instant,
    pub serial: u64,
    /// Its place among the coordinator's calls.
    pub call: usize,
    pub cost: usize,
    /// Such requests neither begin an overload nor prolong one.
    pub is_pipelined: bool,
}

#[derive(Default)]
pub struct AdmissionQueue {
    pub requests: BTreeSet<QueuedRequest>,
    /// Set while the queue is not empty, from the first sweep that finds it so.
    trend: Option<Trend>,
    /// When the resource last completed a request, and when the queue last ceased to be empty.
    pub last_served: Instant,
    pub formed: Instant,
    pub overload: Overload,
}

/// Whether requests are being offered faster than they are served.
#[derive(Default)]
pub struct Overload {
    began: Instant,
    until: Instant,
    /// How many more requests must find room at once for it to be over.
    excess: usize,
}

impl Overload {
    pub fn lasts(&self, now: Instant) -> bool {
        self.excess > 0 && now < self.until
    }

    pub fn began(&self, now: Instant) -> Option<Instant> {
        self.lasts(now).then_some(self.began)
    }

    /// It lasts until nobody has been refused for as long as a client waits before it resends.
    pub fn note_refusals(&mut self, count: usize, tuning: &Tuning, now: Instant) {
        if !self.lasts(now) {
            (self.began, self.excess) = (now, MAX_EXCESS / 8);
        }
        self.excess = MAX_EXCESS.min(self.excess + 2 * count);
        self.until = now + tuning.queue_timeout;
    }

    /// Those who were already waiting as it began are refused like the rest.
    pub fn spare_nobody(&mut self) {
        self.began = Instant(0);
    }

    /// A request has found room at once. If that is much commoner than a refusal, the refusals come
    /// only from the short wait that an overload allows, and they would go on for ever.
    pub fn note_room(&mut self) {
        self.excess = self.excess.saturating_sub(1);
    }
}

struct Trend {
    interval_began: Instant,
    /// How many requests the resource has completed in this interval.
    served: usize,
    /// The least length at the end of any interval since the queue formed.
    shortest: usize,
    /// The length of all the queues as this interval began, and how many times in a row it has risen.
    total: usize,
    rises: usize,
}

impl AdmissionQueue {
    pub fn note_served(&mut self, now: Instant) {
        self.last_served = now;
        if let Some(trend) = &mut self.trend {
            trend.served += 1;
        }
    }

    /// The requests that arrived at this time or later, oldest first.
    pub fn waiting_since(&self, arrived: Instant) -> impl Iterator<Item = &QueuedRequest> {
        self.requests
            .range(QueuedRequest { arrived, serial: 0, call: 0, cost: 0, is_pipelined: false }..)
    }

    /// What is known of its growth says nothing more, because it has emptied.
    pub fn forget_trend(&mut self) {
        self.trend = None;
    }

    /// Its backlog comes from a fault, and is to be waited out.
    pub fn excuse(&mut self) {
        (self.trend, self.overload) = (None, Overload::default());
    }

    /// If the queue has just been found to be outgrowing its service, how long it would take to drain.
    /// Ask in each sweep, with the `total` length of all the queues.
    pub fn find_growth(&mut self, total: usize, tuning: &Tuning, now: Instant) -> Option<Duration> {
        let fresh =
            Trend { interval_began: now, served: 0, shortest: usize::MAX, total: 0, rises: 0 };
        let trend = self.trend.get_or_insert(fresh);
        let elapsed = now - trend.interval_began;
        if trend.served == 0 || elapsed < tuning.admission_interval {
            return None;
        }
        let length = self.requests.len();
        // Callers that wait for their replies can lengthen a queue at a stroke, and can gather in the
        // slowest, but they cannot add to the total again and again.
        let has_outgrown_service = total.saturating_sub(trend.total) > trend.served / 8;
        let rises = if has_outgrown_service { trend.rises + 1 } else { 0 };
        let is_long = length.saturating_sub(trend.shortest) > GROWTH_INTERVALS * trend.served;
        let time_to_drain = elapsed.mul_f32(length as f32 / trend.served as f32);
        let shortest = trend.shortest.min(length);
        *trend = Trend { interval_began: now, served: 0, shortest, total, rises };
        (is_long && rises >= GROWTH_INTERVALS).then_some(time_to_drain)
    }
}
