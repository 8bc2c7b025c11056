//! A sorted run holds the net change that some checkpoints made to each row, in the order of the rows' names.
//!
//! Runs never change. They are built and merged front to back, which the processor's caches make
//! many times cheaper than finding each row's place in a tree.

use std::{cmp::Ordering, sync::Arc};

use bytes::Bytes;
use tallyport_model::{
    HashMap,
    codec::Malformed,
    rows::{Change, Changes},
};

/// A value of this size has an allocation of its own, so that merging does not copy it.
const LARGE_BYTES: usize = 512;

/// With this many rows to a word of the filter, it lets one absent row in fifty through.
const ROWS_A_WORD: usize = 4;

/// Names are compared whole if only so many begin alike, or if they agree for so many bytes.
const FEW_TIES: usize = 3;
const DEEPEST_SORT: usize = 64;

#[derive(Default)]
pub struct Run {
    slots: Vec<Slot>,
    /// Each row's name, and then its value if that is small.
    packed: Vec<u8>,
    large: Vec<Arc<[u8]>>,
    large_bytes: usize,
    /// Two bits in one word for each row's head, so that most searches in vain cost one load.
    filter: Vec<u64>,
}

struct Slot {
    head: u64,
    start: u32,
    name_length: u32,
    /// A length or an index, as `kind` says.
    value: u32,
    kind: Kind,
    fresh: bool,
}

enum Kind {
    Deleted,
    Packed,
    Large,
}

/// What became of one row.
#[derive(Clone, Copy)]
pub struct Outcome<'a> {
    /// The start of the name, which settles most comparisons without following a pointer.
    head: u64,
    pub name: &'a [u8],
    value: Value<'a>,
    /// The row did not exist before, so if it is deleted nobody need hear of it.
    fresh: bool,
}

#[derive(Clone, Copy)]
enum Value<'a> {
    Deleted,
    Plain(&'a [u8]),
    Shared(&'a Arc<[u8]>),
}

impl<'a> Outcome<'a> {
    /// `None` if the row was deleted.
    pub fn value(&self) -> Option<&'a [u8]> {
        match self.value {
            Value::Deleted => None,
            Value::Plain(value) => Some(value),
            Value::Shared(value) => Some(value),
        }
    }

    fn order(&self, other: &Outcome) -> Ordering {
        self.head.cmp(&other.head).then_with(|| self.name.cmp(other.name))
    }

    fn then(self, later: Outcome<'a>) -> Outcome<'a> {
        Outcome { fresh: self.fresh, ..later }
    }

    fn packed_size(&self) -> usize {
        self.name.len() + self.value().map(<[u8]>::len).filter(|&it| it < LARGE_BYTES).unwrap_or(0)
    }

    fn matters(&self) -> bool {
        !(self.fresh && matches!(self.value, Value::Deleted))
    }
}

/// What a checkpoint comes to.
pub struct Net<'a> {
    /// Every row under these is deleted first.
    pub prefixes: Vec<&'a [u8]>,
    pub run: Run,
}

impl Net<'_> {
    pub fn of(bodies: &[Bytes]) -> Result<Net<'_>, Malformed> {
        let (mut steps, mut prefixes) = (Vec::<Outcome>::new(), Vec::new());
        for change in bodies.iter().flat_map(|body| Changes::decode(body)) {
            let (name, value, fresh) = match change? {
                Change::Put { row, value } => (row, Value::Plain(value), false),
                Change::Create { row, value } => (row, Value::Plain(value), true),
                Change::Delete { row } => (row, Value::Deleted, false),
                Change::DeleteAll { prefix } => {
                    steps.retain(|step| !step.name.starts_with(prefix));
                    prefixes.push(prefix);
                    continue;
                }
            };
            steps.push(Outcome { head: head(name), name, value, fresh });
        }
        let mut outcomes = one_for_each_row(steps);
        outcomes.retain(Outcome::matters);
        let bytes = outcomes.iter().map(Outcome::packed_size).sum();
        Ok(Net { prefixes, run: Run::gather(in_order(&outcomes), outcomes.len(), bytes) })
    }
}

/// Folds each row's changes, which are in the order of the log, into one outcome. Many rows cancel
/// out, and hashing a row costs much less than sorting it.
fn one_for_each_row(steps: Vec<Outcome>) -> Vec<Outcome> {
    let mut places = HashMap::with_capacity_and_hasher(steps.len(), Default::default());
    let mut outcomes = Vec::with_capacity(steps.len());
    for step in steps {
        let place = *places.entry(step.name).or_insert(outcomes.len());
        match outcomes.get_mut(place) {
            Some(earlier) => *earlier = Outcome::then(*earlier, step),
            None => outcomes.push(step),
        }
    }
    outcomes
}

