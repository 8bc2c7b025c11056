//! Files and a host that need nothing but memory, for tests and the simulator.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Result, bail};
use tallyport_model::{
    backup::ShardCopy,
    control::{ControlRequest, ControlResponse, Entry},
    history::{Position, Transaction},
};

use crate::{
    Done, Host, Job, Site, bases,
    catalog::Catalog,
    changes::Loose,
    files::{Files, Shelf},
    finish_now,
    format::{CHANGES, Manifest, Pages, ShardFiles, shard_series},
    replay::Room,
};

/// Files in memory.
#[derive(Default)]
pub struct MemoryFiles(Mutex<BTreeMap<String, Vec<u8>>>);

impl MemoryFiles {
    /// Every file, by its name.
    pub fn all(&self) -> MutexGuard<'_, BTreeMap<String, Vec<u8>>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Files for MemoryFiles {
    fn write(&self, name: &str, contents: &[u8]) -> Result<()> {
        let old = self.all().insert(name.into(), contents.into());
        assert!(old.is_none_or(|old| old == contents), "{name} is given other contents");
        Ok(())
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.all().get(name).cloned())
    }
}

impl fmt::Display for MemoryFiles {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("memory")
    }
}

/// A host that has no cluster, and does one thing at a time.
#[derive(Default)]
pub struct Offline {
    /// The backup's files.
    pub files: MemoryFiles,
    numbers: AtomicU64,
}

impl Offline {
    /// Makes a backup of one shard that has these pages, and no changes yet.
    pub fn back_up(&self, copy: ShardCopy, pages: Pages) -> Result<Manifest> {
        let mut files = ShardFiles { copy, ..ShardFiles::default() };
        for page in pages {
            self.shelf().write(&files.pages.push(&shard_series(0), 0), &vec![page])?;
        }
        Ok(Manifest { shards: vec![Some(files)], ..Manifest::default() })
    }

    /// Adds a segment to such a backup.
    pub fn add_changes(&self, manifest: &mut Manifest, changes: &[Transaction]) -> Result<()> {
        let pieces = self.shelf().write_pack(self.random(), vec![Loose::new(0, changes)])?;
        self.shelf().write(&manifest.changes.push(CHANGES, 0), &pieces).map(drop)
    }

    /// What such a backup restores up to `last`, with so much memory.
    pub fn entries(
        &self,
        manifest: &Manifest,
        last: Position,
        memory: usize,
    ) -> Result<Vec<Entry>> {
        let (catalog, room) = (Catalog::new(manifest), Room::new(self, memory));
        let sources = finish_now(bases::sources(self, &catalog, last, manifest.changes.count()))?;
        let mut entries = sources[0].read(self, &room)?;
        std::iter::from_fn(|| entries.take().transpose()).collect()
    }

    fn shelf(&self) -> Shelf<'_> {
        Shelf { files: &self.files, id: 0 }
    }
}

/// What one shard's pages and changes restore.
pub fn entries_after(
    copy: &ShardCopy,
    pages: Pages,
    changes: &[Transaction],
) -> Result<Vec<Entry>> {
    let host = Offline::default();
    let mut manifest = host.back_up(copy.clone(), pages)?;
    host.add_changes(&mut manifest, changes)?;
    host.entries(&manifest, changes.last().map_or(Position::default(), |it| it.position), 1 << 20)
}

impl Site for Offline {
    fn files(&self) -> &dyn Files {
        &self.files
    }

    fn scratch(&self, _: usize) -> Box<dyn Files> {
        Box::<MemoryFiles>::default()
    }

    fn random(&self) -> u64 {
        self.numbers.fetch_add(1, Relaxed)
    }

    fn note_progress(&self, _: usize) -> Result<()> {
        Ok(())
    }

    async fn send(&self, _: usize, _: &ControlRequest) -> Result<ControlResponse> {
        bail!("there is no cluster")
    }

    async fn send_paced(
        &self,
        shard: usize,
        mut request: impl FnMut(Option<u32>) -> ControlRequest,
    ) -> Result<ControlResponse> {
        self.send(shard, &request(None)).await
    }
}

impl Host for Offline {
    async fn each<T: Send>(
        &self,
        count: usize,
        work: impl AsyncFn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        (0..count).map(|it| finish_now(work(it))).collect()
    }

    async fn run(&self, _: usize, job: Job) -> Result<Done> {
        job.run(self).await
    }

    fn group(&self, shards: &[usize]) -> Vec<Vec<usize>> {
        vec![shards.into()]
    }
}
