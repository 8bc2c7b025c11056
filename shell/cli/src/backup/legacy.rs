//! Reading backups of older formats. Formats 2 and 3 differ in the last fields of their manifests,
//! and keep no date for a commit whose date is in doubt.
//!
//! Format 1 is a directory with one snapshot and no changes.
//! Each shard has one file, `shard-00000.pages`, in which every page follows its length and its
//! checksum. Each checksum is seeded with the one before, and the first with the backup's ID and the
//! shard's number. The manifest has each file's length and last checksum.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyport_model::{
    Timestamp,
    backup::ShardCopy,
    codec,
    control::Entry,
    history::{Fingerprints, Seals},
    step::UnixMillis,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::format::{
    Checkpoint, Manifest, Series, ShardFiles, damaged_manifest, decode_manifest, version_of,
};

pub const VERSION: u64 = 1;
/// No shard sent a page nearly so large, so a greater length is damage.
const MAX_PAGE_BYTES: usize = 8 << 20;

pub struct LegacyBackup {
    directory: PathBuf,
    manifest: LegacyManifest,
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
        _ => return Manifest::decode(text),
    };
    let pasts = Fingerprints::unknown_through(checkpoints.map_or(Timestamp(0), |[_, it]| it.at));
    Ok(Manifest {
        id,
        cluster,
        shards,
        changes,
        checkpoints,
        seals,
        pasts,
        splits: None,
        settings: None,
    })
}

impl LegacyBackup {
    pub fn open(directory: &Path, manifest: &[u8]) -> Result<LegacyBackup> {
        let ManifestFile { checksum, backup } =
            serde_json::from_slice(manifest).with_context(damaged_manifest)?;
        ensure!(checksum == xxh3_64(&codec::encode(&backup)), damaged_manifest());
        Ok(LegacyBackup { directory: directory.into(), manifest: backup })
    }

    /// The manifest in today's form. It names no files, since [`LegacyBackup::read_pages`] finds them.
    pub fn manifest(&self) -> Result<Manifest> {
        let LegacyManifest { id, taken, retention_cutoff, files, partial_without_shards } =
            &self.manifest;
        let shard = |(shard, file): (u16, &FileSummary)| {
            let mut pages = Series::default();
            pages.bytes = file.bytes;
            let files = ShardFiles { copy: ShardCopy::default(), pages };
            (!partial_without_shards.contains(&shard)).then_some(files)
        };
        let time = taken.parse::<jiff::Timestamp>()?.as_millisecond();
        let checkpoint = Checkpoint { at: Timestamp(0), time, retention_cutoff: *retention_cutoff };
        Ok(Manifest {
            seals: Vec::new(),
            pasts: Fingerprints::default(),
            splits: None,
            settings: None,
            id: *id,
            cluster: None,
            shards: (0..).zip(files).map(shard).collect(),
            changes: Series::default(),
            checkpoints: Some([checkpoint; 2]),
        })
    }

    /// Hands each of a shard's pages to `take`, with its size, once it has passed its checksum.
    pub fn read_pages(
        &self,
        shard: usize,
        mut take: impl FnMut(Vec<Entry>, usize) -> Result<()>,
    ) -> Result<()> {
        let path = self.directory.join(format!("shard-{shard:05}.pages"));
        let damaged = || format!("{} is damaged or cut short", path.display());
        let mut file =
            File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let expected = &self.manifest.files[shard];
        ensure!(file.metadata()?.len() == expected.bytes, damaged());
        let (mut checksum, mut read) = (self.manifest.id.wrapping_add(shard as u64), 0);
        while read < expected.bytes {
            let (mut length, mut stored) = ([0; 4], [0; 8]);
            file.read_exact(&mut length).and(file.read_exact(&mut stored)).with_context(damaged)?;
            let length = u32::from_le_bytes(length) as usize;
            ensure!(length <= MAX_PAGE_BYTES, damaged());
            let mut page = vec![0; length];
            file.read_exact(&mut page).with_context(damaged)?;
            checksum = xxh3_64_with_seed(&page, checksum);
            ensure!(checksum.to_le_bytes() == stored, damaged());
            let size = size_of::<u32>() + size_of::<u64>() + length;
            read += size as u64;
            take(codec::decode(&page).with_context(damaged)?, size)?;
        }
        ensure!(checksum == expected.checksum, damaged());
        Ok(())
    }
}
