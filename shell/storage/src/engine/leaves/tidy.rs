//! The tidier divides the leaves that have grown, removes the bounds of empty ones, and puts an earlier
//! release's loose fields into leaves. None of that changes what a reader finds, so it may stop anywhere.

use std::{
    collections::BTreeSet,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender, after, bounded, never, select};
use rocksdb::{ReadOptions, WriteBatch};
use tallyport_model::GroupId;

use super::write::Leaves;
use crate::{
    engine::{
        Engine,
        keys::{self, Family},
    },
    error::DiskError,
    limits::leaves_tidy::{
        BYTES_PER_REPORT, LEAVES_PER_STEP, MOST_REPORTED_BYTES, PAUSE, REST, STEP_BYTES,
    },
};

/// The leaves that merges have found wanting.
pub struct Untidy {
    reports: Mutex<Reports>,
    wake: (Sender<()>, Receiver<()>),
    /// The bytes in the keys of the whole leaves that have become empty, which only a compaction removes.
    pub emptied_bytes: AtomicU64,
}

#[derive(Default)]
struct Reports {
    keys: BTreeSet<Box<[u8]>>,
    bytes: usize,
}

impl Default for Untidy {
    fn default() -> Untidy {
        Untidy { reports: Mutex::default(), wake: bounded(1), emptied_bytes: 0.into() }
    }
}

impl Untidy {
    pub(super) fn add(&self, key: &[u8]) {
        let mut reports = self.reports();
        if reports.bytes < MOST_REPORTED_BYTES && reports.keys.insert(key.into()) {
            reports.bytes += BYTES_PER_REPORT + key.len();
            _ = self.wake.0.try_send(());
        }
    }

    pub(super) fn note_emptied(&self, key: &[u8]) {
        self.emptied_bytes.fetch_add(key.len() as u64, Relaxed);
    }

    /// The first few keys of one group. They stay until they are [done](Untidy::remove), since to read a
    /// leaf reports it again.
    pub(in crate::engine) fn first(&self) -> Option<(GroupId, Vec<Box<[u8]>>)> {
        let reports = self.reports();
        let (group, _) = keys::parse_row(reports.keys.first()?)?;
        let own = reports.keys.iter().take_while(|it| it.starts_with(&keys::row_header(group)));
        Some((group, own.take(LEAVES_PER_STEP).cloned().collect()))
    }

    fn remove(&self, keys: &[Box<[u8]>]) {
        let mut reports = self.reports();
        for key in keys {
            if reports.keys.remove(key) {
                reports.bytes -= BYTES_PER_REPORT + key.len();
            }
        }
    }

    fn reports(&self) -> MutexGuard<'_, Reports> {
        self.reports.lock().expect("not poisoned")
    }
}

/// Runs until `stop`'s sender is dropped.
pub(crate) fn run(engine: &Engine, stop: &Receiver<()>) -> Result<(), DiskError> {
    let mut loose = engine.groups_under(keys::FRONTIER)?;
    let mut rest = Duration::ZERO;
    loop {
        let rested = if loose.is_empty() { never() } else { after(rest) };
        select! {
            recv(stop) -> _ => return Ok(()),
            recv(engine.untidy.wake.1) -> _ => {}
            recv(rested) -> _ => {}
        }
        while let Some((group, keys)) = engine.untidy.first()
            && !engine.space.is_stopping()
        {
            // A full disk needs its reserve, and a leaf that is left as it is costs only time.
            match engine.space.is_full() {
                true => engine.untidy.remove(&keys),
                false => engine.tidy(group, &keys)?,
            }
        }
        let began = Instant::now();
        rest = PAUSE;
        if !engine.space.is_scarce()
            && !loose.is_empty()
            && !engine.compaction_lags()
            && let Some(group) = loose.pop()
        {
            match engine.move_frontier(group)? {
                Some(is_done) => {
                    loose.extend((!is_done).then_some(group));
                    rest = REST * began.elapsed();
                }
                None => loose.insert(0, group),
            }
        }
    }
}

impl Engine {
    /// Makes up for a report that a crash has lost, which would leave this bound for ever. Returns the size of its leaf.
    pub(in crate::engine) fn report_if_empty(&self, bound: &[u8]) -> Result<usize, DiskError> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        let leaf = self.db.get_pinned_cf_opt(self.family(Family::Leaves), bound, &options)?;
        let size = leaf.map_or(0, |leaf| leaf.len());
        if size == 0 {
            self.untidy.add(bound);
        }
        Ok(size)
    }

    /// Deals with the first of these leaves. One that fails is left as it is, for a reader to report.
    pub(in crate::engine) fn tidy(
        &self,
        group: GroupId,
        keys: &[Box<[u8]>],
    ) -> Result<(), DiskError> {
        let (done, finals) = self.write_alone(group, || {
            let mut batch = WriteBatch::default();
            let mut leaves = Leaves::new(self, group, &mut batch);
            let has_loose = !matches!(self.frontier(group), Ok(None));
            let (mut done, mut finals) = (0, Vec::new());
            while done < keys.len() && leaves.batch.size_in_bytes() < STEP_BYTES {
                // The batch may have half of that leaf's division. The leaves before it stay reported.
                // mutant: failed_tidying_writes_nothing
                let Ok(last) = leaves.tidy(&keys[done], has_loose) else {
                    return Ok((WriteBatch::default(), (done..done + 1, Vec::new())));
                };
                finals.extend(last);
                done += 1;
            }
            Ok((batch, (0..done, finals)))
        })?;
        self.untidy.remove(&keys[done]);
        finals.iter().for_each(|key| self.untidy.add(key));
        Ok(())
    }
}
