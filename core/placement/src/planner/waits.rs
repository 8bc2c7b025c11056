//! How long each worker's work has lately waited, by its node's reports.
//!
//! A worker that may lose a leader is judged by the least of its latest waits, and one that may gain a
//! leader by nearly the worst of many. So neither a burst nor a lull moves anything, and nor do nodes that
//! are late in turn.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{Instant, health::Waits};

use crate::limits::planner_waits::{LATEST, RECENT_REPORTS, REPORTS_KEPT, STALE_INTERVALS};

/// One node's latest reports, the newest first. Each has the waits of every worker.
#[derive(Default)]
pub(super) struct WaitHistory {
    reports: VecDeque<Vec<Waits>>,
    recorded_at: Instant,
}

impl WaitHistory {
    /// Reports that come early are passed over, so that a number of them spans a known time.
    pub fn record(&mut self, waits: &[Waits], interval: Duration, now: Instant) {
        let elapsed = now - self.recorded_at;
        if elapsed >= interval * STALE_INTERVALS {
            self.reports.clear();
        }
        if elapsed >= interval * 3 / 4 {
            self.reports.truncate(REPORTS_KEPT - 1);
            self.reports.push_front(waits.to_vec());
            self.recorded_at = now;
        }
    }

    fn of(&self, worker: usize) -> impl Iterator<Item = Waits> {
        self.reports.iter().map(move |report| report.get(worker).copied().unwrap_or_default())
    }

    /// The wait that each of so many latest reports shows at least.
    pub fn sustained(
        &self,
        worker: usize,
        reports: usize,
        wait: impl Fn(Waits) -> Duration,
    ) -> Duration {
        let least = self.of(worker).take(reports).map(wait).min();
        least.filter(|_| self.reports.len() >= reports).unwrap_or_default()
    }

    /// Whether this holds of three quarters of all the reports that are kept.
    pub fn mostly(&self, worker: usize, holds: impl Fn(Waits) -> bool) -> bool {
        let count = self.of(worker).filter(|&waits| holds(waits)).count();
        4 * count >= 3 * self.reports.len().max(RECENT_REPORTS)
    }

    /// The figure that a quarter of the recent reports reach, or most of the latest if that is higher.
    pub fn usual<T: Ord + Copy + Default>(&self, worker: usize, figure: fn(Waits) -> T) -> T {
        let mut figures = [T::default(); RECENT_REPORTS];
        figures.iter_mut().zip(self.of(worker)).for_each(|(slot, waits)| *slot = figure(waits));
        let place = RECENT_REPORTS - 1 - self.reports.len().min(RECENT_REPORTS) / 4;
        let quartile = *figures.select_nth_unstable(place).1;
        self.latest(worker, figure).max(quartile)
    }

    /// The figure that most of the latest few reports reach.
    pub fn latest<T: Ord + Copy + Default>(&self, worker: usize, figure: fn(Waits) -> T) -> T {
        let mut figures = [T::default(); LATEST];
        figures.iter_mut().zip(self.of(worker)).for_each(|(slot, waits)| *slot = figure(waits));
        *figures.select_nth_unstable(LATEST / 2).1
    }
}
