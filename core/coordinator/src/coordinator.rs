//! The requests in flight, and the doors through which the world reaches them.

use std::{sync::Arc, time::Duration};

use slab::Slab;
use tallyport_model::{
    Address, Blob, Clock, GroupId, HashMap, Instant, NodeId, Place, Slot, probe,
    protocol::{Attempt, ToCoordinator},
    request::{Answer, Request, Ticket},
};

use crate::{
    Counters, Directory, Effect, Tuning,
    gate::{Gates, Pass},
    lobby::{Guest, Lobby},
    progress::Progress,
    routes::Routes,
    task::Task,
    world::World,
    write,
};

/// Smaller requests are bounded well enough by their number, and are never refused for their size.
const SMALL_REQUEST: usize = 4 << 10;

pub struct Coordinator {
    world: World,
    calls: Slab<Call>,
    /// Which call each current attempt or round belongs to. Replies to any other are stale.
    current: HashMap<Attempt, usize>,
    /// How many calls wait for a leader.
    held: usize,
    lobby: Lobby,
    gates: Gates,
    /// The bytes in all the requests that are not small.
    bulk: usize,
    next_sweep: Instant,
}

struct Call {
    ticket: Ticket,
    submitted: Instant,
    task: Task,
    current: Option<Attempt>,
    held: bool,
    pass: Option<Pass>,
    /// While it counts as at work: since when, and for how much.
    working: Option<(Instant, usize)>,
    /// Its part of [`Coordinator::bulk`].
    bulk: usize,
}

impl Coordinator {
    /// `incarnation` must be random, and differ between coordinators and between starts.
    pub fn new(incarnation: u64, tuning: Tuning) -> Coordinator {
        Coordinator {
            world: World::new(incarnation, tuning),
            calls: Slab::new(),
            current: HashMap::default(),
            held: 0,
            lobby: Lobby::default(),
            gates: Gates::default(),
            bulk: 0,
            next_sweep: Instant(0),
        }
    }

    /// Until this is called, every request is `Unavailable`.
    pub fn set_routes(&mut self, directory: Arc<dyn Directory>) {
        self.world.routes.set_directory(directory);
    }

    pub fn submit(&mut self, ticket: Ticket, request: Request, clock: &mut Clock) {
        if let Request::Unpin(pin) = request {
            self.world.unpin(pin.name, clock.now());
            return self.world.answer(ticket, Answer::Reports(Vec::new()));
        }
        let tuning = &self.world.tuning;
        if self.world.routes.shards() == 0 {
            return self.world.answer(ticket, Answer::Unavailable);
        }
        let bulk = bulk_of(&request);
        let too_large = bulk > 0 && self.bulk > 0 && self.bulk + bulk > tuning.max_request_bytes;
        if too_large || self.in_flight() >= tuning.max_requests {
            return self.world.answer(ticket, Answer::Overloaded);
        }
        self.bulk += bulk;
        let guest = Guest { ticket, request, bulk, arrived: clock.now() };
        match guest.request {
            // Its deadline is too near for it to wait.
            Request::Sequel { begun, .. } if guest.arrived - begun >= tuning.burst => {
                self.begin(guest, clock);
            }
            _ => self.lobby.waiting.push_back(guest),
        }
        self.let_in(clock);
    }

    /// Starts whatever there is now room for, at the gates and then from the lobby.
    fn let_in(&mut self, clock: &mut Clock) {
        loop {
            if let Some(place) = self.gates.next_admitted() {
                self.calls[place].pass.as_mut().expect("it stands in line").admitted = true;
                self.drive(place, None, clock);
            } else if let Some(guest) = self.lobby.admit(&self.world.tuning, clock.now()) {
                self.begin(guest, clock);
            } else {
                return;
            }
        }
    }

