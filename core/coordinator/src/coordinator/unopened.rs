//! A read or a write that must wait does so *unopened*: it has no call and no seat, and only the slots
//! of its steps have been looked at. It leaves the queue by the same way as a request that has just come.

use tallyport_model::{
    Clock, Instant, Timestamp, coverage,
    cpu_cost::CpuCost,
    request::{Answer, Request, Ticket},
    request_stage::{RequestStage, StageTimer},
    step::Steps,
};

use super::Coordinator;
use crate::{
    Effect,
    admission::{GateId, GateList, Waiter, Who, micros},
    coordinator::arrival::Arrival,
};

pub(super) struct Unopened {
    pub arrival: Arrival,
    request: Request,
    pub gate: GateId,
    pub serial: u64,
}

impl Coordinator {
    /// The gate at which a request for these steps must wait, if it can do so unopened. One that may name
    /// a hot key cannot, since it may need a place in a line, or a check of its guards.
    pub(super) fn obstacle_to_opening(
        &self,
        arrival: &Arrival,
        steps: &Steps,
        is_read: bool,
    ) -> Option<GateId> {
        let (mut gates, mut last) = (GateList::new(), None);
        let class = arrival.terms.class();
        for slot in steps.iter().map(|step| step.slot()) {
            if last.replace(slot) == Some(slot) {
                continue;
            }
            if self.admission.may_be_hot(slot, is_read) {
                return None;
            }
            let gate = GateId::Shard(class, self.context.routes.slots.owner(slot));
            if !gates.contains(&gate) {
                gates.push(gate);
            }
        }
        gates.extend(self.admission.needs_worker_permit(class).then_some(GateId::Worker));
        self.admission.bottleneck(&gates, 1, arrival.terms.lanes_passed)
    }

    #[inline(never)]
    pub(super) fn hold(
        &mut self,
        mut arrival: Arrival,
        request: Request,
        gate: GateId,
        now: Instant,
    ) {
        CpuCost::CoordinatorPoll.count();
        if !self.admission.has_room_in_lane(gate, false, &self.context.tuning) {
            return self.turn_away(&arrival, &request, self.refusal(gate, now), now);
        }
        if self.unopened.is_empty() {
            coverage::reached("a request waits unopened");
        }
        self.last_serial += 1;
        let (serial, submitted) = (self.last_serial, arrival.submitted);
        let (arrived, is_pipelined) = (arrival.terms.first_wait(now), arrival.terms.is_pipelined);
        let who =
            Who::Unopened(self.unopened.insert(Unopened { arrival, request, gate, serial }) as u32);
        let waiter = Waiter { arrived, serial, submitted, who, cost: 1, is_pipelined };
        self.admission.enqueue(gate, waiter, now);
    }

    fn take_unopened(&mut self, index: usize) -> (Arrival, Request) {
        let Unopened { arrival, request, gate, serial } = self.unopened.remove(index);
        self.admission.withdraw(gate, arrival.terms.first_waited, serial);
        (arrival, request)
    }

    /// Its gate has room.
    pub(super) fn open(&mut self, index: usize, clock: &mut Clock) {
        if let Unopened {
            request: Request::Write { .. } | Request::MergedWrite { .. }, gate, ..
        } = self.unopened[index]
        {
            self.admission.note_write_started(gate);
        }
        let (mut arrival, request) = self.take_unopened(index);
        arrival.terms.pass_lane();
        self.take_in_turn(arrival, request, clock);
    }

    pub(super) fn refuse_unopened(&mut self, index: usize, error: Answer, now: Instant) {
        coverage::reached("a request is shed");
        let (arrival, request) = self.take_unopened(index);
        self.turn_away(&arrival, &request, error, now);
    }

    /// Refuses those that have these tickets.
    pub(super) fn revoke_unopened(&mut self, is_revoked: impl Fn(Ticket) -> bool) {
        let revoked = self.unopened.iter().filter(|(_, it)| is_revoked(it.arrival.ticket));
        for index in Vec::from_iter(revoked.map(|(index, _)| index)) {
            let ticket = self.take_unopened(index).0.ticket;
            self.context.answer_at_once(ticket, Answer::Overloaded);
        }
    }

    fn turn_away(&mut self, arrival: &Arrival, request: &Request, error: Answer, now: Instant) {
        let (ticket, age, counters) =
            (arrival.ticket, now - arrival.submitted, &mut self.context.counters);
        match request {
            Request::Read(_) | Request::MergedRead(_) => counters.read_latency.record(age),
            _ => counters.write_latency.record(age),
        }
        if micros(age) >= self.slow_micros {
            let timer = StageTimer::start(RequestStage::Admission, arrival.terms.waited_since(now));
            self.context.effects.push(Effect::Slow { ticket, stages: timer.times_until(now) });
        }
        self.context.answer(ticket, error, Timestamp(0));
    }
}
