//! Deleting the pages that are older than the retention period, oldest first.
//!
//! The batch that deletes a page also logs that its records are no longer kept. So a consumer that
//! has fallen behind gets an error, and never a gap.

use std::time::Duration;

use tallyport_model::{
    Clock, Instant, Threshold, Timestamp,
    codec::Malformed,
    coverage,
    rows::{Change, Row},
};

use super::pages::{self, Item, Loaded, PendingLoad};
use crate::{
    Leader,
    ids::LoadFor,
    row_keys::{self, RowName},
};

/// How many pages are looked at in one sweep, which is what paces their deletion.
const PAGES: Threshold = Threshold::new(256, 4);
/// The longest that a page outlives the retention period.
const MAX_INTERVAL: Duration = Duration::from_secs(10);
/// The interval while changes are recorded only for a backup.
const LEASE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gc {
    due: Instant,
    /// Just after the last page that this leader deleted, which the engine may still show.
    resume: RowName,
    /// The load in flight, and the timestamp up to which it will return every page.
    load: Option<(PendingLoad, Timestamp)>,
}

impl Gc {
    pub fn deadline(&self) -> Option<Instant> {
        self.load.is_none().then_some(self.due)
    }

    pub fn expedite(&mut self) {
        self.due = Instant(0);
    }
}

impl Leader {
    pub(super) fn poll_history_gc(&mut self, clock: &Clock) {
        let is_due = self.history.gc.deadline().is_some_and(|due| due <= clock.now());
        let Some(first) = self.history.settings.first_bucket.filter(|_| is_due) else { return };
        self.history.gc.due = clock.now() + self.tuning.sweep;
        if self.has_stored_inherited() {
            let complete = match self.history.is_recording() {
                true => self.resolved_timestamp(clock).max(self.history.settings.kept_after),
                false => clock.reading(),
            };
            let from = row_keys::history_bucket(first).max(self.history.gc.resume.clone());
            let range = pages::pages_from(&from, PAGES.get());
            let load = self.history.pages.load(range, LoadFor::HistoryGc, &mut self.outbox);
            self.history.gc.load = Some((load, complete));
        }
    }

    /// Takes the rows for a [`LoadFor::HistoryGc`], and deletes the pages that are old enough.
    pub(crate) fn history_gc_loaded(
        &mut self,
        rows: Vec<Row>,
        clock: &Clock,
    ) -> Result<(), Malformed> {
        let (load, complete) = self.history.gc.load.take().expect("it asked for them");
        let Loaded { rows, rest } = load.finish(rows);
        let period = Duration::from_secs(self.history.settings.retain_seconds.into());
        self.history.gc.due = clock.now() + self.tuning.sweep;
        let (mut newest, mut has_young_page) = (None, false);
        for page in &rows {
            let (bucket, time) = row_keys::parse_history_page(&page.name)?;
            // Either clock may jump ahead, so both must find the page old.
            let is_old = time.saturating_add(period.as_millis() as i64) < clock.wall()
                && bucket.end() + period < clock.reading();
            let is_given_up =
                !self.history.is_recording() || bucket.end() <= self.history.settings.kept_after;
            let is_needed = !is_old || self.history.settings.leases.need(bucket.end());
            has_young_page = bucket.end() > complete || (is_needed && !is_given_up);
            if has_young_page || self.outbox.size() > self.tuning.max_batch_bytes / 2 {
                break;
            }
            self.delete_history_page(page)?;
            newest = Some((bucket, time));
        }
        if let Some((bucket, time)) = newest {
            self.history.settings.first_bucket = Some(bucket);
            self.history.truncate(bucket.end(), time, &mut self.outbox);
        }
        if rows.is_empty()
            && !self.history.is_recording()
            && complete >= self.history.settings.kept_after
        {
            self.history.settings.first_bucket = None;
            self.outbox.put(row_keys::HISTORY, &self.history.settings);
        } else if self.history.is_recording() && (has_young_page || rest.is_none()) {
            let interval = if self.history.is_on() { period / 8 } else { LEASE_INTERVAL };
            self.history.gc.due = clock.now() + interval.min(MAX_INTERVAL);
        }
        Ok(())
    }

    fn delete_history_page(&mut self, page: &Row) -> Result<(), Malformed> {
        coverage::reached("history: a page is deleted");
        for item in pages::items(page) {
            if let Item::IndexRow(row) = item? {
                self.outbox.log(Change::Delete { row });
            }
        }
        self.outbox.log(Change::Delete { row: &page.name });
        self.history.gc.resume = row_keys::successor(&page.name);
        Ok(())
    }
}
