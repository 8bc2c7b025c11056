//! The checkpoints of a continuous backup, each of which copies every shard's changes up to one time.

use std::{
    mem,
    sync::{Mutex, atomic::Ordering::Relaxed},
};

use anyhow::Result;
use tallyport_model::{
    GroupId, Timestamp,
    history::{Fingerprints, Position},
    step::UnixMillis,
};

use super::Backup;
use crate::{
    Done, Host, Job, Site,
    changes::{Loose, Piece},
    copy::CopyChanges,
    format::{CHANGES, Checkpoint, Series},
    limits::{checkpoint::SEGMENT_BYTES, files::FILE_BYTES},
};

/// The changes that no segment lists yet, and the segments that have been written.
#[derive(Default)]
struct OpenSegment {
    pieces: Vec<Piece>,
    /// These are each shard's last, so their pack may be listed at any time.
    loose: Vec<Loose>,
    series: Series,
}

impl Backup {
    /// Copies every shard's changes up to now, and then says so in the manifest, and which file has the `settings`.
    pub async fn make_checkpoint(&self, host: &impl Host, settings: Option<String>) -> Result<()> {
        let (checkpoint, latest_wall) = self.read_clocks(host).await?;
        let series = self.manifest().changes.clone();
        let (open, mut copied) = (Mutex::new(OpenSegment { series, ..Default::default() }), 0);
        let grants = loop {
            // A shard's changes follow those of the one that it came from, so that few are read before their turn.
            let (shards, slots) = (self.shards(), self.manifest().slots());
            let age = |shard: &usize| slots.lineage(GroupId(*shard as u16)).count();
            let mut rest = shards[copied..].to_vec();
            rest.sort_by_key(age);
            for peers in rest.chunk_by(|one, other| age(one) == age(other)) {
                let groups = host.group(peers);
                let copy = async |it: usize| {
                    self.copy_changes(host, &groups[it], checkpoint.at, &open).await
                };
                host.each(groups.len(), copy).await?;
                self.pack_loose(host, &open, 1)?;
            }
            copied = shards.len();
            self.write_segment(host, &open, 1)?;

            // The nodes may have been put back to older disks between one shard's answer and the next. And
            // a shard that has split may have given away an intent that commits before the checkpoint.
            let grants = self.take_leases(host).await?;
            if grants.iter().all(|(_, grant)| grant.is_within(&slots)) {
                break grants;
            }
        };
        let pasts = match self.excluded.shards.is_empty() {
            true => Fingerprints::new(grants.iter().map(|(_, grant)| &grant.epochs[..])),
            false => Fingerprints::default(),
        };

        let changes = open.into_inner().expect("no holder panics").series;
        self.save(|manifest| {
            manifest.checkpoints = Some(checkpoint.extend(manifest.checkpoints, latest_wall));
            manifest.changes = changes.clone();
            manifest.is_growing = self.will_grow.load(Relaxed);
            manifest.settings.clone_from(&settings);
            manifest.pasts.extend(&pasts, checkpoint.at);
        })
    }

    /// Renews the leases, and chooses a checkpoint above every page and every acknowledged commit.
    /// With it comes the latest that the wall time can have been.
    pub async fn read_clocks(&self, host: &impl Host) -> Result<(Checkpoint, UnixMillis)> {
        loop {
            let slots = self.manifest().slots();
            let grants = self.take_leases(host).await?;
            if grants.iter().all(|(_, grant)| grant.is_within(&slots)) {
                let said = grants.into_iter().map(|(shard, grant)| {
                    let (files, after) = self.progress_of(shard);
                    let at = grant.status.clock.max(files.copy.newest()).max(after);
                    let (time, retention_cutoff) = (grant.wall, grant.retention_cutoff);
                    (Checkpoint { at, time, retention_cutoff }, grant.latest_wall)
                });
                return Ok(said.reduce(Checkpoint::combine).expect("a backup has a shard"));
            }
        }
    }

    async fn copy_changes(
        &self,
        host: &impl Host,
        group: &[usize],
        last: Timestamp,
        open: &Mutex<OpenSegment>,
    ) -> Result<()> {
        let start = |&shard: &usize| {
            let (files, after) = self.progress_of(shard);
            (shard, files.copy, Position::end_of(after))
        };
        let mut shards: Vec<_> = group.iter().map(start).collect();
        while let Some(&(near, ..)) = shards.first() {
            let job =
                CopyChanges { shards, last, excluded: self.excluded.clone(), hands_back: true };
            let done = host.run(near, Job::Changes(self.id, job)).await?;
            let Done::Changes(copied) = done else { return Err(done.unexpected()) };
            copied.seals.into_iter().for_each(|(shard, it)| self.manifest().seals[shard].add(it));
            shards = copied.rest;
            {
                let mut open = open.lock().expect("no holder panics");
                open.pieces.extend(copied.pieces);
                open.loose.extend(copied.loose);
            }
            self.pack_loose(host, open, FILE_BYTES.get())?;
            self.write_segment(host, open, SEGMENT_BYTES.get() as u64)?;
        }
        Ok(())
    }

    /// Writes the loose pieces, if they have at least so many bytes.
    fn pack_loose(&self, site: &impl Site, open: &Mutex<OpenSegment>, least: usize) -> Result<()> {
        let lock = || open.lock().expect("no holder panics");
        let loose = match &mut lock().loose {
            loose if loose.iter().map(Loose::size).sum::<usize>() < least => return Ok(()),
            loose => mem::take(loose),
        };
        let pieces = self.shelf(site).write_pack(site.random(), loose)?;
        lock().pieces.extend(pieces);
        Ok(())
    }

    /// Writes the open segment, if its pieces have at least so many bytes.
    fn write_segment(&self, site: &impl Site, open: &Mutex<OpenSegment>, least: u64) -> Result<()> {
        let lock = || open.lock().expect("no holder panics");
        let (name, pieces) = {
            let open = &mut *lock();
            let bytes: u64 = open.pieces.iter().map(|it| it.extent.size()).sum();
            if bytes < least {
                return Ok(());
            }
            open.series.bytes += bytes;
            (open.series.push(CHANGES, self.writer), mem::take(&mut open.pieces))
        };
        let size = self.shelf(site).write(&name, &pieces)?;
        lock().series.bytes += size;
        Ok(())
    }
}
