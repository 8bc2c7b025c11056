//! Flat requests that wait for one round, to learn when they came.
//!
//! A request that meets a key with a lifetime, or dates a commit in history, must know that this machine has
//! not just [slept](crate::keyspace::clocks::Arrival). One from another node brings that node's clock, but one from this node needs a
//! round. It is kept as it came until then, as if the network had delayed it, and then takes the short path.
//! If the round is slow, it goes on to wait as a job or a reader, which knows how to give up.

mod leading;

use std::collections::VecDeque;

use tallyport_model::{
    Instant,
    protocol::Attempt,
    records::{Outgoing, ToShardRef},
};

use crate::{ids::RoundId, outbox::Outbox};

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
