//! How a transaction ends, or tries again, after a shard has refused an attempt.
//!
//! An answer that says "no effect" is given only when no attempt can have committed. A transaction
//! with an ID therefore ends by storing or reading its receipt, since another coordinator may be
//! running a copy of the same request.

use tallyport_model::{
    Clock, Instant, coverage,
    protocol::Refusal,
    request::{Answer, Outcome},
    step::{Op, OutputRef, Outputs, OutputsRef, Reason, Step, StepError, Steps, Stop, Traits},
};

use super::{Phase, Write};
use crate::{
    context::TaskContext,
    deadline::Deadline,
    key_hints::hash_of,
    limits::MAX_DOUBLINGS,
    progress::{OutcomeRequest, Progress, Purpose},
    recent_attempts::State,
    tasks::{finalize_outcome, read::Read},
};

/// Why a shard failed an attempt's steps.
enum Failure {
    Step(StepError),
    Stopped(Box<Stop>),
}

/// A failure, and the read that is finding out whether stale input was its cause.
pub struct UnprovenFailure {
    failure: Failure,
    pub read: Read,
}

impl Failure {
    fn error(&self) -> StepError {
        match self {
            Failure::Step(error) => *error,
            Failure::Stopped(stop) => stop.fault(),
        }
    }
}

impl Write {
    /// The anchor no longer knows. An earlier copy of the Decide may have committed, so nothing is
    /// released, and only a receipt can make another attempt safe.
    pub(super) fn handle_forgotten_attempt(
        &mut self,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        coverage::reached("an anchor has forgotten an attempt");
        if self.committed_at.is_none() {
            self.note_end(State::TooOld, OutputsRef::default(), context, now);
        }
        self.in_doubt = true;
        self.parts.reset();
        self.phase = Phase::Idle { until: now };
        self.idempotency_key.is_none().then_some(Progress::Done(Answer::Unknown))
    }

    /// Acts on the reason why an abandoned attempt was refused. `None` means to try again.
    pub fn handle_refusal(
        &mut self,
        refusal: Refusal,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        let fingerprint = self.idempotency_key.as_ref().map(|key| key.fingerprint);
        let error = match &refusal {
            Refusal::Failed(error) => Some(error),
            Refusal::Settled(it) if let Outcome::Aborted(error) = &it.outcome => Some(error),
            _ => None,
        };
        let lost_on = error.and_then(|error| {
            let mut steps = self.parts.all_steps().iter();
            let step = steps.find(|it| it.position() == error.position && it.is_condition())?;
            Some(hash_of(step.key()))
        });
        if lost_on.is_some() {
            self.guards.get_or_insert_default().lost_on = lost_on;
        }
        Some(match refusal {
            Refusal::Settled(receipt) => {
                Progress::Done(finalize_outcome::answer(*receipt, fingerprint))
            }
            Refusal::Failed(StepError { reason: Reason::Outdated, .. }) => {
                self.give_up(Answer::Outdated, context)
            }
            Refusal::Failed(error) => return self.handle_step_error(Failure::Step(error), context),
            Refusal::Stopped(stop) => {
                return self.handle_step_error(Failure::Stopped(stop), context);
            }
            Refusal::Expired => Progress::Done(Answer::Expired),
            Refusal::Needs(keys) if self.will_borrow(&keys) => return None,
            Refusal::Needs(_) => self.give_up(Answer::Outdated, context),
            Refusal::Blocked => self.refuse_unless_borrowing(Answer::Unavailable, context),
            Refusal::DiskFull => self.refuse_unless_borrowing(Answer::DiskFull, context),
            Refusal::Busy => {
                // The pause grows with the wait so far, so a full queue is not asked ever harder. But it
                // starts short, or one refusal after a long wait for a lock would use up the deadline.
                let shortest = context.tuning.sweep_interval;
                let longest = shortest * (1 << self.busy_refusals.min(MAX_DOUBLINGS));
                let pause = (now - self.submitted).clamp(shortest, longest);
                self.busy_refusals = self.busy_refusals.saturating_add(1);
                self.phase = Phase::Idle { until: now + pause * context.random.u32(8..24) / 16 };
                return None;
            }
            Refusal::Wounded | Refusal::TooOld | Refusal::Large { .. } => return None,
        })
    }

