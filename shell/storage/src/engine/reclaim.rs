//! Gives back the space of deleted rows.
//!
//! Left alone, RocksDB frees a deleted row only when later writes happen to push its tombstone down
//! to it, and a full disk takes no later writes. So after a mass deletion, and after any deletion on
//! a full disk, this thread compacts the groups that were touched. It works in steps that fit in
//! the disk's reserve, because a compaction frees its inputs only when it ends. Further deletes
//! may be waiting for that, so it tells [`Space`](crate::space::Space) how far it has got.
//!
//! Deleted rows also slow the scans that step over them. So a family is compacted too once its
//! [clutter](super::activity::Clutter) is worth what that costs.
//!
//! Large values are in blob files, each of which has rows from all over the key space. Such a file
//! is freed only once all its live values have been moved, so those steps go by age and not by key.
//! Overwrites leave garbage there too, which no compaction but these collects.

use std::{
    collections::BTreeSet,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use rocksdb::properties;
use tallyport_model::GroupId;

use super::{
    Engine,
    activity::Deletions,
    keys::{self, Family},
    options,
};
use crate::{
    Config,
    error::DiskError,
    limits::reclaim::{
        CHECK_INTERVAL, GARBAGE_PERCENT, GARBAGE_PERCENT_IF_FULL, LEAST_CLUTTER,
        LEAST_ENGINE_BYTES, MASS_DELETION_DIVISOR, RETRY_DELAYS, TABLES_IN_A_STEP,
        TABLES_PER_GARBAGE, USUAL_GARBAGE_PERCENT, WORTH_OF_EMPTY_LEAF_BYTE,
    },
};

const BLOB_FAMILIES: [Family; 6] = [
    Family::Heads,
    Family::Contents,
    Family::Leaves,
    Family::Receipts,
    Family::Outcomes,
    Family::History,
];

struct Reclaimer<'a> {
    engine: &'a Engine,
    config: &'a Config,
    was_full: bool,
    /// What the engine had not flushed at the last check. If that stays the same, it is idle.
    unflushed: u64,
    /// Deletions through this sequence number are in `owed`, or compacted, with no view in the way.
    reclaimed_through: u64,
    /// What is still to be compacted, and whether the blob files are to be collected after that.
    owed: BTreeSet<(GroupId, Family)>,
    owes_blobs: bool,
    /// How much had been logged at some check, and the sequence number of the latest deletion then.
    awaited: Option<(u64, u64)>,
    retry_at: Instant,
    retry_delay: Duration,
}

/// Why a compaction did not finish.
enum Failure {
    /// RocksDB has met an error from which it may resume, as it does when space is freed.
    Compaction,
    Disk(DiskError),
}

impl From<DiskError> for Failure {
    fn from(error: DiskError) -> Failure {
        Failure::Disk(error)
    }
}

/// Runs until `stop`'s sender is dropped.
pub(crate) fn run(engine: &Engine, config: &Config, stop: &Receiver<()>) -> Result<(), DiskError> {
    let mut reclaimer = Reclaimer {
        engine,
        config,
        was_full: false,
        unflushed: 0,
        reclaimed_through: 0,
        owed: BTreeSet::new(),
        owes_blobs: false,
        awaited: None,
        retry_at: Instant::now(),
        retry_delay: RETRY_DELAYS[0],
    };
    while stop.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        reclaimer.check()?;
    }
    Ok(())
}

