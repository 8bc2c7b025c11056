//! A replica's log. Every entry's term is known at once; its body is in a bounded tail,
//! or is read back from the disk a page at a time.

use std::{collections::VecDeque, mem};

use tallyport_model::{
    consistency::Consistency,
    disk::{Entry, EntryKind, Position},
    prefetch_next, verify,
};

use crate::limits::log::SENT_BYTES;

/// Where a new group's log starts. It is past a blank replica's, so those always take a snapshot.
pub(crate) const ORIGIN: Position = Position { term: 1, index: 1 };

#[derive(Default)]
pub(crate) struct Log {
    /// The position before the first entry, and then where each later term begins.
    terms: Vec<Position>,
    /// The last of those, which is nearly always the one that is wanted.
    last_run: Position,
    /// The last entry, the last that has been given to the disk, and the last that is durable.
    pub last_index: u64,
    pub submitted: u64,
    pub persisted: u64,
    pub committed: u64,
    pub applied: u64,
    /// The newest entries, ending at `last_index`.
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    /// What has been appended since the disk was last given anything.
    fresh: Fresh,
    /// Older entries, held only while their arrival is being handled.
    pub page: Vec<Entry>,
}

/// A summary of the entries that have yet to be given to the disk.
#[derive(Default)]
pub(crate) struct Fresh {
    pub weight: usize,
    /// They change the log's terms or the membership, so the replica's record must be written with them.
    pub needs_record: bool,
}

/// The memory that an entry takes.
#[inline]
pub(crate) fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.body.len()
}

impl Log {
    /// A log whose entries, if any, are all on disk.
    pub fn new(mut terms: Vec<Position>, last_index: Option<u64>) -> Log {
        if terms.is_empty() {
            terms.push(Position::default());
        }
        let start = terms[0].index;
        let last_index = last_index.unwrap_or(0).max(start);
        terms.retain(|run| run.index <= last_index);
        let (submitted, persisted, committed, applied) = (last_index, last_index, start, start);
        let last_run = terms[terms.len() - 1];
        Log {
            terms,
            last_run,
            last_index,
            submitted,
            persisted,
            committed,
            applied,
            ..Log::default()
        }
    }

    pub fn starting_after(start: Position) -> Log {
        Log::new(vec![start], None)
    }

    /// Goes on from rows that are at the index `applied`, and from a commit index that was known before.
    pub fn resume(&mut self, applied: u64, commit: u64) {
        (self.applied, self.committed) = (applied, commit.clamp(applied, self.last_index));
        self.persisted = self.persisted.max(applied);
    }

    pub fn terms(&self) -> &[Position] {
        &self.terms
    }

    /// The position just before the first entry.
    #[inline]
    pub fn start(&self) -> Position {
        self.terms[0]
    }

    #[inline]
    pub fn position(&self, index: u64) -> Option<Position> {
        if index > self.last_index {
            return None;
        }
        if index >= self.last_run.index {
            return Some(Position { index, ..self.last_run });
        }
        self.earlier_position(index)
    }

    #[inline(never)]
    fn earlier_position(&self, index: u64) -> Option<Position> {
        self.terms.iter().rfind(|run| run.index <= index).map(|run| Position { index, ..*run })
    }

    /// Whether an entry would come just after the last one, and in the same term.
    #[inline]
    pub fn is_next(&self, entry: Position) -> bool {
        entry == Position { index: self.last_index + 1, ..self.last_run } && self.last_index > 0
    }

    /// The same, with a term of zero if the log does not know it.
    #[inline]
    pub fn position_or_blank(&self, index: u64) -> Position {
        self.position(index).unwrap_or(Position { term: 0, index })
    }

    #[inline]
    pub fn holds(&self, entry: Position) -> bool {
        self.position(entry.index) == Some(entry)
    }

    pub fn last(&self) -> Position {
        self.position_or_blank(self.last_index)
    }

    pub fn last_committed(&self) -> Position {
        self.position_or_blank(self.committed)
    }

    /// The last entry whose index and term are both no higher than those of `bound`. A log that has
    /// `bound` can meet this one no later.
    pub fn last_within(&self, bound: Position) -> Position {
        let later_term = self.terms.iter().find(|run| run.term > bound.term);
        self.position_or_blank(later_term.map_or(bound.index, |run| bound.index.min(run.index - 1)))
    }

    #[inline]
    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    #[inline]
    pub fn fresh_bytes(&self) -> usize {
        self.fresh.weight
    }

    /// The first index whose body is in memory.
    #[inline]
    pub fn tail_start(&self) -> u64 {
        self.last_index + 1 - self.tail.len() as u64
    }

    #[inline]
    pub fn entry(&self, index: u64) -> Option<&Entry> {
        match index.checked_sub(self.tail_start()) {
            Some(offset) => self.tail.get(offset as usize),
            None => self.page.get(index.checked_sub(self.page.first()?.position.index)? as usize),
        }
    }

