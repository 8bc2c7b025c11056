//! Flat requests that wait for one round, to learn when they came.
//!
//! A request that meets a key with a lifetime, or dates a commit in history, must know that this machine has
//! not just [slept](Arrival). One from another node brings that node's clock, but one from this node needs a
//! round. It is kept as it came until then, as if the network had delayed it, and then takes the short path.
//! If the round is slow, it goes on to wait as a job or a reader, which knows how to give up.

use std::collections::VecDeque;

use tallyport_model::{
    Address, Clock, Instant, Threshold, coverage,
    protocol::Attempt,
    records::{Outgoing, Recipient, ToShardRef},
};

use crate::{Engine, Leader, ids::RoundId, keyspace::clocks::Arrival, outbox::Outbox};

/// Requests beyond so many bytes become jobs or readers at once.
const MAX_BYTES: Threshold = Threshold::new(256 << 10, 600);

#[derive(Default)]
pub struct Held {
    /// In the order of their rounds.
    groups: VecDeque<Group>,
    bytes: usize,
    spare: Outgoing,
    /// While held requests are being run, the round that began after they came.
    round: Option<RoundId>,
}

struct Group {
    round: RoundId,
    since: Instant,
    /// Each has its sender in the place of a recipient.
    requests: Outgoing,
}

impl Held {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn len(&self) -> usize {
        self.groups.iter().map(|group| group.requests.iter().count()).sum()
    }

    /// Whether the round of any has been confirmed.
    #[inline]
    pub fn is_ready(&self, outbox: &Outbox) -> bool {
        self.groups.front().is_some_and(|group| outbox.has_confirmed(group.round))
    }

    /// When the first came, if there is any.
    pub fn since(&self) -> Instant {
        self.groups.front().map_or(Instant(0), |group| group.since)
    }

    pub fn has_write(&self, attempt: Attempt) -> bool {
        let mut records = self.groups.iter().flat_map(|group| group.requests.iter());
        records.any(|(_, record)| match record.to_shard() {
            Some(ToShardRef::Prepare(it)) => it.txn_meta.attempt == attempt,
            Some(ToShardRef::Decide(it)) => it.txn_meta.attempt == attempt,
            _ => false,
        })
    }
}

impl Leader {
    /// What is known of when the request came that is being received.
    #[inline]
    pub(crate) fn arrival_of(&self, from: Address, clock: &Clock) -> Arrival {
        let fresh = || Arrival::of_request(from.node, self.node, clock, &self.outbox);
        self.held.round.map_or_else(fresh, Arrival::BeforeRound)
    }

    /// A round that begins after the request came that is being received.
    #[inline]
    pub(super) fn round_for_request(&mut self) -> RoundId {
        self.held.round.unwrap_or_else(|| self.outbox.ask_for_round())
    }

    /// Keeps a request that has these bytes of steps, if a round would tell when it came and there is room.
    #[inline(never)]
    pub(super) fn hold(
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
