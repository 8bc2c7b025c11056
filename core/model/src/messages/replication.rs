//! What the replicas of one group say to each other: Raft's messages, and a few of our own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Blob, ReplicaId,
    disk::{Applied, Entry, Membership, Position},
    rows::SortedRows,
};

/// A rebuilt group's term is at least its generation times this. Generations only rise, and no group uses
/// half as many terms, so the term is above all earlier ones even if no survivor knows them.
pub const TERMS_PER_GENERATION: u64 = 1 << 48;

/// A message from one replica of a group to another.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Message {
    /// The sender.
    pub from: ReplicaId,
    /// Any other replica ignores the message, even a later one on the same node.
    pub to: ReplicaId,
    /// The sender's Raft term.
    pub term: u64,
    /// The sender's state, by which a leader chooses a transferee.
    pub health: Health,
    /// The sender's incarnation. A receiver that knows of a higher one refuses the message.
    pub incarnation: u64,
    /// The incarnations that the sender knows, in the messages that need them. A `RecoveryRequest`
    /// has only the receiver's.
    pub known: Option<Box<KnownIncarnations>>,
    /// The message itself.
    pub body: Body,
}

impl Message {
    /// A message from a replica's first incarnation, which knows of no other.
    pub fn new(from: ReplicaId, to: ReplicaId, term: u64, health: Health, body: Body) -> Message {
        Message { from, to, term, health, incarnation: 0, known: None, body }
    }
}

/// The highest incarnation heard of, for each replica that has had more than its first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownIncarnations(pub BTreeMap<ReplicaId, u64>);

/// How a replica is doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// It would make a good leader.
    Fit,
    /// It is behind with its disk, is on a slow node, or has lately stalled or resigned.
    Busy,
    /// Its disk is full. From a leader: the group takes no new writes for want of space, and
    /// the receiver should spend its reserve on these entries.
    Full,
    /// It has no usable rows, and needs a snapshot.
    Empty,
    /// From a follower: its disk is full, but most of the reserve is unused.
    FullWithReserve,
    /// From a follower: its disk is full, and further deletes should wait until it has freed earlier ones.
    Reclaiming,
    /// Its disk has no evidence yet, so it would be silent after a crash.
    Unverified,
}

/// Raft's messages, followed by those for ReadIndex, snapshots and recovery after a restart.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Body {
    /// Raft's AppendEntries.
    Append {
        /// The entry just before these, which the receiver must have.
        previous: Position,
        /// Consecutive entries, perhaps none.
        entries: Vec<Entry>,
        /// The leader's commit index.
        commit: u64,
        /// Some member may still need the entries after this index, so the receiver should keep them
        /// in case it becomes the leader.
        needed_after: u64,
    },
    /// The sender's log durably matches the leader's through `index`.
    AppendAccepted {
        /// The last entry that matches.
        index: u64,
    },
    /// The sender lacks the entry at `index`, and can match no later than `hint`.
    AppendRejected {
        /// The index of the append's `previous`.
        index: u64,
        /// Where the leader should try next.
        hint: Position,
    },
    /// The leader is alive. `commit` is an entry that the receiver has accepted.
    Heartbeat {
        /// The last entry that the receiver may commit.
        commit: Position,
        /// As in [`Body::Append`].
        needed_after: u64,
    },
    /// The answer to a `Heartbeat`.
    HeartbeatResponse,

    /// A candidate asks for a vote.
    RequestVote {
        /// Whether this is a pre-vote, which changes nobody's term.
        pre_vote: bool,
        /// The candidate had a `TimeoutNow`, so it may be given a vote although the leader is
        /// alive.
        invited: bool,
        /// The end of the candidate's log.
        last: Position,
        /// The last entry that the candidate knows to be committed.
        commit: Position,
    },
    /// The answer to a `RequestVote`.
    VoteResponse {
        /// Copied from the request.
        pre_vote: bool,
        /// Whether the vote is given.
        granted: bool,
        /// The last entry that the voter knows to be committed.
        commit: Position,
    },
    /// The leader invites the receiver to campaign at once.
    TimeoutNow,

    /// The leader checks that it still leads. Only a replica that knows of no later term answers.
    ReadIndexRequest {
        /// The leader's number for the round.
        round: u64,
    },
    /// The sender knows of no later term.
    ReadIndexResponse {
        /// The leader's number for the round.
        round: u64,
    },

    /// The leader has a snapshot for a replica that cannot follow its log from `log_start`.
    SnapshotOffer {
        /// The state of the snapshot's rows.
        applied: Box<Applied>,
        /// Where the leader's log begins.
        log_start: Position,
        /// The snapshot's size, given only while the group commits without the receiver. A full
        /// disk takes a snapshot that is smaller than the rows that it would replace.
        bytes: Option<u64>,
    },
    /// The snapshot on offer is older than the log that the sender has committed, through `commit`.
    SnapshotOutdated {
        /// The last entry that the sender has committed.
        commit: Position,
    },
    /// Asks for the rows that follow `after` in the snapshot taken at `index`.
    SnapshotFetch {
        /// The log index at which the snapshot was taken.
        index: u64,
        /// The last row that the receiver has, or `None` at the start.
        after: Option<Blob>,
        /// Whether the receiver awaits chunks already, and wants the one after all that it has asked for.
        is_ahead: bool,
    },
    /// The answer to a `SnapshotFetch`.
    SnapshotChunk {
        /// The log index at which the snapshot was taken.
        index: u64,
        /// The row that these follow, or `None` at the start.
        after: Option<Blob>,
        /// The next rows.
        rows: SortedRows,
        /// Whether these are the snapshot's last rows.
        last: bool,
    },

    /// A replica that has restarted asks what the others know, and perhaps for a new incarnation.
    RecoveryRequest {
        /// Matches the response to the request.
        nonce: u64,
        /// The incarnation that the sender wants to be given, if it needs a new one.
        claim: Option<u64>,
    },
    /// The answer to a `RecoveryRequest`.
    RecoveryResponse {
        /// Matches the response to the request.
        nonce: u64,
        /// What the sender knows.
        state: RecoveryState,
    },
    /// The answer to a message from an earlier incarnation than the sender knows.
    Superseded,
    /// Asks the receiver to record the incarnations that come with this message.
    Announce {
        /// Matches the response to the request.
        nonce: u64,
    },
    /// The answer to an `Announce`, once the incarnations are recorded.
    Announced {
        /// Matches the response to the request.
        nonce: u64,
    },
}

/// What a replica knows that bears on whether another's disk is old.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecoveryState {
    /// The end of the responder's log.
    pub last: Position,
    /// It could win an election with that log.
    pub electable: bool,
    /// It has durably given the claimed incarnation to this request, and refuses all earlier ones.
    pub granted: bool,
    /// For each replica, the nonce of the request to which the responder granted the incarnation that
    /// comes with this message, as far as it remembers.
    pub grants: Box<[(ReplicaId, u64)]>,
    /// From a leader: the last entry that the asker accepted. Its term is zero if forgotten.
    pub accepted: Option<Position>,
    /// Who votes now. The asker's disk may list replicas that are long gone, and lack new ones.
    /// `None` while the responder has committed entries to apply, which may change the voters.
    pub membership: Option<Box<Membership>>,
    /// How far the responder's own disk can be believed.
    pub credibility: Credibility,
}

/// What a witness knows of its own disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Credibility {
    /// It has lost synced writes, or has moved and may have left an original that will hear nothing.
    InDoubt,
    /// Nothing speaks for it yet, as after any reboot.
    Unverified,
    /// Evidence, the other replicas or an operator have spoken for it.
    Current,
}
