//! The fields of one collection that are in memory.
//!
//! A small hash is one buffer, already in the form in which it is sent: reading all of it costs
//! nothing, and it takes a third of the room. A large one, or one that is only partly loaded, is a
//! tree, so that changing a field costs the same however many there are. The tree is in the order of
//! the engine's rows, and knows which ranges of them it holds in full, so a scan or a random draw
//! loads only the range that it needs. The buffer holds no places, so ordered rows are always a tree.
//! A tree that has all of a few thousand short fields keeps most of them in a [`Base`].

mod base;
mod packed;

use std::{
    cell::OnceCell,
    collections::{BTreeMap, btree_map},
};

use tallyport_model::{
    Blob,
    codec::Malformed,
    rows,
    step::{self, MAX_SORTED_FIELDS, Pairs},
};

pub use self::{
    base::Base,
    packed::{Name, Packed},
};
use crate::{
    ids::BatchId,
    limits::{
        cost::MAX_OUTPUT_BYTES,
        fields::{
            FIELD_OVERHEAD, FOLDED_DIVISOR, FREED_AT_ONCE, LARGE_BYTES, LEAST_FOLDED,
            MAX_PACKED_FIELDS, WORTH_SHEDDING,
        },
    },
    row_keys::FieldKey,
};

pub const MAX_PACKED_BYTES: usize = crate::limits::packed::MAX_BYTES;

/// A field that exists: its place, its name and its value.
pub type Entry<'a> = (u64, &'a [u8], &'a [u8]);

#[derive(Default)]
pub enum Fields {
    #[default]
    Unknown,
    /// All of them, each of which lies where its name hashes to.
    Packed(Packed),
    Tree(Box<Tree>),
}

#[derive(Default)]
pub struct Tree {
    /// Only a complete tree has one. The next two hide whatever it has under their keys.
    base: Base,
    fields: BTreeMap<FieldKey, Field>,
    /// The fields that were deleted, or looked for in vain, each with the batch that says so. Clients
    /// can make any number, so they are kept where no scan passes over them.
    absent: BTreeMap<FieldKey, BatchId>,
    /// The keys that have been in either since the base was made. Most of a base's have not.
    entered: PlaceFilter,
    /// Whether a field that is in neither is known not to exist.
    complete: bool,
    /// Until then, the ranges within which that is so, each from its start to before its end. No
    /// two touch.
    ranges: BTreeMap<FieldKey, FieldKey>,
    /// A complete tree needs no entry for every change, unless it is about to be shed.
    keeps_deletions: bool,
    /// No change that has no entry is in a later batch than this.
    forgot_in: BatchId,
    /// Where the next shedding begins.
    shed_from: Option<FieldKey>,
    /// In the entries' names and values alone.
    bytes: usize,
    /// All the fields as they were last returned, until one changes. Readers of a very large hash
    /// tend to wait for it together, and would otherwise each go through it in the same turn.
    packed: OnceCell<Pairs>,
}

/// A Bloom filter of keys, with one bit for each.
#[derive(Default)]
struct PlaceFilter([u64; 4]);

impl PlaceFilter {
    fn insert(&mut self, key: &FieldKey) {
        self.0[(key.place / 64 % 4) as usize] |= 1 << (key.place % 64);
    }

    fn may_have(&self, key: &FieldKey) -> bool {
        self.0[(key.place / 64 % 4) as usize] >> (key.place % 64) & 1 == 1
    }
}

struct Field {
    value: Blob,
    written_in: BatchId,
}

/// The fields of a key that has gone, which are freed a part at a time.
pub struct Discarded {
    fields: btree_map::IntoIter<FieldKey, Field>,
    absent: btree_map::IntoIter<FieldKey, BatchId>,
}

impl Discarded {
    /// Returns whether none is left.
    pub fn free_some(&mut self) -> bool {
        let mut rest = self.fields.by_ref().map(drop).chain(self.absent.by_ref().map(drop));
        rest.nth(FREED_AT_ONCE.get()).is_none()
    }
}

