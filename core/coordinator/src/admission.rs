//! Admission control: how much work a coordinator starts, and what happens to the rest.
//!
//! Overload must queue *here*, where nothing has been spent on a request and it holds no locks. So
//! each [`Resource`] that can be a bottleneck has a limiter, which is a [`window`] and a [`queue`].
//! A request starts if all of its limiters have room. Otherwise it waits in the queue of its
//! [`Admission::bottleneck`], and is refused if it waits too long. A slow shard or a hot
//! key thus fills only its own queue. Once an attempt has started it is never held back, so
//! work that holds intents goes before work that holds none.
//!
//! Requests that name a hot key have windows of their own on each shard, so a flood for a few keys
//! and all other traffic share a busy worker evenly, and neither queues behind the other.
//!
//! A coordinator does not estimate any queue from its round trips. Each worker measures how long its
//! inputs wait, and reports that as a [`Pressure`]. Nor does it guess what a key's lock can take. The
//! writes of a key are unlimited until that key's leader puts them in its [`line`](mod@line).

mod demand;
mod line;
mod queue;
mod waiting;
mod window;

use std::time::Duration;

use slab::Slab;
use smallvec::SmallVec;
use tallyport_model::{
    GroupId, HashMap, Instant, OverloadDetector, Pressure, Slot, consistency::Consistency,
    cpu_cost::CpuCost, verify,
};

pub use self::{demand::Totals, queue::QueuedRequest};
use self::{
    line::Line,
    queue::{AdmissionQueue, SHORT_QUEUE},
    window::{Window, nanos},
};
use crate::{
    Tuning,
    key_hints::{KeyHash, SlotFilter, hash_of},
};

/// When this many keys have limiters, a report of another is ignored until some have cooled.
const MAX_KEYS: usize = 4096;
/// A key for which this many requests wait is worth a line in the log.
const NOTEWORTHY_QUEUE: usize = 32;
/// A slow node throttles a key for which this many requests wait in its shard.
const CONTENDED_QUEUE: u32 = 4;
/// A queue is long if it holds more than this fraction of its window.
const QUEUE_DIVISOR: usize = 4;
/// How long the backlog of a fault is given to clear.
const RECOVERY_TIME: Duration = Duration::from_secs(6);
/// This already gives the least share. A longer wait for a lock or a reply comes from a stall, which
/// is no reason to shrink faster.
const MAX_WAIT_PRESSURE: f32 = 2.0;
/// The share of a usual latency that is left after so many new ones, each of which counts for an eighth.
const KEPT_LATENCY: [u64; 32] = {
    let (mut kept, mut count) = ([WHOLE; 32], 1);
    while count < kept.len() {
        kept[count] = kept[count - 1] * 7 / 8;
        count += 1;
    }
    kept
};
const WHOLE: u64 = 1 << 16;
const TIE_BREAKER_STEP: u32 = 0x85eb_ca6b;

/// Something that only so many requests should use at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Resource {
    /// A shard and the worker that leads it, for the requests that name a hot key or for the others.
    Shard {
        shard: GroupId,
        is_hot: bool,
    },
    /// A key that its shard has called hot or contended, by its hash. Reads and writes are apart.
    Key {
        hash: KeyHash,
        is_read: bool,
    },
    /// The memory for large messages. These two have a fixed limit, in bytes.
    LargeReads,
    LargeWrites,
    /// Pages of the feed and of a key's history. They go one at a time, so a turn has at
    /// most one to convert, and the longer the workers' turns are, the fewer pages they serve.
    BackgroundReads,
    /// The memory for pages of backups, in MiB. Each page counts as the largest that it can be.
    BackupPages,
}

impl Resource {
    pub fn key(key: &[u8], is_read: bool) -> Resource {
        Resource::Key { hash: hash_of(key), is_read }
    }

    /// Whether only requests that name a hot key use it.
    pub fn is_hot(self) -> bool {
        matches!(self, Resource::Key { .. } | Resource::Shard { is_hot: true, .. })
    }

