//! The stage is a write-back buffer of recent checkpoints. Because of it, RocksDB is given a row once
//! however often it changes, is never given a short-lived row, and is given the rest in key order.
//!
//! A group's rows are RocksDB's with its stage's runs laid over them. A stage is *spilled* in one
//! atomic write, so RocksDB is always at the end of some checkpoint. A crash loses the stages, as
//! it does RocksDB's own write buffers.

use std::sync::{
    Arc, Mutex, OnceLock, RwLock, RwLockReadGuard,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use tallyport_model::{GroupId, disk::Applied};

use super::{
    receipt_bound::ReceiptBound,
    run::{MOST_RUNS, Run},
};
use crate::error::DiskError;

/// One group may hold this fraction of the budget, which bounds a merge and a spill.
const GROUP_DIVISOR: usize = 6;
/// About so many runs of one size are merged at once. With more, a row is copied less often, and a
/// search has more runs to ask.
const FAN_IN: usize = 8;

/// A spill may then take most of a second, though rows are usually deleted by the chunkful.
const MOST_CHUNKS_TO_READ: usize = 16_384;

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
    /// Held while a write of the group's rows is made and given to RocksDB.
    pub writing: Mutex<()>,
    /// How many such writes have begun.
    pub writes: AtomicU64,
    /// The most chunks that a spill will have to read, which is one for each packed row that is deleted.
    pub chunks_to_read: AtomicUsize,
    /// For the group's packed receipts.
    pub packed_bound: ReceiptBound,
    /// Why the stage cannot be spilled, if it cannot. Its runs then stay, so that reads are still right.
    damage: Mutex<Option<DiskError>>,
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

    /// Makes a checkpoint readable. No run is left with far fewer rows than all newer ones together,
    /// so there are few runs to search, and a row is merged only a few times.
    pub fn add(&self, group: GroupId, run: Run, applied: Applied) {
        let stage = self.of(group);
        let mut staged = stage.applied.lock().expect("not poisoned");
        *staged = Some(applied);
        if run.rows() == 0 {
            return;
        }
        let mut runs = stage.runs().to_vec();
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
            stage.check().map_or(0, |()| size(&stage.runs()))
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
            let runs = stage.runs().clone();
            write(&runs, applied).inspect_err(|error| {
                if let DiskError::Confined(_) = error {
                    *stage.damage.lock().expect("not poisoned") = Some(error.clone());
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
    /// Fails once a spill has met damage.
    pub fn check(&self) -> Result<(), DiskError> {
        self.damage.lock().expect("not poisoned").clone().map_or(Ok(()), Err)
    }

    /// While these are held, RocksDB has nothing of the group's that is newer than they are.
    pub fn runs(&self) -> RwLockReadGuard<'_, Runs> {
        self.runs.read().expect("not poisoned")
    }

    /// The same for a worker, which must not wait.
    pub fn runs_at_once(&self) -> Option<RwLockReadGuard<'_, Runs>> {
        self.runs.try_read().ok()
    }
}

fn size(runs: &[Arc<Run>]) -> usize {
    runs.iter().map(|run| run.size()).sum()
}
