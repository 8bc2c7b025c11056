//! The requests in flight. Each is a *call*, which is admitted, driven by replies and by time, and
//! answered. Only a simple read makes do with a [seat](seats).
//!
//! Every ticket gets exactly one answer, by its request's deadline. The coordinator routes replies
//! and runs the timers, and the call's [`Task`] knows the protocol.
//!
//! A call is *quiet* until its first message could be overdue, unless something unusual happens to it or a leader changes.
//! No timer can concern it then, so sweeps pass it over, and only its replies move it along.

mod admit;
mod arrival;
mod call;
mod copies;
mod permits;
mod races;
mod reads;
mod receive;
mod refusals;
mod seats;
mod submit;
mod sweep;
mod timing;
mod unopened;
mod verify;

use std::{sync::Arc, time::Duration};

use slab::Slab;
use tallyport_model::{
    Address, Blob, Clock, GroupId, HashMap, Instant, NodeId, Slot, SlotMap, Timestamp,
    cpu_cost::CpuCost,
    protocol::{Commit, RequestId, Status, ToCoordinator},
    quorum_recovery::{Doubt, RevivedIntent},
    records::Outgoing,
    request::{Answer, Outages, Outcome, Snapshots, Ticket},
};

use self::{
    call::{Call, CallId},
    refusals::SheddingLog,
    unopened::Unopened,
};
use crate::{
    Counters, Directory, Effect, LinkWait, Tuning,
    admission::Admission,
    context::TaskContext,
    deadline::Deadline,
    guard_check::Racers,
    progress::Progress,
    request_ids::Owner,
    tasks::{Task, write::SpareWrites},
    waves::{Batches, Waves},
};

/// Takes clients' requests to the shards. There is one for each worker.
pub struct Coordinator {
    context: TaskContext,
    calls: Slab<Call>,
    spare_writes: SpareWrites,
    waves: Waves,
    batches: Batches,
    batches_reads: bool,
    /// The call for each hash of an ID and a fingerprint, so that a resent request can join it.
    by_id: HashMap<u64, u32>,
    /// How many resent requests have joined calls.
    joined: usize,
    admission: Admission,
    unopened: Slab<Unopened>,
    links: LinkWait,
    racers: Racers,
    unused_room: Vec<admit::UnusedRoom>,
    /// The calls that the next sweep looks at. A call that is only queueing is not among them.
    to_poll: Vec<CallId>,
    /// The quiet calls, and some that have ended, and when a sweep must next look among them.
    quiet: Vec<CallId>,
    next_look: Instant,
    rests: sweep::Rests,
    /// The last sweep's list, which is kept for its memory.
    polled: Vec<CallId>,
    /// For each shard, the calls that are waiting to hear from its leader.
    awaiting_leader: Vec<Vec<CallId>>,
    /// The bytes in all the requests that are not small.
    bulk: usize,
    last_serial: u64,
    shedding: SheddingLog,
    /// A request that takes so many microseconds reports its time by stage.
    slow_micros: u32,
    next_sweep: Instant,
}

impl Coordinator {
    /// `incarnation` must be random, and differ between coordinators and between starts.
    pub fn new(incarnation: u64, tuning: Tuning) -> Coordinator {
        Coordinator {
            admission: Admission::new(&tuning),
            context: TaskContext::new(incarnation, tuning),
            calls: Slab::new(),
            spare_writes: SpareWrites::default(),
            waves: Waves::default(),
            batches: Batches::default(),
            batches_reads: false,
            by_id: HashMap::default(),
            joined: 0,
            unopened: Slab::new(),
            links: LinkWait::default(),
            quiet: Vec::new(),
            next_look: Instant(0),
            rests: sweep::Rests::default(),
            racers: Racers::default(),
            unused_room: Vec::new(),
            to_poll: Vec::new(),
            polled: Vec::new(),
            awaiting_leader: Vec::new(),
            bulk: 0,
            last_serial: 0,
            shedding: SheddingLog::default(),
            slow_micros: u32::MAX,
            next_sweep: Instant(0),
        }
    }

