//! A sorted run holds the net change that some checkpoints made to each row, in the order of the rows' names.
//!
//! Runs never change. They are built and merged front to back, which the processor's caches make
//! many times cheaper than finding each row's place in a tree.

use std::{cmp::Ordering, hash::BuildHasher, sync::Arc};

use bytes::Bytes;
use smallvec::SmallVec;
use tallyport_model::{
    ProcessSeed,
    codec::Malformed,
    prefetch,
    rows::{Change, Changes, names::Prefix},
};

use super::keys::TIMED_RECEIPTS;
use crate::limits::engine_run::{
    DEEPEST_SORT, FEW_TIES, LARGE_BYTES, LOOK_AHEAD, RECENT_ROWS, ROWS_A_MARK, ROWS_A_WORD,
};

/// So many runs can be merged at once.
pub const MOST_RUNS: usize = u64::BITS as usize;

#[derive(Default)]
pub struct Run {
    slots: Vec<Slot>,
    /// Each row's name, and then its value if that is small.
    packed: Vec<u8>,
    large: Vec<Arc<[u8]>>,
    large_bytes: usize,
    /// Two bits in one word for each row's [key](filter_key), so that most searches in vain cost one load.
    filter: Vec<u64>,
    /// The head of every few rows. These are dense enough to stay in the cache while a search narrows.
    marks: Vec<u64>,
    /// The highest head of each [kind of row](kind_of). A new ID's receipt lies above all that are
    /// stored, so the search for it needs no filter.
    highest: [u64; Prefix::ALL.len()],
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

#[derive(Clone, Copy)]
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
}

impl<'a> Outcome<'a> {
    /// `None` if the row was deleted.
    pub fn value(&self) -> Option<&'a [u8]> {
        match self.value {
            Value::Deleted => None,
            Value::Plain(value) => Some(value),
        }
    }

    fn then(self, later: Outcome<'a>) -> Outcome<'a> {
        Outcome { fresh: self.fresh, ..later }
    }

    fn packed_size(&self) -> usize {
        self.name.len() + self.value().map(<[u8]>::len).filter(|&it| it < LARGE_BYTES).unwrap_or(0)
    }

    /// False for a row that came and went.
    pub fn matters(&self) -> bool {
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
        let bytes = bodies.iter().map(Bytes::len).sum();
        let (mut folded, mut prefixes) = (Folded::for_bytes(bytes), Vec::new());
        for (place, body) in bodies.iter().enumerate() {
            bodies.get(place + 1).into_iter().for_each(|next| prefetch(&**next));
            for change in Changes::decode(body) {
                let (name, value, fresh) = match change? {
                    Change::Put { row, value } => (row, Value::Plain(value), false),
                    Change::Create { row, value } => (row, Value::Plain(value), true),
                    Change::Delete { row } => (row, Value::Deleted, false),
                    Change::DeleteAll { prefix } => {
                        folded.forget(prefix);
                        prefixes.push(prefix);
                        continue;
                    }
                };
                folded.add(Outcome { head: head(name), name, value, fresh });
            }
        }
        Ok(Net { prefixes, run: folded.into_run() })
    }
}

/// A checkpoint's changes, in the order of the log. Each is folded into its row's last if that was
/// recent, as an intent's is when it is deleted. Sorting brings the rest together.
struct Folded<'a> {
    outcomes: Vec<Outcome<'a>>,
    /// By part of a name's hash: another part of it, and the place of that row's last outcome.
    recent: Vec<(u32, u32)>,
}

impl<'a> Folded<'a> {
    const NOWHERE: (u32, u32) = (0, u32::MAX);

