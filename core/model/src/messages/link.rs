//! Testing the link between two nodes, and relaying messages around a link that is broken.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// From one node's link monitor to another's. A pong returns by the path that its ping took, so it
/// proves that the path works in both directions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a `Pong` by the same path.
    Ping {
        /// The sender's monotonic clock, which the pong repeats.
        sent: u64,
        /// The sender has just begun to use this path, and the receiver should reply by it too.
        adopted: bool,
    },
    /// The answer to a `Ping`.
    Pong {
        /// Copied from the ping.
        sent: u64,
    },
}

/// The nodes that an envelope passes through. Its sender chooses them all, so it cannot loop.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayPath {
    /// In order from the sender to the receiver, neither of which is listed.
    pub relays: Vec<NodeId>,
    /// How many of the relays have forwarded the envelope so far.
    pub forwarded: u8,
}

impl RelayPath {
    /// No path has more relays than this.
    pub const MAX_RELAYS: usize = 3;

    /// A path on which no relay has yet forwarded the envelope.
    pub fn through(relays: Vec<NodeId>) -> Box<RelayPath> {
        Box::new(RelayPath { relays, forwarded: 0 })
    }

    /// The relay that has yet to forward the envelope, if there is one.
    pub fn next_relay(&self) -> Option<NodeId> {
        self.relays.get(usize::from(self.forwarded)).copied()
    }

    /// The relays in the order that a reply visits them.
    pub fn reversed(&self) -> Vec<NodeId> {
        self.relays.iter().rev().copied().collect()
    }
}
