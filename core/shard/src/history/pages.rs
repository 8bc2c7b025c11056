//! The rows of the change log: pages of records, and the few index rows that point to them.
//!
//! The engine lags the log by a moment. So the leader keeps the rows that it has written until they
//! are stored, and adds them to what it loads. A query therefore never waits for a checkpoint.

use std::collections::VecDeque;

use tallyport_model::{
    Blob, Clock,
    codec::{self, Malformed},
    coverage,
    history::{Position, TimeBucket},
    rows::{Change, Query, Range, Row, Share},
    step::UnixMillis,
};

use super::writing::NewRecord;
use crate::{
    Effect,
    ids::{BatchId, LoadFor, LoadId},
    outbox::Outbox,
    row_keys::{self, RowName},
};

pub struct Pages {
    /// The pages of the open batch: each one's bucket, wall time and items.
    open: Vec<(TimeBucket, UnixMillis, Vec<u8>)>,
    open_bytes: usize,
    unstored: VecDeque<(BatchId, Row)>,
    /// Tells apart the pages of one bucket. It starts at random, so no other leader's match ours.
    serial: u64,
    /// An emptied page.
    spare: Vec<u8>,
}

/// One item of a page.
pub enum Item<'a> {
    /// An encoded [`ChangeRecord`](tallyport_model::history::ChangeRecord).
    Record(&'a [u8]),
    /// The name of an index row that points to this page's bucket, and is deleted with the page.
    IndexRow(&'a [u8]),
}

/// A page's items. Each is a kind and some bytes, so a reader decodes only those that it wants.
pub fn items(page: &Row) -> impl Iterator<Item = Result<Item<'_>, Malformed>> {
    let mut rest = &*page.value;
    std::iter::from_fn(move || {
        let is_record = *rest.split_off_first()? == 0;
        let item = codec::take_bytes(&mut rest)
            .map(if is_record { Item::Record } else { Item::IndexRow })
            .ok_or_else(|| Malformed::new("a page of history is cut short").in_row(&page.name));
        Some(item)
    })
}

/// The position of an encoded record, which is all that a scan needs in order to pass it over.
pub fn position_of(mut record: &[u8]) -> Result<Position, Malformed> {
    codec::take(&mut record)
}

impl Pages {
    pub fn new(seed: u64) -> Pages {
        let (open, unstored, spare) = Default::default();
        Pages { open, open_bytes: 0, unstored, serial: seed, spare }
    }

    #[inline]
    pub fn unlogged_bytes(&self) -> usize {
        self.open_bytes
    }

    pub(super) fn add_record(&mut self, record: NewRecord, is_anchor: bool, clock: &Clock) {
        let time = record.time;
        let is_time_in_doubt =
            !clock.is_time_precise() || clock.has_stepped_ahead() || !clock.is_borne_out(time);
        self.add(record, is_time_in_doubt, clock);
        // A participant records its part later, when a time that has passed says nothing of the commit.
        if is_time_in_doubt && is_anchor {
            coverage::reached("history: a doubtful date is given a lower bound");
            // mutant: bound_by_leapt_clock
            let time = time.min(clock.wall_passed());
            self.add(NewRecord::empty(record.position, time), false, clock);
        }
    }

    #[inline(never)]
    fn add(&mut self, record: NewRecord, is_time_in_doubt: bool, clock: &Clock) {
        self.add_item(
            TimeBucket::of(record.position.at),
            0,
            |out| record.write(is_time_in_doubt, out),
            clock,
        );
    }

    /// Notes that a key has a record in this bucket, to which no newer record may point.
    pub(super) fn add_index_row(
        &mut self,
        head: &[u8],
        bucket: TimeBucket,
        clock: &Clock,
        outbox: &mut Outbox,
    ) {
        let name = row_keys::history_index(head, bucket);
        self.add_item(bucket, 1, |out| out.extend_from_slice(&name), clock);
        self.put(&name, &[], outbox);
    }

    #[inline(always)]
    fn add_item(
        &mut self,
        bucket: TimeBucket,
        kind: u8,
        write: impl FnOnce(&mut Vec<u8>),
        clock: &Clock,
    ) {
        // Nearly every item is in one of the last few buckets, and a second page does no harm.
        let mut recent = (0..self.open.len()).rev().take(8);
        let place = recent.find(|&place| self.open[place].0 == bucket).unwrap_or_else(|| {
            self.open_bytes += row_keys::HISTORY_PAGE_OVERHEAD;
            // If the hybrid clock has leapt since the commit, the bucket alone makes it seem old.
            // mutant: late_page_dated_now
            let time = clock.wall_at(bucket.end()).max(clock.wall());
            self.open.push((bucket, time, std::mem::take(&mut self.spare)));
            self.open.len() - 1
        });
        let page = &mut self.open[place].2;
        let before = page.len();
        page.push(kind);
        codec::put_with(page, write);
        self.open_bytes += page.len() - before;
    }

