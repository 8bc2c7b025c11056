//! A worker's two ends of [the rounds](tallyport_model::pubsub) that carry published messages.
//!
//! Neither touches a shard, so elections, moves and splits mean nothing to a subscriber.
//!
//! A receiver trusts no silence. A worker that has sent one round sends more for as long as it lives, and each
//! names the last that published anything. A node that has not served that one closes its subscribers, and
//! so does a node for which the rounds stop, unless the worker has said that one was its last.

mod doubts;
mod publisher;
mod receiver;
mod tally;

use std::time::Duration;

pub use receiver::Subscribers;
pub(crate) use {doubts::Doubts, publisher::Publisher, receiver::Receiver};

use crate::limits::pubsub::HEARTBEATS_PER_SECOND;

/// The longest pause between a publisher's rounds, in a cluster of this size.
fn heartbeat_interval(nodes: usize) -> Duration {
    Duration::from_secs(nodes.div_ceil(HEARTBEATS_PER_SECOND).max(1) as u64)
}
