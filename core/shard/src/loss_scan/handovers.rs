//! Finding the intents that a split's cut has taken from its parent, and that its child's survivor lacks.

use tallyport_model::{
    GroupId, Slot,
    codec::{self, Malformed},
    protocol::Attempt,
    quorum_recovery::{AttemptState, AuditRequest, TxnSummary},
    split::Handover,
};

use super::LogScan;
use crate::{
    row_keys::{self, RecordRow},
    split::rows::ledger_rows,
};

impl LogScan {
    /// The intents in a handover that this shard still owes. No other surviving row may have them.
    pub(super) fn carried_intents(&self) -> Result<Vec<(Attempt, AttemptState)>, Malformed> {
        let Some(row) = self.txn_records.get(row_keys::HANDOVER) else { return Ok(Vec::new()) };
        let (handover, mut carried) = (codec::decode::<Handover>(row)?, Vec::new());
        for (row, value) in ledger_rows(&handover) {
            if let RecordRow::Intent(attempt) = RecordRow::parse(row)? {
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

    /// The rebuilt shard that has this participant's intent, or may yet get it or pass it on in a handover.
    /// `participants` are all of the attempt's.
    pub(super) fn holder_of_intent(
        &self,
        participant: Slot,
        attempt: Attempt,
        participants: &[Slot],
        request: &AuditRequest,
    ) -> Option<GroupId> {
        let has_intent = |summary: &TxnSummary| {
            matches!(summary.attempts.get(&attempt), Some(AttemptState::Prepared { .. }))
        };
        let shard = self.slots.owner(participant);
        // The intent of an attempt that has a part on the parent too is the parent's own.
        let carrier = self.slots.origin(shard).map(|it| it.parent).filter(|&parent| {
            self.parents_summary(shard, request).is_some_and(has_intent)
                && participants.iter().all(|&it| self.slots.owner(it) != parent)
        });
        match request.rebuilt.get(&shard) {
            Some(summary) => {
                let is_carried = carrier.is_some() && self.lacks_handover(shard, request);
                (is_carried || summary.as_ref().is_some_and(has_intent)).then_some(shard)
            }
            // The parent's survivor must have the cut, or its intent is only a copy of the child's.
            None => carrier.filter(|_| {
                self.parents_summary(shard, request).is_some_and(|it| it.shards > shard.0)
            }),
        }
    }
}