    /// Adds the open pages to the open batch.
    #[inline]
    pub fn close(&mut self, outbox: &mut Outbox) {
        if !self.open.is_empty() {
            self.close_each(outbox);
        }
    }

    #[inline(never)]
    fn close_each(&mut self, outbox: &mut Outbox) {
        while let Some((bucket, time, mut items)) = self.open.pop() {
            self.serial = self.serial.wrapping_add(1);
            self.put(&row_keys::history_page(bucket, time, self.serial), &items, outbox);
            items.clear();
            items.shrink_to(64 << 10);
            self.spare = items;
        }
        self.open_bytes = 0;
    }

    fn put(&mut self, row: &[u8], value: &[u8], outbox: &mut Outbox) {
        outbox.log(Change::Put { row, value });
        self.unstored
            .push_back((outbox.open_batch(), Row { name: row.into(), value: value.into() }));
    }

    pub fn note_stored(&mut self, stored: BatchId) {
        while self.unstored.pop_front_if(|(batch, _)| *batch <= stored).is_some() {}
    }

    /// Asks the engine for a range of rows. [`PendingLoad::finish`] takes its answer.
    pub(super) fn load(&mut self, range: Range, load: LoadFor, outbox: &mut Outbox) -> PendingLoad {
        let (pending, effect) = self.prepare_load(range, load, outbox);
        outbox.send(effect);
        pending
    }

    /// As [`Pages::load`], but the caller chooses when the engine is asked.
    pub(super) fn prepare_load(
        &mut self,
        range: Range,
        load: LoadFor,
        outbox: &mut Outbox,
    ) -> (PendingLoad, Effect) {
        self.close(outbox);
        // They are copied now, since they may be stored just after the engine has been read.
        let is_within = |row: &&Row| row.name >= range.from && row.name.starts_with(&range.prefix);
        let unstored = self.unstored.iter().map(|(_, row)| row).filter(is_within).cloned();
        let pending =
            PendingLoad { full_at: (range.limit, Range::MAX_BYTES), unstored: unstored.collect() };
        (pending, Effect::Load { load: LoadId(load), query: Query::Range(Box::new(range)) })
    }

    /// As [`Pages::prepare_load`], for the pages of one share of the feed.
    pub(super) fn prepare_share(
        &mut self,
        share: Share,
        load: LoadFor,
        outbox: &mut Outbox,
    ) -> (PendingLoad, Effect) {
        self.close(outbox);
        let is_wanted = |row: &&Row| {
            (&share.from..&share.until).contains(&&row.name)
                && share.next_after_unwanted(&row.name).is_none()
        };
        let unstored = self.unstored.iter().map(|(_, row)| row).filter(is_wanted).cloned();
        let pending =
            PendingLoad { full_at: (usize::MAX, share.max_bytes), unstored: unstored.collect() };
        (pending, Effect::Load { load: LoadId(load), query: Query::Share(Box::new(share)) })
    }
}

/// The range of pages from this name on.
pub fn pages_from(from: &[u8], limit: usize) -> Range {
    Range {
        from: from.into(),
        prefix: row_keys::HISTORY_PAGES.into(),
        until: None,
        limit,
        heads: false,
    }
}

/// A load that the engine has yet to answer.
#[derive(Default)]
pub struct PendingLoad {
    /// An answer of so many rows, or so many bytes, may not be all.
    full_at: (usize, usize),
    unstored: Vec<Row>,
}

/// The first rows of a range, in order.
pub struct Loaded {
    pub rows: Vec<Row>,
    /// Where the rest begins, unless these are all.
    pub rest: Option<RowName>,
}

impl PendingLoad {
    pub fn finish(self, mut rows: Vec<Row>) -> Loaded {
        let (limit, max_bytes) = self.full_at;
        let is_full = rows.len() >= limit || rows.iter().map(Row::size).sum::<usize>() >= max_bytes;
        let last = rows.last().filter(|_| is_full);
        let rest = last.map(|row| row_keys::successor(&row.name));
        let is_due = |row: &Row| rest.as_ref().is_none_or(|rest| *row.name < **rest);
        // mutant: feed_unstored_pages
        rows.extend(self.unstored.into_iter().filter(is_due));
        rows.sort_by(|a, b| a.name.cmp(&b.name));
        rows.dedup_by(|a, b| a.name == b.name);
        Loaded { rows, rest }
    }
}

/// The range of a key's index rows for this bucket and earlier ones, newest first.
pub fn index_rows_from(head: &[u8], bucket: TimeBucket, limit: usize) -> Range {
    let from = Blob::new(&row_keys::history_index(head, bucket));
    Range { prefix: Blob::new(&from[..head.len()]), from, until: None, limit, heads: false }
}
