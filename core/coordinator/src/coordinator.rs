//! The requests in flight: how each is admitted, driven by replies and by time, and answered.

mod shedding;
mod timing;

use std::{sync::Arc, time::Duration};

use slab::Slab;
use smallvec::SmallVec;
use tallyport_model::{
    Address, Blob, Clock, GroupId, HashMap, Instant, NodeId, Place, Slot, probe,
    protocol::{Attempt, Contention, ToCoordinator},
    request::{Answer, Request, Ticket},
    stages::{Stage, StageTimer},
    work::Work,
};

use self::shedding::SheddingEpisode;
use crate::{
    Counters, Directory, Effect, Tuning,
    admission::{Admission, LimiterId, Permit, QueuePlace, Queued, Resource},
    deadline::Deadline,
    progress::Progress,
    task::Task,
    world::World,
    write,
};

/// Smaller requests are bounded well enough by their number, and are never refused for their size.
const SMALL_REQUEST: usize = 4 << 10;

/// Takes clients' requests to the shards. There is one for each worker.
pub struct Coordinator {
    world: World,
    calls: Slab<Call>,
    /// Which call each current attempt or round belongs to. Replies to any other are stale.
    current: HashMap<Attempt, usize>,
    /// The call for each ID and fingerprint, so that a resent request can join it.
    by_id: HashMap<(Blob, u64), usize>,
    /// How many resent requests have joined calls.
    joined: usize,
    admission: Admission,
    /// The calls that the next sweep polls. A call that is only queueing is not among them.
    to_poll: Vec<CallId>,
    /// For each shard, the calls that are waiting to hear from its leader.
    awaiting_leader: Vec<Vec<CallId>>,
    /// The bytes in all the requests that are not small.
    bulk: usize,
    last_serial: u64,
    shedding: Option<SheddingEpisode>,
    /// A call that takes this long reports its time by stage.
    slow_threshold: Option<Duration>,
    next_sweep: Instant,
}

/// A call's place, and its serial number, which tells it from a later call in the same place.
type CallId = (usize, u64);

struct Call {
    serial: u64,
    ticket: Ticket,
    /// Later copies of the request, which get the same answer.
    copies: Vec<Ticket>,
    id: Option<(Blob, u64)>,
    submitted: Instant,
    admitted: Instant,
    task: Task,
    current: Option<Attempt>,
    /// From its shards' and its contended keys' limiters.
    permits: SmallVec<[Permit; 4]>,
    /// From a limiter that its task asked for, such as the room for large replies.
    task_permit: Option<Permit>,
    queued: Option<(QueuePlace, QueuedFor)>,
    /// In how many queues it has waited for admission, once it has reached the front of each.
    queues_joined: u8,
    /// The shard in whose `awaiting_leader` it is listed.
    awaits_leader: Option<GroupId>,
    is_to_poll: bool,
    /// The shard that has said that its current attempt is waiting for a lock.
    locked_on: Option<GroupId>,
    timer: StageTimer,
    /// Its part of [`Coordinator::bulk`].
    bulk: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum QueuedFor {
    Admission,
    TaskPermit,
}

impl Coordinator {
    /// `incarnation` must be random, and differ between coordinators and between starts.
    pub fn new(incarnation: u64, tuning: Tuning) -> Coordinator {
        Coordinator {
            world: World::new(incarnation, tuning),
            calls: Slab::new(),
            current: HashMap::default(),
            by_id: HashMap::default(),
            joined: 0,
            admission: Admission::default(),
            to_poll: Vec::new(),
            awaiting_leader: Vec::new(),
            bulk: 0,
            last_serial: 0,
            shedding: None,
            slow_threshold: None,
            next_sweep: Instant(0),
        }
    }

    /// Until this is called, every request is `Unavailable`.
    pub fn set_routes(&mut self, directory: Arc<dyn Directory>) {
        self.admission.set_shards(directory.shards(), &self.world.tuning);
        self.awaiting_leader.resize(directory.shards().into(), Vec::new());
        self.world.routes.set_directory(directory);
    }

