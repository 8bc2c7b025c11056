//! A call's one path through [admission control](crate::admission): starting, waiting, being
//! refused, and giving its permits back.

use std::time::Duration;

use smallvec::SmallVec;
use tallyport_model::{
    Clock, GroupId, Instant, NodeId, Pressure, Slot, TOLERABLE_WAIT,
    consistency::Consistency,
    coverage,
    cpu_cost::CpuCost,
    event::Event,
    protocol::{Contention, RequestId},
    request::Answer,
    room::{GRANT_TTL, LockName, Room},
    verify,
};

use super::{Call, CallId, Coordinator};
use crate::{
    Counters, Effect,
    admission::{Admission, LimiterId, Limiters, Permit, QueuedRequest, Replies, Resource, Totals},
    context::TaskContext,
    progress::Progress,
    routes::Routes,
    tasks::Task,
    waves::Seat,
};

/// The size of the cluster changes the first windows by at most this factor.
const MAX_INITIAL_SCALE: f32 = 4.0;

type Permits = SmallVec<[Permit; 4]>;

/// What a call holds of admission control, or waits for.
#[derive(Default)]
pub(super) struct CallAdmission {
    permits: Permits,
    granted: Instant,
    /// The limiter in whose queue it is.
    queued: Option<LimiterId>,
    first_queued: Option<Instant>,
    queues_passed: u8,
    pub is_pipelined: bool,
    /// The room that it needs for large messages, in place of its shards' and its keys' permits.
    large: Option<Box<(Resource, usize)>>,
    /// Whether it named a hot key when it was admitted, and so uses the shards' windows for those.
    pub is_hot: bool,
    /// The pressure of the workers through which its latest reply came.
    pub workers: Pressure,
    /// Whether a key's leader has given this attempt room. It then waits in no other key's line.
    has_room: bool,
}

impl CallAdmission {
    #[inline]
    pub fn has_held_for(&self, time: Duration, now: Instant) -> bool {
        self.has_permits() && now >= self.granted + time
    }

    /// Gives it a permit that was counted at this time, before it had a call.
    pub fn adopt(&mut self, permit: Permit, granted: Instant) {
        self.permits.push(permit);
        self.granted = granted;
    }

    /// Takes away its permit from this limiter, if it has one.
    #[inline]
    pub fn take_permit(&mut self, limiter: LimiterId) -> Option<Permit> {
        let at = self.permits.iter().position(|permit| permit.limiter == limiter)?;
        Some(self.permits.swap_remove(at))
    }

    #[inline]
    pub fn has_permits(&self) -> bool {
        !self.permits.is_empty()
    }

    /// Whether it is in a queue or needs large room, both of which it must give up between attempts.
    #[inline]
    pub fn is_unusual(&self) -> bool {
        self.queued.is_some() || self.large.is_some()
    }

    #[inline]
    fn cost(&self) -> usize {
        self.large.as_ref().map_or(1, |large| large.1)
    }

    /// Its entry in a queue, for the call that has this index and this serial number.
    #[inline]
    fn entry(&self, (call, serial): CallId) -> QueuedRequest {
        let arrived = self.first_queued.expect("it has queued");
        QueuedRequest { arrived, serial, call, cost: self.cost(), is_pipelined: self.is_pipelined }
    }

    #[inline]
    pub fn is_queued(&self) -> bool {
        self.queued.is_some()
    }

    #[inline]
    pub fn has_large_permit(&self) -> bool {
        self.large.is_some() && !self.permits.is_empty()
    }
}

/// Room in a lock, given to a call that may not have reached that lock yet.
pub(super) struct UnusedRoom {
    line: LimiterId,
    shard: GroupId,
    call: CallId,
    given: Instant,
}

/// What the log has been told of the requests that were answered `OVERLOADED`.
#[derive(Default)]
pub(super) struct SheddingLog {
    /// The count of those answers at the last sweep.
    counted: u64,
    /// When the current episode began, when it last grew, and the count before it.
    episode: Option<(Instant, Instant, u64)>,
}

