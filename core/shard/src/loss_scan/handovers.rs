//! Finding the intents that a split's cut has taken from its parent, and that its child's survivor lacks.

use tallyport_model::{
    GroupId,
    codec::{self, Malformed},
    protocol::Attempt,
    quorum_recovery::{AttemptState, AuditRequest, TxnSummary},
    rows::{Change, Changes},
    split::Handover,
};

use super::LogScan;
use crate::row_keys::{self, RecordRow};

impl LogScan {
    /// The intents in a handover that this shard still owes. No other surviving row may have them.
    pub(super) fn carried_intents(&self) -> Result<Vec<(Attempt, AttemptState)>, Malformed> {
        let Some(row) = self.txn_records.get(row_keys::HANDOVER) else { return Ok(Vec::new()) };
        let (handover, mut carried) = (codec::decode::<Handover>(row)?, Vec::new());
        for change in handover.chunks.iter().flat_map(|it| Changes::decode(&it.changes)) {
            if let Change::Put { row, value } | Change::Create { row, value } = change?
                && row.starts_with(row_keys::TXN_RECORDS)
                && let RecordRow::Intent(attempt) = RecordRow::parse(row)?
            {
                let anchor = self.decode_intent(value)?.anchor;
                carried.push((attempt, AttemptState::Prepared { anchor }));
            }
        }
        Ok(carried)
    }

    /// Whether this shard is known to have been cut from its parent, and its survivor lacks the handover.
    pub(super) fn lacks_handover(&self, shard: GroupId, request: &AuditRequest) -> bool {
        let summary = request.rebuilt.get(&shard).and_then(Option::as_ref);
        summary.is_some_and(|it| it.shards == 0)
            && shard.0 < self.slots.shard_count()
            && self.slots.origin(shard).is_some()
    }

    /// The summary of the shard from which this one was split, if that is rebuilt from a survivor.
    pub(super) fn parents_summary<'a>(
        &self,
        shard: GroupId,
        request: &'a AuditRequest,
    ) -> Option<&'a TxnSummary> {
        request.rebuilt.get(&self.slots.origin(shard)?.parent)?.as_ref()
    }

    /// Whether this rebuilt shard has the attempt's intent, or may yet get it with its handover.
    pub(super) fn may_hold_intent(
        &self,
        shard: GroupId,
        attempt: Attempt,
        request: &AuditRequest,
    ) -> bool {
        let holder = match self.lacks_handover(shard, request) {
            true => self.parents_summary(shard, request),
            false => request.rebuilt.get(&shard).and_then(Option::as_ref),
        };
        matches!(
            holder.and_then(|it| it.attempts.get(&attempt)),
            Some(AttemptState::Prepared { .. })
        )
    }
}
