//! The messages of two-phase commit and of snapshot reads.
//!
//! Unlike the textbook's, our coordinator logs nothing. The decision is a transaction record on one
//! of the transaction's own shards, the *anchor*, which does not prepare. A participant that waits
//! too long pushes the anchor, so a dead coordinator blocks nobody. It asks the coordinator too, so a
//! lost anchor blocks nobody if the coordinator knows the outcome.
//!
//! ```text
//! coordinator --Prepare--> participants    check guards, log intents
//! coordinator --Decide---> anchor          log its own writes and the transaction record: the commit
//! anchor      --Resolve--> participants    turn intents into writes
//! ```
//!
//! If the ID's receipt is on a participant, the client is answered only once that shard has logged the
//! commit too. It keeps a copy of the record, and the other participants ask it too. So whichever shard is the
//! anchor, the ID's shard alone can settle every attempt of a transaction that has its final answer.
//!
//! Any of them may be lost, late or repeated. Shards are named by slot, so that they can split.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use crate::txn::attempt::{Attempt, RequestId, TxnMeta};
use crate::{
    Blob, GroupId, NodeId, ReplicaId, Slot, TimeLeft, Timestamp,
    control::{ControlRequest, ControlResponse},
    key_scan::{KeyScan, Scope},
    read_batch::{BatchResult, Member},
    room::{Demand, LockName, Room},
    step::{LateWrites, Lifetimes, Outputs, StepError, Steps, UnixMillis},
    txn::receipt::{IdempotencyKey, Receipt},
};

