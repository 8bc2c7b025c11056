//! Compression for outcomes and history, whose rows are much like their neighbours and are full of UUIDs.
//!
//! ```text
//! length     of the original
//! count      of the UUIDs' ends that were taken out of it
//! ends       see `uuids`
//! sequences  all that was left; see `repeats`
//! ```
//!
//! Stored bytes keep this format for ever. journal/decisions/compression.md compares it with others.

mod repeats;
#[cfg(test)]
mod tests;
mod uuids;

/// The most that can be compressed at once.
pub const MAX_BYTES: usize = u16::MAX as usize;

/// Returns nothing if the input is too large, or would get no smaller.
///
/// The result has been decompressed again and found the same, so a mistake here can cost only space.
pub fn compress(input: &[u8]) -> Option<Vec<u8>> {
    let output = (input.len() <= MAX_BYTES).then(|| encode(input))?;
    (output.len() < input.len() && decompress(&output)? == input).then_some(output)
}

fn encode(input: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(input.len());
    put_number(input.len(), &mut output);
    let rest = uuids::take_out(input, &mut output);
    repeats::shrink(&rest, &mut output);
    output
}

/// Returns nothing if the input is malformed. It has no checksum, so not all damage is noticed.
pub fn decompress(mut input: &[u8]) -> Option<Vec<u8>> {
    let length = take_number(&mut input).filter(|&length| length <= MAX_BYTES)?;
    let ends = uuids::Ends::parse(&mut input)?;
    ends.put_back(&repeats::expand(input, length.checked_sub(ends.text_bytes())?)?)
}

/// Numbers are LEB128 varints, and RocksDB reads the first as one of its own.
#[inline]
fn put_number(mut number: usize, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

/// No number here takes more than three bytes.
#[inline]
fn take_number(input: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14] {
        let byte = *input.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
