//! Every value that one key has had, in timestamp order, and which of them a request could see.

use tallyport_model::{
    Blob, Timestamp,
    collections::{List, OrderedKind, SortedSet, list::ListStep, sorted_set::SortedSetStep},
    step::{Op, ReadOp, WriteOp},
};

use super::sequential::Value;
use crate::rng::Time;

/// The fields or members that an operation is confined to, unless it needs the whole key. An append has none.
pub fn parts(op: &Op) -> Option<Vec<Blob>> {
    match op {
        _ if let Some(field) = op.field() => Some(vec![field.clone()]),
        Op::ReadOp(ReadOp::IsMember(member) | ReadOp::MemberGuard { member, .. }) => {
            Some(vec![member.clone()])
        }
        Op::WriteOp { edit, .. } if let WriteOp::Insert(it) | WriteOp::Remove(it) = &**edit => {
            Some(vec![it.clone()])
        }
        _ if let Some(ListStep::Append(_)) = List::step(op) => Some(Vec::new()),
        _ => match SortedSet::step(op)? {
            SortedSetStep::Add { members, .. } => {
                Some(members.into_iter().map(|it| it.1).collect())
            }
            SortedSetStep::Remove(members) => Some(members),
            SortedSetStep::Increment { member, .. }
            | SortedSetStep::Score(member)
            | SortedSetStep::Guard(member, _) => Some(vec![member]),
            _ => None,
        },
    }
}

/// Whether an operation takes in all of this field or member, or of the whole key.
fn covers(op: &Op, field: Option<&Blob>) -> bool {
    parts(op).is_none_or(|parts| field.is_some_and(|field| parts.contains(field)))
}

#[derive(Debug)]
pub struct Version {
    pub at: Timestamp,
    pub call: usize,
    pub sent: Time,
    /// From this moment the commit was a fact: a client had heard of it, or a replica stored it.
    pub known: Time,
    /// The steps that changed the key.
    pub writes: Vec<Op>,
    pub value: Value,
}

impl Version {
    /// Whether a step on `field`, or on the whole key, depends on this version.
    fn touches(&self, field: Option<&Blob>) -> bool {
        self.writes.iter().any(|op| field.is_none() || covers(op, field))
    }

    /// Whether it conflicts with everything else that touches `field`. Adds do not, and neither
    /// do appends or writes to different fields or members, so those may take their timestamps in any order.
    fn excludes(&self, field: Option<&Blob>) -> bool {
        self.writes.iter().any(|op| covers(op, field) && !matches!(op, Op::Add { .. }))
    }
}

#[derive(Debug, Default)]
pub struct Timeline {
    versions: Vec<Version>,
    /// The places of the versions that were known before all later ones. It spares a search through
    /// all of a hot key's versions for each request.
    known_first: Vec<usize>,
}

impl Timeline {
    pub fn push(&mut self, version: Version) {
        while self.known_first.pop_if(|it| self.versions[*it].known >= version.known).is_some() {}
        self.known_first.push(self.versions.len());
        self.versions.push(version);
    }

    pub fn latest(&self) -> &Value {
        self.after(self.versions.len())
    }

    pub fn value_at(&self, at: Timestamp) -> &Value {
        self.after(self.count_at(at))
    }

    /// The values just before and just after the call that committed at `at`.
    pub fn around(&self, at: Timestamp, call: usize) -> (&Value, &Value) {
        let end = self.count_at(at);
        let mut tied = (0..end).rev().take_while(|&place| self.versions[place].at == at);
        match tied.find(|&place| self.versions[place].call == call) {
            Some(place) => (self.after(place), self.after(place + 1)),
            None => (self.after(end), self.after(end)),
        }
    }

    pub fn later_than(&self, at: Timestamp) -> &[Version] {
        &self.versions[self.count_at(at)..]
    }

    /// A version above `at` that a request for `field`, sent at `sent`, should have come after.
    pub fn missed(&self, field: Option<&Blob>, at: Timestamp, sent: Time) -> Option<&Version> {
        let known = self.known_first.partition_point(|&place| self.versions[place].known < sent);
        let last = *self.known_first[..known].last()?;
        let later = self.versions.get(self.count_at(at)..=last)?;
        later.iter().find(|version| version.known < sent && version.touches(field))
    }

    /// The values that a step on `field` may have met between `sent` and `heard`.
    pub fn seen_between(
        &self,
        field: Option<&Blob>,
        sent: Time,
        heard: Time,
    ) -> impl Iterator<Item = &Value> {
        let before = |version: &Version| version.known < sent && version.touches(field);
        let mut first = self.versions.iter().rposition(before).map_or(0, |index| index + 1);
        for (index, version) in self.versions[..first].iter().enumerate().rev() {
            if version.excludes(field) {
                break;
            }
            if version.touches(field) && version.known >= sent {
                first = index;
            }
        }
        let last =
            self.versions.iter().rposition(|version| version.sent <= heard).map_or(0, |i| i + 1);
        (first..=last).map(|count| self.after(count))
    }

    fn count_at(&self, at: Timestamp) -> usize {
        self.versions.partition_point(|version| version.at <= at)
    }

    fn after(&self, count: usize) -> &Value {
        self.versions[..count].last().map_or(&Value::Missing, |version| &version.value)
    }
}