impl Coordinator {
    /// While its node is slow, a coordinator takes next to no locks for which many others wait.
    pub fn set_slow(&mut self, is_slow: bool) {
        self.admission.set_slow(is_slow);
    }

    /// How many requests are under way, and wait in no queue.
    #[inline]
    pub fn running(&self) -> usize {
        self.calls.len() + self.waves.seated - self.admission.queued()
    }

    /// Counts a request that was answered `OVERLOADED` without being submitted.
    pub fn count_refusal(&mut self) {
        self.context.counters.overloaded += 1;
    }

    /// Tells how many clients are connected, so that a closed loop is not taken for an overload.
    pub fn set_connections(&mut self, connections: usize) {
        self.admission.connections = connections;
    }

    /// Suits the windows with which traffic begins to a large cluster. Ordinary traffic is spread over
    /// its shards and has longer round trips, so its windows are multiplied by `cold`. Every coordinator's
    /// requests for a hot key meet on one shard, so their windows are divided by `hot`.
    pub fn scale_initial_windows(&mut self, cold: f32, hot: f32) {
        let [cold, hot] = [cold, hot].map(|scale| scale.min(MAX_INITIAL_SCALE));
        self.admission.scale_initial_windows(cold, hot, &self.context.tuning);
    }

    /// Whether [`Coordinator::refuses`] is worth asking.
    #[inline]
    pub fn is_shedding(&self) -> bool {
        self.admission.is_overloaded()
    }

    /// The part of its own worker's pressure that smaller windows could relieve. In a flood, a third of
    /// each turn goes on reading and refusing requests, however few are admitted. If that counted, the
    /// turns would hold less work for the same fixed cost.
    pub fn relievable(&self, pressure: Pressure) -> Pressure {
        if self.admission.is_flooded() { Pressure(pressure.0 - pressure.0 / 3) } else { pressure }
    }

    /// Whether a request for these keys is to be answered `OVERLOADED` by the caller, without being
    /// submitted. It is judged and counted as if it had been. This is for callers that do not wait
    /// for one reply before they send the next request. Making the others wait is what slows them down.
    ///
    /// If the worker `has_time` to read them all, the likely losers of a race are heard out.
    pub fn refuses(&mut self, keys: &[&[u8]], is_read: bool, has_time: bool, now: Instant) -> bool {
        let slots = &self.context.routes.slots;
        let keys = with_slots(keys);
        let shards = keys.iter().map(|&(slot, _)| slots.owner(slot));
        let keys = keys.iter().map(|&(slot, key)| (slot, move || key));
        let limiters = self.admission.limiters_for(shards, keys, is_read);
        // Its fields are not known yet.
        let is_in_line =
            |id: &_| self.admission.rationed_lock(*id).is_some_and(|it| it.field.is_none());
        let line = limiters.iter().copied().find(is_in_line);
        let is_refused =
            line.or_else(|| self.admission.bottleneck(&limiters, 1, 0)).is_some_and(|id| {
                self.admission.refuses_unheard(id, has_time, &self.context.tuning, now)
                    && self.refusal(id, now) == Answer::Overloaded
            });
        self.context.counters.overloaded += u64::from(is_refused);
        is_refused
    }

    /// As [`Coordinator::refuses`], for a request that was refused before. It gets only spare room.
    pub fn refuses_resent(&mut self, keys: &[&[u8]], is_read: bool, now: Instant) -> bool {
        // If all of its shards had to have some, reads of one key would take it all from the trades.
        let shard = keys.iter().take(1).map(|key| self.context.routes.slots.owner_of_key(key));
        let lazily = keys.iter().map(|&key| (Slot::of(key), move || key));
        let limiters = self.admission.limiters_for(shard, lazily, is_read);
        let busy = limiters.iter().find(|&&id| !self.admission.has_spare_room(id));
        let is_refused = busy.is_some_and(|&id| self.refusal(id, now) == Answer::Overloaded);
        self.context.counters.overloaded += u64::from(is_refused);
        is_refused || self.is_shedding() && self.refuses(keys, is_read, false, now)
    }

