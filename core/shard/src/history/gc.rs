//! Deleting the pages that are older than the retention period, oldest first.
//!
//! The batch that deletes a page also logs that its records are no longer kept. So a consumer that
//! has fallen behind gets an error, and never a gap.
//!
//! A page is old once its date is behind a logged **retention cutoff**, which follows the
//! [agreed wall time](tallyport_model::wall_time). The hybrid clock alone cannot say so, since a node
//! that starts with a fast wall clock makes it leap. In case all clocks are wrong together, the
//! cutoff moves at a bounded speed, and leaps only when an operator sets the period.

use std::time::Duration;

use tallyport_model::{
    Clock, Instant, Timestamp,
    codec::Malformed,
    coverage,
    history::TimeBucket,
    rows::{Change, Row},
    step::UnixMillis,
};

use super::{
    History, Settings,
    pages::{self, Item, Loaded, PendingLoad},
};
use crate::{
    context::Context,
    ids::LoadFor,
    limits::history_gc::{LEASE_INTERVAL, MAX_INTERVAL, MAX_LOG_INTERVAL, MAX_SPEEDUP, PAGES},
    outbox::Outbox,
    row_keys::{self, RowName},
};

#[derive(Default)]
pub struct Gc {
    due: Instant,
    /// When the retention cutoff was last raised, and when it was last logged.
    raised: Instant,
    logged: Instant,
    /// Just after the last page that this leader deleted, which the engine may still show.
    resume: RowName,
    /// The load in flight, and the timestamp up to which it will return every page.
    load: Option<(PendingLoad, Timestamp)>,
    /// The end of the bucket of the young page at which the last sweep stopped.
    stopped_at: Option<Timestamp>,
}

impl Gc {
    pub fn new(now: Instant) -> Gc {
        Gc { raised: now, logged: now, ..Gc::default() }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.load.is_none().then_some(self.due)
    }

    pub fn expedite(&mut self) {
        self.due = Instant(0);
    }
}

impl Settings {
    /// Whether a page with this bucket and wall time is past the retention period.
    fn has_outlived(&self, bucket: TimeBucket, time: UnixMillis, clock: &Clock) -> bool {
        let written_by = self.written_by.filter(|&(last, _)| bucket <= last);
        written_by.map_or(time, |(_, by)| by.min(time)) < self.retention_cutoff
            && bucket.end() + self.period() < clock.reading()
    }

    /// A page that is dated far ahead would keep all later pages from being deleted. It cannot have
    /// been written later than now, so its period counts from now. Returns whether that is news.
    fn redate(&mut self, bucket: TimeBucket, time: UnixMillis, clock: &Clock) -> bool {
        let period = self.period().as_millis() as UnixMillis;
        let now = clock.wall().max(self.retention_cutoff.saturating_add(period));
        let known = self.written_by.filter(|&(last, _)| bucket <= last);
        let is_ahead = known.map_or(time, |(_, by)| by.min(time)) > now.saturating_add(period);
        if is_ahead {
            self.written_by = Some((TimeBucket::of(clock.reading()), now));
        }
        is_ahead
    }
}

impl History {
    fn gc_interval(&self) -> Duration {
        if self.is_on() { self.settings.period() / 8 } else { LEASE_INTERVAL }.min(MAX_INTERVAL)
    }

    fn raise_retention_cutoff(&mut self, clock: &Clock, outbox: &mut Outbox) {
        let (now, is_on, settings) = (clock.now(), self.is_on(), &mut self.settings);
        let elapsed = now - std::mem::replace(&mut self.gc.raised, now);
        let reach = (elapsed * MAX_SPEEDUP).as_millis() as UnixMillis;
        let cutoff = &settings.retention_cutoff;
        settings.retention_cutoff =
            // mutant: history_retention_cutoff
            settings.retained_since(clock).clamp(*cutoff, cutoff.saturating_add(reach));
        if is_on && now - self.gc.logged >= MAX_LOG_INTERVAL.min(settings.period() / 4) {
            self.gc.logged = now;
            outbox.put(row_keys::HISTORY, settings);
        }
    }

