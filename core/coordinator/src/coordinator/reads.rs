//! Sending a turn's reads as a [wave](crate::waves), and taking the replies to them.
//!
//! A wave is only how a first pass travels and is confirmed. Its members are calls, and reads that have
//! only a [seat](super::seats).

use smallvec::SmallVec;
use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Instant, NodeId, Pressure, TimeLeft, Timestamp, coverage,
    cpu_cost::CpuCost,
    protocol::{Confirmation, LeaderAck, ReadPass, RequestId},
    read_batch::Member,
    records::{self, Ack, AckRequest, BatchDone, List, Outgoing, ReadDone, ToCoordinatorRef},
    step::{Lifetimes, OutputsRef, StepsRef, Traits},
};

use super::{Call, CallId, Coordinator};
use crate::{
    admission::{Class, Replies, micros_since},
    context::TaskContext,
    deadline::Deadline,
    limits::{MAX_BATCHED_STEPS, MAX_WAVE_READS, MIN_ACK_TIMEOUT, SMALL_REQUEST},
    request_ids::Owner,
    routes::Routes,
    tasks::{Task, read},
    waves::{Batch, Batches, Follower, HeldReply, Seat, Verdict, Wave},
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
        let index =
            self.waves.open(request_id, &mut self.context.ids, self.context.routes.sent(now));
        let mut seats = std::mem::take(&mut self.waves.sent[index].seats);
        match self.waves.joining.len() {
            ..=MAX_WAVE_READS => std::mem::swap(&mut seats, &mut self.waves.joining),
            _ => seats.extend(self.waves.joining.drain(..MAX_WAVE_READS)),
        }
        let (mut members, time) = (0, self.context.tuning.deadline.as_nanos() as u64);
        for (seat, number) in seats.iter().zip(0..) {
            match seat {
                Seat::Read(read) => {
                    let (wave, routes) = (&mut self.waves.sent[index], &mut self.context.routes);
                    let time_left = TimeLeft::until(Instant(read.submitted.0 + time), now);
                    members += 1;
                    let Some(spread) = &read.spread else {
                        let batch =
                            batch_for(read.shard, wave, &mut self.batches, routes, local_ack);
                        batch.push(number, read.steps.view(), true, time_left);
                        continue;
                    };
                    for (step, &shard) in read.steps.iter().zip(spread.shards()) {
                        let batch = batch_for(shard, wave, &mut self.batches, routes, local_ack);
                        batch.push_step(number, step, time_left);
                    }
                }
                &Seat::Call(call, serial) => {
                    let call = (call as usize, serial);
                    members += usize::from(self.send_first_pass(call, (index, number), local_ack));
                }
                Seat::Empty => {}
            }
        }
        if !self.batches.questions.is_empty() {
            ask_for_acks(request_id, &mut self.batches.questions, &mut self.context.outgoing);
        }
        let outgoing = &mut self.context.outgoing;
        self.batches.drain(|batch| {
            if let Some(to) = batch.to.filter(|_| !batch.members.is_empty()) {
                let (members, steps) = (List::of(&batch.members), batch.steps());
                let confirmation = batch.confirmation;
                outgoing.push(to, &records::ReadBatch { request_id, confirmation, members, steps });
            }
        });
        self.waves.fill(index, seats, members);
        self.waves.leave(index, &mut self.context.ids);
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
        let Wave { request_id: wave_id, sent, .. } = self.waves.sent[wave];
        let request_id = wave_id.of_member(number);
        read.begin_in_wave(request_id);
        assert!(call.current.replace(request_id).is_none(), "a read has two passes in flight");
        let is_batched = self.batches_reads && is_batchable(read.parts.all_steps());
        let time_left = Deadline::after(call.submitted, &self.context.tuning).time_left(sent.at);
        let is_alone = read.parts.len() == 1;
        for part in 0..read.parts.len() {
            let shard = read.parts[part].shard;
            let (context, wave) = (&mut self.context, &mut self.waves.sent[wave]);
            let batch = batch_for(shard, wave, &mut self.batches, &mut context.routes, local_ack);
            let steps = read.parts.steps(&read.parts[part]);
            if is_batched {
                batch.push(number, steps, is_alone, time_left);
            } else if let Some(to) = batch.to {
                let pass = if is_alone { ReadPass::Alone } else { ReadPass::First };
                let (at, large, confirmation) = (wave_id.issued_at, false, batch.confirmation);
                let message =
                    records::Read { request_id, at, pass, large, confirmation, time_left, steps };
                send_alone(to, &message, context);
            }
            read.parts[part].sent = batch.to.map(|_| sent);
        }
        true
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
    #[inline(never)]
    pub(super) fn receive_batch(
        &mut self,
        shard: GroupId,
        done: &BatchDone,
        pressure: Pressure,
        clock: &mut Clock,
    ) {
        let (&BatchDone { outputs: mut rest, terms: ref reply }, now) = (done, clock.now());
        let Some(wave) = self.wave_named(reply.request_id) else { return };
        let sent = &self.waves.sent[wave];
        let verdict = sent.judge(shard, reply.required_ack);
        // mutant: batch_ack
        if verdict != Verdict::Confirmed {
            let reply = ToCoordinatorRef::BatchDone(*done);
            return self.set_aside((wave, shard), verdict, &reply, pressure, clock);
        }
        let micros = micros_since(sent.sent.at, now);
        if reply.required_ack.is_none() && !sent.followers.is_empty() {
            self.note_unused_follower(wave, shard, now);
        }
        self.context.routes.note_majority(shard, now);
        self.context.note_pressure(pressure, now);

        // mutant: batch_lifetimes
        let lifetimes = Lifetimes { soonest: None, expired: reply.expired };
        let one = Replies { count: 1, permits: 1, pressure, micros, was_locked: false };
        let mut cold = 0;
        self.waves.enter(wave);
        for Member { number, steps, .. } in reply.members.iter() {
            let reading = (reply.request_id.issued_at, lifetimes, rest.take_first(steps.into()));
            match self.give_to_seat((wave, number), shard, reading, now) {
                Some(Class::Cold) => cold += 1,
                class => self.give_to_other((wave, number), (class, shard), reading, one, clock),
            }
        }
        self.waves.leave(wave, &mut self.context.ids);
        if cold > 0 {
            let replies = Replies { count: cold, permits: cold, ..one };
            self.admission.note_replies((Class::Cold, shard), replies, &self.context.tuning, now);
        }
    }

    /// Gives a member that has a call its part of a batch's reply. If a seat of this class has taken
    /// that already, only its permit is left to give back.
    #[inline(never)]
    fn give_to_other(
        &mut self,
        (wave, number): (usize, u16),
        (class, shard): (Option<Class>, GroupId),
        (at, lifetimes, outputs): (Timestamp, Lifetimes, OutputsRef),
        reply: Replies,
        clock: &mut Clock,
    ) {
        let (tuning, now) = (&self.context.tuning, clock.now());
        if let Some(class) = class {
            return self.admission.note_replies((class, shard), reply, tuning, now);
        }
        let Some(index) = self.member(wave, number) else { return };
        let Call { task, admission, .. } = &mut self.calls[index];
        let Some(read) = task.read_mut() else { return };
        let Some(part) = read.awaited_part(shard) else { return };
        read.accept(part, (at, at), lifetimes, Some(outputs));
        let reply = Replies { permits: admission.take_permit(shard).into(), ..reply };
        self.admission.note_replies((admission.class, shard), reply, tuning, now);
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

    /// A shard answers a read by itself if it has had to load a key. That needs no call either, if the read
    /// has no other shard.
    fn answer_seat_alone(
        &mut self,
        wave: usize,
        shard: GroupId,
        reply: &ReadDone,
        pressure: Pressure,
        clock: &mut Clock,
    ) -> bool {
        let (Wave { request_id, sent, seats, .. }, now) = (&self.waves.sent[wave], clock.now());
        // mutant: seat_takes_only_final_passes
        let outputs =
            reply.outputs.filter(|_| read::is_last_pass(reply.at, reply.newest, reply.lifetimes));
        let (Some(number), Some(outputs)) = (reply.request_id.member_of(*request_id), outputs)
        else {
            return false;
        };
        let micros = micros_since(sent.at, now);
        // What the other shards have seen of expiry may call for a further pass.
        if matches!(seats.get(usize::from(number)), Some(Seat::Read(read)) if read.spread.is_some())
        {
            return false;
        }
        self.waves.enter(wave);
        let class =
            self.give_to_seat((wave, number), shard, (reply.at, reply.lifetimes, outputs), now);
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
        let (reply, now) = (self.waves.copy(reply), clock.now());
        let wave = &mut self.waves.sent[wave];
        let follower = wave.follower(shard).expect("its answer is pending").node;
        let patience = now.0.saturating_sub(wave.sent.at.0).max(MIN_ACK_TIMEOUT.as_nanos() as u64);
        let until = Some(Instant(now.0 + patience));
        wave.held.push(HeldReply { shard, follower, pressure, reply, until });
    }

    /// The numbers of the members that a reply is for.
    #[cold]
    fn members_in(&self, wave: usize, reply: &ToCoordinatorRef) -> Vec<u16> {
        match reply {
            ToCoordinatorRef::BatchDone(it) => {
                it.terms.members.iter().map(|it| it.number).collect()
            }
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

    /// Takes a node's answer to the question that named this shard first, and then the replies that were
    /// waiting for it.
    #[inline(never)]
    pub(super) fn receive_acks(&mut self, first: GroupId, reply: &Ack, clock: &mut Clock) {
        let Some(index) = self.wave_named(reply.request_id) else { return };
        let wave = &mut self.waves.sent[index];
        let Some(node) = wave.follower(first).map(|follower| follower.node) else { return };
        for follower in wave.followers.iter_mut().filter(|it| it.node == node) {
            // mutant: ack_names_its_shard
            let given = reply.acks.iter().find(|it| it.shard == follower.shard);
            follower.answer = Some(given.map(|it| it.ack));
        }
        if !wave.held.is_empty() {
            self.take_held_replies(index, node, clock);
        }
    }

    #[inline(never)]
    fn take_held_replies(&mut self, index: usize, node: NodeId, clock: &mut Clock) {
        self.waves.enter(index);
        while let wave = &mut self.waves.sent[index]
            && let Some(place) = wave.held.iter().position(|it| it.follower == node)
        {
            let HeldReply { shard, pressure, reply, .. } = wave.held.swap_remove(place);
            match reply.to_coordinator() {
                Some(ToCoordinatorRef::BatchDone(it)) => {
                    self.receive_batch(shard, &it, pressure, clock);
                }
                Some(ToCoordinatorRef::ReadDone(it)) => {
                    self.receive_reading(shard, &it, pressure, clock);
                }
                _ => unreachable!("only the replies to reads are held"),
            }
            self.waves.keep(reply);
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

/// Whether a read is small, and each of its steps only returns some of its key's contents.
#[inline]
pub(super) fn is_batchable(steps: StepsRef) -> bool {
    !steps.has(Traits::NOT_SIMPLE_READ)
        && steps.len() <= MAX_BATCHED_STEPS
        && steps.as_bytes().len() <= SMALL_REQUEST
}

/// The wave's batch for a shard. As that is made, one of the shard's followers is chosen, if any is worth
/// asking. One on this node answers at once.
#[inline(always)]
fn batch_for<'a>(
    shard: GroupId,
    wave: &mut Wave,
    batches: &'a mut Batches,
    routes: &mut Routes,
    local_ack: LocalAck,
) -> &'a mut Batch {
    let mut place = *routes.batch(shard);
    if !batches.has_at(place, shard) {
        let (mut confirmation, now) = (Confirmation::ReadIndex, wave.sent.at);
        if let Some((node, is_local)) = routes.follower_to_ask(shard, now) {
            if !is_local {
                batches.questions.push((node, shard));
            }
            wave.followers.push(Follower {
                shard,
                node,
                answer: is_local.then(|| local_ack(shard)),
            });
            confirmation = Confirmation::FollowerAsked(node);
        }
        place = batches.add(shard, routes.address(shard, now), confirmation);
        *routes.batch(shard) = place;
    }
    batches.get(place)
}

/// Asks each node once, for all of its shards. Any of its workers can answer for them all.
#[inline(never)]
fn ask_for_acks(
    request_id: RequestId,
    questions: &mut Vec<(NodeId, GroupId)>,
    outgoing: &mut Outgoing,
) {
    questions.sort_unstable();
    for question in questions.chunk_by(|a, b| a.0 == b.0) {
        let shards: SmallVec<[GroupId; 16]> = question.iter().map(|&(_, shard)| shard).collect();
        let to = Address { node: question[0].0, endpoint: Endpoint::Group(shards[0]) };
        outgoing.push(to, &AckRequest { request_id, shards: List::of(&shards) });
    }
    questions.clear();
}

#[inline(never)]
fn send_alone(to: Address, message: &records::Read, context: &mut TaskContext) {
    context.outgoing.push(to, message);
}
