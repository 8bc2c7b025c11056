//! Turns a hash's packed names and values into bulk strings, with no call for each.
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

/// What precedes a string of each length, padded.
const HEADS: [[u8; 8]; LONG + 1] = {
    let (mut heads, mut length) = ([[0; 8]; LONG + 1], 0);
    while length <= LONG {
        let (tens, units) = (b'0' + length as u8 / 10, b'0' + length as u8 % 10);
        heads[length] = match length {
            ..10 => [b'$', units, b'\r', b'\n', 0, 0, 0, 0],
            _ => [b'$', tens, units, b'\r', b'\n', 0, 0, 0],
        };
        length += 1;
    }
    heads
};

/// Moves strings from the front of `packed` until one is long or is near either end, and returns how
/// many bytes it has written.
#[inline]
pub fn write(packed: &mut &[u8], output: &mut [u8]) -> usize {
    let (room, mut rest, mut free) = (output.len(), *packed, output);
    while let Some([length, text @ ..]) = rest.first_chunk::<{ 1 + LONG }>()
        && let length @ ..=LONG = usize::from(*length)
        && let Some(place) = free.first_chunk_mut::<REACH>()
    {
        let start = if length < 10 { 4 } else { 5 };
        place[..8].copy_from_slice(&HEADS[length]);
        place[start..][..SHORT].copy_from_slice(&text[..SHORT]);
        if length > SHORT {
            place[start..][SHORT..LONG].copy_from_slice(&text[SHORT..]);
        }
        place[start + length..][..2].copy_from_slice(b"\r\n");
        (rest, free) = (&rest[1 + length..], &mut free[start + length + 2..]);
    }
    *packed = rest;
    room - free.len()
}

#[cfg(test)]
mod tests {
    use tallyport_model::step::Pairs;

    use crate::resp::Replies;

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