    /// Starts a call, queues it or refuses it. Returns its progress, unless it is to be polled.
    #[inline(never)]
    pub(super) fn admit(&mut self, index: usize, clock: &mut Clock) -> Option<Progress> {
        let Call { admission: call, task, .. } = &mut self.calls[index];
        let (limiters, cost): (Limiters, _) = match call.large.as_deref() {
            Some(&(resource, bytes)) => {
                (self.admission.find(resource).into_iter().collect(), bytes)
            }
            None => (task.limiters(&self.admission), 1),
        };
        call.is_hot = limiters.first().is_some_and(|&id| self.admission.resource(id).is_hot());
        if !self.admission.are_all_open(&limiters, cost)
            && let Some(id) = obstacle(&self.admission, &limiters, call, task)
        {
            return self.queue_or_shed(index, id, clock);
        }
        call.granted = clock.now();
        limiters.iter().for_each(|&id| call.permits.push(self.admission.acquire(id, cost)));
        None
    }

    #[inline(never)]
    fn queue_or_shed(
        &mut self,
        index: usize,
        id: LimiterId,
        clock: &mut Clock,
    ) -> Option<Progress> {
        let (now, tuning, bulk) = (clock.now(), &self.context.tuning, self.calls[index].bulk());
        let Call { admission: call, submitted, serial, .. } = &mut self.calls[index];
        // Those that queue for a lost shard must leave memory for the requests of other shards.
        let is_short_of_bytes =
            bulk > 0 && call.large.is_none() && self.bulk > tuning.max_request_bytes / 2;
        if !self.admission.has_room_in_queue(id, is_short_of_bytes, tuning) {
            return Some(self.shed(index, id, now));
        }
        if self.admission.queued() == 0 {
            coverage::reached("a request queues for admission");
        }
        // Time that it spent behind others on its connection says nothing about this queue.
        let arrived = *call.first_queued.get_or_insert(now);
        if arrived > *submitted + tuning.sweep_interval {
            self.queued_late.insert((*submitted, index));
        }
        self.admission.enqueue(id, call.entry((index, *serial)), now);
        call.queued = Some(id);
        if call.is_hot {
            self.add_racer(index, clock);
        }
        None
    }

    /// As [`Coordinator::admit`], for a call that has found that its messages are large.
    #[cold]
    pub(super) fn admit_large(
        &mut self,
        index: usize,
        room: (Resource, usize),
        clock: &mut Clock,
    ) -> Option<Progress> {
        self.release_permits(index, |_, _| true);
        let call = &mut self.calls[index].admission;
        (call.large, call.first_queued, call.queues_passed) = (Some(Box::new(room)), None, 0);
        // A reader waits for each page before it asks for the next, as an ordered pipeline does.
        call.is_pipelined |= matches!(room.0, Resource::BackgroundReads | Resource::BackupPages);
        self.admit(index, clock)
    }

    /// As [`Coordinator::admit`], for a call whose attempt has failed. It goes before those that are
    /// queued, unless its windows have shrunk far below what is in flight. Otherwise the calls that
    /// were admitted before a stall would all retry for as long as their retries kept the shard busy.
    #[cold]
    pub(super) fn admit_retry(&mut self, index: usize, clock: &mut Clock) -> Option<Progress> {
        self.release_permits(index, |_, _| true);
        let call = &mut self.calls[index].admission;
        (call.queues_passed, call.has_room) = (1, false);
        self.admit(index, clock)
    }

    /// Refuses a call for which this limiter has no room.
    #[cold]
    fn shed(&mut self, index: usize, id: LimiterId, now: Instant) -> Progress {
        coverage::reached("a request is shed");
        let error = self.refusal(id, now);
        self.calls[index].task.shed(error, &self.context)
    }

    /// The answer to a request for which this limiter has no room.
    fn refusal(&self, id: LimiterId, now: Instant) -> Answer {
        let routes = &self.context.routes;
        // A silent shard whose queue is full is taken to be lost, unless its leader is known to be busy.
        let is_down = |shard| {
            outage(routes, shard, self.context.tuning.leader_timeout, now).is_some()
                && !routes.has_long_turns(shard, now)
        };
        match self.admission.resource(id) {
            Resource::Shard { shard, .. } if is_down(shard) => Answer::Unavailable,
            Resource::Shard { shard, .. } => self.error_for_giving_up_on(shard, now),
            _ => Answer::Overloaded,
        }
    }

