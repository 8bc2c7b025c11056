//! Reading the index of the keys that [expire](crate::keyspace::expiry), which is in order of time.
//!
//! The index is in the engine. The leader remembers only the earliest time in it, and reads it a
//! page at a time once that time has passed.
//!
//! Each renewal of a lifetime leaves a deleted row, which a read must step over. So a pass looks only a
//! little beyond the present. What lies further is read as its time nears, in ever longer stretches.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Blob, Clock, Instant,
    codec::Malformed,
    rows::{Query, Range, Row},
    step::UnixMillis,
};

use crate::{
    Effect,
    ids::{BatchId, LoadFor, LoadId},
    limits::expiry_index::{MAX_ADDED, PAGE, POLL_INTERVAL},
    outbox::Outbox,
    row_keys,
};

/// How far beyond the present a pass looks when a key is due, in milliseconds.
const LEAST_LOOK_AHEAD: UnixMillis = 250;
/// Each pass that no key has called for looks so many times as far as the last.
const LOOK_AHEAD_GROWTH: UnixMillis = 4;
/// A pass that would look further than this reads to the end.
const MOST_LOOK_AHEAD: UnixMillis = 4000;

/// Stands for the earliest time until the index has been read. No key expires so early.
const UNREAD: UnixMillis = 0;

/// What a leader knows of its index.
pub struct ExpiryIndex {
    /// No row is earlier, except those that the pass under way has yet to report, and the unread ones.
    earliest: Option<UnixMillis>,
    /// The last pass stopped at this time without having met a later row, and there may be some.
    unread_from: Option<UnixMillis>,
    /// How far the pass under way looks beyond the present, and where its latest page must end.
    look_ahead: UnixMillis,
    page_end: Option<UnixMillis>,
    /// The latest time about which somebody has asked.
    wanted: UnixMillis,
    /// The latest row that has been added or read. Once a pass has been to the end, no row is later.
    latest: UnixMillis,
    has_read_to_end: bool,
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
            unread_from: None,
            look_ahead: LEAST_LOOK_AHEAD,
            page_end: None,
            wanted: UNREAD,
            latest: UNREAD,
            has_read_to_end: false,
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
        self.earliest.is_some() || self.is_loading || self.unread_from.is_some()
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
            || is_between_passes && self.next_start().is_none_or(|at| at >= time)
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
    /// stored, or one that could get no further than the last. The caller waits for all keys before `time`.
    pub fn expedite(&mut self, batch: BatchId, time: UnixMillis, clock: &Clock) {
        self.wanted = self.wanted.max(time);
        let is_useful = self.last_pass_began_after < batch
            || self.last_pass_ended_at < clock.wall_reached()
            || self.unread_from.is_some_and(|from| from < time);
        if self.earliest == Some(UNREAD)
            || self.resume.is_some()
            || self.stored >= batch && is_useful
        {
            self.next_poll = clock.now();
        }
    }

    /// When [`ExpiryIndex::poll`] is next needed.
    pub fn deadline(&self) -> Option<Instant> {
        (self.next_start().is_some() && !self.is_loading)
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
        let present = clock.wall_reached().max(clock.wall()).max(self.wanted);
        let is_key_due = self.earliest.is_some_and(|at| at < clock.wall_reached());
        let is_due = is_key_due || self.unread_from.is_some_and(|from| from < present);
        let Some(start) = self.next_start().filter(|_| is_due && !is_busy) else { return };
        // Starting at the earliest row spares the engine the tombstones of all before it.
        let from = self.resume.take().unwrap_or_else(|| {
            self.pass_began_after = self.stored;
            self.earliest = self.unstored.iter().map(|(_, at)| *at).min();
            self.unread_from = None;
            self.look_ahead = match start {
                UNREAD => UnixMillis::MAX,
                _ if is_key_due => LEAST_LOOK_AHEAD,
                _ => self.look_ahead.saturating_mul(LOOK_AHEAD_GROWTH),
            };
            Blob::new(&row_keys::expiry(start, &[]))
        });
        self.is_loading = true;
        self.page_end =
            (self.look_ahead <= MOST_LOOK_AHEAD).then(|| present.saturating_add(self.look_ahead));
        let until = self.page_end.map(|end| Blob::new(&row_keys::expiry(end, &[])));
        let (prefix, limit) = (Blob::new(row_keys::EXPIRIES), PAGE.get());
        let query = Query::Range(Box::new(Range { from, prefix, until, limit, heads: true }));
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
        let is_full = Range::is_full(PAGE.get(), rows);
        self.has_read_to_end |= self.page_end.is_none() && !is_full;
        if let Some(last) = rows.last() {
            self.latest = self.latest.max(row_keys::parse_expiry(&last.name)?.0);
        }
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
        if let Some(last) = rows.last().filter(|_| is_full) {
            self.resume = Some(Blob::new(&row_keys::after(&last.name)));
            self.next_poll = clock.now() + page_interval;
        } else {
            self.last_pass_began_after = self.pass_began_after;
            // mutant: expiry_reads_on
            self.unread_from =
                self.page_end.filter(|&end| !self.has_read_to_end || end <= self.latest);
            self.last_pass_ended_at = self.unread_from.unwrap_or(UnixMillis::MAX);
        }
        Ok(overdue)
    }

    /// Where the next pass must begin.
    #[inline]
    fn next_start(&self) -> Option<UnixMillis> {
        self.earliest.into_iter().chain(self.unread_from).min()
    }

    fn expect(&mut self, at: UnixMillis) {
        self.latest = self.latest.max(at);
        self.earliest = Some(self.earliest.map_or(at, |earliest| earliest.min(at)));
    }
}