    fn begin(&mut self, guest: Guest, clock: &mut Clock) {
        let effort = guest.effort();
        let Guest { ticket, request, bulk, arrived: submitted } = guest;
        if let Request::Sequel { begun, request } = request {
            return self.begin(Guest { ticket, request: *request, bulk, arrived: begun }, clock);
        }
        let now = clock.now();
        let task = Task::new(request, &self.world, now);
        let (current, pass, working) = (None, None, Some((now, effort)));
        let call = Call { ticket, submitted, task, current, held: false, pass, working, bulk };
        let call = self.calls.insert(call);
        self.lobby.working += effort;
        self.drive(call, None, clock);
    }

    pub fn receive(&mut self, from: Address, message: ToCoordinator, clock: &mut Clock) {
        let (World { routes, heat, tuning, effects, .. }, now) = (&mut self.world, clock.now());
        let Place::Group(shard) = from.place else { return };
        if shard.0 >= routes.shards() {
            return;
        }
        let mut heard = |routes: &mut Routes, hail_answered| {
            let silence = routes.heard(shard, from.node, hail_answered, now);
            silence.inspect(|&it| self.lobby.throttle.note_answer(it >= tuning.quiet / 2));
        };
        match message {
            ToCoordinator::Hot { key, heat: rate } => heat.note(key, rate, now, tuning.heat),
            ToCoordinator::DiskFull => routes.set_full(shard, now + tuning.fresh),
            ToCoordinator::NotLeading { leader } => {
                if routes.not_leading(shard, from.node, leader, now, effects) {
                    self.next_sweep = now;
                }
            }
            ToCoordinator::Leading => {
                let is_news = routes.leader(shard) != Some(from.node);
                heard(routes, true);
                if is_news || self.held > 0 {
                    self.next_sweep = now;
                }
            }
            ToCoordinator::Prepared { attempt, .. }
            | ToCoordinator::Decided { attempt, .. }
            | ToCoordinator::Sealed { call: attempt, .. }
            | ToCoordinator::Report { call: attempt, .. }
            | ToCoordinator::Surveyed { call: attempt, .. }
            | ToCoordinator::Read { call: attempt, .. } => {
                heard(routes, false);
                if let Some(&call) = self.current.get(&attempt) {
                    self.drive(call, Some((shard, message)), clock);
                    self.let_in(clock);
                }
            }
        }
    }

    pub fn tick(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if now < self.next_sweep {
            return;
        }
        self.world.renew_pins(now);
        let World { routes, tuning, effects, .. } = &mut self.world;
        self.next_sweep = now + tuning.sweep;
        routes.sweep(now, tuning, effects);
        self.lobby.throttle.sweep(now);

        // Held calls go oldest first and only so many at once, so as not to swamp a new leader.
        let mut allowance = tuning.ramp;
        let stirs =
            |call: &Call| !call.is_in_line() || now - call.submitted >= tuning.gate_patience;
        let calls = self.calls.iter().filter(|(_, call)| stirs(call));
        let mut calls: Vec<_> = calls.map(|(at, call)| (call.held, call.submitted, at)).collect();
        if self.held > 0 {
            calls.sort_unstable();
        }
        for (held, submitted, call) in calls {
            if held && allowance == 0 && now - submitted < self.world.tuning.deadline {
                continue;
            }
            self.drive(call, None, clock);
            if held && self.calls.get(call).is_some_and(|call| !call.held) {
                allowance = allowance.saturating_sub(1);
            }
        }
        for guest in self.lobby.shed(&self.world.tuning, now) {
            probe::reached("a request is shed in the lobby");
            let counters = &mut self.world.counters;
            match guest.is_read() {
                true => counters.read_latency.record(now - guest.arrived),
                false => counters.write_latency.record(now - guest.arrived),
            }
            self.bulk -= guest.bulk;
            self.world.answer(guest.ticket, Answer::Overloaded);
        }
        self.let_in(clock);
    }

    /// When [`Coordinator::tick`] is next needed.
    pub fn deadline(&self) -> Option<Instant> {
        let busy = self.in_flight() > 0 || !self.world.routes.is_idle();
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
        self.calls.len() + self.lobby.waiting.len()
    }

    /// The keys that shards have lately called hot, hottest first, with their requests a second.
    pub fn hot_keys(&self, now: Instant) -> Vec<(Blob, u32)> {
        self.world.heat.hottest(now, self.world.tuning.heat)
    }

