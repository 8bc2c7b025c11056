//! Telling one past from another, after every node has been put back to older disks.
//!
//! Such a cluster keeps its ID, and may use the same terms and timestamps again. So before a leader
//! shows a consumer or a backup anything, it logs a **seal** in an [`Epoch`] of its own, whose ID is
//! random. Disks that have the seal have all that came before it. On disks that lack it, some later
//! leader seals those timestamps, under another ID.

use serde::{Deserialize, Serialize};

use super::{Cursor, Position};
use crate::{ClusterId, Timestamp};

/// What one leader has sealed. It covers the timestamps after those of the shard's previous epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// No other leader has it, in this past or in any other.
    pub id: u64,
    /// The leader's clock at its last seal. No later prepare or decision commits at or below this.
    pub through: Timestamp,
    /// How many seals it has logged.
    pub seals: u64,
}

/// For some range of timestamps, the sum of the IDs of the epochs that cover each, on all shards.
/// A cursor has room for that, however many shards there are. It never changes within one past.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprints(Vec<(Timestamp, u64)>);

impl Fingerprints {
    /// Takes each shard's epochs in order, from the one that covers the start of the range.
    pub fn new<'a>(shards: impl Iterator<Item = &'a [Epoch]>) -> Fingerprints {
        // The sum starts at 1, since 0 stands for no fingerprint.
        let (mut sum, mut changes, mut end) = (1u64, Vec::new(), Timestamp(u64::MAX));
        for epochs in shards {
            let Some((first, last)) = epochs.first().zip(epochs.last()) else {
                return Fingerprints::default();
            };
            (sum, end) = (sum.wrapping_add(first.id), end.min(last.through));
            changes.extend(
                epochs.windows(2).map(|it| (it[0].through, it[1].id.wrapping_sub(it[0].id))),
            );
        }
        changes.retain(|(through, _)| *through < end);
        changes.sort_unstable();
        let mut steps = Vec::new();
        for (through, change) in changes.into_iter().chain([(end, 0)]) {
            steps.push((through, sum));
            sum = sum.wrapping_add(change);
        }
        Fingerprints(steps)
    }

    /// Knows none up to this timestamp, and may be [extended](Fingerprints::extend) from there.
    pub fn unknown_through(at: Timestamp) -> Fingerprints {
        Fingerprints(vec![(at, 0)])
    }

    /// Goes on up to `through`, with those of a range that begins no later than this one ends.
    pub fn extend(&mut self, later: &Fingerprints, through: Timestamp) {
        let steps = later.0.iter().copied().take_while(|(end, _)| *end < through);
        for (end, sum) in steps.chain([(through, later.at(through))]) {
            match self.0.last_mut() {
                Some((known, _)) if *known >= end => {}
                Some((known, same)) if *same == sum => *known = end,
                _ => self.0.push((end, sum)),
            }
        }
    }

    /// The fingerprint of all that committed up to this timestamp, or 0 if a shard has not sealed it.
    pub fn at(&self, at: Timestamp) -> u64 {
        let step = self.0.partition_point(|(through, _)| *through < at);
        self.0.get(step).map_or(0, |(_, sum)| *sum)
    }

    /// The cursor just after a position in this range.
    pub fn cursor_after(&self, cluster: ClusterId, position: Position) -> Cursor {
        Cursor { past: self.at(position.at), ..Cursor::new(cluster, position) }
    }
}

/// The seals on which a backup's copy of one shard depends.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seals(Vec<Epoch>);

impl Seals {
    /// Adds the seal that came with something that was copied.
    pub fn add(&mut self, seal: Epoch) {
        match self.0.iter_mut().find(|it| it.id == seal.id) {
            Some(known) if known.seals < seal.seals => *known = seal,
            Some(_) => {}
            None => self.0.push(seal),
        }
    }

    /// The timestamp from which on [`Seals::confirm`] needs the shard's epochs.
    pub fn earliest(&self) -> Timestamp {
        self.0.iter().map(|it| it.through).min().unwrap_or_default()
    }

    /// Returns whether the shard has all of these seals. If so, its latest stands for them from now on.
    #[must_use]
    pub fn confirm(&mut self, epochs: &[Epoch]) -> bool {
        // mutant: backup_counts_seals
        let has = |seal: &Epoch| epochs.iter().any(|it| it.id == seal.id && it.seals >= seal.seals);
        let has_all = self.0.iter().all(has);
        if has_all {
            self.0 = epochs.last().copied().into_iter().collect();
        }
        has_all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_is_confirmed_by_no_earlier_one_of_its_epoch_even_at_the_same_timestamp() {
        let epoch = |seals| Epoch { id: 7, through: Timestamp(10), seals };
        let mut seen = Seals::default();
        [2, 1].into_iter().for_each(|seals| seen.add(epoch(seals)));
        assert!(!seen.confirm(&[epoch(1), Epoch { id: 8, ..epoch(9) }]));
        assert!(seen.confirm(&[epoch(2)]));
    }

    #[test]
    fn a_fingerprint_sums_the_epoch_of_each_shard_as_far_as_all_have_sealed() {
        let epoch = |(id, through)| Epoch { id, through: Timestamp(through), seals: 1 };
        let shards = [[(1, 2), (2, 2), (3, 9)].map(epoch), [(10, 2), (20, 4), (30, 5)].map(epoch)];
        let fingerprints = Fingerprints::new(shards.iter().map(|it| &it[..]));
        assert_eq!(
            [1, 2, 3, 4, 5, 6].map(|at| fingerprints.at(Timestamp(at))),
            [12, 12, 24, 24, 34, 0]
        );
    }
}
