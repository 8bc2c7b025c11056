//! Net changes in the form in which a [standby](tallyport_model::backup::standby) applies them to its own keys.

use tallyport_model::{
    Blob,
    backup::{Delta, PATCH_FIELDS, Patch},
    codec::Malformed,
    collections::FieldKey,
    coverage,
};

use crate::{
    limits::patches::PATCH_BYTES,
    net::{Head, NetChange, ValueChange},
};

fn delta_of(change: ValueChange) -> Result<Delta, Malformed> {
    if change.replaced_by.is_some() {
        return Ok(change.result(None)?.map_or(Delta::Delete, Delta::Set));
    }
    Ok(Delta::Add(change.amount()))
}

impl NetChange {
    /// The patches, which must be applied in this order.
    pub fn into_patches(mut self, key: Blob) -> Result<Vec<Patch>, Malformed> {
        let Head { mut string, kind, expires, .. } = self.head;
        // A counter can have taken the place of a collection that was emptied field by field.
        if let Some(string) = string.as_mut().filter(|_| !self.fields.is_empty()) {
            string.replaced_by.get_or_insert(None);
        }
        let mut string = string.map(delta_of).transpose()?;
        if matches!(string, Some(Delta::Set(_))) {
            self.fields.clear();
        }
        let delta =
            |(FieldKey { place, name }, change)| Ok((place as u32, name, delta_of(change)?));
        let mut all = self.fields.into_iter().map(delta).collect::<Result<Vec<_>, Malformed>>()?;
        // A collection that became empty between two patches would lose its expiry time.
        all.sort_by_key(|(.., delta)| *delta == Delta::Delete);

        let (mut rest, mut patches) = (all.into_iter(), Vec::with_capacity(1));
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
                return Ok(patches);
            }
            coverage::reached("standby: a key takes several patches");
        }
    }
}
