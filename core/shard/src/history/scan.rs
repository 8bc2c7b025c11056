//! Reading records in order of position, for the feed or for chosen transactions.

use std::collections::VecDeque;

use tallyport_model::{
    Blob, Threshold,
    codec::{self, Malformed},
    history::{
        ChangeRecord, Epoch, Partition, PieceRequest, Position, QueryResult, Selection, TimeBucket,
    },
    rows::Range,
};

use super::pages::{self, Item, Loaded};
use crate::row_keys::{self, RowName};

/// How many pages one load asks for, if all of them are wanted and if only some buckets are.
const DENSE_ROWS: Threshold = Threshold::new(64, 3);
const SPARSE_ROWS: Threshold = Threshold::new(8, 2);
/// A scan of the feed ends after so many loads, so that its answer is never late.
const MAX_LOADS: Threshold = Threshold::new(64, 2);
/// Records up to this size are never abridged, since that costs their reader another round.
const SMALL_BYTES: Threshold = Threshold::new(32 << 10, 200);
/// A leader remembers so many [`Gaps`].
const MAX_GAPS: usize = 8;

/// Stretches of the feed that have no record, and end just before one that is too large for a page.
/// Without them, a consumer would have that record loaded again for every page until it got there.
#[derive(Default)]
pub struct Gaps(VecDeque<(Partition, Position, Position)>);

impl Gaps {
    /// Takes a scan that has ended. It stayed within the resolved timestamp, so its gap stays empty.
    pub fn note(&mut self, scan: &Scan) {
        if let Selection::Partition(partition) = scan.selection
            && scan.has_left_out
            && scan.found.is_empty()
        {
            self.0.truncate(MAX_GAPS - 1);
            self.0.push_front((partition, scan.after, scan.through));
        }
    }

    /// Where the gap ends in which this scan begins, if it is known to begin in one.
    pub fn end_for(&self, scan: &Scan) -> Option<Position> {
        let mut gaps = self.0.iter().filter(|it| scan.selection == Selection::Partition(it.0));
        gaps.find(|(_, after, through)| (*after..*through).contains(&scan.after)).map(|it| it.2)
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
    /// Whether it has loaded a record for which it had no room.
    has_left_out: bool,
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
            has_left_out: false,
        }
    }

    pub fn is_for_backup(&self) -> bool {
        matches!(self.selection, Selection::Through(..))
    }

    /// The first pages to load, if any are needed.
    pub fn start(&self) -> Option<Range> {
        self.range_from(row_keys::history_bucket(TimeBucket::of(self.after.at)))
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
        self.keep_within_budget()?;
        let Some(rest) = rest else { return Ok(None) };

        // Only the buckets before the last page's are sure to be complete.
        self.loads += 1;
        let complete = Position::end_of(row_keys::parse_history_page(&rest)?.0.before());
        let is_feed = !matches!(self.selection, Selection::Only(_));
        if is_feed && self.loads >= MAX_LOADS.get() && complete > self.after {
            self.through = self.through.min(complete);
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
    fn keep_within_budget(&mut self) -> Result<(), Malformed> {
        self.found.sort_by_key(|(position, ..)| *position);
        let (mut bytes, is_for_backup) = (0, self.is_for_backup());
        let first = self.found.first().map(|(position, ..)| position.at);
        for (position, record, size) in &mut self.found {
            bytes += *size.insert(size.map_or_else(|| Scan::size_of(record, &self.selection), Ok)?);
            if bytes > self.max_bytes && position.previous() > self.after {
                // A backup that goes on from within a timestamp needs room for the largest record.
                let is_ordinary = *size <= Some(self.max_bytes) && first < Some(position.at);
                let tag = if is_for_backup && is_ordinary { 0 } else { position.tag };
                let position = Position { tag, ..*position };
                self.through = self.through.min(position.previous());
                self.found.retain(|(kept, ..)| *kept < position);
                self.has_left_out = true;
                break;
            }
        }
        Ok(())
    }

    /// What a record counts for. It names a key once, but a line of text does so for every field.
    fn size_of(record: &[u8], selection: &Selection) -> Result<usize, Malformed> {
        Ok(match selection {
            Selection::Through(..) => record.len(),
            _ => record.len().max(codec::decode::<ChangeRecord>(record)?.part.text_bytes() / 2),
        })
    }

    fn wants(&self, position: Position) -> bool {
        (self.after < position && position <= self.through)
            && match &self.selection {
                Selection::Partition(_) | Selection::Through(..) => true,
                Selection::Only(positions) => positions.binary_search(&position).is_ok(),
            }
    }

    /// The first bucket from this one on that may have a record that is wanted.
    fn first_wanted(&self, from: TimeBucket) -> Option<TimeBucket> {
        let bucket = match &self.selection {
            Selection::Partition(partition) => partition.first_from(from),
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
        let is_dense = matches!(
            self.selection,
            Selection::Partition(Partition { count: ..=1, .. }) | Selection::Through(..)
        );
        let limit = if is_dense { DENSE_ROWS } else { SPARSE_ROWS };
        Some(pages::pages_from(&name.max(row_keys::history_bucket(bucket)), limit.get()))
    }
}
