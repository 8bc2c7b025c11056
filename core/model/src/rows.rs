//! What Raft replicates: an ordered map of rows, and batches of changes to it.
//!
//! A leader works out what a transaction does and logs only the resulting rows. Followers, the
//! storage engine and catch-up therefore know nothing of transactions. Row names are private to
//! their group, except for [how they begin](names).

pub mod compact;
pub mod names;
pub mod packed;
mod share;
mod sorted;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{share::Share, sorted::SortedRows};
use crate::{
    Blob,
    codec::{self, Malformed},
};

/// No leader proposes a larger log entry, and a link between nodes must be able to carry one.
pub const MAX_ENTRY_BYTES: usize = 56 << 20;

/// One change to a group's rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub enum Change<'a> {
    /// Sets a row, whether or not it exists.
    Put {
        /// The row's name.
        row: &'a [u8],
        /// The row's new value.
        value: &'a [u8],
    },
    /// A `Put` of a row that did not exist, so that if it is deleted before the next checkpoint
    /// the engine need hear of neither.
    Create {
        /// The row's name.
        row: &'a [u8],
        /// The row's new value.
        value: &'a [u8],
    },
    /// Deletes a row, if it exists.
    Delete {
        /// The row's name.
        row: &'a [u8],
    },
    /// Deletes every row whose name starts with `prefix`, which is not empty. It slows the engine's
    /// reads a little, so it is only for rows too many to name.
    DeleteAll {
        /// The start of the names.
        prefix: &'a [u8],
    },
}

impl Change<'_> {
    /// What an engine that holds these rows must do.
    pub fn apply(self, rows: &mut BTreeMap<Blob, Blob>) {
        match self {
            Change::Put { row, value } => drop(rows.insert(row.into(), value.into())),
            Change::Create { row, value } => {
                // A real engine would cancel this against a later delete, and keep the old row.
                let old = rows.insert(row.into(), value.into());
                assert!(old.is_none(), "row {:?} was created, but existed", Blob::from(row));
            }
            Change::Delete { row } => drop(rows.remove(row)),
            Change::DeleteAll { prefix } => rows.retain(|name, _| !name.starts_with(prefix)),
        }
    }
}

/// Changes that apply in order and atomically: the body of one log entry.
#[derive(Debug, Default)]
pub struct Changes(Vec<u8>);

impl Changes {
    /// Appends a change, encoded as [`Change`] is decoded.
    pub fn push(&mut self, change: Change) {
        let (variant, row, value) = match change {
            Change::Put { row, value } => (0, row, Some(value)),
            Change::Create { row, value } => (1, row, Some(value)),
            Change::Delete { row } => (2, row, None),
            Change::DeleteAll { prefix } => (3, prefix, None),
        };
        self.0.push(variant);
        codec::put_bytes(row, &mut self.0);
        if let Some(value) = value {
            codec::put_bytes(value, &mut self.0);
        }
    }

    /// Appends a `Create` if the row `is_new`, and otherwise a `Put`. The two closures append its name and
    /// its value, which should be short.
    #[inline(always)]
    pub fn put_with(
        &mut self,
        is_new: bool,
        row: impl FnOnce(&mut Vec<u8>),
        value: impl FnOnce(&mut Vec<u8>),
    ) {
        self.0.push(is_new.into());
        codec::put_with(&mut self.0, row);
        codec::put_with(&mut self.0, value);
    }

    /// As [`Changes::put_with`], for a value of any length. Without one, it appends a `Delete`.
    #[inline(always)]
    pub fn set_with(&mut self, is_new: bool, row: impl FnOnce(&mut Vec<u8>), value: Option<&[u8]>) {
        self.0.push(value.map_or(2, |_| is_new.into()));
        codec::put_with(&mut self.0, row);
        value.into_iter().for_each(|value| codec::put_bytes(value, &mut self.0));
    }

    /// The encoded size so far, in bytes.
    #[inline]
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// The changes so far, as [`Changes::decode`] reads them.
    pub fn encoded(&self) -> &[u8] {
        &self.0
    }

    /// Empties this batch into an allocation of just the right size.
    pub fn take(&mut self) -> Bytes {
        let encoded = Bytes::copy_from_slice(&self.0);
        self.0.clear();
        self.0.shrink_to(64 << 10);
        encoded
    }

