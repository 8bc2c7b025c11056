//! What the steps on a list mean. Only the feed and backups show where its positions begin.

use std::collections::BTreeMap;

use tallyport_model::{
    Blob,
    collections::list::{ListStep, Search, Side},
    control::{Content, Entry},
    step::{Output, Reason},
};

use super::sequential::Value;

/// Each element by its position.
pub type Positions = BTreeMap<i64, Blob>;

/// Whether a row of a list holds an element that has yet to be given its position.
pub fn is_in_tail(place: u32, name: &[u8]) -> bool {
    place == (1 << 31) + 1 && name.len() == 44 && name.iter().all(u8::is_ascii_digit)
}

/// Gives each element in a list's tail the position that it will have, as a field. A key's other rows come first.
#[derive(Default)]
pub struct Tails(BTreeMap<Blob, i64>);

impl Tails {
    pub fn place(&mut self, mut entry: Entry) -> Entry {
        if let Content::Field { field, .. } = &entry.content
            && let Some(position) = tallyport_model::integer(field)
        {
            let last = self.0.entry(entry.name.clone()).or_insert(position);
            *last = position.max(*last);
        } else if let Content::Row { place, name, value } = &entry.content
            && is_in_tail(*place, name)
        {
            let last = self.0.entry(entry.name.clone()).or_insert(-1);
            *last += 1;
            entry.content = Content::Field { field: (*last).into(), value: value.clone() };
        }
        entry
    }
}

/// Gives an element in a list's tail the last position at which these entries have it in that list. Any other
/// entry stays as it is, and so does an element that they lack.
pub fn place_among<'a>(entry: Entry, expected: impl Iterator<Item = &'a Entry>) -> Entry {
    let Content::Row { place, name, value: element } = &entry.content else { return entry };
    let equal = expected.filter_map(|it| match &it.content {
        Content::Field { field, value } if it.name == entry.name && value == element => {
            Some((tallyport_model::integer(field)?, it))
        }
        _ => None,
    });
    let last = is_in_tail(*place, name).then(|| equal.max_by_key(|it| it.0)).flatten();
    last.map(|it| it.1.clone()).unwrap_or(entry)
}

/// The name of the entry's row, if that is in a list's tail.
pub fn name_in_tail(entry: &Entry) -> Option<&Blob> {
    let Content::Row { place, name, .. } = &entry.content else { return None };
    is_in_tail(*place, name).then_some(name)
}

struct Model {
    first: i64,
    elements: Vec<Blob>,
}

impl Value {
    /// Runs a step on a value that has been parted from its expiry.
    pub(super) fn apply_to_list(&mut self, step: ListStep) -> Result<Output, Reason> {
        let mut model = match self {
            Value::Missing => Model { first: 0, elements: Vec::new() },
            Value::List(all) => Model {
                first: *all.keys().next().expect("no list is empty"),
                elements: all.values().cloned().collect(),
            },
            _ => return Err(Reason::WrongType),
        };
        let output = model.run(step)?;
        *self = Value::of_positions((model.first..).zip(model.elements).collect());
        Ok(output)
    }

    /// Appends elements, unless there are some and it is no list.
    pub(super) fn followed_by(mut self, elements: &[Blob]) -> Option<Value> {
        let append = |it: &Blob| self.apply_to_list(ListStep::Append(it.clone())).ok().map(drop);
        elements.iter().try_for_each(append).map(|()| self)
    }

    /// Parts a list from so many of its last elements.
    pub(super) fn without_last(&self, count: usize) -> Option<(Value, Vec<Blob>)> {
        let Value::List(all) = self else {
            return (count == 0).then(|| (self.clone(), Vec::new()));
        };
        let mut all = Vec::from_iter(all.clone());
        let last = all.split_off(all.len().checked_sub(count)?).into_iter().map(|it| it.1);
        Some((Value::of_positions(all.into_iter().collect()), last.collect()))
    }

