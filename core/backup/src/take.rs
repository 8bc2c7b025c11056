//! Taking a backup: lease every shard's change log, copy the pages, and then copy the changes up to a
//! checkpoint, once or again and again.
//!
//! All of a backup's state is in its manifest, so any run can resume one that was stopped.

mod checkpoint;

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard, atomic::AtomicBool},
};

use anyhow::{Result, bail, ensure};
use tallyport_model::{
    GroupId, Timestamp,
    backup::{ExcludedShards, Lease, LeaseGrant, LogGap, ShardCopy},
    control::{ControlRequest, ControlResponse},
    coverage,
    history::Position,
    step::UnixMillis,
};

use crate::{
    Done, Host, Job, Site,
    bases::{self, Base},
    catalog::Catalog,
    copy::{CopyPages, explain, unexpected},
    files::Shelf,
    format::{BASES, Manifest, ShardFiles},
    limits::bases::SEGMENTS,
};

/// Replaces the stored manifest, durably, unless another run has replaced it.
pub type Save = Box<dyn FnMut(&Manifest) -> Result<()> + Send>;

/// One run of a backup.
pub struct Backup {
    /// The backup's ID.
    pub id: u64,
    /// The shards that a partial backup leaves out.
    pub excluded: ExcludedShards,
    /// Whether another checkpoint is to follow the next.
    pub will_grow: AtomicBool,
    /// The number in the names of this run's files.
    writer: u32,
    /// The same for each shard's pages, since a job that is tried again takes a new one.
    page_writers: Mutex<BTreeMap<usize, u32>>,
    /// How long the shards keep their changes for a backup that has stopped, if history is off.
    lease_seconds: u32,
    /// Its checkpoints are always durable.
    manifest: Mutex<Manifest>,
    /// It has its own lock, so that leases are renewed while the storage is slow.
    save: Mutex<Save>,
}

/// A shard has split before its pages were copied. That happens only while the backup has no lease on
/// it: just as it begins, or after it has been stopped for minutes.
#[derive(Debug, thiserror::Error)]
#[error("a shard has split before it was copied")]
pub struct Overtaken;

impl Backup {
    /// Goes on from this manifest. No other run may have the same `writer`.
    pub fn new(manifest: Manifest, writer: u32, lease_seconds: u32, save: Save) -> Backup {
        let missing = manifest.missing_shards().into_iter().map(GroupId).collect();
        let (id, excluded) = (manifest.id, ExcludedShards::new(missing, &manifest.slots()));
        let (manifest, save, page_writers) = (manifest.into(), save.into(), Mutex::default());
        let will_grow = AtomicBool::new(false);
        Backup { id, excluded, will_grow, writer, page_writers, lease_seconds, manifest, save }
    }

    /// Takes the first leases.
    pub async fn begin(&self, host: &impl Host) -> Result<()> {
        // The ID is stored first, so that however many tries fail, they hold one lease between them.
        self.save(|_| ())?;
        let grants = self.take_leases(host).await?;
        self.save(|manifest| {
            for (files, (_, grant)) in manifest.shards.iter_mut().flatten().zip(&grants) {
                files.copy = ShardCopy::new(grant.clone());
            }
        })
    }

    /// The request for a shard's next page, unless it has no more. Sending it has the shard make its pin.
    pub fn page_request(&self, shard: usize) -> Option<ControlRequest> {
        self.pages_job(shard).request(self.id)
    }

    fn pages_job(&self, shard: usize) -> CopyPages {
        let (files, _) = self.progress_of(shard);
        let writer = self.page_writers().get(&shard).copied().unwrap_or(self.writer);
        CopyPages { shard, excluded: self.excluded.clone(), files, writer }
    }