    /// Reads back what [`Changes::take`] returned.
    #[inline]
    pub fn decode(mut encoded: &[u8]) -> impl Iterator<Item = Result<Change<'_>, Malformed>> {
        std::iter::from_fn(move || {
            let (&variant, mut rest) = encoded.split_first()?;
            let change = Changes::take_change(variant, &mut rest);
            encoded = if change.is_some() { rest } else { &[] };
            Some(change.ok_or_else(|| Malformed::new("a change to a row does not decode")))
        })
    }

    /// Every replica decodes every change, and this takes a fraction of the time that serde does.
    #[inline]
    fn take_change<'a>(variant: u8, rest: &mut &'a [u8]) -> Option<Change<'a>> {
        let row = codec::take_bytes(rest)?;
        Some(match variant {
            0 => Change::Put { row, value: codec::take_bytes(rest)? },
            1 => Change::Create { row, value: codec::take_bytes(rest)? },
            2 => Change::Delete { row },
            3 => Change::DeleteAll { prefix: row },
            _ => return None,
        })
    }
}

/// A question for the engine. It sees every change that has been reported as stored.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Query {
    /// This row, if it exists.
    Row(Blob),
    /// Every row whose name starts like this, in order.
    Prefix(Blob),
    /// Every row whose name extends this stem, [packed] in the value of one row that has no name. If
    /// there is none, the answer has no row.
    Fields(Blob),
    /// One page of the rows that have a prefix.
    Range(Box<Range>),
    /// The same, of the pages of history that belong to one share of the feed.
    Share(Box<Share>),
}

impl Query {
    /// What an engine that holds these rows must answer.
    pub fn answer(&self, rows: &BTreeMap<Blob, Blob>) -> Vec<Row> {
        let row = |(name, value): (&Blob, &Blob)| Row { name: name.clone(), value: value.clone() };
        let (prefix, from) = match self {
            Query::Row(name) => return rows.get_key_value(name).map(row).into_iter().collect(),
            Query::Prefix(prefix) => (prefix, prefix),
            Query::Fields(stem) => {
                return packed::answer_from(stem, &Query::Prefix(stem.clone()).answer(rows));
            }
            Query::Range(range) => (&range.prefix, &range.from),
            Query::Share(share) => return share.answer(rows),
        };
        let within = rows.range::<Blob, _>(from..).take_while(|(name, _)| name.starts_with(prefix));
        let Query::Range(range) = self else { return within.map(row).collect() };
        let mut page: Vec<Row> = Vec::new();
        for found in within {
            if Range::is_full(range.limit, &page) || range.ends_before(found.0) {
                break;
            }
            if !range.heads || page.last().is_none_or(|last| !found.0.starts_with(&last.name)) {
                page.push(row(found));
            }
        }
        page
    }
}

/// The first few rows from `from` on whose names start with `prefix`, in order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Range {
    /// The first name that may be returned.
    pub from: Blob,
    /// Not empty, and the start of `from`.
    pub prefix: Blob,
    /// If there is one, the first name that may not be returned. Without it an engine passes every
    /// deleted row on its way to the next that exists, however far off that is.
    pub until: Option<Blob>,
    /// The answer ends with the row that makes it [full](Range::is_full).
    pub limit: usize,
    /// Whether to leave out each row whose name extends that of the row returned before it, as a
    /// hash's fields extend its head. An engine may also leave out fields whose head comes before
    /// `from`, so that should not lie among a key's rows.
    pub heads: bool,
}

impl Range {
    /// An answer ends with the row that brings it to this size.
    pub const MAX_BYTES: usize = 1 << 20;

    /// Whether this name lies at or beyond [`Range::until`].
    pub fn ends_before(&self, name: &[u8]) -> bool {
        self.until.as_deref().is_some_and(|until| until <= name)
    }

    /// Whether more rows may follow this answer.
    pub fn is_full(limit: usize, rows: &[Row]) -> bool {
        rows.len() >= limit || rows.iter().map(Row::size).sum::<usize>() >= Range::MAX_BYTES
    }
}

/// One entry in a group's ordered map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The name, by whose bytes the rows are ordered.
    pub name: Blob,
    /// The contents, which only the group's leader understands.
    pub value: Blob,
}

impl Row {
    /// The bytes in the name and the value.
    pub fn size(&self) -> usize {
        self.name.len() + self.value.len()
    }
}
