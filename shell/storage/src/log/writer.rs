//! Group commit: whatever has queued up during one sync goes out in the next write.
//!
//! Every write is synced before the next begins, so only the last can ever be torn.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use crossbeam_channel::Sender;
use raft_engine::{Command, LogBatch};
use tallyport_model::{
    GroupId, HashMap, codec,
    disk::{Append, Discard, DiskCompletion, DiskEvent},
};

use super::{Header, Log, NODE, RECORD, Stamp, Stored, digest};
use crate::{
    Asker, Shared, error::DiskError, maintenance::MaintenanceTask, notifier::Notifier,
    queue::Queue, send,
};

/// A write takes no more turns once it is this fraction of the log's budget, and the rest wait for
/// the next. The writer and each reader keep a buffer of the size of a write.
const WRITE_DIVISOR: u64 = 128;
/// The log's budget is spent in this many strides.
pub(super) const STRIDES: u64 = 8;
/// How many of the latest strides keep their entries.
const STRIDES_KEPT: usize = 4;

pub(crate) enum Job {
    Append(Asker, Append),
    SaveNode { save: u64, record: Bytes },
    Drop(GroupId),
}

pub(crate) struct Writer {
    batch: LogBatch,
    secret: [u8; 16],
    stamp: Stamp,
    headers: BTreeMap<GroupId, Header>,
    /// Each owner's part of the stamp's digest.
    digests: HashMap<u64, u64>,
    budget: u64,
    written_this_stride: u64,
    /// Where each replica's log ended at the end of each recent stride.
    milestones: VecDeque<Vec<(Asker, u64)>>,
    /// A replica has diverged, and the directory may not yet say so.
    must_mark_diverged: bool,
}

impl Writer {
    pub(super) fn new(secret: [u8; 16], sync_seq: u64, budget: u64) -> Writer {
        Writer {
            batch: LogBatch::default(),
            secret,
            stamp: Stamp { sync_seq, digest: 0 },
            headers: BTreeMap::new(),
            digests: HashMap::default(),
            budget,
            written_this_stride: 0,
            milestones: VecDeque::new(),
            must_mark_diverged: false,
        }
    }

    pub fn headers(&self) -> &BTreeMap<GroupId, Header> {
        &self.headers
    }

    pub fn sync_seq(&self) -> u64 {
        self.stamp.sync_seq
    }

    pub(super) fn digest(&self) -> u64 {
        self.stamp.digest
    }

    /// Takes over a header that recovery found.
    pub(super) fn adopt(&mut self, group: GroupId, header: Header, stale: Option<u64>) {
        if let Some(through) = stale {
            self.batch.add_command(group.0.into(), Command::Compact { index: through + 1 });
        }
        self.must_mark_diverged |= header.record.verification.is_diverged;
        self.headers.insert(group, header);
    }

    /// Counts this record in the digest, in place of the owner's last.
    pub(super) fn account(&mut self, owner: u64, record: Option<&[u8]>) {
        let new = record.map_or(0, |record| digest(owner, record));
        let old = self.digests.insert(owner, new).unwrap_or(0);
        self.stamp.digest = self.stamp.digest.wrapping_sub(old).wrapping_add(new);
    }

    pub fn run(
        mut self,
        shared: &Shared,
        turns: &Queue<Vec<Job>>,
        maintenance_tasks: &Sender<MaintenanceTask>,
    ) {
        // What was recovered counts as written, or frequent restarts would put off trimming.
        if shared.log.size() > self.budget / 2 {
            self.written_this_stride = self.budget / STRIDES;
        }
        let mut events = Vec::new();
        while let Some(first) = turns.pop() {
            let written_before = self.written_this_stride;
            if let Err(damage) = self.write(shared, first, turns, &mut events) {
                return shared.fail(damage);
            }
            shared.notifier.notify(events.drain(..));
            // Only after the answers, which need not wait for it. Failing costs only evidence.
            let _ = shared.directory.witness(|witness| witness.sync_seq = self.stamp.sync_seq);
            shared.space.note_written(self.written_this_stride - written_before);
            if self.written_this_stride >= self.budget / STRIDES {
                send(maintenance_tasks, MaintenanceTask::Trim(self.end_stride(shared.log.size())));
            }
        }
    }

