//! Maintenance mode, in which no node counts as dead, and nothing moves for balance or splits by itself.
//!
//! It ends by itself, so that a forgotten one does not leave shards short for ever. Only its length
//! is replicated, and a new planner counts that afresh. So it rests on no wall clock, and never ends early.

use std::time::Duration;

use tallyport_model::{Instant, coverage, placement::Setting};

use super::Planner;
use crate::Tuning;

impl Planner {
    /// Each request for maintenance starts its time afresh.
    pub(super) fn renew_maintenance(&mut self, asked: &Setting, now: Instant) {
        if let Setting::Maintenance(_) = asked {
            self.maintenance_since = now;
        }
    }

    pub(super) fn end_maintenance_if_due(&mut self, now: Instant) {
        let length = self.map_store.draft().maintenance();
        if length.is_some_and(|length| now - self.maintenance_since >= length) {
            coverage::reached("placement: maintenance ends by itself");
            self.change_setting(Setting::Maintenance(0), now);
        }
    }

    /// The tuning by which silent nodes are judged in this round.
    pub(super) fn repair_tuning(&self) -> Tuning {
        match self.map_store.draft().maintenance() {
            // mutant: dead_during_maintenance
            Some(_) => Tuning { dead_timeout: Duration::MAX, ..self.tuning.clone() },
            None => self.tuning.clone(),
        }
    }
}
