//! The anchor's side of resolution: telling a participant how an attempt has ended.

use tallyport_model::{
    Clock, Slot, coverage,
    protocol::{Attempt, CheckStatus, Refusal, Status, ToShard},
};

use super::records::{Record, TxnRecords};
use crate::{
    Tuning,
    ids::BatchId,
    outbox::{Letter, Outbox},
};

impl TxnRecords {
    /// Aborts the attempt unless it has been decided. Its job, if it had one here, must have ended.
    pub fn answer_push(&mut self, attempt: Attempt, asker: Slot, outbox: &mut Outbox) {
        if self.record(attempt).is_none() && !self.is_forgotten(attempt) {
            coverage::reached("a push aborts an attempt");
            // mutant: push_logged
            self.decide(attempt, Record::refused(&Refusal::Wounded), outbox);
        }
        self.send_final_status(attempt, asker, outbox);
    }

    /// For an attempt whose ID has a receipt here. Only the attempt that stored it can commit, and the
    /// copy of that one's record stays until every participant has resolved.
    pub fn send_status_by_receipt(
        &self,
        attempt: Attempt,
        to: Slot,
        may_lack_record: bool,
        outbox: &mut Outbox,
    ) {
        // A rebuild may have lost the attempt's own receipt, and another has then taken its place.
        // A split by an earlier release may have put the receipt and the record on different sides.
        // mutant: receipt_after_rebuild
        if may_lack_record && self.record(attempt).is_none() {
            return;
        }
        coverage::reached("the ID's shard tells a participant how an attempt ended");
        let unrecorded = (Status::TooOld, outbox.open_batch());
        let (status, batch) = self.final_status(attempt, to, outbox).unwrap_or(unrecorded);
        let message = ToShard::Status { attempt, status };
        outbox.send_after(batch, Letter::Tell { to, message, routine: false });
    }

    /// For an attempt that has a record, or is below the GC threshold.
    pub fn send_final_status(&self, attempt: Attempt, to: Slot, outbox: &mut Outbox) {
        let (status, batch) =
            self.final_status(attempt, to, outbox).expect("the attempt has ended");
        let message = ToShard::Status { attempt, status };
        outbox.send_after(batch, Letter::Tell { to, message, routine: false });
    }

    pub fn answer_lookup(
        &mut self,
        lookup: CheckStatus,
        clock: &mut Clock,
        tuning: &Tuning,
        outbox: &mut Outbox,
    ) {
        let CheckStatus { attempt, asker, at, serial } = lookup;
        let tell = |status| Letter::Tell {
            to: asker,
            message: ToShard::Status { attempt, status },
            routine: false,
        };
        if let Some((status, batch)) = self.final_status(attempt, asker, outbox) {
            return outbox.send_after(batch, tell(status));
        }
        // "Undecided" is a read at `at`: neither this leader nor the next may commit below it.
        // mutant: undecided_timestamp
        clock.observe(at);
        // mutant: lookup_ceiling
        let batch = self.cover(at, tuning, outbox);
        // mutant: lookup_confirmed
        outbox.send_confirmed(batch, tell(Status::Undecided { serial }));
    }

    /// How the attempt ended, if it has, and the batch that makes that so. A record beats the GC threshold.
    fn final_status(
        &self,
        attempt: Attempt,
        asker: Slot,
        outbox: &Outbox,
    ) -> Option<(Status, BatchId)> {
        // mutant: record_beats_floor
        match self.record(attempt) {
            Some((record, batch)) => {
                // mutant: hold_status
                Some((record.commit_for(asker).map_or(Status::Aborted, Status::Committed), batch))
            }
            None => self.is_forgotten(attempt).then(|| (Status::TooOld, outbox.open_batch())),
        }
    }
}
