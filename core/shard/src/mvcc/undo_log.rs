//! How to undo a shard's recent commits.
//!
//! The engine keeps one version of a key. Older ones exist only here, in one queue for all of the
//! shard's keys, since they are forgotten in the order in which they were made. Each key's entries
//! form a chain, which a snapshot walks backwards.

use std::collections::VecDeque;

use tallyport_model::{Blob, Timestamp};

use crate::mvcc::header::{Growth, KeyMeta};

pub struct UndoRecord {
    pub at: Timestamp,
    /// The highest `at` up to here. Commits that commute may be applied out of order.
    pub highest: Timestamp,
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
}

/// One key's entries.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub struct Chain {
    /// Entries are numbered in order, modulo 2^32.
    newest: u32,
    length: u32,
}

impl Chain {
    pub fn is_empty(self) -> bool {
        self.length == 0
    }
}

#[derive(Default)]
pub struct UndoLog {
    /// Each with the number of its key's entry before it.
    entries: VecDeque<(UndoRecord, u32)>,
    oldest: u32,
    pub bytes: usize,
}

impl UndoLog {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn remember(&mut self, chain: &mut Chain, past: UndoRecord) {
        let number = self.oldest.wrapping_add(self.entries.len() as u32);
        self.bytes += past.bytes();
        self.entries.push_back((past, chain.newest));
        *chain = Chain { newest: number, length: chain.length + 1 };
    }

    /// Newest first.
    pub fn walk(&self, chain: Chain) -> impl Iterator<Item = &UndoRecord> {
        (0..chain.length).scan(chain.newest, |number, _| {
            let (past, before) = &self.entries[number.wrapping_sub(self.oldest) as usize];
            *number = *before;
            Some(past)
        })
    }

    /// Drops the oldest entry of all, which must be on this chain, and says when it was made.
    pub fn forget(&mut self, chain: &mut Chain) -> Timestamp {
        let (past, _) = self.entries.pop_front().expect("a chain's entries are all here");
        self.oldest = self.oldest.wrapping_add(1);
        self.bytes -= past.bytes();
        chain.length -= 1;
        // A burst of writes must not leave its room taken for ever.
        if self.entries.len() < self.entries.capacity() / 8 {
            self.entries.shrink_to(self.entries.capacity() / 4);
        }
        past.at
    }
}

impl UndoRecord {
    pub fn bytes(&self) -> usize {
        let held = match &self.undo {
            Undo::String { was } | Undo::Field { was, .. } => {
                was.as_ref().map_or(0, Blob::heap_bytes)
            }
            Undo::Added { .. } | Undo::KeyMeta { .. } | Undo::Told { .. } => 0,
        };
        size_of::<UndoRecord>() + held
    }
}