impl Fields {
    pub fn none() -> Fields {
        Fields::Packed(Packed::default())
    }

    #[inline]
    pub fn packed(&self) -> Option<&Packed> {
        if let Fields::Packed(packed) = self { Some(packed) } else { None }
    }

    #[inline]
    pub fn is_complete(&self) -> bool {
        match self {
            Fields::Unknown => false,
            Fields::Packed(_) => true,
            Fields::Tree(tree) => tree.complete,
        }
    }

    /// Whether only some of them are in memory.
    pub fn is_partial(&self) -> bool {
        matches!(self, Fields::Tree(tree) if !tree.complete)
    }

    /// Whether the field's value, or its absence, is in memory.
    #[inline]
    pub fn knows(&self, name: &[u8]) -> bool {
        self.is_complete() || matches!(self, Fields::Tree(tree) if tree.knows_named(name))
    }

    /// As [`Fields::knows`], for a field at any place.
    pub fn knows_row(&self, field: &FieldKey) -> bool {
        self.is_complete() || matches!(self, Fields::Tree(tree) if tree.knows(field))
    }

    /// A field's value, or that it has none, if either is in memory. A long value is not copied.
    #[inline]
    pub fn known_row(&self, field: &FieldKey) -> Option<Option<Blob>> {
        let Fields::Tree(tree) = self else {
            return self.is_complete().then(|| self.row(field).map(Blob::new));
        };
        match tree.fields.get(field) {
            Some(found) => Some(Some(found.value.clone())),
            None if tree.complete => Some(tree.get_from_base(field).map(Blob::new)),
            None => tree.knows_to_lack(field).then_some(None),
        }
    }

    /// As [`Fields::get_named`], for a field at any place.
    #[inline]
    pub fn row(&self, field: &FieldKey) -> Option<&[u8]> {
        match self {
            Fields::Unknown => None,
            Fields::Packed(packed) => packed.get(hashed(field)?),
            Fields::Tree(tree) => tree.get(field),
        }
    }

    /// The value of the field that lies where this name hashes to.
    #[inline]
    pub fn get_named(&self, name: Name) -> Option<&[u8]> {
        match self {
            Fields::Unknown => None,
            Fields::Packed(packed) => packed.get(name),
            Fields::Tree(tree) => tree.get(&FieldKey::new(name.place, name.bytes.into())),
        }
    }

    pub fn all(&self) -> Pairs {
        match self {
            Fields::Packed(packed) => packed.pairs().to_pairs(),
            Fields::Tree(tree) if tree.keeps_packed() => {
                tree.packed.get_or_init(|| pack(self.entries_from(0))).clone()
            }
            Fields::Tree(tree) if tree.base.len() > MAX_SORTED_FIELDS + tree.absent.len() => {
                let room = tree.bytes + 4 * tree.fields.len();
                tree.base.changed_pairs(tree.changes_from(&FieldKey::at(0)), room)
            }
            Fields::Tree(tree) if tree.complete => pack(self.entries_from(0)),
            _ => panic!("a hash is loaded before all of it is read"),
        }
    }

    /// Every field from this place up to the returned key is in memory.
    pub fn known_until(&self, place: u64) -> FieldKey {
        self.known_from_until(FieldKey::at(place))
    }

    /// Every field from this one up to the returned key is in memory.
    pub fn known_from_until(&self, from: FieldKey) -> FieldKey {
        match self {
            _ if self.is_complete() => FieldKey::at(FieldKey::END),
            Fields::Tree(tree) => tree.end_of_range(&from).cloned().unwrap_or(from),
            _ => from,
        }
    }

    /// The fields from this place on, in the order of their rows, for as far as all are in memory.
    pub fn entries_from(&self, place: u64) -> Box<dyn Iterator<Item = Entry<'_>> + '_> {
        self.entries_from_key(FieldKey::at(place))
    }

