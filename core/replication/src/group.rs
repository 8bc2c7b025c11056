//! One replica: how it starts, what it is told, and the order of work in a turn.

use std::{time::Duration, vec::Drain};

use raft::{Raft, eraftpb::HardState};
use tallyport_model::{
    GroupId, Instant, ReplicaId,
    disk::{
        Applied, Discard, DiskRequest, Done, Evidence, Membership, Position, RecoveredReplica,
        ReplicaRecord, Standing, Work,
    },
    replication::{Body, Health, Message},
};

use crate::{
    Effect, Identity, Report, Tuning,
    apply::Applier,
    election::Elector,
    incarnation::Incarnations,
    leader::Leadership,
    log::{Log, ORIGIN},
    membership,
    recovery::Verification,
    slow_nodes::SlowNodes,
    snapshot::Incoming,
    wire::start_raft,
    write::Writer,
};

/// One replica of a Raft group. Give it its inputs, then a [`turn`](Group::turn), then take its
/// [`effects`](Group::effects).
pub struct Group {
    pub(crate) group: GroupId,
    pub(crate) replica: ReplicaId,
    pub(crate) tuning: Tuning,
    pub(crate) rng: fastrand::Rng,
    pub(crate) effects: Vec<Effect>,

    /// Time as counted in ticks, so that a pause of this process times nothing out.
    pub(crate) age: Instant,
    /// In milliseconds. It only orders the terms of disks that are trusted.
    pub(crate) wall_at_start: u64,
    next_tick: Instant,
    pub(crate) last_beat: u64,
    pub(crate) wants_turn: bool,

    pub(crate) raft: Raft<Log>,
    /// As of the last applied entry.
    pub(crate) membership: Membership,
    /// The voters that placement wants.
    pub(crate) target: Vec<ReplicaId>,
    pub(crate) defers_promotion: bool,
    pub(crate) writer: Writer,
    pub(crate) applier: Applier,
    pub(crate) elector: Elector,
    pub(crate) lead: Option<Leadership>,
    pub(crate) incoming: Option<Incoming>,
    pub(crate) verification: Verification,
    /// The highest term of a replica whose part in an election may have raised our commit index.
    pub(crate) commit_heard_in: u64,
    pub(crate) evidence: Evidence,
    pub(crate) incarnations: Incarnations,
    /// Set while the worker is short of memory for entries.
    pub(crate) memory_share: Option<usize>,
    pub(crate) disk_full: bool,
    pub(crate) has_spare_reserve: bool,
    /// About how many bytes this replica's rows take.
    pub(crate) stored_bytes: u64,
    pub(crate) slow: SlowNodes,
}

impl Group {
    /// One of a new group's first voters. All are given the same list, whose first campaigns at
    /// once. A replica that has ever had a record must not be founded again.
    pub fn found(
        identity: Identity,
        founders: &[ReplicaId],
        tuning: Tuning,
        now: Instant,
    ) -> Group {
        assert!(founders.contains(&identity.replica));
        let voters = membership::sorted(founders.iter().copied());
        let mut group = Group::create(identity, ORIGIN, voters, tuning, now);
        group.write(Discard::Everything);
        if founders[0] == identity.replica {
            group.elector.campaign_at_once();
        }
        group
    }

    /// The same, on a disk that may be from before this replica ran. It asks the others first.
    pub fn found_late(
        identity: Identity,
        founders: &[ReplicaId],
        tuning: Tuning,
        now: Instant,
    ) -> Group {
        let voters = membership::sorted(founders.iter().copied());
        Group::create(identity, ORIGIN, voters, tuning, now).unverified()
    }

    /// A blank replica, which waits to be added as a learner and sent a snapshot. It is verified
    /// like any other, since its disk may be from before it ran.
    pub fn join(identity: Identity, tuning: Tuning, now: Instant) -> Group {
        Group::create(identity, Position::default(), Vec::new(), tuning, now).unverified()
    }

    fn unverified(mut self) -> Group {
        self.begin_verification(false, self.tuning.prefer_availability);
        self.write(Discard::Everything);
        self
    }

    /// A replica found on disk. It is silent until it has evidence that the disk is current.
    pub fn recover(
        found: RecoveredReplica,
        evidence: Evidence,
        seed: u64,
        tuning: Tuning,
        now: Instant,
    ) -> Group {
        let Standing { evidence: verified_under, is_diverged, .. } = found.record.standing;
        let (mut group, is_log_replaced) = Group::open(found, evidence, seed, tuning, now);
        if is_diverged {
            group.stop_as_diverged();
        } else {
            let has_evidence = verified_under == Some(evidence.id);
            // Evidence that has once failed to cover the replica must never do so again.
            group.writer.is_record_stale = verified_under.is_some() && !has_evidence;
            let is_trusted = group.tuning.prefer_availability || group.tuning.is_separating;
            group.begin_verification(has_evidence, is_trusted);
        }
        if is_log_replaced {
            tallyport_model::probe::reached("replication: crashed while replacing its log");
            group.write(Discard::Everything);
        }
        group
    }

