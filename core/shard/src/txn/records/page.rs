//! The attempts that one batch has decided or resolved.
//!
//! A record is kept as it was logged, and is decoded only if somebody asks for it again, which is rare.

use smallvec::SmallVec;
use tallyport_model::{HashMap, Slot, Timestamp, codec, protocol::Attempt};

use super::Record;
use crate::ids::BatchId;

#[derive(Default)]
pub struct Page {
    /// Its row: each attempt, with its record if it was decided here.
    pub lines: Vec<u8>,
    pub entries: Vec<Entry>,
    /// The batch that must commit before its records are revealed.
    pub batch: BatchId,
    /// The size of the outputs in its records.
    pub output_bytes: usize,
    /// How many of its records still have unresolved participants.
    pub unresolved_records: usize,
    /// Whether it is old enough to be collected.
    pub collectable: bool,
}

/// One line of a page, and what has changed since that was logged.
pub struct Entry {
    pub attempt: Attempt,
    pub kind: Kind,
    /// Where its line starts.
    pub start: u32,
    /// The commit's timestamp, if it is a commit.
    pub at: Timestamp,
    /// These two stand for those of its [`Record`].
    pub keeper: Option<Slot>,
    pub unresolved: SmallVec<[Slot; 8]>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Resolved,
    Decided,
    /// A refusal that a copy of the attempt's commit has replaced.
    Overruled,
}

/// An entry's page, and its place there.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Position {
    pub page: u64,
    pub place: usize,
}

impl Page {
    #[cold]
    pub fn record(&self, entry: &Entry) -> Record {
        let line = codec::take(&mut &self.lines[entry.start as usize..]);
        let (_, record): (Attempt, Option<Record>) = line.expect("it has been decoded or encoded");
        let record = record.expect("only an attempt that was decided has a record");
        Record { keeper: entry.keeper, unresolved: entry.unresolved.clone(), ..record }
    }

    /// The commits that some participant is not known to have resolved.
    pub fn unresolved(&self) -> impl Iterator<Item = (Attempt, Record)> {
        let owing = self.entries.iter().filter(|entry| !entry.unresolved.is_empty());
        owing.map(|entry| (entry.attempt, self.record(entry)))
    }
}

/// The open page, whose buffers are used again, and those that have been logged.
#[derive(Default)]
pub struct Pages {
    pub open: Page,
    pub open_number: u64,
    pub closed: HashMap<u64, Page>,
}

impl Pages {
    #[inline]
    pub fn get(&self, number: u64) -> Option<&Page> {
        if number == self.open_number { Some(&self.open) } else { self.closed.get(&number) }
    }

    #[inline]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut Page> {
        if number == self.open_number { Some(&mut self.open) } else { self.closed.get_mut(&number) }
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Page)> {
        let closed = self.closed.iter().map(|(&number, page)| (number, page));
        closed.chain([(self.open_number, &self.open)])
    }

    /// The entry at this position, unless its page has gone or another has since had that number.
    #[inline]
    pub fn entry(&self, attempt: Attempt, kind: Kind, at: Position) -> Option<(&Page, &Entry)> {
        let page = self.get(at.page)?;
        // mutant: forgotten_attempt_is_not_found
        let entry =
            page.entries.get(at.place).filter(|it| it.attempt == attempt && it.kind == kind);
        Some((page, entry?))
    }

    /// Files the open page in buffers of just its size. The caller gives the next one its number.
    pub fn close(&mut self) {
        let open = &mut self.open;
        let mut entries = Vec::with_capacity(open.entries.len());
        entries.append(&mut open.entries);
        self.closed.insert(self.open_number, Page { lines: open.lines.clone(), entries, ..*open });
        (open.batch, open.output_bytes, open.unresolved_records) = (BatchId::NONE, 0, 0);
        open.lines.clear();
        if open.lines.capacity() > 64 << 10 {
            *open = Page::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_finds_only_the_entry_that_was_put_there() {
        let attempt = |incarnation| Attempt { start_ts: Timestamp(1), incarnation };
        let (kind, at, unresolved) = (Kind::Overruled, Timestamp(0), SmallVec::new());
        let (mut pages, position) = (Pages::default(), Position { page: 0, place: 0 });
        pages.open.entries.push(Entry {
            attempt: attempt(1),
            kind,
            start: 0,
            at,
            keeper: None,
            unresolved,
        });
        let wanted = [(1, kind), (1, Kind::Decided), (2, kind)];
        let found = wanted.map(|(it, kind)| pages.entry(attempt(it), kind, position).is_some());
        assert_eq!(found, [true, false, false]);
    }
}
