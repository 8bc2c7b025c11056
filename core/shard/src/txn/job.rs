//! Prepare, Decide, Seal and expiry. Each is a *job* that needs all of its keys at once.
//!
//! A job loads its keys, [waits](wound_wait) for its locks, and runs or is refused. A Prepare logs an
//! intent, which keeps the locks. A Decide is the anchor's part and the decision in one log entry, so
//! unlike a textbook participant the anchor never prepares, and holds no lock afterwards.

mod wound_wait;

use tallyport_model::{
    Address, Blob, Clock, Endpoint, Instant, NodeId, Slot,
    activity::{Action, Scope},
    coverage,
    cpu_cost::CpuCost,
    protocol::{Attempt, Decide, Refusal, RequestId, ToCoordinator, TxnMeta, WriteResult},
    request::{Outcome, Receipt, max_reply_bytes},
    step::{Lifetimes, Output, Reason, SMALL_WRITE_BYTES, Step, StepError, UnixMillis, weigh},
};

use crate::{
    Effect, Leader,
    backup::pin::MAX_HOLD_BACK,
    context::context,
    eval::plan::{Evaluation, Limits, Plan},
    history::{Origin, Writes},
    keyspace::{
        expiry::Arrival,
        gate::Passage,
        steps::{self, keyspace_ops},
        sweep::Sweep,
    },
    limits::{entry_size, log_queue::Verdict},
    locks::{EXPIRY_PRIORITY, Lock, LockRequest, LockWaiter, Mode, Owner},
    mvcc::{
        cache::{BlockedRequest, Cache, Stamp},
        census::ReadPoint,
    },
    txn::{
        context::txn_context,
        delegation,
        intents::{NewIntent, TiedKeys},
        records::{EXPIRY_INCARNATION, OwedReceipt, Record},
    },
};

/// A coordinator that already anchors on a hot key is reminded of it once in this many requests.
const HOT_REMINDER: u16 = 8;

/// Who has asked for a job, and when that coordinator stops waiting for it to run.
#[derive(Clone, Copy)]
pub struct Requester {
    pub from: Address,
    pub deadline: Instant,
}

pub struct Job {
    from: Address,
    deadline: Instant,
    attempt: Attempt,
    priority: Attempt,
    task: Task,
    plan: Plan,
    /// The locks that it needs, once its keys are loaded.
    requests: Vec<LockRequest>,
    arrived: Instant,
    arrival: Arrival,
    loads: usize,
    /// Whether it is in the queues of all of its locks.
    is_queued: bool,
    /// The one of `requests` whose lock will wake it.
    sleeps_on: Option<usize>,
}

/// What a Prepare says of its attempt.
pub struct Prepare {
    pub txn_meta: TxnMeta,
    /// This shard, as the anchor knows it.
    pub participant: Slot,
    /// The transaction's ID, if that belongs on another participant.
    pub far_id: Option<Blob>,
    pub tied: TiedKeys,
}

enum Task {
    Prepare(Prepare),
    Decide(Box<Decide>),
    FinalizeOutcome(Option<Receipt>),
    /// Another participant's question about this attempt. It takes no lock.
    CheckReceipt {
        attempt: Attempt,
        asker: Slot,
    },
    Expire,
}

impl Job {
    /// Whether it is the deletion of an overdue key, and waits only for that key to be loaded.
    pub fn is_loading_to_expire(&self) -> bool {
        matches!(self.task, Task::Expire) && self.loads > 0
    }

    /// Whether it is the deletion of a key whose time is before this, or is not yet known.
    pub fn may_expire_before(&self, time: UnixMillis, cache: &Cache) -> bool {
        let is_due = |id| cache[id].meta.expires.is_some_and(|at| at.get() < time);
        self.is_loading_to_expire()
            || matches!(self.task, Task::Expire) && self.plan.keys().any(is_due)
    }

    fn new(
        Requester { from, deadline }: Requester,
        attempt: Attempt,
        priority: Attempt,
        task: Task,
        plan: Plan,
        arrival: Arrival,
        clock: &Clock,
    ) -> Job {
        Job {
            from,
            deadline,
            attempt,
            priority,
            task,
            plan,
            requests: Vec::new(),
            arrived: clock.now(),
            arrival,
            loads: 0,
            is_queued: false,
            sleeps_on: None,
        }
    }

