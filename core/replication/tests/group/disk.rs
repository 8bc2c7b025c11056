//! A disk in memory that keeps the contract of `tallyport_model::disk`, and no more.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use tallyport_model::{
    Blob, GroupId,
    disk::{
        Append, Applied, Discard, DiskCompletion, DiskOp, Entry, RecoveredReplica, ReplicaRecord,
    },
    rows::{Change, Changes, Row},
};

pub type Rows = BTreeMap<Blob, Blob>;

#[derive(Clone, Default)]
pub struct Disk {
    pub record: Option<ReplicaRecord>,
    entries: BTreeMap<u64, Entry>,
    pub engine: Engine,
    pub flushed: Engine,
    views: BTreeMap<u64, Rows>,
    /// How many chunks have been stored since the last wipe.
    ingested: u64,
    log_queue: VecDeque<DiskOp>,
    engine_queue: VecDeque<DiskOp>,
    pub log_stalled: bool,
    /// Nothing is read back from the log, though it is still written.
    pub fetches_stalled: bool,
    pub log_pressure: tallyport_model::disk::LogPressure,
    pub engine_stalled: bool,
    pub log_writes: u64,
}

#[derive(Clone, Default)]
pub struct Engine {
    pub rows: Rows,
    pub applied: Option<Applied>,
}

impl Disk {
    pub fn submit(&mut self, work: DiskOp) {
        match work {
            DiskOp::Append(_) | DiskOp::Fetch { .. } => self.log_queue.push_back(work),
            _ => self.engine_queue.push_back(work),
        }
    }

    /// Does the oldest piece of work in each half.
    pub fn run(&mut self) -> Vec<DiskCompletion> {
        let is_stalled = |work: &DiskOp| {
            self.log_stalled || self.fetches_stalled && matches!(work, DiskOp::Fetch { .. })
        };
        let next = self.log_queue.iter().position(|work| !is_stalled(work));
        let log = next.and_then(|place| self.log_queue.remove(place));
        let engine = self.engine_queue.pop_front_if(|_| !self.engine_stalled);
        log.into_iter().chain(engine).filter_map(|work| self.perform(work)).collect()
    }

    /// Flushes the engine, and asks for all the log that this allows to go.
    pub fn flush_and_trim(&mut self) -> [DiskCompletion; 2] {
        self.flushed = self.engine.clone();
        let index = self.engine.applied.as_ref().map_or(0, |applied| applied.position.index);
        [
            DiskCompletion::Flushed { index },
            DiskCompletion::Trim { through: index, pressure: self.log_pressure },
        ]
    }

    /// An entry in the log, as it will be once the writes so far are done.
    pub fn entry(&self, index: u64) -> Option<&Entry> {
        for work in self.log_queue.iter().rev() {
            let DiskOp::Append(Append { discard, entries, .. }) = work else { continue };
            let first = entries.first().map_or(u64::MAX, |entry| entry.position.index);
            if first <= index || *discard == Discard::Everything {
                return entries.iter().find(|entry| entry.position.index == index);
            }
        }
        self.entries.get(&index)
    }

    /// A record's commit index is only a lower bound, and this is the least that it can be.
    pub fn forget_commit(&mut self) {
        self.record.iter_mut().for_each(|record| record.commit = 0);
    }

    /// Loses all that is not durable, and returns what a restart finds.
    pub fn crash(&mut self) -> Option<RecoveredReplica> {
        let Disk { record, entries, flushed, .. } = std::mem::take(self);
        *self = Disk { record, entries, engine: flushed.clone(), flushed, ..Disk::default() };
        Some(RecoveredReplica {
            group: GroupId(0),
            record: self.record.clone()?,
            last_index: self.entries.keys().next_back().copied(),
            applied: self.engine.applied.clone(),
        })
    }

    fn perform(&mut self, work: DiskOp) -> Option<DiskCompletion> {
        match work {
            DiskOp::Append(append) => return Some(self.append(append)),
            DiskOp::Fetch { fetch, first, last, .. } => {
                let found = (first..=last).map_while(|index| self.entries.get(&index));
                return Some(DiskCompletion::Fetched {
                    fetch,
                    entries: found.take(8).cloned().collect(),
                });
            }
            DiskOp::Checkpoint { bodies, applied } => {
                for change in bodies.iter().flat_map(|body| Changes::decode(body)) {
                    if let Ok(Change::Put { row, value }) = change {
                        self.engine.rows.insert(row.into(), value.into());
                    }
                }
                return Some(DiskCompletion::Stored {
                    index: self.engine.applied.insert(applied).position.index,
                });
            }
            DiskOp::OpenSnapshot { snapshot } => {
                self.views.insert(snapshot, self.engine.rows.clone());
                return Some(DiskCompletion::SnapshotOpened {
                    snapshot,
                    applied: self.engine.applied.clone(),
                });
            }
            DiskOp::ReadSnapshot { snapshot, after, .. } => {
                let from = after.map_or(Bound::Unbounded, Bound::Excluded);
                let mut rest = self.views[&snapshot].range((from, Bound::Unbounded));
                let row = |(name, value): (&Blob, &Blob)| Row {
                    name: name.clone(),
                    value: value.clone(),
                };
                let rows = rest.by_ref().take(8).map(row).collect();
                return Some(DiskCompletion::SnapshotRead {
                    snapshot,
                    rows,
                    last: rest.next().is_none(),
                });
            }
            DiskOp::CloseSnapshot { snapshot } => drop(self.views.remove(&snapshot)),
            DiskOp::Wipe { applied } => {
                self.ingested = 0;
                self.engine = Engine { rows: Rows::new(), applied: Some(applied) }
            }
            DiskOp::Ingest { chunk, rows } => {
                self.ingested += 1;
                self.engine.rows.extend(rows.to_vec().into_iter().map(|row| (row.name, row.value)));
                return Some(DiskCompletion::Ingested { chunk });
            }
            DiskOp::Install { chunks, applied } => {
                assert_eq!(self.ingested, chunks, "a copy's chunks");
                let index = self.engine.applied.insert(applied).position.index;
                self.flushed = self.engine.clone();
                return Some(DiskCompletion::Installed { index });
            }
            DiskOp::Load { .. }
            | DiskOp::Prefetch { .. }
            | DiskOp::LoadSnapshot { .. }
            | DiskOp::Drop => {
                unreachable!("a running group asks for none of these")
            }
        }
        None
    }

    fn append(&mut self, append: Append) -> DiskCompletion {
        let Append { write, discard, record, commit, entries } = append;
        match discard {
            Discard::Nothing => {}
            Discard::Through(through) => self.entries.retain(|&index, _| index > through),
            Discard::Everything => self.entries.clear(),
        }
        self.record = record.map(|it| *it).or(self.record.take());
        self.record.iter_mut().for_each(|record| record.commit = record.commit.max(commit));
        for entry in entries {
            let index = entry.position.index;
            self.entries.split_off(&index);
            assert!(self.entries.keys().next_back().is_none_or(|last| last + 1 == index), "a gap");
            self.entries.insert(index, entry);
        }
        self.log_writes += 1;
        DiskCompletion::Appended { write, sync_seq: self.log_writes }
    }
}
