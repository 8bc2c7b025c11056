//! What a job logs and answers, when it runs and when it is refused.

use tallyport_model::{
    Clock, coverage,
    protocol::{Decide, Refusal, ToCoordinator, WriteResult},
    request::{Outcome, Receipt, max_reply_bytes},
    step::{Lifetimes, Output, Reason, StepError},
};

use super::{Job, Prepare, Task};
use crate::{
    Effect, Leader,
    context::context,
    eval::plan::{Evaluation, Plan},
    history::{Origin, Writes},
    keyspace::expiry,
    limits::entry_size,
    locks::LockRequest,
    mvcc::cache::Stamp,
    txn::{
        context::txn_context,
        delegation,
        intents::NewIntent,
        records::{OwedReceipt, Record},
    },
};

impl Leader {
    pub(super) fn run(
        &mut self,
        mut job: Box<Job>,
        mut evaluation: Evaluation,
        lifetimes: Lifetimes,
        clock: &mut Clock,
    ) {
        self.jobs.report_hot_keys(&job, false, txn_context!(self));
        job.leave_queues(&mut self.locks);
        self.large_edits.note_logged(job.attempt, &self.outbox);
        if matches!(job.task, Task::Prepare(_)) {
            self.history.note_if_unrecordable(job.attempt, &job.plan, &evaluation, context!(self));
        }
        let Job { from, attempt, task, plan, requests, arrived, .. } = *job;
        let message = match task {
            Task::Prepare(Prepare { txn_meta, participant, far_id, tied }) => {
                let delegated = delegation::delegated_counters(&plan, &requests);
                let intent = NewIntent {
                    coordinator: from,
                    txn_meta,
                    participant,
                    far_id,
                    tied,
                    plan,
                    requests,
                };
                self.intents.log_intent(intent, arrived, clock, txn_context!(self));
                delegation::join_delegations(
                    txn_meta.anchor,
                    delegated,
                    &mut evaluation.outputs,
                    clock,
                    txn_context!(self),
                );
                self.entry_size().count_reply(evaluation.outputs.size(), &mut self.outbox);
                let done = WriteResult {
                    at: clock.reading(),
                    outputs: evaluation.outputs.into_reply().into(),
                };
                ToCoordinator::Prepared {
                    attempt,
                    result: Ok(done),
                    edited_bytes: evaluation.edited_bytes,
                    lifetimes,
                }
            }
            Task::Decide(decide) => {
                let result = self.commit(*decide, evaluation, &plan, &requests, clock);
                if result.is_ok() {
                    self.reservations.note_commit(attempt, clock.now());
                }
                plan.finish(&mut self.cache);
                ToCoordinator::Decided { attempt, result }
            }
            Task::CheckReceipt { .. } => unreachable!("it ends before it takes a lock"),
            Task::Expire(_) => {
                let writes = Writes { plan: &plan, evaluation, requests: &requests };
                expiry::finish_expiry(attempt, writes, &mut self.history, clock, context!(self));
                return plan.finish(&mut self.cache);
            }
            Task::FinalizeOutcome(Some(receipt)) => {
                let stamp = Stamp::issue(clock, &self.outbox);
                self.history.store_receipt(
                    Origin::here(attempt),
                    &plan,
                    &receipt,
                    stamp,
                    clock,
                    context!(self),
                );
                plan.finish(&mut self.cache);
                // Without a record, a second copy could be refused, which would say "no effect".
                let record = Record::refused(&Refusal::Settled(Box::new(receipt.clone())));
                self.txn_records.decide(attempt, record, &mut self.outbox);
                ToCoordinator::OutcomeFinalized {
                    request_id: attempt.into(),
                    result: Ok(Some(receipt)),
                }
            }
            Task::FinalizeOutcome(None) => {
                // "None yet" is a read: a successor may have stored one.
                let batch = plan.certain_after(&self.cache);
                plan.finish(&mut self.cache);
                let message = ToCoordinator::OutcomeFinalized {
                    request_id: attempt.into(),
                    result: Ok(None),
                };
                // mutant: no_receipt_confirmed
                return self.outbox.send_confirmed(batch, Effect::Reply { to: from, message });
            }
        };
        // mutant: hold_replies
        self.outbox.send_after(self.outbox.open_batch(), Effect::Reply { to: from, message });
    }