/// Sorts by name, eight bytes at a time, so that nearly every comparison is of two integers.
fn in_order<'a>(outcomes: &[Outcome<'a>]) -> impl Iterator<Item = Outcome<'a>> {
    let mut keys: Vec<_> = outcomes.iter().enumerate().map(|(at, it)| (it.head, at)).collect();
    sort_from(0, &mut keys, outcomes);
    keys.into_iter().map(|(_, at)| outcomes[at])
}

/// The keys' names agree before `offset`, and each key holds its name's next eight bytes.
fn sort_from(offset: usize, keys: &mut [(u64, usize)], outcomes: &[Outcome]) {
    keys.sort_unstable_by_key(|key| key.0);
    let offset = offset + size_of::<u64>();
    for tied in keys.chunk_by_mut(|a, b| a.0 == b.0) {
        if tied.len() <= FEW_TIES || offset >= DEEPEST_SORT {
            tied.sort_unstable_by_key(|key| outcomes[key.1].name);
            continue;
        }
        for key in &mut *tied {
            key.0 = head(outcomes[key.1].name.get(offset..).unwrap_or_default());
        }
        sort_from(offset, tied, outcomes);
    }
}

impl Run {
    /// One run in place of these, which are listed oldest first.
    pub fn merged(runs: &[Arc<Run>]) -> Run {
        let rows = runs.iter().map(|run| run.rows()).sum();
        let bytes = runs.iter().map(|run| run.packed.len()).sum();
        Run::gather(Outcomes::starting_at(runs, &[]), rows, bytes)
    }

    fn gather<'a>(outcomes: impl Iterator<Item = Outcome<'a>>, rows: usize, bytes: usize) -> Run {
        let (slots, packed) = (Vec::with_capacity(rows), Vec::with_capacity(bytes));
        let mut run = Run { slots, packed, ..Run::default() };
        outcomes.for_each(|outcome| run.push(outcome));
        run.slots.shrink_to_fit();
        run.packed.shrink_to_fit();
        run.filter = vec![0; run.rows() / ROWS_A_WORD + 1];
        for slot in &run.slots {
            let (word, bits) = filter_bits(slot.head, run.filter.len());
            run.filter[word] |= bits;
        }
        run
    }

    fn push(&mut self, Outcome { head, name, value, fresh }: Outcome) {
        let narrow = |number: usize| u32::try_from(number).expect("a run is far below 4 GiB");
        let (start, name_length) = (narrow(self.packed.len()), narrow(name.len()));
        self.packed.extend_from_slice(name);
        let (kind, value) = match value {
            Value::Deleted => (Kind::Deleted, 0),
            Value::Plain(value) if value.len() < LARGE_BYTES => {
                self.packed.extend_from_slice(value);
                (Kind::Packed, value.len())
            }
            Value::Plain(value) => (Kind::Large, self.keep(value.into())),
            Value::Shared(value) => (Kind::Large, self.keep(value.clone())),
        };
        self.slots.push(Slot { head, start, name_length, value: narrow(value), kind, fresh });
    }

    fn keep(&mut self, value: Arc<[u8]>) -> usize {
        self.large_bytes += value.len();
        self.large.push(value);
        self.large.len() - 1
    }

    pub fn rows(&self) -> usize {
        self.slots.len()
    }

    pub fn size(&self) -> usize {
        let tables =
            size_of_val(&*self.slots) + size_of_val(&*self.large) + size_of_val(&*self.filter);
        tables + self.packed.len() + self.large_bytes
    }

    pub fn find(&self, name: &[u8]) -> Option<Outcome<'_>> {
        self.may_have(head(name))
            .then(|| self.at(self.place_of(name)))?
            .filter(|outcome| outcome.name == name)
    }

    /// False only if no row's name starts like this.
    pub fn may_have_prefix(&self, prefix: &[u8]) -> bool {
        prefix.len() < size_of::<u64>() || self.may_have(head(prefix))
    }

    fn may_have(&self, head: u64) -> bool {
        let (word, bits) = filter_bits(head, self.filter.len());
        self.filter[word] & bits == bits
    }

    /// How many rows come before this name.
    fn place_of(&self, name: &[u8]) -> usize {
        let head = head(name);
        let order = |slot: &Slot| slot.head.cmp(&head).then_with(|| self.split(slot).0.cmp(name));
        self.slots.partition_point(|slot| order(slot).is_lt())
    }

    fn at(&self, place: usize) -> Option<Outcome<'_>> {
        let slot = self.slots.get(place)?;
        let (name, rest) = self.split(slot);
        let value = match slot.kind {
            Kind::Deleted => Value::Deleted,
            Kind::Packed => Value::Plain(&rest[..slot.value as usize]),
            Kind::Large => Value::Shared(&self.large[slot.value as usize]),
        };
        Some(Outcome { head: slot.head, name, value, fresh: slot.fresh })
    }

    /// A slot's name, and all that follows it.
    fn split(&self, slot: &Slot) -> (&[u8], &[u8]) {
        self.packed[slot.start as usize..].split_at(slot.name_length as usize)
    }
}

