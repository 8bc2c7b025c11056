//! Who holds a key, who waits for it, and who conflicts with whom.
//!
//! Reads share with reads, adds with adds, and different fields of a hash with each other. A
//! request yields to every holder and to every *older* waiter, so the oldest never starves. But one
//! that will hold nothing passes those that will: it is done in an instant, and delays none of them.

use std::{collections::VecDeque, time::Duration};

use smallvec::SmallVec;
use tallyport_model::{Blob, Instant, protocol::Attempt, step::Fault};

use crate::{
    Tuning,
    escrow::{Escrow, Pool, Verdict},
};

/// Heat is counted over windows of this length.
const WINDOW: Duration = Duration::from_millis(125);

/// What a request needs of one key, or of one field.
#[derive(Debug, Clone)]
pub struct Want {
    pub field: Option<Blob>,
    pub writes: bool,
    pub escrow: Option<Escrow>,
}

impl Want {
    pub fn overlaps(&self, field: Option<&Blob>) -> bool {
        self.field.is_none() || field.is_none() || self.field.as_ref() == field
    }

    /// Whether the two touch, sharing aside.
    pub fn meets(&self, other: &Want) -> bool {
        (self.writes || other.writes) && self.overlaps(other.field.as_ref())
    }

    /// Whether it conflicts with every other want on its key.
    pub fn bars_all(&self) -> bool {
        self.is_exclusive() && self.field.is_none()
    }

    fn is_exclusive(&self) -> bool {
        self.writes && self.escrow.is_none()
    }

    fn shares_with(&self, other: &Want) -> bool {
        self.escrow.is_some() && other.escrow.is_some() && self.field == other.field
    }
}

#[derive(Debug, Clone)]
pub struct Claim {
    pub attempt: Attempt,
    pub priority: Attempt,
    pub want: Want,
}

struct Waiter {
    claim: Claim,
    /// Whether it will go on to hold the key, for two rounds of consensus.
    holds: bool,
    /// Whether it will keep all the others out meanwhile.
    slow: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Granted,
    Waits,
    /// It waits because its guards depend on how pending adds end.
    Uncertain,
    /// It could share, but too many do. Waiting would have it wound thousands that do it no harm.
    Crowded,
    Fails(Fault),
}

/// Most keys are claimed by nobody, and then this is a null pointer and a count.
#[derive(Default)]
pub struct Claims {
    table: Option<Box<Table>>,
    window: u32,
    requests: u16,
    requests_before: u16,
}

#[derive(Default)]
struct Table {
    /// In order of field, and so with the whole key first. None is empty.
    locks: SmallVec<[Lock; 1]>,
    /// Oldest first.
    waiters: VecDeque<Waiter>,
    slow_waiters: usize,
}

/// The holders of the whole key or of one field, summed up so that thousands cost no more than one.
struct Lock {
    field: Option<Blob>,
    /// In order of arrival, which is nearly the order in which they leave.
    holders: VecDeque<Claim>,
    writers: u32,
    /// How many of them have no part in `pool`.
    unshared: u32,
    pool: Pool,
}

impl Table {
    fn find(&self, field: Option<&Blob>) -> Result<usize, usize> {
        self.locks.binary_search_by(|lock| lock.field.as_ref().cmp(&field))
    }

    /// The locks that overlap a field, or the whole key.
    fn locks_on(&self, field: Option<&Blob>) -> impl Iterator<Item = &Lock> {
        let only = |field| self.find(field).map_or(&[][..], |place| &self.locks[place..=place]);
        let (wide, exact) =
            if field.is_some() { (only(None), only(field)) } else { (&self.locks[..], &[][..]) };
        wide.iter().chain(exact)
    }
}

impl Claims {
    /// Whether a waiter that this want must yield to is ahead of it.
    pub fn is_behind(&self, want: &Want, priority: Attempt, holds: bool) -> bool {
        let waiters = self.table.iter().flat_map(|table| &table.waiters);
        let older = waiters.take_while(|waiter| waiter.claim.priority < priority);
        let mut ahead = older.filter(|it| holds || !it.holds).map(|it| &it.claim.want);
        ahead.any(|other| other.meets(want) && !other.shares_with(want))
    }

    /// What the holders allow. `counter` gives the wanted value if it is an integer: nothing else
    /// can be shared.
    pub fn admit(
        &self,
        want: &Want,
        counter: impl FnOnce() -> Option<i64>,
        tuning: &Tuning,
    ) -> Admission {
        let locks = self.table.iter().flat_map(|table| table.locks_on(want.field.as_ref()));
        let mut met = locks.filter(|lock| want.writes || lock.writers > 0);
        let Some(lock) = met.next() else { return Admission::Granted };
        let open = lock.field == want.field && lock.unshared == 0 && met.next().is_none();
        let shared = want.escrow.as_ref().filter(|_| open);
        match shared.and_then(|escrow| Some(escrow.judge(counter()?, &lock.pool))) {
            None => Admission::Waits,
            Some(Verdict::Granted) if lock.holders.len() >= tuning.max_sharers => {
                Admission::Crowded
            }
            Some(Verdict::Granted) => Admission::Granted,
            Some(Verdict::Refused(fault)) => Admission::Fails(fault),
            Some(Verdict::Uncertain) => Admission::Uncertain,
        }
    }

