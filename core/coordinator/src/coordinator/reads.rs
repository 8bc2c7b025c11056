//! Sending a turn's reads as a [wave](crate::waves), and taking the replies to them.
//!
//! A wave is only how a first pass travels and is confirmed. Its members are calls, and reads that have
//! only a [seat](super::seats).

use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Instant, Pressure, TimeLeft, Timestamp, coverage,
    cpu_cost::CpuCost,
    prefetch,
    protocol::{Confirmation, LeaderAck, ReadPass, RequestId},
    read_batch::Member,
    records::{self, Ack, AckRequest, BatchDone, Held, List, ReadDone, ToCoordinatorRef},
    step::{Lifetimes, OutputsRef, StepsRef, Traits, UnixMillis},
};

use super::{Call, CallId, Coordinator};
use crate::{
    admission::{Class, Replies, micros_since},
    context::TaskContext,
    deadline::Deadline,
    limits::{
        MAX_BATCHED_STEPS, MAX_WAVE_READS, MIN_ACK_TIMEOUT, PREFETCHED_MEMBERS, SMALL_REQUEST,
    },
    request_ids::Owner,
    tasks::{Task, read},
    waves::{Batches, Follower, HeldReply, Seat, Verdict, Wave},
};

/// What this node's own replica of a shard says at this moment.
type LocalAck<'a> = &'a mut dyn FnMut(GroupId) -> Option<LeaderAck>;

impl Coordinator {
    /// Lets the simple reads of a wave share messages. Without this each has its own, which only tests of
    /// a shard's general path want. See journal/decisions/read-batches.md.
    pub fn with_read_batches(mut self) -> Coordinator {
        self.batches_reads = true;
        self
    }

    #[inline]
    pub(super) fn join_wave(&mut self, index: usize) {
        let call = &mut self.calls[index];
        if !std::mem::replace(&mut call.is_joining_wave, true) {
            self.waves.joining.push(Seat::Call(index as u32, call.serial));
        }
    }

    /// Sends the reads that have begun since the last call. `local_ack` is what this node's own replica
    /// of a shard says at this moment.
    #[inline]
    pub fn send_reads(
        &mut self,
        clock: &mut Clock,
        mut local_ack: impl FnMut(GroupId) -> Option<LeaderAck>,
    ) {
        while !self.waves.joining.is_empty() {
            self.send_wave(clock, &mut local_ack);
        }
    }

    fn send_wave(&mut self, clock: &mut Clock, local_ack: LocalAck) {
        let (request_id, now) = (self.context.new_request_id(clock), clock.now());
        let wave = self.waves.open(request_id, &mut self.context.ids, now);
        let mut seats = std::mem::take(&mut self.waves.sent[wave].seats);
        match self.waves.joining.len() {
            ..=MAX_WAVE_READS => std::mem::swap(&mut seats, &mut self.waves.joining),
            _ => seats.extend(self.waves.joining.drain(..MAX_WAVE_READS)),
        }
        let (mut members, time) = (0, self.context.tuning.deadline);
        for (seat, number) in seats.iter_mut().zip(0..) {
            match seat {
                Seat::Read(read) => {
                    let place = self.batch_for(wave, read.shard, local_ack);
                    let time_left = TimeLeft::until(read.submitted + time, now);
                    let batch = self.batches.get(place);
                    batch.push(number, read.steps.view(), true, time_left);
                    read.sent = batch.route.map(|(_, sent)| sent);
                    members += 1;
                }
                &mut Seat::Call(index, serial) => {
                    let call = (index as usize, serial);
                    members += usize::from(self.send_first_pass(call, (wave, number), local_ack));
                }
                Seat::Empty => {}
            }
        }
        let outgoing = &mut self.context.outgoing;
        self.batches.drain(|batch| {
            if let Some((to, _)) = batch.route.filter(|_| !batch.members.is_empty()) {
                let (members, steps) = (List::of(&batch.members), batch.steps.view());
                let confirmation = batch.confirmation;
                outgoing.push(to, &records::ReadBatch { request_id, confirmation, members, steps });
            }
        });
        self.waves.fill(wave, seats, members);
        self.waves.leave(wave, &mut self.context.ids);
    }

