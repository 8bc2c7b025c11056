//! A simple read has no call. It has a *seat* in its wave, and its permits are part of a count.
//!
//! That is nearly every read. One to which anything unusual happens is given a call, whose first pass is
//! then under way. So waits, further passes, resends and deadlines are all the [`Read`]'s.

use std::time::Duration;

use tallyport_model::{
    GroupId, Instant, Slot, Timestamp, coverage,
    cpu_cost::CpuCost,
    protocol::RequestId,
    request::{Answer, Ticket},
    request_stage::{RequestStage, StageTimer},
    step::{Lifetimes, OutputsRef, Steps},
};

use super::{Call, Coordinator, reads::is_batchable};
use crate::{
    Effect,
    admission::{Class, GateId, micros_since},
    coordinator::arrival::{Arrival, Terms},
    limits::{MAX_SPARE_REQUESTS, MAX_SPREAD_STEPS},
    request_ids::Owner,
    tasks::{Task, read::Read},
    waves::{Seat, SeatedRead, Spread},
};

/// The first shard of a read that may have a seat, and all of them if it has several.
type Shards = (GroupId, Option<Box<Spread>>);

impl Coordinator {
    /// The shards of these steps, if they can be read in batches that leave in this turn. The read then has
    /// their permits. If it `is_cleared`, its gates have been found to let it pass.
    #[inline(always)]
    pub(super) fn admit_to_seat(
        &mut self,
        steps: &Steps,
        arrival: &Arrival,
        is_cleared: bool,
        now: Instant,
    ) -> Option<Shards> {
        // It must have time to be given a call, if its reply is late.
        let has_time = self.may_start(arrival, 0, now + self.context.tuning.resend_timeout);
        if !(self.batches_reads && is_batchable(steps.view()) && has_time) {
            return None;
        }
        let class = arrival.terms.class();
        if steps.len() > 1 {
            return self.admit_to_wide_seat(steps, class, is_cleared);
        }
        let shard = self.shard_for_seat(steps.first()?.slot(), class, is_cleared)?;
        self.admission.acquire(GateId::Shard(class, shard), 1);
        Some((shard, None))
    }

    #[inline(never)]
    fn admit_to_wide_seat(
        &mut self,
        steps: &Steps,
        class: Class,
        is_cleared: bool,
    ) -> Option<Shards> {
        let mut slots = steps.iter().map(|step| step.slot());
        let first = self.shard_for_seat(slots.next()?, class, is_cleared)?;
        // mutant: seat_asks_every_shard
        if slots.all(|slot| self.shard_for_seat(slot, class, is_cleared) == Some(first)) {
            self.admission.acquire(GateId::Shard(class, first), 1);
            return Some((first, None));
        }
        if steps.len() > MAX_SPREAD_STEPS {
            return None;
        }
        let mut spread = self.waves.spare_spreads.pop().unwrap_or_default();
        for step in steps {
            let Some(shard) = self.shard_for_seat(step.slot(), class, is_cleared) else {
                self.keep_spread(spread);
                return None;
            };
            spread.push(shard);
        }
        spread.awaited_shards().for_each(|it| self.admission.acquire(GateId::Shard(class, it), 1));
        Some((first, Some(spread)))
    }

    /// The slot's shard, unless it has no known leader or no room, or a key in the slot is contended.
    #[inline(always)]
    fn shard_for_seat(&self, slot: Slot, class: Class, is_cleared: bool) -> Option<GroupId> {
        let shard = self.context.routes.slots.owner(slot);
        let is_ready = !self.admission.may_be_hot(slot, true)
            && self.context.routes.leader(shard).is_some()
            && (is_cleared || self.admission.is_open(GateId::Shard(class, shard)));
        is_ready.then_some(shard)
    }

    #[inline]
    fn keep_spread(&mut self, mut spread: Box<Spread>) {
        if self.waves.spare_spreads.len() < MAX_SPARE_REQUESTS {
            spread.clear();
            self.waves.spare_spreads.push(spread);
        }
    }