    /// Until this is called, every request is `Unavailable`.
    pub fn set_routes(&mut self, directory: Arc<dyn Directory>) {
        // mutant: split_unseats
        if directory.slots() != self.context.routes.slots {
            self.unseat_all();
        }
        let shards = directory.slots().shard_count();
        self.admission.set_shards(shards);
        self.awaiting_leader.resize(shards.into(), Vec::new());
        // The next sweep lets each call divide its request anew.
        if shards > self.context.routes.shards() {
            self.next_sweep = Instant(0);
        }
        self.context.routes.set_directory(directory);
    }

    /// Tells how much longer than usual a shard's reply should be awaited, because the whole cluster is late.
    pub fn set_grace(&mut self, grace: Duration) {
        self.context.routes.grace = grace;
        self.admission.set_grace(grace, &self.context.tuning);
    }

    /// Which shard owns which slots, by the latest routes.
    pub fn slots(&self) -> &SlotMap {
        &self.context.routes.slots
    }

    /// The requests with these tickets were let in under rights that may be gone. They ask no shard
    /// for anything more, and end as they would at their deadline. What they have sent may finish.
    pub fn revoke(&mut self, is_revoked: impl Fn(Ticket) -> bool) {
        // mutant: revoke_unseats
        self.unseat_all();
        self.revoke_unopened(&is_revoked);
        self.next_look = Instant(0);
        for (_, call) in self.calls.iter_mut().filter(|(_, call)| is_revoked(call.ticket)) {
            (call.is_revoked, call.quiet_until) = (true, Instant(0));
        }
    }

    /// A recovery is about to list this attempt as not applied. Returns whether nothing that this
    /// coordinator does or says from now on can make that untrue.
    pub fn give_up(&mut self, Doubt { attempt, will_be_asked }: Doubt) -> bool {
        self.call_for(attempt.into()).is_none()
            && self.context.recent_attempts.give_up(attempt, will_be_asked)
    }

    /// The commit of which this coordinator would tell a survivor's intent, if it ever would.
    /// There is no answer while the attempt is running.
    pub fn known_commit(&mut self, intent: RevivedIntent) -> Option<Option<Commit>> {
        let RevivedIntent { attempt, participant } = intent;
        if self.give_up(Doubt { attempt, will_be_asked: true }) {
            return Some(None);
        }
        match self.context.recent_attempts.status(attempt, participant)? {
            Status::Committed(commit) => Some(Some(commit)),
            _ => None,
        }
    }

    /// The process on `node` seems to have ended, so its shards' next leaders are sought at once.
    pub fn note_exit(&mut self, node: NodeId, now: Instant) {
        let TaskContext { routes, outgoing, .. } = &mut self.context;
        for shard in (0..routes.shards()).map(GroupId) {
            if routes.leader(shard) == Some(node) {
                routes.not_leading(shard, node, None, now, outgoing);
                self.next_sweep = now;
            }
        }
    }

    /// This node's replica of the shard has a new leader. If it has none, a write asks before it starts.
    pub fn note_local_leader(&mut self, shard: GroupId, leader: Option<NodeId>) {
        self.context.routes.note_local_leader(shard, leader);
    }

    /// Lets time pass: resends, gives up, and sheds the requests that have queued for too long.
    pub fn tick(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if now < self.next_sweep {
            return;
        }
        self.context.renew_pins(now);
        self.context.download.expire(now);
        self.context.mergers.expire(now);
        let TaskContext { routes, recent_attempts, tuning, outgoing, .. } = &mut self.context;
        self.next_sweep = now + tuning.sweep_interval;
        routes.sweep(now, tuning, outgoing);
        recent_attempts.trim(routes, tuning, now);
        let has_changed = routes.take_change();
        let patience = tuning.resend_timeout;
        // mutant: new_leader_unseats
        if has_changed {
            self.unseat_misdirected();
        }
        // mutant: late_seats_get_calls
        if let Some(latest) = now.0.checked_sub(patience.as_nanos() as u64) {
            self.unseat_sent_by(Instant(latest));
        }
        self.sweep_waves(clock);
        self.sweep_calls(has_changed, clock);
        self.start_admitted(clock);
        self.sweep_queue(clock);
        self.start_admitted(clock);
        self.check_racers_by_age(clock);
    }

