//! The messages that commit a transaction and read a snapshot.
//!
//! ```text
//! coordinator --Prepare--> participants    check guards, log intents
//! coordinator --Decide---> anchor          log its own writes and the transaction record: the commit
//! anchor      --Resolve--> participants    turn intents into writes
//! ```
//!
//! Any of them may be lost, late or repeated. Shards are named by slot, so that they can one day
//! split.

use serde::{Deserialize, Serialize};

pub use crate::txn::attempt::{Attempt, RequestId, TxnMeta};
use crate::{
    Blob, NodeId, Pressure, ReplicaId, Slot, TimeLeft, Timestamp,
    control::{ControlRequest, ControlResponse},
    key_scan::{KeyScan, Scope},
    step::{Output, Step, StepError},
    txn::receipt::{IdempotencyKey, Receipt},
};

/// A message for a shard's leader. One that has `time_left` is refused if it has waited that long.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToShard {
    /// Claim these steps' keys, and the receipt if `id` lives here.
    /// `participant` is the slot by which the anchor will know this shard.
    Prepare {
        txn_meta: TxnMeta,
        participant: Slot,
        steps: Vec<Step>,
        id: Option<Blob>,
        time_left: TimeLeft,
    },
    Decide(Box<Decide>),
    /// From a coordinator that knows that the attempt will never commit.
    Release {
        attempt: Attempt,
    },
    /// From the anchor to the shard that owns `participant`: the attempt committed.
    Resolve {
        attempt: Attempt,
        anchor: Slot,
        participant: Slot,
        commit: Commit,
    },
    /// To the anchor: the shard that owns `participant` has durably resolved.
    Resolved {
        attempt: Attempt,
        participant: Slot,
    },
    /// To the anchor: abort the attempt unless it has decided, and say what stands.
    Push {
        attempt: Attempt,
        asker: Slot,
    },
    /// To the anchor: say what stands, and if nothing does, commit only above `at`.
    CheckStatus(CheckStatus),
    /// The answer to a `Push` or a `CheckStatus`.
    Status {
        attempt: Attempt,
        status: Status,
    },
    /// Store `receipt` under `id` unless one is there, and say which is. With none, only look.
    FinalizeOutcome {
        request_id: RequestId,
        id: Blob,
        receipt: Option<Receipt>,
        time_left: TimeLeft,
    },
    /// Run steps on the snapshot at `at`.
    Read {
        request_id: RequestId,
        at: Timestamp,
        pass: ReadPass,
        /// Whether there is room for a large reply.
        large: bool,
        leader_ack: Option<LeaderAck>,
        steps: Vec<Step>,
        time_left: TimeLeft,
    },
    /// Do you lead? Asked of every replica of a shard that has gone quiet.
    LeaderPing,
    /// List or count keys. A shard that cannot just now says nothing.
    KeyScan {
        request_id: RequestId,
        scope: Scope,
    },
    Control {
        request_id: RequestId,
        control: Box<ControlRequest>,
    },
    /// To the anchor: refuse the attempt's `Decide` if it is still waiting for a lock.
    CancelWait {
        attempt: Attempt,
    },
}

impl ToShard {
    /// The place for a leader ack, in a message whose answer needs a confirmed leader.
    pub fn leader_ack(&mut self) -> Option<&mut Option<LeaderAck>> {
        match self {
            ToShard::Read { leader_ack, .. }
            | ToShard::CheckStatus(CheckStatus { leader_ack, .. }) => Some(leader_ack),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckStatus {
    pub attempt: Attempt,
    pub asker: Slot,
    pub at: Timestamp,
    pub serial: u64,
    pub leader_ack: Option<LeaderAck>,
}

/// Which of a snapshot's passes over its shards a read belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadPass {
    /// No other shard takes part, so this one may choose a later snapshot.
    Alone,
    /// It must find out about every commit that may have been acknowledged.
    First,
    /// That is known, and all that is wanted is the values at one timestamp.
    Second,
    /// Not a snapshot, but a look for a guard that is false now. It waits for no intent, and each
    /// step on a key that an intent may change gives nil.
    GuardCheck,
}

/// A follower's word, given as a read passes through its node, that it knows of no later term.
/// If the two make a majority, the leader needs no round to know that it led when the read began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderAck {
    pub replica: ReplicaId,
    pub incarnation: u64,
    pub term: u64,
}

/// Commit the attempt: every participant has prepared.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decide {
    pub txn_meta: TxnMeta,
    /// The anchor's own steps.
    pub steps: Vec<Step>,
    /// The transaction's outputs, with a gap for each answered step of the anchor's.
    pub outputs: Vec<Option<Output>>,
    pub idempotency_key: Option<IdempotencyKey>,
    /// The participant that has claimed the receipt. With a label and none, the anchor holds it.
    pub receipt_at: Option<Slot>,
    pub participants: Vec<Slot>,
    /// The highest clock among the participants.
    pub above: Timestamp,
    pub time_left: TimeLeft,
}

