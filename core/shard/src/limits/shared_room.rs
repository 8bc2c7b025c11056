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