    fn write(
        &mut self,
        shared: &Shared,
        first: Vec<Job>,
        more: &Queue<Vec<Job>>,
        events: &mut Vec<DiskEvent>,
    ) -> Result<(), DiskError> {
        if self.stamp.sync_seq == 0 {
            crate::fresh_marker::remove_marker(&shared.config.dir)
                .map_err(|error| DiskError::Failed(error.to_string()))?;
        }
        self.stamp.sync_seq += 1;
        for turn in std::iter::once(first).chain(std::iter::from_fn(|| more.try_pop())) {
            for job in turn {
                events.extend(self.stage(job)?);
            }
            if self.batch.approximate_size() as u64 >= self.budget / WRITE_DIVISOR {
                break;
            }
        }
        if self.must_mark_diverged {
            // If this fails, the next write tries again.
            self.must_mark_diverged = crate::quarantine::keep_for_good(&shared.config.dir).is_err();
        }
        self.commit(&shared.log, &shared.notifier)?;
        // Before the answers, so that the evidence never vouches for a copy that lacks this write.
        let Ok(evidence) = &shared.evidence else { return Ok(()) };
        let failed = |error| DiskError::Failed(format!("cannot write to --run-dir: {error}"));
        evidence.advance(self.stamp.sync_seq).map_err(failed)
    }

    /// Stamps what is staged, writes it and syncs it.
    pub(super) fn commit(&mut self, log: &Log, notifier: &Notifier) -> Result<(), DiskError> {
        self.batch.put(NODE, self.secret.into(), self.stamp.encode())?;
        self.written_this_stride += log.store.write(&mut self.batch, true)? as u64;
        notifier.check()
    }

    /// Adds a job to the batch, and returns the answer to give once that is synced.
    pub(super) fn stage(&mut self, job: Job) -> Result<Option<DiskEvent>, DiskError> {
        let sync_seq = self.stamp.sync_seq;
        Ok(match job {
            Job::Append(asker, append) => {
                let done = DiskCompletion::Appended { write: append.write, sync_seq };
                self.stage_append(asker.group, append)?;
                Some(asker.answer(done))
            }
            Job::SaveNode { save, record } => {
                self.stage_record(NODE, record.into())?;
                Some(DiskEvent::NodeSaved { save, sync_seq })
            }
            Job::Drop(group) => {
                self.batch.add_command(group.0.into(), Command::Clean);
                self.account(group.0.into(), None);
                self.headers.remove(&group);
                None
            }
        })
    }

    fn stage_append(&mut self, group: GroupId, append: Append) -> Result<(), DiskError> {
        let owner = group.0.into();
        let header = self.headers.entry(group).or_insert_with(|| {
            let record = append.record.clone().expect("a replica's first write has a record");
            Header { record, entries: None, trimmed: 0 }
        });
        if let Some(record) = append.record {
            if record.replica != header.record.replica {
                header.trimmed = 0;
            }
            self.must_mark_diverged |= record.verification.is_diverged;
            header.record = record;
        }
        match append.discard {
            Discard::Nothing => {}
            Discard::Through(through) => {
                self.batch.add_command(owner, Command::Compact { index: through + 1 });
                let kept = header.entries.take().map(|e| *e.start().max(&(through + 1))..=*e.end());
                header.entries = kept.filter(|kept| !kept.is_empty());
                header.trimmed = header.trimmed.max(through);
            }
            Discard::Everything => {
                self.batch.add_command(owner, Command::Clean);
                (header.entries, header.trimmed) = (None, 0);
            }
        }
        if let (Some(first), Some(last)) = (append.entries.first(), append.entries.last()) {
            let (first, last) = (first.position.index, last.position.index);
            let (start, end) = header.entries.take().map_or((first, last), |e| e.into_inner());
            // Checked before it is written, since a log with a gap could never be opened again.
            assert!((start..=end + 1).contains(&first), "entry {first} after {start}..={end}");
            header.entries = Some(start..=last);
            let entries: Vec<_> = append.entries.into_iter().map(Stored::from_entry).collect();
            self.batch.add_entries::<Stored>(owner, &entries)?;
        }
        let header = codec::encode(header);
        self.stage_record(owner, header)
    }

    fn stage_record(&mut self, owner: u64, record: Vec<u8>) -> Result<(), DiskError> {
        self.account(owner, Some(&record));
        Ok(self.batch.put(owner, RECORD.into(), record)?)
    }

    /// Returns the replicas that still hold entries from before the strides that are kept, each
    /// with the last such entry. A quiet group is among them like any other.
    fn end_stride(&mut self, log_size: u64) -> Vec<(Asker, u64)> {
        self.written_this_stride = 0;
        let ends = self.headers.iter().filter_map(|(&group, header)| {
            Some((Asker { group, replica: header.record.replica }, *header.entries.as_ref()?.end()))
        });
        self.milestones.push_back(ends.collect());
        let mut old = if self.milestones.len() > STRIDES_KEPT {
            self.milestones.pop_front().expect("not empty")
        } else if log_size > self.budget * 3 / 2 {
            self.milestones[0].clone()
        } else {
            Vec::new()
        };
        old.retain(|(asker, through)| {
            self.headers.get(&asker.group).is_some_and(|header| {
                header.record.replica == asker.replica
                    && header.entries.as_ref().is_some_and(|entries| entries.start() <= through)
            })
        });
        old
    }
}