    /// Starts the queued calls for which there is now room.
    #[inline]
    pub(super) fn start_admitted(&mut self, clock: &mut Clock) {
        if self.admission.has_news()
            || !self.racers.may_be_won.is_empty()
            || !self.unused_room.is_empty()
        {
            self.serve_queues(clock);
        }
    }

    #[inline(never)]
    fn serve_queues(&mut self, clock: &mut Clock) {
        while let Some(index) = self.admission.next_admitted() {
            self.leave_queue(index);
            let passed = &mut self.calls[index].admission.queues_passed;
            *passed = passed.saturating_add(1);
            self.start(index, clock);
        }
        self.check_for_winners(clock);
        self.ask_for_room(clock.now());
    }

    /// A key's leader has said what may be sent for one of its locks.
    pub(super) fn use_room(
        &mut self,
        shard: GroupId,
        lock: LockName,
        room: Room,
        clock: &mut Clock,
    ) {
        let (tuning, now) = (&self.context.tuning, clock.now());
        let Some(id) = self.admission.note_key(&lock.key, false, tuning, now) else { return };
        // A key has one line at a time. The requests for another of its locks wait in the shard.
        if self.admission.rationed_lock(id).is_some_and(|it| *it != lock)
            && self.admission.next_in_queue(id).is_some()
        {
            return;
        }
        let Room::For { requests, is_overloaded } = room else {
            return self.admission.end_line(id);
        };
        let overloaded_until = is_overloaded.then_some(now + tuning.resend_timeout);
        self.admission.note_room(id, shard, lock, requests, overloaded_until);
        let mut last = None;
        for _ in 0..requests {
            let Some(index) = self.admission.next_in_queue(id).map(|it| it.call) else { break };
            self.leave_queue(index);
            let call = &mut self.calls[index].admission;
            (call.queues_passed, call.has_room) = (call.queues_passed.saturating_add(1), true);
            let progress = self.admit(index, clock);
            last = Some((index, self.calls[index].serial));
            self.proceed(index, progress, clock);
        }
        self.unused_room.extend(last.map(|call| UnusedRoom { line: id, shard, call, given: now }));
    }

    /// A demand tells a leader that its last room has been used. If that went while the request was still
    /// taking earlier locks, the leader would find its own idle, and give out more room than it can serve.
    fn ask_for_room(&mut self, now: Instant) {
        self.unused_room.retain(|&UnusedRoom { line, shard, call: (index, serial), given }| {
            let task = self.calls.get(index).filter(|it| it.serial == serial).map(|it| &it.task);
            let is_on_its_way = now - given < GRANT_TTL
                && matches!(task, Some(Task::Write(write)) if write.is_locking_before(shard));
            if !is_on_its_way {
                self.admission.ask_again(line);
            }
            is_on_its_way
        });
        let has_unused_room = |id| self.unused_room.iter().any(|it| it.line == id);
        self.admission.ask_for_room(has_unused_room, &mut self.context, now);
    }

    fn leave_queue(&mut self, index: usize) {
        let Call { admission: call, serial, submitted, .. } = &mut self.calls[index];
        if let Some(id) = call.queued.take() {
            let entry = call.entry((index, *serial));
            self.admission.withdraw(id, entry);
            if entry.arrived > *submitted + self.context.tuning.sweep_interval {
                self.queued_late.remove(&(*submitted, index));
            }
            if self.admission.resource(id).is_hot() {
                self.remove_racer(index);
            }
        }
    }

    /// A call that is not going on with its attempt needs no place in a queue, and no large room.
    #[cold]
    pub(super) fn suspend_admission(&mut self, index: usize, now: Instant) {
        self.leave_queue(index);
        let call = &mut self.calls[index].admission;
        if call.large.take().is_some()
            && let Some(permit) = call.permits.pop()
        {
            self.admission.complete_one(permit, now - call.granted, &self.context.tuning, now);
        }
    }