    /// Adds a call's read to the wave that is being sent, unless it no longer needs one.
    #[inline(never)]
    fn send_first_pass(
        &mut self,
        (index, serial): CallId,
        (wave, number): (usize, u16),
        local_ack: LocalAck,
    ) -> bool {
        let Some(call) = self.calls.get_mut(index).filter(|it| it.serial == serial) else {
            return false;
        };
        call.is_joining_wave = false;
        let Some(read) = call.task.read_mut().filter(|read| read.needs_wave()) else {
            return false;
        };
        // mutant: batch_revoked
        if call.is_revoked || read.parts.shards != self.context.routes.shards() {
            (call.quiet_until, self.next_look, self.next_sweep) = Default::default();
            return false;
        }
        let Wave { request_id: wave_id, sent_at: now, .. } = self.waves.sent[wave];
        let request_id = wave_id.of_member(number);
        read.begin_in_wave(request_id);
        assert!(call.current.replace(request_id).is_none(), "a read has two passes in flight");
        let is_batched = self.batches_reads && is_batchable(read.parts.all_steps());
        let time_left = Deadline::after(call.submitted, &self.context.tuning).time_left(now);
        let is_alone = read.parts.len() == 1;
        for part in 0..read.parts.len() {
            let shard = read.parts[part].shard;
            let (context, sent) = (&mut self.context, &mut self.waves.sent[wave]);
            let place = match self.batches.find(shard) {
                Some(place) => place,
                None => open_batch(shard, sent, &mut self.batches, context, local_ack),
            };
            let (batch, steps) = (self.batches.get(place), read.parts.steps(&read.parts[part]));
            if is_batched {
                batch.push(number, steps, is_alone, time_left);
            } else if let Some((to, _)) = batch.route {
                let pass = if is_alone { ReadPass::Alone } else { ReadPass::First };
                let (at, large, confirmation) = (wave_id.issued_at, false, batch.confirmation);
                let message =
                    records::Read { request_id, at, pass, large, confirmation, time_left, steps };
                send_alone(to, &message, context);
            }
            read.parts[part].sent = batch.route.map(|(_, sent)| sent);
        }
        true
    }

    #[inline]
    fn batch_for(&mut self, wave: usize, shard: GroupId, local_ack: LocalAck) -> usize {
        self.batches.find(shard).unwrap_or_else(|| {
            let wave = &mut self.waves.sent[wave];
            open_batch(shard, wave, &mut self.batches, &mut self.context, local_ack)
        })
    }

    /// The wave that has this ID, or of which it names a member.
    #[inline]
    fn wave_of(&self, request_id: RequestId) -> Option<usize> {
        let Owner::Wave(wave) = self.context.ids.owner(request_id)? else { return None };
        Some(wave as usize)
    }

    #[inline]
    fn wave_named(&self, request_id: RequestId) -> Option<usize> {
        self.wave_of(request_id).filter(|_| self.context.ids.is_own(request_id))
    }

    /// The call of a wave's member, if that is still in its first pass.
    #[inline]
    fn member(&self, wave: usize, number: u16) -> Option<usize> {
        let wave = &self.waves.sent[wave];
        let &Seat::Call(index, _) = wave.seats.get(usize::from(number))? else { return None };
        let index = index as usize;
        // mutant: member_is_current
        let is_current = self.calls.get(index)?.current == Some(wave.request_id.of_member(number));
        is_current.then_some(index)
    }

    #[inline(never)]
    pub(super) fn member_named(&self, wave: usize, request_id: RequestId) -> Option<usize> {
        self.member(wave, request_id.member_of(self.waves.sent[wave].request_id)?)
    }