    /// As [`Fields::entries_from`], from anywhere within a place.
    pub fn entries_from_key(&self, from: FieldKey) -> Box<dyn Iterator<Item = Entry<'_>> + '_> {
        match self {
            Fields::Unknown => Box::new(std::iter::empty()),
            Fields::Packed(packed) => {
                let all = packed
                    .pairs()
                    .iter()
                    .map(|(name, value)| (step::place(name).into(), name, value));
                let mut entries: Vec<Entry> = all
                    .filter(|&(place, name, _)| (place, name) >= (from.place, &*from.name))
                    .collect();
                entries.sort_unstable();
                Box::new(entries.into_iter())
            }
            Fields::Tree(tree) if !tree.base.is_empty() => {
                Box::new(tree.base.changed_from(&from, tree.changes_from(&from)))
            }
            Fields::Tree(tree) => {
                let known = tree.fields.range(from.clone()..self.known_from_until(from));
                Box::new(known.map(|(key, field)| (key.place, &*key.name, &*field.value)))
            }
        }
    }

    #[inline(always)]
    pub fn heap_bytes(&self) -> usize {
        match self {
            Fields::Unknown => 0,
            Fields::Packed(packed) => packed.heap_bytes(),
            Fields::Tree(tree) => tree.heap_bytes(),
        }
    }

    /// `written_in` is the batch that holds the change, or 0 if the engine has it.
    #[inline]
    pub fn set(&mut self, key: &FieldKey, value: Option<&Blob>, written_in: BatchId) {
        if let Fields::Packed(packed) = self {
            let pairs = packed.pairs();
            let fits =
                |it: &Blob| is_small(pairs.count + 1, pairs.size() + key.name.len() + it.len());
            match (hashed(key), value) {
                (Some(name), _) if value.is_none_or(fits) => {
                    return packed.set(name, value.map(|it| &**it));
                }
                (None, None) => return,
                _ => {}
            }
        }
        self.set_in_tree(key, value, written_in);
    }

    /// As [`Fields::set`], for a field of a hash that is in memory. Returns the value that it had.
    #[inline]
    pub fn replace(
        &mut self,
        name: Name,
        value: Option<&[u8]>,
        written_in: BatchId,
    ) -> Option<Blob> {
        if let Fields::Packed(packed) = self
            && let pairs = packed.pairs()
            && value.is_none_or(|it| {
                is_small(pairs.count + 1, pairs.size() + name.bytes.len() + it.len())
            })
        {
            return packed.replace(name, value, Blob::new);
        }
        self.replace_in_tree(name, value, written_in)
    }

    #[inline(never)]
    fn replace_in_tree(
        &mut self,
        name: Name,
        value: Option<&[u8]>,
        written_in: BatchId,
    ) -> Option<Blob> {
        let key = FieldKey::new(name.place, name.bytes.into());
        if let (Fields::Tree(tree), Some(value)) = (&mut *self, value)
            && let was @ Some(_) = tree.overwrite_in_base(&key, value, written_in)
        {
            return was;
        }
        let was = self.known_row(&key).expect("a field is loaded before it is written");
        if was.is_some() || value.is_some() {
            self.set_in_tree(&key, value.map(Blob::new).as_ref(), written_in);
        }
        was
    }

    #[inline(never)]
    fn set_in_tree(&mut self, key: &FieldKey, value: Option<&Blob>, written_in: BatchId) {
        match self {
            Fields::Unknown => *self = Fields::Tree(Box::default()),
            Fields::Packed(packed) => {
                // Any of them may be as new as this one, and so may a deletion.
                let mut tree = Tree { complete: true, forgot_in: written_in, ..Tree::default() };
                for (name, value) in packed.pairs().iter() {
                    tree.set(FieldKey::of(name.into()), Some(value.into()), written_in);
                }
                *self = Fields::Tree(Box::new(tree));
            }
            Fields::Tree(_) => {}
        }
        if let Fields::Tree(tree) = self {
            tree.set(key.clone(), value.cloned(), written_in);
            tree.fold_if_due();
        }
    }

