//! Waking parked requests.
//!
//! No part of a leader runs a request. Each says whose wait is over, and the leader wakes those here.

use tallyport_model::Clock;

use super::Leader;
use crate::mvcc::cache::BlockedRequest;

impl Leader {
    pub(crate) fn wake(&mut self, blocked_request: BlockedRequest, clock: &mut Clock) {
        match blocked_request {
            BlockedRequest::Job(attempt) => self.resume_job(attempt, clock),
            BlockedRequest::Reader(request_id) => self.resume_reader(request_id, clock),
            BlockedRequest::Intent(attempt) => self.intent_loaded(attempt, clock),
            BlockedRequest::PinnedRead(index) => self.run_pinned_read(Some(index), clock.now()),
            BlockedRequest::Standby => self.restoration.note_key_loaded(),
            BlockedRequest::Nobody => {}
        }
    }

    /// Wakes the requests that were waiting for memory, as far as there now is some.
    pub(crate) fn admit_loads(&mut self, clock: &mut Clock) {
        while let Some(blocked_request) = self.cache.next_admitted() {
            self.wake(blocked_request, clock);
        }
    }

    /// Wakes what waits for room in a log entry. Any number of Resolves may arrive at once, and an
    /// entry must fit in a message.
    pub(super) fn finish_postponed(&mut self, clock: &mut Clock) {
        while !self.batch_is_full()
            && let Some(attempt) = self.postponed.pop_front()
        {
            self.resume_commit(attempt, clock);
        }
        while let Some(attempt) = self.repeated_names.next_with_room(&self.tuning, clock.now()) {
            self.resume_commit(attempt, clock);
        }
        while !self.batch_is_full()
            && let Some(request) = self.awaiting_log_room.pop_front()
        {
            self.wake(request, clock);
            self.admit_loads(clock);
        }
        if self.is_room_awaited() {
            self.outbox.expedite(self.outbox.open_batch());
        }
        self.wake_waiters(clock);
    }

    /// Whether anything waits for room in a log entry.
    pub(super) fn is_room_awaited(&self) -> bool {
        !self.postponed.is_empty() || !self.awaiting_log_room.is_empty()
    }

    /// Wakes the writes for which the log has room, and refuses those that have waited too long.
    pub(super) fn resume_log_queue(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if !self.log_queue.begin_round(now) {
            return;
        }
        while let Some(attempt) =
            self.log_queue.next_with_room(self.entry_size(), &self.outbox, now)
        {
            self.resume_job(attempt, clock);
        }
        for attempt in self.log_queue.take_late(now) {
            self.refuse_parked_as_busy(attempt, clock);
        }
        self.wake_waiters(clock);
    }

    /// Wakes the requests for which the clocks have spoken.
    pub(super) fn resume_awaiting_clocks(&mut self, clock: &mut Clock) {
        while let Some(confirmed) = self.expirer.clocks.take_confirmed(&self.outbox) {
            confirmed.into_iter().for_each(|request| self.wake(request, clock));
            self.wake_waiters(clock);
        }
        let has_ended = |request| match request {
            BlockedRequest::Job(attempt) => !self.jobs.contains(&attempt),
            BlockedRequest::Reader(request_id) => !self.readers.contains(&request_id),
            _ => false,
        };
        if let Some(ready) = self.expirer.clocks.take_answered(has_ended, clock, &mut self.outbox) {
            ready.into_iter().for_each(|request| self.wake(request, clock));
            self.wake_waiters(clock);
        }
    }

    /// Wakes the requests that earlier turns had no time for.
    pub(super) fn resume_deferred(&mut self, clock: &mut Clock) {
        if !self.turn_budget.begin_round(&mut self.cache.cost, clock.now()) {
            return;
        }
        while let Some(blocked_request) = self.turn_budget.next_within(&self.cache.cost) {
            self.wake(blocked_request, clock);
        }
        self.admit_loads(clock);
        self.wake_waiters(clock);
    }
}
