//! Why no log entry is larger than [`MAX_ENTRY_BYTES`](tallyport_model::rows::MAX_ENTRY_BYTES), whatever arrives in one turn.
//!
//! An entry that cannot be sent would stop its shard for good, since every later leader would try to
//! send it again. Two kinds of thing go into an entry:
//!
//! - **Large changes**: an intent, a commit or a page of a restore. Each is measured before it is
//!   made and refused above [`MAX_CHANGE_BYTES`], and is made only while the batch is not
//!   [full](EntrySize::is_full). So at most one takes the batch past that mark. An intent's commit is
//!   [measured by its Prepare](crate::eval::plan::vote), and may add [`MAX_MERGE_BYTES`].
//! - **Small notes**: refusals, aborts and marks, of a few dozen bytes each. They go on when the
//!   batch is full, because other shards wait for them. Should they take it to its
//!   [limit](EntrySize::is_at_limit), messages are dropped as the network might drop them.

use tallyport_model::{coverage, protocol::Refusal, request::MAX_RECEIPT_BYTES, step::Outputs};

use crate::{
    Tuning,
    eval::plan::{Evaluation, Plan},
    limits::{
        cost::{MAX_CHANGE_BYTES, MAX_MERGE_BYTES},
        entries::{
            LEAST_FOR_RECORDS, LIMIT_BYTES, MAX_FULL_BYTES, MAX_OUTCOME_BYTES, SMALL_REPLY_BYTES,
        },
    },
    mvcc::cache::Cache,
    outbox::Outbox,
    txn::records::TxnRecords,
};

const _: () = assert!(
    MAX_FULL_BYTES + MAX_CHANGE_BYTES + MAX_MERGE_BYTES.normal() + MAX_OUTCOME_BYTES < LIMIT_BYTES
);

/// The size of the open batch at one moment.
#[derive(Clone, Copy)]
pub struct EntrySize {
    pub bytes: usize,
    /// See [`Tuning::max_batch_bytes`](crate::Tuning::max_batch_bytes).
    pub max_batch_bytes: usize,
}

impl EntrySize {
    /// Whether large changes must wait for the next batch.
    #[inline]
    pub fn is_full(self) -> bool {
        self.bytes > self.max_batch_bytes.min(MAX_FULL_BYTES)
    }

    /// A coordinator lets only a few large writes through at a time, but cannot know that a tiny
    /// `APPEND` will be one, or that a reply will be large. So those leave half of each batch to others.
    #[inline]
    pub fn has_room_for(self, evaluation: &Evaluation, tuning: &Tuning, outbox: &Outbox) -> bool {
        let bytes = evaluation.edited_bytes as usize + evaluation.outputs.size();
        bytes <= tuning.large || !self.is_half_full(outbox)
    }

    /// Large replies count as if they were logged, so that the pace of the log bounds their memory.
    #[inline]
    pub fn is_half_full(self, outbox: &Outbox) -> bool {
        self.bytes + outbox.reply_bytes > self.max_batch_bytes / 2
    }

    /// Whether not even a small note may be added.
    #[inline]
    pub fn is_at_limit(self) -> bool {
        self.bytes > LIMIT_BYTES
    }

    /// The answer to a request whose ID already has a receipt, if it has one.
    #[inline]
    pub fn repeat_receipt(
        self,
        plan: &Plan,
        cache: &Cache,
        outbox: &mut Outbox,
    ) -> Option<Refusal> {
        let bytes = cache[plan.receipt?].value.text()?.len();
        if bytes > SMALL_REPLY_BYTES {
            if self.is_half_full(outbox) {
                coverage::reached("a resent request wakes to a full batch");
                return Some(Refusal::Busy);
            }
            self.count_reply(bytes, outbox);
        }
        plan.stored_receipt(cache).map(|receipt| Refusal::Settled(Box::new(receipt)))
    }

    /// What a transaction record keeps of a commit's answer, in case the `Decide` is sent again. Only a
    /// transaction without an ID can have more outputs than that.
    #[inline]
    pub fn keep_for_record(self, outputs: &Outputs, bytes: usize, outbox: &mut Outbox) -> Outputs {
        // mutant: record_without_reply
        if bytes <= MAX_RECEIPT_BYTES {
            return outputs.clone();
        }
        self.count_reply(bytes, outbox);
        Outputs::new()
    }

    /// Counts a reply against the open batch, which must then be taken even if it holds nothing.
    #[inline]
    pub fn count_reply(self, bytes: usize, outbox: &mut Outbox) {
        outbox.reply_bytes += bytes;
        if self.is_half_full(outbox) {
            outbox.expedite(outbox.open_batch());
        }
    }
}

/// Records stay in memory for a few seconds, so those with sizeable replies may together take no
/// more than the cache does.
#[inline]
pub fn has_room_for_record(reply_bytes: usize, txn_records: &TxnRecords, cache: &Cache) -> bool {
    !(SMALL_REPLY_BYTES..=MAX_RECEIPT_BYTES).contains(&reply_bytes)
        || txn_records.output_bytes <= cache.budget.max(LEAST_FOR_RECORDS)
}
