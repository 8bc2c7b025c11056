//! Memory that is set aside for loads before they are asked for.
//!
//! What a request has loaded cannot be evicted until it has run. So requests that load much take
//! turns, first come first served, and together hold about half of the cache at most. One that is
//! larger than that goes alone.
//!
//! In a long queue the oldest requests have nearly run out of time, and all that is loaded for them
//! may be wasted. The newest then gets every other turn, so that some still finish.

use std::collections::VecDeque;

use tallyport_model::coverage;

use super::{BlockedRequest, Cache};
use crate::{
    ids::KeyId,
    limits::cache_reservations::{LEAST_ALLOWANCE, LONG_QUEUE, SMALL_BYTES},
};

#[derive(Default)]
pub struct Reservations {
    bytes: usize,
    waiting: VecDeque<Waiter>,
    /// Whose turn it is in a long queue. A request that has ended takes no turn.
    is_newest_next: bool,
}

struct Waiter {
    blocked_request: BlockedRequest,
    bytes: usize,
    /// A hash that must shed fields first, which it cannot while any of them is being loaded.
    overgrown: Option<KeyId>,
}

impl Cache {
    /// Whether a request may now load about `bytes` of these keys. If not, `blocked_request` is woken when
    /// it may.
    pub fn admit(&mut self, bytes: usize, keys: &[KeyId], blocked_request: BlockedRequest) -> bool {
        let overgrown = keys.iter().copied().find(|&id| self.is_overgrown(id));
        let waiter = Waiter { blocked_request, bytes, overgrown };
        let is_first = self.reservations.waiting.is_empty() || bytes <= SMALL_BYTES;
        let is_admitted = is_first && self.may_start(&waiter);
        if !is_admitted {
            coverage::reached("a request waits for memory");
            self.reservations.waiting.push_back(waiter);
        }
        is_admitted
    }

    /// Sets memory aside for a request that was admitted or woken. Returns how much.
    pub fn reserve(&mut self, bytes: usize, keys: &[KeyId]) -> usize {
        for &id in keys {
            if self.is_overgrown(id) {
                self.shed_fields(id, bytes);
            }
        }
        let bytes = if bytes > SMALL_BYTES { bytes } else { 0 };
        self.reservations.bytes += bytes;
        self.reservations.is_newest_next ^= bytes > 0;
        bytes
    }

    pub fn release(&mut self, bytes: usize) {
        self.reservations.bytes -= bytes;
    }

    /// The request whose turn has come, if one's has.
    pub fn next_admitted(&mut self) -> Option<BlockedRequest> {
        let Reservations { waiting, is_newest_next, .. } = &self.reservations;
        let is_long = waiting.len() > LONG_QUEUE;
        let place = if is_long && *is_newest_next { waiting.len() - 1 } else { 0 };
        waiting.get(place).filter(|waiter| self.may_start(waiter))?;
        self.reservations.waiting.remove(place).map(|waiter| waiter.blocked_request)
    }

    /// Whether loads of `bytes` may begin while others hold `held`.
    pub fn has_room_to_load(&self, held: usize, bytes: usize) -> bool {
        bytes <= SMALL_BYTES || held == 0 || held + bytes <= self.allowance()
    }

    fn may_start(&self, waiter: &Waiter) -> bool {
        let overgrown = waiter.overgrown.and_then(|id| self.get(id));
        self.has_room_to_load(self.reservations.bytes, waiter.bytes)
            && overgrown.is_none_or(|key| key.loads == 0)
    }

    /// A stream of loads into one hash would otherwise bring all of it into memory.
    pub(super) fn is_overgrown(&self, id: KeyId) -> bool {
        self.bytes() > self.budget && self[id].fields.heap_bytes() > self.allowance()
    }

    fn allowance(&self) -> usize {
        (self.budget / 2).max(LEAST_ALLOWANCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tuning;

    #[test]
    fn the_newest_request_in_a_long_queue_gets_every_other_turn() {
        let (mut cache, bytes) = (Cache::tuned(&Tuning::default()), 1 << 30);
        cache.reserve(bytes, &[]);
        for number in 0..36 {
            assert!(!cache.admit(bytes, &[], BlockedRequest::PinnedRead(number)));
        }
        let mut order = Vec::new();
        for _ in 0..7 {
            assert!(cache.next_admitted().is_none());
            cache.release(bytes);
            let Some(BlockedRequest::PinnedRead(number)) = cache.next_admitted() else { panic!() };
            cache.reserve(bytes, &[]);
            order.push(number);
        }
        assert_eq!(order, [35, 0, 34, 1, 2, 3, 4]);
    }
}
