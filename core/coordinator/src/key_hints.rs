//! Cheap stand-ins for keys, where a wrong match costs only time.

use std::hash::BuildHasher;

use tallyport_model::{HashMap, Slot};

const WORDS: usize = Slot::COUNT as usize / 64;

/// Stands for a key. Two keys with one hash would only share a limit.
pub type KeyHash = u64;

#[inline]
pub fn hash_of(key: &[u8]) -> KeyHash {
    HashMap::<(), ()>::default().hasher().hash_one(key)
}

/// The slots that have a hot key, so that no other key need be hashed or looked up.
pub struct SlotFilter(Box<[u64; WORDS]>);

impl Default for SlotFilter {
    fn default() -> SlotFilter {
        SlotFilter(Box::new([0; WORDS]))
    }
}

impl SlotFilter {
    pub fn insert(&mut self, slot: Slot) {
        self.0[usize::from(slot.0) / 64 % WORDS] |= 1 << (slot.0 % 64);
    }

    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        self.0[usize::from(slot.0) / 64 % WORDS] & 1 << (slot.0 % 64) != 0
    }

    /// Makes it hold these slots and no others.
    pub fn refill(&mut self, slots: impl Iterator<Item = Slot>) {
        self.0.fill(0);
        slots.for_each(|slot| self.insert(slot));
    }
}
