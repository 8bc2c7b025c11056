//! Simple reads, which go to their shards in [batches](tallyport_model::read_batch) and have no call.
//!
//! The reads of one turn are a *wave*. They share a timestamp and an ID, and each shard gets one
//! message for them all, which one follower's ack or one round confirms.
//!
//! This module knows only the case in which all goes well. A read to which anything else happens is
//! *promoted*: it becomes an ordinary call whose first pass is under way, and keeps its ID, its permits
//! and the outputs that it has. So waits, second passes, resends and deadlines are all the task's.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tallyport_model::{
    Clock, GroupId, Instant, Pressure, coverage,
    cpu_cost::CpuCost,
    prefetch,
    protocol::{Confirmation, LeaderAck, ReadResult, RequestId, ToCoordinator, ToShard},
    read_batch::{BatchResult, Member},
    request::{Answer, Request, Ticket},
    request_stage::{RequestStage, StageTimer},
    step::{Lifetimes, Output, Step, UnixMillis},
};

use super::{
    Call, Coordinator,
    admit::{CallAdmission, Permits, reply_pressure},
};
use crate::{
    Effect,
    admission::Permit,
    deadline::Deadline,
    routes::Sent,
    tasks::{
        Task,
        read::{Read, follower_checks::Asked},
    },
};

/// A read has a bit for each of its steps.
const MAX_STEPS: usize = u64::BITS as usize;
/// A wave leaves as soon as it has this many reads, which keeps its messages small.
const MAX_READS: usize = 256;
/// So many finished waves are kept for their memory.
const MAX_SPARE_WAVES: usize = 8;

#[derive(Default)]
pub(super) struct ReadBatches {
    is_enabled: bool,
    open: Wave,
    /// In the order of their IDs.
    sent: VecDeque<Wave>,
    spare: Vec<Wave>,
    /// The members and the steps of each batch of the wave that is being sent.
    messages: Vec<(GroupId, Vec<Member>, Vec<Step>)>,
    /// How many reads all the waves hold.
    len: usize,
}

#[derive(Default)]
struct Wave {
    request_id: RequestId,
    sent_at: Instant,
    /// By their numbers. One that has been answered or promoted leaves a gap.
    reads: Vec<Option<BatchedRead>>,
    /// The IDs of those that were promoted, and may still want its replies and acks.
    promoted: Vec<RequestId>,
    batches: Vec<Batch>,
    /// How many of its reads and batches are unfinished.
    unfinished: usize,
}

struct BatchedRead {
    ticket: Ticket,
    /// When it reached the node, when it reached the coordinator, and when it got its permits.
    submitted: Instant,
    queued: Instant,
    admitted: Instant,
    is_pipelined: bool,
    max_large_bytes: usize,
    steps: Vec<Step>,
    /// The shard of each step.
    shards: SmallVec<[GroupId; 8]>,
    /// A bit for each step that has no output yet.
    unanswered: u64,
    /// Empty until a shard has answered, and then one for each step.
    outputs: Vec<Output>,
    expired: Option<UnixMillis>,
    permits: Permits,
}

/// A wave's message to one shard.
struct Batch {
    shard: GroupId,
    sent: Option<Sent>,
    follower: Option<Asked>,
    /// The leader's reply, while it waits for the follower's.
    held: Option<Box<Reply>>,
    has_reply: bool,
}

pub(super) struct Reply {
    pub pressure: Pressure,
    pub result: BatchResult,
}

impl ReadBatches {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_idle(&self) -> bool {
        self.len == 0 && self.sent.is_empty()
    }

    pub fn permits(&self) -> impl Iterator<Item = &Permit> {
        let reads = self.sent.iter().chain([&self.open]).flat_map(|wave| &wave.reads);
        reads.flatten().flat_map(|read| &read.permits)
    }

    /// The wave to which this ID or one of its members' would belong.
    fn find(&self, request_id: RequestId) -> Option<usize> {
        self.sent.binary_search_by_key(&request_id.issued_at, |it| it.request_id.issued_at).ok()
    }

    /// The places of a wave and of its batch for this shard.
    pub fn find_batch(&self, request_id: RequestId, shard: GroupId) -> Option<(usize, usize)> {
        let wave = self.find(request_id).filter(|&it| self.sent[it].request_id == request_id)?;
        Some((wave, self.sent[wave].batches.iter().position(|batch| batch.shard == shard)?))
    }

