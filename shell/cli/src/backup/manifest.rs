//! A backup's [manifest](tallyport_backup::format) as JSON, under a version and a checksum.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyport_backup::format::{Layout, Manifest};
use tallyport_model::{SlotMap, backup, codec};
use xxhash_rust::xxh3::xxh3_64;

pub const VERSION: u64 = backup::FORMAT as u64;
/// Its manifest differs only in having no [`Layout`].
const PREVIOUS_VERSION: u64 = 4;
/// The manifest's name.
pub const MANIFEST: &str = "manifest.json";
/// The name of the file that marks a partial backup.
pub const PARTIAL: &str = "PARTIAL";

/// The contents of `manifest.json`.
#[derive(Serialize, Deserialize)]
struct ManifestFile<T> {
    version: u64,
    checksum: u64,
    backup: T,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    splits: Option<SlotMap>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    settings: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    layout: Option<Layout>,
}

impl<T: Serialize> ManifestFile<T> {
    /// Gives it the checksum of its other fields.
    fn encode(&mut self) -> Vec<u8> {
        let mut encoded = codec::encode(&self.backup);
        self.splits.iter().for_each(|slots| codec::encode_into(slots, &mut encoded));
        self.settings.iter().for_each(|name| codec::encode_into(name, &mut encoded));
        self.layout.iter().for_each(|layout| codec::encode_into(layout, &mut encoded));
        self.checksum = xxh3_64(&encoded);
        serde_json::to_vec(self).expect("it has only numbers, text and lists")
    }
}

/// Reads a manifest of format 2 or later, unless any byte of it has changed.
pub fn decode_manifest<T: Serialize + DeserializeOwned>(version: u64, text: &[u8]) -> Result<T> {
    decode_manifest_file(version, text).map(|file| file.backup)
}

fn decode_manifest_file<T: Serialize + DeserializeOwned>(
    version: u64,
    text: &[u8],
) -> Result<ManifestFile<T>> {
    let file = serde_json::from_slice::<ManifestFile<T>>(text).ok();
    let is_whole = |it: &mut ManifestFile<T>| {
        (it.version, it.layout.is_some()) == (version, version == VERSION) && it.encode() == text
    };
    { file }.take_if(is_whole).with_context(damaged_manifest)
}

/// The contents of a manifest's file.
pub fn encode(manifest: &Manifest) -> Vec<u8> {
    let Manifest { splits, settings, layout, .. } = manifest;
    let mut layout = layout.clone();
    layout.bases.set_mark((!manifest.is_growing).then(|| mark_of_end(manifest)));
    let (splits, settings, layout) = (splits.clone(), settings.clone(), Some(layout));
    ManifestFile { version: VERSION, checksum: 0, backup: manifest, splits, settings, layout }
        .encode()
}

/// Says that the latest checkpoint was meant to be the last. An earlier release writes no mark, and would
/// keep one as it continued the backup, so the mark fits only that checkpoint.
fn mark_of_end(manifest: &Manifest) -> u32 {
    xxh3_64(&codec::encode(&manifest.checkpoints)) as u32
}

/// Reads a manifest of format 4 or later.
pub fn decode(text: &[u8]) -> Result<Manifest> {
    let version = version_of(text)?;
    ensure!(
        [PREVIOUS_VERSION, VERSION].contains(&version),
        "its format is {version}, and this release writes {VERSION}"
    );
    let ManifestFile { backup, splits, settings, layout, .. } =
        decode_manifest_file::<Manifest>(version, text)?;
    let mut layout = layout.unwrap_or_else(|| Layout::of_old(&backup.changes));
    let is_growing = layout.bases.mark() != Some(mark_of_end(&backup));
    layout.bases.set_mark(None);
    Ok(Manifest { splits, settings, layout, is_growing, ..backup })
}

/// The version of the format that a manifest names.
pub fn version_of(manifest: &[u8]) -> Result<u64> {
    let file = serde_json::from_slice::<ManifestFile<serde::de::IgnoredAny>>(manifest);
    file.ok().map(|file| file.version).with_context(damaged_manifest)
}

/// The complaint about a manifest that has changed.
pub fn damaged_manifest() -> String {
    format!("{MANIFEST} is damaged")
}

#[cfg(test)]
mod tests {
    use tallyport_backup::format::Checkpoint;
    use tallyport_model::Timestamp;

    use super::*;

    fn as_of(at: u64) -> Manifest {
        let checkpoint = Checkpoint { at: Timestamp(at), time: 0, retention_cutoff: 0 };
        Manifest { checkpoints: Some([checkpoint; 2]), ..Manifest::default() }
    }

    #[test]
    fn a_backup_that_an_earlier_release_has_begun_or_continued_counts_as_growing() {
        let stopped = encode(&as_of(1));
        assert!(!decode(&stopped).unwrap().is_growing);
        let marked = decode_manifest_file::<Manifest>(VERSION, &stopped).unwrap().layout;
        for layout in [Some(Layout::default()), marked] {
            let (backup, splits, settings) = (as_of(2), None, None);
            let mut file =
                ManifestFile { version: VERSION, checksum: 0, backup, splits, settings, layout };
            assert!(decode(&file.encode()).unwrap().is_growing);
        }
    }
}
