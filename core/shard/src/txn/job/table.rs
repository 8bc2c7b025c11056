//! The parked jobs: their places in the queues of locks, and what their coordinators are told of those.

use std::collections::VecDeque;

use tallyport_model::{
    Clock, HashMap, Instant, Pressure, Slot, Threshold, coverage,
    protocol::{Attempt, Contention, Refusal, ToCoordinator},
};

use super::{
    Job, Task,
    locking::{Conflict, EXCLUSIVE_QUEUE_TARGET},
};
use crate::{
    Effect,
    locks::{Lock, LockId, LockRequest, LockTable, Mode, ShardRank},
    outbox::Outbox,
    txn::{context::TxnContext, intents::Intents},
    wait::Wait,
};

/// With this many requests waiting for a key, coordinators are told which key it is.
const CONTENDED_QUEUE: Threshold = Threshold::new(4, 1);
/// A lock's delay target is for two anchors, and grows with further ones up to this many.
const MAX_ANCHORS_ALLOWED_FOR: usize = 20;
/// A coordinator that already anchors on a hot key is reminded of it once in this many requests.
const HOT_REMINDER: u16 = 8;

#[derive(Default)]
pub struct Jobs {
    /// The job that is advancing is not among these.
    pub(super) parked: HashMap<Attempt, Box<Job>>,
    /// Jobs whose coordinators are to be told then, if they are still waiting for a lock.
    notices_due: VecDeque<(Instant, Attempt)>,
    rank: ShardRank,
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
        self.report_hot_keys(&job, true, ctx);
        if !job.is_queued {
            job.note_overloaded_locks(clock, ctx);
            if let Some(refusal) = job.reason_not_to_wait(clock, ctx) {
                let notice = self.wait_notice(&job, Some(conflict.first), now, intents, ctx);
                ctx.outbox.ready.extend(notice);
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
        let counter = (request.mode == Mode::Delegated).then(|| request.lock.clone());
        job.sleeps_on = Some(place);
        self.parked.insert(attempt, job);
        if counter.is_some_and(|id| self.next_anchor(&id, ctx.locks) == waiter.anchor) {
            self.tell_next_in_line(attempt, ctx.outbox);
        }
    }

    /// Tells the coordinators of the jobs that have waited long enough for it to be worth it.
    pub fn send_wait_notices(&mut self, now: Instant, intents: &Intents, ctx: &mut TxnContext) {
        while let Some((_, attempt)) = self.notices_due.pop_front_if(|(due, _)| *due <= now) {
            let job = self.parked.get(&attempt);
            let notice =
                job.and_then(|job| self.wait_notice(job, job.sleeps_on, now, intents, ctx));
            ctx.outbox.ready.extend(notice);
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
    ) -> Option<Effect> {
        let request = place.map(|place| &job.requests[place]);
        let contended = request.and_then(|it| self.contention(&it.lock, now, intents, ctx));
        let message = ToCoordinator::Waiting { request_id: job.attempt.into(), contended };
        (!matches!(job.task, Task::Expire)).then_some(Effect::Reply { to: job.from, message })
    }

    /// What to tell one that waits for a lock, if its queue is long enough to speak of.
    pub fn contention(
        &self,
        id: &LockId,
        now: Instant,
        intents: &Intents,
        ctx: &TxnContext,
    ) -> Option<Contention> {
        let lock = ctx.locks.get(id).filter(|lock| lock.queue_length() >= CONTENDED_QUEUE.get())?;
        let oldest = lock.oldest_waiter().and_then(|owner| self.parked.get(&owner.attempt));
        let delay = oldest.map(|job| now - job.arrived).unwrap_or_default();
        let by_turns = Pressure::of_count(lock.exclusive_waiters(), EXCLUSIVE_QUEUE_TARGET.get());
        // A delegated counter serves one anchor at a time, however many wait for it. So each anchor
        // adds a delay that a shorter queue would not remove, and that would only make groups smaller.
        let factor = lock.waiting_anchors().take(MAX_ANCHORS_ALLOWED_FOR).count().max(2);
        let writer = lock.first_writer().and_then(|attempt| intents.get(&attempt));
        let is_writer_old = writer.is_some_and(|intent| now - intent.arrived >= ctx.tuning.resend);
        Some(Contention {
            has_stalled_writer: is_writer_old && oldest.is_none(),
            key: ctx.cache[id.key].name.clone(),
            waiting: lock.queue_length() as u32,
            pressure: Pressure::of(delay, ctx.tuning.lock_delay_target * factor as u32 / 2)
                .max(by_turns),
        })
    }

    /// The anchor to which this counter will probably be delegated next.
    pub(super) fn next_anchor(&self, id: &LockId, locks: &LockTable) -> Option<Slot> {
        self.parked[&locks.get(id)?.oldest_delegate()?].waiter().anchor
    }

    pub(super) fn tell_next_in_line(&self, attempt: Attempt, outbox: &mut Outbox) {
        let (to, message) = (self.parked[&attempt].from, ToCoordinator::NextInLine { attempt });
        outbox.send(Effect::Reply { to, message });
    }

    /// Counts each job once, when it first waits or runs. One that fails on arrival does not count,
    /// so a key that has sold out cools, and is then refused as a participant, with nothing logged.
    pub(super) fn report_hot_keys(&mut self, job: &Job, must_wait: bool, ctx: &mut TxnContext) {
        if job.is_queued || matches!(job.task, Task::FinalizeOutcome(_) | Task::Expire) {
            return;
        }
        for LockRequest { lock, mode, .. } in &job.requests {
            let key = &mut ctx.cache[lock.key];
            let counts = matches!(mode, Mode::Exclusive | Mode::Delegated)
                || *mode == Mode::Read && key.has_history();
            // A counter that everybody adds to needs no anchor, but its flood must be told from others.
            if *mode == Mode::Add
                && ctx.counters.prepares.is_multiple_of(u64::from(HOT_REMINDER).pow(2))
                && ctx.locks.get(lock).is_some_and(Lock::is_crowded)
            {
                let rank = self.rank.update(key.heat.rank(), job.arrived);
                let message = ToCoordinator::Hot { key: key.name.clone(), heat: 0, rank };
                ctx.outbox.send(Effect::Reply { to: job.from, message });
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
                heat >= ctx.tuning.hot || ctx.locks.get(lock).is_some_and(Lock::is_crowded);
            if is_hot && (!is_known || number.is_multiple_of(HOT_REMINDER)) {
                let message = ToCoordinator::Hot { key: key.name.clone(), heat, rank };
                ctx.outbox.send(Effect::Reply { to: job.from, message });
            }
        }
    }
}