    fn create(
        Identity { group, replica, seed, evidence }: Identity,
        start: Position,
        founders: Vec<ReplicaId>,
        tuning: Tuning,
        now: Instant,
    ) -> Group {
        let Position { term, index: commit } = start;
        let record = ReplicaRecord {
            replica,
            term,
            vote: None,
            commit,
            terms: vec![start],
            founders,
            standing: Standing::default(),
        };
        let found = RecoveredReplica { group, record, last_index: None, applied: None };
        Group::open(found, evidence, seed, tuning, now).0
    }

    /// Also returns whether the log on the disk has been replaced by a snapshot, and must be discarded.
    fn open(
        found: RecoveredReplica,
        evidence: Evidence,
        seed: u64,
        tuning: Tuning,
        now: Instant,
    ) -> (Group, bool) {
        let RecoveredReplica { group, record, last_index, applied } = found;
        let replica = record.replica;
        let writer = Writer::new(&record);
        let mut log = Log::new(record.terms, last_index);
        // A crash can undo the deletion of an earlier replica's rows, and a founder starts with none.
        let has_stale_rows =
            !record.founders.is_empty() && applied.as_ref().is_some_and(|it| it.replica != replica);
        let (applied, membership) = match applied {
            Some(applied) if applied.replica == replica => (applied.position, applied.membership),
            None if !record.founders.is_empty() => {
                (ORIGIN, Membership { voters: record.founders, ..Membership::default() })
            }
            _ => Default::default(),
        };
        // The rows are of use only if the log carries on from them.
        let applied = Some(applied).filter(|rows| rows.index >= log.start().index.max(1));
        // A crash can come between installing a snapshot and discarding the log that it replaces.
        let replaced = applied.filter(|&rows| log.position(rows.index) != Some(rows));
        if let Some(rows) = replaced {
            log = Log::starting_after(rows);
        }
        let mut hard_state = HardState { commit: record.commit, ..HardState::default() };
        hard_state.term = record.term.max(applied.map_or(0, |rows| rows.term));
        if hard_state.term == record.term {
            hard_state.vote = record.vote.map_or(raft::INVALID_ID, |vote| vote.0);
        }
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut group = Group {
            group,
            replica,
            effects: Vec::new(),
            age: Instant(0),
            next_tick: tick_after(now, &tuning),
            wall_at_start: 0,
            last_beat: 0,
            wants_turn: true,
            raft: start_raft(replica, log, hard_state, &membership, applied, &tuning),
            membership,
            target: Vec::new(),
            defers_promotion: false,
            writer,
            applier: Applier::new(applied),
            elector: Elector::new(&tuning, &mut rng),
            lead: None,
            incoming: None,
            verification: Verification::Done,
            commit_heard_in: 0,
            evidence,
            incarnations: Incarnations::new(record.standing.incarnation, record.standing.known),
            memory_share: None,
            disk_full: false,
            has_spare_reserve: false,
            stored_bytes: 0,
            slow: SlowNodes::default(),
            tuning,
            rng,
        };
        if has_stale_rows {
            let applied =
                Applied { replica, position: ORIGIN, membership: group.membership.clone() };
            group.ask_disk(Work::Wipe { applied });
        }
        (group, replaced.is_some())
    }

    pub fn disk_done(&mut self, replica: ReplicaId, done: Done) {
        if replica != self.replica {
            return;
        }
        self.wants_turn = true;
        match done {
            Done::Appended { write, .. } => self.appended(write),
            Done::Fetched { fetch, entries } => self.fetched(fetch, entries),
            Done::Stored { index } => self.stored(index),
            Done::Flushed { index } => self.applier.flushed = self.applier.flushed.max(index),
            Done::Trim { through, pressure } => {
                self.writer.trim_wanted = through;
                self.writer.pressure = pressure;
            }
            Done::SnapshotOpened { snapshot, applied } => self.snapshot_opened(snapshot, applied),
            Done::SnapshotRead { snapshot, rows, last } => self.snapshot_read(snapshot, rows, last),
            Done::Ingested { chunk } => self.ingested(chunk),
            Done::Installed { index } => self.installed(index),
            Done::Loaded { .. } => {}
        }
    }

