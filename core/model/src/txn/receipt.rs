//! What is remembered of a transaction under its client's ID.

use serde::{Deserialize, Serialize};

use crate::{
    Blob,
    step::{MAX_WRITE_REPLY_BYTES, Output, StepError},
};

/// The most that a transaction with an ID may return, since it is kept for ever.
pub const MAX_RECEIPT_BYTES: usize = 64 << 10;

/// The most that a transaction may return, given its label if it has one.
pub fn max_reply_bytes(idempotency_key: Option<&IdempotencyKey>) -> usize {
    if idempotency_key.is_some() { MAX_RECEIPT_BYTES } else { MAX_WRITE_REPLY_BYTES }
}

/// The client's ID for a transaction, and what its receipt must remember.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    pub id: Blob,
    /// A hash of the request, which tells a resend from a reused ID.
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
    /// Whatever the client protocol needs to turn the outputs into the same reply again.
    pub memo: Blob,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// One output for each answered step, and the label's memo (empty without a label).
    Committed {
        outputs: Vec<Output>,
        memo: Blob,
    },
    Aborted(StepError),
}

/// The final reply, stored under the client's ID.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
    pub outcome: Outcome,
}
