//! Finding the intents that a split's cut has taken from its parent, and that its child's survivor lacks.

use tallyport_model::{
    GroupId, Slot,
    codec::{self, Malformed},
    protocol::Attempt,
    quorum_recovery::{AttemptState, AuditRequest, Finding, PartState, TxnOutcome, TxnSummary},
    split::Handover,
};

use super::{Intent, LogScan};
use crate::{
    limits::loss_scan::MAX_FINDINGS,
    row_keys::{self, RecordRow},
    split::rows::ledger_rows,
};

impl LogScan {
    /// The intents in a handover that this shard still owes. No other surviving row may have them.
    pub(super) fn carried_intents(&self) -> Result<Vec<(Attempt, Intent)>, Malformed> {
        let Some(row) = self.txn_records.get(row_keys::HANDOVER) else { return Ok(Vec::new()) };
        let (handover, mut carried) = (codec::decode::<Handover>(row)?, Vec::new());
        for (row, value) in ledger_rows(&handover) {
            if let RecordRow::Intent(attempt) = RecordRow::parse(row)? {
                carried.push((attempt, self.decode_intent(value)?));
            }
        }
        Ok(carried)
    }

    /// Describes those intents on behalf of the child, whose own audit finds none until it has the handover.
    /// Neither shard can tell how they will end.
    pub(super) fn examine_handover(&mut self, request: &AuditRequest) -> Result<(), Malformed> {
        for (attempt, intent) in self.carried_intents()? {
            let child = self.slots.owner(intent.participant);
            let fate = match request.rebuilt.get(&intent.anchor) {
                // The anchor's own audit says whether it is affected.
                None => None,
                Some(anchor) => match anchor.as_ref().and_then(|it| it.attempts.get(&attempt)) {
                    Some(AttemptState::Committed) => None,
                    Some(AttemptState::Prepared { .. }) | None => Some(TxnOutcome::InDoubt),
                    Some(_) => continue,
                },
            };
            let shards = [intent.anchor, self.shard, child].into_iter();
            let rebuilt = Vec::from_iter(shards.filter(|it| request.rebuilt.contains_key(it)));
            if rebuilt.is_empty() {
                continue;
            }
            let finding =
                Finding { fate, ..intent.describe(attempt, rebuilt, PartState::SplitAway) };
            match self.audit.carried.len() < MAX_FINDINGS {
                true => self.audit.carried.push((child, finding)),
                false => self.audit.omitted += 1,
            }
        }
        Ok(())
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