fn head(name: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|index| name.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(name.first_chunk().copied().unwrap_or_else(padded))
}

fn filter_bits(head: u64, words: usize) -> (usize, u64) {
    let hash = xxhash_rust::xxh3::xxh3_64(&head.to_le_bytes());
    let word = ((hash >> 32) * words as u64) >> 32;
    (word as usize, 1 << (hash % 64) | 1 << (hash / 64 % 64))
}

/// What several runs did between them, in the order of names.
pub struct Outcomes<'a> {
    /// For each run that has rows left, oldest first: the next of them, and its place.
    fronts: Vec<(Outcome<'a>, &'a Run, usize)>,
}

impl<'a> Outcomes<'a> {
    pub fn starting_at(runs: impl IntoIterator<Item = &'a Arc<Run>>, name: &[u8]) -> Outcomes<'a> {
        let front = |run: &'a Arc<Run>| {
            let place = run.place_of(name);
            Some((run.at(place)?, &**run, place))
        };
        Outcomes { fronts: runs.into_iter().filter_map(front).collect() }
    }
}

impl<'a> Iterator for Outcomes<'a> {
    type Item = Outcome<'a>;

    fn next(&mut self) -> Option<Outcome<'a>> {
        loop {
            // Of equals this gives the first, which is the oldest.
            let (mut index, &(mut outcome, ..)) =
                self.fronts.iter().enumerate().min_by(|(_, a), (_, b)| a.0.order(&b.0))?;
            loop {
                let (front, run, place) = &mut self.fronts[index];
                *place += 1;
                if let Some(next) = run.at(*place) {
                    (*front, index) = (next, index + 1);
                } else {
                    self.fronts.remove(index);
                }
                let newer = &self.fronts[index..];
                let Some(same) = newer.iter().position(|it| it.0.order(&outcome).is_eq()) else {
                    break;
                };
                (outcome, index) = (outcome.then(newer[same].0), index + same);
            }
            if outcome.matters() {
                return Some(outcome);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(changes: &[Change]) -> Arc<Run> {
        let mut body = Changes::default();
        changes.iter().for_each(|change| body.push(*change));
        Arc::new(Net::of(&[body.take()]).unwrap().run)
    }

    /// Checks both ways in which changes meet: within a run, and as runs are merged.
    fn assert_outcomes(changes: &[Change], expected: &[(&[u8], Option<&[u8]>)]) {
        let apart: Vec<_> = changes.iter().map(|change| run(&[*change])).collect();
        for run in [run(changes), Arc::new(Run::merged(&apart))] {
            let outcomes = (0..run.rows()).map(|place| run.at(place).unwrap());
            assert_eq!(outcomes.map(|it| (it.name, it.value())).collect::<Vec<_>>(), expected);
        }
    }

    #[test]
    fn the_last_change_wins_and_rows_come_in_order() {
        let large = [7; LARGE_BYTES];
        let changes = [
            Change::Put { row: b"b", value: b"1" },
            Change::Delete { row: b"a\0" },
            Change::Put { row: b"b", value: &large },
            Change::Put { row: b"a", value: b"3" },
        ];
        assert_outcomes(&changes, &[(b"a", Some(b"3")), (b"a\0", None), (b"b", Some(&large))]);
    }

    #[test]
    fn names_that_begin_alike_come_in_order_whatever_their_lengths() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut name = || {
            let (zeros, others) = (random.usize(..2 * DEEPEST_SORT), random.usize(..4));
            std::iter::repeat_n(0, zeros).chain((0..others).map(|_| random.u8(..3))).collect()
        };
        let names: Vec<Vec<u8>> = (0..3000).map(|_| name()).collect();
        let changes: Vec<_> = names.iter().map(|row| Change::Delete { row }).collect();
        let (run, expected) = (run(&changes), std::collections::BTreeSet::from_iter(&names));
        assert!((0..run.rows()).map(|place| run.at(place).unwrap().name).eq(expected));
    }

    #[test]
    fn a_create_cancels_a_delete_only_if_it_came_first() {
        let (create, delete) =
            (Change::Create { row: b"a", value: b"" }, Change::Delete { row: b"a" });
        assert_outcomes(&[create, delete], &[]);
        assert_outcomes(&[delete, create, delete], &[(b"a", None)]);
    }
}
