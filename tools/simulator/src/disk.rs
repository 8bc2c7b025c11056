//! A disk that keeps the contract in [`tallyport_model::disk`] and takes every liberty it allows.

mod engine;
mod log;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tallyport_model::{
    ClusterId, GroupId, NodeId, ReplicaId, Timestamp,
    disk::{
        DiskCompletion, DiskEvent, DiskOp, DiskRequest, Entry, Evidence, LastSyncSeq, Position,
        Recovered, RecoveredReplica, ShardCuts,
    },
    last_run::{LastRun, RebootTicket, Seal},
    rows::{Query, Row},
    sync_clock::{Hearsay, SyncClock, SyncCounts},
};

pub use self::engine::Rows;
use self::{
    engine::{Engine, Write},
    log::Log,
};
use crate::rng::{SeededRng, Time, millis};

/// How one disk behaves.
#[derive(Debug, Clone)]
pub struct DiskProfile {
    sync: Duration,
    engine_write: Duration,
    read: Duration,
    flush_every: Duration,
    /// How many entries a replica's log may hold before it is asked to trim.
    log_budget: usize,
    /// The share of loads that need no I/O.
    cached: f64,
}

impl DiskProfile {
    /// A good disk, with all its data cached.
    pub const HEALTHY: DiskProfile = DiskProfile {
        sync: Duration::from_micros(500),
        engine_write: millis(2),
        read: Duration::from_micros(100),
        flush_every: millis(5000),
        log_budget: usize::MAX,
        cached: 1.0,
    };

    pub fn draw(rng: &mut SeededRng) -> DiskProfile {
        let micros = Duration::from_micros;
        DiskProfile {
            sync: micros(rng.pick(&[50, 500, 4000])),
            engine_write: micros(rng.pick(&[50, 2000, 20_000])),
            read: micros(rng.pick(&[50, 1000, 10_000])),
            flush_every: millis(rng.pick(&[100, 700, 5000])),
            log_budget: rng.pick(&[0, 10, 100, usize::MAX]),
            cached: rng.pick(&[0.0, 0.5, 1.0]),
        }
    }
}

/// What would be copied if someone copied the node's directory.
#[derive(Clone, Default)]
pub struct Contents {
    log: Log,
    engines: BTreeMap<GroupId, Engine>,
    /// A check fails when the files are opened.
    pub unreadable: bool,
    pub is_staggered: bool,
    pub unchecked_counts: Option<BTreeMap<NodeId, u64>>,
    pub verified_counts: BTreeMap<GroupId, u64>,
    hearsay: Hearsay,
    /// The clusters from which files have been set aside.
    pub quarantined: Vec<ClusterId>,
    pub last_run: Option<LastRun>,
    /// The logs in the quarantine.
    earlier_logs: Vec<Log>,
    set_aside: BTreeMap<(GroupId, Position), bytes::Bytes>,
}

impl Contents {
    /// Takes one group back to what an earlier copy has of it.
    #[cfg(test)]
    pub fn put_back(&mut self, group: GroupId, copy: &Contents) {
        self.log.replicas.insert(group, copy.log.replicas[&group].clone());
        self.engines.insert(group, copy.engines[&group].clone());
    }

    /// Makes these rows durable behind the node's back, and with them all that the group has stored.
    pub fn overwrite(&mut self, group: GroupId, rows: Vec<Row>) {
        if let Some(engine) = self.engines.get_mut(&group) {
            engine.write(Write::Ingest(rows));
            engine.flush();
        }
    }

    pub fn has_log(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.log.replicas.get(&group).is_some_and(|it| it.record.replica == replica)
    }

    #[cfg(test)]
    pub fn mark_as_diverged(&mut self, group: GroupId) {
        let replica = self.log.replicas.get_mut(&group).expect("the disk has that replica");
        replica.record.verification.is_diverged = true;
    }

