//! Immutable bytes that are cheap to clone.
//!
//! Most keys, fields and counters are short enough to need no allocation. Longer ones own their
//! bytes exactly, so a cached value never pins the network buffer that it arrived in.

use std::{borrow::Borrow, cmp::Ordering, fmt, hash::Hash, ops::Deref, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::Length::*;

const INLINE: usize = 23;
const ZEROS: u64 = u64::from_le_bytes(*b"00000000");

/// A key, a field, a value or an ID.
#[derive(Clone)]
pub struct Blob(Repr);

#[derive(Clone)]
enum Repr {
    Inline(Inline),
    Shared(Arc<[u8]>),
}

/// Short bytes, padded with zeros, so that they are copied and compared as three whole words.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C, align(8))]
struct Inline {
    bytes: [u8; INLINE],
    length: Length,
}

/// Unlike a `u8`, it leaves values over for the tags of enums, and needs no check when it is an index.
#[rustfmt::skip]
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
enum Length {
    L0, L1, L2, L3, L4, L5, L6, L7, L8, L9, L10, L11,
    L12, L13, L14, L15, L16, L17, L18, L19, L20, L21, L22, L23,
}

#[rustfmt::skip]
const LENGTHS: [Length; INLINE + 1] = [
    L0, L1, L2, L3, L4, L5, L6, L7, L8, L9, L10, L11,
    L12, L13, L14, L15, L16, L17, L18, L19, L20, L21, L22, L23,
];
const _: () = assert!(size_of::<Option<Blob>>() == 24);

impl Inline {
    #[inline(always)]
    fn new(source: &[u8], length: Length) -> Inline {
        Inline::from_words(words_of(source), length)
    }

    #[inline(always)]
    fn from_words(words: [u64; 3], length: Length) -> Inline {
        let words = words.map(u64::to_le_bytes);
        Inline { bytes: *words.as_flattened().first_chunk().expect("they are longer"), length }
    }
}

impl Blob {
    /// Copies `source`, without allocating if it is short.
    #[inline]
    pub fn new(source: &[u8]) -> Blob {
        let Some(&length) = LENGTHS.get(source.len()) else {
            return Blob(Repr::Shared(source.into()));
        };
        Blob(Repr::Inline(Inline::new(source, length)))
    }

    /// Whether it has these bytes. Short ones are compared without a call.
    #[inline(always)]
    pub fn is(&self, other: &[u8]) -> bool {
        match &self.0 {
            Repr::Inline(ours) if ours.length as usize != other.len() => false,
            Repr::Inline(ours) if other.len() >= 8 => {
                let word = |bytes: &[u8], at: usize| {
                    bytes[at..].first_chunk().copied().map(u64::from_le_bytes)
                };
                let last = other.len() - 8;
                [0, last / 2, last].into_iter().all(|at| word(&ours.bytes, at) == word(other, at))
            }
            Repr::Inline(ours) => ours.bytes[..8] == words_of(other)[0].to_le_bytes(),
            Repr::Shared(ours) => **ours == *other,
        }
    }

    /// Appends its bytes. Short ones are copied without a call.
    #[inline(always)]
    pub fn append_to(&self, buffer: &mut Vec<u8>) {
        match &self.0 {
            Repr::Inline(Inline { bytes, length }) => {
                let end = buffer.len() + *length as usize;
                buffer.extend_from_slice(bytes);
                buffer.truncate(end);
            }
            Repr::Shared(bytes) => buffer.extend_from_slice(bytes),
        }
    }

    /// Memory held beyond the blob itself.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Repr::Inline(_) => 0,
            Repr::Shared(bytes) => bytes.len() + 2 * size_of::<usize>(),
        }
    }
}

/// Fewer than 24 bytes, padded with zeros. A call to `memcpy` would store them in overlapping pieces,
/// and the blob could not be moved until those had reached the cache.
#[inline(always)]
pub(super) fn words_of(bytes: &[u8]) -> [u64; 3] {
    let length = bytes.len();
    let word = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("it is so long"));
    let half = |at: usize| {
        u64::from(u32::from_le_bytes(*bytes[at..].first_chunk().expect("it is so long")))
            << (8 * at)
    };
    let byte = |at: usize| u64::from(bytes[at]) << (8 * at);
    let last = || word(length - 8) >> 8 >> (8 * (7 - length % 8));
    match length {
        16.. => [word(0), word(8), last()],
        8.. => [word(0), last(), 0],
        4.. => [half(0) | half(length - 4), 0, 0],
        // mutant: short_blob_middle_byte
        1.. => [byte(0) | byte(length / 2) | byte(length - 1), 0, 0],
        0 => [0; 3],
    }
}

/// The integer that these bytes spell. As in Redis, `+1`, `01` and `-0` spell none.
#[inline]
pub fn integer(bytes: &[u8]) -> Option<i64> {
    let Some(word) = short_digits(bytes) else { return any_integer(bytes) };
    // Up to eight digits are summed within one word.
    let digits = (word ^ ZEROS) << (64 - 8 * bytes.len());
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    Some((fours.wrapping_mul(10_000 << 32 | 1) >> 32) as i64)
}

