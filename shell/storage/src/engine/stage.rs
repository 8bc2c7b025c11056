//! The stage is a write-back buffer of recent checkpoints. Because of it, RocksDB is given a row once
//! however often it changes, is never given a short-lived row, and is given the rest in key order.
//!
//! A group's rows are RocksDB's with its stage's runs laid over them. A stage is *spilled* in one
//! atomic write, so RocksDB is always at the end of some checkpoint. A crash loses the stages, as
//! it does RocksDB's own write buffers.
//!
//! Nobody reads a follower's rows, so its small checkpoints are only gathered, and are sorted many at a time.
//! The first reader to come sorts what is left. See journal/decisions/unsorted-checkpoints.md.

use std::{
    sync::{
        Arc, Mutex, OnceLock, RwLock, RwLockReadGuard,
        atomic::{
            AtomicBool, AtomicU64, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Instant,
};

use bytes::Bytes;
use tallyport_model::{GroupId, disk::Applied};

use super::{
    keys::Family,
    receipt_bound::ReceiptBound,
    run::{MOST_RUNS, Net, Run},
};
use crate::{
    error::DiskError,
    limits::engine_stage::{
        FAN_IN, GROUP_DIVISOR, MOST_CHUNKS_TO_READ, MOST_UNSORTED_BYTES, READ_LATELY,
        UNSORTED_DIVISOR,
    },
};

/// Oldest first.
pub type Runs = Arc<[Arc<Run>]>;

type ByByte<T> = [OnceLock<Box<T>>; 256];

pub struct Stages {
    /// By the two bytes of a group's number. Every worker looks here for every ID, so that takes no lock.
    table: ByByte<ByByte<Stage>>,
    groups: Mutex<Vec<GroupId>>,
    size: AtomicUsize,
    budget: usize,
}

#[derive(Default)]
pub struct Stage {
    /// The last checkpoint, unless it has been spilled. Locked by whoever is changing the stage.
    applied: Mutex<Option<Applied>>,
    /// Locked only for moments, and never across I/O.
    runs: RwLock<Runs>,
    /// The changes that are newer than all runs. Locked until they are a run, and never across I/O.
    unsorted: Mutex<Vec<Bytes>>,
    unsorted_bytes: AtomicUsize,
    /// Whether it has been read since the last checkpoint, and when a checkpoint last found that so.
    is_read: AtomicBool,
    read_at: Mutex<Option<Instant>>,
    /// How many heads the runs have deleted since somebody last asked.
    pub deleted_heads: AtomicU64,
    /// Held while a write of the group's rows is made and given to RocksDB.
    pub writing: Mutex<()>,
    /// How many such writes have begun.
    pub writes: AtomicU64,
    /// The most chunks that a spill will have to read, which is one for each packed row that is deleted.
    chunks_to_read: AtomicUsize,
    /// For the group's packed receipts.
    pub packed_bound: ReceiptBound,
    /// Why one of the group's writes has failed, if one has. No later one is made until its rows are
    /// deleted. The runs stay, so that reads are still right.
    damage: Mutex<Option<String>>,
}

impl Stages {
    pub fn new(budget: usize) -> Stages {
        Stages {
            table: [const { OnceLock::new() }; _],
            groups: Mutex::default(),
            size: 0.into(),
            budget,
        }
    }

    #[inline]
    pub fn of(&self, group: GroupId) -> &Stage {
        let [high, low] = group.0.to_be_bytes().map(usize::from);
        self.table[high].get_or_init(|| Box::new([const { OnceLock::new() }; _]))[low].get_or_init(
            || {
                self.groups.lock().expect("not poisoned").push(group);
                Box::default()
            },
        )
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.groups.lock().expect("not poisoned").clone()
    }

    pub fn size(&self) -> usize {
        self.size.load(Relaxed)
    }

    /// How many bytes of checkpoints the group should gather before they are sorted.
    pub fn room_for_unsorted(&self, group: GroupId) -> usize {
        let stage = self.of(group);
        let mut read_at = stage.read_at.lock().expect("not poisoned");
        if stage.is_read.swap(false, Relaxed) {
            *read_at = Some(Instant::now());
        }
        if read_at.is_some_and(|at| at.elapsed() < READ_LATELY) {
            return 0;
        }
        let groups = self.groups.lock().expect("not poisoned").len();
        MOST_UNSORTED_BYTES.min(self.budget / UNSORTED_DIVISOR / groups)
    }

    /// Takes a checkpoint whose changes all decode and each name one row.
    pub fn add_unsorted(&self, group: GroupId, changes: Bytes, applied: Applied, room: usize) {
        let stage = self.of(group);
        let mut staged = stage.applied.lock().expect("not poisoned");
        *staged = Some(applied);
        if changes.is_empty() {
            return;
        }
        let (mut unsorted, bytes) = (stage.unsorted.lock().expect("not poisoned"), changes.len());
        unsorted.push(changes);
        self.size.fetch_add(bytes, Relaxed);
        let bytes = bytes + stage.unsorted_bytes.fetch_add(bytes, SeqCst);
        drop(unsorted);
        if bytes >= room {
            self.sort(stage);
        }
    }

    /// Takes a checkpoint that has been sorted.
    pub fn add(&self, group: GroupId, run: Run, applied: Applied) {
        let stage = self.of(group);
        let mut staged = stage.applied.lock().expect("not poisoned");
        *staged = Some(applied);
        // mutant: unsorted_come_first
        self.sort(stage);
        self.push(stage, run);
    }

    /// A group's runs, with every checkpoint that has been reported. While they are held, RocksDB has
    /// nothing of the group's that is newer than they are.
    pub fn runs(&self, group: GroupId) -> RwLockReadGuard<'_, Runs> {
        let stage = self.of(group);
        if stage.begin_read() {
            // mutant: reader_sorts
            self.sort(stage);
        }
        stage.sorted()
    }

    fn sort(&self, stage: &Stage) {
        let mut unsorted = stage.unsorted.lock().expect("not poisoned");
        if !unsorted.is_empty() {
            let changes = std::mem::take(&mut *unsorted);
            self.push(stage, Net::of(&changes).expect("they have been decoded").run);
            self.size.fetch_sub(stage.unsorted_bytes.swap(0, SeqCst), Relaxed);
        }
    }

    /// No run is left with far fewer rows than all newer ones together, so there are few runs to
    /// search, and a row is merged only a few times.
    fn push(&self, stage: &Stage, run: Run) {
        if run.rows() == 0 {
            return;
        }
        stage.note_deletions(&run);
        let mut runs = stage.sorted().to_vec();
        let (mut kept, mut newer_rows) = (runs.len(), run.rows());
        for (index, older) in runs.iter().enumerate().rev() {
            if (FAN_IN - 1) * older.rows() <= newer_rows || index + 2 >= MOST_RUNS {
                kept = index;
            }
            newer_rows += older.rows();
        }
        runs.push(Arc::new(run));
        if runs.len() - kept > 1 {
            let merged = Run::merged(&runs.split_off(kept));
            runs.push(Arc::new(merged));
        }
        self.replace(stage, runs.into());
    }

    /// The group to spill, if there is too much staged now that this one has grown.
    pub fn overfull(&self, grown: GroupId) -> Option<GroupId> {
        let size_of = |group: &GroupId| {
            let stage = self.of(*group);
            stage.check().map_or(0, |()| size(&stage.sorted()) + stage.unsorted_bytes.load(Relaxed))
        };
        let is_slow = self.of(grown).chunks_to_read.load(Relaxed) > MOST_CHUNKS_TO_READ;
        if size_of(&grown) > if is_slow { 0 } else { self.budget / GROUP_DIVISOR } {
            return Some(grown);
        }
        let largest = || self.groups().into_iter().max_by_key(size_of);
        (self.size() > self.budget).then(largest)?.filter(|largest| size_of(largest) > 0)
    }

    /// Empties a group's stage, once `write` has given RocksDB all that it holds.
    pub fn spill(
        &self,
        group: GroupId,
        write: impl FnOnce(&[Arc<Run>], &Applied) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let stage = self.of(group);
        let mut staged = stage.applied.lock().expect("not poisoned");
        stage.check()?;
        if let Some(applied) = &*staged {
            // mutant: spill_sorts
            self.sort(stage);
            let runs = stage.sorted().clone();
            write(&runs, applied).inspect_err(|error| {
                if let DiskError::Confined(_) = error {
                    stage.mark_damaged(error);
                }
            })?;
            self.replace(stage, Runs::default());
            stage.chunks_to_read.store(0, Relaxed);
            *staged = None;
        }
        Ok(())
    }

    /// Empties the stage of a group whose rows are being deleted.
    pub fn discard(&self, group: GroupId) {
        let stage = self.of(group);
        let mut staged = stage.applied.lock().expect("not poisoned");
        let mut unsorted = stage.unsorted.lock().expect("not poisoned");
        unsorted.clear();
        self.size.fetch_sub(stage.unsorted_bytes.swap(0, SeqCst), Relaxed);
        self.replace(stage, Runs::default());
        (*staged, *stage.damage.lock().expect("not poisoned")) = (None, None);
    }

    fn replace(&self, stage: &Stage, runs: Runs) {
        self.size.fetch_add(size(&runs), Relaxed);
        let old = std::mem::replace(&mut *stage.runs.write().expect("not poisoned"), runs);
        self.size.fetch_sub(size(&old), Relaxed);
    }
}

impl Stage {
    /// Fails once one of the group's writes has.
    pub fn check(&self) -> Result<(), DiskError> {
        let damage = self.damage.lock().expect("not poisoned").clone();
        damage.map_or(Ok(()), |detail| Err(DiskError::Confined(detail)))
    }

    /// The first error is kept, since the later ones are its consequences.
    pub fn mark_damaged(&self, error: &DiskError) {
        self.damage.lock().expect("not poisoned").get_or_insert_with(|| error.to_string());
    }

    /// As [`Stages::runs`], for a worker, which must not wait.
    #[inline]
    pub fn runs_at_once(&self) -> Option<RwLockReadGuard<'_, Runs>> {
        // mutant: worker_needs_sorted
        if self.begin_read() {
            return None;
        }
        self.runs.try_read().ok()
    }

    /// Returns whether any changes are unsorted.
    #[inline]
    fn begin_read(&self) -> bool {
        if !self.is_read.load(Relaxed) {
            self.is_read.store(true, Relaxed);
        }
        self.unsorted_bytes.load(SeqCst) > 0
    }

    fn sorted(&self) -> RwLockReadGuard<'_, Runs> {
        self.runs.read().expect("not poisoned")
    }

    /// Counts the deletions that will cost more than their rows do.
    pub fn note_deletions(&self, run: &Run) {
        let (mut heads, mut sealable) = (0, 0);
        for name in run.deleted() {
            heads += u64::from(Family::of(name) == Family::Heads);
            sealable += usize::from(Family::sealing(name).is_some());
        }
        self.deleted_heads.fetch_add(heads, Relaxed);
        self.chunks_to_read.fetch_add(sealable, Relaxed);
    }
}

fn size(runs: &[Arc<Run>]) -> usize {
    runs.iter().map(|run| run.size()).sum()
}
