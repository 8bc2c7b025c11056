//! Reading records in order of position, for the feed or for chosen transactions.

use std::collections::VecDeque;

use tallyport_model::{
    Blob,
    codec::{self, Malformed},
    history::{
        ChangeRecord, Epoch, MAX_RUN_BYTES, Partition, PieceRequest, Position, QueryResult, Run,
        Selection, TimeBucket,
    },
    rows::{Range, Share},
};

use super::pages::{self, Item, Loaded};
use crate::{
    limits::history_scan::{
        DENSE_ROWS, MAX_GAPS, MAX_LOADS, PLAIN_BYTES, SMALL_BYTES, SPARSE_ROWS,
    },
    row_keys::{self, RowName},
};

/// Stretches of the feed that have no record, and end just before one that is too large for a page.
/// Without them, a consumer would have that record loaded again for every page until it got there.
#[derive(Default)]
pub struct Gaps(VecDeque<(Partition, Position, Position, u32)>);

impl Gaps {
    /// Takes a scan that has ended. It stayed within the resolved timestamp, so its gap stays empty.
    pub fn note(&mut self, scan: &Scan) {
        if let Some(partition) = scan.selection.partition()
            && scan.next_bytes > 1
            && scan.found.is_empty()
        {
            self.0.truncate(MAX_GAPS - 1);
            self.0.push_front((partition, scan.after, scan.through, scan.next_bytes));
        }
    }

    /// Ends a scan with the gap in which it begins, and says whether it is known to begin in one.
    pub fn answer(&self, scan: &mut Scan) -> bool {
        let mut gaps = self.0.iter().filter(|it| scan.selection.partition() == Some(it.0));
        let gap = gaps.find(|(_, after, through, _)| (*after..*through).contains(&scan.after));
        if let Some(&(_, _, through, next_bytes)) = gap.filter(|it| it.2 <= scan.through) {
            (scan.through, scan.next_bytes) = (through, next_bytes);
        }
        gap.is_some()
    }
}

pub struct Scan {
    pub after: Position,
    /// The last position that is wanted. It is lowered when the records would be too large.
    pub through: Position,
    pub selection: Selection,
    /// For a backup, the seal that was committed before anything was loaded.
    pub seal: Option<Epoch>,
    /// The part of a large result that is wanted, unless all of it is.
    pub piece: Option<PieceRequest>,
    max_bytes: usize,
    /// Encoded records, in no order, each with its [size](Scan::size_of) once that is known.
    found: Vec<(Position, Blob, Option<usize>)>,
    loads: usize,
    /// See [`Run::next_bytes`].
    next_bytes: u32,
}

impl Scan {
    pub fn new(after: Position, through: Position, selection: Selection, max_bytes: u32) -> Scan {
        let max_bytes = max_bytes as usize;
        Scan {
            after,
            through,
            selection,
            seal: None,
            piece: None,
            max_bytes,
            found: Vec::new(),
            loads: 0,
            next_bytes: 0,
        }
    }

    pub fn is_for_backup(&self) -> bool {
        matches!(self.selection, Selection::Through(..))
    }

    /// The first pages to load, if any are needed.
    pub fn start(&self) -> Option<Range> {
        self.range_from(row_keys::history_bucket(TimeBucket::of(self.after.at)))
    }

    /// For a scan of the feed, what to load in place of this range.
    pub fn share_from(&self, range: &Range) -> Option<Share> {
        let until = row_keys::history_bucket(TimeBucket::of(self.through.at).next());
        let max_bytes = self.max_bytes.clamp(1, MAX_RUN_BYTES);
        let (from, partition) = (range.from.clone(), self.selection.partition()?);
        Some(Share { from, until: Blob::new(&until), partition, max_bytes })
    }

    /// Takes some pages, and says which to load next.
    pub fn advance(&mut self, Loaded { rows, rest }: Loaded) -> Result<Option<Range>, Malformed> {
        for page in &rows {
            let (bucket, _) = row_keys::parse_history_page(&page.name)?;
            if self.first_wanted(bucket) != Some(bucket) {
                continue;
            }
            for item in pages::items(page) {
                let Item::Record(record) = item? else { continue };
                let position = pages::position_of(record)?;
                if self.wants(position) {
                    self.found.push((position, record.into(), None));
                }
            }
        }
        let bytes = self.keep_within_budget()?;
        let Some(rest) = rest else { return Ok(None) };

        // Only the buckets before the last page's are sure to be complete.
        self.loads += 1;
        let complete = Position::end_of(row_keys::parse_history_page(&rest)?.0.before());
        let is_feed = !matches!(self.selection, Selection::Only(_));
        let has_enough = self.selection.partition().is_some()
            && !self.found.is_empty()
            && bytes >= self.max_bytes / 2;
        if is_feed
            && (has_enough || self.loads >= MAX_LOADS.get())
            && complete > self.after
            && complete < self.through
        {
            (self.through, self.next_bytes) = (complete, 1);
        }
        Ok(self.range_from(rest))
    }

