//! Some fields of one collection in one value, in the order of their rows.
//!
//! A field is the *suffix* that its row's name adds to the collection's stem, which is never empty, and
//! then its value. Each has its length before it. A list of changes also has deletions, each of which
//! is an empty string and then the suffix.

use std::cmp::Ordering;

use super::Row;
use crate::{
    Blob,
    codec::{self, Malformed},
};

/// A field's suffix, and its value unless it is deleted.
pub type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

/// Appends an entry.
#[inline]
pub fn put((suffix, value): Entry, packed: &mut Vec<u8>) {
    let (first, second) = value.map_or((&[][..], suffix), |value| (suffix, value));
    codec::put_bytes(first, packed);
    codec::put_bytes(second, packed);
}

/// Takes the first entry off `rest`, which is not empty.
#[inline]
pub fn take<'a>(rest: &mut &'a [u8]) -> Result<Entry<'a>, Malformed> {
    match (codec::take_bytes(rest), codec::take_bytes(rest)) {
        (Some([]), Some(suffix)) => Ok((suffix, None)),
        (Some(suffix), value @ Some(_)) => Ok((suffix, value)),
        _ => Err(cut_short(rest)),
    }
}

#[cold]
fn cut_short(rest: &mut &[u8]) -> Malformed {
    *rest = &[];
    Malformed::new("a collection's packed fields are cut short")
}

/// Each entry in turn.
#[inline]
pub fn entries(mut packed: &[u8]) -> impl Iterator<Item = Result<Entry<'_>, Malformed>> {
    std::iter::from_fn(move || (!packed.is_empty()).then(|| take(&mut packed)))
}

/// The value of the field that has this suffix.
pub fn find<'a>(packed: &'a [u8], suffix: &[u8]) -> Result<Option<&'a [u8]>, Malformed> {
    for entry in entries(packed) {
        let (found, value) = entry?;
        if order(found, suffix).is_ge() {
            return Ok(value.filter(|_| found == suffix));
        }
    }
    Ok(None)
}

/// The answer to a [`Query::Fields`](super::Query::Fields) that finds these fields.
pub fn answer(packed: &[u8]) -> Vec<Row> {
    let row = || Row { name: Blob::default(), value: Blob::new(packed) };
    (!packed.is_empty()).then(row).into_iter().collect()
}

/// The same, from the rows whose names start with the stem.
pub fn answer_from(stem: &[u8], rows: &[Row]) -> Vec<Row> {
    let mut packed = Vec::new();
    for row in rows.iter().filter(|row| row.name.len() > stem.len()) {
        put((&row.name[stem.len()..], Some(&row.value)), &mut packed);
    }
    answer(&packed)
}

/// The rows that such an answer stands for.
pub fn rows_in(stem: &[u8], answer: &[Row]) -> Result<Vec<Row>, Malformed> {
    let row = |(suffix, value): Entry| Row {
        name: Blob::new(&[stem, suffix].concat()),
        value: Blob::new(value.unwrap_or_default()),
    };
    answer.iter().flat_map(|it| entries(&it.value)).map(|entry| entry.map(row)).collect()
}

/// Appends to `result` what these fields come to after some changes, which are in order.
#[inline]
pub fn apply<'a>(
    fields: &[u8],
    changes: impl IntoIterator<Item = Entry<'a>>,
    result: &mut Vec<u8>,
) -> Result<(), Malformed> {
    let mut uncopied = fields;
    for change in changes {
        let (mut rest, mut replaced) = (uncopied, 0);
        while !rest.is_empty() {
            let mut later = rest;
            let (suffix, _) = take(&mut later)?;
            match order(suffix, change.0) {
                Ordering::Less => rest = later,
                Ordering::Equal => {
                    replaced = rest.len() - later.len();
                    break;
                }
                Ordering::Greater => break,
            }
        }
        result.extend_from_slice(&uncopied[..uncopied.len() - rest.len()]);
        uncopied = &rest[replaced..];
        if change.1.is_some() {
            put(change, result);
        }
    }
    result.extend_from_slice(uncopied);
    Ok(())
}

/// The order of two suffixes. In a hash the first four bytes are a field's place, and nearly always settle this.
#[inline]
pub fn order(suffix: &[u8], other: &[u8]) -> Ordering {
    match (suffix.first_chunk(), other.first_chunk()) {
        (Some(&a), Some(&b)) if a != b => u32::from_be_bytes(a).cmp(&u32::from_be_bytes(b)),
        _ => suffix.cmp(other),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn packed_fields_change_as_a_map_does() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut packed, mut model) = (Vec::new(), BTreeMap::new());
        for _ in 0..2000 {
            let mut changes = BTreeMap::new();
            for _ in 0..random.usize(..9) {
                let suffix: Vec<_> = (0..random.usize(1..7)).map(|_| random.u8(..2)).collect();
                let value = random.bool().then(|| vec![random.u8(..); random.usize(..3) * 90]);
                changes.insert(suffix, value);
            }
            let sorted = changes.iter().map(|(suffix, value)| (&suffix[..], value.as_deref()));
            apply(&std::mem::take(&mut packed), sorted, &mut packed).unwrap();
            for (suffix, value) in changes {
                assert_eq!(find(&packed, &suffix).unwrap(), value.as_deref());
                model.insert(suffix, value);
            }
            model.retain(|_, value| value.is_some());
            let expected = model.iter().map(|(suffix, value)| (&suffix[..], value.as_deref()));
            assert!(entries(&packed).map(Result::unwrap).eq(expected));
        }
    }

    #[test]
    fn a_deletion_is_read_back_and_a_short_value_is_an_error() {
        let mut packed = Vec::new();
        put((b"a", None), &mut packed);
        put((b"b", Some(b"12")), &mut packed);
        let found: Vec<_> = entries(&packed[..packed.len() - 1]).map(Result::ok).collect();
        assert_eq!(found, [Some((&b"a"[..], None)), None]);
    }
}
