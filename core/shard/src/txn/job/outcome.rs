//! What a job logs and answers, when it runs and when it is refused.

use tallyport_model::{
    Clock,
    protocol::{Decide, Refusal, ToCoordinator},
    records::{self, List},
    request::IdempotencyKey,
    step::{Lifetimes, Outputs},
};

use super::{Job, Prepare, Task};
use crate::{
    Leader,
    context::context,
    eval::plan::{Evaluation, Plan},
    history::Origin,
    keyspace::expiry,
    mvcc::cache::{ReceiptPlace, Stamp},
    outbox::Letter,
    txn::{
        context::txn_context,
        delegation::{self, overwrites},
        intents::NewIntent,
        records::Record,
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
        self.jobs.report_job(&job, false, txn_context!(self));
        job.leave_queues(&mut self.locks);
        self.large_edits.note_logged(job.attempt, &self.outbox);
        if matches!(job.task, Task::Prepare(_)) {
            self.history.note_if_unrecordable(job.attempt, &job.plan, &evaluation, context!(self));
        }
        let Job { from, attempt, task, plan, requests, arrived, scripts, .. } = *job;
        let message = match task {
            Task::Prepare(Prepare { txn_meta, participant, far_id, tied }) => {
                let delegated = delegation::delegated_counters(&plan, &requests);
                let strings = overwrites::delegated_strings(&plan, &requests);
                let far_id = far_id.as_deref();
                let new = NewIntent { coordinator: from, txn_meta, participant, far_id, tied };
                let most_logged = plan.most_logged_bytes(&evaluation, &self.cache);
                self.intents.log_plan(
                    new,
                    (plan, requests, most_logged),
                    (arrived, lifetimes.soonest),
                    clock,
                    txn_context!(self),
                );
                delegation::join_delegations(
                    txn_meta.anchor,
                    delegated,
                    &mut evaluation.outputs,
                    clock,
                    txn_context!(self),
                );
                let mut outputs = evaluation.outputs.into_reply();
                let ctx = txn_context!(self);
                outputs.extend(overwrites::join_delegations(txn_meta.anchor, strings, clock, ctx));
                let outputs = Outputs::from(outputs);
                let done = (outputs.view(), evaluation.edited_bytes);
                return self.answer_prepare(from, attempt, done, lifetimes, clock);
            }
            Task::Decide(decide) => {
                let own = Outputs::from(std::mem::take(&mut evaluation.outputs).into_reply());
                let decide = &view_of(&decide);
                let late = scripts.and_then(|scripts| scripts.late);
                let reply = self.make_reply(decide, own.view(), clock);
                match reply.and_then(|reply| self.add_late_writes(reply, late)) {
                    Ok(reply) => {
                        self.start_owed_merges(&plan, &evaluation, clock);
                        let writes = plan.writes(&mut evaluation, &requests, &mut self.cache);
                        let receipt = plan.receipt.map(ReceiptPlace::Key);
                        self.commit(from, decide, (writes, receipt), reply, clock);
                    }
                    Err(refusal) => {
                        self.refuse_decide(from, decide, self.unclaimed(&plan), refusal, clock)
                    }
                }
                return plan.finish(&mut self.cache);
            }
            Task::CheckReceipt { .. } => unreachable!("it ends before it takes a lock"),
            Task::Expire(_) => {
                let writes = plan.writes(&mut evaluation, &requests, &mut self.cache);
                expiry::finish_expiry(attempt, writes, &mut self.history, clock, context!(self));
                return plan.finish(&mut self.cache);
            }
            Task::MergeTail => {
                self.finish_merge(attempt, &plan, (evaluation, &requests), clock);
                return plan.finish(&mut self.cache);
            }
            Task::FinalizeOutcome(Some(receipt)) => {
                let stamp = Stamp::issue(clock, &self.outbox);
                self.history.store_receipt(
                    Origin::here(attempt),
                    ReceiptPlace::Key(plan.receipt.expect("it is about an ID")),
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
                return self.outbox.send_confirmed(batch, Letter::Reply { to: from, message });
            }
        };
        self.outbox.once_logged().push(from, &message);
    }

    /// The place of the plan's receipt, if it has one that no intent holds.
    fn unclaimed(&self, plan: &Plan) -> Option<ReceiptPlace> {
        plan.receipt.filter(|&id| !self.locks.is_held(id)).map(ReceiptPlace::Key)
    }

    pub(super) fn refuse(&mut self, mut job: Box<Job>, refusal: Refusal, clock: &mut Clock) {
        job.leave_queues(&mut self.locks);
        let refusal = if job.is_too_old(&self.txn_records) { Refusal::TooOld } else { refusal };
        if !matches!(job.task, Task::Prepare(_) | Task::Decide(_)) {
            self.counters.count_refusal(&refusal);
        }
        let (attempt, batch) = (job.attempt, job.plan.certain_after(&self.cache));
        let reply = |message| Letter::Reply { to: job.from, message };
        match (&job.task, refusal) {
            (Task::Prepare(..), refusal) => self.refuse_prepare(job.from, attempt, refusal, batch),
            (Task::Decide(decide), refusal) => {
                let unclaimed = self.unclaimed(&job.plan);
                self.refuse_decide(job.from, &view_of(decide), unclaimed, refusal, clock);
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
            (Task::MergeTail, Refusal::Busy) => self.repeat_merge(&job.plan, clock),
            (Task::CheckReceipt { .. } | Task::MergeTail, _) => {}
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
}

fn view_of(decide: &Decide) -> records::Decide<'_> {
    let Decide { txn_meta, above, time_left, receipt_at, lifetimes, .. } = *decide;
    records::Decide {
        txn_meta,
        above,
        time_left,
        receipt_at,
        lifetimes,
        idempotency_key: decide.idempotency_key.as_ref().map(IdempotencyKey::as_ref),
        participants: List::of(&decide.participants),
        outputs: decide.outputs.view(),
        steps: decide.steps.view(),
    }
}
