//! Gives back the space of deleted rows.
//!
//! Left alone, RocksDB frees a deleted row only when later writes happen to push its tombstone down
//! to it, and a full disk takes no later writes. So after a mass deletion, and after any deletion on
//! a full disk, this thread compacts the groups that were touched. It works in steps that fit in
//! the disk's reserve, because a compaction frees its inputs only when it ends.
//!
//! Large values are in blob files, each of which has rows from all over the key space. Such a file
//! is freed only once all its live values have been moved, so those steps go by age and not by key.

use std::{collections::BTreeSet, time::Duration};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use rocksdb::{BottommostLevelCompaction, CompactOptions, properties};
use tallyport_model::GroupId;

use super::{
    Engine,
    activity::Deletions,
    keys::{self, Family},
    options,
};
use crate::{Config, config::MIB, error::DiskError};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const BLOB_FAMILIES: [Family; 3] = [Family::Heads, Family::Contents, Family::Receipts];
const TABLES_IN_A_STEP: usize = 4;
/// It is a mass deletion when the engine has lost this fraction of its rows.
const MASS_DELETION_DIVISOR: u64 = 8;
/// A smaller engine has too little to give back, unless its disk is full.
const LEAST_ENGINE_BYTES: u64 = 8 * MIB;
/// The share of blob files that is garbage when its collection starts, and when it stops.
const COLLECT_FROM_PERCENT: u64 = 20;
const COLLECT_UNTIL_PERCENT: u64 = 10;
/// On a full disk, collection goes on to this.
const COLLECT_UNTIL_PERCENT_IF_FULL: u64 = 1;
/// In the ordinary course, compactions move the live values of at most this share of blob files.
const USUAL_CUTOFF: f64 = 0.25;

struct Reclaimer<'a> {
    engine: &'a Engine,
    config: &'a Config,
    was_full: bool,
    /// What the engine had not flushed at the last check. If that stays the same, it is idle.
    unflushed: u64,
    /// Deletions through this sequence number have been compacted, with no view in the way.
    reclaimed_through: u64,
    /// The oldest share of blob files that compactions now collect.
    cutoff: f64,
}

/// Runs until `stop`'s sender is dropped.
pub(crate) fn run(engine: &Engine, config: &Config, stop: &Receiver<()>) -> Result<(), DiskError> {
    let (was_full, unflushed, reclaimed_through, cutoff) = Default::default();
    let mut reclaimer =
        Reclaimer { engine, config, was_full, unflushed, reclaimed_through, cutoff };
    while stop.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        reclaimer.check()?;
    }
    Ok(())
}

