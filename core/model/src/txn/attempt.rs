//! How one try at a transaction is named, and how it ranks against others.

use serde::{Deserialize, Serialize};

use crate::{Slot, Timestamp};

/// One try at a transaction. Attempts sort by start timestamp.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Attempt {
    pub start_ts: Timestamp,
    /// Random for each start of a coordinator.
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u64,
}

/// An attempt, with what others need in order to compete with it or settle it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxnMeta {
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
