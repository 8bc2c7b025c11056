//! Reading the index of the keys that [expire](crate::keyspace::expiry), which is in order of time.
//!
//! The index is in the engine. The leader remembers only the earliest time in it, and reads it a
//! page at a time once that time has passed.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Blob, Clock, Instant, Threshold,
    codec::Malformed,
    rows::{Query, Range, Row},
    step::UnixMillis,
};

use crate::{
    Effect,
    ids::{BatchId, LoadFor, LoadId},
    outbox::Outbox,
    row_keys,
};

/// How many keys one page of the index may expire.
const PAGE: Threshold = Threshold::new(256, 2);
/// How often a shard that has expiring keys looks at the wall clock.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How many batches' rows are told apart. Those of earlier ones count as the oldest of these's.
const MAX_ADDED: usize = 1024;

/// Stands for the earliest time until the index has been read. No key expires so early.
const UNREAD: UnixMillis = 0;

/// What a leader knows of its index.
pub struct ExpiryIndex {
    /// No row is earlier, except those that the pass under way has yet to report.
    earliest: Option<UnixMillis>,
    /// For each batch that the engine may lack, the earliest row that it adds.
    unstored: VecDeque<(BatchId, UnixMillis)>,
    /// The same for each batch, stored or not, whose earliest row no later batch has matched.
    added: VecDeque<(BatchId, UnixMillis)>,
    /// Where the pass under way goes on.
    resume: Option<Blob>,
    next_poll: Instant,
    /// No page is read before this, however it is hurried.
    paused_until: Instant,
    is_loading: bool,
    /// The last batch that the engine has.
    stored: BatchId,
    /// What `stored` was when the pass under way began, and when the last complete pass began.
    pass_began_after: BatchId,
    last_pass_began_after: BatchId,
    /// The time of the first row that the last complete pass did not report.
    last_pass_ended_at: UnixMillis,
    /// The latest time of a row that has been reported since a key was last missed.
    latest_reported: UnixMillis,
}

impl ExpiryIndex {
    /// A new leader's, which must look once to learn whether there are any rows.
    pub fn unknown() -> ExpiryIndex {
        ExpiryIndex {
            earliest: Some(UNREAD),
            unstored: VecDeque::new(),
            added: VecDeque::new(),
            resume: None,
            next_poll: Instant(0),
            paused_until: Instant(0),
            is_loading: false,
            stored: BatchId::NONE,
            pass_began_after: BatchId::NONE,
            last_pass_began_after: BatchId::NONE,
            last_pass_ended_at: UNREAD,
            latest_reported: UNREAD,
        }
    }

    /// If not, no key of the shard has an expiry.
    #[inline]
    pub fn may_have_rows(&self) -> bool {
        self.earliest.is_some() || self.is_loading
    }

    /// The time of the row that is expected next.
    pub fn earliest(&self) -> Option<UnixMillis> {
        self.earliest
    }

    /// Notes a row that this batch adds.
    pub fn add(&mut self, at: UnixMillis, batch: BatchId) {
        self.expect(at);
        match self.unstored.back_mut() {
            Some((last, earliest)) if *last == batch => *earliest = at.min(*earliest),
            _ => self.unstored.push_back((batch, at)),
        }
        while self.added.pop_back_if(|(_, earliest)| *earliest >= at).is_some() {}
        if self.added.back().is_none_or(|(last, _)| *last < batch) {
            self.added.push_back((batch, at));
        }
        if let Some((_, earliest)) = (self.added.len() > MAX_ADDED).then(|| self.added[0]) {
            self.added.pop_front();
            self.added[0].1 = earliest;
        }
    }

    /// No batch after this one has added a row that is earlier than `time`. It is never
    /// [`BatchId::NONE`], which also stands for a pass that has missed a key.
    pub fn last_to_add_before(&self, time: UnixMillis) -> BatchId {
        let earlier = self.added.partition_point(|(_, earliest)| *earliest < time);
        earlier.checked_sub(1).map_or(BatchId::NONE.next(), |last| self.added[last].0)
    }

    /// The engine has every batch up to this one.
    pub fn stored(&mut self, batch: BatchId) {
        self.stored = batch;
        while self.unstored.pop_front_if(|(added_in, _)| *added_in <= batch).is_some() {}
    }

