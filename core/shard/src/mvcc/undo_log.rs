//! How to undo a shard's recent commits.
//!
//! The engine keeps one version of a key. Older ones exist only here, in one queue for all of the
//! shard's keys, since they are forgotten in the order in which they were made. Each key's entries
//! form a chain, which a snapshot walks backwards. A key only has the number of its newest entry, so to forget
//! an entry touches no key, which by then would have left the processor's cache.

use std::{borrow::Cow, collections::VecDeque};

use tallyport_model::{Blob, Timestamp};

use crate::{
    ids::KeyId,
    limits::undo_log::MAX_DOUBTFUL_ENTRIES,
    mvcc::header::{Growth, KeyMeta},
};

/// What a walk finds.
pub struct UndoRecord<'a> {
    pub at: Timestamp,
    /// The key's version before it.
    pub before: Timestamp,
    pub undo: Cow<'a, Undo>,
}

#[derive(Clone, Copy)]
struct Entry {
    at: Timestamp,
    /// The key's version before it. Commits that commute may be applied out of order, so that may be higher.
    before: Timestamp,
    key: KeyId,
    /// How far back the key's entry before it is, or 0 if it has none.
    distance: u32,
    undo: Kept,
}

/// The commonest kind of [`Undo`] takes a word, and needs no dropping.
#[derive(Clone, Copy)]
enum Kept {
    AddedToString(i64),
    /// Its number among the others.
    Other(u64),
}

#[derive(Clone)]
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
    /// Undoes nothing. The commit set the string to this, but a later one had already been applied.
    Superseded {
        value: Blob,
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
    entries: VecDeque<Entry>,
    others: VecDeque<Undo>,
    others_forgotten: u64,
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
        let undo = match undo {
            Undo::Added { field: None, amount } => Kept::AddedToString(amount),
            other => self.keep_other(other),
        };
        self.bytes += size_of::<Entry>();
        self.entries.push_back(Entry { at, before: *version, key, distance, undo });
        (*chain, *version) = (Chain(number), at.max(*version));
    }

    #[inline(never)]
    fn keep_other(&mut self, undo: Undo) -> Kept {
        self.bytes += undo.bytes();
        self.others.push_back(undo);
        Kept::Other(self.others_forgotten + self.others.len() as u64 - 1)
    }

    fn undo_of(&self, entry: &Entry) -> Cow<'_, Undo> {
        match entry.undo {
            Kept::AddedToString(amount) => Cow::Owned(Undo::Added { field: None, amount }),
            Kept::Other(number) => {
                Cow::Borrowed(&self.others[(number - self.others_forgotten) as usize])
            }
        }
    }

    /// The entries of a key with this version that may be above `at`, newest first. It ends with `None`
    /// if any is lost or forgotten.
    pub fn walk(
        &self,
        (chain, version): (Chain, Timestamp),
        at: Timestamp,
    ) -> impl Iterator<Item = Option<UndoRecord<'_>>> {
        let (mut number, mut highest) = (chain.0, version);
        let mut left = if at < self.highest_forgotten { MAX_DOUBTFUL_ENTRIES } else { usize::MAX };
        std::iter::from_fn(move || {
            (highest > at).then_some(())?;
            let place = number.checked_sub(self.forgotten + 1).filter(|_| left > 0);
            let record = place.map(|place| &self.entries[place as usize]);
            let record = record.filter(|it| !matches!(*self.undo_of(it), Undo::Lost));
            (highest, left) = (record.map_or(at, |it| it.before), left.saturating_sub(1));
            number =
                record.filter(|it| it.distance > 0).map_or(0, |it| number - u64::from(it.distance));
            Some(record.map(|it| UndoRecord {
                at: it.at,
                before: it.before,
                undo: self.undo_of(it),
            }))
        })
    }

    /// The key of each entry.
    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.entries.iter().map(|record| record.key)
    }

    /// Drops the oldest entries of all.
    #[inline]
    pub fn forget(&mut self, count: usize) {
        for _ in 0..count {
            let entry = self.entries.pop_front().expect("so many have been remembered");
            self.highest_forgotten = self.highest_forgotten.max(entry.at);
            if let Kept::Other(_) = entry.undo {
                self.bytes -= self.others.pop_front().expect("it was kept in order").bytes();
                self.others_forgotten += 1;
            }
        }
        self.bytes -= count * size_of::<Entry>();
        self.forgotten += count as u64;
        // A burst of writes must not leave its room taken for ever.
        if self.entries.len() < self.entries.capacity() / 8 {
            self.entries.shrink_to(self.entries.capacity() / 4);
            self.others.shrink_to(2 * self.others.len());
        }
    }
}

impl Undo {
    #[inline]
    pub fn bytes(&self) -> usize {
        let held = match self {
            Undo::String { was } | Undo::Field { was, .. } => {
                was.as_ref().map_or(0, Blob::heap_bytes)
            }
            Undo::Superseded { value } => value.heap_bytes(),
            _ => 0,
        };
        size_of::<Undo>() + held
    }
}