    #[cfg(test)]
    pub fn remove(&mut self, group: GroupId) {
        self.log.replicas.remove(&group);
        self.engines.remove(&group);
    }

    #[cfg(test)]
    pub fn vote(&self, group: GroupId) -> Option<ReplicaId> {
        self.log.replicas.get(&group)?.record.vote
    }

    #[cfg(test)]
    pub fn is_diverged(&self, group: GroupId) -> bool {
        self.log.replicas.get(&group).is_some_and(|it| it.record.verification.is_diverged)
    }

    #[cfg(test)]
    pub fn last_index(&self, group: GroupId) -> Option<u64> {
        self.log.replicas.get(&group)?.last_index()
    }

    /// What the directory holds once these files have moved to the quarantine.
    pub fn quarantine(&self, cluster: ClusterId) -> Contents {
        let mut earlier_logs = self.earlier_logs.clone();
        earlier_logs.push(self.log.clone());
        let set_aside = self.set_aside.clone();
        Contents { quarantined: vec![cluster], earlier_logs, set_aside, ..Contents::default() }
    }

    /// Sets aside the entries in the quarantine that these cuts leave out.
    pub fn compare_quarantined(&mut self, cuts: &ShardCuts) {
        for log in &self.earlier_logs {
            let history = tallyport_node::history_in(log.node.as_deref());
            let cuts = cuts.for_files(log.replicas.keys().copied(), history);
            let entries = log
                .replicas
                .iter()
                .flat_map(|(group, it)| it.entries.iter().map(move |entry| (group, entry)));
            for (group, Entry { position, body, .. }) in entries {
                if cuts.get(group).into_iter().flatten().any(|cut| cut.leaves_out(*position)) {
                    self.set_aside.insert((*group, *position), body.clone());
                }
            }
        }
    }

    pub fn delete_quarantined(&mut self, cluster: ClusterId, cuts: &ShardCuts) {
        self.compare_quarantined(cuts);
        self.quarantined.retain(|&other| other != cluster);
        self.earlier_logs.clear();
    }

    /// The writes that have been set aside, as an operator reads them.
    #[cfg(test)]
    pub fn set_aside(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for body in self.set_aside.values() {
            tallyport_node::describe_entry(body, &mut |line| lines.push(line.to_string()));
        }
        lines
    }

    pub fn sync_seq(&self) -> u64 {
        self.log.sync_seq
    }

    /// Makes the log like one that an earlier release wrote.
    #[cfg(test)]
    pub fn forget_sync_clock(&mut self) {
        (self.log.sync_clock, self.hearsay) = Default::default();
    }

    /// Makes the log like one that 0.2.0 wrote among more than 64 nodes.
    #[cfg(test)]
    pub fn keep_counts_of(&mut self, neighbours: &[NodeId]) {
        self.log.sync_clock.counts.retain(|node, _| neighbours.contains(node));
        self.hearsay = Default::default();
    }

    pub fn node_record(&mut self) -> Option<&mut bytes::Bytes> {
        self.log.node.as_mut()
    }
}

/// Which part of a disk is slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Log,
    Engine,
    Reads,
}

/// A read takes its answer at one moment and delivers it at a later one.
enum Read {
    Asked(GroupId, ReplicaId, DiskOp),
    Answered(DiskEvent),
}

pub struct Disk {
    rng: SeededRng,
    profile: DiskProfile,
    pub contents: Contents,
    /// What the machine remembers of each node's disk, until it loses power.
    pub last_marks: BTreeMap<NodeId, LastSyncSeq>,
    /// The running node's clock, which each append stores.
    pub sync_counts: std::sync::Arc<SyncCounts>,
    /// The node for which the disk is open.
    owner: Option<NodeId>,
    log_queue: VecDeque<(Time, DiskRequest)>,
    engine_queue: VecDeque<(Time, (GroupId, ReplicaId, DiskOp))>,
    /// In order of time.
    reads: VecDeque<(Time, Read)>,
    views: BTreeMap<(GroupId, u64), Rows>,
    next_flush: Time,
    next_hearsay_check: Time,
    /// For each lane, the extra time that its work takes, and until when.
    slowness: [(Duration, Time); 3],
    /// Every sync fails for as long as this is set.
    pub fails_syncs: bool,
    /// Each shard has a bad block, which only a read of all its rows meets.
    pub has_bad_blocks: bool,
    /// How many chunks of its present copy each group has stored.
    ingested: BTreeMap<GroupId, u64>,
    /// A sync has failed, so the log answers nothing more until the disk is opened again.
    has_failed: bool,
}

