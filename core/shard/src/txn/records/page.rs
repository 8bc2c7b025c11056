//! The attempts that each batch has decided or resolved, in the order of the batches.
//!
//! A record is kept as it was logged, and is decoded only if somebody asks for it again, which is rare.
//! Pages nearly always go in order, so their entries share one queue, and a page goes without a look at
//! them. One that stays for long leaves a gap behind it, which is closed once it is half of the queue.

use std::collections::VecDeque;

use tallyport_model::{Instant, Slot, Timestamp, codec, protocol::Attempt};

use super::{
    Record,
    index::{Index, Link},
};
use crate::{
    ids::BatchId,
    limits::records_page::{FEW, LEAST_TO_COMPACT},
};

#[derive(Default)]
pub struct Page {
    pub number: u64,
    pub closed_at: Instant,
    /// Its row: each attempt, with its record if it was decided here.
    pub lines: Vec<u8>,
    /// The batch that must commit before its records are revealed.
    pub batch: BatchId,
    /// The latest start of any of its attempts.
    pub latest_start: Timestamp,
    /// The size of the outputs in its records.
    pub output_bytes: usize,
    /// How many of its records still have unresolved participants.
    pub unresolved_records: u32,
    /// Whether it is old enough to be collected.
    pub collectable: bool,
    is_gone: bool,
    /// The number of its first entry, and how many it has.
    first: u64,
    count: usize,
    crowds: Vec<Vec<Slot>>,
}

/// One line of a page, and what has changed since that was logged.
#[derive(Clone, Copy)]
pub struct Entry {
    pub attempt: Attempt,
    earlier: Link,
    /// Its page's place, counted from the first that there ever was, modulo 2^32.
    page: u32,
    /// Where its line starts.
    start: u32,
    pub kind: Kind,
    /// These two stand for those of its [`Record`].
    pub keeper: Option<Slot>,
    unresolved: Unresolved,
}

#[derive(Clone, Copy)]
enum Unresolved {
    Few(u8, [Slot; FEW]),
    /// They are this one of its page's crowds.
    Many(u32),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Resolved,
    Decided,
    /// A refusal that a copy of the attempt's commit has replaced.
    Overruled,
}

/// The places of an entry and of its page. They are good until the table next gains or loses anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Position {
    pub page: usize,
    pub entry: usize,
}

impl Page {
    #[cold]
    pub fn record(&self, entry: &Entry) -> Record {
        let line = codec::take(&mut &self.lines[entry.start as usize..]);
        let (_, record): (Attempt, Option<Record>) = line.expect("it has been decoded or encoded");
        let record = record.expect("only an attempt that was decided has a record");
        Record { keeper: entry.keeper, unresolved: self.unresolved(entry).into(), ..record }
    }

    #[cold]
    fn add_crowd(&mut self, slots: &[Slot]) -> Unresolved {
        self.unresolved_records += 1;
        self.crowds.push(slots.to_vec());
        Unresolved::Many(self.crowds.len() as u32 - 1)
    }

    /// The timestamp in one of its lines, if that is a commit's.
    pub fn commit_of(&self, entry: &Entry) -> Option<Timestamp> {
        let line = codec::take(&mut &self.lines[entry.start as usize..]);
        let (_, record): (Attempt, Option<Result<Timestamp, ()>>) = line.ok()?;
        record?.ok()
    }

    /// The participants that are not known to have resolved one of its commits.
    pub fn unresolved<'a>(&'a self, entry: &'a Entry) -> &'a [Slot] {
        match &entry.unresolved {
            Unresolved::Few(count, slots) => &slots[..usize::from(*count)],
            Unresolved::Many(crowd) => &self.crowds[*crowd as usize],
        }
    }
}

/// The open page, whose buffer is used again, and those that have been logged.
pub struct Pages {
    pub open: Page,
    /// In the order of their numbers. The open page's place is just after them.
    closed: VecDeque<Page>,
    pages_gone: u32,
    entries: VecDeque<Entry>,
    first_entry: u64,
    /// How many entries are on pages that have not gone.
    live: usize,
    index: Index,
    /// How many of the first pages each of the table's [walks](Walk) has passed.
    passed: [usize; 3],
}

