//! Which of the cluster's keys are copies of Redis's, and so may be deleted when Redis lacks them.
//!
//! That Redis announces a name does not show that the chosen database ever had such a key. It announces
//! the keys of every database, and those that expired long ago and that it has only just reclaimed.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
    sync::Mutex,
};

use tallyport_model::Slot;

pub struct Imported {
    /// The hashes of each slot's names. With `--delete` every key counts, and none is kept.
    slots: Option<Vec<Mutex<HashSet<u64>>>>,
    hasher: RandomState,
}

impl Imported {
    pub fn new(is_every_key: bool) -> Imported {
        let slots = (!is_every_key).then(|| (0..Slot::COUNT).map(|_| Mutex::default()).collect());
        Imported { slots, hasher: RandomState::new() }
    }

    /// Call this once the key has been seen in Redis, and before it is written to the cluster.
    pub fn add(&self, key: &[u8]) {
        self.with_slot(key, |hashes, hash| hashes.insert(hash));
    }

    /// Call this when both sides lack the key. No other thread may be copying it.
    pub fn remove(&self, key: &[u8]) {
        self.with_slot(key, |hashes, hash| hashes.remove(&hash));
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.with_slot(key, |hashes, hash| hashes.contains(&hash)).unwrap_or(true)
    }

    fn with_slot(&self, key: &[u8], act: fn(&mut HashSet<u64>, u64) -> bool) -> Option<bool> {
        let hashes = &self.slots.as_ref()?[usize::from(Slot::of(key).0)];
        Some(act(&mut hashes.lock().expect("no holder panics"), self.hasher.hash_one(key)))
    }
}