    fn take(&mut self, wave: usize, number: u16) -> Option<BatchedRead> {
        let read = self.sent[wave].reads.get_mut(usize::from(number))?.take()?;
        self.finish(wave, number);
        Some(read)
    }

    /// Drops a read where it lies, since it is large to move.
    fn finish(&mut self, wave: usize, number: u16) {
        let wave = &mut self.sent[wave];
        wave.reads[usize::from(number)] = None;
        wave.unfinished -= 1;
        self.len -= 1;
    }

    fn remove_if_finished(&mut self, wave: usize) {
        let Wave { promoted, batches, unfinished, .. } = &self.sent[wave];
        let awaits_ack = |batch: &Batch| batch.follower.is_some_and(|it| it.answer.is_none());
        if *unfinished == 0
            && (promoted.is_empty() || !batches.iter().any(awaits_ack))
            && let Some(mut wave) = self.sent.remove(wave)
            && self.spare.len() < MAX_SPARE_WAVES
        {
            wave.reads.clear();
            wave.promoted.clear();
            wave.batches.clear();
            self.spare.push(wave);
        }
    }
}

impl BatchedRead {
    /// A bit for each of its steps on this shard.
    fn steps_on(&self, shard: GroupId) -> u64 {
        self.shards.iter().rfold(0, |bits, &it| bits << 1 | u64::from(it == shard))
    }

    fn timer(&self) -> StageTimer {
        let mut timer = StageTimer::start(RequestStage::Admission, self.queued);
        timer.enter(RequestStage::Read, self.admitted);
        timer
    }
}

/// A bit for each of these steps.
fn all_of(steps: &[Step]) -> u64 {
    u64::MAX >> (MAX_STEPS - steps.len())
}

fn distinct(shards: &[GroupId]) -> impl Iterator<Item = GroupId> {
    shards.iter().enumerate().filter(|(at, it)| !shards[..*at].contains(it)).map(|(_, it)| *it)
}

/// The places of the bits that are set, from the lowest.
fn places(bits: u64) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(bits), |bits| Some(bits & bits.wrapping_sub(1)));
    rests.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
}

impl Coordinator {
    /// Lets simple reads share messages. They then leave only at [`Coordinator::send_reads`].
    pub fn with_read_batches(mut self) -> Coordinator {
        self.read_batches.is_enabled = true;
        self
    }

    /// The shard of each step, if the read is simple, has time to be promoted and has healthy shards.
    fn shards_for_batch(
        &self,
        steps: &[Step],
        submitted: Instant,
        now: Instant,
    ) -> Option<SmallVec<[GroupId; 8]>> {
        let (routes, tuning) = (&self.context.routes, &self.context.tuning);
        if !(1..=MAX_STEPS).contains(&steps.len())
            || Deadline::after(submitted, tuning).has_passed(now + tuning.ping_delay)
        {
            return None;
        }
        let mut shards = SmallVec::new();
        for step in steps {
            let shard = routes.slots.owner_of_key(&step.key);
            if !step.is_simple_read() || routes.leader(shard).is_none() {
                return None;
            }
            shards.push(shard);
        }
        Some(shards)
    }

    /// Takes a small request if it is a simple read that need not queue, and otherwise gives it back.
    #[inline]
    pub(super) fn batch_new_read(
        &mut self,
        (ticket, mut request): (Ticket, Request),
        (submitted, is_pipelined): (Instant, bool),
        clock: &mut Clock,
    ) -> Option<Request> {
        let (now, tuning) = (clock.now(), &self.context.tuning);
        let (steps, max_large_bytes) = match &mut request {
            _ if !self.read_batches.is_enabled => return Some(request),
            Request::Read(steps) => (steps, tuning.max_reply_bytes),
            Request::MergedRead(steps) => (steps, tuning.large_bytes_limit),
            _ => return Some(request),
        };
        let steps = &mut steps.to_vec();
        let Some(shards) = self.shards_for_batch(steps, submitted, now) else {
            return Some(request);
        };
        let keys = steps.iter().map(|step| &*step.key);
        let limiters = self.admission.limiters_for(distinct(&shards), keys, true);
        if self.admission.resource(limiters[0]).is_hot()
            || self.admission.bottleneck(&limiters, 1, 0).is_some()
        {
            return Some(request);
        }
        let mut permits = Permits::new();
        limiters.iter().for_each(|&id| permits.push(self.admission.acquire(id, 1)));
        let read = BatchedRead {
            ticket,
            submitted,
            queued: now,
            admitted: now,
            is_pipelined,
            max_large_bytes,
            unanswered: all_of(steps),
            steps: std::mem::take(steps),
            shards,
            outputs: Vec::new(),
            expired: None,
            permits,
        };
        self.join_wave(read, clock);
        None
    }

