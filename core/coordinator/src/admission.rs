//! Admission control: how much work a coordinator starts, and what happens to the rest.
//!
//! Overload must queue *here*, where nothing has been spent on a request and it holds no locks,
//! and not in the shards. Everything that can be a bottleneck therefore has a [limiter](Resource):
//! each shard, each key for which requests are waiting, and the room for large messages. A request
//! holds a [`Permit`] from each limiter that it uses, and if any of them is full, it waits in the
//! queue of the fullest. A slow shard or a contended key thus fills only its own queue.
//!
//! - [`window`] says how the limits follow the measured rate and delay.
//! - [`queue`] says who is served next, and who is answered `OVERLOADED`.
//! - [`popularity`] finds the keys whose traffic must not crowd out everybody else's.

mod popularity;
mod queue;
mod window;

use std::{hash::BuildHasher, time::Duration};

use slab::Slab;
use smallvec::SmallVec;
use tallyport_model::{Blob, GroupId, HashMap, Instant, event::Event, protocol::Contention};

pub use self::queue::Queued;
use self::{popularity::Popularity, queue::AdmissionQueue, window::Window};
use crate::Tuning;

/// Each shard's window is at least this large, however many shards share `Tuning::window_floor`.
const LEAST_SHARD_WINDOW: usize = 4;
const CONTENDED_KEY_WINDOW: usize = 4;
/// A key that serves its waiters in groups takes each anchor in turn, so a fair wait for it is long.
const GROUP_HORIZON: Duration = Duration::from_millis(250);
/// No request starts while one of its limiters has this many times its limit in flight.
const MAX_OVERDRAFT: f32 = 1.5;
/// A key keeps its limiter for this long after a shard last said that requests were waiting for it.
const CONTENTION_TTL: Duration = Duration::from_secs(1);
/// A key for which this many requests wait is worth a line in the log.
const NOTEWORTHY_QUEUE: usize = 32;
/// A request of this weight takes whole turns of its workers. If others are waiting, the next does
/// not start until this many times as long again has passed, or this much time at most.
const HUGE_WEIGHT: usize = 8 << 20;
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_millis(600);

/// Stands for a key. Two keys with one hash would only share a limit.
type KeyHash = u64;

fn hash_of(key: &[u8]) -> KeyHash {
    HashMap::<(), ()>::default().hasher().hash_one(key)
}

/// Something that only so many requests should use at once.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Resource {
    Shard(GroupId),
    /// A key for which requests are waiting in its shard. Reads and writes are limited apart.
    ContendedKey {
        key: KeyHash,
        is_read: bool,
    },
    /// A hot key, or a field of one, that each attempt must hold alone for two rounds of consensus.
    ExclusiveKey(Blob, Option<Blob>),
    /// For these two, a permit is for a number of bytes.
    LargeReads,
    LargeWrites,
}

/// Names a limiter for as long as anybody holds its permit or waits for one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LimiterId(u32);

/// One request's share of one limiter.
#[derive(Debug)]
pub struct Permit {
    pub limiter: LimiterId,
    weight: usize,
    /// When it was granted, if so little else was in flight that its delay shows the bare latency.
    unloaded_since: Option<Instant>,
}

/// Where a request is waiting.
#[derive(Debug, Clone, Copy)]
pub struct QueuePlace {
    pub limiter: LimiterId,
    flow: queue::Flow,
}

pub type Limiters = SmallVec<[LimiterId; 8]>;

/// One resource's limit, and the requests that wait for it.
pub struct Limiter {
    resource: Resource,
    window: Window,
    queue: AdmissionQueue,
    /// When a shard last said that its key was contended.
    contended_at: Option<Instant>,
    was_logged: bool,
    /// Whether it is in `Admission::busy`.
    is_listed: bool,
}

/// All of a coordinator's limiters.
#[derive(Default)]
pub struct Admission {
    /// The shards' come first, in order, and are never removed.
    limiters: Slab<Limiter>,
    shards: u16,
    others: HashMap<Resource, LimiterId>,
    /// The limiters that a sweep must visit: those with a queue, and all that are not a shard's.
    busy: Vec<LimiterId>,
    /// Limiters that have a queue, and may have room for the first in it.
    freed: Vec<LimiterId>,
    /// The permits of huge requests that have ended, and when each is to be given back.
    pausing: Vec<(Instant, Permit)>,
    popularity: Popularity,
    queued: usize,
    /// Until when some queue may be overloaded.
    overloaded_until: Instant,
}

