//! Jobs that cannot have their locks yet.
//!
//! Deadlock is avoided by wound-wait. A job yields to older ones, and after a short grace *wounds*
//! each younger attempt that holds what it needs. Unlike the usual form, a wound does not abort its
//! victim at once. The victim's coordinator aborts it only if it is, or comes to be, waiting for a
//! lock itself. Every cycle has such a member, and a holder that is merely on its way to commit is
//! left to finish. That matters when one write waits for thousands of adds.

use std::time::Duration;

use tallyport_model::{
    Clock, Instant, Pressure, Slot, Threshold, coverage,
    cpu_cost::CpuCost,
    protocol::{Attempt, Contention, Refusal, ToCoordinator},
};

use super::{Job, Task};
use crate::{
    Effect, Leader,
    ids::KeyId,
    locks::{Lock, LockId, LockRequest, LockResult, Mode},
    txn::delegation,
};

/// With this many requests waiting for a key, coordinators are told which key it is.
const CONTENDED_QUEUE: Threshold = Threshold::new(4, 1);
/// A job with no more locks than this is tried again whenever it wakes, since a guard may now fail.
const FEW_LOCKS: Threshold = Threshold::new(16, 1);
/// Exclusive holders go one at a time, so this many waiters keep a lock as busy as it can be.
const EXCLUSIVE_QUEUE_TARGET: Threshold = Threshold::new(4, 2);
/// A key is overloaded if this many wait to hold it alone and the oldest has used half of its time.
/// It counts as such for a while after that, since its short queue can no longer show it.
const OVERLOADED_QUEUE: Threshold = Threshold::new(32, 2);
const OVERLOADED_AGE: Duration = Duration::from_secs(1);
const OVERLOAD_TTL: Duration = Duration::from_secs(2);
/// A lock's delay target is for two anchors, and grows with further ones up to this many.
const MAX_ANCHORS_ALLOWED_FOR: usize = 20;

/// Why a job must wait, in terms of the places of its lock requests.
pub(super) struct Conflict {
    /// The first that cannot be granted.
    first: usize,
    /// Those that depend on how pending adds end.
    uncertain: Vec<usize>,
}

impl Job {
    /// Its requests for the locks that it would go on to hold alone.
    fn exclusive_requests(&self) -> impl Iterator<Item = &LockRequest> {
        self.requests.iter().filter(|it| self.holds() && it.mode == Mode::Exclusive)
    }
}

/// Whether so many wait to hold the lock alone, and the oldest transaction that waits is so old.
fn is_long_and_late(lock: &Lock, length: usize, age: Duration, clock: &Clock) -> bool {
    lock.exclusive_waiters() >= length
        && lock.oldest_waiter().is_some_and(|it| it.priority.start_ts + age <= clock.reading())
}

impl Leader {
    /// Works out which locks the job needs, which depends on its keys as they are now.
    pub(super) fn choose_locks(&mut self, job: &mut Job, now: Instant) {
        let mut requests = job.plan.lock_requests(|key, removes| self.is_indivisible(key, removes));
        // An anchor counts every member that it commits, so a member must never be dropped.
        if matches!(&job.task, Task::Prepare(prepare) if prepare.tied.is_none()) {
            delegation::prefer_delegation(&mut requests, &self.locks, &self.cache);
        }
        if !job.is_queued {
            job.requests = requests;
            return;
        }
        let is_same = |a: &LockRequest, b: &LockRequest| a.lock == b.lock && a.mode == b.mode;
        let mut pairs = requests.iter().zip(&job.requests);
        if requests.len() != job.requests.len() || !pairs.all(|(a, b)| is_same(a, b)) {
            coverage::reached("a waiting job comes to need other locks");
            self.locks.dequeue(job.waiter(), &job.requests);
            self.locks.enqueue(job.waiter(), &requests, now);
            job.requests = requests;
        }
    }

    /// Whether a write to some fields of a hash must lock all of it. A hash's expiry ends with its
    /// last field, so while it has one, removing a field does not commute with writing another. The
    /// removal therefore locks the whole hash, and all other writes share it as usual.
    ///
    /// An inherited intent is locked before its hash is loaded, and so by field even if it removes
    /// one. Until it has gone, it is the other writes that lock the whole hash.
    fn is_indivisible(&self, key: KeyId, removes_field: bool) -> bool {
        self.cache[key].meta.expires.is_some()
            && (removes_field || self.locks.has_inherited_holder(key))
    }

