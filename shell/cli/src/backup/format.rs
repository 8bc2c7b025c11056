//! The files of a backup.
//!
//! ```text
//! manifest.json                    which files belong to the backup, and what they cover
//! shard-00007-000000002-WRITER     the third file of shard 7's pages
//! changes-000000041-WRITER         the 42nd segment of the changes of all shards
//! settings-RANDOM                  the users and settings, once for each state that they have had
//! PARTIAL                          only if shards were left out: says so to whoever lists the files
//! ```
//!
//! Only the manifest is ever replaced, by compare-and-swap and after the files that it names. So a
//! backup can be stopped, or read, at any moment. Each run of the command has its own `WRITER` number,
//! and never overwrites the files of another. A file begins with a checksum that is seeded with its
//! name and the backup's ID, so one that is changed, renamed or from another backup is noticed.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyport_model::{
    GroupId, SlotMap, Timestamp,
    backup::ShardCopy,
    codec,
    control::Entry,
    history::{Fingerprints, Seals, Transaction},
    step::UnixMillis,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::store::Store;
use crate::shards;

const VERSION: u64 = 4;
pub const MANIFEST: &str = "manifest.json";
pub const PARTIAL: &str = "PARTIAL";
/// The name of the series of segments.
pub const CHANGES: &str = "changes";
/// A file is written once it has about this many bytes.
pub const FILE_BYTES: usize = 4 << 20;

/// A file of one shard's pages, each with its timestamp.
pub type Pages = Vec<(Timestamp, Vec<Entry>)>;

/// A file of changes. Each shard's are in commit order, within a segment and from one to the next.
#[derive(Default, Serialize, Deserialize)]
pub struct Segment {
    /// That of the checkpoint for which the changes were copied.
    pub retention_cutoff: UnixMillis,
    pub changes: Vec<(usize, Vec<Transaction>)>,
}

/// What a backup holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub id: u64,
    pub cluster: Option<String>,
    /// `None` stands for a shard that was down, and is left out.
    pub shards: Vec<Option<ShardFiles>>,
    pub changes: Series,
    /// The first and the latest checkpoint. The backup is unfinished until it has them.
    pub checkpoints: Option<[Checkpoint; 2]>,
    /// For each shard, what it must still have for the backup to go on. Older formats have none.
    pub seals: Vec<Seals>,
    /// What a cursor of the feed needs besides its position, up to the latest checkpoint.
    pub pasts: Fingerprints,
    /// The division of the slots, once any shard has split. The shards that were made after the backup
    /// began have changes and seals, and their pages are an ancestor's. It is stored after the rest.
    #[serde(skip)]
    pub splits: Option<SlotMap>,
    /// The file that has the users and settings as of the latest checkpoint. It too is stored after the rest.
    #[serde(skip)]
    pub settings: Option<String>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Manifest, Segment, Pages);

#[derive(Clone, Serialize, Deserialize)]
pub struct ShardFiles {
    pub copy: ShardCopy,
    pub pages: Series,
}

/// A moment up to which the changes of every shard have been copied.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub at: Timestamp,
    /// Whatever was acknowledged by this wall time is at or below `at`.
    pub time: UnixMillis,
    /// The outcomes of IDs made before this may be missing, so those must stay expired.
    pub retention_cutoff: UnixMillis,
}

impl Checkpoint {
    /// Joins what two leaders have said, each with the latest that the wall time can have been. A
    /// leader that has slept names too early a time, which holds only for its own commits.
    pub fn combine(
        (a, a_latest): (Checkpoint, UnixMillis),
        (b, b_latest): (Checkpoint, UnixMillis),
    ) -> (Checkpoint, UnixMillis) {
        let (at, time) = (a.at.max(b.at), a.time.min(b.time));
        let retention_cutoff = a.retention_cutoff.max(b.retention_cutoff);
        (Checkpoint { at, time, retention_cutoff }, a_latest.max(b_latest))
    }

    /// The first and the latest checkpoint, once this one follows the `earlier` ones. A clock that
    /// goes back does not shorten the period that the backup covers.
    ///
    /// The true time may be as late as `latest_wall`. The period cannot begin before that, since the
    /// backup has no earlier state. If a fast clock has put that in the future, a later checkpoint
    /// brings it back.
    pub fn extend(
        self,
        earlier: Option<[Checkpoint; 2]>,
        latest_wall: UnixMillis,
    ) -> [Checkpoint; 2] {
        let [first, latest] = earlier.unwrap_or([Checkpoint { time: latest_wall, ..self }, self]);
        let time = self.time.max(latest.time);
        let begins = first.time.min(latest_wall.max(time));
        [Checkpoint { time: begins, ..first }, Checkpoint { time, ..self }]
    }
}