    /// Whether every key that was to expire before `time` while `batch` was open has been reported.
    pub fn has_reported_all(&self, batch: BatchId, time: UnixMillis) -> bool {
        let is_between_passes = !self.is_loading && self.resume.is_none();
        self.last_pass_began_after >= batch && self.last_pass_ended_at >= time
            || is_between_passes && self.earliest.is_none_or(|at| at >= time)
    }

    /// Whether a pass that still counts may have reported a key with this time.
    pub fn may_have_reported(&self, time: UnixMillis) -> bool {
        // mutant: expiry_called_off
        time <= self.latest_reported
    }

    /// A key that was reported could not be deleted, so only a new pass is complete. That pass waits
    /// until `retry_at`, since one that began at once would only be refused again.
    pub fn note_missed_key(&mut self, retry_at: Instant) {
        (self.paused_until, self.latest_reported) = (retry_at, UNREAD);
        (self.pass_began_after, self.last_pass_began_after) = (BatchId::NONE, BatchId::NONE);
    }

    /// Makes the next page due at once, unless it would begin a further pass before `batch` is
    /// stored, or one that could get no further than the last.
    pub fn expedite(&mut self, batch: BatchId, clock: &Clock) {
        let is_useful =
            self.last_pass_began_after < batch || self.last_pass_ended_at < clock.wall_reached();
        if self.earliest == Some(UNREAD)
            || self.resume.is_some()
            || self.stored >= batch && is_useful
        {
            self.next_poll = clock.now();
        }
    }

    /// When [`ExpiryIndex::poll`] is next needed.
    pub fn deadline(&self) -> Option<Instant> {
        (self.earliest.is_some() && !self.is_loading)
            .then_some(self.next_poll.max(self.paused_until))
    }

    /// Asks for the next page if a key may be overdue, unless the shard is busy.
    pub fn poll(&mut self, is_busy: bool, clock: &Clock, outbox: &mut Outbox) {
        if self.deadline().is_none_or(|due| due > clock.now()) {
            return;
        }
        self.next_poll = clock.now() + POLL_INTERVAL;
        let unconfirmed = clock.wall_reached()..clock.wall_earliest();
        if self.earliest.is_some_and(|at| unconfirmed.contains(&at)) {
            outbox.send(Effect::ReadClocks);
        }
        let Some(earliest) = self.earliest.filter(|&at| at < clock.wall_reached() && !is_busy)
        else {
            return;
        };
        // Starting at the earliest row spares the engine the tombstones of all before it.
        let from = self.resume.take().unwrap_or_else(|| {
            self.pass_began_after = self.stored;
            self.earliest = self.unstored.iter().map(|(_, at)| *at).min();
            Blob::new(&row_keys::expiry(earliest, &[]))
        });
        self.is_loading = true;
        let prefix = Blob::new(row_keys::EXPIRIES);
        let query = Query::Range(Box::new(Range { from, prefix, limit: PAGE.get(), heads: true }));
        outbox.send(Effect::Load { load: LoadId(LoadFor::ExpiryIndex), query });
    }

    /// Takes a page, and returns the keys on it that are overdue. If the next page may have more, it
    /// is due after `page_interval`.
    pub fn loaded(
        &mut self,
        rows: &[Row],
        clock: &Clock,
        page_interval: Duration,
    ) -> Result<Vec<Blob>, Malformed> {
        self.is_loading = false;
        let mut overdue = Vec::new();
        for row in rows {
            let (at, key) = row_keys::parse_expiry(&row.name)?;
            // The row is expected again until the engine has lost it, in case the deletion fails.
            self.expect(at);
            if at >= clock.wall_reached() {
                (self.last_pass_began_after, self.last_pass_ended_at) = (self.pass_began_after, at);
                return Ok(overdue);
            }
            self.latest_reported = self.latest_reported.max(at);
            overdue.push(key.into());
        }
        if let Some(last) = rows.last().filter(|_| Range::is_full(PAGE.get(), rows)) {
            self.resume = Some(Blob::new(&row_keys::after(&last.name)));
            self.next_poll = clock.now() + page_interval;
        } else {
            self.last_pass_began_after = self.pass_began_after;
            self.last_pass_ended_at = UnixMillis::MAX;
        }
        Ok(overdue)
    }

    fn expect(&mut self, at: UnixMillis) {
        self.earliest = Some(self.earliest.map_or(at, |earliest| earliest.min(at)));
    }
}
