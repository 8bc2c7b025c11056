//! Gives each change to its leaf, and divides the leaves that are known to be too large.

use rocksdb::{ColumnFamily, DBRawIterator, ReadOptions, WriteBatch};
use tallyport_model::{
    GroupId,
    rows::packed::{self, Entry},
};

use super::{FINAL, WHOLE, final_leaf, is_too_large, split_field, split_key};
use crate::{
    engine::{
        Engine,
        change::RowChange,
        keys::{self, Family, ROW_HEADER},
    },
    error::DiskError,
    limits::{leaves::MOST_BYTES, leaves_write::DIVIDED_BYTES},
};

/// One write's work on one group's leaves. Nothing else may write them meanwhile.
pub(super) struct Leaves<'a> {
    engine: &'a Engine,
    group: GroupId,
    leaves: &'a ColumnFamily,
    bounds: &'a ColumnFamily,
    pub batch: &'a mut WriteBatch,
    buffer: Vec<u8>,
}

impl Engine {
    /// Adds to the batch some changes to fields, which are in order. The batch already deletes the
    /// collections under the `prefixes`. If what it must read is damaged, the error is confined to the group.
    pub(in crate::engine) fn add_to_leaves(
        &self,
        group: GroupId,
        prefixes: &[&[u8]],
        mut changes: &[RowChange],
        batch: &mut WriteBatch,
    ) -> Result<(), DiskError> {
        if changes.is_empty() {
            return Ok(());
        }
        let mut leaves = Leaves::new(self, group, batch);
        let mut bounds = Bounds { rows: leaves.iterator(leaves.bounds), has_begun: false };
        let mut key = Vec::new();
        while let [(name, _), ..] = *changes {
            let (head, _) = split_field(name).expect("only a field goes into a leaf");
            let stem = &name[..=head.len()];
            // mutant: emptied_has_no_leaves
            let is_emptied = prefixes.iter().any(|prefix| stem.starts_with(prefix));
            let bound = if is_emptied { None } else { bounds.at_or_after(group, name)? };
            match bound.filter(|bound| bound.starts_with(head)) {
                Some(bound) => keys::set_row(&mut key, group, bound),
                None => {
                    keys::set_row(&mut key, group, head);
                    key.push(WHOLE);
                }
            }
            let later = changes[1..].iter().take_while(|it| *it.0 <= key[ROW_HEADER..]).count();
            let own = changes.split_off(..=later).expect("they were counted");
            let entries = own.iter().map(|&(name, value)| (&name[stem.len()..], value));
            leaves.change(&key, is_emptied, entries)?;
        }
        Ok(())
    }
}

