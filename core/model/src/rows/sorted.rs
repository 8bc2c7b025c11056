//! Consecutive rows as one string of bytes, in which a replica's copy travels from one engine to another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Row;
use crate::{
    Blob,
    codec::{self, Malformed},
};

/// Each row's name and then its value, with names that rise. The workers between two engines pass it on as it is.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortedRows(Bytes);

impl SortedRows {
    /// Adds a row to what will be its bytes.
    #[inline]
    pub fn append(name: &[u8], value: &[u8], bytes: &mut Vec<u8>) {
        codec::put_bytes(name, bytes);
        codec::put_bytes(value, bytes);
    }

    /// Takes the bytes that [`SortedRows::append`] has made.
    pub fn new(bytes: Vec<u8>) -> SortedRows {
        SortedRows(bytes.into())
    }

    /// Each row's name and value.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take_row(&mut rest))
    }

    /// The same as rows that own their bytes.
    pub fn to_vec(&self) -> Vec<Row> {
        self.iter().map(|(name, value)| Row { name: name.into(), value: value.into() }).collect()
    }

    /// The last name, or `after` if there is no row. It fails unless all rows are whole, and rise from `after`.
    pub fn last_after(&self, after: Option<&Blob>) -> Result<Option<Blob>, Malformed> {
        let (mut rest, mut last) = (&self.0[..], after.map(|it| &it[..]));
        while !rest.is_empty() {
            // mutant: copied_rows_rise
            let row = take_row(&mut rest).filter(|(name, _)| Some(*name) > last);
            last = Some(row.ok_or_else(|| Malformed::new("rows are cut short or out of order"))?.0);
        }
        Ok(last.map(Blob::new))
    }
}

#[inline]
fn take_row<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    codec::take_bytes(rest).zip(codec::take_bytes(rest))
}

impl FromIterator<Row> for SortedRows {
    fn from_iter<T: IntoIterator<Item = Row>>(rows: T) -> SortedRows {
        let mut bytes = Vec::new();
        rows.into_iter().for_each(|row| SortedRows::append(&row.name, &row.value, &mut bytes));
        SortedRows::new(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_are_cut_short_or_do_not_rise_are_refused() {
        let rows = |names: &[&str]| {
            SortedRows::from_iter(
                names.iter().map(|&it| Row { name: it.into(), value: "v".into() }),
            )
        };
        let after = Some(Blob::from("b"));
        assert_eq!(rows(&["", "a"]).last_after(None), Ok(Some("a".into())));
        assert_eq!(rows(&[]).last_after(after.as_ref()), Ok(after.clone()));
        for names in [&["b"][..], &["c", "c"], &["d", "c"]] {
            assert!(rows(names).last_after(after.as_ref()).is_err(), "{names:?}");
        }
        let whole = rows(&["c"]).0;
        assert!(
            (1..whole.len()).all(|end| SortedRows(whole.slice(..end)).last_after(None).is_err())
        );
    }
}
