//! An experiment, off unless `TALLYPORT_PACKED_HASHES` is set: all of a hash's fields in one value.
//!
//! The log still carries single fields, which reach the value as RocksDB merge operands. A hash that
//! is emptied leaves an empty value behind, which `SCAN` does not expect.

use std::{collections::BTreeMap, sync::LazyLock};

use rocksdb::MergeOperands;
use tallyport_model::codec;

use super::keys::{self, Family, ROW_HEADER};

pub static ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("TALLYPORT_PACKED_HASHES").is_some());

/// A field's name, and its value unless it is being deleted.
type Field<'a> = (&'a [u8], Option<&'a [u8]>);

/// For the key of a field, the key of its hash's value and the field's own name.
pub fn split(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let stem = keys::stem(key).filter(|_| *ON && Family::of(&key[ROW_HEADER..]) == Family::Data)?;
    Some(key.split_at(stem.len()))
}

pub fn push(packed: &mut Vec<u8>, (name, value): Field) {
    for part in [Some(name), value] {
        let length = part.map_or(0, |part| part.len() + 1);
        packed.extend(codec::encode(&length));
        packed.extend_from_slice(part.unwrap_or_default());
    }
}

pub fn fields(mut packed: &[u8]) -> impl Iterator<Item = Field<'_>> {
    let mut part = move || {
        let length: usize = codec::take(&mut packed).ok()?;
        Some(length.checked_sub(1).and_then(|length| packed.split_off(..length)))
    };
    std::iter::from_fn(move || Some((part()??, part()?)))
}

/// The value is sorted, so unchanged fields are copied in runs.
pub fn apply(_: &[u8], value: Option<&[u8]>, operands: &MergeOperands) -> Option<Vec<u8>> {
    let changes: BTreeMap<_, _> = operands.iter().flat_map(fields).collect();
    let value = value.unwrap_or_default();
    let end_of = |(_, last): Field| {
        last.map_or(0, |last| last.as_ptr_range().end.addr() - value.as_ptr().addr())
    };
    let (mut merged, mut old) = (Vec::with_capacity(value.len() + 128), fields(value).peekable());
    let mut from = 0;
    for (name, new) in changes {
        let kept = std::iter::from_fn(|| old.next_if(|field| field.0 < name)).last();
        let to = kept.map_or(from, end_of);
        merged.extend_from_slice(&value[from..to]);
        from = old.next_if(|field| field.0 == name).map_or(to, end_of);
        if new.is_some() {
            push(&mut merged, (name, new));
        }
    }
    merged.extend_from_slice(&value[from..]);
    Some(merged)
}

pub fn combine(_: &[u8], _: Option<&[u8]>, operands: &MergeOperands) -> Option<Vec<u8>> {
    Some(operands.iter().collect::<Vec<_>>().concat())
}