    fn for_bytes(bytes: usize) -> Folded<'a> {
        let rows = (bytes / size_of::<Outcome>()).min(16 * RECENT_ROWS);
        let recent = vec![Folded::NOWHERE; rows.next_power_of_two().min(RECENT_ROWS)];
        Folded { outcomes: Vec::with_capacity(rows), recent }
    }

    #[inline]
    fn add(&mut self, outcome: Outcome<'a>) {
        let (hash, mask) = (rough_hash(outcome.head, outcome.name), self.recent.len() - 1);
        let (recent, tag) = (&mut self.recent[hash as usize & mask], (hash >> 32) as u32);
        match self.outcomes.get_mut(recent.1 as usize) {
            Some(last) if recent.0 == tag && last.name == outcome.name => {
                // mutant: fold_keeps_freshness
                *last = last.then(outcome)
            }
            _ => {
                *recent = (tag, narrow(self.outcomes.len()));
                self.outcomes.push(outcome);
            }
        }
    }

    fn forget(&mut self, prefix: &[u8]) {
        self.outcomes.retain(|outcome| !outcome.name.starts_with(prefix));
        self.recent.fill(Folded::NOWHERE);
    }

    /// Sorts by name, eight bytes at a time, so that nearly every comparison is of two integers.
    fn into_run(self) -> Run {
        let (outcomes, mut bytes) = (&self.outcomes, 0);
        let mut keys = Vec::with_capacity(outcomes.len());
        for (at, outcome) in outcomes.iter().enumerate().filter(|(_, it)| it.matters()) {
            bytes += outcome.packed_size();
            keys.push((outcome.head, at));
        }
        sort_from(0, &mut keys, outcomes);
        let mut ahead = keys.iter().skip(LOOK_AHEAD);
        let rows = keys.chunk_by(|a, b| {
            ahead.next().into_iter().for_each(|key| prefetch(outcomes[key.1].name));
            a.0 == b.0 && outcomes[a.1].name == outcomes[b.1].name
        });
        let net =
            rows.filter_map(|row| row.iter().map(|key| outcomes[key.1]).reduce(Outcome::then));
        Run::gather(keys.len(), bytes, |run| {
            net.filter(Outcome::matters).for_each(|it| run.push(it))
        })
    }
}

