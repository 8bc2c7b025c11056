//! The cached keys, by their IDs.
//!
//! This is a slab whose entries can be fetched ahead. `slab` reads an entry before it gives its address.

use std::ops::{Index, IndexMut};

use tallyport_model::prefetch;

use crate::{ids::KeyId, mvcc::key::Key};

const VACANT: &str = "a key is pinned for as long as its ID is used";

#[derive(Default)]
pub struct Keys {
    entries: Vec<Option<Key>>,
    vacant: Vec<u32>,
}

impl Keys {
    /// Returns its place, which is the one that was vacated last if there is any.
    pub fn insert(&mut self, key: Key) -> usize {
        let Some(place) = self.vacant.pop() else {
            self.entries.push(Some(key));
            return self.entries.len() - 1;
        };
        self.entries[place as usize] = Some(key);
        self.vacant.last().into_iter().for_each(|&next| self.prefetch(KeyId(next)));
        place as usize
    }

    pub fn remove(&mut self, place: usize) -> Key {
        self.vacant.push(place as u32);
        self.entries[place].take().expect(VACANT)
    }

    #[inline]
    pub fn prefetch(&self, id: KeyId) {
        prefetch(&self.entries[id.0 as usize]);
    }

    #[inline]
    pub fn get(&self, place: usize) -> Option<&Key> {
        self.entries.get(place)?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, place: usize) -> Option<&mut Key> {
        self.entries.get_mut(place)?.as_mut()
    }

    pub fn len(&self) -> usize {
        self.entries.len() - self.vacant.len()
    }

    pub fn reserve(&mut self, more: usize) {
        self.entries.reserve(more.saturating_sub(self.vacant.len()));
    }

    /// Every place is below this.
    pub fn places(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Key)> {
        self.entries.iter().enumerate().filter_map(|(place, key)| Some((place, key.as_ref()?)))
    }
}

impl Index<usize> for Keys {
    type Output = Key;

    #[inline]
    fn index(&self, place: usize) -> &Key {
        self.get(place).expect(VACANT)
    }
}

impl IndexMut<usize> for Keys {
    #[inline]
    fn index_mut(&mut self, place: usize) -> &mut Key {
        self.get_mut(place).expect(VACANT)
    }
}
