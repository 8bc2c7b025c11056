//! The rows of the change log: pages of records, and the few index rows that point to them.
//!
//! The engine lags the log by a moment. So the leader keeps the rows that it has written until they
//! are stored, and adds them to what it loads. A query therefore never waits for a checkpoint.
//!
//! A page is a list of items, each of which is a kind and some bytes. Its records are usually compressed
//! into one item. The leader does that once, so the log and every replica get the smaller page.

use std::collections::VecDeque;

use tallyport_model::{
    Blob, Clock, Slot,
    codec::{self, Malformed, compression},
    coverage,
    history::{ChangeRecord, Position, TimeBucket, Transaction},
    rows::{Change, Query, Range, Row},
    step::UnixMillis,
};

use crate::{
    Effect,
    ids::{BatchId, LoadFor, LoadId},
    outbox::Outbox,
    row_keys::{self, RowName},
};

/// An item that is an encoded [`ChangeRecord`].
const RECORD: u8 = 0;
/// The name of an index row that points to this page's bucket, and is deleted with the page.
const INDEX_ROW: u8 = 1;
/// A list of [`RECORD`] items, compressed.
const COMPRESSED: u8 = 2;

/// A page with more records than this is left as it is. So the 64 pages of one load never expand to more
/// than [`Range::MAX_BYTES`], however well they compress.
const MAX_COMPRESSED_BYTES: usize = 16 << 10;
/// The most that the kind and the length of a [`COMPRESSED`] item take.
const COMPRESSED_OVERHEAD: usize = 3;

pub struct Pages {
    /// The pages of the open batch.
    open: Vec<OpenPage>,
    /// At least what they will take in the log.
    open_bytes: usize,
    unstored: VecDeque<(BatchId, Row)>,
    /// Tells apart the pages of one bucket. It starts at random, so no other leader's match ours.
    serial: u64,
    scratch: Vec<u8>,
}

struct OpenPage {
    bucket: TimeBucket,
    time: UnixMillis,
    /// Both of these are lists of items.
    records: Vec<u8>,
    index_rows: Vec<u8>,
}

impl OpenPage {
    /// It is never longer than the two lists together.
    fn into_value(self) -> Vec<u8> {
        let mut value = self.records;
        if value.len() <= MAX_COMPRESSED_BYTES
            && let Some(compressed) = compression::compress(&value)
            && compressed.len() + COMPRESSED_OVERHEAD < value.len()
        {
            coverage::reached("history: a page is compressed");
            value.clear();
            put_item(COMPRESSED, &compressed, &mut value);
        }
        value.extend_from_slice(&self.index_rows);
        value
    }
}

fn put_item(kind: u8, bytes: &[u8], items: &mut Vec<u8>) {
    items.push(kind);
    codec::put_bytes(bytes, items);
}

/// The kind and the bytes of each item in a list that belongs to this page.
fn items<'a>(
    mut list: &'a [u8],
    page: &'a Row,
) -> impl Iterator<Item = Result<(u8, &'a [u8]), Malformed>> {
    std::iter::from_fn(move || {
        let kind = *list.split_off_first()?;
        let item = codec::take_bytes(&mut list).map(|bytes| (kind, bytes));
        Some(item.ok_or_else(|| malformed("is cut short", page)))
    })
}

#[cold]
fn malformed(problem: &str, page: &Row) -> Malformed {
    Malformed::new(format_args!("a page of history {problem}")).in_row(&page.name)
}

/// Visits a page's records. They are still encoded, so a reader decodes only those that it wants.
pub fn for_each_record(
    page: &Row,
    mut visit: impl FnMut(&[u8]) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    let unknown = || malformed("has an item of no known kind", page);
    items(&page.value, page).try_for_each(|item| match item? {
        (RECORD, record) => visit(record),
        (INDEX_ROW, _) => Ok(()),
        (COMPRESSED, bytes) => {
            let list = compression::decompress(bytes);
            let list = list.ok_or_else(|| malformed("does not decompress", page))?;
            items(&list, page).try_for_each(|item| match item? {
                (RECORD, record) => visit(record),
                _ => Err(unknown()),
            })
        }
        _ => Err(unknown()),
    })
}

