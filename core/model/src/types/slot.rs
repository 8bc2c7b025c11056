//! Where a key lives: Redis Cluster's slots, which a [`SlotMap`](crate::SlotMap) divides among the shards.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use super::blob::words_of;
use crate::{Blob, GroupId};

/// One of 16,384 divisions of the key space.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u16);

impl Slot {
    /// How many slots there are.
    pub const COUNT: u16 = 16_384;

    /// The slot of a key, which is that of its `{hash tag}` if it has one.
    pub fn of(key: &[u8]) -> Slot {
        Slot(crc16(hash_tag(key).unwrap_or(key)) % Slot::COUNT)
    }

    /// A key that lies in this slot, for a step that only needs to reach the slot's shard.
    pub fn some_key(self) -> Blob {
        static NUMBERS: LazyLock<Vec<u32>> = LazyLock::new(|| {
            let mut numbers = vec![0; Slot::COUNT.into()];
            for number in 0..u32::from(u16::MAX) {
                numbers[usize::from(Slot::of(&number.to_be_bytes()).0)] = number;
            }
            numbers
        });
        Blob::new(&NUMBERS[usize::from(self.0 % Slot::COUNT)].to_be_bytes())
    }

    /// The shard that a cluster formed with `shards` gives this slot to. A split may have moved it
    /// since, so the owner must be found in a [`SlotMap`](crate::SlotMap).
    pub fn shard(self, shards: u16) -> GroupId {
        let slot = u32::from(self.0 % Slot::COUNT);
        GroupId((slot * u32::from(shards) / u32::from(Slot::COUNT)) as u16)
    }
}

/// What each byte of a word adds to the word's CRC.
static CRC_TABLES: [[u16; 256]; 8] = {
    let (mut tables, mut byte) = ([[0; 256]; 8], 0);
    while byte < 256 {
        let (mut sum, mut bits) = ((byte as u16) << 8, 0);
        while bits < 64 {
            sum = sum << 1 ^ if sum >> 15 == 1 { 0x1021 } else { 0 };
            tables[7 - bits / 8][byte] = sum;
            bits += 1;
        }
        byte += 1;
    }
    tables
};

/// XMODEM's CRC, eight bytes at a time. Libraries take anything as short as a tag byte by byte.
#[inline(always)]
fn crc16(bytes: &[u8]) -> u16 {
    let of_word = |word: u64| {
        (0..8).fold(0, |sum, at| sum ^ CRC_TABLES[at][usize::from((word >> (8 * at)) as u8)])
    };
    let (first, words) = bytes.as_rchunks();
    // Leading zeros do not change this CRC.
    let sum = of_word(words_of(first)[0] << 8 << (56 - 8 * first.len()));
    let add =
        |sum: u16, word: &[u8; 8]| of_word(u64::from_le_bytes(*word) ^ u64::from(sum.swap_bytes()));
    words.iter().fold(sum, add)
}

/// What stands between the first `{` and the next `}`, if anything does.
#[inline(always)]
fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    #[cfg(target_arch = "x86_64")]
    if let Some([opening, closing]) = first_braces(key) {
        let start = opening.trailing_zeros() + 1;
        return match u64::from(closing) >> start {
            0 if key.len() > 32 => hash_tag_anywhere(key),
            0 => None,
            after => key.get(start as usize..(start + after.trailing_zeros()) as usize),
        }
        .filter(|tag| !tag.is_empty());
    }
    hash_tag_anywhere(key)
}

/// A bit for each `{` and one for each `}` among the first 32 bytes of a key that has at least eight.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[allow(unsafe_code, reason = "stable Rust has no portable way to compare 16 bytes into a mask")]
fn first_braces(key: &[u8]) -> Option<[u32; 2]> {
    use std::arch::x86_64::{_mm_cmpeq_epi8, _mm_movemask_epi8, _mm_set_epi64x, _mm_set1_epi8};
    let among = |low: &[u8; 8], high: &[u8; 8]| {
        let (low, high) = (i64::from_le_bytes(*low), i64::from_le_bytes(*high));
        // SAFETY: every x86-64 has these instructions, and they touch no memory.
        let mask = |brace: u8| unsafe {
            _mm_movemask_epi8(_mm_cmpeq_epi8(_mm_set_epi64x(high, low), _mm_set1_epi8(brace as i8)))
        };
        [mask(b'{') as u32, mask(b'}') as u32]
    };
    let key = &key[..key.len().min(32)];
    let (Some(first), Some(last)) = (key.first_chunk::<16>(), key.last_chunk::<16>()) else {
        let [opening, closing] = among(key.first_chunk()?, key.last_chunk()?);
        let place = |bits: u32| bits & 0xff | bits >> 8 << (key.len() - 8);
        return Some([place(opening), place(closing)]);
    };
    let first = among(first.first_chunk()?, first.last_chunk()?);
    let last = among(last.first_chunk()?, last.last_chunk()?);
    Some([first[0] | last[0] << (key.len() - 16), first[1] | last[1] << (key.len() - 16)])
}