/// A message for a shard's leader. One that has `time_left` is refused if it has waited that long.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToShard {
    /// To a participant: lock these steps' keys, evaluate the steps and log an intent. Answered by
    /// [`ToCoordinator::Prepared`].
    Prepare {
        /// The attempt, its priority and its anchor.
        txn_meta: TxnMeta,
        /// The slot by which the anchor will know this shard.
        participant: Slot,
        /// The transaction's steps on this shard.
        steps: Steps,
        /// The client's ID, if its receipt belongs on this shard.
        id: Option<Blob>,
        /// The client's ID, if its receipt belongs on another shard. That may be the anchor, since a split
        /// can yet part the two.
        far_id: Option<Blob>,
        /// Only for a part of a batch that has loose keys: its other keys. The participant may drop
        /// the steps on the loose ones if the anchor is lost, and sends [`ToCoordinator::Applied`] if not.
        tied: Option<BTreeSet<Blob>>,
        /// How long the coordinator will still wait.
        time_left: TimeLeft,
    },
    /// To the anchor: the second phase of the commit. Answered by [`ToCoordinator::Decided`].
    Decide(Box<Decide>),
    /// From a coordinator that knows that the attempt will never commit.
    Release {
        /// The attempt that the message is about.
        attempt: Attempt,
    },
    /// From the anchor, or a [`Relay`], to the shard that owns `participant`: the attempt committed.
    Resolve {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// Where to send the `Resolved`.
        anchor: Slot,
        /// The slot that the `Prepare` gave as its `participant`.
        participant: Slot,
        /// The commit timestamp and the receipt.
        commit: Commit,
    },
    /// To the anchor: the shard that owns `participant` has durably resolved.
    Resolved {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// The slot that the `Prepare` gave as its `participant`.
        participant: Slot,
    },
    /// To the anchor: abort the attempt unless it has decided, and answer with its `Status`.
    Push {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// A slot of the shard that asks, to which the `Status` goes.
        asker: Slot,
    },
    /// To the anchor: answer with the attempt's `Status`. If it is undecided, it may from now on
    /// commit only above the reader's timestamp.
    CheckStatus(CheckStatus),
    /// The answer to a `Push`, a `CheckStatus` or a `CheckReceipt`, or a coordinator's to a `StatusWanted`.
    Status {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// What the anchor knows.
        status: Status,
    },
    /// Store `receipt` under `id` unless one is there, and say which is. With none, only look.
    FinalizeOutcome {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// The client's ID for the transaction.
        id: Blob,
        /// The outcome to store if the ID has none.
        receipt: Option<Receipt>,
        /// How long the coordinator will still wait.
        time_left: TimeLeft,
    },
    /// Run steps on the snapshot at `at`.
    Read {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// The snapshot's timestamp.
        at: Timestamp,
        /// What the leader must establish before it answers.
        pass: ReadPass,
        /// Whether there is room for a large reply.
        large: bool,
        /// How it is shown that the leader still leads.
        confirmation: Confirmation,
        /// The read's steps on this shard.
        steps: Steps,
        /// How long the coordinator will still wait.
        time_left: TimeLeft,
    },
    /// The first passes of [several reads](crate::read_batch), at the timestamp of `request_id`.
    ReadBatch {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// How it is shown that the leader still leads.
        confirmation: Confirmation,
        /// The reads.
        members: Vec<Member>,
        /// Their steps on this shard.
        steps: Steps,
    },
    /// To a follower's node, at the same moment as reads go to the leaders. Any node answers with a
    /// [`ToCoordinator::LeaderAck`].
    LeaderAckRequest {
        /// The ID of the reads.
        request_id: RequestId,
        /// All the shards that the node is asked about. The message goes to the first.
        shards: Vec<GroupId>,
    },
    /// Do you lead? Asked of every replica of a shard that has gone quiet.
    LeaderPing,
    /// List or count keys. A shard that cannot just now says nothing.
    KeyScan {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// Which keys to list, or that they are to be counted.
        scope: Scope,
    },
    /// A request about a pin, a backup or retention. Answered by [`ToCoordinator::Control`].
    Control {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// What to do.
        control: Box<ControlRequest>,
    },
    /// Requests are waiting for a lock that was full. Answered by [`ToCoordinator::Room`] in their turn.
    RoomWanted(Box<Demand>),
    /// To the anchor: refuse the attempt's `Decide` if it is still waiting for a lock.
    CancelWait {
        /// The attempt that the message is about.
        attempt: Attempt,
    },
    /// To the participant that locked the receipt: the attempt has committed, and no
    /// [`ToCoordinator::ReceiptLogged`] has come.
    ReceiptWanted {
        /// The attempt that the message is about.
        attempt: Attempt,
    },
    /// From a participant that is pushing the anchor, to the shard on which the ID belongs.
    /// Answered by the attempt's `Status` if the ID has a receipt.
    CheckReceipt {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// The slot that the `Prepare` gave as its `participant`.
        asker: Slot,
        /// The client's ID for the transaction.
        id: Blob,
    },
    /// To a participant of a batch that has committed: repeat [`ToCoordinator::Applied`], if it is true.
    AppliedWanted {
        /// The attempt that the message is about.
        attempt: Attempt,
    },
    /// Between a shard and the one that is being split from it.
    Split(Box<crate::split::Message>),
    /// To the anchor, in place of `Resolved`: the shard has durably resolved, but one of its replicas may
    /// still have the intent. A `Resolved` follows once none has.
    KeepCommit {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// The slot that the `Prepare` gave as its `participant`.
        participant: Slot,
    },
}

/// A reader's question about an intent that it has met. Unlike a `Push`, it aborts nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckStatus {
    /// The attempt that the message is about.
    pub attempt: Attempt,
    /// A slot of the shard that asks, to which the `Status` goes.
    pub asker: Slot,
    /// The reader's timestamp.
    pub at: Timestamp,
    /// The asker's number for this question, which [`Status::Undecided`] repeats.
    pub serial: u64,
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
    /// Not a snapshot, but a search for a guard that is false now. It waits for no intent, and each
    /// step on a key that an intent may change gives nil.
    GuardCheck,
    /// As `Second`, after a pass that was [torn](Lifetimes::is_torn). The shard deletes every key
    /// whose time is no later than this, and the snapshot includes those deletions.
    Expiring(UnixMillis),
}

/// How a read shows that its leader had no successor when the read began. Either way, a majority
/// must say after that moment that it knows of no later term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Confirmation {
    /// The leader asks its followers, in a ReadIndex round, before it replies.
    ReadIndex,
    /// The coordinator has asked the follower on this node. The leader's replica turns this into
    /// one of the other two before its shard sees the read.
    FollowerAsked(NodeId),
    /// The leader and that follower are a majority. So the leader replies at once, and the
    /// coordinator may use the reply only when it has this ack too.
    AckRequired(LeaderAck),
}

