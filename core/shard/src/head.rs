//! What a key's own row holds: its version, its string or its number of fields, and its traits.

use std::num::NonZeroI64;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Clock, Timestamp,
    codec::{self, Malformed},
};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Missing,
    Text(Blob),
    Hash {
        fields: u64,
    },
}

impl Value {
    pub fn text(&self) -> Option<&Blob> {
        if let Value::Text(text) = self { Some(text) } else { None }
    }

    /// This hash, or this absence of one, with `change` more fields.
    pub fn grown(&self, change: i64) -> Value {
        let before = if let Value::Hash { fields } = self { *fields } else { 0 };
        match before.strict_add_signed(change) {
            0 => Value::Missing,
            fields => Value::Hash { fields },
        }
    }
}

/// What most keys lack, and a missing one always does. Their heads are stored without it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traits {
    /// Its fields are the members of a set.
    pub is_set: bool,
    /// In wall time, as milliseconds since 1970.
    pub expires: Option<NonZeroI64>,
}

impl Traits {
    #[inline]
    pub fn is_overdue(&self, clock: &Clock) -> bool {
        self.expires.is_some_and(|at| at.get() < clock.wall())
    }
}

pub fn decode(mut row: &[u8]) -> Result<(Timestamp, Value, Traits), Malformed> {
    let (version, value) = codec::take(&mut row)?;
    Ok((version, value, if row.is_empty() { Traits::default() } else { codec::decode(row)? }))
}
