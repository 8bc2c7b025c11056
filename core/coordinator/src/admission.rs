//! Admission control: how much work a coordinator starts, and what happens to the rest.
//!
//! Overload must wait *here*, where nothing has been spent on a request and it holds no locks. A request
//! starts if each of its [gates](gate) has room. Otherwise it waits in the worker's one [`queue`], in the
//! lane of the gate that is fullest, so a slow shard or a hot key holds up only those who need it. Once an
//! attempt has started it is never held back, so work that holds intents goes before work that holds none.
//!
//! There is one signal. Each worker measures how long its inputs wait, and reports that as a [`Pressure`].
//! A long round trip is no overload until its replies are about to be given up for lost.
//!
//! | module | subject |
//! |---|---|
//! | [`gate`], [`window`] | each shard's share, and how it follows the pressure |
//! | [`worker_permit`], [`span`] | the limit on all shards together |
//! | [`queue`] | those who wait, and who goes next |
//! | [`refusal`], [`demand`] | who is refused, and how soon |
//! | [`players`] | what a job of low priority costs the others |
//! | [`keys`], [`line`](mod@line) | hot keys, whose leaders let their requests out |

mod demand;
mod gate;
mod keys;
mod line;
mod players;
mod queue;
mod refusal;
mod span;
#[cfg(test)]
mod tests;
mod window;
mod worker_permit;

use std::time::Duration;

use smallvec::SmallVec;
use tallyport_model::{
    Debt, GroupId, HashMap, Instant, Pressure, consistency::Consistency, cpu_cost::CpuCost, verify,
};

use self::{
    demand::Demand,
    gate::{Gate, Gates},
    keys::HotKeys,
    players::PlayerDelay,
    queue::Queue,
    span::Span,
    window::{Bounds, Window},
    worker_permit::WorkerPermit,
};
pub use self::{
    demand::Totals,
    gate::{Class, GateId, Resource},
    queue::{Waiter, Who},
    worker_permit::LinkWait,
};
use crate::{
    Tuning,
    limits::{
        EXTRA_TIME_WHEN_LATE, LATE_REPLIES,
        admission::{LOW_PRIORITY_FACTOR, MAX_LATE_PRESSURE, NEAR_MICROS, PRESSURE_OF_DEBT},
    },
};

const TIE_BREAKER_STEP: u32 = 0x85eb_ca6b;

/// The gates that a request needs, or those whose permits it holds.
pub type GateList = SmallVec<[GateId; 8]>;

/// Some replies that have come together from one shard.
#[derive(Clone, Copy)]
pub struct Replies {
    pub count: u32,
    /// How many permits they end, which the caller has dropped.
    pub permits: u32,
    /// That of the workers through which they came.
    pub pressure: Pressure,
    /// How long they took, in microseconds.
    pub micros: u32,
    /// Whether they waited for a lock, so that their time says nothing about the shard.
    pub was_locked: bool,
}

/// All of a coordinator's gates, and its queue.
pub struct Admission {
    gates: Gates,
    /// How the windows of each class of requests may move.
    bounds: [Bounds; Class::ALL.len()],
    keys: HotKeys,
    queue: Queue,
    worker_permit: WorkerPermit,
    span: Span,
    demand: Demand,
    players: PlayerDelay,
    /// Permits that are kept until these times, because their windows are less than one request.
    pausing: Vec<(Instant, GateId, u32)>,
    /// A reply that takes this many microseconds is overdue.
    overdue_micros: u32,
    /// How many replies have used half of that since then, and until when many are taken to be so late.
    late_replies: (u32, Instant),
    late_until: Instant,
    /// How many clients are connected to this worker.
    pub connections: usize,
    /// The worst of any disk that its requests may reach.
    pub debt: Debt,
    /// Changes with each request that waits, to choose evenly among gates that are equally full.
    tie_breaker: u32,
}

impl Admission {
    pub fn new(tuning: &Tuning) -> Admission {
        let mut admission = Admission {
            gates: Gates::new(tuning),
            bounds: [Bounds::new(1, tuning); Class::ALL.len()],
            keys: HotKeys::default(),
            queue: Queue::default(),
            worker_permit: WorkerPermit::default(),
            span: Span::default(),
            demand: Demand::default(),
            players: PlayerDelay::default(),
            pausing: Vec::new(),
            overdue_micros: micros(tuning.resend_timeout),
            late_replies: Default::default(),
            late_until: Instant(0),
            connections: 0,
            debt: Debt::NONE,
            tie_breaker: 0,
        };
        admission.scale_initial_windows(1.0, 1.0, tuning);
        admission
    }

