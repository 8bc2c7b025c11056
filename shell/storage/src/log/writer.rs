//! Group commit: whatever has queued up during one sync goes out in the next write.
//!
//! Every write is synced before the next begins, so only the last can ever be torn.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Instant, SystemTime},
};

use bytes::Bytes;
use crossbeam_channel::Sender;
use raft_engine::{Command, LogBatch};
use tallyport_model::{
    GroupId, HashMap, codec,
    disk::{Append, Discard, DiskCompletion, DiskEvent},
};

use super::{
    Header, Log, NODE, RECORD, SPARE_RECORD, Stored, Trailer, digest, spacing::Spacing,
    stamp::Stamper,
};
use crate::{
    Requester, Shared,
    error::DiskError,
    fresh_marker,
    limits::{
        log_files::TRIM_PERIODS,
        log_writer::{
            SLOW_WRITE, SLOW_WRITE_DIVISOR, TRIM_PERIODS_KEPT, USUAL_HEADER_BYTES, WRITE_DIVISOR,
        },
    },
    maintenance::MaintenanceTask,
    notifier::Notifier,
    quarantine,
    queue::Queue,
    send,
};

pub(crate) enum Job {
    Append(Requester, Append),
    SaveNode { save: u64, record: Bytes },
    Drop(GroupId),
}

pub(crate) struct Writer {
    batch: LogBatch,
    secret: [u8; 16],
    trailer: Trailer,
    stamper: Stamper,
    headers: BTreeMap<GroupId, Header>,
    /// The groups whose headers the next write must repeat, perhaps several times each.
    changed: Vec<GroupId>,
    /// Each owner's part of the trailer's digest.
    digests: HashMap<u64, u64>,
    budget: u64,
    was_last_write_slow: bool,
    written_this_period: u64,
    /// Where each replica's log ended at the end of each recent trim period.
    period_ends: VecDeque<Vec<(Requester, u64)>>,
    /// A replica has diverged, and the directory may not yet say so.
    must_mark_diverged: bool,
    /// The node's record, without which nothing could be salvaged. So a spare copy goes into the
    /// write after the one that saves it, and into each trim period.
    node: Option<Bytes>,
    is_spare_due: bool,
}

impl Writer {
    pub(super) fn new(secret: [u8; 16], sync_seq: u64, budget: u64) -> Writer {
        Writer {
            batch: LogBatch::default(),
            secret,
            trailer: Trailer { sync_seq, digest: 0 },
            stamper: Stamper::default(),
            headers: BTreeMap::new(),
            changed: Vec::new(),
            digests: HashMap::default(),
            budget,
            was_last_write_slow: false,
            written_this_period: 0,
            period_ends: VecDeque::new(),
            must_mark_diverged: false,
            node: None,
            is_spare_due: false,
        }
    }

    pub fn headers(&self) -> &BTreeMap<GroupId, Header> {
        &self.headers
    }

    pub fn sync_seq(&self) -> u64 {
        self.trailer.sync_seq
    }

    pub(super) fn digest(&self) -> u64 {
        self.trailer.digest
    }

    /// Takes over a header that recovery found.
    pub(super) fn adopt(&mut self, group: GroupId, header: Header, stale: Option<u64>) {
        if let Some(through) = stale {
            self.batch.add_command(group.0.into(), Command::Compact { index: through + 1 });
        }
        self.must_mark_diverged |= header.record.verification.is_diverged;
        self.headers.insert(group, header);
    }

    /// Takes the node's record, and has the next write repeat it.
    pub(super) fn keep_spare(&mut self, node: Option<Bytes>) {
        (self.node, self.is_spare_due) = (node, true);
    }

    /// Counts this record in the digest, in place of the owner's last.
    pub(super) fn account(&mut self, owner: u64, record: Option<&[u8]>) {
        let new = record.map_or(0, |record| digest(owner, record));
        let old = self.digests.insert(owner, new).unwrap_or(0);
        self.trailer.digest = self.trailer.digest.wrapping_sub(old).wrapping_add(new);
    }