/// The names of the index rows that are deleted with a page.
pub fn index_rows_of(page: &Row) -> impl Iterator<Item = Result<&[u8], Malformed>> {
    let name = |(kind, bytes)| (kind == INDEX_ROW).then_some(bytes);
    items(&page.value, page).filter_map(move |item| item.map(name).transpose())
}

/// The position of an encoded record, which is all that a scan needs in order to pass it over.
pub fn position_of(mut record: &[u8]) -> Result<Position, Malformed> {
    codec::take(&mut record)
}

impl Pages {
    pub fn new(seed: u64) -> Pages {
        let (open, unstored, scratch) = Default::default();
        Pages { open, open_bytes: 0, unstored, serial: seed, scratch }
    }

    #[inline]
    pub fn unlogged_bytes(&self) -> usize {
        self.open_bytes
    }

    pub(super) fn add_record(
        &mut self,
        part: Transaction,
        peers: Vec<Slot>,
        emptied: Vec<u32>,
        is_anchor: bool,
        clock: &Clock,
    ) {
        let is_time_in_doubt =
            !clock.is_time_precise() || clock.has_stepped_ahead() || !clock.is_borne_out(part.time);
        let (position, earliest) = (part.position, || part.time.min(clock.wall_passed()));
        // A participant records its part later, when a time that has passed says nothing of the commit.
        let bound = (is_time_in_doubt && is_anchor).then(earliest);
        self.add(&ChangeRecord { part, peers, is_time_in_doubt, emptied }, clock);
        if let Some(time) = bound {
            coverage::reached("history: a doubtful date is given a lower bound");
            let (receipt, keys, peers, emptied) = Default::default();
            let part = Transaction { position, time, receipt, keys };
            self.add(&ChangeRecord { part, peers, is_time_in_doubt: false, emptied }, clock);
        }
    }

    fn add(&mut self, record: &ChangeRecord, clock: &Clock) {
        let mut encoded = std::mem::take(&mut self.scratch);
        codec::encode_into(record, &mut encoded);
        self.add_item(TimeBucket::of(record.part.position.at), RECORD, &encoded, clock);
        encoded.clear();
        encoded.shrink_to(64 << 10);
        self.scratch = encoded;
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
        self.add_item(bucket, INDEX_ROW, &name, clock);
        self.put(&name, &[], outbox);
    }

    fn add_item(&mut self, bucket: TimeBucket, kind: u8, bytes: &[u8], clock: &Clock) {
        // Nearly every item is in one of the last few buckets, and a second page does no harm.
        let mut recent = (0..self.open.len()).rev().take(8);
        let place = recent.find(|&place| self.open[place].bucket == bucket).unwrap_or_else(|| {
            self.open_bytes += row_keys::HISTORY_PAGE_OVERHEAD;
            // If the hybrid clock has leapt since the commit, the bucket alone makes it seem old.
            let time = clock.wall_at(bucket.end()).max(clock.wall());
            let (records, index_rows) = (Vec::with_capacity(2048), Vec::new());
            self.open.push(OpenPage { bucket, time, records, index_rows });
            self.open.len() - 1
        });
        let page = &mut self.open[place];
        let list = if kind == RECORD { &mut page.records } else { &mut page.index_rows };
        let before = list.len();
        put_item(kind, bytes, list);
        self.open_bytes += list.len() - before;
    }

