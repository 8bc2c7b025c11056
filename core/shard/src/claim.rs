//! Who holds a key, who waits for it, and who conflicts with whom.
//!
//! Reads share with reads, adds with adds, and different fields of a hash with each other. A
//! request yields to every holder and to every *older* waiter, so the oldest never starves.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{Blob, Instant, protocol::Attempt, step::Fault};

use crate::{
    Tuning,
    escrow::{Escrow, Verdict},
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
        self.writes && self.field.is_none() && self.escrow.is_none()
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
    /// Once granted, it will keep all the others out for two rounds of consensus.
    slow: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Granted,
    Waits,
    /// It waits because its guards depend on how pending adds end.
    Uncertain,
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
    holders: Vec<Claim>,
    /// Oldest first.
    waiters: VecDeque<Waiter>,
    slow_waiters: usize,
}

impl Claims {
    /// `counter` gives the wanted value if it is an integer: nothing else can be shared.
    pub fn admit(
        &self,
        want: &Want,
        priority: Attempt,
        counter: impl FnOnce() -> Option<i64>,
        tuning: &Tuning,
    ) -> Admission {
        let Some(table) = &self.table else { return Admission::Granted };
        let excludes = |other: &Claim| other.want.meets(want) && !other.want.shares_with(want);
        let waiters = table.waiters.iter().map(|waiter| &waiter.claim);
        if waiters.take_while(|other| other.priority < priority).any(excludes) {
            return Admission::Waits;
        }
        let mut met = table.holders.iter().filter(|other| other.want.meets(want)).peekable();
        if met.peek().is_none() {
            return Admission::Granted;
        }
        let (Some(escrow), Some(value)) = (&want.escrow, counter()) else {
            return Admission::Waits;
        };
        let mut excluded = false;
        let sharers = met.map_while(|other| {
            excluded = !other.want.shares_with(want);
            other.want.escrow.as_ref().filter(|_| !excluded)
        });
        match escrow.judge(value, sharers) {
            _ if excluded || table.holders.len() >= tuning.max_sharers => Admission::Waits,
            Verdict::Granted => Admission::Granted,
            Verdict::Refused(fault) => Admission::Fails(fault),
            Verdict::Uncertain => Admission::Uncertain,
        }
    }

    pub fn holders(&self) -> &[Claim] {
        self.table.as_ref().map_or(&[], |table| &table.holders)
    }

    pub fn has_waiters(&self) -> bool {
        self.table.as_ref().is_some_and(|table| !table.waiters.is_empty())
    }

    pub fn waiters(&self) -> impl Iterator<Item = &Claim> {
        self.table.iter().flat_map(|table| &table.waiters).map(|waiter| &waiter.claim)
    }

    pub fn has_room(&self, slow: bool, tuning: &Tuning) -> bool {
        self.table.as_ref().is_none_or(|table| {
            table.waiters.len() < tuning.max_queue
                && !(slow && table.slow_waiters >= tuning.max_exclusive_queue)
        })
    }

    pub fn hold(&mut self, claim: Claim) {
        self.table.get_or_insert_default().holders.push(claim);
    }

    pub fn release(&mut self, attempt: Attempt) {
        self.change(|table| {
            if let Some(place) = table.holders.iter().position(|claim| claim.attempt == attempt) {
                table.holders.swap_remove(place);
            }
        });
    }

    pub fn enqueue(&mut self, claim: Claim, slow: bool) {
        let table = self.table.get_or_insert_default();
        let place = table.waiters.partition_point(|other| other.claim.priority <= claim.priority);
        table.waiters.insert(place, Waiter { claim, slow });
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
        self.table.take_if(|table| table.holders.is_empty() && table.waiters.is_empty());
    }
}