    /// Hands a call its reply, if there is one, and lets it do all that it can.
    fn drive(&mut self, place: usize, reply: Option<(GroupId, ToCoordinator)>, clock: &mut Clock) {
        let (call, world) = (&mut self.calls[place], &mut self.world);
        let (now, age) = (clock.now(), clock.now() - call.submitted);
        let mut progress =
            reply.and_then(|(shard, reply)| call.task.receive(shard, reply, world, clock));
        if call.is_in_line() {
            // Only a sweep comes here, when the call's patience is at an end.
            progress = Some(call.task.shed(world));
        }
        let answer = loop {
            let late = age >= world.tuning.deadline;
            let admitted = call.pass.as_ref().is_some_and(|pass| pass.admitted);
            let next =
                progress.take().unwrap_or_else(|| call.task.poll(late, admitted, world, clock));
            if !matches!(next, Progress::Held(_)) {
                self.held -= usize::from(std::mem::take(&mut call.held));
            }
            // A call keeps its place at a gate only while it is using what the gate guards.
            if let Some(pass) = call.pass.take_if(|_| !matches!(next, Progress::Waiting)) {
                self.gates.leave(place, pass, now);
            }
            match next {
                Progress::Done(answer) => break Some(answer),
                Progress::Sealing(seal) => call.task = Task::Seal(*seal),
                Progress::Waiting => break None,
                Progress::Gated(gate, weight) => {
                    if age < world.tuning.gate_patience {
                        call.pass = self.gates.join(place, (gate, weight), &world.tuning, now);
                    }
                    if call.is_in_line() {
                        probe::reached("a call waits at a gate");
                        break None;
                    } else if call.pass.is_none() {
                        probe::reached("a call is turned away at a gate");
                        progress = Some(call.task.shed(world));
                    }
                }
                Progress::Held(shard) => {
                    // Even a shard that has long been silent gets one hail's chance to be back.
                    let (tuning, silence) =
                        (&world.tuning, world.routes.silence(shard, clock.now()));
                    let hopeless = silence.max(age) >= tuning.leaderless && age >= 3 * tuning.sweep;
                    // A dead shard's queue must not cost a healthy one the time to be found.
                    let no_room = !call.held
                        && self.held >= tuning.max_held
                        && silence >= tuning.unanswered + tuning.quiet;
                    if late || hopeless || no_room {
                        progress = Some(call.task.refuse(world));
                        continue;
                    }
                    self.held += usize::from(!std::mem::replace(&mut call.held, true));
                    break None;
                }
            }
        };

        let current = call.task.current().filter(|_| answer.is_none());
        if current != call.current {
            call.current.inspect(|old| _ = self.current.remove(old));
            self.current.extend(current.map(|attempt| (attempt, place)));
            call.current = current;
        }
        let idle = answer.is_some() || call.held || call.is_in_line();
        let stopped = call.working.take_if(|(since, _)| idle || now - *since >= world.tuning.spell);
        self.lobby.working -= stopped.map_or(0, |(_, effort)| effort);
        if let Some(answer) = answer {
            match call.task {
                Task::Read(_) | Task::Survey(_) => world.counters.read_latency.record(age),
                Task::Write(_) | Task::Seal(_) => world.counters.write_latency.record(age),
                Task::Canvass(_) => {}
            }
            self.bulk -= call.bulk;
            world.answer(call.ticket, answer);
            self.calls.remove(place);
        }
    }
}

fn bulk_of(request: &Request) -> usize {
    let bytes = match request {
        Request::Read(steps)
        | Request::MergedRead(steps)
        | Request::ReadPinned(_, steps)
        | Request::Write { steps, .. } => size_of_val(&steps[..]) + write::weigh(steps),
        Request::Sequel { request, .. } => bulk_of(request),
        _ => 0,
    };
    if bytes > SMALL_REQUEST { bytes } else { 0 }
}

impl Call {
    fn is_in_line(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| !pass.admitted)
    }
}
