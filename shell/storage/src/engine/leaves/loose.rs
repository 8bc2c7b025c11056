//! The fields that an earlier release wrote, each in a row of its own, and how they are put into leaves.
//!
//! A field is loose if its name does not come before its group's frontier, and is in a leaf otherwise. Only
//! writes need to know that. The frontier lies within a collection only while that is divided.

use rocksdb::{ReadOptions, WriteBatch};
use tallyport_model::GroupId;

use super::{split_field, wholly_under};
use crate::{
    engine::{
        Engine,
        keys::{self, Family, ROW_HEADER},
    },
    error::DiskError,
    limits::{leaves::MOST_BYTES, leaves_loose::WORTH_OF_MOVED_BYTE, leaves_tidy::STEP_BYTES},
};

impl Engine {
    /// The first name from which a group's fields are loose, if any may be.
    pub(super) fn frontier(&self, group: GroupId) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(self.db.get_cf(self.family(Family::Ledger), keys::frontier(group))?)
    }

    /// The frontier for a write that first deletes the rows under these prefixes.
    pub(in crate::engine) fn frontier_after(
        &self,
        group: GroupId,
        prefixes: &[&[u8]],
        batch: &mut WriteBatch,
    ) -> Result<Option<Vec<u8>>, DiskError> {
        let Some(mut frontier) = self.frontier(group)? else { return Ok(None) };
        for prefix in prefixes {
            // mutant: frontier_leaves_emptied
            if frontier.starts_with(prefix) && wholly_under(group, prefix).is_some() {
                frontier.truncate(prefix.len());
                batch.put_cf(self.family(Family::Ledger), keys::frontier(group), &frontier);
            }
        }
        Ok(Some(frontier))
    }

    /// The groups that have a key of this kind in the ledger.
    pub(super) fn groups_under(&self, first: u8) -> Result<Vec<GroupId>, DiskError> {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound([first + 1]);
        let mut rows = self.db.raw_iterator_cf_opt(self.family(Family::Ledger), options);
        let mut groups = Vec::new();
        rows.seek([first]);
        while let Some(&[_, high, low]) = rows.key() {
            groups.push(GroupId(u16::from_be_bytes([high, low])));
            rows.next();
        }
        rows.status()?;
        Ok(groups)
    }

    /// Gives each group of an engine that has never had leaves a frontier before all of its fields. That
    /// is flushed no later than the first leaf is.
    pub(in crate::engine) fn begin_leaves(&self) -> Result<(), DiskError> {
        let (ledger, mut batch) = (self.family(Family::Ledger), WriteBatch::default());
        // mutant: old_fields_are_loose
        for group in self.groups_under(keys::APPLIED)? {
            batch.put_cf(ledger, keys::frontier(group), []);
        }
        batch.put_cf(ledger, keys::HAS_LEAVES, []);
        Ok(self.db.write_without_wal(batch)?)
    }

    /// Puts the next loose fields into leaves. Returns whether none is left, unless they could not be read.
    pub(in crate::engine) fn move_frontier(
        &self,
        group: GroupId,
    ) -> Result<Option<bool>, DiskError> {
        let moved = self.write_alone(group, || {
            let mut batch = WriteBatch::default();
            let moved = self.add_loose_fields(group, &mut batch).inspect_err(|_| batch.clear());
            Ok((batch, moved.ok()))
        })?;
        let Some((bytes, is_done)) = moved else { return Ok(None) };
        self.note_clutter(group, Family::Contents, WORTH_OF_MOVED_BYTE * bytes as u64);
        Ok(Some(is_done))
    }

    fn add_loose_fields(
        &self,
        group: GroupId,
        batch: &mut WriteBatch,
    ) -> Result<(usize, bool), DiskError> {
        let Some(frontier) = self.frontier(group)? else { return Ok((0, true)) };
        let (contents, mut options) = (self.family(Family::Contents), ReadOptions::default());
        options.fill_cache(false);
        options.set_iterate_upper_bound(keys::after_rows(group, &[]));
        let mut rows = self.db.raw_iterator_cf_opt(contents, options);
        rows.seek(keys::row(group, &frontier));
        let (mut fields, mut read, mut moved) = (Vec::<(Box<[u8]>, Box<[u8]>)>::new(), 0, 0);
        // The fields that have been taken from the present collection, and their bytes.
        let (mut taken, mut taken_bytes) = (0, 0);
        while let Some((key, value)) = rows.item() {
            let (name, last) = (&key[ROW_HEADER..], fields.last());
            let field = split_field(name);
            if !field.zip(last).is_some_and(|((head, _), last)| last.0.starts_with(head)) {
                (taken, taken_bytes) = (0, 0);
            }
            // mutant: frontier_outside_whole_leaf
            if read >= STEP_BYTES && (taken == 0 || taken > 1 && taken_bytes > MOST_BYTES) {
                break;
            }
            read += name.len() + value.len();
            if let Some((_, suffix)) = field {
                (taken, taken_bytes) = (taken + 1, taken_bytes + suffix.len() + value.len());
                moved += name.len() + value.len();
                batch.delete_cf(contents, key);
                fields.push((name.into(), value.into()));
            }
            rows.next();
        }
        rows.status()?;
        let changes: Vec<_> =
            fields.iter().map(|(name, value)| (&**name, Some(&**value))).collect();
        self.add_to_leaves(group, &[], &changes, batch)?;
        let (ledger, frontier) = (self.family(Family::Ledger), keys::frontier(group));
        match rows.key().map(|key| &key[ROW_HEADER..]) {
            // This comes before any field that the collection may yet be given.
            Some(next) if let Some((head, _)) = split_field(next).filter(|_| taken == 0) => {
                batch.put_cf(ledger, frontier, [head, &[0, 0]].concat());
            }
            Some(next) => batch.put_cf(ledger, frontier, next),
            None => batch.delete_cf(ledger, frontier),
        }
        Ok((moved, !rows.valid()))
    }
}
