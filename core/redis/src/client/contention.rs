//! A read-modify-write's places in the queues of the keys that it has found changed.
//!
//! Its first try takes none, so a command on quiet keys pays nothing for them.

use std::time::Duration;

use tallyport_model::{
    Instant, Slot, Timestamp,
    request::Request,
    step::{Claimant, Op, Reservation, Step, Steps, Traits},
};

use crate::{
    api::Moment,
    limits::contention::{FIRST_LEASE, MAX_PLACES},
    plan::{scripts::Place, seed::Seed},
};

#[derive(Default)]
pub struct Contention {
    claimant: Option<Claimant>,
    /// When the latest try began.
    began: Option<Instant>,
    lease: Duration,
    places: Vec<Place>,
    /// The keys on whose versions the latest try depends.
    consulted: Vec<Place>,
    /// Whether a shard may be keeping a place for it.
    is_queued: bool,
}

impl Contention {
    /// The command's first read gives it its age, on the clock that orders transactions. An answer for
    /// which no shard was asked has no timestamp.
    pub fn note_read(&mut self, at: Timestamp, seed: Seed) {
        if at > Timestamp(0) {
            self.claimant.get_or_insert(Claimant::new(at, seed.0));
        }
    }

    /// A try begins. Any earlier one has found a key changed.
    pub fn note_try(&mut self, moment: Moment) {
        let took =
            self.began.replace(moment.now).map(|began| moment.now - began).unwrap_or_default();
        // A try that has stood in a queue says nothing of how long the next will need its keys.
        let took = if self.places.is_empty() { took } else { Duration::ZERO };
        self.lease = self.lease.max(took).saturating_mul(2).max(FIRST_LEASE);
        let consulted = std::mem::take(&mut self.consulted);
        self.note_changed(consulted);
    }

    /// Returns whether any of them is to be reserved that was not before.
    pub fn note_changed(&mut self, places: Vec<Place>) -> bool {
        let before = self.places.len();
        let is_shard = |(key, _): &Place| *key == Slot::of(key).some_key();
        let mut counted = self.places.iter().filter(|place| !is_shard(place)).count();
        for place in places {
            if (counted < MAX_PLACES || is_shard(&place)) && !self.places.contains(&place) {
                counted += usize::from(!is_shard(&place));
                self.places.push(place);
            }
        }
        self.places.len() > before
    }

    pub fn has_places(&self) -> bool {
        !self.places.is_empty()
    }

    /// Puts its reservations before a request's steps. Its last request gives them up.
    pub fn reserve_for(&mut self, request: &mut Request, is_last: bool) {
        let (Request::Read(steps) | Request::Write { steps, .. }) = request else { return };
        let may_consult = steps.iter().take(if steps.has(Traits::WATCH) { usize::MAX } else { 0 });
        let consulted = may_consult.filter(|it| matches!(it.rare_op(), Some(Op::Unchanged { .. })));
        self.consulted = consulted.take(MAX_PLACES).map(|step| (step.key().into(), None)).collect();
        let mut reserving = self.steps(is_last);
        if !reserving.is_empty() {
            reserving.append(steps.view());
            *steps = reserving;
        }
    }

    /// The latest try depends on these too.
    pub fn note_consulted(&mut self, places: impl Iterator<Item = Place>) {
        self.consulted.extend(places.take(MAX_PLACES));
    }

    /// The request that gives up its places, if it ends without any other that would.
    pub fn leave(&mut self) -> Option<Request> {
        self.is_queued.then(|| Request::Read(self.steps(true)))
    }

    /// The same after its last request has failed, and so may not have reached every shard.
    pub fn leave_after_failure(&mut self) -> Option<Request> {
        Some(self.steps(true)).filter(|steps| !steps.is_empty()).map(Request::Read)
    }

    fn steps(&mut self, is_last: bool) -> Steps {
        let Some(claimant) = self.claimant else { return Steps::new() };
        self.is_queued = !is_last && !self.places.is_empty();
        let lease = if is_last { 0 } else { self.lease.as_millis() };
        let lease_millis = lease.try_into().unwrap_or(u16::MAX);
        let step = |(key, field): &Place| {
            let reservation = Reservation { field: field.clone(), claimant, lease_millis };
            let op = Op::Reserve(Box::new(reservation));
            Step { key: key.clone(), op, position: 0, answered: false }
        };
        self.places.iter().map(step).collect()
    }
}
