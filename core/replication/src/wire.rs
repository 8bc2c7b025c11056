//! Checking what peers send, and translating between our messages and those of raft-rs.
//!
//! raft-rs trusts its input and panics on nonsense, so nothing reaches it that was meant for
//! another replica or that no correct peer could have sent.

use raft::{
    Raft, RaftState, StateRole,
    eraftpb::{self, HardState, MessageType as Type},
};
use tallyport_model::{
    NodeId, ReplicaId,
    disk::{Entry, Membership, Position},
    probe,
    replication::{Body, Health, Message},
};

use crate::{
    Group, Tuning,
    log::{self, Log},
    membership,
    recovery::Verification,
};

/// No real term or index gets this far, and arithmetic below it cannot overflow.
const MAX_NUMBER: u64 = 1 << 60;

fn is_well_formed(message: &Message) -> bool {
    let is_entry =
        |at: Position| (1..=message.term).contains(&at.term) && (1..MAX_NUMBER).contains(&at.index);
    let has_term = match message.body {
        // raft-rs takes a message without a term for a command from its own application.
        Body::RecoveryRequest { .. }
        | Body::RecoveryResponse { .. }
        | Body::Superseded
        | Body::Announce { .. }
        | Body::Announced { .. } => true,
        _ => message.term > 0,
    };
    let is_sensible = match &message.body {
        Body::Append { previous, entries, .. } => {
            let follow = |before: Position, &Entry { position, .. }: &Entry| {
                let follows = position.index == before.index + 1 && position.term >= before.term;
                (follows && is_entry(position)).then_some(position)
            };
            is_entry(*previous) && entries.iter().try_fold(*previous, follow).is_some()
        }
        Body::Outdated { commit } => is_entry(*commit),
        Body::Rejected { index, hint } => hint.index <= *index,
        Body::Offer { applied, log_start, .. } => {
            is_entry(applied.position)
                && is_entry(*log_start)
                && membership::is_well_formed(&applied.membership)
        }
        _ => true,
    };
    has_term && is_sensible && message.term < MAX_NUMBER && message.from.0 != raft::INVALID_ID
}

