//! The words that every other crate speaks: keys, steps, timestamps, messages and rows.
//!
//! Nothing here does anything by itself. Start with [`request`] for what a client may ask, and
//! [`protocol`] for how coordinators and shards settle it.

pub mod activity;
mod attempt;
mod blob;
pub mod codec;
pub mod consistency;
pub mod disk;
mod envelope;
pub mod event;
pub mod health;
mod identity;
pub mod key_scan;
pub mod leader_transfer;
pub mod link;
pub mod order;
pub mod placement;
mod pressure;
pub mod probe;
pub mod protocol;
mod receipt;
pub mod recovery;
pub mod replication;
pub mod request;
pub mod rows;
mod slot;
pub mod stages;
pub mod step;
mod threshold;
mod time;
pub mod transport;
pub mod users;
pub mod work;

pub use blob::{Blob, integer};
pub use envelope::{Address, Endpoint, Envelope, Message};
pub use identity::{ClusterId, GroupId, NodeId, ReplicaId};
pub use pressure::Pressure;
pub use slot::Slot;
pub use threshold::Threshold;
pub use time::{Clock, Instant, TimeLeft, Timestamp};

/// A map whose order depends only on what was put in it, so that a seed replays exactly.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// See [`HashMap`].
pub type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;
