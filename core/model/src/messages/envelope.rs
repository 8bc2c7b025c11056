//! Addresses, and the envelope that carries a message from one to another.

use serde::{Deserialize, Serialize};

use crate::{
    GroupId, NodeId, Pressure, Probe, Timestamp, health, leader_transfer,
    link::{self, RelayPath},
    placement,
    protocol::{ToCoordinator, ToShard},
    pubsub, replication, sync_clock, wall_time,
};

/// The sender or the receiver of a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    /// The node.
    pub node: NodeId,
    /// The part of that node.
    pub endpoint: Endpoint,
}

/// An address as an envelope encodes it. A node's ID is random, so a varint would save one byte at most.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Address")]
struct FixedAddress {
    #[serde(with = "FixedNodeId")]
    node: NodeId,
    endpoint: Endpoint,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "NodeId")]
struct FixedNodeId(#[serde(with = "crate::codec::fixed::wire")] u64);

/// Something inside a node that takes messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Endpoint {
    /// The node's replica of this group.
    Group(GroupId),
    /// The coordinator on this worker.
    Coordinator(u16),
    /// The node's placement agent.
    Agent,
}

impl Endpoint {
    /// Which of a node's `workers` owns this endpoint.
    pub fn worker(self, workers: u16) -> u16 {
        match self {
            Endpoint::Agent | Endpoint::Group(GroupId::MAP) => 0,
            Endpoint::Group(GroupId(number)) | Endpoint::Coordinator(number) => number % workers,
        }
    }
}

/// A message with its addresses. It may be lost, delayed, reordered or delivered twice.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// The sender, to which any reply goes.
    #[serde(with = "FixedAddress")]
    pub from: Address,
    /// The final receiver, even if the envelope is being relayed.
    #[serde(with = "FixedAddress")]
    pub to: Address,
    /// The sender's clock, which keeps the receiver's in step.
    pub clock: Timestamp,
    /// The sender's own wall clock, which shows a receiver that it may have slept, and the latest time
    /// that a script has been told. They are [packed together](crate::told_time::SentTimes).
    #[serde(with = "crate::codec::fixed::wire")]
    pub wall: u64,
    /// Times the round trip between the two nodes. A busy link's envelopes seldom have one.
    pub probe: Option<Probe>,
    /// The pressure of the worker that sent it. It is set only on a message for a coordinator.
    pub pressure: Pressure,
    /// The contents.
    pub message: Message,
    /// The path to take, which is set only while the direct link between the two nodes is broken.
    pub relay: Option<Box<RelayPath>>,
    /// The edition of the users that the sending worker enforces.
    pub users_edition: u64,
    /// The history that the sending worker is in.
    pub history: placement::HistoryId,
    /// How many shards the sending worker routes by, which names one division of the slots.
    pub shards: u16,
}

#[cfg(test)]
tallyport_golden::sent_types!(Envelope);

impl Envelope {
    /// An envelope that takes the direct link.
    pub fn new(from: Address, to: Address, clock: Timestamp, message: Message) -> Envelope {
        let (wall, pressure, users_edition) = (0, Pressure(0), 0);
        let history = placement::HistoryId::NONE;
        Envelope {
            from,
            to,
            clock,
            wall,
            probe: None,
            pressure,
            message,
            relay: None,
            users_edition,
            history,
            shards: 0,
        }
    }

    /// The node that the envelope must be carried to next: a relay, or its receiver.
    #[inline]
    pub fn next_hop(&self) -> NodeId {
        self.relay.as_ref().and_then(|path| path.next_relay()).unwrap_or(self.to.node)
    }
}

/// A message of any protocol.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    /// A request to a shard's leader, from a coordinator or another shard.
    Shard(ToShard),
    /// A shard's reply to a coordinator.
    Coordinator(ToCoordinator),
    /// Raft, between two replicas of one group.
    Replication(replication::Message),
    /// Cluster membership and the shard map, between placement agents.
    Placement(Box<placement::Message>),
    /// The warm-up before a planned change of leader.
    LeaderTransfer(leader_transfer::Message),
    /// A test of the path between two nodes.
    Link(link::Message),
    /// The slow-node detector's measurements.
    Health(Box<health::Message>),
    /// A reading of another node's wall clock.
    WallTime(wall_time::Message),
    /// Whether the disks of a cluster that has started are from one moment.
    SyncCheck(Box<sync_clock::Message>),
    /// What clients publish, on its way to the subscribers of each node.
    PubSub(Box<pubsub::Message>),
}

impl Envelope {
    /// The latest timestamp to which it could raise its receiver's clock.
    #[inline]
    pub fn latest_timestamp(&self) -> Timestamp {
        match &self.message {
            Message::Shard(message) => self.clock.max(message.latest_timestamp()),
            Message::Coordinator(message) => self.clock.max(message.latest_timestamp()),
            _ => self.clock,
        }
    }
}
