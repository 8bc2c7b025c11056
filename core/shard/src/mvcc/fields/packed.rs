//! A small hash in one buffer, which is searched by a byte of each name's hash and edited in place.
//!
//! ```text
//! the pairs in byte order, as a reply has them | where each pair starts, in two bytes | each pair's tag
//! ```

use tallyport_model::{
    codec, prefetch,
    step::{self, PairsRef},
};

use crate::limits::packed::MAX_BYTES;

/// What the directory takes for each pair.
const ENTRY_BYTES: usize = 3;

#[derive(Default)]
pub struct Packed {
    bytes: Vec<u8>,
    count: u32,
}

/// A field's name, and the place to which that hashes.
#[derive(Clone, Copy)]
pub struct Name<'a> {
    pub bytes: &'a [u8],
    pub place: u32,
}

impl<'a> Name<'a> {
    #[inline]
    pub fn of(bytes: &'a [u8]) -> Name<'a> {
        Name { bytes, place: step::place(bytes) }
    }
}

impl Packed {
    /// The pairs must be in byte order, and few and short enough to be packed.
    pub fn of(pairs: PairsRef) -> Packed {
        Packed::of_sorted(&Vec::from_iter(pairs.iter().map(|(name, it)| (Name::of(name), it))))
    }

    /// The same, from fields whose places are known.
    pub fn of_sorted(fields: &[(Name, &[u8])]) -> Packed {
        let size = |(name, value): &(Name, &[u8])| encoded_size(name.bytes) + encoded_size(value);
        let mut bytes = Vec::with_capacity(fields.iter().map(|it| size(it) + ENTRY_BYTES).sum());
        for (name, value) in fields {
            codec::put_bytes(name.bytes, &mut bytes);
            codec::put_bytes(value, &mut bytes);
        }
        let mut start = 0;
        for field in fields {
            bytes.extend(u16::try_from(start).expect("the hash is small").to_le_bytes());
            start += size(field);
        }
        bytes.extend(fields.iter().map(|(name, _)| name.place as u8));
        Packed { bytes, count: fields.len() as u32 }
    }

    #[inline]
    pub fn pairs(&self) -> PairsRef<'_> {
        PairsRef { count: self.count as usize, packed: &self.bytes[..self.starts_at()] }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    /// Starts to fetch it. An edit moves about half of it.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(&self.bytes[..]);
    }

    #[inline]
    pub fn get(&self, name: Name) -> Option<&[u8]> {
        self.find(name).map(|(_, value)| value)
    }

    /// Sets or removes a field.
    pub fn set(&mut self, name: Name, value: Option<&[u8]>) {
        self.replace(name, value, |_| ());
    }

    /// The same, and returns what `keep` makes of the value that it had.
    #[inline]
    pub fn replace<T>(
        &mut self,
        name: Name,
        value: Option<&[u8]>,
        keep: fn(&[u8]) -> T,
    ) -> Option<T> {
        let (nth, old, kept) = match self.find(name) {
            Some((nth, was)) => {
                (nth, encoded_size(name.bytes) + encoded_size(was), Some(keep(was)))
            }
            None => (value.map(|_| self.count_before(name.bytes))?, 0, None),
        };
        self.splice(nth, old, name, value);
        kept
    }

    /// Puts a pair, or none, in the place of the `nth`, which takes `old` bytes or is not there.
    #[inline(never)]
    fn splice(&mut self, nth: usize, old: usize, name: Name, value: Option<&[u8]>) {
        let new = value.map_or(0, |value| encoded_size(name.bytes) + encoded_size(value));
        let (had, has) = (usize::from(old > 0), usize::from(new > 0));
        let (starts_at, tags_at, length) = (self.starts_at(), self.tags_at(), self.bytes.len());
        let start = self.starts().get(nth).map_or(starts_at, |&it| offset(it));
        let shift = (new as u16).wrapping_sub(old as u16);
        for start in self.bytes[starts_at + 2 * (nth + had)..tags_at].as_chunks_mut().0 {
            *start = u16::from_le_bytes(*start).wrapping_add(shift).to_le_bytes();
        }

        // What lies between the pair, its start and its tag moves as three runs.
        let (start_at, tag_at) = (starts_at + 2 * nth, tags_at + nth);
        let (new_start_at, new_tag_at) =
            (start_at + new - old, tag_at + new + 2 * has - old - 2 * had);
        let first = (start + old..start_at, start + new);
        let second = (start_at + 2 * had..tag_at, new_start_at + 2 * has);
        let third = (tag_at + had..length, new_tag_at + has);
        let new_length = third.1 + third.0.len();
        if new > old {
            self.fit(new_length);
            self.bytes.resize(new_length, 0);
            [third, second, first]
                .into_iter()
                .for_each(|(run, to)| self.bytes.copy_within(run, to));
        } else if new < old {
            [first, second, third]
                .into_iter()
                .for_each(|(run, to)| self.bytes.copy_within(run, to));
            self.bytes.truncate(new_length);
            self.fit(new_length);
        }
        self.count = self.count + has as u32 - had as u32;
        if let Some(value) = value {
            put(value, put(name.bytes, &mut self.bytes[start..]));
            self.bytes[new_start_at..][..2].copy_from_slice(&(start as u16).to_le_bytes());
            self.bytes[new_tag_at] = name.place as u8;
        }
    }