    /// Whether it stands for the writes of a key, which only that key's leader limits.
    pub fn is_written_key(self) -> bool {
        matches!(self, Resource::Key { is_read: false, .. })
    }

    /// Its place in `Admission::classes`.
    #[inline]
    fn class(self) -> usize {
        match self {
            Resource::LargeReads | Resource::LargeWrites => 2,
            Resource::BackgroundReads | Resource::BackupPages => 3,
            _ => usize::from(self.is_hot()),
        }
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
    cost: u32,
}

impl Permit {
    /// One of those that [`Admission::try_acquire`] has counted.
    pub fn single(limiter: LimiterId) -> Permit {
        Permit { limiter, cost: 1 }
    }
}

/// Some replies that have come together from one shard.
#[derive(Clone, Copy)]
pub struct Replies {
    pub count: u32,
    /// How many permits they end, which the caller has dropped.
    pub permits: u32,
    /// That of the workers through which they came.
    pub pressure: Pressure,
    /// How long they took, and the part of that which says something about the shard.
    pub latency: Duration,
    pub waited: Duration,
}

struct Limiter {
    resource: Resource,
    window: Window,
    queue: AdmissionQueue,
    /// For a key whose lock is full, what its leader has been asked and has said.
    line: Option<Box<Line>>,
    /// When a shard last reported its key, and that key's slot.
    reported: Instant,
    slot: Slot,
    /// The usual time for which a permit is held, in nanoseconds.
    latency: u64,
    /// When a request last waited for its key's lock, unless that contention is known to be over.
    contended_at: Option<Instant>,
    /// Whether many requests have waited for its key at once.
    was_crowded: bool,
    /// Whether it is in `Admission::with_queues`.
    is_listed: bool,
}

/// The queues of one kind of traffic. They are judged together, since in a large cluster each has
/// too few requests to show a trend, and since a fixed number of callers can gather in the slowest.
#[derive(Default)]
struct TrafficClass {
    detector: OverloadDetector,
    /// The sum of its queues' `counted`.
    waiting: usize,
    /// Until then, an overload is the backlog of a fault. That is finite, and its clients resend each
    /// refused request, so quick refusals would use up the spare capacity that could clear it.
    recovery_ends: Instant,
}

/// All of a coordinator's limiters.
pub struct Admission {
    /// Those for large messages and background reads come first. Only keys' are removed.
    limiters: Slab<Limiter>,
    /// Each shard's two limiters, in order. A split adds a shard after keys have been given theirs.
    shards: Vec<LimiterId>,
    /// The keys' limiters, for writes and for reads.
    keys: [HashMap<Resource, LimiterId>; 2],
    /// The slots of those keys.
    key_slots: [SlotFilter; 2],
    keys_pruned: Instant,
    /// The limiters that may have a queue, which a sweep must visit.
    with_queues: Vec<LimiterId>,
    /// The limiters that have a queue, and may have room for the first in it.
    freed: Vec<LimiterId>,
    /// The limiters whose lines may have a demand to send.
    to_ask: Vec<LimiterId>,
    /// Permits that are kept until these times, because their windows are less than one request.
    pausing: Vec<(Instant, Permit)>,
    queued: usize,
    /// The requests that name no hot key, those that name one, large ones and background reads.
    classes: [TrafficClass; 4],
    demand: demand::Demand,
    /// The windows with which the first two of those classes begin.
    initial_windows: [usize; 2],
    /// How many clients are connected to this worker.
    pub connections: usize,
    /// Whether requests were waiting in an overloaded line at the last sweep.
    has_overloaded_line: bool,
    /// Whether its neighbours find this node slow.
    is_slow: bool,
    /// Until when no request for a hot key is refused unheard, so that its guards can be tried.
    racing_until: Instant,
    /// Changes with each request that is taken, to choose evenly among limiters that are equally full.
    tie_breaker: u32,
}

impl Admission {
    pub fn new(tuning: &Tuning) -> Admission {
        let mut admission = Admission {
            limiters: Slab::new(),
            shards: Vec::new(),
            keys: Default::default(),
            key_slots: Default::default(),
            keys_pruned: Instant(0),
            with_queues: Vec::new(),
            freed: Vec::new(),
            to_ask: Vec::new(),
            pausing: Vec::new(),
            queued: 0,
            classes: Default::default(),
            demand: Default::default(),
            initial_windows: [tuning.initial_window, tuning.initial_window / 2],
            connections: 0,
            has_overloaded_line: false,
            is_slow: false,
            racing_until: Instant(0),
            tie_breaker: 0,
        };
        for resource in [Resource::LargeReads, Resource::LargeWrites] {
            admission.insert(resource, Window::fixed(tuning.large_bytes_limit));
        }
        admission.insert(Resource::BackgroundReads, Window::fixed(1));
        admission.insert(Resource::BackupPages, Window::fixed(tuning.backup_pages_mib));
        admission
    }

