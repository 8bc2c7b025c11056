//! Checking what peers send, and translating between our messages and those of raft-rs.
//!
//! raft-rs trusts its input and panics on nonsense, so nothing reaches it that was meant for
//! another replica or that no correct peer could have sent.

use raft::{
    Raft, RaftState,
    eraftpb::{self, HardState, MessageType as Type},
};
use tallyport_model::{
    ReplicaId,
    disk::{Entry, Membership, Position},
    replication::{Body, Message, TERMS_PER_GENERATION},
};

use crate::{
    api::Tuning,
    log::{self, Log},
    quorum,
};

/// No real index gets this far, and arithmetic below it cannot overflow.
const MAX_INDEX: u64 = 1 << 60;
/// Likewise for terms. In the last generation, a trusted disk may leap just past the middle.
const MAX_TERM: u64 = u64::MAX - TERMS_PER_GENERATION / 4;

/// Whether a correct peer could have sent this message.
pub(crate) fn is_well_formed(message: &Message) -> bool {
    let is_entry =
        |at: Position| (1..=message.term).contains(&at.term) && (1..MAX_INDEX).contains(&at.index);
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
        Body::SnapshotOutdated { commit } => is_entry(*commit),
        Body::AppendRejected { index, hint } => hint.index <= *index,
        Body::SnapshotOffer { applied, log_start, .. } => {
            is_entry(applied.position)
                && is_entry(*log_start)
                && quorum::is_well_formed(&applied.membership)
        }
        _ => true,
    };
    has_term && is_sensible && message.term < MAX_TERM && message.from.0 != raft::INVALID_ID
}

/// A message for raft-rs with only its type, sender and term.
pub(crate) fn addressed(msg_type: Type, from: ReplicaId, term: u64) -> eraftpb::Message {
    eraftpb::Message { msg_type, from: from.0, term, ..Default::default() }
}

/// The receiver, term and body of a message that raft-rs wants sent.
pub(crate) fn from_raft(
    message: eraftpb::Message,
    needed_after: u64,
) -> Option<(ReplicaId, u64, Body)> {
    let at = Position { term: message.log_term, index: message.index };
    let commit = Position { term: message.commit_term, index: message.commit };
    let body = match message.msg_type {
        Type::MsgAppend => {
            let entries = message.entries.into_iter().map(log::from_raft).collect();
            Body::Append { previous: at, entries, commit: commit.index, needed_after }
        }
        Type::MsgAppendResponse if message.reject => Body::AppendRejected {
            index: at.index,
            hint: Position { index: message.reject_hint, ..at },
        },
        Type::MsgAppendResponse => Body::AppendAccepted { index: at.index },
        Type::MsgHeartbeatResponse => Body::HeartbeatResponse,
        kind @ (Type::MsgRequestPreVote | Type::MsgRequestVote) => {
            let invited = message.context == raft::CAMPAIGN_TRANSFER;
            Body::RequestVote {
                pre_vote: kind == Type::MsgRequestPreVote,
                invited,
                last: at,
                commit,
            }
        }
        kind @ (Type::MsgRequestPreVoteResponse | Type::MsgRequestVoteResponse) => {
            let pre_vote = kind == Type::MsgRequestPreVoteResponse;
            Body::VoteResponse { pre_vote, granted: !message.reject, commit }
        }
        Type::MsgTimeoutNow => Body::TimeoutNow,
        // Heartbeats: the leader sends its own, only where no other traffic has served.
        _ => return None,
    };
    Some((ReplicaId(message.to), message.term, body))
}

/// Starts raft-rs on a log whose rows are at `applied`.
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
    log.initial = RaftState::new(hard_state, quorum::to_raft(membership));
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
