//! The line for a full lock: one fair queue of all the requests that wait for it in coordinators.
//!
//! An attempt that waits in a lock holds its other keys meanwhile, so a lock takes only enough
//! waiters to keep it busy. The rest are turned away, and wait in their coordinators, where they hold
//! nothing. Each coordinator says how many it has and how long the first has waited. As waiters leave
//! the lock, the leader gives their [room](tallyport_model::room) to whoever has waited longest.
//!
//! Only the leader sees all of the demand, so it also judges overload. A line that cannot be served
//! in time serves the newest first, and its coordinators refuse the rest promptly.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    Address, Instant, coverage,
    cpu_cost::CpuCost,
    room::{GRANT_TTL, Room},
};

use crate::limits::locks_line::{
    BUSY_WAITERS, MAX_SERVICE_TIME, MEMBER_TTL, OVERLOADED_LENGTH, OVERLOADED_PATIENCE,
    OVERLOADED_WAIT, PATIENCE_PER_MEMBER, PERIOD,
};

/// How many wait in the lock itself.
#[derive(Debug, Clone, Copy, Default)]
pub struct Occupancy {
    /// The waiters that will hold it alone.
    pub exclusive: usize,
    /// How many more waiters of any kind it takes.
    pub free: usize,
}

/// A coordinator that asks before it sends.
#[derive(Default)]
struct Member {
    asked: Instant,
    /// Its place in `Line::queue` and its number of requests, while it waits.
    demand: Option<(Instant, usize)>,
    /// The room that it was last given and when, until it asks again.
    grant: Option<(Instant, usize)>,
}

struct Overload {
    period_began: Instant,
    /// How many demands in this period were given all that they asked for, and how many were not.
    met: u32,
    unmet: u32,
}

pub struct Line {
    members: BTreeMap<Address, Member>,
    /// The coordinators that wait, by when their next requests began to.
    queue: BTreeSet<(Instant, Address)>,
    /// The sums of the members' demands and of their grants.
    waiting: usize,
    granted: usize,
    /// How many requests may be on their way to the lock or wait to hold it alone. It doubles
    /// while they leave the lock idle, as those do that share it or that fail a guard.
    limit: usize,
    /// The usual time for each request that is given room, and since when the next has been waiting.
    service_time: Duration,
    serving_since: Instant,
    overload: Option<Overload>,
    /// When it last turned anybody away or kept anybody waiting.
    needed_at: Instant,
    /// Whether the lock has been full of exclusive holders. Any others pile up only in a stall.
    takes_turns: bool,
}

impl Line {
    pub fn new(now: Instant) -> Line {
        Line {
            members: BTreeMap::new(),
            queue: BTreeSet::new(),
            waiting: 0,
            granted: 0,
            limit: BUSY_WAITERS,
            service_time: Duration::ZERO,
            serving_since: now,
            overload: None,
            needed_at: now,
            takes_turns: false,
        }
    }

    /// Whether others are waiting, and this coordinator's requests have not waited their turn.
    pub fn would_be_jumped_by(&self, coordinator: Address) -> bool {
        !self.queue.is_empty() && !self.members.contains_key(&coordinator)
    }

    /// A request has found the lock full, of waiters that take turns or of any kind.
    pub fn note_full(&mut self, takes_turns: bool, now: Instant) {
        self.takes_turns |= takes_turns;
        self.needed_at = now;
    }

    /// Takes a coordinator's demand in place of its last.
    pub fn ask(
        &mut self,
        from: Address,
        requests: usize,
        waited: Duration,
        lock: Occupancy,
        now: Instant,
    ) {
        if self.queue.is_empty() && self.granted == 0 {
            self.serving_since = now;
        }
        self.take_demand(from);
        let member = self.members.entry(from).or_default();
        member.asked = now;
        if let Some((_, used)) = member.grant.take() {
            self.granted -= used;
            self.limit = match lock.exclusive {
                0 if self.waiting + requests > 0 => (self.limit + used).min(lock.free),
                0..BUSY_WAITERS => self.limit,
                _ => self.limit / 2,
            }
            .max(BUSY_WAITERS);
        }
        if requests > 0 {
            let since = Instant(now.0.saturating_sub(waited.as_nanos() as u64));
            member.demand = Some((since, requests));
            self.queue.insert((since, from));
            self.waiting += requests;
        }
    }