    /// Takes a leader's reply to a batch.
    pub(super) fn receive_batch(
        &mut self,
        shard: GroupId,
        reply: &BatchDone,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        let (Some(wave), now) = (self.wave_named(reply.request_id), clock.now()) else { return };
        let verdict = self.waves.sent[wave].judge(shard, reply.required_ack);
        // mutant: batch_ack
        if verdict != Verdict::Confirmed {
            let reply = ToCoordinatorRef::BatchDone(*reply);
            return self.set_aside((wave, shard), verdict, &reply, pressure, clock);
        }
        if reply.required_ack.is_none() {
            self.note_unused_follower(wave, shard, now);
        }
        let (at, sent) = (reply.request_id.issued_at, &self.waves.sent[wave]);
        let micros = micros_since(sent.sent_at, now);
        self.context.routes.note_majority(shard, now);
        self.context.note_pressure(pressure, now);
        if reply.members.len() >= PREFETCHED_MEMBERS {
            self.prefetch_members(wave, reply);
        }

        // Each of the shard's windows hears once of all its replies, and of the permits that they end.
        let mut replies = [Replies { count: 0, permits: 0, pressure, micros, was_locked: false };
            Class::ALL.len()];
        let mut outputs = reply.outputs;
        self.waves.enter(wave);
        for Member { number, steps, .. } in reply.members.iter() {
            let reading = (at, outputs.take_first(steps.into()));
            if let Some(class) = self.answer_seat((wave, number), shard, reading, now) {
                let replies = &mut replies[class as usize];
                (replies.count, replies.permits) = (replies.count + 1, replies.permits + 1);
            } else {
                self.give_outputs(
                    (wave, number),
                    shard,
                    reading,
                    reply.expired,
                    &mut replies,
                    clock,
                );
            }
        }
        self.waves.leave(wave, &mut self.context.ids);
        for (replies, class) in replies.into_iter().zip(Class::ALL) {
            if replies.count > 0 {
                self.admission.note_replies((class, shard), replies, &self.context.tuning, now);
            }
        }
    }

    /// The members have gone cold while they waited.
    #[inline(never)]
    fn prefetch_members(&self, wave: usize, reply: &BatchDone) {
        let seats = &self.waves.sent[wave].seats;
        let seats = reply.members.iter().filter_map(|member| seats.get(usize::from(member.number)));
        seats.clone().for_each(prefetch);
        for seat in seats {
            if let Seat::Call(index, _) = *seat {
                self.calls.get(index as usize).into_iter().for_each(prefetch);
            }
        }
    }

    /// Gives a member that has a call its part of a batch's reply.
    #[inline(never)]
    fn give_outputs(
        &mut self,
        (wave, number): (usize, u16),
        shard: GroupId,
        (at, outputs): (Timestamp, OutputsRef),
        expired: Option<UnixMillis>,
        replies: &mut [Replies; Class::ALL.len()],
        clock: &mut Clock,
    ) {
        let Some(index) = self.member(wave, number) else { return };
        let Call { task, admission, .. } = &mut self.calls[index];
        let Some(read) = task.read_mut() else { return };
        let Some(part) = read.awaited_part(shard) else { return };
        // mutant: batch_lifetimes
        read.accept(part, (at, at), Lifetimes { soonest: None, expired }, Some(outputs));
        let replies = &mut replies[admission.class as usize];
        replies.count += 1;
        replies.permits += u32::from(admission.take_permit(shard));
        if read.parts.missing() == 0 {
            self.conclude_read(index, clock);
        }
    }

    /// Every shard has answered a pass of this call's read.
    #[inline]
    fn conclude_read(&mut self, index: usize, clock: &mut Clock) {
        if let Task::Read(read) = &mut self.calls[index].task
            && let Some(answer) = read.conclude(&mut self.context)
        {
            return self.finish(index, answer, clock);
        }
        self.drive(index, None, clock);
    }

    /// Takes a leader's reply to one read, or to a check of a transaction's guards.
    #[inline(never)]
    pub(super) fn receive_reading(
        &mut self,
        shard: GroupId,
        reply: &ReadDone,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        let (wave, now) = (self.wave_of(reply.request_id), clock.now());
        match wave.map(|wave| (wave, self.waves.sent[wave].judge(shard, reply.required_ack))) {
            Some((_, Verdict::Confirmed)) => {}
            Some((wave, verdict)) => {
                let reply = ToCoordinatorRef::ReadDone(*reply);
                return self.set_aside((wave, shard), verdict, &reply, pressure, clock);
            }
            // Only a wave asks followers.
            None if reply.required_ack.is_some() => return,
            None => {}
        }
        if wave.is_some_and(|wave| self.answer_seat_alone(wave, shard, reply, pressure, clock)) {
            return;
        }
        self.unseat_named(reply.request_id);
        let Some(index) = self.note_reply(reply.request_id, shard, pressure, true, now) else {
            return;
        };
        let (task, context) = (&mut self.calls[index].task, &mut self.context);
        let Some(read) = task.read_mut() else {
            let (Task::Write(write), Some(outputs)) = (task, reply.outputs) else { return };
            let progress = write.receive_guard_check(shard, outputs, context, now);
            return self.follow(index, progress, clock);
        };
        let Some(part) = read.awaited_part(shard) else { return };
        if read.is_first_pass() {
            context.routes.note_majority(shard, now);
        }
        read.accept(part, (reply.at, reply.newest), reply.lifetimes, reply.outputs);
        clock.observe(reply.at.max(reply.newest));
        let is_declined = reply.required_ack.is_none() && !read.parts[part].is_sent_alone;
        if let Some(wave) = wave.filter(|_| is_declined) {
            self.note_unused_follower(wave, shard, now);
        }
        self.drive(index, None, clock);
    }

