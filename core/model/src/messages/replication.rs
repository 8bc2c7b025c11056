//! What the replicas of one group say to each other: Raft's messages, and a few of our own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Blob, ReplicaId,
    disk::{Applied, Entry, Membership, Position},
    rows::Row,
};

/// A rebuilt group's term is its generation times this. Generations only rise, and no group uses this
/// many terms, so the term is above all earlier ones even if no survivor knows them.
pub const TERMS_PER_GENERATION: u64 = 1 << 44;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Message {
    pub from: ReplicaId,
    /// Any other replica ignores the message, even a later one on the same node.
    pub to: ReplicaId,
    pub term: u64,
    pub health: Health,
    /// The sender's. A receiver that knows of a higher one refuses the message.
    pub incarnation: u64,
    /// All the incarnations that the sender knows, in the few messages that need them.
    pub known: Option<Box<KnownIncarnations>>,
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
    /// It is behind with its disk, or has lately stalled or resigned.
    Busy,
    /// Its disk is full. From a leader: the group takes no new writes for want of space, and
    /// the receiver should spend its reserve on these entries.
    Full,
    /// It has no usable rows, and needs a snapshot.
    Empty,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Body {
    Append {
        previous: Position,
        entries: Vec<Entry>,
        commit: u64,
        /// Some member may still need the entries after this index, so the receiver should keep them
        /// in case it becomes the leader.
        needed_after: u64,
    },
    /// The sender's log durably matches the leader's through `index`.
    AppendAccepted {
        index: u64,
    },
    /// The sender lacks the entry at `index`, and can match no later than `hint`.
    AppendRejected {
        index: u64,
        hint: Position,
    },
    /// `commit` is something that the receiver has accepted.
    Heartbeat {
        commit: Position,
        /// As in [`Body::Append`].
        needed_after: u64,
    },
    HeartbeatResponse,

    /// A `pre_vote` is a pre-vote: it changes nobody's term.
    RequestVote {
        pre_vote: bool,
        invited: bool,
        last: Position,
        commit: Position,
    },
    VoteResponse {
        pre_vote: bool,
        granted: bool,
        commit: Position,
    },
    /// The leader invites the receiver to campaign at once.
    TimeoutNow,

    /// "Have you heard of a later term?" Only those who have not will answer.
    ReadIndexRequest {
        round: u64,
    },
    ReadIndexResponse {
        round: u64,
    },

    /// The leader has a snapshot for a replica that cannot follow its log from `log_start`.
    SnapshotOffer {
        applied: Box<Applied>,
        log_start: Position,
        /// The snapshot's size, given only while the group commits without the receiver. A full
        /// disk takes a snapshot that is smaller than the rows that it would replace.
        bytes: Option<u64>,
    },
    /// The snapshot on offer is older than the log that the sender has committed, through `commit`.
    SnapshotOutdated {
        commit: Position,
    },
    /// Asks for the rows that follow `after` in the snapshot taken at `index`.
    SnapshotFetch {
        index: u64,
        after: Option<Blob>,
    },
    SnapshotChunk {
        index: u64,
        after: Option<Blob>,
        rows: Vec<Row>,
        last: bool,
    },

    /// A replica that has restarted asks what the others know, and perhaps for a new incarnation.
    RecoveryRequest {
        nonce: u64,
        claim: Option<u64>,
    },
    RecoveryResponse {
        nonce: u64,
        state: RecoveryState,
    },
    /// The answer to a message from an earlier incarnation than the sender knows.
    Superseded,
    /// Asks the receiver to record the incarnations that come with this message.
    Announce {
        nonce: u64,
    },
    /// It has done so.
    Announced {
        nonce: u64,
    },
}

/// What a replica knows that bears on whether another's disk is old.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecoveryState {
    pub last: Position,
    /// It could win an election with that log.
    pub electable: bool,
    /// It has durably given the claimed incarnation to this request, and refuses all earlier ones.
    pub granted: bool,
    /// From a leader: the last entry that the inquirer accepted. Its term is zero if forgotten.
    pub accepted: Option<Position>,
    /// Who votes now. The inquirer's disk may list replicas that are long gone, and lack new ones.
    /// `None` while the witness has committed entries to apply, which may change the voters.
    pub membership: Option<Box<Membership>>,
}