    pub fn set_shards(&mut self, shards: u16) {
        for class in Class::ALL {
            let window = Window::new(&self.bounds[class as usize]);
            let gates = &mut self.gates.shards[class as usize];
            gates.resize(gates.len().max(shards.into()), Gate::new(window));
        }
    }

    pub fn scale_initial_windows(&mut self, cold: f32, hot: f32, tuning: &Tuning) {
        for (class, scale) in [(Class::Cold, cold), (Class::Hot, 0.5 / hot), (Class::Low, 0.5)] {
            let new = Bounds::new((tuning.initial_window as f32 * scale) as usize, tuning);
            let old = std::mem::replace(&mut self.bounds[class as usize], new);
            let gates = self.gates.shards[class as usize].iter_mut();
            gates.for_each(|gate| gate.window.change_bounds(&old, &new));
        }
    }

    /// Every reply may take so much longer, because the whole cluster is late.
    pub fn set_grace(&mut self, grace: Duration, tuning: &Tuning) {
        self.overdue_micros = micros(tuning.resend_timeout + grace);
    }

    /// Whether some request waits, or the worker's permit is limited. Until then a request needs only to
    /// find room at its shards.
    #[inline]
    pub fn is_holding_back(&self) -> bool {
        self.queue.len > 0 || self.is_limited()
    }

    #[inline]
    fn is_limited(&self) -> bool {
        self.worker_permit.is_limited() || self.span.is_bounded()
    }

    /// Whether a request of this class must have the worker's permit.
    #[inline]
    pub fn needs_worker_permit(&self, class: Class) -> bool {
        self.worker_permit.applies_to(class) || self.span.is_bounded() && class != Class::Low
    }

    /// Whether requests wait because the worker has fallen behind with those that it has started.
    #[inline]
    pub fn is_behind(&self) -> bool {
        self.span.is_bounded() && self.is_congested()
    }

    /// Whether requests wait for the worker's permit.
    pub fn is_congested(&self) -> bool {
        self.waiting_at(GateId::Worker) > 0
    }

    /// Whether it is limited because the worker's messages meet queues.
    pub fn is_limited_by_links(&self) -> bool {
        self.worker_permit.applies_to(Class::Hot)
    }

    /// Whether it keeps requests waiting while none is in flight, as a line or a window of less than one does.
    pub fn is_paced(&self, id: GateId) -> bool {
        self.gates[id].window.limit() < 1.0 || self.rationed_lock(id).is_some()
    }

    /// For how long its permits are usually held.
    pub fn usual_latency(&self, id: GateId) -> Duration {
        Duration::from_micros(self.gates[id].usual_micros.into())
    }

    /// Whether it has room and no lane, so that it cannot be a bottleneck.
    #[inline(always)]
    pub fn is_open(&self, id: GateId) -> bool {
        let gate = &self.gates[id];
        gate.lane.is_none() && gate.window.has_room(1)
    }

    /// The gate at which a request must wait, if any of those that it needs is full.
    ///
    /// One that needs several would never find them all free at once. So each lane that it has
    /// already been through doubles how far it may overdraw the others, whose own lanes pay for that.
    pub fn bottleneck(&self, gates: &[GateId], cost: u32, lanes_passed: u8) -> Option<GateId> {
        let is_full = |&id: &GateId| match lanes_passed {
            // Only those who need its lock wait in a line.
            _ if self.rationed_lock(id).is_some() => false,
            0 => {
                !self.gates[id].window.has_room(cost) || self.waiting_at(id) > 0 || self.yields(id)
            }
            _ => self.gates[id].window.load() >= (1_u64 << lanes_passed.min(32)) as f32,
        };
        // Only one gate judges a request. If each could refuse it, a general overload would admit
        // the reads of one shard and hardly any transactions of several.
        let rank = |&id: &GateId| {
            // Requests for the same keys meet in one lane, and so keep their order.
            let (is_key, draw) = match id {
                GateId::Key { number, .. } => (true, number.into()),
                GateId::Shard(_, shard) => {
                    (false, (u32::from(shard.0) ^ self.tie_breaker).wrapping_mul(0x9e37_79b9))
                }
                GateId::Room(_) | GateId::Worker => (false, 0),
            };
            ((self.gates[id].window.load() as u32).max(1), is_key, draw)
        };
        gates.iter().copied().filter(is_full).max_by_key(rank)
    }

