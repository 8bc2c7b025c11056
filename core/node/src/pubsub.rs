//! A worker's two ends of [the rounds](tallyport_model::pubsub) that carry published messages.
//!
//! Neither touches a shard, so elections, moves and splits mean nothing to a subscriber.

mod publisher;
mod receiver;
mod tally;

pub use receiver::Subscribers;
pub(crate) use {publisher::Publisher, receiver::Receiver};