    /// A shard whose worker is under this pressure has done its part of a call, or has said that the call
    /// waits for a lock. Only the flood for a hot key keeps its place in a shard's window meanwhile.
    #[inline(never)]
    pub(super) fn note_reply(
        &mut self,
        request_id: RequestId,
        shard: GroupId,
        pressure: Pressure,
        is_done: bool,
        now: Instant,
    ) -> Option<usize> {
        self.context.note_pressure(pressure, now);
        let (index, tuning) = (self.call_for(request_id)?, &self.context.tuning);
        let Call { admission: call, locked_on, task, .. } = &mut self.calls[index];
        let was_locked = locked_on.take_if(|it| *it == shard).is_some();
        let id = self.admission.shard(shard, call.is_hot);
        call.workers = pressure;
        let at = call.permits.iter().position(|permit| permit.limiter == id);
        let latency = at.and(task.sent_to(shard)).map_or(Duration::ZERO, |sent| now - sent);
        let waited = if was_locked { Duration::ZERO } else { latency };
        let ended = at.filter(|_| is_done || !call.is_hot).map(|at| call.permits.swap_remove(at));
        let replies =
            Replies { count: 1, permits: ended.is_some().into(), pressure, latency, waited };
        self.admission.note_replies(id, &replies, tuning, now);
        Some(index)
    }

    /// A call is waiting for another transaction, which is no fault of its shards, so it leaves their
    /// windows. A crowd for a hot key that is moving does not, since it will all run in one turn.
    pub(super) fn note_waiting(
        &mut self,
        index: usize,
        contention: Option<&Contention>,
        now: Instant,
    ) {
        let is_crowd = contention.is_some_and(|it| !it.has_stalled_writer);
        self.release_permits(
            index,
            |_, it| matches!(it, Resource::Shard { is_hot, .. } if !is_hot || !is_crowd),
        );
        let (Call { admission: call, task, .. }, tuning) =
            (&mut self.calls[index], &self.context.tuning);
        let Some(Contention { key, waiting, has_stalled_writer }) = contention else {
            return;
        };
        let Some(id) = self.admission.note_key(key, task.is_read(), tuning, now) else { return };
        // mutant: stalled_writer_is_a_fault
        if *has_stalled_writer {
            coverage::reached("readers gather behind a stalled intent");
            self.admission.note_stalled_writer(id, now);
        }
        let crowd = self.admission.note_contention(id, *waiting, now);
        self.context.effects.extend(crowd.map(|it| Effect::Event(Event::hot_key(key, it))));
        if call.queued.is_none()
            && call.large.is_none()
            && call.permits.iter().all(|it| it.limiter != id)
        {
            call.permits.push(self.admission.acquire(id, 1));
        }
    }

    /// A shard has a new leader. That is the end of a fault if the shard had been silent or slow.
    /// Neither is enough alone, since a surge makes replies slow, and leaders also move for balance.
    pub(super) fn note_new_leader(&mut self, shard: GroupId, node: NodeId, now: Instant) {
        let latency = |is_hot| self.admission.usual_latency(self.admission.shard(shard, is_hot));
        let delay = self.context.routes.silence(shard, now).max(latency(false)).max(latency(true));
        if delay >= TOLERABLE_WAIT && self.context.routes.is_replacement(shard, node) {
            self.admission.note_fault(&self.context.tuning, now);
        }
    }