    /// Whether it keeps its keys after it has run.
    fn holds(&self) -> bool {
        matches!(self.task, Task::Prepare(..))
    }

    /// A receipt counts here only if it merely fences an ID. For others, see [`crate::limits::full_disk`].
    fn may_add_data(&self) -> bool {
        matches!(self.task, Task::FinalizeOutcome(None))
            || self.plan.steps.iter().any(|step| step.op.may_add_data())
    }

    /// The requests with which it is queued, each with whether it sleeps on that one.
    pub fn queued_requests(&self) -> impl Iterator<Item = (LockWaiter, &LockRequest, bool)> {
        let queued = self.requests.iter().enumerate().filter(|_| self.is_queued);
        queued.map(|(place, request)| (self.waiter(), request, self.sleeps_on == Some(place)))
    }

    /// Whether a lock or a load will wake it.
    pub fn will_be_woken(&self) -> bool {
        self.sleeps_on.is_some() || self.loads > 0
    }

    fn enter(&self, cache: &Cache) -> Scope {
        let (action, id) = match &self.task {
            Task::Prepare(..) => (Action::Prepare, self.plan.id(cache)),
            Task::Decide(decide) => {
                (Action::Decide, decide.idempotency_key.as_ref().map(|it| &*it.id))
            }
            Task::FinalizeOutcome(_) | Task::CheckReceipt { .. } => {
                (Action::FinalizeOutcome, self.plan.id(cache))
            }
            Task::Expire => (Action::Expire, None),
        };
        self.plan.enter(action, self.attempt, id)
    }

