//! A hash's fields, as a shard keeps a small hash and as any hash is returned.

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
        self.view().len()
    }

    /// Whether there are no pairs.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Each field's name and value, in the order in which they were packed.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.view().iter()
    }

    /// The pairs, borrowed.
    #[inline]
    pub fn view(&self) -> PairsRef<'_> {
        PairsRef { count: self.count, packed: &self.packed }
    }

    /// How many bytes it takes.
    pub fn size(&self) -> usize {
        self.packed.len()
    }

    /// A field's value, found by a linear search.
    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        self.prefetch();
        // Names tend to share a length and a prefix, so the last byte spares most calls to `memcmp`.
        let mut rest = self.skip_to(|other| other.last() == name.last() && other == name);
        codec::take_bytes(&mut rest).and_then(|_| codec::take_bytes(&mut rest))
    }

    /// The packed pairs from the first whose name is wanted.
    #[inline]
    fn skip_to(&self, is_wanted: impl Fn(&[u8]) -> bool) -> &[u8] {
        let (mut rest, mut lengths) = (&*self.packed, (0, 0));
        loop {
            let from = rest;
            if take_pair(&mut rest, &mut lengths).is_none_or(|(name, _)| is_wanted(name)) {
                return from;
            }
            // The lengths are constant in this loop, so nearly all of its checks are made once.
            while let Some((_, after)) =
                split_pair(rest, lengths).filter(|((name, _), _)| !is_wanted(name))
            {
                rest = after;
            }
        }
    }

    /// Starts to bring the pairs into the processor's cache. A search would wait for one line after another.
    #[inline]
    pub fn prefetch(&self) {
        crate::prefetch(&*self.packed);
    }

    /// With one field set or removed. If the fields were in byte order, they still are.
    pub fn with(&self, name: &[u8], value: Option<&[u8]>) -> Pairs {
        let (mut after, mut count) = (self.skip_to(|other| other >= name), self.count);
        let (before, mut rest) = (self.size() - after.len(), after);
        if take_pair(&mut rest, &mut (0, 0)).is_some_and(|(other, _)| other == name) {
            (after, count) = (rest, count - 1);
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

/// [`Pairs`], read in place.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct PairsRef<'a> {
    /// How many pairs there are said to be.
    pub count: usize,
    /// Each name and each value in turn, as [`codec::put_bytes`] writes them.
    #[serde(serialize_with = "super::outputs::as_bytes")]
    pub packed: &'a [u8],
}

impl<'a> PairsRef<'a> {
    /// How many pairs there are.
    #[inline]
    pub fn len(self) -> usize {
        // The count may come from a peer, and a pair takes at least two bytes.
        self.count.min(self.packed.len() / 2)
    }

    /// Whether there are no pairs.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.count == 0
    }

    /// Each field's name and value, in the order in which they were packed.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let (mut rest, mut lengths) = (self.packed, (0, 0));
        std::iter::from_fn(move || take_pair(&mut rest, &mut lengths))
    }

    /// How many bytes it takes.
    #[inline]
    pub fn size(self) -> usize {
        self.packed.len()
    }

    /// An owned copy.
    pub fn to_pairs(self) -> Pairs {
        Pairs { count: self.count, packed: self.packed.into() }
    }
}

/// A field's name and its value.
type Pair<'a> = (&'a [u8], &'a [u8]);

/// The first pair and the rest, if its name and its value have these lengths, which are below 128.
#[inline]
fn split_pair(packed: &[u8], lengths: (u8, u8)) -> Option<(Pair<'_>, &[u8])> {
    let (name, value) = (usize::from(lengths.0), usize::from(lengths.1));
    let (pair, rest) = packed.split_at_checked(name + value + 2)?;
    ((pair[0], pair[name + 1]) == lengths).then(|| ((&pair[1..name + 1], &pair[name + 2..]), rest))
}

/// `lengths` are those of the last short pair. The next tends to have the same, and while that guess holds
/// the processor need not wait for one length to learn where the next is.
#[inline]
fn take_pair<'a>(packed: &mut &'a [u8], lengths: &mut (u8, u8)) -> Option<Pair<'a>> {
    if let Some((pair, rest)) = split_pair(packed, *lengths) {
        *packed = rest;
        return Some(pair);
    }
    let pair = (codec::take_bytes(packed)?, codec::take_bytes(packed)?);
    if let (name @ ..0x80, value @ ..0x80) = (pair.0.len(), pair.1.len()) {
        *lengths = (name as u8, value as u8);
    }
    Some(pair)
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
