//! The parked jobs: their places in the queues of locks, and what their coordinators are told of those.

use std::collections::VecDeque;

use tallyport_model::{
    Address, Clock, HashMap, HashSet, Instant,
    collections::{CollectionKind, List, OrderedKind},
    coverage,
    cpu_cost::CpuCost,
    protocol::{Attempt, Contention, LockRank, Refusal, ToCoordinator},
};

use super::{Job, Task};
use crate::{
    ids::KeyId,
    limits::job_table::{CONTENDED_QUEUE, HOT_REMINDER},
    locks::{Lock, LockId, LockRequest, LockWaiter, Mode, ShardRank},
    mvcc::key::Key,
    outbox::{Letter, Outbox},
    txn::{context::TxnContext, intents::Intents, job::Conflict, lines::Lines},
    wait::Wait,
};

/// A write, as it counts towards the heat of its keys.
#[derive(Clone, Copy)]
pub struct Contender {
    pub from: Address,
    pub arrived: Instant,
    pub is_retry: bool,
    /// Whether it keeps its locks after it has run.
    pub holds: bool,
    pub is_anchor: bool,
    /// Whether its transaction has other shards, on which it could be waited for.
    pub is_spread: bool,
    pub receipt: Option<KeyId>,
}

#[derive(Default)]
pub struct Jobs {
    /// The job that is advancing is not among these.
    pub(super) parked: HashMap<Attempt, Box<Job>>,
    /// Jobs whose coordinators are to be told then, if they are still waiting for a lock.
    notices_due: VecDeque<(Instant, Attempt)>,
    rank: ShardRank,
    /// Those who wait in their coordinators.
    pub lines: Lines,
}

impl Jobs {
    pub fn len(&self) -> usize {
        self.parked.len()
    }

    pub fn is_empty(&self) -> bool {
        self.parked.is_empty()
    }

    #[inline]
    pub fn contains(&self, attempt: &Attempt) -> bool {
        self.parked.contains_key(attempt)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Attempt, &Job)> {
        self.parked.iter().map(|(attempt, job)| (attempt, &**job))
    }

    pub fn values(&self) -> impl Iterator<Item = &Job> {
        self.parked.values().map(|job| &**job)
    }

    /// What this attempt's job waits for, if it has one that waits for anything but a lock.
    pub fn wait_of(&self, attempt: Attempt) -> Option<Wait> {
        self.parked.get(&attempt)?.wait
    }

    pub(super) fn park(&mut self, mut job: Box<Job>, wait: Wait) {
        job.wait = Some(wait);
        self.parked.insert(job.attempt, job);
    }

    /// When [`Jobs::send_wait_notices`] next has anything to do.
    pub fn deadline(&self) -> Option<Instant> {
        self.notices_due.front().map(|(due, _)| *due)
    }

    /// Parks a job until the first lock that it cannot have changes, unless it is to be refused.
    pub(super) fn wait(
        &mut self,
        mut job: Box<Job>,
        conflict: Conflict,
        clock: &Clock,
        intents: &Intents,
        ctx: &mut TxnContext,
    ) -> Option<(Box<Job>, Refusal)> {
        let (now, waiter) = (clock.now(), job.waiter());
        self.report_job(&job, true, ctx);
        if job.would_hold_up_hot_key(&job.requests[conflict.first], now, ctx) {
            coverage::reached("a job for a hot key does not wait for a cold one");
            return Some((job, Refusal::Busy));
        }
        if job.borrows_in_vain(now, intents, ctx) {
            return Some((job, Refusal::Blocked));
        }
        if !job.is_queued {
            let request = &job.requests[conflict.first];
            let refusal = job.reason_not_to_wait(clock, ctx).or_else(|| {
                let is_turned_away = job.may_be_turned_away(request)
                    && self.lines.turn_away(
                        job.from,
                        &request.lock,
                        job.takes_turn(request, ctx),
                        now,
                        ctx,
                    );
                is_turned_away.then_some(Refusal::Wounded)
            });
            if let Some(refusal) = refusal {
                let notice = self.wait_notice(&job, Some(conflict.first), now, intents, ctx);
                notice.into_iter().for_each(|it| ctx.outbox.send(it));
                return Some((job, refusal));
            }
            ctx.locks.enqueue(waiter, &job.requests, now);
            job.is_queued = true;
            ctx.counters.conflicts += 1;
            self.notices_due.push_back((now + ctx.tuning.wound_grace, job.attempt));
        }
        for place in conflict.uncertain {
            coverage::reached("an add waits for others to end");
            if !job.requests[place].needs_exact_value {
                ctx.locks.dequeue(waiter, &job.requests[place..=place]);
                job.requests[place].needs_exact_value = true;
                ctx.locks.enqueue(waiter, &job.requests[place..=place], now);
            }
        }
        self.sleep(job, conflict.first, ctx);
        None
    }