impl Group {
    /// Takes a message that came from the node `sender`.
    pub fn receive(&mut self, sender: NodeId, message: Message) {
        let is_ours = message.to == self.replica && message.from != self.replica;
        if !is_ours || message.from.node() != sender || !is_well_formed(&message) {
            return probe::reached("replication: message fenced off");
        }
        if self.is_stopped() {
            // A replica that has rebooted waits for every other's answer, even an old disk's.
            if let (Verification::Old, Body::RecoveryRequest { nonce, claim }) =
                (&self.verification, message.body)
            {
                self.answer_recovery(message.from, nonce, claim);
            }
            return;
        }
        self.wants_turn = true;
        if !self.check_incarnations(&message) {
            return;
        }
        self.note_answer(&message);
        let Message { from, term, health, body, .. } = message;
        self.note_commit_source(term, &body);
        match body {
            Body::RecoveryRequest { nonce, claim } => self.answer_recovery(from, nonce, claim),
            Body::RecoveryResponse { nonce, state } => {
                self.hear_witness(from, term, health, nonce, state)
            }
            Body::Superseded => {}
            Body::Announce { nonce } => self.send_once_recorded(from, Body::Announced { nonce }),
            Body::Announced { nonce } => self.incarnations.note_announced(from, nonce),
            _ if self.is_contradicted(term, &body) => {
                if term >= self.commit_heard_in {
                    self.diverge();
                }
            }
            Body::Heartbeat { commit } if self.has_forgotten(term, commit) => self.condemn_disk(),
            _ if self.is_silent() => self.note_witness(from),

            Body::Append { previous, entries, commit } if self.takes_entries(health, &entries) => {
                self.step_append(from, term, previous, entries, commit);
            }
            Body::Append { .. } => self.decline_entries(from, term),
            Body::Heartbeat { commit } => {
                let is_known = commit.term > 0 && self.position(commit.index) == commit;
                self.step_heartbeat(from, term, if is_known { commit.index } else { 0 });
            }
            Body::Accepted { index } => self.step_reply(from, term, index, None),
            Body::Rejected { index, hint } => self.step_reply(from, term, index, Some(hint)),
            Body::Alive => self.heartbeat_answered(from, term),

            Body::Canvass { trial, invited, last, commit } if self.may_support(last) => {
                let kind = if trial { Type::MsgRequestPreVote } else { Type::MsgRequestVote };
                let mut request = addressed(kind, from, term);
                (request.log_term, request.index) = (last.term, last.index);
                (request.commit_term, request.commit) = (commit.term, commit.index);
                // This makes raft-rs consider the request although its leader is alive.
                if invited || self.has_slow_leader() {
                    request.context = raft::CAMPAIGN_TRANSFER.into();
                }
                self.step(request);
            }
            Body::Vote { trial, granted, commit } if self.may_count_vote(trial, granted, term) => {
                let kind = match trial {
                    true => Type::MsgRequestPreVoteResponse,
                    false => Type::MsgRequestVoteResponse,
                };
                let mut vote = addressed(kind, from, term);
                vote.reject = !granted;
                (vote.commit_term, vote.commit) = (commit.term, commit.index);
                self.step(vote);
            }
            Body::Canvass { .. } | Body::Vote { .. } => {}
            Body::TakeOver => {
                self.apply();
                if self.may_campaign() {
                    self.step(addressed(Type::MsgTimeoutNow, from, term));
                }
            }

            Body::Confirm { round } if term >= self.raft.term && !self.is_blank() => {
                self.post(self.message(from, term, Body::Confirmed { round }));
            }
            Body::Confirm { .. } => {}
            Body::Confirmed { round } => self.round_answered(from, term, round),

            Body::Offer { applied, log_start, bytes } => {
                self.offered(from, term, *applied, log_start, bytes)
            }
            Body::Outdated { commit } => self.offer_outdated(from, commit),
            Body::Pull { index, after } => self.pulled(from, index, after),
            Body::Chunk { index, after, rows, last } => self.chunk(from, index, after, rows, last),
        }
    }

    fn takes_entries(&self, leader: Health, entries: &[Entry]) -> bool {
        let bytes = entries.iter().map(|entry| entry.body.len()).sum();
        let has_room = self.has_space_for_entries(leader) && self.has_memory_for(bytes);
        has_room && self.applier.applied.is_some() && self.is_keeping_up()
    }

    fn decline_entries(&mut self, leader: ReplicaId, term: u64) {
        probe::reached("replication: entries declined");
        self.step_heartbeat(leader, term, 0);
        // An answer would draw the same entries again at once. The next heartbeat is soon enough.
        self.raft.msgs.pop_if(|answer| answer.msg_type == Type::MsgHeartbeatResponse);
    }

    /// A winner's log must be durable, and a pre-vote counts only for the term that it was asked for.
    fn may_count_vote(&self, trial: bool, granted: bool, term: u64) -> bool {
        let raft_log = &self.raft.raft_log;
        !granted
            || raft_log.persisted == raft_log.last_index() && (!trial || term == self.raft.term + 1)
    }

    pub(crate) fn step(&mut self, message: eraftpb::Message) {
        // Only proposals can be refused, and they do not come this way.
        let _ = self.raft.step(message);
        self.observe_raft();
    }

    pub(crate) fn step_append(
        &mut self,
        leader: ReplicaId,
        term: u64,
        previous: Position,
        entries: Vec<Entry>,
        commit: u64,
    ) {
        let mut append = addressed(Type::MsgAppend, leader, term);
        (append.log_term, append.index, append.commit) = (previous.term, previous.index, commit);
        append.entries = entries.into_iter().map(log::to_raft).collect();
        self.step(append);
    }

