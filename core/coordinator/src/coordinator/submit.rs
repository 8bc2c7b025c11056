//! Taking a request, which is answered at once, waits [unopened](super::unopened), takes a seat, joins an
//! earlier copy of itself, or becomes a call.

use tallyport_model::{
    Clock, Instant, SlotMap, codec,
    control::{ControlRequest, ControlResponse},
    request::{Answer, Request, Ticket},
    step::{Steps, Traits},
};

use super::{
    Call, Coordinator,
    arrival::{Arrival, Terms},
    copies::Kinship,
};
use crate::{deadline::Deadline, limits::SMALL_REQUEST, tasks::Task};

impl Coordinator {
    /// Takes a request. Its ticket gets exactly one answer.
    pub fn submit(&mut self, ticket: Ticket, request: Request, clock: &mut Clock) {
        self.submit_since(clock.now(), ticket, request, clock);
    }

    /// The same, for a request whose time has been running since it `arrived`.
    #[inline]
    pub fn submit_since(
        &mut self,
        arrived: Instant,
        ticket: Ticket,
        mut request: Request,
        clock: &mut Clock,
    ) {
        let mut arrival = Arrival { ticket, submitted: arrived, terms: Terms::default() };
        while let Request::Continuation { begun, is_pipelined, is_low_priority, request: inner } =
            request
        {
            (arrival.submitted, request) = (arrival.submitted.min(begun), *inner);
            arrival.terms.is_pipelined |= is_pipelined;
            arrival.terms.is_low |= is_low_priority;
        }
        if self.admission.is_holding_back() {
            self.take_in_turn(arrival, request, clock);
            return self.start_admitted(clock);
        }
        self.take(arrival, request, false, clock);
    }

    /// Takes a request while others may be ahead of it.
    #[inline(never)]
    pub(super) fn take_in_turn(&mut self, arrival: Arrival, request: Request, clock: &mut Clock) {
        let (now, is_read) =
            (clock.now(), matches!(request, Request::Read(_) | Request::MergedRead(_)));
        let may_wait = steps_of(&request).filter(|_| {
            bulk_of(&request) == 0
                && self.context.routes.shards() > 0
                && self.may_start(&arrival, 0, now)
                && !self.may_have_first_copy(&request)
        });
        match may_wait.map(|steps| self.obstacle_to_opening(&arrival, steps, is_read)) {
            Some(Some(gate)) if !(is_read && self.admission.lets_read_pass(gate, now)) => {
                self.hold(arrival, request, gate, now)
            }
            // Its gates have been looked at, and it may pass them.
            cleared => self.take(arrival, request, cleared.is_some(), clock),
        }
    }

    #[inline(always)]
    fn take(&mut self, arrival: Arrival, request: Request, is_cleared: bool, clock: &mut Clock) {
        let is_merged = matches!(request, Request::MergedRead(_));
        match request {
            Request::Read(steps) | Request::MergedRead(steps)
                if let Some(shards) =
                    self.admit_to_seat(&steps, &arrival, is_cleared, clock.now()) =>
            {
                self.seat(arrival, (steps, is_merged), shards, clock.now())
            }
            other => self.submit_call(arrival, other, clock),
        }
    }

    #[inline(never)]
    fn submit_call(&mut self, arrival: Arrival, mut request: Request, clock: &mut Clock) {
        let (Arrival { ticket, submitted, .. }, now) = (arrival, clock.now());
        if steps_of(&request).is_none() || self.context.routes.shards() == 0 {
            let Some(other) = self.answer_if_no_task_is_needed(ticket, request, now) else {
                return;
            };
            request = other;
        }
        let bulk = bulk_of(&request);
        if !self.may_start(&arrival, bulk, now) {
            return self.context.answer_at_once(ticket, Answer::Overloaded);
        }
        let listed_as = match &request {
            Request::Write { idempotency_key: Some(key), .. } => {
                match self.look_for_first_copy(key, submitted) {
                    Kinship::CopyOf(index) => {
                        return self.join_first_copy(index, ticket, submitted);
                    }
                    Kinship::First(hash) => Some(hash),
                    Kinship::Apart => None,
                }
            }
            _ => None,
        };

        // Any other request becomes a call, which starts, queues or is refused.
        let is_unusual = bulk > 0 || steps_of(&request).is_none_or(|it| it.has(Traits::RARE));
        self.last_serial += 1;
        let entry = self.calls.vacant_entry();
        let (index, task) =
            (entry.key(), Task::new(request, &self.context, &mut self.spare_writes, now));
        entry.insert(Call::new(self.last_serial, arrival, task, now)).listed_as = listed_as;
        match is_unusual {
            true => self.start_unusual(index, bulk, clock),
            false => self.start(index, clock),
        }
        // One that has come from the queue is among those that are being started.
        if arrival.terms.lanes_passed == 0 {
            self.start_admitted(clock);
        }
    }

    /// Such a request is worth naming in the log, if its thread should fail or stall.
    #[inline(never)]
    fn start_unusual(&mut self, index: usize, bulk: usize, clock: &mut Clock) {
        let call = &mut self.calls[index];
        let _activity = call.task.enter();
        if bulk > 0 {
            call.rare.get_or_insert_default().bulk = bulk;
            self.bulk += bulk;
        }
        self.start(index, clock);
    }

