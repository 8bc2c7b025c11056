//! Spells numbers, and turns a hash's packed names and values into bulk strings, with no call for each.
//!
//! An inventory is dozens of short strings. Each is copied in a piece of a fixed size, which is a few
//! instructions, and whatever that brings along is overwritten by the next.

/// The longest string that is copied so, and a shorter piece for names and counters.
const LONG: usize = 64;
const SHORT: usize = 16;
/// So much is written at a time, on the stack, since room in a vector would first have to be cleared.
pub const PIECE_BYTES: usize = 1024;
/// What the writing of one string may touch.
const REACH: usize = 8 + LONG + 2;
/// What the reading of a short name and its value may touch, and what their writing may.
const PAIR: usize = 2 + SHORT + LONG;
const PAIR_REACH: usize = 8 + SHORT + REACH;

/// For each length, the line break that ends the string before, the head of the next, and last the size of both.
const HEADS: [[u8; 8]; LONG + 1] = {
    let (mut heads, mut length) = ([[0; 8]; LONG + 1], 0);
    while length <= LONG {
        let (tens, units) = (b'0' + length as u8 / 10, b'0' + length as u8 % 10);
        heads[length] = match length {
            ..10 => [b'\r', b'\n', b'$', units, b'\r', b'\n', 0, 6],
            _ => [b'\r', b'\n', b'$', tens, units, b'\r', b'\n', 7],
        };
        length += 1;
    }
    heads
};

/// Moves strings from the front of `packed` until one is long or is near either end, and returns how
/// many bytes it has written. They begin at the third byte of the piece.
#[inline(always)]
pub fn write(packed: &mut &[u8], piece: &mut [u8; PIECE_BYTES]) -> usize {
    let (mut rest, mut end) = (*packed, 0);
    while let Some(pair) = rest.first_chunk()
        && let Some(to) = piece.get_mut(end..).and_then(<[u8]>::first_chunk_mut)
        && let Some((read, written)) = write_pair(pair, to)
    {
        (rest, end) = (&rest[read..], end.wrapping_add(written));
    }
    while let Some([length, text @ ..]) = rest.first_chunk::<{ 1 + LONG }>()
        && let length @ ..=LONG = usize::from(*length)
        && end <= PIECE_BYTES - REACH
    {
        let head = &HEADS[length];
        piece[end..end + 8].copy_from_slice(head);
        let start = end + usize::from(head[7] % 8);
        piece[start..start + SHORT].copy_from_slice(&text[..SHORT]);
        if length > SHORT {
            piece[start + SHORT..start + LONG].copy_from_slice(&text[SHORT..]);
        }
        (rest, end) = (&rest[1 + length..], start + length);
    }
    piece[end..end + 2].copy_from_slice(b"\r\n");
    *packed = rest;
    end
}

/// Moves the first two strings, if the first is short and neither is long. Returns how many bytes it has read
/// and written. Both windows have fixed sizes, so no index needs a check.
#[inline(always)]
fn write_pair(pair: &[u8; PAIR], to: &mut [u8; PAIR_REACH]) -> Option<(usize, usize)> {
    let name @ ..=SHORT = usize::from(pair[0]) else { return None };
    let value @ ..=LONG = usize::from(pair[1 + name]) else { return None };
    to[..8].copy_from_slice(&HEADS[name]);
    let name_at = 6 + usize::from(name >= 10);
    to[name_at..name_at + SHORT].copy_from_slice(&pair[1..1 + SHORT]);
    let head_at = name_at + name;
    to[head_at..head_at + 8].copy_from_slice(&HEADS[value]);
    let value_at = head_at + 6 + usize::from(value >= 10);
    to[value_at..value_at + LONG].copy_from_slice(&pair[2 + name..2 + name + LONG]);
    Some((2 + name + value, value_at + value))
}

/// The digits of a number that is positive and has up to eight, and how many they are.
#[inline(always)]
pub fn digits_of(number: i64) -> Option<([u8; 8], usize)> {
    let number = u64::from(u32::try_from(number).ok().filter(|it| (1..100_000_000).contains(it))?);
    // Each step divides all the lanes of a word at once, by a multiplication and a shift.
    let halve = |lanes: u64, high: u64, unit: u64, bits: u32| {
        lanes.wrapping_sub(high.wrapping_mul(unit)) << bits | high
    };
    let fours = halve(number, number / 10_000, 10_000, 32);
    let twos = halve(fours, fours.wrapping_mul(10_486) >> 20 & 0x7f_0000_007f, 100, 16);
    let ones = halve(twos, twos.wrapping_mul(103) >> 10 & 0xf_000f_000f_000f, 10, 8);
    let zeros = ones.trailing_zeros() % 64 / 8;
    Some((
        ((ones | u64::from_le_bytes([b'0'; 8])) >> (8 * zeros)).to_le_bytes(),
        8 - zeros as usize,
    ))
}

#[cfg(test)]
mod tests {
    use tallyport_model::step::Pairs;

    use crate::resp::Replies;

    #[test]
    fn a_number_is_spelt_in_decimal() {
        let halves = (0..10_000).flat_map(|it| [it, it * 10_000, it * 10_001, 99_999_999 - it]);
        for number in halves.chain([-1, 100_000_000, 1 << 32 | 1, i64::MIN, i64::MAX]) {
            let mut replies = Replies::default();
            replies.integer(number);
            assert_eq!(replies.unsent(), format!(":{number}\r\n").as_bytes());
        }
    }

    #[test]
    fn a_hash_is_written_as_its_strings_would_be_one_by_one() {
        let text: Vec<u8> = (0..=255).collect();
        for (name, value) in (0..140).flat_map(|name| (0..140).map(move |value| (name, value))) {
            let (name, value) = (&text[..name], &text[9..9 + value]);
            let pairs: Pairs =
                [(&text[..3], name), (name, value), (value, name)].into_iter().collect();
            let (mut together, mut apart) = (Replies::default(), Replies::default());
            together.entries(pairs.view());
            pairs.iter().for_each(|(name, value)| apart.entry(name, value));
            assert_eq!(together.unsent(), apart.unsent());
        }
    }
}