impl Confirmation {
    /// The ack for which the coordinator will wait, in place of a round.
    #[inline]
    pub fn required_ack(self) -> Option<LeaderAck> {
        match self {
            Confirmation::AckRequired(ack) => Some(ack),
            Confirmation::ReadIndex | Confirmation::FollowerAsked(_) => None,
        }
    }
}

/// A follower's statement that it knows of no later term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderAck {
    /// The follower.
    pub replica: ReplicaId,
    /// The follower's incarnation. One that the leader knows to be superseded does not count.
    pub incarnation: u64,
    /// The term in which it follows the leader.
    pub term: u64,
}

/// The same, with the shard that it is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAck {
    /// The follower's shard.
    pub shard: GroupId,
    /// What the follower says.
    pub ack: LeaderAck,
}

impl LeaderAck {
    /// Whether this ack is the one that a leader has required, or is from a later incarnation.
    pub fn satisfies(self, required: LeaderAck) -> bool {
        // mutant: ack_replica
        self.replica == required.replica
            // mutant: voucher_term
            && self.term == required.term
            // mutant: incarnation_read
            && self.incarnation >= required.incarnation
    }
}

/// Commit the attempt: every participant has prepared.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decide {
    /// The attempt, its priority and its anchor.
    pub txn_meta: TxnMeta,
    /// The anchor's own steps.
    pub steps: Steps,
    /// The transaction's outputs, with a [gap](crate::step::Output::Gap) for each answered step of the anchor's.
    pub outputs: Outputs,
    /// The client's ID and the request's fingerprint, if it gave an ID.
    pub idempotency_key: Option<IdempotencyKey>,
    /// The participant that has locked the receipt. If the transaction has an ID and this is
    /// `None`, the anchor holds the receipt.
    pub receipt_at: Option<Slot>,
    /// One slot for each shard that has prepared, to which the anchor sends a `Resolve`.
    pub participants: Vec<Slot>,
    /// The highest clock among the participants.
    pub above: Timestamp,
    /// What the participants have seen of expiry.
    pub lifetimes: Lifetimes,
    /// How long the coordinator will still wait.
    pub time_left: TimeLeft,
}

/// What a participant needs to finish a committed attempt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The commit timestamp.
    pub at: Timestamp,
    /// Only for the participant that locked the receipt.
    pub receipt: Option<Box<Receipt>>,
    /// Only for that participant too, and only if there are others.
    pub relay: Option<Box<Relay>>,
    /// If participants have lent or delegated keys to the anchor, what it has worked out for all of those.
    pub late: Option<Box<LateWrites>>,
}

/// Asks a shard to keep a copy of a commit's record, and to resolve these participants from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// A slot of the shard that keeps the copy.
    pub keeper: Slot,
    /// The participants that may have yet to hear of the commit.
    pub participants: Vec<Slot>,
}

impl Relay {
    /// The relay from `keeper` to the rest of `participants`, unless there is nobody to tell.
    pub fn to_others(keeper: Slot, participants: &[Slot]) -> Option<Box<Relay>> {
        let participants: Vec<_> =
            participants.iter().copied().filter(|&it| it != keeper).collect();
        (!participants.is_empty()).then(|| Box::new(Relay { keeper, participants }))
    }
}

/// What an anchor knows of an attempt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// The attempt committed.
    Committed(Commit),
    /// The attempt will never commit.
    Aborted,
    /// It will commit above the timestamp of the `CheckStatus` with this serial number, if at all.
    Undecided {
        /// Copied from the [`CheckStatus`].
        serial: u64,
    },
    /// The attempt has no record, and began below the anchor's GC threshold or has an ID with a
    /// receipt. Either it will never commit, or every participant has resolved it.
    TooOld,
}

