//! The engine's write path. Checkpoints go into the stage, and other changes go straight to RocksDB
//! after them.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use bytes::Bytes;
use rocksdb::WriteBatch;
use tallyport_model::{
    GroupId,
    codec::{self, Malformed},
    disk::Applied,
    rows::{Change, Changes, Query, Row},
};

use super::{
    Engine,
    activity::WriteCounts,
    keys::{self, Family},
    leaves,
    run::{Net, Outcome, Outcomes, Run},
};
use crate::{error::DiskError, limits::change::BULK_ROWS};

/// A row's name, and its new value unless it is deleted.
pub(super) type RowChange<'a> = (&'a [u8], Option<&'a [u8]>);

/// Whether it is of a restore or a load, whose rows are each written once, so that the stage would only copy them.
/// Each entry may also change one row that they all share. See journal/decisions/sorted-layers.md.
fn is_bulk(bodies: &[Bytes], run: &Run) -> bool {
    let changes = || bodies.iter().map(|body| Changes::decode(body).skip(1).count()).sum::<usize>();
    run.rows() >= BULK_ROWS
        && run.deleted().next().is_none()
        && changes() <= run.rows() + run.rows() / 256
}

impl Engine {
    /// If a body is malformed, nothing changes.
    pub(super) fn checkpoint(
        &self,
        group: GroupId,
        bodies: &[Bytes],
        applied: Applied,
    ) -> Result<Result<(), Malformed>, DiskError> {
        let (stage, room) = (self.stages.of(group), self.stages.room_for_unsorted(group));
        let is_small = bodies.iter().map(Bytes::len).sum::<usize>() < room;
        let is_plain = |change| !matches!(change, Err(_) | Ok(Change::DeleteAll { .. }));
        // A body may be a small part of a large buffer, which it would keep alive. Copying it first
        // also brings it into the processor's cache, far sooner than decoding it would.
        let copy = if is_small { bodies.concat() } else { Vec::new() };
        // mutant: unsorted_are_plain
        if is_small && bodies.iter().all(|body| Changes::decode(body).all(is_plain)) {
            self.stages.add_unsorted(group, copy.into(), applied, room);
        } else {
            match Net::of(bodies) {
                Err(malformed) => return Ok(Err(malformed)),
                Ok(net) if net.prefixes.is_empty() && !is_bulk(bodies, &net.run) => {
                    self.stages.add(group, net.run, applied)
                }
                // Prefixes are too rare to be worth staging.
                Ok(Net { prefixes, run }) => {
                    stage.note_deletions(&run);
                    self.spill(group)?;
                    let runs = [self.parts_of_collections(group, &prefixes)?, run].map(Arc::new);
                    self.write_runs(group, &prefixes, &runs, &applied)?;
                }
            }
        }
        self.note_deleted_heads(group);
        while let Some(overfull) = self.stages.overfull(group) {
            self.spill_if_sound(overfull)?;
        }
        stage.check().map(Ok)
    }

    /// Deletes by name the rows under those prefixes that cover only part of a collection. No shard has any.
    fn parts_of_collections(&self, group: GroupId, prefixes: &[&[u8]]) -> Result<Run, DiskError> {
        let mut deletions = Changes::default();
        for &prefix in prefixes.iter().filter(|it| leaves::split_field(it).is_some()) {
            let rows =
                self.load(group, &Query::Prefix(prefix.into())).map_err(DiskError::confined)?;
            rows.iter().for_each(|row| deletions.push(Change::Delete { row: &row.name }));
        }
        Ok(Net::of(&[deletions.take()])?.run)
    }

    pub fn put(
        &self,
        group: GroupId,
        rows: &[Row],
        applied: Option<&Applied>,
    ) -> Result<(), DiskError> {
        // The last row of each name is kept.
        let mut rows: Vec<_> =
            rows.iter().rev().map(|row| (&*row.name, Some(&*row.value))).collect();
        rows.sort_by_key(|row| row.0);
        rows.dedup_by_key(|row| row.0);
        self.put_sorted(group, rows.iter().copied(), applied)
    }

