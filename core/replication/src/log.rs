//! The log as raft-rs sees it. Every entry's term is known at once; its body is in a bounded tail,
//! or is read back from the disk a page at a time.

use std::collections::VecDeque;

use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use tallyport_model::{
    consistency::Consistency,
    disk::{Entry, EntryKind, Position},
    verify,
};

/// Where a new group's log starts. It is past a blank replica's, so those always take a snapshot.
pub(crate) const ORIGIN: Position = Position { term: 1, index: 1 };

#[derive(Default)]
pub(crate) struct Log {
    /// The position before the first entry, and then where each later term begins.
    terms: Vec<Position>,
    pub last_index: u64,
    /// The newest entries, ending at `last_index`.
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    /// Older entries, held only while their arrival is being handled.
    pub page: Vec<Entry>,
    /// Read once, when raft-rs starts.
    pub initial: RaftState,
}

/// The memory that an entry takes.
pub(crate) fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.body.len()
}

impl Log {
    /// A log whose entries, if any, are all on disk.
    pub fn new(mut terms: Vec<Position>, last_index: Option<u64>) -> Log {
        if terms.is_empty() {
            terms.push(Position::default());
        }
        let last_index = last_index.unwrap_or(0).max(terms[0].index);
        terms.retain(|run| run.index <= last_index);
        Log { terms, last_index, ..Log::default() }
    }

    pub fn starting_after(start: Position) -> Log {
        Log::new(vec![start], None)
    }

    pub fn terms(&self) -> &[Position] {
        &self.terms
    }

    /// The position just before the first entry.
    pub fn start(&self) -> Position {
        self.terms[0]
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        let run = self.terms.iter().rfind(|run| run.index <= index)?;
        (index <= self.last_index).then_some(Position { term: run.term, index })
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// The first index whose body is in memory.
    pub fn tail_start(&self) -> u64 {
        self.last_index + 1 - self.tail.len() as u64
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        match index.checked_sub(self.tail_start()) {
            Some(offset) => self.tail.get(offset as usize),
            None => self.page.get(index.checked_sub(self.page.first()?.position.index)? as usize),
        }
    }

    /// Replaces every entry from this one's index on. Returns whether [`Log::terms`] changed.
    pub fn append(&mut self, entry: Entry) -> bool {
        let position = entry.position;
        assert!((self.start().index + 1..=self.last_index + 1).contains(&position.index));
        let overwrites = position.index <= self.last_index;
        if overwrites {
            self.terms.retain(|run| run.index < position.index);
            while let Some(old) = self.tail.pop_back_if(|old| old.position.index >= position.index)
            {
                self.tail_bytes -= weight(&old);
            }
        }
        let opens_term = self.terms.last().is_some_and(|run| run.term != position.term);
        if opens_term {
            self.terms.push(position);
        }
        self.last_index = position.index;
        self.tail_bytes += weight(&entry);
        self.tail.push_back(entry);
        overwrites || opens_term
    }

    /// Lets go of the bodies through `unneeded`, and of more through `written` to fit `max_bytes`.
    pub fn shorten_tail(&mut self, unneeded: u64, written: u64, max_bytes: usize) {
        loop {
            let through = if self.tail_bytes > max_bytes { written } else { unneeded.min(written) };
            match self.tail.pop_front_if(|entry| entry.position.index <= through) {
                Some(entry) => self.tail_bytes -= weight(&entry),
                None => return,
            }
        }
    }

    pub fn discard_through(&mut self, index: u64) {
        let start = self.position(index).expect("only entries in the log are discarded");
        self.terms.retain(|run| run.index > index);
        self.terms.insert(0, start);
        self.shorten_tail(index, index, usize::MAX);
    }

    pub fn verify(&self) -> Consistency {
        let bytes: usize = self.tail.iter().map(weight).sum();
        verify!(bytes == self.tail_bytes, "the tail takes {bytes} bytes, not {}", self.tail_bytes);
        for (entry, index) in self.tail.iter().zip(self.tail_start()..) {
            let position = entry.position;
            verify!(self.position(index) == Some(position), "{position:?} is at index {index}");
        }
        verify!(
            self.terms.is_sorted_by(|a, b| a.index < b.index && a.term < b.term),
            "the log's terms are out of order: {:?}",
            self.terms
        );
        Ok(())
    }
}

pub(crate) fn to_raft(entry: Entry) -> eraftpb::Entry {
    let entry_type = match entry.kind {
        EntryKind::Rows => eraftpb::EntryType::EntryNormal,
        EntryKind::Membership => eraftpb::EntryType::EntryConfChangeV2,
    };
    let Position { term, index } = entry.position;
    eraftpb::Entry { entry_type, term, index, data: entry.body, ..Default::default() }
}

pub(crate) fn from_raft(entry: eraftpb::Entry) -> Entry {
    let kind = match entry.entry_type {
        eraftpb::EntryType::EntryNormal => EntryKind::Rows,
        _ => EntryKind::Membership,
    };
    Entry { position: Position { term: entry.term, index: entry.index }, kind, body: entry.data }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if !context.can_async() && low < self.tail_start() {
            // raft-rs is looking for an unapplied change of membership before it campaigns, and
            // cannot wait. Until these entries have been read back, we must suppose there is one.
            let entry_type = eraftpb::EntryType::EntryConfChangeV2;
            return Ok(vec![eraftpb::Entry { entry_type, ..Default::default() }]);
        }
        let mut room = max_size.into().unwrap_or(u64::MAX);
        let mut entries = Vec::new();
        for entry in (low..high).map_while(|index| self.entry(index)) {
            entries.push(to_raft(entry.clone()));
            room = room.saturating_sub(entry.body.len() as u64);
            if room == 0 {
                break;
            }
        }
        if entries.is_empty() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.position(index).ok_or(StorageError::Compacted)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.start().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// Snapshots are far too large for a message, and travel outside raft-rs.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