/// Files that are numbered from 0.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Series {
    /// Each writer in turn, and how many of the files it wrote.
    writers: Vec<(u32, u64)>,
    pub bytes: u64,
}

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
}

fn encode_manifest(
    version: u64,
    backup: &impl Serialize,
    splits: &Option<SlotMap>,
    settings: &Option<String>,
) -> Vec<u8> {
    let mut encoded = codec::encode(backup);
    splits.iter().for_each(|slots| codec::encode_into(slots, &mut encoded));
    settings.iter().for_each(|name| codec::encode_into(name, &mut encoded));
    let (splits, settings) = (splits.clone(), settings.clone());
    let contents = ManifestFile { version, checksum: xxh3_64(&encoded), backup, splits, settings };
    serde_json::to_vec(&contents).expect("it has only numbers, text and lists")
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
    file.filter(|it| encode_manifest(version, &it.backup, &it.splits, &it.settings) == text)
        .with_context(damaged_manifest)
}

/// The name of the series of a shard's pages.
pub fn shard_series(shard: usize) -> String {
    format!("shard-{shard:05}")
}

impl Series {
    /// Adds a file, and returns its name.
    pub fn push(&mut self, series: &str, writer: u32) -> String {
        let number = self.count();
        match self.writers.last_mut() {
            Some((last, count)) if *last == writer => *count += 1,
            _ => self.writers.push((writer, 1)),
        }
        file_name(series, number, writer)
    }

    pub fn names(&self, series: &str) -> Vec<String> {
        self.names_from(series, 0)
    }

    /// The names of the files from this number on.
    pub fn names_from(&self, series: &str, first: u64) -> Vec<String> {
        let of_writer = |(writer, numbers): (u32, Range<u64>)| {
            (numbers.start.max(first)..numbers.end).map(move |it| file_name(series, it, writer))
        };
        self.runs().flat_map(of_writer).collect()
    }

    pub fn count(&self) -> u64 {
        self.writers.iter().map(|(_, count)| count).sum()
    }

    /// Who wrote the last of so many files, if there are so many. It is 0 for none.
    pub fn last_writer(&self, count: u64) -> Option<u32> {
        let Some(last) = count.checked_sub(1) else { return Some(0) };
        self.runs().find(|(_, numbers)| numbers.contains(&last)).map(|(writer, _)| writer)
    }

    /// Forgets all but so many files. Their size is then only an upper bound.
    pub fn truncate(&mut self, count: u64) {
        let kept = self.runs().filter(|(_, numbers)| numbers.start < count);
        self.writers = kept.map(|(writer, it)| (writer, it.end.min(count) - it.start)).collect();
    }

    /// Each writer in turn, with the numbers of its files.
    fn runs(&self) -> impl Iterator<Item = (u32, Range<u64>)> {
        self.writers.iter().scan(0, |next, &(writer, count)| {
            *next += count;
            Some((writer, *next - count..*next))
        })
    }
}

fn file_name(series: &str, number: u64, writer: u32) -> String {
    format!("{series}-{number:09}-{writer:08x}")
}

impl Manifest {
    /// Whether the shards have granted their leases. Until then it only reserves the backup's ID.
    pub fn has_begun(&self) -> bool {
        self.shards.iter().flatten().any(|it| it.copy != ShardCopy::default())
    }

    pub fn encode(&self) -> Vec<u8> {
        encode_manifest(VERSION, self, &self.splits, &self.settings)
    }

    pub fn decode(text: &[u8]) -> Result<Manifest> {
        let version = version_of(text)?;
        ensure!(version == VERSION, "its format is {version}, and this release writes {VERSION}");
        let ManifestFile { backup, splits, settings, .. } = decode_manifest_file(VERSION, text)?;
        Ok(Manifest { splits, settings, ..backup })
    }

    /// Which shard owned which slots, when the backup last asked.
    pub fn slots(&self) -> SlotMap {
        let even = || SlotMap::after(self.shards.len() as u16, Vec::new());
        self.splits.clone().or_else(even).unwrap_or_default()
    }

