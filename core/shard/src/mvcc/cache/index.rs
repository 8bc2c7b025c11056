//! Finds a cached key by its name.
//!
//! An entry is 8 bytes, and the name is kept only in the [`Key`](crate::mvcc::key::Key) itself. The
//! table probes linearly, so a search nearly always reads one cache line, whose address follows from the
//! hash and can be [fetched ahead](Index::prefetch). The usual tables read two, and do not tell which.

use std::hash::{BuildHasher, Hasher};

use tallyport_model::{ProcessSeed, prefetch};

use crate::ids::KeyId;

/// Part of the hash of a key's name. It is stored so that the table can grow without reading names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NameHash(u32);

impl NameHash {
    #[inline(always)]
    pub fn of(name: &[u8]) -> NameHash {
        let mut hasher = ProcessSeed.build_hasher();
        hasher.write(name);
        NameHash(hasher.finish() as u32)
    }

    /// For choosing among a power of two of places.
    pub fn number(self) -> usize {
        self.0 as usize
    }

    /// The byte that says least about that place.
    pub fn tag(self) -> u8 {
        (self.0 >> 24) as u8
    }
}

const VACANT: (NameHash, KeyId) = (NameHash(0), KeyId(u32::MAX));

pub struct Index {
    /// A power of two of them, of which at least a quarter are vacant.
    entries: Vec<(NameHash, KeyId)>,
    len: usize,
}

impl Default for Index {
    fn default() -> Index {
        Index { entries: vec![VACANT], len: 0 }
    }
}

impl Index {
    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & (self.entries.len() - 1)
    }

    /// From where this hash belongs, the first place that is vacant or holds what is wanted.
    #[inline(always)]
    fn probe(&self, hash: NameHash, is_wanted: impl Fn(KeyId) -> bool) -> usize {
        let mut place = self.wrap(hash.0 as usize);
        loop {
            let (other, id) = self.entries[place];
            if id == VACANT.1 || other == hash && is_wanted(id) {
                return place;
            }
            place = self.wrap(place + 1);
        }
    }

    #[inline]
    pub fn prefetch(&self, hash: NameHash) {
        prefetch(&self.entries[self.wrap(hash.0 as usize)]);
    }

    /// `has_name` says whether a key with this hash is the one that is wanted.
    #[inline(always)]
    pub fn find(&self, hash: NameHash, has_name: impl Fn(KeyId) -> bool) -> Option<KeyId> {
        Some(self.entries[self.probe(hash, has_name)].1).filter(|&id| id != VACANT.1)
    }

    /// No key of this name may be in the index already.
    pub fn insert(&mut self, hash: NameHash, id: KeyId) {
        self.len += 1;
        self.grow_to(self.len);
        self.put(hash, id);
    }

    fn put(&mut self, hash: NameHash, id: KeyId) {
        let place = self.probe(hash, |_| false);
        self.entries[place] = (hash, id);
    }

    /// Moves later entries back into the gap, unless that would put them before where they belong.
    pub fn remove(&mut self, hash: NameHash, id: KeyId) {
        let mut gap = self.probe(hash, |other| other == id);
        assert!(self.entries[gap].1 == id, "every cached key is in its index");
        let mut next = self.wrap(gap + 1);
        while self.entries[next].1 != VACANT.1 {
            let distance_from = |place: usize| self.wrap(next.wrapping_sub(place));
            // mutant: index_closes_gap
            if distance_from(self.entries[next].0.0 as usize) >= distance_from(gap) {
                (self.entries[gap], gap) = (self.entries[next], next);
            }
            next = self.wrap(next + 1);
        }
        self.entries[gap] = VACANT;
        self.len -= 1;
    }

    /// Makes room for this many keys in all.
    pub fn grow_to(&mut self, keys: usize) {
        let places = keys + keys / 3 + 1;
        if places > self.entries.len() {
            let old =
                std::mem::replace(&mut self.entries, vec![VACANT; places.next_power_of_two()]);
            old.into_iter().filter(|it| it.1 != VACANT.1).for_each(|(hash, id)| self.put(hash, id));
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.entries.iter().map(|&(_, id)| id).filter(|&id| id != VACANT.1)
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

    /// The hashes crowd around the table's end, so that searches wrap.
    #[test]
    fn a_removal_hides_no_other_key() {
        let mut random = fastrand::Rng::with_seed(1);
        let hashes = [(); 200].map(|()| NameHash(random.u32(..90).wrapping_sub(45)));
        let (mut index, mut is_present) = (Index::default(), [false; 200]);
        for _ in 0..3000 {
            let number = random.usize(..hashes.len());
            match is_present[number] {
                true => index.remove(hashes[number], KeyId(number as u32)),
                false => index.insert(hashes[number], KeyId(number as u32)),
            }
            is_present[number] ^= true;
            let is_found =
                |number: usize| index.find(hashes[number], |id| id.0 as usize == number).is_some();
            assert_eq!(std::array::from_fn(is_found), is_present);
        }
    }
}