    /// Writes the anchor's own keys and the transaction record in one batch.
    fn commit(
        &mut self,
        mut decide: Decide,
        mut evaluation: Evaluation,
        plan: &Plan,
        requests: &[LockRequest],
        clock: &mut Clock,
    ) -> Result<WriteResult, Refusal> {
        let mut own = std::mem::take(&mut evaluation.outputs).into_reply().into_iter();
        let gaps = std::mem::take(&mut decide.outputs).to_vec().into_iter();
        let mut outputs: Vec<_> = gaps
            .filter_map(|known| if known == Output::Gap { own.next() } else { Some(known) })
            .collect();
        let Some(delegated) = self.delegated_sums.evaluate(&mut outputs) else {
            coverage::reached("an anchor does not know a delegation's sum");
            return Err(self.record_refusal(&decide, plan, Refusal::Wounded, clock));
        };
        let reply_bytes: usize = outputs.iter().map(Output::size).sum();
        if reply_bytes > max_reply_bytes(decide.idempotency_key.as_ref()) {
            let refusal = Refusal::Failed(StepError { reason: Reason::TooLarge, position: 0 });
            return Err(self.record_refusal(&decide, plan, refusal, clock));
        }
        if !entry_size::has_room_for_record(reply_bytes, &self.txn_records, &self.cache) {
            return Err(self.record_refusal(&decide, plan, Refusal::Busy, clock));
        }

        clock.observe(decide.above);
        // A participant's gate may have opened, in the belief that no commit comes later than this.
        if self.tuning.last_moment_of(decide.txn_meta.attempt) < clock.reading() {
            return Err(self.record_refusal(&decide, plan, Refusal::Wounded, clock));
        }
        let stamp = Stamp::issue(clock, &self.outbox);
        self.txn_records.note_commit(stamp.at);
        self.counters.commits += 1;
        self.delegated_sums.add(delegated, clock.now());
        let origin = Origin {
            attempt: decide.txn_meta.attempt,
            peers: &decide.participants,
            prepared_at: None,
        };
        let writes = Writes { plan, evaluation, requests };
        self.history.apply_writes(origin, writes, stamp, clock, context!(self));
        self.intents.note_emptied(plan, |key| self.scans.note_emptied(key), txn_context!(self));
        let receipt = match (decide.idempotency_key, decide.receipt_at) {
            (Some(idempotency_key), Some(to)) => Some(OwedReceipt {
                to,
                fingerprint: idempotency_key.fingerprint,
                memo: idempotency_key.memo,
            }),
            (Some(idempotency_key), None) => {
                let outcome = Outcome::Committed {
                    outputs: outputs.clone().into(),
                    memo: idempotency_key.memo,
                };
                let receipt = Receipt { fingerprint: idempotency_key.fingerprint, outcome };
                self.history.store_receipt(
                    Origin::here(decide.txn_meta.attempt),
                    plan,
                    &receipt,
                    stamp,
                    clock,
                    context!(self),
                );
                None
            }
            (None, _) => None,
        };
        let done = WriteResult { at: stamp.at, outputs: outputs.into() };
        let unresolved = decide.participants.into_iter().collect();
        let record = Record {
            result: Ok(self.entry_size().keep_for_record(&done, reply_bytes, &mut self.outbox)),
            anchor: decide.txn_meta.anchor,
            unresolved,
            receipt,
            keeper: None,
            first_start: Some(decide.txn_meta.first_start_ts)
                .filter(|&first| first < decide.txn_meta.attempt.start_ts),
        };
        self.txn_records.decide(decide.txn_meta.attempt, record, &mut self.outbox);
        Ok(done)
    }

