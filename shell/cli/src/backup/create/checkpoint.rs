//! The checkpoints of a continuous backup, each of which copies every shard's changes up to one time.

use std::{mem, sync::Mutex};

use anyhow::Result;
use tallyport_model::{
    GroupId,
    backup::{LeaseGrant, LogGap, PageFetch, changes_request},
    codec,
    control::ControlResponse,
    history::{Fingerprints, Position},
    step::UnixMillis,
};

use super::{Backup, OpenSegment, explain, random, unexpected};
use crate::backup::{
    format::{CHANGES, Checkpoint, FILE_BYTES, Segment, ShardFiles},
    jobs::Stage,
    settings::Settings,
};

impl Backup {
    /// Copies every shard's changes up to now, and then says so in the manifest.
    pub(super) fn make_checkpoint(&self) -> Result<()> {
        let stage = &Stage::new("copied changes of", self.round_threads(), None);
        let settings = self.copy_settings()?;
        let (checkpoint, latest_wall) = self.read_clocks(stage)?;
        let open = OpenSegment { series: self.manifest().0.changes.clone(), ..Default::default() };
        let open = Mutex::new(open);
        let mut copied = 0;
        let grants = loop {
            // A key's changes must be stored in order, so a shard's follow those of the one that it came from.
            let (shards, slots) = (self.shards(), self.manifest().0.slots());
            let age = |shard: &usize| slots.lineage(GroupId(*shard as u16)).count();
            let mut rest = shards[copied..].to_vec();
            rest.sort_by_key(age);
            for peers in rest.chunk_by(|one, other| age(one) == age(other)) {
                stage.run(peers.len(), "shards", |it| {
                    self.copy_changes(peers[it], checkpoint, &open, stage)
                })?;
            }
            copied = shards.len();
            self.write_segment(&open, 1, checkpoint)?;

            // The nodes may have been put back to older disks between one shard's answer and the next. And
            // a shard that has split may have given away an intent that commits before the checkpoint.
            let grants = self.for_each_shard(stage, |shard| self.take_lease(shard))?;
            if grants.iter().all(|grant| grant.is_within(&slots)) {
                break grants;
            }
        };
        let pasts = match self.excluded.shards.is_empty() {
            true => Fingerprints::new(grants.iter().map(|grant| &grant.epochs[..])),
            false => Fingerprints::default(),
        };

        let changes = open.into_inner().expect("no holder panics").series;
        self.save(|manifest| {
            manifest.checkpoints = Some(checkpoint.extend(manifest.checkpoints, latest_wall));
            manifest.changes = changes.clone();
            manifest.settings = Some(settings.clone());
            manifest.pasts.extend(&pasts, checkpoint.at);
        })
    }

    /// Writes the users and settings if they have changed, and returns the name of their file.
    fn copy_settings(&self) -> Result<String> {
        let written = &mut *self.settings.lock().expect("no holder panics");
        let mut settings = Settings::of(&self.cluster, self.shards()[0])?;
        if let Some((earlier, name)) = written {
            settings = settings.after(earlier);
            if settings == *earlier {
                return Ok(name.clone());
            }
        }
        let name = format!("settings-{:016x}", random());
        self.write_file(&name, &settings)?;
        *written = Some((settings, name.clone()));
        Ok(name)
    }

    /// Renews the leases, and chooses a checkpoint above every page and every acknowledged commit.
    /// With it comes the latest that the wall time can have been.
    pub(super) fn read_clocks(&self, stage: &Stage) -> Result<(Checkpoint, UnixMillis)> {
        let of_shard = |shard| {
            let grant @ LeaseGrant { status, wall, latest_wall, retention_cutoff, .. } =
                self.take_lease(shard)?;
            let (ShardFiles { copy, .. }, after) = self.progress_of(shard);
            let at = status.clock.max(copy.newest()).max(after);
            Ok((grant, (Checkpoint { at, time: wall, retention_cutoff }, latest_wall)))
        };
        loop {
            let slots = self.manifest().0.slots();
            let all = self.for_each_shard(stage, of_shard)?;
            if all.iter().all(|(grant, _)| grant.is_within(&slots)) {
                return Ok(all
                    .into_iter()
                    .map(|it| it.1)
                    .reduce(Checkpoint::combine)
                    .expect("a backup has a shard"));
            }
        }
    }

    fn copy_changes(
        &self,
        shard: usize,
        checkpoint: Checkpoint,
        open: &Mutex<OpenSegment>,
        stage: &Stage,
    ) -> Result<()> {
        let (ShardFiles { copy, .. }, after) = self.progress_of(shard);
        let mut after = Position::end_of(after);
        while after < Position::end_of(checkpoint.at) {
            let request = changes_request(after, checkpoint.at, self.excluded.clone());
            let report = match self.cluster.fetch(shard, &mut PageFetch::new(request), || ())? {
                ControlResponse::History(report) => *report,
                ControlResponse::Lost => return Err(explain(shard, LogGap::Rebuilt)),
                other => return Err(unexpected(shard, other)),
            };
            report.epochs.iter().for_each(|&seal| self.manifest().0.seals[shard].add(seal));
            let changes;
            (changes, after) = copy.changes_in(report, after).map_err(|gap| explain(shard, gap))?;
            if !changes.is_empty() {
                let size = codec::encoded_size(&changes);
                stage.add_bytes(size);
                let mut open = open.lock().expect("no holder panics");
                open.bytes += size;
                open.segment.changes.push((shard, changes));
            }
            self.write_segment(open, FILE_BYTES, checkpoint)?;
        }
        Ok(())
    }

    /// Writes the open segment, if it has at least so many bytes.
    fn write_segment(
        &self,
        open: &Mutex<OpenSegment>,
        least_bytes: usize,
        Checkpoint { retention_cutoff, .. }: Checkpoint,
    ) -> Result<()> {
        let lock = || open.lock().expect("no holder panics");
        let (name, segment) = match &mut *lock() {
            open if open.bytes < least_bytes => return Ok(()),
            open => {
                open.bytes = 0;
                (open.series.push(CHANGES, self.writer), mem::take(&mut open.segment))
            }
        };
        let segment = Segment { retention_cutoff, ..segment };
        let size = self.write_file(&name, &segment)?;
        lock().series.bytes += size;
        Ok(())
    }
}
