//! What a leader knows of another member, beyond the [`Progress`](crate::raft::Progress) of its log.

use tallyport_model::{Instant, ReplicaId, disk::LogPressure, replication::Health};

use super::flow_control::AppendWindow;
use crate::{
    context::Context,
    limits::leader_peer::{GAINING_DIVISOR, MISSED_HEARTBEATS},
    quorum::Votes,
    snapshot::sender::SnapshotSender,
};

pub(crate) struct Peer {
    pub id: ReplicaId,
    pub votes: Votes,
    /// What its last response said of it.
    pub health: Health,
    /// Its disk is full, and it has said that most of the reserve is unused.
    pub has_spare_reserve: bool,
    /// Since when it has said that deletes should wait for its full disk.
    pub reclaiming_since: Option<Instant>,
    pub heard_at: Instant,
    /// It has responded within the last few heartbeats.
    pub is_responsive: bool,
    /// It is responsive, and has all that was committed a heartbeat ago.
    pub caught_up: bool,
    /// When it was last seen not to be both caught up and fit.
    pub unfit_at: Instant,
    /// When its log or its snapshot last grew, or it last lacked nothing.
    pub progressed_at: Instant,
    /// How long its log was at the last heartbeat.
    matched: u64,
    /// The fewest entries that it has lacked since it fell behind, came back or took a snapshot, and when.
    least_lag: (u64, Instant),
    /// The latest ReadIndex round that it has answered.
    pub(super) acked_round: u64,
    pub window: AppendWindow,
    pub snapshot: SnapshotSender,
}

impl Peer {
    pub fn new(id: ReplicaId, age: Instant) -> Peer {
        Peer {
            id,
            votes: Votes::default(),
            health: Health::Busy,
            has_spare_reserve: false,
            reclaiming_since: None,
            heard_at: age,
            is_responsive: false,
            caught_up: false,
            unfit_at: age,
            progressed_at: age,
            matched: 0,
            least_lag: (u64::MAX, age),
            acked_round: 0,
            window: AppendWindow::default(),
            snapshot: SnapshotSender::default(),
        }
    }

    /// Notes that the follower hears the leader, and that the leader hears it. The answer to a round has no health.
    #[inline]
    pub fn note_response(&mut self, health: Option<Health>, age: Instant) {
        if let Some(health) = health {
            let is_reclaiming = health == Health::Reclaiming;
            self.reclaiming_since = is_reclaiming.then(|| self.reclaiming_since.unwrap_or(age));
            self.has_spare_reserve = health == Health::FullWithReserve;
            let is_full = self.has_spare_reserve || is_reclaiming;
            self.health = if is_full { Health::Full } else { health };
        }
        self.heard_at = age;
        self.is_responsive = true;
    }

    /// Runs once a heartbeat. `committed` is the commit index as of the heartbeat before.
    pub fn update_status(&mut self, ctx: &Context, matched: u64, committed: u64) {
        if matched > self.matched {
            self.matched = matched;
            self.progressed_at = ctx.age;
        }
        self.is_responsive &= !self.is_overdue(ctx);
        self.caught_up = self.is_responsive && self.health != Health::Empty && matched >= committed;
        if self.caught_up && !self.snapshot.is_open() {
            self.progressed_at = ctx.age;
        }
        if !self.caught_up || self.health != Health::Fit {
            self.unfit_at = ctx.age;
        }
    }

    /// Whether it has been silent for too long, counting from the election if it has not yet spoken.
    fn is_overdue(&self, ctx: &Context) -> bool {
        ctx.age - self.heard_at > ctx.heartbeat_interval() * MISSED_HEARTBEATS
    }

    /// Notes how many entries the follower lacks.
    pub fn note_lag(&mut self, lag: u64, age: Instant) {
        // mutant: caught_up_is_gaining
        if self.snapshot.is_open() || !self.is_responsive || self.caught_up {
            self.least_lag = (u64::MAX, age);
        } else if lag < self.least_lag.0 {
            self.least_lag = (lag, age);
        }
    }

    pub fn has_progressed_lately(&self, ctx: &Context) -> bool {
        ctx.age - self.progressed_at <= ctx.tuning.catch_up_timeout
    }

    /// Whether the log is worth keeping for this follower. Under pressure, it must also be gaining.
    pub fn is_catching_up(&self, ctx: &Context, pressure: LogPressure) -> bool {
        let is_gaining =
            ctx.age - self.least_lag.1 <= ctx.tuning.catch_up_timeout / GAINING_DIVISOR;
        let is_arriving =
            (is_gaining || self.snapshot.is_open()) && !self.snapshot.is_passed_over(ctx);
        !self.is_overdue(ctx)
            && self.has_progressed_lately(ctx)
            && (pressure == LogPressure::Low || is_arriving)
    }
}