    /// Whether the job can have all of its locks now, must wait, or is to be refused.
    pub(super) fn check_locks(&self, job: &Job) -> Result<Option<Conflict>, Refusal> {
        let (mut first, mut uncertain) = (None, Vec::new());
        for (place, request) in job.requests.iter().enumerate() {
            match self.check_lock(job, request) {
                LockResult::Crowded if job.holds() => {
                    coverage::reached("a counter has too many sharers");
                    return Err(Refusal::Busy);
                }
                LockResult::Granted | LockResult::Crowded => continue,
                LockResult::Fails(fault) => return Err(Refusal::Failed(fault)),
                LockResult::Uncertain => uncertain.push(place),
                LockResult::Waits => {}
            }
            first.get_or_insert(place);
        }
        let Some(first) = first else { return Ok(None) };
        if let Some(fault) = job.plan.certain_failure(&self.cache, &self.locks) {
            coverage::reached("a guard fails while other keys are locked");
            return Err(Refusal::Failed(fault));
        }
        Ok(Some(Conflict { first, uncertain }))
    }

    fn check_lock(&self, job: &Job, request: &LockRequest) -> LockResult {
        CpuCost::EntryVisited.count();
        let counter = || self.cache.counter(&request.lock);
        let check = |lock: &Lock| lock.check(job.waiter(), request, counter, &self.tuning);
        match self.locks.get(&request.lock).map_or(LockResult::Granted, check) {
            LockResult::Fails(_) if job.plan.may_be_outdated() => LockResult::Uncertain,
            result => result,
        }
    }

    /// Parks a job until the first lock that it cannot have changes.
    pub(super) fn wait(&mut self, mut job: Job, conflict: Conflict, clock: &mut Clock) {
        let (now, waiter) = (clock.now(), job.waiter());
        self.report_hot_keys(&job, true);
        if !job.is_queued {
            self.note_overloaded_locks(&job, clock);
            if let Some(refusal) = self.reason_not_to_wait(&job, clock) {
                self.outbox.ready.extend(self.wait_notice(&job, Some(conflict.first), now));
                return self.refuse(job, refusal, clock);
            }
            self.locks.enqueue(waiter, &job.requests, now);
            job.is_queued = true;
            self.counters.conflicts += 1;
            self.wait_notices_due.push_back((now + self.tuning.wound_grace, job.attempt));
        }
        for place in conflict.uncertain {
            coverage::reached("an add waits for others to end");
            if !job.requests[place].needs_exact_value {
                self.locks.dequeue(waiter, &job.requests[place..=place]);
                job.requests[place].needs_exact_value = true;
                self.locks.enqueue(waiter, &job.requests[place..=place], now);
            }
        }
        self.sleep(job, conflict.first);
    }

    fn sleep(&mut self, mut job: Job, place: usize) {
        let (request, waiter, attempt) = (&job.requests[place], job.waiter(), job.attempt);
        self.locks.get_mut(&request.lock).expect("it is queued there").sleep(waiter, request);
        let counter = (request.mode == Mode::Delegated).then(|| request.lock.clone());
        job.sleeps_on = Some(place);
        self.jobs.insert(attempt, job);
        if counter.is_some_and(|id| self.next_anchor(&id) == waiter.anchor) {
            self.tell_next_in_line(attempt);
        }
    }

    fn reason_not_to_wait(&self, job: &Job, clock: &Clock) -> Option<Refusal> {
        let mut locks = job.requests.iter().filter_map(|it| Some((self.locks.get(&it.lock)?, it)));
        if !locks.all(|(lock, request)| lock.has_room(job.waiter(), request, &self.tuning)) {
            coverage::reached("a key's queue is full");
            return Some(Refusal::Busy);
        }
        if self.locks_held_against(job).any(|(lock, it)| lock.has_stuck_holder(it.mode)) {
            coverage::reached("a write meets a stuck intent");
            return Some(Refusal::Blocked);
        }
        if self.joins_slow_queue(job, clock) {
            coverage::reached("a key's queue is too slow for another exclusive holder");
            return Some(Refusal::Busy);
        }
        None
    }

    /// Notes which of the job's keys have more exclusive waiters than they can serve in time.
    fn note_overloaded_locks(&mut self, job: &Job, clock: &Clock) {
        for request in job.exclusive_requests() {
            if let Some(lock) = self.locks.get_mut(&request.lock)
                && is_long_and_late(lock, OVERLOADED_QUEUE.get(), OVERLOADED_AGE, clock)
            {
                lock.overloaded_until = clock.now() + OVERLOAD_TTL;
            }
        }
    }

