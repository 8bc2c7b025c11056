//! A standby: a restored cluster that stays shut, and goes on taking a continuous backup's changes.
//!
//! The changes come in *rounds*, each from one checkpoint to a later one, by two-phase commit. The
//! follower, which is `tallyport restore --follow`, *stages* a round in every shard's log, and has it
//! *applied* only once it is whole on all of them. So the shards alone can always reach one checkpoint,
//! and a promotion needs neither the follower nor the backup.
//!
//! Whoever takes over first *fences* every shard with a higher epoch, after which no earlier follower can
//! stage anything, and then [settles](settle) the round that it finds. A promotion is the highest epoch.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Patch;
use crate::{
    Blob, Threshold, Timestamp, codec,
    control::{Entry, Retention},
    step::UnixMillis,
};

/// The epoch of a promotion.
pub const PROMOTION: u64 = u64::MAX;
/// A chunk has at most so many items and bytes, or else a single item.
const CHUNK_ITEMS: Threshold = Threshold::new(1024, 24);
const CHUNK_BYTES: usize = 256 << 10;

/// One checkpoint of a backup. A later one is greater.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// It has every commit up to this timestamp, and no other.
    pub at: Timestamp,
    /// It has all that was acknowledged by this wall time.
    pub time: UnixMillis,
    /// IDs that were made before this stay expired.
    pub retention_cutoff: UnixMillis,
    /// The backup's ID.
    pub backup: u64,
    /// How many segments of changes the backup had.
    pub segments: u64,
    /// The run of the command that wrote the last of them, which tells two copies of a backup apart.
    pub writer: u32,
    /// The cluster that was backed up.
    pub cluster: u64,
    /// That cluster's [past](crate::history::Cursor::past) at this timestamp.
    pub past: u64,
}

/// The moment that a restore chose, which a second run must keep to although the backup has grown.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The backup's latest checkpoint when the restore began.
    pub mark: Mark,
    /// Whether the shard is to stand by once it is filled, instead of serving.
    pub follows: bool,
}

/// What a shard keeps of a restore, so that another run of a command can go on with it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreNotes {
    /// A restore to a moment that the operator named has none.
    pub origin: Option<Origin>,
    /// For each of the backup's shards, how many of its first entries need not be sent here again.
    pub filled: BTreeMap<u16, u64>,
    /// Set once the shard has stood by, and kept after its promotion.
    pub standby: Option<StandbyState>,
}

impl RestoreNotes {
    /// Whether a shard that is being filled has all that is its own of so many of a source's first entries.
    pub fn has(&self, source: u16, count: u64) -> bool {
        count <= self.filled.get(&source).copied().unwrap_or(0)
    }
}

/// A shard's account of the latest restore for which it was claimed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreReport {
    /// The restore's ID, if there has been one.
    pub id: Option<u64>,
    /// Whether the shard serves nobody.
    pub is_shut: bool,
    /// How far it has come.
    pub notes: RestoreNotes,
}

impl RestoreReport {
    /// Whether the run with this restore's ID and this epoch may still change the shard. One that fills
    /// it has the epoch 0.
    pub fn obeys(&self, id: u64, epoch: u64) -> bool {
        let follower = self.notes.standby.map(|state| state.epoch);
        self.id == Some(id) && self.is_shut && follower == (epoch > 0).then_some(epoch)
    }
}

/// What a restored cluster's first shard remembers of the backups that the cluster has been given.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The first checkpoint of the newest backup that has been followed.
    pub backup_began: Timestamp,
    /// The XXH3 hashes of the names of the users that came from a backup. That of `default` covers its rules too.
    pub users: BTreeSet<u64>,
    /// The last rules of `default` that no backup gave, which are empty if there was no such user.
    /// Whatever stores or sends a provenance puts them after it.
    #[serde(skip)]
    pub chosen_default: String,
}

/// A change besides data. A shard that does not [obey](RestoreReport::obeys) its sender answers with a
/// [`RestoreReport`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SettingsOrder {
    /// Raise a standby's epoch to the sender's, and [`Provenance::backup_began`] to this in the same step.
    Follow(Timestamp),
    /// Set [`Provenance::users`].
    Users(BTreeSet<u64>),
    /// Keep outcomes for so long.
    Retain(Retention),
    /// Keep history for so many seconds, or turn it off with 0.
    KeepHistory(u32),
    /// Set [`Provenance::chosen_default`].
    ChosenDefault(String),
}

/// Why a shard that has a leader serves nobody.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Restoring {
    /// A restore is filling it.
    Filling,
    /// It stands by, with all that was acknowledged by this time.
    StandbyAsOf(UnixMillis),
}

/// How far one shard of a standby has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyState {
    /// Only the follower with this epoch may stage a round.
    pub epoch: u64,
    /// How many times that follower has looked at the backup and brought all that it found.
    pub cycles: u64,
    /// The last checkpoint that has been applied whole.
    pub applied: Mark,
    /// The round after it.
    pub round: Option<Round>,
}

