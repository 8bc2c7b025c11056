//! What a shard's leader and its transferee say to each other before a planned leader transfer.
//!
//! None of it bears on safety. The transferee is told only which keys to load, never what they hold.

use serde::{Deserialize, Serialize};

use crate::Blob;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// From the leader, again and again: get ready to lead.
    Prepare,
    /// From the transferee: which keys do you have in memory, from this place on?
    Ask {
        from: u32,
    },
    WarmupKeys(Box<WarmupKeys>),
    /// From the transferee: it has loaded them all, or as many as fit.
    Ready,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WarmupKeys {
    pub from: u32,
    pub keys: Vec<Cached>,
    pub next: Option<u32>,
    /// How many keys the leader has in memory altogether.
    pub total: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cached {
    pub name: Blob,
    /// It is a hash whose fields are all in memory.
    pub whole: bool,
}