    /// Takes a call that has just left its queue, if it is a simple read that has its permits.
    pub(super) fn batch_admitted_read(&mut self, index: usize, clock: &mut Clock) -> bool {
        let (call, now) = (&self.calls[index], clock.now());
        let Task::Read(task) = &call.task else { return false };
        let Some(queued) = call.admission.ordinary_wait_began() else { return false };
        if !self.read_batches.is_enabled || call.is_revoked || call.bulk > 0 {
            return false;
        }
        let Some(steps) = task.shard_batches.answered_steps() else { return false };
        let Some(shards) = self.shards_for_batch(&steps, call.submitted, now) else { return false };
        coverage::reached("a read that has queued joins a batch");
        let (max_large_bytes, call) = (task.max_large_bytes, &mut self.calls[index]);
        let read = BatchedRead {
            ticket: call.ticket,
            submitted: call.submitted,
            queued,
            admitted: now,
            is_pipelined: call.admission.is_pipelined,
            max_large_bytes,
            permits: call.admission.take_permits(),
            unanswered: all_of(&steps),
            steps,
            shards,
            outputs: Vec::new(),
            expired: None,
        };
        self.calls.remove(index);
        self.join_wave(read, clock);
        true
    }

    #[inline]
    fn join_wave(&mut self, read: BatchedRead, clock: &mut Clock) {
        CpuCost::CoordinatorPoll.count();
        let ReadBatches { open, len, .. } = &mut self.read_batches;
        open.reads.push(Some(read));
        open.unfinished += 1;
        *len += 1;
        if open.reads.len() == MAX_READS {
            self.send_reads(clock);
        }
    }

    /// Sends the simple reads that have been submitted since the last call.
    pub fn send_reads(&mut self, clock: &mut Clock) {
        let ReadBatches { open, sent, spare, messages, .. } = &mut self.read_batches;
        if open.reads.is_empty() {
            return;
        }
        let (context, now) = (&mut self.context, clock.now());
        let mut wave = std::mem::replace(open, spare.pop().unwrap_or_default());
        let request_id = context.new_request_id(clock);
        (wave.request_id, wave.sent_at) = (request_id, now);

        let room = 1 + 2 * wave.reads.len() / usize::from(context.routes.shards());
        for (read, number) in wave.reads.iter().zip(0..) {
            let read = read.as_ref().expect("an open wave has no gaps");
            let time_left = Deadline::after(read.submitted, &context.tuning).time_left(now);
            for shard in distinct(&read.shards) {
                let place = messages.iter().position(|it| it.0 == shard).unwrap_or_else(|| {
                    messages.push((shard, Vec::with_capacity(room), Vec::with_capacity(room)));
                    messages.len() - 1
                });
                let ((_, members, steps), own) = (&mut messages[place], read.steps_on(shard));
                places(own).for_each(|step| steps.push(read.steps[step].clone()));
                let is_alone = own == read.unanswered;
                members.push(Member { number, steps: own.count_ones() as u8, is_alone, time_left });
            }
        }
        if messages.iter().any(|(_, members, _)| members.len() > 1) {
            coverage::reached("reads share a batch");
        }
        for (shard, members, steps) in messages.drain(..) {
            let follower = Asked::ask(shard, request_id, context, now);
            let confirmation =
                follower.map_or(Confirmation::ReadIndex, |it| Confirmation::FollowerAsked(it.node));
            let message =
                ToShard::ReadBatch { request_id, confirmation, members, steps: steps.into() };
            let sent = context.send(shard, message, now);
            wave.batches.push(Batch { shard, sent, follower, held: None, has_reply: false });
        }
        wave.unfinished += wave.batches.len();
        sent.push_back(wave);
    }

    /// Takes a leader's reply to a batch.
    pub(super) fn receive_batch(
        &mut self,
        (request_id, shard): (RequestId, GroupId),
        reply: Reply,
        clock: &mut Clock,
    ) {
        let Some((wave, place)) = self.read_batches.find_batch(request_id, shard) else { return };
        let batch = &mut self.read_batches.sent[wave].batches[place];
        if std::mem::replace(&mut batch.has_reply, true) {
            return;
        }
        match (batch.follower, reply.result.required_ack) {
            (Some(Asked { answer: None, .. }), Some(_)) => return batch.held = Some(reply.into()),
            (Some(asked), None) => {
                self.context.routes.avoid_follower(shard, asked.node, clock.now())
            }
            _ => {}
        }
        self.use_reply(wave, place, reply, clock);
        self.read_batches.remove_if_finished(wave);
    }

