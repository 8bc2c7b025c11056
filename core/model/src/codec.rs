//! The one encoding used on the wire and on disk. Whoever frames it adds the checksum.

use serde::{Deserialize, Serialize};

/// Bytes that do not decode.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Malformed;

impl std::fmt::Display for Malformed {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("malformed bytes")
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
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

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
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    *bytes = rest;
    Ok(value)
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, Malformed> {
    let value = take(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(Malformed) }
}

/// Appends a length and then the bytes, as a `&[u8]` is encoded.
#[inline]
pub fn put_bytes(bytes: &[u8], buffer: &mut Vec<u8>) {
    encode_into(&bytes.len(), buffer);
    buffer.extend_from_slice(bytes);
}

/// Reads back what [`put_bytes`] wrote, and advances past it.
#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let [length @ ..0x80, rest @ ..] = *bytes else { return take_long_bytes(bytes) };
    let (taken, rest) = rest.split_at_checked(usize::from(*length)).ok_or(Malformed)?;
    *bytes = rest;
    Ok(taken)
}

/// This is kept out of line so that [`take_bytes`] is small enough to be inlined into loops.
#[inline(never)]
fn take_long_bytes<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    take(bytes)
}