    /// Takes a request. Its ticket gets exactly one answer.
    pub fn submit(&mut self, ticket: Ticket, request: Request, clock: &mut Clock) {
        let (mut submitted, mut request) = (clock.now(), request);
        while let Request::Sequel { begun, request: inner } = request {
            (submitted, request) = (submitted.min(begun), *inner);
        }
        if let Request::Unpin(pin) = request {
            self.world.unpin(pin.name, clock.now());
            return self.world.answer(ticket, Answer::Reports(Vec::new()));
        }
        if self.world.routes.shards() == 0 {
            return self.world.answer(ticket, Answer::Unavailable);
        }
        if self.refuses_on_arrival(&request, submitted, clock.now()) {
            return self.world.answer(ticket, Answer::Overloaded);
        }
        let bulk = bulk_of(&request);
        if !self.has_memory_for(bulk) {
            return self.world.answer(ticket, Answer::Overloaded);
        }
        let id = match &request {
            Request::Write { label: Some(label), .. } => {
                Some((label.id.clone(), label.fingerprint))
            }
            _ => None,
        };
        if let Some(id) = &id {
            let place = *self.by_id.entry(id.clone()).or_insert(self.calls.vacant_key());
            if let Some(first) = self.calls.get_mut(place) {
                probe::reached("a resent request joins its first copy");
                self.joined += 1;
                return first.copies.push(ticket);
            }
        }
        self.bulk += bulk;
        self.last_serial += 1;
        let place = self.calls.insert(Call {
            serial: self.last_serial,
            ticket,
            copies: Vec::new(),
            id,
            submitted,
            admitted: clock.now(),
            task: Task::new(request, &self.world, clock.now()),
            current: None,
            permits: SmallVec::new(),
            task_permit: None,
            queued: None,
            queues_joined: 0,
            awaits_leader: None,
            is_to_poll: false,
            locked_on: None,
            timer: StageTimer::start(Stage::Admission, clock.now()),
            bulk,
        });
        self.admit(place, clock);
        self.start_admitted(clock);
    }

    /// The queues have a cap of their own, so that a full one shuts out nobody else.
    fn has_memory_for(&self, bulk: usize) -> bool {
        let tuning = &self.world.tuning;
        let too_large = bulk > 0 && self.bulk > 0 && self.bulk + bulk > tuning.max_request_bytes;
        !too_large && self.in_flight() - self.admission.queued() < tuning.max_requests
    }

    /// Starts a call, or queues it if one of its shards or keys has all the work that it should.
    fn admit(&mut self, place: usize, clock: &mut Clock) {
        let (call, now) = (&mut self.calls[place], clock.now());
        let limiters = call.task.limiters(&self.admission);
        // With no limit on its queues, a whole backlog could move to and fro between two of them.
        let full = match call.queues_joined {
            0 => self.admission.fullest(&limiters, 1, now),
            1 => self.admission.overdrawn(&limiters, now),
            _ => None,
        };
        call.queues_joined += 1;
        match full {
            None => {
                call.admitted = now;
                call.permits.extend(limiters.iter().map(|&it| self.admission.acquire(it, 1, now)));
            }
            Some(limiter) if self.enqueue(place, limiter, 1, QueuedFor::Admission) => {
                probe::reached("a request queues for admission");
                // Trying its guards would only add to the load of a shard that is already full.
                if self.admission.shard_of(limiter).is_some() {
                    return;
                }
            }
            Some(limiter) => return self.shed(place, limiter, clock),
        }
        self.drive(place, None, clock);
    }

    /// Returns whether there was room in the queue.
    fn enqueue(
        &mut self,
        place: usize,
        limiter: LimiterId,
        weight: usize,
        reason: QueuedFor,
    ) -> bool {
        let (call, tuning) = (&mut self.calls[place], &self.world.tuning);
        let request = Queued { call: place, weight, submitted: call.submitted };
        let queued = self.admission.enqueue(limiter, request, call.task.keys(), tuning);
        call.queued = queued.map(|queued| (queued, reason));
        queued.is_some()
    }