    /// Takes a follower's answer for a batch, which also serves the members that have been promoted.
    pub(super) fn receive_batch_ack(
        &mut self,
        (wave, place): (usize, usize),
        ack: Option<LeaderAck>,
        clock: &mut Clock,
    ) {
        let Wave { promoted, batches, .. } = &mut self.read_batches.sent[wave];
        let shard = batches[place].shard;
        batches[place].follower.iter_mut().for_each(|asked| asked.answer = Some(ack));
        let held = batches[place].held.take();
        for request_id in promoted.clone() {
            if let Some(&index) = self.current.get(&request_id)
                && self.calls[index].task.receive_ack(shard, ack)
            {
                self.drive(index, None, clock);
            }
        }
        if let Some(reply) = held {
            self.use_reply(wave, place, *reply, clock);
            self.read_batches.remove_if_finished(wave);
        }
    }

    /// Gives each member its outputs. If the leader is not confirmed, they are left to their tasks.
    fn use_reply(&mut self, wave: usize, place: usize, reply: Reply, clock: &mut Clock) {
        let Reply { pressure, result } = reply;
        let BatchResult { members, outputs, expired, required_ack } = result;
        let Wave { request_id, sent_at, ref batches, ref mut unfinished, .. } =
            self.read_batches.sent[wave];
        let (Batch { shard, follower, .. }, now) = (&batches[place], clock.now());
        let (shard, at, latency) = (*shard, request_id.issued_at, now - sent_at);
        let is_confirmed =
            required_ack.is_none_or(|required| follower.is_some_and(|it| it.gave(required)));
        *unfinished -= 1;
        if is_confirmed {
            self.context.routes.note_majority(shard, now);
        }
        let limiter = self.admission.shard(shard, false);
        let load = reply_pressure(pressure, latency, &self.context.tuning);
        if pressure.ratio() > 1.0 {
            self.context.check_budget.pause(now);
        }

        // A read has gone cold while it waited, and its steps are looked at as they are dropped.
        let reads = &self.read_batches.sent[wave].reads;
        let answered = members.iter().filter_map(|member| reads.get(usize::from(member.number)));
        answered.clone().for_each(prefetch);
        answered.flatten().for_each(|read| prefetch(&*read.steps));

        let mut outputs = outputs.into_iter();
        for Member { number, steps, .. } in members {
            if outputs.len() < usize::from(steps) {
                break;
            }
            let outputs = outputs.by_ref().take(steps.into());
            let read = self.read_batches.sent[wave].reads.get_mut(usize::from(number));
            // mutant: batch_ack
            let Some(read) = read.and_then(Option::as_mut).filter(|_| is_confirmed) else {
                self.promote_member(wave, number);
                let (outputs, lifetimes) =
                    (Some(outputs.collect()), Lifetimes { soonest: None, expired });
                let result = Ok(ReadResult { at, newest: at, outputs, lifetimes, required_ack });
                let request_id = request_id.of_member(number);
                if let Some(index) = self.note_reply(request_id, shard, pressure, true, now) {
                    let reply = ToCoordinator::Read { request_id, result };
                    self.drive(index, Some((shard, reply)), clock);
                }
                continue;
            };
            let own = read.steps_on(shard) & read.unanswered;
            if own.count_ones() != u32::from(steps) {
                break;
            }
            read.outputs.resize_with(read.steps.len(), || Output::Nil);
            places(own)
                .zip(outputs)
                .for_each(|(step, output)| read.outputs[step] = output.to_output());
            (read.unanswered, read.expired) = (read.unanswered & !own, read.expired.max(expired));
            if let Some(held) = read.permits.iter().position(|it| it.limiter == limiter) {
                let tuning = &self.context.tuning;
                self.admission.adjust(limiter, load, tuning, now);
                self.admission.complete(read.permits.swap_remove(held), latency, tuning, now);
            }
            if read.unanswered == 0 {
                let (ticket, age) = (read.ticket, now - read.submitted);
                if self.slow_threshold.is_some_and(|threshold| age >= threshold) {
                    let stages = read.timer().times_until(now);
                    self.context.effects.push(Effect::Slow { ticket, stages });
                }
                // One that queued during a split holds permits of the shards that it had before.
                while let Some(permit) = read.permits.pop() {
                    self.admission.release(permit);
                }
                let outputs = std::mem::take(&mut read.outputs);
                self.context.counters.read_latency.record(age);
                self.context.answer(ticket, Answer::Snapshot { at, outputs: outputs.into() });
                self.read_batches.finish(wave, number);
            }
        }
    }

