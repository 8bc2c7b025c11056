//! All that a job must pass before it runs. One that has had to wait starts again from the top.

use std::time::Duration;

use tallyport_model::{
    Clock, Instant, coverage,
    cpu_cost::CpuCost,
    protocol::{Attempt, Refusal},
    step::{Reason, SMALL_WRITE_BYTES, UnixMillis, weigh},
};

use super::{Job, Task};
use crate::{
    Leader,
    context::context,
    eval::{
        ordered::Purpose,
        plan::{Evaluation, Limits, Plan},
    },
    keyspace::{clocks::Arrived, expiry, gate::Passage, lifetimes, steps},
    limits::{
        full_disk::Finder,
        repeated_names::{self, IfSpent},
        saving::Saving,
    },
    mvcc::{cache::BlockedRequest, census::ReadPoint},
    txn::{
        context::txn_context, delegation::overwrites::is_left_to_anchor, job::Conflict,
        reservations::Heads,
    },
    wait::{Halt, Wait},
};

/// What has been learnt of a job whose keys are in memory.
pub(super) struct Loaded {
    /// If it counts keys and any may expire, none does before this.
    swept: Option<UnixMillis>,
    /// Whether the [log's queue](crate::limits::log_queue) has admitted it, and must be told its size.
    is_sizeable: bool,
}

/// What is to become of a job that is neither refused nor kept from its keys.
enum Next {
    Evaluate(Loaded),
    Queue(Conflict),
    /// It has nothing to do or to say.
    End,
}

impl Leader {
    /// Takes a job as far as it can go: to its end, or back among the parked.
    pub(super) fn advance(&mut self, mut job: Box<Job>, clock: &mut Clock) {
        let _activity = job.enter(&self.cache);
        CpuCost::ShardAttempt.count();
        job.stop_sleeping(&mut self.locks);
        let next = self.screen(&mut job, clock).and_then(|()| {
            let loaded = match job.scripts {
                None => self.load_job(&mut job, clock)?,
                Some(_) => self.load_scripts(&mut job, clock)?,
            };
            self.lock(&mut job, loaded, clock)
        });
        match next {
            Ok(Next::Evaluate(loaded)) => {
                if let Some(job) = self.pass_reservations(job, Heads::ThatHaveRead, clock) {
                    self.evaluate(job, loaded, clock);
                }
            }
            Ok(Next::Queue(conflict)) => {
                let ctx = txn_context!(self);
                if let Some((job, refusal)) =
                    self.jobs.wait(job, conflict, clock, &self.intents, ctx)
                {
                    self.refuse(job, refusal, clock);
                }
            }
            Ok(Next::End) => job.plan.finish(&mut self.cache),
            Err(Halt::Wait(wait)) => self.jobs.park(job, wait),
            Err(Halt::Refuse(refusal)) => self.refuse(job, refusal, clock),
        }
    }

    /// Refuses what cannot run, before anything is loaded for it.
    #[inline]
    fn screen(&mut self, job: &mut Job, clock: &Clock) -> Result<(), Halt> {
        if job.is_too_old(&self.txn_records) {
            return Err(Refusal::TooOld.into());
        }
        if matches!(job.task, Task::Decide(_))
            && self.tuning.last_moment_of(job.attempt) < clock.reading()
        {
            coverage::reached("a Decide is too late to commit");
            return Err(Refusal::Wounded.into());
        }
        if self.restoration.shuts_shard(clock.now()) {
            return Err(Refusal::Blocked.into());
        }
        if self.receipt_gc.has_expired(&job.plan, &mut self.cache, &self.locks) {
            return Err(Refusal::Expired.into());
        }
        if !self.gate.is_open() {
            self.approach_gate(job, clock.now())?;
        }
        let edited = job.plan.bytes_to_edit(&self.cache);
        let is_parked = |attempt: &Attempt| self.jobs.contains(attempt);
        if edited > self.tuning.large
            && !self.large_edits.admit(job.attempt, edited, is_parked, &self.outbox)
        {
            return Err(Refusal::Busy.into());
        }
        Ok(())
    }

    /// Takes the job past the [gate](crate::keyspace::gate), which is closed.
    fn approach_gate(&mut self, job: &mut Job, now: Instant) -> Result<(), Halt> {
        if job.task.is_upkeep() {
            return if self.gate.is_held(&self.intents) {
                Err(Refusal::Busy.into())
            } else {
                Ok(())
            };
        }
        let (owner, has_steps) = (job.waiter().owner, !job.plan.steps.is_empty());
        let is_parked = |attempt| self.jobs.contains(&attempt);
        match self.gate.approach(owner, has_steps, is_parked, &mut self.intents) {
            Passage::Pass => {}
            Passage::Enter(steps) => {
                let id = job.plan.receipt.map(|id| self.cache[id].name.clone());
                let steps = steps::complete_flushes(steps, &self.cache);
                let plan = Plan::new(steps, id.as_ref(), &mut self.cache);
                std::mem::replace(&mut job.plan, plan).finish(&mut self.cache);
            }
            Passage::Wait => {
                // Its reservation on another shard may be what keeps one of those intents open.
                for holder in self.intents.owners_of(|_| true) {
                    if holder.priority > owner.priority {
                        self.intents.wound(holder.attempt, now, txn_context!(self));
                    }
                }
                self.polled.add(BlockedRequest::Job(job.attempt), now);
                return Err(Wait::Gate.into());
            }
            Passage::Refuse(refusal) => return Err(refusal.into()),
        }
        Ok(())
    }

