//! Addresses, the messages of all protocols, and one message with its addresses.

use serde::{Deserialize, Serialize};

use crate::{
    GroupId, NodeId, Timestamp,
    frame::{Frame, OpenFrame, Route, Stamp, WorkerId},
    health, leader_transfer, placement,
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
    /// In a record, the coordinators' numbers begin here. Those of shards are lower.
    const FIRST_COORDINATOR: u16 = 0x8000;
    const AGENT: u16 = GroupId::MAP.0 - 1;

    /// Which of a node's `workers` owns this endpoint.
    #[inline]
    pub fn worker(self, workers: u16) -> u16 {
        match self {
            Endpoint::Agent | Endpoint::Group(GroupId::MAP) => 0,
            Endpoint::Group(GroupId(number)) | Endpoint::Coordinator(number) => number % workers,
        }
    }

    #[inline(always)]
    pub(crate) fn to_bits(self) -> u16 {
        match self {
            Endpoint::Group(group) => group.0,
            Endpoint::Coordinator(number) => Endpoint::FIRST_COORDINATOR | number,
            Endpoint::Agent => Endpoint::AGENT,
        }
    }

    #[inline(always)]
    pub(crate) fn from_bits(bits: u16) -> Endpoint {
        match bits {
            Endpoint::FIRST_COORDINATOR..Endpoint::AGENT => {
                Endpoint::Coordinator(bits - Endpoint::FIRST_COORDINATOR)
            }
            Endpoint::AGENT => Endpoint::Agent,
            _ => Endpoint::Group(GroupId(bits)),
        }
    }
}

/// One message of a [`Frame`], decoded. Only tests and observers see messages in this form.
#[derive(Debug, Clone)]
pub struct Envelope {
    /// The sender, to which any reply goes.
    pub from: Address,
    /// The receiver.
    pub to: Address,
    /// The stamp of its frame.
    pub stamp: Stamp,
    /// The contents.
    pub message: Message,
}

impl Envelope {
    /// A message from a worker of which only the clock is known.
    pub fn new(from: Address, to: Address, clock: Timestamp, message: Message) -> Envelope {
        Envelope { from, to, stamp: Stamp { clock, ..Stamp::default() }, message }
    }

    /// A frame of this message alone. It does not say how many workers either node has.
    pub fn to_frame(&self) -> Frame {
        let [from, to] = [self.from, self.to].map(|it| WorkerId { node: it.node, index: 0, of: 0 });
        let mut open = OpenFrame::new(Route { from, to }, Vec::new());
        open.push(self.from.endpoint, self.to.endpoint, &self.message);
        open.seal(&self.stamp)
    }
}

impl Frame {
    /// Those of its messages that can be decoded.
    pub fn envelopes(&self) -> impl Iterator<Item = Envelope> {
        let (route, stamp) = (self.route(), self.stamp());
        self.records().filter_map(move |record| {
            let from = Address { node: route.from.node, endpoint: record.from() };
            let to = Address { node: route.to.node, endpoint: record.to() };
            Some(Envelope { from, to, stamp, message: record.message().ok()? })
        })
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
    /// The slow-node detector's measurements.
    Health(Box<health::Message>),
    /// A reading of another node's wall clock.
    WallTime(wall_time::Message),
    /// Whether the disks of a cluster that has started are from one moment.
    SyncCheck(Box<sync_clock::Message>),
    /// What clients publish, on its way to the subscribers of each node.
    PubSub(Box<pubsub::Message>),
}

impl Message {
    /// The latest timestamp in it to which it could raise its receiver's clock.
    #[inline]
    pub fn latest_timestamp(&self) -> Timestamp {
        match self {
            Message::Shard(message) => message.latest_timestamp(),
            Message::Coordinator(message) => message.latest_timestamp(),
            _ => Timestamp(0),
        }
    }
}