    /// The field's number and its value.
    #[inline(never)]
    fn find(&self, name: Name) -> Option<(usize, &[u8])> {
        memchr::memchr_iter(name.place as u8, &self.bytes[self.tags_at()..]).find_map(|nth| {
            let mut pair = &self.bytes[offset(self.starts()[nth])..];
            let is_it = codec::take_bytes(&mut pair) == Some(name.bytes);
            Some((nth, is_it.then(|| codec::take_bytes(&mut pair))??))
        })
    }

    /// Names nearly always differ within a few bytes, so these are compared without a call.
    #[inline(never)]
    fn count_before(&self, name: &[u8]) -> usize {
        let name_at = |start| codec::take_bytes(&mut &self.bytes[offset(start)..]).unwrap_or(&[]);
        self.starts().partition_point(|&start| name_at(start).iter().lt(name))
    }

    /// Leaves room for a few more fields, so that a hash whose size wavers is not moved each time.
    #[inline]
    fn fit(&mut self, length: usize) {
        if length > self.bytes.capacity() {
            self.bytes.reserve_exact(length + length / 8 - self.bytes.len());
        } else if length < self.bytes.capacity() / 2 {
            self.bytes.shrink_to(length);
        }
    }

    #[inline]
    fn starts(&self) -> &[[u8; 2]] {
        self.bytes[self.starts_at()..self.tags_at()].as_chunks().0
    }

    #[inline]
    fn starts_at(&self) -> usize {
        self.bytes.len() - ENTRY_BYTES * self.count as usize
    }

    #[inline]
    fn tags_at(&self) -> usize {
        self.bytes.len() - self.count as usize
    }
}

#[inline]
fn offset(start: [u8; 2]) -> usize {
    u16::from_le_bytes(start).into()
}

#[inline]
fn encoded_size(text: &[u8]) -> usize {
    text.len() + if text.len() < 0x80 { 1 } else { 2 }
}

/// As [`codec::put_bytes`], into room that has been made. Returns what is left of that.
#[inline]
fn put<'a>(text: &[u8], room: &'a mut [u8]) -> &'a mut [u8] {
    assert!(text.len() <= MAX_BYTES, "only a short field is packed");
    let (encoded, rest) = room.split_at_mut(encoded_size(text));
    let (length, contents) = encoded.split_at_mut(encoded.len() - text.len());
    match length {
        [only] => *only = text.len() as u8,
        _ => length.copy_from_slice(&[text.len() as u8 | 0x80, (text.len() >> 7) as u8]),
    }
    contents.copy_from_slice(text);
    rest
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tallyport_model::step::Pairs;

    use super::*;

    /// With a hundred names, many share a tag.
    #[test]
    fn a_hash_that_is_edited_in_place_is_the_one_that_would_be_packed_afresh() {
        let mut random = fastrand::Rng::with_seed(1);
        let names = Vec::from_iter((0..100).map(|it| vec![it as u8; it % 7 * it % 140]));
        let (mut packed, mut model) = (Packed::default(), BTreeMap::new());
        for _ in 0..5000 {
            let name = &names[random.usize(..names.len())][..];
            let value = random.bool().then(|| vec![random.u8(..); random.usize(..140)]);
            packed.set(Name::of(name), value.as_deref());
            match value {
                Some(value) => model.insert(name, value),
                None => model.remove(name),
            };
            let pairs = Pairs::from_iter(model.iter().map(|(name, value)| (*name, &**value)));
            assert_eq!(packed.bytes, Packed::of(pairs.view()).bytes);
            for name in &names {
                assert_eq!(packed.get(Name::of(name)), model.get(&**name).map(|it| &**it));
            }
        }
    }
}
