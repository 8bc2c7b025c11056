//! Reading backups of older formats. Formats 2 and 3 differ in the last fields of their manifests,
//! and keep no date for a commit whose date is in doubt.
//!
//! Format 1 is a directory with one snapshot and no changes.
//! Each shard has one file, `shard-00000.pages`, in which every page follows its length and its
//! checksum. Each checksum is seeded with the one before, and the first with the backup's ID and the
//! shard's number. The manifest has each file's length and last checksum.

use std::{
    collections::BTreeMap,
    fmt,
    fs::File,
    io::Read,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyport_backup::{
    files::{Files, Shelf},
    format::{Checkpoint, Layout, Manifest, Pages, Series, ShardFiles, shard_series},
};
use tallyport_model::{
    Timestamp, codec,
    history::{Fingerprints, Seals},
    step::UnixMillis,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::manifest::{self, damaged_manifest, decode_manifest, version_of};

pub const VERSION: u64 = 1;
/// No shard sent a page nearly so large, so a greater length is damage.
const MAX_PAGE_BYTES: usize = 8 << 20;

/// A backup of format 1, which shows each of its pages as a file of today's format.
pub struct LegacyBackup {
    directory: PathBuf,
    id: u64,
    /// For each such file, its shard, and the page's offset and length.
    pages: BTreeMap<String, (usize, u64, usize)>,
}

#[derive(Deserialize)]
struct ManifestFile {
    checksum: u64,
    backup: LegacyManifest,
}

#[derive(Serialize, Deserialize)]
struct LegacyManifest {
    id: u64,
    taken: String,
    #[serde(rename = "horizon")]
    retention_cutoff: UnixMillis,
    files: Vec<FileSummary>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    partial_without_shards: Vec<u16>,
}

#[derive(Serialize, Deserialize)]
struct FileSummary {
    keys: u64,
    outcomes: u64,
    bytes: u64,
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
struct SecondManifest {
    id: u64,
    cluster: Option<String>,
    shards: Vec<Option<ShardFiles>>,
    changes: Series,
    checkpoints: Option<[Checkpoint; 2]>,
    granted: Timestamp,
}

#[derive(Serialize, Deserialize)]
struct ThirdManifest {
    id: u64,
    cluster: Option<String>,
    shards: Vec<Option<ShardFiles>>,
    changes: Series,
    checkpoints: Option<[Checkpoint; 2]>,
    seals: Vec<Seals>,
}

#[cfg(test)]
tallyport_golden::stored_types!(LegacyManifest, SecondManifest, ThirdManifest);

/// Reads a manifest of format 2 or later, in today's form.
pub fn upgrade_manifest(text: &[u8]) -> Result<Manifest> {
    let ThirdManifest { id, cluster, shards, changes, checkpoints, seals } = match version_of(text)?
    {
        2 => {
            let SecondManifest { id, cluster, shards, changes, checkpoints, .. } =
                decode_manifest(2, text)?;
            ThirdManifest { id, cluster, shards, changes, checkpoints, seals: Vec::new() }
        }
        3 => decode_manifest(3, text)?,
        _ => return manifest::decode(text),
    };
    let pasts = Fingerprints::unknown_through(checkpoints.map_or(Timestamp(0), |[_, it]| it.at));
    let (layout, splits, settings) = (Layout::of_old(&changes), None, None);
    Ok(Manifest {
        id,
        cluster,
        shards,
        changes,
        checkpoints,
        seals,
        pasts,
        splits,
        settings,
        layout,
        is_growing: false,
    })
}

impl LegacyBackup {
    /// Checks every byte, and returns the manifest in today's form too.
    pub fn open(directory: &Path, manifest: &[u8]) -> Result<(LegacyBackup, Manifest)> {
        let ManifestFile { checksum, backup } =
            serde_json::from_slice(manifest).with_context(damaged_manifest)?;
        ensure!(checksum == xxh3_64(&codec::encode(&backup)), damaged_manifest());
        let LegacyManifest { id, taken, retention_cutoff, files, partial_without_shards } = backup;
        let mut legacy = LegacyBackup { directory: directory.into(), id, pages: BTreeMap::new() };
        let shard = |(shard, file): (u16, &FileSummary)| {
            let is_copied = !partial_without_shards.contains(&shard);
            let pages = is_copied.then(|| legacy.find_pages(shard.into(), file)).transpose()?;
            Ok(pages.map(|pages| ShardFiles { pages, ..ShardFiles::default() }))
        };
        let shards = (0..).zip(&files).map(shard).collect::<Result<_>>()?;
        let time = taken.parse::<jiff::Timestamp>()?.as_millisecond();
        let checkpoints = Some([Checkpoint { at: Timestamp(0), time, retention_cutoff }; 2]);
        Ok((legacy, Manifest { id, shards, checkpoints, ..Manifest::default() }))
    }

    fn path(&self, shard: usize) -> PathBuf {
        self.directory.join(format!("shard-{shard:05}.pages"))
    }

    fn find_pages(&mut self, shard: usize, expected: &FileSummary) -> Result<Series> {
        let path = self.path(shard);
        let damaged = || format!("{} is damaged or cut short", path.display());
        let mut file =
            File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(file.metadata()?.len() == expected.bytes, damaged());
        let (mut checksum, mut series) = (self.id.wrapping_add(shard as u64), Series::default());
        while series.bytes < expected.bytes {
            let (mut length, mut stored) = ([0; 4], [0; 8]);
            file.read_exact(&mut length).and(file.read_exact(&mut stored)).with_context(damaged)?;
            let length = u32::from_le_bytes(length) as usize;
            ensure!(length <= MAX_PAGE_BYTES, damaged());
            let mut page = vec![0; length];
            file.read_exact(&mut page).with_context(damaged)?;
            checksum = xxh3_64_with_seed(&page, checksum);
            ensure!(checksum.to_le_bytes() == stored, damaged());
            let offset = series.bytes + (size_of::<u32>() + size_of::<u64>()) as u64;
            self.pages.insert(series.push(&shard_series(shard), 0), (shard, offset, length));
            series.bytes = offset + length as u64;
        }
        ensure!(checksum == expected.checksum, damaged());
        Ok(series)
    }
}

impl Files for LegacyBackup {
    fn write(&self, _: &str, _: &[u8]) -> Result<()> {
        bail!("a backup of format 1 cannot be continued")
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let Some(&(shard, offset, length)) = self.pages.get(name) else { return Ok(None) };
        let (path, mut page) = (self.path(shard), vec![0; length]);
        let read = File::open(&path).and_then(|file| file.read_exact_at(&mut page, offset));
        read.with_context(|| format!("cannot read {}", path.display()))?;
        let entries =
            codec::decode(&page).with_context(|| format!("{} is damaged", path.display()))?;
        let pages: Pages = vec![(Timestamp(0), entries)];
        Ok(Some(Shelf { files: self, id: self.id }.contents(name, &codec::encode(&pages))))
    }
}

impl fmt::Display for LegacyBackup {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.directory.display().fmt(formatter)
    }
}