    /// Every field from `from` to before `end` is now in memory.
    pub fn mark_known(&mut self, from: FieldKey, end: FieldKey) {
        if let Fields::Unknown = self {
            *self = Fields::Tree(Box::default());
        }
        if let Fields::Tree(tree) = self
            && !tree.complete
        {
            tree.add_range(from, end);
            if self.known_until(0).place == FieldKey::END {
                self.mark_complete();
            }
        }
    }

    /// Takes all of the fields that the engine has, as it [packs](rows::packed) them. Whatever is already
    /// in memory is at least as new.
    pub fn load_all(&mut self, stored: &[u8]) -> Result<(), Malformed> {
        if self.is_complete() {
            return Ok(());
        }
        let known = if let Fields::Tree(tree) = &*self { Some(&**tree) } else { None };
        let mut fields = Vec::with_capacity(MAX_PACKED_FIELDS.get().min(stored.len() / 8));
        for entry in rows::packed::entries(stored) {
            let (suffix, value) = entry?;
            let ((place, bytes), value) = (suffix.split_first_chunk().zip(value))
                .ok_or_else(|| Malformed::new("a stored field has no place or no value"))?;
            let name = Name { bytes, place: u32::from_be_bytes(*place) };
            // mutant: stale_load/2
            if !known.is_some_and(|tree| tree.knows(&FieldKey::new(name.place, bytes.into()))) {
                fields.push((name, value));
            }
        }
        let loaded = fields.len();
        let newer = known.iter().flat_map(|tree| &tree.fields).take(MAX_PACKED_FIELDS.get() + 1);
        fields.extend(newer.map(|(key, field)| {
            (Name { bytes: &key.name, place: key.place as u32 }, &*field.value)
        }));
        let bytes = fields.iter().map(|(name, value)| name.bytes.len() + value.len()).sum();
        if is_small(fields.len(), bytes)
            && fields.iter().all(|(name, _)| name.place == step::place(name.bytes))
        {
            fields.sort_unstable_by(|a, b| a.0.bytes.cmp(b.0.bytes));
            *self = Fields::Packed(Packed::of_sorted(&fields));
            return Ok(());
        }
        if Base::suits(fields.len(), bytes) {
            let entries =
                fields[..loaded].iter().map(|(it, value)| (it.place.into(), it.bytes, *value));
            let base = Base::of(entries, loaded, bytes);
            match self {
                Fields::Tree(tree) => tree.base = base,
                _ => *self = Fields::Tree(Box::new(Tree { base, ..Tree::default() })),
            }
            self.mark_complete();
            return Ok(());
        }
        let owned = |(name, value): &(Name, &[u8])| {
            (FieldKey::new(name.place, name.bytes.into()), Blob::new(value))
        };
        for (key, value) in Vec::from_iter(fields[..loaded].iter().map(owned)) {
            self.set_in_tree(&key, Some(&value), BatchId::NONE);
        }
        self.mark_complete();
        Ok(())
    }

    /// Every field that exists is now in memory.
    #[inline]
    pub fn mark_complete(&mut self) {
        if self.packed().is_none() {
            self.complete_and_pack();
        }
    }

    #[inline(never)]
    fn complete_and_pack(&mut self) {
        match self {
            Fields::Unknown => *self = Fields::none(),
            Fields::Packed(_) => {}
            Fields::Tree(tree)
                if tree.complete
                    && tree.base.len() > MAX_PACKED_FIELDS.get() + tree.absent.len() => {}
            Fields::Tree(tree) => {
                // mutant: base_loses_deleted
                if tree.complete && !tree.base.is_empty() {
                    tree.fold();
                }
                (tree.complete, tree.keeps_deletions) = (true, false);
                tree.ranges.clear();
                let newest = tree.forget_absent();
                tree.forgot_in = tree.forgot_in.max(newest);
                tree.fold_if_due();
                let is_hashed = |(place, name, _): Entry| place == u64::from(step::place(name));
                if is_small(tree.fields.len() + tree.base.len(), tree.bytes + tree.base.bytes())
                    && self.entries_from(0).all(is_hashed)
                {
                    *self = Fields::Packed(Packed::of(self.all().view()));
                }
            }
        }
    }