    /// A script borrows keys that it may not use this time, so only its session can tell if it must be refused.
    #[cold]
    pub(super) fn refuse_unless_borrowing(&self, error: Answer, context: &TaskContext) -> Progress {
        self.give_up(if self.lending.is_some() { Answer::Outdated } else { error }, context)
    }

    /// A step has failed. If the steps were worked out from an earlier read, by us or by a client that
    /// watches it, that may be only because they are out of date. The shard that failed them knows
    /// only about its own keys. So the failure stands only if none of the keys that were consulted
    /// has changed since.
    fn handle_step_error(&mut self, failure: Failure, context: &TaskContext) -> Option<Progress> {
        // An earlier script may write the failed step's key without declaring it. Only its session can tell.
        let (steps, position) = (self.parts.all_steps(), failure.error().position);
        let mut earlier_writes = steps.iter().filter(|it| it.writes() && it.position() < position);
        let is_of_loan = self.lending.is_some() && failure.error().reason == Reason::TooLarge;
        if is_of_loan
            || steps.has(Traits::SCRIPT) && earlier_writes.any(|it| it.to_step().script().is_some())
        {
            coverage::reached("a failure after a script is left to its session");
            return Some(self.give_up(Answer::Outdated, context));
        }
        let version_checks = self.version_checks(failure.error());
        // mutant: failure_outdated
        if version_checks.is_empty() {
            return Some(self.fail(failure, context));
        }
        coverage::reached("a failure is checked for being out of date");
        let read = Read::new(version_checks, &context.routes.slots, usize::MAX);
        self.unproven_failure = Some(Box::new(UnprovenFailure { failure, read }));
        None
    }

    /// The steps that would explain this error by a changed key, if they failed too.
    ///
    /// A script's reads are checked by value. They need the writes before them, and a value may have
    /// changed and changed back. So then all of the steps are tried, and must fail again.
    fn version_checks(&self, error: StepError) -> Steps {
        let checks_values = self.checks_values(error);
        let mut checks = Steps::new();
        let parts = self.parts.iter().map(|part| self.parts.steps(part));
        let parts = parts.filter(|steps| checks_values || steps.has(Traits::WATCH));
        for steps in parts.map(|steps| steps.to_vec()) {
            for (number, step) in steps.iter().enumerate() {
                let is_seen = || steps.get(number + 1).and_then(Step::expected_output).is_some();
                let answered = match step.op {
                    Op::Unchanged { .. } => true,
                    // mutant: watch_explains_failure
                    Op::Watch { .. } => error.reason != Reason::Watch,
                    Op::Reserve(_) => continue,
                    _ if !checks_values || step.position > error.position => continue,
                    _ => step.position == error.position || is_seen(),
                };
                if answered || checks_values {
                    checks.push_step(&Step { answered, ..step.clone() });
                }
            }
        }
        checks
    }

    /// A request that is too large is not made smaller by reading it again.
    fn checks_values(&self, error: StepError) -> bool {
        let steps = self.parts.all_steps();
        !matches!(error.reason, Reason::TooLarge | Reason::Watch)
            && steps.has(Traits::SCRIPT)
            && steps.iter().any(|step| step.to_step().expected_output().is_some())
    }

    /// The read that [`Write::handle_step_error`] began, while it is under way.
    #[inline]
    pub fn read_of_versions(&mut self) -> Option<&mut Read> {
        self.unproven_failure.as_mut().map(|unproven| &mut unproven.read)
    }

    #[cold]
    pub(super) fn poll_unproven_failure(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let read = self.read_of_versions().expect("a step has failed");
        // mutant: failure_check_permit
        let progress = read.poll(deadline, has_permit, context, clock);
        self.resolve_unproven_failure(progress, context)
    }