impl Disk {
    pub fn new(rng: SeededRng, profile: DiskProfile) -> Disk {
        Disk {
            rng,
            profile,
            contents: Contents::default(),
            last_marks: BTreeMap::new(),
            sync_counts: SyncCounts::begin(NodeId(0), &SyncClock::default(), Timestamp(0)).into(),
            owner: None,
            log_queue: VecDeque::new(),
            engine_queue: VecDeque::new(),
            reads: VecDeque::new(),
            views: BTreeMap::new(),
            next_flush: Time::NEVER,
            next_hearsay_check: Time::NEVER,
            slowness: Default::default(),
            fails_syncs: false,
            has_bad_blocks: false,
            ingested: BTreeMap::new(),
            has_failed: false,
        }
    }

    pub fn submit(&mut self, request: DiskRequest, now: Time) {
        let DiskRequest::Replica { group, replica, work } = request else {
            return self.queue_for_log(request, now);
        };
        match work {
            DiskOp::Append(_) => {
                self.queue_for_log(DiskRequest::Replica { group, replica, work }, now)
            }
            DiskOp::Fetch { .. }
            | DiskOp::Load { .. }
            | DiskOp::Prefetch { .. }
            | DiskOp::ReadSnapshot { .. } => {
                self.queue_read(Read::Asked(group, replica, work), now);
            }
            _ => {
                if let DiskOp::Drop = work {
                    self.queue_for_log(
                        DiskRequest::Replica { group, replica, work: DiskOp::Drop },
                        now,
                    );
                }
                let due = self.due(Lane::Engine, self.profile.engine_write, now);
                self.engine_queue.push_back((due, (group, replica, work)));
            }
        }
    }

    /// From now on, the disk never asks for the log to be trimmed.
    pub fn keep_whole_log(&mut self) {
        self.profile.log_budget = usize::MAX;
    }

    /// From now on, the disk asks for all the log to be trimmed.
    #[cfg(test)]
    pub fn keep_no_log(&mut self) {
        self.profile.log_budget = 0;
    }

    /// The load that a server tries first, without I/O.
    pub fn try_load(&mut self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        self.rng.chance(self.profile.cached).then(|| self.load(group, query))
    }

    pub fn rows(&self, group: GroupId) -> Option<&Rows> {
        self.contents.engines.get(&group).map(|engine| &engine.readable)
    }

    /// Replaces whatever habits were drawn for it.
    #[cfg(test)]
    pub fn make_healthy(&mut self) {
        self.profile = DiskProfile::HEALTHY;
    }

    pub fn slow_down(&mut self, lane: Lane, by: Duration, until: Time) {
        let slowness = &mut self.slowness[lane as usize];
        *slowness = (by, until.max(slowness.1));
    }

    /// From now on every load needs I/O.
    #[cfg(test)]
    pub fn empty_cache(&mut self) {
        self.profile.cached = 0.0;
    }

    /// The bytes of entries that wait to be written, to the log or to the engine.
    pub fn queued_bytes(&self) -> usize {
        let appends = self.log_queue.iter().filter_map(|(_, request)| match request {
            DiskRequest::Replica { work, .. } => Some(work),
            _ => None,
        });
        let bytes = |work: &DiskOp| match work {
            DiskOp::Append(append) => append.entries.iter().map(|entry| entry.body.len()).sum(),
            DiskOp::Checkpoint { bodies, .. } => bodies.iter().map(|body| body.len()).sum(),
            _ => 0,
        };
        appends.chain(self.engine_queue.iter().map(|(_, (.., work))| work)).map(bytes).sum()
    }

