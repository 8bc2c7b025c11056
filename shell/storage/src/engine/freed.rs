//! Estimates how many bytes a deletion frees, by looking at some of the rows just before they go.
//!
//! A deleted row may be ten bytes or ten megabytes, and neither the log nor RocksDB says which. A read
//! that fails counts as nothing, since the estimate only decides when to compact.

use std::time::Instant;

use rocksdb::{Range, ReadOptions};
use tallyport_model::GroupId;

use super::{
    Engine,
    keys::{self, Family},
    options::least_blob_bytes,
};
use crate::limits::engine_freed::{
    LEAST_SAMPLES, RANGE_BYTES, RANGE_ROWS, ROUGH_DIVISOR, ROWS_PER_SAMPLE, SAMPLING_TIME,
    TABLE_OVERHEAD,
};

impl Engine {
    /// What these rows of one family take, of which there is at least one.
    pub(super) fn size_of_rows(
        &self,
        group: GroupId,
        family: Family,
        names: &[&[u8]],
        is_rough: bool,
    ) -> u64 {
        let samples = LEAST_SAMPLES + names.len() / ROWS_PER_SAMPLE;
        let stride = names.len().div_ceil(if is_rough { samples / ROUGH_DIVISOR } else { samples });
        let (began, options) = (Instant::now(), uncached());
        let (mut samples, mut bytes) = (0, 0);
        for name in names.iter().step_by(stride) {
            let size = |value: Option<&[u8]>| value.map_or(0, |it| name.len() + it.len()) as u64;
            bytes += if family == Family::Leaves {
                self.stored_field(group, name, &options, (uncached, false), size).unwrap_or(0)
            } else {
                let (family, key) = (self.family(family), keys::row(group, name));
                size(self.db.get_pinned_cf_opt(family, key, &options).ok().flatten().as_deref())
            };
            samples += 1;
            if began.elapsed() > SAMPLING_TIME {
                break;
            }
        }
        bytes * names.len() as u64 / samples
    }

    /// What the rows of one family take whose keys lie in `first..end`.
    pub(super) fn size_of_range(&self, family: Family, first: &[u8], end: &[u8]) -> u64 {
        let least_blob = least_blob_bytes(family);
        let (family, mut options) = (self.family(family), uncached());
        options.set_iterate_upper_bound(end);
        let mut cursor = self.db.raw_iterator_cf_opt(family, options);
        cursor.seek(first);
        let (mut bytes, mut in_tables) = (0, 0);
        for _ in 0..RANGE_ROWS {
            let Some(length) = cursor.value().map(|value| value.len() as u64) else { return bytes };
            bytes += TABLE_OVERHEAD + length;
            in_tables += TABLE_OVERHEAD + if length < least_blob { length } else { 0 };
            if bytes >= RANGE_BYTES {
                break;
            }
            cursor.next();
        }
        let tables = self.db.get_approximate_sizes_cf(family, &[Range::new(first, end)])[0];
        bytes.max(tables.saturating_mul(bytes) / in_tables)
    }
}

fn uncached() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options
}