/// A shard's reply. Its record says which shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// The answer to a `Prepare`. A success means that a majority has logged the intent.
    Prepared {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// The participant's clock and outputs.
        result: Result<WriteResult, Refusal>,
        /// The size of the strings that the steps edit in place. The steps themselves may be tiny.
        edited_bytes: u32,
        /// What the steps have seen of expiry.
        lifetimes: Lifetimes,
    },
    /// The answer to a `Decide`. A success means that the transaction has committed.
    Decided {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// The commit timestamp and the transaction's outputs.
        result: Result<WriteResult, Refusal>,
    },
    /// The answer to a `FinalizeOutcome`.
    OutcomeFinalized {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// The receipt that the ID has. It is `None` only if none was offered.
        result: Result<Option<Receipt>, Refusal>,
    },
    /// The answer to a `Read`.
    Read {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// The values at the snapshot.
        result: Result<ReadResult, Refusal>,
    },
    /// The answer to those members of a `ReadBatch` that did not have to wait.
    ReadBatch {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// Their values at the snapshot.
        result: BatchResult,
    },
    /// The answer to a `LeaderAckRequest`.
    LeaderAck {
        /// The ID of the read.
        request_id: RequestId,
        /// A shard is left out if the node has no replica that can speak for it.
        acks: Vec<ShardAck>,
    },
    /// This key is wanted exclusively about `heat` times a second, so anchor on it. With no heat,
    /// it is only shared by very many.
    Hot {
        /// The contended key.
        key: Blob,
        /// Exclusive requests for the key in a second.
        heat: u32,
        /// The shard's place in the order of locking.
        rank: LockRank,
        /// Whether the leader has had time to learn that rank. If not, it may be too low.
        is_settled: bool,
    },
    /// The shard has no room for writes, so send none for a while. This needs no log entry, unlike
    /// the refusal of a Decide, and so it gets out even when not one more byte can be written.
    DiskFull,
    /// The answer to a `LeaderPing`, from a leader that a majority has just confirmed.
    LeaderPong,
    /// The message reached a replica that does not lead, and was dropped.
    NotLeading {
        /// The node that the replica believes to lead, if it knows of one.
        leader: Option<NodeId>,
    },
    /// The answer to a `KeyScan`.
    KeysScanned {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// The keys that were found.
        key_scan: KeyScan,
    },
    /// The answer to a `Control`.
    Control {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// What the shard did.
        response: Box<ControlResponse>,
    },
    /// The request has arrived, and is waiting for another transaction. If several requests are
    /// waiting for the same key, it says which.
    Waiting {
        /// Matches the reply to the request.
        request_id: RequestId,
        /// The key, if several requests are waiting for it.
        contended: Option<Contention>,
    },
    /// What the coordinator may send for a lock that has been full.
    Room {
        /// The lock.
        lock: Box<LockName>,
        /// How many requests may start.
        room: Room,
    },
    /// An older transaction is waiting for a lock that this attempt holds. The attempt may finish,
    /// but it must not wait for a lock itself, since that could be a deadlock.
    Wound {
        /// The attempt that the message is about.
        attempt: Attempt,
    },
    /// This attempt will probably have the next turn of the hot key that it waits for. So this is the
    /// time to confirm its anchor's majority, rather than while the key is held.
    NextInLine {
        /// The attempt that the message is about.
        attempt: Attempt,
    },
    /// From a participant that is pushing the anchor, which may be lost. Answered by a
    /// [`ToShard::Status`] if the coordinator knows that the attempt has ended.
    StatusWanted {
        /// The attempt that the message is about.
        attempt: Attempt,
        /// The slot that the `Prepare` gave as its `participant`.
        participant: Slot,
    },
    /// From the participant that locked the receipt: a majority of it has logged the commit.
    ReceiptLogged {
        /// The attempt that the message is about.
        attempt: Attempt,
    },
    /// A participant that might have dropped its part of a batch has logged all of it as applied.
    Applied {
        /// The attempt that the message is about.
        attempt: Attempt,
    },
}

