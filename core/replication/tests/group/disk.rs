//! A disk in memory that keeps the contract of `tallyport_model::disk`, and no more.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use tallyport_model::{
    Blob, GroupId,
    disk::{Append, Applied, Discard, Done, Entry, RecoveredReplica, ReplicaRecord, Work},
    rows::{Change, Changes, Row},
};

pub type Rows = BTreeMap<Blob, Blob>;

#[derive(Clone, Default)]
pub struct Disk {
    record: Option<ReplicaRecord>,
    entries: BTreeMap<u64, Entry>,
    pub engine: Engine,
    flushed: Engine,
    views: BTreeMap<u64, Rows>,
    log_queue: VecDeque<Work>,
    engine_queue: VecDeque<Work>,
    pub log_stalled: bool,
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
    pub fn submit(&mut self, work: Work) {
        match work {
            Work::Append(_) | Work::Fetch { .. } => self.log_queue.push_back(work),
            _ => self.engine_queue.push_back(work),
        }
    }

    /// Does the oldest piece of work in each half.
    pub fn run(&mut self) -> Vec<Done> {
        let log = self.log_queue.pop_front_if(|_| !self.log_stalled);
        let engine = self.engine_queue.pop_front_if(|_| !self.engine_stalled);
        log.into_iter().chain(engine).filter_map(|work| self.perform(work)).collect()
    }

    /// Flushes the engine, and asks for all the log that this allows to go.
    pub fn flush_and_trim(&mut self) -> [Done; 2] {
        self.flushed = self.engine.clone();
        let index = self.engine.applied.as_ref().map_or(0, |applied| applied.position.index);
        [Done::Flushed { index }, Done::Trim { through: index, pressure: self.log_pressure }]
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

    fn perform(&mut self, work: Work) -> Option<Done> {
        match work {
            Work::Append(append) => return Some(self.append(append)),
            Work::Fetch { fetch, first, last, .. } => {
                let found = (first..=last).map_while(|index| self.entries.get(&index));
                return Some(Done::Fetched { fetch, entries: found.take(8).cloned().collect() });
            }
            Work::Checkpoint { bodies, applied } => {
                for change in bodies.iter().flat_map(|body| Changes::decode(body)) {
                    if let Ok(Change::Put { row, value }) = change {
                        self.engine.rows.insert(row.into(), value.into());
                    }
                }
                return Some(Done::Stored {
                    index: self.engine.applied.insert(applied).position.index,
                });
            }
            Work::OpenSnapshot { snapshot } => {
                self.views.insert(snapshot, self.engine.rows.clone());
                return Some(Done::SnapshotOpened {
                    snapshot,
                    applied: self.engine.applied.clone(),
                });
            }
            Work::ReadSnapshot { snapshot, after, .. } => {
                let from = after.map_or(Bound::Unbounded, Bound::Excluded);
                let mut rest = self.views[&snapshot].range((from, Bound::Unbounded));
                let row = |(name, value): (&Blob, &Blob)| Row {
                    name: name.clone(),
                    value: value.clone(),
                };
                let rows = rest.by_ref().take(8).map(row).collect();
                return Some(Done::SnapshotRead { snapshot, rows, last: rest.next().is_none() });
            }
            Work::CloseSnapshot { snapshot } => drop(self.views.remove(&snapshot)),
            Work::Wipe { applied } => {
                self.engine = Engine { rows: Rows::new(), applied: Some(applied) }
            }
            Work::Ingest { chunk, rows } => {
                self.engine.rows.extend(rows.into_iter().map(|row| (row.name, row.value)));
                return Some(Done::Ingested { chunk });
            }
            Work::Install { applied } => {
                let index = self.engine.applied.insert(applied).position.index;
                self.flushed = self.engine.clone();
                return Some(Done::Installed { index });
            }
            Work::Load { .. } | Work::LoadSnapshot { .. } | Work::Drop => {
                unreachable!("a running group asks for none of these")
            }
        }
        None
    }

    fn append(&mut self, Append { write, discard, record, entries }: Append) -> Done {
        match discard {
            Discard::Nothing => {}
            Discard::Through(through) => self.entries.retain(|&index, _| index > through),
            Discard::Everything => self.entries.clear(),
        }
        self.record = record.or(self.record.take());
        for entry in entries {
            let index = entry.position.index;
            self.entries.split_off(&index);
            assert!(self.entries.keys().next_back().is_none_or(|last| last + 1 == index), "a gap");
            self.entries.insert(index, entry);
        }
        self.log_writes += 1;
        Done::Appended { write, mark: self.log_writes }
    }
}
