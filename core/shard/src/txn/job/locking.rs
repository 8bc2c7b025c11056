//! Which locks a job needs, and whether it can have them, must wait, or is to be refused.

use std::borrow::Cow;

use tallyport_model::{
    Clock, HashSet, Instant, Slot, Timestamp, collections::CollectionKind, coverage,
    cpu_cost::CpuCost, protocol::Refusal, step::Step,
};

use super::{Conflict, Job, Task, table::is_hot};
use crate::{
    Tuning,
    ids::KeyId,
    limits::{
        locking::{MAX_TURNS_OF_A_RACE, OVERLOADED_AGE, OVERLOADED_QUEUE},
        wound_wait::FEW_LOCKS,
    },
    locks::{Lock, LockRequest, LockResult, LockTable, Mode, Owner},
    mvcc::cache::Cache,
    txn::{
        context::TxnContext,
        delegation::{self, overwrites},
        intents::{Intent, Intents},
    },
};

impl Job {
    /// Works out which locks the job needs, which depends on its keys as they are now.
    pub(super) fn choose_locks(&mut self, now: Instant, ctx: &mut TxnContext) {
        self.plan.keys().for_each(|key| ctx.locks.inflate(key));
        let mut requests = self
            .plan
            .lock_requests(|key, removes| is_indivisible(key, removes, ctx.cache, ctx.locks));
        self.plan.narrow_locks(&mut requests, ctx.cache, ctx.locks);
        if self.may_be_delegate() {
            delegation::prefer_delegation(&mut requests, ctx.locks, ctx.cache);
            overwrites::prefer_delegation(&mut requests, &self.plan, now, ctx);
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

    /// Its requests, without those for lists that it only appends to. Appends take turns only while their
    /// list is new or its tail is full. If that made it hot, it would draw the anchors that other keys need.
    pub(super) fn requests_but_appends(&self) -> Cow<'_, [LockRequest]> {
        if !self.plan.steps.iter().any(|step| step.op.is_append()) {
            return Cow::Borrowed(&self.requests);
        }
        let others = self.plan.steps_with_keys().filter(|(step, _)| !step.op.is_append());
        let others: HashSet<_> = others.map(|(_, key)| key).collect();
        self.requests.iter().filter(|it| others.contains(&it.lock.key)).cloned().collect()
    }

    /// An anchor counts every member that it commits, so a member must never be dropped.
    fn may_be_delegate(&self) -> bool {
        // mutant: loose_not_delegated
        matches!(&self.task, Task::Prepare(prepare) if prepare.tied.is_none())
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
                // mutant: anchor_escrow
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
        match ctx.locks.get_inflated(&request.lock).map_or(LockResult::Granted, check) {
            LockResult::Fails(_) if self.plan.may_be_outdated() => LockResult::Uncertain,
            result => result,
        }
    }

    pub(super) fn must_sleep_on(
        &self,
        request: &LockRequest,
        now: Instant,
        ctx: &TxnContext,
    ) -> bool {
        match self.check_lock(request, ctx) {
            // mutant: waiter_wakes_to_share
            LockResult::Waits if self.could_share(request, ctx) => false,
            // One that began to wait before its key existed or was hot must wake to ask for delegation.
            LockResult::Waits => {
                !self.may_be_delegate()
                    || !delegation::is_preferred(request, ctx.locks, ctx.cache)
                        && !overwrites::would_prefer(
                            (request, &self.requests),
                            &self.plan,
                            now,
                            ctx,
                        )
            }
            LockResult::Uncertain => request.needs_exact_value,
            LockResult::Granted | LockResult::Crowded | LockResult::Fails(_) => false,
        }
    }

    /// Whether it asked for a whole collection, as when that was missing, and would now lock only members.
    fn could_share(&self, request: &LockRequest, ctx: &TxnContext) -> bool {
        let is_whole = request.lock.field.is_none() && !request.mode.is_on_hash();
        is_whole
            && self
                .plan
                .members_of(request.lock.key, ctx.cache)
                .may_narrow((request.lock.key, &ctx.cache[request.lock.key]), ctx.locks)
                == Ok(true)
    }

    pub(super) fn reason_not_to_wait(&self, clock: &Clock, ctx: &TxnContext) -> Option<Refusal> {
        let mut locks = self.requests.iter().filter_map(|it| ctx.locks.get(&it.lock));
        // mutant: cap_queue
        if locks.any(|lock| lock.waiting_writers() >= ctx.tuning.max_queue) {
            coverage::reached("a key's queue is full");
            return Some(Refusal::Busy);
        }
        if self.meets_stuck_holder(ctx) {
            coverage::reached("a write meets a stuck intent");
            return Some(Refusal::Blocked);
        }
        if self.requests.iter().any(|it| self.joins_overloaded_queue(it, clock, ctx)) {
            coverage::reached("a key's queue is too slow for another exclusive holder");
            return Some(Refusal::Busy);
        }
        None
    }

    /// A line keeps back only first attempts, from coordinators that hear of it. This bounds the rest.
    fn joins_overloaded_queue(
        &self,
        request: &LockRequest,
        clock: &Clock,
        ctx: &TxnContext,
    ) -> bool {
        let is_late = |oldest: Owner| oldest.priority.start_ts + OVERLOADED_AGE <= clock.reading();
        self.holds()
            && request.mode == Mode::Exclusive
            && ctx.locks.get(&request.lock).is_some_and(|lock| {
                lock.exclusive_waiters() >= OVERLOADED_QUEUE.get()
                    && lock.oldest_waiter().is_some_and(is_late)
            })
    }

    /// Whether it needs a hot key, and would wait at this request for an older user of a cold one. That
    /// one took the cold key out of order, and may now be queueing behind this job's own attempt. It cannot
    /// be wounded, so this job gives way instead, as in wait-die.
    pub(super) fn would_hold_up_hot_key(
        &self,
        request: &LockRequest,
        now: Instant,
        ctx: &TxnContext,
    ) -> bool {
        // A newer holder is probably about to commit. One that has stood longer is being pushed.
        let (Tuning { sweep, coordinator_timeout, .. }, priority) = (ctx.tuning, self.priority);
        let is_lingering = |lock: &Lock| {
            lock.held_by_older_since(priority)
                .is_some_and(|since| (*sweep..*coordinator_timeout).contains(&(now - since)))
        };
        matches!(self.task, Task::Prepare(_) | Task::Decide(_))
            && self.requests.len() <= FEW_LOCKS.get()
            && !is_hot(&request.lock, now, ctx)
            && self.requests.iter().any(|it| is_hot(&it.lock, now, ctx))
            && ctx.locks.get(&request.lock).is_some_and(is_lingering)
    }

    /// Whether it may be sent back to wait in a [line](crate::locks::Line) for this lock. A retry has
    /// been through that line, or has lost a turn that it had waited for.
    pub(super) fn may_be_turned_away(&self, request: &LockRequest) -> bool {
        matches!(self.task, Task::Prepare(_) | Task::Decide(_))
            && self.attempt == self.priority
            && Some(request.lock.key) != self.plan.receipt
    }

    /// Whether it will probably hold this lock alone. One that guards the key is taken to be in a race,
    /// whose losers all fail as soon as it is won, until the lock has had too many turns for that.
    pub(super) fn takes_turn(&self, request: &LockRequest, ctx: &TxnContext) -> bool {
        let is_guard =
            |step: &Step| step.is_condition() && step.key == ctx.cache[request.lock.key].name;
        let is_racing = || {
            ctx.locks.get(&request.lock).is_some_and(|lock| lock.turns <= MAX_TURNS_OF_A_RACE)
                && self.plan.steps.iter().any(is_guard)
        };
        self.holds_alone(request) && !is_racing()
    }

    /// Whether it would keep this lock from all others until its attempt is decided.
    pub(super) fn holds_alone(&self, request: &LockRequest) -> bool {
        self.holds() && request.is_unshareable()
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

    /// Whether it is part of a script that borrows keys and may only read, and waits for an intent that has stood for
    /// so long that its coordinator may be dead. A request that has an ID writes its outcome in any case.
    pub(super) fn borrows_in_vain(
        &self,
        now: Instant,
        intents: &Intents,
        ctx: &TxnContext,
    ) -> bool {
        let is_stalled = |it: &Intent| now - it.arrived >= ctx.tuning.resend / 2;
        let has_stalled_holder = |lock: &Lock| {
            let first = lock.first_writer().or_else(|| lock.holders().next());
            first.and_then(|attempt| intents.get(&attempt)).is_some_and(is_stalled)
        };
        let mut locks = self.requests.iter().filter_map(|it| ctx.locks.get(&it.lock));
        // mutant: borrower_passes_stalled_intent
        self.plan.has_script_ops() && self.may_only_read_loans() && locks.any(has_stalled_holder)
    }

    fn may_only_read_loans(&self) -> bool {
        let steps = &self.plan.steps;
        let borrows = match &self.task {
            Task::Prepare(it) => it.far_id.is_none() && steps.iter().any(|it| it.loan().is_some()),
            Task::Decide(it) => {
                let late = self.scripts.as_ref().and_then(|scripts| scripts.late.as_ref());
                it.idempotency_key.is_none() && late.is_some_and(|late| late.size() == 0)
            }
            _ => false,
        };
        borrows
            && self.plan.receipt.is_none()
            && steps.iter().all(|it| it.loan().is_some() || !it.op.writes())
    }

    /// Whether it waits for an intent whose anchor does not answer.
    pub(super) fn meets_stuck_holder(&self, ctx: &TxnContext) -> bool {
        self.locks_held_against(ctx).any(|(lock, it)| lock.has_stuck_holder(it.mode))
    }
}

/// Whether a write to some fields of a hash must lock all of it. A hash's expiry ends with its
/// last field, so while it has one, removing a field does not commute with writing another. The
/// removal therefore locks the whole hash, and all other writes share it as usual.
///
/// An inherited intent is locked before its hash is loaded, and so by field even if it removes
/// one. Until it has gone, it is the other writes that lock the whole hash.
#[inline]
pub fn is_indivisible(
    key: KeyId,
    removes_field: &dyn Fn() -> bool,
    cache: &Cache,
    locks: &LockTable,
) -> bool {
    // mutant: expiring_fields
    // mutant: expiring_fields_inherited
    cache[key].meta.expires.is_some() && (removes_field() || locks.has_inherited_holder(key))
}

/// Whether this request shares a collection with an intent that another anchor may have committed below `position`.
pub fn may_follow_unseen_commit(
    request: &LockRequest,
    (anchor, position): (Slot, Timestamp),
    cache: &Cache,
    locks: &LockTable,
) -> bool {
    let key = request.lock.key;
    // mutant: sharers_keep_real_order
    request.mode.is_on_hash()
        && cache[key].meta.kind != CollectionKind::HASH
        && locks.blocks_reader(key, None, position)
        && locks.get(&request.lock).is_none_or(|it| it.blocks_follower(position))
        && !locks.is_shared_only_under(key, anchor)
}
