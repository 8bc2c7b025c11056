//! How a leader serves the reads that wait for their turn.

use tallyport_model::{
    Clock, coverage,
    protocol::{Attempt, Refusal, ToCoordinator},
    step::{Claimant, Reservation, Step},
};

use super::{Queue, WaitingRead, take_reservations};
use crate::{
    Leader,
    limits::txn_reservations::{CROWD, POLL_INTERVAL, TIME_TO_COMMIT},
    outbox::Letter,
    row_keys::Space,
    txn::{context::txn_context, readers::ReadRequest},
};

impl Leader {
    /// Serves a read, once the command that it is for has reached the head of its queues.
    #[inline]
    pub(crate) fn read_in_order(
        &mut self,
        request: ReadRequest,
        mut steps: Vec<Step>,
        clock: &mut Clock,
    ) {
        self.stir();
        let wanted = take_reservations(&mut steps);
        let Some(&(_, Reservation { claimant, lease_millis, .. })) = wanted.first() else {
            return self.read(request, steps, clock);
        };
        let (reservations, now) = (&mut self.reservations, clock.now());
        if lease_millis == 0 {
            reservations.leave(claimant, now);
        } else {
            wanted
                .into_iter()
                .for_each(|(key, it)| reservations.join(key, it, &steps, request.deadline, now));
        }
        if reservations.queues_of(claimant).next().is_none() {
            return self.read(request, steps, clock);
        }
        coverage::reached("a key is reserved for a command that keeps finding it changed");
        let (to, request_id, time_left) =
            (request.from, request.request_id, request.deadline - now);
        let gives_up = now + (time_left - TIME_TO_COMMIT.min(time_left / 2));
        let read = WaitingRead { request, steps, gives_up, has_come_first: false };
        // A copy that is sent again has waited as long as the first.
        if reservations.reads.get(&claimant).is_none_or(|it| it.request.request_id != request_id) {
            reservations.reads.insert(claimant, read);
        }
        self.serve_reservations(clock);
        if self.reservations.reads.contains_key(&claimant) {
            coverage::reached("a read waits for its reservation");
            let message = ToCoordinator::Waiting { request_id, contended: None };
            self.outbox.send(Letter::Reply { to, message });
        }
    }

    /// Lets go of the writers, and then of the reads, that need wait no longer.
    #[inline]
    pub(crate) fn serve_reservations(&mut self, clock: &mut Clock) {
        if !self.reservations.is_empty() {
            self.serve_each_reservation(clock);
        }
    }

    #[inline(never)]
    fn serve_each_reservation(&mut self, clock: &mut Clock) {
        let now = clock.now();
        let is_due = self.reservations.due <= now;
        if is_due {
            self.reservations.due = now + POLL_INTERVAL;
            // A few may try their luck without a place, but a crowd would take every turn from the head.
            let is_crowded = self.reservations.reads.len() >= CROWD;
            for WaitingRead { request, steps, .. } in self.reservations.take_late_reads(now) {
                coverage::reached("a read gives up its reservations for want of time");
                match is_crowded {
                    true => self.refuse_reserving_read(request),
                    false => self.read(request, steps, clock),
                }
            }
        }
        loop {
            let is_under_way = |it: &Attempt| self.jobs.contains(it) || self.intents.contains(it);
            let woken = self.reservations.advance(is_under_way, is_due, now);
            if woken.is_empty() {
                break;
            }
            woken.into_iter().for_each(|attempt| self.resume_job(attempt, clock));
            self.wake_waiters(clock);
        }
        let mut victims = Vec::new();
        let make_quiet = |queue: &Queue, head: Claimant| {
            let priority = Attempt { start_ts: head.priority(), incarnation: 0 };
            if !queue.spans().is_empty() {
                let writers = self.intents.owners_of(|step| queue.is_written_by(step));
                let younger = writers.iter().filter(|it| it.priority > priority);
                victims.extend(younger.map(|it| it.attempt));
                return writers.is_empty();
            }
            let key = self.cache.find(Space::Data, &queue.key);
            self.locks.inflate(key);
            let pending = self.locks.pending_write(key, queue.field.as_ref());
            let Some(lock) = pending.and_then(|id| self.locks.get(&id)) else { return true };
            victims.extend(lock.younger_writers(priority));
            false
        };
        let reads = self.reservations.take_reads(make_quiet, now);
        for victim in victims {
            coverage::reached("a reservation wounds a holder");
            self.intents.wound(victim, now, txn_context!(self));
        }
        for WaitingRead { request, steps, .. } in reads {
            self.read(request, steps, clock);
            self.wake_waiters(clock);
        }
    }

    fn refuse_reserving_read(&mut self, ReadRequest { from, request_id, .. }: ReadRequest) {
        self.counters.count_refusal(&Refusal::Busy);
        let message = ToCoordinator::Read { request_id, result: Err(Refusal::Busy) };
        self.outbox.send(Letter::Reply { to: from, message });
    }
}
