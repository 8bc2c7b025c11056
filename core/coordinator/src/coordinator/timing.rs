//! Where each call's time goes, which the server adds to its log of slow requests.

use std::time::Duration;

use tallyport_model::{Instant, request_stage::RequestStage};

use super::{Call, Coordinator};
use crate::{
    Effect,
    admission::{micros, micros_since},
    tasks::Task,
};

impl Coordinator {
    /// Asks for an [`Effect::Slow`] about each request that takes at least this long.
    pub fn set_slow_threshold(&mut self, threshold: Option<Duration>) {
        self.slow_micros = threshold.map_or(u32::MAX, micros);
    }

    /// Says, before a call's answer, whether it was a batch that met others, and whether it was slow.
    #[inline]
    pub(super) fn report_on(&mut self, index: usize, now: Instant) {
        let Call { submitted, task, .. } = &self.calls[index];
        let is_slow = micros_since(*submitted, now) >= self.slow_micros;
        let is_batch = matches!(task, Task::Write(write) if write.is_batch());
        if is_slow || is_batch {
            self.report_stages(index, is_slow, now);
        }
    }

    #[inline(never)]
    fn report_stages(&mut self, index: usize, is_slow: bool, now: Instant) {
        let Call { ticket, ref task, ref timer, .. } = self.calls[index];
        let stages = timer.times_until(now);
        if let Task::Write(write) = task
            && write.is_batch()
            && (write.retries() > 0 || !stages.get(RequestStage::Lock).is_zero())
        {
            self.context.effects.push(Effect::Contended(ticket));
        }
        if is_slow {
            self.context.effects.push(Effect::Slow { ticket, stages });
        }
    }
}

impl Call {
    /// The call has done all that it can, and this is what it now waits for.
    #[inline]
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
            self.timer.set_retries(write.retries());
        }
    }
}