    pub(super) fn of_positions(all: Positions) -> Value {
        if all.is_empty() { Value::Missing } else { Value::List(all) }
    }
}

impl Model {
    fn run(&mut self, step: ListStep) -> Result<Output, Reason> {
        let length = self.elements.len() as i64;
        let absolute = |index: i64| if index < 0 { index + length } else { index };
        let listing =
            |all: Vec<Blob>| Output::Fields(all.iter().map(|it| (&**it, &[][..])).collect());
        let between = |first, last| {
            let wanted =
                (0..length).filter(|index| (absolute(first)..=absolute(last)).contains(index));
            wanted.map(|index| self.elements[index as usize].clone()).collect()
        };
        Ok(match step {
            ListStep::Push { side, elements, creates } => {
                elements
                    .into_iter()
                    .filter(|_| creates || length > 0)
                    .for_each(|it| self.push(side, it));
                Output::Integer(self.elements.len() as i64)
            }
            ListStep::Append(element) => {
                self.push(Side::Right, element);
                Output::Nil
            }
            ListStep::Pop(..) if length == 0 => Output::Nil,
            ListStep::Pop(side, count) => {
                listing((0..count).map_while(|_| self.pop(side)).collect())
            }
            ListStep::Rotate(from, to) => self
                .pop(from)
                .inspect(|it| self.push(to, it.clone()))
                .map_or(Output::Nil, Output::String),
            ListStep::Length => Output::Integer(length),
            ListStep::Get(index) => self
                .elements
                .get(absolute(index) as usize)
                .cloned()
                .map_or(Output::Nil, Output::String),
            ListStep::Slice(first, last) => listing(between(first, last)),
            ListStep::Set(index, element) => {
                let fault = if length == 0 { Reason::Guard } else { Reason::Overflow };
                *self.elements.get_mut(absolute(index) as usize).ok_or(fault)? = element;
                Output::Nil
            }
            ListStep::Insert { side, pivot, element } => {
                let Some(index) = self.elements.iter().position(|it| *it == pivot) else {
                    return Ok(Output::Integer(-length.min(1)));
                };
                let index = index + usize::from(side == Side::Right);
                self.first -= i64::from(2 * index < self.elements.len());
                self.elements.insert(index, element);
                Output::Integer(length + 1)
            }
            ListStep::Remove(search) => {
                let (found, mut indexes) = (self.find(&search), 0..);
                let ends = found.first().zip(found.last());
                if ends.is_some_and(|(one, other)| one + other + 1 < length) {
                    self.first += found.len() as i64;
                }
                self.elements
                    .retain(|_| indexes.next().is_some_and(|index| !found.contains(&index)));
                Output::Integer(found.len() as i64)
            }
            ListStep::Find(search) => {
                listing(self.find(&search).into_iter().map(Blob::from).collect())
            }
            ListStep::Trim(first, last) => {
                self.elements = between(first, last);
                self.first += absolute(first).clamp(0, length);
                Output::Nil
            }
        })
    }

    fn push(&mut self, side: Side, element: Blob) {
        self.first -= i64::from(side == Side::Left);
        self.elements.insert(if side == Side::Left { 0 } else { self.elements.len() }, element);
    }

    fn pop(&mut self, side: Side) -> Option<Blob> {
        let last = self.elements.len().checked_sub(1)?;
        self.first += i64::from(side == Side::Left);
        Some(self.elements.remove(if side == Side::Left { 0 } else { last }))
    }

    fn find(&self, search: &Search) -> Vec<i64> {
        let mut all = Vec::from_iter((0..).zip(&self.elements));
        if search.from == Side::Right {
            all.reverse();
        }
        let equal =
            all.into_iter().take(search.reach as usize).filter(|it| *it.1 == search.element);
        equal.skip(search.skipped as usize).take(search.limit as usize).map(|it| it.0).collect()
    }
}
