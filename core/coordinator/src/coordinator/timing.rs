//! Where each call's time goes, which the server adds to its log of slow requests.

use std::time::Duration;

use tallyport_model::{Instant, request_stage::RequestStage};

use super::{Call, Coordinator};
use crate::{Effect, tasks::Task};

impl Coordinator {
    /// Asks for an [`Effect::Slow`] about each request that takes at least this long.
    pub fn set_slow_threshold(&mut self, threshold: Option<Duration>) {
        self.slow_threshold = threshold;
    }

    pub(super) fn report_if_contended(&mut self, index: usize, now: Instant) {
        if let Call { ticket, task: Task::Write(write), timer, .. } = &self.calls[index]
            && write.is_batch()
            && (write.retries > 0 || !timer.times_until(now).get(RequestStage::Lock).is_zero())
        {
            self.context.effects.push(Effect::Contended(*ticket));
        }
    }

    pub(super) fn report_if_slow(&mut self, index: usize, now: Instant) {
        let Call { ticket, submitted, timer, .. } = &self.calls[index];
        if self.slow_threshold.is_some_and(|threshold| now - *submitted >= threshold) {
            let stages = timer.times_until(now);
            self.context.effects.push(Effect::Slow { ticket: *ticket, stages });
        }
    }
}

impl Call {
    /// The call has done all that it can, and this is what it now waits for.
    pub(super) fn note_stage(&mut self, now: Instant) {
        let stage = match &self.task {
            _ if self.admission.is_queued() => RequestStage::Admission,
            _ if self.awaits_leader.is_some() => RequestStage::Leader,
            _ if self.locked_on.is_some() => RequestStage::Lock,
            Task::Write(write) => write.stage(),
            Task::FinalizeOutcome(_) => RequestStage::Outcome,
            Task::Read(_) | Task::KeyScan(_) | Task::Broadcast(_) => RequestStage::Read,
        };
        self.timer.enter(stage, now);
        if let Task::Write(write) = &self.task {
            self.timer.set_retries(write.retries);
        }
    }
}
