//! An upper bound on the times in the names of RocksDB's receipts.
//!
//! Every transaction with an ID looks for its receipt, and nearly always in vain. An ID that ends in
//! a UUIDv7 is usually newer than all that have left the stage, and then RocksDB need not be asked.
//! An ID from the future raises the bound for as long as it is stored, which costs only speed.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rocksdb::{ColumnFamily, DB, ReadOptions};
use tallyport_model::GroupId;

use super::keys::{self, TIMED_RECEIPTS};
use crate::limits::receipt_bound::MAX_SKIPS;

/// None of the receipts that it covers has a later time. The bound never falls, so it holds for old
/// snapshots too.
#[derive(Default)]
pub struct ReceiptBound(AtomicU64);

impl ReceiptBound {
    /// Reads the bound from the files. If that fails, it excludes nothing.
    pub fn recover(db: &DB, receipts: &ColumnFamily) -> ReceiptBound {
        ReceiptBound(latest_time(db, receipts).unwrap_or(u64::MAX).into())
    }

    /// Must be called before a row of this name is written to RocksDB.
    pub fn include(&self, name: &[u8]) {
        if self.excludes(name) {
            self.0.fetch_max(keys::receipt_time(name).unwrap_or(0), SeqCst);
        }
    }

    /// Whether RocksDB cannot have a row of this name. Ask after looking in the stage, since rows
    /// move from there to RocksDB.
    pub fn excludes(&self, name: &[u8]) -> bool {
        keys::receipt_time(name).is_some_and(|time| time > self.0.load(SeqCst))
    }
}

/// Visits the last timed receipt of each group that has any, from the last group to the first.
fn latest_time(db: &DB, receipts: &ColumnFamily) -> Result<u64, rocksdb::Error> {
    let mut options = ReadOptions::default();
    options.set_max_skippable_internal_keys(MAX_SKIPS);
    options.fill_cache(false);
    let mut cursor = db.raw_iterator_cf_opt(receipts, options);
    let (mut latest, mut next) = (0, Some(u16::MAX));
    while let Some(group) = next {
        let end = keys::after_rows(GroupId(group), TIMED_RECEIPTS);
        cursor.seek_for_prev(&end);
        if cursor.key() == Some(&end) {
            cursor.prev();
        }
        cursor.status()?;
        let Some((found, name)) = cursor.key().and_then(keys::parse_row) else { break };
        if found.0 == group {
            latest = latest.max(keys::receipt_time(name).unwrap_or(0));
            // mutant: receipt_bound_recovered
            next = group.checked_sub(1);
        } else {
            next = Some(found.0);
        }
    }
    Ok(latest)
}
