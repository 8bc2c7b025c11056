//! What a leader does as time passes, and when it next needs to.
//!
//! A leader sweeps often while anything waits or is short of room. Otherwise a sweep only frees what is old,
//! and a lightly loaded shard would have more sweeps than requests. So it is then *calm*, and sweeps only as
//! often as it must to be on time for a resend or a push.
//!
//! Its node asks for the deadline several times for each request. A calm leader keeps the answer until it is
//! [stirred](Leader::stir), as it is by everything but a request that takes the short path.

use tallyport_model::{Clock, Instant, consistency::Consistency, coverage, verify};

use super::Leader;
use crate::{
    Tuning,
    backup::target::RestoreTarget,
    context::context,
    limits::{
        eviction::SWEEP_STEPS,
        timers::{COLLECTIONS_PER_SWEEP, MANY_COMMITS},
    },
    txn::context::txn_context,
};

const NEVER: Instant = Instant(u64::MAX);

impl Leader {
    /// Does all that is due: wounds, lookups, deferred requests, expiry and the periodic sweep.
    pub fn tick(&mut self, clock: &mut Clock) {
        let now = clock.now();
        self.stir();
        // Those whose round has been confirmed are left for a call that has the engine at hand.
        if !self.has_held_ready() {
            self.release_held(&mut |_| None, clock);
        }
        self.intents.wound_younger_holders(now, txn_context!(self));
        self.jobs.send_wait_notices(now, &self.intents, txn_context!(self));
        self.readers.look_up_intents(&self.jobs, &mut self.intents, clock, txn_context!(self));
        self.finish_postponed(clock);
        self.resume_log_queue(clock);
        self.resume_deferred(clock);
        self.resume_awaiting_clocks(clock);
        for request in self.polled.take_due(now) {
            self.wake(request, clock);
            self.wake_waiters(clock);
        }
        let (parked_jobs, batch_is_full) = (self.jobs.len(), self.batch_is_full());
        // A standby's keys expire when those of the cluster that it follows do.
        let is_busy = batch_is_full
            || self.restoration.is_under_way()
            || self.full_disk_allowance.is_reclaiming;
        self.expirer.poll_index(parked_jobs, is_busy, &self.pins, clock, context!(self));
        if let Some((caller, finish)) = self.restoration.take_early_finish() {
            self.handle_control(caller, finish, clock);
        } else if self.restoration.deadline().is_some_and(|due| due <= now) {
            let owned = self.owned_range();
            let target =
                RestoreTarget { receipt_gc: &mut self.receipt_gc, clock, batch_is_full, owned };
            self.restoration.tick(target, context!(self));
        }
        self.receipt_gc.tick(self.restoration.follows(), clock, &mut self.outbox);
        self.history.tick(clock, context!(self));
        self.tick_split(clock);
        self.kept_commits.remind(self.range.first, now, &self.tuning, &mut self.outbox);
        if self.next_sweep <= now {
            self.sweep(clock);
        }
        if self.next_collection.take_if(|due| *due <= now).is_some() {
            coverage::reached("a busy shard collects between two sweeps");
            self.txn_records.collect_old_pages(now, &self.tuning, &mut self.outbox);
            self.old_versions.forget(&mut self.cache, &self.tuning, now);
        }
        if self.cache.recent_commits() >= MANY_COMMITS.get() {
            self.next_collection.get_or_insert(now + self.tuning.sweep / COLLECTIONS_PER_SWEEP);
        }
        self.serve_reservations(clock);
        if self.batch_due.take_if(|due| *due <= now).is_some() {
            self.outbox.expedite(self.outbox.open_batch());
        }
    }

    fn sweep(&mut self, clock: &mut Clock) {
        let now = clock.now();
        self.next_sweep = now + self.tuning.sweep;
        let intents = self.sweep_intents(clock);
        self.sweep_jobs(clock);
        self.jobs.lines.sweep(now, txn_context!(self));
        for attempt in self.readers.sweep(now, txn_context!(self)) {
            self.resume_after_precedents(attempt, clock);
        }
        self.answer_open_pins(clock);
        self.sweep_pins(clock);
        for request in std::mem::take(&mut self.pins.held_back) {
            self.wake(request, clock);
        }
        self.delegated_sums.sweep(now, &self.tuning);
        let records = self.txn_records.sweep(now, &self.tuning, &mut self.outbox);
        self.old_versions.forget(&mut self.cache, &self.tuning, now);
        self.cache.trim(SWEEP_STEPS);
        self.admit_loads(clock);
        self.wake_waiters(clock);
        // An intent or a page that is made later has longer than this before it needs a sweep, and
        // nothing old is kept much beyond its time.
        let Tuning { resend, coordinator_timeout, gc_delay, undo_log, .. } = self.tuning;
        let longest = now + (resend.min(coordinator_timeout) / 2).min(gc_delay.min(undo_log) / 8);
        // mutant: calm_ends_when_due
        let dues = [intents, records].into_iter().flatten();
        self.calm_until = dues.fold(longest, Instant::min).max(self.next_sweep);
    }

