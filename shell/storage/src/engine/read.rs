//! The engine's read path. A worker reads what is in memory, a reader thread reads from the device, and
//! a snapshot is read in chunks.

use std::sync::{
    RwLockReadGuard,
    atomic::{
        AtomicU32,
        Ordering::{Relaxed, SeqCst},
    },
};

use rocksdb::{PerfContext, PerfMetric, ReadOptions, ReadTier, Snapshot};
use tallyport_model::{
    Blob, GroupId, codec,
    disk::Applied,
    rows::SortedRows,
    rows::{Query, Range, Row, Share, names::Prefix, packed},
};

use super::{
    Engine,
    cursor::{Cursor, Stored},
    keys::{self, Family, ROW_HEADER},
    leaves::{self, FieldRows},
    page_cache::without_waiting,
    reading,
    run::{Outcomes, Run},
    sealed::PackedRows,
    stage::Runs,
};
use crate::{
    engine::keys::Span,
    error::DiskError,
    limits::engine_read::{INLINE_BYTES, INLINE_SKIPS},
};

/// Which of a group's states is read.
enum Source<'a> {
    /// RocksDB's latest rows, with a stage's runs laid over them.
    Live(RwLockReadGuard<'a, Runs>),
    View(&'a Snapshot<'a>),
}

impl<'a> Source<'a> {
    fn apply_to(&self, mut options: ReadOptions) -> ReadOptions {
        if let Source::View(view) = self {
            options.set_snapshot(view);
        }
        options
    }

    fn into_runs(self) -> Option<RwLockReadGuard<'a, Runs>> {
        if let Source::Live(runs) = self { Some(runs) } else { None }
    }
}

/// Rows being gathered, until they use up an allowance of bytes.
struct RowBuffer {
    rows: Vec<Row>,
    allowance: usize,
}

impl RowBuffer {
    fn new(allowance: usize) -> RowBuffer {
        RowBuffer { rows: Vec::new(), allowance }
    }

    /// Gathers rows from `start` to the cursor's end. Returns whether it got that far.
    fn reap(&mut self, cursor: &mut Cursor, start: &[u8]) -> Result<bool, DiskError> {
        cursor.visit_from(start, |name, value| self.take(name, value))
    }

    /// Returns whether it had room for the row.
    fn take(&mut self, name: &[u8], value: &[u8]) -> bool {
        if self.allowance == 0 {
            return false;
        }
        self.allowance = self.allowance.saturating_sub(ROW_HEADER + name.len() + value.len());
        self.rows.push(Row { name: name.into(), value: value.into() });
        true
    }
}

/// A scan that stops at an uncached block has cost nearly as much as one that finishes, and is
/// then done again. So while most of them fail, workers try only a sample.
#[derive(Default)]
pub(super) struct MissEstimator {
    /// Recent failures less successes. A lost update only blurs the estimate.
    debt: AtomicU32,
    passed_up: AtomicU32,
}

impl MissEstimator {
    const GIVE_UP_AT: u32 = 16;
    const SAMPLE_ONE_IN: u32 = 16;

    fn attempt<T>(&self, scan: impl FnOnce() -> Option<T>) -> Option<T> {
        let debt = self.debt.load(Relaxed);
        if debt >= MissEstimator::GIVE_UP_AT
            && !self.passed_up.fetch_add(1, Relaxed).is_multiple_of(MissEstimator::SAMPLE_ONE_IN)
        {
            return None;
        }
        let found = scan();
        let debt = if found.is_some() { debt.saturating_sub(1) } else { debt + 1 };
        self.debt.store(debt.min(2 * MissEstimator::GIVE_UP_AT), Relaxed);
        found
    }
}

impl Engine {
    /// Any error, damage included, is left for the reader thread to meet and report.
    pub fn try_load(&self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        let stage = self.stages.of(group);
        match query {
            Query::Row(name) if Prefix::of(name) == Some(Prefix::Data) => {
                let source = Source::Live(stage.runs_at_once()?);
                let options = ReadOptions::default;
                without_waiting(|| self.row(group, name, source, &self.with_files, options))
            }
            // These may be compressed, so a worker reads only what RocksDB has cached.
            Query::Row(name) => {
                let (source, options) =
                    (Source::Live(stage.runs_at_once()?), || reading(ReadTier::BlockCache));
                self.row(group, name, source, &self.without_io, options).ok()
            }
            Query::Range(_) | Query::Share(_) => None,
            Query::Prefix(prefix) if Family::of(prefix) == Family::Ledger => None,
            Query::Prefix(prefix) => self.try_scan(group, prefix, |rows| {
                let mut row_buffer = RowBuffer::new(INLINE_BYTES);
                row_buffer.reap(rows, prefix).ok()?.then_some(row_buffer.rows)
            }),
            Query::Fields(stem) => {
                let scan =
                    |rows: &mut Cursor| Some(packed::answer(&rows.fields(INLINE_BYTES).ok()??));
                let whole = without_waiting(|| self.whole_leaf(group, stem, true))?;
                whole.or_else(|| self.try_scan(group, stem, scan))
            }
        }
    }

