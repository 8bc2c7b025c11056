//! One replica: the parts that it is made of, and the order of work in a turn.
//!
//! The submodules hold no state. Each connects the parts for one kind of activity.

mod campaigning;
mod forced_reconfiguration;
mod leading;
mod persisting;
mod receiving;
mod snapshotting;
mod startup;
mod steady;
mod verifying_disk;

use std::{time::Duration, vec::Drain};

use tallyport_model::{
    Instant, ReplicaId,
    consistency::Consistency,
    disk::{DiskCompletion, Evidence, LogPressure, Site},
    replication::{Body, Health, Message},
    verify,
};

use crate::{
    api::{Effect, Need, News, Outlet, Report, Tuning},
    apply::Applier,
    arena::Arena,
    context::Context,
    disk_space::{self, DiskSpace},
    disk_verification::DiskStatus,
    divergence::CommitSource,
    election::ElectionTimer,
    incarnation::Incarnations,
    leader::{Leadership, peer::Peer},
    leader_transfer::LeaderTransfer,
    limits::group::IDLE_AFTER,
    log_retention::LogRetention,
    membership::MembershipTarget,
    memory::MemoryLimit,
    quorum,
    raft::{Progress, Role},
    slow_nodes::SlowNodes,
    snapshot::{pacing::SnapshotPacing, receiver::SnapshotReceiver},
    write::{LogWriter, WriteId},
};

/// One replica of a Raft group. Give it its inputs, then a [`turn`](Group::turn), then take its
/// [`effects`](Group::effects).
pub struct Group {
    ctx: Context,
    next_tick: Instant,
    /// The end of the log, and this replica's age when it was first seen there.
    log_end: (u64, Instant),
    /// Whether the last turn left the group [idle](Group::is_idle), so that its ticks may wait.
    was_idle: bool,
    /// The number of the heartbeat interval in which this replica last sent heartbeats.
    last_heartbeat: u64,
    wants_turn: bool,
    /// It follows, and has had only entries by the short path or the results of its writes.
    wants_follow_up: bool,
    /// A [follow-up](Group::follow_up) has left committed entries for the next turn to apply.
    has_put_off: bool,

    owed: steady::Owed,
    arena: Arena,
    writer: LogWriter,
    applier: Applier,
    retention: LogRetention,
    snapshot_receiver: SnapshotReceiver,
    snapshot_pacing: SnapshotPacing,

    election_timer: ElectionTimer,
    leadership: Option<Leadership>,
    transfer: LeaderTransfer,
    target: MembershipTarget,

    disk_status: DiskStatus,
    evidence: Evidence,
    /// The evidence that covered the replica when it was found on the disk, until a claim is refused.
    former_evidence: Option<u64>,
    /// The disk is known to have lost synced writes, and we have yet to make up for them.
    is_rolled_back: bool,
    /// Where this replica last took part, or was made.
    site: Option<Site>,
    incarnations: Incarnations,
    commit_source: CommitSource,

    memory_limit: MemoryLimit,
    disk_space: DiskSpace,
    slow_nodes: SlowNodes,
}

impl Group {
    /// Takes the result of disk work. A result for an earlier replica of this group is ignored.
    pub fn disk_done(&mut self, replica: ReplicaId, done: DiskCompletion) {
        if let DiskCompletion::Appended { write, .. } = done {
            self.on_appended(replica, write);
        } else if replica == self.ctx.replica {
            self.wants_turn = true;
            self.on_engine_or_read(done);
        }
    }

    /// The same for a [`DiskCompletion::Appended`].
    #[inline]
    pub fn on_appended(&mut self, replica: ReplicaId, write: u64) -> Need {
        if replica != self.ctx.replica {
            return Need::Nothing;
        }
        self.writer.on_durable(&mut self.ctx, WriteId(write));
        if self.leadership.is_none() && self.ctx.raft.role == Role::Follower {
            return self.ask_for_follow_up();
        }
        self.wants_turn = true;
        self.observe_raft();
        Need::Turn
    }