    pub(super) fn sleep(&mut self, mut job: Box<Job>, place: usize, ctx: &mut TxnContext) {
        let (request, waiter, attempt) = (&job.requests[place], job.waiter(), job.attempt);
        ctx.locks.get_mut(&request.lock).expect("it is queued there").sleep(waiter, request);
        let is_next = self.is_next_in_line(waiter, request, ctx);
        job.sleeps_on = Some(place);
        self.parked.insert(attempt, job);
        if is_next {
            self.tell_next_in_line(attempt, ctx.outbox);
        }
    }

    /// Whether a waiter that has just gone to sleep will probably hold the lock in its next turn.
    fn is_next_in_line(&self, waiter: LockWaiter, request: &LockRequest, ctx: &TxnContext) -> bool {
        let next = next_holder(&request.lock, waiter.arrived, ctx).filter(|_| waiter.holds);
        next.is_some_and(|(mode, first)| match mode {
            _ if first == waiter.owner.attempt => true,
            Mode::Delegated => {
                request.mode == mode && self.parked[&first].waiter().anchor == waiter.anchor
            }
            _ => !mode.conflicts_with(request.mode),
        })
    }

    /// A turn of this lock has begun. Tells those who will probably have the next.
    pub(super) fn announce_next_turn(&self, id: &LockId, now: Instant, ctx: &mut TxnContext) {
        let Some((mode, first)) = next_holder(id, now, ctx) else { return };
        let lock = ctx.locks.get(id).expect("it has a waiter");
        let next = match (mode, self.parked[&first].waiter().anchor) {
            (Mode::Delegated, Some(anchor)) => lock.delegates_of(anchor),
            (Mode::Exclusive, _) => vec![first],
            _ => lock.blocked_holders(mode),
        };
        next.into_iter().for_each(|attempt| self.tell_next_in_line(attempt, ctx.outbox));
    }

    /// Tells the coordinators of the jobs that have waited long enough for it to be worth it.
    pub fn send_wait_notices(&mut self, now: Instant, intents: &Intents, ctx: &mut TxnContext) {
        while let Some((_, attempt)) = self.notices_due.pop_front_if(|(due, _)| *due <= now) {
            self.report_newly_hot(attempt, now, intents, ctx);
            let job = self.parked.get(&attempt);
            let notice =
                job.and_then(|job| self.wait_notice(job, job.sleeps_on, now, intents, ctx));
            notice.into_iter().for_each(|it| ctx.outbox.send(it));
        }
    }

    /// If this job waits for a key that has turned hot, tells those who asked for that key before. They
    /// may have locked it out of order, and would deadlock with those who lock it in its place.
    fn report_newly_hot(
        &self,
        attempt: Attempt,
        now: Instant,
        intents: &Intents,
        ctx: &mut TxnContext,
    ) {
        let awaited = self.parked.get(&attempt).and_then(|job| Some(&job.requests[job.sleeps_on?]));
        let Some(LockRequest { lock: id, .. }) = awaited else { return };
        let is_hot = is_hot(id, now, ctx);
        let lock = ctx.locks.get_mut(id).expect("it is queued there");
        // mutant: newly_hot_is_reported
        if std::mem::replace(&mut lock.is_known_hot, is_hot) || !is_hot {
            return;
        }
        let holders = lock.holders().filter_map(|it| Some(intents.get(&it)?.coordinator));
        let waiters = lock.waiters().filter_map(|it| self.parked.get(&it));
        let waiters = waiters.filter(|job| job.is_attempt()).map(|job| job.from);
        let (key, mut told) = (&ctx.cache[id.key], HashSet::default());
        for to in holders.chain(waiters).filter(|&to| told.insert(to)) {
            self.report_key(to, key, key.heat.rate(now), ctx.outbox);
        }
    }

