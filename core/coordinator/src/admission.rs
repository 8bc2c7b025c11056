//! Admission control: how much work a coordinator starts, and what happens to the rest.
//!
//! Overload must queue *here*, where nothing has been spent on a request and it holds no locks. So
//! each [`Resource`] that can be a bottleneck has a limiter, which is a [`window`] and a [`queue`].
//! A request starts if all of its limiters have room. Otherwise it waits in the queue of its
//! [`Admission::bottleneck`], and is refused if it waits too long. A slow shard or a hot
//! key thus fills only its own queue. Once a request has started it is never held back again, so
//! work that holds intents goes before work that holds none.
//!
//! A coordinator does not estimate any queue from its round trips. Each worker measures how long its
//! inputs wait, and each lock how long its oldest waiter has, and they report that as a [`Pressure`].

mod backlog;
mod queue;
mod window;

use std::{hash::BuildHasher, ops::Range, time::Duration};

use slab::Slab;
use smallvec::SmallVec;
use tallyport_model::{
    GroupId, HashMap, Instant, Pressure, consistency::Consistency, cpu_cost::CpuCost, verify,
};

pub use self::queue::QueuedRequest;
use self::{
    backlog::FaultBacklog,
    queue::{AdmissionQueue, Overload},
    window::Window,
};
use crate::Tuning;

/// Where this much of a shard's demand names hot keys, those keys are taken to cause its pressure.
const FLOOD_SHARE: f32 = 0.4;
/// They then feel it this much more strongly than the shard does, which makes their windows 25 times
/// smaller. So a flood for a few keys is held back before it delays any others.
const HOT_KEY_BIAS: f32 = 1.5;
/// When this many keys have limiters, a report of another is ignored until some have cooled.
const MAX_KEYS: usize = 4096;
/// A key for which this many requests wait is worth a line in the log.
const NOTEWORTHY_QUEUE: usize = 32;
/// In a queue no longer than this, a request may wait until its deadline.
const SHORT_QUEUE: usize = 8;
/// A queue is long if it holds more than this fraction of its window.
const QUEUE_DIVISOR: usize = 4;
/// This already gives the least share. A longer wait for a lock or a reply comes from a stall, which
/// is no reason to shrink faster.
const MAX_OWN_PRESSURE: f32 = 2.0;
const TIE_BREAKER_STEP: u32 = 0x85eb_ca6b;

/// Stands for a key. Two keys with one hash would only share a limit.
pub type KeyHash = u64;

pub fn hash_of(key: &[u8]) -> KeyHash {
    HashMap::<(), ()>::default().hasher().hash_one(key)
}

/// Something that only so many requests should use at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Resource {
    /// A shard, and the worker that leads it.
    Shard(GroupId),
    /// A key that its shard has called hot or contended, by its hash. Reads and writes are apart.
    Key {
        hash: KeyHash,
        is_read: bool,
    },
    /// The memory for large messages. These two have a fixed limit, in bytes.
    LargeReads,
    LargeWrites,
}

impl Resource {
    pub fn key(key: &[u8], is_read: bool) -> Resource {
        Resource::Key { hash: hash_of(key), is_read }
    }
}

/// Names a limiter for as long as anybody holds its permit or waits for one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LimiterId(u32);

pub type Limiters = SmallVec<[LimiterId; 8]>;

/// One request's part of one limiter's window.
#[derive(Debug)]
pub struct Permit {
    pub limiter: LimiterId,
    cost: usize,
}

struct Limiter {
    resource: Resource,
    window: Window,
    queue: AdmissionQueue,
    /// When a shard last reported its key.
    reported: Instant,
    /// For a shard, the share of the last few dozen requests that named a hot key.
    hot_share: f32,
    /// Whether many requests have waited for its key at once.
    was_crowded: bool,
    /// Whether it is in `Admission::with_queues`.
    is_listed: bool,
}

