//! How a [`Group`] screens each message from a peer, and routes it to Raft or to one of its parts.

use tallyport_model::{
    NodeId, ReplicaId, coverage,
    disk::{Entry, Position},
    replication::{Body, Health, Message},
};

use super::Group;
use crate::{disk_verification, divergence, raft::Ballot, wire, write::WriteId};

impl Group {
    /// Takes any message that came from the node `sender`.
    #[inline(never)]
    pub fn receive(&mut self, sender: NodeId, message: Message) {
        // Drop what is misaddressed, malformed or from an earlier incarnation.
        let is_ours = message.to == self.ctx.replica && message.from != self.ctx.replica;
        if !is_ours || message.from.node() != sender || !wire::is_well_formed(&message) {
            return coverage::reached("replication: message fenced off");
        }
        if self.disk_status.is_stopped() {
            return;
        }
        // A witness says who votes only if it has applied all that is committed.
        // mutant: put_off_ends_at_any_message
        if std::mem::take(&mut self.has_put_off) {
            self.apply();
        }
        // A round changes nothing that a turn would act on, unless it brings news of an incarnation.
        self.wants_turn |= message.known.is_some()
            || message.incarnation > self.incarnations.known(message.from)
            || self.disk_status.is_silent()
            || !matches!(
                message.body,
                Body::ReadIndexRequest { .. } | Body::ReadIndexResponse { .. }
            );
        if !self.check_incarnations(&message) {
            return;
        }

        self.note_response(&message);
        let Message { from, term, health, body, .. } = message;
        self.commit_source.note(term, &body);
        self.retention.note_message(&self.ctx, term, &body);
        match body {
            // A leader may prove our disk wrong.
            _ if divergence::is_contradicted(&self.ctx, term, &body) => {
                if self.commit_source.binds(term) {
                    self.diverge();
                }
            }
            _ if self.disk_status.is_silent() => self.receive_other(from, term, health, body),

            // Entries and rounds that the short path has left.
            Body::Append { previous, entries, commit, .. }
                if self.takes_entries(health, entries.iter().map(|it| it.body.len()).sum()) =>
            {
                self.step_append(from, term, previous, entries, commit);
                self.snapshot_pacing.note_append(&self.ctx, commit);
            }
            Body::AppendAccepted { index } => self.on_accepted(from, term, index),
            Body::ReadIndexRequest { round }
                if term >= self.ctx.raft.term && !self.ctx.is_blank() =>
            {
                let response = self.message(from, term, Body::ReadIndexResponse { round });
                self.writer.post_after(&mut self.ctx, WriteId::default(), response);
            }
            Body::ReadIndexResponse { round } => self.on_read_index_response(from, term, round),
            _ => self.receive_other(from, term, health, body),
        }
    }