impl<'a> Leaves<'a> {
    pub fn new(engine: &'a Engine, group: GroupId, batch: &'a mut WriteBatch) -> Leaves<'a> {
        let [leaves, bounds] = [Family::Leaves, Family::Bounds].map(|it| engine.family(it));
        Leaves { engine, group, leaves, bounds, batch, buffer: Vec::new() }
    }

    /// An iterator over the group's rows in a family.
    fn iterator(&self, family: &ColumnFamily) -> DBRawIterator<'a> {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(keys::after_rows(self.group, &[]));
        self.engine.db.raw_iterator_cf_opt(family, options)
    }

    fn change<'e>(
        &mut self,
        key: &[u8],
        is_emptied: bool,
        entries: impl Iterator<Item = Entry<'e>> + Clone,
    ) -> Result<(), DiskError> {
        let put = |(suffix, value): Entry| value.map_or(0, |value| suffix.len() + value.len());
        if entries.clone().map(put).sum::<usize>() > MOST_BYTES {
            let leaf =
                if is_emptied { None } else { self.read(key).map_err(DiskError::confined)? };
            return self.rewrite(key, leaf.as_deref().unwrap_or_default(), entries);
        }
        self.buffer.clear();
        entries.for_each(|entry| packed::put(entry, &mut self.buffer));
        self.batch.merge_cf(self.leaves, key, &self.buffer);
        Ok(())
    }

    fn read(&self, key: &[u8]) -> Result<Option<rocksdb::DBPinnableSlice<'a>>, DiskError> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        Ok(self.engine.db.get_pinned_cf_opt(self.leaves, key, &options)?)
    }

    /// Divides a leaf if it is too large, removes it if it is empty, and otherwise rids it of its operands.
    /// Returns the key of a final leaf that may now be the last of its collection.
    pub fn tidy(&mut self, key: &[u8], has_loose: bool) -> Result<Option<Vec<u8>>, DiskError> {
        let (head, kind) = split_key(key)?;
        if let Some(leaf) = self.read(key)?.filter(|leaf| !leaf.is_empty()) {
            let is_one_large_field = leaf.len() > MOST_BYTES && !is_too_large(&leaf);
            return if is_one_large_field { Ok(()) } else { self.rewrite(key, &leaf, []) }
                .map(|()| None);
        }
        if kind == [FINAL] {
            let mut bounds = self.iterator(self.bounds);
            bounds.seek(keys::row(self.group, head));
            bounds.status()?;
            // Without this bound its next field would begin a whole leaf.
            // mutant: final_bound_goes_last
            if bounds.key() != Some(key) || has_loose {
                return Ok(None);
            }
        }
        self.batch.delete_cf(self.leaves, key);
        self.batch.delete_cf(self.bounds, key);
        Ok((kind[0] == 0).then(|| final_leaf(self.group, head)))
    }

    /// Writes a leaf anew with these changes, as several if it is too large.
    fn rewrite<'e>(
        &mut self,
        key: &[u8],
        leaf: &[u8],
        changes: impl IntoIterator<Item = Entry<'e>>,
    ) -> Result<(), DiskError> {
        self.buffer.clear();
        packed::apply(leaf, changes, &mut self.buffer)?;
        let (head, kind) = split_key(key)?;
        let (head_key, mut uncut) = (&key[..ROW_HEADER + head.len()], &self.buffer[..]);
        let mut put = |key: &[u8], fields: &[u8], is_new: bool| {
            self.batch.put_cf(self.leaves, key, fields);
            // mutant: new_leaf_has_bound
            if is_new {
                self.batch.put_cf(self.bounds, key, []);
            }
        };
        // Leaves of even size leave no runt at the end.
        let size = uncut.len().div_ceil(uncut.len().div_ceil(DIVIDED_BYTES).max(1));
        let (mut rest, mut last) = (uncut, &[][..]);
        while self.buffer.len() > MOST_BYTES && !rest.is_empty() {
            let (before, (suffix, _)) = (uncut.len() - rest.len(), packed::take(&mut rest)?);
            // A large value has a leaf to itself, so that its neighbours' changes do not copy it.
            if before >= size || before > 0 && uncut.len() - rest.len() > MOST_BYTES {
                let fields = uncut.split_off(..before).expect("they have been read");
                put(&[head_key, &[0], last].concat(), fields, true);
            }
            last = suffix;
        }
        if kind == [WHOLE] && uncut.len() < self.buffer.len() {
            put(&[head_key, &[FINAL]].concat(), uncut, true);
            // mutant: divided_has_no_whole_leaf
            self.batch.delete_cf(self.leaves, key);
        } else {
            put(key, uncut, false);
        }
        Ok(())
    }
}

/// Finds the bounds for some names, asked in their order. Among small collections it hardly ever moves.
struct Bounds<'a> {
    rows: DBRawIterator<'a>,
    has_begun: bool,
}

impl Bounds<'_> {
    #[inline]
    fn at_or_after(&mut self, group: GroupId, name: &[u8]) -> Result<Option<&[u8]>, DiskError> {
        let is_behind =
            |rows: &DBRawIterator| rows.key().is_some_and(|it| it[ROW_HEADER..] < *name);
        if !self.has_begun || is_behind(&self.rows) {
            // A step is cheaper than a seek, and is often enough within a large collection.
            if self.has_begun {
                self.rows.next();
            }
            if !std::mem::replace(&mut self.has_begun, true) || is_behind(&self.rows) {
                self.rows.seek(keys::row(group, name));
            }
            self.rows.status().map_err(|error| DiskError::from(error).confined())?;
        }
        Ok(self.rows.key().map(|key| &key[ROW_HEADER..]))
    }
}
