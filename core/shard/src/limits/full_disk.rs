//! What a shard still writes while its disks are full.
//!
//! Deletes are how a full disk is cured, so they pass, with an ID too. But a receipt is kept for
//! ever, and an application that went on sending deletes with IDs would use up the disk's reserve.
//! So receipts draw on a token bucket, which is large enough for a cure and refills very slowly.
//! A transaction that frees more than its receipt takes needs no token, so the application cannot
//! starve the cure.

use std::time::Duration;

use tallyport_model::Instant;

use crate::{
    eval::plan::{Evaluation, Plan},
    mvcc::cache::Cache,
};

/// How many receipts a leader may write at once on full disks. Each can be for a thousand deletes.
const RECEIPT_BURST: u32 = 10_000;
/// After those, it may write one this often, so that a cure is never impossible.
const RECEIPT_INTERVAL: Duration = Duration::from_secs(1);
/// Generously more than a receipt takes on disk, apart from the reply that it holds.
const RECEIPT_BYTES: usize = 1024;

#[derive(Default)]
pub struct ReceiptAllowance {
    /// When the bucket will be full again.
    refilled_at: Instant,
}

impl ReceiptAllowance {
    /// Whether a full disk has space for the plan's receipt, if it has one. This may take a token.
    /// A plan that failed has no evaluation, but its abort is stored too.
    #[inline]
    pub fn may_store_receipt(
        &mut self,
        plan: &Plan,
        evaluation: Option<&Evaluation>,
        cache: &Cache,
        now: Instant,
    ) -> bool {
        let pays_for_it = |evaluation: &Evaluation| {
            plan.freed_bytes(evaluation, cache) > RECEIPT_BYTES + evaluation.outputs.size()
        };
        plan.receipt.is_none() || evaluation.is_some_and(pays_for_it) || self.take(now)
    }

    /// Takes one token, if there is one.
    fn take(&mut self, now: Instant) -> bool {
        let refilled_at = self.refilled_at.max(now) + RECEIPT_INTERVAL;
        let has_token = refilled_at <= now + RECEIPT_INTERVAL * RECEIPT_BURST;
        if has_token {
            self.refilled_at = refilled_at;
        }
        has_token
    }
}
