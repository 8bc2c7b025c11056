//! Many short fields in one buffer, in which none ever moves. A [tree](super::Tree) of changes lies over it.
//!
//! It takes a quarter of a tree's room, is made and freed in one step, and is already in the form in
//! which it is sent. See journal/decisions/leaves.md.

use std::{cmp::Ordering, iter::Peekable};

use tallyport_model::{
    Blob, codec, prefetch,
    step::{Pairs, PairsRef},
};

use super::Entry;
use crate::row_keys::FieldKey;

/// A field that is set or removed.
pub type Change<'a> = (&'a FieldKey, Option<&'a [u8]>);

#[derive(Default)]
pub struct Base {
    /// Each name and value, in the order of their rows.
    pairs: Vec<u8>,
    /// Each field's place, and where its pair starts.
    index: Vec<(u32, u32)>,
}

impl Base {
    /// It is made anew for every few changes, which takes about a millisecond at this size.
    pub const MOST_BYTES: usize = 1 << 20;
    /// Longer fields gain little from it, and are better shared than copied.
    const MOST_AVERAGE_BYTES: usize = 256;

    /// Among a thousand fields, most lie within so many of their guess.
    const FETCHED_AROUND: usize = 16;
    /// A short name and its value.
    const FETCHED_BYTES: usize = 64;

    /// Whether so many fields, with so many bytes in their names and values, may be in one.
    pub fn suits(fields: usize, bytes: usize) -> bool {
        bytes <= Base::MOST_BYTES.min(Base::MOST_AVERAGE_BYTES * fields)
    }

    /// The fields must be in order. There are at most so many, with about so many bytes.
    pub fn of<'a>(entries: impl Iterator<Item = Entry<'a>>, fields: usize, bytes: usize) -> Base {
        let (mut pairs, mut index) =
            (Vec::with_capacity(bytes + 2 * fields), Vec::with_capacity(fields));
        for (place, name, value) in entries {
            index.push((place as u32, pairs.len() as u32));
            codec::put_bytes(name, &mut pairs);
            codec::put_bytes(value, &mut pairs);
        }
        pairs.shrink_to_fit();
        index.shrink_to_fit();
        Base { pairs, index }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// About the bytes in its names and values.
    pub fn bytes(&self) -> usize {
        self.pairs.len() - 2 * self.len()
    }

    pub fn heap_bytes(&self) -> usize {
        self.pairs.len() + size_of_val(&*self.index)
    }

    pub fn get(&self, key: &FieldKey) -> Option<&[u8]> {
        self.find(key).ok().map(|nth| self.entry(self.index[nth]).2)
    }

    /// Replaces a field's value where it lies, and returns the old one, if the two are equally long.
    pub fn overwrite(&mut self, key: &FieldKey, value: &[u8]) -> Option<Blob> {
        let nth = self.find(key).ok()?;
        let was = Some(self.entry(self.index[nth]).2).filter(|was| was.len() == value.len())?;
        let (was, end) = (Blob::new(was), self.start_of(nth + 1));
        self.pairs[end - value.len()..end].copy_from_slice(value);
        Some(was)
    }

    /// The fields from this one on, after some changes that are in order and begin there too.
    pub fn changed_from<'a, I: Iterator<Item = Change<'a>>>(
        &'a self,
        from: &FieldKey,
        changes: I,
    ) -> impl Iterator<Item = Entry<'a>> + use<'a, I> {
        let (Ok(first) | Err(first)) = self.find(from);
        let mut own = self.index[first..].iter().map(|&it| self.entry(it)).peekable();
        let mut changes = changes.peekable();
        std::iter::from_fn(move || next_changed(&mut own, &mut changes))
    }

    /// All fields after some changes, both in the order of their rows.
    pub fn changed_pairs<'a>(
        &self,
        changes: impl Iterator<Item = Change<'a>>,
        room: usize,
    ) -> Pairs {
        let start = |nth| self.start_of(nth);
        let mut packed = Vec::with_capacity(self.pairs.len() + room);
        let (mut count, mut copied) = (self.len(), 0);
        for (key, value) in changes {
            // Many searches from the top would wait for memory far longer than one pass does.
            let is_before = |&&field: &&(u32, u32)| self.order(field, key).is_lt();
            let nth = copied + self.index[copied..].iter().take_while(is_before).count();
            let is_found = self.index.get(nth).is_some_and(|&it| self.order(it, key).is_eq());
            packed.extend_from_slice(&self.pairs[start(copied)..start(nth)]);
            copied = nth + usize::from(is_found);
            count = count + usize::from(value.is_some()) - usize::from(is_found);
            if let Some(value) = value {
                codec::put_bytes(&key.name, &mut packed);
                codec::put_bytes(value, &mut packed);
            }
        }
        packed.extend_from_slice(&self.pairs[start(copied)..]);
        PairsRef { count, packed: &packed }.to_pairs()
    }

    /// Starts to fetch the part of the index in which this place is likely to be.
    pub fn prefetch_index(&self, place: u32) {
        prefetch(self.around(place));
    }

    /// Reads that part, and starts to fetch the field at this place.
    pub fn prefetch_field(&self, place: u32) {
        if let Some(&(_, start)) = self.around(place).iter().find(|it| it.0 == place) {
            let pair = &self.pairs[start as usize..];
            prefetch(&pair[..pair.len().min(Base::FETCHED_BYTES)]);
        }
    }

    fn around(&self, place: u32) -> &[(u32, u32)] {
        let guess = self.guess(place.into());
        &self.index[guess.saturating_sub(Base::FETCHED_AROUND)
            ..self.len().min(guess + Base::FETCHED_AROUND)]
    }

    /// Places are hashes, so a field lies near its share of the index.
    fn guess(&self, place: u64) -> usize {
        (place.min(FieldKey::END) * self.len() as u64 / FieldKey::END) as usize
    }

    fn start_of(&self, nth: usize) -> usize {
        self.index.get(nth).map_or(self.pairs.len(), |it| it.1 as usize)
    }

    /// A search from the guess reads a line or two of memory, and at worst takes twice the steps of one
    /// from the middle.
    fn find(&self, key: &FieldKey) -> Result<usize, usize> {
        let guess = self.guess(key.place);
        let is_before = |nth: usize| self.order(self.index[nth], key).is_lt();
        let (mut low, mut high, mut stride) = (guess, guess, 4);
        while low > 0 && !is_before(low - 1) {
            (low, high, stride) = (low.saturating_sub(stride), low - 1, 2 * stride);
        }
        while high < self.len() && is_before(high) {
            (low, high, stride) = (high + 1, (high + stride).min(self.len()), 2 * stride);
        }
        let nth = low + self.index[low..high].partition_point(|&it| self.order(it, key).is_lt());
        let is_found = self.index.get(nth).is_some_and(|&it| self.order(it, key).is_eq());
        if is_found { Ok(nth) } else { Err(nth) }
    }

    #[inline(always)]
    fn order(&self, field: (u32, u32), key: &FieldKey) -> Ordering {
        u64::from(field.0).cmp(&key.place).then_with(|| self.entry(field).1.cmp(&key.name))
    }

    #[inline]
    fn entry(&self, (place, start): (u32, u32)) -> Entry<'_> {
        let mut pair = &self.pairs[start as usize..];
        let mut take = || codec::take_bytes(&mut pair).expect("it was packed here");
        (place.into(), take(), take())
    }
}

