//! A call's one path through [admission control](crate::admission): starting, waiting, and giving its
//! permits back.

use tallyport_model::{
    Clock, GroupId, Instant, Pressure, coverage,
    event::Event,
    protocol::{Contention, RequestId},
    room::{GRANT_TTL, LockName, Room},
};

use super::{Call, CallId, Coordinator, permits::CallAdmission, refusals::outage};
use crate::{
    Effect,
    admission::{Admission, Class, GateId, Replies, Resource, Waiter, Who, micros_since},
    context::TaskContext,
    coordinator::arrival::Terms,
    limits::{MAX_INITIAL_SCALE, MAX_PERMIT_COST},
    progress::Progress,
    tasks::Task,
};

/// Room in a lock, given to a call that may not have reached that lock yet.
pub(super) struct UnusedRoom {
    line: GateId,
    shard: GroupId,
    call: CallId,
    given: Instant,
}

impl Coordinator {
    /// While its node is slow, a coordinator takes next to no locks for which many others wait.
    pub fn set_slow(&mut self, is_slow: bool) {
        self.admission.set_slow(is_slow);
    }

    /// How many requests are under way, and do not wait in the queue.
    #[inline]
    pub fn running(&self) -> usize {
        self.calls.len() + self.waves.seated + self.unopened.len() - self.admission.queued()
    }

