//! What a shard's leader and its transferee say to each other before a planned leader transfer.
//!
//! None of it bears on safety. The transferee is told only which keys to load, never what they hold.

use serde::{Deserialize, Serialize};

use crate::{Blob, protocol::Attempt};

/// The warm-up protocol, in the order in which its messages are first sent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// From the leader, again and again: get ready to lead.
    Prepare,
    /// From the transferee: which keys do you have in memory, from this position on?
    Ask {
        /// Zero at first, and then the last [`WarmupKeys::next`].
        from: u32,
    },
    /// From the leader: the answer to an `Ask`.
    WarmupKeys(Box<WarmupKeys>),
    /// From the transferee: it has loaded them all, or as many as fit.
    Ready,
    /// From the leader, with each `Prepare`: the anchors of these batches have had their time to answer.
    Stranded(Vec<Attempt>),
}

/// One page of the names of the keys in the leader's cache.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WarmupKeys {
    /// Copied from the `Ask`, so that a repeated page is ignored.
    pub from: u32,
    /// The keys to load.
    pub keys: Vec<Cached>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<u32>,
    /// How many keys the leader has in memory altogether.
    pub total: u32,
}

/// A key that the leader has in memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cached {
    /// The key's name.
    pub name: Blob,
    /// It is a hash whose fields are all in memory.
    pub whole: bool,
}
