//! Making a job from a message, unless that is a copy of an earlier one or the shard is too busy.

use tallyport_model::{
    Blob, Clock, Slot, coverage,
    protocol::{Attempt, Decide, Refusal, RequestId, ToCoordinator},
    request::Receipt,
    step::Step,
};

use super::{Job, Prepare, Requester, Task};
use crate::{
    Effect, Leader,
    eval::plan::Plan,
    keyspace::{clocks::Arrival, steps::keyspace_ops},
    locks::Owner,
    txn::{
        records::{EXPIRY_INCARNATION, Record},
        reservations::Heads,
    },
    wait::Wait,
};

impl Leader {
    pub(crate) fn prepare(
        &mut self,
        requester: Requester,
        prepare: Prepare,
        steps: Vec<Step>,
        id: Option<Blob>,
        clock: &mut Clock,
    ) {
        let (attempt, priority) = (prepare.txn_meta.attempt, prepare.txn_meta.priority());
        // A coordinator sends a Prepare once, so a second copy needs no answer.
        // mutant: prepare_once
        if self.intents.contains(&attempt) || self.txn_records.has_resolved(attempt) {
            return coverage::reached("a Prepare comes again, or after its Resolve");
        }
        if self.jobs.contains(&attempt) {
            return;
        }
        let plan = self.plan_unless_busy(Owner { priority, attempt }, steps, id.as_ref());
        self.begin(requester, attempt, priority, Task::Prepare(prepare), plan, clock);
    }

    pub(crate) fn decide(
        &mut self,
        requester: Requester,
        mut decide: Box<Decide>,
        clock: &mut Clock,
    ) {
        let (attempt, priority) = (decide.txn_meta.attempt, decide.txn_meta.priority());
        // mutant: decide_once
        if let Some((record, batch)) = self.txn_records.record(attempt) {
            coverage::reached("a Decide finds a record");
            let message = ToCoordinator::Decided { attempt, result: record.result.clone() };
            return self.outbox.send_after(batch, Effect::Reply { to: requester.from, message });
        }
        // A large Decide is slow, and so is sent again. It must not be planned again.
        if self.jobs.contains(&attempt) {
            return;
        }
        let steps = std::mem::take(&mut decide.steps);
        let idempotency_key =
            decide.idempotency_key.as_ref().filter(|_| decide.receipt_at.is_none());
        let id = idempotency_key.map(|idempotency_key| &idempotency_key.id);
        let plan = self.plan_unless_busy(Owner { priority, attempt }, steps.to_vec(), id);
        self.begin(requester, attempt, priority, Task::Decide(decide), plan, clock);
    }

    pub(crate) fn finalize_outcome(
        &mut self,
        requester: Requester,
        request_id: RequestId,
        id: &Blob,
        receipt: Option<Receipt>,
        clock: &mut Clock,
    ) {
        let attempt = request_id.to_attempt();
        if let Some((Record { result: Err(refusal), .. }, batch)) = self.txn_records.record(attempt)
        {
            let result = match refusal {
                Refusal::Settled(stored) => Ok(Some((**stored).clone())),
                refusal => Err(refusal.clone()),
            };
            let message = ToCoordinator::OutcomeFinalized { request_id, result };
            return self.outbox.send_after(batch, Effect::Reply { to: requester.from, message });
        }
        let plan = Plan::new(Vec::new(), Some(id), &mut self.cache);
        self.begin(requester, attempt, attempt, Task::FinalizeOutcome(receipt), plan, clock);
    }

    /// The asker repeats its question, so it is told nothing unless the ID has a receipt.
    pub(crate) fn check_receipt(
        &mut self,
        attempt: Attempt,
        asker: Slot,
        id: &Blob,
        clock: &mut Clock,
    ) {
        let name = Attempt { start_ts: clock.issue(), incarnation: EXPIRY_INCARNATION };
        let plan = Plan::new(Vec::new(), Some(id), &mut self.cache);
        self.begin(
            Requester::nobody(&self.tuning, clock),
            name,
            name,
            Task::CheckReceipt { attempt, asker },
            plan,
            clock,
        );
    }

    fn begin(
        &mut self,
        requester: Requester,
        attempt: Attempt,
        priority: Attempt,
        task: Task,
        plan: Plan,
        clock: &mut Clock,
    ) {
        // mutant: decide_once/2
        if self.jobs.contains(&attempt) || self.txn_records.record(attempt).is_some() {
            return plan.finish(&mut self.cache);
        }
        clock.observe(attempt.start_ts);
        let arrival = Arrival::of_request(requester.from.node, self.node, clock, &self.outbox);
        let job = Job::new(requester, attempt, priority, task, plan, arrival, clock);
        if self.is_busy() {
            coverage::reached("a shard is too busy to write");
            return self.refuse(job, Refusal::Busy, clock);
        }
        if let Some(job) = self.pass_reservations(job, Heads::All, clock) {
            self.advance(job, clock);
        }
    }

    /// Gives the job back, unless it must wait for an older command that has reserved one of its keys.
    #[inline]
    pub(super) fn pass_reservations(
        &mut self,
        mut job: Box<Job>,
        heads: Heads,
        clock: &Clock,
    ) -> Option<Box<Job>> {
        let owner = Owner { priority: job.priority, attempt: job.attempt };
        if !self.reservations.hold_back(owner, &job.plan.steps, heads, job.deadline, clock.now()) {
            return Some(job);
        }
        coverage::reached("a writer is held back from a reserved key");
        job.leave_queues(&mut self.locks);
        // The second notice tells its coordinator to give way at once if it is wounded.
        for _ in 0..2 {
            let message =
                ToCoordinator::Waiting { request_id: job.attempt.into(), contended: None };
            self.outbox.send(Effect::Reply { to: job.from, message });
        }
        self.jobs.park(job, Wait::Reservation);
        None
    }

    /// Planning many steps takes long, so those of a write that [`Leader::begin`] is about to refuse
    /// are left out. Those of a write on all keys are left at the gate.
    #[inline]
    fn plan_unless_busy(&mut self, owner: Owner, mut steps: Vec<Step>, id: Option<&Blob>) -> Plan {
        self.reservations.note_write(owner.attempt, &mut steps);
        if self.is_busy() {
            steps = Vec::new();
        } else if keyspace_ops(&steps).next().is_some() {
            self.gate.close(owner, Some(std::mem::take(&mut steps)));
        }
        Plan::new(steps, id, &mut self.cache)
    }

    /// Commits that are waiting for room come before new work.
    fn is_busy(&self) -> bool {
        self.is_shedding
            // mutant: cap_writes
            || self.jobs.len() >= self.tuning.max_parked
            || self.batch_is_full()
            || !self.postponed.is_empty()
    }
}