    /// Takes all of the fields away, if they are too many to free in one turn.
    pub fn discard(&mut self) -> Option<Discarded> {
        let Fields::Tree(tree) = self else { return None };
        if tree.entries() <= FREED_AT_ONCE.get() {
            return None;
        }
        let Tree { fields, absent, .. } = std::mem::take(&mut **tree);
        Some(Discarded { fields: fields.into_iter(), absent: absent.into_iter() })
    }

    /// Lets go of about `wanted` bytes of those of a large hash's fields that the engine has. Each call
    /// goes on where the last ended, so a hash that nearly fits stays nearly all in memory.
    pub fn shed(&mut self, stored: BatchId, wanted: usize) {
        let Fields::Tree(tree) = self else { return };
        if tree.entries() + tree.base.len() <= WORTH_SHEDDING.get()
            && tree.bytes + tree.base.bytes() <= LARGE_BYTES.get()
        {
            return;
        }
        // The engine may still lack changes that have no entry. If all have one from now on,
        // it will have caught up by a later call.
        tree.keeps_deletions = true;
        // mutant: shed_stored
        if tree.forgot_in <= stored {
            (tree.complete, tree.packed) = (false, OnceCell::new());
            let wanted = wanted.saturating_sub(std::mem::take(&mut tree.base).heap_bytes());
            // mutant: shed_ranges
            tree.ranges.clear();
            // mutant: shed_stored/2
            tree.shed(stored, wanted);
        }
    }
}

impl Tree {
    pub fn base(&self) -> &Base {
        &self.base
    }

    fn entries(&self) -> usize {
        self.fields.len() + self.absent.len() + self.ranges.len()
    }

    #[inline(never)]
    fn heap_bytes(&self) -> usize {
        let copies = if self.keeps_packed() { 2 } else { 1 };
        copies * self.bytes + FIELD_OVERHEAD * self.entries() + self.base.heap_bytes()
    }

    fn keeps_packed(&self) -> bool {
        self.complete
            && self.base.is_empty()
            && self.entries() > MAX_SORTED_FIELDS
            && self.bytes <= MAX_OUTPUT_BYTES
    }

    #[inline(never)]
    fn get(&self, key: &FieldKey) -> Option<&[u8]> {
        if !self.entered.may_have(key) {
            return self.base.get(key);
        }
        self.fields.get(key).map(|field| &*field.value).or_else(|| self.get_from_base(key))
    }

    /// For a key that is not among the tree's own fields.
    fn get_from_base(&self, key: &FieldKey) -> Option<&[u8]> {
        self.base.get(key).filter(|_| !self.absent.contains_key(key))
    }

    /// Counters, times and IDs mostly keep their length, and then need no entry. Returns the old value.
    fn overwrite_in_base(&mut self, key: &FieldKey, value: &[u8], batch: BatchId) -> Option<Blob> {
        let has_entry = || self.fields.contains_key(key) || self.absent.contains_key(key);
        if self.keeps_deletions || self.entered.may_have(key) && has_entry() {
            return None;
        }
        let was = self.base.overwrite(key, value)?;
        // mutant: overwrite_is_unstored
        self.forgot_in = self.forgot_in.max(batch);
        Some(was)
    }

    /// What the tree does to its base from this key on, in order.
    fn changes_from(&self, from: &FieldKey) -> impl Iterator<Item = base::Change<'_>> + use<'_> {
        let mut fields = self.fields.range(from..).peekable();
        let mut absent = self.absent.range(from..).map(|(key, _)| key).peekable();
        std::iter::from_fn(move || {
            match absent.next_if(|&key| fields.peek().is_none_or(|next| key < next.0)) {
                Some(key) => Some((key, None)),
                None => fields.next().map(|(key, field)| (key, Some(&*field.value))),
            }
        })
    }

