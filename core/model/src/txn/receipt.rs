//! What is remembered of a transaction under its client's ID.

use serde::{Deserialize, Serialize};

use crate::{
    Blob,
    step::{MAX_WRITE_REPLY_BYTES, Outputs, StepError, Stop},
};

/// The most that a transaction with an ID may return, since it is kept for ever.
pub const MAX_RECEIPT_BYTES: usize = 64 << 10;

/// The most that a transaction may return, which is less if it has an ID.
pub fn max_reply_bytes(idempotency_key: Option<&IdempotencyKey>) -> usize {
    if idempotency_key.is_some() { MAX_RECEIPT_BYTES } else { MAX_WRITE_REPLY_BYTES }
}

/// The client's ID for a transaction, and what its receipt must remember.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    /// The ID. It is hashed like a key, to choose the shard that holds the receipt.
    pub id: Blob,
    /// A hash of the request, which tells a resend from a reused ID.
    #[serde(with = "crate::codec::fixed")]
    pub fingerprint: u64,
    /// Whatever the client protocol needs to turn the outputs into the same reply again.
    pub memo: Blob,
}

/// How a transaction ended. It never changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Every step took effect.
    Committed {
        /// One output for each answered step.
        outputs: Outputs,
        /// The [`IdempotencyKey::memo`], or empty if the transaction had no ID.
        memo: Blob,
    },
    /// No step took effect, for this reason.
    Aborted(StepError),
    /// No step took effect, and one of them has left a text that says why.
    Stopped(Box<Stop>),
}

/// The final reply, stored under the client's ID.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// See [`IdempotencyKey::fingerprint`].
    #[serde(with = "crate::codec::fixed")]
    pub fingerprint: u64,
    /// The outcome that every resend is given.
    pub outcome: Outcome,
}
