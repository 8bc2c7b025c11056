//! What a key's own row holds: its version, its string or its size, and its metadata.

use std::{borrow::Cow, num::NonZeroI64};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Clock, Timestamp,
    codec::{self, Malformed},
    collections::CollectionKind,
    rows::Change,
    step::Reason,
};

use crate::{limits::header::MAX_INLINE_BYTES, outbox::Outbox, row_keys::Space};

/// The most that a head holds besides its string: a version, a size and metadata.
pub const MAX_HEAD_BYTES: usize = 44;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Missing,
    String(Blob),
    /// A collection of any [kind](KeyMeta::kind).
    Hash {
        fields: u64,
        /// In the names and values of all its fields, so that a request's cost is known before
        /// any of them is loaded.
        bytes: u64,
    },
    /// A string that is in a row of its own. It becomes `String` when that row is loaded.
    LongString {
        length: u32,
    },
}

impl Value {
    /// The string, if it is one and is in memory.
    #[inline]
    pub fn text(&self) -> Option<&Blob> {
        if let Value::String(text) = self { Some(text) } else { None }
    }

    /// The length of a string, or the size of a hash's names and values.
    #[inline]
    pub fn bytes(&self) -> usize {
        match *self {
            Value::Missing => 0,
            Value::String(ref text) => text.len(),
            Value::Hash { bytes, .. } => bytes as usize,
            Value::LongString { length } => length as usize,
        }
    }

    #[inline]
    pub fn fields(&self) -> usize {
        if let Value::Hash { fields, .. } = *self { fields as usize } else { 0 }
    }

    /// How many fields it has, unless it is a string.
    #[inline]
    pub fn count(&self) -> Result<u64, Reason> {
        match *self {
            Value::Missing => Ok(0),
            Value::Hash { fields, .. } => Ok(fields),
            Value::String(_) | Value::LongString { .. } => Err(Reason::WrongType),
        }
    }

    /// Whether it is a string that is stored in a row of its own. Receipts never are.
    #[inline]
    pub fn is_long_text(&self, space: Space) -> bool {
        space == Space::Data
            && !matches!(self, Value::Hash { .. })
            && self.bytes() > MAX_INLINE_BYTES.get()
    }

    /// If so, it is no [long text](Value::is_long_text).
    #[inline(always)]
    pub fn is_short(&self) -> bool {
        match self {
            Value::String(text) => text.heap_bytes() <= MAX_INLINE_BYTES.get(),
            Value::Missing | Value::Hash { .. } => true,
            Value::LongString { .. } => false,
        }
    }

    /// The value as its head holds it.
    #[inline]
    pub fn in_head(&self, space: Space) -> Cow<'_, Value> {
        match self.is_long_text(space) {
            true => Cow::Owned(Value::LongString { length: self.bytes() as u32 }),
            false => Cow::Borrowed(self),
        }
    }

    /// This hash, or this absence of one, after a change to one field.
    #[inline]
    pub fn grown(&self, growth: Growth) -> Value {
        let bytes = if let Value::Hash { bytes, .. } = *self { bytes } else { 0 };
        match (self.fields() as u64).strict_add_signed(growth.fields()) {
            0 => Value::Missing,
            fields => Value::Hash { fields, bytes: bytes.saturating_add_signed(growth.bytes()) },
        }
    }
}

/// What a change to one field adds to its collection: four times the bytes, plus 1, 0 or -1 for the
/// fields. Every entry of the undo log has room for one, so it is kept small.
#[derive(Debug, Clone, Copy)]
pub struct Growth(i32);

impl Growth {
    #[inline]
    pub fn of(name: &[u8], was: Option<&[u8]>, now: Option<&[u8]>) -> Growth {
        let size = |value: Option<&[u8]>| value.map_or(0, |it| 4 * (name.len() + it.len()) + 1);
        Growth(size(now) as i32 - size(was) as i32)
    }

    pub fn reversed(self) -> Growth {
        Growth(-self.0)
    }

    fn bytes(self) -> i64 {
        (i64::from(self.0) + 1) >> 2
    }

    fn fields(self) -> i64 {
        i64::from(self.0) - 4 * self.bytes()
    }
}

/// What most keys lack, and a missing one always does. Their heads are stored without it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyMeta {
    /// What its fields mean, if it has any.
    pub kind: CollectionKind,
    /// In wall time, as milliseconds since 1970.
    pub expires: Option<NonZeroI64>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Value, KeyMeta);

impl KeyMeta {
    #[inline]
    pub fn is_overdue(&self, clock: &Clock) -> bool {
        self.expires.is_some_and(|at| at.get() < clock.wall_reached())
    }
}

/// Logs a head. If it `is_new` and is soon deleted, the engine never hears of it.
/// The value must be [as the head holds it](Value::in_head).
#[inline(never)]
pub fn log(
    row: &[u8],
    is_new: bool,
    (version, value, meta): (Timestamp, &Value, KeyMeta),
    outbox: &mut Outbox,
) {
    let write = |out: &mut Vec<u8>| write((version, value, meta), out);
    outbox.log_with(write, |value| match is_new {
        true => Change::Create { row, value },
        false => Change::Put { row, value },
    });
}

/// Appends a head. The commonest are written without serde, to the same bytes.
#[inline(always)]
pub fn write((version, value, meta): (Timestamp, &Value, KeyMeta), out: &mut Vec<u8>) {
    #[inline(never)]
    fn write_any(part: &impl Serialize, out: &mut Vec<u8>) {
        codec::encode_into(part, out);
    }
    out.extend_from_slice(&version.0.to_le_bytes());
    match *value {
        Value::String(ref text) => {
            out.push(1);
            codec::put_number(text.len() as u64, out);
            text.append_to(out);
        }
        Value::Hash { fields, bytes } => {
            out.push(2);
            codec::put_number(fields, out);
            codec::put_number(bytes, out);
        }
        _ => write_any(value, out),
    }
    if meta != KeyMeta::default() {
        write_any(&meta, out);
    }
}

pub fn decode(mut row: &[u8]) -> Result<(Timestamp, Value, KeyMeta), Malformed> {
    let (version, value) = codec::take(&mut row)?;
    Ok((version, value, if row.is_empty() { KeyMeta::default() } else { codec::decode(row)? }))
}