    pub fn slow_until(&self) -> Time {
        self.slowness.iter().map(|&(_, until)| until).max().unwrap_or_default()
    }

    pub fn deadline(&self) -> Time {
        if self.has_failed {
            return Time::NEVER;
        }
        let queues = [due(&self.log_queue), due(&self.engine_queue), due(&self.reads)];
        queues.into_iter().fold(self.next_flush.min(self.next_hearsay_check), Time::min)
    }

    /// Finishes the work that is due.
    pub fn advance(&mut self, now: Time) -> Vec<DiskEvent> {
        if self.fails_syncs && due(&self.log_queue).min(self.next_flush) <= now {
            // The writes stay queued, so the crash that follows may keep any prefix of them.
            self.has_failed = true;
            return vec![DiskEvent::Failed { detail: "a sync failed".into() }];
        }
        let mut events = Vec::new();
        while let Some(request) = take_due(&mut self.log_queue, now) {
            events.extend(self.write_log(request));
        }
        while let Some((group, replica, work)) = take_due(&mut self.engine_queue, now) {
            let done = self.write_engine(group, work);
            events.extend(done.map(|done| DiskEvent::Replica { group, replica, done }));
            self.next_flush = self.next_flush.min(now + self.rng.around(self.profile.flush_every));
        }
        while let Some(read) = take_due(&mut self.reads, now) {
            match read {
                Read::Answered(event) => events.push(event),
                Read::Asked(group, _, DiskOp::ReadSnapshot { .. }) if self.has_bad_blocks => {
                    let detail = "a bad block".into();
                    events.push(DiskEvent::Damaged { group: Some(group), detail });
                }
                Read::Asked(group, replica, work) => {
                    let Some(done) = self.read(group, work) else { continue };
                    self.queue_read(
                        Read::Answered(DiskEvent::Replica { group, replica, done }),
                        now,
                    );
                }
            }
        }
        if self.next_hearsay_check <= now {
            self.next_hearsay_check = Time::NEVER;
            self.sync_counts.store_if_idle(|heard| {
                tallyport_model::coverage::reached(
                    "an idle node stores the counts that it has heard",
                );
                self.contents.hearsay = heard;
                true
            });
        }
        if self.next_flush <= now {
            self.next_flush = Time::NEVER;
            self.flush(&mut events);
        }
        events
    }

    /// Keeps some prefix of the unreported log writes and of each group's unflushed ones.
    pub fn crash(&mut self) {
        let some = self.rng.below(self.log_queue.len() + 1);
        self.log_queue.truncate(self.rng.pick(&[0, some]));
        while let Some((_, request)) = self.log_queue.pop_front() {
            self.write_log(request);
        }
        self.contents.engines.values_mut().for_each(|engine| engine.crash(&mut self.rng));
        self.engine_queue.clear();
        self.reads.clear();
        self.views.clear();
        self.has_failed = false;
        (self.next_flush, self.next_hearsay_check) = (Time::NEVER, Time::NEVER);
    }

    pub fn recover(&mut self, owner: NodeId) -> Recovered {
        self.crash();
        let (last, sync_seq) = (self.last_marks.get(&owner).copied(), self.contents.log.sync_seq);
        let evidence = Evidence::weigh(last, sync_seq, self.rng.bits());
        self.last_marks.insert(owner, LastSyncSeq { evidence, sync_seq });
        self.owner = Some(owner);
        let Contents { log, engines, quarantined, .. } = &mut self.contents;
        engines.retain(|group, _| log.replicas.contains_key(group));
        let replicas = log.replicas.iter().map(|(&group, replica)| RecoveredReplica {
            group,
            record: replica.record.clone(),
            last_index: replica.last_index(),
            applied: engines.get(&group).and_then(|engine| engine.readable.applied.clone()),
        });
        let replicas = replicas.collect();
        let (node, quarantined) = (log.node.clone(), quarantined.clone());
        let last_run = self.contents.last_run.clone().map(|last| last.found_at(sync_seq));
        Recovered {
            node,
            replicas,
            sync_seq,
            evidence,
            quarantined,
            last_run,
            ..Recovered::default()
        }
    }