    fn page_writers(&self) -> MutexGuard<'_, BTreeMap<usize, u32>> {
        self.page_writers.lock().expect("no holder panics")
    }

    /// Copies one more file of a shard's pages. Returns `false` if the shard has no snapshot for it just now.
    pub async fn copy_pages(&self, host: &impl Host, shard: usize) -> Result<bool> {
        let job = self.pages_job(shard);
        let before = job.files.pages.count();
        let done = host.run(shard, Job::Pages(self.id, job)).await?;
        let Done::Pages(copied) = done else { return Err(done.unexpected()) };
        self.page_writers().insert(shard, copied.writer);
        let (mut manifest, has_more) = (self.manifest(), copied.files.pages.count() > before);
        copied.seals.into_iter().for_each(|seal| manifest.seals[shard].add(seal));
        manifest.shards[shard] = Some(copied.files);
        Ok(has_more)
    }

    /// Folds the changes since the last base into a new one, or into several if they are in many segments.
    pub async fn make_base(&self, host: &impl Host) -> Result<()> {
        let mut manifest = self.manifest().clone();
        let mut base = bases::to_build_on(host, &mut manifest)?;
        let segments = base.segments..manifest.changes.count();
        for end in Catalog::new(&manifest).stops(host, segments, SEGMENTS.get()).await? {
            let bytes;
            (base, bytes) = bases::make(host, &manifest, base, end).await?;
            self.save_base(host, &mut manifest, &base, bytes)?;
        }
        Ok(())
    }

    /// Adds a base that stands for so many more bytes of changes.
    fn save_base(
        &self,
        host: &impl Host,
        manifest: &mut Manifest,
        base: &Base,
        bytes: u64,
    ) -> Result<()> {
        // An earlier try of this run may have written its file.
        let layout = &mut manifest.layout;
        let name = layout.bases.push(BASES, host.random() as u32);
        layout.bases.bytes += self.shelf(host).write(&name, base)?;
        layout.bases.bytes += base.written.iter().map(|layer| layer.bytes).sum::<u64>();
        let is_latest = base.segments == manifest.changes.count();
        let bytes = if is_latest { manifest.changes.bytes } else { layout.based.1 + bytes };
        layout.based = (base.segments, bytes);
        self.save(|saved| saved.layout.clone_from(&manifest.layout))
    }

    /// Writes the manifest with a change, which takes effect here only once it is durable.
    pub fn save(&self, change: impl Fn(&mut Manifest)) -> Result<()> {
        let mut save = self.save.lock().expect("no holder panics");
        let mut next = self.manifest().clone();
        change(&mut next);
        save(&next)?;
        change(&mut self.manifest());
        Ok(())
    }

    async fn take_leases(&self, host: &impl Host) -> Result<Vec<(usize, LeaseGrant)>> {
        let shards = self.shards();
        let take = async |it: usize| Ok((shards[it], self.take_lease(host, shards[it]).await?));
        host.each(shards.len(), take).await
    }

    /// Takes or renews a lease, and checks that the shard still continues what has been copied.
    async fn take_lease(&self, site: &impl Site, shard: usize) -> Result<LeaseGrant> {
        let grant = match site.send(shard, &ControlRequest::Lease(self.lease(shard))).await? {
            ControlResponse::Leased(grant) => *grant,
            ControlResponse::Full => bail!("too many backups have begun in the last few minutes"),
            other => return Err(unexpected(shard, other)),
        };
        let (ShardFiles { copy, .. }, after) = self.progress_of(shard);
        self.note_splits(shard, &grant)?;
        if copy != ShardCopy::default() {
            copy.check(grant.status, Position::end_of(after)).map_err(|gap| explain(shard, gap))?;
            ensure!(
                self.excluded.shards.is_empty() || !copy.may_lack_commit(&grant),
                "a shard that it leaves out has come back, and has settled transactions that it \
                 lacks; give --to a new one, which can then be complete"
            );
        }
        let is_same_past = self.manifest().seals[shard].confirm(&grant.epochs);
        ensure!(is_same_past, explain(shard, LogGap::Rebuilt));
        Ok(grant)
    }

    /// Follows the shards that have been split from this one too, from the latest checkpoint on.
    fn note_splits(&self, shard: usize, grant: &LeaseGrant) -> Result<()> {
        let manifest = &mut *self.manifest();
        if !grant.children.is_empty() && !grant.is_within(&manifest.slots()) {
            if manifest.checkpoints.is_none() {
                coverage::reached("backup: a split overtakes the first leases");
                bail!(Overtaken);
            }
            coverage::reached("backup: a new shard is followed");
            manifest.set_slots(grant.extend(GroupId(shard as u16), manifest.slots()));
        }
        Ok(())
    }

    /// The shards that are not left out, in order.
    pub fn shards(&self) -> Vec<usize> {
        let manifest = self.manifest();
        let is_copied = |it: &usize| manifest.shards[manifest.copied_as(*it)].is_some();
        (0..manifest.seals.len()).filter(is_copied).collect()
    }

    /// The terms on which a shard's lease is taken or renewed just now.
    pub fn lease(&self, shard: usize) -> Lease {
        let (_, keep_after) = self.progress_of(shard);
        let epochs_from = self.manifest().seals[shard].earliest().min(keep_after);
        let restorable_to = self.restorable_to();
        let (seconds, begins) = (self.lease_seconds, !self.manifest().has_begun());
        Lease { backup: self.id, keep_after, epochs_from, seconds, restorable_to, begins }
    }

    /// What the shards report as the backup's age. A partial backup must not silence an alert.
    pub fn restorable_to(&self) -> Option<UnixMillis> {
        let checkpoints = self.manifest().checkpoints;
        checkpoints.filter(|_| self.excluded.shards.is_empty()).map(|[_, latest]| latest.time)
    }

    /// A shard's pages so far, and the timestamp after which the backup lacks its changes.
    fn progress_of(&self, shard: usize) -> (ShardFiles, Timestamp) {
        let manifest = self.manifest();
        let ancestor = manifest.copied_as(shard);
        let mut files = manifest.shards[ancestor].clone().expect("the shard is not left out");
        if shard != ancestor {
            files.copy = files.copy.for_child();
        }
        let after = manifest.checkpoints.map_or(files.copy.start, |[_, latest]| latest.at);
        (files, after)
    }

    /// What the backup holds so far.
    pub fn manifest(&self) -> MutexGuard<'_, Manifest> {
        self.manifest.lock().expect("no holder panics")
    }

    fn shelf<'a>(&self, site: &'a impl Site) -> Shelf<'a> {
        Shelf { files: site.files(), id: self.id }
    }
}
