//! How a [`Group`] gains its leadership and gives it away: campaigns, leader transfers and warm-ups.

use tallyport_model::{Instant, NodeId, ReplicaId, coverage};

use super::Group;
use crate::{api::Followed, leader_transfer::NodeConditions, raft::Role, warm_up::WarmUp};

impl Group {
    /// The process on `node` seems to have ended. If it led, this replica does not wait out the
    /// election timeout. That only moves a timer, so a false alarm costs an election at worst, and
    /// none unless a majority has the same alarm before the leader's next message.
    pub fn note_exit(&mut self, node: NodeId, now: Instant) {
        if self.leadership.is_none() && self.leader().is_some_and(|leader| leader.node() == node) {
            coverage::reached("replication: the leader's process has ended");
            // Ticks that an idle group has put off must not count towards the shorter timer, or
            // this replica would campaign before the others have noticed the exit.
            self.tick_if_due(now);
            self.election_timer.note_leader_exit(&mut self.ctx);
        }
    }

    /// Says in which order the replicas should take over from a leader that stops or hands over, so
    /// that the owner can share out a node's leaderships evenly.
    pub fn set_succession(&mut self, replicas: &[ReplicaId]) {
        self.election_timer.succession = replicas.to_vec();
    }

    /// Says which nodes are slow, perhaps this one among them. It replaces the last list.
    pub fn set_slow_nodes(&mut self, nodes: &[NodeId]) {
        self.slow_nodes.replace(&self.ctx, nodes);
        self.wants_turn = true;
        self.transfer_if_due();
    }

    /// A replica without rows could not serve, however good its log.
    pub(super) fn is_electable(&self) -> bool {
        self.ctx.raft.is_voter() && self.applier.has_rows()
    }

    pub(super) fn may_campaign(&self) -> bool {
        self.may_take_over() && self.writer.is_all_written(&self.ctx)
    }

    /// A transferee does not wait for writes of its commit index, which on a slow disk can follow each
    /// other for longer than the leader waits.
    pub(super) fn may_take_over(&self) -> bool {
        self.is_electable()
            && self.writer.are_entries_written(&self.ctx)
            && self.disk_status.may_support(&self.ctx, self.ctx.last())
    }

    /// Whether this replica is asking for votes, or has won them.
    pub fn is_about_to_lead(&self) -> bool {
        matches!(self.ctx.raft.role, Role::Candidate | Role::Leader)
    }

    pub(super) fn tick_election(&mut self) {
        let (log_wait, engine_wait) = self.disk_waits();
        // A transfer among disks that are all as slow cures nothing, and stops the shard for several writes.
        let log_lag = self.leadership.as_mut().map_or(log_wait, |it| it.log_lag(&self.ctx));
        // Any log lags now and then in a bulk load, and its followers' logs commit for it meanwhile.
        let is_excused = self.ctx.age < self.disk_space.bulk_until
            && self.leadership.as_ref().is_none_or(|it| !it.is_stalled());
        // mutant: bulk_log_may_lag
        if log_lag >= self.ctx.tuning.log_stall_timeout && !is_excused
            || log_wait.max(engine_wait) >= self.ctx.tuning.engine_stall_timeout
        {
            coverage::reached("replication: disk stalled");
            self.transfer.note_disk_stall(&self.ctx);
        }
        if self.leader().is_some() {
            self.election_timer.note_leader();
        }
        match self.ctx.raft.role {
            Role::Leader => {
                self.ctx.raft.check_quorum();
                self.observe_raft();
                // A transferee ignores an invitation while it is still writing or applying entries.
                self.ctx.raft.invite_transferee();
            }
            // The candidate's requests for votes have not even left yet.
            Role::Candidate if !self.writer.is_all_written(&self.ctx) => {}
            _ => self.ctx.raft.election_elapsed += 1,
        }
    }

    #[inline]
    pub(super) fn campaign_if_due(&mut self) {
        if self.leadership.is_none()
            && (self.election_timer.is_due(&self.ctx, self.slow_nodes.hosts(self.ctx.replica))
                || self.slow_nodes.is_time_to_depose(&mut self.ctx))
        {
            self.campaign();
        }
    }

    #[cold]
    fn campaign(&mut self) {
        if self.may_campaign() {
            self.election_timer.restart(&mut self.ctx);
            self.ctx.raft.campaign(false);
            self.observe_raft();
        }
    }

