//! A shard's change log, from which come the change feed and each key's history.
//!
//! While history is on, every commit adds a [record] to the log entry that holds its writes.
//! Records are ordinary rows, so elections, snapshots and restarts need to know nothing of them.
//! One batch's records for one [`TimeBucket`] share a row, a *page*, so a trade adds bytes and
//! hardly any rows. Pages are in order of bucket, however late an intent is resolved.
//!
//! | module | subject |
//! |---|---|
//! | [`record`], [`writing`] | what a commit records, and how that is encoded |
//! | [`pages`] | writing pages, and loading them before or after the engine has them |
//! | [`queries`] | serving requests, and the resolved timestamp |
//! | [`scan`], [`seek`], [`key_walk`] | reading by position, by wall time and by key |
//! | [`gc`] | deleting pages after the retention period |
//! | [`leases`] | recording and keeping changes for a backup |
//! | [`epochs`] | telling this past from one that older disks have lost |

mod backups;
mod epochs;
mod gc;
mod key_walk;
mod leases;
mod pages;
mod queries;
mod record;
mod scan;
mod seek;
mod split;
mod writing;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Clock, Instant, Timestamp,
    codec::{self, Malformed},
    history::{HistoryStatus, TimeBucket},
    protocol::{Attempt, RequestId},
    step::UnixMillis,
    wall_time::{DISPUTE, MAX_AGE},
};

pub use self::record::Origin;
use self::{
    backups::Backups, epochs::Epochs, gc::Gc, leases::Leases, pages::Pages, queries::Queries,
    record::Shortcuts,
};
use crate::{
    context::Context,
    limits::history::{MAX_SPELLS, REDATE_INTERVAL},
    outbox::Outbox,
    row_keys,
};

/// The date of what happens while nothing bounds the wall time. It is the year 9999.
const UNDATED: UnixMillis = 253_370_764_800_000;

/// The latest that the wall time can be now, for a date from which on history is whole.
fn latest_date(clock: &Clock) -> UnixMillis {
    clock.wall_limit().min(UNDATED)
}

fn is_far_ahead(time: UnixMillis, other: UnixMillis) -> bool {
    time.saturating_sub(other) > DISPUTE.as_millis() as UnixMillis
}

/// The part of the state that is logged. See [`HistoryStatus`] for most of the fields.
#[derive(Default, Serialize, Deserialize)]
struct Settings {
    retain_seconds: u32,
    /// The command that set `retain_seconds`, so that a late copy of an earlier one changes nothing.
    set_by: RequestId,
    kept_after: Timestamp,
    complete_after: Timestamp,
    complete_since: UnixMillis,
    is_interrupted: bool,
    /// The term of the last rebuild that interrupted history.
    rebuilt_in: u64,
    /// The clock at that rebuild.
    rebuilt_at: Timestamp,
    /// No page is in an earlier bucket. With `None`, there are no pages at all.
    first_bucket: Option<TimeBucket>,
    // mutant: backup_lease_logged
    leases: Leases,
    /// Only pages from before this wall time are past the retention period. See [`gc`].
    retention_cutoff: UnixMillis,
    /// Every page in a bucket up to this one was written by this wall time, whatever its date says.
    written_by: Option<(TimeBucket, UnixMillis)>,
    /// The intents that were too large to record when they prepared. Some may have ended since.
    unrecordable: Vec<Attempt>,
    /// The latest date, to within [`DISPUTE`], that a record has had since clocks last agreed.
    doubtful_date: UnixMillis,
    /// The ends of the spells in which records were dated too late, oldest first. Every page up to each
    /// bucket was written by that wall time.
    spells_ended: Vec<(TimeBucket, UnixMillis)>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Settings);

impl Settings {
    fn period(&self) -> Duration {
        Duration::from_secs(self.retain_seconds.into())
    }

    /// The start of the retention period, by the wall time that has surely come.
    fn retained_since(&self, clock: &Clock) -> UnixMillis {
        clock.wall_reached().saturating_sub(self.period().as_millis() as UnixMillis)
    }
}

pub struct History {
    settings: Settings,
    pub pages: Pages,
    pub epochs: Epochs,
    pub backups: Backups,
    /// If a split made this shard, the timestamp of its cut. The parent has the earlier records.
    pub born_at: Option<Timestamp>,
    queries: Queries,
    shortcuts: Shortcuts,
    /// The buffer in which a record's keys are encoded.
    scratch: Vec<u8>,
    gc: Gc,
    /// A wall time that has come, and when any later date is next compared with the clocks.
    wall_reached: UnixMillis,
    next_redate: Instant,
}

