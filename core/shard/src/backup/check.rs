//! Checking the rows that a restore has written, before any request may rely on them.
//!
//! Entries come in any order and may come twice, so only the rows themselves can show whether each
//! head tells the truth about its key. Every other part of a shard takes that on trust.

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob,
    codec::Malformed,
    collections::CollectionKind,
    rows::{Range, Row},
};

use crate::{
    limits::backup_check::PAGE_ROWS,
    mvcc::header::{self, Value},
    row_keys::{self, KeyRow, Space},
};

/// A pass over the keys, and then over the index of expiries. It is logged, so a new leader goes on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// Where the next page begins, until the last has been read.
    next: Option<Blob>,
    keys: u64,
    /// The heads that have an expiry time, less the rows of the index. Each was written with its own
    /// row, so any further row has no head.
    expiries: u64,
    /// The latest head, and what it has promised that has yet to come.
    head: Blob,
    owed: Owed,
    kind: CollectionKind,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Owed {
    fields: u64,
    bytes: u64,
    long_string: Option<u32>,
}

impl Check {
    pub fn new() -> Check {
        let (keys, expiries, head, owed, kind) = Default::default();
        Check { next: Some(Space::Data.prefix()), keys, expiries, head, owed, kind }
    }

    /// The rows to read next, unless all have been read.
    pub fn next_range(&self) -> Option<Range> {
        let from = self.next.clone()?;
        Some(Range {
            prefix: Blob::new(&from[..1]),
            from,
            until: None,
            limit: PAGE_ROWS.get(),
            heads: false,
        })
    }

    /// Whether all of the rows have been read, and were just those of so many keys.
    pub fn has_passed(&self, keys: u64) -> bool {
        self.next.is_none() && (self.keys, self.expiries, self.owed) == (keys, 0, Owed::default())
    }

    /// The check after the rows of its next range, unless one of them does not fit.
    pub fn after(mut self, rows: &[Row]) -> Result<Option<Check>, Malformed> {
        let is_index = self.next.as_ref().is_some_and(|it| it.starts_with(row_keys::EXPIRIES));
        for row in rows {
            let fits = if is_index { take(&mut self.expiries, 1) } else { self.add_row(row)? };
            if !fits {
                return Ok(None);
            }
        }
        self.next = match rows.last().filter(|_| Range::is_full(PAGE_ROWS.get(), rows)) {
            Some(last) => Some(Blob::new(&row_keys::successor(&last.name))),
            None => (!is_index).then(|| Blob::new(row_keys::EXPIRIES)),
        };
        Ok(Some(self))
    }

    fn add_row(&mut self, row: &Row) -> Result<bool, Malformed> {
        let owed = &mut self.owed;
        Ok(match row_keys::parse_row(&row.name)?.1 {
            KeyRow::Head if *owed != Owed::default() => false,
            KeyRow::Head => {
                let (_, value, meta) = header::decode(&row.value)?;
                match value {
                    Value::Missing | Value::Hash { fields: 0, .. } => return Ok(false),
                    Value::Hash { fields, bytes } => (owed.fields, owed.bytes) = (fields, bytes),
                    Value::LongString { length } => owed.long_string = Some(length),
                    Value::String(_) => {}
                }
                (self.head, self.kind) = (row.name.clone(), meta.kind);
                self.keys += 1;
                self.expiries += u64::from(meta.expires.is_some());
                true
            }
            _ if !row.name.starts_with(&self.head) => false,
            KeyRow::LongString => owed.long_string.take() == Some(row.value.len() as u32),
            KeyRow::Field(field) => {
                self.kind.can_hold(&field, &row.value)
                    && take(&mut owed.fields, 1)
                    && take(&mut owed.bytes, field.name.len() + row.value.len())
            }
        })
    }
}

/// Takes an amount from a count, and says whether there was so much.
fn take(count: &mut u64, amount: usize) -> bool {
    count.checked_sub(amount as u64).map(|left| *count = left).is_some()
}
