//! An ordered set that needs no allocation for a single member.
//!
//! Nearly every lock has one holder and is gone a moment later. A `BTreeSet` would allocate a node
//! of several hundred bytes for that holder, and each later use would miss the processor's cache.

use std::{collections::BTreeSet, ops::RangeBounds};

pub struct SmallSet<T> {
    /// The least member. It is `None` only if the set is empty.
    first: Option<T>,
    rest: BTreeSet<T>,
}

impl<T> Default for SmallSet<T> {
    fn default() -> SmallSet<T> {
        SmallSet { first: None, rest: BTreeSet::new() }
    }
}

impl<T: Ord> SmallSet<T> {
    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    pub fn first(&self) -> Option<&T> {
        self.first.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(&self.rest)
    }

    pub fn range(&self, range: impl RangeBounds<T>) -> impl Iterator<Item = &T> {
        let first = self.first.as_ref().filter(|first| range.contains(first));
        first.into_iter().chain(self.rest.range(range))
    }

    /// Returns whether the value is new.
    pub fn insert(&mut self, value: T) -> bool {
        match &mut self.first {
            None => self.first.replace(value).is_none(),
            Some(first) if value < *first => self.rest.insert(std::mem::replace(first, value)),
            Some(first) => value != *first && self.rest.insert(value),
        }
    }

    /// Returns whether the value was a member.
    pub fn remove(&mut self, value: &T) -> bool {
        if self.first.as_ref() != Some(value) {
            return self.rest.remove(value);
        }
        self.first = self.rest.pop_first();
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_btree_set_does() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut set, mut model) = (SmallSet::default(), BTreeSet::new());
        for _ in 0..10_000 {
            let value = random.u8(..5);
            if random.bool() {
                assert_eq!(set.insert(value), model.insert(value));
            } else {
                assert_eq!(set.remove(&value), model.remove(&value));
            }
            assert_eq!((set.len(), set.is_empty()), (model.len(), model.is_empty()));
            assert_eq!(set.first(), model.first());
            assert!(set.iter().eq(&model));
            let range = value..value + random.u8(..4);
            assert!(set.range(range.clone()).eq(model.range(range)));
        }
    }
}