    /// The entries from `first` on, as far as they are in memory and fit in `max_bytes`. The first always fits.
    #[inline]
    pub fn entries_from(&self, first: u64, max_bytes: usize) -> Vec<Entry> {
        let Some(entry) = self.entry(first) else { return Vec::new() };
        let (mut entries, mut bytes) = (vec![entry.clone()], SENT_BYTES + entry.body.len());
        for entry in (first + 1..=self.last_index).map_while(|index| self.entry(index)) {
            bytes += SENT_BYTES + entry.body.len();
            if bytes > max_bytes {
                break;
            }
            entries.push(entry.clone());
        }
        entries
    }

    /// Whether a committed entry after this one changes the membership. One that is not in memory may.
    pub fn may_change_members_after(&self, index: u64) -> bool {
        let is_rows = |index| self.entry(index).is_some_and(|it| it.kind == EntryKind::Rows);
        !(index + 1..=self.committed).all(is_rows)
    }

    /// Starts to fetch the place of the next entry, which is nearly always just after the last.
    #[inline]
    pub fn prefetch_end(&self) {
        self.tail.back().into_iter().for_each(prefetch_next);
    }

    /// Replaces every entry from this one's index on.
    #[inline]
    pub fn append(&mut self, entry: Entry) {
        let position = entry.position;
        if position.index != self.last_index + 1 {
            self.cut_from(position.index);
        }
        if self.last_run.term != position.term {
            self.begin_run(position);
        }
        // A change of membership proves the one before it committed. Saving the commit index
        // with it keeps a restart from taking us back by two changes, whose quorums may not meet.
        self.fresh.needs_record |= entry.kind == EntryKind::Membership;
        self.fresh.weight += weight(&entry);
        self.tail_bytes += weight(&entry);
        self.last_index = position.index;
        self.tail.push_back(entry);
    }

    #[cold]
    fn begin_run(&mut self, first: Position) {
        self.terms.push(first);
        (self.last_run, self.fresh.needs_record) = (first, true);
    }

    #[cold]
    fn cut_from(&mut self, index: u64) {
        assert!(self.committed < index && index <= self.last_index, "entry {index} is misplaced");
        self.terms.retain(|run| run.index < index);
        self.last_run = self.terms[self.terms.len() - 1];
        while let Some(old) = self.tail.pop_back_if(|old| old.position.index >= index) {
            self.tail_bytes -= weight(&old);
        }
        self.submitted = self.submitted.min(index - 1);
        // mutant: replaced_is_not_durable
        self.persisted = self.persisted.min(index - 1);
        self.fresh.needs_record = true;
    }

    /// Whether there are entries that have yet to be given to the disk.
    #[inline]
    pub fn has_fresh(&self) -> bool {
        self.submitted < self.last_index
    }

    /// Those entries, which now count as given.
    #[inline]
    pub fn submit(&mut self) -> (Vec<Entry>, Fresh) {
        let count = self.last_index - mem::replace(&mut self.submitted, self.last_index);
        let first = self.tail.len() - count as usize;
        let entries = match self.tail.back() {
            Some(only) if count == 1 => vec![only.clone()],
            _ => self.copy_tail_from(first),
        };
        (entries, mem::take(&mut self.fresh))
    }

    #[inline(never)]
    fn copy_tail_from(&self, first: usize) -> Vec<Entry> {
        self.tail.range(first..).cloned().collect()
    }

    /// Takes the end of a write that is durable, and says whether that is news.
    #[inline]
    pub fn note_persisted(&mut self, last: Position) -> bool {
        let is_news =
            self.persisted < last.index && last.index <= self.submitted && self.holds(last);
        if is_news {
            self.persisted = last.index;
        }
        is_news
    }

    #[inline]
    pub fn commit_to(&mut self, index: u64) {
        assert!(index <= self.last_index, "entry {index} is committed but missing");
        self.committed = self.committed.max(index);
    }

    /// Commits through this entry if the log has it, and says whether that is news.
    #[inline]
    pub fn commit_if_held(&mut self, entry: Position) -> bool {
        let is_news = entry.index > self.committed && self.holds(entry);
        if is_news {
            self.committed = entry.index;
        }
        is_news
    }

    /// Lets go of the bodies through `unneeded`, and of more through `written` to fit `max_bytes`.
    #[inline]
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
        self.last_run = self.terms[self.terms.len() - 1];
        self.shorten_tail(index, index, usize::MAX);
    }

    pub fn verify(&self) -> Consistency {
        let bytes: usize = self.tail.iter().map(weight).sum();
        verify!(bytes == self.tail_bytes, "the tail takes {bytes} bytes, not {}", self.tail_bytes);
        for (entry, index) in self.tail.iter().zip(self.tail_start()..) {
            let position = entry.position;
            verify!(self.position(index) == Some(position), "{position:?} is at index {index}");
        }
        verify!(self.terms.last() == Some(&self.last_run), "the log's last term is miscopied");
        verify!(
            self.terms.is_sorted_by(|a, b| a.index < b.index && a.term < b.term),
            "the log's terms are out of order: {:?}",
            self.terms
        );
        verify!(
            [self.applied, self.persisted, self.submitted, self.last_index].is_sorted()
                && [self.applied, self.committed, self.last_index].is_sorted()
                && self.tail_start() <= self.submitted + 1,
            "the log's marks are out of order"
        );
        Ok(())
    }
}