/// The keys' names agree before `offset`, and each key holds its name's next eight bytes. The outcomes
/// of one row stay in their order.
fn sort_from(offset: usize, keys: &mut [(u64, usize)], outcomes: &[Outcome]) {
    keys.sort_unstable_by_key(|key| key.0);
    let offset = offset + size_of::<u64>();
    for tied in keys.chunk_by_mut(|a, b| a.0 == b.0) {
        if tied.len() <= FEW_TIES || offset >= DEEPEST_SORT {
            tied.sort_unstable_by_key(|key| (outcomes[key.1].name, key.1));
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
        let mut outcomes = Outcomes::starting_at(runs, &[]);
        Run::gather(rows, bytes, |merged| {
            while let Some((run, slot, fresh)) = outcomes.next_slot() {
                let mut copy = Slot { start: narrow(merged.packed.len()), fresh, ..*slot };
                let mut length = slot.name_length;
                match slot.kind {
                    Kind::Deleted if fresh => continue,
                    Kind::Deleted => {}
                    Kind::Packed => length += slot.value,
                    Kind::Large => {
                        copy.value = narrow(merged.keep(run.large[slot.value as usize].clone()))
                    }
                }
                merged
                    .packed
                    .extend_from_slice(&run.packed[slot.start as usize..][..length as usize]);
                merged.slots.push(copy);
            }
        })
    }

    fn gather(rows: usize, bytes: usize, fill: impl FnOnce(&mut Run)) -> Run {
        let (slots, packed) = (Vec::with_capacity(rows), Vec::with_capacity(bytes));
        let mut run = Run { slots, packed, ..Run::default() };
        fill(&mut run);
        run.slots.shrink_to_fit();
        run.packed.shrink_to_fit();
        run.marks = run.slots.iter().step_by(ROWS_A_MARK).map(|slot| slot.head).collect();
        run.filter = vec![0; run.rows() / ROWS_A_WORD + 1];
        for slot in &run.slots {
            let hash = ProcessSeed.hash_one(filter_key(slot.head, || run.split(slot).0));
            let (word, bits) = filter_bits(hash, run.filter.len());
            run.filter[word] |= bits;
            run.highest[kind_of(slot.head)] = slot.head;
        }
        run
    }

    #[inline(always)]
    fn push(&mut self, Outcome { head, name, value, fresh }: Outcome) {
        let (start, name_length) = (narrow(self.packed.len()), narrow(name.len()));
        self.packed.extend_from_slice(name);
        let (kind, value) = match value {
            Value::Deleted => (Kind::Deleted, 0),
            Value::Plain(value) if value.len() < LARGE_BYTES => {
                self.packed.extend_from_slice(value);
                (Kind::Packed, value.len())
            }
            Value::Plain(value) => (Kind::Large, self.keep(value.into())),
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

    /// The names of the rows that it deletes.
    pub fn deleted(&self) -> impl Iterator<Item = &[u8]> {
        let deleted = self.slots.iter().filter(|slot| matches!(slot.kind, Kind::Deleted));
        deleted.map(|slot| self.split(slot).0)
    }

    pub fn size(&self) -> usize {
        let tables =
            size_of_val(&*self.slots) + size_of_val(&*self.large) + size_of_val(&*self.filter);
        tables + size_of_val(&*self.marks) + self.packed.len() + self.large_bytes
    }

    /// What the newest of these runs that has the row did to it.
    #[inline]
    pub fn find_in<'a>(runs: &'a [Arc<Run>], name: &[u8]) -> Option<Outcome<'a>> {
        among(runs, Run::filter(runs, name)).rev().find_map(|run| run.find(name))
    }

    /// Those of the runs that may have a row whose name starts like this.
    pub fn with_prefix<'a>(
        runs: &'a [Arc<Run>],
        prefix: &[u8],
    ) -> impl Iterator<Item = &'a Arc<Run>> + use<'a> {
        let is_filtered = prefix.len() >= size_of::<u64>() && !prefix.starts_with(TIMED_RECEIPTS);
        among(runs, if is_filtered { Run::filter(runs, prefix) } else { u64::MAX })
    }

    /// A bit for each run whose filter lets the name through. No load waits for another.
    #[inline]
    fn filter(runs: &[Arc<Run>], name: &[u8]) -> u64 {
        let head = head(name);
        let hash = ProcessSeed.hash_one(filter_key(head, || name));
        let may_have = |run: &Run| {
            let (word, bits) = filter_bits(hash, run.filter.len());
            head <= run.highest[kind_of(head)] && run.filter[word] & bits == bits
        };
        runs.iter().rev().fold(0, |bits, run| bits << 1 | u64::from(may_have(run)))
    }

    fn find(&self, name: &[u8]) -> Option<Outcome<'_>> {
        self.at(self.place_of(name)).filter(|outcome| outcome.name == name)
    }

    /// How many rows come before this name.
    fn place_of(&self, name: &[u8]) -> usize {
        let head = head(name);
        let order = |slot: &Slot| slot.head.cmp(&head).then_with(|| self.split(slot).0.cmp(name));
        let before = self.marks.partition_point(|&mark| mark < head).saturating_sub(1);
        let after = before + self.marks[before..].iter().take(2).filter(|&&it| it <= head).count();
        // Any number of rows may share a head.
        let is_bounded = self.marks.get(after).is_some_and(|&mark| mark > head);
        let end = if is_bounded { after * ROWS_A_MARK } else { self.slots.len() };
        let slots = &self.slots[before * ROWS_A_MARK..end];
        slots.iter().step_by(2).take(ROWS_A_MARK).for_each(prefetch);
        before * ROWS_A_MARK + slots.partition_point(|slot| order(slot).is_lt())
    }

    #[inline]
    fn at(&self, place: usize) -> Option<Outcome<'_>> {
        self.slots.get(place).map(|slot| self.outcome(slot))
    }

    #[inline]
    fn outcome(&self, slot: &Slot) -> Outcome<'_> {
        let (name, rest) = self.split(slot);
        let value = match slot.kind {
            Kind::Deleted => Value::Deleted,
            Kind::Packed => Value::Plain(&rest[..slot.value as usize]),
            Kind::Large => Value::Plain(&self.large[slot.value as usize]),
        };
        Outcome { head: slot.head, name, value, fresh: slot.fresh }
    }

    /// A slot's name, and all that follows it.
    fn split(&self, slot: &Slot) -> (&[u8], &[u8]) {
        self.packed[slot.start as usize..].split_at(slot.name_length as usize)
    }
}

