//! The messages by which a contended key's leader hands out the room in that key's lock.
//!
//! ```text
//! leader      --Room::For(0)--> coordinator    the lock is full, so ask before you send more
//! coordinator --Demand--------> leader         these requests wait here, holding nothing
//! leader      --Room::For(n)--> coordinator    it is their turn, so start n and ask again
//! leader      --Room::Open----> coordinator    nobody need ask any longer
//! ```
//!
//! No answer depends on them. One that is lost or repeated costs only time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Blob;

/// Room of which nothing has been heard for this long is given to others.
pub const GRANT_TTL: Duration = Duration::from_millis(50);

/// What a lock protects: a whole key, or one field of a hash.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockName {
    /// The key's name.
    pub key: Blob,
    /// The field, or `None` for the key itself.
    pub field: Option<Blob>,
}

/// The requests that wait in one coordinator for one lock. It replaces that coordinator's last demand.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// The lock that they need.
    pub lock: LockName,
    /// How many there are. With none, it only says that the last room has been used.
    pub requests: u32,
    /// For how long the one that would start next has waited.
    pub waited: Duration,
}

/// What a coordinator may send for a lock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Room {
    /// All that it has, without asking.
    Open,
    /// Only so many requests, and then it must ask.
    For {
        /// How many may start now.
        requests: u32,
        /// Whether more want the lock than it can serve in time, so that the excess is to be refused.
        is_overloaded: bool,
    },
}
