//! Ending the queued transactions that have lost a race. See [`guard_check`](crate::guard_check).

use smallvec::SmallVec;
use tallyport_model::{
    Clock, Instant, coverage,
    protocol::Refusal,
    request::{Answer, Outcome},
    step::{Step, StepRef},
};

use super::{Call, Coordinator};
use crate::{
    context::TaskContext,
    key_hints::KeyHash,
    limits::{CHECK_CROWD, FIRST_CHECK_SWEEPS},
    progress::Progress,
    tasks::Task,
};

impl Coordinator {
    fn guarded_keys(&self, index: usize) -> SmallVec<[KeyHash; 4]> {
        match &self.calls[index].task {
            Task::Write(write) => write.guarded_keys().collect(),
            _ => SmallVec::new(),
        }
    }

    /// A call has been queued for a hot key. If it comes too late for a race, it is checked at once.
    #[inline(never)]
    pub(super) fn add_racer(&mut self, index: usize, clock: &mut Clock) {
        let keys = self.guarded_keys(index);
        if let Task::Write(write) = &self.calls[index].task {
            write.renew_hot_keys(&mut self.context, clock.now());
        }
        let TaskContext { hot_keys, tuning, .. } = &self.context;
        let takes_turn = |step: StepRef| {
            step.overwrites() && hot_keys.includes(step, clock.now(), tuning.hot_key_ttl)
        };
        if let Task::Write(write) = &self.calls[index].task
            && !keys.is_empty()
            && write.has_few_rows_and(takes_turn)
        {
            self.schedule_check(index, clock.now());
        }
        for key in keys {
            if self.admission.is_racing(clock.now()) && self.racers.is_lost(key) {
                self.check_guard(index, Some(key), clock);
            } else {
                self.racers.insert(key, self.calls[index].serial, index);
            }
        }
    }

    #[inline(never)]
    pub(super) fn remove_racer(&mut self, index: usize) {
        let serial = self.calls[index].serial;
        self.guarded_keys(index).into_iter().for_each(|key| self.racers.remove(key, serial, index));
        if let Some(due) = self.calls[index].rare.as_mut().and_then(|it| it.check_due.take()) {
            self.racers.checks_due.remove(&(due, index));
        }
    }

    fn schedule_check(&mut self, index: usize, now: Instant) {
        let call = &mut self.calls[index];
        let first = call.submitted + FIRST_CHECK_SWEEPS * self.context.tuning.sweep_interval;
        let due = first.max(now + (now - call.submitted) / FIRST_CHECK_SWEEPS);
        call.rare.get_or_insert_default().check_due = Some(due);
        self.racers.checks_due.insert((due, index));
    }

    /// Checks one of each crowd of queued calls that is due, and then the others as far as the budget goes.
    pub(super) fn check_racers_by_age(&mut self, clock: &mut Clock) {
        let now = clock.now();
        let (mut due, mut guarded) = (Vec::new(), Vec::new());
        while self.racers.checks_due.first().is_some_and(|&(due, _)| due <= now) {
            let (_, index) = self.racers.checks_due.pop_first().expect("it is due");
            self.schedule_check(index, now);
            due.push(index);
            guarded.extend(self.guarded_keys(index));
        }
        guarded.sort_unstable();
        for crowd in guarded.chunk_by(|a, b| a == b).filter(|it| it.len() >= CHECK_CROWD.get()) {
            if let Some(newest) = self.racers.newest(crowd[0]) {
                self.check_guard(newest, Some(crowd[0]), clock);
            }
        }
        for index in due {
            if self.context.check_budget.try_spend(now) {
                self.check_guard(index, None, clock);
            }
        }
    }

    /// A call has had a reply. If that shows a race to be over, the others who are in it are checked.
    #[inline]
    pub(super) fn check_racers(
        &mut self,
        index: usize,
        progress: Option<&Progress>,
        clock: &mut Clock,
    ) {
        let Task::Write(write) = &mut self.calls[index].task else { return };
        if let Some((key, false_guard)) = write.take_lost_race() {
            self.check_losers(index, key, false_guard, clock);
        } else if !self.racers.is_empty()
            && let Some(
                Progress::Committed | Progress::Done(Answer::Final(Outcome::Committed { .. })),
            ) = progress
        {
            self.note_possible_winner(index, clock.now());
        }
    }

    #[cold]
    fn check_losers(
        &mut self,
        index: usize,
        key: KeyHash,
        false_guard: Option<Step>,
        clock: &mut Clock,
    ) {
        let Call { serial, ref admission, .. } = self.calls[index];
        self.racers.remove(key, serial, index);
        if !self.admission.note_race(admission.workers, &self.context.tuning, clock.now()) {
            return;
        }
        if !self.racers.is_lost(key) {
            self.context.check_budget.refund();
        }
        self.racers.note_lost(key);
        while let Some(other) = self.racers.pop(key) {
            // The read may have been over before a later call was made.
            // mutant: shared_verdict_is_later
            let verdict = false_guard.as_ref().filter(|_| self.calls[other].serial < serial);
            if !verdict.is_some_and(|guard| self.fail_if_it_has(other, guard, clock)) {
                self.check_guard(other, Some(key), clock);
            }
        }
    }

    #[cold]
    fn note_possible_winner(&mut self, index: usize, now: Instant) {
        if self.admission.is_racing(now) || self.racers.may_probe(now) {
            let keys = self.guarded_keys(index);
            self.racers.may_be_won.extend(keys);
        }
    }

    /// A commit may have won a race, and one check will tell. It is made after the commit's permits
    /// have been passed on, since a call that starts forgets its check.
    pub(super) fn check_for_winners(&mut self, clock: &mut Clock) {
        while let Some(key) = self.racers.may_be_won.pop() {
            let other = self.racers.newest(key);
            if let Some(other) = other.filter(|_| self.context.check_budget.try_spend(clock.now()))
            {
                self.check_guard(other, Some(key), clock);
            }
        }
    }

    /// Fails a queued call if it has this guard, which a read has found to be false since the call was made.
    fn fail_if_it_has(&mut self, index: usize, guard: &Step, clock: &mut Clock) -> bool {
        let Call { task: Task::Write(write), is_revoked: false, .. } = &mut self.calls[index]
        else {
            return false;
        };
        let Some(error) = write.error_if_false(guard) else { return false };
        coverage::reached("one read fails several transactions that have the same guard");
        let progress = write.handle_refusal(Refusal::Failed(error), &mut self.context, clock.now());
        self.proceed(index, progress, clock);
        true
    }

    fn check_guard(&mut self, index: usize, key: Option<KeyHash>, clock: &mut Clock) {
        if let Call { task: Task::Write(write), is_revoked: false, .. } = &mut self.calls[index] {
            write.check_guards(key, &mut self.context, clock);
            self.keep_track_of(index);
        }
    }
}