    /// Takes the progress of the read that [`Write::handle_step_error`] began.
    pub(super) fn resolve_unproven_failure(
        &mut self,
        progress: Progress,
        context: &TaskContext,
    ) -> Progress {
        let Progress::Done(answer) = progress else { return progress };
        let failure = self.unproven_failure.take().expect("its read has just ended").failure;
        let error = failure.error();
        let stands = |outputs: &Outputs| match self.checks_values(error) {
            true => {
                let has = |reason| outputs.iter().any(|it| it == OutputRef::Failed(reason));
                has(error.reason) && !has(Reason::Outdated) && !has(Reason::Watch)
            }
            false => outputs.iter().all(|it| it == OutputRef::Nil),
        };
        match answer {
            Answer::Snapshot { outputs, .. } if stands(&outputs) => self.fail(failure, context),
            Answer::Snapshot { outputs, .. } => {
                let checks = self.version_checks(error);
                let mut results = checks.iter().filter(|step| step.answered()).zip(outputs.iter());
                match results.find(|(_, output)| *output == OutputRef::Failed(Reason::Watch)) {
                    Some((step, _)) => {
                        let position = step.position();
                        self.abort(StepError { reason: Reason::Watch, position }, context)
                    }
                    None => self.give_up(Answer::Outdated, context),
                }
            }
            error => self.give_up(error, context),
        }
    }

    /// Ends a transaction that has queued for too long. If it made no attempt, no shard is asked.
    pub fn shed(&self, error: Answer, context: &TaskContext) -> Progress {
        match self.attempts {
            0 => Progress::Done(error),
            _ => self.give_up(error, context),
        }
    }

    /// Aborts the transaction. If it has an ID, the abort is final only once a receipt records it.
    #[cold]
    pub(super) fn abort(&self, error: StepError, context: &TaskContext) -> Progress {
        self.fail(Failure::Step(error), context)
    }

    fn fail(&self, failure: Failure, context: &TaskContext) -> Progress {
        let outcome = match failure {
            Failure::Step(error) => Outcome::Aborted(error),
            Failure::Stopped(stop) => Outcome::Stopped(stop),
        };
        self.finalize(Purpose::Abort(outcome.clone()), context)
            .unwrap_or(Progress::Done(Answer::Final(outcome)))
    }

    /// Ends a transaction with an error, unless another copy of the request has an outcome.
    #[cold]
    pub fn give_up(&self, error: Answer, context: &TaskContext) -> Progress {
        // The error says "no effect", which nobody can know while an attempt is under way.
        // mutant: attempt_under_way_is_in_doubt
        if self.attempt().is_some() {
            return Progress::Done(Answer::Unknown);
        }
        self.finalize(Purpose::CheckReceipt(error.clone()), context)
            .unwrap_or(Progress::Done(error))
    }

    /// Hands the transaction over to the shard that holds its receipt, if it has an ID.
    fn finalize(&self, purpose: Purpose, context: &TaskContext) -> Option<Progress> {
        let key = self.idempotency_key.as_ref()?;
        let request = OutcomeRequest::for_transaction(key, purpose, &context.routes.slots);
        Some(Progress::Finalizing(Box::new(OutcomeRequest { in_doubt: self.in_doubt, ..request })))
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::SlotMap;

    use super::*;
    use crate::Tuning;

    #[test]
    fn a_transaction_whose_decide_is_under_way_cannot_be_shed() {
        let context = TaskContext::new(1, Tuning::default());
        let mut write = crate::tasks::write::SpareWrites::default().make(
            Steps::new(),
            None,
            &SlotMap::even(2),
            Instant(0),
        );
        (write.attempts, write.phase) = (1, Phase::Deciding);
        let progress = write.shed(Answer::Overloaded, &context);
        assert!(matches!(progress, Progress::Done(Answer::Unknown)));
    }
}
