//! A simple read of one shard has no call. It has a *seat* in its wave, and its permit is one of a count.
//!
//! That is nearly every read. One to which anything unusual happens is given a call, whose first pass is
//! then under way. So waits, further passes, resends and deadlines are all the [`Read`]'s.

use tallyport_model::{
    GroupId, Instant, Timestamp, coverage,
    cpu_cost::CpuCost,
    protocol::RequestId,
    request::Ticket,
    request_stage::{RequestStage, StageTimer},
    step::{OutputsRef, Steps},
};

use super::{
    Call, Coordinator,
    reads::is_batchable,
    submit::{Arrival, Terms},
};
use crate::{
    Effect,
    admission::{Class, GateId, micros_since},
    request_ids::Owner,
    tasks::{Task, read::Read},
    waves::{Seat, SeatedRead},
};

impl Coordinator {
    /// The only shard of these steps, if they can be read in a batch that leaves in this turn. It then has
    /// its permits. If it `is_cleared`, its gates have been found to let it pass.
    #[inline]
    pub(super) fn admit_to_seat(
        &mut self,
        steps: &Steps,
        arrival: &Arrival,
        is_cleared: bool,
        now: Instant,
    ) -> Option<GroupId> {
        let (routes, tuning) = (&self.context.routes, &self.context.tuning);
        // It must have time to be given a call, if its reply is late.
        let has_time = self.may_start(arrival, 0, now + tuning.resend_timeout);
        if !(self.batches_reads && is_batchable(steps.view()) && has_time) {
            return None;
        }
        let (mut slots, mut shard) = (steps.iter().map(|step| step.slot()), None);
        let is_lone = slots.all(|slot| {
            let owner = routes.slots.owner(slot);
            // mutant: seat_is_for_one_shard
            *shard.get_or_insert(owner) == owner && !self.admission.may_be_hot(slot, true)
        });
        let shard = shard.filter(|&shard| is_lone && routes.leader(shard).is_some())?;
        let gate = GateId::Shard(arrival.terms.class(), shard);
        (is_cleared || self.admission.is_open(gate)).then(|| self.admission.acquire(gate, 1))?;
        Some(shard)
    }

    #[inline]
    pub(super) fn seat(
        &mut self,
        arrival: Arrival,
        steps: Steps,
        shard: GroupId,
        is_merged: bool,
        now: Instant,
    ) {
        CpuCost::CoordinatorPoll.count();
        let Arrival { ticket, submitted, terms } = arrival;
        let (class, is_pipelined) = (terms.class(), terms.is_pipelined);
        let has_worker_permit = self.admission.needs_worker_permit(class);
        if has_worker_permit {
            self.admission.acquire(GateId::Worker, 1);
        }
        let waited_micros =
            if terms.has_waited { micros_since(terms.first_waited, now) } else { 0 };
        self.waves.joining.push(Seat::Read(SeatedRead {
            ticket,
            submitted,
            steps,
            sent: None,
            shard,
            waited_micros,
            class,
            has_worker_permit,
            is_pipelined,
            is_merged,
        }));
        self.waves.seated += 1;
    }

    /// Answers the read in this seat, if it is one for this shard. Returns the class of its
    /// permit for that shard, which the caller gives back.
    #[inline(always)]
    pub(super) fn answer_seat(
        &mut self,
        (wave, number): (usize, u16),
        shard: GroupId,
        (at, outputs): (Timestamp, OutputsRef),
        now: Instant,
    ) -> Option<Class> {
        let sent = &mut self.waves.sent[wave];
        let seat = sent.seats.get_mut(usize::from(number))?;
        let Seat::Read(read) = seat else { return None };
        if read.shard != shard || read.steps.len() != outputs.len() {
            return None;
        }
        let (ticket, age) = (read.ticket, now - read.submitted);
        let SeatedRead { class, has_worker_permit, waited_micros, .. } = *read;
        *seat = Seat::Empty;
        let sent_at = sent.sent_at;
        self.waves.unseat(wave);
        if self.slow_threshold.is_some_and(|threshold| age >= threshold) {
            self.report_slow_seat(ticket, waited_micros, sent_at, now);
        }
        if has_worker_permit {
            let micros = micros_since(sent_at, now);
            self.admission.complete(GateId::Worker, (1, 1), micros, &self.context.tuning, now);
        }
        self.context.answer_read(ticket, at, outputs.to_outputs(), age);
        Some(class)
    }

