//! The acks that a node's replicas would give, which any of its workers can read without a message.
//!
//! An ack says that a replica had taken no part in a later term when it was given. A replica takes part
//! only through effects, and a worker publishes its acks before any effect leaves it. So the ack that
//! is published when a coordinator looks is as good as one that the replica sent at that moment.
//! The same holds for a coordinator on another node, so one question to any worker serves for all shards.
//!
//! Acks change only around elections. Otherwise a worker reads one number, and takes no lock.

use std::sync::{
    Arc, Mutex, PoisonError,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use smallvec::SmallVec;
use tallyport_model::{
    Address, Endpoint, GroupId, HashMap,
    protocol::{LeaderAck, ShardAck},
    records::{Ack, AckRequest, List},
};

use crate::{limits::leader_acks::MOST_ACKS, router::Router};

type Acks = Arc<HashMap<GroupId, LeaderAck>>;

/// The acks of all the workers that have a clone of it.
#[derive(Clone, Default)]
pub struct AckTable(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Rises with each change, while the lock is held.
    version: AtomicU64,
    acks: Mutex<Acks>,
}

/// One worker's use of its node's table.
#[derive(Default)]
pub(crate) struct LocalAcks {
    table: AckTable,
    published: Vec<(GroupId, LeaderAck)>,
    /// The table as it was at this version.
    seen: (u64, Acks),
}

impl LocalAcks {
    pub fn new(table: AckTable) -> LocalAcks {
        LocalAcks { table, ..LocalAcks::default() }
    }

    /// Whether these are the acks that this worker has published.
    pub fn are(&self, acks: impl Iterator<Item = (GroupId, LeaderAck)>) -> bool {
        acks.eq(self.published.iter().copied())
    }

    /// Replaces this worker's acks with those that `current` gives.
    #[inline]
    pub fn publish<I: Iterator<Item = (GroupId, LeaderAck)>>(&mut self, current: impl Fn() -> I) {
        if self.are(current()) {
            return;
        }
        let mut locked = self.table.0.acks.lock().unwrap_or_else(PoisonError::into_inner);
        let acks = Arc::make_mut(&mut locked);
        for (group, _) in std::mem::replace(&mut self.published, current().collect()) {
            acks.remove(&group);
        }
        acks.extend(self.published.iter().copied());
        // mutant: acks_published
        self.table.0.version.fetch_add(1, SeqCst);
    }

    /// What the node's replica of this shard says at this moment.
    #[inline]
    pub fn get(&mut self, shard: GroupId) -> Option<LeaderAck> {
        let Shared { version, acks } = &*self.table.0;
        if version.load(SeqCst) != self.seen.0 {
            let locked = acks.lock().unwrap_or_else(PoisonError::into_inner);
            self.seen = (version.load(SeqCst), locked.clone());
        }
        self.seen.1.get(&shard).copied()
    }

    /// Answers another node's coordinator, for the replicas of all of this node's workers.
    pub fn answer(
        &mut self,
        question: &AckRequest,
        (from, to): (Endpoint, Address),
        router: &mut Router,
    ) {
        let ack_of = |shard| Some(ShardAck { shard, ack: self.get(shard)? });
        let shards = question.shards.iter().take(MOST_ACKS);
        let acks: SmallVec<[ShardAck; 8]> = shards.filter_map(ack_of).collect();
        router.send_flat(from, to, &Ack { request_id: question.request_id, acks: List::of(&acks) });
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::ReplicaId;

    use super::*;

    #[test]
    fn a_worker_sees_at_once_what_another_has_published_or_withdrawn() {
        let table = AckTable::default();
        let [mut first, mut second] = [table.clone(), table].map(LocalAcks::new);
        let ack = |term| LeaderAck { replica: ReplicaId(1), incarnation: 1, term };
        first.publish(|| [(GroupId(0), ack(3))].into_iter());
        second.publish(|| [(GroupId(1), ack(7))].into_iter());
        assert_eq!(second.get(GroupId(0)), Some(ack(3)));
        first.publish(|| [(GroupId(0), ack(4))].into_iter());
        assert_eq!(second.get(GroupId(0)), Some(ack(4)));
        first.publish(std::iter::empty);
        assert_eq!([0, 1].map(|shard| second.get(GroupId(shard))), [None, Some(ack(7))]);
    }
}
