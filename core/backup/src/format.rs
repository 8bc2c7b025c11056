//! The files of a backup.
//!
//! ```text
//! manifest.json                    which files belong to the backup, and what they cover
//! shard-00007-000000002-WRITER     the third file of shard 7's pages
//! changes-000000041-WRITER         the 42nd segment, which lists pieces of changes
//! pack-RANDOM                      such pieces, of one shard or a few
//! base-000000003-WRITER            the fourth base, which lists each shard's layers
//! layer-RANDOM-000005              the sixth file of a layer
//! settings-RANDOM                  the users and settings, once for each state that they have had
//! PARTIAL                          only if shards were left out: says so to whoever lists the files
//! ```
//!
//! Only the manifest is ever replaced, by compare-and-swap and after the files that it names. So a
//! backup can be stopped, or read, at any moment. Each run of the command has its own `WRITER` number,
//! as has each further try of a job, and none overwrites the files of another.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, de::Error};
use tallyport_model::{
    GroupId, SlotMap, Timestamp,
    backup::ShardCopy,
    control::Entry,
    history::{Fingerprints, Seals},
    step::UnixMillis,
};

/// The name of the series of segments.
pub const CHANGES: &str = "changes";
/// The name of the series of bases.
pub const BASES: &str = "base";

/// A file of one shard's pages, each with its timestamp.
pub type Pages = Vec<(Timestamp, Vec<Entry>)>;

/// What a backup holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// It seeds every checksum, and names the leases.
    pub id: u64,
    /// The ID of the cluster that is backed up.
    pub cluster: Option<String>,
    /// `None` stands for a shard that was down, and is left out.
    pub shards: Vec<Option<ShardFiles>>,
    /// The segments. Their size includes that of their pieces.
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
    /// So is this.
    #[serde(skip)]
    pub layout: Layout,
    /// Whether the run that made the latest checkpoint may have meant to make another. That it did not is
    /// stored as a [mark](Series::set_mark) on the bases.
    #[serde(skip)]
    pub is_growing: bool,
}

/// What a manifest has had since format 5.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layout {
    /// So many of the first segments are [of an older format](crate::changes::Segment).
    pub old_segments: u64,
    /// The bases. Their size includes that of their layers.
    pub bases: Series,
    /// How many segments the latest base covers, and about how many bytes those have.
    pub based: (u64, u64),
}

#[cfg(test)]
tallyport_golden::stored_types!(Manifest, Layout, Pages);

/// One shard's pages.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ShardFiles {
    /// How far their copy has come.
    pub copy: ShardCopy,
    /// Their files.
    pub pages: Series,
}

/// A moment up to which the changes of every shard have been copied.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// It has every commit up to this timestamp.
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
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Series {
    /// Each writer in turn, and how many of the files it wrote.
    writers: Vec<(u32, u64)>,
    /// In all of the files.
    pub bytes: u64,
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

    /// Ends it with this writer of no files, or with none such. Every release reads it as the same files either way.
    pub fn set_mark(&mut self, mark: Option<u32>) {
        self.writers.retain(|&(_, count)| count > 0);
        self.writers.extend(mark.map(|writer| (writer, 0)));
    }

    /// That mark, if it has one.
    pub fn mark(&self) -> Option<u32> {
        self.writers.last().filter(|(_, count)| *count == 0).map(|&(writer, _)| writer)
    }

    /// The name of one of the files.
    pub fn name(&self, series: &str, number: u64) -> String {
        file_name(series, number, self.last_writer(number + 1).expect("there are so many"))
    }

    /// The names of all of the files.
    pub fn names(&self, series: &str) -> Vec<String> {
        self.names_from(series, 0)
    }

    /// The names of the files from this number on.
    pub fn names_from(&self, series: &str, first: u64) -> Vec<String> {
        self.each_name(series.into(), first).collect()
    }

    /// The same, one at a time. A forged series may have any number of them.
    pub fn each_name(&self, series: String, first: u64) -> impl Iterator<Item = String> {
        let of_writer = move |(writer, numbers): (u32, Range<u64>)| {
            (numbers.start.max(first)..numbers.end).map(move |it| (it, writer))
        };
        self.runs().flat_map(of_writer).map(move |(it, writer)| file_name(&series, it, writer))
    }

    /// How many files it has.
    pub fn count(&self) -> u64 {
        self.runs().last().map_or(0, |(_, numbers)| numbers.end)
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
        self.writers.iter().scan(0, |next: &mut u64, &(writer, count)| {
            let first = std::mem::replace(next, next.saturating_add(count));
            Some((writer, first..*next))
        })
    }
}

