//! Testing the link between two nodes, and relaying messages around a link that is broken.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// From one node's link monitor to another's. A pong returns by the path that its ping took, so it
/// proves that the path works in both directions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a `Pong` by the same path.
    Ping {
        /// The sender's monotonic clock, which the pong repeats.
        sent: u64,
        /// What the path is to the sender.
        purpose: Purpose,
        /// Meaningless bytes, which test whether the path carries large packets.
        padding: Bytes,
    },
    /// The answer to a `Ping`.
    Pong {
        /// Copied from the ping.
        sent: u64,
        /// Copied from the ping.
        padding: Bytes,
    },
}

/// Why a ping was sent by its path.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The sender is only trying the path, and the receiver need do nothing but answer.
    Trial,
    /// The sender has just begun to use these relays, and the receiver should reply by them too.
    Adoption {
        /// The direct link carries small packets, so only a large one can show that it has mended.
        loses_large_packets: bool,
    },
    /// The sender still uses these relays, so the receiver should doubt the direct link.
    Upkeep {
        /// As for an adoption, which the sender may never have sent.
        loses_large_packets: bool,
    },
}

/// The nodes that a frame passes through. Its sender chooses them all, so it cannot loop.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RelayPath {
    /// In order from the sender to the receiver, neither of which is listed.
    pub relays: Vec<NodeId>,
    /// How many of the relays have forwarded the frame so far.
    pub forwarded: u8,
}

impl RelayPath {
    /// No path has more relays than this.
    pub const MAX_RELAYS: usize = 3;

    /// A path on which no relay has yet forwarded the frame.
    pub fn through(relays: Vec<NodeId>) -> RelayPath {
        RelayPath { relays, forwarded: 0 }
    }

    /// The relay that has yet to forward the frame, if there is one.
    pub fn next_relay(&self) -> Option<NodeId> {
        self.relays.get(usize::from(self.forwarded)).copied()
    }

    /// The relays in the order that a reply visits them.
    pub fn reversed(&self) -> Vec<NodeId> {
        self.relays.iter().rev().copied().collect()
    }
}
