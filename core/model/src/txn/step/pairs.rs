//! A hash's fields in one buffer.

use serde::{Deserialize, Serialize};

use crate::{Blob, codec};

/// Fields and their values, packed so that a whole inventory travels as one allocation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairs {
    count: usize,
    packed: Blob,
}

impl Pairs {
    /// How many pairs there are.
    pub fn len(&self) -> usize {
        // The count may come from a peer, and a pair takes at least two bytes.
        self.count.min(self.packed.len() / 2)
    }

    /// Whether there are no pairs.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Each field's name and value, in the order in which they were packed.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &*self.packed;
        std::iter::from_fn(move || take_pair(&mut rest))
    }

    /// How many bytes it takes.
    pub fn size(&self) -> usize {
        self.packed.len()
    }

    /// A field's value, found by a linear search.
    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        self.prefetch();
        // Names tend to share a length and a prefix, so the last byte spares most calls to `memcmp`.
        let is_name = |other: &[u8]| other.last() == name.last() && other == name;
        self.iter().find(|(other, _)| is_name(other)).map(|(_, value)| value)
    }

    /// Each pair's position depends on the one before, so a search of a cold buffer would wait for
    /// main memory once for each cache line. These loads are independent, so their waits overlap.
    #[inline]
    fn prefetch(&self) {
        const CACHE_LINE: usize = 64;
        std::hint::black_box(self.packed.iter().step_by(CACHE_LINE).fold(0, |all, it| all | it));
    }

    /// Begins to bring the buffer into the processor's cache.
    #[inline]
    pub fn prefetch_ends(&self) {
        std::hint::black_box((self.packed.first().copied(), self.packed.last().copied()));
    }

    /// With one field set or removed. If the fields were in byte order, they still are.
    pub fn with(&self, name: &[u8], value: Option<&[u8]>) -> Pairs {
        let (mut after, mut count) = (&*self.packed, self.count);
        let mut rest = after;
        let mut before = 0;
        while let Some((other, _)) = take_pair(&mut rest).filter(|(other, _)| *other <= name) {
            after = rest;
            if other == name {
                count -= 1;
            } else {
                before = self.size() - rest.len();
            }
        }
        let mut packed = Vec::with_capacity(self.size() + 256);
        packed.extend_from_slice(&self.packed[..before]);
        if let Some(value) = value {
            codec::put_bytes(name, &mut packed);
            codec::put_bytes(value, &mut packed);
            count += 1;
        }
        packed.extend_from_slice(after);
        Pairs { count, packed: Blob::new(&packed) }
    }
}

#[inline]
fn take_pair<'a>(packed: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    Some((codec::take_bytes(packed)?, codec::take_bytes(packed)?))
}

impl<'a> FromIterator<(&'a [u8], &'a [u8])> for Pairs {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], &'a [u8])>>(pairs: I) -> Pairs {
        let (mut count, mut packed) = (0, Vec::with_capacity(4096));
        for (name, value) in pairs {
            codec::put_bytes(name, &mut packed);
            codec::put_bytes(value, &mut packed);
            count += 1;
        }
        Pairs { count, packed: Blob::new(&packed) }
    }
}
