//! The one encoding used on the wire and on disk, which is [postcard]'s.
//!
//! It has no checksum and no version. The code that frames the bytes adds both.

pub(crate) mod fixed;

use std::{any::type_name, fmt};

use serde::{Deserialize, Serialize};

/// How much of a row's name an error shows.
const ROW_NAME_BYTES: usize = 64;

/// Bytes that do not decode, or that decode to something impossible. It says what and where.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Malformed(Box<str>);

impl Malformed {
    /// `problem` is a clause, such as "an intent has no keys".
    #[cold]
    pub fn new(problem: impl fmt::Display) -> Malformed {
        Malformed(problem.to_string().into())
    }

    /// Adds the name of the row in which the problem was found.
    #[cold]
    pub fn in_row(self, name: &[u8]) -> Malformed {
        let shown = name[..name.len().min(ROW_NAME_BYTES)].escape_ascii();
        Malformed::new(format_args!("{self}, in row \"{shown}\""))
    }
}

impl fmt::Display for Malformed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Malformed {}

/// Appends `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer))
        .expect("encoding into memory cannot fail");
}

/// Most of what is encoded is single bytes, which `io::Write` would take as slices.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            &[first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Encodes `value` into a new buffer.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(64);
    encode_into(value, &mut buffer);
    buffer
}

/// How many bytes [`encode`] would return.
pub fn encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting cannot fail")
}

/// Decodes one value from the front of `bytes`, and advances past it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) =
        postcard::take_from_bytes(bytes).map_err(|error| undecodable::<T>(error))?;
    *bytes = rest;
    Ok(value)
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, Malformed> {
    let value = take(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(undecodable::<T>("more bytes follow it")) }
}

/// As [`decode`], but fails once it has read `most` bytes besides the contents of strings. One such
/// byte can stand for dozens in memory, so this bounds what a value that anyone may send grows to.
pub fn decode_bounded<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    most: usize,
) -> Result<T, Malformed> {
    let mut decoder = postcard::Deserializer::from_flavor(Bounded { rest: bytes, most });
    let value = T::deserialize(&mut decoder).map_err(undecodable::<T>)?;
    match decoder.finalize() {
        Ok([]) => Ok(value),
        _ => Err(undecodable::<T>("more bytes follow it")),
    }
}

struct Bounded<'a> {
    rest: &'a [u8],
    most: usize,
}

impl<'a> postcard::de_flavors::Flavor<'a> for Bounded<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.most = self.most.checked_sub(1).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        Ok(self.try_take_n(1)?[0])
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.rest.split_off(..count).ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        Ok(self.rest)
    }
}

#[cold]
fn undecodable<T>(reason: impl fmt::Display) -> Malformed {
    Malformed::new(format_args!("{} does not decode: {reason}", type_name::<T>()))
}

/// Appends a number as any unsigned integer wider than a byte is encoded.
#[inline(always)]
pub fn put_number(number: u64, buffer: &mut Vec<u8>) {
    #[inline(never)]
    fn put_long(mut number: u64, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.extend_from_slice(&[0; 10]);
        for (nth, byte) in buffer[start..][..10].iter_mut().enumerate() {
            if number < 0x80 {
                *byte = number as u8;
                return buffer.truncate(start + nth + 1);
            }
            (*byte, number) = (number as u8 | 0x80, number >> 7);
        }
    }
    match number {
        ..0x80 => buffer.push(number as u8),
        0x80..0x4000 => buffer.extend_from_slice(&[number as u8 | 0x80, (number >> 7) as u8]),
        _ => put_long(number, buffer),
    }
}

/// As [`put_bytes`], for a few bytes that `write` appends.
#[inline(always)]
pub fn put_with(buffer: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    #[inline(never)]
    fn widen(buffer: &mut Vec<u8>, start: usize) {
        let end = buffer.len();
        put_number((end - start - 1) as u64, buffer);
        let (mut length, width) = ([0; 10], buffer.len() - end);
        length.iter_mut().zip(&buffer[end..]).for_each(|(to, from)| *to = *from);
        buffer.copy_within(start + 1..end, start + width);
        buffer[start..start + width].iter_mut().zip(length).for_each(|(to, from)| *to = from);
        buffer.pop();
    }
    let start = buffer.len();
    buffer.push(0);
    write(buffer);
    match buffer.len() - start - 1 {
        length @ ..0x80 => buffer[start] = length as u8,
        _ => widen(buffer, start),
    }
}

/// Appends a length and then the bytes, as a `&[u8]` is encoded.
#[inline]
pub fn put_bytes(bytes: &[u8], buffer: &mut Vec<u8>) {
    put_number(bytes.len() as u64, buffer);
    buffer.extend_from_slice(bytes);
}

/// Reads back what [`put_bytes`] wrote, and advances past it. At the end of the bytes, or if they
/// are cut short, it returns `None`.
#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let [length @ ..0x80, rest @ ..] = *bytes else { return take_long_bytes(bytes) };
    let (taken, rest) = rest.split_at_checked(usize::from(*length))?;
    *bytes = rest;
    Some(taken)
}

/// This is kept out of line so that [`take_bytes`] is small enough to be inlined into loops.
#[inline(never)]
fn take_long_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (taken, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(taken)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_names_the_type_and_the_row() {
        let error = decode::<u8>(&[1, 2]).unwrap_err().in_row(b"\0key");
        assert_eq!(
            error.to_string(),
            r#"u8 does not decode: more bytes follow it, in row "\x00key""#
        );
    }

    #[test]
    fn what_is_written_by_hand_is_what_serde_writes() {
        for number in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u64::MAX]) {
            let mut buffer = vec![7];
            put_number(number, &mut buffer);
            assert_eq!(buffer, encode(&(7u8, number)));
        }
        for length in [0, 1, 127, 128, 129, 16_383, 16_384, 70_000] {
            let (bytes, mut buffer) = (Vec::from_iter((0..length).map(|it| it as u8)), vec![7]);
            put_with(&mut buffer, |out| out.extend_from_slice(&bytes));
            assert_eq!(buffer, encode(&(7u8, &bytes)));
        }
    }
}
