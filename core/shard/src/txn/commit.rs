//! What a Prepare and a Decide log and answer, whether they ran [at once](super::at_once) or as
//! [jobs](super::job).

use tallyport_model::{
    Address, Blob, Clock, Slot, codec, coverage,
    protocol::{Attempt, Refusal, ToCoordinator, WriteResult},
    records::{Decide, Decided, Prepared},
    request::{MAX_RECEIPT_BYTES, Outcome, Receipt},
    step::{
        DelegatedWrite, DelegationId, LateWrites, Lifetimes, MAX_WRITE_REPLY_BYTES, OutputRef,
        Outputs, OutputsRef, Reason, StepError,
    },
};

use super::{
    context::txn_context,
    records::{OwedReceipt, Record},
};
use crate::{
    Leader,
    context::context,
    eval::plan::writes::Writes,
    history::Origin,
    ids::BatchId,
    limits::entry_size,
    mvcc::cache::{ReceiptPlace, Stamp},
    outbox::Letter,
};

/// The outputs of a transaction that may commit next.
#[derive(Default)]
pub struct Reply {
    outputs: Outputs,
    bytes: usize,
    /// What it adds to each counter that is delegated to this anchor.
    delegated: Vec<(DelegationId, i64)>,
    /// What it sets each string to that is delegated here.
    overwrites: Vec<DelegatedWrite>,
    late: Option<Box<LateWrites>>,
}

impl Leader {
    /// The intent has been logged, and its steps have these outputs and edit so many bytes.
    #[inline]
    pub(super) fn answer_prepare(
        &mut self,
        to: Address,
        attempt: Attempt,
        (outputs, edited_bytes): (OutputsRef, u32),
        lifetimes: Lifetimes,
        clock: &Clock,
    ) {
        let bytes = if outputs.is_empty() { 0 } else { outputs.size() };
        self.entry_size().count_reply(bytes, &mut self.outbox);
        let at = clock.reading();
        self.outbox
            .once_logged()
            .push(to, &Prepared { at, attempt, edited_bytes, lifetimes, outputs });
    }

    /// The refusal may reveal keys that are certain only after `batch`.
    #[cold]
    pub(super) fn refuse_prepare(
        &mut self,
        to: Address,
        attempt: Attempt,
        refusal: Refusal,
        batch: BatchId,
    ) {
        self.counters.count_refusal(&refusal);
        let (result, lifetimes) = (Err(refusal), Lifetimes::default());
        let message = ToCoordinator::Prepared { attempt, result, edited_bytes: 0, lifetimes };
        // A failed guard is a read, so it must come from a leader that still leads.
        // mutant: guard_confirmed
        // mutant: guard_committed
        self.outbox.send_confirmed(batch, Letter::Reply { to, message });
    }

    /// Joins the anchor's outputs to the participants', unless the attempt may not commit after all.
    #[inline]
    pub(super) fn make_reply(
        &mut self,
        decide: &Decide,
        own: OutputsRef,
        clock: &mut Clock,
    ) -> Result<Reply, Refusal> {
        let reply =
            if decide.outputs.is_empty() { Reply::default() } else { self.fill_gaps(decide, own)? };
        clock.observe(decide.above);
        // A participant's gate may have opened, in the belief that no commit comes later than this.
        if self.tuning.last_moment_of(decide.txn_meta.attempt) < clock.reading() {
            return Err(Refusal::Wounded);
        }
        Ok(reply)
    }

    #[inline(never)]
    fn fill_gaps(&self, decide: &Decide, own: OutputsRef) -> Result<Reply, Refusal> {
        let (mut reply, mut own) = (Reply::default(), own.iter());
        for output in decide.outputs {
            let output = if matches!(output, OutputRef::Gap) { own.next() } else { Some(output) };
            let sum: Blob;
            let output = match output {
                Some(OutputRef::Delegated(delegated)) => {
                    let Some(value) = self.delegated_sums.true_value(delegated) else {
                        coverage::reached("an anchor does not know a delegation's sum");
                        return Err(Refusal::Wounded);
                    };
                    reply.delegated.push((delegated.delegation, delegated.amount));
                    sum = value.into();
                    if delegated.is_string {
                        OutputRef::String(&sum)
                    } else {
                        OutputRef::Integer(value)
                    }
                }
                Some(OutputRef::Overwrite(write)) => {
                    reply.overwrites.push(codec::decode(write).map_err(|_| Refusal::Wounded)?);
                    continue;
                }
                Some(OutputRef::Steps(_)) | None => continue,
                Some(output) => output,
            };
            reply.bytes += output.size();
            reply.outputs.push(output);
        }
        let has_id = decide.idempotency_key.is_some();
        if reply.bytes > if has_id { MAX_RECEIPT_BYTES } else { MAX_WRITE_REPLY_BYTES } {
            return Err(Refusal::Failed(StepError { reason: Reason::TooLarge, position: 0 }));
        }
        if !entry_size::has_room_for_record(reply.bytes, &self.txn_records, &self.cache) {
            return Err(Refusal::Busy);
        }
        if reply.overwrites.is_empty() {
            return Ok(reply);
        }
        let replaced = self.delegated_sums.replaced_by(&reply.overwrites)?;
        self.add_late_writes(reply, Some(Box::new(replaced)))
    }

