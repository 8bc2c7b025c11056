//! Steps on all of a shard's keys at once, and what keeps keys that expire together from parting.

use serde::{Deserialize, Serialize};

use super::UnixMillis;
use crate::{Slot, Timestamp, key_scan::Cursor};

/// A step whose key only chooses its shard. Like any other, it sees what earlier steps have written.
///
/// A `since` comes from a [key scan](crate::key_scan) of that shard, whose names the request's other
/// steps deal with. If the shard has forgotten what it created after that, the step fails as
/// [`Outdated`](super::Reason::Outdated).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyspaceOp {
    /// How many keys the shard has.
    Count,
    /// The keys that the scan may have missed, as fields. Each value is the key's
    /// [`Kind`](super::ReadOp::Kind), in decimal.
    Created {
        /// When the scan was made.
        since: Timestamp,
        /// Where the scan began.
        from: Cursor,
        /// The first cursor that it left out.
        until: Cursor,
    },
    /// Deletes the keys that the scan may have missed, and fails as outdated unless none is then left.
    Flush {
        /// When the scan was made.
        since: Timestamp,
    },
}

impl KeyspaceOp {
    /// Whether its result can depend on this key, which lies in this slot.
    pub fn covers(self, slot: Slot, key: &[u8]) -> bool {
        let KeyspaceOp::Created { from, until, .. } = self else { return true };
        (from..until).contains(&Cursor::of(slot, key))
    }
}

/// What a request has seen of expiry, on one shard or on several.
///
/// Each key is deleted by a commit of its own, so one timestamp can lie between two deletions that
/// were due together. A request that has seen only one of those must look again.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifetimes {
    /// No key that it found expires before this.
    pub soonest: Option<UnixMillis>,
    /// None of its keys has expired with a later time than this.
    pub expired: Option<UnixMillis>,
}

impl Lifetimes {
    /// Notes a key that was found, and its time if it has one.
    #[inline]
    pub fn note_found(&mut self, expires: Option<UnixMillis>) {
        self.soonest = self.soonest.into_iter().chain(expires).min();
    }

    /// Adds what the same request has seen elsewhere.
    #[inline]
    pub fn merge(&mut self, other: Lifetimes) {
        self.note_found(other.soonest);
        self.expired = self.expired.max(other.expired);
    }

    /// Whether a key may have outlived another whose time was no earlier.
    #[inline]
    pub fn is_torn(self) -> bool {
        self.soonest.is_some() && self.soonest <= self.expired
    }
}
