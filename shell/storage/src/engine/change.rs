//! The engine's write path. Checkpoints go into the stage, and other changes go straight to RocksDB
//! after them.

use std::sync::Arc;

use rocksdb::WriteBatch;
use tallyport_model::{GroupId, codec, disk::Applied, rows::Row};

use super::{
    Engine,
    activity::WriteCounts,
    keys::{self, Family},
    run::{Net, Outcome, Outcomes, Run},
};
use crate::error::DiskError;

impl Engine {
    pub(super) fn checkpoint(
        &self,
        group: GroupId,
        net: Net,
        applied: Applied,
    ) -> Result<(), DiskError> {
        self.note_deleted_heads(group, net.run.deleted_heads());
        if !net.prefixes.is_empty() {
            // These are too rare to be worth staging.
            self.spill(group)?;
            return self.write_runs(group, &net.prefixes, &[Arc::new(net.run)], &applied);
        }
        self.stages.add(group, net.run, applied);
        while let Some(overfull) = self.stages.overfull(group) {
            self.spill(overfull)?;
        }
        Ok(())
    }

    pub(super) fn put(
        &self,
        group: GroupId,
        rows: &[Row],
        applied: Option<&Applied>,
    ) -> Result<(), DiskError> {
        self.spill(group)?;
        self.write(group, applied, || {
            let rows = rows.iter().map(|row| (&*row.name, Some(&*row.value)));
            self.with_rows(WriteBatch::default(), group, rows)
        })
    }

    pub(super) fn clear(&self, group: GroupId, applied: Option<&Applied>) -> Result<(), DiskError> {
        self.spill(group)?;
        // A range deletion slows every group's reads for a while, so a new replica is spared it.
        let has_rows = self.applied(group)?.is_some();
        let counts = if has_rows { WriteCounts::REMOVAL } else { WriteCounts::default() };
        self.write(group, applied, || (self.removal(has_rows.then_some(group)), counts))?;
        self.set_written(group, applied.map(|_| 0));
        Ok(())
    }

    pub(super) fn spill(&self, group: GroupId) -> Result<(), DiskError> {
        self.stages.spill(group, |runs, applied| self.write_runs(group, &[], runs, applied))
    }

    fn write_runs(
        &self,
        group: GroupId,
        deleted_first: &[&[u8]],
        runs: &[Arc<Run>],
        applied: &Applied,
    ) -> Result<(), DiskError> {
        self.write(group, Some(applied), || {
            let mut batch =
                WriteBatch::with_capacity_bytes(runs.iter().map(|run| run.size()).sum());
            let mut freed = Vec::new();
            for prefix in deleted_first {
                let (first, end) = (keys::row(group, prefix), keys::after_rows(group, prefix));
                for &family in Family::under(prefix) {
                    freed.push(self.size_of_range(family, &first, &end));
                    batch.delete_range_cf(self.family(family), &first, &end);
                }
            }
            let outcomes = Outcomes::starting_at(runs, &[]).filter(Outcome::matters);
            let rows = outcomes.map(|outcome| (outcome.name, outcome.value()));
            let (batch, mut counts) = self.with_rows(batch, group, rows);
            freed.into_iter().for_each(|bytes| counts.add_freed(bytes));
            (batch, counts)
        })
    }

    /// Puts each row, or deletes it if it has no value.
    fn with_rows<'a>(
        &self,
        mut batch: WriteBatch,
        group: GroupId,
        rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> (WriteBatch, WriteCounts) {
        let families = Family::ALL.map(|family| self.family(family));
        let (mut key, mut counts) = (Vec::new(), WriteCounts::default());
        let mut deleted = Family::ALL.map(|_| Vec::new());
        for (name, value) in rows {
            let family = Family::of(name);
            if family != Family::Ledger {
                match value {
                    Some(value) => counts.put_bytes += (name.len() + value.len()) as u64,
                    None => deleted[family as usize].push(name),
                }
            }
            // mutant: receipt_bound_raised
            self.receipt_bound.include(name);
            let family = families[family as usize];
            keys::set_row(&mut key, group, name);
            match value {
                Some(value) => batch.put_cf(family, &key, value),
                None => batch.delete_cf(family, &key),
            }
        }
        for (family, names) in Family::ALL.into_iter().zip(deleted).filter(|it| !it.1.is_empty()) {
            counts.add_freed(self.size_of_rows(group, family, &names));
        }
        (batch, counts)
    }

    /// A batch that deletes these groups' rows and their [`Applied`].
    pub(super) fn removal(&self, groups: impl IntoIterator<Item = GroupId>) -> WriteBatch {
        let mut batch = WriteBatch::default();
        for group in groups {
            let (start, end) = (keys::row(group, &[]), keys::after_rows(group, &[]));
            for family in Family::ALL {
                batch.delete_range_cf(self.family(family), &start, &end);
            }
            batch.delete_cf(self.family(Family::Ledger), keys::applied(group));
            // A table of nothing but deletions is compacted to no table at all. The newest table's
            // number would then fall, which is the sign of an engine that has lost its end.
            batch.put_cf(self.family(Family::Ledger), keys::REMOVAL, []);
        }
        batch
    }

    /// Writes a batch and then `applied`, atomically.
    fn write(
        &self,
        group: GroupId,
        applied: Option<&Applied>,
        batch: impl Fn() -> (WriteBatch, WriteCounts),
    ) -> Result<(), DiskError> {
        self.with_retries(|| {
            let (mut batch, counts) = batch();
            if let Some(applied) = applied {
                let ledger = self.family(Family::Ledger);
                batch.put_cf(ledger, keys::applied(group), codec::encode(applied));
            }
            self.try_write(batch)?;
            self.note_write(group, counts);
            self.space.note_written(counts.put_bytes);
            Ok(())
        })
    }
}
