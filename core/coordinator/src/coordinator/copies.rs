//! A request that was sent again shares the call of its first copy.

use std::{collections::hash_map::Entry, num::NonZeroU64};

use tallyport_model::{
    Clock, Instant, coverage,
    request::{Answer, IdempotencyKey, Request, Ticket},
};

use super::{Call, Coordinator, call::Rare};
use crate::{
    coordinator::arrival::Arrival,
    key_hints::hash_of,
    limits::MAX_BULKY_COPIES,
    progress::{OutcomeRequest, Purpose},
    tasks::Task,
};

/// Where a request with an ID stands among those in flight.
pub(super) enum Kinship {
    /// It is the first of its kind, and the next call to be made is listed under this hash.
    First(NonZeroU64),
    /// It is a later copy of the request of this call.
    CopyOf(usize),
    /// It goes by itself, and no copy can join it.
    Apart,
}

#[inline]
fn listing_of(key: &IdempotencyKey) -> NonZeroU64 {
    NonZeroU64::MIN | (hash_of(&key.id) ^ key.fingerprint)
}

impl Coordinator {
    pub(super) fn may_have_first_copy(&self, request: &Request) -> bool {
        matches!(request, Request::Write { idempotency_key: Some(key), .. }
            if self.by_id.contains_key(&listing_of(key).get()))
    }

    #[inline]
    pub(super) fn look_for_first_copy(
        &mut self,
        key: &IdempotencyKey,
        submitted: Instant,
    ) -> Kinship {
        let hash = listing_of(key);
        let index = match self.by_id.entry(hash.get()) {
            Entry::Vacant(entry) => {
                entry.insert(self.calls.vacant_key() as u32);
                return Kinship::First(hash);
            }
            Entry::Occupied(entry) => *entry.get() as usize,
        };
        let first = &self.calls[index];
        // mutant: copy_has_same_id
        let is_copy = first.task.transaction() == Some((&key.id, key.fingerprint));
        // A copy that arrived earlier must be answered earlier, so it goes by itself.
        if is_copy && first.submitted <= submitted {
            Kinship::CopyOf(index)
        } else {
            Kinship::Apart
        }
    }

    #[cold]
    pub(super) fn join_first_copy(&mut self, index: usize, ticket: Ticket, submitted: Instant) {
        let first = &mut self.calls[index];
        let is_full = first.bulk() > 0 && first.copies().len() >= MAX_BULKY_COPIES;
        if is_full || self.joined >= self.context.tuning.max_requests {
            return self.context.answer_at_once(ticket, Answer::Overloaded);
        }
        coverage::reached("a resent request joins its first copy");
        self.joined += 1;
        first.rare.get_or_insert_default().copies.push((ticket, submitted));
    }

    /// A call's outcome may have been read before its copies arrived, and the ID may have expired in
    /// between. So the copies share one more read of the receipt, which no later copy can join.
    pub(super) fn reread_for_copies(&mut self, index: usize, clock: &mut Clock) {
        let Call { rare: Some(rare), task, listed_as: Some(_), .. } = &mut self.calls[index] else {
            return;
        };
        let copies = &mut rare.copies;
        let Some(earliest) = (0..copies.len()).min_by_key(|&copy| copies[copy].1) else { return };
        let (id, fingerprint) = task.transaction().expect("only a transaction has copies");
        let (ticket, submitted) = copies.remove(earliest);
        let rare = Rare { copies: std::mem::take(copies), is_reread: true, ..Rare::default() };
        let request =
            OutcomeRequest::for_id(id.clone(), Purpose::Reread, &self.context.routes.slots);
        let task = Task::finalize(OutcomeRequest { fingerprint: Some(fingerprint), ..request });
        (self.joined, self.last_serial) = (self.joined - 1, self.last_serial + 1);
        let arrival = Arrival { ticket, submitted, terms: Default::default() };
        let call = Call::new(self.last_serial, arrival, task, clock.now());
        let index = self.calls.insert(Call { rare: Some(Box::new(rare)), ..call });
        self.proceed(index, None, clock);
    }
}
