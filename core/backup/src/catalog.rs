//! Finding the pieces of a backup's changes.

use std::{collections::BTreeMap, ops::Range, sync::Mutex};

use anyhow::Result;

use crate::{
    Host,
    changes::Piece,
    files::Shelf,
    format::{CHANGES, Manifest},
};

/// Reads the segments that a manifest names.
pub struct Catalog<'a> {
    /// That manifest.
    pub manifest: &'a Manifest,
    /// The pieces of the segments of older formats, which can be listed only by reading all of them.
    old: Mutex<BTreeMap<u64, Vec<Piece>>>,
}

impl<'a> Catalog<'a> {
    /// It reads each segment of an older format only once.
    pub fn new(manifest: &'a Manifest) -> Catalog<'a> {
        Catalog { manifest, old: Mutex::default() }
    }

    /// The pieces that one segment lists.
    pub fn segment(&self, host: &impl Host, number: u64) -> Result<Vec<Piece>> {
        let Manifest { id, changes, layout, .. } = self.manifest;
        let (shelf, name) = (Shelf { files: host.files(), id: *id }, changes.name(CHANGES, number));
        let old = || self.old.lock().expect("no holder panics");
        if let Some(pieces) = old().get(&number) {
            return Ok(pieces.clone());
        }
        let is_old = number < layout.old_segments;
        let (pieces, size) =
            if is_old { shelf.index_old_segment(&name)? } else { shelf.read(&name)? };
        let Manifest { splits, shards, .. } = self.manifest;
        let shards = splits.as_ref().map_or(shards.len(), |it| it.shard_count().into());
        let fits = |it: &Piece| usize::from(it.shard) < shards && it.extent.is_plausible();
        anyhow::ensure!(pieces.iter().all(fits), shelf.damaged(&name));
        if is_old {
            old().insert(number, pieces.clone());
        }
        host.note_progress(size).map(|()| pieces)
    }

    /// The pieces of these segments, in order.
    pub async fn pieces(&self, host: &impl Host, numbers: Range<u64>) -> Result<Vec<Piece>> {
        let read = async |it: usize| self.segment(host, numbers.start + it as u64);
        Ok(host.each(numbers.clone().count(), read).await?.into_iter().flatten().collect())
    }
}