    /// When [`Coordinator::tick`] is next needed.
    #[inline]
    pub fn deadline(&self) -> Option<Instant> {
        let busy =
            self.in_flight() > 0 || !self.context.routes.is_idle() || !self.is_admission_idle();
        let dues = self.context.pins.values().copied().chain(self.context.download.deadline());
        let first = || dues.chain(self.context.mergers.deadline()).min();
        busy.then_some(self.next_sweep).or_else(|| Some(first()?.max(self.next_sweep)))
    }

    /// Where to send one shard's message to another. Nowhere, while that one is sought in vain.
    ///
    /// A `routine` message causes no leader ping. In a large fleet nearly every one would, and if it is
    /// lost, the next copy is not routine.
    #[inline]
    pub fn route(&mut self, slot: Slot, routine: bool, clock: &Clock) -> Option<Address> {
        let TaskContext { routes, tuning, outgoing, .. } = &mut self.context;
        routes.directory.as_ref()?;
        let shard = routes.slots.owner(slot);
        if !routine {
            routes.reach(shard, clock.now(), outgoing);
        }
        if routes.leader(shard).is_none() && routes.silence(shard, clock.now()) >= tuning.ping_delay
        {
            return None;
        }
        if routine { routes.guess(shard) } else { routes.address(shard, clock.now()) }
    }

    /// The shard's leader, if it has been heard from lately. If not, it is pinged.
    pub fn leader(&mut self, shard: GroupId, now: Instant) -> Option<NodeId> {
        self.context.reach_recently_heard(shard, now).then(|| self.context.routes.leader(shard))?
    }

    /// The shard's leader, if it was heard from within `recently`. It asks nobody.
    pub fn recent_leader(
        &self,
        shard: GroupId,
        recently: Duration,
        now: Instant,
    ) -> Option<NodeId> {
        self.context.routes.heard_within(shard, recently, now)
    }

    /// For how long the shard has been wanted and has not answered.
    pub fn silence(&self, shard: GroupId, now: Instant) -> Duration {
        self.context.routes.silence(shard, now)
    }

    /// The messages that have yet to be sent. Any of them may be lost.
    #[inline]
    pub fn outgoing(&mut self) -> &mut Outgoing {
        &mut self.context.outgoing
    }

