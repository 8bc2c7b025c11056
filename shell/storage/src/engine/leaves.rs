//! A collection's fields are kept together in *leaves*, so that RocksDB has one row for a small hash.
//!
//! A change goes to its leaf as a merge operand, so a write reads no leaf, and the log still carries
//! single fields. journal/decisions/leaves.md has the measurements.
//!
//! - A leaf holds some [packed] fields of one collection. An empty leaf is
//!   the same as none.
//! - A small collection is one *whole* leaf. **If that exists, the collection has no field elsewhere.**
//! - A large one is *divided*. Each leaf has the name of the last field that it may hold, but for the
//!   *final* one, which takes the rest. Each also has an empty row, its *bound*, in a family of its own.
//!   A write finds its leaves by those, and seldom needs the device for that.
//! - All of a collection's leaves come after the names of its fields, or among them, and before the next
//!   key's rows. So a seek to a field's name finds its leaf.
//! - A group that an earlier release wrote has *loose* fields, each in a row of [`Family::Contents`],
//!   from its *frontier* on. The [tidier](tidy) [moves](loose) the frontier until none is left.

mod loose;
pub mod merge;
#[cfg(test)]
mod tests;
pub mod tidy;
mod write;

use std::ops::Range;

use rocksdb::{DBRawIterator, ReadOptions};
use tallyport_model::{GroupId, codec::Malformed, rows::packed};

use super::{
    Engine,
    keys::{self, Family, ROW_HEADER},
};
use crate::{engine::keys::Span, error::DiskError, limits::leaves::MOST_BYTES};

/// What follows a collection's head in the name of its whole leaf, and of its final one. A field has 0.
const WHOLE: u8 = 1;
const FINAL: u8 = 2;
/// What comes after both.
const BEYOND: u8 = 3;

/// The head's name and the suffix, if this is the name of a field.
#[inline]
pub fn split_field(name: &[u8]) -> Option<(&[u8], &[u8])> {
    match name.split_at(keys::head_length(name)?) {
        (head, [0, suffix @ ..]) if !suffix.is_empty() => Some((head, suffix)),
        _ => None,
    }
}

/// The head's name, if this is the stem that a collection's fields extend.
pub fn head_of_stem(stem: &[u8]) -> Option<&[u8]> {
    stem.strip_suffix(&[0]).filter(|head| keys::head_length(stem) == Some(head.len()))
}

/// The key of a collection's whole leaf.
pub fn whole(group: GroupId, head: &[u8]) -> Vec<u8> {
    key_after(group, head, WHOLE)
}

pub fn final_leaf(group: GroupId, head: &[u8]) -> Vec<u8> {
    key_after(group, head, FINAL)
}

fn key_after(group: GroupId, head: &[u8], last: u8) -> Vec<u8> {
    [&keys::row_header(group)[..], head, &[last]].concat()
}

/// What a leaf's fields would take as rows, each with its whole key.
pub fn size_as_rows(key: &[u8], leaf: &[u8]) -> Result<usize, Malformed> {
    let stem = ROW_HEADER + split_key(key)?.0.len() + 1;
    let size = |(suffix, value): packed::Entry| stem + suffix.len() + value.map_or(0, <[u8]>::len);
    packed::entries(leaf).map(|entry| entry.map(size)).sum()
}

fn is_too_large(packed: &[u8]) -> bool {
    packed.len() > MOST_BYTES && packed::entries(packed).nth(1).is_some()
}

/// The name of the head of a leaf's collection, and what follows that in the leaf's key.
fn split_key(key: &[u8]) -> Result<(&[u8], &[u8]), Malformed> {
    let name = &key[ROW_HEADER..];
    let length = keys::head_length(name).ok_or_else(|| Malformed::new("a leaf has no head"));
    Ok(name.split_at(length.map_err(|error| error.in_row(name))?))
}

/// The keys of the leaves, and of the bounds, that go when every row under this prefix does.
pub fn wholly_under(group: GroupId, prefix: &[u8]) -> Option<Range<Vec<u8>>> {
    let end = match head_of_stem(prefix) {
        Some(head) => key_after(group, head, BEYOND),
        None if Family::of(prefix) == Family::Heads => keys::after_rows(group, prefix),
        None => return None,
    };
    Some(keys::row(group, prefix)..end)
}

/// The first key after all leaves that may have a field whose key comes before `end`.
pub fn end_for(mut end: Vec<u8>) -> Vec<u8> {
    let name = end.get(ROW_HEADER..).unwrap_or_default();
    if let Some(length) = keys::head_length(name).filter(|&length| length < name.len()) {
        end.truncate(ROW_HEADER + length);
        end.push(BEYOND);
    }
    end
}

