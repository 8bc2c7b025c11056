//! Waking and ending the jobs that [wait](super::table) for locks.
//!
//! Deadlock is avoided by wound-wait. A job yields to older ones, and after a short grace *wounds*
//! each younger attempt that holds what it needs. Unlike the usual form, a wound does not abort its
//! victim at once. The victim's coordinator aborts it only if it is, or comes to be, waiting for a
//! lock itself. Every cycle has such a member, and a holder that is merely on its way to commit is
//! left to finish. That matters when one write waits for thousands of adds.

use tallyport_model::{
    Clock, coverage,
    cpu_cost::CpuCost,
    protocol::{Attempt, Refusal},
    step::{Reason, StepError},
};

use super::Job;
use crate::{
    Leader,
    limits::wound_wait::{FEW_LOCKS, MAX_STEPS_FOR_SNAPSHOT},
    locks::{Lock, LockId, Mode},
    txn::context::txn_context,
};

impl Leader {
    /// Ends a parked job because its attempt was pushed or released.
    pub(crate) fn cancel(&mut self, attempt: Attempt, clock: &mut Clock) {
        if let Some(job) = self.jobs.parked.remove(&attempt) {
            coverage::reached("a parked job is cancelled");
            self.refuse(job, Refusal::Wounded, clock);
        }
    }

    /// Lets whoever waits for a lock that has changed go on. Readers and jobs that will hold nothing
    /// go first, on all of those locks, since any other job may lock them out again.
    #[inline]
    pub(crate) fn wake_waiters(&mut self, clock: &mut Clock) {
        if self.locks.has_any_to_wake() {
            self.wake_each_lock(clock);
        }
    }

    #[inline(never)]
    fn wake_each_lock(&mut self, clock: &mut Clock) {
        self.stir();
        let mut for_holders = Vec::new();
        loop {
            if let Some(id) = self.locks.take_lock_to_wake() {
                for (position, request_id) in self.locks.take_unblocked_readers(&id) {
                    self.unblock_reader(request_id, position, clock);
                }
                self.wake_blocked_requests(&id, false, clock);
                for_holders.push(id);
            } else if let Some(id) = for_holders.pop() {
                self.wake_blocked_requests(&id, true, clock);
                self.wake_delegates(&id, clock);
                if self.locks.get_mut(&id).is_some_and(Lock::take_new_turn) {
                    self.jobs.announce_next_turn(&id, clock.now(), txn_context!(self));
                }
                self.jobs.lines.serve(&id, clock.now(), txn_context!(self));
            } else {
                return;
            }
        }
    }

    /// If a delegation has just begun, wakes those that may join it.
    fn wake_delegates(&mut self, id: &LockId, clock: &mut Clock) {
        let Some(anchor) = self.locks.get_mut(id).and_then(Lock::take_new_delegation) else {
            return;
        };
        for attempt in self.locks.get(id).map(|it| it.delegates_of(anchor)).unwrap_or_default() {
            self.wake_job(attempt, clock);
        }
    }

    /// Takes each class of blocked requests in order of priority, as far as the first that must sleep on.
    fn wake_blocked_requests(&mut self, id: &LockId, holds: bool, clock: &mut Clock) {
        let mut done = holds.then_some((false, Mode::Exclusive));
        while let Some((class, owner)) =
            self.locks.get(id).and_then(|it| it.next_blocked_request(done))
            && class.0 == holds
        {
            let job = &self.jobs.parked[&owner.attempt];
            let request = &job.requests[job.sleeps_on.expect("it is among the blocked requests")];
            let ctx = txn_context!(self);
            if job.must_sleep_on(request, clock.now(), ctx) {
                done = Some(class);
            } else {
                self.wake_job(owner.attempt, clock);
            }
        }
    }