impl Reclaimer<'_> {
    fn check(&mut self) -> Result<(), DiskError> {
        let (engine, is_full) = (self.engine, self.engine.space.is_full());
        let is_idle = std::mem::replace(&mut self.unflushed, engine.unflushed()) == self.unflushed;
        let logged = engine.space.logged();
        if is_full || is_idle && engine.size() >= LEAST_ENGINE_BYTES {
            // Deletes are counted as they leave the stage.
            engine
                .stages
                .groups()
                .into_iter()
                .try_for_each(|group| engine.spill_if_sound(group))?;
        }
        let latest = (logged, engine.activity().deletions.sequence);
        self.awaited = is_full.then(|| self.awaited.unwrap_or(latest));
        let has_filled = !std::mem::replace(&mut self.was_full, is_full) && is_full;
        if has_filled {
            // Overwrites leave garbage too, and so may an earlier process.
            self.owe(engine.groups());
        } else if self.is_due(is_full) {
            self.owe(Vec::new());
        }
        self.owe_removals();
        self.owe_clutter();
        if Instant::now() < self.retry_at {
            return Ok(());
        }
        match self.reclaim().and_then(|()| self.tend_blobs()) {
            Ok(()) => {
                self.retry_delay = RETRY_DELAYS[0];
                // While a view keeps deleted rows alive, their space has not come back.
                // mutant: space_credited_once_free
                if let Some((logged, _)) = self.awaited.take_if(|it| it.1 <= self.reclaimed_through)
                {
                    engine.space.set_engine_needs(engine.space_needed()?);
                    engine.space.note_reclaimed(logged);
                }
            }
            Err(Failure::Compaction) => {
                self.retry_at = Instant::now() + self.retry_delay;
                self.retry_delay = RETRY_DELAYS[1].min(2 * self.retry_delay);
                // Only a write reports an error from which RocksDB does not resume, such as damage.
                engine.wait_until_writable()?;
            }
            Err(Failure::Disk(error)) => return Err(error),
        }
        Ok(())
    }

    fn is_due(&self, is_full: bool) -> bool {
        let engine = self.engine;
        let Deletions { net_bytes, sequence, .. } = engine.activity().deletions;
        let is_mass_deletion = || {
            net_bytes >= engine.live_bytes() / MASS_DELETION_DIVISOR
                && engine.size() >= LEAST_ENGINE_BYTES
        };
        sequence.min(self.oldest_visible()) > self.reclaimed_through
            && (is_full || net_bytes > 0 && is_mass_deletion())
    }

    /// The sequence number that the oldest view reads at. No later deletion can free anything.
    fn oldest_visible(&self) -> u64 {
        let db = &self.engine.db;
        let oldest = db.property_int_value(c"rocksdb.oldest-snapshot-sequence").ok().flatten();
        oldest.filter(|&sequence| sequence > 0).unwrap_or_else(|| db.latest_sequence_number())
    }

    /// Notes that the groups which have had deletions are to be compacted, and the `others`.
    fn owe(&mut self, others: Vec<GroupId>) {
        let deletions = std::mem::take(&mut self.engine.activity().deletions);
        self.reclaimed_through = self.oldest_visible();
        let groups = deletions.groups.iter().copied().chain(others);
        self.owed.extend(groups.flat_map(|group| Family::ALL.map(|family| (group, family))));
        self.owes_blobs = true;
        if deletions.sequence > self.reclaimed_through {
            self.engine.activity().deletions.merge(deletions);
        }
    }

    /// A replica may have been removed for a damaged table, which would stop its successor too. So its
    /// rows are compacted away however few they are, and no other group's are.
    fn owe_removals(&mut self) {
        let visible = self.oldest_visible();
        let removals = &mut self.engine.activity().removals;
        for (group, _) in removals.extract_if(.., |_, &mut sequence| sequence <= visible) {
            self.owed.extend(Family::ALL.map(|family| (group, family)));
            self.owes_blobs = true;
        }
    }

    fn owe_clutter(&mut self) {
        let engine = self.engine;
        let emptied = engine.untidy.emptied_bytes.swap(0, Relaxed);
        let groups = if emptied > 0 { engine.groups() } else { Vec::new() };
        for &group in &groups {
            let share = emptied.div_ceil(groups.len() as u64);
            engine.note_clutter(group, Family::Leaves, WORTH_OF_EMPTY_LEAF_BYTE * share);
        }
        for family in Family::ALL {
            let worth = engine.activity().clutter[family as usize].worth;
            if worth >= LEAST_CLUTTER && worth >= self.cost_of_compacting(family) {
                let clutter = std::mem::take(&mut engine.activity().clutter[family as usize]);
                self.owed.extend(clutter.groups.into_iter().map(|group| (group, family)));
            }
        }
    }

    /// In bytes. The flush that comes first also brings the other families' next compactions nearer.
    fn cost_of_compacting(&self, family: Family) -> u64 {
        let tables = properties::LIVE_SST_FILES_SIZE;
        let others = self.engine.total(tables).min(self.config.write_buffer as u64) / 2;
        self.engine.property(family, tables) + self.engine.unflushed() + others
    }

    /// Does what is owed. Whatever fails stays owed.
    fn reclaim(&mut self) -> Result<(), Failure> {
        if self.owed.is_empty() && !self.owes_blobs {
            return Ok(());
        }
        self.engine.flush()?;
        while let Some(&(group, family)) = self.owed.first() {
            self.compact(family, [&keys::row(group, &[]), &keys::after_rows(group, &[])], 0)?;
            self.owed.pop_first();
        }
        if self.owes_blobs {
            BLOB_FAMILIES.into_iter().try_for_each(|family| self.collect_blobs(family))?;
            self.owes_blobs = false;
        }
        Ok(())
    }

    /// Compacts a range a few tables at a time, so that the disk can close in between.
    fn compact(
        &self,
        family: Family,
        [start, end]: [&[u8]; 2],
        blob_files: u64,
    ) -> Result<(), Failure> {
        let Engine { db, space, .. } = self.engine;
        let tables = db.live_files().map_err(DiskError::from)?.into_iter();
        let tables = tables.filter(|table| table.column_family_name == family.name());
        let mut starts: Vec<_> = tables.filter_map(|table| table.start_key).collect();
        starts.retain(|key| start < &key[..] && &key[..] < end);
        starts.sort();
        let inner = starts.chunks_exact(TABLES_IN_A_STEP).map(|step| &step[step.len() - 1][..]);
        let bounds: Vec<_> = [start].into_iter().chain(inner).chain([end]).collect();

        for step in bounds.windows(2).take_while(|_| !space.is_stopping()) {
            // While RocksDB is out of space, each compaction would fail, and put off
            // its recovery by another second.
            self.engine.wait_until_writable()?;
            let is_done = self.engine.compact(family, [step[0], step[1]], blob_files);
            space.check();
            if !is_done {
                return Err(Failure::Compaction);
            }
        }
        Ok(())
    }

    /// Moves the live values out of the oldest blob files, as many at a time as there is space for,
    /// until little garbage is left or every file has had its turn.
    fn collect_blobs(&self, family: Family) -> Result<(), Failure> {
        let space = &self.engine.space;
        let mut files_left = self.engine.blob_files(family);
        let target = if space.is_full() { GARBAGE_PERCENT_IF_FULL } else { GARBAGE_PERCENT };
        while files_left > 0 && self.garbage_percent(family) >= target && !space.is_stopping() {
            files_left -= self.empty_oldest(family, files_left)?;
        }
        Ok(())
    }

    /// Collects the garbage that overwrites leave, once there is enough to be worth that.
    fn tend_blobs(&self) -> Result<(), Failure> {
        for family in BLOB_FAMILIES {
            let tables = self.engine.property(family, properties::LIVE_SST_FILES_SIZE);
            if self.garbage_percent(family) >= USUAL_GARBAGE_PERCENT
                && self.garbage(family) >= LEAST_ENGINE_BYTES.max(tables / TABLES_PER_GARBAGE)
            {
                self.empty_oldest(family, self.engine.blob_files(family).div_ceil(2))?;
            }
        }
        Ok(())
    }

    /// Empties at most so many blob files, and no more than could be copied into the space that there is.
    /// Returns how many.
    fn empty_oldest(&self, family: Family, most: u64) -> Result<u64, Failure> {
        let affordable = self.engine.space.working_space() / options::blob_file_size(self.config);
        let files = most.min(affordable.max(1));
        self.compact(family, [&keys::row(GroupId(0), &[]), &[keys::APPLIED]], files)?;
        Ok(files)
    }

    fn garbage(&self, family: Family) -> u64 {
        self.engine.property(family, c"rocksdb.live-blob-file-garbage-size")
    }

    fn garbage_percent(&self, family: Family) -> u64 {
        self.garbage(family) * 100
            / self.engine.property(family, c"rocksdb.live-blob-file-size").max(1)
    }
}