#[inline]
fn among(runs: &[Arc<Run>], bits: u64) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
    runs.iter().enumerate().filter(move |(index, _)| bits >> index & 1 == 1).map(|(_, run)| run)
}

fn head(name: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|index| name.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(name.first_chunk().copied().unwrap_or_else(padded))
}

/// Tells most names apart by three of their words. Names that collide are only folded later.
#[inline]
fn rough_hash(first: u64, name: &[u8]) -> u64 {
    let word = |at: usize| name.get(at..).and_then(<[u8]>::first_chunk).copied();
    let word = |at| word(at).map_or(0, u64::from_le_bytes);
    let rest =
        word(size_of::<u64>()) ^ word(name.len().saturating_sub(size_of::<u64>())).rotate_left(29);
    let mixed =
        u128::from(first ^ 0x9e37_79b9_7f4a_7c15) * u128::from(rest ^ 0xd1b5_4a32_d192_ed03);
    (mixed >> 64) as u64 ^ mixed as u64
}

/// A name's [`Prefix`], or the last of those if it has none.
fn kind_of(head: u64) -> usize {
    usize::from(head.to_be_bytes()[0]).min(Prefix::ALL.len() - 1)
}

fn narrow(number: usize) -> u32 {
    u32::try_from(number).expect("a run is far below 4 GiB")
}

/// A name's head, which all of a key's rows share. A timed receipt's head is only a millisecond, which
/// a new ID may share with stored ones, so there the next bytes count too.
#[inline]
fn filter_key<'a>(first: u64, name: impl FnOnce() -> &'a [u8]) -> u64 {
    match first.to_be_bytes().starts_with(TIMED_RECEIPTS) {
        true => first ^ head(name().get(size_of::<u64>()..).unwrap_or_default()),
        false => first,
    }
}

#[inline]
fn filter_bits(hash: u64, words: usize) -> (usize, u64) {
    let word = ((hash >> 32) * words as u64) >> 32;
    (word as usize, 1 << (hash % 64) | 1 << (hash / 64 % 64))
}

/// What several runs did between them, in the order of names.
pub struct Outcomes<'a> {
    /// One for each run that has rows left, oldest first.
    fronts: SmallVec<[Front<'a>; 2]>,
    /// The head of each front. They lie together, so that finding the lowest takes a few instructions.
    heads: SmallVec<[u64; 2]>,
}

/// A run's next row.
struct Front<'a> {
    run: &'a Run,
    place: usize,
}

impl<'a> Front<'a> {
    #[inline]
    fn name(&self) -> &'a [u8] {
        self.run.split(&self.run.slots[self.place]).0
    }
}

impl<'a> Outcomes<'a> {
    pub fn starting_at(runs: impl IntoIterator<Item = &'a Arc<Run>>, name: &[u8]) -> Outcomes<'a> {
        let front = |run: &'a Arc<Run>| {
            let place = run.place_of(name);
            Some((Front { run, place }, run.slots.get(place)?.head))
        };
        let (fronts, heads): (SmallVec<_>, _) = runs.into_iter().filter_map(front).unzip();
        assert!(fronts.len() <= MOST_RUNS);
        Outcomes { fronts, heads }
    }

    /// A bit for each front that is at the first row.
    #[inline]
    fn first(&self) -> Option<u64> {
        let (fronts, heads) = (&self.fronts[..], &self.heads[..]);
        let lowest = heads.iter().copied().min()?;
        let tied = heads.iter().rev().fold(0, |bits, &head| bits << 1 | u64::from(head == lowest));
        let (mut first, mut rest) = (tied & tied.wrapping_neg(), tied & (tied - 1));
        if rest != 0 {
            let mut least = fronts[tied.trailing_zeros() as usize].name();
            while rest != 0 {
                let (name, bit) =
                    (fronts[rest.trailing_zeros() as usize].name(), rest & rest.wrapping_neg());
                match name.cmp(least) {
                    Ordering::Less => (least, first) = (name, bit),
                    Ordering::Equal => first |= bit,
                    Ordering::Greater => {}
                }
                rest ^= bit;
            }
        }
        Some(first)
    }

