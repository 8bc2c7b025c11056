//! Net changes in the form in which a [standby](crate::backup::standby) applies them to its own keys.

use serde::{Deserialize, Serialize};

use crate::{
    Blob, Threshold,
    codec::Malformed,
    collections::{CollectionKind, MAX_ROW_NAME_BYTES},
    integer,
    key_scan::MAX_NAME_BYTES,
    step::{MAX_VALUE_BYTES, UnixMillis},
};

/// The most fields in one patch.
pub const PATCH_FIELDS: Threshold = Threshold::new(32, 3);

/// A change to one key. A large one is divided into several, between which nobody may see the key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// The key's name.
    pub key: Blob,
    /// It comes first. Setting or deleting the string deletes any fields.
    pub string: Option<Delta>,
    /// Each with its [place and name](crate::collections::FieldKey).
    pub fields: Vec<(u32, Blob, Delta)>,
    /// The collection's kind, if any field is written.
    pub kind: Option<CollectionKind>,
    /// The new expiry time, if that has changed.
    pub expires: Option<Option<UnixMillis>>,
}

/// What becomes of one string or field.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delta {
    /// It is deleted.
    Delete,
    /// It gets this value.
    Set(Blob),
    /// This is added to it. It is 0 if it is missing.
    Add(i128),
}

impl Delta {
    /// The new value, given the old.
    pub fn apply(&self, old: Option<&[u8]>) -> Result<Option<Blob>, Malformed> {
        match self {
            Delta::Delete => Ok(None),
            Delta::Set(value) => Ok(Some(value.clone())),
            Delta::Add(amount) => add_to(old, *amount).map(Some),
        }
    }

    /// The size of its new value.
    pub fn bytes(&self) -> usize {
        if let Delta::Set(value) = self { value.len() } else { 0 }
    }
}

impl Patch {
    /// Whether it keeps to the limits on what clients can store, and on the size of a patch.
    pub fn is_valid(&self) -> bool {
        let fits = |delta: &Delta| delta.bytes() <= MAX_VALUE_BYTES;
        self.key.len() <= MAX_NAME_BYTES
            && self.string.iter().all(fits)
            && self.fields.len() <= PATCH_FIELDS.get()
            && self.fields.iter().all(|(_, name, it)| name.len() <= MAX_ROW_NAME_BYTES && fits(it))
    }
}

/// A counter after an add. It is 0 if it is missing.
pub fn add_to(counter: Option<&[u8]>, amount: i128) -> Result<Blob, Malformed> {
    let sum = counter.map_or(Some(0), integer);
    let sum = sum.and_then(|sum| i64::try_from(amount.saturating_add(sum.into())).ok());
    sum.map(Blob::from)
        .ok_or_else(|| Malformed::new("an add does not fit the value that it changes"))
}