    pub fn run(
        mut self,
        shared: &Shared,
        turns: &Queue<Vec<Job>>,
        maintenance_tasks: &Sender<MaintenanceTask>,
    ) {
        // What was recovered counts as written, or frequent restarts would put off trimming.
        if shared.log.size() > self.budget / 2 {
            self.written_this_period = self.budget / TRIM_PERIODS;
        }
        let (mut events, mut spacing) = (Vec::new(), Spacing::new(Instant::now()));
        while let Some(first) = turns.pop() {
            let (written_before, began) = (self.written_this_period, Instant::now());
            let wall = SystemTime::now();
            if let Err(error) = self.write(shared, first, turns, &mut events) {
                return shared.fail(error);
            }
            let appends = events.len();
            shared.notifier.notify(events.drain(..));
            // The answers need not wait for this. If it fails, the watermark merely lags.
            let _ = shared
                .directory
                .update_watermarks(|watermarks| watermarks.sync_seq = self.trailer.sync_seq);
            shared.space.note_logged(self.written_this_period - written_before);
            if self.written_this_period >= self.budget / TRIM_PERIODS {
                shared.log.backlog.add_period(&shared.notifier);
                send(
                    maintenance_tasks,
                    MaintenanceTask::Trim(self.end_trim_period(shared.log.size())),
                );
            }
            let pause = spacing.pause_after(appends, (began, wall), Instant::now());
            if !shared.log.beat.wait(began)
                && let Some(pause) = pause
            {
                std::thread::sleep(pause);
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
        if self.trailer.sync_seq == 0 {
            fresh_marker::remove_marker(&shared.config.dir)
                .map_err(|error| DiskError::Failed(error.to_string()))?;
        }
        self.trailer.sync_seq += 1;
        if std::mem::take(&mut self.is_spare_due)
            && let Some(node) = &self.node
        {
            self.batch.put(NODE, SPARE_RECORD.into(), node.to_vec())?;
        }
        let divisor = if self.was_last_write_slow { SLOW_WRITE_DIVISOR } else { WRITE_DIVISOR };
        let mut has_entries = false;
        for turn in std::iter::once(first).chain(std::iter::from_fn(|| more.try_pop())) {
            for job in turn {
                has_entries |= matches!(&job, Job::Append(_, it) if !it.entries.is_empty());
                events.extend(self.stage(job)?);
            }
            if self.batch.approximate_size() as u64 >= self.budget / divisor {
                break;
            }
        }
        // A numbered write that has no job would make the log look damaged.
        if self.batch.is_empty() && self.changed.is_empty() {
            self.trailer.sync_seq -= 1;
            return Ok(());
        }
        if self.must_mark_diverged {
            // If this fails, the next write tries again.
            self.must_mark_diverged = quarantine::mark_diverged(&shared.config.dir).is_err();
        }
        // A node saves its record before it has compared its clock with the others', which must not change that.
        let has_append = events.iter().any(|event| matches!(event, DiskEvent::Replica { .. }));
        let counts = &shared.sync_counts;
        let stamp = || self.stamper.stamp(&mut self.batch, counts, has_entries);
        let count = has_append.then(stamp).transpose()?;
        let (began, written_before) = (Instant::now(), self.written_this_period);
        self.commit(&shared.log, &shared.notifier)?;
        count.into_iter().for_each(|count| counts.synced(count));
        let took = began.elapsed();
        shared.log.sync_durations.observe(took.as_secs_f64());
        shared.log.sync_delays.note(self.written_this_period - written_before, took);
        self.was_last_write_slow = took >= SLOW_WRITE;
        // This precedes the answers, so that the evidence never certifies a copy that lacks this write.
        let Ok(evidence) = &shared.evidence else { return Ok(()) };
        let failed = |error| DiskError::Failed(format!("cannot write to --run-dir: {error}"));
        evidence.advance(self.trailer.sync_seq).map_err(failed)
    }

    /// Adds the headers and the trailer to the batch, and writes and syncs it.
    pub(super) fn commit(&mut self, log: &Log, notifier: &Notifier) -> Result<(), DiskError> {
        self.stage_headers()?;
        self.batch.put(NODE, self.secret.into(), self.trailer.encode())?;
        // mutant: failed_sync
        self.written_this_period += log.store.write(&mut self.batch, true)? as u64;
        notifier.check()
    }

    /// Adds a job to the batch, and returns the answer to give once that is synced.
    pub(super) fn stage(&mut self, job: Job) -> Result<Option<DiskEvent>, DiskError> {
        let sync_seq = self.trailer.sync_seq;
        Ok(match job {
            Job::Append(requester, append) => {
                let done = DiskCompletion::Appended { write: append.write, sync_seq };
                self.stage_append(requester.group, append)?;
                Some(requester.answer(done))
            }
            Job::SaveNode { save, record } => {
                self.stage_record(NODE, record.to_vec())?;
                self.keep_spare(Some(record));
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
            let record = *append.record.clone().expect("a replica's first write has a record");
            Header { record, entries: None, trimmed: 0 }
        });
        if let Some(record) = append.record {
            if record.replica != header.record.replica {
                header.trimmed = 0;
            }
            self.must_mark_diverged |= record.verification.is_diverged;
            header.record = *record;
        }
        // mutant: commit_index_saved
        header.record.commit = header.record.commit.max(append.commit);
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
        self.changed.push(group);
        Ok(())
    }

    /// A group's header is written once, however many of its appends the write has.
    fn stage_headers(&mut self) -> Result<(), DiskError> {
        self.changed.sort_unstable();
        self.changed.dedup();
        while let Some(group) = self.changed.pop() {
            if let Some(header) = self.headers.get(&group) {
                let mut encoded = Vec::with_capacity(USUAL_HEADER_BYTES);
                codec::encode_into(header, &mut encoded);
                self.stage_record(group.0.into(), encoded)?;
            }
        }
        Ok(())
    }

    fn stage_record(&mut self, owner: u64, record: Vec<u8>) -> Result<(), DiskError> {
        self.account(owner, Some(&record));
        Ok(self.batch.put(owner, RECORD.into(), record)?)
    }

    /// Returns the replicas that still hold entries from before the trim periods that are kept, each
    /// with the last such entry. A quiet group is among them like any other.
    fn end_trim_period(&mut self, log_size: u64) -> Vec<(Requester, u64)> {
        self.written_this_period = 0;
        self.is_spare_due = true;
        let ends = self.headers.iter().filter_map(|(&group, header)| {
            Some((
                Requester { group, replica: header.record.replica },
                *header.entries.as_ref()?.end(),
            ))
        });
        self.period_ends.push_back(ends.collect());
        let mut old = if self.period_ends.len() > TRIM_PERIODS_KEPT {
            self.period_ends.pop_front().expect("not empty")
        } else if log_size > self.budget * 3 / 2 {
            self.period_ends[0].clone()
        } else {
            Vec::new()
        };
        old.retain(|(requester, through)| {
            self.headers.get(&requester.group).is_some_and(|header| {
                header.record.replica == requester.replica
                    && header.entries.as_ref().is_some_and(|entries| entries.start() <= through)
            })
        });
        old
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Config, open, queue};

    #[test]
    fn a_slow_disk_takes_several_large_turns_in_one_write() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 96 << 20, 1) };
        let notifier = Arc::new(Notifier::new(&config, Box::new(|_, _| {})));
        let (shared, mut writer, _) = open::recover(&config, notifier).unwrap();
        let turn = |bytes| vec![Job::SaveNode { save: 1, record: vec![0; bytes].into() }];
        let (producer, turns) = queue::new();
        (0..20).for_each(|_| producer.push(turn(1 << 20)));
        let taken = [false, true].map(|is_slow| {
            let mut events = Vec::new();
            (writer.was_last_write_slow, writer.node) = (is_slow, None);
            writer.write(&shared, turn(1 << 20), &turns, &mut events).unwrap();
            events.len()
        });
        assert_eq!(taken, [1, 6]);
    }
}