    #[inline(never)]
    fn on_engine_or_read(&mut self, done: DiskCompletion) {
        match done {
            DiskCompletion::Fetched { fetch, entries } => self.on_fetched(fetch, entries),
            DiskCompletion::Stored { index } => self.on_stored(index),
            DiskCompletion::Flushed { index } => self.applier.on_flushed(index),
            DiskCompletion::Trim { through, pressure } => {
                self.retention.request_trim(through, pressure);
                // A quiet group's next tick may be put off until its next heartbeat.
                if pressure == LogPressure::Critical {
                    self.trim();
                }
            }
            DiskCompletion::SnapshotOpened { snapshot, applied } => {
                self.on_snapshot_opened(snapshot, applied)
            }
            DiskCompletion::SnapshotRead { snapshot, rows, last } => {
                self.on_snapshot_read(snapshot, rows, last)
            }
            DiskCompletion::Ingested { chunk } => {
                self.snapshot_receiver.on_ingested(chunk);
                self.fetch_chunk_if_due();
            }
            DiskCompletion::Installed { index } => self.on_snapshot_installed(index),
            DiskCompletion::Appended { .. } | DiskCompletion::Loaded { .. } => {}
        }
    }

    /// Does all that the inputs since the last turn call for, and whatever has fallen due.
    #[inline]
    pub fn turn(&mut self, now: Instant, out: &mut impl Outlet) {
        if self.wants_follow_up && !self.wants_turn && now < self.next_tick {
            self.follow_up(out);
        }
        if (self.wants_turn || now >= self.deadline()) && !self.disk_status.is_stopped() {
            self.take_turn(now, out);
        }
    }

    #[inline(never)]
    fn take_turn(&mut self, now: Instant, out: &mut impl Outlet) {
        self.tick_if_due(now);
        self.campaign_if_due();
        self.widen_read_index_if_due(now, out);
        self.accept_entries(out);
        self.apply();
        self.write_entries(out);
        self.checkpoint_if_due();
        self.flush();
        self.shorten_tail();
        self.fetch_if_needed();
        (self.wants_turn, self.wants_follow_up, self.has_put_off) = (false, false, false);
        self.was_idle = self.is_idle();
    }

    /// When the next turn is due. It is already past while inputs await one.
    #[inline]
    pub fn deadline(&self) -> Instant {
        match self.leadership.as_ref().and_then(|leadership| leadership.read_index.deadline()) {
            _ if self.disk_status.is_stopped() => Instant(u64::MAX),
            _ if self.wants_turn || self.wants_follow_up => Instant(0),
            Some(due) => self.next_tick.min(due),
            None if self.was_idle && self.is_idle() => {
                let interval = self.ctx.heartbeat_interval().as_nanos() as u64;
                Instant(self.next_tick.0.next_multiple_of(interval))
            }
            None => self.next_tick,
        }
    }

    /// Whether the group has a settled leader, and has logged nothing for a while. Its ticks then run
    /// together once in each heartbeat interval, which spares the thread two wake-ups in three.
    #[inline]
    fn is_idle(&self) -> bool {
        self.ctx.last_index() == self.log_end.0 && self.has_long_been_settled()
    }

    #[inline(never)]
    fn has_long_been_settled(&self) -> bool {
        let ctx = &self.ctx;
        ctx.committed() == self.log_end.0
            && ctx.age - self.log_end.1 >= IDLE_AFTER
            && ctx.leader().is_some()
            && matches!(self.disk_status, DiskStatus::Verified)
            && self.transfer.transferee().is_none()
            && !self.is_transferring_leadership()
            && !self.slow_nodes.hosts_leader(ctx)
            && (self.leadership.is_some()
                || ctx.raft.election_elapsed <= 2 * ctx.tuning.heartbeat_ticks)
    }

    /// Runs the ticks that an idle group has put off. Those that a pause made it miss are skipped,
    /// so that a pause does not end in an election.
    #[inline]
    fn tick_if_due(&mut self, now: Instant) {
        if now >= self.next_tick {
            self.run_ticks(now);
        }
    }