    /// Tells a job's coordinator that it has met another transaction, at this one of its requests.
    fn wait_notice(
        &self,
        job: &Job,
        place: Option<usize>,
        now: Instant,
        intents: &Intents,
        ctx: &TxnContext,
    ) -> Option<Letter> {
        let request = place.map(|place| &job.requests[place]);
        let contended = request.and_then(|it| self.contention(&it.lock, now, intents, ctx));
        let message = ToCoordinator::Waiting { request_id: job.attempt.into(), contended };
        (!job.task.is_upkeep()).then_some(Letter::Reply { to: job.from, message })
    }

    /// What to tell one that waits for a lock, if its key is hot or its queue is long.
    pub fn contention(
        &self,
        id: &LockId,
        now: Instant,
        intents: &Intents,
        ctx: &TxnContext,
    ) -> Option<Contention> {
        let lock = ctx.locks.get(id).filter(|lock| {
            lock.queue_length() >= CONTENDED_QUEUE.get()
                || lock.waiting_writers() > 0 && is_hot(id, now, ctx)
        })?;
        let writer = lock.first_writer().and_then(|attempt| intents.get(&attempt));
        let is_writer_old = writer.is_some_and(|intent| now - intent.arrived >= ctx.tuning.resend);
        Some(Contention {
            has_stalled_writer: is_writer_old,
            is_hot: is_hot(id, now, ctx),
            key: ctx.cache[id.key].name.clone(),
            waiting: lock.queue_length() as u32,
        })
    }

    fn tell_next_in_line(&self, attempt: Attempt, outbox: &mut Outbox) {
        let (to, message) = (self.parked[&attempt].from, ToCoordinator::NextInLine { attempt });
        outbox.send(Letter::Reply { to, message });
    }

    /// Tells those who hold or await a hot key if the shard's rank has changed. They may hear nothing else,
    /// and would deadlock with those that lock in the new order.
    pub(super) fn report_new_rank(&mut self, intents: &Intents, ctx: &mut TxnContext) {
        if !self.rank.take_change() {
            return;
        }
        let waiters = self
            .values()
            .filter(|job| job.is_attempt())
            .map(|it| (it.from, &it.requests, it.arrived));
        let holders = intents.values().map(|it| (it.coordinator, &it.requests, it.arrived));
        let mut told = HashSet::default();
        for (to, requests, arrived) in waiters.chain(holders) {
            CpuCost::EntryVisited.count_many(requests.len());
            if let Some(request) = requests.iter().find(|it| is_hot(&it.lock, arrived, ctx))
                && told.insert(to)
            {
                let key = &ctx.cache[request.lock.key];
                self.report_key(to, key, key.heat.rate(arrived), ctx.outbox);
            }
        }
    }

    #[cold]
    fn report_key(&self, to: Address, key: &Key, heat: u32, outbox: &mut Outbox) {
        let (rank, is_settled) = self.rank.get();
        let message = ToCoordinator::Hot { key: key.name.clone(), heat, rank, is_settled };
        outbox.send(Letter::Reply { to, message });
    }

    /// Counts each job once, when it first waits or runs. One that fails on arrival does not count,
    /// so a key that has sold out cools, and is then refused as a participant, with nothing logged.
    pub(super) fn report_job(&mut self, job: &Job, must_wait: bool, ctx: &mut TxnContext) {
        if job.is_queued || matches!(job.task, Task::FinalizeOutcome(_)) || job.task.is_upkeep() {
            return;
        }
        let contender = Contender {
            from: job.from,
            arrived: job.arrived,
            is_retry: job.attempt != job.priority,
            holds: job.holds(),
            is_anchor: matches!(job.task, Task::Decide(_)),
            is_spread: !matches!(&job.task, Task::Decide(it) if it.participants.is_empty()),
            receipt: job.plan.receipt,
        };
        // mutant: appends_make_no_heat
        self.report_hot_keys(contender, &job.requests_but_appends(), must_wait, ctx);
    }

