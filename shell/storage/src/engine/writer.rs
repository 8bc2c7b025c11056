//! An engine's writer is the only thread that changes its groups' rows, so it orders their writes and snapshots.

use std::{sync::Arc, thread};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, unbounded};
use rocksdb::Snapshot;
use tallyport_model::{
    Blob, GroupId, HashMap, HashSet, activity,
    disk::{Applied, DiskCompletion, DiskEvent},
    rows::{Query, SortedRows},
};

use crate::{
    Requester, Shared, error::DiskError, limits::engine_writer::JOBS_PER_BATCH,
    maintenance::MaintenanceTask, send,
};

/// The engine's share of [`DiskOp`](tallyport_model::disk::DiskOp).
pub(crate) enum Job {
    Checkpoint { bodies: Vec<Bytes>, applied: Applied },
    OpenSnapshot { snapshot: u64 },
    ReadSnapshot { snapshot: u64, after: Option<Blob>, max_bytes: usize },
    LoadSnapshot { snapshot: u64, load: u64, query: Query },
    CloseSnapshot { snapshot: u64 },
    Wipe { applied: Applied },
    Ingest { chunk: u64, rows: SortedRows },
    Install { chunks: u64, applied: Applied },
    Drop,
}

/// A read of a view. These have their own thread, so that copying a shard delays no one.
struct Chunk<'a> {
    requester: Requester,
    view: Arc<Snapshot<'a>>,
    wanted: Wanted,
}

enum Wanted {
    Rows { snapshot: u64, after: Option<Blob>, max_bytes: usize },
    Load { load: u64, query: Query },
}

struct Writer<'a> {
    shared: &'a Shared,
    maintenance_tasks: &'a Sender<MaintenanceTask>,
    chunks: Sender<Chunk<'a>>,
    views: HashMap<(GroupId, u64), Arc<Snapshot<'a>>>,
    /// How many chunks of its present copy each group has stored.
    ingested: HashMap<GroupId, u64>,
    /// The groups whose replicas have been told that they are [damaged](super::stage::Stage::check).
    reported: HashSet<GroupId>,
    events: Vec<DiskEvent>,
}

pub(crate) fn write(
    shared: &Shared,
    jobs: &Receiver<(Requester, Job)>,
    maintenance_tasks: &Sender<MaintenanceTask>,
) {
    thread::scope(|scope| {
        let (chunks, chunk_queue) = unbounded();
        let copier = thread::Builder::new().name("disk-copier".into());
        copier.spawn_scoped(scope, move || copy(shared, &chunk_queue)).expect("a thread starts");
        let (views, ingested, reported, events) = Default::default();
        let mut writer =
            Writer { shared, maintenance_tasks, chunks, views, ingested, reported, events };
        for first in jobs {
            for (requester, job) in
                std::iter::once(first).chain(jobs.try_iter()).take(JOBS_PER_BATCH)
            {
                match writer.perform(requester, job) {
                    Ok(()) => {}
                    Err(damage @ DiskError::Confined(_)) => writer.give_up(requester.group, damage),
                    Err(error) => return shared.fail(error),
                }
            }
            shared.notifier.notify(writer.events.drain(..));
        }
    });
}

fn copy(shared: &Shared, chunks: &Receiver<Chunk>) {
    for Chunk { requester, view, wanted } in chunks {
        let (engine, group) = (&shared.engine, requester.group);
        let done = match wanted {
            Wanted::Rows { snapshot, after, max_bytes } => {
                let read = engine.read_view(&view, group, after.as_deref(), max_bytes);
                read.map(|(rows, last)| DiskCompletion::SnapshotRead { snapshot, rows, last })
            }
            Wanted::Load { load, query } => engine
                .load_view(&view, group, &query)
                .map(|rows| DiskCompletion::Loaded { load, rows }),
        };
        shared.answer_read(requester, done);
    }
}

impl Writer<'_> {
    fn perform(&mut self, requester: Requester, job: Job) -> Result<(), DiskError> {
        let (engine, group) = (&self.shared.engine, requester.group);
        let _activity = match &job {
            Job::Checkpoint { applied, .. } => {
                Some(activity::enter_replica(group, applied.position.index))
            }
            _ => None,
        };
        // Nothing may be built on rows that lack a write, or be taken from them.
        if !matches!(job, Job::Wipe { .. } | Job::Drop | Job::CloseSnapshot { .. }) {
            engine.stages.of(group).check()?;
        }
        match job {
            Job::Checkpoint { bodies, applied } => {
                let stored = DiskCompletion::Stored { index: applied.position.index };
                match engine.checkpoint(group, &bodies, applied)? {
                    Ok(()) => self.events.push(requester.answer(stored)),
                    Err(malformed) => self.give_up(group, malformed.into()),
                }
            }
            Job::OpenSnapshot { snapshot } => {
                self.views.insert((group, snapshot), Arc::new(engine.view(group)?));
                let applied = engine.applied(group)?;
                self.events
                    .push(requester.answer(DiskCompletion::SnapshotOpened { snapshot, applied }));
            }
            Job::ReadSnapshot { snapshot, after, max_bytes } => {
                self.read_view(requester, snapshot, Wanted::Rows { snapshot, after, max_bytes });
            }
            Job::LoadSnapshot { snapshot, load, query } => {
                self.read_view(requester, snapshot, Wanted::Load { load, query });
            }
            Job::CloseSnapshot { snapshot } => drop(self.views.remove(&(group, snapshot))),
            Job::Wipe { applied } => self.clear(group, Some(&applied))?,
            Job::Ingest { chunk, rows } => {
                engine.put_sorted(group, rows.iter().map(|(name, it)| (name, Some(it))), None)?;
                *self.ingested.entry(group).or_default() += 1;
                self.events.push(requester.answer(DiskCompletion::Ingested { chunk }));
            }
            Job::Install { chunks, applied } => {
                let stored = self.ingested.remove(&group).unwrap_or(0);
                // mutant: install_counts_chunks
                if stored != chunks {
                    let detail = format!("a copy has {stored} of its {chunks} chunks");
                    return Err(DiskError::Confined(detail));
                }
                engine.put(group, &[], Some(&applied))?;
                // Earlier answers go first, since the maintenance gives this one.
                self.shared.notifier.notify(self.events.drain(..));
                send(
                    self.maintenance_tasks,
                    MaintenanceTask::Install(requester, applied.position.index),
                );
            }
            Job::Drop => {
                self.views.retain(|&(owner, _), _| owner != group);
                self.clear(group, None)?;
            }
        }
        Ok(())
    }

    fn give_up(&mut self, group: GroupId, damage: DiskError) {
        // mutant: damaged_group_takes_no_job
        self.shared.engine.stages.of(group).mark_damaged(&damage);
        if self.reported.insert(group) {
            self.events.push(damage.into_event(group));
        }
    }

    fn read_view(&self, requester: Requester, snapshot: u64, wanted: Wanted) {
        if let Some(view) = self.views.get(&(requester.group, snapshot)).cloned() {
            send(&self.chunks, Chunk { requester, view, wanted });
        }
    }

    fn clear(&mut self, group: GroupId, applied: Option<&Applied>) -> Result<(), DiskError> {
        self.ingested.remove(&group);
        self.reported.remove(&group);
        self.shared.engine.clear(group, applied)
    }
}