    /// Whether the job would hold a key alone that is overloaded, and has enough waiters. More would
    /// add only delay, and each would use its turn when its client has all but left. A refusal lets
    /// newer jobs go first, so a key that can serve everybody in order of age refuses nobody.
    fn joins_slow_queue(&self, job: &Job, clock: &Clock) -> bool {
        let (length, age) = (2 * EXCLUSIVE_QUEUE_TARGET.get(), self.tuning.lock_delay_target);
        job.exclusive_requests().filter_map(|it| self.locks.get(&it.lock)).any(|lock| {
            clock.now() < lock.overloaded_until && is_long_and_late(lock, length, age, clock)
        })
    }

    /// The locks whose holders a job is waiting for. A counter that it could share does not count.
    fn locks_held_against<'a>(
        &'a self,
        job: &'a Job,
    ) -> impl Iterator<Item = (&'a Lock, &'a LockRequest)> {
        job.requests.iter().filter_map(|request| {
            let lock = self.locks.get(&request.lock)?;
            let result = lock.check_holders(
                job.waiter(),
                request,
                || self.cache.counter(&request.lock),
                &self.tuning,
            );
            (!matches!(result, LockResult::Granted | LockResult::Crowded))
                .then_some((lock, request))
        })
    }

    /// The job has waited long enough for it to be worth telling its coordinator.
    pub(crate) fn send_wait_notice(&mut self, attempt: Attempt, now: Instant) {
        let notice =
            self.jobs.get(&attempt).and_then(|job| self.wait_notice(job, job.sleeps_on, now));
        self.outbox.ready.extend(notice);
    }

    /// Tells a job's coordinator that it has met another transaction, at this one of its requests.
    fn wait_notice(&self, job: &Job, place: Option<usize>, now: Instant) -> Option<Effect> {
        let request = place.map(|place| &job.requests[place]);
        let contended = request.and_then(|it| self.contention(&it.lock, now));
        let message = ToCoordinator::Waiting { request_id: job.attempt.into(), contended };
        (!matches!(job.task, Task::Expire)).then_some(Effect::Reply { to: job.from, message })
    }

    /// What to tell one that waits for a lock, if its queue is long enough to speak of.
    pub(crate) fn contention(&self, id: &LockId, now: Instant) -> Option<Contention> {
        let lock =
            self.locks.get(id).filter(|lock| lock.queue_length() >= CONTENDED_QUEUE.get())?;
        let oldest = lock.oldest_waiter().and_then(|owner| self.jobs.get(&owner.attempt));
        let delay = oldest.map(|job| now - job.arrived).unwrap_or_default();
        let by_turns = Pressure::of_count(lock.exclusive_waiters(), EXCLUSIVE_QUEUE_TARGET.get());
        // A delegated counter serves one anchor at a time, however many wait for it. So each anchor
        // adds a delay that a shorter queue would not remove, and that would only make groups smaller.
        let factor = lock.waiting_anchors().take(MAX_ANCHORS_ALLOWED_FOR).count().max(2);
        let writer = lock.first_writer().and_then(|attempt| self.intents.get(&attempt));
        let is_writer_old = writer.is_some_and(|intent| now - intent.arrived >= self.tuning.resend);
        Some(Contention {
            has_stalled_writer: is_writer_old && oldest.is_none(),
            key: self.cache[id.key].name.clone(),
            waiting: lock.queue_length() as u32,
            pressure: Pressure::of(delay, self.tuning.lock_delay_target * factor as u32 / 2)
                .max(by_turns),
        })
    }

    /// Ends a parked job because its attempt was pushed or released.
    pub(crate) fn cancel(&mut self, attempt: Attempt, clock: &mut Clock) {
        if let Some(job) = self.jobs.remove(&attempt) {
            coverage::reached("a parked job is cancelled");
            self.refuse(job, Refusal::Wounded, clock);
        }
    }

    pub(super) fn stop_sleeping(&mut self, job: &mut Job) {
        if let Some(request) = job.sleeps_on.take().map(|place| &job.requests[place]) {
            let lock = self.locks.get_mut(&request.lock).expect("it is queued there");
            lock.stop_sleeping(job.waiter(), request);
        }
    }

    pub(super) fn leave_queues(&mut self, job: &mut Job) {
        if std::mem::take(&mut job.is_queued) {
            self.locks.dequeue(job.waiter(), &job.requests);
        }
    }

    /// Lets whoever waits for a lock that has changed go on. Readers and jobs that will hold nothing
    /// go first, on all of those locks, since any other job may lock them out again.
    pub(crate) fn wake_waiters(&mut self, clock: &mut Clock) {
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
            } else {
                return;
            }
        }
    }

    /// If a delegation has just begun, wakes those that may join it, and tells those that are next.
    fn wake_delegates(&mut self, id: &LockId, clock: &mut Clock) {
        let Some(anchor) = self.locks.get_mut(id).and_then(Lock::take_new_delegation) else {
            return;
        };
        for attempt in self.delegates_of(id, anchor) {
            self.wake_job(attempt, clock);
        }
        for attempt in self.next_anchor(id).map(|it| self.delegates_of(id, it)).unwrap_or_default()
        {
            self.tell_next_in_line(attempt);
        }
    }

    fn delegates_of(&self, id: &LockId, anchor: Slot) -> Vec<Attempt> {
        self.locks.get(id).map(|lock| lock.delegates_of(anchor)).unwrap_or_default()
    }

    /// The anchor to which this counter will probably be delegated next.
    fn next_anchor(&self, id: &LockId) -> Option<Slot> {
        self.jobs[&self.locks.get(id)?.oldest_delegate()?].waiter().anchor
    }

    fn tell_next_in_line(&mut self, attempt: Attempt) {
        let (to, message) = (self.jobs[&attempt].from, ToCoordinator::NextInLine { attempt });
        self.outbox.send(Effect::Reply { to, message });
    }

    /// Takes each class of blocked requests in order of priority, as far as the first that must sleep on.
    fn wake_blocked_requests(&mut self, id: &LockId, holds: bool, clock: &mut Clock) {
        let mut done = holds.then_some((false, Mode::Exclusive));
        while let Some((class, owner)) =
            self.locks.get(id).and_then(|it| it.next_blocked_request(done))
            && class.0 == holds
        {
            let job = &self.jobs[&owner.attempt];
            let request = &job.requests[job.sleeps_on.expect("it is among the blocked requests")];
            if self.must_sleep_on(job, request) {
                done = Some(class);
            } else {
                self.wake_job(owner.attempt, clock);
            }
        }
    }

    fn must_sleep_on(&self, job: &Job, request: &LockRequest) -> bool {
        match self.check_lock(job, request) {
            LockResult::Waits => true,
            LockResult::Uncertain => request.needs_exact_value,
            LockResult::Granted | LockResult::Crowded | LockResult::Fails(_) => false,
        }
    }

    /// Trying a job again costs as much as it has keys, and each of those may have a holder. So a
    /// large job first sleeps on each later lock that it cannot have, and is tried after the last.
    fn wake_job(&mut self, attempt: Attempt, clock: &mut Clock) {
        let mut job = self.jobs.remove(&attempt).expect("a blocked request is parked");
        if job.requests.len() > FEW_LOCKS.get() {
            let mut later = job.sleeps_on.expect("it is a blocked request") + 1..job.requests.len();
            if let Some(next) = later.find(|&it| self.must_sleep_on(&job, &job.requests[it])) {
                coverage::reached("a large job goes on to sleep on a later lock");
                self.stop_sleeping(&mut job);
                return self.sleep(job, next);
            }
        }
        self.advance(job, clock);
    }

    /// Refuses the jobs whose deadlines have passed, whatever they are waiting for.
    pub(crate) fn sweep_jobs(&mut self, clock: &mut Clock) {
        CpuCost::EntryVisited.count_many(self.jobs.len());
        // Nobody is waiting to hear of an expiry, so its loads may take as long as they need.
        let may_end = |job: &&Job| job.is_queued || !matches!(job.task, Task::Expire);
        let expired = self.jobs.values().filter(|job| job.deadline <= clock.now()).filter(may_end);
        for attempt in expired.map(|job| job.attempt).collect::<Vec<_>>() {
            coverage::reached("a parked job runs out of time");
            let job = self.jobs.remove(&attempt).expect("it was just found");
            let is_blocked =
                self.locks_held_against(&job).any(|(lock, it)| lock.has_stuck_holder(it.mode));
            self.refuse(job, if is_blocked { Refusal::Blocked } else { Refusal::Wounded }, clock);
        }
    }
}