    /// Adds what the participants must be told of their keys, which the record must keep.
    #[inline]
    pub(super) fn add_late_writes(
        &self,
        mut reply: Reply,
        late: Option<Box<LateWrites>>,
    ) -> Result<Reply, Refusal> {
        let Some(mut late) = late else { return Ok(reply) };
        if let Some(earlier) = &reply.late {
            *late = earlier.and(&late);
        }
        let bytes = late.size().min(MAX_RECEIPT_BYTES);
        if !entry_size::has_room_for_record(bytes, &self.txn_records, &self.cache) {
            return Err(Refusal::Busy);
        }
        reply.late = Some(late);
        Ok(reply)
    }

    /// Writes the anchor's own keys, the receipt if it belongs here, and the transaction record, in one batch.
    #[inline(never)]
    pub(super) fn commit(
        &mut self,
        to: Address,
        decide: &Decide,
        (writes, place): (Writes, Option<ReceiptPlace>),
        Reply { mut outputs, bytes, delegated, overwrites, late }: Reply,
        clock: &mut Clock,
    ) {
        let (attempt, keys) = (decide.txn_meta.attempt, writes.keys);
        let stamp = Stamp::issue(clock, &self.outbox);
        self.txn_records.note_commit(stamp.at);
        self.counters.commits += 1;
        if !delegated.is_empty() {
            self.delegated_sums.add(delegated, clock.now());
        }
        let mut unresolved = smallvec::SmallVec::<[Slot; 8]>::new();
        decide.participants.iter().for_each(|participant| unresolved.push(participant));
        let origin = Origin { attempt, peers: &unresolved, prepared_at: None };
        self.history.apply_writes(origin, writes, stamp, clock, context!(self));
        self.intents.note_emptied(keys, |key| self.scans.note_emptied(key), txn_context!(self));
        let mut owed = None;
        if let Some(key) = decide.idempotency_key {
            let (fingerprint, memo) = (key.fingerprint, Blob::new(key.memo));
            if let Some(to) = decide.receipt_at {
                owed = Some(OwedReceipt { to, fingerprint, memo });
            } else {
                let outcome = Outcome::Committed { outputs: outputs.clone(), memo };
                let (receipt, origin) = (Receipt { fingerprint, outcome }, Origin::here(attempt));
                let place = place.expect("an ID that no participant has locked belongs here");
                self.history.store_receipt(origin, place, &receipt, stamp, clock, context!(self));
            }
        }
        let mut kept = self.entry_size().keep_for_record(&outputs, bytes, &mut self.outbox);
        if let Some(late) = late {
            coverage::reached("a commit has late writes for its participants");
            self.delegated_sums.overwrite(overwrites, clock.now());
            (kept, outputs) = (late.before(kept.view()), late.before(outputs.view()));
        }
        let record = Record {
            result: Ok(WriteResult { at: stamp.at, outputs: kept }),
            anchor: decide.txn_meta.anchor,
            unresolved,
            receipt: owed,
            keeper: None,
            first_start: Some(decide.txn_meta.first_start_ts).filter(|&it| it < attempt.start_ts),
        };
        self.txn_records.decide(attempt, record, &mut self.outbox);
        self.reservations.note_commit(attempt, clock.now());
        self.outbox
            .once_logged()
            .push(to, &Decided { attempt, at: stamp.at, outputs: outputs.view() });
    }

    /// `unclaimed` is the place of its receipt, if that is here and no intent holds it.
    #[cold]
    pub(super) fn refuse_decide(
        &mut self,
        to: Address,
        decide: &Decide,
        unclaimed: Option<ReceiptPlace>,
        refusal: Refusal,
        clock: &mut Clock,
    ) {
        self.counters.count_refusal(&refusal);
        let result = Err(self.record_refusal(decide, unclaimed, refusal, clock));
        let message = ToCoordinator::Decided { attempt: decide.txn_meta.attempt, result };
        self.outbox.once_logged().push(to, &message);
    }

    /// A refused Decide leaves a record, or a second copy of it could still commit.
    fn record_refusal(
        &mut self,
        decide: &Decide,
        unclaimed: Option<ReceiptPlace>,
        mut refusal: Refusal,
        clock: &mut Clock,
    ) -> Refusal {
        let attempt = decide.txn_meta.attempt;
        if refusal == Refusal::TooOld {
            coverage::reached("a Decide is born below the GC threshold");
            // The coordinator cannot release its intents, and a retry that waited until they were
            // pushed would be too old in its turn.
            for participant in decide.participants.iter() {
                // mutant: too_old_told
                self.txn_records.send_final_status(attempt, participant, &mut self.outbox);
            }
            return refusal;
        }
        // With the receipt here and unclaimed, a failure can be made final in the same batch.
        let outcome = match &refusal {
            Refusal::Failed(fault) if fault.reason != Reason::Outdated => {
                Some(Outcome::Aborted(*fault))
            }
            Refusal::Stopped(stop) => Some(Outcome::Stopped(stop.clone())),
            _ => None,
        };
        if let (Some(outcome), Some(key), Some(place)) =
            (outcome, decide.idempotency_key, unclaimed)
        {
            let receipt = Receipt { fingerprint: key.fingerprint, outcome };
            let (origin, stamp) = (Origin::here(attempt), Stamp::issue(clock, &self.outbox));
            self.history.store_receipt(origin, place, &receipt, stamp, clock, context!(self));
            refusal = Refusal::Settled(Box::new(receipt));
        }
        // mutant: refusal_logged
        let record = Record::refused(&refusal);
        self.txn_records.decide(attempt, record, &mut self.outbox);
        refusal
    }
}