    #[cold]
    fn run_ticks(&mut self, now: Instant) {
        let tuning = &self.ctx.tuning;
        let missed = ((now - self.next_tick).as_nanos() / tuning.tick.as_nanos()) as usize;
        let deferred = if self.was_idle { missed.min(tuning.heartbeat_ticks - 1) } else { 0 };
        self.next_tick = tick_after(now, tuning);
        let has_just_heard = (self.wants_turn || self.wants_follow_up)
            && self.leadership.is_none()
            && self.ctx.raft.election_elapsed == 0;
        // These only advance the timers, since the owner must get a turn between two of a tick's actions.
        for _ in 0..deferred {
            self.ctx.age = self.ctx.age + self.ctx.tuning.tick;
            self.tick_election();
            // The leader's message may have come after these ticks were due.
            if has_just_heard {
                self.ctx.raft.election_elapsed = 0;
            }
        }
        self.tick(now);
    }

    fn tick(&mut self, now: Instant) {
        self.ctx.age = self.ctx.age + self.ctx.tuning.tick;
        if self.log_end.0 != self.ctx.last_index() {
            self.log_end = (self.ctx.last_index(), self.ctx.age);
        } else {
            self.writer.save_commit(&self.ctx);
        }
        if self.ctx.age - self.log_end.1 >= IDLE_AFTER {
            self.arena = Arena::default();
        }
        self.applier.tick();
        self.tick_recovery();
        // mutant: incarnation_announced
        self.announce_incarnations();
        self.tick_election();
        self.fetch_chunk_if_due();
        self.tick_leadership(now);
        self.trim();
    }

