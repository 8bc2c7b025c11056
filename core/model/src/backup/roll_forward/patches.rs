//! Net changes in the form in which a [standby](crate::backup::standby) applies them to its own keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{NetChange, ValueChange, add_to};
use crate::{
    Blob, Threshold, Timestamp,
    codec::Malformed,
    collections::{CollectionKind, MAX_ROW_NAME_BYTES},
    coverage,
    history::KeyChanges,
    key_scan::MAX_NAME_BYTES,
    step::{MAX_VALUE_BYTES, UnixMillis},
};

/// A patch ends with the field that brings it to so many fields, or so many bytes of new values.
const PATCH_FIELDS: Threshold = Threshold::new(32, 3);
const PATCH_BYTES: usize = 128 << 10;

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

    fn bytes(&self) -> usize {
        if let Delta::Set(value) = self { value.len() } else { 0 }
    }

    fn of(change: ValueChange) -> Result<Delta, Malformed> {
        if change.replaced_by.is_some() {
            return Ok(change.result(None)?.map_or(Delta::Delete, Delta::Set));
        }
        Ok(Delta::Add(change.adds.iter().map(|(_, amount)| *amount).fold(0, i128::saturating_add)))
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

/// Gathers the changes to some keys, so that each is written once however hot it is.
#[derive(Default)]
pub struct Patches(BTreeMap<Blob, NetChange>);

impl Patches {
    /// Takes a key's next change.
    pub fn add(&mut self, KeyChanges { key, changes, expiry, .. }: KeyChanges) {
        if !changes.is_empty() || expiry.is_some() {
            let net = self.0.entry(key).or_default();
            changes.into_iter().for_each(|change| _ = net.apply(change, Timestamp(0)));
            net.expires = expiry.map(|(_, after)| after).or(net.expires);
        }
    }

    /// The patches, which must be applied in this order.
    pub fn finish(self) -> Result<Vec<Patch>, Malformed> {
        let mut patches = Vec::with_capacity(self.0.len());
        self.0.into_iter().try_for_each(|(key, net)| net.into_patches(key, &mut patches))?;
        Ok(patches)
    }
}

impl NetChange {
    fn into_patches(mut self, key: Blob, patches: &mut Vec<Patch>) -> Result<(), Malformed> {
        // A counter can have taken the place of a collection that was emptied field by field.
        if let Some(string) = self.string.as_mut().filter(|_| !self.fields.is_empty()) {
            string.replaced_by.get_or_insert(None);
        }
        let mut string = self.string.map(Delta::of).transpose()?;
        if matches!(string, Some(Delta::Set(_))) {
            self.fields.clear();
        }
        let delta = |((name, place), change)| Ok((place as u32, name, Delta::of(change)?));
        let mut all = self.fields.into_iter().map(delta).collect::<Result<Vec<_>, Malformed>>()?;
        // A collection that became empty between two patches would lose its expiry time.
        all.sort_by_key(|(.., delta)| *delta == Delta::Delete);

        let (mut rest, kind, expires) = (all.into_iter(), self.kind, self.expires);
        loop {
            let (mut fields, mut bytes) = (Vec::new(), 0);
            while fields.len() < PATCH_FIELDS.get()
                && bytes < PATCH_BYTES
                && let Some(field) = rest.next()
            {
                bytes += field.2.bytes();
                fields.push(field);
            }
            patches.push(Patch { key: key.clone(), string: string.take(), fields, kind, expires });
            if rest.len() == 0 {
                return Ok(());
            }
            coverage::reached("standby: a key takes several patches");
        }
    }
}