    fn try_scan(
        &self,
        group: GroupId,
        prefix: &[u8],
        scan: impl FnOnce(&mut Cursor) -> Option<Vec<Row>>,
    ) -> Option<Vec<Row>> {
        // Other rows may be compressed, as in `try_load`.
        let is_data = Prefix::of(prefix) == Some(Prefix::Data);
        let options = || {
            let tier = if is_data { ReadTier::All } else { ReadTier::BlockCache };
            let mut options = for_whole_prefix(prefix, reading(tier));
            options.set_max_skippable_internal_keys(INLINE_SKIPS);
            options
        };
        self.scan_miss_estimator.attempt(|| {
            let source = Source::Live(self.stages.of(group).runs_at_once()?);
            let (span, families) = (Span::under(prefix), Family::under(prefix));
            without_waiting(|| {
                self.walk(group, span, families, source, options, |rows| {
                    rows.timeout = INLINE_SKIPS;
                    scan(rows).ok_or(())
                })
            })
        })
    }

    /// Answers a [`Query::Fields`] with one lookup, if the collection is one leaf.
    fn whole_leaf(
        &self,
        group: GroupId,
        stem: &[u8],
        at_once: bool,
    ) -> Result<Option<Vec<Row>>, DiskError> {
        let (stage, leaves) = (self.stages.of(group), self.db.cf_handle(Family::Leaves.name()));
        let writes = stage.writes.load(SeqCst);
        let runs = if at_once { stage.runs_at_once() } else { Some(self.stages.runs(group)) };
        let (Some(head), Some(leaves), Some(runs)) =
            (leaves::head_of_stem(stem), leaves, runs.map(|it| it.clone()))
        else {
            return Ok(None);
        };
        let leaf =
            self.db.get_pinned_cf_opt(leaves, leaves::whole(group, head), &self.with_files)?;
        // A write that has begun since may have brought RocksDB beyond these runs.
        // mutant: leaf_read_at_one_moment
        let Some(leaf) = leaf.filter(|_| stage.writes.load(SeqCst) == writes) else {
            return Ok(None);
        };
        let runs = Run::with_prefix(&runs, stem);
        let staged = Outcomes::starting_at(runs, stem)
            .map_while(|it| Some((it.name.strip_prefix(stem)?, it.value())));
        let mut staged = staged.filter(|(suffix, _)| !suffix.is_empty()).peekable();
        if staged.peek().is_none() {
            return Ok(Some(packed::answer(&leaf)));
        }
        let mut fields = Vec::with_capacity(2 * leaf.len().min(crate::limits::leaves::MOST_BYTES));
        packed::apply(&leaf, staged, &mut fields)?;
        Ok(Some(packed::answer(&fields)))
    }

    pub fn load(&self, group: GroupId, query: &Query) -> Result<Vec<Row>, DiskError> {
        match query {
            // This one spans the families, which must be read at one moment.
            Query::Prefix(prefix) if prefix.is_empty() => {
                Ok(self.read_view(&self.view(group)?, group, None, usize::MAX)?.0.to_vec())
            }
            Query::Fields(stem) if let Some(rows) = self.whole_leaf(group, stem, false)? => {
                Ok(rows)
            }
            query => self.answer(group, query, Source::Live(self.stages.runs(group))),
        }
    }