    /// A call that one shard is holding up must not use up the windows of its other shards and keys.
    pub(super) fn release_idle_permits(&mut self, index: usize, now: Instant) {
        let call = &self.calls[index].admission;
        let TaskContext { routes, tuning, .. } = &self.context;
        let is_silent = |shard| outage(routes, shard, tuning.ping_delay, now).is_some();
        let is_down = |permit: &Permit| match self.admission.resource(permit.limiter) {
            Resource::Shard { shard, .. } => is_silent(shard),
            _ => false,
        };
        let is_stalled = match &call.large {
            Some(_) => self.calls[index].task.shards().any(is_silent),
            None => call.permits.iter().any(is_down),
        };
        let usual = call.permits.iter().map(|it| self.admission.usual_latency(it.limiter)).max();
        let patience = match call.is_hot {
            true => 2 * tuning.ping_delay,
            false => {
                (usual.unwrap_or_default() * 4).clamp(tuning.sweep_interval, tuning.ping_delay)
            }
        };
        if !is_stalled && now - call.granted < patience {
            return;
        }
        let is_overdue = now - call.granted >= tuning.resend_timeout;
        let needs_room = self.calls[index].task.needs_room(is_silent);
        self.release_permits(index, |call, resource| match resource {
            Resource::Shard { shard, .. } => {
                call.locked_on == Some(shard)
                    || call.awaits_leader != Some(shard) && call.task.sent_to(shard).is_none()
            }
            Resource::Key { .. } | Resource::LargeWrites => is_stalled,
            // Its replies may still come, and must find room.
            Resource::LargeReads | Resource::BackupPages => false,
            // It may be waiting for a stalled intent, so it goes to the back of the queue.
            Resource::BackgroundReads => is_overdue && !needs_room,
        });
    }

    fn release_permits(&mut self, index: usize, is_chosen: impl Fn(&Call, Resource) -> bool) {
        let call = &mut self.calls[index];
        for at in (0..call.admission.permits.len()).rev() {
            if is_chosen(call, self.admission.resource(call.admission.permits[at].limiter)) {
                self.admission.release(call.admission.permits.swap_remove(at));
            }
        }
    }

    /// Gives back what a call still holds at its end. Its keys were in use until then.
    #[inline(never)]
    pub(super) fn end_admission(&mut self, index: usize, has_run: bool, now: Instant) {
        let (call, tuning) =
            (std::mem::take(&mut self.calls[index].admission), &self.context.tuning);
        for permit in call.permits {
            match self.admission.resource(permit.limiter) {
                Resource::Key { is_read: false, .. } => {
                    self.admission.end_write(permit, now - call.granted, tuning, now)
                }
                Resource::Key { is_read: true, .. } => {
                    if has_run {
                        self.admission.adjust(permit.limiter, 0.0, 1, tuning, now);
                    }
                    self.admission.complete_one(permit, now - call.granted, tuning, now);
                }
                _ => self.admission.release(permit),
            }
        }
    }

    /// Refuses the calls that have queued until their deadlines, and tells the log of all refusals.
    pub(super) fn sweep_queues(&mut self, clock: &mut Clock) {
        let (now, context) = (clock.now(), &self.context);
        let Counters { committed, aborted, snapshots, overloaded, .. } = context.counters;
        let served = committed + aborted + snapshots;
        let offered = served + overloaded + self.in_flight() as u64;
        self.admission.note_demand(Totals { offered, served }, now);
        let outage = |shard| outage(&context.routes, shard, context.tuning.ping_delay, now);
        for (id, index) in self.admission.sweep(&context.tuning, now, outage) {
            let progress = self.shed(index, id, now);
            self.proceed(index, Some(progress), clock);
        }
        while let Some(&(submitted, index)) = self.queued_late.first()
            && now - submitted >= self.context.tuning.deadline
        {
            let id = self.calls[index].admission.queued.expect("only queued calls are listed");
            let progress = self.shed(index, id, now);
            self.proceed(index, Some(progress), clock);
        }
        self.log_shedding(now);
    }

    /// This goes by the count of answers, so the log misses none, whatever their cause was.
    fn log_shedding(&mut self, now: Instant) {
        let (log, count) = (&mut self.shedding, self.context.counters.overloaded);
        let before = std::mem::replace(&mut log.counted, count);
        let event = match &mut log.episode {
            None if count > before => {
                log.episode = Some((now, now, before));
                let delay = self.admission.oldest().map_or(Duration::ZERO, |it| now - it);
                let shard = self.admission.shard_with_longest_queue();
                Event::SheddingBegan { queued: self.admission.queued(), delay, shard }
            }
            Some((_, last, _)) if count > before => return *last = now,
            &mut Some((began, last, first)) if now - last >= self.context.tuning.deadline / 2 => {
                log.episode = None;
                Event::SheddingEnded { refused: count - first, lasted: last - began }
            }
            _ => return,
        };
        self.context.effects.push(Effect::Event(event));
    }