impl ToShard {
    /// The latest of the timestamps in it that a shard may follow with its clock, or log.
    #[inline]
    pub fn latest_timestamp(&self) -> Timestamp {
        match self {
            ToShard::Prepare { txn_meta, .. } => txn_meta.attempt.start_ts,
            ToShard::Decide(decide) => decide.txn_meta.attempt.start_ts.max(decide.above),
            ToShard::Resolve { attempt, commit, .. }
            | ToShard::Status { attempt, status: Status::Committed(commit) } => {
                attempt.start_ts.max(commit.at)
            }
            ToShard::Release { attempt }
            | ToShard::AppliedWanted { attempt }
            | ToShard::Resolved { attempt, .. }
            | ToShard::KeepCommit { attempt, .. }
            | ToShard::Push { attempt, .. }
            | ToShard::Status { attempt, .. }
            | ToShard::ReceiptWanted { attempt }
            | ToShard::CheckReceipt { attempt, .. }
            | ToShard::CancelWait { attempt } => attempt.start_ts,
            ToShard::CheckStatus(lookup) => lookup.attempt.start_ts.max(lookup.at),
            ToShard::Read { request_id, at, .. } => request_id.issued_at.max(*at),
            ToShard::FinalizeOutcome { request_id, .. }
            | ToShard::ReadBatch { request_id, .. }
            | ToShard::KeyScan { request_id, .. }
            | ToShard::LeaderAckRequest { request_id, .. } => request_id.issued_at,
            ToShard::Control { request_id, control } => {
                request_id.issued_at.max(control.raises_clock_to())
            }
            ToShard::LeaderPing | ToShard::RoomWanted(_) | ToShard::Split(_) => Timestamp(0),
        }
    }
}

impl ToCoordinator {
    /// The latest of the timestamps in it that a coordinator may follow with its clock, or pass on.
    #[inline]
    pub fn latest_timestamp(&self) -> Timestamp {
        match self {
            ToCoordinator::Prepared { result: Ok(done), .. }
            | ToCoordinator::Decided { result: Ok(done), .. } => done.at,
            ToCoordinator::Read { result: Ok(read), .. } => read.at.max(read.newest),
            ToCoordinator::Control { response, .. } => match &**response {
                ControlResponse::Clock(clock, _) => *clock,
                ControlResponse::History(report) => report.status.clock,
                _ => Timestamp(0),
            },
            _ => Timestamp(0),
        }
    }
}

/// A shard's place in the order in which transactions take their locks. A shard with a hotter key
/// gives itself a higher rank, so that this key is locked later, and if possible not held at all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockRank(pub u8);

/// A key for which several requests are waiting.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contention {
    /// The key's name.
    pub key: Blob,
    /// How many requests are waiting.
    pub waiting: u32,
    /// They are waiting for an intent so old that its coordinator has probably failed.
    pub has_stalled_writer: bool,
    /// Whether the key is hot. If not, its holders may have locked it in no order.
    pub is_hot: bool,
}

/// The result of a successful `Prepare` or `Decide`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteResult {
    /// A participant's clock, or the anchor's commit timestamp.
    pub at: Timestamp,
    /// A participant's own outputs, or from the anchor all of them. A transaction record keeps no more
    /// than a receipt could, so a repeated `Decide` may get none.
    pub outputs: Outputs,
}

/// One shard's part of a snapshot read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResult {
    /// The timestamp that was read, which after a [`ReadPass::Alone`] may be later than was asked.
    pub at: Timestamp,
    /// The newest commit on the keys that were read.
    pub newest: Timestamp,
    /// Missing if the versions at `at` are no longer kept.
    pub outputs: Option<Outputs>,
    /// What the steps have seen of expiry.
    pub lifetimes: Lifetimes,
    /// If the leader has not confirmed that it still leads, the ack without which all this may be stale.
    pub required_ack: Option<LeaderAck>,
}

/// Why a shard did not do what it was asked.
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
    /// The keys are held by an attempt whose anchor does not answer, or clocks differ about whether
    /// one of them has expired.
    Blocked,
    /// The attempt began below the shard's GC threshold. From an anchor, this says nothing about
    /// the outcome.
    TooOld,
    /// Too few of the shard's replicas have room for a write.
    DiskFull,
    /// The reply to a read would be this large. Ask again when there is room for it.
    Large {
        /// The size of the reply.
        bytes: u32,
    },
    /// The ID is older than outcomes are kept.
    Expired,
    /// A step failed with a text of its own.
    Stopped(Box<crate::step::Stop>),
    /// A script at the anchor needs these keys of other shards, which have not been lent to it.
    Needs(Vec<Blob>),
}