    fn fold_if_due(&mut self) {
        if self.entries() > LEAST_FOLDED.get().max(self.base.len() / FOLDED_DIVISOR)
            && self.complete
            && !self.keeps_deletions
            && Base::suits(self.fields.len() + self.base.len(), self.bytes + self.base.bytes())
        {
            self.fold();
        }
    }

    /// Puts all of a complete tree's changes into its base.
    fn fold(&mut self) {
        let start = FieldKey::at(0);
        let entries = self.base.changed_from(&start, self.changes_from(&start));
        let (fields, bytes) = (self.base.len() + self.fields.len(), self.base.bytes() + self.bytes);
        self.base = Base::of(entries, fields, bytes);
        let written = std::mem::take(&mut self.fields).into_values().map(|it| it.written_in);
        let deleted = self.forget_absent();
        // mutant: fold_is_unstored
        self.forgot_in = written.fold(self.forgot_in.max(deleted), BatchId::max);
        (self.bytes, self.packed, self.entered) = Default::default();
    }

    #[inline(never)]
    fn knows_named(&self, name: &[u8]) -> bool {
        self.knows(&FieldKey::of(name.into()))
    }

    fn knows(&self, key: &FieldKey) -> bool {
        self.fields.contains_key(key) || self.knows_to_lack(key)
    }

    /// Whether a key that is not among the fields in memory is known not to exist.
    fn knows_to_lack(&self, key: &FieldKey) -> bool {
        self.absent.contains_key(key) || self.end_of_range(key).is_some()
    }

    /// The end of the known range that holds this key, if one does.
    fn end_of_range(&self, key: &FieldKey) -> Option<&FieldKey> {
        let (_, end) = self.ranges.range(..=key).next_back()?;
        (key < end).then_some(end)
    }

    fn add_range(&mut self, mut from: FieldKey, mut end: FieldKey) {
        while let Some((start, other_end)) = self.ranges.range(..=&end).next_back()
            && *other_end >= from
        {
            let start = start.clone();
            end = end.max(self.ranges.remove(&start).expect("it was just found"));
            from = from.min(start);
        }
        self.ranges.insert(from, end);
    }

    fn set(&mut self, key: FieldKey, value: Option<Blob>, written_in: BatchId) {
        let name_bytes = key.name.len();
        self.packed.take();
        // mutant: entry_hides_base
        self.entered.insert(&key);
        let was_absent = self.absent.remove(&key).is_some();
        let old = if let Some(value) = value {
            self.bytes += name_bytes + value.len();
            self.fields.insert(key, Field { value, written_in })
        } else {
            let old = self.fields.remove(&key);
            // mutant: deletion_hides_base
            if self.complete && !self.keeps_deletions && self.base.get(&key).is_none() {
                self.forgot_in = written_in;
            } else {
                self.bytes += name_bytes;
                self.absent.insert(key, written_in);
            }
            old
        };
        self.bytes -= old.map_or(0, |old| name_bytes + old.value.len());
        self.bytes -= if was_absent { name_bytes } else { 0 };
    }

    fn shed(&mut self, stored: BatchId, mut wanted: usize) {
        let mut is_enough = |bytes: usize| {
            self.bytes -= bytes;
            wanted = wanted.saturating_sub(bytes + FIELD_OVERHEAD);
            wanted == 0
        };
        if self
            .absent
            .extract_if(.., |_, it| *it <= stored)
            .any(|(key, _)| is_enough(key.name.len()))
        {
            return;
        }
        let from = self.shed_from.take().unwrap_or(FieldKey::at(0));
        for range in [from.clone()..FieldKey::at(FieldKey::END), FieldKey::at(0)..from] {
            let mut shed = self.fields.extract_if(range, |_, field| field.written_in <= stored);
            if let Some((last, _)) =
                shed.find(|(key, it)| is_enough(key.name.len() + it.value.len()))
            {
                return self.shed_from = Some(last);
            }
        }
    }

