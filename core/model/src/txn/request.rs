//! What a client may ask of a coordinator, and what it may hear back.

pub use crate::txn::receipt::{
    IdempotencyKey, MAX_RECEIPT_BYTES, Outcome, Receipt, max_reply_bytes,
};
mod snapshots;
mod ties;

pub use self::{
    snapshots::{Snapshot, Snapshots},
    ties::Ties,
};
use crate::{
    Blob, ClusterId, GroupId, Instant, SlotMap, Timestamp,
    control::{ControlRequest, ControlResponse, Pin},
    history::{HistoryAnswer, HistoryRequest},
    key_scan::{KeyScan, Scope},
    pubsub::PubSubOp,
    step::{Outputs, StepError, Steps},
};

/// Chosen by the caller to match an [`Answer`] to its [`Request`]; unique among those in flight.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

impl Ticket {
    /// A worker takes the tickets from this one up for its own requests, so its callers keep below it.
    pub const FIRST_INTERNAL: Ticket = Ticket(1 << 63);
}

/// A request to a coordinator. Each gets exactly one [`Answer`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Request {
    /// Steps all run on one snapshot. Writes are only evaluated: later steps see them, and then
    /// they are forgotten.
    Read(Steps),
    /// Steps that take effect together or not at all.
    Write {
        /// The steps, in the order in which they run.
        steps: Steps,
        /// With this, the outcome is stored under an ID, and a resend cannot run twice.
        idempotency_key: Option<IdempotencyKey>,
    },
    /// Makes a failure found outside the shards final, unless the ID has an outcome already.
    Abort {
        /// The transaction's ID and fingerprint.
        idempotency_key: IdempotencyKey,
        /// The failure to store.
        fault: StepError,
    },
    /// The ID's outcome. An ID that has none is fenced, so that it never gets another.
    Outcome {
        /// The client's ID for the transaction.
        id: Blob,
    },
    /// The ID's outcome, if it has one. It changes nothing.
    Peek {
        /// The client's ID for the transaction.
        id: Blob,
    },
    /// Lists or counts keys.
    KeyScan(Scope),
    /// As `KeyScan`, for more names than are needed yet. Once it has so many, it waits for no silent shard.
    KeyScanAhead(Scope, u32),
    /// Pins a snapshot, which the coordinator keeps alive until it is told to `Unpin` it.
    Pin,
    /// Releases a pin.
    Unpin(Pin),
    /// As `Read`, on a pinned snapshot.
    ReadPinned(Pin, Steps),
    /// As `KeyScan`, on a pinned snapshot.
    KeyScanPinned(Pin, Scope),
    /// An operator's control request, for one shard or else for all.
    Control {
        /// The only shard to ask, or `None` for every shard.
        shard: Option<GroupId>,
        /// What to ask.
        control: ControlRequest,
    },
    /// A request that only this cluster may serve. Any other answers [`Answer::Control`] with no
    /// responses. A backup outlasts its connections, and another cluster may take over their address.
    ForCluster(ClusterId, Box<Request>),
    /// A request about the change feed, a key's history or their settings.
    History(Box<HistoryRequest>),
    /// A read that fails if it is large, because it can then be made in another way. Several merged
    /// commands can go one by one, and an intersection can look members up.
    MergedRead(Steps),
    /// The steps of several commands without IDs, which take effect at one moment. It is answered
    /// as a `Write` is, but if the answer is `Unknown` or never comes, it may have taken effect in part.
    MergedWrite {
        /// The steps, in the order in which they run.
        steps: Steps,
        /// The keys that are written together or not at all, even then.
        ties: Ties,
    },
    /// Which shards the coordinator has given up for lost. It answers at once, and asks nobody.
    Outages,
    /// Waits until the worker has time for a script to do this much work in its session. It is
    /// answered as a read of no keys is.
    ScriptTime {
        /// See [`MAX_SCRIPT_WORK`](crate::step::MAX_SCRIPT_WORK).
        work: u64,
    },
    /// Has every node do these with its subscribers. It is answered as a read is, with an output for each.
    PubSub(Vec<PubSubOp>),
    /// A request whose messages are published if it succeeds, before it is answered. One that only
    /// finds the receipt of another copy publishes nothing.
    Publishing(Vec<PubSubOp>, Box<Request>),
    /// A request whose time has been running since `begun`, because its command arrived then.
    Continuation {
        /// When the request's deadline began to run.
        begun: Instant,
        /// Whether it is one of many in an ordered pipeline. Its connection is read only as fast as
        /// they are served, so their waiting is no sign of overload.
        is_pipelined: bool,
        /// Whether it is to be admitted after all others, and refused before any.
        is_low_priority: bool,
        /// The request itself.
        request: Box<Request>,
    },
}

/// A coordinator's answer to a [`Request`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Answer {
    /// One output for each answered step of a read.
    Snapshot {
        /// The snapshot's timestamp.
        at: Timestamp,
        /// The outputs, in the order of the steps.
        outputs: Outputs,
    },
    /// Durable, and the same for ever.
    Final(Outcome),
    /// The ID belongs to a transaction with another fingerprint.
    IdReused,
    /// Only to a [`Request::Peek`]: the ID had no outcome, and may yet get any.
    NoOutcome,
    /// No effect: a shard that the request needs has no majority.
    Unavailable,
    /// No effect: a shard that the request would write to has run out of space.
    DiskFull,
    /// No effect: a queue was full, or time ran out.
    Overloaded,
    /// It may or may not take effect.
    Unknown,
    /// No effect: the steps were worked out from keys that have changed since.
    Outdated,
    /// The keys that a scan found.
    KeyScan(KeyScan),
    /// The ID is older than outcomes are kept. Whatever happened under it, nothing more will.
    Expired,
    /// Every shard that was asked holds this pin.
    Pinned(Pin),
    /// A shard no longer holds the pin.
    SnapshotLost,
    /// One response from each shard that was asked, by number. An `Unpin` waits for none.
    Control(Vec<ControlResponse>),
    /// Only to a [`Request::Outages`].
    Outages(Outages),
    /// Only to a [`Request::History`].
    History(Box<HistoryAnswer>),
}

impl Answer {
    /// Makes its clones [share](Outputs::share) its outputs.
    pub fn share(&mut self) {
        if let Answer::Snapshot { outputs, .. }
        | Answer::Final(Outcome::Committed { outputs, .. }) = self
        {
            outputs.share();
        }
    }
}

/// The shards that have been silent for so long that requests for them are refused without a wait.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outages {
    /// Which shard owns which slots.
    pub slots: SlotMap,
    /// The silent ones, in order.
    pub lost: Vec<GroupId>,
    /// Those that have been silent for less time, and may yet turn out to be lost, in order.
    pub suspected: Vec<GroupId>,
}

impl Outages {
    /// Whether the key belongs to a lost shard.
    pub fn include(&self, key: &[u8]) -> bool {
        self.lost.binary_search(&self.slots.owner_of_key(key)).is_ok()
    }

    /// Whether the key belongs to a suspected shard.
    pub fn may_include(&self, key: &[u8]) -> bool {
        self.suspected.binary_search(&self.slots.owner_of_key(key)).is_ok()
    }
}
