//! The counts by which a node's shards share its memory, where a bound for each would grow with their number.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// What one node's shards have taken. Each holds a clone.
#[derive(Debug, Clone, Default)]
pub struct SharedRoom {
    /// The bytes of the changes that [repeat long keys](super::repeated_names).
    pub(super) repeated_bytes: Count,
    /// The committed intents that wait to make such a change.
    pub(super) waiting_intents: Count,
    /// The shards that keep [more old versions](super::old_versions) than their caches have room for.
    pub(super) borrowers: Count,
    /// The memory that the workers have for caches, and how many caches they have.
    cache_bytes: Count,
    caches: Count,
}

/// What one worker has put into its node's memory for caches, and takes out of it. A worker leads only a
/// few shards, or none, so a part that it kept for its own would often be idle while another's was short.
pub struct CachePledge {
    bytes: Share,
    caches: Share,
    /// The node's totals when the worker last asked.
    seen: (usize, usize),
}

impl SharedRoom {
    /// Pledges so many bytes for a worker that has so many caches. Its earlier pledge must have been dropped.
    pub fn pledge(&self, bytes: usize, caches: usize) -> CachePledge {
        // In this order, no cache is ever given more than its part.
        let caches = self.caches.add(caches).0;
        CachePledge { bytes: self.cache_bytes.add(bytes).0, caches, seen: (0, 0) }
    }
}

impl CachePledge {
    /// What each of the node's caches may hold, if that may have changed and the worker has any.
    #[inline]
    pub fn take_change(&mut self) -> Option<usize> {
        let (bytes, caches) = (self.bytes.0.get(), self.caches.0.get());
        let has_changed = std::mem::replace(&mut self.seen, (bytes, caches)) != (bytes, caches);
        (has_changed && self.caches.1 > 0).then(|| bytes / caches)
    }
}

#[derive(Debug, Clone, Default)]
pub(super) struct Count(Arc<AtomicUsize>);

/// A part of a count, which is given back however its leader ends.
pub(super) struct Share(Count, usize);

impl Count {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Also returns what the count was before.
    pub fn add(&self, part: usize) -> (Share, usize) {
        (Share(self.clone(), part), self.0.fetch_add(part, Relaxed))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_share_the_memory_of_all_workers_evenly() {
        let room = SharedRoom::default();
        let [mut idle, mut single, mut double] = [0, 1, 2].map(|caches| room.pledge(600, caches));
        let changes = [&mut idle, &mut single, &mut double].map(CachePledge::take_change);
        assert_eq!((changes, single.take_change()), ([None, Some(600), Some(600)], None));
        drop(idle);
        let _busy = room.pledge(600, 3);
        assert_eq!(single.take_change(), Some(300));
    }
}
