//! The one thread that changes the engine, and so puts each group's writes and views in order.

use std::{sync::Arc, thread};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, unbounded};
use rocksdb::{Snapshot, WriteBatch};
use tallyport_model::{
    Blob, GroupId, HashMap, HashSet, codec,
    disk::{Applied, DiskEvent, Done},
    rows::{Query, Row},
};

use super::{
    coalesce::{Net, coalesce},
    keys::{self, Family},
    patiently,
};
use crate::{Asker, Shared, error::Damage, janitor::Chore, send};

/// Answers are held back for at most this many jobs, to share a worker's wake-up.
const JOBS_PER_BATCH: usize = 16;

/// The engine's share of [`Work`](tallyport_model::disk::Work).
pub(crate) enum Job {
    Checkpoint { bodies: Vec<Bytes>, applied: Applied },
    OpenSnapshot { snapshot: u64 },
    ReadSnapshot { snapshot: u64, after: Option<Blob>, max_bytes: usize },
    LoadSnapshot { snapshot: u64, load: u64, query: Query },
    CloseSnapshot { snapshot: u64 },
    Wipe { applied: Applied },
    Ingest { chunk: u64, rows: Vec<Row> },
    Install { applied: Applied },
    Drop,
}

/// A read of a view. These have their own thread, so that copying a shard delays no one.
struct Chunk<'a> {
    asker: Asker,
    view: Arc<Snapshot<'a>>,
    wanted: Wanted,
}

enum Wanted {
    Rows { snapshot: u64, after: Option<Blob>, max_bytes: usize },
    Load { load: u64, query: Query },
}

struct Writer<'a> {
    shared: &'a Shared,
    chores: &'a Sender<Chore>,
    chunks: Sender<Chunk<'a>>,
    views: HashMap<(GroupId, u64), Arc<Snapshot<'a>>>,
    /// Groups that lost a checkpoint. No later one may be applied over the hole.
    broken: HashSet<GroupId>,
    events: Vec<DiskEvent>,
}

pub(crate) fn write(shared: &Shared, jobs: &Receiver<(Asker, Job)>, chores: &Sender<Chore>) {
    thread::scope(|scope| {
        let (chunks, chunk_queue) = unbounded();
        let copier = thread::Builder::new().name("disk-copier".into());
        copier.spawn_scoped(scope, move || copy(shared, &chunk_queue)).expect("a thread starts");
        let (views, broken, events) = Default::default();
        let mut writer = Writer { shared, chores, chunks, views, broken, events };
        for first in jobs {
            for (asker, job) in std::iter::once(first).chain(jobs.try_iter()).take(JOBS_PER_BATCH) {
                if let Err(damage) = writer.perform(asker, job) {
                    return shared.fail(damage);
                }
            }
            shared.notifier.notify(writer.events.drain(..));
        }
    });
}

fn copy(shared: &Shared, chunks: &Receiver<Chunk>) {
    for Chunk { asker, view, wanted } in chunks {
        let (engine, group) = (&shared.engine, asker.group);
        let done = match wanted {
            Wanted::Rows { snapshot, after, max_bytes } => {
                let read = engine.read_view(&view, group, after.as_deref(), max_bytes);
                read.map(|(rows, last)| Done::SnapshotRead { snapshot, rows, last })
            }
            Wanted::Load { load, query } => {
                engine.load_view(&view, group, &query).map(|rows| Done::Loaded { load, rows })
            }
        };
        shared.answer_read(asker, done);
    }
}

impl Writer<'_> {
    fn perform(&mut self, asker: Asker, job: Job) -> Result<(), Damage> {
        let (engine, group) = (&self.shared.engine, asker.group);
        match job {
            Job::Checkpoint { .. } if self.broken.contains(&group) => {}
            Job::Checkpoint { bodies, applied } => match coalesce(&bodies) {
                Ok(net) => {
                    self.store(group, &net, Some(&applied))?;
                    self.events.push(asker.answer(Done::Stored { index: applied.position.index }));
                }
                Err(malformed) => {
                    self.broken.insert(group);
                    self.events.push(Damage::from(malformed).to(group));
                }
            },
            Job::OpenSnapshot { snapshot } => {
                self.views.insert((group, snapshot), Arc::new(engine.db.snapshot()));
                let applied = engine.applied(group)?;
                self.events.push(asker.answer(Done::SnapshotOpened { snapshot, applied }));
            }
            Job::ReadSnapshot { snapshot, after, max_bytes } => {
                self.read_view(asker, snapshot, Wanted::Rows { snapshot, after, max_bytes });
            }
            Job::LoadSnapshot { snapshot, load, query } => {
                self.read_view(asker, snapshot, Wanted::Load { load, query });
            }
            Job::CloseSnapshot { snapshot } => drop(self.views.remove(&(group, snapshot))),
            Job::Wipe { applied } => self.clear(group, Some(&applied))?,
            Job::Ingest { chunk, rows } => {
                let rows = rows.iter().map(|row| (&*row.name, Some(&*row.value))).collect();
                self.store(group, &Net { rows, ..Net::default() }, None)?;
                self.events.push(asker.answer(Done::Ingested { chunk }));
            }
            Job::Install { applied } => {
                self.store(group, &Net::default(), Some(&applied))?;
                // Earlier answers go first, since the janitor gives this one.
                self.shared.notifier.notify(self.events.drain(..));
                send(self.chores, Chore::Install(asker, applied.position.index));
            }
            Job::Drop => {
                self.views.retain(|&(owner, _), _| owner != group);
                self.clear(group, None)?;
            }
        }
        Ok(())
    }

    fn read_view(&self, asker: Asker, snapshot: u64, wanted: Wanted) {
        if let Some(view) = self.views.get(&(asker.group, snapshot)).cloned() {
            send(&self.chunks, Chunk { asker, view, wanted });
        }
    }

    fn store(&self, group: GroupId, net: &Net, applied: Option<&Applied>) -> Result<(), Damage> {
        let families = Family::ALL.map(|family| self.shared.engine.family(family));
        self.write(group, applied, |batch| {
            for &prefix in &net.prefixes {
                let (first, end) = (keys::row(group, prefix), keys::after_rows(group, prefix));
                batch.delete_range_cf(families[Family::of(prefix) as usize], first, end);
            }
            let mut key = Vec::new();
            for &(name, value) in &net.rows {
                let family = families[Family::of(name) as usize];
                keys::set_row(&mut key, group, name);
                match value {
                    Some(value) => batch.put_cf(family, &key, value),
                    None => batch.delete_cf(family, &key),
                }
            }
        })
    }

    fn clear(&mut self, group: GroupId, applied: Option<&Applied>) -> Result<(), Damage> {
        self.broken.remove(&group);
        // A range deletion slows every group's reads for a while, so a new replica is spared it.
        let has_rows = self.shared.engine.applied(group)?.is_some();
        self.write(group, applied, |batch| {
            if has_rows {
                self.shared.engine.stage_removal(batch, group);
            }
        })
    }

    /// Writes what `stage` puts in a batch and then `applied`, atomically.
    fn write(
        &self,
        group: GroupId,
        applied: Option<&Applied>,
        stage: impl Fn(&mut WriteBatch),
    ) -> Result<(), Damage> {
        let engine = &self.shared.engine;
        patiently(&self.shared.space, || {
            let mut batch = WriteBatch::default();
            stage(&mut batch);
            if let Some(applied) = applied {
                let ledger = engine.family(Family::Ledger);
                batch.put_cf(ledger, keys::applied(group), codec::encode(applied));
            }
            engine.db.write_without_wal(batch)
        })
    }
}