    pub(super) fn refuse(&mut self, mut job: Box<Job>, refusal: Refusal, clock: &mut Clock) {
        job.leave_queues(&mut self.locks);
        let refusal = if job.is_too_old(&self.txn_records) { Refusal::TooOld } else { refusal };
        self.counters.count_refusal(&refusal);
        let (attempt, batch) = (job.attempt, job.plan.certain_after(&self.cache));
        let reply = |message| Effect::Reply { to: job.from, message };
        match (&job.task, refusal) {
            (Task::Prepare(..), refusal) => {
                // A failed guard is a read, so it must come from a leader that still leads.
                let message = ToCoordinator::Prepared {
                    attempt,
                    result: Err(refusal),
                    edited_bytes: 0,
                    lifetimes: Lifetimes::default(),
                };
                // mutant: guard_confirmed
                // mutant: guard_committed
                self.outbox.send_confirmed(batch, reply(message));
            }
            (Task::Decide(decide), refusal) => {
                let refusal = self.record_refusal(decide, &job.plan, refusal, clock);
                let message = ToCoordinator::Decided { attempt, result: Err(refusal) };
                self.outbox.send_after(self.outbox.open_batch(), reply(message));
            }
            (Task::Expire(_), _) => {
                self.cache.expiry_index.note_missed_key(clock.now() + self.tuning.sweep)
            }
            (&Task::CheckReceipt { attempt, asker }, Refusal::Settled(_)) => {
                let was_rebuilt = self.history.was_rebuilt_since(attempt.start_ts);
                let was_split = attempt.start_ts < self.splitter.latest_lossy_cut();
                self.txn_records.send_status_by_receipt(
                    attempt,
                    asker,
                    // mutant: split_by_earlier_release
                    was_rebuilt || was_split,
                    &mut self.outbox,
                )
            }
            (Task::CheckReceipt { .. }, _) => {}
            (Task::FinalizeOutcome(_), Refusal::Settled(receipt)) => {
                // A receipt never changes, but a successor may have called its ID expired.
                let outcome = ToCoordinator::OutcomeFinalized {
                    request_id: attempt.into(),
                    result: Ok(Some(*receipt)),
                };
                // mutant: receipt_confirmed
                self.outbox.send_confirmed(batch, reply(outcome));
            }
            (Task::FinalizeOutcome(receipt), refusal) => {
                // As with a Decide, only a record keeps a second copy from being stored.
                let mut batch = batch;
                if receipt.is_some() && refusal != Refusal::TooOld {
                    self.txn_records.decide(attempt, Record::refused(&refusal), &mut self.outbox);
                    batch = self.outbox.open_batch();
                }
                let message = ToCoordinator::OutcomeFinalized {
                    request_id: attempt.into(),
                    result: Err(refusal),
                };
                self.outbox.send_after(batch, reply(message));
            }
        }
        job.plan.finish(&mut self.cache);
    }

    /// A refused Decide leaves a record, or a second copy of it could still commit.
    fn record_refusal(
        &mut self,
        decide: &Decide,
        plan: &Plan,
        mut refusal: Refusal,
        clock: &mut Clock,
    ) -> Refusal {
        if refusal == Refusal::TooOld {
            coverage::reached("a Decide is born below the GC threshold");
            // The coordinator cannot release its intents, and a retry that waited until they were
            // pushed would be too old in its turn.
            for &participant in &decide.participants {
                // mutant: too_old_told
                self.txn_records.send_final_status(
                    decide.txn_meta.attempt,
                    participant,
                    &mut self.outbox,
                );
            }
            return refusal;
        }
        // With the receipt here and unclaimed, a failure can be made final in the same batch.
        let unclaimed = plan.receipt.is_some_and(|id| !self.locks.is_held(id));
        let outcome = match &refusal {
            Refusal::Failed(fault) if fault.reason != Reason::Outdated => {
                Some(Outcome::Aborted(*fault))
            }
            Refusal::Stopped(stop) => Some(Outcome::Stopped(stop.clone())),
            _ => None,
        };
        if let (Some(outcome), Some(idempotency_key), true) =
            (outcome, &decide.idempotency_key, unclaimed)
        {
            let receipt = Receipt { fingerprint: idempotency_key.fingerprint, outcome };
            let stamp = Stamp::issue(clock, &self.outbox);
            self.history.store_receipt(
                Origin::here(decide.txn_meta.attempt),
                plan,
                &receipt,
                stamp,
                clock,
                context!(self),
            );
            refusal = Refusal::Settled(Box::new(receipt));
        }
        // mutant: refusal_logged
        let record = Record::refused(&refusal);
        self.txn_records.decide(decide.txn_meta.attempt, record, &mut self.outbox);
        refusal
    }
}
