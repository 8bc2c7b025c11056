//! Outcomes and history are only appended, so they are packed into *chunks*, which are written and compressed once.
//!
//! A chunk is some consecutive rows of one group, as one value in a blob file. RocksDB never rewrites such a
//! file, deletes it when all of its chunks have gone, and compacts only the chunks' keys. The files are flushed,
//! checked and snapshotted with everything else. journal/decisions/sealed-chunks.md has the measurements.
//!
//! - A chunk's key comes just after that of the last row that it was made with, so a seek to any of its rows finds it.
//! - A group's *mark* is the name in its last chunk's key. Only rows beyond the mark can be packed.
//! - Any other row is *loose*, which is to say an ordinary row of [`Family::Receipts`]. It hides a packed
//!   row of the same name. An earlier release's rows are all loose, and stay so.
//! - A deletion takes the row out of both places. Its chunk is given a *mask* of the rows that have gone, unless
//!   so many have that it is written anew. The mask has the last row's own key, so the same seek finds it first.

mod write;

use std::ops::Range;

use rocksdb::{DBRawIterator, ReadOptions};
use tallyport_model::{
    GroupId,
    codec::{self, Malformed},
};

use super::{
    Engine,
    keys::{self, Family, ROW_HEADER},
};
use crate::error::DiskError;

type NameAndValue<'a> = (&'a [u8], &'a [u8]);

/// The first byte of a value. A chunk goes on with each row's name and value, and a mask with a bit for each row.
pub const CHUNK: u8 = 0;
pub const MASK: u8 = 1;

/// Appends a row to a chunk.
pub fn pack(name: &[u8], value: &[u8], chunk: &mut Vec<u8>) {
    codec::put_bytes(name, chunk);
    codec::put_bytes(value, chunk);
}

/// Takes the first row off what is left of a chunk.
fn unpack<'a>(rest: &mut &'a [u8]) -> Result<NameAndValue<'a>, Malformed> {
    let mut take = || codec::take_bytes(rest);
    take().zip(take()).ok_or_else(|| Malformed::new("a chunk of rows is cut short"))
}

/// Which of a chunk's rows have been deleted, by their places in it.
#[derive(Default)]
pub struct Mask(Vec<u8>);

impl Mask {
    /// Takes the mask that the iterator is at, if it is at one, and so leaves it at a chunk.
    fn take(chunks: &mut DBRawIterator) -> Mask {
        let Some([MASK, bits @ ..]) = chunks.value() else { return Mask::default() };
        let mask = Mask(bits.into());
        chunks.next();
        mask
    }

    fn hides(&self, row: usize) -> bool {
        self.0.get(row / 8).is_some_and(|bits| bits >> (row % 8) & 1 == 1)
    }

    pub fn hide(&mut self, row: usize) {
        self.0.resize(self.0.len().max(row / 8 + 1), 0);
        self.0[row / 8] |= 1 << (row % 8);
    }

    pub fn encode(&self) -> Vec<u8> {
        [&[MASK], &self.0[..]].concat()
    }
}

/// The rows in a value that must be a chunk.
fn rows_in(value: &[u8]) -> Result<&[u8], Malformed> {
    value.strip_prefix(&[CHUNK]).ok_or_else(|| Malformed::new("a value is not a chunk of rows"))
}

/// Goes through the rows in the chunks that an iterator goes through.
pub struct PackedRows<'a> {
    chunks: DBRawIterator<'a>,
    mask: Mask,
    /// How many of the present chunk's rows have been read.
    read: usize,
    /// Where the present row's name and value lie in the present chunk, unless the rows have ended.
    place: Option<[Range<usize>; 2]>,
}

impl<'a> PackedRows<'a> {
    pub fn new(chunks: DBRawIterator<'a>) -> PackedRows<'a> {
        PackedRows { chunks, mask: Mask::default(), read: 0, place: None }
    }

    /// Goes to the first row whose key does not come before this one.
    pub fn seek(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.chunks.seek(key);
        self.go_on(None, &key[ROW_HEADER..])
    }

    pub fn advance(&mut self) -> Result<(), DiskError> {
        self.place.take().map_or(Ok(()), |[_, value]| self.go_on(Some(value.end), &[]))
    }

    pub fn row(&self) -> Option<NameAndValue<'_>> {
        let ([name, value], chunk) = (self.place.clone()?, self.chunks.value()?);
        Some((&chunk[name], &chunk[value]))
    }

    /// Goes to the next row whose name does not come before `least`. Without an offset, a chunk is just beginning.
    fn go_on(&mut self, mut offset: Option<usize>, least: &[u8]) -> Result<(), DiskError> {
        self.place = None;
        loop {
            if offset.is_none() {
                (self.mask, self.read) = (Mask::take(&mut self.chunks), 0);
            }
            let Some(chunk) = self.chunks.value() else { return Ok(self.chunks.status()?) };
            let mut rest = offset.take().map_or_else(|| rows_in(chunk), |it| Ok(&chunk[it..]))?;
            while !rest.is_empty() {
                let (name, value) = unpack(&mut rest)?;
                self.read += 1;
                // mutant: packed_row_masked
                if name >= least && !self.mask.hides(self.read - 1) {
                    let place = |part: &[u8]| {
                        let start = part.as_ptr().addr() - chunk.as_ptr().addr();
                        start..start + part.len()
                    };
                    self.place = Some([place(name), place(value)]);
                    return Ok(());
                }
            }
            self.chunks.next();
        }
    }
}

impl Engine {
    /// Gives `found` the value of a packed row, if there is one of this name.
    pub(super) fn packed_row<T>(
        &self,
        group: GroupId,
        (family, name): (Family, &[u8]),
        mut options: ReadOptions,
        found: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, DiskError> {
        let Some(family) = self.db.cf_handle(family.name()) else { return Ok(found(None)) };
        options.set_iterate_upper_bound(keys::after_rows(group, &[]));
        let mut rows = PackedRows::new(self.db.raw_iterator_cf_opt(family, options));
        rows.seek(&keys::row(group, name))?;
        Ok(found(rows.row().filter(|row| row.0 == name).map(|row| row.1)))
    }

    /// Reads every group's marks as the engine opens. They bound the packed receipts' times, and show
    /// which families must exist.
    pub(super) fn recover_marks(&self) -> Result<(), DiskError> {
        let mut marks = self.db.raw_iterator_cf(self.family(Family::Ledger));
        marks.seek([keys::MARK]);
        while let Some((&[keys::MARK, high, low, _], name)) = marks.item() {
            let stage = self.stages.of(GroupId(u16::from_be_bytes([high, low])));
            // mutant: packed_bound_recovered
            stage.packed_bound.include(name);
            // mutant: sealed_family_lost
            if Family::sealing(name).is_none_or(|it| self.db.cf_handle(it.name()).is_none()) {
                return Err(DiskError::Damaged("the engine has lost a family of chunks".into()));
            }
            marks.next();
        }
        Ok(marks.status()?)
    }

    /// What a family's chunks take in its files, on average.
    pub(super) fn stored_chunk_size(&self, family: Family) -> u64 {
        self.flushed_bytes(family)
            / self.property(family, rocksdb::properties::ESTIMATE_NUM_KEYS).max(1)
    }
}
