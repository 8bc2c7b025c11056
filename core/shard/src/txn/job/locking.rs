//! Which locks a job needs, and whether it can have them, must wait, or is to be refused.

use std::time::Duration;

use tallyport_model::{Clock, Instant, Threshold, coverage, cpu_cost::CpuCost, protocol::Refusal};

use super::{Job, Task};
use crate::{
    ids::KeyId,
    locks::{Lock, LockRequest, LockResult, LockTable, Mode},
    txn::{context::TxnContext, delegation},
};

/// Exclusive holders go one at a time, so this many waiters keep a lock as busy as it can be.
pub(super) const EXCLUSIVE_QUEUE_TARGET: Threshold = Threshold::new(4, 2);
/// A key is overloaded if this many wait to hold it alone and the oldest has used half of its time.
/// It counts as such for a while after that, since its short queue can no longer show it.
const OVERLOADED_QUEUE: Threshold = Threshold::new(32, 2);
const OVERLOADED_AGE: Duration = Duration::from_secs(1);
const OVERLOAD_TTL: Duration = Duration::from_secs(2);

/// Why a job must wait, in terms of the places of its lock requests.
pub(super) struct Conflict {
    /// The first that cannot be granted.
    pub first: usize,
    /// Those that depend on how pending adds end.
    pub uncertain: Vec<usize>,
}

impl Job {
    /// Works out which locks the job needs, which depends on its keys as they are now.
    pub(super) fn choose_locks(&mut self, now: Instant, ctx: &mut TxnContext) {
        let mut requests =
            self.plan.lock_requests(|key, removes| is_indivisible(key, removes, ctx));
        // An anchor counts every member that it commits, so a member must never be dropped.
        if matches!(&self.task, Task::Prepare(prepare) if prepare.tied.is_none()) {
            delegation::prefer_delegation(&mut requests, ctx.locks, ctx.cache);
        }
        if !self.is_queued {
            self.requests = requests;
            return;
        }
        let is_same = |a: &LockRequest, b: &LockRequest| a.lock == b.lock && a.mode == b.mode;
        let mut pairs = requests.iter().zip(&self.requests);
        if requests.len() != self.requests.len() || !pairs.all(|(a, b)| is_same(a, b)) {
            coverage::reached("a waiting job comes to need other locks");
            ctx.locks.dequeue(self.waiter(), &self.requests);
            ctx.locks.enqueue(self.waiter(), &requests, now);
            self.requests = requests;
        }
    }

