//! What a [`Group`] does while it leads: proposals, ReadIndex rounds, heartbeats and membership
//! changes.

use std::time::Duration;

use bytes::Bytes;
use tallyport_model::{
    Instant, NodeId, ReplicaId, coverage,
    disk::{EntryKind, Position},
    protocol::LeaderAck,
    records::BodyRef,
    replication::{Body, Health, Message},
};

use super::Group;
use crate::{
    api::Outlet,
    leader::{Leadership, flow_control, peer::Peer},
    leader_transfer::NodeConditions,
    raft::Role,
};

impl Group {
    /// Follows Raft into and out of leadership, and passes on what it has committed.
    #[inline]
    pub(super) fn observe_raft(&mut self) {
        let term = (self.ctx.raft.role == Role::Leader).then_some(self.ctx.raft.term);
        if self.leadership.as_ref().map(Leadership::term) != term {
            self.change_leadership(term);
        } else if let Some(leadership) = &mut self.leadership {
            leadership.proposals.report_committed(&mut self.ctx);
        }
    }

    #[cold]
    fn change_leadership(&mut self, term: Option<u64>) {
        if let Some(ended) = self.leadership.take() {
            if self.transfer.is_deposed_in_vain(&self.ctx, ended.term()) {
                coverage::reached("replication: a transferee campaigns too late");
                self.election_timer.campaign_at_once();
            }
            self.transfer.cancel();
            ended.end(&mut self.ctx);
        }
        self.leadership = term.map(|_| Leadership::begin(&mut self.ctx));
    }

    fn ready_leadership(&self) -> Option<&Leadership> {
        self.leadership.as_ref().filter(|leadership| leadership.is_ready())
    }

    fn leads_in(&self, term: u64) -> bool {
        self.leadership.is_some() && term == self.ctx.raft.term
    }

    /// Whether this replica leads, and has room for another proposal.
    #[inline]
    pub fn can_propose(&self) -> bool {
        self.ready_leadership().is_some_and(|leadership| {
            leadership.proposals.in_flight() < self.ctx.tuning.proposals_in_flight as u64
                && self.ctx.raft.transferee.is_none()
                && self.is_keeping_up()
        })
    }

    /// How many of this leader's proposals are uncommitted.
    #[inline]
    pub fn proposals_in_flight(&self) -> u64 {
        self.leadership.as_ref().map_or(0, |leadership| leadership.proposals.in_flight())
    }

    /// Appends one [`Changes`](tallyport_model::rows::Changes) to the log.
    ///
    /// # Panics
    /// Unless [`can_propose`](Group::can_propose).
    pub fn propose(&mut self, changes: Bytes, out: &mut impl Outlet) {
        assert!(self.can_propose());
        let index = self.replicate(changes, out);
        self.leadership.as_mut().expect("only a leader can propose").proposals.push(index);
        self.write_entries(out);
        self.flush();
    }

    /// How many of this leader's proposals each voter surely has on its disk, and how many it may have
    /// been sent. A voter that stops answering is sent no more than a window of appends.
    #[inline]
    pub fn reach_of_voters(&self) -> impl Iterator<Item = (u64, u64)> {
        let (raft, window) = (&self.ctx.raft, self.ctx.tuning.appends_in_flight as u64);
        let mut voters = raft.followers().iter().filter(|it| it.votes.stays());
        let mut own = Some((raft.log.persisted, 0));
        std::iter::from_fn(move || {
            let leadership = self.leadership.as_ref()?;
            let (has, next) =
                voters.next().map(|it| (it.matched, it.next_index)).or_else(|| own.take())?;
            let sent = next.max(has + window).saturating_sub(leadership.first_index());
            Some((leadership.proposals.count_through(has), sent))
        })
    }

    /// Whether this replica leads, and has room for another ReadIndex round.
    #[inline]
    pub fn can_confirm(&self) -> bool {
        self.ready_leadership().is_some_and(|leadership| {
            leadership.read_index.in_flight() < self.ctx.tuning.rounds_in_flight
        })
    }