    pub(crate) fn step_heartbeat(&mut self, leader: ReplicaId, term: u64, commit: u64) {
        self.step(eraftpb::Message { commit, ..addressed(Type::MsgHeartbeat, leader, term) });
    }

    fn step_reply(&mut self, from: ReplicaId, term: u64, index: u64, hint: Option<Position>) {
        if term <= self.raft.term && index > self.raft.raft_log.last_index() {
            return;
        }
        let mut reply = addressed(Type::MsgAppendResponse, from, term);
        reply.index = index;
        if let Some(hint) = hint {
            (reply.reject, reply.log_term, reply.reject_hint) = (true, hint.term, hint.index);
        }
        let is_current = self.lead.is_some() && term == self.raft.term;
        if is_current && hint.is_none() {
            self.release_appends(from, index);
        }
        self.step(reply);
        match (is_current, hint) {
            (true, None) => self.end_empty_probe(from, index),
            (true, Some(_)) => self.release_appends_if_probing(from),
            (false, _) => {}
        }
        // After a late rejection raft-rs 0.7 can probe below what it knows to match, for ever.
        if self.raft.state == StateRole::Leader
            && let Some(progress) = self.raft.mut_prs().get_mut(from.0)
        {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }
}

pub(crate) fn addressed(msg_type: Type, from: ReplicaId, term: u64) -> eraftpb::Message {
    eraftpb::Message { msg_type, from: from.0, term, ..Default::default() }
}

/// The receiver, term and body of a message that raft-rs wants sent.
pub(crate) fn from_raft(message: eraftpb::Message) -> Option<(ReplicaId, u64, Body)> {
    let at = Position { term: message.log_term, index: message.index };
    let commit = Position { term: message.commit_term, index: message.commit };
    let body = match message.msg_type {
        Type::MsgAppend => {
            let entries = message.entries.into_iter().map(log::from_raft).collect();
            Body::Append { previous: at, entries, commit: commit.index }
        }
        Type::MsgAppendResponse if message.reject => {
            Body::Rejected { index: at.index, hint: Position { index: message.reject_hint, ..at } }
        }
        Type::MsgAppendResponse => Body::Accepted { index: at.index },
        Type::MsgHeartbeatResponse => Body::Alive,
        kind @ (Type::MsgRequestPreVote | Type::MsgRequestVote) => {
            let invited = message.context == raft::CAMPAIGN_TRANSFER;
            Body::Canvass { trial: kind == Type::MsgRequestPreVote, invited, last: at, commit }
        }
        kind @ (Type::MsgRequestPreVoteResponse | Type::MsgRequestVoteResponse) => {
            let trial = kind == Type::MsgRequestPreVoteResponse;
            Body::Vote { trial, granted: !message.reject, commit }
        }
        Type::MsgTimeoutNow => Body::TakeOver,
        // Heartbeats: `lead` sends its own, only where no other traffic has served.
        _ => return None,
    };
    Some((ReplicaId(message.to), message.term, body))
}

pub(crate) fn start_raft(
    replica: ReplicaId,
    mut log: Log,
    mut hard_state: HardState,
    membership: &Membership,
    applied: Option<Position>,
    tuning: &Tuning,
) -> Raft<Log> {
    let applied = applied.unwrap_or(log.start()).index;
    hard_state.commit = hard_state.commit.clamp(applied, log.last_index);
    log.initial = RaftState::new(hard_state, membership::to_raft(membership));
    let config = raft::Config {
        id: replica.0,
        applied,
        heartbeat_tick: tuning.election_ticks.start - 1,
        election_tick: tuning.election_ticks.start,
        max_size_per_msg: tuning.message_bytes as u64,
        max_inflight_msgs: tuning.appends_in_flight,
        check_quorum: true,
        pre_vote: true,
        // Followers serve nothing, so they can learn of a commit from whatever is sent next.
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&config, log, &logger).expect("the tuning and the membership are valid")
}