    pub fn is_held(&self) -> bool {
        self.table.as_ref().is_some_and(|table| !table.locks.is_empty())
    }

    /// Those whose claims overlap a field, or the whole key.
    pub fn holders<'a>(&'a self, field: Option<&'a Blob>) -> impl Iterator<Item = &'a Claim> {
        let locks = self.table.iter().flat_map(move |table| table.locks_on(field));
        locks.flat_map(|lock| &lock.holders)
    }

    pub fn has_waiters(&self) -> bool {
        self.table.as_ref().is_some_and(|table| !table.waiters.is_empty())
    }

    pub fn waiters(&self) -> impl Iterator<Item = &Claim> {
        self.table.iter().flat_map(|table| &table.waiters).map(|waiter| &waiter.claim)
    }

    /// The waiters that may be able to go on, in the order in which to try them: first those that
    /// will hold nothing, then the others, each as far as the first that would bar all behind it.
    pub fn next_in_line(&self) -> Vec<Attempt> {
        let mut next = Vec::new();
        for holds in [false, true] {
            let waiters = self.table.iter().flat_map(|table| &table.waiters);
            for waiter in waiters.filter(|waiter| holds || !waiter.holds) {
                next.extend((waiter.holds == holds).then_some(waiter.claim.attempt));
                if waiter.claim.want.bars_all() {
                    break;
                }
            }
        }
        next
    }

    pub fn has_room(&self, want: &Want, holds: bool, tuning: &Tuning) -> bool {
        self.table.as_ref().is_none_or(|table| {
            table.waiters.len() < tuning.max_queue
                && !(holds
                    && want.is_exclusive()
                    && table.slow_waiters >= tuning.max_exclusive_queue)
        })
    }

    pub fn hold(&mut self, claim: Claim) {
        let table = self.table.get_or_insert_default();
        let place = table.find(claim.want.field.as_ref()).unwrap_or_else(|place| {
            let (field, holders) = (claim.want.field.clone(), VecDeque::with_capacity(1));
            let lock = Lock { field, holders, writers: 0, unshared: 0, pool: Pool::of([]) };
            table.locks.insert(place, lock);
            place
        });
        let lock = &mut table.locks[place];
        lock.writers += u32::from(claim.want.writes);
        match &claim.want.escrow {
            Some(escrow) => lock.pool.add(escrow),
            None => lock.unshared += 1,
        }
        lock.holders.push_back(claim);
    }

    pub fn release(&mut self, attempt: Attempt, field: Option<&Blob>) {
        self.change(|table| {
            let place = table.find(field).expect("only what is held is released");
            let Lock { holders, writers, unshared, pool, .. } = &mut table.locks[place];
            let holder = holders.iter().position(|claim| claim.attempt == attempt);
            let Claim { want, .. } = holder.and_then(|at| holders.remove(at)).expect("it is held");
            *writers -= u32::from(want.writes);
            match &want.escrow {
                _ if holders.is_empty() => drop(table.locks.remove(place)),
                Some(escrow) => pool.remove(escrow, holders.iter().flat_map(|it| &it.want.escrow)),
                None => *unshared -= 1,
            }
        });
    }

    pub fn enqueue(&mut self, claim: Claim, holds: bool) {
        let (table, slow) =
            (self.table.get_or_insert_default(), holds && claim.want.is_exclusive());
        let place = table.waiters.partition_point(|other| other.claim.priority <= claim.priority);
        table.waiters.insert(place, Waiter { claim, holds, slow });
        table.slow_waiters += usize::from(slow);
    }

    pub fn dequeue(&mut self, attempt: Attempt) {
        self.change(|table| {
            let place = table.waiters.iter().position(|waiter| waiter.claim.attempt == attempt);
            if let Some(waiter) = place.and_then(|place| table.waiters.remove(place)) {
                table.slow_waiters -= usize::from(waiter.slow);
            }
        });
    }

    /// Stops younger adds from passing this waiter, so that the counter's range can narrow.
    pub fn bar_the_way(&mut self, attempt: Attempt, field: Option<&Blob>) {
        self.change(|table| {
            let claims = table.waiters.iter_mut().map(|waiter| &mut waiter.claim);
            for claim in claims.filter(|it| it.attempt == attempt && it.want.overlaps(field)) {
                claim.want.escrow = None;
            }
        });
    }

    /// Counts one exclusive request. Returns its number in this window, and the rate a second.
    pub fn warm(&mut self, now: Instant) -> (u16, u32) {
        let window = (now.0 / WINDOW.as_nanos() as u64) as u32;
        if window != self.window {
            let adjacent = window == self.window.wrapping_add(1);
            self.requests_before = if adjacent { self.requests } else { 0 };
            (self.window, self.requests) = (window, 0);
        }
        self.requests = self.requests.saturating_add(1);
        let per_window = u32::from(self.requests.max(self.requests_before));
        (self.requests, per_window * (1000 / WINDOW.as_millis() as u32))
    }

    fn change(&mut self, change: impl FnOnce(&mut Table)) {
        if let Some(table) = &mut self.table {
            change(table);
        }
        self.table.take_if(|table| table.locks.is_empty() && table.waiters.is_empty());
    }
}