    /// Starts the queued calls for which there is now room.
    fn start_admitted(&mut self, clock: &mut Clock) {
        let now = clock.now();
        while let Some((limiter, request)) = self.admission.next_admitted(now) {
            let call = &mut self.calls[request.call];
            match call.queued.take().expect("it was in a queue") {
                (_, QueuedFor::Admission) => self.admit(request.call, clock),
                (_, QueuedFor::TaskPermit) => {
                    call.task_permit = Some(self.admission.acquire(limiter, request.weight, now));
                    self.drive(request.call, None, clock);
                }
            }
        }
    }

    /// Takes a message from a shard.
    pub fn receive(&mut self, from: Address, message: ToCoordinator, clock: &mut Clock) {
        let (World { routes, heat, tuning, effects, .. }, now) = (&mut self.world, clock.now());
        let Place::Group(shard) = from.place else { return };
        if shard.0 >= routes.shards() {
            return;
        }
        match message {
            ToCoordinator::Hot { key, heat: rate, rank } => {
                return heat.note(key, rate, rank, now, tuning.heat);
            }
            ToCoordinator::DiskFull => return routes.set_full(shard, now + tuning.fresh),
            ToCoordinator::NotLeading { leader } => {
                if routes.not_leading(shard, from.node, leader, now, effects) {
                    self.next_sweep = now;
                }
                return;
            }
            ToCoordinator::Leading => {
                if routes.leader(shard) != Some(from.node) {
                    self.next_sweep = now;
                }
                routes.heard(shard, from.node, true, now);
                routes.note_majority(shard, now);
            }
            ToCoordinator::Waiting { call, ref contended } => {
                self.note_waiting(call, shard, contended.clone(), now);
                self.deliver(call, shard, message, clock);
            }
            ToCoordinator::Wound { attempt } | ToCoordinator::NextInLine { attempt } => {
                self.deliver(attempt, shard, message, clock)
            }
            ToCoordinator::Prepared { attempt, .. }
            | ToCoordinator::Decided { attempt, .. }
            | ToCoordinator::Sealed { call: attempt, .. }
            | ToCoordinator::Report { call: attempt, .. }
            | ToCoordinator::Surveyed { call: attempt, .. }
            | ToCoordinator::Read { call: attempt, .. } => {
                routes.heard(shard, from.node, false, now);
                if let ToCoordinator::Prepared { .. } | ToCoordinator::Decided { .. } = message {
                    routes.note_majority(shard, now);
                }
                self.note_reply(attempt, shard, now);
                self.deliver(attempt, shard, message, clock);
            }
        }
        self.wake_calls_awaiting(shard, clock);
        self.start_admitted(clock);
    }

    fn deliver(
        &mut self,
        name: Attempt,
        shard: GroupId,
        message: ToCoordinator,
        clock: &mut Clock,
    ) {
        if let Some(&place) = self.current.get(&name) {
            self.drive(place, Some((shard, message)), clock);
        }
    }

    /// A shard has done its part of a call, so it has room for another.
    fn note_reply(&mut self, name: Attempt, shard: GroupId, now: Instant) {
        let Some(&place) = self.current.get(&name) else { return };
        let Call { permits, locked_on, .. } = &mut self.calls[place];
        locked_on.take_if(|it| *it == shard);
        if let Some(at) = permits.iter().position(|it| it.limiter == Admission::shard(shard)) {
            self.admission.complete(permits.swap_remove(at), now);
        }
    }

    /// A call is waiting for another transaction, which is no fault of its shards. From now on it
    /// counts against the key that it is waiting for instead, so that other keys are not affected.
    fn note_waiting(
        &mut self,
        name: Attempt,
        shard: GroupId,
        key: Option<Contention>,
        now: Instant,
    ) {
        self.note_reply(name, shard, now);
        let Some(&place) = self.current.get(&name) else { return };
        self.calls[place].locked_on = Some(shard);
        self.release_shard_permits(place, |_, _| true);
        let (call, Some(key)) = (&mut self.calls[place], key) else { return };
        let (limiter, event) = self.admission.note_contention(shard, key, call.task.is_read(), now);
        self.world.effects.extend(event.map(Effect::Event));
        if call.queued.is_none() && call.permits.iter().all(|it| it.limiter != limiter) {
            call.permits.push(self.admission.acquire(limiter, 1, now));
        }
    }