    fn waiter(&self) -> LockWaiter {
        let owner = Owner { priority: self.priority, attempt: self.attempt };
        let anchor = match &self.task {
            Task::Prepare(prepare) => Some(prepare.txn_meta.anchor),
            _ => None,
        };
        LockWaiter {
            owner,
            holds: self.holds(),
            anchor,
            arrived: self.arrived,
            is_queued: self.is_queued,
        }
    }
}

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
        if self.intents.contains(&attempt) || self.txn_records.has_resolved(attempt) {
            return coverage::reached("a Prepare comes again, or after its Resolve");
        }
        if self.jobs.contains_key(&attempt) {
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
        if let Some((record, batch)) = self.txn_records.record(attempt) {
            coverage::reached("a Decide finds a record");
            let message = ToCoordinator::Decided { attempt, result: record.result.clone() };
            return self.outbox.send_after(batch, Effect::Reply { to: requester.from, message });
        }
        // A large Decide is slow, and so is sent again. It must not be planned again.
        if self.jobs.contains_key(&attempt) {
            return;
        }
        let steps = std::mem::take(&mut decide.steps);
        let idempotency_key =
            decide.idempotency_key.as_ref().filter(|_| decide.receipt_at.is_none());
        let id = idempotency_key.map(|idempotency_key| &idempotency_key.id);
        let plan = self.plan_unless_busy(Owner { priority, attempt }, steps, id);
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
            self.nobody(clock),
            name,
            name,
            Task::CheckReceipt { attempt, asker },
            plan,
            clock,
        );
    }

    /// The requester of a job for which no coordinator waits.
    fn nobody(&self, clock: &Clock) -> Requester {
        let from = Address { node: NodeId(0), endpoint: Endpoint::Agent };
        Requester { from, deadline: clock.now() + self.tuning.coordinator_timeout }
    }

    /// Nobody asked for this job, and nobody is told how it ends.
    pub(crate) fn expire(&mut self, attempt: Attempt, plan: Plan, clock: &mut Clock) {
        let nobody = self.nobody(clock);
        let arrival = Arrival::By(clock.wall_limit());
        let job = Job::new(nobody, attempt, EXPIRY_PRIORITY, Task::Expire, plan, arrival, clock);
        self.advance(job, clock);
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
        if self.jobs.contains_key(&attempt) || self.txn_records.record(attempt).is_some() {
            return plan.finish(&mut self.cache);
        }
        clock.observe(attempt.start_ts);
        let arrival = self.arrival_from(requester.from, clock);
        let job = Job::new(requester, attempt, priority, task, plan, arrival, clock);
        if self.is_busy() {
            coverage::reached("a shard is too busy to write");
            return self.refuse(job, Refusal::Busy, clock);
        }
        if self.reservations.hold_back(&job.plan.steps, job.deadline, clock.now()) {
            coverage::reached("a writer is held back from a reserved key");
            return self.refuse(job, Refusal::Busy, clock);
        }
        self.advance(job, clock);
    }

    /// Planning many steps takes long, so those of a write that [`Leader::begin`] is about to refuse
    /// are left out. Those of a write on all keys are left at the gate.
    #[inline]
    fn plan_unless_busy(&mut self, owner: Owner, mut steps: Vec<Step>, id: Option<&Blob>) -> Plan {
        if self.is_busy() {
            steps = Vec::new();
        } else if keyspace_ops(&steps).next().is_some() {
            self.gate.close(owner, Some(std::mem::take(&mut steps)));
        }
        Plan::new(steps, id, &mut self.cache)
    }

    /// Returns whether the job may go on past the [gate](crate::keyspace::gate), which is closed. If
    /// not, it will be woken once.
    fn approach_gate(&mut self, job: &mut Job, now: Instant) -> Result<bool, Refusal> {
        if matches!(job.task, Task::Expire) {
            return if self.gate.is_held(&self.intents) { Err(Refusal::Busy) } else { Ok(true) };
        }
        let (owner, has_steps) = (job.waiter().owner, !job.plan.steps.is_empty());
        let is_parked = |attempt| self.jobs.contains_key(&attempt);
        match self.gate.approach(owner, has_steps, is_parked, &mut self.intents) {
            Passage::Pass => {}
            Passage::Enter(steps) => {
                let id = job.plan.receipt.map(|id| self.cache[id].name.clone());
                let steps = steps::complete_flushes(steps, &self.cache);
                let plan = Plan::new(steps, id.as_ref(), &mut self.cache);
                std::mem::replace(&mut job.plan, plan).finish(&mut self.cache);
            }
            Passage::Wait => {
                self.polled.add(BlockedRequest::Job(job.attempt), now);
                return Ok(false);
            }
            Passage::Refuse(refusal) => return Err(refusal),
        }
        Ok(true)
    }

    fn is_busy(&self) -> bool {
        self.is_shedding || self.jobs.len() >= self.tuning.max_parked || !self.has_room_to_log()
    }

    /// Commits that are waiting for room come before new work.
    fn has_room_to_log(&self) -> bool {
        !self.batch_is_full() && self.postponed.is_empty()
    }

    /// Counts each job once, when it first waits or runs. One that fails on arrival does not count,
    /// so a key that has sold out cools, and is then refused as a participant, with nothing logged.
    fn report_hot_keys(&mut self, job: &Job, must_wait: bool) {
        if job.is_queued || matches!(job.task, Task::FinalizeOutcome(_) | Task::Expire) {
            return;
        }
        for LockRequest { lock, mode, .. } in &job.requests {
            let key = &mut self.cache[lock.key];
            let counts = matches!(mode, Mode::Exclusive | Mode::Delegated)
                || *mode == Mode::Read && key.has_history();
            // A counter that everybody adds to needs no anchor, but its flood must be told from others.
            if *mode == Mode::Add
                && self.counters.prepares.is_multiple_of(u64::from(HOT_REMINDER).pow(2))
                && self.locks.get(lock).is_some_and(Lock::is_crowded)
            {
                let rank = self.rank.update(key.heat.rank(), job.arrived);
                let message = ToCoordinator::Hot { key: key.name.clone(), heat: 0, rank };
                self.outbox.send(Effect::Reply { to: job.from, message });
            }
            if !counts || Some(lock.key) == job.plan.receipt {
                continue;
            }
            let (number, heat) = key.heat.count(job.arrived);
            let rank = self.rank.update(key.heat.rank(), job.arrived);
            // Any other coordinator may be about to hold or wait for locks in the wrong order.
            let is_known = matches!(job.task, Task::Decide(_)) && !must_wait;
            // However few want it exclusively, they hold up all the rest if they are not anchored.
            let is_hot =
                heat >= self.tuning.hot || self.locks.get(lock).is_some_and(Lock::is_crowded);
            if is_hot && (!is_known || number.is_multiple_of(HOT_REMINDER)) {
                let message = ToCoordinator::Hot { key: key.name.clone(), heat, rank };
                self.outbox.send(Effect::Reply { to: job.from, message });
            }
        }
    }

    /// Whether this attempt is waiting here for its keys or for a later turn, and has yet to run.
    pub fn is_loading_for(&self, attempt: Attempt) -> bool {
        self.jobs.get(&attempt).is_some_and(|job| job.loads > 0)
    }

    /// Takes a job as far as it can go: to its end, or back among the parked.
    fn advance(&mut self, mut job: Job, clock: &mut Clock) {
        let _activity = job.enter(&self.cache);
        CpuCost::ShardAttempt.count();
        self.stop_sleeping(&mut job);

        // Refuse what cannot run, before anything is loaded for it.
        if self.is_too_old(&job) {
            return self.refuse(job, Refusal::TooOld, clock);
        }
        if matches!(job.task, Task::Decide(_))
            && job.attempt.start_ts + self.tuning.max_attempt_age < clock.reading()
        {
            coverage::reached("a Decide is too late to commit");
            return self.refuse(job, Refusal::Wounded, clock);
        }
        if self.restoration.shuts_shard(clock.now()) {
            return self.refuse(job, Refusal::Blocked, clock);
        }
        if self.receipt_gc.has_expired(&job.plan, &mut self.cache, &self.locks) {
            return self.refuse(job, Refusal::Expired, clock);
        }
        if !self.gate.is_open() {
            match self.approach_gate(&mut job, clock.now()) {
                Ok(true) => {}
                Ok(false) => return drop(self.jobs.insert(job.attempt, Job { loads: 1, ..job })),
                Err(refusal) => return self.refuse(job, refusal, clock),
            }
        }
        let (edited, is_parked) =
            (job.plan.bytes_to_edit(&self.cache), |it: &Attempt| self.jobs.contains_key(it));
        if edited > self.tuning.large
            && !self.large_edits.admit(job.attempt, edited, is_parked, &self.outbox)
        {
            return self.refuse(job, Refusal::Busy, clock);
        }

        // Load its keys. If it must wait for them or for a later turn, it starts again from the top.
        let (blocked_request, limits) = (BlockedRequest::Job(job.attempt), Limits::Write);
        let is_tried = job.plan.is_tried_to_load();
        let loads = match job.task {
            _ if is_tried
                && self.turn_budget.defer_if_spent(
                    blocked_request,
                    &mut self.cache.cost,
                    clock.now(),
                ) =>
            {
                Ok(1)
            }
            Task::Expire => {
                Ok(job.plan.load(blocked_request, limits, &mut self.cache, &mut self.outbox))
            }
            _ => self.load_and_expire(
                &mut job.plan,
                blocked_request,
                limits,
                &mut job.arrival,
                clock,
            ),
        };
        job.loads = match loads {
            Ok(loads) => loads,
            Err(refusal) => return self.refuse(job, refusal, clock),
        };
        let mut swept = None;
        if job.loads == 0 {
            match self.sweep_for(&job.plan, blocked_request, &mut job.arrival, None, clock) {
                Sweep::UnderWay => job.loads = 1,
                Sweep::Done(time) => swept = time,
            }
        }
        // A commit that is recorded must not be dated from before its request came.
        let is_dated = matches!(job.task, Task::Decide(_) | Task::FinalizeOutcome(Some(_)));
        if job.loads == 0 && is_dated && self.history.is_recording() {
            let came_by = self.await_arrival(blocked_request, &mut job.arrival, clock);
            job.loads = came_by.is_none().into();
        }
        // An expiry is never deferred, since the request that began it expects its key to be gone.
        if job.loads == 0 && !is_tried && !matches!(job.task, Task::Expire) {
            job.loads = self
                .turn_budget
                .defer_if_spent(blocked_request, &mut self.cache.cost, clock.now())
                .into();
        }
        let is_ready = job.loads == 0 && !matches!(job.task, Task::Expire);
        let bytes = if is_ready { weigh(&job.plan.steps) } else { 0 };
        let is_sizeable = bytes > SMALL_WRITE_BYTES;
        if is_sizeable {
            match self.log_queue.admit(
                job.attempt,
                bytes,
                job.deadline,
                self.entry_size(),
                &self.outbox,
                clock.now(),
            ) {
                Verdict::Run => {}
                Verdict::Wait => job.loads = 1,
                Verdict::Refuse => return self.refuse(job, Refusal::Busy, clock),
            }
        }
        if job.loads > 0 {
            self.jobs.insert(job.attempt, job);
            return;
        }

        // Check its locks, unless its ID already has an outcome or the disk has no room for it.
        self.choose_locks(&mut job, clock.now());
        if let Some(refusal) =
            self.entry_size().repeat_receipt(&job.plan, &self.cache, &mut self.outbox)
        {
            return self.refuse(job, refusal, clock);
        }
        if matches!(job.task, Task::CheckReceipt { .. }) {
            return job.plan.finish(&mut self.cache);
        }
        if self.disk_is_full && job.may_add_data() {
            return self.refuse(job, Refusal::DiskFull, clock);
        }
        match self.check_locks(&job) {
            Ok(None) => {}
            Ok(Some(conflict)) => return self.wait(job, conflict, clock),
            Err(refusal) => return self.refuse(job, refusal, clock),
        }
        if !matches!(job.task, Task::Expire)
            && let Some(refusal) = self.refusal_for_overdue_key(&job.plan, clock)
        {
            return self.refuse(job, refusal, clock);
        }

        // Evaluate it, and log the result if there is room. Any number of jobs may wake at once.
        if self.batch_is_full() {
            coverage::reached("a job wakes to a full batch");
            return self.refuse(job, Refusal::Busy, clock);
        }
        let mut lifetimes =
            steps::lifetimes(&job.plan, ReadPoint::NEWEST, swept, &self.cache, clock);
        if let Task::Decide(decide) = &job.task {
            lifetimes.merge(decide.lifetimes);
            if lifetimes.is_torn() {
                coverage::reached("an attempt falls between keys that expire together");
                return self.refuse(job, Refusal::Busy, clock);
            }
        }
        let evaluation = job.plan.evaluate(&self.cache);
        if self.disk_is_full
            && !self.receipt_allowance.may_store_receipt(
                &job.plan,
                evaluation.as_ref().ok(),
                &self.cache,
                clock.now(),
            )
        {
            return self.refuse(job, Refusal::DiskFull, clock);
        }
        match evaluation {
            Ok(evaluation) if self.must_await_pins(&job, &evaluation, clock.now()) => {
                coverage::reached("a write that cannot be undone waits for a pin");
                self.pins.held_back.push(BlockedRequest::Job(job.attempt));
                self.jobs.insert(job.attempt, Job { loads: 1, ..job });
            }
            Ok(evaluation)
                if !self.entry_size().has_room_for(&evaluation, &self.tuning, &self.outbox) =>
            {
                self.refuse(job, Refusal::Busy, clock)
            }
            Ok(evaluation) if is_sizeable => {
                let before = self.entry_size().bytes;
                self.run(job, evaluation, lifetimes, clock);
                self.log_queue.note_sizeable_write(
                    self.entry_size().bytes.saturating_sub(before),
                    &self.outbox,
                );
            }
            Ok(evaluation) => self.run(job, evaluation, lifetimes, clock),
            Err(fault) => self.refuse(job, Refusal::Failed(fault), clock),
        }
    }

    /// An expiry does not wait, since a pin may be waiting for it.
    #[inline]
    fn must_await_pins(&self, job: &Job, evaluation: &Evaluation, now: Instant) -> bool {
        self.cache.held_since.is_some()
            && now < job.arrived + MAX_HOLD_BACK
            && !matches!(job.task, Task::Expire)
            && job.plan.written(evaluation).any(|(key, new)| !self.cache[key].can_undo(new))
    }

    /// Asked again on every waking, since the GC threshold may have risen meanwhile.
    fn is_too_old(&self, job: &Job) -> bool {
        !matches!(job.task, Task::FinalizeOutcome(None) | Task::CheckReceipt { .. } | Task::Expire)
            && self.txn_records.is_forgotten(job.attempt)
    }

    fn run(
        &mut self,
        mut job: Job,
        mut evaluation: Evaluation,
        lifetimes: Lifetimes,
        clock: &mut Clock,
    ) {
        self.report_hot_keys(&job, false);
        self.leave_queues(&mut job);
        self.reservations.note_passed(&job.plan.steps, job.deadline, clock.now());
        self.large_edits.note_logged(job.attempt, &self.outbox);
        if matches!(job.task, Task::Prepare(_)) {
            self.history.note_if_unrecordable(job.attempt, &job.plan, &evaluation, context!(self));
        }
        let Job { from, attempt, task, plan, requests, arrived, .. } = job;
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
                let done =
                    WriteResult { at: clock.reading(), outputs: evaluation.outputs.into_reply() };
                ToCoordinator::Prepared {
                    attempt,
                    result: Ok(done),
                    edited_bytes: evaluation.edited_bytes,
                    lifetimes,
                }
            }
            Task::Decide(decide) => {
                let result = self.commit(*decide, evaluation, &plan, &requests, clock);
                plan.finish(&mut self.cache);
                ToCoordinator::Decided { attempt, result }
            }
            Task::CheckReceipt { .. } => unreachable!("it ends before it takes a lock"),
            Task::Expire => return self.finish_expiry(attempt, plan, evaluation, &requests, clock),
            Task::FinalizeOutcome(Some(receipt)) => {
                let stamp = self.stamp(clock);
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
                return self.outbox.send_confirmed(batch, Effect::Reply { to: from, message });
            }
        };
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
        let gaps = std::mem::take(&mut decide.outputs).into_iter();
        let mut outputs: Vec<_> = gaps.filter_map(|known| known.or_else(|| own.next())).collect();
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
        let stamp = self.stamp(clock);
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
                let outcome =
                    Outcome::Committed { outputs: outputs.clone(), memo: idempotency_key.memo };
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
        let done = WriteResult { at: stamp.at, outputs };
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

    pub(crate) fn stamp(&self, clock: &mut Clock) -> Stamp {
        Stamp { at: clock.issue(), now: clock.now(), certain_after: self.outbox.open_batch() }
    }

    fn refuse(&mut self, mut job: Job, refusal: Refusal, clock: &mut Clock) {
        self.leave_queues(&mut job);
        let refusal = if self.is_too_old(&job) { Refusal::TooOld } else { refusal };
        self.counters.count_refusal(&refusal);
        if matches!(refusal, Refusal::Failed(StepError { reason: Reason::Outdated, .. })) {
            self.reservations.note_outdated(&job.plan.steps, job.deadline, clock.now());
        }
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
                self.outbox.send_confirmed(batch, reply(message));
            }
            (Task::Decide(decide), refusal) => {
                let refusal = self.record_refusal(decide, &job.plan, refusal, clock);
                let message = ToCoordinator::Decided { attempt, result: Err(refusal) };
                self.outbox.send_after(self.outbox.open_batch(), reply(message));
            }
            (Task::Expire, _) => {
                self.cache.expiry_index.note_missed_key(clock.now() + self.tuning.sweep)
            }
            (&Task::CheckReceipt { attempt, asker }, Refusal::Settled(_)) => {
                let was_rebuilt = self.history.was_rebuilt_since(attempt.start_ts);
                self.txn_records.send_status_by_receipt(
                    attempt,
                    asker,
                    was_rebuilt,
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
        if let (Refusal::Failed(fault), Some(idempotency_key), true) =
            (&refusal, &decide.idempotency_key, unclaimed)
            && fault.reason != Reason::Outdated
        {
            let receipt = Receipt {
                fingerprint: idempotency_key.fingerprint,
                outcome: Outcome::Aborted(*fault),
            };
            let stamp = self.stamp(clock);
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
        let record = Record::refused(&refusal);
        self.txn_records.decide(decide.txn_meta.attempt, record, &mut self.outbox);
        refusal
    }

    pub(crate) fn refuse_parked_as_busy(&mut self, attempt: Attempt, clock: &mut Clock) {
        if let Some(job) = self.jobs.remove(&attempt) {
            self.refuse(job, Refusal::Busy, clock);
        }
    }

    pub(crate) fn job_loaded(&mut self, attempt: Attempt, clock: &mut Clock) {
        let Some(mut job) = self.jobs.remove(&attempt) else { return };
        job.loads = job.loads.saturating_sub(1);
        if job.loads == 0 {
            return self.advance(job, clock);
        }
        self.jobs.insert(attempt, job);
    }
}