    /// Begins a run of the node for which the disk has been opened.
    pub fn begin_run(&mut self, owner: NodeId, wall: Timestamp) -> SyncClock {
        let stored = self.contents.log.sync_clock.clone();
        self.sync_counts = SyncCounts::begin(owner, &stored, wall).into();
        self.sync_counts.recall(&self.contents.hearsay);
        stored
    }

    /// Learns the counts that a packet carries.
    pub fn hear(&mut self, counts: &[(NodeId, u64)], now: Time) {
        self.next_hearsay_check = self.next_hearsay_check.min(now + Hearsay::CHECK_INTERVAL);
        counts.iter().for_each(|&(node, count)| self.sync_counts.hear(node, count));
    }

    /// Seals the disk, which has been closed. A ticket takes the place of the evidence.
    pub fn seal(&mut self, node: NodeId, ticket: Option<RebootTicket>) {
        if let Some(run) = &mut self.contents.last_run {
            run.seal = Some(Seal { sync_seq: self.contents.log.sync_seq, ticket });
        }
        if ticket.is_some() {
            self.last_marks.remove(&node);
        }
    }

    fn due(&mut self, lane: Lane, typical: Duration, now: Time) -> Time {
        let (extra, until) = self.slowness[lane as usize];
        now + extra.min(until - now) + self.rng.around(typical)
    }

    fn queue_for_log(&mut self, request: DiskRequest, now: Time) {
        let due = self.due(Lane::Log, self.profile.sync, now);
        self.log_queue.push_back((due, request));
    }

    fn queue_read(&mut self, read: Read, now: Time) {
        let due = self.due(Lane::Reads, self.profile.read / 2, now);
        self.reads.insert(self.reads.partition_point(|(other, _)| *other <= due), (due, read));
    }

    fn write_log(&mut self, request: DiskRequest) -> Option<DiskEvent> {
        let log = &mut self.contents.log;
        log.sync_seq += 1;
        let sync_seq = log.sync_seq;
        if let Some(last) = self.owner.and_then(|owner| self.last_marks.get_mut(&owner)) {
            last.sync_seq = sync_seq;
        }
        match request {
            DiskRequest::SaveNode { save, record } => {
                log.node = Some(record);
                Some(DiskEvent::NodeSaved { save, sync_seq })
            }
            DiskRequest::Replica { group, replica, work: DiskOp::Append(append) } => {
                let done = DiskCompletion::Appended { write: append.write, sync_seq };
                let stamp = self.sync_counts.stamp(!append.entries.is_empty());
                log.append(group, append);
                self.sync_counts.synced(stamp.count);
                log.sync_clock.store(stamp);
                Some(DiskEvent::Replica { group, replica, done })
            }
            DiskRequest::Replica { group, .. } => {
                log.replicas.remove(&group);
                None
            }
        }
    }