    #[cold]
    fn report_slow_seat(
        &mut self,
        ticket: Ticket,
        waited_micros: u32,
        sent_at: Instant,
        now: Instant,
    ) {
        let mut stages = StageTimer::start(RequestStage::Read, sent_at).times_until(now);
        stages.add(RequestStage::Admission, std::time::Duration::from_micros(waited_micros.into()));
        self.context.effects.push(Effect::Slow { ticket, stages });
    }

    /// A shard has spoken of this request by itself. If it is a read in a seat, it needs a call.
    pub(super) fn unseat_named(&mut self, request_id: RequestId) {
        if let Some(Owner::Wave(wave)) = self.context.ids.owner(request_id)
            && let Some(number) = request_id.member_of(self.waves.sent[wave as usize].request_id)
        {
            self.unseat(wave as usize, number);
        }
    }

    /// Gives a call to the read in this seat, if there is one.
    #[cold]
    pub(super) fn unseat(&mut self, wave: usize, number: u16) {
        let sent = &mut self.waves.sent[wave];
        let (request_id, sent_at) = (sent.request_id.of_member(number), sent.sent_at);
        let Some(read) = sent.seats.get_mut(usize::from(number)).and_then(Seat::take_read) else {
            return;
        };
        coverage::reached("a read leaves its seat");
        let (part_sent, index) = (read.sent, self.make_call(read, sent_at));
        let call = &mut self.calls[index];
        let read = call.task.read_mut().expect("it is a read");
        read.begin_in_wave(request_id);
        (read.parts[0].sent, call.current) = (part_sent, Some(request_id));
        self.waves.sent[wave].seats[usize::from(number)] = Seat::Call(index as u32, call.serial);
        self.keep_track_of(index);
    }

    /// Gives every seated read a call, before something changes that only calls can follow.
    pub(super) fn unseat_all(&mut self) {
        self.unseat_sent_by(Instant(u64::MAX));
        for place in 0..self.waves.joining.len() {
            if let Some(read) = self.waves.joining[place].take_read() {
                let admitted = read.submitted;
                let index = self.make_call(read, admitted);
                self.calls[index].is_joining_wave = true;
                self.waves.joining[place] = Seat::Call(index as u32, self.calls[index].serial);
                self.keep_track_of(index);
            }
        }
    }

    /// Gives calls to the seated reads of the waves that left no later than this.
    pub(super) fn unseat_sent_by(&mut self, latest: Instant) {
        let waves =
            self.waves.sent.iter().filter(|(_, it)| it.may_have_seated && it.sent_at <= latest);
        for wave in Vec::from_iter(waves.map(|(index, _)| index)) {
            self.waves.sent[wave].may_have_seated = false;
            (0..self.waves.sent[wave].seats.len()).for_each(|it| self.unseat(wave, it as u16));
        }
    }

    fn make_call(&mut self, read: SeatedRead, admitted: Instant) -> usize {
        let permits = read.permits().collect();
        let SeatedRead { ticket, submitted, steps, class, is_pipelined, is_merged, .. } = read;
        let first_waited = Instant(admitted.0.saturating_sub(1000 * u64::from(read.waited_micros)));
        let (is_low, has_waited) = (class == Class::Low, read.waited_micros > 0);
        let terms = Terms { is_pipelined, is_low, has_waited, first_waited, lanes_passed: 0 };
        let most = self.context.tuning.max_large_bytes(is_merged);
        let task = Task::Read(Read::new(steps, &self.context.routes.slots, most));
        (self.waves.seated, self.last_serial) = (self.waves.seated - 1, self.last_serial + 1);
        let mut call =
            Call::new(self.last_serial, Arrival { ticket, submitted, terms }, task, admitted);
        (call.admission.permits, call.admission.granted) = (permits, admitted);
        call.note_stage(admitted);
        self.calls.insert(call)
    }
}
