//! Lists: a row for each element, named by its position in decimal.
//!
//! Positions are consecutive integers, and the header says where they begin and end. So either end and
//! any index are one row away, and no step passes over the rows that earlier pops have deleted. An
//! insertion or a removal in the middle moves the elements on its shorter side.
//!
//! An [append](ListStep::Append) that shares the list cannot know its position, since one with an earlier timestamp
//! may be applied after it. Its element waits in the [tail], until no open transaction can come before it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    Access, CollectionKind, FieldKey, Footprint, OrderedKind, Rows, ordered,
    tail::{self, MERGED_AT_ONCE, Turn, UNDATED},
    try_each,
};
use crate::{
    Blob, Threshold, Timestamp, coverage,
    step::{Output, Reason},
};

/// A step that lacks an element also asks for at least so many of the next, for the steps that follow.
const READ_AHEAD: Threshold = Threshold::new(64, 3);
const PLACES: i64 = 1 << 31;
const TAIL_PLACE: u32 = PLACES as u32 + 1;
/// One shared append in so many merges the tail, since to look at that costs more than to add to it.
const WORTH_MERGING: Threshold = Threshold::new(8, 2);
/// Any read may have to merge the tail. So at this length, appends wait for the open ones that keep it from merging.
const LONGEST_TAIL: Threshold = Threshold::new(8192, 12);

/// The kind of collection.
pub struct List;

/// One end of a list, or one side of an element.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// Towards index 0.
    Left,
    /// Towards index -1.
    Right,
}

/// One step on a list. It returns several elements as the names of fields. A negative index counts from
/// the right. Intents store these, so a new variant goes at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListStep {
    /// Adds elements one after another, and returns the length.
    Push {
        /// Where they go.
        side: Side,
        /// The last ends up outermost.
        elements: Vec<Blob>,
        /// If not, a missing list stays missing.
        creates: bool,
    },
    /// Removes and returns up to so many elements, or nil if there is no list.
    Pop(Side, u64),
    /// Moves an element from one end to the other or the same, and returns it or nil.
    Rotate(Side, Side),
    /// How many elements there are.
    Length,
    /// The element at an index, or nil.
    Get(i64),
    /// The elements from one index to another.
    Slice(i64, i64),
    /// Replaces an element. It fails as a guard if there is no list, and as an overflow beyond its ends.
    Set(i64, Blob),
    /// Returns the length, or -1 if no element equals the pivot.
    Insert {
        /// On which side of the pivot it goes.
        side: Side,
        /// The leftmost that is equal to this counts.
        pivot: Blob,
        /// What to insert.
        element: Blob,
    },
    /// Removes the matches, and counts them.
    Remove(Search),
    /// The indexes of the matches.
    Find(Search),
    /// Keeps only the elements from one index to another.
    Trim(i64, i64),
    /// Adds an element on the right, and returns nil. So many transactions can do it at once.
    Append(Blob),
}

/// Some of the elements that are equal to one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    /// What to look for.
    pub element: Blob,
    /// Where to start.
    pub from: Side,
    /// How many matches to pass over.
    pub skipped: u64,
    /// The most matches to take.
    pub limit: u64,
    /// The most elements to compare.
    pub reach: u64,
}

/// The positions that are in use.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ends {
    first: i64,
    length: u64,
}

impl Ends {
    /// The rows that are neither at these positions nor the header.
    fn tail_length(&self, rows: u64) -> u64 {
        rows.saturating_sub(self.length.saturating_add(self.length.min(1)))
    }
}

impl List {
    /// Whether the tail of a list with this header and so many rows is an eighth of the way to holding up appends.
    pub fn has_long_tail(header: &[u8], rows: u64) -> bool {
        crate::codec::decode(header).is_ok_and(|ends: Ends| is_long(ends.tail_length(rows)))
    }
}

fn is_long(tail_length: u64) -> bool {
    tail_length >= LONGEST_TAIL.get().div_ceil(8) as u64
}

#[cfg(test)]
tallyport_golden::stored_types!(ListStep, Ends);

impl OrderedKind for List {
    const KIND: CollectionKind = CollectionKind::numbered(3);
    const TYPE_NAME: &'static str = "list";
    const TAIL: Option<u32> = Some(TAIL_PLACE);
    type Step = ListStep;
    type Header = Ends;

