//! The steps that Redis's commands need beyond those of `TXN`: sets, expiry and edits in place.
//!
//! None of them reads a clock or draws a random number. Times are absolute and seeds are given, so
//! resolving an intent does exactly what its first evaluation did.

use serde::{Deserialize, Serialize};

use crate::Blob;

/// The longest string, whether it is sent whole or grown by edits.
pub const MAX_VALUE_BYTES: usize = 1 << 20;

/// The largest hash or set that can be copied, since the copy is written by one request.
pub const MAX_COPY_BYTES: usize = 8 << 20;
/// The most fields or members that can be copied.
pub const MAX_COPY_FIELDS: usize = 120_000;
/// A hash or set with no more fields than this is returned in their byte order, and a larger one in
/// the order of their [`place`], in which it is stored.
pub const MAX_SORTED_FIELDS: usize = 4096;

/// Wall time, in milliseconds since 1970.
pub type UnixMillis = i64;

/// What a key holds, for the steps on strings, hashes and sets. As an output it is its number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// The key does not exist.
    Missing,
    /// A string, which may spell a number.
    String,
    /// A map from fields to values.
    Hash,
    /// Kept as a hash whose values are all empty.
    Set,
}

/// A question about a whole key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadOp {
    /// The key's [`Kind`], or the [code](crate::collections::CollectionKind::type_code) of another.
    Kind,
    /// When it expires: -1 if never, and -2 if it is missing.
    Expiry,
    /// The string, the fields or the members, whichever it holds, or nil. It fails with `TooLarge`
    /// beyond [`MAX_COPY_BYTES`] or [`MAX_COPY_FIELDS`]. An ordered row's name begins with its place.
    Contents,
    /// The bytes of its name and its contents, or nil.
    Weight,
    /// 1 or 0.
    IsMember(Blob),
    /// How many members the set has.
    Cardinality,
    /// All of them, as fields, in the order of [`Op::Fields`](super::Op::Fields).
    Members,
    /// `count` different fields or members. With a negative count they may repeat.
    Sample {
        /// Whether the key must be a hash or a set.
        kind: Kind,
        /// How many to return.
        count: i64,
        /// Makes the choice random, and yet the same each time that the step is evaluated.
        seed: u64,
    },
    /// About `count` fields or members: those whose [`place`] is at least `from`, and below the
    /// answer to a `SliceEnd` that comes just before this step.
    Slice {
        /// Whether the key must be a hash or a set.
        kind: Kind,
        /// The [`place`] at which the slice starts.
        from: u32,
        /// Roughly how many the slice holds.
        count: u32,
    },
    /// Where the slice after that one starts, or 0 if there is none.
    SliceEnd {
        /// Whether the key must be a hash or a set.
        kind: Kind,
        /// The [`place`] at which the slice starts.
        from: u32,
        /// Roughly how many the slice holds.
        count: u32,
    },
    /// How long the string is. A missing one counts as empty.
    Length,
    /// Part of the string, as [`substring`] cuts it.
    Substring {
        /// The offset of the first byte.
        first: i64,
        /// The offset of the last byte.
        last: i64,
    },
    /// Fails as a guard unless the set has this member, or unless it lacks it.
    MemberGuard {
        /// The member.
        member: Blob,
        /// Whether it must be there.
        exists: bool,
    },
}

/// A write. Only `Store` and the two sums can act on a field.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOp {
    /// Sets the key or field, unless whether it exists differs from `if_exists`. 1 if it did.
    Store {
        /// The new value.
        value: Blob,
        /// Whether the key or field must exist or must not, if that matters.
        if_exists: Option<bool>,
        /// When the key expires afterwards.
        lifetime: Lifetime,
    },
    /// Writes at `offset` or else at the end, padding with zeros. The new length.
    Splice {
        /// Where the first byte goes.
        offset: Option<u32>,
        /// The bytes to write.
        text: Blob,
    },
    /// The bit that was there.
    SetBit {
        /// Which bit, counted from the start of the string.
        offset: u32,
        /// The bit's new value.
        bit: bool,
    },
    /// Only in old intents: as `AddLongDouble`, in double precision.
    AddFloat {
        /// The result of [`f64::to_bits`], which unlike a float can be compared for equality.
        amount: u64,
    },
    /// 1 if the member is new.
    Insert(Blob),
    /// 1 if it was a member. A set ends with its last one.
    Remove(Blob),
    /// Only in old intents: as `Draw`, but from one stretch of a large set.
    Pop {
        /// The most members to remove.
        count: u64,
        /// Makes the choice random, and yet the same each time that the step is evaluated.
        seed: u64,
    },
    /// 1 if the key exists and the conditions hold.
    Expire {
        /// The new expiry.
        lifetime: Lifetime,
        /// The conditions.
        only: Conditions,
    },
    /// The [sum](super::float::add), as text.
    AddLongDouble {
        /// As the client spelled it.
        amount: Blob,
    },
    /// Removes up to `count` members, and gives them as fields.
    Draw {
        /// The most members to remove.
        count: u64,
        /// Makes the choice random, and yet the same each time that the step is evaluated.
        seed: u64,
    },
}

/// What a write does to its key's expiry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifetime {
    /// The key keeps any expiry that it has.
    Unchanged,
    /// The key never expires.
    Forever,
    /// The key expires at this time.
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

/// Where a scan of its hash or set meets this field or member. Rows are named by this, so how it is
/// computed must never change.
#[inline]
pub fn place(field: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(field) as u32
}

/// Part of a string, with both ends included. Negative ones count from its end.
pub fn substring(text: &[u8], first: i64, last: i64) -> &[u8] {
    if last < first && first < 0 {
        return &[];
    }
    let index = |at: i64| if at < 0 { (text.len() as i64 + at).max(0) } else { at } as usize;
    text.get(index(first)..text.len().min(index(last) + 1)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::substring;

    #[test]
    fn a_substring_is_cut_as_redis_cuts_it() {
        for (first, last, part) in [(1, -2, "wor"), (9, 99, ""), (-99, 0, "s"), (-1, -2, "")] {
            assert_eq!(substring(b"sword", first, last), part.as_bytes());
        }
    }
}
