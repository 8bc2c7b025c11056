//! Running a write, or making a job of it, unless it is a copy of an earlier one or the shard is too busy.

use tallyport_model::{
    Address, Blob, Clock, Slot, coverage,
    protocol::{Attempt, Refusal, RequestId, ToCoordinator, ToShard},
    records::{self, ToShardRef},
    request::Receipt,
    step::StepsRef,
};

use super::{Job, Prepare, Requester, Task};
use crate::{
    Engine, Leader,
    eval::plan::{Draft, Plan},
    keyspace::steps::keyspace_ops,
    locks::Owner,
    outbox::Letter,
    row_keys,
    txn::{
        records::{EXPIRY_INCARNATION, Record},
        reservations::Heads,
    },
    wait::Wait,
};

impl Leader {
    #[inline(never)]
    pub(crate) fn prepare(
        &mut self,
        from: Address,
        prepare: &records::Prepare,
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        let attempt = prepare.txn_meta.attempt;
        // A coordinator sends a Prepare once, so a second copy needs no answer.
        // mutant: prepare_once
        if self.intents.contains(&attempt) || self.txn_records.has_ended(attempt) {
            return coverage::reached("a Prepare comes again, or after its Resolve");
        }
        if self.jobs.contains(&attempt) {
            return;
        }
        let outcome = self.with_draft(|it, draft| {
            it.prepare_at_once(from, prepare, draft, engine, clock).ok_or(draft.soonest.is_some())
        });
        let bytes = prepare.steps.as_bytes().len();
        if let Err(needs_time) = outcome
            && !(needs_time && self.hold(from, &ToShardRef::Prepare(*prepare), bytes, clock))
        {
            self.begin_prepare(from, prepare, clock);
        }
    }

    #[cold]
    fn begin_prepare(&mut self, from: Address, prepare: &records::Prepare, clock: &mut Clock) {
        self.stir();
        let &records::Prepare { txn_meta, participant, time_left, id, steps, .. } = prepare;
        if !row_keys::can_hold_all(steps, id, self.range) {
            return;
        }
        let (attempt, priority) = (txn_meta.attempt, txn_meta.priority());
        let (far_id, tied) = (prepare.far_id.map(Blob::new), prepare.tied.map(|it| it.to_set()));
        let task = Task::Prepare(Prepare { txn_meta, participant, far_id, tied });
        let plan = self.plan_unless_busy(Owner { priority, attempt }, steps, id);
        let requester = Requester { from, deadline: time_left.deadline(clock.now()) };
        self.begin(requester, attempt, priority, task, plan, clock);
    }

    #[inline(never)]
    pub(crate) fn decide(
        &mut self,
        from: Address,
        decide: &records::Decide,
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        let attempt = decide.txn_meta.attempt;
        // mutant: decide_once
        if self.txn_records.has_record(attempt) {
            return self.repeat_decision(from, attempt);
        }
        // A large Decide is slow, and so is sent again. It must not be planned again.
        if self.jobs.contains(&attempt) {
            return;
        }
        let outcome = self.with_draft(|it, draft| {
            it.decide_at_once(from, decide, draft, engine, clock).ok_or(draft.soonest.is_some())
        });
        let bytes = decide.steps.as_bytes().len() + decide.outputs.as_bytes().len();
        let Err(may_expire) = outcome else { return };
        let needs_time = may_expire || self.history.is_recording() && Draft::suits(decide.steps);
        if !(needs_time && self.hold(from, &ToShardRef::Decide(*decide), bytes, clock)) {
            self.begin_decide(from, decide, clock);
        }
    }

    #[cold]
    fn repeat_decision(&mut self, to: Address, attempt: Attempt) {
        coverage::reached("a Decide finds a record");
        let (record, batch) = self.txn_records.record(attempt).expect("it has one");
        let message = ToCoordinator::Decided { attempt, result: record.result };
        self.outbox.send_after(batch, Letter::Reply { to, message });
    }

    #[cold]
    fn begin_decide(&mut self, from: Address, decide: &records::Decide, clock: &mut Clock) {
        self.stir();
        let id = decide.idempotency_key.map(|key| key.id);
        let own_id = id.filter(|_| decide.receipt_at.is_none());
        if !id.is_none_or(row_keys::can_name)
            || !row_keys::can_hold_all(decide.steps, own_id, self.range)
        {
            return;
        }
        let (attempt, priority) = (decide.txn_meta.attempt, decide.txn_meta.priority());
        let plan = self.plan_unless_busy(Owner { priority, attempt }, decide.steps, own_id);
        let requester = Requester { from, deadline: decide.time_left.deadline(clock.now()) };
        let rest = ToShardRef::Decide(records::Decide { steps: StepsRef::default(), ..*decide });
        let ToShard::Decide(rest) = rest.to_owned() else { unreachable!("it is a Decide") };
        self.begin(requester, attempt, priority, Task::Decide(rest), plan, clock);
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
                Refusal::Settled(stored) => Ok(Some(*stored)),
                refusal => Err(refusal),
            };
            let message = ToCoordinator::OutcomeFinalized { request_id, result };
            return self.outbox.send_after(batch, Letter::Reply { to: requester.from, message });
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
        if self.jobs.contains(&attempt) || self.txn_records.has_record(attempt) {
            return plan.finish(&mut self.cache);
        }
        clock.observe(attempt.start_ts);
        let arrival = self.arrival_of(requester.from, clock);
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
        let message = ToCoordinator::Waiting { request_id: job.attempt.into(), contended: None };
        self.outbox.send(Letter::Reply { to: job.from, message });
        self.jobs.park(job, Wait::Reservation);
        None
    }

    /// Planning many steps takes long, so those of a write that [`Leader::begin`] is about to refuse
    /// are left out. Those of a write on all keys are left at the gate.
    #[inline]
    fn plan_unless_busy(&mut self, owner: Owner, steps: StepsRef, id: Option<&[u8]>) -> Plan {
        let mut steps = if self.is_busy() { Vec::new() } else { steps.to_vec() };
        self.reservations.note_write(owner.attempt, &mut steps);
        if keyspace_ops(&steps).next().is_some() {
            self.gate.close(owner, Some(std::mem::take(&mut steps)));
        }
        Plan::new(steps, id.map(Blob::new).as_ref(), &mut self.cache)
    }

    /// Commits that are waiting for room come before new work.
    #[inline]
    pub(in crate::txn) fn is_busy(&self) -> bool {
        self.is_shedding
            // mutant: cap_writes
            || self.jobs.len() >= self.tuning.max_parked
            || self.batch_is_full()
            || !self.postponed.is_empty()
    }
}
