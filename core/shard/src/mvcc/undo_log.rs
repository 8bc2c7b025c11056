//! How to undo a shard's recent commits.
//!
//! The engine keeps one version of a key. Older ones exist only here, in one queue for all of the
//! shard's keys, since they are forgotten in the order in which they were made. Each key's entries
//! form a chain, which a snapshot walks backwards. A key only has the number of its newest entry, so to forget
//! an entry touches no key, which by then would have left the processor's cache.

use std::collections::VecDeque;

use tallyport_model::{Blob, Timestamp};

use crate::{
    ids::KeyId,
    mvcc::header::{Growth, KeyMeta},
};

/// A snapshot that is older than something forgotten follows a chain for no more than this.
const MAX_DOUBTFUL_ENTRIES: usize = 256;

pub struct UndoRecord {
    pub at: Timestamp,
    /// The key's version before it. Commits that commute may be applied out of order, so that may be higher.
    before: Timestamp,
    key: KeyId,
    /// How far back the key's entry before it is, or 0 if it has none.
    distance: u32,
    pub undo: Undo,
}

pub enum Undo {
    String {
        was: Option<Blob>,
    },
    Field {
        place: u32,
        name: Blob,
        was: Option<Blob>,
        growth: Growth,
    },
    /// Subtracted and not restored, so that any subset of shared adds can be undone.
    Added {
        field: Option<Blob>,
        amount: i64,
    },
    KeyMeta {
        was: KeyMeta,
    },
    /// Undoes nothing. So many entries before it are those of a transaction that was told this time.
    Told {
        time: Timestamp,
        entries: usize,
    },
    /// The commit changed nothing but the version.
    Nothing,
    /// What the commit replaced was not in memory, so older snapshots start again.
    Lost,
}

/// The number of a key's newest entry. Entries are numbered in order, from 1.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub struct Chain(u64);

#[derive(Default)]
pub struct UndoLog {
    entries: VecDeque<UndoRecord>,
    /// How many have been forgotten, and the highest timestamp of those.
    forgotten: u64,
    highest_forgotten: Timestamp,
    pub bytes: usize,
}

impl UndoLog {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether any of the chain's entries is left.
    #[inline]
    pub fn has(&self, chain: Chain) -> bool {
        chain.0 > self.forgotten
    }

    /// Adds an entry to a key's chain, and raises the key's version to `at`.
    #[inline(always)]
    pub fn remember(
        &mut self,
        (key, chain, version): (KeyId, &mut Chain, &mut Timestamp),
        at: Timestamp,
        undo: Undo,
    ) {
        let number = self.forgotten + self.entries.len() as u64 + 1;
        let distance = if self.has(*chain) { (number - chain.0) as u32 } else { 0 };
        let record = UndoRecord { at, before: *version, key, distance, undo };
        self.bytes += record.bytes();
        self.entries.push_back(record);
        (*chain, *version) = (Chain(number), at.max(*version));
    }

    /// The entries of a key with this version that may be above `at`, newest first. It ends with `None`
    /// if any is lost or forgotten.
    pub fn walk(
        &self,
        (chain, version): (Chain, Timestamp),
        at: Timestamp,
    ) -> impl Iterator<Item = Option<&UndoRecord>> {
        let (mut number, mut highest) = (chain.0, version);
        let mut left = if at < self.highest_forgotten { MAX_DOUBTFUL_ENTRIES } else { usize::MAX };
        std::iter::from_fn(move || {
            (highest > at).then_some(())?;
            let place = number.checked_sub(self.forgotten + 1).filter(|_| left > 0);
            let record = place.map(|place| &self.entries[place as usize]);
            let record = record.filter(|it| !matches!(it.undo, Undo::Lost));
            (highest, left) = (record.map_or(at, |it| it.before), left.saturating_sub(1));
            number =
                record.filter(|it| it.distance > 0).map_or(0, |it| number - u64::from(it.distance));
            Some(record)
        })
    }

    /// The key of each entry.
    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.entries.iter().map(|record| record.key)
    }

    /// Drops the oldest entries of all.
    #[inline]
    pub fn forget(&mut self, count: usize) {
        for record in self.entries.range(..count) {
            self.bytes -= record.bytes();
            self.highest_forgotten = self.highest_forgotten.max(record.at);
        }
        self.entries.drain(..count);
        self.forgotten += count as u64;
        // A burst of writes must not leave its room taken for ever.
        if self.entries.len() < self.entries.capacity() / 8 {
            self.entries.shrink_to(self.entries.capacity() / 4);
        }
    }
}

impl UndoRecord {
    #[inline]
    pub fn bytes(&self) -> usize {
        let held = match &self.undo {
            Undo::String { was } | Undo::Field { was, .. } => {
                was.as_ref().map_or(0, Blob::heap_bytes)
            }
            _ => 0,
        };
        size_of::<UndoRecord>() + held
    }
}
