//! Addresses, and the envelope that carries a message from one to another.

use serde::{Deserialize, Serialize};

use crate::{
    GroupId, NodeId, Pressure, Timestamp, health, leader_transfer,
    link::{self, RelayPath},
    placement,
    protocol::{ToCoordinator, ToShard},
    replication,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address {
    pub node: NodeId,
    pub endpoint: Endpoint,
}

/// Something inside a node that takes messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Endpoint {
    /// The node's replica of this group.
    Group(GroupId),
    /// The coordinator on this worker.
    Coordinator(u16),
    /// The node's placement agent.
    Agent,
}

impl Endpoint {
    /// Which of a node's `workers` owns this place.
    pub fn worker(self, workers: u16) -> u16 {
        match self {
            Endpoint::Agent | Endpoint::Group(GroupId::MAP) => 0,
            Endpoint::Group(GroupId(number)) | Endpoint::Coordinator(number) => number % workers,
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    pub from: Address,
    pub to: Address,
    /// The sender's clock, which keeps the receiver's in step.
    pub clock: Timestamp,
    /// The pressure of the worker that sent it. It is set only on a message for a coordinator.
    pub pressure: Pressure,
    pub message: Message,
    /// Only while the direct link between the two nodes is broken.
    pub relay: Option<Box<RelayPath>>,
}

impl Envelope {
    /// An envelope that takes the direct link.
    pub fn new(from: Address, to: Address, clock: Timestamp, message: Message) -> Envelope {
        Envelope { from, to, clock, pressure: Pressure(0), message, relay: None }
    }

    /// The node that the envelope must be carried to next: a relay, or its receiver.
    #[inline]
    pub fn next_hop(&self) -> NodeId {
        self.relay.as_ref().and_then(|path| path.next_relay()).unwrap_or(self.to.node)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    Shard(ToShard),
    Coordinator(ToCoordinator),
    Replication(replication::Message),
    Placement(Box<placement::Message>),
    LeaderTransfer(leader_transfer::Message),
    Link(link::Message),
    Health(Box<health::Message>),
}