    fn access(step: &ListStep) -> Access {
        use ListStep::*;
        match step {
            Push { .. } | Rotate(..) | Set(..) | Insert { .. } | Append(_) => Access::Write,
            Pop(..) | Remove(_) | Trim(..) => Access::Remove,
            Length | Get(_) | Slice(..) | Find(_) => Access::Read,
        }
    }

    fn footprint(step: ListStep) -> Option<Footprint> {
        let footprint = Footprint { kind: List::KIND, members: Default::default(), removes: false };
        matches!(step, ListStep::Append(_)).then_some(footprint)
    }

    fn spare_members(ends: &mut Ends, rows: &mut dyn Rows, _: bool) -> Result<Option<u64>, Reason> {
        let notes = ends.tail_length(rows.count());
        // mutant: restored_tail_is_merged_first
        let is_ahead = notes > 0 && tail::is_ahead(TAIL_PLACE, rows)?;
        Ok((!is_ahead).then_some(0))
    }

    fn is_tail_full(ends: &Ends, rows: u64) -> bool {
        ends.tail_length(rows) >= LONGEST_TAIL.get() as u64
    }

    fn merge_tail(ends: &mut Ends, rows: &mut dyn Rows, most: usize) -> Result<usize, Reason> {
        let mut elements = Elements::of(ends, rows)?;
        let count = elements.merge_tail(UNDATED.at, most)?;
        *ends = elements.ends();
        Ok(count)
    }

    fn run(step: ListStep, ends: &mut Ends, rows: &mut dyn Rows) -> Result<Output, Reason> {
        let notes = ends.tail_length(rows.count());
        let mut elements = Elements::of(ends, rows)?;
        let output = match (step, elements.rows.turn()) {
            (ListStep::Append(element), turn @ (Turn::Ahead(_) | Turn::Late)) => {
                coverage::reached("an element is left in a list's tail");
                // mutant: list_merges_only_the_settled
                if let Turn::Ahead(settled) = turn
                    && (is_long(notes)
                        || notes > 0 && notes.is_multiple_of(WORTH_MERGING.get() as u64))
                {
                    elements.merge_tail(settled, MERGED_AT_ONCE.get())?;
                }
                elements.rows.add_note(element).map(|()| Output::Nil)?
            }
            (step, _) => {
                if notes > 0 {
                    elements.merge_tail(UNDATED.at, usize::MAX)?;
                }
                elements.run(step)?
            }
        };
        *ends = elements.ends();
        Ok(output)
    }

    fn member(row: &FieldKey) -> Option<&[u8]> {
        Some(&row.name)
    }
}

/// Checks that a list's rows are just the positions that its header names.
#[derive(Default)]
pub(super) struct Audit {
    ends: Ends,
    elements: u64,
    has_stray: bool,
}

impl Audit {
    pub fn add(&mut self, row: &FieldKey, value: &[u8]) {
        match crate::integer(&row.name).map(|position| position.wrapping_sub(self.ends.first)) {
            _ if row.place == TAIL_PLACE.into() => {}
            Some(index) if (index as u64) < self.ends.length => self.elements += 1,
            Some(_) => self.has_stray = true,
            None => self.ends = crate::codec::decode(value).unwrap_or_default(),
        }
    }

    pub fn is_sound(&self) -> bool {
        !self.has_stray && self.elements == self.ends.length
    }
}

/// Neighbours lie together in the engine, and have different places so that their names are not compared.
fn row(position: i64) -> FieldKey {
    FieldKey { place: 1 + position.rem_euclid(PLACES) as u64, name: position.into() }
}

fn length(positions: &Range<i64>) -> i64 {
    positions.end - positions.start
}

/// Some positions, starting from one side.
fn walk(positions: Range<i64>, from: Side) -> impl Iterator<Item = i64> {
    let mirror = positions.start + positions.end - 1;
    positions.map(move |position| if from == Side::Left { position } else { mirror - position })
}

fn listing(elements: &[Blob]) -> Output {
    Output::Fields(elements.iter().map(|element| (&**element, &[][..])).collect())
}

struct Elements<'a> {
    all: Range<i64>,
    rows: &'a mut dyn Rows,
}

impl<'a> Elements<'a> {
    fn of(ends: &Ends, rows: &'a mut dyn Rows) -> Result<Self, Reason> {
        // Only a backup that was tampered with has other ends, with which positions could overflow.
        if ends.first.unsigned_abs() > 1 << 61 || ends.length > rows.count() {
            return Err(Reason::Error);
        }
        Ok(Elements { all: ends.first..ends.first + ends.length as i64, rows })
    }