/// The table goes through its pages in order, once for each of these purposes.
#[derive(Clone, Copy)]
pub enum Walk {
    FirstUnresolved,
    Reminders,
    Collection,
}

impl Default for Pages {
    fn default() -> Pages {
        Pages {
            open: Page { first: 1, ..Page::default() },
            closed: VecDeque::new(),
            pages_gone: 0,
            entries: VecDeque::new(),
            first_entry: 1,
            live: 0,
            index: Index::new(0),
            passed: [0; 3],
        }
    }
}

impl Pages {
    /// How many entries there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.live
    }

    #[inline]
    pub fn page(&self, place: usize) -> &Page {
        self.closed.get(place).unwrap_or(&self.open)
    }

    #[inline]
    pub fn page_mut(&mut self, place: usize) -> &mut Page {
        self.closed.get_mut(place).unwrap_or(&mut self.open)
    }

    pub fn entry(&self, position: Position) -> &Entry {
        &self.entries[position.entry]
    }

    pub fn entry_mut(&mut self, position: Position) -> &mut Entry {
        &mut self.entries[position.entry]
    }

    /// The place of the closed page that has this number.
    pub fn place_of(&self, number: u64) -> Option<usize> {
        let place = self.closed.binary_search_by_key(&number, |page| page.number).ok();
        place.filter(|&place| !self.closed[place].is_gone)
    }

    /// The places of all pages, the open one included.
    pub fn places(&self) -> impl Iterator<Item = usize> {
        (0..=self.closed.len()).filter(|&place| !self.page(place).is_gone)
    }

    /// The positions of a page's entries.
    pub fn positions(&self, page: usize) -> impl Iterator<Item = Position> + use<> {
        let start = (self.page(page).first - self.first_entry) as usize;
        (start..start + self.page(page).count).map(move |entry| Position { page, entry })
    }

    /// A page's commits that some participant is not known to have resolved.
    pub fn unresolved(&self, place: usize) -> impl Iterator<Item = (Attempt, Record)> {
        let (page, entries) = (self.page(place), self.positions(place).map(|it| self.entry(it)));
        let owing = entries.filter(|entry| !page.unresolved(entry).is_empty());
        owing.map(|entry| (entry.attempt, page.record(entry)))
    }

    /// Takes a walk up to the first closed page that is chosen, and returns its place.
    #[inline]
    pub fn walk_to(&mut self, walk: Walk, is_chosen: impl Fn(&Page) -> bool) -> Option<usize> {
        let passed = &mut self.passed[walk as usize];
        loop {
            let page = self.closed.get(*passed)?;
            if !page.is_gone && is_chosen(page) {
                return Some(*passed);
            }
            *passed += 1;
        }
    }

    /// Takes a walk past the page at which it has stopped.
    pub fn pass(&mut self, walk: Walk) {
        self.passed[walk as usize] += 1;
    }

    /// About how many closed pages a walk has yet to pass.
    pub fn ahead_of(&self, walk: Walk) -> usize {
        self.closed.len() - self.passed[walk as usize]
    }

    /// Starts to fetch the attempt's bucket, and the place of the next entry.
    #[inline(always)]
    pub fn prefetch(&self, attempt: Attempt) {
        self.index.prefetch(attempt);
        self.entries.back().into_iter().for_each(tallyport_model::prefetch_next);
    }

    /// The attempt's entry of this kind, or with `None` any that it has.
    #[inline(always)]
    pub fn find(&self, attempt: Attempt, kind: Option<Kind>) -> Option<Position> {
        let number = self.index.chain_of(attempt).toward(attempt, self.first_entry)?;
        self.search(attempt, kind, number)
    }

    #[inline(never)]
    fn search(&self, attempt: Attempt, kind: Option<Kind>, mut number: u64) -> Option<Position> {
        loop {
            let place = (number - self.first_entry) as usize;
            let entry = &self.entries[place];
            if entry.attempt == attempt
                && kind.map_or(entry.kind != Kind::Overruled, |kind| kind == entry.kind)
            {
                let page = entry.page.wrapping_sub(self.pages_gone) as usize;
                // mutant: forgotten_attempt_is_not_found
                if !self.page(page).is_gone {
                    return Some(Position { page, entry: place });
                }
            }
            number = entry.earlier.toward(attempt, self.first_entry)?;
        }
    }

    /// Adds an entry to the open page, for the line that begins at `start`.
    #[inline(never)]
    pub fn insert(&mut self, attempt: Attempt, record: Option<&Record>, start: usize) {
        if self.entries.len() >= self.index.capacity() {
            self.compact();
        }
        let (open, mut slots) = (&mut self.open, [Slot(0); FEW]);
        let unresolved = match record.map_or(&[][..], |record| &record.unresolved) {
            few if few.len() <= FEW => {
                slots.iter_mut().zip(few).for_each(|(to, from)| *to = *from);
                open.unresolved_records += u32::from(!few.is_empty());
                Unresolved::Few(few.len() as u8, slots)
            }
            many => open.add_crowd(many),
        };
        self.entries.push_back(Entry {
            attempt,
            earlier: self.index.insert(attempt, open.first + open.count as u64),
            page: self.pages_gone.wrapping_add(self.closed.len() as u32),
            start: start as u32,
            kind: if record.is_some() { Kind::Decided } else { Kind::Resolved },
            keeper: record.and_then(|record| record.keeper),
            unresolved,
        });
        open.latest_start = open.latest_start.max(attempt.start_ts);
        open.count += 1;
        self.live += 1;
    }

    /// Notes that a participant has resolved a commit. Returns whether it was the last to do so.
    #[inline]
    pub fn acknowledge(&mut self, position: Position, participant: Slot) -> bool {
        let remove = |slots: &mut [Slot]| {
            let place = slots.iter().position(|&it| it == participant);
            place.map(|place| slots[place] = slots[slots.len() - 1]).is_some()
        };
        match &mut self.entries[position.entry].unresolved {
            Unresolved::Few(count, slots) => {
                let is_removed = remove(&mut slots[..usize::from(*count)]);
                *count -= u8::from(is_removed);
                is_removed && *count == 0
            }
            &mut Unresolved::Many(crowd) => {
                let slots = &mut self.page_mut(position.page).crowds[crowd as usize];
                remove(slots) && slots.pop().is_some() && slots.is_empty()
            }
        }
    }

    /// Gives the open page, which is empty, this number, unless a page that has not gone has a higher one.
    pub fn number_open_page(&mut self, number: u64) -> bool {
        let is_in_order = |it: &Pages| it.closed.back().is_none_or(|last| last.number < number);
        if !is_in_order(self) {
            self.compact();
        }
        self.open.number = number;
        is_in_order(self)
    }

    /// Files the open page in a buffer of just its size, and opens the next.
    #[inline]
    pub fn close(&mut self, now: Instant) {
        let open = &mut self.open;
        let (lines, crowds) = (open.lines.clone(), std::mem::take(&mut open.crowds));
        self.closed.push_back(Page { lines, crowds, closed_at: now, ..*open });
        (open.number, open.first, open.count) =
            (open.number + 1, open.first + open.count as u64, 0);
        (open.batch, open.output_bytes, open.unresolved_records) = (BatchId::NONE, 0, 0);
        open.latest_start = Timestamp(0);
        open.lines.clear();
        open.lines.shrink_to(64 << 10);
    }

    /// Forgets a closed page.
    #[inline]
    pub fn remove(&mut self, place: usize) {
        let page = &mut self.closed[place];
        (page.is_gone, page.lines, page.crowds) = (true, Vec::new(), Vec::new());
        self.live -= page.count;
        while let Some(Page { count, .. }) = self.closed.pop_front_if(|page| page.is_gone) {
            self.entries.drain(..count);
            self.first_entry += count as u64;
            self.pages_gone = self.pages_gone.wrapping_add(1);
            self.passed = self.passed.map(|passed| passed.saturating_sub(1));
        }
        let wanted = 2 * self.live + LEAST_TO_COMPACT.get();
        // mutant: gaps_are_closed
        if self.entries.len() > wanted || self.entries.capacity() > 4 * wanted {
            self.compact();
        }
    }

    /// Closes the gaps that pages have left, and makes a new index that suits what is left.
    #[cold]
    fn compact(&mut self) {
        let closed = &self.closed;
        self.passed = self.passed.map(|it| closed.range(..it).filter(|it| !it.is_gone).count());
        self.closed.retain(|page| !page.is_gone);
        self.index = Index::new(self.live);
        let mut kept = 0;
        for (place, page) in self.closed.iter_mut().chain([&mut self.open]).enumerate() {
            let start = (page.first - self.first_entry) as usize;
            page.first = self.first_entry + kept as u64;
            for old in start..start + page.count {
                let entry = self.entries[old];
                let earlier = self.index.insert(entry.attempt, self.first_entry + kept as u64);
                self.entries[kept] = Entry { earlier, page: place as u32, ..entry };
                kept += 1;
            }
        }
        self.pages_gone = 0;
        self.entries.truncate(kept);
        self.entries.shrink_to(2 * kept);
        self.closed.shrink_to(2 * self.closed.len());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tallyport_model::protocol::{Refusal, Relay};

    use super::*;

    fn attempt(start: u64, incarnation: u64) -> Attempt {
        Attempt { start_ts: Timestamp(start), incarnation }
    }

    #[test]
    fn an_attempt_is_found_for_just_as_long_as_its_page_stays() {
        let (mut random, refused) = (fastrand::Rng::with_seed(1), Record::refused(&Refusal::Busy));
        let (mut pages, mut model, mut all) = (Pages::default(), BTreeMap::new(), Vec::new());
        for number in 0..600 {
            for _ in 0..random.usize(1..5) {
                let new = attempt(number + random.u64(..50), all.len() as u64);
                let record = random.bool().then_some(&refused);
                pages.insert(new, record, 0);
                all.push((new, number, record.map_or(Kind::Resolved, |_| Kind::Decided)));
            }
            pages.close(Instant(0));
            model.insert(number, ());
            // The first page stays, and the others go in roughly their order.
            if model.len() > 40 {
                let gone = *model.keys().nth(random.usize(1..5)).unwrap();
                model.remove(&gone);
                pages.remove(pages.place_of(gone).unwrap());
            }
            for &(attempt, number, kind) in &all {
                let page_of = |kind| pages.find(attempt, kind).map(|it| pages.page(it.page).number);
                let expected = model.contains_key(&number).then_some(number);
                let other = if kind == Kind::Decided { Kind::Resolved } else { Kind::Decided };
                assert_eq!(
                    [None, Some(kind), Some(other)].map(page_of),
                    [expected, expected, None]
                );
            }
            assert!(pages.entries.len() <= 2 * pages.len() + LEAST_TO_COMPACT.get() + 4);
        }
    }

    #[test]
    fn a_page_that_stays_keeps_no_room_for_a_burst_that_has_gone() {
        let mut pages = Pages::default();
        for number in 0..5000 {
            pages.insert(attempt(number, 1), None, 0);
            pages.close(Instant(0));
        }
        (1..5000).for_each(|number| pages.remove(pages.place_of(number).unwrap()));
        assert!(pages.entries.capacity() < 1000 && pages.find(attempt(0, 1), None).is_some());
    }

    #[test]
    fn only_the_last_participant_ends_a_commit() {
        for count in [1, FEW as u16, FEW as u16 + 1, 100] {
            let relay = Relay { keeper: Slot(0), participants: (0..count).map(Slot).collect() };
            let mut pages = Pages::default();
            pages.insert(attempt(1, 1), Some(&Record::copy(Slot(0), Timestamp(2), relay, None)), 0);
            pages.close(Instant(0));
            let position = pages.find(attempt(1, 1), None).unwrap();
            for slot in 0..count {
                let ends = [(); 2].map(|()| pages.acknowledge(position, Slot(slot)));
                assert_eq!(ends, [slot + 1 == count, false]);
            }
        }
    }
}