    #[inline(never)]
    fn receive_other(&mut self, from: ReplicaId, term: u64, health: Health, body: Body) {
        match body {
            // Recovery goes on even while this replica is silent.
            Body::RecoveryRequest { nonce, claim } => self.on_recovery_request(from, nonce, claim),
            Body::RecoveryResponse { nonce, state } => {
                self.on_recovery_response(from, term, health, nonce, state)
            }
            Body::Superseded => {}
            Body::Announce { nonce } => self.send_once_recorded(from, Body::Announced { nonce }),
            Body::Announced { nonce } => self.incarnations.note_announced(from, nonce),

            // A leader may prove our disk old. A silent replica goes no further.
Body::Heartbeat { commit, .. }
                // mutant: old_heartbeat
                if disk_verification::has_forgotten(&self.ctx, term, commit) =>
            {
                self.stop_as_old()
            }
            _ if self.disk_status.is_silent() => self.note_witness(from),

            // Log replication, when all is not well or there is nothing to send.
            Body::Append { commit, .. } => {
                self.decline_entries(from, term);
                self.snapshot_pacing.note_append(&self.ctx, commit);
            }
            Body::Heartbeat { commit, .. } => {
                let is_known = commit.term > 0 && self.ctx.position(commit.index) == commit;
                self.step_heartbeat(from, term, if is_known { commit.index } else { 0 });
            }
            Body::AppendRejected { index, hint } => self.on_rejected(from, term, index, hint),
            Body::HeartbeatResponse => {
                self.ctx.raft.on_heartbeat_response(from, term);
                self.observe_raft();
            }
            Body::AppendAccepted { .. } | Body::ReadIndexRequest { .. } | Body::ReadIndexResponse { .. } => {}

// Elections. A rival's new term would depose a transferee just as it wins.
            Body::RequestVote { pre_vote: true, .. }
                if self.election_timer.awaits_transferee(&self.ctx) => {}
            Body::RequestVote { pre_vote, invited, last, commit }
                if self.disk_status.may_support(&self.ctx, last) =>
            {
                // mutant: slow_leader_deposed
                let overrides_leader = invited || self.slow_nodes.hosts_leader(&self.ctx);
                let ballot = Ballot { candidate: from, term, pre_vote, overrides_leader, last, commit };
                self.ctx.raft.on_vote_request(ballot);
                self.observe_raft();
                if invited && (self.ctx.raft.term, self.ctx.raft.vote) == (term, Some(from)) {
self.election_timer.await_transferee(&self.ctx);
                }
            }
            Body::VoteResponse { pre_vote, granted, commit }
                if self.may_count_vote(pre_vote, granted, term) =>
            {
                // A pre-vote raises nobody's term, so a replica that refuses may stay behind ours for
                // good, and would be ignored. It may be the only one to know that a change of
                // voters has committed, and that its vote is no longer needed.
                let term = if pre_vote { term.max(self.ctx.raft.term) } else { term };
                self.ctx.raft.on_vote_response((from, term), pre_vote, granted, commit);
self.observe_raft();
}
            Body::RequestVote { .. } | Body::VoteResponse { .. } => {}
            Body::TimeoutNow => {
                self.apply();
                if self.may_take_over() {
                    self.ctx.raft.on_timeout_now(term);
self.observe_raft();
                    self.election_timer.await_transferee(&self.ctx);
                }
            }

            // Snapshots.
            Body::SnapshotOffer { applied, log_start, bytes } => {
                self.on_snapshot_offer(from, term, *applied, log_start, bytes)
            }
            Body::SnapshotOutdated { commit } => self.on_snapshot_outdated(from, commit),
            Body::SnapshotFetch { index, after, is_ahead } => self.on_snapshot_fetch(from, index, after, is_ahead),
            Body::SnapshotChunk { index, after, rows, last } => {
                if self.snapshot_receiver.expects(from, index, &after) {
                    self.snapshot_receiver.ingest(&mut self.ctx, rows, last);
                    self.fetch_chunk_if_due();
                }
            }
        }
    }

    #[inline]
    pub(super) fn takes_entries(&self, leader: Health, bytes: usize) -> bool {
        let has_room =
            self.disk_space.has_room_for_entries(leader) && self.memory_limit.has_room_for(bytes);
        has_room && self.applier.has_rows() && self.is_keeping_up()
    }

    fn decline_entries(&mut self, leader: ReplicaId, term: u64) {
        coverage::reached("replication: entries declined");
        // An answer would draw the same entries again at once. The next heartbeat is soon enough.
        self.ctx.raft.hear_leader(leader, term);
        self.observe_raft();
    }

    /// A winner's log must be durable, and a pre-vote counts only for the term that it was asked for.
    fn may_count_vote(&self, pre_vote: bool, granted: bool, term: u64) -> bool {
        !granted
            || self.ctx.log().persisted == self.ctx.last_index()
                && (!pre_vote || term == self.ctx.raft.term + 1)
    }

    #[inline]
    pub(super) fn step_append(
        &mut self,
        leader: ReplicaId,
        term: u64,
        previous: Position,
        entries: Vec<Entry>,
        commit: u64,
    ) {
        self.ctx.raft.on_append(leader, term, previous, entries, commit);
        self.observe_raft();
    }

    pub(super) fn step_heartbeat(&mut self, leader: ReplicaId, term: u64, commit: u64) {
        self.ctx.raft.on_heartbeat(leader, term, commit);
        self.observe_raft();
    }
}
