//! How a shard, the *parent*, gives the upper part of its slots to a new Raft group, the *child*.
//!
//! ```text
//! parent's leader                    child's leader
//!   │◄────────Progress─────────────────│ it holds nothing, and serves nobody
//!   │─────────Chunk───────────────────►│ the rows of those slots, and then each change to them
//!   │◄────────Progress─────────────────│
//!   │ logs the cut: the slots are gone, and the handover is a row
//!   │─────────Handover────────────────►│ logs the last chunks and the open intents, and serves
//!   │◄────────Serving──────────────────│
//!   │ deletes the rows of those slots
//! ```
//!
//! The *cut* is the one entry at which the slots change hands. A leader that fails before it leaves
//! only a copy to begin again, and any leader after it can send the handover. Every message may be
//! lost, late or repeated.
//!
//! A recovery can leave the child without the copy that the handover builds on. So the parent keeps
//! its rows, frozen, until the child serves, and copies them again if the child refuses the handover.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Slot;

/// Names one try at the copy. A child drops what it has for a later one, and ignores earlier ones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Session {
    /// The Raft term of the parent's leader.
    pub term: u64,
    /// How many tries that leader has begun, plus [`Session::AFTER_CUT`] if this one copies frozen rows.
    pub count: u64,
}

impl Session {
    /// The mark of a copy of frozen rows. It keeps the order, since no other try follows a leader's cut.
    pub const AFTER_CUT: u64 = 1 << 32;

    /// Whether the leader that began it already had the cut.
    pub fn follows_cut(self) -> bool {
        self.count >= Session::AFTER_CUT
    }
}

/// One piece of the copy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// A session's chunks are numbered from zero, and are logged in that order.
    pub number: u64,
    /// Encoded [`Changes`](crate::rows::Changes).
    pub changes: Bytes,
    /// How many keys the copy has after this chunk, if it is then a state that the parent once had.
    pub keys: Option<u64>,
}

/// All that the child may lack at the cut. The last chunk makes it a shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The try that reached the cut.
    pub session: Session,
    /// The chunks that the child had not acknowledged, in order.
    pub chunks: Vec<Chunk>,
}

/// What a child that does not serve yet has committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The latest try of which it has any chunk.
    pub session: Session,
    /// How many of that try's chunks it has.
    pub chunks: u64,
    /// Whether all of its replicas are up to date, so that it is as safe as the parent.
    pub is_replicated: bool,
}

/// A message between a parent and its child.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To the child.
    Chunk(Session, Chunk),
    /// To the child, once a cut has committed that deleted the parent's rows.
    Handover(Handover),
    /// To a child that a recovery has taken back to before a handover which the parent has since
    /// deleted. The child is to serve with what it has. It has the term of the parent's leader, and
    /// [changes](crate::rows::Changes) that write the parent's settings.
    OnlySettings(u64, Bytes),
    /// To every replica of the child, from a parent that must know whether it serves.
    Ask,
    /// To the parent, after each chunk and every so often.
    Progress(Progress),
    /// To the parent: the child has committed its handover.
    Serving,
    /// As [`Message::Handover`], from a parent that still has the rows.
    Offer(Handover),
    /// To the parent: the child lacks the copy on which the offer of this session builds.
    Refused(Session),
}

/// What a shard's leader reports about splits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitReport {
    /// How many shards there were after the last split in which this one took part, or else zero.
    pub shards: u16,
    /// The slot before which about half of its recent requests fall, if any slot divides them.
    pub load_median: Option<Slot>,
    /// How far it has come with a split that it has been told to make, until it hears that the child serves.
    pub stage: Option<Stage>,
}

/// What a split is doing, or waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The rows are being copied.
    Copying,
    /// A replica of the child is missing or behind.
    AwaitingReplicas,
    /// A backup is copying its snapshot, or a restore is filling the shard.
    AwaitingBackup,
    /// Splits end in the order in which they began.
    AwaitingTurn,
    /// An open transaction has keys in both halves.
    AwaitingTransactions,
    /// The parent has been rebuilt, and serves nobody until it knows whether it has lost its cut.
    InDoubt,
}

impl Stage {
    /// The stage, for a person.
    pub fn describe(self) -> &'static str {
        match self {
            Stage::Copying => "copying half of its rows",
            Stage::AwaitingReplicas => "waiting for every replica of the new shard",
            Stage::AwaitingBackup => "waiting for a backup's snapshot or a restore to finish",
            Stage::AwaitingTurn => "waiting for an earlier split to finish",
            Stage::AwaitingTransactions => "waiting for transactions that span both halves",
            Stage::InDoubt => "serving nobody until it hears from the new shard",
        }
    }
}

#[cfg(test)]
tallyport_golden::stored_types!(Handover);
