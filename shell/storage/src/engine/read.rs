//! Reading rows: at once from memory, patiently from files, or in chunks from a frozen view.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rocksdb::{ReadOptions, ReadTier, Snapshot};
use tallyport_model::{
    Blob, GroupId, codec,
    disk::Applied,
    rows::{Query, Range, Row},
};

use super::{
    Engine,
    keys::{self, Family, ROW_HEADER},
    reading,
};
use crate::error::Damage;

/// A worker reads no more than this for one query, and leaves longer answers to a reader thread.
const INLINE_BYTES: usize = 32 << 10;
/// Nor does it step over more deleted or overwritten rows than this in a row.
const INLINE_SKIPS: u64 = 256;

/// Rows being gathered, until they use up an allowance of bytes.
struct Harvest {
    rows: Vec<Row>,
    allowance: usize,
}

impl Harvest {
    fn new(allowance: usize) -> Harvest {
        Harvest { rows: Vec::new(), allowance }
    }
}

/// A scan that stops at an uncached block has cost nearly as much as one that finishes, and is
/// then done again. So while most of them fail, workers try only a sample.
#[derive(Default)]
pub(super) struct Luck {
    /// Recent failures less successes. A lost update only blurs the estimate.
    debt: AtomicU32,
    passed_up: AtomicU32,
}

impl Luck {
    const GIVE_UP_AT: u32 = 16;
    const SAMPLE_ONE_IN: u32 = 16;

    fn attempt<T>(&self, scan: impl FnOnce() -> Option<T>) -> Option<T> {
        let debt = self.debt.load(Relaxed);
        if debt >= Luck::GIVE_UP_AT
            && !self.passed_up.fetch_add(1, Relaxed).is_multiple_of(Luck::SAMPLE_ONE_IN)
        {
            return None;
        }
        let found = scan();
        let debt = if found.is_some() { debt.saturating_sub(1) } else { debt + 1 };
        self.debt.store(debt.min(2 * Luck::GIVE_UP_AT), Relaxed);
        found
    }
}

impl Engine {
    /// Any error, damage included, is left for the reader thread to meet and report.
    pub fn try_load(&self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        match query {
            Query::Row(name) => self.row(group, name, &self.without_io).ok(),
            Query::Range(_) => None,
            Query::Prefix(prefix) if Family::of(prefix) == Family::Ledger => None,
            Query::Prefix(prefix) => self.scan_luck.attempt(|| {
                let mut options = reading(ReadTier::BlockCache);
                options.set_max_skippable_internal_keys(INLINE_SKIPS);
                let mut harvest = Harvest::new(INLINE_BYTES);
                let whole = self.scan_prefix(group, prefix, options, &mut harvest).ok()?;
                whole.then_some(harvest.rows)
            }),
        }
    }

    pub fn load(&self, group: GroupId, query: &Query) -> Result<Vec<Row>, Damage> {
        match query {
            // This one spans the families, which must be read at one moment.
            Query::Prefix(prefix) if prefix.is_empty() => {
                Ok(self.read_view(&self.db.snapshot(), group, None, usize::MAX)?.0)
            }
            query => self.answer(group, query, ReadOptions::default()),
        }
    }

    pub(super) fn load_view(
        &self,
        view: &Snapshot,
        group: GroupId,
        query: &Query,
    ) -> Result<Vec<Row>, Damage> {
        let mut options = ReadOptions::default();
        options.set_snapshot(view);
        self.answer(group, query, options)
    }

    fn answer(
        &self,
        group: GroupId,
        query: &Query,
        options: ReadOptions,
    ) -> Result<Vec<Row>, Damage> {
        match query {
            Query::Row(name) => self.row(group, name, &options),
            Query::Range(range) => self.range(group, range, options),
            Query::Prefix(prefix) => {
                let mut harvest = Harvest::new(usize::MAX);
                self.scan_prefix(group, prefix, options, &mut harvest)?;
                Ok(harvest.rows)
            }
        }
    }

