//! All that one node sends to another, with one module for each protocol.

pub mod control;
pub mod envelope;
pub mod frame;
pub mod health;
pub mod leader_transfer;
pub mod placement;
pub mod protocol;
pub mod pubsub;
pub mod quorum_recovery;
pub mod read_batch;
pub mod records;
pub mod replication;
pub mod room;
pub mod split;
pub mod transport;
