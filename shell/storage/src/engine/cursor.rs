//! A merging iterator over a group's rows. Staged changes hide RocksDB's rows, and loose rows hide packed ones.

use std::{iter::Peekable, sync::Arc};

use rocksdb::DBRawIterator;
use smallvec::SmallVec;
use tallyport_model::{GroupId, rows::packed};

use super::{
    keys::{self, ROW_HEADER, Span},
    leaves::{self, FieldRows},
    run::{Outcomes, Run},
    sealed::PackedRows,
};
use crate::error::DiskError;

type NameAndValue<'a> = (&'a [u8], &'a [u8]);

/// One for each of the column families that are read, all at the same moment. Loose rows come first.
pub type Sources<'a> = SmallVec<[Stored<'a>; 3]>;

/// The rows of one column family.
pub enum Stored<'a> {
    Loose(DBRawIterator<'a>),
    Packed(PackedRows<'a>),
    Fields(FieldRows<'a>),
}

impl Stored<'_> {
    fn seek(&mut self, key: &[u8]) -> Result<(), DiskError> {
        match self {
            Stored::Loose(rows) => rows.seek(key),
            Stored::Packed(rows) => rows.seek(key)?,
            Stored::Fields(rows) => rows.seek(key)?,
        }
        Ok(())
    }

    fn advance(&mut self) -> Result<(), DiskError> {
        match self {
            Stored::Loose(rows) => rows.next(),
            Stored::Packed(rows) => rows.advance()?,
            Stored::Fields(rows) => rows.advance()?,
        }
        Ok(())
    }

    fn name(&self, span: Span) -> Result<Option<&[u8]>, DiskError> {
        match self {
            Stored::Loose(rows) => match rows.key() {
                Some(key) => Ok(Some(&key[ROW_HEADER..])),
                None => Ok(rows.status().map(|()| None)?),
            },
            // A chunk may reach beyond the span, so its iterator cannot have the span's bound.
            Stored::Packed(rows) => Ok(rows.row().map(|row| row.0).filter(|it| span.contains(it))),
            Stored::Fields(rows) => Ok(rows.name()),
        }
    }

    fn row(&self) -> Option<NameAndValue<'_>> {
        match self {
            Stored::Loose(rows) => rows.item().map(|(key, value)| (&key[ROW_HEADER..], value)),
            Stored::Packed(rows) => rows.row(),
            Stored::Fields(rows) => rows.row(),
        }
    }
}

pub struct Cursor<'a> {
    group: GroupId,
    /// The iterators over loose rows have the same bound of their own.
    span: Span<'a>,
    stored: Sources<'a>,
    /// A bit for each of `stored` that is still at a row that has been dealt with.
    behind: u32,
    runs: &'a [Arc<Run>],
    staged: Peekable<Outcomes<'a>>,
    /// How many more staged deletions it may step over before it gives up.
    pub timeout: u64,
}

impl<'a> Cursor<'a> {
    pub fn new(
        group: GroupId,
        span: Span<'a>,
        stored: Sources<'a>,
        runs: &'a [Arc<Run>],
    ) -> Cursor<'a> {
        let staged = Outcomes::starting_at(&[], &[]).peekable();
        Cursor { group, span, stored, behind: 0, runs, staged, timeout: u64::MAX }
    }

    /// Goes to just before the first row that does not come before `name`.
    pub fn seek(&mut self, name: &[u8]) -> Result<(), DiskError> {
        let key = keys::row(self.group, name);
        self.behind = 0;
        let runs = Run::with_prefix(self.runs, self.span.prefix);
        self.staged = Outcomes::starting_at(runs, name).peekable();
        self.stored.iter_mut().try_for_each(|rows| rows.seek(&key))
    }

    /// Goes past every row whose name starts like this. Says whether any other could follow.
    pub fn skip(&mut self, prefix: &[u8]) -> Result<bool, DiskError> {
        let after = keys::after_rows(self.group, prefix);
        let name = after.strip_prefix(&*keys::row(self.group, &[]));
        Ok(name.map(|name| self.seek(name)).transpose()?.is_some())
    }

    /// Shows `visit` each row from `start` on, for as long as it says to go on. Returns whether it always did.
    pub fn visit_from(
        &mut self,
        start: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<bool, DiskError> {
        self.seek(start)?;
        while let Some((name, value)) = self.next()? {
            if !visit(name, value) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// All rows whose names extend the span's prefix, [packed], unless they have more than about `most` bytes.
    pub fn fields(&mut self, most: usize) -> Result<Option<Vec<u8>>, DiskError> {
        let (stem, mut fields) = (self.span.prefix, Vec::new());
        self.seek(&[stem, &[0]].concat())?;
        if let [loose, Stored::Fields(leaves)] = &mut self.stored[..]
            // mutant: loose_among_leaves
            && loose.name(self.span)?.is_none()
            && leaves::head_of_stem(stem).is_some()
        {
            let mut stored = Vec::new();
            if !leaves.take_all(&mut stored, most)? {
                return Ok(None);
            }
            let staged = self
                .staged
                .by_ref()
                .map_while(|it| Some((it.name.strip_prefix(stem)?, it.value())));
            let mut bytes = stored.len();
            let staged = staged.take_while(|(suffix, value)| {
                bytes += suffix.len() + value.map_or(0, <[u8]>::len);
                bytes <= most
            });
            fields.reserve(stored.len() + stored.len() / 8);
            packed::apply(&stored, staged, &mut fields)?;
            return Ok((bytes <= most).then_some(fields));
        }
        while let Some((name, value)) = self.next()? {
            if fields.len() > most {
                return Ok(None);
            }
            packed::put((&name[stem.len()..], Some(value)), &mut fields);
        }
        Ok(Some(fields))
    }

    pub fn next(&mut self) -> Result<Option<NameAndValue<'_>>, DiskError> {
        loop {
            while self.behind != 0 {
                self.stored[self.behind.trailing_zeros() as usize].advance()?;
                self.behind &= self.behind - 1;
            }
            let (stored, sources) = first_of(&self.stored, self.span)?;
            let Some(staged) = self.staged.next_if(|staged| {
                stored.is_none_or(|name| staged.name <= name) && self.span.contains(staged.name)
            }) else {
                self.behind = sources;
                return Ok(self
                    .stored
                    .get(sources.trailing_zeros() as usize)
                    .and_then(Stored::row));
            };
            self.behind = if stored == Some(staged.name) { sources } else { 0 };
            if let Some(value) = staged.value() {
                return Ok(Some((staged.name, value)));
            }
            let spent = || DiskError::Failed("too many deleted rows to step over at once".into());
            self.timeout = self.timeout.checked_sub(1).ok_or_else(spent)?;
        }
    }
}

/// The least name that any of the iterators is at, and a bit for each that is at it.
fn first_of<'a>(stored: &'a Sources, span: Span) -> Result<(Option<&'a [u8]>, u32), DiskError> {
    let (mut least, mut sources) = (None, 0);
    for (source, rows) in stored.iter().enumerate() {
        let Some(name) = rows.name(span)? else { continue };
        if least.is_none_or(|least| name < least) {
            (least, sources) = (Some(name), 1 << source);
        } else if least == Some(name) {
            sources |= 1 << source;
        }
    }
    Ok((least, sources))
}