    /// Whether it is for requests of low priority, and others are waiting for the same shard or for the worker.
    fn yields(&self, id: GateId) -> bool {
        let GateId::Shard(Class::Low, shard) = id else { return false };
        // mutant: low_priority_goes_last
        self.waiting_at(GateId::Shard(Class::Cold, shard)) > 0
            || self.is_congested()
            || !self.gates[GateId::Worker].window.has_room(1)
    }

    fn draw_again(&mut self) {
        self.tie_breaker = self.tie_breaker.wrapping_add(TIE_BREAKER_STEP);
    }

    #[inline(always)]
    pub fn acquire(&mut self, id: GateId, cost: u32) {
        self.gates[id].window.acquire(cost);
    }

    /// Gives back permits that say nothing about their gate.
    #[inline]
    pub fn release(&mut self, id: GateId, cost: u32) {
        let gate = &mut self.gates[id];
        gate.window.release(cost);
        if gate.lane.is_some() {
            self.queue.freed.push(id);
        }
    }

    /// Moves a shard's window by its replies, and gives back their permits.
    #[inline(always)]
    pub fn note_replies(
        &mut self,
        (class, shard): (Class, GroupId),
        replies: Replies,
        tuning: &Tuning,
        now: Instant,
    ) {
        if class == Class::Cold {
            self.span.note_replies(replies.count, replies.micros);
            if !replies.was_locked {
                self.players.note_reply(replies.micros);
            }
        }
        let gate = &mut self.gates.shards[class as usize][usize::from(shard.0)];
        if gate.window.stays_at_rest(replies.pressure)
            && gate.lane.is_none()
            && class != Class::Low
            && replies.micros < self.overdue_micros / 2
        {
            self.worker_permit.note_calm_replies(replies.count);
            gate.note_latency(replies.micros);
            return gate.window.release(replies.permits);
        }
        self.follow_pressure((class, shard), replies, tuning, now);
    }

    #[inline(never)]
    fn follow_pressure(
        &mut self,
        (class, shard): (Class, GroupId),
        replies: Replies,
        tuning: &Tuning,
        now: Instant,
    ) {
        let id = GateId::Shard(class, shard);
        let is_patient =
            now < self.late_until && class == Class::Cold && !self.demand.is_surging(now);
        let overdue = match is_patient {
            true => self
                .overdue_micros
                .max(micros(tuning.resend_timeout + self.extra_time(tuning, now))),
            false => self.overdue_micros,
        };
        let gate = &mut self.gates[id];
        let reported = replies.pressure.ratio();
        let mut pressure = match class {
            Class::Cold => {
                self.worker_permit.note_replies(replies.count, replies.pressure);
                let distance = gate.usual_micros as f32 / NEAR_MICROS;
                if distance > 1.0 { reported / distance.sqrt().sqrt().sqrt() } else { reported }
            }
            Class::Hot => reported,
            // mutant: low_priority_yields_to_pressure
            Class::Low => (reported * LOW_PRIORITY_FACTOR).max(self.players.note_job()),
        };
        // mutant: low_priority_yields_to_debt
        if class == Class::Low && self.debt > Debt::NONE {
            let [least, most] = PRESSURE_OF_DEBT;
            pressure = pressure.max(least + (most - least) * self.debt.ratio());
        }
        // Nobody reports a queue for a disk or in the network, and work whose reply is overdue is wasted.
        // mutant: long_round_trip_is_no_overload
        if !replies.was_locked && replies.micros >= overdue / 4 * 3 {
            let lateness = replies.micros as f32 / overdue as f32;
            pressure = pressure.max(lateness.min(MAX_LATE_PRESSURE));
        }
        // A stall's replies come all at once, and over long round trips a window is slow to grow back.
        if is_patient {
            pressure = pressure.min(gate.window.gentle_pressure());
        }
        gate.window.adjust(pressure, replies.count, &self.bounds[class as usize], now);
        if !replies.was_locked && replies.micros >= micros(tuning.resend_timeout) / 2 {
            self.note_late_reply(tuning, now);
        }
        if replies.permits > 0 {
            self.complete(id, (replies.permits, 1), replies.micros, tuning, now);
        }
    }

    /// A leader that is heard from has left a request unanswered. A swamped worker drops requests before their
    /// replies would be late, so this is the only sign of it besides its reports.
    pub fn note_dropped(&mut self, class: Class, shard: GroupId, now: Instant) {
        let window = &mut self.gates[GateId::Shard(class, shard)].window;
        window.adjust(MAX_LATE_PRESSURE, 1, &self.bounds[class as usize], now);
    }

    fn note_late_reply(&mut self, tuning: &Tuning, now: Instant) {
        let (count, since) = self.late_replies;
        self.late_replies =
            if now - since < tuning.deadline / 2 { (count + 1, since) } else { (1, now) };
        if self.late_replies.0 >= LATE_REPLIES {
            self.late_until = now + tuning.deadline;
        }
    }

