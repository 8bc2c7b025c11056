//! Decides where a write's outcomes and pages of history go, and takes deleted rows out of their chunks.

use std::time::SystemTime;

use rocksdb::{DBRawIterator, ReadOptions, WriteBatch};
use tallyport_model::GroupId;

use super::{CHUNK, Mask, pack, rows_in, unpack};
use crate::{
    engine::{
        Engine,
        activity::WriteCounts,
        change::RowChange,
        keys::{self, Family, ROW_HEADER},
    },
    error::DiskError,
    limits::sealed_write::{
        CHUNK_BYTES, LEAST_PACKED_BYTES, LEAST_REWRITTEN_BYTES, REWRITE_DIVISOR,
        REWRITTEN_PER_DELETED,
    },
};

/// One write's work on one group's chunks of one family.
struct Sealing<'a> {
    engine: &'a Engine,
    group: GroupId,
    family: Family,
    batch: &'a mut WriteBatch,
    counts: &'a mut WriteCounts,
}

impl Engine {
    /// Adds to the batch all that these changes do to a family's chunks, and returns the changes that
    /// remain to be made to loose rows. The names are all of that family, and in order.
    ///
    /// The rows under the `prefixes` are deleted first. If a chunk from which a row is to go
    /// is damaged, the error is confined to the group.
    pub(in crate::engine) fn seal<'r>(
        &self,
        (group, family): (GroupId, Family),
        prefixes: &[&[u8]],
        changes: &[RowChange<'r>],
        (batch, counts): (&mut WriteBatch, &mut WriteCounts),
    ) -> Result<Vec<RowChange<'r>>, DiskError> {
        let (ledger, mark_key) = (self.family(Family::Ledger), keys::mark(group, family));
        let mut doomed: Vec<_> = prefixes.iter().map(|&prefix| (prefix, true)).collect();
        doomed.retain(|(prefix, _)| Family::under(prefix).contains(&family));
        if doomed.is_empty() && changes.is_empty() {
            return Ok(Vec::new());
        }
        let mut sealing = Sealing { engine: self, group, family, batch, counts };
        let mut mark = self.db.get_cf(ledger, mark_key)?;
        if doomed.iter().any(|(prefix, _)| Family::sealing(prefix).is_none() || is_whole(prefix)) {
            sealing.delete_all();
            sealing.batch.delete_cf(ledger, mark_key);
            mark = None;
        }
        if let Some(mark) = &mark {
            let deleted =
                changes.iter().filter(|(name, value)| value.is_none() && *name <= &mark[..]);
            doomed.extend(deleted.map(|&(name, _)| (name, false)));
            doomed.sort_unstable();
            sealing.delete(&doomed).map_err(DiskError::confined)?;
        }

        // An ID from the future would put the mark there, and leave every row loose until then.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (mut packed, mut loose) = (Vec::with_capacity(changes.len()), Vec::new());
        let mut loose_rows = LooseRows::among(self, group, changes);
        for &(name, value) in changes {
            let Some(value) = value else {
                loose.extend(loose_rows.may_have(name).then_some((name, None)));
                continue;
            };
            // mutant: packed_beyond_mark
            let is_packed = mark.as_deref().is_none_or(|mark| name > mark)
                && value.len() < CHUNK_BYTES
                && keys::receipt_time(name).is_none_or(|time| time <= now)
                // mutant: packed_under_loose
                && !loose_rows.may_have(name);
            if is_packed { packed.push((name, value)) } else { loose.push((name, Some(value))) }
        }
        let bytes: usize = packed.iter().map(|(name, value)| name.len() + value.len()).sum();
        match packed.last() {
            Some((last, _)) if bytes >= LEAST_PACKED_BYTES => {
                // mutant: packed_bound_raised
                self.stages.of(group).packed_bound.include(last);
                sealing.batch.put_cf(ledger, mark_key, [last, &[0][..]].concat());
                sealing.counts.put_bytes += bytes as u64;
                sealing.put(&packed);
            }
            _ => loose.extend(packed.into_iter().map(|(name, value)| (name, Some(value)))),
        }
        Ok(loose)
    }
}

/// Whether every name of a sealed family starts with this prefix, which is one of those names.
fn is_whole(prefix: &[u8]) -> bool {
    [keys::TIMED_RECEIPTS, keys::HISTORY_PAGES].contains(&prefix)
}