    #[inline]
    fn advance(&mut self, index: usize) {
        let Front { run, place } = &mut self.fronts[index];
        *place += 1;
        match run.slots.get(*place) {
            Some(next) => {
                self.heads[index] = next.head;
                // There are more streams than the processor follows by itself.
                run.slots.get(*place + LOOK_AHEAD).into_iter().for_each(prefetch);
                run.packed
                    .get(next.start as usize + LOOK_AHEAD * 64)
                    .into_iter()
                    .for_each(prefetch);
            }
            None => _ = (self.fronts.remove(index), self.heads.remove(index)),
        }
    }
}

impl<'a> Iterator for Outcomes<'a> {
    type Item = Outcome<'a>;

    #[inline]
    fn next(&mut self) -> Option<Outcome<'a>> {
        self.next_slot().map(|(run, slot, fresh)| Outcome { fresh, ..run.outcome(slot) })
    }
}

impl<'a> Outcomes<'a> {
    /// The next row's newest slot, and whether the row did not exist before its oldest.
    #[inline(always)]
    fn next_slot(&mut self) -> Option<(&'a Run, &'a Slot, bool)> {
        let mut first = self.first()?;
        let (oldest, newest) =
            (&self.fronts[first.trailing_zeros() as usize], &self.fronts[first.ilog2() as usize]);
        let fresh = oldest.run.slots[oldest.place].fresh;
        let outcome = (newest.run, &newest.run.slots[newest.place], fresh);
        // The newest goes first, since a front that ends moves the newer ones down.
        while first != 0 {
            self.advance(first.ilog2() as usize);
            first ^= 1 << first.ilog2();
        }
        Some(outcome)
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::Blob;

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

    /// There are more rows than are remembered as recent, and many of them share a head.
    #[test]
    fn runs_leave_the_rows_that_their_changes_would() {
        let mut random = fastrand::Rng::with_seed(1);
        let name = |number: usize| {
            let start = [(number % 9) as u8, (number % 251) as u8];
            [&start[..], &[0; 6], &number.to_be_bytes()[6..]].concat()
        };
        let names: Vec<_> = (0..3 * RECENT_ROWS).map(name).collect();
        let before: std::collections::BTreeMap<Blob, Blob> =
            names.iter().step_by(2).map(|name| (Blob::new(name), "old".into())).collect();
        let (mut rows, mut runs) = (before.clone(), Vec::new());
        for changes in [40_000, 3, 9000, 500, 20_000] {
            let mut body = Changes::default();
            for _ in 0..changes {
                let (row, value) =
                    (&*names[random.usize(..names.len())], &random.u32(..).to_be_bytes());
                let change = match random.u8(..4) {
                    0 | 1 => Change::Delete { row },
                    2 if !rows.contains_key(row) => Change::Create { row, value },
                    _ => Change::Put { row, value },
                };
                body.push(change);
                change.apply(&mut rows);
            }
            runs.push(Arc::new(Net::of(&[body.take()]).unwrap().run));
        }
        for runs in [vec![Arc::new(Run::merged(&runs))], runs] {
            for name in &names {
                let staged = Run::find_in(&runs, name);
                let found = staged.map_or(before.get(&**name).map(|it| &**it), |it| it.value());
                assert_eq!(found, rows.get(&**name).map(|it| &**it));
            }
        }
    }

    #[test]
    fn a_deleted_prefix_takes_only_the_changes_before_it() {
        let put = |row, value| Change::Put { row, value };
        let changes = [
            put(b"a1", b"1"),
            put(b"b", b"2"),
            Change::DeleteAll { prefix: b"a" },
            put(b"a2", b"3"),
            put(b"b", b"4"),
        ];
        let run = run(&changes);
        let found = [&b"a1"[..], b"a2", b"b"].map(|name| run.find(name)?.value());
        assert_eq!(found, [None, Some(&b"3"[..]), Some(b"4")]);
    }
}