impl Admission {
    pub fn set_shards(&mut self, shards: u16, tuning: &Tuning) {
        let least = LEAST_SHARD_WINDOW.min(tuning.window_floor);
        let floor = (tuning.window_floor / usize::from(shards.max(1))).max(least);
        for shard in (self.shards..shards).map(GroupId) {
            let id =
                self.insert(Resource::Shard(shard), Window::adaptive(floor, tuning.target_delay));
            assert_eq!(id, Admission::shard(shard), "the number of shards changed under load");
        }
        self.shards = self.shards.max(shards);
    }

    pub fn shard(shard: GroupId) -> LimiterId {
        LimiterId(shard.0.into())
    }

    /// The shard that a limiter protects, unless it protects something else.
    pub fn shard_of(&self, id: LimiterId) -> Option<GroupId> {
        (id.0 < self.shards.into()).then_some(GroupId(id.0 as u16))
    }

    /// How many requests are waiting, in all of the queues together.
    pub fn queued(&self) -> usize {
        self.queued
    }

    pub fn is_idle(&self) -> bool {
        self.busy.is_empty()
    }

    /// The limiters that a new request needs.
    pub fn limiters_for<'a>(
        &self,
        shards: impl Iterator<Item = GroupId>,
        keys: impl Iterator<Item = &'a [u8]>,
        is_read: bool,
    ) -> Limiters {
        let mut limiters: Limiters = shards.map(Admission::shard).collect();
        if !self.others.is_empty() {
            let first_key = limiters.len();
            for key in keys {
                let id = self.others.get(&Resource::ContendedKey { key: hash_of(key), is_read });
                limiters.extend(id.copied().filter(|id| !limiters[first_key..].contains(id)));
            }
        }
        limiters
    }

    /// Whether any queue is refusing requests on arrival.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Whether a request that would have to wait for this limiter is to be refused instead.
    pub fn refuses<'a>(
        &mut self,
        id: LimiterId,
        keys: impl Iterator<Item = &'a [u8]>,
        tuning: &Tuning,
        now: Instant,
    ) -> bool {
        if !self[id].queue.is_overloaded(now) {
            return false;
        }
        let flow = self.shard_of(id).and_then(|_| self.classify(keys));
        let Limiter { window, queue, .. } = &mut self[id];
        // A window's worth is served in about one horizon, and a fixed window's at an unknown pace.
        let capacity = window.limit().max(tuning.short_queue / 16);
        let is_full = queue.is_full_for(flow, capacity);
        if is_full {
            queue.note_refusal(tuning, now);
            self.overloaded_until = now + tuning.burst_interval;
        }
        is_full
    }

    fn classify<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>) -> queue::Flow {
        self.popularity.classify(keys.map(hash_of))
    }

    /// The limiter for a resource whose limit does not adapt.
    pub fn fixed(&mut self, resource: Resource, tuning: &Tuning) -> LimiterId {
        let limit = match resource {
            Resource::ExclusiveKey(..) => tuning.exclusive_key_limit,
            _ => tuning.large_bytes_limit,
        };
        self.others
            .get(&resource)
            .copied()
            .unwrap_or_else(|| self.insert(resource, Window::fixed(limit)))
    }

    /// A shard has said that requests are waiting for one of its keys. Returns that key's limiter,
    /// and an event if this is the first time that many have been.
    pub fn note_contention(
        &mut self,
        shard: GroupId,
        Contention { key, waiting, is_served_in_groups }: Contention,
        is_read: bool,
        now: Instant,
    ) -> (LimiterId, Option<Event>) {
        // Its permits are held through all of a transaction's rounds, and a shard's through one.
        let mut horizon = 6 * self[Admission::shard(shard)].window.horizon();
        if is_served_in_groups {
            horizon = horizon.max(GROUP_HORIZON);
        }
        let resource = Resource::ContendedKey { key: hash_of(&key), is_read };
        let known = self.others.get(&resource).copied();
        let id =
            known.unwrap_or_else(|| self.insert(resource, Window::fixed(CONTENDED_KEY_WINDOW)));
        let limiter = &mut self[id];
        limiter.window.set_horizon(horizon);
        limiter.contended_at = Some(now);
        let waiting = waiting as usize + limiter.queue.len();
        let is_news =
            waiting >= NOTEWORTHY_QUEUE && !std::mem::replace(&mut limiter.was_logged, true);
        (id, is_news.then(|| Event::hot_key(&key, waiting)))
    }

    /// The limiter in whose queue a request must wait, if any of these has no room for it.
    pub fn fullest(
        &mut self,
        limiters: &[LimiterId],
        weight: usize,
        now: Instant,
    ) -> Option<LimiterId> {
        let mut fullest: Option<(f32, LimiterId)> = None;
        for &id in limiters {
            let Limiter { window, queue, .. } = &mut self[id];
            if !window.has_room(weight, now) || !queue.is_empty() {
                let load = window.load();
                fullest = fullest.filter(|&(highest, _)| highest >= load).or(Some((load, id)));
            }
        }
        fullest.map(|(_, id)| id)
    }

    /// The limiter in whose queue a request must wait again, having reached the front of another.
    ///
    /// Such a request may overdraw its other limiters, since one that needs many would never find
    /// all of them free at once. But it may not do so without bound.
    pub fn overdrawn(&mut self, limiters: &[LimiterId], now: Instant) -> Option<LimiterId> {
        limiters.iter().copied().find(|&id| {
            let window = &mut self[id].window;
            !window.has_room(1, now) && window.load() >= MAX_OVERDRAFT
        })
    }

    pub fn acquire(&mut self, limiter: LimiterId, weight: usize, now: Instant) -> Permit {
        let Limiter { window, queue, .. } = &mut self[limiter];
        if queue.is_empty() {
            queue.note_drained();
        }
        // A huge request goes alone.
        let is_unloaded = window.acquire(weight) || weight >= HUGE_WEIGHT;
        Permit { limiter, weight, unloaded_since: is_unloaded.then_some(now) }
    }

    /// Gives back a permit whose work is done, which shows that the resource can take more.
    pub fn complete(&mut self, permit: Permit, now: Instant) {
        let latency = permit.unloaded_since.map(|since| now - since);
        self[permit.limiter].window.note_completion(latency, now);
        self.release(permit);
    }

    /// As [`Admission::release`], but huge requests do not follow one another without a pause. A trade
    /// takes several turns, and would otherwise wait for one of them in each.
    pub fn release_with_pause(&mut self, permit: Permit, now: Instant) {
        match permit.unloaded_since {
            Some(since)
                if permit.weight >= HUGE_WEIGHT && !self[permit.limiter].queue.is_empty() =>
            {
                self.pausing.push((now + MAX_PAUSE.min((now - since) * PAUSE_FACTOR), permit));
            }
            _ => self.release(permit),
        }
    }

    /// Gives back a permit that says nothing about the resource.
    pub fn release(&mut self, permit: Permit) {
        let limiter = &mut self[permit.limiter];
        limiter.window.release(permit.weight);
        if !limiter.queue.is_empty() {
            limiter.queue.note_progress();
            self.freed.push(permit.limiter);
        }
    }

    /// Queues a request, unless there is no room even for that. A short queue always has room, so
    /// that one destination's backlog cannot shut out the others.
    pub fn enqueue<'a>(
        &mut self,
        limiter: LimiterId,
        request: Queued,
        keys: impl Iterator<Item = &'a [u8]>,
        tuning: &Tuning,
    ) -> Option<QueuePlace> {
        let flow = self.shard_of(limiter).and_then(|_| self.classify(keys));
        if self.queued >= tuning.max_requests
            && self[limiter].queue.len_of(flow) >= tuning.short_queue
        {
            return None;
        }
        self.queued += 1;
        self[limiter].queue.push(flow, request);
        self.list(limiter);
        Some(QueuePlace { limiter, flow })
    }

    /// Takes out a request that has ended while it waited.
    pub fn withdraw(&mut self, place: QueuePlace, call: usize) {
        self.queued -= 1;
        self[place.limiter].queue.remove(place.flow, call);
    }

    /// The next request for which a limiter has room. The caller must acquire its permits at once.
    pub fn next_admitted(&mut self, now: Instant) -> Option<(LimiterId, Queued)> {
        while let Some(&id) = self.freed.last() {
            // A limiter whose queue has emptied may have been removed since.
            if let Some(Limiter { window, queue, .. }) = self.limiters.get_mut(id.0 as usize)
                && let Some(request) = queue.pop_if(|next| window.has_room(next.weight, now))
            {
                self.queued -= 1;
                return Some((id, request));
            }
            self.freed.pop();
        }
        None
    }

    /// Takes out the requests that have waited too long, and forgets the limiters that are unused.
    /// `outage` says for how long a shard has had no leader, if it has none.
    pub fn sweep(
        &mut self,
        tuning: &Tuning,
        now: Instant,
        outage: impl Fn(GroupId) -> Option<Duration>,
    ) -> Vec<(LimiterId, Queued)> {
        while let Some(place) = self.pausing.iter().position(|(until, _)| *until <= now) {
            let (_, permit) = self.pausing.swap_remove(place);
            self.release(permit);
        }
        let (is_crowded, mut expired) = (self.queued >= tuning.short_queue, Vec::new());
        for id in std::mem::take(&mut self.busy) {
            let outage = self.shard_of(id).and_then(&outage);
            let Limiter { resource, queue, .. } = &mut self[id];
            // A key may serve only a few hundred requests a second, so even a few are a long wait.
            let is_for_key =
                matches!(resource, Resource::ContendedKey { .. } | Resource::ExclusiveKey(..));
            let is_crowded = is_crowded || is_for_key && queue.len() >= tuning.short_queue / 8;
            let timeout = queue.timeout(outage, is_crowded, tuning, now);
            let before = expired.len();
            queue.expire(timeout, now, |request| expired.push((id, request)));
            if expired.len() > before {
                queue.note_refusal(tuning, now);
            }
            if queue.is_overloaded(now) {
                self.overloaded_until = now + tuning.burst_interval;
            }
            self.list_or_forget(id, now);
        }
        self.queued -= expired.len();
        expired
    }

    fn list_or_forget(&mut self, id: LimiterId, now: Instant) {
        let is_shard = self.shard_of(id).is_some();
        let limiter = &mut self[id];
        let is_contended = limiter.contended_at.is_some_and(|at| now - at < CONTENTION_TTL);
        limiter.is_listed = false;
        if !limiter.queue.is_empty() {
            self.freed.push(id);
            self.list(id);
        } else if !is_shard && (is_contended || !limiter.window.is_empty()) {
            // While a key is no longer contended, its limiter only drains.
            if !is_contended && limiter.contended_at.take().is_some() {
                let resource = limiter.resource.clone();
                self.others.remove(&resource);
            }
            self.list(id);
        } else if !is_shard {
            let limiter = self.limiters.remove(id.0 as usize);
            if self.others.get(&limiter.resource) == Some(&id) {
                self.others.remove(&limiter.resource);
            }
        }
    }

    fn insert(&mut self, resource: Resource, window: Window) -> LimiterId {
        let (queue, is_shard) = (AdmissionQueue::default(), matches!(resource, Resource::Shard(_)));
        let id = LimiterId(self.limiters.vacant_key() as u32);
        if !is_shard {
            self.others.insert(resource.clone(), id);
            self.busy.push(id);
        }
        let (contended_at, was_logged, is_listed) = (None, false, !is_shard);
        self.limiters.insert(Limiter {
            resource,
            window,
            queue,
            contended_at,
            was_logged,
            is_listed,
        });
        id
    }

    fn list(&mut self, id: LimiterId) {
        if !std::mem::replace(&mut self[id].is_listed, true) {
            self.busy.push(id);
        }
    }
}

impl std::ops::Index<LimiterId> for Admission {
    type Output = Limiter;

    fn index(&self, id: LimiterId) -> &Limiter {
        &self.limiters[id.0 as usize]
    }
}

impl std::ops::IndexMut<LimiterId> for Admission {
    fn index_mut(&mut self, id: LimiterId) -> &mut Limiter {
        &mut self.limiters[id.0 as usize]
    }
}
