//! How a leader holds a request, and runs it once its round has ended.

use tallyport_model::{
    Address, Clock, coverage,
    records::{Recipient, ToShardRef},
};

use super::Group;
use crate::{Engine, Leader, ids::RoundId, keyspace::clocks::Arrival, limits::txn_held::MAX_BYTES};

impl Leader {
    /// What is known of when the request came that is being received.
    #[inline]
    pub(crate) fn arrival_of(&self, from: Address, clock: &Clock) -> Arrival {
        let fresh = || Arrival::of_request(from.node, self.node, clock, &self.outbox);
        self.held.round.map_or_else(fresh, Arrival::BeforeRound)
    }

    /// A round that begins after the request came that is being received.
    #[inline]
    pub(in crate::txn) fn round_for_request(&mut self) -> RoundId {
        self.held.round.unwrap_or_else(|| self.outbox.ask_for_round())
    }

    /// Keeps a request that has these bytes of steps, if a round would tell when it came and there is room.
    #[inline(never)]
    pub(in crate::txn) fn hold(
        &mut self,
        from: Address,
        request: &ToShardRef,
        bytes: usize,
        clock: &Clock,
    ) -> bool {
        let may_hold = self.held.round.is_none()
            && self.held.bytes + bytes <= MAX_BYTES.get()
            && matches!(self.arrival_of(from, clock), Arrival::BeforeRound(_))
            && !self.is_busy();
        if !may_hold {
            return false;
        }
        // mutant: held_for_later_round
        let (round, held) = (self.outbox.ask_for_round(), &mut self.held);
        if held.groups.back().is_none_or(|group| group.round != round) {
            let requests = std::mem::take(&mut held.spare);
            held.groups.push_back(Group { round, since: clock.now(), requests });
        }
        let requests = &mut held.groups.back_mut().expect("it has just been seen to").requests;
        let before = requests.size();
        requests.push(from, request);
        held.bytes += requests.size() - before;
        true
    }

    /// Whether it keeps requests whose round has been confirmed.
    #[inline]
    pub fn has_held_ready(&self) -> bool {
        self.held.is_ready(&self.outbox)
    }

    /// Runs the requests whose round has been confirmed or is slow. Call it in each turn.
    pub fn release_held(&mut self, engine: &mut Engine, clock: &mut Clock) {
        let now = clock.now();
        while let Some(mut group) = self.held.groups.pop_front_if(|group| {
            self.outbox.has_confirmed(group.round) || group.since + self.tuning.sweep <= now
        }) {
            if !self.outbox.has_confirmed(group.round) {
                coverage::reached("held requests wait too long for their round");
            }
            (self.held.bytes, self.held.round) =
                (self.held.bytes - group.requests.size(), Some(group.round));
            for (from, record) in group.requests.iter() {
                let (Recipient::At(from), Some(request)) = (from, record.to_shard()) else {
                    unreachable!("it was held as a flat request from an address")
                };
                // These name their keys, so it does not matter how many shards their sender knew of.
                if self.is_addressee_ref(from, 0, &request, now) {
                    self.receive_ref(from, &request, engine, clock);
                }
            }
            group.requests.clear();
            (self.held.spare, self.held.round) = (group.requests, None);
            // The turn's batch may have been taken already.
            if self.outbox.is_urgent() {
                self.batch_due = Some(now);
            }
        }
    }
}