    pub fn add_shard(&mut self, shard: GroupId, tuning: &Tuning) {
        for is_hot in [false, true] {
            let window = Window::new(self.initial_windows[usize::from(is_hot)], tuning);
            let id = self.insert(Resource::Shard { shard, is_hot }, window);
            self.shards.push(id);
            assert_eq!(id, self.shard(shard, is_hot), "shards are added in order");
        }
    }

    pub fn scale_initial_windows(&mut self, cold: f32, hot: f32, tuning: &Tuning) {
        let initial = |scale: f32| (tuning.initial_window as f32 * scale) as usize;
        self.initial_windows = [initial(cold), initial(0.5 / hot)];
        for (_, Limiter { resource, window, .. }) in &mut self.limiters {
            if let Some(&initial) = self.initial_windows.get(resource.class())
                && !resource.is_written_key()
            {
                window.set_initial(initial, tuning);
            }
        }
    }

    fn insert(&mut self, resource: Resource, window: Window) -> LimiterId {
        let (queue, reported) = Default::default();
        let limiter = Limiter {
            resource,
            window,
            queue,
            line: None,
            reported,
            slot: Slot(0),
            latency: 0,
            contended_at: None,
            was_crowded: false,
            is_listed: false,
        };
        LimiterId(self.limiters.insert(limiter) as u32)
    }

    #[inline]
    pub fn shard(&self, shard: GroupId, is_hot: bool) -> LimiterId {
        self.shards[2 * usize::from(shard.0) + usize::from(is_hot)]
    }

    /// A key has a limiter only while it is hot.
    pub fn find(&self, resource: Resource) -> Option<LimiterId> {
        match resource {
            Resource::LargeReads => Some(LimiterId(0)),
            Resource::LargeWrites => Some(LimiterId(1)),
            Resource::BackgroundReads => Some(LimiterId(2)),
            Resource::BackupPages => Some(LimiterId(3)),
            Resource::Shard { shard, is_hot } => Some(self.shard(shard, is_hot)),
            Resource::Key { is_read, .. } => {
                self.keys[usize::from(is_read)].get(&resource).copied()
            }
        }
    }

    /// Whether it keeps requests waiting while none is in flight, as a line or a window of less than one does.
    pub fn is_paced(&self, id: LimiterId) -> bool {
        let Limiter { window, line, .. } = &self.limiters[id.0 as usize];
        window.limit() < 1.0 || line.is_some()
    }

    /// For how long its permits are usually held.
    pub fn usual_latency(&self, id: LimiterId) -> Duration {
        Duration::from_nanos(self.limiters[id.0 as usize].latency)
    }