    /// Whether admission control needs no sweep.
    pub(super) fn is_admission_idle(&self) -> bool {
        self.admission.is_idle()
            && self.shedding.episode.is_none()
            && self.shedding.counted == self.context.counters.overloaded
    }

    /// Checks that the calls, the limiters and the totals agree. It is too slow for a server.
    pub fn verify(&self) -> Consistency {
        let calls = || self.calls.iter().map(|(_, call)| call);
        CpuCost::EntryVisited.count_many(self.calls.len());
        let (mut bulk, mut joined) = (0, 0);
        for call in calls() {
            let CallAdmission { queued, permits, .. } = &call.admission;
            verify!(queued.is_none() || permits.is_empty(), "a queued call holds permits");
            verify!(queued.is_some() || call.is_to_poll, "nothing will end a call at its deadline");
            (bulk, joined) = (bulk + call.bulk(), joined + call.copies().len());
        }
        verify!((bulk, joined) == (self.bulk, self.joined), "the calls' totals are wrong");
        let is_queued = |&(_, index): &(Instant, usize)| self.calls[index].admission.is_queued();
        verify!(
            self.queued_late.iter().all(is_queued),
            "a call that has started is listed as queued"
        );
        let is_listed = |&(due, index): &(Instant, usize)| {
            self.calls.get(index).is_some_and(|it| {
                it.rare.as_ref().is_some_and(|it| it.check_due == Some(due))
                    && it.admission.is_queued()
            })
        };
        verify!(
            self.racers.checks_due.iter().all(is_listed),
            "a call that has left is to be checked"
        );
        let seated = || self.waves.seated_reads();
        verify!(seated().count() == self.waves.seated, "the count of seated reads is wrong");
        let unsent = self.waves.joining.iter().filter(|it| matches!(it, Seat::Read(_))).count();
        let in_flight =
            calls().filter(|it| it.current.is_some()).count() + self.waves.seated - unsent;
        let ids = self.context.ids.len() - self.waves.sent.len() + self.waves.users();
        verify!(ids == in_flight, "{ids} IDs lead to the {in_flight} requests that have one");
        let counted = seated().map(|read| self.admission.shard(read.shard, false));
        let permits = calls().flat_map(|call| &call.admission.permits);
        let entry = |(index, Call { admission: call, serial, .. }): (usize, &Call)| {
            Some((call.queued?, call.entry((index, *serial))))
        };
        self.admission.verify(permits, counted, self.calls.iter().filter_map(entry))
    }
}

fn with_slots<'a>(keys: &[&'a [u8]]) -> SmallVec<[(Slot, &'a [u8]); 8]> {
    keys.iter().map(|&key| (Slot::of(key), key)).collect()
}

/// For how long a shard has been pinged in vain, if it has no leader or one that has gone quiet.
fn outage(routes: &Routes, shard: GroupId, quiet: Duration, now: Instant) -> Option<Duration> {
    let silence = routes.silence(shard, now);
    (routes.leader(shard).is_none() || silence >= quiet).then_some(silence)
}

/// The limiter for which a call must wait, if there is any. A line comes before any window.
#[inline(never)]
fn obstacle(
    admission: &Admission,
    limiters: &[LimiterId],
    call: &CallAdmission,
    task: &Task,
) -> Option<LimiterId> {
    let is_in_line =
        |id: &&LimiterId| admission.rationed_lock(**id).is_some_and(|lock| needs_lock(task, lock));
    let line = (call.is_hot && !call.has_room).then(|| limiters.iter().find(is_in_line).copied());
    line.flatten().or_else(|| admission.bottleneck(limiters, call.cost(), call.queues_passed))
}

/// Whether a task that names this lock's key needs the lock, which it does not for other fields.
fn needs_lock(task: &Task, lock: &LockName) -> bool {
    let (Task::Write(write), Some(field)) = (task, &lock.field) else { return true };
    let mut steps = write.parts.all_steps().iter();
    steps.any(|step| *step.key() == *lock.key && step.field().is_none_or(|it| *it == **field))
}