    /// Tells how far behind the compaction of any disk is, so that jobs of low priority give way to it.
    #[inline]
    pub fn set_debt(&mut self, debt: tallyport_model::Debt) {
        self.admission.debt = debt;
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

    /// Starts a call, queues it or refuses it. Returns its progress, unless it is to be polled.
    #[inline]
    pub(super) fn admit(&mut self, index: usize, clock: &mut Clock) -> Option<Progress> {
        let (Call { admission: call, task, .. }, admission) =
            (&mut self.calls[index], &mut self.admission);
        debug_assert!(call.permits.is_empty());
        match call.large {
            Some((resource, _)) => call.permits.push(GateId::Room(resource)),
            None => {
                task.list_hot_keys(admission, &mut call.permits);
                call.is_hot = !call.permits.is_empty();
                call.class =
                    if call.is_hot && !call.terms.is_low { Class::Hot } else { call.terms.class() };
                task.list_shards(call.class, &mut call.permits);
            }
        }
        let is_plain = !call.is_hot && call.large.is_none() && !admission.is_holding_back();
        if !(is_plain && call.permits.iter().all(|&gate| admission.is_open(gate)))
            && let Some(gate) = obstacle(admission, call, task)
        {
            call.permits.clear();
            return self.queue_or_shed(index, gate, clock);
        }
        call.granted = clock.now();
        let cost = call.cost();
        call.permits.iter().for_each(|&gate| admission.acquire(gate, cost));
        None
    }

    #[inline(never)]
    fn queue_or_shed(&mut self, index: usize, gate: GateId, clock: &mut Clock) -> Option<Progress> {
        let (now, tuning, bulk) = (clock.now(), &self.context.tuning, self.calls[index].bulk());
        let &mut Call { admission: ref mut call, submitted, serial, .. } = &mut self.calls[index];
        // Those that queue for a lost shard must leave memory for the requests of other shards.
        let is_short_of_bytes =
            bulk > 0 && call.large.is_none() && self.bulk > tuning.max_request_bytes / 2;
        if !self.admission.has_room_in_lane(gate, is_short_of_bytes, tuning) {
            return Some(self.shed(index, gate, now));
        }
        // Time that it spent behind others on its connection says nothing about this queue.
        let (arrived, is_pipelined) = (call.terms.first_wait(now), call.terms.is_pipelined);
        let (who, cost) = (Who::Call(index as u32), call.cost());
        self.admission.enqueue(
            gate,
            Waiter { arrived, serial, submitted, who, cost, is_pipelined },
            now,
        );
        call.queued = Some(gate);
        if call.is_hot && call.large.is_none() {
            self.add_racer(index, clock);
        }
        None
    }

    /// As [`Coordinator::admit`], for a call that has found that its messages are large.
    #[cold]
    pub(super) fn admit_large(
        &mut self,
        index: usize,
        (resource, cost): (Resource, usize),
        clock: &mut Clock,
    ) -> Option<Progress> {
        self.release_permits(index, |_, _| true);
        let call = &mut self.calls[index].admission;
        call.large = Some((resource, cost.clamp(1, MAX_PERMIT_COST) as u32));
        // A reader waits for each page before it asks for the next, as an ordered pipeline does.
        let is_pipelined = call.terms.is_pipelined || resource.is_for_pages();
        call.terms = Terms { is_pipelined, is_low: call.terms.is_low, ..Terms::default() };
        (call.is_hot, call.class) = (false, call.terms.class());
        self.admit(index, clock)
    }

    /// As [`Coordinator::admit`], for a call whose attempt has failed. It goes before those that are
    /// queued, unless its windows have shrunk far below what is in flight. Otherwise the calls that
    /// were admitted before a stall would all retry for as long as their retries kept the shard busy.
    #[cold]
    pub(super) fn admit_retry(&mut self, index: usize, clock: &mut Clock) -> Option<Progress> {
        self.release_permits(index, |_, _| true);
        let call = &mut self.calls[index].admission;
        (call.terms.lanes_passed, call.has_room) = (1, false);
        self.admit(index, clock)
    }

    /// Starts the requests for which there is now room.
    #[inline]
    pub(super) fn start_admitted(&mut self, clock: &mut Clock) {
        if self.admission.has_news()
            || !self.racers.may_be_won.is_empty()
            || !self.unused_room.is_empty()
        {
            self.serve_queue(clock);
        }
    }

    #[inline(never)]
    fn serve_queue(&mut self, clock: &mut Clock) {
        while let Some(who) = self.admission.next_admitted(&self.context.tuning, clock.now()) {
            match who {
                Who::Unopened(index) => self.open(index as usize, clock),
                Who::Call(index) => {
                    self.leave_queue(index as usize);
                    self.calls[index as usize].admission.terms.pass_lane();
                    self.start(index as usize, clock);
                }
            }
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
        let Some(id) = self.admission.note_key(&lock.key, false, now) else { return };
        // A key has one line at a time. The requests for another of its locks wait in the shard.
        if self.admission.rationed_lock(id).is_some_and(|it| *it != lock)
            && self.admission.next_in_lane(id).is_some()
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
            let Some(&Waiter { who: Who::Call(index), .. }) = self.admission.next_in_lane(id)
            else {
                break;
            };
            let index = index as usize;
            self.leave_queue(index);
            let call = &mut self.calls[index].admission;
            call.terms.pass_lane();
            call.has_room = true;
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
        let Call { admission: call, serial, .. } = &mut self.calls[index];
        if let Some(gate) = call.queued.take() {
            self.admission.withdraw(gate, call.terms.first_waited, *serial);
            if call.is_hot {
                self.remove_racer(index);
            }
        }
    }

    /// A call that is not going on with its attempt needs no place in the queue, and no large room.
    #[cold]
    pub(super) fn suspend_admission(&mut self, index: usize, now: Instant) {
        self.leave_queue(index);
        let call = &mut self.calls[index].admission;
        if let Some((_, cost)) = call.large.take()
            && let Some(gate) = call.permits.pop()
        {
            let micros = micros_since(call.granted, now);
            self.admission.complete(gate, (1, cost), micros, &self.context.tuning, now);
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
        call.workers = pressure;
        let micros = task.sent_to(shard).map_or(0, |sent| micros_since(sent, now));
        let permits = ((is_done || !call.is_hot) && call.take_permit(shard)).into();
        // What has no permit here is large, or has waited for something else.
        let was_locked = was_locked || is_done && permits == 0;
        let replies = Replies { count: 1, permits, pressure, micros, was_locked };
        self.admission.note_replies((call.class, shard), replies, tuning, now);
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
        self.release_permits(index, |call, gate| match gate {
            GateId::Shard(..) => !call.admission.is_hot || !is_crowd,
            _ => gate == GateId::Worker,
        });
        let Call { admission: call, task, .. } = &mut self.calls[index];
        let Some(Contention { key, waiting, has_stalled_writer, .. }) = contention else {
            return;
        };
        let Some(gate) = self.admission.note_key(key, task.is_read(), now) else { return };
        // mutant: stalled_writer_is_a_fault
        if *has_stalled_writer {
            coverage::reached("readers gather behind a stalled intent");
            self.admission.note_stalled_writer(gate, now);
        }
        let crowd = self.admission.note_contention(gate, *waiting, now);
        self.context.effects.extend(crowd.map(|it| Effect::Event(Event::hot_key(key, it))));
        if !call.is_unusual() && !call.permits.contains(&gate) {
            self.admission.acquire(gate, 1);
            call.permits.push(gate);
        }
    }

    /// Counts a read that is about to be sent again against each shard that has probably dropped it.
    pub(super) fn note_dropped_read(&mut self, index: usize, now: Instant) {
        let Call { admission: call, task: Task::Read(read), locked_on, .. } = &self.calls[index]
        else {
            return;
        };
        let TaskContext { routes, tuning, .. } = &self.context;
        for part in read.parts.iter().filter(|it| !it.has_outputs()) {
            let (shard, Some(sent)) = (part.shard, part.sent) else { continue };
            let has_other_cause = *locked_on == Some(shard)
                || routes.leader_changed_since(shard, sent)
                || routes.leader(shard).is_none()
                || routes.is_silent_for(shard, tuning.ping_delay, now);
            // mutant: dropped_read_narrows_window
            if routes.is_overdue(shard, sent, tuning.resend_timeout, now)
                && !has_other_cause
                && call.permits.contains(&GateId::Shard(call.class, shard))
            {
                self.admission.note_dropped(call.class, shard, now);
            }
        }
    }

    /// A call that one shard is holding up must not use up the windows of its other shards and keys.
    pub(super) fn release_idle_permits(&mut self, index: usize, now: Instant) {
        let call = &self.calls[index].admission;
        let TaskContext { routes, tuning, .. } = &self.context;
        let is_silent = |shard| outage(routes, shard, tuning.ping_delay, now).is_some();
        let is_stalled = match &call.large {
            Some(_) => self.calls[index].task.shards().any(is_silent),
            None => call.permits.iter().filter_map(|gate| gate.shard()).any(is_silent),
        };
        let usual = call.permits.iter().map(|&gate| self.admission.usual_latency(gate)).max();
        let patience = match call.is_hot {
            true => 2 * tuning.ping_delay,
            false => {
                (usual.unwrap_or_default() * 4).clamp(tuning.sweep_interval, tuning.ping_delay)
            }
        };
        let held = now - call.granted;
        if !is_stalled && held < patience {
            return;
        }
        let (is_overdue, is_long_overdue) =
            (held >= tuning.resend_timeout, held >= 2 * tuning.resend_timeout);
        let needs_room = self.calls[index].task.needs_room(is_silent);
        self.release_permits(index, |call, gate| match gate {
            GateId::Shard(_, shard) => {
                call.locked_on == Some(shard)
                    || call.awaits_leader != Some(shard) && call.task.sent_to(shard).is_none()
            }
            // mutant: worker_permit_is_a_lease
            GateId::Worker => is_long_overdue,
            GateId::Key { .. } | GateId::Room(Resource::LargeWrites) => is_stalled,
            // Its replies may still come, and must find room.
            GateId::Room(Resource::LargeReads | Resource::BackupPages) => false,
            // It may be waiting for a stalled intent, so it goes to the back of the queue.
            GateId::Room(Resource::BackgroundReads) => is_overdue && !needs_room,
        });
    }

    fn release_permits(&mut self, index: usize, is_chosen: impl Fn(&Call, GateId) -> bool) {
        let call = &mut self.calls[index];
        for at in (0..call.admission.permits.len()).rev() {
            if is_chosen(call, call.admission.permits[at]) {
                self.admission
                    .release(call.admission.permits.swap_remove(at), call.admission.cost());
            }
        }
    }

    /// Gives back what a call still holds at its end. Its keys were in use until then.
    #[inline(never)]
    pub(super) fn end_admission(&mut self, index: usize, has_run: bool, now: Instant) {
        let (call, tuning) = (&mut self.calls[index].admission, &self.context.tuning);
        let (micros, cost) = (micros_since(call.granted, now), call.cost());
        while let Some(gate) = call.permits.pop() {
            match gate {
                GateId::Key { .. } => {
                    self.admission.end_use_of_key(gate, (micros, has_run), tuning, now)
                }
                GateId::Worker => self.admission.complete(gate, (1, 1), micros, tuning, now),
                GateId::Shard(..) | GateId::Room(_) => self.admission.release(gate, cost),
            }
        }
    }
}

/// The gate at which a call must wait, if there is any. A line comes before any window.
#[inline(never)]
fn obstacle(admission: &Admission, call: &mut CallAdmission, task: &Task) -> Option<GateId> {
    let is_read_or_write = matches!(task, Task::Read(_) | Task::Write(_));
    if is_read_or_write && call.large.is_none() && admission.needs_worker_permit(call.class) {
        call.permits.push(GateId::Worker);
    }
    let is_in_line =
        |gate: &GateId| admission.rationed_lock(*gate).is_some_and(|lock| needs_lock(task, lock));
    let mut gates = call.permits.iter().copied();
    let line = (call.is_hot && !call.has_room).then(|| gates.find(is_in_line));
    line.flatten()
        .or_else(|| admission.bottleneck(&call.permits, call.cost(), call.terms.lanes_passed))
}

/// Whether a task that names this lock's key needs the lock, which it does not for other fields.
fn needs_lock(task: &Task, lock: &LockName) -> bool {
    let (Task::Write(write), Some(field)) = (task, &lock.field) else { return true };
    let mut steps = write.parts.all_steps().iter();
    steps.any(|step| *step.key() == *lock.key && step.field().is_none_or(|it| *it == **field))
}