    /// When [`Leader::tick`] is next needed. An idle shard needs none.
    #[inline]
    pub fn deadline(&self) -> Option<Instant> {
        let kept = self.calm_deadline.get().unwrap_or_else(|| self.find_deadline());
        let mut first = self.batch_due.map_or(kept, |due| due.min(kept));
        self.history.deadline().into_iter().for_each(|due| first = first.min(due));
        if !self.held.is_empty() {
            first = first.min(self.held.since() + self.tuning.sweep);
        }
        (first != NEVER).then_some(first)
    }

    /// Call this before anything that may set a timer, or make anything wait.
    #[inline]
    pub(crate) fn stir(&mut self) {
        self.calm_deadline.set(None);
    }

    /// Follows a flat message, which may have ended the shard's idleness or have met an inflated lock.
    #[inline]
    pub(super) fn stir_after_message(&mut self) {
        // mutant: short_path_stirs
        if self.calm_deadline.get() > Some(self.calm_until) || self.locks.has_inflated() {
            self.stir();
        }
    }

    /// All of the deadline that a calm leader keeps.
    #[inline(never)]
    fn find_deadline(&self) -> Instant {
        let (mut first, is_calm) = self.find_timers();
        if self.cache.needs_sweep() {
            first = first.min(self.next_sweep);
        }
        self.calm_deadline.set(is_calm.then_some(first));
        first
    }

    /// Checks that nothing has failed to stir it.
    pub(super) fn verify_deadline(&self) -> Consistency {
        let ((first, is_calm), kept) = (self.find_timers(), self.calm_deadline.get());
        verify!(
            kept.is_none_or(|kept| is_calm && kept <= first),
            "it keeps the deadline {kept:?}, and not {first:?}"
        );
        Ok(())
    }

    /// The earliest timer, and whether the leader is calm.
    #[inline(always)]
    fn find_timers(&self) -> (Instant, bool) {
        let mut first = NEVER;
        let mut note = |due: Option<Instant>| due.into_iter().for_each(|it| first = first.min(it));
        note(self.split_deadline());
        note(self.restoration.deadline());
        note(self.repeated_names.deadline());
        note(self.reservations.deadline());
        note((self.is_room_awaited() && !self.batch_is_full()).then_some(Instant(0)));
        note(self.log_queue.deadline());
        note(self.turn_budget.deadline());
        note(self.expirer.clocks.deadline(&self.outbox));
        note(self.polled.deadline());
        let has_waiters = !self.jobs.is_empty()
            || !self.jobs.lines.is_empty()
            || !self.readers.is_empty()
            || !self.pins.is_empty()
            || !self.gate.is_open() && !self.intents.is_empty()
            || self.locks.has_inflated();
        let is_calm = first == NEVER
            && !has_waiters
            && !self.is_room_awaited()
            && !self.expirer.clocks.awaits_round()
            && !self.restoration.is_under_way();

        let is_idle = self.txn_records.is_idle()
            && self.intents.is_empty()
            && self.delegated_sums.is_empty()
            && !self.cache.has_history();
        let mut note = |due: Option<Instant>| due.into_iter().for_each(|it| first = first.min(it));
        note(if has_waiters {
            Some(self.next_sweep)
        } else {
            (!is_idle).then_some(self.calm_until)
        });
        note(self.next_collection);
        note(self.cache.expiry_index.deadline().filter(|_| !self.restoration.is_under_way()));
        note(self.receipt_gc.deadline());
        note(self.kept_commits.deadline());
        note(self.locks.next_wound_due());
        note(self.jobs.deadline());
        note(self.readers.deadline());
        (first, is_calm)
    }
}
