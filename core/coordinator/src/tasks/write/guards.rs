//! Trying a transaction's guards while it waits, so that one which is bound to fail takes no turn.

use tallyport_model::{
    Clock, GroupId, Instant, TimeLeft, coverage,
    protocol::{Confirmation, ReadPass, Refusal, RequestId},
    records,
    step::{Op, OutputsRef, Reason, Step, StepError, StepRef, StepsRef},
};

use super::{Phase, Write};
use crate::{
    context::TaskContext,
    guard_check,
    key_hints::{KeyHash, hash_of},
    progress::Progress,
};

/// What a transaction has asked and learnt about its guards.
#[derive(Default)]
pub struct Guards {
    /// The ID of the last check between attempts.
    pub check: Option<RequestId>,
    pub next_check: Instant,
    /// The key on which one of them has just been found to be false.
    pub lost_on: Option<KeyHash>,
    /// That guard, if it was a check that found it so.
    false_guard: Option<Step>,
}

impl Write {
    /// The keys that it guards or watches.
    pub fn guarded_keys(&self) -> impl Iterator<Item = KeyHash> {
        guarded_keys(self.parts.all_steps())
    }

    /// The key on which it has just lost a race, and the guard that a check found to be false.
    #[inline]
    pub fn take_lost_race(&mut self) -> Option<(KeyHash, Option<Step>)> {
        let guards = self.guards.as_mut()?;
        Some((guards.lost_on.take()?, guards.false_guard.take()))
    }

    /// Whether it is small, and has a step of this kind.
    pub fn has_few_rows_and(&self, is_wanted: impl Fn(StepRef) -> bool) -> bool {
        !self.cost.has_many_rows && self.parts.all_steps().iter().any(is_wanted)
    }

    /// Tries the guards on the shards that have not been sent their steps, or only on the one that has
    /// `key`. See [`guard_check`].
    pub fn check_guards(
        &mut self,
        key: Option<KeyHash>,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) {
        let (now, attempt) = (clock.now(), self.attempt());
        if self.unproven_failure.is_some() {
            return;
        }
        let began = self.participants().filter_map(|part| Some(part.sent?.at)).min();
        let (age, guards) = (now - began.unwrap_or(now), self.guards.get_or_insert_default());
        guards.next_check = now + age.max(context.tuning.sweep_interval / 8);
        for part in self.parts.iter().filter(|part| part.sent.is_none()) {
            let steps = self.parts.steps(part);
            if guarded_keys(steps).any(|it| key.is_none_or(|key| it == key))
                && context.reach(part.shard, now)
            {
                let name = || *guards.check.get_or_insert_with(|| context.new_request_id(clock));
                let conditions = guard_check::conditions(steps);
                let message = records::Read {
                    request_id: attempt.map_or_else(name, RequestId::from),
                    at: clock.reading(),
                    pass: ReadPass::GuardCheck,
                    large: false,
                    confirmation: Confirmation::ReadIndex,
                    // A check is only worth having at once.
                    time_left: TimeLeft::default(),
                    steps: conditions.view(),
                };
                context.ask(part.shard, &message, now);
            }
        }
    }

    /// Takes a shard's answer to such a check.
    pub fn receive_guard_check(
        &mut self,
        shard: GroupId,
        outputs: OutputsRef,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        let steps = self.parts.steps(&self.parts[self.part_of(shard, context)?]);
        let (guard, error) = guard_check::first_failure(steps, outputs)?;
        match self.phase {
            Phase::Idle { .. } => {}
            Phase::Preparing { .. } => self.abandon(context, now),
            Phase::Deciding | Phase::Committed(_) => return None,
        }
        coverage::reached("a waiting transaction's guard is found to be false");
        self.guards.get_or_insert_default().false_guard = Some(guard);
        self.handle_refusal(Refusal::Failed(error), context, now)
    }

    /// How it fails if another transaction's guard is false, as it does if that is also its own first step
    /// on a shard. Any earlier step might fail instead, or change the key.
    pub fn error_if_false(&self, guard: &Step) -> Option<StepError> {
        let is_between_attempts = self.attempt().is_none() && self.unproven_failure.is_none();
        let mut firsts = self.parts.iter().filter_map(|part| self.parts.steps(part).first());
        // mutant: shared_verdict_is_same_guard
        let own = firsts.find(|it| *it.key() == *guard.key && it.op().to_op() == guard.op)?;
        (is_between_attempts && matches!(guard.op, Op::Guard { .. }))
            .then_some(StepError { reason: Reason::Guard, position: own.position() })
    }
}

fn guarded_keys(steps: StepsRef) -> impl Iterator<Item = KeyHash> {
    steps.iter().filter(|step| step.is_condition()).map(|step| hash_of(step.key()))
}