    /// How many of this leader's ReadIndex rounds are open.
    #[inline]
    pub fn rounds_in_flight(&self) -> u64 {
        self.leadership.as_ref().map_or(0, |leadership| leadership.read_index.in_flight())
    }

    /// Starts a ReadIndex round, which proves that this replica still leads.
    ///
    /// # Panics
    /// Unless elected.
    pub fn confirm(&mut self, now: Instant, out: &mut impl Outlet) {
        let leadership = self.leadership.as_mut().filter(|leadership| leadership.is_ready());
        let Leadership { read_index, peers, .. } = leadership.expect("only a leader confirms");
        let count = read_index.begin(&self.ctx, peers, now);
        self.send_read_index_requests(count, out);
    }

    /// Makes this leader wait so much longer before it repeats a round, because the whole cluster is late.
    pub fn set_round_grace(&mut self, grace: Duration) {
        if let Some(leadership) = &mut self.leadership {
            leadership.read_index.grace = grace;
        }
    }

    #[inline]
    pub(super) fn widen_read_index_if_due(&mut self, now: Instant, out: &mut impl Outlet) {
        if let Some(Leadership { read_index, peers, .. }) = &mut self.leadership
            && read_index.widen_if_due(&self.ctx, now)
        {
            let count = peers.len();
            self.send_read_index_requests(count, out);
        }
    }

    /// Asks the first `count` peers about the latest round.
    #[inline(never)]
    fn send_read_index_requests(&mut self, count: usize, out: &mut impl Outlet) {
        let Some(Leadership { read_index, peers, .. }) = &self.leadership else { return };
        for peer in &peers[..count] {
            self.send_round(peer.id, BodyRef::RoundRequest { round: read_index.latest() }, out);
        }
        // This replica may be the only voter, or the voters may now be ones that have answered.
        if let Some(Leadership { read_index, peers, .. }) = &mut self.leadership
            && (count == 0 || read_index.in_flight() > 1 || count == peers.len())
        {
            read_index.report_confirmed(&mut self.ctx, peers);
        }
    }

    pub(super) fn on_read_index_response(&mut self, from: ReplicaId, term: u64, round: u64) {
        let leadership = self.leadership.as_mut().filter(|leadership| leadership.term() == term);
        if let Some(Leadership { read_index, peers, .. }) = leadership {
            read_index.on_response(&mut self.ctx, peers, from, round, self.slow_nodes.hosts(from));
        }
    }

    /// What this replica would answer to a ReadIndex round that began now.
    #[inline]
    pub fn leader_ack(&self) -> Option<LeaderAck> {
        let ctx = &self.ctx;
        let ack = LeaderAck {
            replica: ctx.replica,
            incarnation: self.incarnations.own(),
            term: ctx.raft.term,
        };
        // mutant: incarnation_leader
        // mutant: voucher_silent
        (!self.disk_status.is_silent() && !ctx.is_blank() && ctx.leader().is_some()).then_some(ack)
    }

    /// The ack from the follower on `node` that would prove that no other replica had been elected
    /// when it was given. There is none if the two are no majority, or if it might be long in coming.
    pub fn required_ack(&self, node: NodeId) -> Option<LeaderAck> {
        let leadership = self.ready_leadership()?;
        let is_prompt = |peer: &&Peer| peer.is_responsive && !self.slow_nodes.hosts(peer.id);
        let on_node = leadership.peers.iter().filter(|peer| peer.id.node() == node);
        let (replica, votes) =
            on_node.filter(is_prompt).map(|peer| (peer.id, peer.votes)).next()?;
        let incarnation = self.incarnations.known(replica);
        let ack = LeaderAck { replica, incarnation, term: leadership.term() };
        // mutant: voucher_majority
        self.ctx.raft.needed_votes.are_met_by([votes]).then_some(ack)
    }

    /// Notes that a follower hears us and that we hear it.
    #[inline]
    pub(super) fn note_response(&mut self, message: &Message) {
        let health = match message.body {
            Body::AppendAccepted { .. }
            | Body::AppendRejected { .. }
            | Body::HeartbeatResponse
            | Body::SnapshotFetch { .. } => Some(message.health),
            Body::ReadIndexResponse { .. } => None,
            _ => return,
        };
        if message.term == self.ctx.raft.term {
            self.hear_peer(message.from, health);
        }
    }

