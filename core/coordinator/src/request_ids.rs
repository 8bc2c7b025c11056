//! The IDs of the attempts and rounds in flight, each of which leads straight to its owner.
//!
//! An ID's timestamp is its serial number, and its lowest bits are its place in a table. The clock
//! issues any timestamp that is asked of it, so one is chosen whose place is free. A reply then finds
//! its call with no hash and no search, and carries nothing for that purpose.

use tallyport_model::{Clock, Timestamp, protocol::RequestId};

use crate::limits::{FIRST_PLACES, PLACES_PER_ID};

/// The call or the wave to which an ID belongs, by its index.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    Call(u32),
    Wave(u32),
}

pub struct RequestIds {
    incarnation: u64,
    /// Its length is a power of two.
    places: Vec<Option<(Timestamp, Owner)>>,
    len: usize,
}

impl RequestIds {
    pub fn new(incarnation: u64) -> RequestIds {
        RequestIds { incarnation, places: vec![None; FIRST_PLACES], len: 0 }
    }

    /// An ID that no other attempt or round has.
    #[inline]
    pub fn issue(&self, clock: &mut Clock) -> RequestId {
        loop {
            let issued_at = clock.issue();
            if self.places[self.place_of(issued_at)].is_none() {
                return RequestId { issued_at, incarnation: self.incarnation };
            }
        }
    }

    /// Whether it could have issued this ID. That of a member of a wave is made from the wave's.
    #[inline]
    pub fn is_own(&self, id: RequestId) -> bool {
        id.incarnation == self.incarnation
    }

    /// From now on, this ID leads to this owner.
    #[inline]
    pub fn claim(&mut self, id: RequestId, owner: Owner) {
        self.len += 1;
        // Another ID may have been issued since, and have taken the place first.
        while self.len * PLACES_PER_ID > self.places.len()
            || self.places[self.place_of(id.issued_at)].is_some()
        {
            self.grow(id);
        }
        let place = self.place_of(id.issued_at);
        self.places[place] = Some((id.issued_at, owner));
    }

    #[inline]
    pub fn release(&mut self, id: RequestId) {
        let place = self.place_of(id.issued_at);
        let released = self.places[place].take();
        assert!(released.is_some_and(|it| it.0 == id.issued_at), "an ID is released twice");
        self.len -= 1;
    }

    /// Who has the ID with this timestamp. The owner must check the rest of it.
    #[inline]
    pub fn owner(&self, id: RequestId) -> Option<Owner> {
        let (issued_at, owner) = self.places[self.place_of(id.issued_at)]?;
        (issued_at == id.issued_at).then_some(owner)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn place_of(&self, issued_at: Timestamp) -> usize {
        issued_at.0 as usize & (self.places.len() - 1)
    }

    /// Timestamps that had different places still have.
    #[cold]
    fn grow(&mut self, wanted: RequestId) {
        assert_eq!(self.owner(wanted), None, "an ID is claimed twice");
        let doubled = vec![None; 2 * self.places.len()];
        for entry in std::mem::replace(&mut self.places, doubled).into_iter().flatten() {
            let place = self.place_of(entry.0);
            self.places[place] = Some(entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::Instant;

    use super::*;

    #[test]
    fn each_id_leads_to_its_owner_until_it_is_released_however_the_clock_leaps() {
        let (mut ids, mut clock) = (RequestIds::new(7), Clock::new(Instant(0), Timestamp(0)));
        let (mut random, mut held) = (fastrand::Rng::with_seed(1), Vec::new());
        for number in 0..5000 {
            let pair = [0, 1].map(|nth| {
                clock.observe(Timestamp(clock.reading().0 + 64 * random.u64(..4) + 63));
                (ids.issue(&mut clock), Owner::Call(2 * number + nth))
            });
            pair.iter().for_each(|&(id, owner)| ids.claim(id, owner));
            held.extend(pair);
            let (id, _) = held.swap_remove(random.usize(..held.len()));
            ids.release(id);
            assert_eq!(ids.owner(id), None);
        }
        assert!(held.iter().all(|&(id, owner)| ids.owner(id) == Some(owner)));
        assert!(ids.places.len() <= 4 * PLACES_PER_ID * held.len());
    }
}