    /// Loads its keys, and sees that the clocks, the turn and the log are ready for it.
    #[inline]
    pub(super) fn load_job(&mut self, job: &mut Job, clock: &mut Clock) -> Result<Loaded, Halt> {
        let (name, now) = (BlockedRequest::Job(job.attempt), clock.now());
        // An expiry is never deferred, since the request that began it expects its key to be gone.
        if matches!(job.task, Task::Expire(_)) {
            job.plan.load(name, Limits::Write, &mut self.cache, &mut self.outbox)?;
            return Ok(Loaded { swept: None, is_sizeable: false });
        }
        let is_tried = job.plan.is_tried_to_load();
        // Scripts have waited for the turn already, and must not be deferred for their own work.
        let must_await_turn = job.scripts.is_none();
        if is_tried && must_await_turn {
            self.turn_budget.defer_if_spent(name, &mut self.cache.cost, now)?;
        }
        let request = &mut Arrived { name, plan: &mut job.plan, arrival: &mut job.arrival };
        self.load_and_expire(request, Limits::Write, clock)?;
        let polled = &mut self.polled;
        let swept =
            self.expirer.sweep_for(request, None, polled, &self.jobs, clock, context!(self))?;
        // A commit that is recorded must not be dated from before its request came.
        let is_dated = matches!(job.task, Task::Decide(_) | Task::FinalizeOutcome(Some(_)));
        if is_dated && self.history.is_recording() {
            self.expirer.clocks.await_arrival(request, clock, &mut self.outbox)?;
        }
        if !is_tried && must_await_turn {
            self.turn_budget.defer_if_spent(name, &mut self.cache.cost, now)?;
        }
        let bytes = weigh(&job.plan.steps);
        let is_sizeable = bytes > SMALL_WRITE_BYTES;
        if is_sizeable {
            let open = self.entry_size();
            self.log_queue.admit(job.attempt, bytes, job.deadline, open, &self.outbox, now)?;
        }
        Ok(Loaded { swept, is_sizeable })
    }

    /// Checks its locks, unless its ID already has an outcome or the disk has no room for it.
    #[inline]
    fn lock(&mut self, job: &mut Job, loaded: Loaded, clock: &mut Clock) -> Result<Next, Halt> {
        let open = self.entry_size();
        let ctx = txn_context!(self);
        job.choose_locks(clock.now(), ctx);
        if let Some(refusal) = open.repeat_receipt(&job.plan, ctx.cache, ctx.outbox) {
            return Err(refusal.into());
        }
        if matches!(job.task, Task::CheckReceipt { .. }) {
            return Ok(Next::End);
        }
        if job.plan.lends_too_much(ctx.cache) {
            coverage::reached("a key is too large to lend");
            return Err(crate::txn::job::NOT_HERE.into());
        }
        // mutant: full_disk_takes_deletes
        if self.disk_is_full && job.may_add_data() {
            return Err(Refusal::DiskFull.into());
        }
        self.await_precedents(job, clock)?;
        let ctx = txn_context!(self);
        let next = match job.check_locks(ctx) {
            Ok(Some(conflict)) => return Ok(Next::Queue(conflict)),
            Ok(None) => Ok(Next::Evaluate(loaded)),
            Err(refusal) => Err(refusal.into()),
        };
        // A value whose time has passed may neither pass a guard nor fail one.
        if !matches!(job.task, Task::Expire(_))
            && let Some(refusal) =
                expiry::refusal_for_overdue_key(&job.plan, ctx.cache, ctx.locks, clock)
        {
            return Err(refusal.into());
        }
        next
    }

