//! A merging iterator over a group's rows, in which staged changes override RocksDB's rows.

use std::{iter::Peekable, sync::Arc};

use rocksdb::DBRawIterator;
use smallvec::SmallVec;
use tallyport_model::GroupId;

use super::{
    keys::{self, ROW_HEADER},
    run::{Outcomes, Run},
};
use crate::error::DiskError;

type NameAndValue<'a> = (&'a [u8], &'a [u8]);

/// An iterator for each of the column families that are read, all at the same moment.
pub type Stored<'a> = SmallVec<[DBRawIterator<'a>; 2]>;

/// The names that start with `prefix`, and come before `until` if there is one.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    pub prefix: &'a [u8],
    pub until: Option<&'a [u8]>,
}

impl<'a> Span<'a> {
    pub fn under(prefix: &'a [u8]) -> Span<'a> {
        Span { prefix, until: None }
    }

    /// The first key after the span's rows.
    pub fn end(self, group: GroupId) -> Vec<u8> {
        let end = keys::after_rows(group, self.prefix);
        self.until.map(|until| keys::row(group, until)).filter(|it| *it < end).unwrap_or(end)
    }

    fn contains(self, name: &[u8]) -> bool {
        name.starts_with(self.prefix) && self.until.is_none_or(|until| name < until)
    }
}

pub struct Cursor<'a> {
    group: GroupId,
    /// `stored` has the same bound of its own.
    span: Span<'a>,
    stored: Stored<'a>,
    /// Which of `stored` is still at a row that has been dealt with, if one is.
    behind: Option<usize>,
    runs: &'a [Arc<Run>],
    staged: Peekable<Outcomes<'a>>,
    /// How many more staged deletions it may step over before it gives up.
    pub timeout: u64,
}

impl<'a> Cursor<'a> {
    pub fn new(
        group: GroupId,
        span: Span<'a>,
        stored: Stored<'a>,
        runs: &'a [Arc<Run>],
    ) -> Cursor<'a> {
        let staged = Outcomes::starting_at(&[], &[]).peekable();
        Cursor { group, span, stored, behind: None, runs, staged, timeout: u64::MAX }
    }

    /// Goes to just before the first row that does not come before `name`.
    pub fn seek(&mut self, name: &[u8]) {
        let key = keys::row(self.group, name);
        self.stored.iter_mut().for_each(|rows| rows.seek(&key));
        self.behind = None;
        let runs = self.runs.iter().filter(|run| run.may_have_prefix(self.span.prefix));
        self.staged = Outcomes::starting_at(runs, name).peekable();
    }

    /// Goes past every row whose name starts like this. Says whether any other could follow.
    pub fn skip(&mut self, prefix: &[u8]) -> bool {
        let after = keys::after_rows(self.group, prefix);
        let name = after.strip_prefix(&*keys::row(self.group, &[]));
        name.map(|name| self.seek(name)).is_some()
    }

    pub fn next(&mut self) -> Result<Option<NameAndValue<'_>>, DiskError> {
        loop {
            if let Some(behind) = self.behind.take() {
                self.stored[behind].next();
            }
            let (stored, source) = first_of(&self.stored)?.unzip();
            let Some(staged) = self.staged.next_if(|staged| {
                stored.is_none_or(|name| staged.name <= name) && self.span.contains(staged.name)
            }) else {
                self.behind = source;
                let item = source.and_then(|source| self.stored[source].item());
                return Ok(item.map(|(key, value)| (&key[ROW_HEADER..], value)));
            };
            self.behind = source.filter(|_| stored == Some(staged.name));
            if let Some(value) = staged.value() {
                return Ok(Some((staged.name, value)));
            }
            let spent = || DiskError::Failed("too many deleted rows to step over at once".into());
            self.timeout = self.timeout.checked_sub(1).ok_or_else(spent)?;
        }
    }
}

/// The least name that any of the iterators is at, and which of them that is.
fn first_of<'a>(stored: &'a Stored) -> Result<Option<(&'a [u8], usize)>, DiskError> {
    let mut first = None;
    for (source, rows) in stored.iter().enumerate() {
        match rows.key().map(|key| &key[ROW_HEADER..]) {
            Some(name) if first.is_none_or(|(least, _)| name < least) => {
                first = Some((name, source))
            }
            Some(_) => {}
            None => rows.status()?,
        }
    }
    Ok(first)
}