    /// A shard answers a read by itself if it has had to load a key. That needs no call either.
    fn answer_seat_alone(
        &mut self,
        wave: usize,
        shard: GroupId,
        reply: &ReadDone,
        pressure: Pressure,
        clock: &mut Clock,
    ) -> bool {
        let (Wave { request_id, sent_at, .. }, now) = (&self.waves.sent[wave], clock.now());
        // mutant: seat_takes_only_final_passes
        let outputs =
            reply.outputs.filter(|_| read::is_last_pass(reply.at, reply.newest, reply.lifetimes));
        let (Some(number), Some(outputs)) = (reply.request_id.member_of(*request_id), outputs)
        else {
            return false;
        };
        let micros = micros_since(*sent_at, now);
        self.waves.enter(wave);
        let class = self.answer_seat((wave, number), shard, (reply.at, outputs), now);
        if let Some(class) = class {
            clock.observe(reply.at);
            self.context.routes.note_majority(shard, now);
            self.context.note_pressure(pressure, now);
            let replies = Replies { count: 1, permits: 1, pressure, micros, was_locked: false };
            self.admission.note_replies((class, shard), replies, &self.context.tuning, now);
            if reply.required_ack.is_none() {
                self.note_unused_follower(wave, shard, now);
            }
        }
        self.waves.leave(wave, &mut self.context.ids);
        class.is_some()
    }

    /// A leader has made a round. If a follower was asked for that very purpose, it is of no use.
    #[inline]
    fn note_unused_follower(&mut self, wave: usize, shard: GroupId, now: Instant) {
        if let Some(follower) = self.waves.sent[wave].follower(shard) {
            coverage::reached("a leader does not rely on the follower that a read asked");
            self.context.routes.avoid_follower(shard, follower.node, now);
        }
    }

    /// Keeps a reply until its ack comes, or asks again if that is of no use.
    #[inline(never)]
    fn set_aside(
        &mut self,
        (wave, shard): (usize, GroupId),
        verdict: Verdict,
        reply: &ToCoordinatorRef,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        if verdict == Verdict::Refuted {
            coverage::reached("a follower does not confirm a read's leader");
            return self.ask_again(wave, shard, &self.members_in(wave, reply), clock);
        }
        let (wave, now) = (&mut self.waves.sent[wave], clock.now());
        let until = Some(now + MIN_ACK_TIMEOUT.max(now - wave.sent_at));
        wave.held.push(HeldReply { shard, pressure, reply: Held::of(reply), until });
    }

    /// The numbers of the members that a reply is for.
    #[cold]
    fn members_in(&self, wave: usize, reply: &ToCoordinatorRef) -> Vec<u16> {
        match reply {
            ToCoordinatorRef::BatchDone(it) => it.members.iter().map(|it| it.number).collect(),
            ToCoordinatorRef::ReadDone(it) => {
                Vec::from_iter(it.request_id.member_of(self.waves.sent[wave].request_id))
            }
            _ => Vec::new(),
        }
    }

