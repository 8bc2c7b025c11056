//! Finds a cached key by its name.
//!
//! An entry is 8 bytes, and the name is kept only in the [`Key`](crate::mvcc::key::Key) itself. A table
//! that held the names too would be four times as large, and nearly every lookup would wait for
//! main memory once more.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use tallyport_model::HashMap;

use crate::ids::KeyId;

/// Part of the hash of a key's name. It is stored so that the table can grow without reading names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NameHash(u32);

impl NameHash {
    pub fn of(name: &[u8]) -> NameHash {
        NameHash(HashMap::<(), ()>::default().hasher().hash_one(name) as u32)
    }

    /// The table chooses a bucket by the lowest bits, and tags it with the highest.
    fn widened(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

#[derive(Default)]
pub struct Index(HashTable<(NameHash, KeyId)>);

impl Index {
    /// `has_name` says whether a key with this hash is the one that is wanted.
    pub fn find(&self, hash: NameHash, has_name: impl Fn(KeyId) -> bool) -> Option<KeyId> {
        let entry = self.0.find(hash.widened(), |&(other, id)| other == hash && has_name(id));
        entry.map(|&(_, id)| id)
    }

    /// No key of this name may be in the index already.
    pub fn insert(&mut self, hash: NameHash, id: KeyId) {
        self.0.insert_unique(hash.widened(), (hash, id), |(hash, _)| hash.widened());
    }

    pub fn remove(&mut self, hash: NameHash, id: KeyId) {
        let entry = self.0.find_entry(hash.widened(), |&(_, other)| other == id);
        entry.ok().expect("every cached key is in its index").remove();
    }

    /// Makes room for this many keys in all.
    pub fn grow_to(&mut self, keys: usize) {
        self.0.reserve(keys.saturating_sub(self.0.len()), |(hash, _)| hash.widened());
    }

    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.0.iter().map(|&(_, id)| id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_whose_hashes_collide_are_told_apart() {
        let (mut index, hash) = (Index::default(), NameHash(7));
        (0..100).map(KeyId).for_each(|id| index.insert(hash, id));
        index.remove(hash, KeyId(40));
        for id in (0..100).map(KeyId) {
            assert_eq!(index.find(hash, |it| it == id), Some(id).filter(|id| id.0 != 40));
        }
    }
}
