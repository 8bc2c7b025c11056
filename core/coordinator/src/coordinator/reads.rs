//! Sending a turn's reads as a [wave](crate::waves), and taking the replies to them.
//!
//! A read has one call and one [`Read`](crate::tasks::read::Read) from its start to its end. Its wave is only
//! how its first pass travels and is confirmed. So waits, further passes, resends and deadlines need no
//! change of hands.

use std::time::Duration;

use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Instant, Pressure, coverage,
    cpu_cost::CpuCost,
    prefetch,
    protocol::{Confirmation, LeaderAck, ReadPass, RequestId},
    read_batch::Member,
    records::{self, Ack, AckRequest, BatchDone, Held, List, ReadDone, ToCoordinatorRef},
    step::{Lifetimes, Traits},
};

use super::{Call, Coordinator, admit::reply_pressure};
use crate::{
    context::TaskContext,
    deadline::Deadline,
    request_ids::Owner,
    tasks::Task,
    waves::{Follower, HeldReply, Verdict},
};

/// A read of more steps than this has messages of its own, which a worker may turn away.
const MAX_BATCHED_STEPS: usize = 64;
/// A wave has at most this many reads, which keeps its messages small.
const MAX_READS: usize = 256;
/// After the leader's reply, an ack is awaited for as long again as that took, and at least this.
const MIN_ACK_TIMEOUT: Duration = Duration::from_millis(10);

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
            self.waves.joining.push((index, call.serial));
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
        if !self.waves.joining.is_empty() {
            let mut joining = std::mem::take(&mut self.waves.joining);
            joining.chunks(MAX_READS).for_each(|it| self.send_wave(it, clock, &mut local_ack));
            joining.clear();
            self.waves.joining = joining;
        }
    }

    fn send_wave(
        &mut self,
        joining: &[(usize, u64)],
        clock: &mut Clock,
        local_ack: &mut dyn FnMut(GroupId) -> Option<LeaderAck>,
    ) {
        let Coordinator { context, calls, waves, batches, .. } = self;
        let (request_id, now) = (context.new_request_id(clock), clock.now());
        let wave = waves.open(request_id, &mut context.ids, now);
        for &(index, serial) in joining {
            let Some(call) = calls.get_mut(index).filter(|it| it.serial == serial) else {
                continue;
            };
            call.is_joining_wave = false;
            let Some(read) = call.task.read_mut().filter(|read| read.needs_wave()) else {
                continue;
            };
            // mutant: batch_revoked
            if call.is_revoked || read.parts.shards != context.routes.shards() {
                (call.quiet_until, self.next_sweep) = (Instant(0), Instant(0));
                continue;
            }
            let number = waves.sent[wave].members.len() as u16;
            waves.sent[wave].members.push(index as u32);
            waves.enter(wave);
            let member_id = request_id.of_member(number);
            read.begin_in_wave(member_id);
            assert!(call.current.replace(member_id).is_none(), "a read has two passes in flight");

            let steps = read.parts.all_steps();
            let is_batched = self.batches_reads
                && !steps.has(Traits::NOT_SIMPLE_READ)
                && steps.len() <= MAX_BATCHED_STEPS
                && call.rare.as_ref().is_none_or(|rare| rare.bulk == 0);
            let time_left = Deadline::after(call.submitted, &context.tuning).time_left(now);
            let is_alone = read.parts.len() == 1;
            for place in 0..read.parts.len() {
                let part = &read.parts[place];
                let (shard, steps) = (part.shard, read.parts.steps(part));
                let batch = batches.of(shard, || {
                    let follower = ask_follower(shard, request_id, local_ack, context, now);
                    let asked = follower.as_ref().map(|it| Confirmation::FollowerAsked(it.node));
                    waves.sent[wave].followers.extend(follower);
                    (context.routes.address(shard, now), asked.unwrap_or(Confirmation::ReadIndex))
                });
                if is_batched {
                    let count = steps.len() as u8;
                    batch.members.push(Member { number, steps: count, is_alone, time_left });
                    batch.steps.append(steps);
                } else if let Some((to, _)) = batch.route {
                    let message = records::Read {
                        request_id: member_id,
                        at: request_id.issued_at,
                        pass: if is_alone { ReadPass::Alone } else { ReadPass::First },
                        large: false,
                        confirmation: batch.confirmation,
                        time_left,
                        steps,
                    };
                    send_alone(to, &message, context);
                }
                read.parts[place].sent = batch.route.map(|(_, sent)| sent);
            }
        }
        batches.drain(|batch| {
            if let Some((to, _)) = batch.route.filter(|_| !batch.members.is_empty()) {
                let (members, steps) = (List::of(&batch.members), batch.steps.view());
                let confirmation = batch.confirmation;
                let message = records::ReadBatch { request_id, confirmation, members, steps };
                context.outgoing.push(to, &message);
            }
        });
        waves.leave(wave, &mut context.ids);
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
        let index = *wave.members.get(usize::from(number))? as usize;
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
        let latency = now - sent.sent_at;
        // mutant: batch_lifetimes
        let lifetimes = Lifetimes { soonest: None, expired: reply.expired };
        self.context.routes.note_majority(shard, now);
        self.context.note_pressure(pressure, now);

        // A call has gone cold while it waited.
        for member in reply.members.iter().skip(1) {
            let index = sent.members.get(usize::from(member.number));
            index.and_then(|&index| self.calls.get(index as usize)).into_iter().for_each(prefetch);
        }

        // Each of the shard's two windows hears once of all its replies, and of the permits that they end.
        let mut tallies = [(0, 0); 2];
        let mut outputs = reply.outputs;
        self.waves.enter(wave);
        for Member { number, steps, .. } in reply.members.iter() {
            let outputs = outputs.take_first(steps.into());
            let Some(index) = self.member(wave, number) else { continue };
            let Call { task, admission, .. } = &mut self.calls[index];
            let Some(read) = task.read_mut() else { continue };
            let Some(part) = read.awaited_part(shard) else { continue };
            read.accept(part, (at, at), lifetimes, Some(outputs));
            let (replies, permits) = &mut tallies[usize::from(admission.is_hot)];
            let limiter = self.admission.shard(shard, admission.is_hot);
            *replies += 1;
            *permits += u32::from(admission.take_permit(limiter).is_some());
            if read.parts.missing() == 0 {
                self.conclude_read(index, clock);
            }
        }
        self.waves.leave(wave, &mut self.context.ids);
        let tuning = &self.context.tuning;
        let load = reply_pressure(pressure, latency, tuning);
        for (is_hot, (replies, permits)) in [false, true].into_iter().zip(tallies) {
            if replies > 0 {
                let limiter = self.admission.shard(shard, is_hot);
                self.admission.adjust(limiter, load, replies, tuning, now);
                self.admission.complete(limiter, (permits, 1), latency, tuning, now);
            }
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

/// Asks one of the shard's followers, if any is worth asking. One on this node answers at once.
#[inline]
fn ask_follower(
    shard: GroupId,
    request_id: RequestId,
    local_ack: &mut dyn FnMut(GroupId) -> Option<LeaderAck>,
    context: &mut TaskContext,
    now: Instant,
) -> Option<Follower> {
    let (node, is_local) = context.routes.follower_to_ask(shard, &context.tuning, now)?;
    if !is_local {
        let to = Address { node, endpoint: Endpoint::Group(shard) };
        context.outgoing.push(to, &AckRequest { request_id });
    }
    Some(Follower { shard, node, answer: is_local.then(|| local_ack(shard)) })
}

#[inline(never)]
fn send_alone(to: Address, message: &records::Read, context: &mut TaskContext) {
    context.outgoing.push(to, message);
}