    /// Transfers the leadership if a fit replica can take it, and declines to lead for a while.
    pub fn resign(&mut self) {
        self.transfer.resign(&self.ctx);
        self.wants_turn = true;
        self.transfer_if_due();
    }

    /// Says that the disk has stalled in some way that this group cannot see. It declines to lead for a while.
    pub fn note_disk_stall(&mut self) {
        self.transfer.note_disk_stall(&self.ctx);
    }

    /// Says that the disk is taking a bulk load. For a while its log may then lag as long as its engine may.
    pub fn note_bulk_load(&mut self) {
        self.disk_space.bulk_until = self.ctx.age + self.ctx.tuning.engine_stall_timeout;
    }

    /// Says that the node's disk is damaged somewhere, so that this replica leads only if no other
    /// can. A leader reads rows, and all of them for a snapshot. That could meet the damage and stop a
    /// replica whose vote is still needed.
    pub fn note_disk_damage(&mut self) {
        self.transfer.note_disk_damage();
    }

    /// Puts off a transfer that only placement wants. A leader that resigns or is unwell still hands over.
    #[inline]
    pub fn postpone_transfer(&mut self, is_postponed: bool) {
        self.transfer.postpone(is_postponed);
    }

    /// Says whether clients have snapshots pinned here. A transfer that is only for balance waits for
    /// them, for a limited time.
    #[inline]
    pub fn note_pins(&mut self, has_pins: bool) {
        if self.transfer.note_pins(has_pins) {
            self.transfer_if_due();
        }
    }

    /// Says whether this node is to stay in the cluster. If so, a move of its leader's own replica waits
    /// for pins too.
    pub fn set_node_stays(&mut self, stays: bool) {
        self.transfer.set_node_stays(stays);
    }

    pub(super) fn transfer_if_due(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let node = NodeConditions {
            is_disk_full: self.disk_space.is_full,
            slow_nodes: &self.slow_nodes,
            succession: &self.election_timer.succession,
        };
        if self.transfer.poll(&mut self.ctx, leadership, node) {
            self.start_leader_transfer();
        }
    }

    /// The replica that will be given the leadership, when the owner says so or has taken too long.
    #[inline]
    pub fn transferee(&self) -> Option<ReplicaId> {
        self.transfer.transferee()
    }

    /// Whether the owner has only until the next tick to propose a last entry and start the transfer.
    pub fn is_transfer_due(&self) -> bool {
        self.transfer.is_due()
    }

    /// Starts the leader transfer, if a transferee has been chosen.
    pub fn start_leader_transfer(&mut self) {
        let node = NodeConditions {
            is_disk_full: self.disk_space.is_full,
            slow_nodes: &self.slow_nodes,
            succession: &self.election_timer.succession,
        };
        if let Some(transferee) = self.transfer.start(&mut self.ctx, node) {
            self.wants_turn = true;
            self.ctx.raft.transfer_to(transferee);
        }
    }

    /// Whether a leader transfer has started. No proposal is taken meanwhile.
    #[inline]
    pub fn is_transferring_leadership(&self) -> bool {
        self.ctx.raft.transferee.is_some()
    }

    /// Begins a warm-up, unless there are no rows. Once the effects so far have been carried out,
    /// a view of the engine holds exactly the entries before those that will be followed.
    pub fn warm_up(&mut self) -> bool {
        self.applier.checkpoint(&mut self.ctx);
        self.applier.warm_up = self.applier.has_rows().then(WarmUp::default);
        self.is_warming_up()
    }

    /// Whether a warm-up is under way. An election or a snapshot ends it.
    pub fn is_warming_up(&self) -> bool {
        self.applier.warm_up.is_some()
    }

    /// Abandons the warm-up, and drops the entries that the owner has not taken.
    pub fn end_warm_up(&mut self) {
        self.applier.warm_up = None;
    }

    /// The entries committed since the last call. From the first call on, an election is reported
    /// as [`Effect::ElectedAfterWarmUp`](crate::Effect::ElectedAfterWarmUp).
    pub fn follow(&mut self) -> Vec<Followed> {
        self.applier.warm_up.as_mut().map(WarmUp::take).unwrap_or_default()
    }
}
