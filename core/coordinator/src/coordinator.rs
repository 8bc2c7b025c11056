//! The requests in flight, and the doors through which the world reaches them.

use std::{sync::Arc, time::Duration};

use slab::Slab;
use tallyport_model::{
    Address, Blob, Clock, GroupId, HashMap, Instant, NodeId, Place, Slot,
    protocol::{Attempt, ToCoordinator, ToShard},
    request::{Answer, Outcome, Request, Ticket},
};

use crate::{
    Counters, Directory, Effect, Tuning,
    heat::Heat,
    read::Read,
    routes::{Routes, Sent},
    seal::Seal,
    survey::Surveying,
    write::Write,
};

pub struct Coordinator {
    world: World,
    calls: Slab<Call>,
    /// Which call each current attempt or round belongs to. Replies to any other are stale.
    current: HashMap<Attempt, usize>,
    /// How many calls wait for a leader.
    held: usize,
    next_sweep: Instant,
}

/// All that the calls share.
pub struct World {
    pub tuning: Tuning,
    pub routes: Routes,
    pub heat: Heat,
    pub random: fastrand::Rng,
    pub counters: Counters,
    incarnation: u64,
    effects: Vec<Effect>,
}

struct Call {
    ticket: Ticket,
    submitted: Instant,
    task: Task,
    current: Option<Attempt>,
    held: bool,
}

enum Task {
    Read(Read),
    Write(Write),
    Seal(Seal),
    Survey(Surveying),
}

/// Where a task stands after it has done all that it can.
pub enum Progress {
    /// It waits for replies or for time.
    Waiting,
    /// It waits for this shard to be heard from.
    Held(GroupId),
    /// Its outcome is to be settled with the receipt's shard.
    Sealing(Box<Seal>),
    Done(Answer),
}

impl Coordinator {
    /// `incarnation` must be random, and differ between coordinators and between starts.
    pub fn new(incarnation: u64, tuning: Tuning) -> Coordinator {
        let world = World {
            tuning,
            routes: Routes::default(),
            heat: Heat::default(),
            random: fastrand::Rng::with_seed(incarnation),
            counters: Counters::default(),
            incarnation,
            effects: Vec::new(),
        };
        Coordinator {
            world,
            calls: Slab::new(),
            current: HashMap::default(),
            held: 0,
            next_sweep: Instant(0),
        }
    }

    /// Until this is called, every request is `Unavailable`.
    pub fn set_routes(&mut self, directory: Arc<dyn Directory>) {
        self.world.routes.set_directory(directory);
    }

    pub fn submit(&mut self, ticket: Ticket, request: Request, clock: &mut Clock) {
        self.begin(ticket, request, clock.now(), clock);
    }

    fn begin(&mut self, ticket: Ticket, request: Request, submitted: Instant, clock: &mut Clock) {
        let (shards, now) = (self.world.routes.shards(), clock.now());
        if shards == 0 {
            return self.world.answer(ticket, Answer::Unavailable);
        }
        if self.calls.len() >= self.world.tuning.max_requests {
            return self.world.answer(ticket, Answer::Overloaded);
        }
        let task = match request {
            Request::Read(steps) => Task::Read(Read::new(steps, shards)),
            Request::Write { steps, label } => Task::Write(Write::new(steps, label, shards, now)),
            Request::Abort { label, fault } => Task::Seal(Seal::abort(&label, fault, shards)),
            Request::Outcome { id } => Task::Seal(Seal::outcome(id, shards)),
            Request::Peek { id } => Task::Seal(Seal::peek(id, shards)),
            Request::Survey(scope) => Task::Survey(Surveying::new(scope, shards)),
            Request::Sequel { begun, request } => {
                return self.begin(ticket, *request, begun, clock);
            }
        };
        let call = self.calls.insert(Call { ticket, submitted, task, current: None, held: false });
        self.drive(call, None, clock);
    }