    /// Trying a job again costs as much as it has keys, and each of those may have a holder. So a
    /// large job first sleeps on each later lock that it cannot have, and is tried after the last.
    fn wake_job(&mut self, attempt: Attempt, clock: &mut Clock) {
        let mut job = self.jobs.parked.remove(&attempt).expect("a blocked request is parked");
        // mutant: wake_large_job
        if job.requests.len() > FEW_LOCKS.get() {
            let mut later = job.sleeps_on.expect("it is a blocked request") + 1..job.requests.len();
            let ctx = txn_context!(self);
            if let Some(next) =
                later.find(|&it| job.must_sleep_on(&job.requests[it], clock.now(), ctx))
            {
                coverage::reached("a large job goes on to sleep on a later lock");
                job.stop_sleeping(ctx.locks);
                return self.jobs.sleep(job, next, ctx);
            }
        }
        self.advance(job, clock);
    }

    /// Refuses the jobs whose deadlines have passed, whatever they are waiting for, and those that
    /// have come to [hold up a hot key](Job::would_hold_up_hot_key).
    pub(crate) fn sweep_jobs(&mut self, clock: &mut Clock) {
        CpuCost::EntryVisited.count_many(self.jobs.len());
        // Nobody is waiting to hear of an expiry or a merge, so its loads may take as long as they need.
        let may_end = |job: &&Job| job.is_queued || !job.task.is_upkeep();
        let expired = self.jobs.values().filter(|job| job.deadline <= clock.now()).filter(may_end);
        for attempt in expired.map(|job| job.attempt).collect::<Vec<_>>() {
            coverage::reached("a parked job runs out of time");
            let job = self.jobs.parked.remove(&attempt).expect("it was just found");
            let ctx = txn_context!(self);
            let is_blocked = job.meets_stuck_holder(ctx);
            self.refuse(job, if is_blocked { Refusal::Blocked } else { Refusal::Wounded }, clock);
        }
        let ctx = txn_context!(self);
        self.jobs.report_new_rank(&self.intents, ctx);
        let is_in_the_way = |job: &&Job| {
            let request = job.sleeps_on.map(|place| &job.requests[place]);
            request.is_some_and(|it| job.would_hold_up_hot_key(it, clock.now(), ctx))
        };
        let in_the_way = self.jobs.values().filter(is_in_the_way);
        for attempt in in_the_way.map(|job| job.attempt).collect::<Vec<_>>() {
            self.refuse_parked_as_busy(attempt, clock);
        }
        self.send_readers_to_snapshots(clock);
    }

    /// Hands back the scripts that only read and have waited long for a lock, and those that
    /// [borrow in vain](Job::borrows_in_vain). Their sessions run them on snapshots, which pass the intents
    /// of a dead coordinator.
    fn send_readers_to_snapshots(&mut self, clock: &mut Clock) {
        let is_held_up = |job: &&Job| {
            let steps = &job.plan.steps;
            job.scripts.is_some()
                && job.sleeps_on.is_some()
                && job.arrived + self.tuning.sweep <= clock.now()
                && job.plan.receipt.is_none()
                && steps.len() <= MAX_STEPS_FOR_SNAPSHOT
                && !steps.iter().any(|step| step.op.writes())
        };
        for attempt in Vec::from_iter(self.jobs.values().filter(is_held_up).map(|job| job.attempt))
        {
            coverage::reached("a script that only reads stops waiting for a lock");
            let job = self.jobs.parked.remove(&attempt).expect("it was just found");
            let outdated = StepError { reason: Reason::Outdated, position: 0 };
            self.refuse(job, Refusal::Failed(outdated), clock);
        }
        let ctx = txn_context!(self);
        let is_in_vain = |job: &&Job| {
            job.sleeps_on.is_some() && job.borrows_in_vain(clock.now(), &self.intents, ctx)
        };
        for attempt in Vec::from_iter(self.jobs.values().filter(is_in_vain).map(|job| job.attempt))
        {
            coverage::reached("a script stops waiting to borrow from a stalled intent");
            if let Some(job) = self.jobs.parked.remove(&attempt) {
                self.refuse(job, Refusal::Blocked, clock);
            }
        }
    }
}