    /// Returns the newest batch of any that it has forgotten.
    fn forget_absent(&mut self) -> BatchId {
        let mut newest = BatchId::NONE;
        for (key, written_in) in std::mem::take(&mut self.absent) {
            self.bytes -= key.name.len();
            newest = newest.max(written_in);
        }
        newest
    }
}

/// Packs fields for a reply: in byte order, unless there are so many that sorting would take long.
pub fn pack<'a>(entries: impl Iterator<Item = Entry<'a>>) -> Pairs {
    let mut pairs = entries.map(|(_, name, value)| (name, value));
    let mut first: Vec<_> = pairs.by_ref().take(MAX_SORTED_FIELDS + 1).collect();
    if first.len() <= MAX_SORTED_FIELDS {
        first.sort_unstable();
    }
    first.into_iter().chain(pairs).collect()
}

/// The field's name, if that tells its place.
#[inline]
fn hashed(field: &FieldKey) -> Option<Name<'_>> {
    field.is_hashed().then(|| Name { bytes: &field.name, place: field.place as u32 })
}

#[inline]
fn is_small(fields: usize, bytes: usize) -> bool {
    fields <= MAX_PACKED_FIELDS.get() && bytes <= MAX_PACKED_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The engine lags by some batches, and the fields are shed and loaded again at any time.
    #[test]
    fn a_large_hash_follows_a_map_as_it_is_changed_shed_and_loaded() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut fields, mut states) = (Fields::none(), vec![BTreeMap::<FieldKey, Blob>::new()]);
        let (mut stored, mut based) = (0, 0);
        for batch in 1..400 {
            let mut model = states[states.len() - 1].clone();
            // It grows beyond what is sorted, is emptied, and grows again.
            let is_shrinking = (200..260).contains(&batch);
            let doomed = Vec::from_iter(model.keys().take(250).cloned());
            for nth in 0..random.usize(..if is_shrinking { 500 } else { 150 }) {
                let key = doomed.get(nth).filter(|_| is_shrinking).cloned();
                let key = key.unwrap_or_else(|| FieldKey::of(random.i64(0..7000).into()));
                let value = (!is_shrinking && random.u8(..8) > 0).then(|| random.i64(..).into());
                if random.bool() && fields.knows_row(&key) {
                    let was = fields.replace(Name::of(&key.name), value.as_deref(), BatchId(batch));
                    assert_eq!(was.as_ref(), model.get(&key));
                } else {
                    fields.set(&key, value.as_ref(), BatchId(batch));
                }
                model.remove(&key);
                model.extend(value.map(|value| (key, value)));
            }
            stored = stored.max(batch.saturating_sub(random.u64(..9)));
            states.push(model.clone());
            match random.u8(..12) {
                0..3 => fields.shed(BatchId(stored), random.usize(..400_000)),
                3..6 => {
                    let mut packed = Vec::new();
                    for (key, value) in &states[stored as usize] {
                        let suffix = [&key.place_bytes()[..], &key.name].concat();
                        rows::packed::put((&suffix, Some(value)), &mut packed);
                    }
                    fields.load_all(&packed).unwrap();
                }
                6 if fields.is_complete() => fields.mark_complete(),
                _ => {}
            }
            for key in (0..100).map(|_| FieldKey::of(random.i64(0..7000).into())) {
                let known = fields.known_row(&key);
                assert!(known.is_none_or(|value| value.as_ref() == model.get(&key)));
                assert!(
                    !fields.knows_row(&key) || fields.row(&key) == model.get(&key).map(|it| &**it)
                );
            }
            if fields.is_complete() {
                let entries = |from: u64| {
                    let rest = model.range(FieldKey::at(from)..);
                    rest.map(|(key, value)| (key.place, &*key.name, &**value))
                };
                let from = random.u32(..).into();
                assert!(fields.entries_from(from).eq(entries(from)));
                assert!(fields.all() == pack(entries(0)));
            }
            based += usize::from(matches!(&fields, Fields::Tree(it) if it.base.len() > 4200));
        }
        assert!(based > 10, "{based}");
    }

    #[test]
    fn a_field_that_is_overwritten_in_place_is_kept_until_the_engine_has_it() {
        let (mut fields, key) = (Fields::none(), |name: i64| FieldKey::of(name.into()));
        (0..2000).for_each(|name| fields.set(&key(name), Some(&"old".into()), BatchId(1)));
        let (before, name) = (fields.heap_bytes(), Name::of(b"7"));
        assert_eq!(fields.replace(name, Some(b"new"), BatchId(2)), Some("old".into()));
        assert_eq!(fields.heap_bytes(), before);
        fields.shed(BatchId(1), usize::MAX);
        assert_eq!(fields.get_named(name), Some(&b"new"[..]));
        fields.shed(BatchId(2), usize::MAX);
        assert!(!fields.knows(b"7"));
    }

    #[test]
    fn a_scan_does_not_pass_over_the_fields_that_are_known_to_be_absent() {
        let (mut fields, key) = (Fields::Unknown, |name: i64| FieldKey::of(name.into()));
        (0..10).for_each(|name| fields.set(&key(name), Some(&name.into()), BatchId::NONE));
        (5..2000).for_each(|name| fields.set(&key(name), None, BatchId(2)));
        fields.set(&key(6), Some(&6.into()), BatchId(3));
        let Fields::Tree(tree) = &fields else { panic!() };
        assert_eq!(tree.fields.range(FieldKey::at(0)..).count(), 6);

        // A deletion is remembered until the engine has it, and everything is counted until then.
        let mut known_after = |stored| {
            fields.shed(BatchId(stored), usize::MAX);
            ([4, 5, 6].map(|name| fields.knows(&Blob::from(name))), fields.heap_bytes())
        };
        assert_eq!(known_after(1).0, [false, true, true]);
        assert_eq!(known_after(2), ([false, false, true], 2 + FIELD_OVERHEAD));
    }

    #[test]
    fn a_large_tree_is_shed_and_freed_a_part_at_a_time() {
        let mut fields = Fields::Unknown;
        for name in 100_000..300_000 {
            fields.set(&FieldKey::of(name.into()), Some(&Blob::default()), BatchId::NONE);
        }
        let each = 6 + FIELD_OVERHEAD;
        for left in [199_000, 198_000] {
            fields.shed(BatchId::NONE, 1000 * each);
            assert_eq!(fields.heap_bytes(), left * each);
        }
        let mut discarded = fields.discard().unwrap();
        assert_eq!([(); 4].map(|()| discarded.free_some()), [false, false, false, true]);
    }

    #[test]
    fn a_hash_holds_the_same_whether_packed_or_not() {
        for (seed, names, longest) in [(1, 20, 300), (2, 400, 8), (3, 60, 1000)] {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut fields, mut model) = (Fields::none(), BTreeMap::new());
            for _ in 0..3000 {
                let name = Blob::from(random.i64(0..names));
                let value = random.bool().then(|| Blob::new(&vec![7; random.usize(..longest)]));
                fields.set(&FieldKey::of(name.clone()), value.as_ref(), BatchId(1));
                assert_eq!(fields.get_named(Name::of(&name)), value.as_deref());
                match value {
                    Some(value) => model.insert(name, value),
                    None => model.remove(&name),
                };
                if random.u8(..50) == 0 {
                    fields.mark_complete();
                }
                let expected = model.iter().map(|(name, value)| (&**name, &**value)).collect();
                assert_eq!(fields.all(), expected);
            }
            assert_eq!(matches!(fields, Fields::Packed(_)), seed == 1);
        }
    }
}