    /// Gives back any request that does need one.
    #[cold]
    fn answer_if_no_task_is_needed(
        &mut self,
        ticket: Ticket,
        mut request: Request,
        now: Instant,
    ) -> Option<Request> {
        let shards = self.context.routes.shards();
        let answer = loop {
            break match request {
                Request::Unpin(pin) => {
                    self.context.unpin(pin.id, now);
                    Answer::Control(Vec::new())
                }
                _ if shards == 0 => Answer::Unavailable,
                Request::ForCluster(cluster, inner) if cluster == self.context.routes.cluster() => {
                    request = *inner;
                    continue;
                }
                Request::ForCluster(..) => Answer::Control(Vec::new()),
                Request::Outages => Answer::Outages(self.outages(now)),
                // The caller may have heard of a new shard before this coordinator has.
                Request::Control { shard: Some(it), .. } if it.0 >= shards => Answer::Unavailable,
                _ if is_invalid_fill(&request, &self.context.routes.slots) => {
                    Answer::Control(vec![ControlResponse::Invalid])
                }
                _ => return Some(request),
            };
        };
        self.context.answer_at_once(ticket, answer);
        None
    }

    /// A large request whose steps have more bytes than this would now be refused.
    #[inline]
    pub fn room_for_steps(&self) -> usize {
        match self.bulk {
            0 => usize::MAX,
            bulk => self.context.tuning.max_request_bytes.saturating_sub(bulk),
        }
    }

    /// Whether a request has time left, and the worker has memory for it. The queue and the copies have
    /// caps of their own, so that they shut out nobody else.
    #[inline]
    pub(super) fn may_start(&self, arrival: &Arrival, bulk: usize, now: Instant) -> bool {
        let tuning = &self.context.tuning;
        let too_large = bulk > 0 && self.bulk > 0 && self.bulk + bulk > tuning.max_request_bytes;
        let is_late = Deadline::after(arrival.submitted, tuning).has_passed(now);
        // mutant: cap_requests
        !too_large && !is_late && (self.running() < tuning.max_requests || arrival.terms.has_waited)
    }
}

/// The steps of a read or a write.
#[inline]
fn steps_of(request: &Request) -> Option<&Steps> {
    match request {
        Request::Read(steps)
        | Request::MergedRead(steps)
        | Request::Write { steps, .. }
        | Request::MergedWrite { steps, .. } => Some(steps),
        _ => None,
    }
}

/// Whether it would give a shard an entry that no client could have stored there. A shard does not
/// know which slots are its own.
fn is_invalid_fill(request: &Request, slots: &SlotMap) -> bool {
    let Request::Control { shard, control: ControlRequest::Restore(_, phase) } = request else {
        return false;
    };
    let is_only = |home| shard.map_or(slots.shard_count() == 1, |asked| asked == home);
    let (all, items) = phase.contents();
    !all.iter().all(|entry| entry.is_valid() && is_only(slots.owner(entry.slot())))
        || !items.iter().all(|item| item.is_valid() && is_only(slots.owner_of_key(item.name())))
}

/// What a request counts for against `max_request_bytes`.
#[inline]
fn bulk_of(request: &Request) -> usize {
    let memo = match request {
        Request::Write { idempotency_key: Some(key), .. } => key.memo.len(),
        _ => 0,
    };
    let bytes =
        steps_of(request).map_or_else(|| memory_of_other(request), |it| memory_of(it) + memo);
    if bytes > SMALL_REQUEST { bytes } else { 0 }
}

/// Steps that pad a string weigh more than their bytes.
#[inline]
fn memory_of(steps: &Steps) -> usize {
    steps.as_bytes().len().max(steps.weight())
}

#[cold]
fn memory_of_other(request: &Request) -> usize {
    match request {
        Request::ReadPinned(_, steps) => memory_of(steps),
        Request::Abort { idempotency_key, .. } => idempotency_key.memo.len(),
        Request::Control { control, .. } => {
            codec::encoded_size(control)
                + match control {
                    ControlRequest::Restore(_, phase) => {
                        let (entries, items) = phase.contents();
                        size_of_val(entries) + size_of_val(items)
                    }
                    ControlRequest::Read(_, steps) | ControlRequest::ReadIfSmall(_, steps) => {
                        size_of_val(&steps[..])
                    }
                    _ => 0,
                }
        }
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Blob,
        request::IdempotencyKey,
        step::{Op, ReadOp, Reason, Step, StepError, Test},
    };

    use super::*;

    #[test]
    fn a_request_counts_for_the_bytes_that_it_compares_and_those_of_its_memo() {
        let long = Blob::new(&[0; 30_000]);
        let steps = |op| Steps::from([Step { key: "k".into(), op, position: 1, answered: false }]);
        let guard = |test| steps(Op::Guard { field: None, test });
        let key = IdempotencyKey { id: "id".into(), fingerprint: 0, memo: long.clone() };
        let fault = StepError { reason: Reason::TooLarge, position: 0 };
        let requests = [
            Request::Write { steps: guard(Test::Equal(long.clone())), idempotency_key: None },
            Request::Write { steps: guard(Test::NotEqual(long.clone())), idempotency_key: None },
            Request::Read(steps(Op::ReadOp(ReadOp::IsMember(long.clone())))),
            Request::Write { steps: guard(Test::Exists), idempotency_key: Some(key.clone()) },
            Request::Abort { idempotency_key: key, fault },
        ];
        assert_eq!(requests.map(|request| bulk_of(&request) >= long.len()), [true; 5]);
    }
}
