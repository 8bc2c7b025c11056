//! The steps that Redis's commands need beyond those of `TXN`: sets, expiry and edits in place.
//!
//! None of them reads a clock or a die. Times are absolute and seeds are given, so an intent's
//! replay does just what its trial did.

use serde::{Deserialize, Serialize};

use crate::Blob;

/// The longest string, whether it is sent whole or grown by edits.
pub const MAX_VALUE_BYTES: usize = 1 << 20;

/// Wall time, in milliseconds since 1970.
pub type UnixMillis = i64;

/// What a key holds. As an output it is its number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Missing,
    Text,
    Hash,
    /// Kept as a hash whose values are all empty.
    Set,
}

/// A question about a whole key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Look {
    Kind,
    /// When it expires: -1 if never, and -2 if it is missing.
    Expiry,
    /// The string, the fields or the members, whichever it holds, or nil.
    Contents,
    /// The bytes of its name and its contents, or nil.
    Weight,
    /// 1 or 0.
    IsMember(Blob),
    /// How many members the set has.
    Cardinality,
    /// All of them in byte order, as fields.
    Members,
    /// `count` different fields or members. With a negative count they may repeat.
    Sample {
        kind: Kind,
        count: i64,
        seed: u64,
    },
    /// The fields or members whose [`place`] is at least `from` and below [`slice_end`].
    Slice {
        kind: Kind,
        from: u32,
        count: u32,
    },
}

/// A write. Only `Store` and `AddFloat` can act on a field.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Sets the key or field, unless whether it exists differs from `if_exists`. 1 if it did.
    Store { value: Blob, if_exists: Option<bool>, lifetime: Lifetime },
    /// Writes at `offset` or else at the end, padding with zeros. The new length.
    Splice { offset: Option<u32>, text: Blob },
    /// The bit that was there.
    SetBit { offset: u32, bit: bool },
    /// The sum, as text. The amount is the bits of an `f64`.
    AddFloat { amount: u64 },
    /// 1 if the member is new.
    Insert(Blob),
    /// 1 if it was a member. A set ends with its last one.
    Remove(Blob),
    /// Removes up to `count` members, and gives them as fields.
    Pop { count: u64, seed: u64 },
    /// 1 if the key exists and the conditions hold.
    Expire { lifetime: Lifetime, only: Conditions },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifetime {
    Unchanged,
    Forever,
    Until(UnixMillis),
    /// A time that had passed when the command came, so the key goes at once.
    Over(UnixMillis),
}

/// When a new expiry replaces the old. Having none counts as expiring last of all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// Whether the key must have an expiry, or must have none.
    pub expiring: Option<bool>,
    /// Whether the new one must be later, or must be sooner.
    pub later: Option<bool>,
}

/// Where a scan of its hash or set meets this field or member.
pub fn place(field: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(field) as u32
}

/// Where the next slice starts, or `None` after the last. Each slice costs a pass over all `size`
/// fields, so a small hash is one slice and none is more than 64.
pub fn slice_end(from: u32, count: u32, size: u64) -> Option<u32> {
    let slices = size.div_ceil(count.max(512).into()).clamp(1, 64);
    u32::try_from(u64::from(from) + (1u64 << 32).div_ceil(slices)).ok()
}

/// The number that these bytes spell, which may be infinite.
pub fn float(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse().ok().filter(|number: &f64| !number.is_nan())
}