/// These bytes as a little-endian word, if they spell a positive integer of up to eight digits.
#[inline(always)]
pub fn short_digits(bytes: &[u8]) -> Option<u64> {
    let (1..=8, [b'1'..=b'9', ..]) = (bytes.len(), bytes) else { return None };
    let word = words_of(bytes)[0];
    let digits = (word ^ ZEROS) << (64 - 8 * bytes.len());
    let others = (digits | digits.wrapping_add(0x7676_7676_7676_7676)) & 0x8080_8080_8080_8080;
    (others == 0).then_some(word)
}

#[inline(never)]
fn any_integer(bytes: &[u8]) -> Option<i64> {
    let (sign, digits) = match bytes {
        [b'0'] => return Some(0),
        [b'1'..=b'9', ..] => (1, bytes),
        [b'-', b'1'..=b'9', ..] => (-1, &bytes[1..]),
        _ => return None,
    };
    // So few digits cannot overflow.
    if digits.len() <= 18 {
        let digit = |byte: u8| Some(i64::from(byte.wrapping_sub(b'0'))).filter(|&it| it < 10);
        let add = |number: i64, &byte| Some(number.wrapping_mul(10).wrapping_add(digit(byte)?));
        return digits.iter().try_fold(0, add).map(|number| number.wrapping_mul(sign));
    }
    digits.iter().try_fold(0i64, |number, &digit| {
        number.checked_mul(10)?.checked_add(sign * i64::from(char::from(digit).to_digit(10)?))
    })
}

impl Deref for Blob {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Repr::Inline(Inline { bytes, length }) => &bytes[..*length as usize],
            Repr::Shared(bytes) => bytes,
        }
    }
}

impl Default for Blob {
    fn default() -> Blob {
        Blob::new(&[])
    }
}

impl From<&[u8]> for Blob {
    fn from(bytes: &[u8]) -> Blob {
        Blob::new(bytes)
    }
}

impl From<&str> for Blob {
    fn from(text: &str) -> Blob {
        Blob::new(text.as_bytes())
    }
}

impl From<i64> for Blob {
    #[inline]
    fn from(integer: i64) -> Blob {
        #[inline(never)]
        fn spell_any(integer: i64) -> Blob {
            itoa::Buffer::new().format(integer).into()
        }
        let number @ ..100_000_000 = integer as u64 else { return spell_any(integer) };
        // Each part of the word is divided in two, until each byte is a digit.
        let halve = |whole: u64, high: u64, unit: u64, bits: u32| {
            whole.wrapping_sub(high.wrapping_mul(unit)) << bits | high
        };
        let fours = halve(number, number / 10_000, 10_000, 32);
        let pairs = halve(fours, (fours.wrapping_mul(10_486) >> 20) & 0x7f_0000_007f, 100, 16);
        let digits = halve(pairs, (pairs.wrapping_mul(103) >> 10) & 0x000f_000f_000f_000f, 10, 8);
        let zeros = (digits | 1 << 56).trailing_zeros() as usize / 8;
        let words = [(digits | ZEROS) >> (8 * zeros), 0, 0];
        Blob(Repr::Inline(Inline::from_words(words, LENGTHS[8 - zeros])))
    }
}

impl Borrow<[u8]> for Blob {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl PartialEq for Blob {
    #[inline]
    fn eq(&self, other: &Blob) -> bool {
        match (&self.0, &other.0) {
            // mutant: short_blobs_ignore_length
            (Repr::Inline(ours), Repr::Inline(theirs)) => ours == theirs,
            (Repr::Shared(ours), Repr::Shared(theirs)) => ours == theirs,
            _ => false,
        }
    }
}

impl Eq for Blob {}

impl PartialOrd for Blob {
    #[inline]
    fn partial_cmp(&self, other: &Blob) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Blob {
    #[inline]
    fn cmp(&self, other: &Blob) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for Blob {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Blob, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Blob::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blobs_of_every_length_keep_their_bytes_and_are_equal_only_if_those_are() {
        let texts: Vec<_> =
            (0..2 * INLINE).flat_map(|length| [vec![0; length], vec![255; length]]).collect();
        for text in &texts {
            assert_eq!(*Blob::new(text), **text);
            assert!(texts.iter().all(|it| (Blob::new(it) == Blob::new(text)) == (it == text)));
        }
    }

    #[test]
    fn short_integers_are_spelt_and_read_as_long_ones_are() {
        let edges = (0..12).flat_map(|power| [-1, 0, 1].map(|it| 10i64.pow(power) + it));
        for number in (-20..20_000).chain((0..100_100_000).step_by(9973)).chain(edges) {
            let blob = Blob::from(number);
            assert_eq!((&blob, integer(&blob)), (&number.to_string()[..].into(), Some(number)));
        }
        for (length, byte) in (1..=8).flat_map(|it| (0..=255).map(move |byte| (it, byte))) {
            for place in 0..length {
                let mut text = b"19283749"[..length].to_vec();
                text[place] = byte;
                assert_eq!(integer(&text), any_integer(&text), "{text:?}");
            }
        }
    }

    #[test]
    fn a_blob_is_compared_and_appended_as_its_bytes_are() {
        for length in 0..30 {
            let mut bytes = Vec::from_iter(1..=length);
            let (blob, mut buffer) = (Blob::new(&bytes), vec![9]);
            blob.append_to(&mut buffer);
            assert!(blob.is(&bytes) && buffer[1..] == bytes);
            for place in 0..bytes.len() {
                bytes[place] ^= 1;
                assert!(!blob.is(&bytes));
                bytes[place] ^= 1;
            }
            bytes.push(0);
            assert!(!blob.is(&bytes));
        }
    }
}