    pub fn set_slots(&mut self, slots: SlotMap) {
        self.seals.resize(slots.shard_count().into(), Seals::default());
        self.splits = Some(slots).filter(|it| it.formed_with() < it.shard_count());
    }

    /// The shard whose pages this one's changes apply to.
    pub fn copied_as(&self, shard: usize) -> usize {
        let ancestor = |it: &SlotMap| it.ancestor(GroupId(shard as u16), self.shards.len() as u16);
        self.splits.as_ref().map_or(shard, |slots| ancestor(slots).0.into())
    }

    pub fn bytes(&self) -> u64 {
        self.changes.bytes + self.shards.iter().flatten().map(|it| it.pages.bytes).sum::<u64>()
    }

    pub fn missing_shards(&self) -> Vec<u16> {
        (0..).zip(&self.shards).filter(|(_, it)| it.is_none()).map(|(shard, _)| shard).collect()
    }

    /// What must be said wherever a partial backup is written or used.
    pub fn warning(&self) -> Option<String> {
        let total = self.shards.len() as u16;
        let slots = self.slots().as_of(total);
        let missing = self.missing_shards().into_iter().map(|shard| shards::name(shard, &slots));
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
}

/// The version of the format that a manifest names.
pub fn version_of(manifest: &[u8]) -> Result<u64> {
    let file = serde_json::from_slice::<ManifestFile<serde::de::IgnoredAny>>(manifest);
    file.ok().map(|file| file.version).with_context(damaged_manifest)
}

pub fn damaged_manifest() -> String {
    format!("{MANIFEST} is damaged")
}

/// The contents of one file of the backup with this ID.
pub fn encode_file(id: u64, name: &str, value: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(value);
    [&checksum(id, name, &body)[..], &body].concat()
}

/// A file that the manifest names is not there.
#[derive(Debug, thiserror::Error)]
#[error("{0} is missing")]
pub struct Missing(String);

/// Reads one file of the backup with this ID, and returns it with its size.
pub fn read_file<T: DeserializeOwned>(store: &Store, id: u64, name: &str) -> Result<(T, usize)> {
    let contents = store.read(name)?.ok_or_else(|| Missing(format!("{store}/{name}")))?;
    let parts = contents.split_first_chunk();
    let body = parts.filter(|(stored, body)| **stored == checksum(id, name, body));
    let value = body.and_then(|(_, body)| codec::decode(body).ok());
    Ok((value.with_context(|| format!("{store}/{name} is damaged or cut short"))?, contents.len()))
}

fn checksum(id: u64, name: &str, body: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(body, xxh3_64_with_seed(name.as_bytes(), id)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_goes_back_leaves_the_period_that_a_backup_covers() {
        let mut period = None;
        for (at, time) in [(1, 100), (2, 200), (3, 5)] {
            let checkpoint = Checkpoint { at: Timestamp(at), time, retention_cutoff: 0 };
            period = Some(checkpoint.extend(period, time));
        }
        assert_eq!(period.unwrap().map(|it| (it.at.0, it.time)), [(1, 100), (3, 200)]);
    }

    #[test]
    fn a_slow_clock_at_the_first_checkpoint_does_not_widen_the_period() {
        let checkpoint = |time| Checkpoint { at: Timestamp(1), time, retention_cutoff: 0 };
        let period = checkpoint(5).extend(None, 100_000);
        let period = checkpoint(200_000).extend(Some(period), 200_000);
        assert_eq!(period.map(|it| it.time), [100_000, 200_000]);
    }

    #[test]
    fn one_leader_that_has_slept_does_not_widen_the_period() {
        let said = |time| (Checkpoint { at: Timestamp(1), time, retention_cutoff: 0 }, time);
        let (checkpoint, latest_wall) = Checkpoint::combine(said(5), said(100_000));
        assert_eq!(checkpoint.extend(None, latest_wall).map(|it| it.time), [100_000, 5]);
    }

    #[test]
    fn a_fast_clock_at_the_first_checkpoint_does_not_keep_the_period_empty() {
        let checkpoint = |time| Checkpoint { at: Timestamp(1), time, retention_cutoff: 0 };
        let mut period = checkpoint(100_000).extend(None, UnixMillis::MAX);
        for time in [200_000, 300_000] {
            period = checkpoint(time).extend(Some(period), time + 50);
        }
        assert_eq!(period.map(|it| it.time), [200_050, 300_000]);
    }
}