impl Sealing<'_> {
    fn put(&mut self, rows: &[(&[u8], &[u8])]) {
        let (family, mut chunk) = (self.engine.family(self.family), vec![CHUNK]);
        for (place, &(name, value)) in rows.iter().enumerate() {
            pack(name, value, &mut chunk);
            // The next chunk must begin beyond this one's key.
            let may_end =
                |next: &[u8]| chunk.len() >= CHUNK_BYTES && next.strip_prefix(name) != Some(&[0]);
            if rows.get(place + 1).is_none_or(|next| may_end(next.0)) {
                self.batch.put_cf(
                    family,
                    [&keys::row(self.group, name)[..], &[0]].concat(),
                    &chunk,
                );
                chunk.truncate(1);
            }
        }
    }

    fn delete_all(&mut self) {
        let (first, end) = (keys::row(self.group, &[]), keys::after_rows(self.group, &[]));
        self.counts.add_freed(self.engine.size_of_range(self.family, &first, &end));
        self.batch.delete_range_cf(self.engine.family(self.family), first, end);
    }

    /// Takes these rows, which are in order, out of their chunks. A name that is flagged is a prefix.
    fn delete(&mut self, doomed: &[(&[u8], bool)]) -> Result<(), DiskError> {
        let prefixes: Vec<_> = doomed.iter().filter(|it| it.1).map(|it| it.0).collect();
        let is_doomed = |name: &[u8]| {
            doomed.binary_search(&(name, false)).is_ok()
                || prefixes.iter().any(|it| name.starts_with(it))
        };
        let family = self.engine.family(self.family);
        let mut chunks = self.engine.db.raw_iterator_cf_opt(family, uncached(self.group));
        let names: usize = doomed.iter().map(|it| it.0.len()).sum();
        let mut allowance = LEAST_REWRITTEN_BYTES + REWRITTEN_PER_DELETED * names;
        // The name in the key of the last chunk that was dealt with.
        let (mut done, mut kept) = (Vec::new(), vec![CHUNK]);
        for &(start, is_prefix) in doomed {
            while &done[..] < start || is_prefix && done.starts_with(start) {
                done.push(0);
                chunks.seek(keys::row(self.group, start.max(&done)));
                let mut mask = Mask::take(&mut chunks);
                let Some((key, chunk)) = chunks.item() else { return Ok(chunks.status()?) };
                key[ROW_HEADER..].clone_into(&mut done);
                let (mut rest, had_mask, mut is_changed) =
                    (rows_in(chunk)?, !mask.0.is_empty(), false);
                kept.truncate(1);
                for row in 0.. {
                    if rest.is_empty() {
                        break;
                    }
                    let (name, value) = unpack(&mut rest)?;
                    if mask.hides(row) {
                        continue;
                    }
                    // mutant: packed_row_deleted
                    if is_doomed(name) {
                        mask.hide(row);
                        is_changed = true;
                    } else {
                        pack(name, value, &mut kept);
                    }
                }
                if !is_changed {
                    continue;
                }
                let (mask_key, freed) = (&key[..key.len() - 1], chunk.len() - kept.len());
                if kept.len() == 1 {
                    self.batch.delete_cf(family, key);
                } else if freed >= chunk.len() / REWRITE_DIVISOR && kept.len() <= allowance {
                    allowance -= kept.len();
                    self.batch.put_cf(family, key, &kept);
                } else {
                    self.batch.put_cf(family, mask_key, mask.encode());
                    continue;
                }
                self.counts.add_freed(freed as u64);
                // mutant: mask_goes_with_chunk
                if had_mask {
                    self.batch.delete_cf(family, mask_key);
                }
            }
        }
        Ok(())
    }
}

/// Tells which of some names, asked in their order, have loose rows. Few have, so it hardly ever moves.
struct LooseRows<'a> {
    group: GroupId,
    rows: DBRawIterator<'a>,
    /// The first name with a loose row that has not been passed.
    next: Next,
}

enum Next {
    Name(Vec<u8>),
    End,
    /// A read failed. Writing a loose row is right whatever is there, so that is left for a reader to report.
    Unknown,
}

impl<'a> LooseRows<'a> {
    fn among(engine: &'a Engine, group: GroupId, changes: &[RowChange]) -> LooseRows<'a> {
        let mut options = uncached(group);
        let last = changes.last().map_or(&[][..], |it| it.0);
        options.set_iterate_upper_bound([&keys::row(group, last)[..], &[0]].concat());
        let rows = engine.db.raw_iterator_cf_opt(engine.family(Family::Receipts), options);
        LooseRows { group, rows, next: Next::Name(Vec::new()) }
    }

    #[inline]
    fn may_have(&mut self, name: &[u8]) -> bool {
        if matches!(&self.next, Next::Name(next) if &next[..] < name) {
            self.go_to(name);
        }
        match &self.next {
            Next::Name(next) => next == name,
            Next::End => false,
            Next::Unknown => true,
        }
    }

    fn go_to(&mut self, name: &[u8]) {
        // An earlier release's rows are deleted one after another, and a step is cheaper than a seek.
        let has_begun = self.rows.valid();
        if has_begun {
            self.rows.next();
        }
        if !has_begun || self.rows.key().is_some_and(|key| &key[ROW_HEADER..] < name) {
            self.rows.seek(keys::row(self.group, name));
        }
        self.next = match self.rows.key() {
            Some(key) => Next::Name(key[ROW_HEADER..].into()),
            None if self.rows.status().is_ok() => Next::End,
            None => Next::Unknown,
        };
    }
}

fn uncached(group: GroupId) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options.set_iterate_upper_bound(keys::after_rows(group, &[]));
    options
}
