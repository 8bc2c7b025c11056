//! Leader transfer: when a leader gives up its leadership, and to which follower.
//!
//! Raft carries out the transfer, with `TimeoutNow`. This module picks the transferee, which must
//! be caught up and report itself fit. Unlike in the textbook, the transferee is named some time
//! before the transfer starts, so that it can [warm up](crate::warm_up) while the leader still serves.

use std::{cmp::Reverse, time::Duration};

use tallyport_model::{
    Instant, ReplicaId, coverage,
    event::{Event, TransferReason},
    replication::Health,
};

use crate::{
    context::Context,
    leader::{Leadership, peer::Peer},
    limits::leader_transfer::{MAX_DOUBLINGS, PIN_PATIENCE, RETURN_TURNS, TURNS_PER_SETTLE},
    slow_nodes::SlowNodes,
};

/// The facts about this node and its peers that may call for a transfer.
#[derive(Clone, Copy)]
pub(crate) struct NodeConditions<'a> {
    pub is_disk_full: bool,
    pub slow_nodes: &'a SlowNodes,
    /// The order in which placement wants the replicas to take over.
    pub succession: &'a [ReplicaId],
}

#[derive(Default)]
pub(crate) struct LeaderTransfer {
    /// This replica declines to lead until then.
    declines_until: Instant,
    /// It declines because it was asked to, and not because its disk has stalled.
    has_resigned: bool,
    /// It declines for good, because its node's disk is damaged.
    is_disk_damaged: bool,
    /// The owner asks that a leader which is well does not hand over yet.
    is_postponed: bool,
    /// Whether clients have snapshots pinned at this leader.
    has_pins: bool,
    /// Whether this node is to stay in the cluster, so that nobody waits for its replica to go.
    node_stays: bool,
    /// When the transfer to the preferred replica, or this leader's removal, first waited for them.
    awaits_pins_since: Option<Instant>,

    /// The replica that placement wants as the leader.
    preferred: Option<ReplicaId>,
    /// The number of recent attempts to transfer to the preferred replica.
    attempts: u32,
    /// The target and the time of the last attempt to transfer to any replica.
    last_attempt: Option<(ReplicaId, Instant)>,
    /// How long that attempt's last entry took to reach any follower and be answered, up to an election timeout.
    round_trip: Duration,
    /// The end of the log when this leader last gave an attempt up.
    abandoned_at: Option<u64>,

    /// The follower that is warming up to lead, and since when. Only a leader has one.
    chosen: Option<(ReplicaId, Instant)>,
    /// Whether that follower's time for warming up has run out.
    is_due: bool,
}

impl LeaderTransfer {
    pub fn prefer(&mut self, preferred: Option<ReplicaId>) {
        if preferred != self.preferred {
            self.preferred = preferred;
            self.attempts = 0;
            self.awaits_pins_since = None;
        }
    }

    /// Declines to lead for a while, at the owner's request.
    pub fn resign(&mut self, ctx: &Context) {
        self.declines_until = ctx.age + ctx.tuning.decline_timeout;
        self.has_resigned = true;
    }

    /// Declines to lead for a while, because the disk has stalled.
    pub fn note_disk_stall(&mut self, ctx: &Context) {
        self.declines_until = ctx.age + ctx.tuning.decline_timeout;
        self.has_resigned = false;
    }

    pub fn note_disk_damage(&mut self) {
        self.is_disk_damaged = true;
    }

    pub fn postpone(&mut self, is_postponed: bool) {
        self.is_postponed = is_postponed;
    }

    pub fn set_node_stays(&mut self, stays: bool) {
        self.node_stays = stays;
    }

    /// Returns whether a transferee that has been chosen must be reconsidered.
    pub fn note_pins(&mut self, has_pins: bool) -> bool {
        let had_pins = std::mem::replace(&mut self.has_pins, has_pins);
        has_pins && !had_pins && self.chosen.is_some()
    }

    pub fn declines_to_lead(&self, ctx: &Context) -> bool {
        self.is_disk_damaged || ctx.age < self.declines_until
    }

    pub fn transferee(&self) -> Option<ReplicaId> {
        self.chosen.map(|(transferee, _)| transferee)
    }

    pub fn is_due(&self) -> bool {
        self.chosen.is_some() && self.is_due
    }