/// All of a coordinator's limiters.
pub struct Admission {
    /// The two for large messages come first, and then the shards' in order. Only keys' are removed.
    limiters: Slab<Limiter>,
    /// The keys' limiters, for writes and for reads.
    keys: [HashMap<Resource, LimiterId>; 2],
    keys_pruned: Instant,
    /// The limiters that may have a queue, which a sweep must visit.
    with_queues: Vec<LimiterId>,
    /// The limiters that have a queue, and may have room for the first in it.
    freed: Vec<LimiterId>,
    /// Permits that are kept until these times, because their windows are less than one request.
    pausing: Vec<(Instant, Permit)>,
    queued: usize,
    /// How many of those are from ordered pipelines.
    pipelined: usize,
    /// The latest time for which some queue has been, or may yet be, overloaded.
    overload: Range<Instant>,
    /// That of all the shards together. With many shards, each queue alone is slow to find an overload.
    general: Overload,
    last_to_refuse: Option<LimiterId>,
    backlog: FaultBacklog,
    /// Whether its neighbours find this node slow.
    pub is_slow: bool,
    /// Until when no request for a hot key is refused unheard, so that its guards can be tried.
    racing_until: Instant,
    /// Changes with each request that is taken, to choose evenly among limiters that are equally full.
    tie_breaker: u32,
}

impl Admission {
    const FIRST_SHARD: u32 = 2;

    pub fn new(tuning: &Tuning) -> Admission {
        let mut admission = Admission {
            limiters: Slab::new(),
            keys: Default::default(),
            keys_pruned: Instant(0),
            with_queues: Vec::new(),
            freed: Vec::new(),
            pausing: Vec::new(),
            queued: 0,
            pipelined: 0,
            overload: Instant(0)..Instant(0),
            general: Overload::default(),
            last_to_refuse: None,
            backlog: FaultBacklog::default(),
            is_slow: false,
            racing_until: Instant(0),
            tie_breaker: 0,
        };
        for resource in [Resource::LargeReads, Resource::LargeWrites] {
            admission.insert(resource, Window::fixed(tuning.large_bytes_limit));
        }
        admission
    }

    pub fn add_shard(&mut self, shard: GroupId, tuning: &Tuning) {
        let id = self.insert(Resource::Shard(shard), Window::new(tuning.initial_window, tuning));
        assert_eq!(id, Admission::shard(shard), "the number of shards changed under load");
    }

    fn insert(&mut self, resource: Resource, window: Window) -> LimiterId {
        let (queue, reported) = Default::default();
        let limiter = Limiter {
            resource,
            window,
            queue,
            reported,
            hot_share: 0.0,
            was_crowded: false,
            is_listed: false,
        };
        LimiterId(self.limiters.insert(limiter) as u32)
    }

    pub fn shard(shard: GroupId) -> LimiterId {
        LimiterId(Admission::FIRST_SHARD + u32::from(shard.0))
    }

    /// A key has a limiter only while it is hot.
    pub fn find(&self, resource: Resource) -> Option<LimiterId> {
        match resource {
            Resource::LargeReads => Some(LimiterId(0)),
            Resource::LargeWrites => Some(LimiterId(1)),
            Resource::Shard(shard) => Some(Admission::shard(shard)),
            Resource::Key { is_read, .. } => {
                self.keys[usize::from(is_read)].get(&resource).copied()
            }
        }
    }

    /// Whether its window is less than one request.
    pub fn is_paced(&self, id: LimiterId) -> bool {
        self.limiters[id.0 as usize].window.limit() < 1.0
    }

    pub fn resource(&self, id: LimiterId) -> Resource {
        self.limiters[id.0 as usize].resource
    }

    /// A shard has said that a key is hot or contended. Returns its limiter, unless there are too many.
    pub fn note_key(
        &mut self,
        key: &[u8],
        is_read: bool,
        tuning: &Tuning,
        now: Instant,
    ) -> Option<LimiterId> {
        let (resource, table) = (Resource::key(key, is_read), usize::from(is_read));
        let id = self.find(resource).or_else(|| {
            (self.keys[table].len() < MAX_KEYS).then(|| {
                let id = self.insert(resource, Window::new(tuning.initial_window / 2, tuning));
                self.keys[table].insert(resource, id);
                id
            })
        })?;
        self.limiters[id.0 as usize].reported = now;
        Some(id)
    }

    /// How many requests wait for a key, given those in its shard, if it is news that there are many.
    pub fn take_news_of_crowd(&mut self, id: LimiterId, in_shard: u32) -> Option<usize> {
        let Limiter { queue, was_crowded, .. } = &mut self.limiters[id.0 as usize];
        let waiting = in_shard as usize + queue.requests.len();
        (waiting >= NOTEWORTHY_QUEUE && !std::mem::replace(was_crowded, true)).then_some(waiting)
    }