#[inline]
fn next_changed<'a>(
    own: &mut Peekable<impl Iterator<Item = Entry<'a>>>,
    changes: &mut Peekable<impl Iterator<Item = Change<'a>>>,
) -> Option<Entry<'a>> {
    loop {
        let next = own.peek().map(|&(place, name, _)| (place, name));
        let is_due = |(key, _): &Change| next.is_none_or(|next| (key.place, &*key.name) <= next);
        let Some((key, value)) = changes.next_if(is_due) else { return own.next() };
        if next == Some((key.place, &key.name)) {
            own.next();
        }
        if let Some(value) = value {
            return Some((key.place, &key.name, value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_is_found_however_the_places_are_spread() {
        let mut random = fastrand::Rng::with_seed(1);
        let spreads =
            [(0, FieldKey::END), (0, 3), (FieldKey::END - 3, FieldKey::END), (1 << 31, 3 << 30)];
        for (size, (least, end)) in
            [0, 1, 2, 9, 300].into_iter().flat_map(|it| spreads.map(|spread| (it, spread)))
        {
            let mut key =
                |_| FieldKey { place: random.u64(least..end), name: random.i64(..).into() };
            let (mut keys, others) =
                (Vec::from_iter((0..size).map(&mut key)), Vec::from_iter((0..50).map(key)));
            keys.sort();
            let base = Base::of(keys.iter().map(|it| (it.place, &*it.name, &[][..])), size, 0);
            for key in keys.iter().chain(&others).chain(&[0, FieldKey::END].map(FieldKey::at)) {
                assert_eq!(base.find(key), keys.binary_search(key));
            }
        }
    }
}