    /// Whether the job can have all of its locks now, must wait, or is to be refused.
    pub(super) fn check_locks(&self, ctx: &TxnContext) -> Result<Option<Conflict>, Refusal> {
        let (mut first, mut uncertain) = (None, Vec::new());
        for (place, request) in self.requests.iter().enumerate() {
            match self.check_lock(request, ctx) {
                LockResult::Crowded if self.holds() => {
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
        if let Some(fault) = self.plan.certain_failure(ctx.cache, ctx.locks) {
            coverage::reached("a guard fails while other keys are locked");
            return Err(Refusal::Failed(fault));
        }
        Ok(Some(Conflict { first, uncertain }))
    }

    fn check_lock(&self, request: &LockRequest, ctx: &TxnContext) -> LockResult {
        CpuCost::EntryVisited.count();
        let counter = || ctx.cache.counter(&request.lock);
        let check = |lock: &Lock| lock.check(self.waiter(), request, counter, ctx.tuning);
        match ctx.locks.get(&request.lock).map_or(LockResult::Granted, check) {
            LockResult::Fails(_) if self.plan.may_be_outdated() => LockResult::Uncertain,
            result => result,
        }
    }

    pub(super) fn must_sleep_on(&self, request: &LockRequest, ctx: &TxnContext) -> bool {
        match self.check_lock(request, ctx) {
            LockResult::Waits => true,
            LockResult::Uncertain => request.needs_exact_value,
            LockResult::Granted | LockResult::Crowded | LockResult::Fails(_) => false,
        }
    }

    pub(super) fn reason_not_to_wait(&self, clock: &Clock, ctx: &TxnContext) -> Option<Refusal> {
        let mut locks = self.requests.iter().filter_map(|it| Some((ctx.locks.get(&it.lock)?, it)));
        if !locks.all(|(lock, request)| lock.has_room(self.waiter(), request, ctx.tuning)) {
            coverage::reached("a key's queue is full");
            return Some(Refusal::Busy);
        }
        if self.meets_stuck_holder(ctx) {
            coverage::reached("a write meets a stuck intent");
            return Some(Refusal::Blocked);
        }
        if self.joins_slow_queue(clock, ctx) {
            coverage::reached("a key's queue is too slow for another exclusive holder");
            return Some(Refusal::Busy);
        }
        None
    }

    /// Notes which of the job's keys have more exclusive waiters than they can serve in time.
    pub(super) fn note_overloaded_locks(&self, clock: &Clock, ctx: &mut TxnContext) {
        for request in self.exclusive_requests() {
            if let Some(lock) = ctx.locks.get_mut(&request.lock)
                && is_long_and_late(lock, OVERLOADED_QUEUE.get(), OVERLOADED_AGE, clock)
            {
                lock.overloaded_until = clock.now() + OVERLOAD_TTL;
            }
        }
    }

    /// Whether the job would hold a key alone that is overloaded, and has enough waiters. More would
    /// add only delay, and each would use its turn when its client has all but left. A refusal lets
    /// newer jobs go first, so a key that can serve everybody in order of age refuses nobody.
    fn joins_slow_queue(&self, clock: &Clock, ctx: &TxnContext) -> bool {
        let (length, age) = (2 * EXCLUSIVE_QUEUE_TARGET.get(), ctx.tuning.lock_delay_target);
        self.exclusive_requests().filter_map(|it| ctx.locks.get(&it.lock)).any(|lock| {
            clock.now() < lock.overloaded_until && is_long_and_late(lock, length, age, clock)
        })
    }

    /// The locks whose holders a job is waiting for. A counter that it could share does not count.
    fn locks_held_against<'a>(
        &'a self,
        ctx: &'a TxnContext,
    ) -> impl Iterator<Item = (&'a Lock, &'a LockRequest)> {
        self.requests.iter().filter_map(|request| {
            let lock = ctx.locks.get(&request.lock)?;
            let result = lock.check_holders(
                self.waiter(),
                request,
                || ctx.cache.counter(&request.lock),
                ctx.tuning,
            );
            (!matches!(result, LockResult::Granted | LockResult::Crowded))
                .then_some((lock, request))
        })
    }

    pub(super) fn stop_sleeping(&mut self, locks: &mut LockTable) {
        if let Some(request) = self.sleeps_on.take().map(|place| &self.requests[place]) {
            let lock = locks.get_mut(&request.lock).expect("it is queued there");
            lock.stop_sleeping(self.waiter(), request);
        }
    }

    pub(super) fn leave_queues(&mut self, locks: &mut LockTable) {
        if std::mem::take(&mut self.is_queued) {
            locks.dequeue(self.waiter(), &self.requests);
        }
    }

    /// Whether it waits for an intent whose anchor does not answer.
    pub(super) fn meets_stuck_holder(&self, ctx: &TxnContext) -> bool {
        self.locks_held_against(ctx).any(|(lock, it)| lock.has_stuck_holder(it.mode))
    }

    /// Its requests for the locks that it would go on to hold alone.
    fn exclusive_requests(&self) -> impl Iterator<Item = &LockRequest> {
        self.requests.iter().filter(|it| self.holds() && it.mode == Mode::Exclusive)
    }
}

/// Whether a write to some fields of a hash must lock all of it. A hash's expiry ends with its
/// last field, so while it has one, removing a field does not commute with writing another. The
/// removal therefore locks the whole hash, and all other writes share it as usual.
///
/// An inherited intent is locked before its hash is loaded, and so by field even if it removes
/// one. Until it has gone, it is the other writes that lock the whole hash.
fn is_indivisible(key: KeyId, removes_field: bool, ctx: &TxnContext) -> bool {
    ctx.cache[key].meta.expires.is_some() && (removes_field || ctx.locks.has_inherited_holder(key))
}

/// Whether so many wait to hold the lock alone, and the oldest transaction that waits is so old.
fn is_long_and_late(lock: &Lock, length: usize, age: Duration, clock: &Clock) -> bool {
    lock.exclusive_waiters() >= length
        && lock.oldest_waiter().is_some_and(|it| it.priority.start_ts + age <= clock.reading())
}