impl Reclaimer<'_> {
    fn check(&mut self) -> Result<(), DiskError> {
        let (engine, is_full) = (self.engine, self.engine.space.is_full());
        engine.failed_sync.check()?;
        let is_idle = std::mem::replace(&mut self.unflushed, engine.unflushed()) == self.unflushed;
        if is_full || is_idle && engine.size() >= LEAST_ENGINE_BYTES {
            // Deletes are counted as they leave the stage.
            engine.stages.groups().into_iter().try_for_each(|group| engine.spill(group))?;
        }
        let has_filled = !std::mem::replace(&mut self.was_full, is_full) && is_full;
        if has_filled {
            // Overwrites leave garbage too, and so may an earlier process.
            self.reclaim(engine.groups())?;
        } else if self.is_due(is_full) {
            self.reclaim(Vec::new())?;
        }
        self.tend_blobs()
    }

    fn is_due(&self, is_full: bool) -> bool {
        let engine = self.engine;
        let Deletions { net_rows, sequence, .. } = engine.activity().deletions;
        let is_mass_deletion = || {
            net_rows >= engine.total(properties::ESTIMATE_NUM_KEYS) / MASS_DELETION_DIVISOR
                && engine.size() >= LEAST_ENGINE_BYTES
        };
        sequence.min(self.oldest_visible()) > self.reclaimed_through
            && (is_full || net_rows > 0 && is_mass_deletion())
    }

    /// The sequence number that the oldest view reads at. No later deletion can free anything.
    fn oldest_visible(&self) -> u64 {
        let db = &self.engine.db;
        let oldest = db.property_int_value(c"rocksdb.oldest-snapshot-sequence").ok().flatten();
        oldest.filter(|&sequence| sequence > 0).unwrap_or_else(|| db.latest_sequence_number())
    }

    /// Compacts the groups that have had deletions, and the `others`.
    fn reclaim(&mut self, others: Vec<GroupId>) -> Result<(), DiskError> {
        let deletions = std::mem::take(&mut self.engine.activity().deletions);
        self.reclaimed_through = self.oldest_visible();
        self.engine.flush()?;
        self.set_cutoff(0.0)?;
        for group in deletions.groups.iter().copied().chain(others).collect::<BTreeSet<_>>() {
            let (start, end) = (keys::row(group, &[]), keys::after_rows(group, &[]));
            Family::ALL.into_iter().try_for_each(|family| self.compact(family, &start, &end))?;
        }
        self.collect_blobs()?;
        if deletions.sequence > self.reclaimed_through {
            self.engine.activity().deletions.merge(deletions);
        }
        Ok(())
    }

    /// Compacts a range a few tables at a time, so that the disk can close in between.
    fn compact(&self, family: Family, start: &[u8], end: &[u8]) -> Result<(), DiskError> {
        let Engine { db, space, .. } = self.engine;
        let tables = db.live_files().unwrap_or_default().into_iter();
        let tables = tables.filter(|table| table.column_family_name == family.name());
        let mut starts: Vec<_> = tables.filter_map(|table| table.start_key).collect();
        starts.retain(|key| start < &key[..] && &key[..] < end);
        starts.sort();
        let inner = starts.chunks_exact(TABLES_IN_A_STEP).map(|step| &step[step.len() - 1][..]);
        let bounds: Vec<_> = [start].into_iter().chain(inner).chain([end]).collect();

        let mut options = CompactOptions::default();
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        for step in bounds.windows(2).take_while(|_| !space.is_stopping()) {
            // While RocksDB is out of space, each compaction would fail unreported, and put off
            // its recovery by another second.
            self.engine.wait_until_writable()?;
            let family = self.engine.family(family);
            db.compact_range_cf_opt(family, Some(step[0]), Some(step[1]), &options);
            space.check();
        }
        Ok(())
    }

    /// Moves the live values out of the oldest blob files, as many at a time as there is space for,
    /// until little garbage is left or every file has had its turn.
    fn collect_blobs(&mut self) -> Result<(), DiskError> {
        let space = &self.engine.space;
        let mut files_left = self.blob_files();
        let target =
            if space.is_full() { COLLECT_UNTIL_PERCENT_IF_FULL } else { COLLECT_FROM_PERCENT };
        while files_left > 0 && self.garbage_percent() >= target && !space.is_stopping() {
            files_left = files_left.saturating_sub(self.affordable_files());
            self.set_cutoff(self.affordable_cutoff())?;
            for family in BLOB_FAMILIES {
                self.compact(family, &keys::row(GroupId(0), &[]), &[keys::APPLIED])?;
            }
        }
        Ok(())
    }

    /// While collection is on, every compaction moves the oldest blobs, even if they all live. So it
    /// is on only while there is garbage enough to be worth that.
    fn tend_blobs(&mut self) -> Result<(), DiskError> {
        let from = if self.cutoff > 0.0 { COLLECT_UNTIL_PERCENT } else { COLLECT_FROM_PERCENT };
        let is_on = self.garbage_percent() >= from;
        self.set_cutoff(if is_on { self.affordable_cutoff().min(USUAL_CUTOFF) } else { 0.0 })
    }

    fn blob_files(&self) -> u64 {
        self.engine.total(c"rocksdb.num-blob-files")
    }

    fn garbage_percent(&self) -> u64 {
        let garbage = self.engine.total(c"rocksdb.live-blob-file-garbage-size");
        garbage * 100 / self.engine.total(c"rocksdb.live-blob-file-size").max(1)
    }

    /// How many blob files could be copied into the space that there is.
    fn affordable_files(&self) -> u64 {
        (self.engine.space.working_space() / options::blob_file_size(self.config)).max(1)
    }

    /// RocksDB multiplies this by the number of files, and rounds down.
    fn affordable_cutoff(&self) -> f64 {
        ((self.affordable_files() as f64 + 0.5) / self.blob_files() as f64).min(1.0)
    }

    fn set_cutoff(&mut self, cutoff: f64) -> Result<(), DiskError> {
        let settings = [
            ("enable_blob_garbage_collection", if cutoff > 0.0 { "true" } else { "false" }),
            ("blob_garbage_collection_age_cutoff", &cutoff.to_string()),
        ];
        let set =
            |family| self.engine.db.set_options_cf(self.engine.family(family), &settings).is_ok();
        // A failure is tried again at the next check.
        if cutoff != self.cutoff
            && self.engine.change_options(|| BLOB_FAMILIES.into_iter().all(set))?
        {
            self.cutoff = cutoff;
        }
        Ok(())
    }
}
