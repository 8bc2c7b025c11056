//! A backup on disk: a file of pages for each shard, and a manifest.
//!
//! ```text
//! shard-00000.pages   length, checksum, entries | length, checksum, entries | ...
//! manifest.json       the format's version, and each file's length and last checksum
//! PARTIAL             only if shards were left out: says so to whoever lists the directory
//! ```
//!
//! Each page's checksum is seeded with the one before, and the first with the backup's ID and the
//! shard's number. So a page that is changed, moved, missing or from another backup is noticed
//! before it is used. The manifest is written last, once all else is synced: a backup that has
//! none is unfinished.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyport_model::{codec, control::Entry, step::UnixMillis};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::shards;

const VERSION: u64 = 1;
const MANIFEST: &str = "manifest.json";
const PARTIAL: &str = "PARTIAL";
const HEADER_BYTES: usize = 12;
/// No shard sends a page nearly so large, so a greater length is damage.
const MAX_PAGE_BYTES: usize = 8 << 20;

/// What a backup holds, with one summary for each shard.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub id: u64,
    pub taken: String,
    /// The outcomes of IDs made before this may be missing, so those must stay expired.
    #[serde(rename = "horizon")]
    pub retention_cutoff: UnixMillis,
    pub files: Vec<FileSummary>,
    /// The shards that were down, whose files are empty. A complete backup does not have this field,
    /// so a release that does not know it finds the checksum of a partial one wrong.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partial_without_shards: Vec<u16>,
}

/// What one shard's file holds.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct FileSummary {
    pub keys: u64,
    pub outcomes: u64,
    pub bytes: u64,
    checksum: u64,
}

/// The contents of `manifest.json`.
#[derive(Serialize, Deserialize)]
struct ManifestFile {
    version: u64,
    checksum: u64,
    backup: Manifest,
}

impl Manifest {
    pub fn write(self, dir: &Path) -> Result<Manifest> {
        if let Some(warning) = self.warning() {
            let mut file = create(&dir.join(PARTIAL))?;
            writeln!(file, "{warning}")?;
            file.sync_all()?;
        }
        let contents = ManifestFile { version: VERSION, checksum: self.checksum(), backup: self };
        let draft = dir.join("manifest.draft");
        let mut file = create(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(&contents)?)?;
        file.sync_all()?;
        // The other files' names must be durable before the manifest's is.
        File::open(dir)?.sync_all()?;
        fs::rename(draft, dir.join(MANIFEST))?;
        File::open(dir)?.sync_all()?;
        Ok(contents.backup)
    }

    pub fn read(dir: &Path) -> Result<Manifest> {
        let text = fs::read(dir.join(MANIFEST))
            .with_context(|| format!("it has no {MANIFEST}, so it is unfinished or no backup"))?;
        let damaged = || format!("{MANIFEST} is damaged");
        let json: serde_json::Value = serde_json::from_slice(&text).with_context(damaged)?;
        let version = &json["version"];
        ensure!(*version == VERSION, "its format is {version}, and this release reads {VERSION}");
        let ManifestFile { checksum, backup, .. } =
            serde_json::from_value(json).with_context(damaged)?;
        ensure!(checksum == backup.checksum(), damaged());
        Ok(backup)
    }

    /// What must be said wherever a partial backup is written or used.
    pub fn warning(&self) -> Option<String> {
        let total = self.files.len() as u16;
        let missing = self.partial_without_shards.iter().map(|&shard| shards::name(shard, total));
        let missing: Vec<_> = missing.collect();
        (!missing.is_empty()).then(|| {
            format!(
                "PARTIAL BACKUP: it lacks {} of {total} shards, which were down: {}. It has none \
                 of their keys and outcomes, and may have half of a transaction that touched them",
                missing.len(),
                missing.join(", ")
            )
        })
    }

    pub fn total(&self, count: impl Fn(&FileSummary) -> u64) -> u64 {
        self.files.iter().map(count).sum()
    }

    /// Hands each of a shard's pages to `take`, with its size, once it has passed its checksum.
    pub fn read_pages(
        &self,
        dir: &Path,
        shard: usize,
        mut take: impl FnMut(Vec<Entry>, usize) -> Result<()>,
    ) -> Result<()> {
        let (path, expected) = (path_of(dir, shard), self.files[shard]);
        let damaged = || format!("{} is damaged or cut short", path.display());
        let mut file =
            File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(file.metadata()?.len() == expected.bytes, damaged());
        let (mut summary, mut page) = (FileSummary::start(self.id, shard), Vec::new());
        while summary.bytes < expected.bytes {
            let mut header = [0; HEADER_BYTES];
            file.read_exact(&mut header).with_context(damaged)?;
            let length = u32::from_le_bytes(*header.first_chunk().expect("it is longer")) as usize;
            ensure!(length <= MAX_PAGE_BYTES, damaged());
            page.resize(length, 0);
            file.read_exact(&mut page).with_context(damaged)?;
            ensure!(header == summary.chain(&page), damaged());
            let entries: Vec<Entry> = codec::decode(&page).with_context(damaged)?;
            summary.count(&entries);
            take(entries, HEADER_BYTES + length)?;
        }
        ensure!(summary == expected, damaged());
        Ok(())
    }

    fn checksum(&self) -> u64 {
        xxh3_64(&codec::encode(self))
    }
}

impl FileSummary {
    fn start(id: u64, shard: usize) -> FileSummary {
        FileSummary { checksum: id.wrapping_add(shard as u64), ..FileSummary::default() }
    }

    /// Takes in a page's bytes, and returns its header.
    fn chain(&mut self, page: &[u8]) -> [u8; HEADER_BYTES] {
        self.checksum = xxh3_64_with_seed(page, self.checksum);
        self.bytes += (HEADER_BYTES + page.len()) as u64;
        let mut header = [0; HEADER_BYTES];
        header[..4].copy_from_slice(&(page.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&self.checksum.to_le_bytes());
        header
    }

    fn count(&mut self, entries: &[Entry]) {
        self.keys += entries.iter().filter(|entry| entry.is_key()).count() as u64;
        self.outcomes += entries.iter().filter(|entry| entry.is_receipt()).count() as u64;
    }
}

/// Writes one shard's file.
pub struct PageWriter {
    file: File,
    summary: FileSummary,
}

impl PageWriter {
    pub fn create(dir: &Path, id: u64, shard: usize) -> Result<PageWriter> {
        Ok(PageWriter {
            file: create(&path_of(dir, shard))?,
            summary: FileSummary::start(id, shard),
        })
    }

    /// Returns how many bytes it wrote.
    pub fn append(&mut self, entries: &[Entry]) -> Result<usize> {
        let page = codec::encode(entries);
        ensure!(page.len() <= MAX_PAGE_BYTES, "a shard sent a page of {} bytes", page.len());
        self.summary.count(entries);
        self.file.write_all(&self.summary.chain(&page))?;
        self.file.write_all(&page)?;
        Ok(HEADER_BYTES + page.len())
    }

    pub fn finish(self) -> Result<FileSummary> {
        self.file.sync_all()?;
        Ok(self.summary)
    }
}

fn path_of(dir: &Path, shard: usize) -> PathBuf {
    dir.join(format!("shard-{shard:05}.pages"))
}

/// A backup holds every key, so only its owner may read it.
fn create(path: &Path) -> Result<File> {
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    file.with_context(|| format!("cannot create {}", path.display()))
}