    /// How much longer a reply is awaited before its work is done again, because others have been late.
    pub fn extra_time(&self, tuning: &Tuning, now: Instant) -> Duration {
        // mutant: late_replies_are_awaited
        let share = if now < self.late_until { EXTRA_TIME_WHEN_LATE } else { 0.0 };
        tuning.resend_timeout.mul_f32(share)
    }

    /// Gives back so many permits of one cost, whose work was done in so many microseconds.
    #[inline(never)]
    pub fn complete(
        &mut self,
        id: GateId,
        (count, cost): (u32, u32),
        latency: u32,
        tuning: &Tuning,
        now: Instant,
    ) {
        let gate = &mut self.gates[id];
        gate.note_latency(latency.min(self.overdue_micros));
        if gate.lane.is_none() && gate.window.is_wider_than(cost) {
            self.queue.note_served_unqueued(id, gate.window.excess().min(count));
            return gate.window.release(count * cost);
        }
        self.note_served(id, count, tuning, now);
        // A trade takes several turns, and must not wait for a huge request in each of them. But a
        // client that sends huge requests one at a time is not kept waiting.
        let is_paced = !matches!(id, GateId::Room(_)) || self.waiting_at(id) > 0;
        // A stall must not be multiplied into a still longer pause.
        let latency = Duration::from_micros(latency.into()).min(tuning.ping_delay);
        match self.gates[id].window.pause_after(cost, latency).filter(|_| is_paced) {
            Some(pause) => {
                let is_throttled = self.is_throttled(id);
                let longest = if is_throttled { tuning.deadline } else { tuning.resend_timeout };
                self.pausing.push((now + pause.min(longest), id, count * cost));
            }
            None => self.release(id, count * cost),
        }
    }

    /// Lets time pass. `running` is how many requests the coordinator has under way.
    pub fn advance(&mut self, totals: Totals, running: usize, links: LinkWait, now: Instant) {
        CpuCost::EntryVisited.count_many(self.pausing.len());
        let ended: Vec<_> = self.pausing.extract_if(.., |(until, ..)| *until <= now).collect();
        ended.into_iter().for_each(|(_, id, cost)| self.release(id, cost));
        self.players.advance(now);
        self.demand.advance(totals, self.is_overloaded(), now);
        let is_needed = self.is_congested() || !self.gates[GateId::Worker].window.has_room(1);
        let limit = self.worker_permit.advance(links, &self.demand, (running, is_needed), now);
        let bound = self.span.advance(links.busy_share, self.demand.rate_to_allow(), now);
        self.gates[GateId::Worker].window.set_limit(limit.min(bound));
    }

    /// Whether it needs no sweep.
    pub fn is_idle(&self) -> bool {
        self.queue.is_idle() && self.pausing.is_empty() && !self.is_limited()
    }

    /// Whether a request that waits may be able to start, or a line may have a demand to send.
    #[inline]
    pub fn has_news(&self) -> bool {
        !self.queue.freed.is_empty() || !self.keys.to_ask.is_empty()
    }

    /// Checks that the windows and the queue hold exactly these permits and these requests.
    pub fn verify(
        &self,
        permits: impl Iterator<Item = (GateId, u32)>,
        waiting: impl Iterator<Item = (GateId, Instant, u64)>,
    ) -> Consistency {
        let mut expected = HashMap::<GateId, u32>::default();
        for (id, cost) in permits.chain(self.pausing.iter().map(|&(_, id, cost)| (id, cost))) {
            *expected.entry(id).or_default() += cost;
        }
        for (id, Gate { window, .. }) in self.gates.iter() {
            CpuCost::EntryVisited.count();
            let held = if window.in_flight() > 0 { expected.remove(&id) } else { None };
            verify!(window.in_flight() == held.unwrap_or(0), "{id:?} has lost count");
            verify!(window.limit() > 0.0, "{id:?} has a limit of {}", window.limit());
        }
        verify!(expected.is_empty(), "{expected:?} are held, and not counted");
        self.verify_queue(waiting)
    }
}

/// No wait that matters here is as long as an hour.
#[inline]
pub fn micros(time: Duration) -> u32 {
    time.as_micros().min(u32::MAX.into()) as u32
}

/// The same for the time since then.
#[inline(always)]
pub fn micros_since(then: Instant, now: Instant) -> u32 {
    (now.0.saturating_sub(then.0) / 1000).min(u32::MAX.into()) as u32
}