    /// The names must rise.
    pub fn put_sorted<'a>(
        &self,
        group: GroupId,
        rows: impl Iterator<Item = RowChange<'a>> + Clone,
        applied: Option<&Applied>,
    ) -> Result<(), DiskError> {
        self.spill(group)?;
        self.write(group, applied, || {
            let (mut batch, mut counts) = Default::default();
            self.add_changes(group, &[], rows.clone(), &mut batch, &mut counts)?;
            Ok((batch, counts))
        })
    }

    pub fn clear(&self, group: GroupId, applied: Option<&Applied>) -> Result<(), DiskError> {
        self.spill_if_sound(group)?;
        self.stages.discard(group);
        // A range deletion slows every group's reads for a while, so a new replica is spared it.
        let has_rows = self.applied(group)?.is_some();
        let counts = if has_rows { WriteCounts::REMOVAL } else { WriteCounts::default() };
        self.write(group, applied, || Ok((self.removal(has_rows.then_some(group)), counts)))?;
        self.set_written(group, applied.map(|_| 0));
        Ok(())
    }

    pub(super) fn spill(&self, group: GroupId) -> Result<(), DiskError> {
        self.stages.spill(group, |runs, applied| self.write_runs(group, &[], runs, applied))?;
        self.note_deleted_heads(group);
        Ok(())
    }

    /// For a caller that is not the group's replica. That hears of any damage at its next job.
    pub(super) fn spill_if_sound(&self, group: GroupId) -> Result<(), DiskError> {
        match self.spill(group) {
            // mutant: chunk_damage_confined
            Err(DiskError::Confined(_)) => Ok(()),
            result => result,
        }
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
            let mut counts = WriteCounts::default();
            let outcomes = Outcomes::starting_at(runs, &[]).filter(Outcome::matters);
            let rows = outcomes.map(|outcome| (outcome.name, outcome.value()));
            self.add_changes(group, deleted_first, rows, &mut batch, &mut counts)?;
            Ok((batch, counts))
        })
    }

    /// Deletes the rows under some prefixes, and then makes changes that are in order of their names.
    fn add_changes<'a>(
        &self,
        group: GroupId,
        prefixes: &[&[u8]],
        changes: impl Iterator<Item = RowChange<'a>>,
        batch: &mut WriteBatch,
        counts: &mut WriteCounts,
    ) -> Result<(), DiskError> {
        for prefix in prefixes {
            let (first, end) = (keys::row(group, prefix), keys::after_rows(group, prefix));
            for &family in Family::under(prefix).iter().filter(|it| !Family::ADDED.contains(it)) {
                counts.add_freed(self.size_of_range(family, &first, &end));
                batch.delete_range_cf(self.family(family), &first, &end);
            }
            if let Some(keys) = leaves::wholly_under(group, prefix) {
                counts.add_freed(self.size_of_range(Family::Leaves, &keys.start, &keys.end));
                // mutant: bounds_go_with_leaves
                for family in [Family::Leaves, Family::Bounds] {
                    batch.delete_range_cf(self.family(family), &keys.start, &keys.end);
                }
            }
        }
        let frontier = self.frontier_after(group, prefixes, batch)?;
        let is_in_leaf = |name: &[u8]| {
            leaves::split_field(name).is_some() && frontier.as_deref().is_none_or(|it| name < it)
        };
        let mut sealable = Family::ALL.map(|_| Vec::new());
        let others = changes.filter(|&change| {
            let family = Family::sealing(change.0);
            let family = family.or_else(|| is_in_leaf(change.0).then_some(Family::Leaves));
            family.inspect(|&family| sealable[family as usize].push(change)).is_none()
        });
        self.add_loose(group, others, batch, counts);
        let fields = &sealable[Family::Leaves as usize];
        self.add_to_leaves(group, prefixes, fields, batch)?;
        let mut deleted = Vec::new();
        for &(name, value) in fields {
            match value {
                Some(value) => counts.put_bytes += (name.len() + value.len()) as u64,
                None => deleted.push(name),
            }
        }
        if !deleted.is_empty() {
            // Where fields are as often added, as in trades, the estimate hardly matters.
            let is_rough = 3 * deleted.len() <= 2 * fields.len();
            counts.add_freed(self.size_of_rows(group, Family::Leaves, &deleted, is_rough));
        }
        for family in Family::SEALED {
            let changes = &sealable[family as usize];
            let loose = self.seal((group, family), prefixes, changes, (batch, counts))?;
            self.add_loose(group, loose.into_iter(), batch, counts);
        }
        Ok(())
    }

    fn add_loose<'a>(
        &self,
        group: GroupId,
        rows: impl Iterator<Item = RowChange<'a>>,
        batch: &mut WriteBatch,
        counts: &mut WriteCounts,
    ) {
        let families = Family::ALL.map(|family| self.family(family));
        let mut key = Vec::new();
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
            counts.add_freed(self.size_of_rows(group, family, &names, false));
        }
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
            batch.delete_cf(self.family(Family::Ledger), keys::frontier(group));
            for family in Family::SEALED {
                batch.delete_cf(self.family(Family::Ledger), keys::mark(group, family));
            }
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
        make: impl Fn() -> Result<(WriteBatch, WriteCounts), DiskError>,
    ) -> Result<(), DiskError> {
        let counts = self.write_alone(group, || {
            let (mut batch, counts) = make()?;
            if let Some(applied) = applied {
                let ledger = self.family(Family::Ledger);
                batch.put_cf(ledger, keys::applied(group), codec::encode(applied));
            }
            Ok((batch, counts))
        })?;
        self.note_write(group, counts);
        self.space.note_written(counts.put_bytes);
        Ok(())
    }

    /// Writes a batch while nothing else changes the group's rows, so that what `make` reads stays true.
    pub(super) fn write_alone<T>(
        &self,
        group: GroupId,
        make: impl Fn() -> Result<(WriteBatch, T), DiskError>,
    ) -> Result<T, DiskError> {
        let stage = self.stages.of(group);
        let _alone = stage.writing.lock().expect("not poisoned");
        self.with_retries(|| match make() {
            Ok((batch, result)) => {
                stage.writes.fetch_add(1, SeqCst);
                self.try_write(batch).map(|()| Ok(result))
            }
            Err(error) => Ok(Err(error)),
        })?
    }
}
