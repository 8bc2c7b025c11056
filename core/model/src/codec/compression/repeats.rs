//! LZ77: replaces bytes that came earlier in the input by a reference to them.
//!
//! The output is a list of sequences. Each has some literal bytes and then a match, which the last lacks.
//!
//! ```text
//! token      four bits for the number of literals, and four for the match's length less `MIN_MATCH`
//! more       the rest of the first number, if its bits are all set
//! literals
//! more       the same for the second
//! distance   how far back the match begins
//! ```
//!
//! A row mostly repeats the one before it, and a distance that short takes one byte.

use super::{put_number, take_number};

const MIN_MATCH: usize = 4;
const FULL: usize = 15;
const HASH_BITS: u32 = 12;
/// Nearly every run is shorter than this, and a copy of a fixed size needs no call.
const CHUNK: usize = 16;

/// Appends the sequences for at most [`MAX_BYTES`](super::MAX_BYTES) of input.
pub fn shrink(input: &[u8], output: &mut Vec<u8>) {
    let word = |at: usize| input.get(at..)?.first_chunk().map(|it| u32::from_le_bytes(*it));
    let hash = |word: u32| (word.wrapping_mul(0x9e37_79b1) >> (u32::BITS - HASH_BITS)) as usize;
    let mut last_seen = [0_u16; 1 << HASH_BITS];
    let (mut done, mut at) = (0, 1);
    while let Some(here) = word(at) {
        let mut from = usize::from(std::mem::replace(&mut last_seen[hash(here)], at as u16));
        if word(from) != Some(here) {
            // The longer that nothing has matched, the less closely it looks.
            at += 1 + (at - done) / 32;
            continue;
        }
        while at > done && from > 0 && input[at - 1] == input[from - 1] {
            (at, from) = (at - 1, from - 1);
        }
        let length = common_prefix(&input[from..], &input[at..]);
        put_sequence(&input[done..at], length - MIN_MATCH, output);
        put_number(at - from, output);
        at += length;
        done = at;
    }
    put_sequence(&input[done..], 0, output);
}

#[inline]
fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let mut length = 0;
    for (a, b) in a.as_chunks().0.iter().zip(b.as_chunks().0) {
        let difference = u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b);
        length += difference.trailing_zeros() as usize / 8;
        if difference != 0 {
            return length;
        }
    }
    length + a[length..].iter().zip(&b[length..]).take_while(|(a, b)| a == b).count()
}

/// Writes all of a sequence but its distance.
#[inline]
fn put_sequence(literals: &[u8], extra_length: usize, output: &mut Vec<u8>) {
    let put_more = |number: usize, output: &mut Vec<u8>| {
        if let Some(more) = number.checked_sub(FULL) {
            put_number(more, output);
        }
    };
    output.push((literals.len().min(FULL) << 4 | extra_length.min(FULL)) as u8);
    put_more(literals.len(), output);
    output.extend_from_slice(literals);
    put_more(extra_length, output);
}

/// Returns nothing unless the sequences make exactly `length` bytes.
pub fn expand(mut input: &[u8], length: usize) -> Option<Vec<u8>> {
    let take_length = |bits: u8, input: &mut &[u8]| match usize::from(bits) {
        FULL => Some(FULL + take_number(input)?),
        short => Some(short),
    };
    // A chunk may overshoot, and what follows then writes over its end.
    let (mut output, mut at) = (vec![0; length + CHUNK], 0);
    loop {
        let token = *input.split_off_first()?;
        let count = take_length(token >> 4, &mut input).filter(|count| at + count <= length)?;
        match input.first_chunk::<CHUNK>() {
            Some(chunk) if count <= CHUNK => output[at..at + CHUNK].copy_from_slice(chunk),
            _ => output[at..at + count].copy_from_slice(input.get(..count)?),
        }
        (input, at) = (&input[count..], at + count);
        if input.is_empty() {
            output.truncate(at);
            return (at == length).then_some(output);
        }
        let end = at + MIN_MATCH + take_length(token & 15, &mut input)?;
        let from =
            at.checked_sub(take_number(&mut input)?).filter(|&it| it < at && end <= length)?;
        if end - at <= CHUNK.min(at - from) {
            output.copy_within(from..from + CHUNK, at);
            at = end;
        }
        // A match may overlap its own copy, and then each round doubles what there is to copy.
        while at < end {
            let count = (end - at).min(at - from);
            output.copy_within(from..from + count, at);
            at += count;
        }
    }
}
