//! What a shard still writes while its disks are full.
//!
//! Deletes and lifetimes are how a full disk is cured, so they pass, with an ID too. But they leave
//! things behind: a receipt, a record in history, or the rows that hold a lifetime. An application
//! that went on sending them would use up the disk's reserve. So what they leave draws on token
//! buckets, which are large enough for a cure and refill very slowly. A transaction that frees more
//! than it leaves needs no token, so the application cannot starve the cure. Nor does
//! anything but a receipt, while the leader can see that most of the reserve is left.

use std::time::Duration;

use tallyport_model::Instant;

use crate::{
    eval::plan::{Evaluation, Plan},
    mvcc::{cache::Cache, header::Value, key::Key, overlay::Overlay},
};

/// Generously more than a receipt takes on disk, apart from the reply that it holds.
const RECEIPT_BYTES: usize = 1024;
/// A bucket gains this much, so that a cure is never impossible.
const BYTES_A_SECOND: u32 = RECEIPT_BYTES as u32;
/// It holds what it gains in this long: 10,000 receipts, each of which can be for a thousand deletes.
const BURST: Duration = Duration::from_secs(10_000);

/// How much of their reserve the shard's full disks have left. Its number is what a byte then costs.
#[derive(Default, Clone, Copy)]
pub enum Reserve {
    /// The leader's own disk is full, and has most of it.
    Spare = 0,
    /// Only followers' disks are full.
    #[default]
    Unknown = 1,
    /// The leader's own disk has used most of it.
    Short = 8,
}

/// Each has its own bucket, so that renewing lifetimes leaves room for the receipts of a cure.
#[derive(Default)]
pub struct Allowance {
    pub reserve: Reserve,
    receipts: Bucket,
    rows: Bucket,
}

impl Allowance {
    /// Whether a full disk has space for what the plan leaves behind. If so, that is charged.
    /// A plan that failed has no evaluation, but its abort is stored too.
    pub fn admit(
        &mut self,
        plan: &Plan,
        evaluation: Option<&Evaluation>,
        cache: &Cache,
        now: Instant,
    ) -> bool {
        let (mut freed, mut rows, mut reply) = (0, 0, 0);
        if let Some(evaluation) = evaluation {
            let left = |(key, new)| left_behind(&cache[key], new, cache.records_history);
            rows = plan.written(evaluation).map(left).sum::<usize>();
            (freed, reply) = (plan.freed_bytes(evaluation, cache), evaluation.outputs.size());
        }
        let is_receipt_free = plan.receipt.is_none() || freed > RECEIPT_BYTES + reply;
        let receipt = if is_receipt_free { 0 } else { RECEIPT_BYTES.max(reply) };
        let rows = rows.saturating_sub(freed) * self.reserve as usize;
        let charged = self.receipts.less(receipt, now).zip(self.rows.less(rows, now));
        if let Some((receipts, rows)) = charged {
            (self.receipts, self.rows) = (receipts, rows);
        }
        charged.is_some()
    }
}

/// Generously more than a write adds. A lifetime has a row in an index, and is also kept with any short
/// value, which is written again beside its old copy.
fn left_behind(key: &Key, new: &Overlay, is_recorded: bool) -> usize {
    let sets_lifetime = key.meta.expires != new.meta.expires && new.value != Value::Missing;
    usize::from(sets_lifetime) * new.logged_bytes(key)
        + usize::from(is_recorded) * new.recorded_bytes(key)
}

#[derive(Default, Clone, Copy)]
struct Bucket {
    /// When it will be full again.
    refilled_at: Instant,
}

impl Bucket {
    /// What is left without so many bytes, if it has them.
    fn less(self, bytes: usize, now: Instant) -> Option<Bucket> {
        let refilled_at =
            self.refilled_at.max(now) + Duration::from_secs(bytes as u64) / BYTES_A_SECOND;
        (refilled_at <= now + BURST).then_some(Bucket { refilled_at })
    }
}
