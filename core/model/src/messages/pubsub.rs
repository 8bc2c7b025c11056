//! Publishing to the subscribers of every node.
//!
//! Only its own node knows of a subscription. So a worker sends what its clients publish, and what they ask
//! about subscribers, to all nodes, in numbered *rounds*.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Blob, Slot, Timestamp, step::Output};

/// The three kinds of name that a client can subscribe to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Namespace {
    /// That of `SUBSCRIBE` and `PUBLISH`.
    Channel,
    /// That of `PSUBSCRIBE`, whose names match channels.
    Pattern,
    /// That of `SSUBSCRIBE` and `SPUBLISH`.
    ShardChannel,
}

/// A channel or a pattern.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Topic {
    /// Its kind.
    pub namespace: Namespace,
    /// Its name.
    pub name: Blob,
}

/// Something that every node does with its own subscribers. Their outputs are added up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PubSubOp {
    /// Delivers a message, and counts its receivers.
    Publish(Topic, Blob),
    /// Counts those who would receive one.
    Receivers(Topic),
    /// Counts those who have subscribed to this very name.
    Subscribers(Topic),
    /// The names in use that match this one as a pattern, as fields.
    Names(Topic),
    /// Tells of a transaction that publishes, so that its messages can be put in the order of the commits.
    /// Only a worker makes this, and never a client.
    Txn(TxnName, Stage),
}

/// Names a transaction that publishes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TxnName {
    /// As in [`RoundId`].
    pub sender: u64,
    /// Counted from 1.
    pub number: u64,
}

/// Where a transaction's keys can be.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// In these slots.
    Slots(Vec<Slot>),
    /// It finds some of them only as it runs.
    Anywhere,
}

/// What nodes are told of a transaction that publishes, in this order. One that fails has only the first and the last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It starts once this round has ended.
    Announce(Reach),
    /// It has taken effect.
    Commit {
        /// When.
        rank: Rank,
        /// Whether it may have started without this node's answer to its announcement.
        is_late: bool,
    },
    /// One of its messages.
    Publish(Topic, Blob),
    /// It has no further message.
    End,
}

/// A transaction's place among those with which it shares a key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// The timestamp of its commit, or of its snapshot.
    pub at: Timestamp,
    /// A snapshot follows a commit that has the same timestamp.
    pub is_read: bool,
}

impl PubSubOp {
    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        size_of::<PubSubOp>()
            + match self {
                PubSubOp::Txn(_, Stage::Announce(Reach::Slots(slots))) => size_of_val(&slots[..]),
                PubSubOp::Txn(_, Stage::Announce(_) | Stage::Commit { .. } | Stage::End) => 0,
                PubSubOp::Publish(topic, message)
                | PubSubOp::Txn(_, Stage::Publish(topic, message)) => {
                    topic.name.len() + message.len()
                }
                PubSubOp::Receivers(topic)
                | PubSubOp::Subscribers(topic)
                | PubSubOp::Names(topic) => topic.name.len(),
            }
    }

    /// Whether a node must find out if it has missed this. A missed announcement shows at its commit.
    pub fn publishes(&self) -> bool {
        matches!(
            self,
            PubSubOp::Publish(..)
                | PubSubOp::Txn(_, Stage::Commit { .. } | Stage::Publish(..) | Stage::End)
        )
    }
}

/// Names a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundId {
    /// Random for each worker and each start of its process.
    pub sender: u64,
    /// Counted from 1.
    pub number: u64,
}

/// A message between the coordinators of two workers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    /// The receiver serves it once, unless it has served a later one.
    Round {
        /// Its name.
        id: RoundId,
        /// What to do, in order.
        ops: Arc<Vec<PubSubOp>>,
        /// The number of the latest round that published something, and how many milliseconds ago it
        /// ended.
        unconfirmed: Option<(u64, u32)>,
    },
    /// The receiver's output for each op.
    Served(RoundId, Vec<Output>),
    /// The receiver has yet to deliver earlier messages, and wants the round again later.
    Busy(RoundId),
    /// An empty round from a worker that is stopping, and will publish nothing more.
    LastRound {
        /// Its name.
        id: RoundId,
        /// As in any other round.
        unconfirmed: Option<(u64, u32)>,
    },
}

/// No memo begins so, since it is a zero that is encoded with a needless byte.
const STAMP_MARK: [u8; 2] = [0x80, 0];

/// Marks the memo of one copy of a transaction that publishes. Its receipt then shows which copy committed.
pub fn stamped(memo: &[u8], stamp: u64) -> Blob {
    Blob::new(&[&STAMP_MARK[..], &stamp.to_le_bytes(), memo].concat())
}

/// A memo without any such stamp.
#[inline]
pub fn unstamped(memo: &[u8]) -> &[u8] {
    memo.strip_prefix(&STAMP_MARK).and_then(|rest| rest.get(size_of::<u64>()..)).unwrap_or(memo)
}