/// One shard's part of the changes between two checkpoints.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// The follower that stages it.
    pub epoch: u64,
    /// The checkpoint that it leads to.
    pub to: Mark,
    /// How many chunks have been staged.
    pub chunks: u32,
    /// Whether those are all.
    pub is_whole: bool,
    /// Once it is being applied: the next chunk, and the next item in that.
    pub next: Option<(u32, u32)>,
}

/// An order to a shard that stands by. Each is answered with a [`RestoreReport`], which shows whether it
/// has been carried out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyOrder {
    /// Raise these two, unless they are higher already.
    Fence {
        /// See [`StandbyState::epoch`].
        epoch: u64,
        /// See [`StandbyState::cycles`].
        cycles: u64,
    },
    /// Keep this chunk, and drop any round of an earlier follower.
    Stage(Box<Chunk>),
    /// Every shard has the whole round that leads here, so apply it.
    Apply(Mark),
    /// Every shard has been fenced for a promotion and has reached this checkpoint, so serve.
    Open(Mark),
}

/// A part of a [`Round`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The follower's epoch. It stages at most one round from each checkpoint.
    pub epoch: u64,
    /// The checkpoint that the round begins at.
    pub from: Mark,
    /// The checkpoint that it leads to.
    pub to: Mark,
    /// Its place among the shard's chunks, from 0.
    pub number: u32,
    /// Whether no more follow. Only the last may be empty.
    pub is_last: bool,
    /// What to apply, in order.
    pub items: Vec<Item>,
}

/// One step of a round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    /// Store this receipt.
    Outcome(Entry),
    /// Change this key.
    Patch(Patch),
}

impl Item {
    /// The key or the ID.
    pub fn name(&self) -> &Blob {
        match self {
            Item::Outcome(entry) => &entry.name,
            Item::Patch(patch) => &patch.key,
        }
    }

    /// Whether it keeps to the limits on what clients can store.
    pub fn is_valid(&self) -> bool {
        match self {
            Item::Outcome(entry) => entry.is_receipt() && entry.is_valid(),
            Item::Patch(patch) => patch.is_valid(),
        }
    }
}

impl StandbyState {
    /// Whether this chunk has been staged.
    pub fn has(&self, chunk: &Chunk) -> bool {
        self.round.is_some_and(|round| {
            (round.epoch, round.to) == (chunk.epoch, chunk.to)
                && (round.is_whole || !chunk.is_last && round.chunks > chunk.number)
        })
    }

    /// The checkpoints at which it can end up, with nothing more from a follower.
    fn reachable(&self) -> impl Iterator<Item = Mark> {
        let stays = self.round.is_none_or(|round| round.next.is_none()).then_some(self.applied);
        stays.into_iter().chain(self.round.filter(|round| round.is_whole).map(|round| round.to))
    }
}

/// The latest checkpoint that all shards can reach, given the state of each since it was fenced. There is
/// always one, unless a shard has lost part of its log.
pub fn settle(shards: &[StandbyState]) -> Option<Mark> {
    let all_reach = |mark: &Mark| shards.iter().all(|it| it.reachable().any(|own| own == *mark));
    shards.first()?.reachable().filter(all_reach).max()
}

/// Divides items among chunks, none of which is empty.
pub fn divide(items: impl IntoIterator<Item = Item>) -> Vec<Vec<Item>> {
    let (mut chunks, mut bytes) = (Vec::<Vec<Item>>::new(), 0);
    for item in items {
        let size = codec::encoded_size(&item);
        bytes += size;
        match chunks.last_mut() {
            Some(last) if last.len() < CHUNK_ITEMS.get() && bytes <= CHUNK_BYTES => last.push(item),
            _ => {
                chunks.push(vec![item]);
                bytes = size;
            }
        }
    }
    chunks
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(at: u64) -> Mark {
        Mark { at: Timestamp(at), ..Mark::default() }
    }

    fn at(applied: u64) -> StandbyState {
        StandbyState { applied: mark(applied), ..StandbyState::default() }
    }

    fn staged(applied: u64, to: u64, is_whole: bool, next: Option<(u32, u32)>) -> StandbyState {
        let round = Some(Round { epoch: 1, to: mark(to), chunks: 2, is_whole, next });
        StandbyState { round, ..at(applied) }
    }

    #[test]
    fn a_round_counts_only_if_it_is_whole_on_every_shard() {
        let (whole, begun) = (staged(1, 2, true, None), staged(1, 2, true, Some((1, 0))));
        assert_eq!(settle(&[whole, whole]), Some(mark(2)));
        assert_eq!(settle(&[staged(2, 3, true, None), begun, whole, at(2)]), Some(mark(2)));
        assert_eq!(settle(&[whole, staged(1, 2, false, None)]), Some(mark(1)));
        assert_eq!(settle(&[whole, at(1)]), Some(mark(1)));
        assert_eq!(settle(&[whole, staged(1, 3, true, None)]), Some(mark(1)));
    }

    #[test]
    fn shards_have_no_moment_in_common_if_one_has_lost_a_round_that_another_has_begun() {
        assert_eq!(settle(&[staged(1, 2, true, Some((0, 5))), at(1)]), None);
        assert_eq!(settle(&[at(1), at(2)]), None);
    }
}