    /// Does all that the inputs since the last turn call for, and whatever has fallen due.
    pub fn turn(&mut self, now: Instant) {
        if now < self.deadline() || self.is_stopped() {
            return;
        }
        if now >= self.next_tick {
            self.next_tick = tick_after(now, &self.tuning);
            self.tick(now);
        }
        self.campaign_if_due();
        self.widen_round_if_due(now);
        self.apply();
        self.checkpoint_if_due();
        self.flush();
        self.shorten_tail();
        self.fetch_if_needed();
        self.wants_turn = false;
    }

    /// When the next turn is due. It is already past while inputs await one.
    pub fn deadline(&self) -> Instant {
        match &self.lead {
            _ if self.is_stopped() => Instant(u64::MAX),
            _ if self.wants_turn => Instant(0),
            Some(Leadership { widen_round_at: Some(due), .. }) => self.next_tick.min(*due),
            _ => self.next_tick,
        }
    }

    fn tick(&mut self, now: Instant) {
        self.age = self.age + self.tuning.tick;
        self.applier.tick();
        self.tick_verification();
        self.announce_incarnations();
        self.tick_election();
        self.pull();
        self.tick_leadership(now);
        self.trim();
    }

    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.effects.drain(..)
    }

    pub fn replica(&self) -> ReplicaId {
        self.replica
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        (self.raft.leader_id != raft::INVALID_ID).then_some(ReplicaId(self.raft.leader_id))
    }

    /// How long the oldest unfinished write to the log has waited, and the oldest to the engine.
    pub fn disk_waits(&self) -> (Duration, Duration) {
        (self.writer.longest_wait(self.age), self.applier.longest_wait(self.age))
    }

    pub(crate) fn health(&self) -> Health {
        let Some(applied) = self.applier.applied else { return Health::Empty };
        // Under a steady load it answers each append before it has read back what that commits.
        let usual_lag = self.tuning.proposals_in_flight as u64;
        let replaying =
            applied.index + usual_lag < self.committed().min(self.log().tail_start() - 1);
        if self.is_full() {
            Health::Full
        } else if replaying
            || !self.is_keeping_up()
            || self.is_silent()
            || self.is_resting()
            || self.is_slow()
        {
            Health::Busy
        } else {
            Health::Fit
        }
    }

    pub fn report(&self) -> Report {
        let caught_up = self.lead.iter().flat_map(|lead| {
            let peers = lead.peers.iter().filter(|peer| peer.caught_up);
            peers.map(|peer| peer.id).chain([self.replica])
        });
        let mut caught_up: Vec<_> = caught_up.collect();
        caught_up.sort();
        let left_joint = self.lead.as_ref().and_then(|lead| lead.left_joint.as_ref());
        Report {
            replica: self.replica,
            term: self.raft.term,
            leader: self.leader(),
            elected: self.lead.as_ref().is_some_and(|lead| lead.elected),
            membership: left_joint.unwrap_or(&self.membership).clone(),
            caught_up,
            health: self.health(),
            silent: self.is_silent(),
            verified: matches!(self.verification, Verification::Done),
            first_index: self.log().start().index + 1,
            last_index: self.raft.raft_log.last_index(),
            committed: self.committed(),
            stored: self.applier.stored,
        }
    }

    pub(crate) fn log(&self) -> &Log {
        self.raft.store()
    }

    /// The index of the last entry that this replica knows to be committed.
    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// The position of an entry, written or not. Its term is zero if the log does not know it.
    pub(crate) fn position(&self, index: u64) -> Position {
        Position { term: self.raft.raft_log.term(index).unwrap_or(0), index }
    }

    pub(crate) fn last(&self) -> Position {
        self.position(self.raft.raft_log.last_index())
    }

    /// Sends something that promises nothing about our disk, and so need not wait for it.
    pub(crate) fn send(&mut self, to: ReplicaId, body: Body) {
        let message = self.message(to, self.raft.term, body);
        self.post(message);
    }

    pub(crate) fn message(&self, to: ReplicaId, term: u64, body: Body) -> Message {
        let health = match self.health() {
            Health::Full if self.can_leave_behind(to) => Health::Busy,
            health => health,
        };
        let (incarnation, known) = (self.incarnations.own, self.incarnations.to_send_with(&body));
        Message { from: self.replica, to, term, health, incarnation, known, body }
    }

    pub(crate) fn post(&mut self, message: Message) {
        self.effects.push(Effect::Send { to: message.to.node(), message });
    }

    pub(crate) fn ask_disk(&mut self, work: Work) {
        let request = DiskRequest::Replica { group: self.group, replica: self.replica, work };
        self.effects.push(Effect::Disk(request));
    }
}

/// Ticks fall on multiples of their length, so that a thread's groups share one wake-up.
fn tick_after(now: Instant, tuning: &Tuning) -> Instant {
    Instant(now.0 - now.0 % tuning.tick.as_nanos() as u64) + tuning.tick
}
