//! A hash's fields in one buffer.

use std::{cmp::Ordering, ops::Range};

use serde::{Deserialize, Serialize, Serializer};

use crate::{Blob, codec};

/// The most room that a new buffer is given to grow into.
const MAX_ROOM: usize = 256;

/// Fields and their values, packed so that a whole inventory travels as one allocation.
#[derive(Debug, Clone, Default, Eq, Deserialize)]
pub struct Pairs {
    count: usize,
    packed: Blob,
    /// How many bytes at the end of `packed` are unused.
    #[serde(skip)]
    spare: usize,
}

impl Pairs {
    /// How many pairs there are.
    pub fn len(&self) -> usize {
        // The count may come from a peer, and a pair takes at least two bytes.
        self.count.min(self.size() / 2)
    }

    /// Whether there are no pairs.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Each field's name and value, in the order in which they were packed.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = self.bytes();
        std::iter::from_fn(move || take_pair(&mut rest))
    }

    /// How many bytes it takes.
    #[inline]
    pub fn size(&self) -> usize {
        self.packed.len() - self.spare
    }

    /// How many bytes its buffer has.
    pub fn capacity(&self) -> usize {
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

    /// Sets or removes one field. If the fields were in byte order, they still are.
    /// The buffer is edited in place, unless a clone shares it or it is far from the right size.
    pub fn set(&mut self, name: &[u8], value: Option<&[u8]>) {
        let (old, size) = (self.place_of(name), self.size());
        let mut pair = Vec::new();
        if let Some(value) = value {
            pair.reserve(name.len() + value.len() + 2);
            codec::put_bytes(name, &mut pair);
            codec::put_bytes(value, &mut pair);
        }
        let (end, new_size) = (old.start + pair.len(), size - old.len() + pair.len());
        let fits =
            |buffer: &&mut [u8]| (new_size..=new_size + new_size / 4).contains(&buffer.len());
        if let Some(buffer) = self.packed.unshared().filter(fits) {
            buffer.copy_within(old.end..size, end);
            buffer[old.start..end].copy_from_slice(&pair);
        } else {
            let (bytes, room) = (self.bytes(), &[0; MAX_ROOM][..MAX_ROOM.min(new_size / 16)]);
            self.packed =
                Blob::new(&[&bytes[..old.start], &pair, &bytes[old.end..], room].concat());
        }
        self.spare = self.packed.len() - new_size;
        self.count = self.count + usize::from(value.is_some()) - usize::from(!old.is_empty());
    }

    /// Where a field's pair is, or an empty range where it belongs.
    fn place_of(&self, name: &[u8]) -> Range<usize> {
        let (mut rest, mut start) = (self.bytes(), 0);
        while let Some((other, _)) = take_pair(&mut rest) {
            let end = self.size() - rest.len();
            match other.cmp(name) {
                Ordering::Less => start = end,
                Ordering::Equal => return start..end,
                Ordering::Greater => break,
            }
        }
        start..start
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        &self.packed[..self.size()]
    }
}

impl PartialEq for Pairs {
    fn eq(&self, other: &Pairs) -> bool {
        (self.count, self.bytes()) == (other.count, other.bytes())
    }
}

impl Serialize for Pairs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        struct Bytes<'a>(&'a [u8]);
        impl Serialize for Bytes<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(self.0)
            }
        }
        (self.count, Bytes(self.bytes())).serialize(serializer)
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
        Pairs { count, packed: Blob::new(&packed), spare: 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn edits_change_no_clone_and_leave_nothing_of_a_removed_field_in_the_encoding() {
        let (mut pairs, mut model, mut clones) = (Pairs::default(), BTreeMap::new(), Vec::new());
        let mut edits_in_place = 0;
        for number in 0..5000_u32 {
            let [name, length, choice, ..] =
                xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()).to_le_bytes();
            let (name, buffer) = ([name % 40], pairs.packed.as_ptr());
            let value = (choice % 3 > 0).then(|| vec![choice; length.into()]);
            pairs.set(&name, value.as_deref());
            edits_in_place += usize::from(buffer == pairs.packed.as_ptr());
            match value {
                Some(value) => model.insert(name, value),
                None => model.remove(&name),
            };
            let expected: Pairs =
                model.iter().map(|(name, value)| (&name[..], &value[..])).collect();
            assert_eq!(codec::encode(&pairs), codec::encode(&expected));
            assert!(pairs.iter().eq(expected.iter()));
            assert!(pairs.capacity() <= pairs.size() * 5 / 4);
            if choice < 20 {
                clones.push((pairs.clone(), expected));
            }
        }
        assert!(clones.iter().all(|(clone, expected)| clone == expected));
        assert!(edits_in_place > 2500, "{edits_in_place}");
    }
}
