//! Addresses, and the envelope that carries a message from one to another.

use serde::{Deserialize, Serialize};

use crate::{
    GroupId, NodeId, Timestamp, placement,
    protocol::{ToCoordinator, ToShard},
    replication, succession,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address {
    pub node: NodeId,
    pub place: Place,
}

/// Something inside a node that takes messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Place {
    /// The node's replica of this group.
    Group(GroupId),
    /// The coordinator on this worker.
    Coordinator(u16),
    /// The node's placement agent.
    Agent,
}

impl Place {
    /// Which of a node's `workers` owns this place.
    pub fn worker(self, workers: u16) -> u16 {
        match self {
            Place::Agent | Place::Group(GroupId::MAP) => 0,
            Place::Group(GroupId(number)) | Place::Coordinator(number) => number % workers,
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    pub from: Address,
    pub to: Address,
    /// The sender's clock, which keeps the receiver's in step.
    pub clock: Timestamp,
    pub message: Message,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    Shard(ToShard),
    Coordinator(ToCoordinator),
    Replication(replication::Message),
    Placement(Box<placement::Message>),
    Succession(succession::Message),
}