impl History {
    pub fn new(seed: u64, now: Instant) -> History {
        let (settings, backups, queries, shortcuts) = Default::default();
        let (pages, epochs) = (Pages::new(seed), Epochs::new(seed));
        let (gc, next_redate) = (Gc::new(now), now + REDATE_INTERVAL);
        History {
            settings,
            pages,
            epochs,
            backups,
            queries,
            shortcuts,
            scratch: Vec::new(),
            gc,
            wall_reached: 0,
            born_at: None,
            next_redate,
        }
    }

    /// The new leader's commits must be above the timestamps that are no longer recorded.
    pub fn recover(&mut self, row: &[u8], clock: &mut Clock) -> Result<(), Malformed> {
        self.settings = codec::decode(row)?;
        clock.observe(self.settings.kept_after.max(self.settings.complete_after));
        // A commit in one of these buckets would be taken for an earlier one, and passed over or deleted.
        let Settings { spells_ended, written_by, .. } = &self.settings;
        spells_ended.iter().chain(written_by).for_each(|(bucket, _)| clock.observe(bucket.end()));
        Ok(())
    }

    #[inline]
    pub fn is_on(&self) -> bool {
        self.settings.retain_seconds > 0
    }

    /// Whether changes are recorded, for history or only for a backup.
    #[inline]
    pub fn is_recording(&self) -> bool {
        self.is_on() || !self.settings.leases.is_empty()
    }

    #[inline]
    pub fn deadline(&self) -> Option<Instant> {
        self.settings.first_bucket.and_then(|_| self.find_deadline())
    }

    #[inline(never)]
    fn find_deadline(&self) -> Option<Instant> {
        let dues = [self.queries.deadline(), self.gc.deadline(), self.settings.leases.deadline()];
        let earlier =
            |a: Option<Instant>, b: Option<Instant>| a.zip(b).map(|(a, b)| a.min(b)).or(a).or(b);
        dues.into_iter().fold(self.redate_deadline(), earlier)
    }

    #[inline]
    fn redate_deadline(&self) -> Option<Instant> {
        let Settings { complete_since, doubtful_date, .. } = self.settings;
        (complete_since.max(doubtful_date) > self.wall_reached).then_some(self.next_redate)
    }

    /// Nothing has been lost or recorded that is yet to happen, though a time that was in doubt may
    /// have said so.
    fn redate(&mut self, clock: &Clock, outbox: &mut Outbox) {
        if self.redate_deadline().is_none_or(|due| due > clock.now()) {
            return;
        }
        (self.wall_reached, self.next_redate) =
            (clock.wall_reached(), clock.now() + REDATE_INTERVAL);
        if !clock.is_time_sure() {
            return;
        }
        let (settings, now) = (&mut self.settings, clock.wall());
        if is_far_ahead(settings.complete_since, now) {
            settings.complete_since = now.saturating_add(1);
            outbox.put(row_keys::HISTORY, settings);
        }
        if is_far_ahead(settings.doubtful_date, now) {
            let surplus = settings.spells_ended.len().saturating_sub(MAX_SPELLS - 1);
            settings.spells_ended.drain(..surplus);
            settings.spells_ended.push((TimeBucket::of(clock.reading()), now));
            settings.doubtful_date = 0;
            outbox.put(row_keys::HISTORY, settings);
        }
    }

    /// The date of a record at this timestamp, unless it is that of its `Prepare`.
    fn date(
        &mut self,
        at: Timestamp,
        prepared_at: Option<UnixMillis>,
        clock: &Clock,
        outbox: &mut Outbox,
    ) -> UnixMillis {
        if !clock.is_time_sure() {
            let settings = &mut self.settings;
            if is_far_ahead(clock.wall(), settings.doubtful_date) {
                settings.doubtful_date = clock.wall();
                outbox.put(row_keys::HISTORY, settings);
            }
            // A shard's only voter may have nothing but its own clock, which may be slow or have stopped.
            // No start by time may then be before clocks agree, or it could miss this commit.
            // mutant: sleeping_voter_dates_believed
            let may_have_slept = clock.is_doubt_unanswered();
            if prepared_at.is_none() && (may_have_slept || !clock.witnesses().have_told_time()) {
                if std::mem::replace(&mut settings.complete_since, UNDATED) < UNDATED {
                    outbox.put(row_keys::HISTORY, settings);
                }
                // Readings from before a sleep would agree on too early a time.
                if may_have_slept {
                    // mutant: redated_by_old_readings
                    self.next_redate = clock.now() + MAX_AGE;
                }
            }
        }
        prepared_at.unwrap_or_else(|| clock.wall_at(at))
    }