/// Goes through the fields of a span in the leaves that an iterator goes through.
pub struct FieldRows<'a> {
    leaves: DBRawIterator<'a>,
    span: Span<'a>,
    /// The present field's name, and the length of its stem.
    name: Vec<u8>,
    stem: usize,
    /// Where its value lies in the present leaf, unless the fields have ended.
    value: Option<Range<usize>>,
}

impl<'a> FieldRows<'a> {
    pub fn new(leaves: DBRawIterator<'a>, span: Span<'a>) -> FieldRows<'a> {
        FieldRows { leaves, span, name: Vec::new(), stem: 0, value: None }
    }

    /// Goes to the first field whose key does not come before this one.
    pub fn seek(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.leaves.seek(key);
        self.go_on(0, &key[ROW_HEADER..])
    }

    pub fn advance(&mut self) -> Result<(), DiskError> {
        self.value.take().map_or(Ok(()), |value| self.go_on(value.end, &[]))
    }

    /// Appends all of one collection's fields, at the first of which it is, unless they would pass `most` bytes.
    pub fn take_all(&mut self, fields: &mut Vec<u8>, most: usize) -> Result<bool, DiskError> {
        self.value = None;
        while let Some(leaf) = self.leaves.value() {
            if fields.len() + leaf.len() > most {
                return Ok(false);
            }
            fields.extend_from_slice(leaf);
            self.leaves.next();
        }
        Ok(self.leaves.status().map(|()| true)?)
    }

    pub fn name(&self) -> Option<&[u8]> {
        self.value.as_ref().map(|_| &self.name[..])
    }

    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        Some((&self.name, &self.leaves.value()?[self.value.clone()?]))
    }

    /// Goes to the next field, from this offset in the present leaf, whose name does not come before `least`.
    fn go_on(&mut self, mut offset: usize, least: &[u8]) -> Result<(), DiskError> {
        self.value = None;
        while let Some(leaf) = self.leaves.value() {
            if offset == 0 {
                let (head, _) = split_key(self.leaves.key().expect("it has a value"))?;
                self.name.clear();
                self.name.extend(head.iter().chain(&[0]));
                self.stem = self.name.len();
            }
            let mut rest = &leaf[offset..];
            while !rest.is_empty() {
                let (suffix, value) = packed::take(&mut rest)?;
                self.name.truncate(self.stem);
                self.name.extend_from_slice(suffix);
                if let Some(value) = value.filter(|_| least.is_empty() || *self.name >= *least) {
                    let end = leaf.len() - rest.len();
                    self.value = self.span.contains(&self.name).then_some(end - value.len()..end);
                    return Ok(());
                }
            }
            self.leaves.next();
            offset = 0;
        }
        Ok(self.leaves.status()?)
    }
}

impl Engine {
    /// Gives `found` the value that RocksDB has for a field, if it has one. The options of a view are
    /// `frozen` already, and any others are once more than one row must be read.
    pub(super) fn stored_field<T>(
        &self,
        group: GroupId,
        name: &[u8],
        first: &ReadOptions,
        (options, frozen): (impl Fn() -> ReadOptions, bool),
        found: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, DiskError> {
        let (head, suffix) = split_field(name).expect("only a field is in a leaf");
        let (leaves, contents) = (self.db.cf_handle(Family::Leaves.name()), Family::Contents);
        let get = |family, key: &[u8], options: &_| self.db.get_pinned_cf_opt(family, key, options);
        let whole = whole(group, head);
        if let Some(leaves) = leaves
            && let Some(leaf) = get(leaves, &whole, first)?
        {
            return Ok(found(packed::find(&leaf, suffix)?));
        }
        let (key, moment) = (keys::row(group, name), (!frozen).then(|| self.db.snapshot()));
        let options = || {
            let mut options = options();
            moment.iter().for_each(|moment| options.set_snapshot(moment));
            options
        };
        if let Some((leaves, bounds)) = leaves.zip(self.db.cf_handle(Family::Bounds.name())) {
            let mut within = options();
            within.set_iterate_upper_bound(key_after(group, head, BEYOND));
            let mut bounds = self.db.raw_iterator_cf_opt(bounds, within);
            bounds.seek(&key);
            bounds.status()?;
            if let Some(leaf) = get(leaves, bounds.key().unwrap_or(&whole), &options())?
                && let Some(value) = packed::find(&leaf, suffix)?
            {
                return Ok(found(Some(value)));
            }
        }
        Ok(found(get(self.family(contents), &key, &options())?.as_deref()))
    }
}
