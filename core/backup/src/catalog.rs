//! Finding the pieces of a backup's changes.

use std::{collections::BTreeMap, ops::Range, sync::Mutex};

use anyhow::Result;
use tallyport_model::coverage;

use crate::{
    Host,
    changes::Piece,
    files::Shelf,
    format::{CHANGES, Manifest},
    limits::replay::AT_ONCE,
    order::Ancestry,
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

    /// Divides these segments, which end with a checkpoint, into runs of about `length`. Returns where each ends.
    ///
    /// One run's changes are applied before the next's. So no run ends while a shard that has shared keys with
    /// another still has changes that come before one in that run.
    pub async fn stops(
        &self,
        host: &impl Host,
        Range { start, end }: Range<u64>,
        length: usize,
    ) -> Result<Vec<u64>> {
        if !self.manifest.spans_split() || end <= start + length as u64 {
            return Ok((start..end).step_by(length).skip(1).chain([end]).collect());
        }
        // For each segment, its last position and the first of any such shard.
        let (mut spans, mut ancestry) = (Vec::new(), Ancestry::of(self.manifest));
        for first in (start..end).step_by(AT_ONCE) {
            let read = async |it: usize| self.segment(host, first + it as u64);
            for pieces in host.each(AT_ONCE.min((end - first) as usize), read).await? {
                let last = pieces.iter().filter_map(|it| it.summary.span).map(|it| it.1).max();
                let shared = pieces.iter().filter(|it| ancestry.shares_keys(it.shard));
                spans.push((last, shared.filter_map(|it| it.summary.span).map(|it| it.0).min()));
            }
        }
        let mut earliest = None;
        for (_, first) in spans.iter_mut().rev() {
            earliest = earliest.into_iter().chain(*first).min();
            *first = earliest;
        }
        let (mut latest, mut stops) = (None, Vec::new());
        for (number, (last, earliest)) in (start..).zip(spans) {
            if number >= stops.last().unwrap_or(&start) + length as u64 {
                // mutant: run_ends_after_children
                match earliest.is_some() && earliest < latest {
                    true => coverage::reached("backup: a run of segments waits for a child's"),
                    false => stops.push(number),
                }
            }
            latest = latest.max(last);
        }
        stops.push(end);
        Ok(stops)
    }
}