    /// Takes the effects so far, which the owner must carry out in order.
    pub fn effects(&mut self) -> Drain<'_, Effect> {
        self.ctx.queue_news();
        self.ctx.effects.drain(..)
    }

    /// Whether it has any effect that is not [news](Group::take_news).
    #[inline]
    pub fn has_queued_effects(&self) -> bool {
        !self.ctx.effects.is_empty()
    }

    /// Takes the effects in their short form, if they have one. Otherwise they must be [taken](Group::effects) in full.
    #[inline]
    pub fn take_news(&mut self) -> Option<News> {
        self.ctx.effects.is_empty().then(|| std::mem::take(&mut self.ctx.news))
    }

    /// This replica's own ID.
    #[inline]
    pub fn replica(&self) -> ReplicaId {
        self.ctx.replica
    }

    /// Whether this replica has a vote, as far as it knows.
    pub fn is_voter(&self) -> bool {
        quorum::is_voter(&self.ctx.membership, self.ctx.replica)
    }

    /// The leader of the current term, if this replica knows of one. It may have been deposed since.
    #[inline]
    pub fn leader(&self) -> Option<ReplicaId> {
        self.ctx.leader()
    }

    /// The index of the last entry that this replica knows to be committed.
    #[inline]
    pub fn committed(&self) -> u64 {
        self.ctx.committed()
    }

    /// How long the oldest unfinished write to the log has waited, and the oldest to the engine.
    /// The wait for the log to be trimmed counts as the engine's.
    pub fn disk_waits(&self) -> (Duration, Duration) {
        let age = self.ctx.age;
        let backlog = self.disk_space.backlog_since.map_or(Duration::ZERO, |since| age - since);
        (self.writer.longest_wait(age), self.applier.longest_wait(age).max(backlog))
    }

    /// Whether new data should be refused for want of space: here, or on a follower that a majority
    /// cannot do without.
    #[inline]
    pub fn is_full(&self) -> bool {
        let needs_full_follower =
            |leadership| disk_space::needs_full_follower(&self.ctx, leadership);
        self.disk_space.is_full || self.leadership.as_ref().is_some_and(needs_full_follower)
    }

    #[cold]
    fn can_leave_behind(&self, follower: ReplicaId) -> bool {
        let can = |leadership| disk_space::can_leave_behind(&self.ctx, leadership, follower);
        self.leadership.as_ref().is_some_and(can)
    }

    fn health(&self) -> Health {
        let Some(applied) = self.applier.applied() else { return Health::Empty };
        // Under a steady load a follower answers each append before it has read back what that commits.
        let usual_lag = self.ctx.tuning.proposals_in_flight as u64;
        let replaying =
            // mutant: usual_lag
            applied.index + usual_lag < self.committed().min(self.ctx.log().tail_start() - 1);
        if self.is_full() {
            Health::Full
        } else if self.disk_status.is_silent() || self.is_unverified_learner() {
            Health::Unverified
        } else if replaying
            || !self.is_keeping_up()
            || self.transfer.declines_to_lead(&self.ctx)
            || self.slow_nodes.hosts(self.ctx.replica)
        {
            Health::Busy
        } else {
            Health::Fit
        }
    }

    /// On the leader, the last committed entry that every voter is known to have.
    pub fn held_by_all_voters(&self) -> u64 {
        let Some(leadership) = &self.leadership else { return 0 };
        let (ctx, followers) = (&self.ctx, leadership.followers(&self.ctx));
        let voters = followers.filter(|(peer, _)| ctx.membership.voters.contains(&peer.id));
        voters.map(|(_, progress)| progress.matched).fold(ctx.committed(), u64::min)
    }

    /// This replica's view of its group.
    pub fn report(&self) -> Report {
        let ctx = &self.ctx;
        let leadership = self.leadership.as_ref();
        let caught_up = leadership.into_iter().flat_map(|leadership| {
            let peers = leadership.peers.iter().filter(|peer| peer.caught_up);
            peers.map(|peer| peer.id).chain([ctx.replica])
        });
        let left_joint = leadership.and_then(|leadership| leadership.left_joint.as_ref());
        Report {
            replica: ctx.replica,
            term: ctx.raft.term,
            leader: ctx.leader(),
            elected: leadership.is_some_and(Leadership::is_ready),
            // mutant: joint_end_reported_late
            membership: left_joint.unwrap_or(&ctx.membership).clone(),
            caught_up: quorum::sorted(caught_up),
            health: self.health(),
            silent: self.disk_status.is_silent(),
            verified: matches!(self.disk_status, DiskStatus::Verified),
            first_index: ctx.log().start().index + 1,
            last_index: ctx.last_index(),
            committed: ctx.committed(),
            stored: self.applier.stored(),
        }
    }

    /// Checks that the parts agree with each other. It is too slow for a server.
    pub fn verify(&self) -> Consistency {
        let leads = self.leadership.is_some();
        verify!(leads == (self.ctx.raft.role == Role::Leader), "Raft has another role");
        verify!(!(leads && self.disk_status.is_silent()), "it leads on an unverified disk");
        verify!(leads || self.transfer.transferee().is_none(), "a follower has a transferee");
        verify!(
            !(self.snapshot_receiver.is_active() && self.applier.has_rows()),
            "it uses rows that a snapshot is replacing"
        );
        self.ctx.log().verify()?;
        self.writer.verify()?;
        self.applier.verify(&self.ctx)?;
        self.leadership.as_ref().map_or(Ok(()), |leadership| leadership.verify(&self.ctx))
    }

    /// The followers, if this replica leads.
    fn followers(&self) -> impl Iterator<Item = (&Peer, &Progress)> {
        self.leadership.iter().flat_map(|leadership| leadership.followers(&self.ctx))
    }

    /// Sends something that promises nothing about our disk, and so need not wait for it.
    fn send(&mut self, to: ReplicaId, body: Body) {
        let message = self.message(to, self.ctx.raft.term, body);
        self.writer.post_after(&mut self.ctx, WriteId::default(), message);
    }

    fn message(&self, to: ReplicaId, term: u64, body: Body) -> Message {
        self.message_in(self.health(), to, term, body)
    }

    /// What a replica in this health says of itself to another.
    #[inline]
    fn health_for(&self, health: Health, to: ReplicaId) -> Health {
        match health {
            // mutant: reserve_only_if_needed
            Health::Full if self.can_leave_behind(to) => Health::Busy,
            Health::Full if self.leadership.is_none() => self.disk_space.health_if_full(),
            health => health,
        }
    }

    /// A message, for a caller that already knows this replica's health.
    #[inline]
    fn message_in(&self, health: Health, to: ReplicaId, term: u64, body: Body) -> Message {
        let health = self.health_for(health, to);
        let incarnation = self.incarnations.own();
        let known = self.incarnations.to_send_with(&self.ctx, to, &body);
        Message { from: self.ctx.replica, to, term, health, incarnation, known, body }
    }
}

/// Ticks fall on multiples of their length, so that a thread's groups share one wake-up.
fn tick_after(now: Instant, tuning: &Tuning) -> Instant {
    Instant(now.0 - now.0 % tuning.tick.as_nanos() as u64) + tuning.tick
}
