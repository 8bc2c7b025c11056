//! Takes the random end of each UUID out of the input, and keeps it in binary.
//!
//! Those 23 characters never repeat, and hold only ten bytes. Each end is stored as the number of
//! bytes between it and the one before, and then those ten. The start of a UUIDv7 is a time, which its
//! neighbours nearly share, so that is left where it is.

use super::{put_number, take_number};

const FORM: &[u8; 23] = b"-xxxx-xxxx-xxxxxxxxxxxx";
/// Where the two digits of each byte are in [`FORM`].
const PAIRS: [usize; 10] = [1, 3, 6, 8, 11, 13, 15, 17, 19, 21];
const DIGITS: &[u8; 16] = b"0123456789abcdef";
const NO_DIGIT: u8 = 16;
const VALUES: [u8; 256] = {
    let (mut values, mut value) = ([NO_DIGIT; 256], 0);
    while value < DIGITS.len() {
        values[DIGITS[value] as usize] = value as u8;
        value += 1;
    }
    values
};

type Binary = [u8; PAIRS.len()];

/// Appends the ends to `output`, and returns the text without them.
pub fn take_out(whole: &[u8], output: &mut Vec<u8>) -> Vec<u8> {
    let (mut rest, mut ends) = (Vec::with_capacity(whole.len()), Vec::new());
    let (mut count, mut done, mut next) = (0, 0, 0);
    while let Some(at) = memchr::memchr(b'-', &whole[next..]).map(|it| next + it) {
        next = at + 1;
        if let Some(binary) = whole[at..].first_chunk().and_then(to_binary) {
            put_number(at - done, &mut ends);
            ends.extend_from_slice(&binary);
            rest.extend_from_slice(&whole[done..at]);
            next = at + FORM.len();
            (count, done) = (count + 1, next);
        }
    }
    rest.extend_from_slice(&whole[done..]);
    put_number(count, output);
    output.extend_from_slice(&ends);
    rest
}

/// The ends of one text, each with the number of other bytes that come before it.
pub struct Ends<'a>(Vec<(usize, &'a Binary)>);

impl<'a> Ends<'a> {
    pub fn parse(input: &mut &'a [u8]) -> Option<Ends<'a>> {
        let count = take_number(input)?;
        let end = |_| Some((take_number(input)?, input.split_off(..PAIRS.len())?.first_chunk()?));
        (0..count).map(end).collect::<Option<_>>().map(Ends)
    }

    pub fn text_bytes(&self) -> usize {
        self.0.len() * FORM.len()
    }

    pub fn put_back(&self, mut rest: &[u8]) -> Option<Vec<u8>> {
        let mut whole = Vec::with_capacity(rest.len() + self.text_bytes());
        for &(gap, binary) in &self.0 {
            whole.extend_from_slice(rest.split_off(..gap)?);
            whole.extend_from_slice(&to_text(binary));
        }
        whole.extend_from_slice(rest);
        Some(whole)
    }
}

fn to_binary(text: &[u8; FORM.len()]) -> Option<Binary> {
    if [text[0], text[5], text[10]] != *b"---" {
        return None;
    }
    let mut all = 0;
    let binary = PAIRS.map(|at| {
        let [high, low] = [text[at], text[at + 1]].map(|digit| VALUES[usize::from(digit)]);
        all |= high | low;
        high << 4 | low
    });
    (all < NO_DIGIT).then_some(binary)
}

fn to_text(binary: &Binary) -> [u8; FORM.len()] {
    let mut text = *FORM;
    for (at, byte) in PAIRS.into_iter().zip(binary) {
        (text[at], text[at + 1]) = (DIGITS[usize::from(byte >> 4)], DIGITS[usize::from(byte & 15)]);
    }
    text
}