    /// Returns about `max_bytes` of the rows that follow `after`, and whether they are the last.
    pub(super) fn read_view(
        &self,
        view: &Snapshot,
        group: GroupId,
        after: Option<&[u8]>,
        max_bytes: usize,
    ) -> Result<(Vec<Row>, bool), Damage> {
        let mut start = keys::row(group, after.unwrap_or_default());
        start.extend(after.map(|_| 0));
        let mut harvest = Harvest::new(max_bytes.max(1));
        for family in Family::ALL {
            let mut options = ReadOptions::default();
            options.set_snapshot(view);
            options.fill_cache(false);
            options.set_iterate_upper_bound(keys::after_rows(group, &[]));
            if !self.scan(family, &start, options, &mut harvest)? {
                return Ok((harvest.rows, false));
            }
        }
        Ok((harvest.rows, true))
    }

    pub(super) fn applied(&self, group: GroupId) -> Result<Option<Applied>, Damage> {
        let stored = self.db.get_pinned_cf(self.family(Family::Ledger), keys::applied(group))?;
        Ok(stored.map(|applied| codec::decode(&applied)).transpose()?)
    }

    fn row(&self, group: GroupId, name: &Blob, options: &ReadOptions) -> Result<Vec<Row>, Damage> {
        let family = self.family(Family::of(name));
        let value = self.db.get_pinned_cf_opt(family, keys::row(group, name), options)?;
        Ok(value.iter().map(|value| Row { name: name.clone(), value: Blob::new(value) }).collect())
    }

    fn range(
        &self,
        group: GroupId,
        range: &Range,
        mut options: ReadOptions,
    ) -> Result<Vec<Row>, Damage> {
        // A pass over every row would push what trades need out of the cache.
        options.fill_cache(range.heads);
        options.set_total_order_seek(true);
        options.set_iterate_upper_bound(keys::after_rows(group, &range.prefix));
        let mut cursor =
            self.db.raw_iterator_cf_opt(self.family(Family::of(&range.prefix)), options);
        cursor.seek(keys::row(group, &range.from));
        let (mut rows, mut bytes) = (Vec::<Row>::new(), 0);
        while let Some((key, value)) = cursor.item() {
            let name = &key[ROW_HEADER..];
            if let Some(last) =
                rows.last().filter(|last| range.heads && name.starts_with(&last.name))
            {
                cursor.seek(keys::after_rows(group, &last.name));
                continue;
            }
            bytes += name.len() + value.len();
            rows.push(Row { name: name.into(), value: value.into() });
            if rows.len() >= range.limit || bytes >= Range::MAX_BYTES {
                break;
            }
            cursor.next();
        }
        cursor.status()?;
        Ok(rows)
    }

    fn scan_prefix(
        &self,
        group: GroupId,
        prefix: &[u8],
        mut options: ReadOptions,
        harvest: &mut Harvest,
    ) -> Result<bool, Damage> {
        let start = keys::row(group, prefix);
        options.set_iterate_upper_bound(keys::after_rows(group, prefix));
        options.set_prefix_same_as_start(keys::stem(&start).is_some());
        self.scan(Family::of(prefix), &start, options, harvest)
    }

    /// Gathers rows from `start` to the options' upper bound. Returns whether it got that far.
    fn scan(
        &self,
        family: Family,
        start: &[u8],
        options: ReadOptions,
        harvest: &mut Harvest,
    ) -> Result<bool, Damage> {
        let mut cursor = self.db.raw_iterator_cf_opt(self.family(family), options);
        cursor.seek(start);
        while let Some((key, value)) = cursor.item() {
            if harvest.allowance == 0 {
                return Ok(false);
            }
            harvest.allowance = harvest.allowance.saturating_sub(key.len() + value.len());
            harvest.rows.push(Row { name: key[ROW_HEADER..].into(), value: value.into() });
            cursor.next();
        }
        cursor.status()?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::Luck;

    #[test]
    fn inline_scans_thin_out_while_they_fail_and_return_when_they_succeed() {
        let luck = Luck::default();
        let tries = |outcome: Option<()>| {
            let mut tries = 0;
            for _ in 0..1000 {
                luck.attempt(|| {
                    tries += 1;
                    outcome
                });
            }
            tries
        };
        assert!(tries(None) < 100);
        assert!(tries(Some(())) > 700);
    }
}