    fn ends(&self) -> Ends {
        Ends { first: self.all.start, length: length(&self.all) as u64 }
    }

    fn run(&mut self, step: ListStep) -> Result<Output, Reason> {
        let is_missing = self.all.is_empty();
        if !is_missing && matches!(step, ListStep::Rotate(..) | ListStep::Trim(..)) {
            self.rows.touch();
        }
        Ok(match step {
            ListStep::Push { creates: false, .. } | ListStep::Insert { .. } if is_missing => {
                Output::Integer(0)
            }
            ListStep::Pop(..) | ListStep::Rotate(..) if is_missing => Output::Nil,
            ListStep::Set(..) if is_missing => return Err(Reason::Guard),
            ListStep::Push { side, elements, .. } => {
                elements.into_iter().try_for_each(|element| self.push(side, element))?;
                Output::Integer(length(&self.all))
            }
            ListStep::Append(element) => self.push(Side::Right, element).map(|()| Output::Nil)?,
            ListStep::Pop(side, count) => listing(&self.pop(side, count)?),
            ListStep::Rotate(from, to) if from == to => {
                self.run(ListStep::Get(if from == Side::Left { 0 } else { -1 }))?
            }
            ListStep::Rotate(from, to) => {
                let element = self.pop(from, 1)?.remove(0);
                self.push(to, element.clone())?;
                Output::String(element)
            }
            ListStep::Length => Output::Integer(length(&self.all)),
            ListStep::Get(index) => self
                .read(self.position(index).into_iter())?
                .pop()
                .map_or(Output::Nil, Output::String),
            ListStep::Slice(first, last) => listing(&self.read(self.between(first, last))?),
            ListStep::Set(index, element) => {
                self.rows.set(row(self.position(index).ok_or(Reason::Overflow)?), Some(element))?;
                self.rows.touch();
                Output::Nil
            }
            ListStep::Insert { side, pivot, element } => {
                Output::Integer(if self.insert(side, pivot, element)? {
                    length(&self.all)
                } else {
                    -1
                })
            }
            ListStep::Remove(search) => Output::Integer(self.remove(&search)? as i64),
            ListStep::Find(search) => {
                let found = self.find(&search)?.into_iter();
                listing(&Vec::from_iter(found.map(|position| (position - self.all.start).into())))
            }
            ListStep::Trim(first, last) => {
                self.keep(self.between(first, last)).map(|()| Output::Nil)?
            }
        })
    }

    /// Gives their positions to at `most` so many elements of the tail, which are dated no later than this.
    fn merge_tail(&mut self, through: Timestamp, most: usize) -> Result<usize, Reason> {
        self.rows.set_merging(true);
        let notes = tail::read(TAIL_PLACE, through, most, self.rows)?;
        self.rows.set_quiet(true);
        notes.iter().try_for_each(|(_, element)| self.push(Side::Right, element.clone()))?;
        tail::finish_merge(notes, self.rows)
    }

    fn unbounded_position(&self, index: i64) -> i64 {
        index.saturating_add(if index < 0 { self.all.end } else { self.all.start })
    }

    fn position(&self, index: i64) -> Option<i64> {
        Some(self.unbounded_position(index)).filter(|position| self.all.contains(position))
    }

    fn between(&self, first: i64, last: i64) -> Range<i64> {
        let start = self.unbounded_position(first).clamp(self.all.start, self.all.end);
        start..self.unbounded_position(last).saturating_add(1).clamp(start, self.all.end)
    }

    /// Shows `visit` each element with its position, for as long as it asks for more.
    fn scan(
        &mut self,
        mut positions: impl Iterator<Item = i64>,
        mut visit: impl FnMut(i64, Blob) -> bool,
    ) -> Result<(), Reason> {
        let mut passed = 0;
        while let Some(position) = positions.next() {
            let element = self.rows.get(&row(position));
            if element == Err(Reason::Outdated) {
                let ahead = positions.by_ref().take(READ_AHEAD.get().max(4 * passed));
                try_each(ahead, |position| self.rows.get(&row(position)).map(drop))?;
            }
            if !visit(position, element?.ok_or(Reason::Error)?) {
                break;
            }
            passed += 1;
        }
        Ok(())
    }

    fn read(&mut self, positions: impl Iterator<Item = i64>) -> Result<Vec<Blob>, Reason> {
        self.read_first(positions.size_hint().0, positions)
    }

