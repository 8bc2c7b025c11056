//! Walks over a group's rows in order: RocksDB's, with what is staged laid over them.

use std::{iter::Peekable, sync::Arc};

use rocksdb::DBRawIterator;
use tallyport_model::GroupId;

use super::{
    keys::{self, ROW_HEADER},
    run::{Outcomes, Run},
};
use crate::error::DiskError;

type NameAndValue<'a> = (&'a [u8], &'a [u8]);

pub struct Cursor<'a> {
    group: GroupId,
    /// The start of every name that is wanted. `stored` has the same bound of its own.
    prefix: &'a [u8],
    stored: DBRawIterator<'a>,
    /// Whether `stored` is still at a row that has been dealt with.
    is_behind: bool,
    runs: &'a [Arc<Run>],
    staged: Peekable<Outcomes<'a>>,
    /// How many more staged deletions it may step over before it gives up.
    pub patience: u64,
}

impl<'a> Cursor<'a> {
    pub fn new(
        group: GroupId,
        prefix: &'a [u8],
        stored: DBRawIterator<'a>,
        runs: &'a [Arc<Run>],
    ) -> Cursor<'a> {
        let staged = Outcomes::starting_at(&[], &[]).peekable();
        Cursor { group, prefix, stored, is_behind: false, runs, staged, patience: u64::MAX }
    }

    /// Goes to just before the first row that does not come before `name`.
    pub fn seek(&mut self, name: &[u8]) {
        self.stored.seek(keys::row(self.group, name));
        self.is_behind = false;
        let runs = self.runs.iter().filter(|run| run.may_have_prefix(self.prefix));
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
            if std::mem::take(&mut self.is_behind) {
                self.stored.next();
            }
            let stored = self.stored.key().map(|key| &key[ROW_HEADER..]);
            if stored.is_none() {
                self.stored.status()?;
            }
            let Some(staged) = self.staged.next_if(|staged| {
                stored.is_none_or(|name| staged.name <= name)
                    && staged.name.starts_with(self.prefix)
            }) else {
                self.is_behind = stored.is_some();
                return Ok(self.stored.item().map(|(key, value)| (&key[ROW_HEADER..], value)));
            };
            self.is_behind = stored == Some(staged.name);
            if let Some(value) = staged.value() {
                return Ok(Some((staged.name, value)));
            }
            let spent = || DiskError::Failed("too many deleted rows to step over at once".into());
            self.patience = self.patience.checked_sub(1).ok_or_else(spent)?;
        }
    }
}