    /// Evaluates it, and logs the result if there is room. Any number of jobs may wake at once.
    #[inline]
    fn evaluate(
        &mut self,
        mut job: Box<Job>,
        Loaded { swept, is_sizeable }: Loaded,
        clock: &mut Clock,
    ) {
        let open = self.entry_size();
        // Merges can wait, so they leave half of each batch to requests.
        if open.is_full() || matches!(job.task, Task::MergeTail) && open.is_half_full(&self.outbox)
        {
            coverage::reached("a job wakes to a full batch");
            return self.refuse(job, Refusal::Busy, clock);
        }
        let mut lifetimes =
            lifetimes::seen_by(&job.plan, ReadPoint::NEWEST, swept, &self.cache, clock);
        if lifetimes.soonest.is_some() && !matches!(job.task, Task::Expire(_)) {
            // That is the timestamp with which a Decide is about to commit.
            if let Task::Decide(decide) = &job.task {
                clock.observe(decide.above);
            }
            // mutant: write_is_a_sighting
            self.cache
                .census
                .note_seen(lifetimes.soonest, clock.reading() + Duration::from_nanos(1));
        }
        if let Task::Decide(decide) = &job.task {
            lifetimes.merge(decide.lifetimes);
            // mutant: commit_sees_whole_expiry
            if lifetimes.is_torn() {
                coverage::reached("an attempt falls between keys that expire together");
                return self.refuse(job, Refusal::Busy, clock);
            }
        }
        if !job.holds() {
            job.plan.set_turns(&self.cache, |key| self.intents.turn(key, None, &self.locks));
        }
        let has_strings = job.holds() && job.requests.iter().any(|it| it.is_delegated_overwrite());
        // mutant: delegated_guard_is_not_judged_here
        let is_judged_here =
            |step: &_, key| !(has_strings && is_left_to_anchor(step, key, &job.requests));
        let purpose = if job.holds() { Purpose::Vote } else { Purpose::Commit };
        let (evaluation, now) =
            (job.plan.evaluate(purpose, &self.cache, is_judged_here), clock.now());
        if evaluation.as_ref().is_err_and(|fault| fault.reason == Reason::TooLarge)
            // mutant: long_tail_is_merged_apart
            && self.start_merges_for(&job, clock)
        {
            return self.refuse(job, Refusal::Busy, clock);
        }
        let allowance = &mut self.full_disk_allowance;
        let is_rationed = match job.task {
            // The request that began it expects its key to be gone.
            Task::Expire(Finder::Request) => false,
            Task::Expire(Finder::Sweep) => self.outbox.saving != Saving::Nothing,
            _ => self.disk_is_full,
        };
        if is_rationed
            && let Ok(evaluation) = &evaluation
            && let entry = (self.outbox.open_batch(), open.bytes == 0)
            && !allowance.admit_to_log(
                &job.plan,
                evaluation,
                &self.cache,
                entry,
                self.outbox.saving,
            )
        {
            coverage::reached("a delete waits for full disks");
            return self.refuse(job, Refusal::Busy, clock);
        }
        let has_room = !self.disk_is_full
            || match (&job.task, &evaluation) {
                (&Task::Expire(finder), Ok(evaluation)) => {
                    allowance.admit_expiry(finder, &job.plan, evaluation, &self.cache, now)
                }
                _ => allowance.admit(&job.plan, evaluation.as_ref().ok(), &self.cache, now),
            };
        if !has_room {
            return self.refuse(job, Refusal::DiskFull, clock);
        }
        match evaluation {
            Ok(evaluation) if job.must_await_pins(&evaluation, &self.cache, now) => {
                coverage::reached("a write that cannot be undone waits for a pin");
                self.pins.held_back.push(BlockedRequest::Job(job.attempt));
                self.jobs.park(job, Wait::Pin { loads: 0 });
            }
            Ok(evaluation) if !open.has_room_for(&evaluation, &self.tuning, &self.outbox) => {
                self.refuse(job, Refusal::Busy, clock)
            }
            Ok(evaluation) => {
                if !self.take_room_for_names(&job, &evaluation, now) {
                    coverage::reached("a write finds no room to repeat its keys");
                    return self.refuse(job, Refusal::Busy, clock);
                }
                self.run(job, evaluation, lifetimes, clock);
                if is_sizeable {
                    let logged = self.entry_size().bytes.saturating_sub(open.bytes);
                    self.log_queue.note_sizeable_write(logged, &self.outbox);
                }
            }
            Err(fault) => {
                let refusal = job.plan.refusal_for(fault);
                self.refuse(job, refusal, clock)
            }
        }
    }

    /// Whether the node has [room](repeated_names) for what the job logs. If so, that is now held.
    #[inline]
    fn take_room_for_names(&mut self, job: &Job, evaluation: &Evaluation, now: Instant) -> bool {
        let room = match job.task {
            // An intent logs only its steps.
            Task::Prepare(_) => 0,
            _ => repeated_names::room_for(&job.plan, evaluation, &self.cache),
        };
        let if_spent = match job.task {
            Task::Expire(Finder::Request) => IfSpent::GoesOn,
            _ => IfSpent::IsRefused,
        };
        self.repeated_names.take(room, if_spent, self.outbox.open_batch(), &self.tuning, now)
    }

    /// One of the things that the job [waits](Wait) for is ready.
    pub(crate) fn resume_job(&mut self, attempt: Attempt, clock: &mut Clock) {
        let Some(mut job) = self.jobs.parked.remove(&attempt) else { return };
        match job.wait.take().and_then(Wait::after_waking) {
            Some(wait) => self.jobs.park(job, wait),
            None => self.advance(job, clock),
        }
    }

    pub(crate) fn refuse_parked_as_busy(&mut self, attempt: Attempt, clock: &mut Clock) {
        if let Some(job) = self.jobs.parked.remove(&attempt) {
            self.refuse(job, Refusal::Busy, clock);
        }
    }
}