    /// Does that for an answer of this term, and says whether it is a follower's to its leader.
    #[inline]
    pub(super) fn hear_peer(&mut self, from: ReplicaId, health: Option<Health>) -> bool {
        let peer = self.leadership.as_mut().and_then(|leadership| leadership.peer_mut(from));
        peer.map(|peer| peer.note_response(health, self.ctx.age)).is_some()
    }

    /// Whether an answer is about an entry that this log could have sent.
    #[inline]
    fn could_have_sent(&self, term: u64, index: u64) -> bool {
        term > self.ctx.raft.term || index <= self.ctx.last_index()
    }

    #[inline]
    pub(super) fn on_accepted(&mut self, from: ReplicaId, term: u64, index: u64) {
        if self.could_have_sent(term, index) {
            // The window opens first, so that Raft can fill it as it takes the answer.
            if self.leads_in(term) {
                self.release_window(from, index);
            }
            self.ctx.raft.on_accepted(from, term, index);
            self.observe_raft();
        }
    }

    pub(super) fn on_rejected(&mut self, from: ReplicaId, term: u64, index: u64, hint: Position) {
        if self.could_have_sent(term, index) {
            self.ctx.raft.on_rejected(from, term, index, hint);
            self.observe_raft();
            // After a rejection that was believed, nothing that was sent before it will be accepted.
            if self.leads_in(term) && flow_control::is_probing(&self.ctx, from) {
                self.release_window(from, u64::MAX);
            }
        }
    }

    #[inline]
    fn release_window(&mut self, follower: ReplicaId, index: u64) {
        if let Some(peer) =
            self.leadership.as_mut().and_then(|leadership| leadership.peer_mut(follower))
        {
            peer.window.release(&mut self.ctx, follower, index);
        }
    }

    pub(super) fn tick_leadership(&mut self, now: Instant) {
        let Some(leadership) = &mut self.leadership else { return };
        self.retention.update(&self.ctx, leadership);
        // Going by the clock makes all of a node's groups send heartbeats together, and so share
        // packets.
        let tick = now.0 / self.ctx.tuning.tick.as_nanos() as u64;
        let heartbeat = tick / self.ctx.tuning.heartbeat_ticks as u64;
        if std::mem::replace(&mut self.last_heartbeat, heartbeat) != heartbeat {
            for (follower, commit) in leadership.on_heartbeat_interval(&self.ctx) {
                let (commit, needed_after) =
                    (self.ctx.position(commit), self.retention.needed_after());
                self.send(follower, Body::Heartbeat { commit, needed_after });
            }
            self.update_snapshots();
        }
        self.move_toward_target();
        self.transfer_if_due();
    }

    /// Says which voters the group should have, and which of them should lead. It takes effect
    /// while this replica leads, and is not kept across a restart.
    pub fn set_target(&mut self, voters: &[ReplicaId], preferred: Option<ReplicaId>) {
        self.target.set_voters(voters);
        self.transfer.prefer(preferred);
    }

    /// Says which generation the target is of. A leader adopts a later one than its group has, and
    /// ignores an earlier one.
    pub fn set_target_generation(&mut self, generation: u16) {
        self.target.set_generation(generation);
    }

    /// While this is set, the target's new replicas are filled as learners, and the voters stay.
    pub fn defer_promotion(&mut self, defers: bool) {
        self.target.defer_promotion(defers);
    }

    fn move_toward_target(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let Some(step) = self.target.next_step(&self.ctx, leadership) else { return };
        let node = NodeConditions {
            is_disk_full: self.disk_space.is_full,
            slow_nodes: &self.slow_nodes,
            succession: &self.election_timer.succession,
        };
        if step.demotes(self.ctx.replica)
            && self.transfer.puts_off_removal(&self.ctx, leadership, node)
        {
            return;
        }
        self.ctx.raft.last_change = self.ctx.raft.propose(EntryKind::Membership, step.to_body());
    }
}
