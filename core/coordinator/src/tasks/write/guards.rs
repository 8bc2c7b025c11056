//! Trying a transaction's guards while it waits, so that one which is bound to fail takes no turn.

use tallyport_model::{
    Clock, Instant, TimeLeft, coverage,
    protocol::{Confirmation, ReadPass, Refusal, RequestId, ToShard},
    step::{Op, Output, Reason, Step, StepError},
};

use super::{Phase, Write};
use crate::{
    admission::{KeyHash, hash_of},
    context::TaskContext,
    guard_check,
    progress::Progress,
};

impl Write {
    /// The keys that it guards or watches.
    pub fn guarded_keys(&self) -> impl Iterator<Item = KeyHash> {
        self.shard_batches.batches.iter().flat_map(|batch| guarded_keys(&batch.steps))
    }

    /// Whether it is small, and has a step of this kind.
    pub fn has_few_rows_and(&self, is_wanted: impl Fn(&Step) -> bool) -> bool {
        let mut steps = self.shard_batches.batches.iter().flat_map(|batch| &batch.steps);
        !self.cost.has_many_rows && steps.any(is_wanted)
    }

    /// Tries the guards on the shards that have not been sent their steps, or only on the one that has
    /// `key`. See [`guard_check`].
    pub fn check_guards(
        &mut self,
        key: Option<KeyHash>,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) {
        let now = clock.now();
        if self.unproven_failure.is_some() {
            return;
        }
        let began = self.participants().filter_map(|batch| Some(batch.sent?.at)).min();
        let age = now - began.unwrap_or(now);
        self.next_guard_check = now + age.max(context.tuning.sweep_interval / 8);
        for batch in self.shard_batches.batches.iter().filter(|batch| batch.sent.is_none()) {
            if guarded_keys(&batch.steps).any(|it| key.is_none_or(|key| it == key))
                && context.reach(batch.shard, now)
            {
                let name =
                    || *self.guard_check.get_or_insert_with(|| context.new_request_id(clock));
                let request_id = self.phase.attempt().map_or_else(name, RequestId::from);
                let (at, steps) = (clock.reading(), guard_check::conditions(&batch.steps));
                let (pass, large, confirmation) =
                    (ReadPass::GuardCheck, false, Confirmation::ReadIndex);
                // A check is only worth having at once.
                let time_left = TimeLeft::default();
                context.send(
                    batch.shard,
                    ToShard::Read {
                        request_id,
                        at,
                        pass,
                        large,
                        confirmation,
                        steps: steps.into(),
                        time_left,
                    },
                    now,
                );
            }
        }
    }

    pub(super) fn receive_guard_check(
        &mut self,
        index: usize,
        outputs: &[Output],
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        let (guard, error) =
            guard_check::first_failure(&self.shard_batches.batches[index].steps, outputs)?;
        match self.phase {
            Phase::Idle { .. } => {}
            Phase::Preparing { .. } => self.abandon(context, now),
            Phase::Deciding(_) | Phase::Committed { .. } => return None,
        }
        coverage::reached("a waiting transaction's guard is found to be false");
        self.false_guard = Some(Box::new(guard));
        self.handle_refusal(Refusal::Failed(error), context, now)
    }

    /// How it fails if another transaction's guard is false, as it does if that is also its own first step
    /// on a shard. Any earlier step might fail instead, or change the key.
    pub fn error_if_false(&self, guard: &Step) -> Option<StepError> {
        let is_between_attempts =
            matches!(self.phase, Phase::Idle { .. }) && self.unproven_failure.is_none();
        let mut firsts = self.shard_batches.batches.iter().filter_map(|batch| batch.steps.first());
        // mutant: shared_verdict_is_same_guard
        let Step { position, .. } = *firsts.find(|it| it.key == guard.key && it.op == guard.op)?;
        (is_between_attempts && matches!(guard.op, Op::Guard { .. }))
            .then_some(StepError { reason: Reason::Guard, position })
    }
}

fn guarded_keys(steps: &[Step]) -> impl Iterator<Item = KeyHash> {
    steps.iter().filter(|step| step.is_condition()).map(|step| hash_of(&step.key))
}