    pub fn receive(&mut self, from: Address, message: ToCoordinator, clock: &mut Clock) {
        let (World { routes, heat, tuning, effects, .. }, now) = (&mut self.world, clock.now());
        let Place::Group(shard) = from.place else { return };
        if shard.0 >= routes.shards() {
            return;
        }
        match message {
            ToCoordinator::Hot { key, heat: rate } => heat.note(key, rate, now, tuning.heat),
            ToCoordinator::DiskFull => routes.set_full(shard, now + tuning.fresh),
            ToCoordinator::NotLeading { leader } => {
                if routes.not_leading(shard, from.node, leader, now, effects) {
                    self.next_sweep = now;
                }
            }
            ToCoordinator::Leading => {
                routes.heard(shard, from.node, true, now);
                if self.held > 0 {
                    self.next_sweep = now;
                }
            }
            ToCoordinator::Prepared { attempt, .. }
            | ToCoordinator::Decided { attempt, .. }
            | ToCoordinator::Sealed { call: attempt, .. }
            | ToCoordinator::Surveyed { call: attempt, .. }
            | ToCoordinator::Read { call: attempt, .. } => {
                routes.heard(shard, from.node, false, now);
                if let Some(&call) = self.current.get(&attempt) {
                    self.drive(call, Some((shard, message)), clock);
                }
            }
        }
    }

    pub fn tick(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if now < self.next_sweep {
            return;
        }
        let World { routes, tuning, effects, .. } = &mut self.world;
        self.next_sweep = now + tuning.sweep;
        routes.sweep(now, tuning, effects);

        // Held calls go oldest first and only so many at once, so as not to swamp a new leader.
        let mut allowance = tuning.ramp;
        let mut calls: Vec<_> =
            self.calls.iter().map(|(at, call)| (call.held, call.submitted, at)).collect();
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
    }