    fn release_shard_permits(&mut self, place: usize, chosen: impl Fn(&Task, GroupId) -> bool) {
        let (Call { permits, task, .. }, admission) = (&mut self.calls[place], &mut self.admission);
        for at in (0..permits.len()).rev() {
            if admission.shard_of(permits[at].limiter).is_some_and(|shard| chosen(task, shard)) {
                admission.release(permits.swap_remove(at));
            }
        }
    }

    fn wake_calls_awaiting(&mut self, shard: GroupId, clock: &mut Clock) {
        let waiting = &mut self.awaiting_leader[usize::from(shard.0)];
        if waiting.is_empty() || self.world.routes.silence(shard, clock.now()) > Duration::ZERO {
            return;
        }
        for (place, serial) in std::mem::take(waiting) {
            let call = self.calls.get_mut(place).filter(|call| call.serial == serial);
            if call.is_some_and(|call| call.awaits_leader.take_if(|it| *it == shard).is_some()) {
                self.drive(place, None, clock);
            }
        }
    }

    /// Lets time pass: resends, gives up, and sheds the requests that have queued for too long.
    pub fn tick(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if now < self.next_sweep {
            return;
        }
        self.world.renew_pins(now);
        let World { routes, tuning, effects, .. } = &mut self.world;
        self.next_sweep = now + tuning.sweep;
        routes.sweep(now, tuning, effects);

        let unused_permit_ttl = 2 * tuning.target_delay + tuning.sweep;
        for (place, serial) in std::mem::take(&mut self.to_poll) {
            let Some(call) = self.calls.get_mut(place).filter(|it| it.serial == serial) else {
                continue;
            };
            call.is_to_poll = false;
            // A call that one shard is holding up must not use up the windows of its others.
            if !call.permits.is_empty() && now - call.admitted >= unused_permit_ttl {
                let awaited = call.awaits_leader;
                self.release_shard_permits(place, |task, it| {
                    awaited != Some(it) && !task.awaits(it)
                });
            }
            self.drive(place, None, clock);
        }
        self.start_admitted(clock);
        self.shed_expired(clock);
        self.start_admitted(clock);
    }

    /// When [`Coordinator::tick`] is next needed.
    pub fn deadline(&self) -> Option<Instant> {
        let busy = self.in_flight() > 0
            || !self.world.routes.is_idle()
            || !self.admission.is_idle()
            || self.shedding.is_some();
        let renewal = || self.world.pins.values().min().map(|&due| due.max(self.next_sweep));
        busy.then_some(self.next_sweep).or_else(renewal)
    }

    /// Where to send one shard's message to another. Nowhere, while that one is sought in vain.
    ///
    /// A `routine` message causes no hail. In a large fleet nearly every one would, and if it is
    /// lost, the next copy is not routine.
    pub fn route(&mut self, slot: Slot, routine: bool, clock: &Clock) -> Option<Address> {
        let World { routes, tuning, effects, .. } = &mut self.world;
        routes.directory.as_ref()?;
        let shard = slot.shard(routes.shards());
        if !routine {
            routes.reach(shard, Duration::MAX, clock.now(), effects);
        }
        if routes.leader(shard).is_none() && routes.silence(shard, clock.now()) >= tuning.quiet {
            return None;
        }
        if routine { routes.guess(shard) } else { Some(routes.address(shard, clock.now())?.0) }
    }

    /// The shard's leader, if it has been heard from lately. If not, it is hailed.
    pub fn leader(&mut self, shard: GroupId, now: Instant) -> Option<NodeId> {
        self.world.reach_fresh(shard, now).then(|| self.world.routes.leader(shard))?
    }

    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.world.effects.drain(..)
    }