    pub(super) fn poll_gc(&mut self, clock: &Clock, ctx: &mut Context) {
        let is_due = self.gc.deadline().is_some_and(|due| due <= clock.now());
        let Some(first) = self.settings.first_bucket.filter(|_| is_due) else { return };
        self.gc.due = clock.now() + ctx.tuning.sweep;
        let Settings { leases, kept_after, .. } = &self.settings;
        // That page may be huge, and loading it again and again would hold up the backup that needs it.
        if self.gc.stopped_at.is_some_and(|end| end > *kept_after && leases.need(end)) {
            self.raise_retention_cutoff(clock, ctx.outbox);
            self.gc.due = clock.now() + self.gc_interval();
        } else if ctx.has_stored_inherited() && !ctx.is_reclaiming {
            let complete = match self.is_recording() {
                true => ctx.intents.resolved_timestamp(clock).max(self.settings.kept_after),
                false => clock.reading(),
            };
            let from = row_keys::history_bucket(first).max(self.gc.resume.clone());
            let range = pages::pages_from(&from, PAGES.get());
            let load = self.pages.load(range, LoadFor::HistoryGc, ctx.outbox);
            self.gc.load = Some((load, complete));
        }
    }

    /// Takes the rows for a [`LoadFor::HistoryGc`], and deletes the pages that are old enough.
    pub fn gc_loaded(
        &mut self,
        rows: Vec<Row>,
        clock: &Clock,
        ctx: &mut Context,
    ) -> Result<(), Malformed> {
        let (load, complete) = self.gc.load.take().expect("it asked for them");
        let Loaded { rows, rest } = load.finish(rows);
        self.raise_retention_cutoff(clock, ctx.outbox);
        self.gc.due = clock.now() + ctx.tuning.sweep;
        let (mut newest, mut has_young_page) = (None, false);
        for page in &rows {
            let (bucket, time) = row_keys::parse_history_page(&page.name)?;
            if self.is_on() && self.settings.redate(bucket, time, clock) {
                ctx.outbox.put(row_keys::HISTORY, &self.settings);
            }
            let is_old = self.settings.has_outlived(bucket, time, clock);
            let is_given_up = !self.is_recording() || bucket.end() <= self.settings.kept_after;
            let is_needed = !is_old || self.settings.leases.need(bucket.end());
            has_young_page = bucket.end() > complete || (is_needed && !is_given_up);
            self.gc.stopped_at = has_young_page.then(|| bucket.end());
            if has_young_page || ctx.outbox.size() > ctx.tuning.max_batch_bytes / 2 {
                break;
            }
            self.delete_page(page, ctx.outbox)?;
            newest = Some((bucket, time.min(clock.wall_limit())));
        }
        if let Some((bucket, time)) = newest {
            self.settings.first_bucket = Some(bucket);
            // mutant: feed_too_old
            self.truncate(bucket.end(), time, ctx.outbox);
        }
        if rows.is_empty() && !self.is_recording() && complete >= self.settings.kept_after {
            self.settings.first_bucket = None;
            ctx.outbox.put(row_keys::HISTORY, &self.settings);
        } else if self.is_recording() && (has_young_page || rest.is_none()) {
            self.gc.due = clock.now() + self.gc_interval();
        }
        Ok(())
    }

    fn delete_page(&mut self, page: &Row, outbox: &mut Outbox) -> Result<(), Malformed> {
        coverage::reached("history: a page is deleted");
        for item in pages::items(page) {
            if let Item::IndexRow(row) = item? {
                outbox.log(Change::Delete { row });
            }
        }
        outbox.log(Change::Delete { row: &page.name });
        self.gc.resume = row_keys::successor(&page.name);
        Ok(())
    }
}