#[inline(never)]
fn hash_tag_anywhere(key: &[u8]) -> Option<&[u8]> {
    let start = find(b'{', key, 0)?.wrapping_add(1);
    let tag = key.get(start..find(b'}', key, start)?)?;
    (!tag.is_empty()).then_some(tag)
}

/// Looks at eight bytes at a time, for one that is not zero. Keys are too short for a library's vector search to pay.
#[inline(always)]
fn find(wanted: u8, bytes: &[u8], mut from: usize) -> Option<usize> {
    const EACH: u64 = u64::MAX / 255;
    let first_in = |word: u64| {
        let other = word ^ (EACH * u64::from(wanted));
        // The lowest bit that is left is that of the first byte in which the two agree.
        let found = other.wrapping_sub(EACH) & !other & (0x80 * EACH);
        (found != 0).then(|| found.trailing_zeros() as usize / 8)
    };
    let Some(last) = bytes.last_chunk() else {
        return bytes.iter().skip(from).position(|&byte| byte == wanted).map(|place| from + place);
    };
    while let Some(word) = bytes.get(from..)?.first_chunk() {
        match first_in(u64::from_le_bytes(*word)) {
            Some(place) => return Some(from.wrapping_add(place)),
            None => from = from.wrapping_add(8),
        }
    }
    let unseen = u64::from_le_bytes(*last) >> 8 >> (56 - 8 * (bytes.len().wrapping_sub(from) % 8));
    first_in(unseen).map(|place| from.wrapping_add(place))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_has_some_key() {
        assert!((0..Slot::COUNT).map(Slot).all(|slot| Slot::of(&slot.some_key()) == slot));
    }

    #[test]
    fn a_brace_is_found_wherever_it_first_stands_and_whatever_is_around_it() {
        for (other, place) in (0..=255).flat_map(|other| (0..20).map(move |place| (other, place))) {
            let mut key = [other; 19];
            key.iter_mut().skip(place).step_by(3).for_each(|byte| *byte = b'{');
            for (from, length) in
                (0..=19).flat_map(|length| (0..=length).map(move |it| (it, length)))
            {
                let expected = (from..length).find(|&at| key[at] == b'{');
                assert_eq!(find(b'{', &key[..length], from), expected);
            }
        }
    }

    #[test]
    fn a_tag_is_the_same_wherever_its_braces_stand() {
        let mut random = fastrand::Rng::with_seed(1);
        for (length, odds) in (0..70).flat_map(|it| (0..4000).map(move |nth| (it, 2 + nth % 60))) {
            let byte = |_| *b"{}".get(random.usize(..odds)).unwrap_or(&b'k');
            let key = Vec::from_iter((0..length).map(byte));
            assert_eq!(hash_tag(&key), hash_tag_anywhere(&key), "{key:?}");
        }
    }

    #[test]
    fn the_crc_is_xmodems_for_any_length() {
        let bytes = Vec::from_iter((0..600u32).map(|it| (it * it / 7) as u8));
        for text in (1..40).flat_map(|length| bytes.windows(length)).chain([&[][..]]) {
            assert_eq!(crc16(text), crc16::State::<crc16::XMODEM>::calculate(text));
        }
    }

    #[test]
    fn slots_are_redis_clusters() {
        assert_eq!(Slot::of(b"123456789"), Slot(0x31c3));
        assert_eq!(Slot::of(b"foo"), Slot(12182));
        assert_eq!(Slot::of(b"wallet:{foo}:{bar}"), Slot::of(b"foo"));
        assert_ne!(Slot::of(b"{}{foo}"), Slot::of(b"foo"));
    }
}
