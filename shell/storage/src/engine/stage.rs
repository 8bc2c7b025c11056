//! The stage is a write-back buffer of recent checkpoints. Because of it, RocksDB is given a row once
//! however often it changes, is never given a short-lived row, and is given the rest in key order.
//!
//! A group's rows are RocksDB's with its stage's runs laid over them. A stage is *spilled* in one
//! atomic write, so RocksDB is always at the end of some checkpoint. A crash loses the stages, as
//! it does RocksDB's own write buffers.

use std::sync::{
    Arc, Mutex, RwLock, RwLockReadGuard,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tallyport_model::{GroupId, HashMap, disk::Applied};

use super::run::Run;
use crate::error::DiskError;

/// One group may hold this fraction of the budget, which bounds a merge and a spill.
const GROUP_DIVISOR: usize = 6;
/// About so many runs of one size are merged at once. With more, a row is copied less often, and a
/// search has more runs to ask.
const FAN_IN: usize = 4;

/// Oldest first.
pub type Runs = Arc<[Arc<Run>]>;

pub struct Stages {
    groups: RwLock<HashMap<GroupId, Arc<Stage>>>,
    size: AtomicUsize,
    budget: usize,
}

#[derive(Default)]
pub struct Stage {
    /// The last checkpoint, unless it has been spilled. Locked by whoever is changing the stage.
    applied: Mutex<Option<Applied>>,
    /// Locked only for moments, and never across I/O.
    runs: RwLock<Runs>,
    /// Why the stage cannot be spilled, if it cannot. Its runs then stay, so that reads are still right.
    damage: Mutex<Option<DiskError>>,
}

impl Stages {
    pub fn new(budget: usize) -> Stages {
        Stages { groups: Default::default(), size: 0.into(), budget }
    }

    pub fn of(&self, group: GroupId) -> Arc<Stage> {
        let known = self.groups.read().expect("not poisoned").get(&group).cloned();
        known.unwrap_or_else(|| {
            self.groups.write().expect("not poisoned").entry(group).or_default().clone()
        })
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.groups.read().expect("not poisoned").keys().copied().collect()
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
            if (FAN_IN - 1) * older.rows() <= newer_rows {
                kept = index;
            }
            newer_rows += older.rows();
        }
        runs.push(Arc::new(run));
        if runs.len() - kept > 1 {
            let merged = Run::merged(&runs.split_off(kept));
            runs.push(Arc::new(merged));
        }
        self.replace(&stage, runs.into());
    }

    /// The group to spill, if there is too much staged now that this one has grown.
    pub fn overfull(&self, grown: GroupId) -> Option<GroupId> {
        let size_of = |group: &GroupId| {
            let stage = self.of(*group);
            stage.check().map_or(0, |()| size(&stage.runs()))
        };
        if size_of(&grown) > self.budget / GROUP_DIVISOR {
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
            self.replace(&stage, Runs::default());
            *staged = None;
        }
        Ok(())
    }

    /// Empties the stage of a group whose rows are being deleted.
    pub fn discard(&self, group: GroupId) {
        let stage = self.of(group);
        let mut staged = stage.applied.lock().expect("not poisoned");
        self.replace(&stage, Runs::default());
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
