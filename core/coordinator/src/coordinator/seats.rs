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

use super::{Call, Coordinator, reads::is_batchable};
use crate::{
    Effect,
    admission::Permit,
    deadline::Deadline,
    request_ids::Owner,
    tasks::{Task, read::Read},
    waves::{Seat, SeatedRead},
};

impl Coordinator {
    /// The only shard of these steps, if they can be read in a batch that leaves in this turn. It then has
    /// that shard's permit.
    #[inline]
    pub(super) fn admit_to_seat(
        &mut self,
        steps: &Steps,
        submitted: Instant,
        now: Instant,
    ) -> Option<GroupId> {
        let (routes, tuning) = (&self.context.routes, &self.context.tuning);
        // It must have time to be given a call, if its reply is late.
        let has_time = !Deadline::after(submitted, tuning).has_passed(now + tuning.ping_delay);
        if !(self.batches_reads && is_batchable(steps.view()) && has_time && self.has_memory_for(0))
        {
            return None;
        }
        let (mut slots, mut shard) = (steps.iter().map(|step| step.slot()), None);
        let is_lone = slots.all(|slot| {
            let owner = routes.slots.owner(slot);
            // mutant: seat_is_for_one_shard
            *shard.get_or_insert(owner) == owner && !self.admission.may_be_hot(slot, true)
        });
        let shard = shard.filter(|&shard| is_lone && routes.leader(shard).is_some())?;
        self.admission.try_acquire(self.admission.shard(shard, false)).then_some(shard)
    }

    #[inline]
    pub(super) fn seat(&mut self, read: SeatedRead) {
        CpuCost::CoordinatorPoll.count();
        self.waves.joining.push(Seat::Read(read));
        self.waves.seated += 1;
    }

    /// Answers the read in this seat, if it is one for this shard. The caller gives its permit back.
    #[inline(always)]
    pub(super) fn answer_seat(
        &mut self,
        (wave, number): (usize, u16),
        shard: GroupId,
        (at, outputs): (Timestamp, OutputsRef),
        now: Instant,
    ) -> bool {
        let sent = &mut self.waves.sent[wave];
        let Some(seat) = sent.seats.get_mut(usize::from(number)) else { return false };
        let Seat::Read(read) = seat else { return false };
        if read.shard != shard || read.steps.len() != outputs.len() {
            return false;
        }
        let (ticket, age) = (read.ticket, now - read.submitted);
        *seat = Seat::Empty;
        let sent_at = sent.sent_at;
        self.waves.unseat(wave);
        if self.slow_threshold.is_some_and(|threshold| age >= threshold) {
            self.report_slow_seat(ticket, sent_at, now);
        }
        self.context.answer_read(ticket, at, outputs.to_outputs(), age);
        true
    }

    #[cold]
    fn report_slow_seat(&mut self, ticket: Ticket, sent_at: Instant, now: Instant) {
        let stages = StageTimer::start(RequestStage::Read, sent_at).times_until(now);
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
        let SeatedRead { ticket, submitted, steps, shard, is_pipelined, is_merged, .. } = read;
        let most = self.context.tuning.max_large_bytes(is_merged);
        let task = Task::Read(Read::new(steps, &self.context.routes.slots, most));
        (self.waves.seated, self.last_serial) = (self.waves.seated - 1, self.last_serial + 1);
        let mut call = Call::new(self.last_serial, ticket, submitted, task, admitted);
        call.admission.adopt(Permit::single(self.admission.shard(shard, false)), admitted);
        call.admission.is_pipelined = is_pipelined;
        call.note_stage(admitted);
        self.calls.insert(call)
    }
}