    /// When [`Coordinator::tick`] is next needed.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.calls.is_empty() || !self.world.routes.is_idle()).then_some(self.next_sweep)
    }

    /// Where to send one shard's message to another.
    pub fn route(&mut self, slot: Slot, clock: &Clock) -> Option<Address> {
        let World { routes, effects, .. } = &mut self.world;
        routes.directory.as_ref()?;
        let shard = slot.shard(routes.shards());
        routes.reach(shard, Duration::MAX, clock.now(), effects);
        Some(routes.address(shard, clock.now())?.0)
    }

    /// The shard's leader, if it has been heard from lately.
    pub fn leader(&self, shard: GroupId, now: Instant) -> Option<NodeId> {
        self.world.routes.heard_within(shard, self.world.tuning.fresh, now)
    }

    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.world.effects.drain(..)
    }

    pub fn counters(&self) -> Counters {
        self.world.counters
    }

    pub fn in_flight(&self) -> usize {
        self.calls.len()
    }

    /// The keys that shards have lately called hot, hottest first, with their requests a second.
    pub fn hot_keys(&self, now: Instant) -> Vec<(Blob, u32)> {
        self.world.heat.hottest(now, self.world.tuning.heat)
    }

    /// Hands a call its reply, if there is one, and lets it do all that it can.
    fn drive(&mut self, place: usize, reply: Option<(GroupId, ToCoordinator)>, clock: &mut Clock) {
        let (call, world) = (&mut self.calls[place], &mut self.world);
        let age = clock.now() - call.submitted;
        let mut progress = match (reply, &mut call.task) {
            (Some((shard, reply)), Task::Read(read)) => read.receive(shard, reply, world, clock),
            (Some((shard, reply)), Task::Write(write)) => write.receive(shard, reply, world, clock),
            (Some((_, reply)), Task::Seal(seal)) => seal.receive(reply, world, clock),
            (Some((shard, reply)), Task::Survey(survey)) => survey.receive(shard, reply, world),
            (None, _) => None,
        };
        let answer = loop {
            let late = age >= world.tuning.deadline;
            match progress.take().unwrap_or_else(|| call.task.poll(late, world, clock)) {
                Progress::Done(answer) => break Some(answer),
                Progress::Sealing(seal) => call.task = Task::Seal(*seal),
                Progress::Waiting => {
                    self.held -= usize::from(std::mem::take(&mut call.held));
                    break None;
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
        if let Some(answer) = answer {
            self.held -= usize::from(call.held);
            match call.task {
                Task::Read(_) | Task::Survey(_) => world.counters.read_latency.record(age),
                Task::Write(_) | Task::Seal(_) => world.counters.write_latency.record(age),
            }
            world.answer(call.ticket, answer);
            self.calls.remove(place);
        }
    }
}

impl Task {
    /// `late` means that the deadline has passed, and the task must end or be held.
    fn poll(&mut self, late: bool, world: &mut World, clock: &mut Clock) -> Progress {
        match self {
            Task::Read(read) => read.poll(late, world, clock),
            Task::Write(write) => write.poll(late, world, clock),
            Task::Seal(seal) => seal.poll(late, world, clock),
            Task::Survey(survey) => survey.poll(late, world, clock),
        }
    }

    /// Gives up waiting for a leader.
    fn refuse(&mut self, world: &World) -> Progress {
        match self {
            Task::Read(_) | Task::Survey(_) => Progress::Done(Answer::Unavailable),
            Task::Write(write) => write.give_up(Answer::Unavailable, world),
            Task::Seal(seal) => Progress::Done(seal.give_up(Answer::Unavailable)),
        }
    }

    fn current(&self) -> Option<Attempt> {
        match self {
            Task::Read(read) => read.call,
            Task::Write(write) => write.attempt(),
            Task::Seal(seal) => seal.call,
            Task::Survey(survey) => survey.call,
        }
    }
}

impl World {
    /// A name that no other attempt or call has.
    pub fn name(&self, clock: &mut Clock) -> Attempt {
        Attempt { birth: clock.issue(), incarnation: self.incarnation }
    }

    /// Whether the shard has a leader. If not, one is sought.
    pub fn reach(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.reach(shard, Duration::MAX, now, &mut self.effects)
    }

    /// Whether the shard's leader was heard from a moment ago. If not, it is hailed.
    pub fn reach_fresh(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.reach(shard, self.tuning.fresh, now, &mut self.effects)
    }

    pub fn send(&mut self, shard: GroupId, message: ToShard, now: Instant) -> Option<Sent> {
        let (to, sent) = self.routes.address(shard, now)?;
        self.effects.push(Effect::Send { to, message });
        Some(sent)
    }

    /// Whether a message has yet to be sent, or will probably never be answered.
    pub fn is_due(&self, shard: GroupId, sent: Option<Sent>, now: Instant) -> bool {
        sent.is_none_or(|sent| {
            self.routes.is_overdue(shard, sent, self.tuning.resend, now)
                || self.routes.went_astray(shard, sent)
        })
    }

    fn answer(&mut self, ticket: Ticket, answer: Answer) {
        let counters = &mut self.counters;
        if let Answer::Snapshot { outputs, .. } = &answer {
            counters.values_read += outputs.len() as u64;
        }
        *match answer {
            Answer::Snapshot { .. } | Answer::Survey(_) | Answer::NoOutcome => {
                &mut counters.snapshots
            }
            Answer::Outdated => &mut counters.retries,
            Answer::Final(Outcome::Committed { .. }) => &mut counters.committed,
            Answer::Final(Outcome::Aborted(_)) | Answer::IdReused => &mut counters.aborted,
            Answer::Unavailable | Answer::DiskFull => &mut counters.unavailable,
            Answer::Overloaded => &mut counters.overloaded,
            Answer::Unknown => &mut counters.unknown,
        } += 1;
        self.effects.push(Effect::Answer { ticket, answer });
    }
}