    /// Sends these members' parts again, each by itself, unless that has been done.
    #[cold]
    fn ask_again(&mut self, wave: usize, shard: GroupId, members: &[u16], clock: &mut Clock) {
        if let Some(follower) = self.waves.sent[wave].follower(shard) {
            self.context.routes.avoid_follower(shard, follower.node, clock.now());
        }
        self.waves.enter(wave);
        for &number in members {
            self.unseat(wave, number);
            if let Some(index) = self.member(wave, number)
                && let Some(read) = self.calls[index].task.read_mut()
                && let Some(part) = read.awaited_part(shard)
                && !read.parts[part].is_sent_alone
            {
                read.parts[part].sent = None;
                self.drive(index, None, clock);
            }
        }
        self.waves.leave(wave, &mut self.context.ids);
    }

    /// Takes a follower's answer, and then the replies that were waiting for it.
    #[inline(never)]
    pub(super) fn receive_ack(&mut self, shard: GroupId, reply: &Ack, clock: &mut Clock) {
        let Some(index) = self.wave_named(reply.request_id) else { return };
        let wave = &mut self.waves.sent[index];
        let Some(follower) = wave.followers.iter_mut().find(|it| it.shard == shard) else { return };
        follower.answer = Some(reply.ack);
        self.waves.enter(index);
        while let held = &mut self.waves.sent[index].held
            && let Some(place) = held.iter().position(|it| it.shard == shard)
        {
            let HeldReply { pressure, reply, .. } = held.swap_remove(place);
            match reply.to_coordinator() {
                Some(ToCoordinatorRef::BatchDone(it)) => {
                    self.receive_batch(shard, &it, pressure, clock);
                }
                Some(ToCoordinatorRef::ReadDone(it)) => {
                    self.receive_reading(shard, &it, pressure, clock);
                }
                _ => unreachable!("only the replies to reads are held"),
            }
        }
        self.waves.leave(index, &mut self.context.ids);
    }

    /// Sends again the reads whose acks are late.
    pub(super) fn sweep_waves(&mut self, clock: &mut Clock) {
        CpuCost::EntryVisited.count_many(self.waves.sent.len());
        let mut late = Vec::new();
        for (index, wave) in &mut self.waves.sent {
            for (place, held) in wave.held.iter_mut().enumerate() {
                // mutant: late_ack_asks_again
                if held.until.take_if(|until| *until <= clock.now()).is_some() {
                    late.push((index, place));
                }
            }
        }
        late.iter().for_each(|&(wave, _)| self.waves.enter(wave));
        for (wave, place) in late {
            coverage::reached("a follower's ack is late");
            let HeldReply { shard, reply, .. } = &self.waves.sent[wave].held[place];
            let reply = reply.to_coordinator().expect("only the replies to reads are held");
            self.ask_again(wave, *shard, &self.members_in(wave, &reply), clock);
            self.waves.leave(wave, &mut self.context.ids);
        }
    }
}

/// Whether a read is small, and only returns strings, hashes and parts of them.
#[inline]
pub(super) fn is_batchable(steps: StepsRef) -> bool {
    !steps.has(Traits::NOT_SIMPLE_READ)
        && steps.len() <= MAX_BATCHED_STEPS
        && steps.as_bytes().len() <= SMALL_REQUEST
}

/// Makes a wave's batch for a shard, and asks one of its followers if any is worth asking. One on this
/// node answers at once.
#[inline(never)]
fn open_batch(
    shard: GroupId,
    wave: &mut Wave,
    batches: &mut Batches,
    context: &mut TaskContext,
    local_ack: LocalAck,
) -> usize {
    let (mut confirmation, now) = (Confirmation::ReadIndex, wave.sent_at);
    if let Some((node, is_local)) = context.routes.follower_to_ask(shard, &context.tuning, now) {
        if !is_local {
            let to = Address { node, endpoint: Endpoint::Group(shard) };
            ask_for_ack(to, wave.request_id, context);
        }
        wave.followers.push(Follower { shard, node, answer: is_local.then(|| local_ack(shard)) });
        confirmation = Confirmation::FollowerAsked(node);
    }
    batches.add(shard, context.routes.address(shard, now), confirmation)
}

#[inline(never)]
fn ask_for_ack(to: Address, request_id: RequestId, context: &mut TaskContext) {
    context.outgoing.push(to, &AckRequest { request_id });
}

#[inline(never)]
fn send_alone(to: Address, message: &records::Read, context: &mut TaskContext) {
    context.outgoing.push(to, message);
}