    /// Takes the answers and events that have been produced since the last call.
    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        let TaskContext { snapshots, effects, .. } = &mut self.context;
        effects.extend(snapshots.iter().map(|(ticket, snapshot)| Effect::Answer {
            ticket,
            answer: snapshot.to_answer(),
            committed_at: Timestamp(0),
        }));
        snapshots.clear();
        self.other_effects()
    }

    /// The same, but it leaves the [snapshots](Coordinator::snapshots) where they are.
    #[inline]
    pub fn other_effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.context.effects.drain(..)
    }

    /// The answers to most simple reads, which have no allocation. Whoever passes them on must clear them.
    #[inline]
    pub fn snapshots(&mut self) -> &mut Snapshots {
        &mut self.context.snapshots
    }

    /// The totals since the start.
    pub fn counters(&self) -> Counters {
        self.context.counters
    }

    /// How many requests have yet to be answered.
    #[inline]
    pub fn in_flight(&self) -> usize {
        self.calls.len() + self.waves.seated + self.unopened.len() + self.joined
    }

    /// Those that were sent again and share the call of an earlier copy, so that they hold no steps.
    pub fn joined_copies(&self) -> impl Iterator<Item = Ticket> {
        self.calls.iter().flat_map(|(_, call)| call.copies()).map(|&(ticket, _)| ticket)
    }

    /// The keys that shards have lately called hot, hottest first, with their requests a second.
    pub fn hot_keys(&self, now: Instant) -> Vec<(Blob, u32)> {
        self.context.hot_keys.hottest(now, self.context.tuning.hot_key_ttl)
    }

    /// The call whose current attempt or round has this ID. Replies to any other are stale.
    #[inline]
    fn call_for(&self, request_id: RequestId) -> Option<usize> {
        match self.context.ids.owner(request_id)? {
            // mutant: reply_names_incarnation
            Owner::Call(index) => self.context.ids.is_own(request_id).then_some(index as usize),
            Owner::Wave(wave) => self.member_named(wave as usize, request_id),
        }
    }

    /// Admits a call that is new or has left its queue, and runs its task until it must wait.
    #[inline]
    fn start(&mut self, index: usize, clock: &mut Clock) {
        let progress = self.admit(index, clock);
        self.calls[index].begin_quiet(&self.context.tuning, clock.now());
        self.proceed(index, progress, clock);
    }

    /// Runs a call to which something unusual has happened, which may be this reply.
    #[inline(never)]
    fn drive(&mut self, index: usize, reply: Option<(GroupId, ToCoordinator)>, clock: &mut Clock) {
        let (call, context) = (&mut self.calls[index], &mut self.context);
        let _activity = call.task.enter();
        call.quiet_until = Instant(0);
        let progress =
            reply.and_then(|(shard, reply)| call.task.receive(shard, reply, context, clock));
        self.follow(index, progress, clock);
    }

    /// A task has taken a reply, which may already have ended it. A false guard or a commit may also decide
    /// the fate of calls that are queued for the same key.
    #[inline]
    fn follow(&mut self, index: usize, progress: Option<Progress>, clock: &mut Clock) {
        self.check_racers(index, progress.as_ref(), clock);
        self.proceed(index, progress, clock);
    }

    /// Acts on a task's progress, and polls it for more, until it must wait or has an answer.
    #[inline(never)]
    fn proceed(&mut self, index: usize, mut progress: Option<Progress>, clock: &mut Clock) {
        loop {
            match progress.unwrap_or_else(|| self.poll(index, clock)) {
                Progress::Waiting => break,
                Progress::JoiningWave => break self.join_wave(index),
                Progress::Done(answer) => return self.finish(index, answer, clock),
                other => progress = self.change_course(index, other, clock),
            }
        }

        // The call is waiting, for a reply, a leader, a permit or a timer.
        self.keep_track_of(index);
        self.calls[index].note_stage(clock.now());
    }

    /// Acts on any other progress. Returns what follows, unless the task is to be polled.
    #[cold]
    fn change_course(
        &mut self,
        index: usize,
        progress: Progress,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let now = clock.now();
        // A task that is not going on with its attempt gives up its place in any queue.
        if !matches!(progress, Progress::AwaitingMajority(_)) {
            self.suspend_admission(index, now);
        }
        if !matches!(progress, Progress::AwaitingMajority(_) | Progress::Committed) {
            self.calls[index].quiet_until = Instant(0);
        }
        match progress {
            Progress::Finalizing(request) => self.calls[index].task = Task::finalize(*request),
            Progress::Committed => self.end_admission(index, true, now),
            Progress::Retrying => return self.admit_retry(index, clock),
            Progress::NeedsPermit(resource, weight) => {
                return self.admit_large(index, (resource, weight), clock);
            }
            Progress::AwaitingLeader(shard) if !self.may_wait_for_leader(index, shard, now) => {
                let error = self.error_for_giving_up_on(shard, now);
                return Some(self.calls[index].task.refuse(error, &self.context));
            }
            Progress::AwaitingLeader(shard) | Progress::AwaitingMajority(shard) => {
                self.await_leader(index, shard);
                return Some(Progress::Waiting);
            }
            Progress::Waiting | Progress::JoiningWave | Progress::Done(_) => return Some(progress),
        }
        None
    }

    #[inline]
    fn poll(&mut self, index: usize, clock: &mut Clock) -> Progress {
        CpuCost::CoordinatorPoll.count();
        let (call, context) = (&mut self.calls[index], &mut self.context);
        if call.admission.is_queued() {
            return Progress::Waiting;
        }
        let deadline = Deadline::after(call.submitted, &context.tuning);
        let deadline = if call.is_revoked { deadline.cut_short(clock.now()) } else { deadline };
        let has_permit = call.admission.has_large_permit();
        context.is_revoked = call.is_revoked;
        let progress = call.task.poll(deadline, has_permit, context, clock);
        context.is_revoked = false;
        // It would be granted the permit and polled again, without end.
        let asks_again = has_permit && matches!(progress, Progress::NeedsPermit(..));
        assert!(!asks_again, "a task asks for the permit that it has");
        progress
    }

    fn may_wait_for_leader(&self, index: usize, shard: GroupId, now: Instant) -> bool {
        let (tuning, age) = (&self.context.tuning, now - self.calls[index].submitted);
        // Even a shard that has long been silent gets one ping's chance to be back.
        let is_out = self.is_in_outage(shard, now) && age >= tuning.ping_timeout();
        // A receipt that may have been stored is seen through, since a transfer of leadership is no fault.
        let call = &self.calls[index];
        let is_in_doubt = matches!(&call.task, Task::FinalizeOutcome(task) if task.is_in_doubt());
        !Deadline::after(call.submitted, tuning).ends_task(is_in_doubt, now) && !is_out
    }

    fn is_in_outage(&self, shard: GroupId, now: Instant) -> bool {
        self.context.routes.silence(shard, now) >= self.context.tuning.outage_timeout()
    }

    fn outages(&self, now: Instant) -> Outages {
        let TaskContext { routes, tuning, .. } = &self.context;
        let shards = routes.shards();
        let silent = (0..shards)
            .map(GroupId)
            .filter(|&shard| routes.silence(shard, now) >= tuning.ping_delay);
        let (lost, suspected) = silent.partition(|&shard| self.is_in_outage(shard, now));
        Outages { slots: routes.slots.clone(), lost, suspected }
    }

    /// A shorter silence than an outage may be a long turn or an election, and shows no lost majority.
    fn error_for_giving_up_on(&self, shard: GroupId, now: Instant) -> Answer {
        let TaskContext { routes, tuning, .. } = &self.context;
        // A ping waits for turns of the leader, a follower and this worker, one after another.
        let factor = if routes.has_long_turns(shard, now) { 2 } else { 1 };
        let is_lost = routes.silence(shard, now) >= factor * tuning.outage_timeout();
        if is_lost { Answer::Unavailable } else { Answer::Overloaded }
    }

    fn await_leader(&mut self, index: usize, shard: GroupId) {
        let call = &mut self.calls[index];
        if call.awaits_leader.replace(shard) != Some(shard) {
            self.awaiting_leader[usize::from(shard.0)].push((index, call.serial));
            *self.context.routes.is_awaited(shard) = true;
        }
    }

    /// Makes sure that replies and sweeps will find a call that is waiting.
    #[inline]
    fn keep_track_of(&mut self, index: usize) {
        let call = &mut self.calls[index];
        if !call.admission.is_queued() && !call.is_to_poll {
            let (is_listed, list) = match call.quiet_until > self.next_look {
                true => (&mut call.is_listed_as_quiet, &mut self.quiet),
                false => (&mut call.is_to_poll, &mut self.to_poll),
            };
            if !std::mem::replace(is_listed, true) {
                list.push((index, call.serial));
            }
        }
        let current = call.task.current();
        if current != call.current {
            call.locked_on = None;
            let old = std::mem::replace(&mut call.current, current);
            old.into_iter().for_each(|old| self.release_id(old));
            current
                .into_iter()
                .for_each(|id| self.context.ids.claim(id, Owner::Call(index as u32)));
        }
    }

    #[inline]
    fn release_id(&mut self, request_id: RequestId) {
        let ids = &mut self.context.ids;
        match ids.owner(request_id) {
            Some(Owner::Wave(wave)) => self.waves.leave(wave as usize, ids),
            _ => ids.release(request_id),
        }
    }

    /// Answers a call and its copies, and removes every trace of it.
    #[inline(never)]
    fn finish(&mut self, index: usize, answer: Answer, clock: &mut Clock) {
        let (call, now) = (&mut self.calls[index], clock.now());
        if call.admission.is_unusual() {
            self.suspend_admission(index, now);
        }
        if self.calls[index].admission.has_permits() {
            let has_run = matches!(
                answer,
                Answer::Snapshot { .. } | Answer::Final(Outcome::Committed { .. })
            );
            self.end_admission(index, has_run, now);
        }
        self.report_on(index, now);
        let (call, context) = (&self.calls[index], &mut self.context);
        let (ticket, current, age) = (call.ticket, call.current, now - call.submitted);
        let committed_at = match &call.task {
            Task::Read(_) => {
                context.counters.read_latency.record(age);
                Timestamp(0)
            }
            _ => self.note_end_of_other(index, &answer, clock),
        };
        current.into_iter().for_each(|id| self.release_id(id));
        let call = &self.calls[index];
        match call.rare.is_some() || call.awaits_leader.is_some() {
            true => self.finish_unusual(index, answer, committed_at, clock),
            false => self.context.answer(ticket, answer, committed_at),
        }
        if let Task::Write(write) = self.calls.remove(index).task {
            self.spare_writes.keep(write);
        }
    }

    /// A call that is no read is about to be answered. Returns the time of its commit, or else zero.
    #[inline(never)]
    fn note_end_of_other(&mut self, index: usize, answer: &Answer, clock: &Clock) -> Timestamp {
        let (call, context, now) = (&self.calls[index], &mut self.context, clock.now());
        let (age, mut committed_at) = (now - call.submitted, clock.reading());
        match &call.task {
            Task::Read(_) | Task::KeyScan(_) => context.counters.read_latency.record(age),
            Task::FinalizeOutcome(_) => {
                context.counters.write_latency.record(age);
                // A receipt does not tell when its transaction committed.
                committed_at = Timestamp(0);
            }
            Task::Write(write) => {
                context.counters.write_latency.record(age);
                write.note_answer(context, now);
                committed_at = write.committed_at.unwrap_or(Timestamp(0));
            }
            Task::Broadcast(task) => task.note_end(answer, &mut context.download, now),
        }
        if let Some(hash) = call.listed_as {
            self.by_id.remove(&hash.get());
        }
        match answer {
            Answer::Final(Outcome::Committed { .. }) => committed_at,
            _ => Timestamp(0),
        }
    }

    #[cold]
    fn finish_unusual(
        &mut self,
        index: usize,
        mut answer: Answer,
        committed_at: Timestamp,
        clock: &mut Clock,
    ) {
        // mutant: copies_reread
        if matches!(answer, Answer::Final(_) | Answer::IdReused) {
            self.reread_for_copies(index, clock);
        }
        if let Some(shard) = self.calls[index].awaits_leader {
            // Its entry is left for the next answer to clear away, unless that is long in coming.
            let (waiting, calls) = (&mut self.awaiting_leader[usize::from(shard.0)], &self.calls);
            if waiting.len() > 2 * calls.len() + 64 {
                waiting.retain(|&(at, serial)| calls.get(at).is_some_and(|it| it.serial == serial));
            }
        }
        let call = &mut self.calls[index];
        let rare = call.rare.take().unwrap_or_default();
        self.bulk -= rare.bulk;
        self.joined -= rare.copies.len();
        for (ticket, _) in rare.copies {
            answer.share();
            self.context.effects.push(Effect::Joined(ticket));
            self.context.answer_copy(ticket, answer.clone(), committed_at);
        }
        match rare.is_reread {
            true => self.context.answer_copy(call.ticket, answer, committed_at),
            false => self.context.answer(call.ticket, answer, committed_at),
        }
    }
}
