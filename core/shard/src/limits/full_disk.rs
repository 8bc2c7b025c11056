//! What a shard still writes while its disks are full.
//!
//! Deletes and lifetimes are how a full disk is cured, so they pass, with an ID too. But they leave
//! things behind: a receipt, a record in history, or the rows that hold a lifetime. An application
//! that went on sending them would use up the disk's reserve. So what they leave draws on token
//! buckets, which are large enough for a cure and refill very slowly. A transaction that frees more
//! than it leaves needs no token, so the application cannot starve the cure. Nor does
//! anything but a receipt, while the leader can see that most of the reserve is left.
//!
//! What a delete frees is free only after a compaction, and until then its log entry and its tombstones take
//! more. Only a disk knows when that is, and how much all of its shards have logged. So while one says that it
//! is *reclaiming*, nothing is deleted: not by a request, nor by expiry, retention or a split.
//!
//! An expiry leaves a record in history too. If it cannot pay for that, the sweep passes over its key,
//! and a request that meets the key is refused. Even without history it writes a log entry and tombstones
//! at once, and frees nothing until a compaction. So the sweep is paced, to let compactions keep up.

use std::time::Duration;

use tallyport_model::Instant;

use crate::{
    eval::plan::{Evaluation, Plan},
    ids::BatchId,
    limits::{
        disk_reserve::{
            BURST, BYTES_A_SECOND, ENTRY_BYTES, RECEIPT_BYTES, SAVING_TIME, SWEEP_LEAD, SWEEP_STEP,
        },
        saving::Saving,
    },
    mvcc::{cache::Cache, header::Value, key::Key, overlay::Overlay},
    row_keys,
};

/// How much of their reserve the shard's full disks have left. Its number is what a byte then costs.
#[derive(Default, Clone, Copy)]
pub enum Reserve {
    /// Those that a commit needs have most of it.
    Spare = 0,
    /// Only followers' disks are full, and the cluster's version does not yet let them say.
    #[default]
    Unknown = 1,
    /// One that a commit needs has used most of it.
    Short = 8,
}

/// Each has its own bucket, so that renewing lifetimes leaves room for the receipts of a cure.
#[derive(Default)]
pub struct Allowance {
    pub reserve: Reserve,
    pub is_reclaiming: bool,
    saves_some_until: Instant,
    saves_most_until: Instant,
    /// The latest entry that has taken a request, and the most that its requests will log.
    entry: (BatchId, usize),
    receipts: Bucket,
    rows: Bucket,
    swept_keys: Bucket,
    met_keys: Bucket,
    /// When the sweep's pace will have caught up with the keys that it has deleted.
    swept_until: Instant,
}

/// What has found that a key is overdue.
#[derive(Clone, Copy)]
pub enum Finder {
    Sweep,
    Request,
}

impl Allowance {
    /// A leader hears only whether a follower is full, and one that has just ceased to be has little room.
    #[inline]
    pub fn saving(&mut self, is_full: bool, is_nearly_full: bool, now: Instant) -> Saving {
        if is_full {
            self.saves_most_until = now + SAVING_TIME;
        }
        if is_nearly_full {
            self.saves_some_until = now + SAVING_TIME;
        }
        if now < self.saves_most_until {
            Saving::Most
        } else if now < self.saves_some_until {
            Saving::Some
        } else {
            Saving::Nothing
        }
    }

    /// Whether the full disks can afford to log the plan's writes now. If so, they are counted against the
    /// `open` entry. An intent is counted for what its commit will log.
    pub fn admit_to_log(
        &mut self,
        plan: &Plan,
        evaluation: &Evaluation,
        cache: &Cache,
        (open, is_empty): (BatchId, bool),
        saving: Saving,
    ) -> bool {
        let logged = |(key, new): (_, &Overlay)| {
            // A record in history names each field, however the rows are deleted.
            if !cache.records_history && new.empties_bulky_key(&cache[key], saving) {
                new.logged_bytes_but_fields(&cache[key]) + row_keys::row_overhead(&cache[key].name)
            } else {
                new.logged_bytes(&cache[key])
            }
        };
        let bytes: usize = plan.written(evaluation).map(logged).sum();
        if bytes == 0 {
            return true;
        }
        let before = if self.entry.0 == open && !is_empty { self.entry.1 } else { 0 };
        // mutant: deletes_await_reclaiming
        if self.is_reclaiming || before >= ENTRY_BYTES {
            return false;
        }
        self.entry = (open, before + bytes);
        true
    }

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
            rows = self.cost_of_rows(plan, evaluation, cache);
            (freed, reply) = (plan.freed_bytes(evaluation, cache), evaluation.outputs.size());
        }
        let is_receipt_free = plan.receipt.is_none() || freed > RECEIPT_BYTES + reply;
        let receipt = if is_receipt_free { 0 } else { RECEIPT_BYTES.max(reply) };
        let charged = self.receipts.less(receipt, now).zip(self.rows.less(rows, now));
        if let Some((receipts, rows)) = charged {
            (self.receipts, self.rows) = (receipts, rows);
        }
        charged.is_some()
    }

    /// The same for an expiry. One that a request has begun always goes on, since that request expects
    /// its key to be gone. It may leave a debt, and then [no other may begin](Self::may_meet_overdue_key).
    pub fn admit_expiry(
        &mut self,
        finder: Finder,
        plan: &Plan,
        evaluation: &Evaluation,
        cache: &Cache,
        now: Instant,
    ) -> bool {
        let cost = self.cost_of_rows(plan, evaluation, cache);
        match finder {
            Finder::Request => self.met_keys = self.met_keys.overdrawn(cost, now),
            Finder::Sweep => {
                let is_small = plan.freed_bytes(evaluation, cache) <= RECEIPT_BYTES;
                let step = SWEEP_STEP * u32::from(is_small);
                let until = self.swept_until.max(now) + step;
                match self.swept_keys.less(cost, now).filter(|_| until <= now + SWEEP_LEAD) {
                    Some(left) => (self.swept_keys, self.swept_until) = (left, until),
                    None => return false,
                }
            }
        }
        true
    }

    /// Whether a request may have an overdue key deleted on a full disk.
    pub fn may_meet_overdue_key(&self, cache: &Cache, now: Instant) -> bool {
        !self.is_reclaiming
            && (!cache.records_history
                || matches!(self.reserve, Reserve::Spare)
                || self.met_keys.less(0, now).is_some())
    }

    fn cost_of_rows(&self, plan: &Plan, evaluation: &Evaluation, cache: &Cache) -> usize {
        let left = |(key, new)| left_behind(&cache[key], new, cache.records_history);
        let rows = plan.written(evaluation).map(left).sum::<usize>();
        rows.saturating_sub(plan.freed_bytes(evaluation, cache)) * self.reserve as usize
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
        Some(self.overdrawn(bytes, now)).filter(|left| left.refilled_at <= now + BURST)
    }

    /// What is left without so many bytes, which may be less than nothing.
    fn overdrawn(self, bytes: usize, now: Instant) -> Bucket {
        let wait = Duration::from_secs(bytes as u64) / BYTES_A_SECOND;
        Bucket { refilled_at: self.refilled_at.max(now) + wait }
    }
}