    /// Whether this leader seems to have been deposed by a transferee that it had given up on, and that
    /// cannot win without the entries that have been logged since.
    pub fn is_deposed_in_vain(&self, ctx: &Context, term: u64) -> bool {
        self.abandoned_at.is_some_and(|index| index < ctx.last_index())
            && ctx.raft.term > term
            && ctx.raft.vote.is_none()
            && ctx.leader().is_none()
    }

    /// Forgets the transferee, because the leadership has ended.
    pub fn cancel(&mut self) {
        self.abandoned_at = None;
        self.awaits_pins_since = None;
        self.chosen = None;
        self.is_due = false;
    }

    /// Reconsiders the transferee, and returns whether the transfer must [start](Self::start) now.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        leadership: &Leadership,
        node: NodeConditions,
    ) -> bool {
        // Proposals wait during a transfer, so a transfer that is not working must not go on.
        let since_attempt = self.last_attempt.map_or(Duration::MAX, |(_, at)| ctx.age - at);
        // mutant: late_leader_stays_patient
        if ctx.raft.transferee.is_some()
            && leadership.followers(ctx).all(|(_, it)| it.matched < ctx.last_index())
        {
            self.round_trip = since_attempt.min(ctx.min_election_timeout());
        }
        if ctx.raft.transferee.is_some() && since_attempt > self.patience(ctx) {
            coverage::reached("replication: leader transfer given up");
            ctx.raft.transferee = None;
            self.abandoned_at = Some(ctx.last_index());
        } else if since_attempt > ctx.tuning.decline_timeout.max(ctx.min_election_timeout()) {
            self.abandoned_at = None;
        }

        // The warm-up starts again whenever the choice changes.
        let transferee = self.choose(ctx, leadership, node, since_attempt);
        if transferee != self.transferee() {
            self.chosen = transferee.map(|transferee| (transferee, ctx.age));
        }

        // After a warm-up, the owner has until the next poll to start the transfer itself.
        let timeout = self.warm_up_timeout(ctx, node);
        let is_due = self.chosen.is_some_and(|(_, since)| Some(ctx.age - since) >= timeout);
        let was_due = std::mem::replace(&mut self.is_due, is_due);
        is_due && (was_due || timeout.is_none())
    }

    /// Records an attempt, and returns the transferee that Raft must be told of.
    pub fn start(&mut self, ctx: &mut Context, node: NodeConditions) -> Option<ReplicaId> {
        let (transferee, _) = self.chosen.take()?;
        coverage::reached("replication: lead handed over");
        let reason = self.reason(ctx, node);
        ctx.log_event(Event::LeaderTransfer { group: ctx.group, to: transferee.node(), reason });
        let is_preferred = Some(transferee) == self.preferred;
        self.attempts = (self.attempts + u32::from(is_preferred)).min(MAX_DOUBLINGS);
        self.last_attempt = Some((transferee, ctx.age));
        self.round_trip = Duration::ZERO;
        Some(transferee)
    }

    /// How long an attempt may take. It needs a round trip for the last entry and one for the invitation,
    /// and those are longest at the weak leader that most needs to hand over.
    fn patience(&self, ctx: &Context) -> Duration {
        2 * (ctx.heartbeat_interval() + self.round_trip)
    }

    /// How long the transferee may take to warm up, or `None` if this leader is too unwell to wait.
    fn warm_up_timeout(&self, ctx: &Context, node: NodeConditions) -> Option<Duration> {
        match (self.declines_to_lead(ctx), self.has_resigned) {
            _ if node.is_disk_full || node.slow_nodes.hosts(ctx.replica) => None,
            (true, false) => None,
            (true, true) => Some(ctx.tuning.warm_up / 10),
            (false, _) => Some(ctx.tuning.warm_up),
        }
    }

    /// Why this leader would give up its leadership now.
    fn reason(&self, ctx: &Context, node: NodeConditions) -> TransferReason {
        if !ctx.membership.voters.contains(&ctx.replica) {
            TransferReason::ReplicaLeaving
        } else if node.is_disk_full {
            TransferReason::DiskFull
        } else if self.is_disk_damaged {
            TransferReason::DiskDamaged
        } else if self.declines_to_lead(ctx) && self.has_resigned {
            TransferReason::ShuttingDown
        } else if self.declines_to_lead(ctx) {
            TransferReason::DiskStalled
            // mutant: slow_leader_hands_over
        } else if node.slow_nodes.hosts(ctx.replica) {
            TransferReason::NodeSlow
        } else {
            TransferReason::Preferred
        }
    }

    fn choose(
        &mut self,
        ctx: &Context,
        leadership: &Leadership,
        node: NodeConditions,
        since_attempt: Duration,
    ) -> Option<ReplicaId> {
        // Half the time or more goes to serving, whatever the transferees do.
        if since_attempt <= 2 * self.patience(ctx) + ctx.heartbeat_interval()
            || ctx.raft.has_pending_change() && !self.declines_to_lead(ctx)
        {
            return None;
        }
        if self.is_postponed && !self.is_unwell(ctx, node) {
            return None;
        }
        let mut eligible = leadership.followers(ctx).map(|(peer, _)| peer).filter(|peer| {
            peer.caught_up && peer.health == Health::Fit && ctx.membership.voters.contains(&peer.id)
        });
        if self.reason(ctx, node) != TransferReason::Preferred {
            return self.choose_best(ctx, eligible, node);
        }
        let preferred = self.preferred.filter(|&replica| !node.slow_nodes.hosts(replica))?;
        let peer = eligible.find(|peer| peer.id == preferred)?;
        (self.is_time_to_return(ctx, peer, since_attempt) && !self.awaits_pins(ctx))
            .then_some(preferred)
    }

    fn is_unwell(&self, ctx: &Context, node: NodeConditions) -> bool {
        self.declines_to_lead(ctx) || node.is_disk_full || node.slow_nodes.hosts(ctx.replica)
    }

    /// Whether this leader should stay a voter for now, for the sake of its pins. A move that relieves
    /// its node, or a group that has a voter in trouble, does not wait.
    pub fn puts_off_removal(
        &mut self,
        ctx: &Context,
        leadership: &Leadership,
        node: NodeConditions,
    ) -> bool {
        let is_sound = |peer: &Peer| peer.is_responsive && peer.health == Health::Fit;
        let mut others = ctx.membership.voters.iter().filter(|&&id| id != ctx.replica);
        self.node_stays
            && !self.is_unwell(ctx, node)
            && others.all(|&id| leadership.peer(id).is_some_and(is_sound))
            && self.awaits_pins(ctx)
    }

    /// The wait is counted from the first pin, so that a chain of them cannot prevent balance.
    fn awaits_pins(&mut self, ctx: &Context) -> bool {
        self.has_pins && ctx.age - *self.awaits_pins_since.get_or_insert(ctx.age) < PIN_PATIENCE
    }

    /// The best eligible follower, but not the one that was tried last if there is another.
    fn choose_best<'a>(
        &self,
        ctx: &Context,
        eligible: impl Iterator<Item = &'a Peer>,
        NodeConditions { slow_nodes, succession, .. }: NodeConditions,
    ) -> Option<ReplicaId> {
        let tried = self.last_attempt.map(|(transferee, _)| transferee);
        // Ties fall differently in each group, so that a node's leaderships are shared out.
        let tie_breaker =
            |id: ReplicaId| fastrand::Rng::with_seed(id.0 ^ u64::from(ctx.group.0)).u64(..);
        eligible.map(|peer| peer.id).max_by_key(|&id| {
            let place = succession.iter().position(|&it| it == id).map(Reverse);
            let preference = (Some(id) == self.preferred, place, tie_breaker(id));
            (!slow_nodes.hosts(id), Some(id) != tried, preference)
        })
    }

    /// Whether to try the preferred replica. Attempts back off if the leadership keeps coming back.
    fn is_time_to_return(
        &mut self,
        ctx: &Context,
        preferred: &Peer,
        since_attempt: Duration,
    ) -> bool {
        let settle = ctx.tuning.return_delay;
        if since_attempt > settle * (2 << MAX_DOUBLINGS) {
            self.attempts = 0;
        }
        // Each transfer is a short pause, so a node's groups return in turn.
        let turn = settle * (u32::from(ctx.group.0) % RETURN_TURNS) / TURNS_PER_SETTLE;
        ctx.age - preferred.unfit_at >= settle + turn
            && since_attempt >= settle * (1 << self.attempts)
    }
}