    fn status(&self, clock: &Clock) -> HistoryStatus {
        let Settings { retain_seconds, kept_after, complete_after, is_interrupted, .. } =
            self.settings;
        HistoryStatus {
            retain_seconds,
            kept_after,
            complete_after: complete_after.max(kept_after),
            complete_since: self.settings.complete_since.max(self.settings.retained_since(clock)),
            is_interrupted,
            rebuilt_in: self.settings.rebuilt_in,
            clock: clock.reading(),
        }
    }

    /// Gives up the records at or below this timestamp, the newest of which has this wall time.
    fn truncate(&mut self, through: Timestamp, time: UnixMillis, outbox: &mut Outbox) {
        let settings = &mut self.settings;
        settings.kept_after = settings.kept_after.max(through);
        settings.complete_since = settings.complete_since.max(time.saturating_add(1));
        outbox.put(row_keys::HISTORY, settings);
    }

    /// Makes history begin after all that has been written, because some of that has no record.
    pub fn restart(&mut self, clock: &Clock, outbox: &mut Outbox) {
        if self.is_recording() {
            self.truncate(clock.reading(), latest_date(clock), outbox);
        }
    }

    /// Turns history on or off, or changes its retention period.
    fn configure(
        &mut self,
        request_id: RequestId,
        seconds: u32,
        clock: &mut Clock,
        ctx: &mut Context,
    ) {
        let (was_on, was_recording) = (self.is_on(), self.is_recording());
        let settings = &mut self.settings;
        // The reply carries this clock, so a command that seemed earlier is later when sent again.
        clock.observe(settings.set_by.issued_at);
        if request_id <= settings.set_by {
            return;
        }
        (settings.retain_seconds, settings.set_by) = (seconds, request_id);
        settings.retention_cutoff = settings.retained_since(clock);
        if std::mem::take(&mut settings.is_interrupted) {
            (settings.complete_after, settings.complete_since) =
                (clock.reading(), latest_date(clock));
        }
        if !was_on && seconds > 0 {
            settings.complete_after = clock.reading();
            // A shard that was rebuilt may have had commits that it no longer knows of.
            if ctx.txn_records.marks().highest_commit > Timestamp(0) || settings.rebuilt_in > 0 {
                settings.complete_since = latest_date(clock);
            }
        }
        self.log_settings(was_recording, clock, ctx);
        self.gc.expedite();
    }

    /// Logs a change to the settings, which may start or stop the recording.
    fn log_settings(&mut self, was_recording: bool, clock: &mut Clock, ctx: &mut Context) {
        let (is_recording, settings) = (self.is_recording(), &mut self.settings);
        // mutant: feed_starts_at_enable
        if was_recording != is_recording {
            // Every commit that has been applied here is below this.
            settings.kept_after = clock.issue();
            self.gc.expedite();
        }
        if is_recording {
            settings.first_bucket.get_or_insert(TimeBucket::of(clock.reading()));
        }
        ctx.outbox.put(row_keys::HISTORY, settings);
        ctx.cache.records_history = is_recording;
    }

    /// Notes that the shard was rebuilt from one replica in this term. It may have lost
    /// transactions that consumers have seen, or its part of others, so the feed stops until an
    /// operator enables history again. Repeating the call changes nothing.
    pub fn note_rebuilt(&mut self, term: u64, clock: &Clock, outbox: &mut Outbox) {
        let (is_on, settings) = (self.is_on(), &mut self.settings);
        if settings.rebuilt_in < term {
            // mutant: feed_interrupted
            (settings.rebuilt_in, settings.is_interrupted) = (term, is_on);
            settings.rebuilt_at = clock.reading();
            outbox.put(row_keys::HISTORY, settings);
            outbox.expedite(outbox.open_batch());
        }
    }

    /// Whether the shard has been rebuilt since this time, and so may have lost what it logged then.
    pub fn was_rebuilt_since(&self, at: Timestamp) -> bool {
        at < self.settings.rebuilt_at
    }

    /// Does what is due for queries and for the retention period.
    #[inline]
    pub fn tick(&mut self, clock: &mut Clock, ctx: &mut Context) {
        if self.deadline().is_some_and(|due| due <= clock.now()) {
            self.expire_leases(clock, ctx);
            self.resume_queries(clock, ctx);
            self.poll_gc(clock, ctx);
            self.redate(clock, ctx.outbox);
        }
    }
}