    pub fn finish(self) -> Result<QueryResult, Malformed> {
        match self.piece {
            Some(piece) => Ok(piece.cut(self.into_whole()?)),
            None => self.into_whole(),
        }
    }

    fn into_whole(self) -> Result<QueryResult, Malformed> {
        let within = self.found.iter().filter(|(position, ..)| *position <= self.through);
        let bytes: usize = within.clone().filter_map(|(.., size)| *size).sum();
        if self.selection.partition().is_some() && bytes <= self.max_bytes.min(MAX_RUN_BYTES) {
            let mut records = Vec::with_capacity(bytes + 2 * self.found.len());
            within.for_each(|(_, record, _)| codec::put_bytes(record, &mut records));
            let Scan { through, next_bytes, .. } = self;
            return Ok(QueryResult::Run(Run { records: Blob::new(&records), through, next_bytes }));
        }
        let mut records: Vec<ChangeRecord> =
            within.map(|(_, record, _)| codec::decode(record)).collect::<Result<_, _>>()?;
        let through = self.through;
        // Old values are not bounded by the size of a request, and every shard may have megabytes.
        if bytes > self.max_bytes.max(SMALL_BYTES.get()) && !self.is_for_backup() {
            let text_bytes = records.iter().map(|it| it.part.text_bytes() as u64).sum();
            if records.iter_mut().fold(false, |any, it| it.abridge() | any) {
                let max_bytes = bytes.try_into().unwrap_or(u32::MAX);
                return Ok(QueryResult::Abridged { records, through, max_bytes, text_bytes });
            }
        }
        Ok(QueryResult::Records { records, through })
    }

    /// Drops the last transactions if the records are too large. An answer goes over its budget only
    /// for the very next position, so a coordinator never holds a large record from every shard.
    /// Returns the size of all that it has looked at.
    fn keep_within_budget(&mut self) -> Result<usize, Malformed> {
        self.found.sort_by_key(|(position, ..)| *position);
        let (mut bytes, is_for_backup) = (0, self.is_for_backup());
        let first = self.found.first().map(|(position, ..)| position.at);
        let is_ahead = matches!(self.selection, Selection::Ahead(_));
        for (position, record, size) in &mut self.found {
            bytes += *size.insert(size.map_or_else(|| Scan::size_of(record, &self.selection), Ok)?);
            // mutant: ahead_takes_nothing_large
            if bytes > self.max_bytes && (is_ahead || position.previous() > self.after) {
                self.next_bytes = size.unwrap_or_default().try_into().unwrap_or(u32::MAX);
                // A backup that goes on from within a timestamp needs room for the largest record.
                let is_ordinary = *size <= Some(self.max_bytes) && first < Some(position.at);
                let tag = if is_for_backup && is_ordinary { 0 } else { position.tag };
                let position = Position { tag, ..*position };
                self.through = self.through.min(position.previous());
                self.found.retain(|(kept, ..)| *kept < position);
                break;
            }
        }
        Ok(bytes)
    }

    /// What a record counts for. It names a key once, but a line of text does so for every field.
    fn size_of(record: &[u8], selection: &Selection) -> Result<usize, Malformed> {
        Ok(match selection {
            Selection::Through(..) => record.len(),
            _ if record.len() <= PLAIN_BYTES.get() => record.len(),
            _ => record.len().max(codec::decode::<ChangeRecord>(record)?.part.text_bytes() / 2),
        })
    }

    fn wants(&self, position: Position) -> bool {
        (self.after < position && position <= self.through)
            && match &self.selection {
                Selection::Partition(_) | Selection::Ahead(_) | Selection::Through(..) => true,
                Selection::Only(positions) => positions.binary_search(&position).is_ok(),
            }
    }

    /// The first bucket from this one on that may have a record that is wanted.
    fn first_wanted(&self, from: TimeBucket) -> Option<TimeBucket> {
        let bucket = match &self.selection {
            Selection::Partition(partition) | Selection::Ahead(partition) => {
                partition.first_from(from)
            }
            Selection::Through(..) => from,
            Selection::Only(positions) => {
                let place = positions.partition_point(|it| TimeBucket::of(it.at) < from);
                TimeBucket::of(positions.get(place)?.at)
            }
        };
        (bucket <= TimeBucket::of(self.through.at)).then_some(bucket)
    }

    fn range_from(&self, name: RowName) -> Option<Range> {
        let bucket = self.first_wanted(row_keys::history_bucket_of(&name)?)?;
        let limit = if self.is_for_backup() { DENSE_ROWS } else { SPARSE_ROWS };
        Some(pages::pages_from(&name.max(row_keys::history_bucket(bucket)), limit.get()))
    }
}
