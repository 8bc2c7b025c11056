//! The one ping by which nodes measure each other, and its answer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    health::{NodeMetrics, SuspicionReport},
    link::Purpose,
};

/// From one node's prober to another's. Either may be lost, late or repeated.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a `Pong`.
    Ping(Ping),
    /// Answers a `Ping`, by the same lane.
    Pong(Pong),
}

/// Which connection a ping and its pong take.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    /// Behind requests, so as to measure the queue that they meet.
    Data,
    /// By a path that the link monitor has chosen, on connections that their senders dialled.
    Link(Purpose),
}

/// The start of one measurement.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Ping {
    /// Tells the sender when it sent the ping, and means nothing to anybody else.
    pub token: u64,
    /// The connection that it takes.
    pub lane: Lane,
    /// The sender's own wall clock, if it wants to know the receiver's.
    pub wall: Option<u64>,
    /// What the sender has concluded of the receiver, once in each round.
    pub report: Option<SuspicionReport>,
    /// Meaningless bytes, which test the path towards the receiver.
    pub padding: Bytes,
    /// The answer should have so many bytes of padding.
    pub answer_padding: usize,
}

/// The answer to a [`Ping`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Pong {
    /// Copied from the ping.
    pub token: u64,
    /// Copied from the ping.
    pub lane: Lane,
    /// The wall clock that the ping gave, and the answering node's own.
    pub walls: Option<(u64, u64)>,
    /// What the answering node has measured of itself, if the pong takes the lane for data.
    pub metrics: Option<NodeMetrics>,
    /// Meaningless bytes, if the ping asked for them.
    pub padding: Bytes,
}

impl Message {
    /// The connection that it takes.
    pub fn lane(&self) -> Lane {
        match self {
            Message::Ping(ping) => ping.lane,
            Message::Pong(pong) => pong.lane,
        }
    }
}