    pub fn counters(&self) -> Counters {
        self.world.counters
    }

    pub fn in_flight(&self) -> usize {
        self.calls.len() + self.joined
    }

    /// The keys that shards have lately called hot, hottest first, with their requests a second.
    pub fn hot_keys(&self, now: Instant) -> Vec<(Blob, u32)> {
        self.world.heat.hottest(now, self.world.tuning.heat)
    }

    /// Hands a call its reply, if there is one, and lets it do all that it can.
    fn drive(&mut self, place: usize, reply: Option<(GroupId, ToCoordinator)>, clock: &mut Clock) {
        let (task, world) = (&mut self.calls[place].task, &mut self.world);
        let _activity = task.enter();
        let progress = reply.and_then(|(shard, reply)| task.receive(shard, reply, world, clock));
        self.proceed(place, progress, clock);
    }

    /// Acts on a task's progress, and polls it for more, until it must wait or has an answer.
    fn proceed(&mut self, place: usize, mut progress: Option<Progress>, clock: &mut Clock) {
        loop {
            let next = progress.take().unwrap_or_else(|| self.poll(place, clock));
            // A call keeps its task's permit, or its place in a queue, only while it needs them.
            if !matches!(next, Progress::Waiting | Progress::Confirming(_)) {
                self.leave_task_limiter(place, clock.now());
            }
            match next {
                Progress::Done(answer) => return self.finish(place, answer, clock.now()),
                Progress::Sealing(seal) => self.calls[place].task = Task::Seal(*seal),
                Progress::Waiting => break,
                Progress::Confirming(shard) => break self.await_leader(place, shard),
                Progress::NeedsPermit(resource, weight) => {
                    progress = self.ask_for_permit(place, resource, weight, clock.now());
                }
                Progress::Held(shard) if self.may_wait_for_leader(place, shard, clock.now()) => {
                    break self.await_leader(place, shard);
                }
                Progress::Held(shard) => {
                    let error = self.error_for_giving_up_on(shard, clock.now());
                    progress = Some(self.calls[place].task.refuse(error, &self.world));
                }
            }
        }
        self.keep_track_of(place);
        self.calls[place].note_stage(clock.now());
    }

    fn poll(&mut self, place: usize, clock: &mut Clock) -> Progress {
        Work::CoordinatorPoll.count();
        let (call, world) = (&mut self.calls[place], &mut self.world);
        if call.queued.is_some() {
            call.task.poll_while_queued(world, clock);
            return Progress::Waiting;
        }
        let deadline = Deadline::after(call.submitted, &world.tuning);
        let has_permit = call.task_permit.is_some();
        let progress = call.task.poll(deadline, has_permit, world, clock);
        // It would be granted the permit and polled again, without end.
        let asks_again = has_permit && matches!(progress, Progress::NeedsPermit(..));
        assert!(!asks_again, "a task asks for the permit that it has");
        progress
    }

    /// Gives a task the permit or a place in the queue for it. If neither, it has to give up.
    fn ask_for_permit(
        &mut self,
        place: usize,
        resource: Resource,
        weight: usize,
        now: Instant,
    ) -> Option<Progress> {
        let limiter = self.admission.fixed(resource, &self.world.tuning);
        if self.admission.fullest(&[limiter], weight, now).is_none() {
            self.calls[place].task_permit = Some(self.admission.acquire(limiter, weight, now));
            return None;
        }
        probe::reached("a call queues for a hot key or for room");
        self.release_shard_permits(place, |_, _| true);
        let is_refused =
            self.admission.refuses(limiter, std::iter::empty(), &self.world.tuning, now);
        let is_queued = !is_refused && self.enqueue(place, limiter, weight, QueuedFor::TaskPermit);
        (!is_queued).then(|| self.calls[place].task.shed(Answer::Overloaded, &self.world))
    }