    fn write_engine(&mut self, group: GroupId, work: DiskOp) -> Option<DiskCompletion> {
        let engine = self.contents.engines.entry(group).or_default();
        if matches!(work, DiskOp::Wipe { .. } | DiskOp::Drop) {
            self.ingested.remove(&group);
        }
        match work {
            DiskOp::Checkpoint { bodies, applied } => {
                let index = applied.position.index;
                engine.write(Write::Checkpoint(bodies, applied));
                return Some(DiskCompletion::Stored { index });
            }
            DiskOp::OpenSnapshot { snapshot } => {
                self.views.insert((group, snapshot), engine.readable.clone());
                let applied = engine.readable.applied.clone();
                return Some(DiskCompletion::SnapshotOpened { snapshot, applied });
            }
            DiskOp::Ingest { chunk, rows } => {
                *self.ingested.entry(group).or_default() += 1;
                engine.write(Write::Ingest(rows.to_vec()));
                return Some(DiskCompletion::Ingested { chunk });
            }
            DiskOp::Install { chunks, applied } => {
                assert_eq!(self.ingested.remove(&group), Some(chunks), "a copy's chunks");
                let index = applied.position.index;
                engine.write(Write::Install(applied));
                engine.flush();
                return Some(DiskCompletion::Installed { index });
            }
            DiskOp::LoadSnapshot { snapshot, load, query } => {
                let rows = self.views.get(&(group, snapshot))?.load(&query);
                return Some(DiskCompletion::Loaded { load, rows });
            }
            DiskOp::CloseSnapshot { snapshot } => drop(self.views.remove(&(group, snapshot))),
            DiskOp::Wipe { applied } => engine.write(Write::Wipe(Some(applied))),
            DiskOp::Drop => {
                engine.write(Write::Wipe(None));
                self.views.retain(|(owner, _), _| *owner != group);
            }
            other => unreachable!("{other:?} is not an engine write"),
        }
        None
    }

    fn read(&self, group: GroupId, work: DiskOp) -> Option<DiskCompletion> {
        Some(match work {
            DiskOp::Fetch { fetch, first, last, max_bytes } => DiskCompletion::Fetched {
                fetch,
                entries: self.contents.log.fetch(group, first, last, max_bytes),
            },
            DiskOp::Load { load, query } | DiskOp::Prefetch { load, query } => {
                DiskCompletion::Loaded { load, rows: self.load(group, &query) }
            }
            DiskOp::ReadSnapshot { snapshot, after, max_bytes } => {
                let (rows, last) = self.views.get(&(group, snapshot))?.chunk(after, max_bytes);
                DiskCompletion::SnapshotRead { snapshot, rows: rows.into_iter().collect(), last }
            }
            other => unreachable!("{other:?} is not a read"),
        })
    }

    fn load(&self, group: GroupId, query: &Query) -> Vec<Row> {
        self.rows(group).map_or_else(Vec::new, |rows| rows.load(query))
    }

    fn flush(&mut self, events: &mut Vec<DiskEvent>) {
        for (&group, engine) in &mut self.contents.engines {
            let Some(index) = engine.flush() else { continue };
            let Some(replica) = engine.readable.applied.as_ref().map(|a| a.replica) else {
                continue;
            };
            events.push(DiskEvent::Replica {
                group,
                replica,
                done: DiskCompletion::Flushed { index },
            });
            if let Some(log) = self.contents.log.replicas.get(&group)
                && log.entries.len() > self.profile.log_budget
                && let Some(through) = log.last_index()
            {
                let pressure = match log.entries.len() - self.profile.log_budget > CATCH_UP_ENTRIES
                {
                    true => tallyport_model::disk::LogPressure::High,
                    false => tallyport_model::disk::LogPressure::Low,
                };
                let done = DiskCompletion::Trim { through, pressure };
                events.push(DiskEvent::Replica { group, replica, done });
            }
        }
    }
}

/// How far a log may outgrow its budget for the sake of a follower that is falling behind.
const CATCH_UP_ENTRIES: usize = 200;

fn due<T>(queue: &VecDeque<(Time, T)>) -> Time {
    queue.front().map_or(Time::NEVER, |(due, _)| *due)
}

fn take_due<T>(queue: &mut VecDeque<(Time, T)>, now: Time) -> Option<T> {
    queue.pop_front_if(|(due, _)| *due <= now).map(|(_, work)| work)
}