    /// Freezes a group's rows. Nothing staged is part of a view, so it holds on to no memory.
    pub fn view(&self, group: GroupId) -> Result<Snapshot<'_>, DiskError> {
        self.spill(group)?;
        Ok(self.db.snapshot())
    }

    pub(super) fn load_view(
        &self,
        view: &Snapshot,
        group: GroupId,
        query: &Query,
    ) -> Result<Vec<Row>, DiskError> {
        self.answer(group, query, Source::View(view))
    }

    fn answer(&self, group: GroupId, query: &Query, source: Source) -> Result<Vec<Row>, DiskError> {
        match query {
            Query::Row(name) => {
                let first = source.apply_to(ReadOptions::default());
                self.row(group, name, source, &first, ReadOptions::default)
            }
            Query::Fields(stem) => {
                let options = || for_whole_prefix(stem, ReadOptions::default());
                let (span, families) = (Span::under(stem), Family::under(stem));
                let fields =
                    self.walk(group, span, families, source, options, |it| it.fields(usize::MAX));
                Ok(packed::answer(&fields?.expect("it may have any size")))
            }
            Query::Range(range) => {
                let options = || {
                    let mut options = ReadOptions::default();
                    // A pass over every row would push what trades need out of the cache.
                    options.fill_cache(range.heads);
                    options.set_total_order_seek(true);
                    options
                };
                let families = match Family::under(&range.prefix) {
                    [Family::Heads, ..] if range.heads => &[Family::Heads],
                    families => families,
                };
                let span = Span { prefix: &range.prefix, until: range.until.as_deref() };
                let mut counters = PerfContext::default();
                counters.reset();
                let (page, staged) = self.walk(group, span, families, source, options, |rows| {
                    (page(rows, range), u64::MAX - rows.timeout)
                });
                if let &[family] | &[family @ Family::Receipts, _] | &[_, family @ Family::Leaves] =
                    families
                {
                    let stored = counters.metric(PerfMetric::InternalDeleteSkippedCount);
                    self.note_passed(group, family, staged + stored);
                }
                page
            }
            Query::Share(share) => {
                let options = || {
                    let mut options = ReadOptions::default();
                    options.fill_cache(false);
                    options.set_total_order_seek(true);
                    options
                };
                let span = Span { prefix: keys::HISTORY_PAGES, until: Some(&share.until) };
                let families = Family::under(span.prefix);
                self.walk(group, span, families, source, options, |rows| share_of(rows, share))
            }
            Query::Prefix(prefix) => {
                let options = || for_whole_prefix(prefix, ReadOptions::default());
                let mut row_buffer = RowBuffer::new(usize::MAX);
                let reap = |rows: &mut Cursor| row_buffer.reap(rows, prefix);
                self.walk(
                    group,
                    Span::under(prefix),
                    Family::under(prefix),
                    source,
                    options,
                    reap,
                )?;
                Ok(row_buffer.rows)
            }
        }
    }

    /// Returns about `max_bytes` of the rows that follow `after`, and whether they are the last.
    pub fn read_view(
        &self,
        view: &Snapshot,
        group: GroupId,
        after: Option<&[u8]>,
        max_bytes: usize,
    ) -> Result<(SortedRows, bool), DiskError> {
        let start = after.map(|after| [after, &[0]].concat()).unwrap_or_default();
        let mut bytes = Vec::with_capacity(max_bytes.min(1 << 20) + 4096);
        let is_last = self.visit_view(view, group, &start, |name, value| {
            let has_room = bytes.len() < max_bytes.max(1);
            has_room.then(|| SortedRows::append(name, value, &mut bytes)).is_some()
        })?;
        Ok((SortedRows::new(bytes), is_last))
    }

    /// Shows `visit` each row from `start` on, for as long as it says to go on. Returns whether it always did.
    fn visit_view(
        &self,
        view: &Snapshot,
        group: GroupId,
        start: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<bool, DiskError> {
        let options = || {
            let mut options = ReadOptions::default();
            options.fill_cache(false);
            options
        };
        for families in Family::IN_ORDER {
            let visit = |rows: &mut Cursor| rows.visit_from(start, &mut visit);
            if !self.walk(group, Span::under(&[]), families, Source::View(view), options, visit)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The state that a group was in when it was last spilled.
    pub(super) fn applied(&self, group: GroupId) -> Result<Option<Applied>, DiskError> {
        let stored = self.db.get_pinned_cf(self.family(Family::Ledger), keys::applied(group))?;
        Ok(stored.map(|applied| codec::decode(&applied)).transpose()?)
    }

    fn row(
        &self,
        group: GroupId,
        name: &Blob,
        source: Source,
        options: &ReadOptions,
        more_options: impl Fn() -> ReadOptions,
    ) -> Result<Vec<Row>, DiskError> {
        let answer = |value: Option<&[u8]>| {
            value.iter().map(|value| Row { name: name.clone(), value: Blob::new(value) }).collect()
        };
        let view = if let Source::View(view) = source { Some(view) } else { None };
        let more_options = || {
            let mut options = more_options();
            view.inspect(|view| options.set_snapshot(view));
            options
        };
        // The stage is let go before RocksDB is asked, which may take I/O.
        if let Some(runs) = source.into_runs()
            && let Some(outcome) = Run::find_in(&runs, name)
        {
            return Ok(answer(outcome.value()));
        }
        if leaves::split_field(name).is_some() {
            return self.stored_field(group, name, options, (more_options, view.is_some()), answer);
        }
        if !self.receipt_bound.excludes(name) {
            let (family, key) = (self.family(Family::of(name)), keys::row(group, name));
            if let Some(value) = self.db.get_pinned_cf_opt(family, key, options)? {
                return Ok(answer(Some(&value)));
            }
        }
        // A row never moves between the two places, so they need not be read at one moment.
        match Family::sealing(name).filter(|_| !self.stages.of(group).packed_bound.excludes(name)) {
            Some(family) => self.packed_row(group, (family, name), more_options(), answer),
            None => Ok(Vec::new()),
        }
    }

    /// Gives `visit` a cursor over the rows of a span, as of one moment.
    fn walk<T>(
        &self,
        group: GroupId,
        span: Span,
        families: &[Family],
        source: Source,
        options: impl Fn() -> ReadOptions,
        visit: impl FnOnce(&mut Cursor) -> T,
    ) -> T {
        // An iterator reads at the moment when it was made, and two must read at the same one.
        let needs_moment = families.len() > 1 && matches!(source, Source::Live(_));
        let moment = needs_moment.then(|| self.db.snapshot());
        let iterator = |&family: &Family| {
            let mut options = source.apply_to(options());
            if let Some(moment) = &moment {
                options.set_snapshot(moment);
            }
            let bound = if family.is_sealed() { Span::under(&[]) } else { span };
            let end = bound.end(group);
            options.set_iterate_upper_bound(if family == Family::Leaves {
                leaves::end_for(end)
            } else {
                end
            });
            let rows = self.db.raw_iterator_cf_opt(self.db.cf_handle(family.name())?, options);
            Some(match family {
                Family::Outcomes | Family::History => Stored::Packed(PackedRows::new(rows)),
                Family::Leaves => Stored::Fields(FieldRows::new(rows, span)),
                _ => Stored::Loose(rows),
            })
        };
        let stored = families.iter().filter_map(iterator).collect();
        // Only now that RocksDB's moment is fixed may the stage change.
        let runs = source.into_runs().map(|runs| runs.clone()).unwrap_or_default();
        visit(&mut Cursor::new(group, span, stored, &runs))
    }
}

/// Lets the filters pass over files, if the prefix is one that they know.
fn for_whole_prefix(prefix: &[u8], mut options: ReadOptions) -> ReadOptions {
    options.set_prefix_same_as_start(Family::of(prefix) == Family::Contents);
    options
}

fn page(cursor: &mut Cursor, range: &Range) -> Result<Vec<Row>, DiskError> {
    if range.ends_before(&range.from) {
        return Ok(Vec::new());
    }
    cursor.seek(&range.from)?;
    let (mut rows, mut bytes) = (Vec::<Row>::new(), 0);
    while let Some((name, value)) = cursor.next()? {
        if range.heads && Family::of(name) == Family::Contents {
            continue;
        }
        let row = Row { name: name.into(), value: value.into() };
        bytes += row.size();
        let is_full = rows.len() + 1 >= range.limit || bytes >= Range::MAX_BYTES;
        // Even to step onto the row after a head would read it, and it may be a long string.
        let is_last = is_full || range.heads && !cursor.skip(&row.name)?;
        rows.push(row);
        if is_last {
            break;
        }
    }
    Ok(rows)
}

fn share_of(cursor: &mut Cursor, share: &Share) -> Result<Vec<Row>, DiskError> {
    /// A seek reads a chunk anew, which costs as much as to pass so many rows.
    const ROWS_PER_SEEK: usize = 256;
    let (mut rows, mut bytes, mut passed) = (Vec::new(), 0, 0);
    if share.from >= share.until {
        return Ok(rows);
    }
    cursor.seek(&share.from)?;
    while let Some((name, value)) = cursor.next()? {
        match share.next_after_unwanted(name) {
            Some(_) if passed < ROWS_PER_SEEK => passed += 1,
            Some(next) if next[..] >= *share.until => break,
            Some(next) => {
                cursor.seek(&next)?;
                passed = 0;
            }
            None => {
                let row = Row { name: name.into(), value: value.into() };
                (bytes, passed) = (bytes + row.size(), 0);
                rows.push(row);
                if bytes >= share.max_bytes {
                    break;
                }
            }
        }
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::MissEstimator;

    #[test]
    fn inline_scans_thin_out_while_they_fail_and_return_when_they_succeed() {
        let miss_estimator = MissEstimator::default();
        let tries = |outcome: Option<()>| {
            let mut tries = 0;
            for _ in 0..1000 {
                miss_estimator.attempt(|| {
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