    fn read_first(
        &mut self,
        count: usize,
        positions: impl Iterator<Item = i64>,
    ) -> Result<Vec<Blob>, Reason> {
        let mut elements = Vec::new();
        match count {
            0 => {}
            1..ordered::MAX_ROWS => self.scan(positions, |_, element| {
                elements.push(element);
                elements.len() < count
            })?,
            _ => return Err(Reason::TooLarge),
        }
        Ok(elements)
    }

    fn find(&mut self, search: &Search) -> Result<Vec<i64>, Reason> {
        let (mut found, wanted) = (Vec::new(), search.skipped.saturating_add(search.limit));
        let positions = walk(self.all.clone(), search.from).take(search.reach as usize);
        self.scan(positions, |position, element| {
            found.extend((element == search.element).then_some(position));
            (found.len() as u64) < wanted
        })?;
        Ok(found.into_iter().skip(search.skipped as usize).take(search.limit as usize).collect())
    }

    /// Adds a position at one end, whose row does not exist.
    fn extend(&mut self, side: Side) -> i64 {
        let position = if side == Side::Left { self.all.start - 1 } else { self.all.end };
        self.all = self.all.start.min(position)..self.all.end.max(position + 1);
        self.rows.deduce(&row(position), None);
        position
    }

    fn push(&mut self, side: Side, element: Blob) -> Result<(), Reason> {
        let position = self.extend(side);
        self.write(position, [element])
    }

    fn write(
        &mut self,
        first: i64,
        elements: impl IntoIterator<Item = Blob>,
    ) -> Result<(), Reason> {
        try_each((first..).zip(elements), |(at, element)| {
            self.rows.set(row(at), Some(element)).map(drop)
        })
    }

    fn pop(&mut self, side: Side, count: u64) -> Result<Vec<Blob>, Reason> {
        let count = count.min(length(&self.all) as u64) as usize;
        let elements = self.read_first(count, walk(self.all.clone(), side))?;
        let positions = walk(self.all.clone(), side).take(count);
        try_each(positions, |position| self.rows.set(row(position), None).map(drop))?;
        match side {
            Side::Left => self.all.start += count as i64,
            Side::Right => self.all.end -= count as i64,
        }
        Ok(elements)
    }

    fn insert(&mut self, side: Side, pivot: Blob, element: Blob) -> Result<bool, Reason> {
        let search =
            Search { element: pivot, from: Side::Left, skipped: 0, limit: 1, reach: u64::MAX };
        let Some(pivot) = self.find(&search)?.pop() else { return Ok(false) };
        let gap = pivot + i64::from(side == Side::Right);
        let (side, moved) = self.shorter_side(gap..gap);
        let mut elements = self.read(moved.clone())?;
        elements.insert((gap - moved.start) as usize, element);
        let first = self.extend(side).min(moved.start);
        self.write(first, elements).map(|()| true)
    }

    fn remove(&mut self, search: &Search) -> Result<usize, Reason> {
        let mut found = self.find(search)?;
        found.sort_unstable();
        let Some((&first, &last)) = found.first().zip(found.last()) else { return Ok(0) };
        let (side, moved) = self.shorter_side(first..last + 1);
        let kept = moved.clone().zip(self.read(moved.clone())?);
        let kept = kept.filter(|(position, _)| found.binary_search(position).is_err());
        let start = moved.start + if side == Side::Left { found.len() as i64 } else { 0 };
        self.write(start, kept.map(|(_, element)| element))?;
        Ok(self.pop(side, found.len() as u64)?.len())
    }

    /// The nearer end to some positions, and all from that end through them.
    fn shorter_side(&self, positions: Range<i64>) -> (Side, Range<i64>) {
        let (left, right) = (self.all.start..positions.end, positions.start..self.all.end);
        if length(&left) < length(&right) { (Side::Left, left) } else { (Side::Right, right) }
    }

    fn keep(&mut self, kept: Range<i64>) -> Result<(), Reason> {
        let (left, right) =
            ((kept.start - self.all.start) as u64, (self.all.end - kept.end) as u64);
        if ordered::is_rebuilt(left + right, length(&kept) as u64, self.rows)? {
            coverage::reached("a list is rebuilt from the elements that stay");
            let elements = self.read(kept.clone())?;
            self.rows.clear();
            self.all = kept;
            return self.write(self.all.start, elements);
        }
        self.pop(Side::Left, left)?;
        self.pop(Side::Right, right).map(drop)
    }
}