    #[inline(always)]
    pub(super) fn seat(
        &mut self,
        Arrival { ticket, submitted, terms }: Arrival,
        (steps, is_merged): (Steps, bool),
        (shard, spread): Shards,
        now: Instant,
    ) {
        CpuCost::CoordinatorPoll.count();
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
            shard,
            spread,
            waited_micros,
            class,
            has_worker_permit,
            is_pipelined,
            is_merged,
        }));
        self.waves.seated += 1;
    }

    /// Gives the read in this seat a shard's outputs, if it awaits them, and answers it once it has all.
    /// No key in them has a commit after `at`. Returns the class of its permit for that shard, which the
    /// caller gives back.
    #[inline(always)]
    pub(super) fn give_to_seat(
        &mut self,
        (wave, number): (usize, u16),
        shard: GroupId,
        (at, lifetimes, outputs): (Timestamp, Lifetimes, OutputsRef),
        now: Instant,
    ) -> Option<Class> {
        let sent = &mut self.waves.sent[wave];
        let (sent_at, seat) = (sent.sent.at, sent.seats.get_mut(usize::from(number))?);
        let Seat::Read(read) = seat else { return None };
        let SeatedRead { ticket, submitted, class, has_worker_permit, waited_micros, .. } = *read;
        let count = read.steps.len();
        let spread = match &mut read.spread {
            None if read.shard == shard && count == outputs.len() => None,
            None => return None,
            Some(spread) => {
                spread.accept(shard, outputs).then(|| spread.lifetimes.merge(lifetimes))?;
                if !spread.is_whole() {
                    return Some(class);
                }
                read.spread.take()
            }
        };
        *seat = Seat::Empty;
        self.waves.unseat(wave);
        let age = micros_since(submitted, now);
        if has_worker_permit {
            let micros = micros_since(sent_at, now);
            self.admission.complete(GateId::Worker, (1, 1), micros, &self.context.tuning, now);
        }
        self.context.count_read(count, age);
        let bytes = spread.as_ref().map_or(outputs.as_bytes().len(), |spread| spread.bytes());
        let snapshots = &mut self.context.snapshots;
        match &spread {
            _ if age >= self.slow_micros || !snapshots.has_room(bytes) => {
                let outputs =
                    spread.as_ref().map_or_else(|| outputs.to_outputs(), |it| it.outputs());
                let slow = (age >= self.slow_micros).then_some((waited_micros, sent_at));
                self.answer_by_effect(ticket, Answer::Snapshot { at, outputs }, slow, now);
            }
            None => snapshots.push((ticket, at), count, |to| to.extend(outputs.as_bytes())),
            Some(spread) => snapshots.push((ticket, at), count, |to| spread.append_outputs(to)),
        }
        if let Some(spread) = spread {
            self.keep_spread(spread);
        }
        Some(class)
    }

    /// If the read was `slow`, that says for how long it waited and when it was sent.
    #[inline(never)]
    fn answer_by_effect(
        &mut self,
        ticket: Ticket,
        answer: Answer,
        slow: Option<(u32, Instant)>,
        now: Instant,
    ) {
        if let Some((waited_micros, sent_at)) = slow {
            let mut stages = StageTimer::start(RequestStage::Read, sent_at).times_until(now);
            stages.add(RequestStage::Admission, Duration::from_micros(waited_micros.into()));
            self.context.effects.push(Effect::Slow { ticket, stages });
        }
        self.context.effects.push(Effect::Answer { ticket, answer, committed_at: Timestamp(0) });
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
        let of_wave = &mut self.waves.sent[wave];
        let (request_id, sent) = (of_wave.request_id.of_member(number), of_wave.sent);
        let Some(read) = of_wave.seats.get_mut(usize::from(number)).and_then(Seat::take_read)
        else {
            return;
        };
        coverage::reached("a read leaves its seat");
        let (index, spread) = self.make_call(read, sent.at);
        let call = &mut self.calls[index];
        let read = call.task.read_mut().expect("it is a read");
        read.begin_in_wave(request_id);
        for part in 0..read.parts.len() {
            read.parts[part].sent = Some(sent);
            let Some(spread) = &spread else { continue };
            if let Some(outputs) = spread.outputs_from(read.parts[part].shard) {
                coverage::reached("a read leaves its seat with some of its outputs");
                let at = request_id.issued_at;
                // mutant: spread_keeps_lifetimes
                read.accept(part, (at, at), spread.lifetimes, Some(outputs.view()));
            }
        }
        call.current = Some(request_id);
        self.waves.sent[wave].seats[usize::from(number)] = Seat::Call(index as u32, call.serial);
        self.keep_track_of(index);
    }

    /// Gives every seated read a call, before something changes that only calls can follow.
    pub(super) fn unseat_all(&mut self) {
        self.unseat_sent_by(Instant(u64::MAX));
        for place in 0..self.waves.joining.len() {
            if let Some(read) = self.waves.joining[place].take_read() {
                let admitted = read.submitted + Duration::from_micros(read.waited_micros.into());
                let (index, _) = self.make_call(read, admitted);
                self.calls[index].is_joining_wave = true;
                self.waves.joining[place] = Seat::Call(index as u32, self.calls[index].serial);
                self.keep_track_of(index);
            }
        }
    }

    /// Gives calls to the seated reads of the waves that left no later than this.
    pub(super) fn unseat_sent_by(&mut self, latest: Instant) {
        let waves =
            self.waves.sent.iter().filter(|(_, it)| it.may_have_seated && it.sent.at <= latest);
        for wave in Vec::from_iter(waves.map(|(index, _)| index)) {
            self.waves.sent[wave].may_have_seated = false;
            (0..self.waves.sent[wave].seats.len()).for_each(|it| self.unseat(wave, it as u16));
        }
    }

    /// Gives calls to the seated reads that await a node which is no longer thought to lead.
    pub(super) fn unseat_misdirected(&mut self) {
        let mut misdirected = Vec::new();
        for (index, wave) in &self.waves.sent {
            let has_changed = |shard| self.context.routes.leader_changed_since(shard, wave.sent);
            for (seat, number) in wave.seats.iter().zip(0..) {
                if matches!(seat, Seat::Read(read) if read.awaited_shards().any(has_changed)) {
                    misdirected.push((index, number));
                }
            }
        }
        misdirected.into_iter().for_each(|(wave, number)| self.unseat(wave, number));
    }

    fn make_call(&mut self, read: SeatedRead, admitted: Instant) -> (usize, Option<Box<Spread>>) {
        let permits = read.permits().collect();
        let SeatedRead { ticket, submitted, steps, class, is_pipelined, is_merged, .. } = read;
        let first_waited = Instant(admitted.0.saturating_sub(1000 * u64::from(read.waited_micros)));
        let (is_low, has_waited) = (class == Class::Low, read.waited_micros > 0);
        let terms = Terms { is_pipelined, is_low, has_waited, first_waited, lanes_passed: 0 };
        let most = self.context.tuning.max_large_bytes(is_merged);
        let task = Task::Read(Box::new(Read::new(steps, &self.context.routes.slots, most)));
        (self.waves.seated, self.last_serial) = (self.waves.seated - 1, self.last_serial + 1);
        let mut call =
            Call::new(self.last_serial, Arrival { ticket, submitted, terms }, task, admitted);
        (call.admission.permits, call.admission.granted) = (permits, admitted);
        call.note_stage(admitted);
        (self.calls.insert(call), read.spread)
    }
}