/// Reads how many files of a series there are, unless that is so many that it must be forged.
pub(crate) fn count_of_files<'a, D: Deserializer<'a>>(from: D) -> Result<u64, D::Error> {
    let count = u64::deserialize(from)?;
    if count < 1 << 60 { Ok(count) } else { Err(D::Error::custom("there are too many files")) }
}

fn file_name(series: &str, number: u64, writer: u32) -> String {
    format!("{series}-{number:09}-{writer:08x}")
}

impl Manifest {
    /// That of a new backup of a cluster that is divided so, without the shards that are `down`.
    pub fn new(id: u64, cluster: Option<String>, slots: SlotMap, down: &[usize]) -> Manifest {
        let files = |shard: GroupId| (!down.contains(&shard.0.into())).then(ShardFiles::default);
        let shards = slots.shards().map(files).collect();
        let mut manifest = Manifest { id, cluster, shards, ..Manifest::default() };
        manifest.set_slots(slots);
        manifest
    }

    /// Whether the shards have granted their leases. Until then it only reserves the backup's ID.
    pub fn has_begun(&self) -> bool {
        self.shards.iter().flatten().any(|it| it.copy != ShardCopy::default())
    }

    /// Which shard owned which slots, when the backup last asked.
    pub fn slots(&self) -> SlotMap {
        let even = || SlotMap::after(self.shards.len() as u16, Vec::new());
        self.splits.clone().or_else(even).unwrap_or_default()
    }

    /// Follows the shards of this division.
    pub fn set_slots(&mut self, slots: SlotMap) {
        self.seals.resize(slots.shard_count().into(), Seals::default());
        self.splits = Some(slots).filter(|it| it.formed_with() < it.shard_count());
    }

    /// Whether any shard has split since the backup began.
    pub fn spans_split(&self) -> bool {
        self.splits.as_ref().is_some_and(|it| usize::from(it.shard_count()) > self.shards.len())
    }

    /// The shard whose pages this one's changes apply to.
    pub fn copied_as(&self, shard: usize) -> usize {
        let ancestor = |it: &SlotMap| it.ancestor(GroupId(shard as u16), self.shards.len() as u16);
        self.splits.as_ref().map_or(shard, |slots| ancestor(slots).0.into())
    }

    /// The size of the backup.
    pub fn bytes(&self) -> u64 {
        let pages: u64 = self.shards.iter().flatten().map(|it| it.pages.bytes).sum();
        pages + self.changes.bytes + self.layout.bases.bytes
    }

    /// The shards that are left out.
    pub fn missing_shards(&self) -> Vec<u16> {
        (0..).zip(&self.shards).filter(|(_, it)| it.is_none()).map(|(shard, _)| shard).collect()
    }

    /// What must be said wherever a partial backup is written or used.
    pub fn warning(&self) -> Option<String> {
        let total = self.shards.len() as u16;
        let slots = self.slots().as_of(total);
        let missing: Vec<_> =
            self.missing_shards().into_iter().map(|it| slots.describe(GroupId(it))).collect();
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

impl Layout {
    /// That of a backup of format 4 or less, which has these segments.
    pub fn of_old(changes: &Series) -> Layout {
        Layout { old_segments: changes.count(), ..Layout::default() }
    }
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