    /// Hands out the room that the lock has.
    pub fn serve(&mut self, lock: Occupancy, now: Instant, mut tell: impl FnMut(Address, Room)) {
        let room = self.limit.saturating_sub(lock.exclusive).min(lock.free);
        while self.granted < room {
            // When not all can be served in time the newest goes first, since it still can be.
            let next = if self.overload.is_some() { self.queue.last() } else { self.queue.first() };
            let Some(&(_, next)) = next else { return };
            let share = (room - self.granted).div_ceil(self.queue.len());
            let wanted = self.take_demand(next);
            let given = share.min(wanted);
            self.members.entry(next).or_default().grant = Some((now, given));
            self.granted += given;
            self.note_served(given, wanted - given, now);
            coverage::reached("a leader gives a coordinator room in a lock");
            tell(next, self.room_for(given));
        }
        if !self.queue.is_empty() {
            self.needed_at = now;
        }
    }

    fn note_served(&mut self, requests: usize, left: usize, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.serving_since, now);
        let sample = elapsed.min(MAX_SERVICE_TIME) / requests as u32;
        self.service_time = (self.service_time * 7 + sample) / 8;
        let waiting = self.waiting + left;
        let is_too_long = waiting >= OVERLOADED_LENGTH.get()
            && self.service_time.mul_f64(waiting as f64) >= OVERLOADED_WAIT;
        match &mut self.overload {
            Some(overload) if left == 0 => overload.met += 1,
            Some(overload) => overload.unmet += 1,
            None if is_too_long => {
                coverage::reached("a lock's line is found to be overloaded");
                self.overload = Some(Overload { period_began: now, met: 0, unmet: 0 });
            }
            None => {}
        }
    }

    /// Lets time pass: forgets those who have gone silent, and ends the waits of an overload.
    pub fn sweep(&mut self, now: Instant, mut tell: impl FnMut(Address, Room)) {
        CpuCost::EntryVisited.count_many(self.members.len());
        let patience = match self.overload {
            Some(_) => OVERLOADED_PATIENCE.max(PATIENCE_PER_MEMBER * self.members.len() as u32),
            None => MEMBER_TTL,
        };
        let mut expired = Vec::new();
        for (&address, member) in &mut self.members {
            if let Some((_, unused)) = member.grant.take_if(|(at, _)| now - *at >= GRANT_TTL) {
                self.granted -= unused;
            }
            if member.demand.is_some() && now - member.asked >= patience.min(MEMBER_TTL) {
                expired.push(address);
            }
        }
        for address in expired {
            self.take_demand(address);
            self.overload.iter_mut().for_each(|overload| overload.unmet += 1);
            tell(address, self.room_for(0));
        }
        self.members.retain(|_, it| now - it.asked < MEMBER_TTL || it.grant.is_some());
        if let Some(Overload { met, unmet, .. }) =
            self.overload.take_if(|it| now - it.period_began >= PERIOD)
            && unmet * 4 > met
        {
            self.overload = Some(Overload { period_began: now, met: 0, unmet: 0 });
        }
    }

    /// Whether the lock has lately had room for everybody, or the stall that filled it is over.
    pub fn is_unneeded(&self, is_half_empty: bool, now: Instant) -> bool {
        !self.takes_turns && is_half_empty
            || self.queue.is_empty() && self.overload.is_none() && now - self.needed_at >= PERIOD
    }

    /// The coordinators that are waiting for room.
    pub fn waiting_coordinators(&self) -> impl Iterator<Item = Address> {
        self.queue.iter().map(|&(_, address)| address)
    }

    /// Takes a coordinator out of the queue, and returns for how many requests it had asked.
    fn take_demand(&mut self, coordinator: Address) -> usize {
        let demand = self.members.get_mut(&coordinator).and_then(|it| it.demand.take());
        let Some((since, requests)) = demand else { return 0 };
        self.queue.remove(&(since, coordinator));
        self.waiting -= requests;
        requests
    }

    pub fn room_for(&self, requests: usize) -> Room {
        Room::For { requests: requests as u32, is_overloaded: self.overload.is_some() }
    }
}
