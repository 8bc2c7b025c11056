//! A call's way past the [pacer](crate::admission::Pacer), which comes before its windows.

use std::time::Duration;

use tallyport_model::{Clock, Instant, coverage, request::Answer};

use super::{Call, Coordinator};
use crate::{admission::PacedRequest, progress::Progress, tasks::Task};

impl Coordinator {
    /// Tells how late round trips are across the cluster, which sets the pace of new requests, and how
    /// much longer than usual a shard's reply should be awaited. Call it in every turn.
    pub fn set_lateness(&mut self, lateness: Duration, grace: Duration, now: Instant) {
        static OFF: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_NOPACE").is_ok()); // TEMP
        let lateness = if *OFF { Duration::ZERO } else { lateness }; // TEMP
        self.pacer.update(lateness, now);
        self.context.routes.grace = grace;
    }

    /// Whether pacing is what keeps the cluster's lateness where it is.
    pub fn is_regulating(&self) -> bool {
        self.pacer.is_regulating()
    }

    /// As [`Coordinator::admit`], for a new call. Only reads and writes are paced. The others settle
    /// earlier work, or have limits of their own.
    pub(super) fn admit_new(&mut self, index: usize, clock: &mut Clock) -> Option<Progress> {
        let Call { task, admission, submitted, serial, bulk, .. } = &mut self.calls[index];
        if !matches!(task, Task::Read(_) | Task::Write(_)) || self.pacer.try_start() {
            return self.admit(index, clock);
        }
        let limiters = task.limiters(&self.admission);
        let is_hot = limiters.first().is_some_and(|&id| self.admission.resource(id).is_hot());
        let tuning = &self.context.tuning;
        let is_short_of_bytes = *bulk > 0 && self.bulk > tuning.max_request_bytes / 2;
        if is_short_of_bytes || !self.pacer.has_room(is_hot, tuning.max_requests) {
            return Some(task.shed(Answer::Overloaded, &self.context));
        }
        let request = PacedRequest { arrived: *submitted, serial: *serial, call: index, is_hot };
        self.pacer.enqueue(*admission.paced.insert(request));
        None
    }

    /// Refuses the calls that have waited too long for the pacer, and passes on those whose turn it is.
    pub(super) fn start_paced(&mut self, clock: &mut Clock) {
        while let Some(index) = self.pacer.next_expired(clock.now()) {
            coverage::reached("a paced request is refused");
            self.leave_queue(index);
            let progress = self.calls[index].task.shed(Answer::Overloaded, &self.context);
            self.proceed(index, Some(progress), clock);
        }
        while let Some(index) = self.pacer.next_started(clock.now()) {
            self.leave_queue(index);
            let progress = self.admit(index, clock);
            self.proceed(index, progress, clock);
        }
    }
}