    /// A shard has spoken of this request. If it is a batched read, the shard took it as an ordinary one.
    pub(super) fn promote_if_batched(&mut self, request_id: RequestId) {
        if let Some(wave) = self.read_batches.find(request_id)
            && let Some(number) = request_id.member_of(self.read_batches.sent[wave].request_id)
        {
            self.promote_member(wave, number);
            self.read_batches.remove_if_finished(wave);
        }
    }

    /// Promotes the reads whose replies or acks are late, or whose shards have new leaders.
    pub(super) fn sweep_read_batches(&mut self, clock: &mut Clock) {
        let now = clock.now();
        CpuCost::EntryVisited.count_many(self.read_batches.sent.len());
        for wave in (0..self.read_batches.sent.len()).rev() {
            let (context, sent) = (&self.context, &self.read_batches.sent[wave]);
            let age = now - sent.sent_at;
            let is_lost = age >= context.tuning.ping_delay / 2
                || sent.batches.iter().any(|it| context.is_due(it.shard, it.sent, now));
            for place in 0..sent.batches.len() {
                if let Some(reply) = self.read_batches.sent[wave].batches[place].held.take() {
                    self.use_reply(wave, place, *reply, clock);
                }
            }
            if is_lost {
                self.promote_wave(wave);
            }
            // A batch gets no reply if it is lost, or if all of its members have left it.
            let Wave { reads, promoted, unfinished, .. } = &mut self.read_batches.sent[wave];
            while promoted.pop_if(|request_id| !self.current.contains_key(request_id)).is_some() {}
            if promoted.is_empty() && reads.iter().all(Option::is_none) {
                *unfinished = 0;
            }
            self.read_batches.remove_if_finished(wave);
        }
    }

    /// Gives every batched read a call, before something changes that only calls can follow.
    pub(super) fn promote_all_reads(&mut self) {
        for wave in (0..self.read_batches.sent.len()).rev() {
            self.promote_wave(wave);
            self.read_batches.remove_if_finished(wave);
        }
        for mut read in std::mem::take(&mut self.read_batches.open).reads.into_iter().flatten() {
            let task = self.task_for(&mut read);
            self.insert_promoted(read, task);
            self.read_batches.len -= 1;
            self.next_sweep = Instant(0);
        }
    }

    fn promote_wave(&mut self, wave: usize) {
        for number in 0..self.read_batches.sent[wave].reads.len() {
            self.promote_member(wave, number as u16);
        }
        self.read_batches.sent[wave].reads = Vec::new();
    }

    fn promote_member(&mut self, wave: usize, number: u16) {
        let Some(mut read) = self.read_batches.take(wave, number) else { return };
        coverage::reached("a batched read is promoted");
        let (mut task, wave) = (self.task_for(&mut read), &mut self.read_batches.sent[wave]);
        let request_id = wave.request_id.of_member(number);
        wave.promoted.push(request_id);
        // mutant: batch_lifetimes
        task.resume_first_pass(request_id, read.expired);
        for batch in &wave.batches {
            let own = read.steps_on(batch.shard);
            if own & read.unanswered != 0 {
                task.resume_waiting(batch.shard, batch.sent, batch.follower);
            } else if let Some(index) = task.shard_batches.find(batch.shard) {
                let take = |step| std::mem::replace(&mut read.outputs[step], Output::Nil);
                task.shard_batches.batches[index].outputs = Some(places(own).map(take).collect());
            }
        }
        self.insert_promoted(read, task);
    }

    fn task_for(&self, read: &mut BatchedRead) -> Read {
        Read::new(std::mem::take(&mut read.steps), &self.context.routes.slots, read.max_large_bytes)
    }

    fn insert_promoted(&mut self, read: BatchedRead, task: Read) {
        let call = self.new_call(read.ticket, read.submitted, Task::Read(task), read.queued);
        let timer = read.timer();
        let admission = CallAdmission::holding(read.permits, read.admitted, read.is_pipelined);
        let index = self.calls.insert(Call { timer, admission, ..call });
        self.keep_track_of(index);
    }
}