    #[inline]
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
                let window = if is_read {
                    Window::new(self.initial_windows[1], tuning)
                } else {
                    Window::unlimited()
                };
                let id = self.insert(resource, window);
                self.keys[table].insert(resource, id);
                self.limiters[id.0 as usize].slot = Slot::of(key);
                // mutant: hot_slots_are_noted
                self.key_slots[table].insert(Slot::of(key));
                id
            })
        })?;
        self.limiters[id.0 as usize].reported = now;
        Some(id)
    }

    /// This many requests wait for a key in its shard. Returns how many wait in all, if it is news that
    /// there are many.
    pub fn note_contention(&mut self, id: LimiterId, in_shard: u32, now: Instant) -> Option<usize> {
        if in_shard >= CONTENDED_QUEUE {
            self.limiters[id.0 as usize].contended_at = Some(now);
        }
        if self.is_throttled(id) {
            self.update_throttle(id);
        }
        let Limiter { queue, was_crowded, .. } = &mut self.limiters[id.0 as usize];
        let waiting = in_shard as usize + queue.requests.len();
        (waiting >= NOTEWORTHY_QUEUE && !std::mem::replace(was_crowded, true)).then_some(waiting)
    }

    /// The limiters of a request for these shards and keys. A key is looked at only if its slot has a hot one.
    #[inline]
    pub fn limiters_for<'a>(
        &self,
        shards: impl Iterator<Item = GroupId>,
        keys: impl Iterator<Item = (Slot, impl FnOnce() -> &'a [u8])>,
        is_read: bool,
    ) -> Limiters {
        let (mut limiters, table) = (Limiters::new(), usize::from(is_read));
        if !self.keys[table].is_empty() {
            for (_, key) in keys.filter(|(slot, _)| self.may_be_hot(*slot, is_read)) {
                self.add_if_hot(key(), is_read, &mut limiters);
            }
        }
        let is_hot = !limiters.is_empty();
        for shard in shards {
            limiters.push(self.shard(shard, is_hot));
        }
        limiters
    }

    #[inline(never)]
    fn add_if_hot(&self, key: &[u8], is_read: bool, limiters: &mut Limiters) {
        let id = self.find(Resource::key(key, is_read));
        limiters.extend(id.filter(|id| !limiters.contains(id)));
    }

    /// Whether none of these limiters has a line or a queue, or is full, so that none can be a bottleneck.
    #[inline]
    pub fn are_all_open(&self, limiters: &[LimiterId], cost: usize) -> bool {
        limiters.iter().all(|id| {
            let Limiter { window, queue, line, .. } = &self.limiters[id.0 as usize];
            line.is_none() && queue.requests.is_empty() && window.has_room(cost)
        })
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
        let is_full = |Limiter { window, queue, line, .. }: &Limiter| match queues_passed {
            // Only those who need its lock wait in a line.
            _ if line.is_some() => false,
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

    /// Whether it could take a request and still have room for a burst of others.
    pub fn has_spare_room(&self, id: LimiterId) -> bool {
        let Limiter { window, queue, .. } = &self.limiters[id.0 as usize];
        window.load() < 0.5 && queue.requests.is_empty()
    }

    /// Whether a queue holds more than will start within a fraction of a round trip.
    fn is_long(&self, id: LimiterId) -> bool {
        let Limiter { window, queue, line, .. } = &self.limiters[id.0 as usize];
        match line {
            Some(_) => queue.requests.len() > SHORT_QUEUE,
            None => (queue.requests.len() * QUEUE_DIVISOR) as f32 > window.limit(),
        }
    }

    /// A short queue always has room, so that one destination's backlog cannot shut out the others.
    pub fn has_room_in_queue(
        &self,
        id: LimiterId,
        is_short_of_bytes: bool,
        tuning: &Tuning,
    ) -> bool {
        // mutant: cap_held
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
        let Limiter { resource, window, queue, .. } = &self.limiters[id.0 as usize];
        let may_fail_guard = has_time && resource.is_hot() && self.is_racing(now);
        let is_moving = now - queue.last_served < tuning.ping_delay || self.is_paced(id);
        // A new queue for a shard that has time to spare is soon served, whatever the others suffer.
        let is_burst = window.is_growing(tuning) && now - queue.formed < tuning.overload_timeout;
        let is_refused = self.shedding_from(id).is_some()
            && !self.is_recovering(id, now)
            && is_moving
            && self.is_long(id)
            && !is_burst
            && !may_fail_guard;
        if is_refused {
            self.tie_breaker = self.tie_breaker.wrapping_add(TIE_BREAKER_STEP);
            self.classes[resource.class()].detector.note_refused();
        }
        is_refused
    }

    /// Whether any kind of traffic is overloaded.
    pub fn is_overloaded(&self) -> bool {
        self.has_overloaded_line
            || self.classes.iter().any(|class| class.detector.overloaded_since().is_some())
    }

    /// Whether the traffic that names no hot key is.
    pub fn is_flooded(&self) -> bool {
        self.classes[0].detector.overloaded_since().is_some()
    }

    /// A guard has failed, on workers under this pressure. The losers of a race need no permit, so while
    /// their shards have time to tell them so, they are not refused unheard. Returns whether they have.
    pub fn note_race(&mut self, workers: Pressure, tuning: &Tuning, now: Instant) -> bool {
        let has_time = workers.ratio() < 1.0;
        if has_time {
            self.racing_until = now + tuning.deadline;
        }
        has_time
    }

    pub fn is_racing(&self, now: Instant) -> bool {
        now < self.racing_until
    }

    /// A silent or slow leader has been replaced. That is taken for the cause of any overload that began
    /// no longer before than a fault takes to be found. One fault's time is never extended.
    pub fn note_fault(&mut self, tuning: &Tuning, now: Instant) {
        let longest = tuning.deadline + tuning.reply_timeout;
        for TrafficClass { detector, recovery_ends, .. } in &mut self.classes {
            let is_recent = detector.overloaded_since().is_none_or(|since| now - since < longest);
            if is_recent && now >= *recovery_ends {
                (*detector, *recovery_ends) = (OverloadDetector::default(), now + RECOVERY_TIME);
            }
        }
    }

    /// An overload that no surge has brought is the backlog of a stall, and gets a fault's time to clear.
    pub fn note_demand(&mut self, totals: Totals, now: Instant) {
        self.demand.advance(totals, self.is_overloaded(), now);
    }

    fn is_backlog(&self, class: usize, now: Instant) -> bool {
        let TrafficClass { detector, recovery_ends, .. } = &self.classes[class];
        let is_recent = detector.overloaded_since().is_some_and(|it| now - it < RECOVERY_TIME);
        now < *recovery_ends || is_recent && !self.demand.is_surging(now)
    }

    fn is_recovering(&self, id: LimiterId, now: Instant) -> bool {
        self.is_backlog(self.resource(id).class(), now) && !self.resource(id).is_written_key()
    }

    /// Readers of this key are waiting for a transaction that has stalled, which is no overload.
    pub fn note_stalled_writer(&mut self, key: LimiterId, now: Instant) {
        self.limiters[key.0 as usize].queue.moving_since = now;
    }

    /// Everybody who wants a contended key would wait for a slow node's round trips. So such a node
    /// sends only the occasional write for it, by which it learns when the contention has ended.
    pub fn set_slow(&mut self, is_slow: bool) {
        if std::mem::replace(&mut self.is_slow, is_slow) != is_slow {
            let mut keys: Vec<_> = self.keys[0].values().copied().collect();
            keys.sort_unstable();
            keys.into_iter().for_each(|id| self.update_throttle(id));
        }
    }

    fn is_throttled(&self, id: LimiterId) -> bool {
        let Limiter { resource, contended_at, .. } = &self.limiters[id.0 as usize];
        self.is_slow && contended_at.is_some() && resource.is_written_key()
    }

    #[inline]
    pub fn acquire(&mut self, limiter: LimiterId, cost: usize) -> Permit {
        self.tie_breaker = self.tie_breaker.wrapping_add(TIE_BREAKER_STEP);
        self.limiters[limiter.0 as usize].window.acquire(cost);
        Permit { limiter, cost: u32::try_from(cost).expect("no request weighs 4 GiB") }
    }

    /// Counts a permit for one request, unless the limiter is full, or has a queue.
    #[inline]
    pub fn try_acquire(&mut self, id: LimiterId) -> bool {
        let Limiter { window, queue, .. } = &mut self.limiters[id.0 as usize];
        let is_open = queue.requests.is_empty() && window.has_room(1);
        if is_open {
            window.acquire(1);
            self.tie_breaker = self.tie_breaker.wrapping_add(TIE_BREAKER_STEP);
        }
        is_open
    }

    /// Whether a key in this slot may have a limiter.
    #[inline]
    pub fn may_be_hot(&self, slot: Slot, is_read: bool) -> bool {
        self.key_slots[usize::from(is_read)].contains(slot)
    }

    /// Moves a shard's window by its replies, and gives back their permits. Nobody can measure a queue in
    /// the network, so a reply that is nearly overdue counts as pressure too.
    #[inline(never)]
    pub fn note_replies(
        &mut self,
        id: LimiterId,
        replies: &Replies,
        tuning: &Tuning,
        now: Instant,
    ) {
        let overdue = nanos(replies.waited) / nanos(tuning.resend_timeout);
        let pressure = replies.pressure.ratio().max(overdue.min(MAX_WAIT_PRESSURE));
        self.adjust(id, pressure, replies.count, tuning, now);
        if replies.permits > 0 {
            self.complete(id, (replies.permits, 1), replies.latency, tuning, now);
        }
    }

    /// A shard's worker has reported its pressure in the course of so many requests.
    #[inline]
    pub fn adjust(
        &mut self,
        id: LimiterId,
        pressure: f32,
        requests: u32,
        tuning: &Tuning,
        now: Instant,
    ) {
        self.limiters[id.0 as usize].window.adjust(pressure, requests, tuning, now);
    }

    /// Gives back the permit of a write of a hot key, which it held for this long.
    pub fn end_write(&mut self, permit: Permit, latency: Duration, tuning: &Tuning, now: Instant) {
        let contended_at = &mut self.limiters[permit.limiter.0 as usize].contended_at;
        // A report of contention comes before the write's end, so this one has met none.
        if contended_at.take_if(|at| now - *at >= tuning.hot_key_ttl).is_some() {
            self.update_throttle(permit.limiter);
        }
        match self.is_throttled(permit.limiter) {
            true => self.complete_one(permit, latency, tuning, now),
            false => self.release(permit),
        }
    }

    fn update_throttle(&mut self, id: LimiterId) {
        let is_throttled = self.is_throttled(id);
        self.limiters[id.0 as usize].window.set_throttled(is_throttled);
        if is_throttled {
            self.end_line(id);
        }
    }

    /// Gives back a permit whose work was done, in this time.
    #[inline(never)]
    pub fn complete_one(
        &mut self,
        permit: Permit,
        latency: Duration,
        tuning: &Tuning,
        now: Instant,
    ) {
        self.complete(permit.limiter, (1, permit.cost), latency, tuning, now);
    }

    /// The same for so many permits of one cost, which the caller has dropped.
    #[inline(always)]
    fn complete(
        &mut self,
        id: LimiterId,
        (count, cost): (u32, u32),
        latency: Duration,
        tuning: &Tuning,
        now: Instant,
    ) {
        let Limiter { resource, window, queue, latency: usual, .. } =
            &mut self.limiters[id.0 as usize];
        // A stall must not be multiplied into a still longer pause.
        let nanos = (latency.as_nanos() as u64).min(tuning.ping_delay.as_nanos() as u64);
        let kept = KEPT_LATENCY[(count as usize).min(KEPT_LATENCY.len() - 1)];
        *usual = (*usual * kept + nanos * (WHOLE - kept)) / WHOLE;
        if queue.requests.is_empty() && window.is_wider_than(cost) {
            queue.last_served = now;
            let waited_for = window.excess().min(count as usize);
            self.classes[resource.class()].detector.note_served(waited_for);
            return window.release(count as usize * cost as usize);
        }
        self.complete_in_demand(id, (count, cost), Duration::from_nanos(nanos), tuning, now);
    }

    /// As [`Admission::complete`], for a limiter that has a queue, or is narrower than one request.
    #[inline(never)]
    fn complete_in_demand(
        &mut self,
        id: LimiterId,
        (count, cost): (u32, u32),
        latency: Duration,
        tuning: &Tuning,
        now: Instant,
    ) {
        self.note_served(id, count, tuning, now);
        let Limiter { resource, window, queue, .. } = &self.limiters[id.0 as usize];
        // A trade takes several turns, and must not wait for a huge request in each of them. But a
        // client that sends huge requests one at a time is not kept waiting.
        let is_paced = matches!(resource, Resource::Shard { .. } | Resource::Key { .. })
            || !queue.requests.is_empty();
        match window.pause_after(cost as usize, latency).filter(|_| is_paced) {
            Some(pause) => {
                let is_throttled = self.is_throttled(id);
                let longest = if is_throttled { tuning.deadline } else { tuning.resend_timeout };
                let paused = |_| (now + pause.min(longest), Permit { limiter: id, cost });
                self.pausing.extend((0..count).map(paused));
            }
            None => self.release(Permit { limiter: id, cost: count * cost }),
        }
    }

    /// A queue's growth counts only when it is served, so a stalled one is never taken for an overload.
    /// Nor is one whose window is still growing, as it must when round trips suddenly lengthen.
    #[inline]
    fn note_served(&mut self, id: LimiterId, count: u32, tuning: &Tuning, now: Instant) {
        let Limiter { resource, window, queue, .. } = &mut self.limiters[id.0 as usize];
        let class = &mut self.classes[resource.class()];
        let unserved_since = std::mem::replace(&mut queue.last_served, now).max(queue.formed);
        if queue.independent > 0
            && now >= unserved_since + tuning.resend_timeout
            && window.limit() >= 1.0
        {
            queue.moving_since = now;
        }
        let waited_for = if queue.requests.is_empty() { window.excess() } else { usize::MAX };
        class.detector.note_served(waited_for.min(count as usize));
        let was_stalled =
            queue.moving_since > Instant(0) && now < queue.moving_since + tuning.ping_delay;
        if !window.is_growing(tuning) && !was_stalled {
            class.waiting += queue.independent - queue.counted;
            queue.counted = queue.independent;
        }
    }

    /// Gives back a permit that says nothing about the resource.
    #[inline]
    pub fn release(&mut self, permit: Permit) {
        let Limiter { window, queue, .. } = &mut self.limiters[permit.limiter.0 as usize];
        window.release(permit.cost as usize);
        if !queue.requests.is_empty() {
            self.freed.push(permit.limiter);
        }
    }

    /// Whether a queued request may be able to start, or a line may have a demand to send.
    #[inline]
    pub fn has_news(&self) -> bool {
        !self.freed.is_empty() || !self.to_ask.is_empty()
    }

    /// Checks that the windows and the queues hold exactly these permits and these requests.
    pub fn verify<'a>(
        &'a self,
        permits: impl Iterator<Item = &'a Permit>,
        counted_permits: impl Iterator<Item = LimiterId>,
        queued: impl Iterator<Item = (LimiterId, QueuedRequest)>,
    ) -> Consistency {
        CpuCost::EntryVisited.count_many(self.limiters.len());
        let mut expected = vec![(0, 0); self.limiters.capacity()];
        for permit in permits.chain(self.pausing.iter().map(|(_, permit)| permit)) {
            expected[permit.limiter.0 as usize].0 += permit.cost as usize;
        }
        counted_permits.for_each(|id| expected[id.0 as usize].0 += 1);
        for (id, request) in queued {
            let is_there = self.limiters[id.0 as usize].queue.contains(request);
            verify!(is_there, "{request:?} is not in its queue");
            expected[id.0 as usize].1 += 1;
        }
        let queued: usize = expected.iter().map(|(_, waiting)| waiting).sum();
        verify!(queued == self.queued, "{queued} calls are queued, not {}", self.queued);
        let counted: usize = self.limiters.iter().map(|(_, it)| it.queue.counted).sum();
        let waiting: usize = self.classes.iter().map(|class| class.waiting).sum();
        verify!(counted == waiting, "{counted} calls count towards overload, not {waiting}");
        for (index, Limiter { resource, window, queue, is_listed, line, .. }) in &self.limiters {
            let (in_flight, waiting) = (window.in_flight(), queue.requests.len());
            verify!((in_flight, waiting) == expected[index], "{resource:?} has lost count");
            verify!(window.limit() > 0.0, "{resource:?} has a limit of {}", window.limit());
            verify!(waiting == 0 || *is_listed, "no sweep will find the queue for {resource:?}");
            let will_move =
                in_flight > 0 || line.is_some() || self.freed.contains(&LimiterId(index as u32));
            verify!(waiting == 0 || will_move, "requests wait for {resource:?}, which is idle");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_throttles_a_key_only_while_its_writes_meet_contention() {
        let (tuning, at) = (Tuning::default(), |seconds| Instant(0) + Duration::from_secs(seconds));
        let mut admission = Admission::new(&tuning);
        admission.set_slow(true);
        let key = admission.note_key(b"stock", false, &tuning, at(0)).unwrap();
        for second in 0..20 {
            if second < 10 {
                admission.note_contention(key, 40, at(second));
            }
            let permit = admission.acquire(key, 1);
            admission.end_write(permit, Duration::ZERO, &tuning, at(second));
            assert_eq!(admission.is_paced(key), second < 12, "after {second} s");
        }
    }

    #[test]
    fn a_slow_node_serves_a_key_for_which_one_write_has_waited() {
        serve_after_contention(1);
    }

    /// An expected failure: journal/bugs/load/throttled-by-one-wait.md says why.
    #[test]
    #[should_panic(expected = "the next write is refused")]
    fn a_slow_node_serves_a_key_as_soon_as_its_contention_is_over() {
        serve_after_contention(CONTENDED_QUEUE);
    }

    fn serve_after_contention(waiting: u32) {
        let (tuning, at) = (Tuning::default(), |millis| Instant(0) + Duration::from_millis(millis));
        let mut admission = Admission::new(&tuning);
        admission.set_slow(true);
        let key = admission.note_key(b"stock", false, &tuning, at(0)).unwrap();
        admission.note_contention(key, waiting, at(0));
        let permit = admission.acquire(key, 1);
        admission.end_write(permit, Duration::from_millis(8), &tuning, at(8));

        if admission.bottleneck(&[key], 1, 0).is_some() {
            let next = QueuedRequest {
                arrived: at(100),
                serial: 0,
                call: 0,
                cost: 1,
                is_pipelined: false,
            };
            admission.enqueue(key, next, at(100));
        }
        assert_eq!(admission.sweep(&tuning, at(200), |_| None), [], "the next write is refused");
    }

    #[test]
    fn an_overload_of_one_shard_refuses_no_burst_for_another() {
        let (tuning, now) = (Tuning::default(), Instant(0));
        let mut admission = Admission::new(&tuning);
        let [busy, idle] = [(GroupId(0), 2.0), (GroupId(1), 0.0)].map(|(shard, pressure)| {
            admission.add_shard(shard, &tuning);
            let id = admission.shard(shard, false);
            admission.adjust(id, pressure, 1, &tuning, now);
            for serial in 0..100 {
                let request =
                    QueuedRequest { arrived: now, serial, call: 0, cost: 1, is_pipelined: false };
                admission.enqueue(id, request, now);
            }
            id
        });
        admission.classes[0].detector.note_overload(now);
        assert!(admission.refuses_unheard(busy, true, &tuning, now));
        assert!(!admission.refuses_unheard(idle, true, &tuning, now));
    }

    #[test]
    fn an_overload_is_waited_out_for_a_while_unless_a_surge_brought_it() {
        let (tuning, at) = (Tuning::default(), |seconds| Instant(0) + Duration::from_secs(seconds));
        for (offered, expected) in [(61_000, [true, false]), (64_000, [false, false])] {
            let mut admission = Admission::new(&tuning);
            admission.note_demand(Totals { offered: 30_000, served: 30_000 }, at(30));
            admission.note_demand(Totals { offered: 60_000, served: 60_000 }, at(60));
            admission.classes[0].detector.note_overload(at(61));
            admission.note_demand(Totals { offered, served: 60_500 }, at(61));
            assert_eq!([61, 67].map(|now| admission.is_backlog(0, at(now))), expected);
        }
    }
}