    /// The limiters of a request for these shards and keys. The keys' come last.
    pub fn limiters_for<'a>(
        &self,
        shards: impl Iterator<Item = GroupId>,
        keys: impl Iterator<Item = &'a [u8]>,
        is_read: bool,
    ) -> Limiters {
        let mut limiters: Limiters = shards.map(Admission::shard).collect();
        if !self.keys[usize::from(is_read)].is_empty() {
            let first_key = limiters.len();
            for key in keys {
                let id = self.find(Resource::key(key, is_read));
                limiters.extend(id.filter(|id| !limiters[first_key..].contains(id)));
            }
        }
        limiters
    }

    /// Counts a new request that needs these limiters, whatever becomes of it.
    pub fn note_demand(&mut self, limiters: &[LimiterId]) {
        let is_key = |id: &LimiterId| matches!(self.resource(*id), Resource::Key { .. });
        let is_hot = f32::from(limiters.last().is_some_and(is_key));
        for id in limiters {
            let share = &mut self.limiters[id.0 as usize].hot_share;
            // The floor keeps it clear of subnormal numbers, which are slow.
            *share = (*share + (is_hot - *share) / 32.0).max(f32::EPSILON);
        }
    }

    pub fn is_flooded(&self, shard: LimiterId) -> bool {
        self.limiters[shard.0 as usize].hot_share >= FLOOD_SHARE
    }

    /// The limiter for which a request must wait, if any of those that it needs is full.
    ///
    /// One that needs several would never find them all free at once. So each queue that it has
    /// already been through doubles how far it may overdraw the others, whose own queues pay for that.
    pub fn bottleneck(
        &self,
        limiters: &[LimiterId],
        cost: usize,
        queues_passed: u8,
    ) -> Option<LimiterId> {
        let is_full = |Limiter { window, queue, .. }: &Limiter| match queues_passed {
            0 => !window.has_room(cost) || !queue.requests.is_empty(),
            _ => window.load() >= (1_u64 << queues_passed.min(32)) as f32,
        };
        // Only one limiter judges a request. If each could refuse it, a general overload would admit
        // the reads of one shard and hardly any transactions of several.
        let rank = |(id, limiter): &(LimiterId, &Limiter)| {
            let is_key = matches!(limiter.resource, Resource::Key { .. });
            // Requests for the same keys meet in one queue, and so keep their order.
            let draw =
                if is_key { id.0 } else { (id.0 ^ self.tie_breaker).wrapping_mul(0x9e37_79b9) };
            ((limiter.window.load() as u32).max(1), is_key, draw)
        };
        let limiters = limiters.iter().map(|&id| (id, &self.limiters[id.0 as usize]));
        limiters.filter(|(_, limiter)| is_full(limiter)).max_by_key(rank).map(|(id, _)| id)
    }

    /// Whether a queue holds more than will start within a fraction of a round trip.
    fn is_long(&self, id: LimiterId) -> bool {
        let Limiter { window, queue, .. } = &self.limiters[id.0 as usize];
        (queue.requests.len() * QUEUE_DIVISOR) as f32 > window.limit()
    }

    /// A short queue always has room, so that one destination's backlog cannot shut out the others.
    pub fn has_room_in_queue(
        &self,
        id: LimiterId,
        is_short_of_bytes: bool,
        tuning: &Tuning,
    ) -> bool {
        self.queued < tuning.max_requests && !is_short_of_bytes || !self.is_long(id)
    }

    /// Whether a request would most likely be refused after its wait in this queue. If so, it is taken
    /// to have been.
    pub fn refuses_unheard(
        &mut self,
        id: LimiterId,
        has_time: bool,
        tuning: &Tuning,
        now: Instant,
    ) -> bool {
        let may_fail_guard =
            has_time && matches!(self.resource(id), Resource::Key { .. }) && self.is_racing(now);
        let is_refused = self.limiters[id.0 as usize].queue.overload.lasts(now)
            && self.is_long(id)
            && !may_fail_guard;
        if is_refused {
            self.tie_breaker = self.tie_breaker.wrapping_add(TIE_BREAKER_STEP);
            self.note_refusals(id, 1, tuning, now);
        }
        is_refused
    }

    /// Whether any queue may be overloaded.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overload.end
    }

    /// A guard has failed, on workers under this pressure. The losers of a race need no permit, so while
    /// their shards have time to tell them so, they are not refused unheard. Returns whether they have.
    pub fn note_race(&mut self, workers: Pressure, tuning: &Tuning, now: Instant) -> bool {
        let has_time = workers.ratio() * HOT_KEY_BIAS < 1.0;
        if has_time {
            self.racing_until = now + 2 * tuning.ping_delay;
        }
        has_time
    }

    pub fn is_racing(&self, now: Instant) -> bool {
        now < self.racing_until
    }

    /// A shard is silent, or an intent has stalled behind its writer. That is taken for the cause of
    /// any backlog, unless there was an overload well before it.
    pub fn note_fault(&mut self, is_outage: bool, tuning: &Tuning, now: Instant) {
        if !self.is_overloaded(now) || now - self.overload.start < tuning.resend_timeout {
            self.backlog.note_fault(tuning, now);
            (self.overload.end, self.general) = (now, Overload::default());
        }
        if is_outage {
            self.backlog.last_outage = now;
        }
    }

    pub fn acquire(&mut self, limiter: LimiterId, cost: usize) -> Permit {
        self.tie_breaker = self.tie_breaker.wrapping_add(TIE_BREAKER_STEP);
        let Limiter { window, queue, .. } = &mut self.limiters[limiter.0 as usize];
        if queue.requests.is_empty() && window.has_room(cost + 1) {
            queue.overload.note_room();
        }
        window.acquire(cost);
        Permit { limiter, cost }
    }

    /// A resource has reported its pressure in the course of one request. For a key, `workers` is
    /// the highest that the request has met on flooded shards.
    pub fn adjust(
        &mut self,
        id: LimiterId,
        own: Pressure,
        workers: Pressure,
        tuning: &Tuning,
        now: Instant,
    ) {
        let Limiter { resource, window, was_crowded, .. } = &mut self.limiters[id.0 as usize];
        let bias = match resource {
            // Everybody who wants the key would wait for this node's slow round trips.
            Resource::Key { is_read: false, .. }
                if self.is_slow && *was_crowded && own > Pressure(0) =>
            {
                return window.shrink_to_minimum();
            }
            Resource::Shard(_) => 1.0,
            Resource::Key { .. } => HOT_KEY_BIAS,
            Resource::LargeReads | Resource::LargeWrites => return,
        };
        window.adjust(own.ratio().min(MAX_OWN_PRESSURE).max(bias * workers.ratio()), tuning, now);
    }

    /// Gives back a permit whose work was done, in this time.
    pub fn complete(&mut self, permit: Permit, latency: Duration, tuning: &Tuning, now: Instant) {
        let Limiter { resource, window, queue, .. } = &mut self.limiters[permit.limiter.0 as usize];
        queue.note_served(now);
        // A trade takes several turns, and must not wait for a huge request in each of them. But a
        // client that sends huge requests one at a time is not kept waiting.
        let is_paced = matches!(resource, Resource::Shard(_) | Resource::Key { .. })
            || !queue.requests.is_empty();
        // A stall must not be multiplied into a still longer pause.
        match window.pause_after(permit.cost, latency.min(tuning.ping_delay)).filter(|_| is_paced) {
            Some(pause) => self.pausing.push((now + pause.min(tuning.resend_timeout), permit)),
            None => self.release(permit),
        }
    }

    /// Gives back a permit that says nothing about the resource.
    pub fn release(&mut self, permit: Permit) {
        let Limiter { window, queue, .. } = &mut self.limiters[permit.limiter.0 as usize];
        window.release(permit.cost);
        if !queue.requests.is_empty() {
            self.freed.push(permit.limiter);
        }
    }

    /// How many requests are waiting, in all of the queues together.
    pub fn queued(&self) -> usize {
        self.queued
    }

    /// When the request that has waited longest arrived.
    pub fn oldest(&self) -> Option<Instant> {
        let first = |id: &LimiterId| self.limiters[id.0 as usize].queue.requests.first();
        self.with_queues.iter().filter_map(first).map(|request| request.arrived).min()
    }

    pub fn is_idle(&self) -> bool {
        self.with_queues.is_empty() && self.pausing.is_empty()
    }

    pub fn enqueue(&mut self, id: LimiterId, request: QueuedRequest, now: Instant) {
        let limiter = &mut self.limiters[id.0 as usize];
        self.tie_breaker = self.tie_breaker.wrapping_add(TIE_BREAKER_STEP);
        self.queued += 1;
        self.pipelined += usize::from(request.is_pipelined);
        if limiter.queue.requests.is_empty() {
            limiter.queue.formed = now;
        }
        limiter.queue.requests.insert(request);
        if !std::mem::replace(&mut limiter.is_listed, true) {
            self.with_queues.push(id);
        }
    }

    /// Takes a request out of its queue.
    pub fn withdraw(&mut self, id: LimiterId, request: QueuedRequest) {
        let queue = &mut self.limiters[id.0 as usize].queue;
        assert!(queue.requests.remove(&request), "{request:?} left a queue that it was not in");
        self.queued -= 1;
        self.pipelined -= usize::from(request.is_pipelined);
        if queue.requests.is_empty() {
            queue.forget_trend();
        }
    }

    /// The next call for which a limiter has room. The caller must withdraw it at once.
    pub fn next_admitted(&mut self, tuning: &Tuning, now: Instant) -> Option<usize> {
        while let Some(&id) = self.freed.last() {
            let Limiter { window, queue, .. } = &self.limiters[id.0 as usize];
            // When not all can be served in time the newest goes first, since it still can be.
            let is_newest_first = self
                .shedding_from(queue, tuning, now)
                .is_some_and(|from| queue.requests.first().is_some_and(|it| it.arrived >= from));
            let next = if is_newest_first { queue.requests.last() } else { queue.requests.first() };
            if let Some(next) = next.filter(|it| window.has_room(it.cost)) {
                return Some(next.call);
            }
            self.freed.pop();
        }
        None
    }

    /// If a queue is overloaded, the time from which those who arrive get only a short wait. Those
    /// who had waited longer before the overload was found are served, since a refusal should be prompt.
    fn shedding_from(
        &self,
        queue: &AdmissionQueue,
        tuning: &Tuning,
        now: Instant,
    ) -> Option<Instant> {
        let began = queue.overload.began(now).into_iter().chain(self.general.began(now)).min()?;
        let grace = tuning.admission_interval;
        Some(Instant(began.0.saturating_sub(grace.as_nanos() as u64)))
    }

    /// Lets time pass, and returns the calls that have waited too long, which the caller must
    /// withdraw. `outage` says for how long a shard has had no leader, if it has none.
    pub fn sweep(
        &mut self,
        tuning: &Tuning,
        now: Instant,
        outage: impl Fn(GroupId) -> Option<Duration>,
    ) -> Vec<(LimiterId, usize)> {
        self.forget_cold_keys(tuning, now);
        CpuCost::EntryVisited.count_many(self.pausing.len() + self.with_queues.len());
        let ended: Vec<_> = self.pausing.extract_if(.., |(until, _)| *until <= now).collect();
        ended.into_iter().for_each(|(_, permit)| self.release(permit));

        let mut expired = Vec::new();
        for id in std::mem::take(&mut self.with_queues) {
            let Limiter { resource, queue, is_listed, .. } = &mut self.limiters[id.0 as usize];
            *is_listed = !queue.requests.is_empty();
            if *is_listed {
                let outage = if let Resource::Shard(it) = *resource { outage(it) } else { None };
                self.sweep_queue(id, outage, &mut expired, tuning, now);
                self.with_queues.push(id);
                self.freed.push(id);
            }
        }
        expired
    }

    fn sweep_queue(
        &mut self,
        id: LimiterId,
        outage: Option<Duration>,
        expired: &mut Vec<(LimiterId, usize)>,
        tuning: &Tuning,
        now: Instant,
    ) {
        let queue = &mut self.limiters[id.0 as usize].queue;
        if now - queue.last_served.max(queue.formed) >= tuning.resend_timeout {
            self.backlog.last_outage = now;
        }
        let is_excused = outage.is_some() || self.backlog.is_under_way(now);
        if is_excused {
            queue.excuse();
        } else if let Some(time_to_drain) =
            queue.find_growth(self.queued - self.pipelined, tuning, now)
        {
            self.note_refusals(id, 0, tuning, now);
            if time_to_drain > tuning.queue_timeout {
                self.limiters[id.0 as usize].queue.overload.spare_nobody();
            }
        }
        let queue = &self.limiters[id.0 as usize].queue;
        // A client that has heard nothing for a second sends a copy, which would double a long queue.
        // But a queue that has only just begun to move gets its chance to drain, and so does one that
        // nobody is joining: no copies are coming, and its refusals would make room for no one.
        let is_stale = queue.requests.len() > SHORT_QUEUE
            && queue.requests.first().is_some_and(|it| !it.is_pipelined)
            && queue.requests.last().is_some_and(|it| now - it.arrived < tuning.ping_delay)
            && now - queue.formed.max(self.backlog.last_outage) >= tuning.queue_timeout;
        let timeout = match outage {
            Some(outage) if outage >= tuning.outage_timeout() => tuning.ping_timeout(),
            None if is_stale => tuning.queue_timeout,
            _ => tuning.deadline,
        };
        let mut refused = 0;
        let mut refuse = |request: &QueuedRequest| {
            expired.push((id, request.call));
            refused += usize::from(!request.is_pipelined);
        };
        let overdue = queue.waiting_since(Instant(0)).take_while(|it| now - it.arrived >= timeout);
        overdue.for_each(&mut refuse);
        if let Some(from) = self.shedding_from(queue, tuning, now).filter(|_| !is_excused) {
            let rest = queue.waiting_since(from).skip_while(|it| now - it.arrived >= timeout);
            // The losers of a race are answered as soon as its winner commits, if they are still here.
            let is_race = self.is_racing(now) && matches!(self.resource(id), Resource::Key { .. });
            let limit = tuning.overload_timeout * if is_race { 2 } else { 1 };
            let excess = rest.take_while(|it| now - it.arrived >= limit);
            excess.for_each(&mut refuse);
        }
        if !is_excused && refused > 0 {
            self.note_refusals(id, refused, tuning, now);
        }
    }

    fn note_refusals(&mut self, id: LimiterId, count: usize, tuning: &Tuning, now: Instant) {
        let Limiter { resource, queue, .. } = &mut self.limiters[id.0 as usize];
        queue.overload.note_refusals(count, tuning, now);
        // The refusals of one shard alone say nothing about the others.
        if let Resource::Shard(_) = resource
            && self.last_to_refuse.replace(id).is_some_and(|last| last != id)
        {
            self.general.note_refusals(count, tuning, now);
        }
        let start = if now < self.overload.end { self.overload.start } else { now };
        self.overload = start..now + tuning.deadline;
    }

    /// A new request has found room in all of its limiters.
    pub fn note_room(&mut self) {
        self.general.note_room();
    }

    fn forget_cold_keys(&mut self, tuning: &Tuning, now: Instant) {
        if now - self.keys_pruned < tuning.hot_key_ttl || !self.freed.is_empty() {
            return;
        }
        self.keys_pruned = now;
        for table in &mut self.keys {
            table.retain(|_, id| {
                let Limiter { window, reported, is_listed, .. } = &self.limiters[id.0 as usize];
                let is_needed =
                    now - *reported < tuning.hot_key_ttl || window.in_flight() > 0 || *is_listed;
                if !is_needed {
                    self.limiters.remove(id.0 as usize);
                }
                is_needed
            });
        }
    }

    /// Checks that the windows and the queues hold exactly these permits and these requests.
    pub fn verify<'a>(
        &'a self,
        permits: impl Iterator<Item = &'a Permit>,
        queued: impl Iterator<Item = (LimiterId, QueuedRequest)>,
    ) -> Consistency {
        CpuCost::EntryVisited.count_many(self.limiters.len());
        let mut expected = vec![(0, 0); self.limiters.capacity()];
        for permit in permits.chain(self.pausing.iter().map(|(_, permit)| permit)) {
            expected[permit.limiter.0 as usize].0 += permit.cost;
        }
        for (id, request) in queued {
            let is_there = self.limiters[id.0 as usize].queue.requests.contains(&request);
            verify!(is_there, "{request:?} is not in its queue");
            expected[id.0 as usize].1 += 1;
        }
        let queued: usize = expected.iter().map(|(_, waiting)| waiting).sum();
        verify!(queued == self.queued, "{queued} calls are queued, not {}", self.queued);
        for (index, Limiter { resource, window, queue, is_listed, .. }) in &self.limiters {
            let (in_flight, waiting) = (window.in_flight(), queue.requests.len());
            verify!((in_flight, waiting) == expected[index], "{resource:?} has lost count");
            verify!(window.limit() > 0.0, "{resource:?} has a limit of {}", window.limit());
            verify!(waiting == 0 || *is_listed, "no sweep will find the queue for {resource:?}");
            verify!(waiting == 0 || in_flight > 0, "requests wait for {resource:?}, which is idle");
        }
        Ok(())
    }
}