    /// Adds the open pages to the open batch.
    #[inline]
    pub fn close(&mut self, outbox: &mut Outbox) {
        while let Some(page) = self.open.pop() {
            self.serial = self.serial.wrapping_add(1);
            let name = row_keys::history_page(page.bucket, page.time, self.serial);
            self.put(&name, &page.into_value(), outbox);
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
        let pending = PendingLoad { limit: range.limit, unstored: unstored.collect() };
        (pending, Effect::Load { load: LoadId(load), query: Query::Range(Box::new(range)) })
    }
}

/// The range of pages from this name on.
pub fn pages_from(from: &[u8], limit: usize) -> Range {
    Range { from: from.into(), prefix: row_keys::HISTORY_PAGES.into(), limit, heads: false }
}

/// A load that the engine has yet to answer.
#[derive(Default)]
pub struct PendingLoad {
    limit: usize,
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
        let last = rows.last().filter(|_| Range::is_full(self.limit, &rows));
        let rest = last.map(|row| row_keys::successor(&row.name));
        let is_due = |row: &Row| rest.as_ref().is_none_or(|rest| *row.name < **rest);
        rows.extend(self.unstored.into_iter().filter(is_due));
        rows.sort_by(|a, b| a.name.cmp(&b.name));
        rows.dedup_by(|a, b| a.name == b.name);
        Loaded { rows, rest }
    }
}

/// The range of a key's index rows for this bucket and earlier ones, newest first.
pub fn index_rows_from(head: &[u8], bucket: TimeBucket, limit: usize) -> Range {
    let from = Blob::new(&row_keys::history_index(head, bucket));
    Range { prefix: Blob::new(&from[..head.len()]), from, limit, heads: false }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page_of(records: &[&[u8]], index_row: &[u8]) -> OpenPage {
        let (bucket, time, mut list, mut index_rows) = Default::default();
        records.iter().for_each(|record| put_item(RECORD, record, &mut list));
        put_item(INDEX_ROW, index_row, &mut index_rows);
        OpenPage { bucket, time, records: list, index_rows }
    }

    fn row_of(value: &[u8]) -> Row {
        Row { name: "page".into(), value: value.into() }
    }

    fn records_in(value: &[u8]) -> Result<Vec<Vec<u8>>, Malformed> {
        let mut found = Vec::new();
        for_each_record(&row_of(value), |record| {
            found.push(record.to_vec());
            Ok(())
        })?;
        Ok(found)
    }

    #[test]
    fn a_page_is_compressed_only_if_it_shrinks_and_is_not_large() {
        for length in (0..40).chain([1000, MAX_COMPRESSED_BYTES / 2 - 3, MAX_COMPRESSED_BYTES / 2])
        {
            let record = &vec![b'x'; length][..];
            let page = page_of(&[record, record], b"index");
            let (plain, is_large) = (page.records.len(), page.records.len() > MAX_COMPRESSED_BYTES);
            let counted = plain + page.index_rows.len();
            let value = page.into_value();
            assert!(value.len() <= counted);
            assert!(length < 20 || (value[0] == COMPRESSED) != is_large, "{length}");
            assert_eq!(records_in(&value).unwrap(), [record, record]);
            let row = row_of(&value);
            assert_eq!(index_rows_of(&row).collect::<Vec<_>>(), [Ok(&b"index"[..])]);
        }
    }

    #[test]
    fn a_page_of_an_earlier_release_has_its_items_in_any_order() {
        assert_eq!(records_in(b"\0\x01a\x01\x01i\0\x01b").unwrap(), [b"a", b"b"]);
    }

    #[test]
    fn a_page_that_cannot_be_read_is_an_error_and_not_an_empty_page() {
        for value in [&b"\0\x02a"[..], b"\x02\x01a", b"\x03\x01a"] {
            records_in(value).unwrap_err();
        }
    }

    #[test]
    fn a_compressed_page_matches_its_golden_bytes() {
        let value =
            page_of(&[b"wallet:{ann} pays", b"wallet:{ann} is paid"], b"index").into_value();
        assert_eq!(value[0], COMPRESSED);
        tallyport_golden::check_bytes("shard::history::pages", [("compressed", value)]);
    }
}
