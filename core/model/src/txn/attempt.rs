//! The names of attempts and of requests, and the priority by which wound-wait ranks attempts.

use serde::{Deserialize, Serialize};

use crate::{Slot, Timestamp};

/// One try at a transaction. Attempts sort by start timestamp.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Attempt {
    /// When the attempt began, by its coordinator's clock.
    pub start_ts: Timestamp,
    /// Random for each start of a coordinator.
    #[serde(with = "crate::codec::fixed")]
    pub incarnation: u64,
}

/// Matches a shard's replies to the request that a coordinator sent. Every resend of the request has
/// the same ID. The messages of an [`Attempt`] use the ID into which that attempt converts.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RequestId {
    /// A timestamp that the coordinator's clock issued for this request alone.
    pub issued_at: Timestamp,
    /// As [`Attempt::incarnation`].
    #[serde(with = "crate::codec::fixed")]
    pub incarnation: u64,
}

impl RequestId {
    /// The attempt that a request makes if it takes locks, which is as old as the request.
    #[inline]
    pub fn to_attempt(self) -> Attempt {
        Attempt { start_ts: self.issued_at, incarnation: self.incarnation }
    }
}

impl From<Attempt> for RequestId {
    #[inline]
    fn from(attempt: Attempt) -> RequestId {
        RequestId { issued_at: attempt.start_ts, incarnation: attempt.incarnation }
    }
}

/// An attempt, with what others need in order to compete with it or settle it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxnMeta {
    /// The attempt's name.
    pub attempt: Attempt,
    /// The start timestamp of the transaction's first attempt.
    pub first_start_ts: Timestamp,
    /// Where its transaction record is, or will be.
    pub anchor: Slot,
}

impl TxnMeta {
    /// The lower, the older; the older wins a conflict.
    pub fn priority(&self) -> Attempt {
        Attempt { start_ts: self.first_start_ts, ..self.attempt }
    }
}