    fn leave_task_limiter(&mut self, place: usize, now: Instant) {
        let call = &mut self.calls[place];
        if let Some((queued, _)) = call.queued.take() {
            self.admission.withdraw(queued, place);
        }
        if let Some(permit) = call.task_permit.take() {
            self.admission.release_with_pause(permit, now);
            // If it lost a race, so has everybody behind it, and their guards should be tried soon.
            self.next_sweep = self.next_sweep.min(now + self.world.tuning.sweep / 4);
        }
    }

    fn may_wait_for_leader(&self, place: usize, shard: GroupId, now: Instant) -> bool {
        let (tuning, age) = (&self.world.tuning, now - self.calls[place].submitted);
        // Even a shard that has long been silent gets one ping's chance to be back.
        let is_hopeless =
            self.world.routes.silence(shard, now) >= tuning.deadline && age >= 3 * tuning.sweep;
        age < tuning.deadline && !is_hopeless
    }

    /// A shard that has only just been pinged is not to blame, since the call's time went elsewhere.
    fn error_for_giving_up_on(&self, shard: GroupId, now: Instant) -> Answer {
        if self.world.routes.silence(shard, now) < self.world.tuning.sweep {
            Answer::Overloaded
        } else {
            Answer::Unavailable
        }
    }

    fn await_leader(&mut self, place: usize, shard: GroupId) {
        let call = &mut self.calls[place];
        if call.awaits_leader.replace(shard) != Some(shard) {
            self.awaiting_leader[usize::from(shard.0)].push((place, call.serial));
        }
    }

    /// Sees that replies and sweeps will find a call that is waiting.
    fn keep_track_of(&mut self, place: usize) {
        let call = &mut self.calls[place];
        let current = call.task.current();
        if current != call.current {
            call.locked_on = None;
            if let Some(old) = std::mem::replace(&mut call.current, current) {
                self.current.remove(&old);
            }
            self.current.extend(current.map(|attempt| (attempt, place)));
        }
        let needs_polling = call.queued.is_none() || call.task.has_conditions();
        if needs_polling && !std::mem::replace(&mut call.is_to_poll, true) {
            self.to_poll.push((place, call.serial));
        }
    }

    fn finish(&mut self, place: usize, answer: Answer, now: Instant) {
        self.report_if_slow(place, now);
        let call = self.calls.remove(place);
        let was_served = matches!(answer, Answer::Final(_) | Answer::Snapshot { .. });
        for permit in call.permits {
            if was_served && self.admission.shard_of(permit.limiter).is_none() {
                self.admission.complete(permit, now);
            } else {
                self.admission.release(permit);
            }
        }
        if let Some(attempt) = call.current {
            self.current.remove(&attempt);
        }
        if let Some(id) = &call.id {
            self.by_id.remove(id);
        }
        if let Some(shard) = call.awaits_leader {
            // Its entry is left for the next answer to clear away, unless that is long in coming.
            let (waiting, calls) = (&mut self.awaiting_leader[usize::from(shard.0)], &self.calls);
            if waiting.len() > 2 * calls.len() + 64 {
                waiting.retain(|&(at, serial)| calls.get(at).is_some_and(|it| it.serial == serial));
            }
        }
        let (counters, age) = (&mut self.world.counters, now - call.submitted);
        match call.task {
            Task::Read(_) | Task::Survey(_) => counters.read_latency.record(age),
            Task::Write(_) | Task::Seal(_) => counters.write_latency.record(age),
            Task::Canvass(_) => {}
        }
        self.bulk -= call.bulk;
        self.joined -= call.copies.len();
        for ticket in call.copies {
            self.world.answer_copy(ticket, answer.clone());
        }
        self.world.answer(call.ticket, answer);
    }
}

fn bulk_of(request: &Request) -> usize {
    let bytes = match request {
        Request::Read(steps)
        | Request::MergedRead(steps)
        | Request::ReadPinned(_, steps)
        | Request::Write { steps, .. } => size_of_val(&steps[..]) + write::weigh(steps),
        _ => 0,
    };
    if bytes > SMALL_REQUEST { bytes } else { 0 }
}
