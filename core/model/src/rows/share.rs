//! A query for one consumer's pages of history. The engine passes over the others' where they lie.

use std::collections::BTreeMap;

use super::{Row, names::HISTORY_PAGES};
use crate::{
    Blob,
    history::{Partition, TimeBucket},
};

/// The first pages of history from `from` on whose buckets are in a partition, in order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Share {
    /// The first name that may be returned.
    pub from: Blob,
    /// The first name that may not be.
    pub until: Blob,
    /// Whose pages are wanted.
    pub partition: Partition,
    /// The answer ends with the row that brings it to this size.
    pub max_bytes: usize,
}

impl Share {
    /// If this page is not wanted, the name from which the next may be.
    pub fn next_after_unwanted(&self, name: &[u8]) -> Option<[u8; 9]> {
        let bucket = TimeBucket(u64::from_be_bytes(*name.get(1..)?.first_chunk()?));
        let wanted = Some(self.partition.first_from(bucket)).filter(|it| *it != bucket)?;
        let mut next = [HISTORY_PAGES[0]; 9];
        next[1..].copy_from_slice(&wanted.0.to_be_bytes());
        Some(next)
    }

    pub(super) fn answer(&self, rows: &BTreeMap<Blob, Blob>) -> Vec<Row> {
        let within =
            rows.range::<Blob, _>(&self.from..).take_while(|(name, _)| **name < self.until);
        let (mut page, mut bytes) = (Vec::new(), 0);
        for (name, value) in within.filter(|(name, _)| self.next_after_unwanted(name).is_none()) {
            let row = Row { name: name.clone(), value: value.clone() };
            bytes += row.size();
            page.push(row);
            if bytes >= self.max_bytes {
                break;
            }
        }
        page
    }
}