/// What a participant needs to finish a committed attempt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub at: Timestamp,
    /// Only for the participant that claimed it.
    pub receipt: Option<Box<Receipt>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    Committed(Commit),
    Aborted,
    /// It will commit above the timestamp of the lookup with this serial number, if at all.
    Undecided {
        serial: u64,
    },
    /// Born below the anchor's GC threshold, with no record: it aborted, or everyone has resolved it.
    TooOld,
}

/// A shard's reply. Its envelope says which shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCoordinator {
    Prepared {
        attempt: Attempt,
        result: Result<WriteResult, Refusal>,
        /// The size of the strings that the steps edit in place. The steps themselves may be tiny.
        edited_bytes: u32,
    },
    Decided {
        attempt: Attempt,
        result: Result<WriteResult, Refusal>,
    },
    OutcomeFinalized {
        request_id: RequestId,
        result: Result<Option<Receipt>, Refusal>,
    },
    Read {
        request_id: RequestId,
        result: Result<ReadResult, Refusal>,
    },
    /// This key is wanted exclusively about `heat` times a second, so anchor on it. With no heat,
    /// it is only shared by very many.
    Hot {
        key: Blob,
        heat: u32,
        rank: LockRank,
    },
    /// The shard has no room for writes, so send none for a while. This needs no log entry, unlike
    /// the refusal of a Decide, and so it gets out even when not one more byte can be written.
    DiskFull,
    /// The answer to a `LeaderPing`, from a leader that a majority has just confirmed.
    LeaderPong,
    /// The message reached a replica that does not lead, and was dropped.
    NotLeading {
        leader: Option<NodeId>,
    },
    KeysScanned {
        request_id: RequestId,
        key_scan: KeyScan,
    },
    Control {
        request_id: RequestId,
        response: Box<ControlResponse>,
    },
    /// The request has arrived, and is waiting for another transaction. If several requests are
    /// waiting for the same key, it says which.
    Waiting {
        request_id: RequestId,
        contended: Option<Contention>,
    },
    /// An older transaction is waiting for a lock that this attempt holds. The attempt may finish,
    /// but it must not wait for a lock itself, since that could be a deadlock.
    Wound {
        attempt: Attempt,
    },
    /// The counter that this attempt waits for will be delegated to its anchor next. So this is the
    /// time to confirm that anchor's majority, rather than while the counter is held.
    NextInLine {
        attempt: Attempt,
    },
}

/// A shard's place in the order in which transactions take their locks. A shard with a hotter key
/// gives itself a higher rank, so that this key is locked later, and if possible not held at all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockRank(pub u8);

/// A key for which several requests are waiting.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contention {
    pub key: Blob,
    pub waiting: u32,
    /// How long the oldest of them has waited.
    pub pressure: Pressure,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteResult {
    /// A participant's clock, or the anchor's commit timestamp.
    pub at: Timestamp,
    /// A participant's own outputs, or from the anchor all of them. A transaction record keeps no more
    /// than a receipt could, so a repeated `Decide` may get none.
    pub outputs: Vec<Output>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResult {
    pub at: Timestamp,
    /// The newest commit on the keys that were read.
    pub newest: Timestamp,
    /// Missing if the versions at `at` are no longer kept.
    pub outputs: Option<Vec<Output>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// A step failed.
    Failed(StepError),
    /// The ID has this receipt.
    Settled(Box<Receipt>),
    /// Someone pushed the attempt, or its time ran out while it waited. Another may succeed.
    Wounded,
    /// A queue was full.
    Busy,
    /// The keys are held by an attempt whose anchor does not answer.
    Blocked,
    /// Born below the shard's GC threshold. From an anchor this says nothing about the outcome.
    TooOld,
    /// Too few of the shard's replicas have room for a write.
    DiskFull,
    /// The reply to a read would be this large. Ask again when there is room for it.
    Large { bytes: u32 },
    /// The ID is older than outcomes are kept.
    Expired,
}