    /// Counts a write's requests, and tells its coordinator of the keys that are hot.
    #[inline(never)]
    pub(in crate::txn) fn report_hot_keys(
        &mut self,
        job: Contender,
        requests: &[LockRequest],
        must_wait: bool,
        ctx: &mut TxnContext,
    ) {
        for request @ LockRequest { lock, mode, .. } in requests {
            // Intentions on a hash neither count nor are reported.
            if mode.is_on_hash() {
                continue;
            }

            let is_unshared = matches!(mode, Mode::Exclusive | Mode::Delegated)
                || *mode == Mode::Read && ctx.cache.is_recently_written(&ctx.cache[lock.key]);
            let key = &mut ctx.cache[lock.key];
            // A retry keeps a key hot, but does not make it so, or one transaction alone could.
            let is_hot = || key.heat.rate(job.arrived) >= ctx.tuning.hot;
            let mut counts = is_unshared && (!job.is_retry || is_hot());
            // A set is hot only if writers meet on its members. They cease to once it is their anchor.
            // mutant: cold_members_make_no_heat
            if counts && lock.field.is_some() && key.meta.kind != CollectionKind::HASH {
                let is_met = || must_wait && ctx.locks.get(lock).is_some_and(Lock::is_held);
                counts = job.is_anchor && is_hot() || is_met();
            }
            // A counter that everybody adds to needs no anchor, but its flood must be told from others.
            if *mode == Mode::Add
                && ctx.counters.prepares.is_multiple_of(u64::from(HOT_REMINDER).pow(2))
                && ctx.locks.get(lock).is_some_and(Lock::is_crowded)
            {
                self.rank.update(key.heat.rank(), job.arrived);
                self.report_key(job.from, key, 0, ctx.outbox);
            }
            if Some(lock.key) == job.receipt {
                continue;
            }
            if !counts {
                // Those who share a key take turns with those who do not, and must lock in the same order.
                let heat = key.heat.rate(job.arrived);
                if heat >= ctx.tuning.hot && (must_wait || job.holds) {
                    self.rank.update(key.heat.rank(), job.arrived);
                    self.report_key(job.from, key, heat, ctx.outbox);
                }
                continue;
            }
            // Those who overwrite a string pile up on the first lock even when they can share it.
            let piles_up = request.is_unshareable() || request.is_delegated_overwrite();
            let (number, heat) = key.heat.count(job.holds && piles_up, job.arrived);
            if job.is_spread && mode.writes() && lock.field.is_none() && request.escrow.is_none() {
                key.heat.count_overwrite(request.is_guarded);
            }
            // A shard whose hot keys are only raced for comes first, so losers take no turn of other keys.
            // mutant: races_come_first
            let is_after_races =
                heat >= ctx.tuning.hot && job.is_spread && piles_up && !request.is_guarded;
            self.rank.update(key.heat.rank().max(LockRank(is_after_races.into())), job.arrived);
            // Any other coordinator may be about to hold or wait for locks in the wrong order.
            let is_known = job.is_anchor && !must_wait;
            // However few want it exclusively, they hold up all the rest if they are not anchored.
            // But a list's crowd appends, and a report would move its anchors for every trim.
            // mutant: crowded_list_is_not_hot
            let is_crowded = || ctx.locks.get(lock).is_some_and(Lock::is_crowded);
            let is_hot = heat >= ctx.tuning.hot || key.meta.kind != List::KIND && is_crowded();
            if is_hot && (!is_known || number.is_multiple_of(HOT_REMINDER)) {
                self.report_key(job.from, key, heat, ctx.outbox);
            }
        }
    }
}

/// The waiter that will begin the lock's next turn, and its mode, if the lock's turns are worth hurrying.
fn next_holder(id: &LockId, now: Instant, ctx: &TxnContext) -> Option<(Mode, Attempt)> {
    let next = ctx.locks.get(id)?.next_holder();
    next.filter(|(mode, _)| *mode == Mode::Delegated || is_hot(id, now, ctx))
}

pub(super) fn is_hot(id: &LockId, now: Instant, ctx: &TxnContext) -> bool {
    ctx.cache[id.key].heat.rate(now) >= ctx.tuning.hot
}
